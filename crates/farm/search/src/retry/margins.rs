//! The two ends of a run, where a driver may count on quiet though its episode does not say so.
//!
//! A set-up reaches back to the run's start, and a last check on to its end. So a failure there is excused only for as long as
//! no fault nearer to that end is survived.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// How far a plan's faults are from an end of its run.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Margin {
    First { depth_ns: u64 },
    Last { depth_ns: u64 },
}

#[derive(Default, Serialize, Deserialize)]
pub struct Margins([Seen; 2]);

#[derive(Default, Serialize, Deserialize)]
struct Seen {
    least_survived_ns: Option<u64>,
    /// With the times of its faults, in words.
    deepest_failed: Option<(u64, String)>,
    /// When the faults began in each run that failed.
    #[serde(default)]
    failed_ns: BTreeSet<u64>,
}

impl Margins {
    fn at(&mut self, margin: Margin) -> (&mut Seen, u64) {
        match margin {
            Margin::First { depth_ns } => (&mut self.0[0], depth_ns),
            Margin::Last { depth_ns } => (&mut self.0[1], depth_ns),
        }
    }

    pub fn note_survival(&mut self, margin: Margin) {
        let (seen, depth_ns) = self.at(margin);
        seen.least_survived_ns = Some(seen.least_survived_ns.unwrap_or(depth_ns).min(depth_ns));
    }

    pub fn note_failure(&mut self, margin: Margin, start_ns: Option<u64>, times: String) {
        let (seen, depth_ns) = self.at(margin);
        seen.failed_ns.extend(start_ns);
        seen.deepest_failed = seen.deepest_failed.take().max(Some((depth_ns, times)));
    }

    /// When the faults began in the runs that failed near the start, and in those near the end.
    pub fn failures_ns(&self) -> [Vec<u64>; 2] {
        self.0.each_ref().map(|seen| seen.failed_ns.iter().copied().collect())
    }

    /// The times of faults whose failure has no excuse.
    pub fn unexcused(&self) -> Option<&str> {
        self.0.iter().find_map(|seen| {
            let (depth_ns, times) = seen.deepest_failed.as_ref()?;
            (seen.least_survived_ns? < *depth_ns).then_some(times.as_str())
        })
    }
}
