//! Plays one host whose cores come free one by one, and compares what branches and repeats get of them.

use crate::{Claim, Demand, Passed, Quota, Room, Served, Shares, Size, Urgency, Usage, room::tests::offer};
use lockstep_api::Team;
use oorandom::Rand32;
use std::cmp::Reverse;

const CORES: usize = 4;
const ENDINGS: usize = 3000;

#[derive(Clone, Copy)]
struct Batch {
    team: &'static str,
    weight: u32,
    priority: i32,
    /// Of each of its clusters.
    cores: f64,
    forks: bool,
}

const REPEATS: Batch = Batch { team: "a", weight: 1, priority: 0, cores: 1.0, forks: false };
const BRANCHES: Batch = Batch { forks: true, ..REPEATS };

/// The cores that each batch has on average.
fn play(seed: u64, batches: &[Batch]) -> Vec<f64> {
    let demand = |batch: usize| Demand { cores: batches[batch].cores, ..Demand::default() };
    let (mut dice, mut shares, mut running) = (Rand32::new(seed), Shares::default(), Vec::<usize>::new());
    let (mut last, mut served) = (Served::default(), vec![Served::default(); batches.len()]);
    let mut cores = vec![0.0; batches.len()];
    for _ in 0..ENDINGS {
        let mut usage = Usage::default();
        running.iter().for_each(|batch| usage.charge(demand(*batch)));
        let mut room = Room::new([(offer(0, CORES), usage)]);
        for (claimant, batch) in batches.iter().enumerate() {
            let team: Team = batch.team.parse().unwrap();
            let held = running.iter().filter(|its| batches[**its].team == batch.team).count();
            shares.set_quota(&team, Quota { held, weight: batch.weight, ..Quota::default() });
            let (held, priority) = (running.iter().filter(|its| **its == claimant).count(), Reverse(batch.priority));
            shares.set(&team, Claim { priority, held, served: served[claimant], since_ns: 0, claimant });
        }
        while let Some(claim) = shares.take() {
            let (batch, shape) = (claim.claimant, (Size::default(), 1));
            if batches[batch].forks && !room.take_on(&[0], demand(batch), Urgency::beside(claim.held)) {
                room.keep_on(&[0], demand(batch));
                shares.pass(claim, Passed::KeepsHosts);
            } else if !batches[batch].forks && room.take(demand(batch), shape, None).is_err() {
                room.keep(demand(batch), shape, None);
                shares.pass(claim, Passed::KeepsRoom);
            } else {
                running.push(batch);
                served[batch] = last.advance();
                shares.grant(claim, last);
            }
        }
        shares.end_round();
        assert!(running.iter().map(|batch| batches[*batch].cores).sum::<f64>() < CORES as f64 + 0.5, "it is overfull");
        running.iter().for_each(|batch| cores[*batch] += batches[*batch].cores / ENDINGS as f64);
        running.swap_remove(dice.rand_range(0..running.len() as u32) as usize);
    }
    cores
}

#[test]
fn equals_get_equal_shares_and_others_go_by_weight_and_priority() {
    let light = Batch { cores: 0.1, priority: -1, ..REPEATS };
    let heavy = Batch { team: "b", weight: 3, ..BRANCHES };
    let cases: [(&[Batch], &[f64]); 3] = [
        (&[&[BRANCHES; 7][..], &[REPEATS]].concat(), &[0.5; 8]),
        (&[BRANCHES, light], &[4.0, 0.0]),
        (&[BRANCHES, BRANCHES, BRANCHES, REPEATS, heavy], &[0.25, 0.25, 0.25, 0.25, 3.0]),
    ];
    for (batches, due) in cases {
        let cores = play(1, batches);
        assert!(cores.iter().zip(due).all(|(got, due)| (got - due).abs() < 0.06), "{cores:?}, and not {due:?}");
    }
}

#[test]
fn any_batch_gets_as_much_for_its_branches_as_it_would_for_repeats() {
    for seed in 0..20 {
        let mut dice = Rand32::new(seed);
        let mut below = |end| dice.rand_range(0..end) as usize;
        let batches = [(); 7].map(|()| {
            let (team, weight) = [("a", 1), ("b", 2)][below(2)];
            Batch { team, weight, priority: below(2) as i32, cores: [0.25, 1.0][below(2)], forks: below(3) > 0 }
        });
        assert_eq!(play(seed, &batches), play(seed, &batches.map(|batch| Batch { forks: false, ..batch })), "{seed}");
    }
}
