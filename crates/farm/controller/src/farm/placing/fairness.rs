//! Whose turn it is for the next free place. It knows nothing of hosts or episodes.
//!
//! The claimant that holds the fewest places goes first, and among those the one that was served least recently. So each
//! is served within one turn of every other, however many there are. Shares among groups are one more [`Turns`], whose
//! claimants each have their own.

use std::{cmp::Reverse, collections::BinaryHeap};

/// When a claimant last got a place, counted in places. The default is never.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Served(u64);

impl Served {
    /// Counts one more place.
    pub fn advance(&mut self) -> Self {
        self.0 += 1;
        *self
    }
}

/// The least goes first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Claim<T> {
    pub held: usize,
    pub served: Served,
    pub since_ns: u64,
    pub claimant: T,
}

pub struct Turns<T>(BinaryHeap<Reverse<Claim<T>>>);

impl<T: Ord> Turns<T> {
    pub fn among(claims: impl IntoIterator<Item = Claim<T>>) -> Self {
        Self(claims.into_iter().map(Reverse).collect())
    }

    /// It has no further turn unless it is granted this one.
    pub fn take(&mut self) -> Option<Claim<T>> {
        self.0.pop().map(|Reverse(claim)| claim)
    }

    pub fn grant(&mut self, claim: Claim<T>, served: Served) {
        self.0.push(Reverse(Claim { held: claim.held + 1, served, ..claim }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    /// Who gets each place, if they end in the order in which they began.
    fn grants(claimants: usize, places: usize) -> Vec<usize> {
        let (mut served, mut last) = (vec![Served::default(); claimants], Served::default());
        let (mut holders, mut all) = (VecDeque::new(), Vec::new());
        while all.len() < 200 {
            let held = |claimant| holders.iter().filter(|holder| **holder == claimant).count();
            let claim = |claimant| Claim { held: held(claimant), served: served[claimant], since_ns: 0, claimant };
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
        let claim = |held, served, claimant| Claim { held, served: Served(served), since_ns: 0, claimant };
        assert_eq!(Turns::among([claim(2, 1, "slow"), claim(1, 9, "quick")]).take().unwrap().claimant, "quick");
    }
}
