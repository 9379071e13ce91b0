//! The episodes that each team has lately seen fail, so that they start first. It is not stored, since it sways only an order.

use lockstep_api::{Outcome, Submission, Team};
use lru::LruCache;
use std::{
    collections::{HashMap, HashSet},
    num::NonZeroUsize,
};

const MOST_OF_A_TEAM: NonZeroUsize = NonZeroUsize::new(Submission::MOST_FIRST).unwrap();

/// With each name, the stamp of the newest batch in which it failed.
#[derive(Default)]
pub struct Failed(HashMap<Team, LruCache<String, u64>>);

impl Failed {
    /// Only a later batch's pass clears a name, so one failure among many repeats stays.
    pub fn note(&mut self, team: &Team, name: &str, outcome: Outcome, batch_stamp: u64) {
        if matches!(outcome, Outcome::Fail | Outcome::Timeout) {
            let names = self.0.entry(team.clone()).or_insert_with(|| LruCache::new(MOST_OF_A_TEAM));
            let stamp = names.get_or_insert_mut(name.to_owned(), || 0);
            *stamp = batch_stamp.max(*stamp);
        } else if let Some(names) = self.0.get_mut(team).filter(|_| outcome == Outcome::Pass)
            && names.peek(name).is_some_and(|stamp| *stamp < batch_stamp)
        {
            names.pop(name);
        }
    }

    pub fn names(&self, team: &Team) -> HashSet<String> {
        self.0.get(team).into_iter().flatten().map(|(name, _)| name.clone()).collect()
    }
}
