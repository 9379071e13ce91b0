//! The times at which a retry has not tried its faults. No sample finds a bug that has moved to just any instant.

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Default, Serialize, Deserialize)]
pub struct Gaps {
    /// The earliest and the latest time at which the faults may begin.
    range_ns: Option<[u64; 2]>,
    /// When they began in the runs that the new programs survived.
    tried_ns: BTreeSet<u64>,
}

impl Gaps {
    pub fn widen(&mut self, [from_ns, until_ns]: [u64; 2]) {
        let [earliest_ns, latest_ns] = self.range_ns.unwrap_or([from_ns, until_ns]);
        self.range_ns = Some([earliest_ns.min(from_ns), latest_ns.max(until_ns)]);
    }

    pub fn note_survival(&mut self, start_ns: Option<u64>) {
        self.tried_ns.extend(start_ns);
    }

    pub fn widest_ns(&self) -> Option<[u64; 2]> {
        let [from_ns, until_ns] = self.range_ns.filter(|[from_ns, until_ns]| from_ns < until_ns)?;
        let edges = [from_ns].into_iter().chain(self.tried_ns.range(from_ns..until_ns).copied()).chain([until_ns]);
        edges.tuple_windows().map(|(one, next)| [one, next]).max_by_key(|[one, next]| next - one)
    }
}
