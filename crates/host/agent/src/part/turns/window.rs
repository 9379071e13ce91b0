//! Opening a window for the members, and hearing what they did in it.

use super::{Turns, WARPED_IN_FLIGHT, check_files};
use crate::{
    guest::{self, garbled},
    hooks,
    part::{Books, Flow, real_ns, seating::Work},
};
use lockstep_device::{NEVER, Seated, Tally, Terms, TurnKind, Yield};
use lockstep_record::Cause;
use lockstep_world::{Ending, World};
use std::{fmt::Display, iter::once, mem, ops::RangeInclusive};

/// A kernel that ends this many windows in a row at once, with the clock all but still, is lying, and its episode would never end.
const STALLED_WINDOWS: u64 = 1 << 14;
const LEAST_NS_A_WINDOW: u64 = 10;
/// A window that lasts this long in real time has met a host tick in a long burst, and need not move the clock.
const TICKED_REAL_NS: u64 = 1_000_000;
/// Whatever reads a clock in this thread lifts its traps, so they are set again after this many windows.
const WINDOWS_PER_TRAP: u64 = 32;
/// Ticks do not end a window for this long, in a shard that has no peers and has had no client for the second.
const UNATTENDED_REAL_NS: u64 = 14_000_000;
const UNCALLED_REAL_NS: u64 = 1_000_000_000;
/// No kernel has this many mailboxes full.
const MAX_EXCHANGES: usize = 1 << 14;

/// Kept so that no window allocates.
#[derive(Default)]
pub(super) struct Scratch {
    outbox: Vec<u8>,
    ran: Vec<(usize, Yield)>,
    works: Vec<Work>,
    /// Since the traps were set, how many more members' turns have ended with `rdtsc` free than with it trapped.
    lead_of_counters: i64,
}

#[derive(Default)]
pub(super) struct StallWatch {
    /// The quick windows since the clock read `since_ns`.
    windows: u64,
    since_ns: u64,
}

impl StallWatch {
    fn is_stalled(&mut self, now_ns: u64, took_ns: u64) -> bool {
        self.windows = if took_ns < TICKED_REAL_NS { self.windows + 1 } else { 0 };
        if self.windows == 0 || now_ns - self.since_ns >= STALLED_WINDOWS * LEAST_NS_A_WINDOW {
            (self.windows, self.since_ns) = (0, now_ns);
        }
        self.windows >= STALLED_WINDOWS
    }
}

impl Turns {
    /// Does what is due here, as far as the barrier allows. Returns whether it allowed anything.
    pub fn run_window(&mut self, books: &mut Books, began_real_ns: u64) -> Flow<bool> {
        let Some(mut terms) = books.barrier.terms() else { return Ok(false) };
        let own_ns = books.world.own_deadline_ns();
        let due = books.world.members.iter().map(|member| member.due_ns()).enumerate();
        let (first, first_ns) = due.min_by_key(|(_, due_ns)| *due_ns).unwrap_or((0, NEVER));
        if own_ns <= first_ns {
            books.world.serve_timers(own_ns);
            return live_to(books, &terms, own_ns + 1, began_real_ns);
        }
        let own_ns = self.shortcuts.prepare(&mut books.world, &self.page, terms.now_ns);
        (terms.limit_ns, terms.loan_until_ns) = (terms.limit_ns.min(own_ns), terms.loan_until_ns.min(own_ns));
        (0..self.slots.len()).try_for_each(|slot| self.load(books, slot))?;
        // A shard that waits long for its core finds each message there already, and so never sleeps.
        if books.barrier.is_pausing_across_hosts() {
            self.seating.urgency.note_wait()?;
        }
        self.seating.before_window(&self.slots, began_real_ns)?;
        self.opened += 1;
        if self.opened.is_multiple_of(WINDOWS_PER_TRAP) {
            lockstep_sandbox::trap_like_guests(mem::take(&mut self.scratch.lead_of_counters) <= 0);
        }
        hooks::cut_window(books.world.members[first].due_ns(), &mut terms);
        let opened_real_ns = real_ns();
        self.page.set_agent_due(self.agent_due_ns(&books.world, opened_real_ns));
        self.open(books, TurnKind::Running, terms, first)?;
        let closed_real_ns = real_ns();
        books.crash_point("resume");

        let (tally, mut ran) = (self.page.window.tally(), mem::take(&mut self.scratch.ran));
        let mut silent = None;
        for slot in (0..self.slots.len()).filter(|slot| *slot == first || self.page.window.has_run(*slot)) {
            match self.slots[slot].guest.take_status() {
                Ok(status) => ran.push((slot, status)),
                Err(why) => silent = silent.or_else(|| Some(books.world.members[slot].lost(why))),
            }
        }
        // A kernel that has panicked cannot account for its turn, and does not wait for those of other lanes.
        ran.iter()
            .filter(|(_, status)| status.processes == 0)
            .try_for_each(|(slot, _)| self.hear_panic(books, *slot))?;
        silent.map_or(Ok(()), Err)?;
        let now_ns = ran.iter().map(|(_, status)| status.now_ns).fold(tally.now_ns, u64::max);
        let ended = books.barrier.end_window(&terms, now_ns, &tally, |nth| self.page.warps.read(nth));
        ended.map_err(|lie| blame(&books.world, &ran, lie))?;
        let flights_ns = self.shortcuts.flights_ns.iter().cloned();
        if flights_ns
            .chain(once(terms.now_ns..books.world.flight_until_ns()))
            .any(|it| books.barrier.members_warped_in(it))
        {
            return Err(blame(&books.world, &ran, WARPED_IN_FLIGHT));
        }
        books.world.release_packets(now_ns);
        ran.iter().for_each(|(slot, status)| self.shortcuts.note_collected(*slot, status.collected));

        let (took_ns, mut works) = (closed_real_ns - opened_real_ns, mem::take(&mut self.scratch.works));
        for &(slot, status) in &ran {
            let member = &books.world.members[slot];
            let used_ns = status.used_ns.wrapping_sub(member.activity.used_ns).min(took_ns);
            let turns = status.turns.wrapping_sub(member.record.turns);
            self.take_in(books, slot, TurnKind::Running, status)?;
            self.scratch.lead_of_counters += if status.has_counter != 0 { 1 } else { -1 };
            works.push(Work { slot, used_ns, turns });
            // No guest can put off being measured by saying that it used nothing.
            self.check_memory(books, slot, used_ns.max(took_ns / ran.len() as u64))?;
        }
        let used_ns = works.iter().map(|work| work.used_ns).sum();
        books.report.note_window(took_ns, used_ns);
        self.seating.after_window(&self.slots, &works, took_ns)?;
        if self.stall_watch.is_stalled(now_ns, took_ns) {
            return Err(blame(&books.world, &ran, "a kernel keeps the clock from moving"));
        }
        ran.clear();
        works.clear();
        (self.scratch.ran, self.scratch.works) = (ran, works);
        Ok(true)
    }

    fn agent_due_ns(&self, world: &World, real_ns: u64) -> u64 {
        let unmeasured_ns = self.slots.iter().map(|slot| slot.memory.due_in_ns());
        let own_ns = unattended_ns(world.plan.is_spread(), real_ns.saturating_sub(self.called_real_ns), unmeasured_ns);
        real_ns + self.seating.unattended_ns(own_ns)
    }

    /// A turn at a stop, in which the kernel obeys its inbox and no program runs.
    pub fn still_turn(&mut self, books: &mut Books, slot: usize) -> Flow {
        books.world.members[slot].inbox.stamp(books.barrier.now_ns());
        self.load(books, slot)?;
        let status = self.lone_turn(books, slot, TurnKind::Still)?;
        if status.now_ns != books.barrier.now_ns() {
            return Err(books.world.members[slot].lost("its clock is not the cluster's at a stop"));
        }
        self.take_in(books, slot, TurnKind::Still, status)
    }

    /// A turn in which the kernel only takes and gives messages.
    pub fn exchange(&mut self, books: &mut Books, slot: usize) -> Flow {
        let status = self.lone_turn(books, slot, TurnKind::Exchange)?;
        self.take_in(books, slot, TurnKind::Exchange, status)
    }

    fn lone_turn(&mut self, books: &mut Books, slot: usize, kind: TurnKind) -> Flow<Yield> {
        let now_ns = books.barrier.now_ns();
        self.open(books, kind, Terms { now_ns, limit_ns: now_ns, lookahead_ns: NEVER, ..Terms::default() }, slot)?;
        let status = self.slots[slot].guest.take_status().map_err(|why| books.world.members[slot].lost(why))?;
        if status.processes == 0 {
            self.hear_panic(books, slot)?;
        }
        Ok(status)
    }

    /// Moves all that waits for a member to its device, or through that to its kernel.
    fn load(&mut self, books: &mut Books, slot: usize) -> Flow {
        for _ in 0..MAX_EXCHANGES {
            let (member, guest) = (&mut books.world.members[slot], &self.slots[slot].guest);
            if !member.inbox.is_empty() {
                (member.activity.due_ns, member.activity.busy_until_ns) = (member.due_ns(), member.busy_until_ns());
                member.inbox.load(|bytes| guest.offer(bytes));
            }
            if member.inbox.is_empty() {
                return Ok(());
            }
            self.exchange(books, slot)?;
        }
        Err(books.world.members[slot].lost("it does not take its messages"))
    }

    /// Wakes a member, and waits until the turn comes back.
    fn open(&self, Books { world, barrier, .. }: &Books, kind: TurnKind, terms: Terms, first: usize) -> Flow {
        let is_running = kind == TurnKind::Running;
        let slots = if is_running { 0..self.slots.len() } else { first..first + 1 };
        let seated = |slot: usize| {
            let member = &world.members[slot];
            Seated {
                rest: member.rest(),
                lane: self.seating.lane(slot),
                zone: self.shortcuts.zone(member.record.index),
            }
        };
        self.page.window.open(kind, terms, first, slots.clone(), seated);
        for flight_ns in self.shortcuts.flights_ns.iter().filter(|_| is_running) {
            // They are too long and too near to fill it.
            self.page.window.note_later_flight(flight_ns.clone());
        }
        self.page.post.reset(slots, is_running, world.switch.slow_room_bytes(world.members[first].due_ns()));
        // The turn can be lost with any member.
        let interruption = || self.first_death(world).or_else(|| self.mailbox.removal());
        let woken = |rings| {
            if barrier.is_pausing() {
                self.seating.urgency.nudge(&self.page, rings);
            }
        };
        // The thread of a spread cluster may have a priority that would keep all others from its core.
        let may_spin = self.seating.has_lanes() && !world.plan.is_spread();
        let ran = guest::run(&self.page, first, may_spin, woken, || interruption().is_some());
        ran.map_err(|why| interruption().unwrap_or_else(|| world.members[first].lost(why)))
    }

    fn hear(&mut self, books: &mut Books, slot: usize, span_ns: RangeInclusive<u64>) -> Flow {
        let outbox = &mut self.scratch.outbox;
        self.slots[slot].guest.take_messages(outbox).map_err(|why| books.world.members[slot].lost(why))?;
        books.hear(&self.shortcuts, slot, outbox, span_ns, || check_files(&self.slots, lockstep_stamps::Seal::check))
    }

    fn hear_panic(&mut self, books: &mut Books, slot: usize) -> Flow {
        let now_ns = books.barrier.now_ns();
        self.hear(books, slot, now_ns..=now_ns)?;
        Err(books.world.members[slot].lost(garbled()))
    }

    /// Takes in how a turn left a member, and all that it said.
    fn take_in(&mut self, books: &mut Books, slot: usize, kind: TurnKind, status: Yield) -> Flow {
        let (member, position) = (&mut books.world.members[slot], books.barrier.position());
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
        books.report.record.timeline.add_busy(
            record.index.into(),
            began_ns.clamp(from_ns, to_ns - busy_ns)..to_ns,
            busy_ns,
        );
        (record.busy_ns, record.offset_ns) = (record.busy_ns + busy_ns, position.offset_ns);
        (record.turns, record.warps, record.flushes) = (status.turns, status.warps, status.flushes);

        let mut has_more = status.has_more != 0;
        for _ in 0..MAX_EXCHANGES {
            self.hear(books, slot, from_ns..=to_ns)?;
            if !has_more {
                return Ok(());
            }
            has_more = self.lone_turn(books, slot, TurnKind::Exchange)?.has_more != 0;
        }
        Err(books.world.members[slot].lost("its messages have no end"))
    }
}

/// For how long ticks end no window. Each member may run for its `unmeasured_ns` before its memory is measured.
fn unattended_ns(is_spread: bool, uncalled_ns: u64, unmeasured_ns: impl IntoIterator<Item = u64>) -> u64 {
    if is_spread || uncalled_ns < UNCALLED_REAL_NS {
        return 0;
    }
    unmeasured_ns.into_iter().fold(UNATTENDED_REAL_NS, u64::min)
}

/// Ends a window in which no member had to run.
fn live_to(books: &mut Books, terms: &Terms, to_ns: u64, host_ns: u64) -> Flow<bool> {
    let tally = Tally { began_host_ns: host_ns, ended_host_ns: host_ns, ..Tally::default() };
    let ended = books.barrier.end_window(terms, terms.now_ns.max(to_ns), &tally, |_| None);
    ended.map(|()| true).map_err(|why| Ending::failure(Cause::Broken, why))
}

/// Any member that ran could have written the window, so one is named only if it ran alone.
fn blame(world: &World, ran: &[(usize, Yield)], why: impl Display) -> Ending {
    if let [(slot, _)] = ran { world.members[*slot].lost(why.to_string()) } else { Ending::failure(Cause::Broken, why) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_outlasts_ticks_only_while_no_peer_caller_or_measurement_needs_the_agent() {
        const MS: u64 = 1_000_000;
        assert_eq!(unattended_ns(false, 1000 * MS, [NEVER, 15 * MS]), 14 * MS);
        assert_eq!(unattended_ns(false, 1000 * MS, [NEVER, 3 * MS, 5 * MS]), 3 * MS);
        assert_eq!(unattended_ns(false, 999 * MS, [NEVER]), 0);
        assert_eq!(unattended_ns(true, NEVER, [NEVER]), 0);
    }
}
