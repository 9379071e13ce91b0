//! Guarding the host against a member that takes far more than any use of its caps explains.
//!
//! Its own kernel holds it to its `memory`, and decides each kill.

use super::{Slot, Turns, walked::Walked};
use crate::{
    files,
    part::{Flow, real_ns},
};
use lockstep_device::{ClusterPage, Phase, layout::MOST_BYTES_PER_NS};
use lockstep_episode::{Member, units::format_size};
use lockstep_sandbox::Tally;
use lockstep_world::World;
use std::{ops::RangeInclusive, sync::atomic::AtomicBool};
use walkdir::WalkDir;

/// A member's memory is measured when it has run for long enough to reach what it may take, within these limits. The first bounds
/// how far it can get past that, and the second how old the host's figures are.
const MEASURE_AFTER_NS: RangeInclusive<u64> = 10_000_000..=200_000_000;
/// One large read can take an honest member far past its caps. This is how long its kernel has to kill the reader.
const OVERRUN_NS: u64 = 3_000_000_000;
/// Before its kernel stops them, programs may get past `memory` by this and as much again as it is.
const OVERSHOOT_BYTES: u64 = 192 << 20;
/// What a guest's kernel may take for itself, beside the member's memory and disk.
const KERNEL_ALLOWANCE_BYTES: u64 = 256 << 20;

/// What one member takes of the host's memory.
#[derive(Clone, Copy, Default)]
pub struct MemoryUse {
    /// As last measured.
    pub bytes: u64,
    /// Real time that the member has run since then.
    unmeasured_ns: u64,
    /// How far it then was from the most that it may take.
    spare_bytes: u64,
    /// The least that its store has held since it last freed its cache.
    least_store_bytes: u64,
    /// The size of its image and its `files`, once that has been needed.
    given_bytes: Option<u64>,
    /// Every measurement since then has found it far past its caps.
    overrun_since_real_ns: Option<u64>,
    /// Its processes' share of the host's memory.
    share: Option<Walked>,
}

impl MemoryUse {
    /// That of a copy, which shares its pages with its source.
    pub fn of_copy(&self) -> Self {
        Self { share: None, ..*self }
    }

    /// Whether it has never been measured, or has run for a while since.
    pub fn is_stale(&self) -> bool {
        self.bytes == 0 || self.unmeasured_ns >= *MEASURE_AFTER_NS.start()
    }

    /// How much longer the member may run unmeasured.
    pub fn due_in_ns(&self) -> u64 {
        let safe_ns = self.spare_bytes / MOST_BYTES_PER_NS;
        safe_ns.clamp(*MEASURE_AFTER_NS.start(), *MEASURE_AFTER_NS.end()).saturating_sub(self.unmeasured_ns)
    }

    /// The member has run for `took_ns` more. If this returns true, the caller measures it.
    pub fn is_due_after(&mut self, took_ns: u64) -> bool {
        self.unmeasured_ns += took_ns;
        self.share.iter_mut().for_each(|walked| walked.note_running(took_ns));
        // Among many members one would otherwise always be nearly due, and keep every window short.
        let is_due = self.due_in_ns() <= self.unmeasured_ns / 8;
        if is_due {
            self.unmeasured_ns = 0;
        }
        is_due
    }
}

/// How much a member's store may grow before it is told to free its cache.
fn cache_bytes(spec: &Member) -> u64 {
    spec.memory_bytes / 2
}

/// The most that an honest member takes of the host, apart from copies of what it was given.
fn whole_cap_bytes(spec: &Member) -> u64 {
    // Memory files have a cap of their own. Each 4 KiB of a cap allows an inode, which takes under 2 KiB.
    let files_bytes = (spec.disk_bytes + spec.memory_bytes) * 3 / 2;
    // These are the bytes that unflushed writes replaced.
    let replaced_bytes = spec.memory_bytes / 5;
    let programs_bytes = 2 * spec.memory_bytes + OVERSHOOT_BYTES;
    programs_bytes + files_bytes + replaced_bytes + cache_bytes(spec) + KERNEL_ALLOWANCE_BYTES
}

impl Turns {
    /// The most that its members still have of the files that forks have frozen.
    pub fn frozen_bytes(&self, world: &World) -> u64 {
        let kept = |(place, slot): (usize, &Slot)| {
            let spec = world.machine(place);
            slot.guest.frozen_bytes().min(spec.disk_bytes + spec.memory_bytes)
        };
        self.slots.iter().enumerate().map(kept).sum()
    }
}

impl Slot {
    /// Measures a member that is parked and has had a turn, once it has freed any cache that is too much.
    pub fn guard_host(&mut self, world: &World, slot: usize, page: &ClusterPage, cancelled: &AtomicBool) -> Flow {
        let (member, spec) = (&world.members[slot], world.machine(slot));
        let mut store_bytes = self.guest.store_bytes()?;
        if store_bytes > self.memory.least_store_bytes + cache_bytes(spec) {
            self.guest.order(Phase::Reclaim, page, cancelled).map_err(|why| member.lost(why))?;
            store_bytes = self.guest.store_bytes()?;
            self.memory.least_store_bytes = store_bytes;
        }
        self.memory.least_store_bytes = self.memory.least_store_bytes.min(store_bytes);
        self.measure_memory(world, slot)
    }

    /// Measures what a member takes of the host. One that stays or grows far past its caps is lost.
    pub fn measure_memory(&mut self, world: &World, slot: usize) -> Flow {
        let (guest, member, spec) = (&self.guest, &world.members[slot], world.machine(slot));
        let (file_bytes, Tally { private_bytes, gained_bytes }) =
            (guest.file_bytes()?, guest.processes.tally(guest.process_count())?);
        self.memory.share.iter_mut().for_each(|walked| walked.gained_bytes += gained_bytes);
        let limit_bytes = whole_cap_bytes(spec).saturating_sub(file_bytes);
        let share = || Walked::renew(self.memory.share, limit_bytes, real_ns, || guest.processes.share_bytes());
        self.memory.share = (private_bytes > spec.memory_bytes).then(share).transpose()?;
        let bytes = self.memory.share.map_or(private_bytes, |share| share.bytes) + file_bytes;
        let past_bytes = bytes.saturating_sub(whole_cap_bytes(spec));
        let is_far_past = past_bytes > 0 && past_bytes > self.given_bytes(spec);

        let memory = &mut self.memory;
        memory.spare_bytes = whole_cap_bytes(spec).saturating_sub(bytes);
        let has_grown = bytes > std::mem::replace(&mut memory.bytes, bytes) + KERNEL_ALLOWANCE_BYTES;
        let since_ns = memory.overrun_since_real_ns.filter(|_| is_far_past);
        memory.overrun_since_real_ns = since_ns.or(is_far_past.then(real_ns));
        if since_ns.is_some_and(|since_ns| has_grown || real_ns() - since_ns > OVERRUN_NS) {
            return Err(member.lost(format!("it took {}, far past its caps", format_size(bytes))));
        }
        Ok(())
    }

    /// A change to a file that it was given copies more of that file than counts against its disk.
    fn given_bytes(&mut self, spec: &Member) -> u64 {
        *self.memory.given_bytes.get_or_insert_with(|| {
            let image = spec.image.as_ref().and_then(|image| files::local(image).ok()).map(Into::into);
            let entries = self.files.iter().map(|tree| tree.root()).chain(image).flat_map(WalkDir::new).flatten();
            entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.len()).sum()
        })
    }
}
