//! What a part says about itself.

use super::PartRunner;
use lockstep_api::link::{PartMember, PartStatus};
use lockstep_record::Record;

impl PartRunner {
    pub(super) fn status(&self) -> PartStatus {
        let position = self.barrier.position();
        let members = self.world.members.iter().map(|member| PartMember {
            index: member.record.index,
            state: member.state(),
            exit_code: member.record.exit_code,
            offset_ns: position.offset_ns,
        });
        PartStatus {
            paused: self.world.control.paused,
            clock_ns: position.now_ns,
            warps: position.seq,
            offset_ns: position.offset_ns,
            members: members.collect(),
        }
    }

    /// The record so far, without what the world has recorded.
    pub(super) fn cluster_record(&self) -> Record {
        let (mut record, position, stats) = (self.record.clone(), self.barrier.position(), self.barrier.stats());
        (record.clock_ns, record.warps, record.skipped_ns) = (position.now_ns, position.seq, position.offset_ns);
        record.wall_ns += self.upkeep.running_ns();
        record.seed = self.world.own_seed().or(record.seed);
        record.real_time.hosts = 1;
        record.busy_ns += stats.busy_ns;
        record.transit_ns += stats.transit_ns;
        record.short_gap_ns += stats.short_gap_ns;
        record.paced_ns += stats.paced_ns;
        record.idle_ns = record.clock_ns - record.busy_ns;
        record.declined.merge(stats.declined);
        record.pauses.merge(&stats.pauses);
        record.cross_host_pauses.merge(&stats.cross_host_pauses);
        record
    }

    pub(super) fn snapshot(&self) -> Record {
        let mut record = Record {
            assertions: self.world.assertions.clone(),
            events: self.world.events.clone(),
            members: self.world.members.iter().map(|member| member.record.clone()).collect(),
            ..self.cluster_record()
        };
        self.recorder.fill_in(&mut record);
        record
    }
}
