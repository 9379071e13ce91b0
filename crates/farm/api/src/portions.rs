//! Shares out something that clients hold for as long as they like, with no need to know how many teams will come.

use crate::Team;
use parking_lot::Mutex;
use std::collections::BTreeMap;

/// A team may hold only so many times what is left. So whatever the others hold, there is some for a newcomer.
pub struct Portions {
    times_left: u64,
    held: Mutex<BTreeMap<Team, u64>>,
}

/// It is given back when it is dropped.
pub struct Portion {
    of: &'static Portions,
    team: Team,
    units: u64,
}

impl Portions {
    pub const fn new(times_left: u64) -> Self {
        Self { times_left, held: Mutex::new(BTreeMap::new()) }
    }

    /// Takes some of `all` units, unless the team has its share.
    pub fn take(&'static self, team: &Team, units: u64, all: u64) -> Option<Portion> {
        self.take_by(team, units, |held| all.saturating_sub(held))
    }

    /// The same, where `left` says what is left while all teams hold so much.
    pub fn take_by(&'static self, team: &Team, units: u64, left: impl FnOnce(u64) -> u64) -> Option<Portion> {
        let mut held = self.held.lock();
        let left = left(held.values().sum());
        let own = held.entry(team.clone()).or_default();
        (units == 0 || *own < left.saturating_mul(self.times_left)).then(|| {
            *own += units;
            Portion { of: self, team: team.clone(), units }
        })
    }
}

impl Drop for Portion {
    fn drop(&mut self) {
        self.of.held.lock().entry(self.team.clone()).and_modify(|own| *own -= self.units);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_greedy_team_leaves_some_for_the_next_and_all_comes_back() {
        static PORTIONS: Portions = Portions::new(3);
        let grab = |team: &str| Vec::from_iter(std::iter::from_fn(|| PORTIONS.take(&team.parse().unwrap(), 1, 640)));
        for _ in 0..2 {
            assert_eq!(["a", "b", "c"].map(grab).map(|held| held.len()), [480, 120, 30]);
        }
    }
}
