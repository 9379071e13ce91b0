//! Holding a member to its memory caps.

use super::Slot;
use crate::part::{Flow, real_ns, world::World};
use lockstep_device::layout::MOST_BYTES_PER_NS;
use lockstep_episode::units::format_size;
use std::ops::RangeInclusive;

/// A member's memory is measured when it has run for long enough to reach its cap, within these limits. The first bounds
/// how far it can get past the cap, and the second how old the host's figures are.
const MEASURE_AFTER_NS: RangeInclusive<u64> = 10_000_000..=200_000_000;
/// One large read can take an honest member far past its caps. This is how long its kernel has to kill the reader.
const OVERRUN_NS: u64 = 3_000_000_000;
/// What a guest's kernel may take for itself, beside the member's memory and disk.
const KERNEL_ALLOWANCE_BYTES: u64 = 256 << 20;

/// What one member takes of the host's memory.
#[derive(Clone, Copy, Default)]
pub struct MemoryUse {
    /// As last measured.
    pub bytes: u64,
    /// Real time that the member has run since then.
    unmeasured_ns: u64,
    /// How far it then was from its caps.
    spare_bytes: u64,
    /// Every measurement since then has found it far past its caps.
    overrun_since_real_ns: Option<u64>,
}

impl MemoryUse {
    /// Whether it has never been measured, or has run for a while since.
    pub fn is_stale(&self) -> bool {
        self.bytes == 0 || self.unmeasured_ns >= *MEASURE_AFTER_NS.start()
    }

    /// The member has run for `took_ns` more. If this returns true, the caller measures it.
    pub fn is_due_after(&mut self, took_ns: u64, buffered_bytes: u64) -> bool {
        self.unmeasured_ns += took_ns;
        let safe_ns = self.spare_bytes.saturating_sub(buffered_bytes) / MOST_BYTES_PER_NS;
        let is_due = self.unmeasured_ns >= safe_ns.clamp(*MEASURE_AFTER_NS.start(), *MEASURE_AFTER_NS.end());
        if is_due {
            self.unmeasured_ns = 0;
        }
        is_due
    }
}

impl Slot {
    /// Measures a member. One that stays or grows far past its caps is lost.
    pub fn is_over_memory_cap(&mut self, world: &World, slot: usize) -> Flow<bool> {
        let Self { guest, memory, .. } = self;
        let (member, spec) = (&world.members[slot], world.spec(slot));
        let (mut private_bytes, file_bytes) = (guest.processes.private_bytes()?, guest.file_bytes()?);
        let room_bytes = spec.memory_bytes.saturating_sub(member.activity.buffered_bytes);
        if private_bytes > room_bytes {
            // The quick figure counts a page once for each process that shares it.
            private_bytes = guest.processes.distinct_bytes()?;
        }
        let before_bytes = std::mem::replace(&mut memory.bytes, private_bytes + file_bytes);
        // The kernel keeps the disk within its own cap. Shared mappings are in the same file, and count from here on.
        // So do the bytes that unflushed writes replaced, which take up to a fifth of `memory` more.
        let whole_cap_bytes = spec.memory_bytes + spec.memory_bytes / 5 + spec.disk_bytes + KERNEL_ALLOWANCE_BYTES;
        memory.spare_bytes =
            spec.memory_bytes.saturating_sub(private_bytes).min(whole_cap_bytes.saturating_sub(memory.bytes));
        let is_far_past = memory.bytes > whole_cap_bytes + spec.memory_bytes + KERNEL_ALLOWANCE_BYTES;
        let since_ns = memory.overrun_since_real_ns.filter(|_| is_far_past);
        memory.overrun_since_real_ns = since_ns.or(is_far_past.then(real_ns));
        let has_grown = memory.bytes > before_bytes + KERNEL_ALLOWANCE_BYTES;
        if since_ns.is_some_and(|since_ns| has_grown || real_ns() - since_ns > OVERRUN_NS) {
            return Err(member.lost(format!("it took {}, far past its caps", format_size(memory.bytes))));
        }
        Ok(private_bytes > room_bytes || memory.bytes > whole_cap_bytes)
    }
}
