//! The chores that go by real time: watching guests' lives and memory, and writing files out.

use super::{
    Flow, PartRunner, real_ns,
    world::{Ending, StopReason},
};
use lockstep_device::NEVER;
use lockstep_episode::units::format_duration;
use std::{io, sync::atomic::Ordering};

const PERIOD_NS: u64 = 100_000_000;
/// One member is also measured this often, since a guest that has taken over its kernel need not wait for a turn.
const SPOT_CHECK_NS: u64 = 1_000_000_000;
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
            let slot = check as usize % self.slots.len();
            self.slots[slot].is_over_memory_cap(&self.world.plan, &self.world.members[slot])?;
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
        for (slot, member) in self.slots.iter_mut().zip(&self.world.members) {
            if !running && slot.memory.is_stale() {
                let _ = slot.is_over_memory_cap(&self.world.plan, member);
            }
        }
        self.update_gauges();
        if running { self.seating.resume(&self.slots) } else { self.seating.give_back(&self.slots) }
    }

    /// A member has run for `took_ns` of real time.
    pub(super) fn after_turn(&mut self, slot: usize, took_ns: u64) -> Flow {
        let (own, member) = (&mut self.slots[slot], &self.world.members[slot]);
        if own.memory.is_due_after(took_ns) && own.is_over_memory_cap(&self.world.plan, member)? {
            self.note_out_of_memory(slot);
        }
        Ok(())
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
