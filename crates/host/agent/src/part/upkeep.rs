//! The chores that go by real time: watching guests' lives and memory, and writing files out.

use super::{
    Flow, PartRunner, Slot, real_ns,
    world::{Ending, StopReason},
};
use lockstep_device::{NEVER, layout::MOST_BYTES_PER_NS};
use lockstep_episode::units::{format_duration, format_size};
use std::{io, ops::RangeInclusive, sync::atomic::Ordering};

const PERIOD_NS: u64 = 100_000_000;
/// A member's memory is measured when it has run for long enough to reach its cap, within these limits. The first bounds
/// how far it can get past the cap, and the second how old the host's figures are.
const MEASURE_AFTER_NS: RangeInclusive<u64> = 10_000_000..=200_000_000;
/// One member is also measured this often, since a guest that has taken over its kernel need not wait for a turn.
const SPOT_CHECK_NS: u64 = 1_000_000_000;
/// One large read can take an honest member far past its caps. This is how long its kernel has to kill the reader.
const OVERRUN_NS: u64 = 3_000_000_000;
/// What a guest's kernel may take for itself, beside the member's memory and disk.
const KERNEL_ALLOWANCE_BYTES: u64 = 256 << 20;
/// Output waits in memory until there is this much, or a caller asks.
const WRITE_AFTER_BYTES: usize = 1 << 20;

pub(super) struct Upkeep {
    pub due_real_ns: u64,
    /// A fork's copy that is not committed by then is given up.
    pub commit_by_real_ns: u64,
    pub unwritten_bytes: usize,
    running_since_real_ns: Option<u64>,
    asked_cut_off: bool,
    /// How many spans of `SPOT_CHECK_NS` the host's clock had counted at the last check.
    spot_check: u64,
}

/// What one member takes of the host's memory.
#[derive(Clone, Copy, Default)]
pub(super) struct MemoryUse {
    /// As last measured.
    pub bytes: u64,
    /// What its kernel last said that pipes and sockets hold.
    pub buffered_bytes: u64,
    /// Real time that the member has run since then.
    unmeasured_ns: u64,
    /// How far it then was from its caps.
    spare_bytes: u64,
    /// Every measurement since then has found it far past its caps.
    overrun_since_real_ns: Option<u64>,
}

impl Upkeep {
    pub fn new() -> Self {
        Self {
            due_real_ns: real_ns() + PERIOD_NS,
            commit_by_real_ns: NEVER,
            unwritten_bytes: 0,
            running_since_real_ns: None,
            asked_cut_off: false,
            spot_check: real_ns() / SPOT_CHECK_NS,
        }
    }

    /// The real time since the cluster last began to run, if it is running.
    pub fn running_ns(&self) -> u64 {
        self.running_since_real_ns.map_or(0, |since_ns| real_ns() - since_ns)
    }
}

impl PartRunner {
    pub(super) fn keep_up(&mut self, real_ns: u64) -> Flow {
        self.upkeep.due_real_ns = real_ns + PERIOD_NS;
        if real_ns >= self.upkeep.commit_by_real_ns {
            return Err(Ending::failure(lockstep_api::link::UNCOMMITTED));
        }
        if let Some(ending) = self.first_death() {
            return Err(ending);
        }
        self.check_real_limit();
        let check = real_ns / SPOT_CHECK_NS;
        if std::mem::replace(&mut self.upkeep.spot_check, check) != check && !self.world.members.is_empty() {
            self.is_over_memory_cap(check as usize % self.world.members.len())?;
        }
        self.update_gauges();
        Ok(self.seating.review(&self.slots, self.world.control.paused, PERIOD_NS)?)
    }

    fn check_real_limit(&mut self) {
        let wall_ns = self.record.wall_ns + self.upkeep.running_ns();
        let reached = self.world.plan.episode.real_limit_ns.filter(|limit_ns| wall_ns >= *limit_ns);
        if let Some(limit_ns) = reached.filter(|_| self.world.plan.part == 0 && !self.upkeep.asked_cut_off) {
            self.upkeep.asked_cut_off = true;
            let reason = format!("it reached its limit of {} of real time", format_duration(limit_ns));
            self.ask(StopReason::CutOff(reason), None);
        }
    }

    pub(super) fn first_death(&self) -> Option<Ending> {
        self.world
            .members
            .iter()
            .zip(&self.slots)
            .find_map(|(member, slot)| Some(member.lost(slot.guest.processes.death()?)))
    }

    fn update_gauges(&mut self) {
        let (gauges, position) = (&self.mailbox.gauges, self.barrier.position());
        gauges.clock_ns.store(position.now_ns, Ordering::Relaxed);
        gauges.warps.store(position.seq, Ordering::Relaxed);
        gauges.skipped_ns.store(position.offset_ns, Ordering::Relaxed);
        gauges.memory_bytes.store(self.slots.iter().map(|slot| slot.memory.bytes).sum(), Ordering::Relaxed);
        gauges.processes.store(self.slots.iter().map(|slot| slot.guest.process_count()).sum(), Ordering::Relaxed);
    }

    pub(super) fn set_running(&mut self, running: bool) -> io::Result<()> {
        self.record.wall_ns += self.upkeep.running_ns();
        self.upkeep.running_since_real_ns = running.then(real_ns);
        // Forks and kept trunks go by these figures. Whatever is amiss is found again at the member's next turn.
        for slot in 0..self.slots.len() {
            if !running && self.slots[slot].memory.unmeasured_ns >= *MEASURE_AFTER_NS.start() {
                let _ = self.is_over_memory_cap(slot);
            }
        }
        self.update_gauges();
        if running { self.seating.resume(&self.slots) } else { self.seating.give_back(&self.slots) }
    }

    /// A member has run for `took_ns` of real time.
    pub(super) fn after_turn(&mut self, slot: usize, took_ns: u64) -> Flow {
        let memory = &mut self.slots[slot].memory;
        memory.unmeasured_ns += took_ns;
        let safe_ns = memory.spare_bytes.saturating_sub(memory.buffered_bytes) / MOST_BYTES_PER_NS;
        if memory.unmeasured_ns >= safe_ns.clamp(*MEASURE_AFTER_NS.start(), *MEASURE_AFTER_NS.end()) {
            memory.unmeasured_ns = 0;
            if self.is_over_memory_cap(slot)? {
                self.note_out_of_memory(slot);
            }
        }
        Ok(())
    }

    /// Measures a member. One that stays or grows far past its caps is lost.
    fn is_over_memory_cap(&mut self, slot: usize) -> Flow<bool> {
        let (member, Slot { guest, memory, .. }) = (&self.world.members[slot], &mut self.slots[slot]);
        let spec = &self.world.plan.episode.members[usize::from(member.record.index)];
        let (mut private_bytes, file_bytes) = (guest.processes.private_bytes()?, guest.file_bytes()?);
        let room_bytes = spec.memory_bytes.saturating_sub(memory.buffered_bytes);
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
            return Err(member.lost(format_args!("it took {}, far past its caps", format_size(memory.bytes))));
        }
        Ok(private_bytes > room_bytes || memory.bytes > whole_cap_bytes)
    }

    /// Makes the part's files current. The warp log goes first, so that no file ever shows a time that a crash could undo.
    pub(super) fn write_out(&mut self) -> io::Result<()> {
        self.log.flush()?;
        self.upkeep.unwritten_bytes = 0;
        let consoles = self.slots.iter_mut().flat_map(|slot| &mut slot.console.spools);
        consoles.chain(self.pcap.as_mut().map(|pcap| &mut pcap.spool)).try_for_each(|spool| spool.flush())
    }

    pub(super) fn write_out_if_much(&mut self) -> io::Result<()> {
        if self.upkeep.unwritten_bytes >= WRITE_AFTER_BYTES { self.write_out() } else { Ok(()) }
    }
}
