//! Running a program's own code from one call to the next, in a way that a replay can repeat.
//!
//! The host's tick stops a long burst anywhere, and the thread pays for it so far. That is a *leg* under way, and nothing
//! else happens in the member until it is [settled](settle): run on to the burst's end, or to a [place] that has a name.
//! A replay runs the whole leg at once, and then pays as its run did.

use super::{
    Task, beside, charge, clock, cpu,
    exposure::Exposure,
    lap::Lap,
    measured::{self, Entry},
    spinning, splitting,
    task::pay_charge,
};
use crate::{
    cgroup, machine,
    place::{self, Counted, FirstStore, Passed, Place, Program, Recount, Spin},
    prelude::*,
};
use core::result::Result;
use lockstep_platform::{Trap, fiber, timer::USUAL_TICK_NS};
use lockstep_policy::{looking::Look, splitting::FINEST_NS};
use serde::{Deserialize, Serialize};

/// A burst that a tick meets before this is left alone.
const LONG_NS: u64 = 2_000_000;
/// A leg that is to be settled first runs for this long. Many bursts end meanwhile.
const SHORTEST_LEG_NS: u64 = 3_500_000;
/// One that has been paid for so far runs this much past the time at which something is due.
const PAST_DUE_NS: u64 = 100_000;
/// One that nothing waits for is settled after this long, and so many times what its name would cost. So a paused replay
/// is never far ahead.
const LONGEST_LEG: (u64, u64) = (1_000_000_000, 50);
/// One whose name would be dear waits this long for a counted call.
const COUNTED_WAIT_NS: u64 = 1_000_000;
/// A burst that has shown no place in this much CPU time is preempted anyway.
const WATCHDOG_NS: u64 = 200_000_000;
/// With free computing, a burst takes no time unless it runs this long. Then it must, or its kill would never come.
const LONGEST_FREE_NS: u64 = 5_000_000_000;
/// Or unless it only waits. That is looked for after this long, and then ever more seldom.
const FIRST_SPIN_CHECK_NS: u64 = 32_000_000;
/// What either kind pays each time that it is stopped.
const SPIN_NS: u64 = 4_000_000;
/// A replay has missed the end of a leg when it has run for this long, and so many times as long as the leg did.
const MISSED_AFTER: (u64, u64) = (2_000_000_000, 20);
/// One that may take the nearest visit does so if none is nearer for this long, likewise.
const NEAREST_AFTER: (u64, u64) = (12_000_000, 6);
/// How much longer it may run for each trap of its search, which its run did not have.
const TRAP_NS: u64 = 10_000;
/// No CPU goes round a loop more often than this in a nanosecond.
const MOST_ROUNDS_PER_NS: u64 = 8;

/// The thread whose leg is under way.
static UNSETTLED: Global<RefCell<Option<Rc<Task>>>> = Global::new(RefCell::new(None));

/// What a thread's earlier bursts have shown.
#[derive(Default)]
pub(super) struct Habits {
    pub spins: beside::Spins,
    pub exposure: Exposure,
    /// These two are for free computing.
    has_spun: Cell<bool>,
    is_endless: Cell<bool>,
}

/// How a burst ended.
pub enum End {
    /// The trap can take effect.
    Trap(Trap),
    /// The thread must pay its charge, and take its signals, before the trap takes effect.
    Early(Trap),
    /// It stands between two instructions.
    Preempted,
}

/// What the log says of a leg, before the charges that were paid while it ran.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Leg {
    pub used_ns: u64,
    /// Those charges, and the one for settling it.
    pub charged_ns: u64,
    /// The throttle under which the last was made, if that can change before the thread has it to pay.
    pub percent: u64,
    /// With none, it ran to the burst's end.
    pub stop: Option<Stop>,
    /// The spin that it was stopped in, and how much of its charge is spare.
    pub wait: Option<(Spin, u64)>,
    pub recounts: Vec<Recount>,
}

impl Leg {
    /// Call it when a run has come to its end, and before it is logged.
    pub(super) fn recount(&mut self) {
        self.recounts = place::take_recounts();
        place::recount(&self.recounts);
    }
}

/// Where a leg was stopped.
#[derive(Serialize, Deserialize)]
pub(super) enum Stop {
    Place(Box<Place>),
    Store(Box<FirstStore>),
    /// After this many instructions.
    Steps(u8),
    /// In a loop that would never have ended.
    Spin,
    Counted(Box<Counted>),
}

/// Runs the current thread's program to its next trap, leaving out those that `sift` deals with by itself.
#[inline]
pub fn run(thread: &Thread, sift: impl Fn(Trap) -> Option<Trap>) -> End {
    let run_on = || loop {
        let trap = thread.context.borrow_mut().run();
        if let Some(trap) = sift(trap) {
            return trap;
        }
    };
    let program = Program { thread, run: &without_free_steps(&run_on) };
    charge::begin_burst();
    if measured::is_leg_next() {
        return follow(program);
    }
    if (cpu::has_several() || splitting::is_due(thread))
        && let Some(end) = beside::run(program)
    {
        return end;
    }
    match run_on() {
        Trap::Tick => run_long(program),
        trap => end(thread, trap, false),
    }
}

pub(super) fn run_to_end(program: Program) -> End {
    program.run_to_tick().map_or_else(|trap| end(program.thread, trap, false), |()| run_long(program))
}

#[inline]
pub(super) fn end(thread: &Thread, trap: Trap, is_early: bool) -> End {
    thread.task.habits.exposure.note_end(thread, trap, spinning::release());
    let (task, is_call) = (&thread.task, matches!(trap, Trap::DirectCall | Trap::DispatchedCall));
    if is_call {
        place::restart_count();
    }
    let charge_ns = charge::end_burst(task, is_call.then(|| thread.context.borrow_mut().registers().rax));
    task.habits.exposure.note_used(charge::unthrottled(charge_ns));
    if is_early {
        task.charge_ns.update(|total| total + charge_ns);
    } else if charge_ns == 0 || charge::pay_in_place(task, charge_ns) {
        return End::Trap(trap);
    }
    End::Early(trap)
}

/// `trap` ended the burst, unless it was preempted. The thread has yet to pay `owed_ns` of it.
fn end_long(thread: &Thread, trap: Option<Trap>, owed_ns: u64) -> End {
    thread.task.charge_ns.update(|total| total + owed_ns);
    let is_early = trap.is_none() || owed_ns > 0 || thread.task.is_interrupted();
    let ended = end(thread, trap.unwrap_or(Trap::Tick), is_early);
    if trap.is_some() { ended } else { End::Preempted }
}

/// As [`end_long`], for a leg of which `paid_ns` has been paid.
pub(super) fn end_leg(program: Program, leg: &Leg, trap: Option<Trap>, paid_ns: u64) -> End {
    let thread = program.thread;
    let ended = end_long(thread, trap, charge::eased(leg.charged_ns.saturating_sub(paid_ns), leg.percent));
    thread.task.habits.exposure.note_used(leg.used_ns);
    if trap.is_none() && cpu::has_several() {
        if leg.wait.is_none() {
            thread.task.habits.exposure.note_split();
        }
        cpu::end_run();
    }
    let Some((spin, spare_ns)) = leg.wait.as_ref().filter(|_| trap.is_none()) else { return ended };
    cgroup::memory::enforce_in_burst(thread);
    let waited = spinning::wait(program, spin, *spare_ns);
    thread.task.habits.spins.note(spin, *spare_ns, !matches!(waited, Ok(false)));
    waited.map_or_else(|trap| end(thread, trap, false), |_| ended)
}

/// With free computing, ends a burst that has been stopped in a spin.
pub(super) fn end_free_spin(program: Program, spin: Spin) -> End {
    program.thread.task.habits.has_spun.set(true);
    place::restart_count();
    let wait = cpu::has_several().then_some((spin, SPIN_NS));
    end_leg(program, &Leg { charged_ns: SPIN_NS, wait, ..Leg::default() }, None, 0)
}

/// Makes a reading in the vDSO trap, so that the burst cannot end unseen.
fn without_free_steps(run_on: &dyn Fn() -> Trap) -> impl Fn() -> Trap {
    || {
        measured::set_steps(measured::step(), 0);
        run_on()
    }
}

/// The agent may want its say. No time passes, so nothing else runs.
fn give_way() {
    if !clock::try_advance(0) {
        fiber::suspend();
    }
}

/// Runs on to the next tick. A throttled member has more of them, since each stands for more cluster time.
fn run_a_tick(program: Program) -> Result<(), Trap> {
    match charge::unthrottled(USUAL_TICK_NS) {
        tick_ns @ ..USUAL_TICK_NS => program.run_for(tick_ns.max(USUAL_TICK_NS / 20)),
        _ => program.run_to_tick(),
    }
}

/// Goes on with a burst that a tick has met.
#[cold]
pub(super) fn run_long(program: Program) -> End {
    let (thread, habits) = (program.thread, &program.thread.task.habits);
    let (mut used_ns, mut spin_check_ns) = (0, if habits.has_spun.get() { 0 } else { FIRST_SPIN_CHECK_NS });
    loop {
        let lap_ns = charge::sample();
        used_ns += lap_ns;
        if charge::is_free() && used_ns >= spin_check_ns {
            spin_check_ns = 4 * used_ns;
            match find_free_spin(program) {
                Ok(Some(spin)) => return end_free_spin(program, spin),
                Ok(None) => {}
                Err(trap) => return end(thread, trap, false),
            }
        }
        if let Some(end) =
            beside::stop_if_counting_too_often(program).or_else(|| beside::stop_if_spinning(program, lap_ns))
        {
            return end;
        }
        if used_ns >= LONGEST_FREE_NS && !habits.is_endless.replace(true) && charge::is_free() {
            let name = String::from_utf8_lossy(&thread.name()).into_owned();
            machine::notice(&format!(
                "{name} has computed for 5 s with no call, so it is charged from here on, and the seed may not name the run"
            ));
        }
        let is_charged = !charge::is_free() || habits.is_endless.get() || cgroup::memory::is_far_past_cap(thread);
        if is_charged && used_ns >= charge::unthrottled(LONG_NS) && !measured::is_following() {
            return Recording { program, leg: Leg { used_ns, ..Leg::default() } }.run();
        }
        give_way();
        if let Err(trap) = run_a_tick(program) {
            return end(thread, trap, false);
        }
    }
}

pub(super) fn find_free_spin(program: Program) -> Result<Option<Spin>, Trap> {
    place::find_spin(program, Look::Whole)?.map_or_else(|| place::find_select_spin(program), |spin| Ok(Some(spin)))
}

/// Settles a burst that has used this much and paid nothing.
pub(super) fn settle_now(program: Program, used_ns: u64) -> End {
    let mut recording = Recording { program, leg: Leg { used_ns, ..Leg::default() } };
    let trap = recording.settle().err();
    spinning::note_stores(recording.take_charge_ns());
    recording.leg.recount();
    measured::write_leg(&recording.leg);
    end_leg(program, &recording.leg, trap, 0)
}

/// Pays for part of a leg.
fn progress(thread: &Thread, charge_ns: u64) {
    thread.task.charge_ns.update(|total| total + charge_ns);
    measured::set_steps(measured::step() + 1, 0);
    cgroup::memory::enforce_in_burst(thread);
    pay_charge(&thread.task);
}

struct Recording<'a> {
    program: Program<'a>,
    leg: Leg,
}

impl Recording<'_> {
    fn run(mut self) -> End {
        let thread = self.program.thread;
        measured::begin_leg();
        UNSETTLED.replace(Some(thread.task.clone()));
        let ran = self.run_until_wanted();
        let paid_ns = self.leg.charged_ns;
        let is_out_of_turn = UNSETTLED.take().is_none();
        let trap = ran.err().or_else(|| {
            let settled = self.settle();
            // Its own thread owes this, and not whichever runs next.
            self.take_charge_ns();
            settled.err()
        });
        self.leg.percent = charge::present_throttle().percent;
        self.leg.recount();
        measured::end_leg(&self.leg);
        if is_out_of_turn {
            fiber::suspend();
        }
        end_leg(self.program, &self.leg, trap, paid_ns)
    }

    fn take_charge_ns(&mut self) -> u64 {
        let charge_ns = charge::take_debt_ns();
        self.leg.charged_ns += charge_ns;
        charge_ns
    }

    fn take_progress_ns(&mut self) -> u64 {
        // With free computing, the clock must not show how far the host has come.
        let charge_ns = if charge::is_free() { SPIN_NS } else { charge::take_progress_ns() };
        self.leg.charged_ns += charge_ns;
        charge_ns
    }

    fn run_a_tick(&mut self) -> Result<(), Trap> {
        self.timed(run_a_tick)
    }

    fn run_a_lap(&mut self, most_ns: u64) -> Result<(), Trap> {
        let Lap { ran, used_ns, .. } = Lap::run(self.program, most_ns);
        self.leg.used_ns += used_ns;
        ran
    }

    fn timed<T>(&mut self, run: impl FnOnce(Program) -> T) -> T {
        let ran = run(self.program);
        self.leg.used_ns += charge::sample();
        ran
    }

    /// Runs and pays in turn, until the leg has to be settled.
    fn run_until_wanted(&mut self) -> Result<(), Trap> {
        let (thread, mut longest_ns) = (self.program.thread, LONGEST_LEG.0);
        loop {
            let charge_ns = self.take_progress_ns();
            measured::write(Entry::Progress(charge_ns));
            progress(thread, charge_ns);
            if UNSETTLED.borrow().is_none() || thread.task.is_interrupted() || place::counts_too_often() {
                return Ok(());
            }
            if self.leg.used_ns >= longest_ns {
                longest_ns = LONGEST_LEG.1 * charge::off_the_clock(place::cost_ns);
                if self.leg.used_ns >= longest_ns {
                    return Ok(());
                }
            }
            if let due_ns @ 1..USUAL_TICK_NS = cpu::rival_due_ns() {
                self.run_a_lap(charge::unthrottled(due_ns) + PAST_DUE_NS)?;
            } else {
                self.run_a_tick()?;
            }
        }
    }

    fn settle(&mut self) -> Result<(), Trap> {
        while self.leg.used_ns < charge::unthrottled(SHORTEST_LEG_NS) {
            self.run_a_tick()?;
        }
        let due_ns = self.leg.used_ns;
        if place::counts_too_often() || charge::off_the_clock(place::cost_ns) > place::DEAR_NS {
            let until_ns = due_ns + charge::unthrottled(COUNTED_WAIT_NS);
            let counted = place::count_soon(self.program, || {
                self.run_a_lap(until_ns.saturating_sub(self.leg.used_ns).max(FINEST_NS))?;
                Ok(self.leg.used_ns < until_ns)
            })?;
            if let Some(counted) = counted {
                self.leg.stop = Some(Stop::Counted(counted.into()));
                return Ok(());
            }
        }
        let until_ns = due_ns + charge::unthrottled(charge::off_the_clock(place::lie_in_wait));
        while self.leg.used_ns < until_ns {
            let most_ns = (until_ns - self.leg.used_ns).clamp(USUAL_TICK_NS / 20, USUAL_TICK_NS);
            if let Some(store) = self.timed(|program| FirstStore::run_to_any(program, most_ns))? {
                self.leg.stop = Some(Stop::Store(store.into()));
                return Ok(());
            }
        }
        let latest_ns = self.leg.used_ns + WATCHDOG_NS;
        while self.leg.used_ns < latest_ns {
            self.leg.stop =
                charge::off_the_clock(|| place::name(self.program, self.leg.used_ns))?.map(Box::new).map(Stop::Place);
            if self.leg.stop.is_some() {
                return Ok(());
            }
            self.run_a_tick()?;
        }
        let name = String::from_utf8_lossy(&self.program.thread.name()).into_owned();
        machine::not_replayable(&format!("{name} was preempted in a loop that has no place for a patch"));
        Ok(())
    }
}

/// Runs a recorded leg, and pays for it as its run did.
#[cold]
fn follow(program: Program) -> End {
    let (thread, leg): (_, Leg) = (program.thread, measured::follow_leg().unwrap_or_default());
    let after_ns = |(fixed_ns, times): (u64, u64)| leg.used_ns.saturating_mul(times).saturating_add(fixed_ns);
    let (mut left_ns, mut traps_left) = (after_ns(MISSED_AFTER), after_ns((USUAL_TICK_NS, MOST_ROUNDS_PER_NS)));
    let mut goes_on = move |passed| {
        if passed == Passed::Tick {
            charge::sample();
            give_way();
        }
        left_ns = match passed {
            Passed::Tick => left_ns.saturating_sub(USUAL_TICK_NS),
            Passed::Trap | Passed::Entry => {
                traps_left = traps_left.saturating_sub(1);
                left_ns.saturating_add(TRAP_NS)
            }
        };
        left_ns > 0 && traps_left > 0
    };
    let ran = match &leg.stop {
        Some(Stop::Place(place)) => {
            let patience_ns = measured::is_loose().then_some(after_ns(NEAREST_AFTER));
            place::seek(program, place, leg.used_ns, patience_ns, goes_on)
        }
        Some(Stop::Store(store)) => store.seek(program, || goes_on(Passed::Tick)),
        Some(Stop::Counted(counted)) => counted.seek(program, || goes_on(Passed::Tick)),
        Some(Stop::Steps(count)) => program.step_and_stand(*count),
        Some(Stop::Spin) => run_to_spin(program, leg.used_ns, goes_on),
        None => loop {
            match program.run_to_tick() {
                Ok(()) if goes_on(Passed::Tick) => {}
                ran => break ran.map(|()| false),
            }
        },
    };
    if !matches!((&ran, &leg.stop), (Ok(true), _) | (Err(_), None)) {
        let name = String::from_utf8_lossy(&thread.name()).into_owned();
        machine::astray(&format!("{name} did not come to the place where its computing was stopped"));
    }
    place::recount(&leg.recounts);
    let mut paid_ns = 0;
    while let Some(charge_ns) = measured::follow(|it| if let Entry::Progress(ns) = it { Some(ns) } else { None }) {
        paid_ns += charge_ns;
        progress(thread, charge_ns);
    }
    end_leg(program, &leg, ran.err(), paid_ns)
}

/// Runs a thread into the spin that its run came to after about `used_ns`, and says whether it got there.
fn run_to_spin(program: Program, used_ns: u64, mut goes_on: impl FnMut(Passed) -> bool) -> Result<bool, Trap> {
    let mut lap_ns = used_ns.clamp(FINEST_NS, USUAL_TICK_NS);
    loop {
        program.run_for(lap_ns)?;
        if place::find_spin(program, Look::Whole)?.is_some() {
            return Ok(true);
        }
        lap_ns = (2 * lap_ns).min(USUAL_TICK_NS);
        if !goes_on(Passed::Tick) {
            return Ok(false);
        }
    }
}

/// Brings a burst that is half done to a state that a replay has too. Call it between tasks, before anything that could
/// see or change a program's memory. It takes no cluster time, and whether it was needed never shows.
#[inline]
pub fn settle() {
    if UNSETTLED.borrow().is_some() {
        UNSETTLED.take().iter().for_each(cpu::resume);
    }
}

/// As [`settle`], before a task runs.
#[inline]
pub(super) fn settle_for(task: &Rc<Task>) {
    if UNSETTLED.borrow().as_ref().is_some_and(|other| !Rc::ptr_eq(other, task)) {
        settle();
    }
}
