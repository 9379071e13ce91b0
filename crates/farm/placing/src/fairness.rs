//! Whose turn it is for the next free run slot. It knows nothing of hosts or episodes.
//!
//! Of the claimants with the highest priority, the one that holds the fewest run slots goes first, and among those the one
//! that was served least recently. So each is served within one turn of every equal, however many there are.

use crate::count_step;
use ahash::HashMap;
use std::{cmp::Reverse, collections::BTreeSet, hash::Hash};

/// How many of those that pass for one reason are asked again in every round.
const MOST_STAYING: usize = 8;

/// When a claimant last got a run slot, or else when it came. If newcomers went first, a stream of them would starve
/// the rest.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Served(u64);

impl Served {
    /// Counts one more run slot.
    pub fn advance(&mut self) -> Self {
        self.0 += 1;
        *self
    }
}

/// The least goes first.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Claim<T> {
    pub priority: Reverse<i32>,
    pub held: usize,
    pub served: Served,
    pub since_ns: u64,
    pub claimant: T,
}

/// Why a claimant got nothing at its turn.
#[derive(Clone, Copy)]
pub enum Passed {
    /// Room is being kept for it, so it must go on coming before those behind it.
    KeepsRoom,
    /// The same, but only on the hosts of its base runs. Many may, and they must not displace those.
    KeepsHosts,
    Blocked,
}

/// All who want run slots. Those that cannot use one stand aside until they are [set](Turns::set) again.
pub struct Turns<T> {
    claims: HashMap<T, Claim<T>>,
    line: BTreeSet<Claim<T>>,
    /// Those that have passed in this round and stay in line, for each reason.
    staying: [Vec<Claim<T>>; 3],
}

impl<T> Default for Turns<T> {
    fn default() -> Self {
        Self { claims: HashMap::default(), line: BTreeSet::new(), staying: Default::default() }
    }
}

impl<T: Clone + Hash + Ord> Turns<T> {
    #[cfg(test)]
    pub fn among(claims: impl IntoIterator<Item = Claim<T>>) -> Self {
        let mut turns = Self::default();
        claims.into_iter().for_each(|claim| turns.set(claim));
        turns
    }

    /// Puts a claimant in line, in place of its earlier claim.
    pub fn set(&mut self, claim: Claim<T>) {
        self.withdraw(&claim.claimant);
        self.claims.insert(claim.claimant.clone(), claim.clone());
        self.line.insert(claim);
    }

    pub fn withdraw(&mut self, claimant: &T) {
        count_step();
        if let Some(claim) = self.claims.remove(claimant) {
            self.line.remove(&claim);
        }
    }

    pub fn claim(&self, claimant: &T) -> Option<&Claim<T>> {
        self.claims.get(claimant)
    }

    /// Whether nobody is in line.
    pub fn is_empty(&self) -> bool {
        self.line.is_empty()
    }

    /// It stands aside from now on, unless it is granted this turn or passes.
    pub fn take(&mut self) -> Option<Claim<T>> {
        count_step();
        self.line.pop_first()
    }

    pub fn grant(&mut self, claim: Claim<T>, served: Served) {
        self.set(Claim { held: claim.held + 1, served, ..claim });
    }

    /// It has no further turn in this round. The first few have one in the next.
    pub fn pass(&mut self, claim: Claim<T>, why: Passed) {
        let staying = &mut self.staying[why as usize];
        staying.extend((staying.len() < MOST_STAYING).then_some(claim));
    }

    pub fn end_round(&mut self) {
        self.line.extend(self.staying.iter_mut().flat_map(std::mem::take));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    /// Who gets each run slot, if they end in the order in which they began.
    fn grants(claimants: usize, places: usize) -> Vec<usize> {
        let (mut served, mut last) = (vec![Served::default(); claimants], Served::default());
        let (mut holders, mut all) = (VecDeque::new(), Vec::new());
        while all.len() < 200 {
            let held = |claimant| holders.iter().filter(|holder| **holder == claimant).count();
            let claim =
                |claimant| Claim { held: held(claimant), served: served[claimant], claimant, ..Claim::default() };
            let mut turns = Turns::among((0..claimants).map(claim));
            while holders.len() < places {
                let claim = turns.take().unwrap();
                served[claim.claimant] = last.advance();
                holders.push_back(claim.claimant);
                all.push(claim.claimant);
                turns.grant(claim, last);
            }
            holders.pop_front();
        }
        all
    }

    #[test]
    fn nobody_waits_for_more_than_one_turn_of_each_other() {
        for (claimants, places) in [(9, 1), (9, 2), (9, 8), (9, 9), (3, 12)] {
            let grants = grants(claimants, places);
            let serves_all = |window: &[usize]| (0..claimants).all(|claimant| window.contains(&claimant));
            assert!(grants.windows(claimants).all(serves_all), "{claimants} on {places}: {grants:?}");
        }
    }

    #[test]
    fn holding_less_comes_before_having_waited_longer() {
        let claim = |held, served, claimant| Claim { held, served: Served(served), claimant, ..Claim::default() };
        assert_eq!(Turns::among([claim(2, 1, "slow"), claim(1, 9, "quick")]).take().unwrap().claimant, "quick");
    }

    #[test]
    fn however_many_are_blocked_one_that_keeps_room_keeps_its_turn() {
        let mut turns =
            Turns::among((0..100).map(|claimant| Claim { held: 0, served: Served(0), claimant, ..Claim::default() }));
        while let Some(claim) = turns.take() {
            let why = if claim.claimant == 50 { Passed::KeepsRoom } else { Passed::Blocked };
            turns.pass(claim, why);
        }
        turns.end_round();
        assert!(std::iter::from_fn(|| turns.take()).map(|claim| claim.claimant).eq((0..MOST_STAYING).chain([50])));
    }
}
