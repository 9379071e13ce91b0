//! One run of the new episode as it is, with the base runs, branches and seeds that a batch would give it.

use crate::run::Job;
use lockstep_api::Rate;
use lockstep_episode::{Branch, Episode, trunk_seed};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Serialize, Deserialize)]
pub struct FileRun {
    episode: Episode,
    /// The branches that have not been heard of. An episode with none counts as one.
    left: BTreeSet<usize>,
    /// For each base run that has been given out, the branches of its job.
    #[serde(skip)]
    given: BTreeMap<u16, Vec<usize>>,
    pub rate: Rate,
}

impl FileRun {
    pub fn new(episode: Episode) -> Self {
        let left = (0..episode.branches.len().max(1)).collect();
        Self { episode: Episode { sweeps: Vec::new(), ..episode }, left, given: BTreeMap::new(), rate: Rate::default() }
    }

    /// The next base run, with its branches that are left.
    pub fn next(&mut self) -> Option<(u16, Job)> {
        let Episode { branches, seed, .. } = &self.episode;
        let trunk_of = |place: &usize| branches.get(*place).map_or(0, |branch| branch.trunk);
        let trunk = self.left.iter().map(trunk_of).find(|trunk| !self.given.contains_key(trunk))?;
        let places = Vec::from_iter(self.left.iter().copied().filter(|place| trunk_of(place) == trunk));
        let own = places.iter().filter_map(|place| branches.get(*place)).map(|it| Branch { trunk: 0, ..it.clone() });
        let (branches, seed) = (own.collect(), seed.map(|seed| trunk_seed(seed, trunk)));
        self.given.insert(trunk, places);
        Some((trunk, Job { episode: Episode { branches, seed, ..self.episode.clone() }, follow: None }))
    }

    /// Takes out a branch of a base run's job that has ended, and gives it as an episode of its own.
    pub fn take(&mut self, trunk: u16, branch: Option<u32>) -> Option<Episode> {
        let place = *self.given.get(&trunk)?.get(branch.unwrap_or(0) as usize)?;
        let branch = self.episode.branches.get(self.left.take(&place)?);
        Some(branch.map_or_else(|| self.episode.clone(), |branch| self.episode.only_branch(branch)))
    }

    pub fn restart(&mut self) {
        self.given.clear();
    }

    pub fn runs_left(&self) -> u32 {
        self.left.len() as u32
    }

    pub fn is_done(&self) -> bool {
        self.left.is_empty()
    }
}
