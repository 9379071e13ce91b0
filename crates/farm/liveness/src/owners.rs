//! The time that counts against owners' leases.

use std::time::Duration;

/// A dead owner's clusters go in the end, though most hosts stay away.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(600);

/// It stands still while the leader hears no more than half of its hosts, since an owner may be cut off with the others.
#[derive(Clone, Debug, Default)]
pub struct OwnersClock {
    standstill: Duration,
}

impl OwnersClock {
    /// How much of this time counts. The `hosts` leave out those that are dead or given up.
    pub fn count(&mut self, time: Duration, heard: usize, hosts: usize) -> Duration {
        let hears_most = 2 * heard > hosts || hosts == 0;
        self.standstill = if hears_most { Duration::ZERO } else { self.standstill + time };
        if hears_most || self.standstill > LONGEST_STANDSTILL { time } else { Duration::ZERO }
    }
}
