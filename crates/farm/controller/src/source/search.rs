//! A search, which chooses its next jobs by how its last ones ended.

use super::{Job, Slot, Source};
use lockstep_api::{ClusterId, Record, SearchSettings, SearchStatus};
use lockstep_episode::{Episode, derive_seed};
use lockstep_search::Search;
use serde::{Deserialize, Serialize};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

const SNAPSHOT_VERSION: u32 = 1;

/// A search as it is stored. Every later version can read its status, with `S` as something that takes any JSON.
#[derive(Serialize, Deserialize)]
pub struct Snapshot<S = Search> {
    version: u32,
    pub status: SearchStatus,
    elapsed: Duration,
    /// Until it has ended.
    search: Option<S>,
}

pub struct Searching {
    pub search: Search,
    /// The time that it had under earlier leaders. That in which nobody led does not count.
    earlier: Duration,
    since: Instant,
}

impl Searching {
    pub fn new(mut episode: Episode, settings: SearchSettings, seed: u64, date_ns: u64) -> Self {
        episode.settle(seed, date_ns);
        let seed = derive_seed(episode.seed.unwrap_or(seed), "search");
        Self { search: Search::new(episode, settings, seed), earlier: Duration::ZERO, since: Instant::now() }
    }

    pub fn restore(&mut self, snapshot: Snapshot) {
        if let Some(search) = snapshot.search {
            (self.search, self.earlier) = (search, snapshot.elapsed);
            self.search.restart();
        }
    }

    pub fn snapshot(&self, is_last: bool) -> Snapshot<&Search> {
        let (status, search) = (self.search.status(), Some(&self.search).filter(|_| !is_last));
        Snapshot { version: SNAPSHOT_VERSION, status, elapsed: self.elapsed(), search }
    }

    fn elapsed(&self) -> Duration {
        self.earlier + self.since.elapsed()
    }
}

impl Source for Searching {
    fn next(&mut self) -> Option<Job> {
        let (job, lockstep_search::Job { episode, follow }) = self.search.next(self.elapsed())?;
        Some(Job {
            root: Slot { job, trunk: 0, branch: None },
            file: 0,
            seed: episode.seed.unwrap_or_default(),
            date_ns: episode.date_ns.unwrap_or_default(),
            branches: (0..episode.branches.len() as u32).collect(),
            ancestor: follow,
            episode: Arc::new(episode),
        })
    }

    /// Its jobs are not stored, and it draws others.
    fn resume(&mut self, _: Slot) -> Option<Job> {
        None
    }

    fn hear(&mut self, slot: Slot, cluster: ClusterId, record: &Record) -> bool {
        self.search.hear(self.elapsed(), slot.job, slot.branch, cluster, record)
    }

    fn left(&self) -> Option<u64> {
        None
    }

    fn is_done(&self) -> bool {
        self.search.is_done(self.elapsed())
    }
}
