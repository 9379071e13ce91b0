//! Who has the member's CPU: round robin with a fixed slice, and those that a timer or a packet woke go first.
//! Control groups share it by their weights.
//!
//! A task keeps the CPU across the end of a turn, so nothing here shows where one ended.

use super::{
    NEVER, Task, TaskKind,
    account::{self, Account},
    burst, charge, clock,
    task::{State, TIMER_SLACK_NS},
};
use crate::{cgroup, mm::counter::COUNT, prelude::*};

pub const SLICE_NS: u64 = 1_000_000;
/// How long a task may keep the CPU from one that a timer or a packet woke.
const SHORT_SLICE_NS: u64 = TIMER_SLACK_NS;

type Queue = RefCell<VecDeque<Rc<Task>>>;

struct Cpu {
    services: Queue,
    urgent: Queue,
    waiting: Queue,
    /// The thread whose slice this is.
    holder: RefCell<Option<Rc<Task>>>,
    slice_began_ns: Cell<u64>,
    /// The task whose code is running.
    current: RefCell<Option<Rc<Task>>>,
    /// That of the task that ran last.
    account: RefCell<Option<Rc<Account>>>,
    /// A timer has ended an idle spell, and has woken nobody yet.
    blames_timer: Cell<bool>,
    busy_ns: Cell<u64>,
    used_ns: Cell<u64>,
}

static CPU: Global<Cpu> = Global::new(Cpu {
    services: RefCell::new(VecDeque::new()),
    urgent: RefCell::new(VecDeque::new()),
    waiting: RefCell::new(VecDeque::new()),
    holder: RefCell::new(None),
    slice_began_ns: Cell::new(0),
    current: RefCell::new(None),
    account: RefCell::new(None),
    blames_timer: Cell::new(false),
    busy_ns: Cell::new(0),
    used_ns: Cell::new(0),
});

/// What the threads want of the CPU.
pub enum Demand {
    None,
    /// The holder's code can go on.
    Run,
    /// The holder must first have the CPU for this long.
    Pay(u64),
}

/// The running task. Timer callbacks and the agent's messages run outside any.
#[inline]
pub fn try_current() -> Option<Rc<Task>> {
    CPU.current.borrow().clone()
}

#[inline]
pub fn current() -> Rc<Task> {
    try_current().expect("a task is running")
}

pub(super) fn is_current(task: &Task) -> bool {
    CPU.current.borrow().as_deref().is_some_and(|current| core::ptr::eq(current, task))
}

pub(super) fn present_slice_ns(task: &Task) -> u64 {
    let holds = CPU.holder.borrow().as_deref().is_some_and(|holder| core::ptr::eq(holder, task));
    if holds { clock::now() - CPU.slice_began_ns.get() } else { 0 }
}

/// The time for which threads have had the CPU, since the launch.
pub fn busy_ns() -> u64 {
    CPU.busy_ns.get() + CPU.holder.borrow().as_deref().map_or(0, present_slice_ns)
}

/// The host's CPU time that the member has used, since the launch.
pub fn used_ns() -> u64 {
    CPU.used_ns.get()
}

pub(super) fn add_to_account(used_ns: u64) {
    CPU.used_ns.update(|total| total + used_ns);
    account::note_used(used_ns);
}

pub(super) fn note_ticked() {
    CPU.account.borrow().iter().for_each(|account| account.note_ticked());
}

pub(super) fn enqueue_woken(task: Rc<Task>) {
    task.state.set(State::Runnable);
    let queue = if task.kind == TaskKind::Service {
        clock::request_reschedule();
        &CPU.services
    } else if CPU.current.borrow().is_some() {
        &CPU.waiting
    } else {
        if CPU.blames_timer.take() {
            task.account.borrow().wakeups.update(|count| count + 1);
        }
        if CPU.holder.borrow().is_some() {
            clock::set_slice_end(clock::slice_end_ns().min(CPU.slice_began_ns.get() + SHORT_SLICE_NS));
        }
        &CPU.urgent
    };
    queue.borrow_mut().push_back(task);
}

/// An idle spell has ended.
pub fn note_woken(by_timer: bool) {
    CPU.blames_timer.set(by_timer);
    charge::note_idle();
}

/// Ends the present slice, if there is one.
pub fn end_slice() {
    let Some(task) = CPU.holder.take() else { return };
    let ran_ns = clock::now() - CPU.slice_began_ns.get();
    task.cpu_ns.update(|total| total + ran_ns);
    CPU.busy_ns.update(|total| total + ran_ns);
    clock::set_slice_end(NEVER);
    if cgroup::is_divided() {
        let is_contested = !(CPU.waiting.borrow().is_empty() && CPU.urgent.borrow().is_empty());
        cgroup::cpu::charge(&task, ran_ns, is_contested);
    }
    if task.state.get() == State::Running {
        task.state.set(State::Runnable);
        CPU.waiting.borrow_mut().push_back(task);
    }
}

/// Ends a slice that has run out. Returns whether it did.
#[inline]
pub fn end_expired_slice() -> bool {
    let expired = clock::now() >= clock::slice_end_ns();
    if expired {
        if clock::now() - CPU.slice_began_ns.get() >= SLICE_NS {
            charge::note_whole_slice();
        }
        end_slice();
    }
    expired
}

#[inline]
fn next_waiting() -> Option<Rc<Task>> {
    let mut waiting = CPU.waiting.borrow_mut();
    if waiting.len() > 1 && cgroup::is_divided() {
        let at = cgroup::cpu::most_deserving(&waiting);
        return waiting.remove(at);
    }
    waiting.pop_front()
}

/// Gives the CPU to the next thread if it is free.
#[inline]
pub fn demand() -> Demand {
    loop {
        let holder = CPU.holder.borrow().as_ref().map(|task| (task.is_held(), task.owed_ns()));
        match holder {
            Some((false, 0)) => return Demand::Run,
            Some((false, owed_ns)) => return Demand::Pay(owed_ns),
            Some((true, _)) => end_slice(),
            None => {}
        }
        let urgent = CPU.urgent.borrow_mut().pop_front();
        let Some(task) = urgent.or_else(next_waiting) else { return Demand::None };
        if task.is_held() {
            task.state.set(State::Held);
            continue;
        }
        task.state.set(State::Running);
        CPU.holder.replace(Some(task));
        CPU.blames_timer.set(false);
        CPU.slice_began_ns.set(clock::now());
        clock::set_slice_end(clock::now() + if CPU.urgent.borrow().is_empty() { SLICE_NS } else { SHORT_SLICE_NS });
    }
}

/// The soonest that any thread's code can go on, and the time by which all have paid. Call it after [`Demand::Pay`].
pub fn paid_by_ns() -> (u64, u64) {
    let (holder, urgent, waiting) = (CPU.holder.borrow(), CPU.urgent.borrow(), CPU.waiting.borrow());
    let owed_ns = holder.iter().chain(&*urgent).chain(&*waiting).filter(|task| !task.is_held()).map(|it| it.owed_ns());
    let (least_ns, sum_ns) = owed_ns.fold((NEVER, 0), |(least, sum), owed_ns| (owed_ns.min(least), sum + owed_ns));
    (clock::now().saturating_add(least_ns), clock::now() + sum_ns)
}

/// Moves the clock while the holder pays: to the end of its debt or of its slice, or to `until_ns`.
pub fn pay(until_ns: u64) {
    let holder = CPU.holder.borrow();
    let task = holder.as_ref().expect("a thread has the CPU");
    let paid_ns = until_ns.min(clock::slice_end_ns()).saturating_sub(clock::now()).min(task.owed_ns());
    charge::note_charged(paid_ns.saturating_sub(task.cost_ns.get()));
    task.note_paid(paid_ns);
    clock::advance_to(clock::now() + paid_ns);
}

/// Runs the holder's code until it needs the scheduler. Call it after [`Demand::Run`].
#[inline]
pub fn run() {
    let task = CPU.holder.borrow().clone().expect("a thread has the CPU");
    burst::finish_those_seen_by(&task);
    resume(&task);
    if task.state.get() != State::Running {
        end_slice();
    }
}

#[inline]
pub(super) fn resume(task: &Rc<Task>) {
    CPU.current.replace(Some(task.clone()));
    CPU.account.replace(Some(task.account.borrow().clone()));
    task.enter_space();
    clock::note_rescheduled();
    COUNT.set(task.loop_count.get());
    let finished = task.fiber.borrow_mut().resume();
    task.loop_count.set(COUNT.get());
    CPU.current.take();
    if finished {
        task.state.set(State::Finished);
        task.set_space(None);
    }
}

/// Runs a task from this queue with the clock standing still. Returns false if there was none.
fn run_timelessly(queue: &Queue) -> bool {
    let Some(task) = queue.borrow_mut().pop_front() else { return false };
    let slice_end_ns = clock::slice_end_ns();
    clock::set_slice_end(0);
    task.state.set(State::Running);
    resume(&task);
    clock::set_slice_end(slice_end_ns);
    if task.state.get() == State::Running {
        task.state.set(State::Runnable);
        queue.borrow_mut().push_back(task);
    }
    true
}

#[inline]
pub fn run_services() {
    while run_timelessly(&CPU.services) {}
}

/// Lets tasks that have been killed unwind. They run none of their program, so that takes no time.
pub fn run_killed() {
    end_slice();
    while [&CPU.services, &CPU.urgent, &CPU.waiting].into_iter().any(run_timelessly) {}
}
