//! Running a program's own code from one call to the next, in a way that a replay can repeat.
//!
//! The host's tick stops a long burst at a place that no replay could find again. So the thread pays for the burst so far,
//! and nothing that could see that place may run until the burst is finished. A replay pays the same, and runs the burst
//! in one piece. One that will not finish is a loop that waits for another thread or a signal, and has to be preempted.

use super::{
    Task, charge, cpu,
    measured::{self, Entry},
    task::pay_charge,
};
use crate::{
    cgroup, machine,
    mm::{
        AddressSpace,
        counter::{self, Search},
    },
    prelude::*,
    signal,
};
use lockstep_platform::{Trap, fiber, meter};

/// The most CPU time that a burst gets once something is due that could see it.
const WATCHDOG_NS: u64 = 200_000_000;
/// With free computing, a burst takes no time unless it runs this long. Then it must, or its kill would never come.
const LONGEST_FREE_NS: u64 = 5_000_000_000;

/// A core file is of a burst that has run for as long as it has paid, or for this long.
const LONGEST_CATCH_UP_NS: u64 = 1_000_000_000;

/// A thread that has paid for part of a burst, and what it is being run out of turn for.
type Unfinished = (Rc<Task>, Option<Call>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Call {
    Finish,
    CatchUp,
}

static UNFINISHED: Global<RefCell<Vec<Unfinished>>> = Global::new(RefCell::new(Vec::new()));
/// No run of these programs can be replayed, so there is no point in waiting for a burst to finish.
static PREEMPTS_FREELY: Global<Cell<bool>> = Global::new(Cell::new(false));
static IS_HURRIED: Global<Cell<bool>> = Global::new(Cell::new(false));

/// How a burst ended.
pub enum End {
    /// The trap can take effect.
    Trap(Trap),
    /// The thread must pay its charge, and take its signals, before the trap takes effect.
    Early(Trap),
    /// It stands between two instructions, or it is ending.
    Preempted,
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
    let recorded = recorded_progress_ns();
    match if recorded.is_some() { Trap::Tick } else { run_on() } {
        Trap::Tick => {
            let reached = Cell::new(None);
            let burst = LongBurst { thread, used_ns: 0, unspent_ns: 0, has_paid: false, reached: &reached };
            burst.run(recorded, &|| reached.take().unwrap_or_else(run_on))
        }
        trap => end(thread, trap, false),
    }
}

#[inline]
fn recorded_progress_ns() -> Option<u64> {
    measured::follow(|entry| if let Entry::Progress(ns) = entry { Some(ns) } else { None })
}

#[inline]
fn end(thread: &Thread, trap: Trap, is_early: bool) -> End {
    let (task, is_call) = (&thread.task, matches!(trap, Trap::DirectCall | Trap::DispatchedCall));
    let charge_ns = charge::end_burst(task, is_call.then(|| thread.context.borrow_mut().registers().rax));
    if is_early {
        task.charge_ns.update(|total| total + charge_ns);
    } else if charge_ns == 0 || charge::pay_in_place(task, charge_ns) {
        return End::Trap(trap);
    }
    End::Early(trap)
}

struct LongBurst<'a> {
    thread: &'a Thread,
    /// The host's CPU time since its first tick.
    used_ns: u64,
    /// What it has paid by following a log, and so has yet to run.
    unspent_ns: u64,
    has_paid: bool,
    /// The burst's end, if it came to that in catching up.
    reached: &'a Cell<Option<Trap>>,
}

impl LongBurst<'_> {
    #[cold]
    fn run(mut self, mut recorded_ns: Option<u64>, run_on: &dyn Fn() -> Trap) -> End {
        let task = &self.thread.task;
        let mut began = measured::step();
        let mut ticks = 0;
        loop {
            let progress_ns = recorded_ns.inspect(|ns| self.unspent_ns += ns).or_else(|| {
                let used_ns = charge::sample();
                // Readings in the vDSO are steps too, and each begins a new burst.
                if core::mem::replace(&mut began, measured::step()) != began {
                    (ticks, self.used_ns, self.has_paid) = (0, 0, false);
                }
                (ticks, self.used_ns) = (ticks + 1, self.used_ns + used_ns);
                (ticks > 1).then(|| self.progress_ns(used_ns)).flatten()
            });
            if let Some(progress_ns) = progress_ns {
                task.charge_ns.set(progress_ns);
                measured::set_steps(measured::step() + 1, 0);
                self.has_paid = true;
                cgroup::enforce_in_burst(self.thread);
                let is_called = self.pay_unseen(run_on);
                if is_called || task.is_interrupted() {
                    let end = if self.leaves_no_trace() { End::Preempted } else { self.finish(run_on) };
                    if is_called {
                        // It ran out of turn.
                        fiber::suspend();
                    }
                    return end;
                }
                began = measured::step();
            } else {
                // The agent may want its say. No time passes, so nothing else runs.
                give_way();
            }
            recorded_ns = recorded_progress_ns();
            if recorded_ns.is_none() {
                self.note_running();
                match run_on() {
                    Trap::Tick => {}
                    trap => return end(self.thread, trap, false),
                }
            }
        }
    }

    /// Whether its thread is ending, and takes with it all that it has stored. A replay can then leave the burst out.
    fn leaves_no_trace(&self) -> bool {
        let outlasts = |space: Rc<AddressSpace>| space.shares_a_file() || (machine::is_on() && space.shares_memory());
        self.thread.is_ending() && !self.thread.space().is_some_and(outlasts)
    }

    /// Runs what a replay has paid for and put off.
    fn catch_up(&mut self, run_on: &dyn Fn() -> Trap) {
        let mut left_ns = core::mem::take(&mut self.unspent_ns).min(LONGEST_CATCH_UP_NS);
        measured::set_steps(measured::step(), 0);
        while left_ns > 0 {
            match run_on() {
                Trap::Tick => left_ns = left_ns.saturating_sub(charge::sample()),
                trap => return self.reached.set(Some(trap)),
            }
        }
    }

    fn note_running(&mut self) {
        let unspent_ns = core::mem::take(&mut self.unspent_ns);
        if !measured::is_following() && !charge::is_free() {
            charge::note_prepaid(unspent_ns);
        }
    }

    /// What to charge for the burst so far, if anything.
    fn progress_ns(&self, used_ns: u64) -> Option<u64> {
        let is_endless = self.used_ns >= LONGEST_FREE_NS || self.has_paid || PREEMPTS_FREELY.get() || IS_HURRIED.get();
        let progress_ns = match charge::is_free() {
            _ if measured::is_following() => 0,
            true if is_endless => used_ns,
            true => 0,
            false => charge::take_debt_ns(),
        };
        (progress_ns > 0).then(|| measured::write(Entry::Progress(progress_ns))).map(|()| progress_ns)
    }

    /// Pays the charge, unless a handler is due or the thread ends. Returns early and true if another task wants the burst finished.
    fn pay_unseen(&mut self, run_on: &dyn Fn() -> Trap) -> bool {
        let task = &self.thread.task;
        let is_own = |(other, _): &Unfinished| Rc::ptr_eq(other, task);
        UNFINISHED.borrow_mut().push((task.clone(), None));
        let is_called = loop {
            pay_charge(task);
            let take_call = || UNFINISHED.borrow_mut().iter_mut().find(|entry| is_own(entry))?.1.take();
            let is_called = loop {
                match take_call() {
                    Some(Call::CatchUp) => self.catch_up(run_on),
                    call => break call.is_some(),
                }
                fiber::suspend();
            };
            if is_called || !task.is_interrupted() || self.thread.is_ending() || signal::has_handler_due(self.thread) {
                break is_called;
            }
            signal::deliver(self.thread, None);
        };
        UNFINISHED.borrow_mut().retain(|entry| !is_own(entry));
        is_called
    }

    /// Runs to the end of the burst, unless the watchdog comes first.
    fn finish(mut self, run_on: &dyn Fn() -> Trap) -> End {
        let task = &self.thread.task;
        self.note_running();
        let mut used_ns = 0;
        // With no free steps, a reading in the vDSO traps and so ends the burst.
        measured::set_steps(measured::step(), 0);
        while measured::is_following() || (used_ns < WATCHDOG_NS && !PREEMPTS_FREELY.get()) {
            match run_on() {
                Trap::Tick => used_ns += charge::sample(),
                trap => return end(self.thread, trap, true),
            }
        }
        if !PREEMPTS_FREELY.get() {
            let search = counter::learn_site(self.thread, run_on);
            // Stepping is not the program's own work.
            meter::restart();
            let why = match search {
                Search::Ended(trap) => return end(self.thread, trap, true),
                Search::Planted => "a loop that had no counter yet",
                Search::Failed => "a loop that cannot be given a counter, such as one in generated code",
            };
            let name = String::from_utf8_lossy(&self.thread.name()).into_owned();
            machine::not_replayable(&format!("{name} was preempted in {why}"));
            PREEMPTS_FREELY.set(matches!(search, Search::Failed));
        }
        task.charge_ns.update(|total| total + if charge::is_free() { 0 } else { charge::take_debt_ns() });
        End::Preempted
    }
}

fn give_way() {
    if !super::clock::try_advance(0) {
        fiber::suspend();
    }
}

/// Before a task's code runs, finishes the bursts of those whose memory it can see or change.
#[inline]
pub(super) fn finish_those_seen_by(task: &Rc<Task>) {
    if !UNFINISHED.borrow().is_empty() {
        finish_for(task);
    }
}

#[cold]
fn finish_for(task: &Rc<Task>) {
    let is_seen = |(its, own): (Rc<AddressSpace>, Rc<AddressSpace>)| {
        Rc::ptr_eq(&its, &own) || its.shares_a_file() || (its.shares_memory() && own.shares_memory())
    };
    call(Call::Finish, |other| !Rc::ptr_eq(other, task) && other.space().zip(task.space()).is_some_and(is_seen));
}

/// Brings a thread to where its burst would be by now, for a debugger. Call it between tasks.
pub fn catch_up(task: &Rc<Task>) {
    call(Call::CatchUp, |other| Rc::ptr_eq(other, task));
}

fn call(what: Call, is_chosen: impl Fn(&Rc<Task>) -> bool) {
    let mut unfinished = UNFINISHED.borrow_mut();
    let chosen = unfinished.iter_mut().filter(|(task, _)| is_chosen(task));
    let chosen: Vec<_> = chosen.map(|(task, call)| (task.clone(), *call = Some(what)).0).collect();
    drop(unfinished);
    chosen.iter().for_each(cpu::resume);
}

/// Another process is about to read this thread's memory or registers, wherever its burst has got to.
pub fn note_inspected(task: &Task) {
    let space_of = |task: &Task| task.space().map(|space| Rc::as_ptr(&space));
    if UNFINISHED.borrow().iter().any(|(other, _)| space_of(other) == space_of(task)) {
        machine::not_replayable("one process inspected another in the middle of a long computation");
    }
}

/// Makes a burst move the clock at once even with free computing, since its member is about to lose a process.
pub fn hurry(is_hurried: bool) {
    IS_HURRIED.set(is_hurried);
}
