//! Opening a window for the members, and hearing what they did in it.

use super::{Shortcuts, WARPED_IN_FLIGHT};
use crate::{
    guest::{self, garbled},
    hooks,
    part::{Flow, PartRunner, real_ns, seating::Work, world::Ending},
};
use lockstep_device::{NEVER, Tally, Terms, TurnKind, Yield};
use std::fmt::Display;

/// A kernel that ends this many windows in a row at once, with the clock all but still, is lying, and its episode would never end.
const STALLED_WINDOWS: u64 = 1 << 14;
const LEAST_NS_A_WINDOW: u64 = 10;
/// A window that lasts this long in real time has met a host tick in a long burst, and need not move the clock.
const TICKED_REAL_NS: u64 = 1_000_000;
/// Whatever reads a clock in this thread lifts its traps, so they are set again after this many windows.
const WINDOWS_PER_TRAP: u64 = 32;
/// No kernel has this many mailboxes full.
const MAX_EXCHANGES: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct Turns {
    opened: u64,
    /// The quick windows since the clock read `since_ns`.
    windows: u64,
    since_ns: u64,
    pub shortcuts: Shortcuts,
    /// Kept so that no window allocates.
    pub outbox: Vec<u8>,
    ran: Vec<(usize, Yield)>,
    works: Vec<Work>,
}

impl Turns {
    fn is_stalled(&mut self, now_ns: u64, took_ns: u64) -> bool {
        self.windows = if took_ns < TICKED_REAL_NS { self.windows + 1 } else { 0 };
        if self.windows == 0 || now_ns - self.since_ns >= STALLED_WINDOWS * LEAST_NS_A_WINDOW {
            (self.windows, self.since_ns) = (0, now_ns);
        }
        self.windows >= STALLED_WINDOWS
    }
}

impl PartRunner {
    /// Does what is due here, as far as the barrier allows. Returns whether it allowed anything.
    pub(crate) fn run_window(&mut self, began_real_ns: u64) -> Flow<bool> {
        let Some(mut terms) = self.barrier.terms() else { return Ok(false) };
        let own_ns = self.world.own_deadline_ns();
        let due = self.world.members.iter().map(|member| member.due_ns()).enumerate();
        let (first, first_ns) = due.min_by_key(|(_, due_ns)| *due_ns).unwrap_or((0, NEVER));
        if own_ns <= first_ns {
            self.world.serve_timers(own_ns);
            return self.live_to(&terms, own_ns + 1, began_real_ns);
        }
        (terms.limit_ns, terms.loan_until_ns) = (terms.limit_ns.min(own_ns), terms.loan_until_ns.min(own_ns));
        (0..self.slots.len()).try_for_each(|slot| self.load(slot))?;
        self.turns.shortcuts.prepare(&self.world, &self.page.post);
        self.seating.before_window(&self.slots)?;
        self.turns.opened += 1;
        if self.turns.opened.is_multiple_of(WINDOWS_PER_TRAP) {
            lockstep_sandbox::trap_like_guests();
        }
        hooks::cut_window(self.world.members[first].due_ns(), &mut terms);
        let opened_real_ns = real_ns();
        self.open(TurnKind::Running, terms, first)?;
        let closed_real_ns = real_ns();
        self.crash_point("resume");

        let (tally, mut ran) = (self.page.window.tally(), std::mem::take(&mut self.turns.ran));
        let mut silent = None;
        for slot in (0..self.slots.len()).filter(|slot| *slot == first || self.page.window.has_run(*slot)) {
            match self.slots[slot].guest.take_status() {
                Ok(status) => ran.push((slot, status)),
                Err(why) => silent = silent.or_else(|| Some(self.world.members[slot].lost(why))),
            }
        }
        // A kernel that has panicked cannot account for its turn, and does not wait for those of other lanes.
        ran.iter().filter(|(_, status)| status.processes == 0).try_for_each(|(slot, _)| self.hear_panic(*slot))?;
        silent.map_or(Ok(()), Err)?;
        let now_ns = ran.iter().map(|(_, status)| status.now_ns).fold(tally.now_ns, u64::max);
        let ended = self.barrier.end_window(&terms, now_ns, &tally, |nth| self.page.warps.read(nth));
        ended.map_err(|lie| self.blame(&ran, lie))?;
        if self.barrier.members_warped_in(terms.now_ns..self.world.flight_until_ns()) {
            return Err(self.blame(&ran, WARPED_IN_FLIGHT));
        }
        ran.iter().for_each(|(slot, status)| self.turns.shortcuts.note_collected(*slot, status.collected));

        let (took_ns, mut works) = (closed_real_ns - opened_real_ns, std::mem::take(&mut self.turns.works));
        for &(slot, status) in &ran {
            let member = &self.world.members[slot];
            let used_ns = status.used_ns.wrapping_sub(member.activity.used_ns).min(took_ns);
            let (busy_before_ns, turns) = (member.record.busy_ns, status.turns.wrapping_sub(member.record.turns));
            self.take_in(slot, TurnKind::Running, status)?;
            works.push(Work {
                slot,
                used_ns,
                turns,
                busy_ns: self.world.members[slot].record.busy_ns - busy_before_ns,
            });
            // No guest can put off being measured by saying that it used nothing.
            self.after_turn(slot, used_ns.max(took_ns / ran.len() as u64))?;
        }
        let (used_ns, position) = (works.iter().map(|work| work.used_ns).sum::<u64>(), self.barrier.position());
        self.record.real_time.guests_ns += used_ns.min(took_ns);
        self.record.real_time.hand_offs_ns += took_ns.saturating_sub(used_ns);
        self.seating.after_window(&self.slots, &works, took_ns, position.now_ns - position.offset_ns)?;
        if self.turns.is_stalled(now_ns, took_ns) {
            return Err(self.blame(&ran, "a kernel keeps the clock from moving"));
        }
        ran.clear();
        works.clear();
        (self.turns.ran, self.turns.works) = (ran, works);
        Ok(true)
    }

    /// Ends a window in which no member had to run.
    fn live_to(&mut self, terms: &Terms, to_ns: u64, host_ns: u64) -> Flow<bool> {
        let tally = Tally { began_host_ns: host_ns, ended_host_ns: host_ns, ..Tally::default() };
        let ended = self.barrier.end_window(terms, terms.now_ns.max(to_ns), &tally, |_| None);
        ended.map(|()| true).map_err(Ending::failure)
    }

    /// Any member that ran could have written the window, so one is named only if it ran alone.
    fn blame(&self, ran: &[(usize, Yield)], why: impl Display) -> Ending {
        if let [(slot, _)] = ran { self.world.members[*slot].lost(why) } else { Ending::failure(why) }
    }

    /// A turn at a stop, in which the kernel obeys its inbox and no program runs.
    pub(crate) fn still_turn(&mut self, slot: usize) -> Flow {
        self.world.members[slot].inbox.stamp(self.barrier.now_ns());
        self.load(slot)?;
        let status = self.lone_turn(slot, TurnKind::Still)?;
        if status.now_ns != self.barrier.now_ns() {
            return Err(self.world.members[slot].lost("its clock is not the cluster's at a stop"));
        }
        self.take_in(slot, TurnKind::Still, status)
    }

    /// A turn in which the kernel only takes and gives messages.
    pub(crate) fn exchange(&mut self, slot: usize) -> Flow {
        let status = self.lone_turn(slot, TurnKind::Exchange)?;
        self.take_in(slot, TurnKind::Exchange, status)
    }

    fn lone_turn(&mut self, slot: usize, kind: TurnKind) -> Flow<Yield> {
        let now_ns = self.barrier.now_ns();
        self.open(kind, Terms { now_ns, limit_ns: now_ns, lookahead_ns: NEVER, ..Terms::default() }, slot)?;
        let status = self.slots[slot].guest.take_status().map_err(|why| self.world.members[slot].lost(why))?;
        if status.processes == 0 {
            self.hear_panic(slot)?;
        }
        Ok(status)
    }

    /// Moves all that waits for a member to its device, or through that to its kernel.
    fn load(&mut self, slot: usize) -> Flow {
        for _ in 0..MAX_EXCHANGES {
            let (member, guest) = (&mut self.world.members[slot], &self.slots[slot].guest);
            if !member.inbox.is_empty() {
                member.activity.due_ns = member.due_ns();
                member.inbox.load(|bytes| guest.offer(bytes));
            }
            if member.inbox.is_empty() {
                return Ok(());
            }
            self.exchange(slot)?;
        }
        Err(self.world.members[slot].lost("it does not take its messages"))
    }

    /// Wakes a member, and waits until the turn comes back.
    fn open(&self, kind: TurnKind, terms: Terms, first: usize) -> Flow {
        let members = self.world.members.iter().enumerate();
        self.page.window.open(
            kind,
            terms,
            first,
            members.map(|(slot, member)| (member.rest(), self.seating.lane(slot))),
        );
        self.page.post.reset(self.slots.len(), kind == TurnKind::Running);
        // The turn can be lost with any member.
        let interruption = || self.first_death().or_else(|| self.removal());
        let ran = guest::run(&self.page, first, || interruption().is_some());
        ran.map_err(|why| interruption().unwrap_or_else(|| self.world.members[first].lost(why)))
    }

    fn hear_panic(&mut self, slot: usize) -> Flow {
        let now_ns = self.barrier.now_ns();
        self.hear(slot, now_ns..=now_ns)?;
        Err(self.world.members[slot].lost(garbled()))
    }

    /// Takes in how a turn left a member, and all that it said.
    fn take_in(&mut self, slot: usize, kind: TurnKind, status: Yield) -> Flow {
        let (member, position) = (&mut self.world.members[slot], self.barrier.position());
        let (activity, record) = (&mut member.activity, &mut member.record);
        let (from_ns, to_ns) = (activity.now_ns, status.now_ns);
        if !(from_ns..=position.now_ns).contains(&to_ns) || (kind != TurnKind::Exchange && status.due_ns < to_ns) {
            return Err(member.lost("its clock went back, or past the cluster's"));
        }
        // It slept until it was due, unless it was paying a charge.
        let began_ns = if activity.busy_until_ns > from_ns { from_ns } else { activity.due_ns };
        if kind != TurnKind::Exchange {
            (activity.due_ns, activity.busy_until_ns) = (status.due_ns, status.busy_until_ns);
            activity.quiet_acks = status.quiet_acks;
        }
        (activity.now_ns, activity.flushing, activity.used_ns) = (to_ns, status.flushing != 0, status.used_ns);
        let busy_ns = status.busy_ns.saturating_sub(record.busy_ns).min(to_ns - from_ns);
        self.record.timeline.add_busy(record.index.into(), began_ns.clamp(from_ns, to_ns - busy_ns)..to_ns, busy_ns);
        (record.busy_ns, record.offset_ns) = (record.busy_ns + busy_ns, position.offset_ns);
        (record.turns, record.warps, record.flushes) = (status.turns, status.warps, status.flushes);

        let mut has_more = status.has_more != 0;
        for _ in 0..MAX_EXCHANGES {
            self.hear(slot, from_ns..=to_ns)?;
            if !has_more {
                return Ok(());
            }
            has_more = self.lone_turn(slot, TurnKind::Exchange)?.has_more != 0;
        }
        Err(self.world.members[slot].lost("its messages have no end"))
    }
}
