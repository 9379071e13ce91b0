//! The thread that runs one host's part of a cluster.
//!
//! It and its guests share one core and run in strict turns, so while it runs they are all parked. Each file here adds
//! one job to [`Cluster`], and this one has the loop that calls them.

mod callers;
mod crash;
mod ending;
mod fork;
mod member;
mod relay;
mod report;
mod start;
mod stops;
mod turn;
mod upkeep;

pub(crate) use start::spawn;

use crate::{
    Host, PeerHost,
    capture::Pcap,
    course::{Course, Ending},
    network::Network,
    part::{Desk, Mailbox},
    peer::{Peers, Vigil},
    warp_log::WarpLog,
};
use lockstep_barrier::{Barrier, Event, Local};
use lockstep_device::{ClusterPage, Mapped, NEVER};
use lockstep_episode::{Episode, Warp};
use lockstep_record::{Outcome, Record};
use member::Member;
use rustix::time::{ClockId, clock_gettime};
use std::{
    io,
    path::PathBuf,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

/// A shorter wait is spent going round the loop, since waking up would take longer.
const LEAST_SLEEP: Duration = Duration::from_micros(20);

/// What never changes, and is the same in every copy.
struct Plan {
    episode: Episode,
    names: Vec<String>,
    hosts: Vec<PeerHost>,
    part: u16,
    homes: Vec<Home>,
    epoch_ns: u64,
    steered: bool,
}

impl Plan {
    fn is_spread(&self) -> bool {
        self.hosts.len() > 1
    }

    /// Whether a fault could drop this member's unflushed writes. Being ready for that costs memory.
    fn may_lose_unsynced(&self, member: u16) -> bool {
        self.steered || self.episode.may_lose_unsynced(member)
    }
}

/// Where a member runs.
#[derive(Clone, Copy)]
enum Home {
    Here { slot: usize },
    On { part: usize },
}

pub(crate) struct Cluster {
    host: Host,
    plan: Arc<Plan>,
    folder: PathBuf,
    mailbox: Arc<Mailbox>,
    barrier: Barrier,
    peers: Peers,
    vigil: Vigil,
    log: WarpLog,
    page: Mapped<ClusterPage>,
    course: Course,
    network: Network,
    /// Only this part's. An index into it is a slot.
    members: Vec<Member>,
    pcap: Option<Pcap>,
    /// All but the members' own records, and what the barrier has counted since this part began.
    record: Record,
    turns: turn::Turns,
    stops: stops::Stops,
    callers: callers::Callers,
    upkeep: upkeep::Upkeep,
}

/// The host's `CLOCK_MONOTONIC`. Nothing here reads the host's date, so stepping it changes nothing.
fn real_ns() -> u64 {
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec.unsigned_abs() * 1_000_000_000 + now.tv_nsec.unsigned_abs()
}

fn entropy() -> [u8; 32] {
    rand::random()
}

/// The loop's steps end it by returning how the cluster ended.
type Flow<T = ()> = Result<T, Ending>;

impl Ending {
    fn failure(reason: impl ToString) -> Self {
        Self { outcome: Outcome::ClusterFailed, reason: Some(reason.to_string()), culprit: None }
    }
}

impl From<io::Error> for Ending {
    fn from(error: io::Error) -> Self {
        Self::failure(error)
    }
}

impl Cluster {
    /// One round of the loop. On one host, a round that gives a turn makes no system call but the turn's own.
    fn advance(&mut self, desk: &Desk) -> Flow {
        self.removal().map_or(Ok(()), Err)?;
        self.receive_messages()?;
        self.crash_point("receive");
        let real_ns = real_ns();
        let local = self.local();
        self.barrier.step(real_ns, local);
        self.crash_point("decide");
        let moved = self.take_events(desk)?;
        self.crash_point("log");
        self.send_messages()?;
        self.crash_point("send");
        // These come here because the log now holds every warp that the barrier has made, so a flush covers them all.
        self.write_out_if_much()?;
        let disturbed = self.serve_callers()? | self.take_requests(desk)? | self.expire_leases(real_ns);
        if real_ns >= self.upkeep.due_real_ns {
            return self.keep_up(real_ns);
        }
        if moved || disturbed || (self.barrier.may_run() && (self.serve_timers() || self.give_turn(real_ns)?)) {
            self.vigil.interrupted();
            return Ok(());
        }
        let wake_real_ns = self.upkeep.due_real_ns.min(self.callers.expiry_real_ns());
        let left_ns = self.barrier.wake_at_real_ns().unwrap_or(NEVER).min(wake_real_ns).saturating_sub(real_ns);
        let left = Duration::from_nanos(left_ns).min(self.peers.flush_due_in().unwrap_or(Duration::MAX));
        self.crash_point("wait");
        if self.vigil.stay_awake(real_ns) {
            std::thread::yield_now();
        } else if left >= LEAST_SLEEP {
            self.sleep(left)?;
        }
        Ok(())
    }

    /// It blames no member, since a part is also removed when another has lost one.
    fn removal(&self) -> Option<Ending> {
        self.mailbox.removed.load(Ordering::Relaxed).then(|| Ending::failure("the cluster was removed"))
    }

    /// The whole cluster waits for a part that a peer has woken, so it does not wait for whoever has its core meanwhile.
    fn sleep(&self, most: Duration) -> io::Result<()> {
        let set_preempting = |on| if self.plan.is_spread() { lockstep_sandbox::set_preempting(on) } else { Ok(()) };
        set_preempting(true)?;
        self.mailbox.sleep(self.peers.poll_fds(), Some(most));
        set_preempting(false)
    }

    /// What the barrier needs to know of this part's members.
    fn local(&mut self) -> Local {
        let mut local = Local {
            deadline_ns: self.own_deadline_ns(),
            held: self.callers.want_hold(),
            log_full: !self.log.has_room(),
            paused: self.course.paused || self.course.is_pinned(),
            ..Local::default()
        };
        let own_deadline_ns = local.deadline_ns;
        for member in &self.members {
            local.busy |= member.has_work();
            local.flushing |= !member.flushes.is_empty();
            // An unread packet holds the clock as a timer does. Otherwise time that a grace put off would land on it.
            local.deadline_ns = local.deadline_ns.min(member.demand(0).due_ns);
        }
        local.slack_deadline_ns = local.deadline_ns;
        if let Warp::Slack { slack_ns } = self.plan.episode.warp {
            let latest_ns = local.deadline_ns.saturating_add(slack_ns);
            let timers = self.members.iter().flat_map(Member::timers_ns).filter(|timer_ns| *timer_ns <= latest_ns);
            local.slack_deadline_ns = timers.fold(local.deadline_ns, u64::max).min(own_deadline_ns);
        }
        local
    }

    /// The earliest of the agent's own timers: delayed packets, slow flushes and late starts. Slack never delays these.
    fn own_deadline_ns(&self) -> u64 {
        self.members.iter().map(Member::own_deadline_ns).fold(self.network.deadline_ns(), u64::min)
    }

    /// Returns whether the barrier needs another step before a turn or a sleep.
    fn take_events(&mut self, desk: &Desk) -> Flow<bool> {
        let mut moved = false;
        while let Some(event) = self.barrier.next_event() {
            moved = true;
            match event {
                Event::Warp(warp) => self.log_warp(warp)?,
                Event::Packet(packet) => self.deliver(packet.to, packet.sent_ns, &packet.bytes),
                Event::Stopped { at_ns, payload } => {
                    self.log.commit()?;
                    self.stopped(desk, at_ns, &payload)?;
                }
            }
        }
        self.log.commit()?;
        Ok(moved)
    }

    fn log_warp(&mut self, warp: lockstep_barrier::Warp) -> io::Result<()> {
        self.record.gaps.record(warp.to_ns - warp.from_ns);
        self.record.timeline.add_skipped(warp.from_ns, warp.to_ns);
        self.turns.warped_to_ns = warp.to_ns;
        self.log.append(warp)
    }

    fn receive_messages(&mut self) -> Flow {
        let mut obeyed = Ok(());
        let received = self.peers.receive(|from, message| {
            // Hosts compare their clocks by this reading, so it must be taken after the message has arrived.
            let real_ns = real_ns();
            self.vigil.rewarded(real_ns);
            obeyed = obeyed.and_then(|()| self.barrier.receive(real_ns, from, message));
        });
        obeyed.map_err(Ending::failure)?;
        received.map_err(Ending::failure)
    }

    fn send_messages(&mut self) -> Flow {
        while let Some((part, message)) = self.barrier.next_message() {
            self.peers.send(part, &message);
        }
        self.peers.flush().map_err(Ending::failure)
    }

    fn slot_of(&self, member: u16) -> Option<usize> {
        match self.plan.homes.get(usize::from(member))? {
            Home::Here { slot } => Some(*slot),
            Home::On { .. } => None,
        }
    }
}
