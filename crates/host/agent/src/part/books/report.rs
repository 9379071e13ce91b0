//! What a shard says about itself.

use crate::part::real_ns;
use lockstep_barrier::{Barrier, Warp};
use lockstep_record::Record;
use lockstep_world::World;

pub struct Report {
    /// All but what the world has recorded, and what the barrier has counted since this shard began.
    pub record: Record,
    running_since_real_ns: Option<u64>,
}

impl Report {
    pub fn new(record: Record) -> Self {
        Self { record, running_since_real_ns: None }
    }

    /// The real time since the cluster last began to run, if it is running.
    fn running_ns(&self) -> u64 {
        self.running_since_real_ns.map_or(0, |since_ns| real_ns() - since_ns)
    }

    pub fn wall_ns(&self) -> u64 {
        self.record.wall_ns + self.running_ns()
    }

    pub fn set_running(&mut self, running: bool) {
        self.record.wall_ns = self.wall_ns();
        self.running_since_real_ns = running.then(real_ns);
    }

    pub fn note_wait(&mut self, since_real_ns: u64) {
        self.record.real_time.waiting_ns += (real_ns() - since_real_ns).min(self.running_ns());
    }

    /// A window has taken `took_ns` of real time, of which guests say that they used `used_ns`.
    pub fn note_window(&mut self, took_ns: u64, used_ns: u64) {
        self.record.real_time.guests_ns += used_ns.min(took_ns);
        self.record.real_time.hand_offs_ns += took_ns.saturating_sub(used_ns);
    }

    pub fn note_warp(&mut self, warp: Warp) {
        self.record.gaps.record(warp.to_ns - warp.from_ns);
        self.record.timeline.add_skipped(warp.from_ns, warp.to_ns);
    }

    /// The record so far, without what the world has recorded.
    pub fn so_far(&self, world: &World, barrier: &Barrier) -> Record {
        let (mut record, position, stats) = (self.record.clone(), barrier.position(), barrier.stats());
        (record.clock_ns, record.warps, record.skipped_ns) = (position.now_ns, position.seq, position.offset_ns);
        record.wall_ns = self.wall_ns();
        record.seed = world.own_seed().or(record.seed);
        record.seed_changes = world.seed_changes();
        record.real_time.hosts = 1;
        record.busy_ns += stats.busy_ns;
        record.transit_ns += stats.transit_ns;
        record.late_transit_ns = record.late_transit_ns.saturating_add(stats.late_transit_ns);
        record.short_gap_ns += stats.short_gap_ns;
        record.paced_ns += stats.paced_ns;
        record.idle_ns = record.clock_ns - record.busy_ns;
        record.declined.merge(stats.declined);
        record.pauses.merge(&stats.pauses);
        record.cross_host_pauses.merge(&stats.cross_host_pauses);
        record
    }
}
