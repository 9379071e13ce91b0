//! Core files: those that crashes leave in a replay, and those that callers ask for.

use super::{Flow, PartRunner, handle::CoreRequest};
use crate::{Error, MemberState, capture::crash_core_path};
use lockstep_device::ToGuest;
use std::fs::File;

/// A member's core files may take this many times its `memory`.
const MEMORIES: u64 = 3;

impl PartRunner {
    fn most_core_bytes(&self, slot: usize) -> u64 {
        let index = self.world.members[slot].record.index;
        self.world.plan.episode.members[usize::from(index)].memory_bytes.saturating_mul(MEMORIES)
    }

    pub(super) fn write_core(&mut self, slot: usize, pid: u32, offset: u64, bytes: &[u8]) -> Flow {
        let (most_bytes, member) = (self.most_core_bytes(slot), &mut self.world.members[slot]);
        let path = || crash_core_path(&self.folder, &member.record.name, pid);
        if !self.slots[slot].cores.write(path, offset, bytes, most_bytes)? && offset == 0 {
            member
                .add_notice(self.barrier.now_ns(), &format!("process {pid} left no core: earlier ones took the room"));
        }
        Ok(())
    }

    /// Serves a caller at a stop. A process that has crashed gives the core that it left.
    pub(super) fn dump_core(&mut self, CoreRequest { member, pid, answer }: CoreRequest, now_ns: u64) -> Flow {
        let Some(slot) = self.world.slot_of(member) else { return Ok(()) };
        let (state, name) = (self.world.members[slot].state(), self.world.members[slot].record.name.clone());
        let mut core = None;
        if matches!(state, MemberState::Running | MemberState::Frozen) {
            self.slots[slot].cores.begin_for_caller(&self.folder)?;
            self.world.members[slot].inbox.push(now_ns, &ToGuest::DumpCore { pid });
            self.still_turn(slot)?;
            core = self.slots[slot].cores.end_for_caller();
        }
        let core = core.or_else(|| File::open(crash_core_path(&self.folder, &name, pid)).ok());
        let _ = answer
            .send(core.ok_or_else(|| Error::Refused(format!("{name} has no process {pid}; its command is process 2"))));
        Ok(())
    }
}
