//! Who has the member's CPUs. A thread that has one pays what it owes, beside those that have the others.
//!
//! Only one thread's code runs at a time: the *runner's*. It stays the runner across the end of a turn, and CPUs change hands
//! only while there is none. So nothing here shows where a turn ended.

use super::{
    CpuSet, NEVER, Task, TaskKind, account, burst, charge, clock,
    dice::{self, Draw},
    task::{State, Waker},
    timer,
};
use crate::{cgroup, prelude::*};
use core::cell::LazyCell;
use lockstep_policy::{
    queue::{LONGEST_SLICE_NS, Queue, SLICE_NS},
    shares::Claim,
};

/// How long a task may keep a CPU from one that a timer or a packet woke.
const SHORT_SLICE_NS: u64 = lockstep_policy::splitting::SHORT_SLICE.0;
/// How long the runner may go on while a thread on another CPU is ready to.
const RUN_ON_NS: u64 = 10_000;
/// A thread that owes this much is computing. A shorter charge may or may not come through the scheduler, by where a turn
/// happens to end, so nothing may depend on that.
pub const LONG_CHARGE_NS: u64 = 100_000;

/// A thread's hold on one CPU.
struct Slice {
    task: Rc<Task>,
    cpu: u32,
    began_ns: u64,
    end_ns: u64,
}

struct Cpus {
    all: Cell<CpuSet>,
    services: RefCell<VecDeque<Rc<Task>>>,
    queue: LazyCell<RefCell<Queue<Task>>>,
    slices: RefCell<Vec<Slice>>,
    /// If the first slice is the runner's, until when.
    runs_until_ns: Cell<Option<u64>>,
    /// While its code runs, until when the others have paid.
    paid_until_ns: Cell<u64>,
    /// The task whose code is running.
    current: RefCell<Option<Rc<Task>>>,
    /// The task that ran last.
    last: RefCell<Weak<Task>>,
    /// A timer has ended an idle spell, and has woken nobody yet.
    blames_timer: Cell<bool>,
    /// The time for which any CPU was held, before the spell that began at `busy_since_ns`.
    busy_ns: Cell<u64>,
    busy_since_ns: Cell<u64>,
    /// The length of all slices that have ended, and that with the CPU time which was off the clock.
    held_ns: Cell<u64>,
    cpu_ns: Cell<u64>,
    used_ns: Cell<u64>,
    resumes: Cell<u64>,
}

static CPUS: Global<Cpus> = Global::new(Cpus {
    all: Cell::new(CpuSet::first(1)),
    services: RefCell::new(VecDeque::new()),
    queue: LazyCell::new(RefCell::default),
    slices: RefCell::new(Vec::new()),
    runs_until_ns: Cell::new(None),
    paid_until_ns: Cell::new(0),
    current: RefCell::new(None),
    last: RefCell::new(Weak::new()),
    blames_timer: Cell::new(false),
    busy_ns: Cell::new(0),
    busy_since_ns: Cell::new(0),
    held_ns: Cell::new(0),
    cpu_ns: Cell::new(0),
    used_ns: Cell::new(0),
    resumes: Cell::new(0),
});

/// What the threads want of the CPUs.
pub enum Demand {
    None,
    /// The runner's code can go on.
    Run,
    /// Those that have CPUs must first pay for this long.
    Pay(u64),
}

/// The running task. Timer callbacks and the agent's messages run outside any.
#[inline]
pub fn try_current() -> Option<Rc<Task>> {
    CPUS.current.borrow().clone()
}

#[inline]
pub fn current() -> Rc<Task> {
    try_current().expect("a task is running")
}

pub(super) fn is_current(task: &Task) -> bool {
    CPUS.current.borrow().as_deref().is_some_and(|current| core::ptr::eq(current, task))
}

/// Call it while no thread has a CPU.
pub fn set_cpu_count(count: u32) {
    CPUS.all.set(CpuSet::first(count));
    super::splitting::start();
}

#[inline]
pub fn all_cpus() -> CpuSet {
    CPUS.all.get()
}

#[inline]
pub(super) fn has_several() -> bool {
    all_cpus() != CpuSet::first(1)
}

#[inline]
fn free_cpus(slices: &[Slice]) -> CpuSet {
    CpuSet(slices.iter().fold(all_cpus().0, |free, slice| free & !(1 << slice.cpu)))
}

/// The CPU that a thread has, or else the first that it could.
pub fn cpu_of(task: &Task) -> u32 {
    let held = CPUS.slices.borrow().iter().find(|slice| core::ptr::eq(&*slice.task, task)).map(|slice| slice.cpu);
    held.or_else(|| task.allowed_cpus().iter().next()).unwrap_or(0)
}

/// Call it when a thread's CPUs or its group have changed, or its weight has risen. One that is not queued will see that when it is.
pub fn review_claim(task: &Task) {
    if task.kind == TaskKind::Thread && task.state.get() == State::Runnable {
        CPUS.queue.borrow_mut().review(task);
    }
}

/// For a thread that is being made.
pub(super) fn new_claim() -> Claim<Task> {
    try_current().map_or_else(Claim::default, |maker| CPUS.queue.borrow_mut().claim_for_child(&maker, clock::now()))
}

pub(super) fn set_nice(task: &Task, nice: i32) {
    if CPUS.queue.borrow_mut().set_nice(task, nice, clock::now()) {
        review_claim(task);
    }
}

/// As [`review_claim`], for all threads.
pub fn review_all_claims() {
    let misplaced = CPUS.queue.borrow_mut().misplaced();
    charge::off_the_clock_if_many(misplaced.len(), || misplaced.iter().for_each(|task| review_claim(task)));
}

/// Moves a thread whose affinity has changed.
pub fn leave_forbidden_cpu(task: &Task) {
    review_claim(task);
    stop_runner_by(clock::now());
    let is_astray = |slice: &&mut Slice| core::ptr::eq(&*slice.task, task) && !task.allowed_cpus().has(slice.cpu);
    CPUS.slices.borrow_mut().iter_mut().filter(is_astray).for_each(|slice| cut_short(slice, clock::now()));
}

pub(super) fn present_slice_ns(task: &Task) -> u64 {
    let slices = CPUS.slices.borrow();
    slices.iter().find(|slice| core::ptr::eq(&*slice.task, task)).map_or(0, |slice| clock::now() - slice.began_ns)
}

/// The time for which any thread has had a CPU, since the launch.
pub fn busy_ns() -> u64 {
    CPUS.busy_ns.get() + if CPUS.slices.borrow().is_empty() { 0 } else { clock::now() - CPUS.busy_since_ns.get() }
}

/// The CPU time of all threads, since the launch.
pub fn cpu_ns() -> u64 {
    CPUS.cpu_ns.get() + present_slices_ns()
}

/// The part of that which was on the clock.
pub(super) fn held_ns() -> u64 {
    CPUS.held_ns.get() + present_slices_ns()
}

fn present_slices_ns() -> u64 {
    CPUS.slices.borrow().iter().map(|slice| clock::now() - slice.began_ns).sum()
}

/// The host's CPU time that the member has used, since the launch.
pub fn used_ns() -> u64 {
    CPUS.used_ns.get()
}

pub(super) fn add_to_account(used_ns: u64) {
    CPUS.used_ns.update(|total| total + used_ns);
    account::note_used(used_ns);
}

pub(super) fn note_ticked() {
    CPUS.last.borrow().upgrade().inspect(|task| task.account.borrow().note_ticked());
}

/// Adds to a thread's CPU time, and to its groups'.
#[inline]
pub(super) fn add_cpu_time(task: &Task, ran_ns: u64) {
    task.cpu_ns.update(|total| total.wrapping_add(ran_ns));
    CPUS.cpu_ns.update(|total| total + ran_ns);
    if cgroup::is_divided() {
        cgroup::cpu::charge(task, ran_ns);
    }
}

/// Has the scheduler look again at this time, at the latest.
fn stop_runner_by(at_ns: u64) {
    if let Some(until_ns) = CPUS.runs_until_ns.get() {
        CPUS.runs_until_ns.set(Some(until_ns.min(at_ns)));
        clock::set_slice_end(clock::slice_end_ns().min(at_ns));
    }
}

fn cut_short(slice: &mut Slice, end_ns: u64) {
    slice.end_ns = slice.end_ns.min(end_ns);
    clock::set_slice_end(clock::slice_end_ns().min(end_ns));
}

/// Tells the clock of the next time at which a slice or a run ends.
#[inline]
fn note_next_end() {
    let runs_until_ns = CPUS.runs_until_ns.get().unwrap_or(NEVER);
    clock::set_slice_end(CPUS.slices.borrow().iter().map(|slice| slice.end_ns).fold(runs_until_ns, u64::min));
}

/// Makes a task runnable. One that `is_new` never takes its maker's CPU, as on Linux.
pub(super) fn enqueue_woken(task: Rc<Task>, is_new: bool) {
    task.state.set(State::Runnable);
    if task.kind == TaskKind::Service {
        clock::request_reschedule();
        return CPUS.services.borrow_mut().push_back(task);
    }
    let (mut queue, mut slices, now_ns) = (CPUS.queue.borrow_mut(), CPUS.slices.borrow_mut(), clock::now());
    let free = free_cpus(&slices);
    let finds_cpu = free.meets(task.allowed_cpus());
    let Some(waker) = &*CPUS.current.borrow() else {
        if CPUS.blames_timer.take() {
            task.account.borrow().wakeups.update(|count| count + 1);
        }
        task.woken_by.set(Some(if timer::is_firing() { Waker::Timer } else { Waker::Message }));
        if queue.push_urgent((task, is_new), now_ns, free, slices.iter().map(|slice| (&slice.task.claim, slice.cpu))) {
            slices.iter_mut().for_each(|slice| cut_short(slice, slice.began_ns + SHORT_SLICE_NS));
        }
        return if finds_cpu {
            stop_runner_by(now_ns)
        };
    };
    waker.habits.exposure.note_wake();
    if finds_cpu {
        stop_runner_by(now_ns + if dice::preempts() { 0 } else { RUN_ON_NS });
    } else if let Some(slice) = slices.first_mut().filter(|slice| Rc::ptr_eq(&slice.task, waker))
        && !is_new
        && queue.can_favour()
        && !task.claim.is_nicer_than(&waker.claim)
        && dice::preempts()
    {
        cut_short(slice, now_ns);
        return queue.push_favoured(task);
    }
    queue.push(task, is_new);
}

/// Ends the running thread's slice, and lets the others go first.
pub(super) fn make_way() {
    if let Some(slice) = CPUS.slices.borrow_mut().iter_mut().find(|slice| is_current(&slice.task)) {
        CPUS.queue.borrow_mut().put_behind(&slice.task);
        cut_short(slice, clock::now());
    }
}

/// An idle spell of this length has ended.
pub fn note_woken(by_timer: bool, idle_ns: u64) {
    CPUS.blames_timer.set(by_timer);
    charge::note_idle(idle_ns);
}

/// Ends the present run, and the chosen slices. Returns whether there were any.
#[inline]
fn end_slices_if(is_chosen: impl Fn(&Slice) -> bool) -> bool {
    CPUS.runs_until_ns.set(None);
    let take_next = || {
        let mut slices = CPUS.slices.borrow_mut();
        slices.iter().position(&is_chosen).map(|at| (slices.remove(at), slices.is_empty()))
    };
    let mut has_ended = false;
    while let Some((Slice { task, cpu, began_ns, .. }, was_last)) = take_next() {
        has_ended = true;
        if was_last {
            CPUS.busy_ns.update(|total| total + clock::now() - CPUS.busy_since_ns.get());
        }
        add_cpu_time(&task, clock::now() - began_ns);
        CPUS.held_ns.update(|total| total + clock::now() - began_ns);
        task.slice_ended_ns.set(clock::now());
        if task.state.get() == State::Running {
            requeue(task, 0);
        } else {
            CPUS.queue.borrow_mut().leave(&task, cpu, clock::now(), was_last);
        }
    }
    note_next_end();
    has_ended
}

#[inline]
fn requeue(task: Rc<Task>, extra_ns: u64) {
    task.state.set(State::Runnable);
    CPUS.queue.borrow_mut().requeue(task, clock::now(), extra_ns);
}

pub fn end_slices() {
    end_slices_if(|_| true);
}

/// Ends the slices that have run out. Returns whether there were any.
#[inline]
pub fn end_expired_slices() -> bool {
    let now_ns = clock::now();
    now_ns >= clock::slice_end_ns() && {
        if CPUS.slices.borrow().iter().any(|slice| now_ns >= slice.end_ns.max(slice.began_ns + SLICE_NS)) {
            charge::note_whole_slice();
        }
        end_slices_if(|slice| now_ns >= slice.end_ns)
    }
}

/// Gives out the CPUs that are free, and picks a runner, unless there is one.
#[inline]
pub fn demand() -> Demand {
    if CPUS.runs_until_ns.get().is_some() {
        let runner = &CPUS.slices.borrow()[0].task;
        match (runner.is_held(), runner.owed_ns()) {
            (false, 0) => return Demand::Run,
            (false, owed_ns @ ..LONG_CHARGE_NS) => return Demand::Pay(owed_ns),
            _ => {}
        }
    }
    if !CPUS.slices.borrow().is_empty() {
        end_slices_if(|slice| slice.task.is_held());
    } else if CPUS.queue.borrow().is_empty() {
        return Demand::None;
    }
    fill_cpus();
    let demand = pick_runner();
    note_next_end();
    demand
}

#[inline]
fn fill_cpus() {
    let (mut queue, mut slices, now_ns) = (CPUS.queue.borrow_mut(), CPUS.slices.borrow_mut(), clock::now());
    while let free @ CpuSet(1..) = free_cpus(&slices)
        && let Some((task, choice)) = queue.pop(free, now_ns, slices.iter().map(|slice| &*slice.task))
    {
        if task.is_held() {
            task.state.set(State::Held);
            queue.withdraw(&task, now_ns);
            continue;
        }
        if slices.is_empty() {
            CPUS.busy_since_ns.set(now_ns);
        }
        task.state.set(State::Running);
        CPUS.blames_timer.set(false);
        let is_wanted = queue.urgent_count() >= free.len() as usize;
        let slice_ns =
            if is_wanted { SHORT_SLICE_NS } else { SLICE_NS + dice::below(Draw::Slice, LONGEST_SLICE_NS - SLICE_NS) };
        let nth = if choice.0.is_power_of_two() { 0 } else { dice::below(Draw::Cpu, choice.len().into()) };
        let cpu = choice.iter().nth(nth as usize).expect("the thread fits");
        slices.push(Slice { task, cpu, began_ns: now_ns, end_ns: now_ns + slice_ns });
    }
}

#[inline]
fn pick_runner() -> Demand {
    let mut slices = CPUS.slices.borrow_mut();
    let owed_ns = |slice: &Slice| slice.task.owed_ns();
    let ready = match slices.iter().filter(|slice| owed_ns(slice) == 0).count() {
        0 => return slices.iter().map(owed_ns).min().map_or(Demand::None, Demand::Pay),
        1 => 0,
        count => dice::below(Draw::Runner, count as u64) as usize,
    };
    let at = (0..slices.len()).filter(|at| owed_ns(&slices[*at]) == 0).nth(ready).expect("it was counted");
    slices.swap(0, at);
    // A signal can make another ready before it has paid, so the run is short in any case.
    let run_ns = slices[1..].iter().map(owed_ns).min().map(|ns| ns.clamp(RUN_ON_NS, SHORT_SLICE_NS));
    CPUS.runs_until_ns.set(Some(run_ns.map_or(NEVER, |run_ns| clock::now() + run_ns)));
    Demand::Run
}

/// If no thread's code can go on before `limit_ns`, the soonest that one can, and until when some CPU is sure to be paying.
/// Call it after [`Demand::Pay`].
pub fn paid_by_ns(limit_ns: u64) -> Option<(u64, u64)> {
    let (slices, queue, now_ns) = (CPUS.slices.borrow(), CPUS.queue.borrow(), clock::now());
    let (mut least_ns, mut most_ns, mut sum_ns) = (NEVER, 0, 0);
    let mut owes_enough = |task: &Rc<Task>| {
        task.is_held() || {
            let owed_ns = task.owed_ns();
            (least_ns, most_ns, sum_ns) = (owed_ns.min(least_ns), owed_ns.max(most_ns), sum_ns + owed_ns);
            now_ns + owed_ns >= limit_ns
        }
    };
    if !slices.iter().all(|slice| owes_enough(&slice.task)) || !queue.all(owes_enough) {
        return None;
    }
    Some((now_ns.saturating_add(least_ns), now_ns + most_ns.max(sum_ns / u64::from(all_cpus().len()))))
}

/// Moves the clock while those that have CPUs pay: to the end of a slice, or to `until_ns`.
/// That must not be past what [`Demand::Pay`] asked for.
pub fn pay(until_ns: u64) {
    let paid_ns = until_ns.min(clock::slice_end_ns()).saturating_sub(clock::now());
    CPUS.slices.borrow().iter().for_each(|slice| slice.task.note_paid(paid_ns));
    clock::advance_to(clock::now() + paid_ns);
}

/// Runs the runner's code until it needs the scheduler. Call it after [`Demand::Run`].
#[inline]
pub fn run() {
    let task = CPUS.slices.borrow()[0].task.clone();
    CPUS.paid_until_ns.set(clock::now());
    burst::settle_for(&task);
    resume(&task);
    pay_beside_runner();
    if task.state.get() == State::Running {
        lockstep_platform::Space::note_due(clock::now() + task.owed_ns() + 1);
    } else {
        end_slices_if(|slice| Rc::ptr_eq(&slice.task, &task));
    }
}

#[inline]
fn pay_beside_runner() {
    let paid_ns = clock::now() - CPUS.paid_until_ns.replace(clock::now());
    CPUS.slices.borrow().iter().skip(1).for_each(|other| other.task.note_paid(paid_ns));
}

/// Brings the others' charges up to date, and has the runner make way for any that is ready.
pub(super) fn end_run() {
    pay_beside_runner();
    stop_runner_by(clock::now());
}

/// How soon a thread beside the runner might run, as far as is known.
pub(super) fn rival_due_ns() -> u64 {
    let (slices, now_ns) = (CPUS.slices.borrow(), clock::now());
    let queued_ns = match CPUS.queue.borrow().is_empty() {
        true => NEVER,
        false if free_cpus(&slices).is_empty() => slices.iter().map(|slice| slice.end_ns).min().unwrap_or(now_ns),
        false => now_ns,
    };
    let paid_ns = slices[1..].iter().map(|other| CPUS.paid_until_ns.get() + other.task.owed_ns());
    paid_ns.fold(clock::next_event_ns().min(queued_ns), u64::min).saturating_sub(now_ns)
}

/// The thread whose code will probably run next, unless a packet comes first.
#[inline]
pub fn likely_next() -> Option<Rc<Task>> {
    let slices = CPUS.slices.borrow();
    let first = slices.iter().map(|slice| &slice.task).min_by_key(|task| task.owed_ns());
    first.filter(|task| clock::now() + task.owed_ns() < timer::earliest()).cloned().or_else(timer::first_sleeper)
}

/// How often any task's code has gone on.
pub(super) fn resumes() -> u64 {
    CPUS.resumes.get()
}

#[inline]
pub(super) fn resume(task: &Rc<Task>) {
    CPUS.resumes.update(|count| count + 1);
    if let Some(last) = CPUS.last.replace(Rc::downgrade(task)).upgrade()
        && !last.shares_space_with(task)
    {
        cgroup::memory::note_switch(&last);
    }
    CPUS.current.replace(Some(task.clone()));
    task.enter_space();
    task.warm_space();
    charge::note_resumed(task);
    clock::note_rescheduled();
    let finished = task.fiber.borrow_mut().resume();
    charge::note_suspended();
    CPUS.current.take();
    if finished {
        task.state.set(State::Finished);
        task.set_space(None);
    }
}

/// Runs a task with the clock standing still, and queues it again if it has not blocked or ended.
fn run_timelessly(task: Rc<Task>) {
    clock::set_slice_end(0);
    task.state.set(State::Running);
    resume(&task);
    note_next_end();
    match (task.kind, task.state.get()) {
        (TaskKind::Service, State::Running) => {
            task.state.set(State::Runnable);
            CPUS.services.borrow_mut().push_back(task);
        }
        (TaskKind::Service, _) => {}
        // One that has yet to finish must not keep the others from it.
        (TaskKind::Thread, State::Running) => requeue(task, LONGEST_SLICE_NS),
        (TaskKind::Thread, _) => CPUS.queue.borrow_mut().withdraw(&task, clock::now()),
    }
}

fn next_service() -> Option<Rc<Task>> {
    CPUS.services.borrow_mut().pop_front()
}

#[inline]
pub fn run_services() {
    if !CPUS.services.borrow().is_empty() {
        burst::settle();
        charge::off_the_clock(|| core::iter::from_fn(next_service).for_each(run_timelessly));
    }
}

/// Lets tasks that have been killed unwind. They run none of their program, so that takes no time.
pub fn run_killed() {
    end_slices();
    let next_thread =
        || CPUS.queue.borrow_mut().pop(all_cpus(), clock::now(), core::iter::empty()).map(|(task, _)| task);
    core::iter::from_fn(|| next_service().or_else(next_thread)).for_each(run_timelessly);
}
