//! Plays teams on a full farm whose episodes take 10 to 200 s.

use super::*;
use oorandom::Rand32;
use std::{cmp::Reverse, collections::BinaryHeap};

const ENDLESS: usize = usize::MAX;

#[derive(Clone, Copy)]
struct Batch {
    team: usize,
    priority: i32,
    queued: usize,
    running: usize,
    served: Served,
}

struct Farm {
    dice: Rand32,
    places: usize,
    now_s: u32,
    shares: Shares<usize>,
    served: Served,
    quotas: Vec<Quota>,
    batches: Vec<Batch>,
    /// When each running episode ends, and its batch.
    endings: BinaryHeap<Reverse<(u32, usize)>>,
}

fn name(team: usize) -> Team {
    format!("t{team}").parse().unwrap()
}

impl Farm {
    fn new(seed: u64, places: usize, quotas: Vec<Quota>) -> Self {
        let (now_s, shares, served, batches, endings) = Default::default();
        Self { dice: Rand32::new(seed), places, now_s, shares, served, quotas, batches, endings }
    }

    fn submit(&mut self, team: usize, priority: i32, queued: usize) -> usize {
        let batch = self.batches.len();
        self.batches.push(Batch { team, priority, queued, running: 0, served: self.served.advance() });
        self.renew(batch);
        batch
    }

    fn renew(&mut self, claimant: usize) {
        let Batch { team, priority, queued, running: held, served } = self.batches[claimant];
        self.shares.set_quota(&name(team), self.quotas[team]);
        match queued {
            0 => self.shares.withdraw(&claimant),
            _ => {
                self.shares.set(&name(team), Claim { priority: Reverse(priority), held, served, since_ns: 0, claimant })
            }
        }
    }

    /// Fills the free run slots, and lets one episode end.
    fn step(&mut self) {
        while self.endings.len() < self.places
            && let Some(claim) = self.shares.take()
        {
            let batch = &mut self.batches[claim.claimant];
            if batch.queued == 0 {
                self.shares.pass(claim, Passed::Blocked);
                continue;
            }
            (batch.queued, batch.running, batch.served) = (batch.queued - 1, batch.running + 1, self.served.advance());
            self.quotas[batch.team].held += 1;
            self.endings.push(Reverse((self.now_s + self.dice.rand_range(10..201), claim.claimant)));
            self.shares.grant(claim, self.served);
        }
        self.shares.end_round();
        assert!(self.quotas.iter().all(|quota| quota.held <= quota.most));
        let may_run = |it: &Batch| it.queued > 0 && self.quotas[it.team].held < self.quotas[it.team].most;
        assert!(self.endings.len() == self.places || !self.batches.iter().any(may_run), "a place stays empty");

        let Reverse((now_s, batch)) = self.endings.pop().unwrap();
        self.now_s = now_s;
        self.batches[batch].running -= 1;
        self.quotas[self.batches[batch].team].held -= 1;
        self.renew(batch);
    }

    fn run_until(&mut self, end_s: u32) {
        while self.now_s < end_s {
            self.step();
        }
    }

    fn seconds_for(&mut self, team: usize, priority: i32, episodes: usize) -> u32 {
        let (began_s, batch) = (self.now_s, self.submit(team, priority, episodes));
        while self.batches[batch].queued + self.batches[batch].running > 0 {
            assert!(self.now_s - began_s < 100_000, "it starves");
            self.step();
        }
        self.now_s - began_s
    }
}

#[test]
fn a_team_with_a_thousand_batches_does_not_slow_another() {
    for (seed, share) in (0..10).zip([2, 4, 8, 16, 32].into_iter().cycle()) {
        let mut farm = Farm::new(seed, 30 * share, vec![Quota::default(); 30]);
        [1; 1000].into_iter().chain(2..30).for_each(|team| _ = farm.submit(team, i32::MAX, ENDLESS));
        farm.run_until(400);
        let shared_s = farm.seconds_for(0, 0, 200);
        let alone_s = Farm::new(seed, share, vec![Quota::default()]).seconds_for(0, 0, 200);
        println!("a share of {share} places: {shared_s} s, and {alone_s} s alone");
        assert!(2 * shared_s <= 3 * alone_s);
    }
}

#[test]
fn places_go_by_weight_and_what_a_cap_leaves_goes_to_the_others() {
    for seed in 0..20 {
        let mut dice = Rand32::new(seed);
        let quota = |most| Quota { held: 0, weight: dice.rand_range(1..10), most };
        let quotas = [2, ENDLESS, ENDLESS, ENDLESS].map(quota);
        let mut farm = Farm::new(seed, 102, quotas.to_vec());
        (0..4).for_each(|team| (0..dice.rand_range(1..50)).for_each(|_| _ = farm.submit(team, 0, ENDLESS)));
        farm.run_until(1000);
        let weights: u32 = quotas[1..].iter().map(|quota| quota.weight).sum();
        for Quota { held, weight, .. } in &farm.quotas[1..] {
            assert!(held.abs_diff((100 * weight / weights) as usize) <= 2, "seed {seed}");
        }
    }
}

#[test]
fn the_lightest_team_is_served_even_with_more_teams_than_places() {
    let mut farm = Farm::new(1, 2, [1, 1000, 1000, 1000].map(|weight| Quota { weight, ..Quota::default() }).to_vec());
    (1..4).for_each(|team| _ = farm.submit(team, 0, ENDLESS));
    farm.run_until(1000);
    assert!(farm.seconds_for(0, 0, 5) <= 5 * 3 * 200);
}

#[test]
fn a_higher_priority_takes_all_of_its_own_teams_places_and_no_others() {
    let mut farm = Farm::new(1, 21, vec![Quota::default(); 2]);
    let [low, other] = [0, 1].map(|team| farm.submit(team, -1, ENDLESS));
    farm.run_until(500);
    let high = farm.submit(0, 0, ENDLESS);
    farm.run_until(1000);
    let [low, other, high] = [low, other, high].map(|batch| farm.batches[batch].running);
    assert!(low == 0 && other.abs_diff(high) <= 2, "{low}, {other}, {high}");
}
