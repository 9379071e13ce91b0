//! Watches the runs that are under way, and cuts off those that take far longer than any that got a verdict.
//!
//! A member that spins keeps its cluster to real time. Left alone, such runs would soon fill every run slot.

use lockstep_api::ClusterId;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

/// A run is slow once it has taken this many times as long as the slowest that got a verdict.
const SLOW_FACTOR: u32 = 8;
const LEAST_PATIENCE: Duration = Duration::from_secs(15);
/// While the search looks, one run slot in so many is left to slow runs, which may be on their way to a timeout.
const SLOW_SHARE: usize = 4;
/// They get this many times as long.
const SPARED_FACTOR: u32 = 10;

/// One of a search's clusters that is neither paused nor over.
#[derive(Clone, Copy, Debug)]
pub struct Running {
    pub cluster: ClusterId,
    pub job: u32,
    pub is_trunk: bool,
    /// It has its files, and has booted or been forked.
    pub has_begun: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Watch {
    /// Of the runs that got a verdict.
    slowest: Option<Duration>,
    last_look: Duration,
    runs: BTreeMap<ClusterId, Watched>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Watched {
    /// The real time that it has run for.
    pub age: Duration,
    pub is_cut_off: bool,
}

/// Which slow runs may go on.
#[derive(Clone, Copy, PartialEq)]
pub enum Leeway {
    SomeSlow,
    NoSlow,
    /// Time is up for all runs.
    None,
}

impl Watch {
    /// How long a run may take before it is slow. That is unknown until one has got a verdict.
    pub fn patience(&self) -> Option<Duration> {
        self.slowest.map(|slowest| (slowest * SLOW_FACTOR).max(LEAST_PATIENCE))
    }

    pub fn hear_of_verdict(&mut self, took: Duration) {
        self.slowest = self.slowest.max(Some(took));
    }

    /// Takes in which runs there are now. It gives the time since it last did.
    pub fn look(&mut self, elapsed: Duration, running: impl Iterator<Item = Running>) -> Duration {
        let passed = elapsed.saturating_sub(std::mem::replace(&mut self.last_look, elapsed));
        let earlier = std::mem::take(&mut self.runs);
        self.runs.extend(running.map(|run| {
            let known = earlier.get(&run.cluster).copied().unwrap_or_default();
            (run.cluster, Watched { age: if run.has_begun { known.age + passed } else { known.age }, ..known })
        }));
        passed
    }

    /// The runs to cut off now, with their ages. Each is given once.
    pub fn overdue(&mut self, leeway: Leeway) -> Vec<(ClusterId, Duration)> {
        let patience = if leeway == Leeway::None { Some(Duration::ZERO) } else { self.patience() };
        let Some(patience) = patience else { return Vec::new() };
        let spared = if leeway == Leeway::SomeSlow { self.runs.len().div_ceil(SLOW_SHARE) } else { 0 };
        let mut slow = Vec::from_iter(self.runs.iter_mut().filter(|(_, run)| !run.is_cut_off && run.age >= patience));
        slow.sort_by_key(|(_, run)| std::cmp::Reverse(run.age));
        let overdue = slow
            .into_iter()
            .enumerate()
            .filter(|(nth, (_, run))| *nth >= spared || run.age >= patience * SPARED_FACTOR);
        let cut_off = |(_, (cluster, run)): (_, (&ClusterId, &mut Watched))| {
            run.is_cut_off = true;
            (*cluster, run.age)
        };
        overdue.map(cut_off).collect()
    }

    /// Counts a run as cut off, and says whether it was not yet.
    pub fn cut_off(&mut self, cluster: ClusterId) -> bool {
        self.runs.get_mut(&cluster).is_some_and(|run| !std::mem::replace(&mut run.is_cut_off, true))
    }

    /// A run has ended.
    pub fn forget(&mut self, cluster: ClusterId) -> Watched {
        self.runs.remove(&cluster).unwrap_or_default()
    }

    /// Forgets all runs.
    pub fn restart(&mut self) {
        self.runs.clear();
    }
}
