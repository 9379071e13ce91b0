//! Plays a full farm with a long queue, and counts the work that each ending of a cluster takes.

use crate::{Claim, Demand, Offer, Passed, Refusal, Room, Served, Size, Turns, Usage};
use oorandom::Rand32;
use std::cell::Cell;

thread_local! {
    pub static STEPS: Cell<u64> = const { Cell::new(0) };
}

const GIB: u64 = 1 << 30;
const ENDINGS: u64 = 2000;

struct Farm {
    room: Room,
    turns: Turns<usize>,
    served: Served,
    offers: Vec<Offer>,
    /// What each batch's clusters take.
    demands: Vec<Demand>,
    /// The batch of each cluster on each host.
    parts: Vec<Vec<usize>>,
}

impl Farm {
    /// Its hosts are of three sizes, and no two batches are of one kind.
    fn new(dice: &mut Rand32, hosts: u64, batches: usize, part_gib: u32) -> Self {
        let offer = |machine: u64| Offer {
            machine,
            cores: 8 << (machine % 3),
            memory_bytes: (32 * GIB) << (machine % 3),
            available_bytes: (32 * GIB) << (machine % 3),
            descriptors: 20_000,
            available_processes: 30_000,
            group_processes: 8192,
            most_parts: usize::MAX,
            open: true,
            expected: true,
            ephemeral: false,
        };
        let demand = |_| Demand {
            cores: 0.8 + 0.2 * f64::from(dice.rand_float()),
            memory_bytes: u64::from(dice.rand_range(512 * part_gib..1024 * part_gib)) << 20,
            claimed_cores: 1,
            processes: 10,
            members: 3,
            branch_bytes: 0,
        };
        let offers = Vec::from_iter((0..hosts).map(offer));
        let claim = |claimant| Claim { held: 0, served: Served::default(), claimant, ..Claim::default() };
        Self {
            room: Room::new(offers.iter().map(|offer| (*offer, Usage::default()))),
            turns: Turns::among((0..batches).map(claim)),
            served: Served::default(),
            parts: vec![Vec::new(); offers.len()],
            offers,
            demands: (0..batches).map(demand).collect(),
        }
    }

    fn usage(&self, host: usize) -> Usage {
        let mut usage = Usage::default();
        self.parts[host].iter().for_each(|batch| usage.charge(self.demands[*batch]));
        usage
    }

    fn recount(&mut self, host: usize) {
        self.room.set(host, self.offers[host], self.usage(host));
    }

    fn hold_round(&mut self) {
        let mut changed = Vec::new();
        while !self.room.is_all_kept() {
            let claim = self.turns.take().expect("every batch has more to run");
            let (demand, shape) = (self.demands[claim.claimant], (Size::default(), 1));
            match self.room.take(demand, shape, None) {
                Ok(hosts) => {
                    self.parts[hosts[0]].push(claim.claimant);
                    changed.push(hosts[0]);
                    self.turns.grant(claim, self.served.advance());
                }
                Err(refusal) => {
                    assert_eq!(refusal, Refusal::Full);
                    self.room.keep(demand, shape, None);
                    self.turns.pass(claim, Passed::KeepsRoom);
                }
            }
        }
        self.room.end_round();
        self.turns.end_round();
        changed.into_iter().for_each(|host| self.recount(host));
    }

    fn end_one(&mut self, dice: &mut Rand32) {
        let host = dice.rand_range(0..self.parts.len() as u32) as usize;
        let batch = self.parts[host].remove(0);
        let claim = self.turns.claim(&batch).unwrap().clone();
        self.turns.set(Claim { held: claim.held - 1, ..claim });
        self.recount(host);
    }
}

fn steps_for_each_ending(seed: u64, hosts: u64, part_gib: u32) -> u64 {
    let dice = &mut Rand32::new(seed);
    let mut farm = Farm::new(dice, hosts, 5 * hosts as usize, part_gib);
    farm.hold_round();
    let (places, before) = (farm.parts.concat().len(), STEPS.get());
    for _ in 0..ENDINGS {
        farm.end_one(dice);
        farm.hold_round();
    }
    let steps = (STEPS.get() - before) / ENDINGS;
    assert_eq!(farm.room, Room::new((0..farm.parts.len()).map(|host| (farm.offers[host], farm.usage(host)))));
    assert!(farm.parts.concat().len() * 100 >= places * 90, "places stay empty");
    steps
}

#[test]
fn an_ending_takes_little_more_work_on_a_farm_a_hundred_times_as_large() {
    // The hosts run out of cores, or of memory.
    for (seed, part_gib) in [(1, 1), (2, 12)] {
        let steps = [20, 200, 2000].map(|hosts| steps_for_each_ending(seed, hosts, part_gib));
        println!("steps with parts of up to {part_gib} GiB: {steps:?}");
        assert!(steps[2] < 3 * steps[0], "{steps:?}");
    }
}
