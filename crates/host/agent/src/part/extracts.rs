//! What is taken out of a member with no effect on it: core files, and copies of its own files.

use super::{
    Flow, PartRunner,
    handle::{Extract, ExtractRequest},
};
use crate::{
    Error, MemberState,
    capture::{Archive, crash_core_path},
};
use lockstep_device::{
    ToGuest,
    layout::{COPIED_CHUNKS_PER_TURN, MAX_CHUNK_BYTES, MAX_COPIED_BYTES, MAX_COPIED_ENTRIES},
};
use std::fs::File;

/// A member's core files may take this many times its `memory`.
const MEMORIES: u64 = 3;
const MAX_COPYING_TURNS: usize =
    (MAX_COPIED_BYTES as usize / MAX_CHUNK_BYTES + MAX_COPIED_ENTRIES) / COPIED_CHUNKS_PER_TURN + 2;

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

    /// Serves a caller at a stop.
    pub(super) fn extract(&mut self, ExtractRequest { member, what, answer }: ExtractRequest, now_ns: u64) -> Flow {
        let Some(slot) = self.world.slot_of(member) else { return Ok(()) };
        let file = match what {
            Extract::Core { pid } => self.dump_core(slot, pid, now_ns)?,
            Extract::Files { path } => self.copy_out(slot, &path, now_ns)?,
        };
        let _ = answer.send(file.map_err(Error::Refused));
        Ok(())
    }

    fn copy_out(&mut self, slot: usize, path: &str, now_ns: u64) -> Flow<Result<File, String>> {
        let member = &self.world.members[slot];
        let name = member.record.name.clone();
        if !member.has_booted {
            return Ok(Err(format!("{name} has not started yet")));
        }
        self.callers.archive = Some(Archive::new(&self.folder, path)?);
        for _ in 0..MAX_COPYING_TURNS {
            self.world.members[slot].inbox.push(now_ns, &ToGuest::CopyOut { path });
            self.still_turn(slot)?;
            if let Some(archive) = self.callers.archive.take_if(|archive| archive.has_ended) {
                return Ok(archive.finish().map_err(|error| format!("cannot copy {path} from {name}: {error}")));
            }
        }
        Err(self.world.members[slot].lost("its copy of files has no end"))
    }

    /// A process that has crashed gives the core that it left.
    fn dump_core(&mut self, slot: usize, pid: u32, now_ns: u64) -> Flow<Result<File, String>> {
        let (state, name) = (self.world.members[slot].state(), self.world.members[slot].record.name.clone());
        let mut core = None;
        if matches!(state, MemberState::Running | MemberState::Frozen) {
            self.slots[slot].cores.begin_for_caller(&self.folder)?;
            self.world.members[slot].inbox.push(now_ns, &ToGuest::DumpCore { pid });
            self.still_turn(slot)?;
            core = self.slots[slot].cores.end_for_caller();
        }
        let core = core.or_else(|| File::open(crash_core_path(&self.folder, &name, pid)).ok());
        Ok(core.ok_or_else(|| {
            format!("{name} has no process {pid}; a command is process 2 until a `relaunch` gives it the next free id")
        }))
    }
}
