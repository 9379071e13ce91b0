//! What the leader has lately learnt of its hosts' files and speeds. A new leader learns it again.

use super::health::{Census, Ruling};
use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};
use tokio::time::Instant;

/// For so long, what hosts have said of a path serves later runs too.
const CENSUS_LIFE: Duration = Duration::from_secs(3);

/// By path.
pub type Censuses = HashMap<String, Census>;

#[derive(Default)]
pub struct Evidence {
    censuses: Censuses,
    /// When the first of those was begun.
    since: Option<Instant>,
    /// The hosts that others are much faster than.
    pub slow: BTreeMap<String, Ruling>,
    /// The hosts that give their guests far less CPU than others do, and how little.
    pub starved: BTreeMap<String, String>,
    /// The hosts that cannot log a warp, and since when.
    pub full: BTreeMap<String, Instant>,
    pub heard_hosts: usize,
    /// The Python modules that guests have imported from any host.
    pub modules: BTreeSet<String>,
}

impl Evidence {
    /// Comes when the farm's hosts change.
    pub fn forget_files(&mut self) {
        (self.censuses, self.since) = Default::default();
    }

    /// Of a survey that began then.
    pub fn keep<'a>(&mut self, began: Instant, censuses: impl Iterator<Item = (&'a String, &'a Census)>) {
        self.since = Some(self.since.map_or(began, |since| since.min(began)));
        self.censuses.extend(censuses.map(|(path, census)| (path.clone(), census.clone())));
    }

    pub fn fresh(&mut self) -> &Censuses {
        if self.since.is_some_and(|since| since.elapsed() > CENSUS_LIFE) {
            self.forget_files();
        }
        &self.censuses
    }
}
