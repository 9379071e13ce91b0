//! A burst beside other threads. It is timed in short *laps* if it is to be split, or with several CPUs, if it may spin or
//! end another's spin.
//!
//! It pays nothing until it has ended or been stopped, so it is never half done.

use super::{
    burst::{self, End, Leg, Stop},
    charge, cpu,
    lap::{self, Lap},
    measured, spinning, splitting,
};
use crate::{
    mm::AddressSpace,
    place::{self, Program, Spin},
    prelude::*,
};
use alloc::collections::BTreeSet;
use core::result::Result;
use lockstep_platform::{Trap, timer::USUAL_TICK_NS};
use lockstep_policy::{
    exposure::SHORTEST_TASK,
    looking::Look,
    splitting::{Cut, FINEST_NS, Purse, Split},
};

/// A lap is this share of the burst so far, which bounds the error in the time of a store or a spin.
const LAPS_PER_BURST: u64 = 4;
/// A thread's next spin is expected within this many bursts of its last.
const SPIN_RECURS_BURSTS: u32 = 64;
/// About what a look takes for each instruction of a loop. For a longer loop than the second, a name is cheaper.
const STEP_NS: u64 = 10_000;
const LONGEST_STEPPED_SPIN: usize = 24;
const MOST_KNOWN_INSTRUCTIONS: usize = 2048;
/// A split for a race stays at the instruction that its timer met, unless a name would cost more than this.
const DEAREST_NAME_NS: u64 = 2_500_000;
/// Any other waits this long for a counted call.
const COUNTED_WAIT_NS: u64 = 100_000;
/// Half of this is the call's trap.
const BRIEF_WAIT_NS: u64 = 10_000;

/// What a thread's spins have shown. It decides only how soon the next is found, so a replay need not have the same.
#[derive(Default)]
pub(super) struct Spins {
    /// The instructions of the loops in which it has waited.
    code: RefCell<BTreeSet<usize>>,
    bursts_left: Cell<u32>,
    /// Its last spin, if a store ended that and it is dear to look at. It is taken on trust until a wait in it runs out.
    trusted: RefCell<Option<Spin>>,
    is_on_trust: Cell<bool>,
    /// If it is still in a spin, how long to go on with that before it is stopped again.
    next_lap_ns: Cell<u64>,
    /// The look that has just found a new loop that counts, and its cost. That was vain unless a store ends the loop.
    unproven: Cell<Option<(Look, u64)>>,
}

impl Spins {
    fn has(&self, address: usize) -> bool {
        self.code.borrow().contains(&address)
    }

    /// It has paid for `spare_ns` of a spin, or less if another's store `has_ended` that.
    pub(super) fn note(&self, spin: &Spin, spare_ns: u64, has_ended: bool) {
        if let Some((look, cost_ns)) = self.unproven.take().filter(|_| !has_ended) {
            splitting::note_vain_look(look, cost_ns);
        }
        let mut code = self.code.borrow_mut();
        self.trusted
            .replace((has_ended && (spin.counts || spin.code.len() > LONGEST_STEPPED_SPIN)).then(|| spin.clone()));
        if has_ended || !spin.counts || !code.is_disjoint(&spin.code) {
            if code.len() > MOST_KNOWN_INSTRUCTIONS {
                code.clear();
            }
            code.extend(&spin.code);
            self.bursts_left.set(SPIN_RECURS_BURSTS);
            let lap_ns = (2 * spare_ns).max(STEP_NS * spin.code.len() as u64).min(USUAL_TICK_NS);
            let goes_on = !has_ended && !self.is_on_trust.get();
            self.next_lap_ns.set(if goes_on { charge::unthrottled(lap_ns) } else { 0 });
        }
    }
}

/// Runs a burst in laps, if it needs that.
#[inline(never)]
pub(super) fn run(program: Program) -> Option<End> {
    let (thread, spins) = (program.thread, &program.thread.task.habits.spins);
    let may_spin = spins.bursts_left.replace(spins.bursts_left.get().saturating_sub(1)) > 0;
    let is_timed = may_spin || spinning::is_watched();
    let split = splitting::plan(thread);
    if !is_timed && split.is_none() {
        return None;
    }
    if measured::is_following() && !charge::is_free() {
        return Some(burst::run_to_end(program));
    }
    charge::sample();
    let laps = Laps { program, is_timed, split, used_ns: 0, spare_ns: 0, old_debt_ns: charge::debt_ns(), own_ns: 0 };
    Some(laps.run())
}

/// Stops a burst that the host's tick has met after `lap_ns`, if it only waits.
pub(super) fn stop_if_spinning(program: Program, lap_ns: u64) -> Option<End> {
    if !cpu::has_several() || !charge::is_measuring() || !program.thread.shares_memory() {
        return None;
    }
    let spare_ns = charge::throttled(lap_ns).min(charge::debt_ns());
    let mut laps = Laps { program, is_timed: true, split: None, used_ns: lap_ns, spare_ns, old_debt_ns: 0, own_ns: 0 };
    match laps.look() {
        Ok(found) => found.map(|(stop, spin)| laps.stop(stop, Some(spin))),
        Err(trap) => Some(burst::end(program.thread, trap, false)),
    }
}

/// Stops a burst that the host's tick has met, if that is to rid it of a counted call.
pub(super) fn stop_if_counting_too_often(program: Program) -> Option<End> {
    if !charge::is_measuring() || !place::counts_too_often() {
        return None;
    }
    let mut laps = Laps { program, is_timed: false, split: None, used_ns: 0, spare_ns: 0, old_debt_ns: 0, own_ns: 0 };
    match laps.run_to_counted() {
        Ok(stop) => stop.map(|stop| laps.stop(stop, None)),
        Err(trap) => Some(burst::end(program.thread, trap, false)),
    }
}

struct Laps<'a> {
    program: Program<'a>,
    /// Whether the time of a store or a spin matters.
    is_timed: bool,
    split: Option<Split>,
    used_ns: u64,
    /// How much of the debt is for a spin, if the thread is in one now.
    spare_ns: u64,
    old_debt_ns: u64,
    /// What all this has cost, and what counted places and copied steps have saved. A budget would only spend that on more tries.
    own_ns: u64,
}

/// How a burst's laps came to an end, unless the burst did.
enum Outcome {
    Stopped(Stop, Option<Spin>),
    Long,
}

impl Laps<'_> {
    fn run(mut self) -> End {
        let (outcome, thread) = (self.run_laps(), self.program.thread);
        spinning::note_stores(charge::debt_ns().saturating_sub(self.old_debt_ns));
        if let Some(split) = self.split {
            splitting::pay(split, self.own_ns, matches!(outcome, Ok(Outcome::Stopped(_, Some(_)))));
        }
        match outcome {
            Ok(Outcome::Stopped(stop, spin)) => self.stop(stop, spin),
            Ok(Outcome::Long) if self.is_timed && !charge::is_free() => burst::settle_now(self.program, self.used_ns),
            Ok(Outcome::Long) => burst::run_long(self.program),
            Err(trap) => burst::end(thread, trap, false),
        }
    }

    fn own<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let ((outcome, own_ns), saved_ns) = place::with_saving(|| lap::own(work));
        // Races between CPUs need those tries.
        let is_for_race = cpu::has_several() && self.split.is_some_and(|split| split.purse != Purse::Task);
        self.own_ns += own_ns + if is_for_race { 0 } else { saved_ns };
        outcome
    }

    fn run_laps(&mut self) -> Result<Outcome, Trap> {
        let (program, longest_ns) = (self.program, charge::unthrottled(USUAL_TICK_NS));
        let spins = &program.thread.task.habits.spins;
        // When next to look at other code, and at that of a known spin, which an interpreter also runs when it works.
        let (mut waiting_ns, mut looks_due_ns) = (spins.next_lap_ns.take(), [4 * FINEST_NS, 0]);
        let split_ns = match self.split.map(|split| split.cut) {
            Some(Cut::Steps(count)) if self.own(|| program.step_and_stand(count))? => {
                return Ok(Outcome::Stopped(Stop::Steps(count), None));
            }
            Some(Cut::Early(after)) => self.run_a_lap(after.0).map(|()| 0)?,
            Some(Cut::After(after)) => charge::unthrottled(after.0).max(1),
            _ if self.is_timed => u64::MAX,
            _ => return program.run_to_tick().map(|()| Outcome::Long),
        };
        while self.used_ns < split_ns.min(longest_ns) {
            let timed_ns = core::mem::take(&mut waiting_ns).max(self.used_ns / LAPS_PER_BURST);
            let most_ns = (split_ns - self.used_ns).min(if self.is_timed { timed_ns } else { u64::MAX });
            self.run_a_lap(most_ns.max(FINEST_NS))?;
            let is_known = spins.has(program.rip());
            let due_ns = &mut looks_due_ns[usize::from(is_known)];
            if self.is_timed && self.used_ns >= *due_ns {
                if let Some((stop, spin)) = self.look()? {
                    return Ok(Outcome::Stopped(stop, Some(spin)));
                }
                *due_ns = self.used_ns * 3 / 2;
            }
        }
        if self.used_ns < split_ns {
            return Ok(Outcome::Long);
        }
        // No tick would ever meet a spin that is always split first.
        let may_spin = spins.has(program.rip()) || (!self.is_timed && self.used_ns >= SHORTEST_TASK.0);
        if cpu::has_several()
            && may_spin
            && let Some((stop, spin)) = self.look()?
        {
            return Ok(Outcome::Stopped(stop, Some(spin)));
        }
        Ok(self.run_to_place()?.map_or(Outcome::Long, |stop| Outcome::Stopped(stop, None)))
    }

    fn run_to_place(&mut self) -> Result<Option<Stop>, Trap> {
        let (program, used_ns, name_ns) = (self.program, self.used_ns, self.own(place::cost_ns));
        let (space, purse) = (AddressSpace::current(), self.split.map(|split| split.purse));
        let may_count = match purse {
            Some(Purse::Task) => name_ns > place::DEAR_NS,
            _ => name_ns > DEAREST_NAME_NS && space.choices.may_count_for_race(),
        };
        if may_count && let Some(stop) = self.run_to_counted()? {
            let saved_ns = self.own(|| place::saving_ns(name_ns));
            // Other splits come close together, and only the first name would have been dear.
            if matches!(purse, Some(Purse::Task | Purse::Steady)) {
                self.own_ns += saved_ns;
            }
            return Ok(Some(stop));
        }
        let has_waited = self.used_ns > used_ns;
        let place = if has_waited && space.choices.most_waits_succeed() {
            self.own(|| place::name_once(program))?
        } else {
            self.own_ns += space.guard_faults_ns();
            let place = self.own(|| place::name_soon(program, used_ns))?;
            self.own_ns += place::take_spared_ns();
            // That was work too, and much of it beside so short a burst.
            charge::add_unmeasured(place::watched_ns(used_ns));
            place
        };
        charge::sample();
        Ok(place.map(|place| Stop::Place(place.into())))
    }

    fn run_to_counted(&mut self) -> Result<Option<Stop>, Trap> {
        let (began_ns, rip) = (self.used_ns, self.program.rip());
        let until_ns = began_ns + charge::unthrottled(COUNTED_WAIT_NS);
        let counted = place::count_soon(self.program, || {
            self.run_a_lap(until_ns.saturating_sub(self.used_ns).max(FINEST_NS))?;
            Ok(self.used_ns < until_ns)
        });
        if let waited_ns @ 1.. = self.used_ns - began_ns {
            let is_back = matches!(counted, Ok(Some(_))) && self.program.rip() == rip;
            AddressSpace::current().choices.note_distance(is_back || waited_ns < BRIEF_WAIT_NS);
        }
        Ok(counted?.map(|it| Stop::Counted(it.into())))
    }

    fn run_a_lap(&mut self, most_ns: u64) -> Result<(), Trap> {
        let debt_ns = charge::debt_ns();
        let Lap { ran, used_ns: lap_ns, own_ns } = Lap::run(self.program, most_ns);
        self.own_ns += own_ns;
        // What happened in a lap is put at its middle, but most that spin after one lap did so at once, unless they have ended
        // another's spin. A store comes last in the burst's last lap, or the spinner could run before this thread has come to wait for it in turn.
        let lap_debt_ns = charge::debt_ns().saturating_sub(debt_ns);
        let has_worked = self.used_ns > 0 || spinning::has_new_store();
        let before_ns = if ran.is_err() { lap_debt_ns } else { lap_debt_ns / 2 * u64::from(has_worked) };
        spinning::note_stores((debt_ns + before_ns).saturating_sub(self.old_debt_ns));
        (self.spare_ns, self.used_ns) = (lap_debt_ns - before_ns, self.used_ns + lap_ns.max(1));
        ran
    }

    /// Stops the thread if it is in a spin. It looks in a loop that it does not know only as often as it can afford.
    fn look(&mut self) -> Result<Option<(Stop, Spin)>, Trap> {
        let (program, spins, own_ns) = (self.program, &self.program.thread.task.habits.spins, self.own_ns);
        let is_known = spins.has(program.rip());
        let (used_ns, is_free) = (self.used_ns, charge::is_free());
        let Some(look) = (if is_known { Some(Look::Brief) } else { splitting::afford_look(used_ns) }) else {
            return Ok(None);
        };
        let trusted = spins.trusted.borrow_mut().take_if(|spin| !is_free && spin.code.contains(&program.rip()));
        spins.is_on_trust.set(trusted.is_some());
        let named = |spin| Ok(place::name_soon(program, used_ns)?.map(|place| (Stop::Place(place.into()), spin)));
        let found = self.own(|| match trusted {
            Some(spin) => named(spin),
            None if is_free && is_known => Ok(burst::find_free_spin(program)?.map(|spin| (Stop::Spin, spin))),
            None => match place::find_spin(program, if is_free { Look::Whole } else { look })? {
                Some(spin) if spin.counts => named(spin),
                spin => Ok(spin.map(|spin| (Stop::Spin, spin))),
            },
        });
        match found {
            _ if is_known => {}
            Ok(Some((Stop::Spin, _))) => {}
            Ok(Some(_)) => spins.unproven.set(Some((look, self.own_ns - own_ns))),
            _ => splitting::note_vain_look(look, self.own_ns - own_ns),
        }
        found
    }

    fn stop(self, stop: Stop, spin: Option<Spin>) -> End {
        let debt_ns = charge::take_debt_ns();
        let (charged_ns, wait) = match spin {
            Some(spin) if charge::is_free() => return burst::end_free_spin(self.program, spin),
            Some(spin) => {
                let spare_ns = self.spare_ns.max(FINEST_NS);
                (debt_ns.saturating_sub(self.spare_ns) + spare_ns, Some((spin, spare_ns)))
            }
            None => (debt_ns.max(self.split.map_or(0, |split| split.stall.0)), None),
        };
        let mut leg = Leg { used_ns: self.used_ns, charged_ns, stop: Some(stop), wait, ..Leg::default() };
        leg.recount();
        measured::write_leg(&leg);
        burst::end_leg(self.program, &leg, None, 0)
    }
}
