//! Charging for computing: run first, and pay afterwards.
//!
//! The host's CPU time that is not yet on the clock is debt, and belongs to the process that used it. Once there is enough,
//! its running thread must pay before it goes on. Idle time pays what is left over, which still counts as CPU time.
//!
//! No step passes with that much unpaid: each is checked against the [`deadline`] by which it could be.

use super::{
    Task, clock, cpu,
    measured::{self, Entry},
    receiving, spare,
    task::Waker,
};
use crate::{prelude::*, process};
use alloc::collections::BTreeSet;
use linux_raw_sys::general::{__NR_clock_gettime, __NR_gettimeofday, __NR_time};
use lockstep_platform::{copied_pages::take_copying_ns, deadline, meter, timer, turn::cluster_page};

const DUE_DEBT_NS: u64 = 50_000;
/// A debt just short of that may grow by this much before the next sample, or every step would have one.
const LEAST_CREDIT_NS: u64 = 4_000;
/// Steps that meet the deadline have a sample after this many.
const MOST_FREE_STEPS: u64 = 512;
/// Checking the deadline is left off the clock, but one part in so many of a lap always counts. So no error in its cost can
/// hide work, and a loop that only reads the clock takes no more than so many times real time.
const LAP_PER_SURE_WORK: u64 = 4;
/// Work that idle time has paid for is logged, and becomes CPU time, once there is this much.
const DUE_OFF_CLOCK_NS: u64 = 500_000;
/// Up to this much of the work before the first reading after a timer goes on waking up, with caches that other members have emptied.
const WAKING_NS: u64 = 100_000;
/// What a sample adds to the lap that it ends.
const SAMPLE_NS: u64 = 250;
/// Counting a lap's page copies takes a host call, so a shorter one leaves its own to the next.
const COPYING_LAP_NS: u64 = 40_000;
/// On several hosts, the charges within a long burst end at multiples of this, so that busy members meet in one window and run side by side.
const GRID_NS: u64 = 2_000_000;
/// A walk through no more things than this takes about as long as leaving it off the clock would.
const MOST_CHARGED_ITEMS: usize = 200;
/// With free computing, a thread that never waits pays up to this many times the fixed costs, or a loop that is
/// paced by the clock would go round far more often than on Linux.
const MOST_HASTE: u32 = 64;

/// What the threads of one address space owe. Passing the CPU among them then needs no reading of the host's clock.
#[derive(Default)]
pub(super) struct Tab {
    debt_ns: Cell<u64>,
    /// What idle time has paid, and no thread's CPU time has yet.
    off_clock_ns: Cell<u64>,
    /// The member's idle time when one of them last ran.
    idle_seen_ns: Cell<u64>,
    /// Which that was, and until when it ran.
    last: RefCell<Weak<Task>>,
    ran_until_ns: Cell<u64>,
}

impl Tab {
    #[inline]
    fn owed_ns(&self) -> u64 {
        self.debt_ns.get()
    }

    #[inline]
    fn add_debt(&self, more_ns: u64) {
        self.debt_ns.update(|debt_ns| debt_ns.saturating_add(more_ns));
    }

    /// Takes up to this much of the debt off the clock, and returns how much that was.
    #[inline]
    fn write_off(&self, most_ns: u64) -> u64 {
        let paid_ns = self.owed_ns().min(most_ns);
        self.note_paid(paid_ns);
        self.off_clock_ns.update(|total| total + paid_ns);
        paid_ns
    }

    /// As [`Self::write_off`], as far as the CPUs have had time to spare.
    #[inline]
    fn excuse(&self, most_ns: u64) {
        if let wanted_ns @ 1.. = self.owed_ns().min(most_ns) {
            self.write_off(spare::take_ns(wanted_ns));
        }
    }

    #[inline]
    fn note_paid(&self, paid_ns: u64) {
        self.debt_ns.update(|debt_ns| debt_ns.saturating_sub(paid_ns));
    }
}

pub(super) fn new_tab() -> Rc<Tab> {
    Rc::new(Tab { idle_seen_ns: BOOKS.idle_ns.clone(), ..Tab::default() })
}

struct Books {
    is_free: Cell<bool>,
    on_grid: Cell<bool>,
    /// How long computing takes. Floating point would disturb a program's rounding mode and flags, which stay in the CPU.
    percent: Cell<u64>,
    haste: Cell<u32>,
    /// The tab that what is measured goes on, unless that is Lockstep's own work.
    tab: RefCell<Option<Rc<Tab>>>,
    is_own_work: Cell<bool>,
    /// While a task runs, the reading up to which its fixed costs are in `fixed_ns`.
    counted_ns: Cell<Option<u64>>,
    /// Since the last booking: the fixed costs paid, and what Linux would have spent beyond what is measured.
    fixed_ns: Cell<u64>,
    surcharge_ns: Cell<u64>,
    /// The step of the last booking.
    booked_step: Cell<u64>,
    /// All the member's idle time, and how far into it debts have been paid.
    idle_ns: Cell<u64>,
    idle_spent_ns: Cell<u64>,
    /// The first step after a timer or a signal.
    timer_step: Cell<u64>,
}

static BOOKS: Global<Books> = Global::new(Books {
    is_free: Cell::new(false),
    on_grid: Cell::new(false),
    percent: Cell::new(100),
    haste: Cell::new(1),
    tab: RefCell::new(None),
    is_own_work: Cell::new(false),
    counted_ns: Cell::new(None),
    fixed_ns: Cell::new(0),
    surcharge_ns: Cell::new(0),
    booked_step: Cell::new(0),
    idle_ns: Cell::new(0),
    idle_spent_ns: Cell::new(0),
    timer_step: Cell::new(0),
});

#[inline]
fn with_tab<T: Default>(work: impl FnOnce(&Tab) -> T) -> T {
    BOOKS.tab.borrow().as_deref().map(work).unwrap_or_default()
}

pub fn start_charging(is_free: bool, is_spread: bool) {
    BOOKS.is_free.set(is_free);
    BOOKS.on_grid.set(is_spread);
    BOOKS.tab.take();
    deadline::time_check();
    set_haste(1);
}

pub(super) fn is_free() -> bool {
    BOOKS.is_free.get()
}

/// Whether charges come from the host's clock.
#[inline]
pub(super) fn is_measuring() -> bool {
    !is_free() && !measured::is_following()
}

/// Whether the next step would be charged all that is measured: not rounded to the grid, and with no allowance for waking up.
pub(super) fn is_paid_as_measured() -> bool {
    is_measuring() && !BOOKS.on_grid.get() && measured::step() != BOOKS.timer_step.get()
}

/// Makes computing take this share of its usual time. It outlasts a power-off.
pub fn throttle(percent: u64) {
    let old_percent = BOOKS.percent.replace(percent);
    set_haste(BOOKS.haste.get());
    let mut tabs = BTreeSet::new();
    for thread in process::all().iter().flat_map(|process| process.threads()) {
        let task = &thread.task;
        [&task.charge_ns, &task.set_aside_ns].iter().for_each(|owed| owed.update(|ns| eased(ns, old_percent)));
        if let Some(tab) = task.tab.borrow().as_ref().filter(|tab| tabs.insert(Rc::as_ptr(tab))) {
            tab.note_paid(tab.owed_ns() - eased(tab.owed_ns(), old_percent));
        }
    }
}

pub(super) fn percent() -> u64 {
    BOOKS.percent.get()
}

/// What is left of a charge that was made under a throttle of `old_percent`. A harder one does not add to it: that work is done.
pub(super) fn eased(owed_ns: u64, old_percent: u64) -> u64 {
    if old_percent > percent() { owed_ns.saturating_mul(percent()) / old_percent } else { owed_ns }
}

/// Takes a thread's charge away while a handler runs, as CPU time, since the throttle may change meanwhile.
pub fn put_off_charge(task: &Task) -> u64 {
    task.charge_ns.take().saturating_mul(100) / percent().max(1)
}

pub fn resume_charge(task: &Task, put_off_ns: u64) {
    task.charge_ns.update(|total| total + throttled(put_off_ns));
}

/// How much CPU time takes this long on the clock, but no more than it would with no throttle.
pub fn unthrottled(cluster_ns: u64) -> u64 {
    cluster_ns * 100 / BOOKS.percent.get().max(100)
}

pub(super) fn throttled(used_ns: u64) -> u64 {
    used_ns.saturating_mul(BOOKS.percent.get()) / 100
}

fn set_haste(haste: u32) {
    BOOKS.haste.set(haste);
    clock::scale_costs(BOOKS.percent.get() * u64::from(haste));
}

pub(super) fn note_whole_slice() {
    if is_free() {
        set_haste((2 * BOOKS.haste.get()).min(MOST_HASTE));
    }
}

/// The member has been idle for this long, up to now.
#[inline]
pub(super) fn note_idle(idle_ns: u64) {
    if BOOKS.haste.get() > 1 {
        set_haste(1);
    }
    book_laps();
    BOOKS.idle_ns.update(|total| total + idle_ns);
}

/// A task's code is about to go on, in its own host process. Moving there has ended a lap.
#[inline]
pub(super) fn note_resumed(task: &Rc<Task>) {
    let is_cold = receiving::note_resumed();
    count_fixed_costs();
    BOOKS.counted_ns.set(Some(clock::now()));
    let Some(tab) = &*task.tab.borrow() else { return };
    if !BOOKS.tab.borrow().as_ref().is_some_and(|open| Rc::ptr_eq(open, tab)) {
        open(tab);
    }
    let waker = task.woken_by.take();
    if !is_measuring() {
        return;
    }
    let is_other = !core::ptr::eq(tab.last.borrow().as_ptr(), Rc::as_ptr(task));
    let last = is_other.then(|| tab.last.replace(Rc::downgrade(task)));
    if waker.is_some()
        && let Some(last) = last.and_then(|last| last.upgrade()).filter(|last| last.wants_cpu())
    {
        set_aside(tab, &last);
    }
    let idle_ns = BOOKS.idle_ns.get();
    // No two processes are paid for by the same idle time.
    let from_ns = tab.idle_seen_ns.replace(idle_ns).max(BOOKS.idle_spent_ns.get());
    if let paid_ns @ 1.. = tab.write_off(idle_ns - from_ns) {
        BOOKS.idle_spent_ns.set(from_ns + paid_ns);
        spare::spend(paid_ns);
    }
    if waker == Some(Waker::Timer) {
        // On Linux that work would have been done before the sleep, and could not make its end late.
        tab.excuse(clock::now() - tab.ran_until_ns.get());
        // Only a sample at the first step can leave waking up out.
        if is_cold || meter::is_cold() {
            sample_next_step();
        }
        note_timer_met();
    }
    tab.add_debt(task.set_aside_ns.take());
}

/// Leaves a tab's debt with a thread that has lost the CPU in the middle of its work.
fn set_aside(tab: &Tab, task: &Task) {
    if measured::step() > BOOKS.booked_step.get() + 1 {
        meter::lap();
    }
    book_laps();
    task.set_aside_ns.update(|total| total + tab.owed_ns());
    tab.note_paid(tab.owed_ns());
}

/// The running thread is about to see a timer or a signal, and its next step may be to read how late that came.
pub fn note_timer_met() {
    BOOKS.timer_step.set(measured::step());
}

fn open(tab: &Rc<Tab>) {
    book_laps();
    if let Some(ended) = BOOKS.tab.replace(Some(tab.clone())).and_then(Rc::into_inner) {
        // Ending a process or a program is work too, and whatever comes next waits for it.
        tab.add_debt(ended.owed_ns());
        tab.idle_seen_ns.update(|seen_ns| seen_ns.max(ended.idle_seen_ns.get()));
    }
}

#[inline]
pub(super) fn note_suspended() {
    count_fixed_costs();
    BOOKS.counted_ns.set(None);
    with_tab(|tab| tab.ran_until_ns.set(clock::now()));
}

#[inline]
fn count_fixed_costs() {
    if let Some(counted_ns) = BOOKS.counted_ns.get() {
        BOOKS.fixed_ns.update(|total| total + clock::now() - counted_ns);
        BOOKS.counted_ns.set(Some(clock::now()));
    }
}

/// Linux would have taken this much longer over what the kernel is doing. It counts as if it had been measured.
#[inline]
pub fn add_unmeasured(more_ns: u64) {
    BOOKS.surcharge_ns.update(|total| total + more_ns);
}

/// Does work that no program would wait for on Linux, and so is charged to none. It must not block.
pub fn off_the_clock<T>(work: impl FnOnce() -> T) -> T {
    meter::lap();
    book_laps();
    let was_own_work = BOOKS.is_own_work.replace(true);
    let outcome = work();
    meter::lap();
    book_laps();
    BOOKS.is_own_work.set(was_own_work);
    outcome
}

/// Does work on each of so many things, such as a process's threads, where Linux has an index or a running total.
#[inline]
pub fn off_the_clock_if_many<T>(count: usize, work: impl FnOnce() -> T) -> T {
    if count > MOST_CHARGED_ITEMS { off_the_clock(work) } else { work() }
}

/// Adds what has been measured to the open tab. Returns the CPU time, and what is now owed for it.
#[inline]
fn book() -> (u64, u64) {
    let used_ns = meter::take_used_ns();
    if used_ns == 0 {
        return (0, 0);
    }
    cpu::add_to_account(used_ns);
    count_fixed_costs();
    let copying_ns = if used_ns >= COPYING_LAP_NS { take_copying_ns().min(used_ns) } else { 0 };
    let (lap_ns, checks) = (used_ns - copying_ns, measured::step() - BOOKS.booked_step.replace(measured::step()));
    let checking_ns = (checks * deadline::check_ns()).min(lap_ns - lap_ns / LAP_PER_SURE_WORK);
    let work_ns = (lap_ns - checking_ns + BOOKS.surcharge_ns.take()).saturating_sub(SAMPLE_NS);
    let owed_ns = throttled(work_ns).saturating_sub(BOOKS.fixed_ns.take());
    if BOOKS.is_own_work.get() {
        return (used_ns, 0);
    }
    let owed_ns = receiving::bounded(owed_ns);
    if is_measuring() {
        with_tab(|tab| tab.add_debt(owed_ns));
    }
    (used_ns, owed_ns)
}

#[inline]
pub fn book_laps() {
    book();
}

/// Brings the debt up to date, and returns the CPU time since that was last done.
pub(super) fn sample() -> u64 {
    sample_lap().0
}

#[inline]
fn sample_lap() -> (u64, u64) {
    meter::lap();
    let lap = book();
    if timer::take_tick() {
        cpu::note_ticked();
        deadline::time_check();
        // The burst that it met may owe a charge at its end.
        sample_next_step();
        // The agent has its say every few milliseconds.
        cluster_page().window.close();
        clock::set_limit(clock::limit_ns().min(clock::now()));
    }
    lap
}

fn sample_next_step() {
    measured::set_steps(measured::step(), 0);
}

/// The running thread's debt, as of the last sample.
pub(super) fn debt_ns() -> u64 {
    with_tab(Tab::owed_ns)
}

/// Takes the debt off the books, for the running thread to pay.
pub(super) fn take_debt_ns() -> u64 {
    take_ns(debt_ns())
}

/// As [`take_debt_ns`], in a burst that goes on, and whose end pays any rest.
pub(super) fn take_progress_ns() -> u64 {
    let (debt_ns, now_ns) = (debt_ns(), clock::now());
    let on_grid = BOOKS.on_grid.get() && debt_ns >= GRID_NS;
    take_ns(if on_grid { (now_ns + debt_ns) / GRID_NS * GRID_NS - now_ns } else { debt_ns })
}

pub(super) fn take_ns(charge_ns: u64) -> u64 {
    with_tab(|tab| tab.note_paid(charge_ns));
    charge_ns
}

/// Sets the deadline for the steps of the program that is about to run.
#[inline]
pub(super) fn begin_burst() {
    let credit_ns = |tab: &Tab| match DUE_DEBT_NS.saturating_sub(tab.owed_ns()) {
        left_ns if left_ns == 0 || tab.off_clock_ns.get() >= DUE_OFF_CLOCK_NS => 0,
        left_ns => unthrottled(left_ns.max(LEAST_CREDIT_NS)).saturating_sub(BOOKS.surcharge_ns.get()),
    };
    deadline::set(is_measuring().then(|| with_tab(credit_ns)));
}

/// Takes the step that ends a burst, and returns what its thread must pay first. `call` is the number of the one that it makes.
#[inline]
pub(super) fn end_burst(task: &Task, call: Option<u64>) -> u64 {
    if !timer::has_ticked() && deadline::is_met() && measured::try_step() {
        0
    } else {
        end_burst_with_sample(task, call)
    }
}

#[inline(never)]
fn end_burst_with_sample(task: &Task, call: Option<u64>) -> u64 {
    let earlier_ns = throttled(deadline::met_in_lap_ns());
    let burst_ns = sample_lap().1.saturating_sub(earlier_ns);
    let is_reading =
        call.is_none_or(|call| [__NR_clock_gettime, __NR_gettimeofday, __NR_time].contains(&(call as u32)));
    if is_reading && measured::step() == BOOKS.timer_step.get() {
        with_tab(|tab| tab.excuse(WAKING_NS));
    }
    let off_clock_ns = measured::decide(Entry::OffClock, || {
        let is_due = |tab: &Tab| tab.off_clock_ns.get() >= DUE_OFF_CLOCK_NS;
        with_tab(|tab| if is_due(tab) { tab.off_clock_ns.take() } else { 0 })
    });
    if off_clock_ns > 0 {
        cpu::add_cpu_time(task, off_clock_ns);
    }
    let charge_ns = measured::decide(Entry::Charge, || take_ns(due_ns(burst_ns)));
    measured::set_steps(measured::step() + 1, MOST_FREE_STEPS);
    charge_ns
}

/// What to charge after a burst that has added this much to the debt.
fn due_ns(burst_ns: u64) -> u64 {
    match debt_ns() {
        ..DUE_DEBT_NS => 0,
        // An older remainder would make one job read too long.
        debt_ns if burst_ns >= DUE_DEBT_NS && debt_ns < burst_ns + DUE_DEBT_NS => burst_ns.min(debt_ns),
        debt_ns => debt_ns,
    }
}

/// Pays a charge so that the trap need not be made again, which could cost a throttled member a new one every time.
/// Returns whether it is paid.
#[inline]
pub(super) fn pay_in_place(task: &Task, charge_ns: u64) -> bool {
    let is_short = charge_ns < cpu::LONG_CHARGE_NS && !task.is_interrupted();
    count_fixed_costs();
    if is_short && clock::try_advance(charge_ns) {
        BOOKS.counted_ns.set(Some(clock::now()));
        return true;
    }
    task.charge_ns.update(|total| total + charge_ns);
    let resumes = cpu::resumes();
    lockstep_platform::fiber::suspend();
    if cpu::resumes() > resumes + 1 {
        task.habits.exposure.note_seen();
    }
    !task.is_interrupted() && task.charge_ns.get() == 0
}
