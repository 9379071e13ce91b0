//! A run's quiet spells, in which no fault can act. A branch has the same ones up to its first fault.

use serde::{Deserialize, Serialize};

/// When each began and ended, in time order.
#[derive(Default, Serialize, Deserialize)]
pub struct Spells(pub Vec<[u64; 2]>);

impl Spells {
    /// The first time from this one on that is in none.
    pub fn open_ns(&self, at_ns: u64) -> u64 {
        self.0.iter().fold(
            at_ns,
            |at_ns, &[from_ns, until_ns]| if (from_ns..until_ns).contains(&at_ns) { until_ns } else { at_ns },
        )
    }

    pub fn is_open(&self, at_ns: u64) -> bool {
        self.open_ns(at_ns) == at_ns
    }

    /// The first time from this one on at which one is on.
    pub fn closed_ns(&self, at_ns: u64) -> u64 {
        self.0.iter().find(|[_, until_ns]| *until_ns > at_ns).map_or(u64::MAX, |[from_ns, _]| at_ns.max(*from_ns))
    }
}
