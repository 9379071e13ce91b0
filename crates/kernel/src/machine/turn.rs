//! The kernel's main loop: take a turn, run until idle or at the limit, and give the turn back.

use super::{channel, outbox, power, requests};
use crate::{
    entropy, mm, net,
    prelude::*,
    process,
    sched::{self, TaskKind, clock, timer},
};
use lockstep_device::{Grant, ToGuest, WarpPage, WarpRecord, Yield, decode, encode};
use lockstep_platform::{
    Space, host_now_ns,
    turn::{device, park, wait_for_first, warp_page},
};

/// How often the agent hears which threads keep the member awake, in the host's time.
const REPORT_EVERY_NS: u64 = 250_000_000;

/// The kernel's entry point.
pub fn run() -> ! {
    let mut buffer = Vec::new();
    let mut reported_host_ns = host_now_ns();
    wait_for_first();
    loop {
        device().terms.take(&mut buffer).expect("the agent's grant fits");
        let grant: Grant = decode(&mut &buffer[..]).expect("the agent's grant is well formed");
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
        buffer.clear();
        encode(&turn.end(), &mut buffer);
        device().terms.put(&buffer);
        park();
    }
}

fn receive(message: ToGuest) {
    match message {
        ToGuest::PowerOn(boot) => power::switch_on(*boot),
        ToGuest::PowerOff { lose_unsynced } => power::switch_off(lose_unsynced),
        ToGuest::Packet(bytes) if power::has_network() => net::receive(bytes),
        ToGuest::Packet(_) => {}
        ToGuest::Flushed { id } => requests::answer(id, true),
        ToGuest::FaultAnswered { id, accepted } => requests::answer(id, accepted),
        ToGuest::Forked { entropy, branch } => {
            mm::remap_after_fork();
            entropy::seed(entropy);
            branch.into_iter().for_each(power::set_branch);
        }
        ToGuest::OutOfMemory => process::kill_largest(),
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
        let (from_ns, idle_host_ns) = (clock::recent(), clock::recent_host_ns());
        let target_ns = timer::latest_within(slack_ns);
        let lent = target_ns < loan_until_ns.min(limit_ns) && !outbox::has_in_flight() && clock::lease_is_left();
        if !lent || self.warps as usize == WarpPage::SLOTS {
            return false;
        }
        let to_ns = target_ns.saturating_sub(1);
        if to_ns > from_ns + least_gap_ns {
            let host_ns = host_now_ns();
            let seq = next_seq + u64::from(self.warps);
            warp_page()
                .write(self.warps as usize, WarpRecord { seq, from_ns, to_ns, pause_ns: host_ns - idle_host_ns });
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
        }
    }
}
