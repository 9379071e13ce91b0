//! The lines of `/run/lockstep/fault` that a member has begun and not ended.

use super::Member;
use lockstep_episode::units::format_duration;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UnfinishedFaults {
    count: u64,
    /// There has been one ever since.
    since_ns: u64,
}

impl UnfinishedFaults {
    pub fn add(&mut self, at_ns: u64) {
        if self.count == 0 {
            self.since_ns = at_ns;
        }
        self.count = self.count.saturating_add(1);
    }

    pub fn remove(&mut self) {
        self.count = self.count.saturating_sub(1);
    }
}

impl Member {
    pub(super) fn first_unfinished_fault(&self) -> Option<(u64, String)> {
        let UnfinishedFaults { count, since_ns } = self.unfinished_faults;
        let (name, at) = (&self.record.name, format_duration(since_ns));
        let why = || format!("a fault that {name} began to write at {at} did not happen, since its line never ended");
        (count > 0).then(|| (since_ns, why()))
    }
}
