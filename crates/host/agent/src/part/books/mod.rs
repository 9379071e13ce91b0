//! All that a shard knows of its cluster, and that a guest's words can change. It never waits for a guest.

mod channels;
mod hearing;
mod host_files;
mod moving;
mod output;
mod past;
mod recorder;
mod report;
mod saved;
mod stops;

pub use channels::{Channels, Farewell};
pub use output::{MemberOutput, Output};
pub use past::Past;
pub use recorder::Recorder;
pub use report::Report;
pub use saved::Saved;
pub use stops::Waiter;

use super::{Mailbox, real_ns};
use crate::{Host, WARPS_FOLDER, base::BaseView, room, warp_log::WarpLog};
use lockstep_barrier::{Barrier, Config, Event, Local, Position};
use lockstep_device::QuietAcks;
use lockstep_episode::Warp;
use lockstep_record::Record;
use lockstep_world::{StopReason, World};
use std::{fs::File, io, path::PathBuf, sync::Arc};
pub use stops::When;
use stops::{GuestsStop, Stops};

/// Output waits in memory until there is this much, or a client asks.
const WRITE_AFTER_BYTES: usize = 1 << 20;

pub struct Books {
    pub host: Host,
    pub world: World,
    pub barrier: Barrier,
    pub log: WarpLog,
    pub report: Report,
    pub recorder: Recorder,
    pub output: Output,
    pub stops: Stops,
    pub channels: Channels,
}

fn start_barrier(host: &Host, world: &World, position: Position, asked: Vec<GuestsStop>) -> (Barrier, Stops) {
    let config = Config {
        host: world.plan.part.into(),
        hosts: world.plan.hosts.len().max(1),
        warps: world.plan.episode.warp != Warp::Off,
        lookahead_ns: world.switch.lookahead_ns(),
        flush_before_resume: host.0.flush_before_resume,
        start: position,
    };
    let (mut barrier, mut stops) = (Barrier::new(config, real_ns()), Stops::new(world.plan.part));
    for (reason, when, waiter) in asked {
        stops.ask(&mut barrier, when, reason, waiter.map(|(slot, id)| Waiter::Guest { slot, id }));
    }
    (barrier, stops)
}

impl Books {
    pub fn new(host: &Host, mailbox: &Arc<Mailbox>, past: Past, base: BaseView, folder: PathBuf) -> io::Result<Self> {
        let Past { mut world, position, record, recorded, written, channels: open, stops: asked, warps, anew: _ } =
            past;
        let output = Output::new(folder, written)?;
        let mut log = WarpLog::create(&output.folder.join(WARPS_FOLDER), position, host.0.flush_before_resume)?;
        if !warps.is_empty() {
            let warp = |(seq, [from_ns, to_ns]): (_, [_; 2])| lockstep_barrier::Warp { seq, from_ns, to_ns };
            log.prepend(Position::default(), &Vec::from_iter((1..).zip(warps).map(warp)))?;
        }
        let (barrier, stops) = start_barrier(host, &world, position, asked);
        let recorder = Recorder::new(base, recorded, &mut world, position.now_ns);
        let mut channels = Channels::new(mailbox);
        channels.hang_up_on(open, &mut world);
        Ok(Self {
            host: host.clone(),
            world,
            barrier,
            log,
            report: Report::new(record),
            recorder,
            output,
            stops,
            channels,
        })
    }

    pub fn now_ns(&self) -> u64 {
        self.barrier.now_ns()
    }

    pub fn crash_point(&self, step: &str) {
        crate::hooks::crash_point(self.world.plan.part, self.barrier.position().seq, step);
    }

    /// What the barrier needs to know of this shard's members.
    pub fn local(&mut self, held: bool) -> Local {
        let mut local = Local {
            flight_until_ns: self.world.flight_until_ns(),
            due_ns: self.world.own_deadline_ns(),
            held: held || self.channels.want_hold(&self.world),
            log_full: !self.log.has_room(),
            paused: self.world.control.paused || self.world.control.is_stopped_for_fork(),
            ..Local::default()
        };
        for member in &mut self.world.members {
            if member.inbox.has_outside() && self.barrier.is_awake() {
                member.inbox.stamp(self.barrier.now_ns());
            }
            local.has_input |= member.inbox.has_outside();
            if member.due_ns() < local.due_ns {
                (local.due_ns, local.due_may_lapse) = (member.due_ns(), member.due_may_lapse());
            }
            if member.activity.quiet_acks == QuietAcks::AWAITED {
                local.awaiting.insert(member.record.index);
            }
            local.busy_until_ns = local.busy_until_ns.max(member.busy_until_ns());
            local.flushing |= member.activity.flushing;
        }
        local
    }

    /// The barrier's next event. A warp is in the log by then.
    pub fn next_event(&mut self) -> io::Result<Option<Event>> {
        let event = self.barrier.next_event();
        if let Some(Event::Warp(warp)) = event {
            self.report.note_warp(warp);
            self.log.append(warp)?;
        }
        Ok(event)
    }

    /// Asks for a stop as soon as all shards can make one.
    pub fn ask(&mut self, reason: StopReason, waiter: Option<Waiter>) {
        self.stops.ask(&mut self.barrier, When::AT_ONCE, reason, waiter);
    }

    /// Answers a waiter once the other shards have checked their members' files, since what it is told may rest on those.
    pub fn ask_after_check(&mut self, waiter: Waiter) {
        if self.world.plan.is_spread() {
            self.ask(StopReason::CheckFiles, Some(Waiter::Checker(Box::new(waiter))));
        } else {
            self.ask(StopReason::Tick, Some(waiter));
        }
    }

    /// A run that was removed as it started has ended before its members booted, and so must its replay.
    pub fn ask_first_tick(&mut self) {
        if self.recorder.ends_at_once() { self.stops.book_tick(&mut self.barrier, 0) } else { self.ask_next_tick() }
    }

    /// Shard 0 keeps a stop booked for the next thing on the schedule. It books it while time stands still, so it is exact.
    pub fn ask_next_tick(&mut self) {
        let tick_ns = self.world.next_tick_ns().min(self.recorder.next_tick_ns(self.now_ns()));
        self.stops.book_tick(&mut self.barrier, tick_ns);
    }

    /// Makes the shard's files current. The warp log goes first, so that no file ever shows a time that a crash could undo.
    pub fn write_out(&mut self) -> io::Result<()> {
        self.log.flush()?;
        self.output.write_out()
    }

    /// The same for a client, whose look must not end the shard. The inner error says that the output has no room yet.
    pub fn write_out_if_room(&mut self) -> io::Result<io::Result<()>> {
        self.log.flush()?;
        let has_room = match self.large_copy_bytes() {
            Some(bytes) => room::check_spare(&File::open(&self.output.folder)?, bytes),
            None => Ok(()),
        };
        lack_of_room(has_room.and_then(|()| self.output.write_out()))
    }

    /// The same for one that reads no output.
    pub fn write_out_if_cheap(&mut self) -> io::Result<()> {
        if self.large_copy_bytes().is_some() { self.log.flush() } else { self.write_out_if_room().map(drop) }
    }

    /// A fork's first write copies its source's output, which could take the room of other clusters.
    fn large_copy_bytes(&mut self) -> Option<u64> {
        Some(self.output.shared_bytes()).filter(|bytes| *bytes > WRITE_AFTER_BYTES as u64)
    }

    pub fn write_out_if_much(&mut self) -> io::Result<()> {
        if self.output.unwritten_bytes >= WRITE_AFTER_BYTES { self.write_out() } else { Ok(()) }
    }

    pub fn snapshot(&self) -> Record {
        let mut record = Record {
            assertions: self.world.all_assertions(),
            setup_ns: self.world.setup_ns(),
            quiet_ns: self.world.quiet_spells_ns().to_vec(),
            last_crash: self.world.last_crash(),
            cut_ports: self.world.switch.cut_ports.clone(),
            events: self.world.events.clone(),
            members: self.world.members.iter().map(|member| member.record.clone()).collect(),
            ..self.report.so_far(&self.world, &self.barrier)
        };
        self.recorder.fill_in(&mut record);
        record
    }
}

/// Sets a full disk apart from the errors that end a shard.
pub fn lack_of_room(written: io::Result<()>) -> io::Result<io::Result<()>> {
    match written {
        Err(error) if !matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => Err(error),
        written => Ok(written),
    }
}
