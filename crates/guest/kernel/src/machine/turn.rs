//! The kernel's main loop: take a turn, run until idle or at the limit, and give the turn back.

use super::{channel, outbox, power, requests};
use crate::{
    entropy, mm, net,
    prelude::*,
    process,
    sched::{self, TaskKind, clock, timer},
};
use lockstep_device::{Grant, Phase, ToGuest, WarpPage, WarpRecord, Yield, decode, encode, relay::Note};
use lockstep_platform::{
    Space, host_now_ns,
    turn::{Next, cluster_page, device, park, serve_freezes, wait_for_first},
};

/// How often the agent hears which threads keep the member awake, in the host's time.
const REPORT_EVERY_NS: u64 = 250_000_000;

/// The kernel's entry point.
pub fn run() -> ! {
    let mut buffer = Vec::new();
    let mut reported_host_ns = host_now_ns();
    wait_for_first();
    loop {
        let grant = take_grant(&mut buffer);
        clock::begin_turn(&grant);
        outbox::begin_turn(grant.packet_lag_ns);
        let mut turn = Turn { grant, warps: 0, skipped_ns: 0, idle_ns: 0, host_woke_ns: clock::recent_host_ns() };

        device().inbox.take(&mut buffer).expect("the agent's messages fit");
        let mut messages = &buffer[..];
        while !messages.is_empty() {
            receive(decode(&mut messages).expect("the agent's messages are well formed"));
        }
        turn.run();

        if clock::recent_host_ns() > reported_host_ns + REPORT_EVERY_NS {
            reported_host_ns = clock::recent_host_ns();
            power::report_wakeups();
        }
        let silent = outbox::is_empty();
        park(grant.seat, pass_on(&grant, turn.end(), silent, &mut buffer));
        serve_freezes(mm::freeze_store);
    }
}

/// The terms of this turn, from the agent or from the member that handed it on.
fn take_grant(buffer: &mut Vec<u8>) -> Grant {
    let from_agent = device().phase() == Ok(Phase::Guest);
    if from_agent { &device().terms } else { &cluster_page().relay.grant }.take(buffer).expect("a grant fits");
    let grant = decode(&mut &buffer[..]).expect("a grant is well formed");
    if !from_agent {
        note(&Note::Took(grant), buffer);
    }
    grant
}

/// Accounts for the turn, and says who has the next.
fn pass_on(grant: &Grant, end: Yield, silent: bool, buffer: &mut Vec<u8>) -> Next {
    let relay = &cluster_page().relay;
    // Ending the turn may itself have sent an acknowledgement.
    let may_hand_on = silent && !outbox::has_in_flight();
    if may_hand_on && let Some(next @ Grant { seat: Some(seat), .. }) = relay.course.next(grant, &end) {
        note(&Note::HandedOn(end), buffer);
        buffer.clear();
        encode(&next, buffer);
        relay.grant.put(buffer);
        return Next::Member(seat);
    }
    buffer.clear();
    encode(&end, buffer);
    device().terms.put(buffer);
    if grant.relays { Next::AgentByBell } else { Next::Agent }
}

fn note(note: &Note, buffer: &mut Vec<u8>) {
    buffer.clear();
    encode(note, buffer);
    assert!(device().notes.append(buffer), "a relay is too short to fill the notes");
}

fn receive(message: ToGuest) {
    match message {
        ToGuest::PowerOn(boot) => power::switch_on(*boot),
        ToGuest::PowerOff { lose_unsynced } => power::switch_off(lose_unsynced),
        ToGuest::DiskFault { full, fail_ppm } => crate::vfs::tree::durability::set_fault(full, fail_ppm),
        ToGuest::Packet(bytes) if power::has_network() => net::receive(bytes),
        ToGuest::Packet(_) => {}
        ToGuest::Flushed { id } => requests::answer(id, true),
        ToGuest::FaultAnswered { id, accepted } => requests::answer(id, accepted),
        ToGuest::Forked => mm::remap_shared(),
        ToGuest::Branched { entropy, name } => {
            entropy::seed(entropy);
            name.into_iter().for_each(power::set_branch);
        }
        ToGuest::OutOfMemory => process::kill_largest(),
        ToGuest::DumpCore { pid } => process::dump_core(pid),
        ToGuest::Open { channel, to } => channel::open(channel, to),
        ToGuest::Input { channel, bytes } => channel::add_input(channel, bytes),
        ToGuest::InputEnd { channel } => channel::end_input(channel),
        ToGuest::Credit { channel, bytes } => channel::add_credit(channel, bytes),
        ToGuest::Close { channel } => channel::close(channel),
    }
}

struct Turn {
    grant: Grant,
    warps: u32,
    skipped_ns: u64,
    idle_ns: u64,
    host_woke_ns: u64,
}

impl Turn {
    fn run(&mut self) {
        loop {
            timer::fire_due();
            power::wind_down();
            if outbox::is_full() {
                return;
            }
            if sched::run_next(TaskKind::Service) {
                continue;
            }
            if clock::at_limit() {
                return;
            }
            if !sched::run_next(TaskKind::Thread) {
                net::flush();
                if !self.reach_next_timer() {
                    return;
                }
            }
        }
    }

    /// With nothing runnable, gets to the earliest timer on the agent's loan. Returns false if the loan does not allow it.
    fn reach_next_timer(&mut self) -> bool {
        let Grant { loan_until_ns, limit_ns, slack_ns, least_gap_ns, next_seq, .. } = self.grant;
        let idle_host_ns = self.grant.idle_since_host_ns.take().filter(|_| clock::recent() == self.grant.start_ns);
        let (from_ns, idle_host_ns) = (clock::recent(), idle_host_ns.unwrap_or(clock::recent_host_ns()));
        let slot = (self.grant.first_slot + self.warps) as usize;
        let target_ns = timer::latest_within(slack_ns);
        let lent = target_ns < loan_until_ns.min(limit_ns) && !outbox::has_in_flight() && clock::lease_is_left();
        if !lent || slot == WarpPage::SLOTS {
            return false;
        }
        let to_ns = target_ns.saturating_sub(1);
        if to_ns > from_ns + least_gap_ns {
            let host_ns = host_now_ns();
            let seq = next_seq + u64::from(self.warps);
            cluster_page()
                .warps
                .write(slot, WarpRecord { seq, from_ns, to_ns, pause_ns: host_ns.saturating_sub(idle_host_ns) });
            self.warps += 1;
            self.skipped_ns += to_ns - from_ns;
            clock::warp(to_ns, host_ns);
        } else if !clock::will_reach(timer::earliest()) {
            return false;
        }
        while clock::recent() < timer::earliest() && !clock::at_limit() {
            clock::now();
        }
        self.idle_ns += clock::recent() - from_ns;
        true
    }

    fn end(&self) -> Yield {
        net::flush();
        let all_posted = outbox::post();
        Yield {
            now_ns: clock::recent(),
            idle: all_posted && !sched::has_runnable(TaskKind::Thread) && !sched::has_runnable(TaskKind::Service),
            deadline_ns: timer::earliest(),
            slack_deadline_ns: timer::latest_within(self.grant.slack_ns),
            warps: self.warps,
            offset_ns: self.grant.offset_ns + self.skipped_ns,
            idle_ns: self.idle_ns,
            host_woke_ns: self.host_woke_ns,
            host_yielded_ns: clock::recent_host_ns(),
            processes: Space::count(),
            seated: self.grant.seat.is_some(),
        }
    }
}
