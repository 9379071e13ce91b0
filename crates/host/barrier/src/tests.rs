//! The barrier with its real distances, driven by a made-up real clock.

use crate::*;
use lockstep_device::{Grant, NEVER, WarpRecord, Yield};
use proptest::{prelude::*, test_runner::RngSeed};
use std::collections::VecDeque;

const MS: u64 = 1_000_000;
const SECOND: u64 = 1000 * MS;
/// The real time that a message takes.
const HOP_NS: u64 = 100_000;
const TICK_NS: u64 = 2000;

fn barrier(host: usize, hosts: usize, mode: Mode, real_ns: u64) -> Barrier {
    let config = Config { host, hosts, mode, flush_before_resume: false, start: Position::default() };
    Barrier::new(config, real_ns)
}

fn sleeping_until(deadline_ns: u64) -> Local {
    Local { deadline_ns, ..Local::default() }
}

fn busy() -> Local {
    Local { busy: true, ..Local::default() }
}

fn events(barrier: &mut Barrier) -> Vec<Event> {
    std::iter::from_fn(|| barrier.next_event()).collect()
}

#[test]
fn one_host_jumps_to_just_short_of_its_timer() {
    let mut barrier = barrier(0, 1, Mode::Jump, 0);
    barrier.step(0, sleeping_until(SECOND));
    assert_eq!(events(&mut barrier), [Event::Warp(Warp { seq: 1, from_ns: 0, to_ns: SECOND - 1 })]);
    barrier.step(0, sleeping_until(SECOND));
    assert_eq!(barrier.position(), Position { now_ns: SECOND, seq: 1, offset_ns: SECOND - 1 });
    assert_eq!(barrier.stats().idle_ns, SECOND);
    assert_eq!(barrier.stats().declined, Default::default());
}

#[test]
fn each_obstacle_declines_once_a_spell_and_time_runs_at_the_stock_rate() {
    let mut barrier = barrier(0, 1, Mode::Jump, 0);
    let idle = sleeping_until(SECOND);
    let obstacles = [Local { held: true, ..idle }, Local { flushing: true, ..idle }, Local { log_full: true, ..idle }];
    for (step, local) in obstacles.into_iter().cycle().take(9).enumerate() {
        barrier.step(step as u64 * 20 * MS, local);
        assert_eq!(barrier.grant(NEVER).loan_until_ns, 0);
    }
    barrier.step(160 * MS, sleeping_until(160 * MS + 500));
    assert_eq!(barrier.position(), Position { now_ns: 160 * MS, ..Position::default() });
    let declined = barrier.stats().declined;
    assert_eq!((declined.hold, declined.disk, declined.log, declined.short), (1, 1, 1, 1));
}

#[test]
fn a_stall_and_a_pause_stay_off_the_clock() {
    let mut barrier = barrier(0, 1, Mode::Off, 0);
    barrier.step(0, busy());
    barrier.step(5 * SECOND, busy());
    assert_eq!(barrier.now_ns(), STALL_NS);
    barrier.ask_stop(0, b"pause".into());
    barrier.step(5 * SECOND, Local::default());
    assert_eq!(events(&mut barrier), [Event::Stopped { at_ns: STALL_NS, payload: b"pause".into() }]);
    barrier.step(6 * SECOND, Local { paused: true, ..Local::default() });
    assert!(!barrier.may_run() && barrier.wake_at_real_ns().is_none());
    barrier.step(9 * SECOND, Local::default());
    assert!(barrier.may_run() && barrier.now_ns() == STALL_NS);
}

#[test]
fn a_guest_that_oversteps_its_grant_is_caught() {
    let turn = |records: &[(u64, u64, u64)], now_ns, offset_ns| {
        let mut barrier = barrier(0, 1, Mode::Jump, 0);
        barrier.ask_stop(9000, Vec::new());
        barrier.step(0, busy());
        barrier.step(100, busy());
        let end = Yield { now_ns, offset_ns, warps: records.len() as u32, ..Yield::default() };
        let slot =
            |slot| records.get(slot).map(|&(seq, from_ns, to_ns)| WarpRecord { seq, from_ns, to_ns, pause_ns: 0 });
        barrier.end_turn(&barrier.grant(5000), &end, slot).map(|()| events(&mut barrier).len()).map_err(|lie| lie.0)
    };
    assert_eq!(turn(&[(1, 200, 1200), (2, 1300, 4999)], 6000, 4699), Ok(2));
    assert_eq!(turn(&[(1, 200, 5000)], 6000, 4800), Err("a warp past its loan"));
    for wrong in [(2, 200, 1200), (1, 99, 1099), (1, 1200, 200)] {
        assert_eq!(turn(&[wrong], 6000, 1000), Err("a warp out of order"));
    }
    assert_eq!(turn(&[(1, 200, 1200)], 6000, 999), Err("an offset that is not the sum of its warps"));
    assert_eq!(turn(&[(1, 200, 1200)], 1199, 1000), Err("a clock that went back"));
    assert_eq!(turn(&[], 9001, 0), Err("a reading past its limit"));
}

/// Hosts that take turns to wake from sleeps, so that the next timer is always on another host.
struct Relay {
    barriers: Vec<Barrier>,
    locals: Vec<Local>,
    real_ns: u64,
    /// Arrival time, sender, receiver and message.
    wire: VecDeque<(u64, usize, usize, Message)>,
    sent: u64,
    /// Timers that were served past their very reading.
    late: u64,
    stalled: Option<usize>,
    /// Each timer sends a packet to the next host.
    talks: bool,
}

impl Relay {
    const GAP_NS: u64 = 50 * MS;

    /// Hosts' real clocks are an hour apart.
    fn clock(&self, host: usize) -> u64 {
        self.real_ns + host as u64 * 3600 * SECOND
    }

    fn new(hosts: usize, mode: Mode) -> Self {
        let locals = (1..=hosts as u64).map(|turn| sleeping_until(turn * Self::GAP_NS)).collect();
        let (wire, sent, barriers) = Default::default();
        let mut relay = Self { barriers, locals, real_ns: 0, wire, sent, late: 0, stalled: None, talks: false };
        relay.barriers = (0..hosts).map(|host| barrier(host, hosts, mode, relay.clock(host))).collect();
        relay
    }

    fn run_for(&mut self, real_ns: u64) -> Result<(), Violation> {
        for _ in 0..real_ns / TICK_NS {
            self.real_ns += TICK_NS;
            for (due_ns, from, to, message) in std::mem::take(&mut self.wire) {
                if due_ns <= self.real_ns && self.stalled != Some(to) {
                    let (real_ns, before_ns) = (self.clock(to), self.barriers[to].now_ns());
                    let received = self.barriers[to].receive(real_ns, from, message);
                    assert!(self.barriers[to].now_ns() >= before_ns, "a message turned the clock back");
                    received?;
                } else {
                    self.wire.push_back((due_ns, from, to, message));
                }
            }
            let stalled = self.stalled;
            (0..self.barriers.len()).filter(|&host| stalled != Some(host)).for_each(|host| self.step(host));
        }
        Ok(())
    }

    fn step(&mut self, host: usize) {
        let (real_ns, hosts) = (self.clock(host), self.barriers.len() as u64);
        let (barrier, local) = (&mut self.barriers[host], &mut self.locals[host]);
        let before_ns = barrier.now_ns();
        barrier.step(real_ns, *local);
        assert!(barrier.now_ns() >= before_ns, "a step turned the clock back");
        events(barrier);
        let _ = (barrier.wake_at_real_ns(), barrier.grant(NEVER));
        while let Some((to, message)) = barrier.next_message() {
            self.sent += 1;
            self.wire.push_back((self.real_ns + HOP_NS, host, to, message));
        }
        if barrier.may_run() && local.deadline_ns <= barrier.now_ns() {
            self.late += u64::from(barrier.now_ns() > local.deadline_ns);
            let grant @ Grant { start_ns: now_ns, offset_ns, .. } = barrier.grant(0);
            let end = Yield { now_ns, offset_ns, host_woke_ns: real_ns, host_yielded_ns: real_ns, ..Yield::default() };
            barrier.end_turn(&grant, &end, |_| None).unwrap();
            local.deadline_ns += hosts * Self::GAP_NS;
            if self.talks {
                let packet = Packet { from: 0, to: 1, sent_ns: now_ns, bytes: vec![7] };
                barrier.send_packet((host + 1) % hosts as usize, packet);
            }
        }
    }

    fn latest(&self) -> Position {
        self.barriers.iter().map(Barrier::position).max_by_key(|position| position.now_ns).unwrap()
    }
}

#[test]
fn a_warp_to_another_host_takes_one_message_and_is_timed_across_clocks() {
    let mut relay = Relay::new(2, Mode::Jump);
    relay.run_for(100 * MS).unwrap();
    let warps = relay.latest().seq;
    assert!(warps > 950 && relay.sent <= warps + 5, "{warps} warps, {} messages", relay.sent);
    assert_eq!(relay.late, 0);
    let pauses = &relay.barriers[1].stats().cross_host_pauses;
    assert!((HOP_NS..HOP_NS * 5 / 4).contains(&pauses.quantile_ns(0.01)) && pauses.quantile_ns(0.99) < HOP_NS * 5 / 4);
    let idle_ns: u64 = relay.barriers.iter().map(|barrier| barrier.stats().idle_ns).sum();
    assert!((relay.latest().offset_ns..=relay.latest().now_ns).contains(&idle_ns));
}

#[test]
fn pauses_are_timed_rightly_when_the_token_only_goes_one_way_round() {
    let mut relay = Relay::new(4, Mode::Jump);
    relay.run_for(2 * SECOND).unwrap();
    for pauses in relay.barriers.iter().map(|barrier| &barrier.stats().cross_host_pauses) {
        assert!(pauses.quantile_ns(0.01) > HOP_NS * 9 / 10 && pauses.quantile_ns(0.99) < HOP_NS * 5 / 4);
    }
}

#[test]
fn off_keeps_to_the_stock_clock_across_hosts() {
    let mut relay = Relay::new(3, Mode::Off);
    relay.run_for(400 * MS).unwrap();
    assert_eq!((relay.latest().seq, relay.late), (0, 0));
    assert!((399 * MS..=400 * MS).contains(&relay.latest().now_ns));
}

#[test]
fn a_stalled_host_stops_time_just_past_its_timer() {
    let mut relay = Relay::new(2, Mode::Off);
    relay.run_for(MS).unwrap();
    relay.stalled = Some(1);
    relay.run_for(300 * MS).unwrap();
    assert_eq!(relay.latest().now_ns, 2 * Relay::GAP_NS + LAG_NS);
    relay.stalled = None;
    relay.run_for(100 * MS).unwrap();
    assert!(relay.latest().now_ns > 4 * Relay::GAP_NS);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 10_000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// Damages live traffic: single bytes are changed, and numbers swapped for the largest.
    #[test]
    fn no_message_makes_a_host_panic_or_turns_its_clock_back(
        damage in prop::collection::vec((0..24usize, any::<prop::sample::Index>(), any::<Option<u8>>()), 1..8),
        talks: bool,
    ) {
        let mut relay = Relay { talks, ..Relay::new(3, Mode::Slack { late_ns: MS }) };
        relay.barriers[2].ask_stop(4 * Relay::GAP_NS, b"stop".into());
        for moment in 0..24 {
            for ((_, place, byte), (.., message)) in damage.iter().filter(|(at, ..)| *at == moment).zip(&mut relay.wire) {
                let mut bytes = postcard::to_stdvec(message).unwrap();
                let (place, largest) = (place.index(bytes.len()), || postcard::to_stdvec(&u64::MAX).unwrap());
                bytes.splice(place..=place, byte.map_or_else(largest, |byte| vec![byte]));
                *message = postcard::from_bytes(&bytes).unwrap_or_else(|_| message.clone());
            }
            if relay.run_for(HOP_NS).is_err() {
                break;
            }
        }
    }
}
