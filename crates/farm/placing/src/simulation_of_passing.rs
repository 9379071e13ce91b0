//! Plays a large or wide cluster that waits at the head of the queue, with an endless stream of small ones behind it.

use crate::{Demand, Hindrance, Offer, Refusal, Resource, Room, Size, Usage, room::tests::offer};
use oorandom::Rand32;
use std::time::{Duration, Instant};

const GIB: u64 = 1 << 30;
const SMALL: Demand =
    Demand { cores: 1.0, claimed_cores: 1, memory_bytes: GIB, processes: 2, members: 1, branch_bytes: 0 };
const LONGEST_SMALL_S: u32 = 20;

struct Part {
    host: usize,
    demand: Demand,
    placed_s: u32,
    ends_s: u32,
}

/// When the one that waits starts, and when each small one did.
fn play(dice: &mut Rand32, offers: &[Offer], mut parts: Vec<Part>, large: Demand, spread: usize) -> (u32, Vec<u32>) {
    let (zero, size) = (Instant::now(), Size { seen_bytes: u64::MAX, ..Size::default() });
    let at = |second: u32| zero + Duration::from_secs(second.into());
    let mut starts = Vec::new();
    for now_s in 1..10_000 {
        parts.retain(|part| part.ends_s > now_s);
        let usage = |host: usize, counts: &dyn Fn(&Part) -> bool| {
            let mut usage = Usage::default();
            parts.iter().filter(|part| part.host == host && counts(part)).for_each(|part| usage.charge(part.demand));
            usage
        };
        let mut room = Room::new(offers.iter().enumerate().map(|(host, offer)| (*offer, usage(host, &|_| true))));
        match room.take(large, (size, spread), None) {
            Ok(_) => return (now_s, starts),
            Err(refusal) => assert_eq!(refusal, Refusal::Full),
        }
        room.keep_since(Some(at(1)), large, (size, spread), None);
        let split = |host, since| [true, false].map(|early| usage(host, &|it| (at(it.placed_s) < since) == early));
        room.open_ways_for(SMALL, &split);
        while let Ok(hosts) = room.take(SMALL, (size, 1), None) {
            let ends_s = now_s + dice.rand_range(1..LONGEST_SMALL_S + 1);
            parts.push(Part { host: hosts[0], demand: SMALL, placed_s: now_s, ends_s });
            starts.push(now_s);
        }
    }
    panic!("it starves");
}

#[test]
fn small_clusters_pass_one_that_waits_until_those_that_came_before_it_are_out_of_its_way() {
    for seed in 0..100 {
        let dice = &mut Rand32::new(seed);
        let hosts = dice.rand_range(2..6) as usize;
        // It needs an empty machine, half of one, or a core of each.
        let (large, spread, earlier) = match seed % 3 {
            0 => (Demand { memory_bytes: 900 * GIB, ..SMALL }, 1, Demand { cores: 0.01, ..SMALL }),
            1 => (Demand { memory_bytes: 88 * GIB, ..SMALL }, 1, Demand { memory_bytes: 50 * GIB, ..SMALL }),
            _ => (SMALL, hosts, Demand { cores: 4.0, ..SMALL }),
        };
        let offers = Vec::from_iter((0..hosts as u64).map(|machine| offer(machine, 4)));
        let part = |host| Part { host, demand: earlier, placed_s: 0, ends_s: dice.rand_range(100..1000) };
        let parts = Vec::from_iter((0..if spread > 1 { 1 } else { hosts }).map(part));
        let clear_s = parts.iter().map(|part| part.ends_s).min().unwrap();
        let (started_s, small) = play(dice, &offers, parts, large, spread);
        assert!((clear_s..=clear_s + LONGEST_SMALL_S).contains(&started_s), "seed {seed}: {started_s}, {clear_s}");
        let gaps = [0].iter().chain(&small).zip(small.iter().chain([&clear_s]));
        assert!(gaps.into_iter().all(|(last, next)| *next <= last + LONGEST_SMALL_S), "seed {seed}: {small:?}");
    }
}

#[test]
fn a_wait_beside_free_cores_has_its_own_reason() {
    let mut usage = Usage::default();
    usage.charge(SMALL);
    let (large, shape) = (Demand { memory_bytes: 900 * GIB, ..SMALL }, (Size::default(), 1));
    let mut room = Room::new([(offer(0, 4), usage)]);
    room.keep(large, shape, None);
    assert_eq!(room.hindrance(large, shape), Some(Hindrance::Lacks(Resource::Memory)));
    assert_eq!(room.hindrance(SMALL, shape), Some(Hindrance::Kept));
    assert_eq!(Room::new([(offer(0, 1), usage)]).hindrance(SMALL, shape), None);
}
