//! Charging for computing: run first, and pay afterwards.
//!
//! The host's CPU time that is not yet on the clock is debt, and belongs to the process that used it. Once there is enough,
//! its running thread must pay before it goes on. Idle time pays what is left over, which still counts as CPU time.
//!
//! No step passes with that much unpaid: each is checked against the [`deadline`] by which it could be.
//! This keeps the books, and [`lockstep_policy::debt`] has the rules.

use super::{
    Task, clock, cpu,
    measured::{self, Entry},
    receiving,
    task::Waker,
};
use crate::{prelude::*, process};
use alloc::collections::BTreeSet;
use linux_raw_sys::general::{__NR_clock_gettime, __NR_gettimeofday, __NR_time};
use lockstep_platform::{copied_pages::take_copying_ns, deadline, meter, timer, turn::cluster_page};
use lockstep_policy::{
    ClusterNs, HostNs, Throttle,
    debt::{Debt, Lap},
    spare::{Spare, Usage},
};

/// Steps that meet the deadline have a sample after this many.
const MOST_FREE_STEPS: u64 = 512;
/// Up to this much of the work before the first reading after a timer goes on waking up, with caches that other members have emptied.
const WAKING: ClusterNs = ClusterNs(100_000);
/// Counting a lap's page copies takes a host call, so a shorter one leaves its own to the next.
const COPYING_LAP_NS: u64 = 40_000;
/// A walk through no more things than this takes about as long as leaving it off the clock would.
const MOST_CHARGED_ITEMS: usize = 200;
/// With free computing, a thread that never waits pays up to this many times the cost of a call, or a loop that is
/// paced by the clock would go round far more often than on Linux.
const MOST_HASTE: u32 = 64;

/// What the threads of one address space owe. Passing the CPU among them then needs no reading of the host's clock.
#[derive(Default)]
pub(super) struct Tab {
    debt: RefCell<Debt>,
    /// Which of them ran last, and until when.
    last: RefCell<Weak<Task>>,
    ran_until_ns: Cell<u64>,
}

pub(super) fn new_tab() -> Rc<Tab> {
    Rc::new(Tab { debt: BOOKS.spare.borrow().new_debt().into(), ..Tab::default() })
}

struct Books {
    is_free: Cell<bool>,
    on_grid: Cell<bool>,
    throttle: Cell<Throttle>,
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
    spare: RefCell<Spare>,
}

static BOOKS: Global<Books> = Global::new(Books {
    is_free: Cell::new(false),
    on_grid: Cell::new(false),
    throttle: Cell::new(Throttle::NONE),
    haste: Cell::new(1),
    tab: RefCell::new(None),
    is_own_work: Cell::new(false),
    counted_ns: Cell::new(None),
    fixed_ns: Cell::new(0),
    surcharge_ns: Cell::new(0),
    booked_step: Cell::new(0),
    spare: RefCell::new(Spare::NEW),
});

#[inline]
fn with_tab<T: Default>(work: impl FnOnce(&Tab) -> T) -> T {
    BOOKS.tab.borrow().as_deref().map(work).unwrap_or_default()
}

/// Works on the running thread's debt.
#[inline]
fn with_debt<T: Default>(work: impl FnOnce(&mut Debt) -> T) -> T {
    with_tab(|tab| work(&mut tab.debt.borrow_mut()))
}

#[inline]
fn excuse(debt: &mut Debt, most: ClusterNs) {
    let usage =
        || Usage { now: ClusterNs(clock::now()), held: ClusterNs(cpu::held_ns()), cpus: cpu::all_cpus().len().into() };
    BOOKS.spare.borrow_mut().excuse(debt, most, usage);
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
pub fn is_measuring() -> bool {
    !is_free() && !measured::is_following()
}

fn is_waking(task: &Task) -> bool {
    task.timer_step.get() == Some(measured::step())
}

/// Makes computing take this share of its usual time. It outlasts a power-off.
pub fn throttle(percent: u64) {
    let new = Throttle { percent };
    let old = BOOKS.throttle.replace(new);
    set_haste(BOOKS.haste.get());
    let mut tabs = BTreeSet::new();
    for thread in process::all().iter().flat_map(|process| process.threads()) {
        let task = &thread.task;
        task.charge_ns.update(|owed_ns| eased(owed_ns, old.percent));
        task.set_aside.update(|owed| new.ease(owed, old));
        if let Some(tab) = task.tab.borrow().as_ref().filter(|tab| tabs.insert(Rc::as_ptr(tab))) {
            tab.debt.borrow_mut().ease(new, old);
        }
    }
}

#[inline]
pub(super) fn present_throttle() -> Throttle {
    BOOKS.throttle.get()
}

/// What is left of a charge that was made under a throttle of `old_percent`.
pub(super) fn eased(owed_ns: u64, old_percent: u64) -> u64 {
    present_throttle().ease(ClusterNs(owed_ns), Throttle { percent: old_percent }).0
}

/// Takes a thread's charge away while a handler runs, as CPU time, since the throttle may change meanwhile.
pub fn put_off_charge(task: &Task) -> u64 {
    present_throttle().undo(ClusterNs(task.charge_ns.take())).0
}

pub fn resume_charge(task: &Task, put_off_ns: u64) {
    task.charge_ns.update(|total| total + throttled(put_off_ns));
}

/// How much CPU time takes this long on the clock, but no more than it would with no throttle.
#[inline]
pub fn unthrottled(cluster_ns: u64) -> u64 {
    present_throttle().undo_slowing(ClusterNs(cluster_ns)).0
}

pub(super) fn throttled(used_ns: u64) -> u64 {
    present_throttle().apply(HostNs(used_ns)).0
}

fn set_haste(haste: u32) {
    BOOKS.haste.set(haste);
    clock::scale_costs(present_throttle().percent, haste.into(), is_free());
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
    BOOKS.spare.borrow_mut().note_idle(ClusterNs(idle_ns));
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
    let debt = &mut tab.debt.borrow_mut();
    BOOKS.spare.borrow_mut().pay_by_idling(debt);
    if waker == Some(Waker::Timer) {
        // On Linux that work would have been done before the sleep, and could not make its end late.
        excuse(debt, ClusterNs(clock::now() - tab.ran_until_ns.get()));
        // Only a sample at the first step can leave waking up out.
        if is_cold || meter::is_cold() {
            sample_next_step();
        }
        task.timer_step.set(Some(measured::step()));
    }
    debt.add(task.set_aside.take());
}

/// Leaves a tab's debt with a thread that has lost the CPU in the middle of its work.
fn set_aside(tab: &Tab, task: &Task) {
    if measured::step() > BOOKS.booked_step.get() + 1 {
        meter::lap();
    }
    book_laps();
    task.set_aside.update(|total| total + tab.debt.borrow_mut().take(ClusterNs::MAX));
}

/// The running thread is about to see a timer or a signal, and its next step may be to read how late that came.
pub fn note_timer_met() {
    cpu::current().timer_step.set(Some(measured::step()));
}

fn open(tab: &Rc<Tab>) {
    book_laps();
    if let Some(ended) = BOOKS.tab.replace(Some(tab.clone())).and_then(Rc::into_inner) {
        tab.debt.borrow_mut().inherit(ended.debt.into_inner());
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
fn book() -> (u64, ClusterNs) {
    let used_ns = meter::take_used_ns();
    if used_ns == 0 {
        return (0, ClusterNs::ZERO);
    }
    cpu::add_to_account(used_ns);
    count_fixed_costs();
    let copying_ns = if used_ns >= COPYING_LAP_NS { take_copying_ns().min(used_ns) } else { 0 };
    BOOKS.booked_step.set(measured::step());
    let lap = Lap {
        used: HostNs(used_ns - copying_ns),
        checking: HostNs(deadline::take_checking_ns()),
        surcharge: HostNs(BOOKS.surcharge_ns.take()),
        paid: ClusterNs(BOOKS.fixed_ns.take()),
    };
    if BOOKS.is_own_work.get() {
        return (used_ns, ClusterNs::ZERO);
    }
    let owed = receiving::bounded(lap.owed(present_throttle()));
    if is_measuring() {
        with_debt(|debt| debt.add(owed));
    }
    (used_ns, owed)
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
fn sample_lap() -> (u64, ClusterNs) {
    meter::lap();
    let lap = book();
    if timer::take_tick() {
        cpu::note_ticked();
        deadline::time_check();
        // The burst that it met may owe a charge at its end.
        sample_next_step();
        if cluster_page().is_agent_due(meter::lap_began_ns()) {
            cluster_page().window.close();
            clock::set_limit(clock::limit_ns().min(clock::now()));
        }
    }
    lap
}

fn sample_next_step() {
    measured::set_steps(measured::step(), 0);
}

/// The running thread's debt, as of the last sample.
pub(super) fn debt_ns() -> u64 {
    with_debt(|debt| debt.owed()).0
}

/// Takes the debt off the books, for the running thread to pay.
pub(super) fn take_debt_ns() -> u64 {
    with_debt(|debt| debt.take(debt.owed())).0
}

/// As [`take_debt_ns`], in a burst that goes on, and whose end pays any rest.
pub(super) fn take_progress_ns() -> u64 {
    if BOOKS.on_grid.get() { with_debt(|debt| debt.take_to_grid(ClusterNs(clock::now()))).0 } else { take_debt_ns() }
}

/// Sets the deadline for the steps of the program that is about to run.
#[inline]
pub(super) fn begin_burst() {
    let credit = || with_debt(|debt| debt.credit(present_throttle())) - HostNs(BOOKS.surcharge_ns.get());
    deadline::set(is_measuring().then(|| credit().0));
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
    let earlier = present_throttle().apply(HostNs(deadline::met_in_lap_ns()));
    let burst = sample_lap().1 - earlier;
    let is_reading =
        call.is_none_or(|call| [__NR_clock_gettime, __NR_gettimeofday, __NR_time].contains(&(call as u32)));
    if is_reading && is_waking(task) {
        with_debt(|debt| excuse(debt, WAKING));
    }
    let off_clock_ns = measured::decide(Entry::OffClock, || with_debt(Debt::take_off_clock).0);
    if off_clock_ns > 0 {
        cpu::add_cpu_time(task, off_clock_ns);
    }
    let charge_ns = measured::decide(Entry::Charge, || with_debt(|debt| debt.take_due(burst)).0);
    measured::set_steps(measured::step() + 1, MOST_FREE_STEPS);
    charge_ns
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
