//! The barrier with its real distances, driven by a made-up real clock.

use crate::*;
use lockstep_device::{BASE_LATENCY_NS, Tally, WarpRecord};
use proptest::prelude::*;
use std::collections::VecDeque;

const MS: u64 = 1_000_000;
const SECOND: u64 = 1000 * MS;
/// The real time that a message takes.
const HOP_NS: u64 = 100_000;
const TICK_NS: u64 = 2000;

fn barrier(host: usize, hosts: usize, warps: bool, real_ns: u64) -> Barrier {
    let (lookahead_ns, start) = (BASE_LATENCY_NS, Position::default());
    Barrier::new(Config { host, hosts, warps, lookahead_ns, flush_before_resume: false, start }, real_ns)
}

fn sleeping_until(due_ns: u64) -> Local {
    Local { due_ns, ..Local::default() }
}

fn stop(at_ns: u64) -> Stop {
    Stop { at_ns, rank: 0, payload: b"stop".into() }
}

fn events(barrier: &mut Barrier) -> Vec<Event> {
    std::iter::from_fn(|| barrier.next_event()).collect()
}

#[test]
fn one_host_jumps_to_just_short_of_its_timer() {
    let mut barrier = barrier(0, 1, true, 0);
    barrier.step(0, sleeping_until(SECOND));
    assert_eq!(events(&mut barrier), [Event::Warp(Warp { seq: 1, from_ns: 0, to_ns: SECOND - 1 })]);
    assert_eq!(barrier.position(), Position { now_ns: SECOND, seq: 1, offset_ns: SECOND - 1 });
    assert!(barrier.terms().is_some() && barrier.stats().declined == Default::default());
}

#[test]
fn a_charge_and_a_short_gap_pass_at_once_with_no_warp() {
    let mut barrier = barrier(0, 1, true, 0);
    barrier.step(
        0,
        Local { busy_until_ns: SECOND, flight_until_ns: SECOND + 7, ..sleeping_until(SECOND + BASE_LATENCY_NS) },
    );
    assert_eq!(barrier.position(), Position { now_ns: SECOND + BASE_LATENCY_NS, ..Position::default() });
    let stats = barrier.stats();
    assert_eq!((stats.busy_ns, stats.transit_ns, stats.short_gap_ns), (SECOND, 7, BASE_LATENCY_NS - 7));
}

#[test]
fn each_obstacle_declines_once_a_spell_and_time_runs_at_the_stock_rate() {
    let mut barrier = barrier(0, 1, true, 0);
    let idle = sleeping_until(SECOND);
    let obstacles = [Local { held: true, ..idle }, Local { flushing: true, ..idle }, Local { log_full: true, ..idle }];
    for (step, local) in obstacles.into_iter().cycle().take(9).enumerate() {
        barrier.step(step as u64 * 20 * MS, local);
        assert_eq!(barrier.terms(), None);
    }
    barrier.step(160 * MS, sleeping_until(160 * MS + 500));
    assert_eq!(barrier.position(), Position { now_ns: 160 * MS + 500, ..Position::default() });
    let Stats { declined, paced_ns, .. } = *barrier.stats();
    assert_eq!((declined.hold, declined.disk, declined.log, declined.short, paced_ns), (1, 1, 1, 1, 160 * MS));
}

#[test]
fn a_stall_and_a_pause_stay_off_the_stock_clock() {
    let mut barrier = barrier(0, 1, false, 0);
    barrier.step(0, sleeping_until(0));
    barrier.step(5 * SECOND, sleeping_until(0));
    assert_eq!(barrier.terms().map(|terms| (terms.now_ns, terms.limit_ns)), Some((0, MS)));
    barrier.ask_stop(stop(0));
    barrier.step(5 * SECOND, Local::default());
    assert_eq!(events(&mut barrier), [Event::Stopped(stop(0))]);
    barrier.step(6 * SECOND, Local { paused: true, ..Local::default() });
    assert!(barrier.terms().is_none() && barrier.wake_at_real_ns().is_none());
    barrier.step(9 * SECOND, sleeping_until(SECOND));
    assert_eq!((barrier.now_ns(), barrier.wake_at_real_ns()), (0, Some(10 * SECOND + 1)));
}

#[test]
fn on_the_stock_clock_a_burst_is_credited_its_own_real_time() {
    let mut barrier = barrier(0, 1, false, 0);
    barrier.step(0, sleeping_until(0));
    barrier.step(SECOND + 1, Local { busy_until_ns: SECOND, ..sleeping_until(SECOND) });
    assert!(barrier.terms().is_some() && barrier.now_ns() == SECOND);
}

#[test]
fn guests_that_overstep_their_window_are_caught() {
    let window = |records: &[(u64, u64, u64)], now_ns| {
        let mut barrier = barrier(0, 1, true, 0);
        barrier.ask_stop(stop(9000));
        barrier.step(0, sleeping_until(100));
        let terms = lockstep_device::Terms { loan_until_ns: 5000, ..barrier.terms().unwrap() };
        let tally = Tally { warps: records.len() as u64, ..Tally::default() };
        let slot =
            |slot| records.get(slot).map(|&(seq, from_ns, to_ns)| WarpRecord { seq, from_ns, to_ns, pause_ns: 0 });
        barrier.end_window(&terms, now_ns, &tally, slot).map(|()| events(&mut barrier).len()).map_err(|lie| lie.0)
    };
    assert_eq!(window(&[(1, 200, 1200), (2, 1300, 4999)], 6000), Ok(2));
    assert_eq!(window(&[(1, 200, 5000)], 6000), Err("a warp past its loan"));
    for wrong in [(2, 200, 1200), (1, 99, 1099), (1, 1200, 200)] {
        assert_eq!(window(&[wrong], 6000), Err("a warp out of order"));
    }
    assert_eq!(window(&[(1, 200, 1200)], 1199), Err("a clock that went back"));
    assert_eq!(window(&[], 9001), Err("a reading past its limit"));
}

/// Hosts that take turns to wake from sleeps, so that the next timer is always on another host.
struct Ring {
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
    /// That packet is a quiet acknowledgement, and goes to the host before.
    is_quiet: bool,
}

impl Ring {
    const GAP_NS: u64 = 50 * MS;

    /// Hosts' real clocks are an hour apart.
    fn clock(&self, host: usize) -> u64 {
        self.real_ns + host as u64 * 3600 * SECOND
    }

    fn new(hosts: usize, warps: bool) -> Self {
        let locals = (1..=hosts as u64).map(|turn| sleeping_until(turn * Self::GAP_NS)).collect();
        let (wire, sent, barriers) = Default::default();
        let mut ring =
            Self { barriers, locals, real_ns: 0, wire, sent, late: 0, stalled: None, talks: false, is_quiet: false };
        ring.barriers = (0..hosts).map(|host| barrier(host, hosts, warps, ring.clock(host))).collect();
        ring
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
        let _ = barrier.wake_at_real_ns();
        while let Some((to, message)) = barrier.next_message() {
            self.sent += 1;
            self.wire.push_back((self.real_ns + HOP_NS, host, to, message));
        }
        if let Some(terms) = barrier.terms() {
            let due_ns = local.due_ns;
            self.late += u64::from(barrier.now_ns() > due_ns);
            let tally = Tally { began_host_ns: real_ns, ended_host_ns: real_ns, ..Tally::default() };
            barrier.end_window(&terms, terms.now_ns.max(due_ns + 1), &tally, |_| None).unwrap();
            local.due_ns += hosts * Self::GAP_NS;
            if self.talks {
                let packet = Packet {
                    from: 0,
                    to: 1,
                    arrival_ns: due_ns + BASE_LATENCY_NS,
                    is_quiet: self.is_quiet,
                    bytes: vec![7],
                };
                let step = if self.is_quiet { hosts as usize - 1 } else { 1 };
                barrier.send_packet((host + step) % hosts as usize, packet);
            }
        }
    }

    fn latest(&self) -> Position {
        self.barriers.iter().map(Barrier::position).max_by_key(|position| position.now_ns).unwrap()
    }
}

#[test]
fn no_stop_or_errand_makes_a_pause_of_two_messages() {
    for has_stops in [false, true] {
        let mut ring = Ring { talks: true, is_quiet: true, ..Ring::new(4, true) };
        for turn in (1..100).filter(|_| has_stops) {
            ring.barriers[0].ask_stop(stop(turn * Ring::GAP_NS + MS));
        }
        // Each host sends the one before on an errand, and at once has the next timer to hand on.
        ring.locals.iter_mut().for_each(|local| local.due_may_lapse = !has_stops);
        ring.run_for(20 * MS).unwrap();
        assert!(ring.latest().seq > 100 && ring.late == 0, "{:?}", ring.latest());
        // The first two hosts' pauses include that of the start, which takes a vote and then the token.
        for barrier in &ring.barriers[2..] {
            assert!(barrier.stats().pauses.quantile_ns(1.0) < HOP_NS * 5 / 4);
        }
    }
}

#[test]
fn a_warp_to_another_host_takes_one_message_and_is_timed_across_clocks() {
    let mut ring = Ring::new(2, true);
    ring.run_for(100 * MS).unwrap();
    let warps = ring.latest().seq;
    assert!(warps > 950 && ring.sent <= warps + 5, "{warps} warps, {} messages", ring.sent);
    assert_eq!(ring.late, 0);
    let pauses = &ring.barriers[1].stats().cross_host_pauses;
    assert!((HOP_NS..HOP_NS * 5 / 4).contains(&pauses.quantile_ns(0.01)) && pauses.quantile_ns(0.99) < HOP_NS * 5 / 4);
    let transit_ns: u64 =
        ring.barriers.iter().map(|barrier| barrier.stats()).map(|it| it.transit_ns + it.short_gap_ns).sum();
    assert_eq!(ring.latest().offset_ns + transit_ns, ring.latest().now_ns);
}

#[test]
fn pauses_are_timed_rightly_when_the_token_only_goes_one_way_round() {
    let mut ring = Ring::new(4, true);
    ring.run_for(2 * SECOND).unwrap();
    for pauses in ring.barriers.iter().map(|barrier| &barrier.stats().cross_host_pauses) {
        assert!(pauses.quantile_ns(0.01) > HOP_NS * 9 / 10 && pauses.quantile_ns(0.99) < HOP_NS * 5 / 4);
    }
}

#[test]
fn a_quiet_acknowledgement_costs_no_message_and_its_flight_is_lived() {
    let mut ring = Ring { talks: true, is_quiet: true, ..Ring::new(3, true) };
    ring.run_for(100 * MS).unwrap();
    let Position { seq: warps, now_ns, offset_ns } = ring.latest();
    assert!(warps > 900 && ring.sent <= warps + 9, "{warps} warps, {} messages", ring.sent);
    assert!(now_ns - offset_ns >= (warps - 1) * BASE_LATENCY_NS);
}

#[test]
fn hosts_that_are_due_together_pause_for_one_message() {
    let mut ring = Ring { locals: vec![sleeping_until(SECOND); 4], ..Ring::new(4, true) };
    ring.run_for(100 * MS).unwrap();
    assert!(ring.latest().seq > 900 && ring.late == 0, "{:?}", ring.latest());
    let pauses = &ring.barriers[0].stats().cross_host_pauses;
    assert!(pauses.quantile_ns(0.01) > HOP_NS * 9 / 10 && pauses.quantile_ns(0.99) < HOP_NS * 5 / 4);
}

#[test]
fn off_keeps_to_the_stock_clock_across_hosts() {
    let mut ring = Ring::new(3, false);
    ring.run_for(400 * MS).unwrap();
    assert_eq!((ring.latest().seq, ring.late), (0, 0));
    assert!((399 * MS..=400 * MS).contains(&ring.latest().now_ns));
}

#[test]
fn a_stalled_host_stops_time_at_its_timer() {
    let mut ring = Ring::new(2, false);
    ring.run_for(MS).unwrap();
    ring.stalled = Some(1);
    ring.run_for(300 * MS).unwrap();
    assert_eq!(ring.latest().now_ns, 2 * Ring::GAP_NS);
    ring.stalled = None;
    ring.run_for(110 * MS).unwrap();
    assert!(ring.latest().now_ns > 4 * Ring::GAP_NS);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 10_000, ..ProptestConfig::default() })]

    /// Damages live traffic: single bytes are changed, and numbers swapped for the largest.
    #[test]
    fn no_message_makes_a_host_panic_or_turns_its_clock_back(
        damage in prop::collection::vec((0..24usize, any::<prop::sample::Index>(), any::<Option<u8>>()), 1..8),
        talks: bool,
    ) {
        let mut ring = Ring { talks, ..Ring::new(3, true) };
        ring.barriers[2].ask_stop(stop(4 * Ring::GAP_NS));
        for moment in 0..24 {
            for ((_, place, byte), (.., message)) in damage.iter().filter(|(at, ..)| *at == moment).zip(&mut ring.wire) {
                let mut bytes = postcard::to_stdvec(message).unwrap();
                let (place, largest) = (place.index(bytes.len()), || postcard::to_stdvec(&u64::MAX).unwrap());
                bytes.splice(place..=place, byte.map_or_else(largest, |byte| vec![byte]));
                *message = postcard::from_bytes(&bytes).unwrap_or_else(|_| message.clone());
            }
            if ring.run_for(HOP_NS).is_err() {
                break;
            }
        }
    }
}
