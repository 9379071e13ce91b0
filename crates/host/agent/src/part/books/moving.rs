//! The books of a shard whose cluster has changed hosts.

use super::{Books, Report, start_barrier};
use crate::PeerHost;
use std::sync::Arc;

impl Books {
    /// Starts the barrier afresh at a fork stop, as a copy's does, since what was on its way between the old hosts is lost.
    pub fn change_hosts(&mut self, hosts: Vec<PeerHost>, fork_stop: u64) {
        Arc::make_mut(&mut self.world.plan).hosts = hosts;
        self.world.control.keep_only_fork_stop(fork_stop);
        self.report = Report::new(self.report.so_far(&self.world, &self.barrier));
        let asked = self.stops.of_guests().collect();
        (self.barrier, self.stops) = start_barrier(&self.host, &self.world, self.barrier.position(), asked);
    }
}
