//! Green threads, and the ways in which one gives up the CPU.

use super::{CpuSet, Timer, account, account::Account, charge, charge::Tab, clock, cpu, surcharge};
use crate::{
    cgroup::{self, Cgroup},
    mm::AddressSpace,
    prelude::*,
};
use core::any::Any;
use lockstep_platform::fiber::{self, Fiber};
use lockstep_policy::{
    ClusterNs,
    shares::{self, Claim, Rivals},
};

/// How long Linux lets a thread oversleep by default, and on an idle machine it does.
pub const TIMER_SLACK_NS: u64 = 50_000;
/// Only waits shorter than this get that slack. It sets the pace of a loop that polls, such as
/// Go's 20 µs one, which would otherwise go round three times as often as on Linux.
const SHORT_WAIT_NS: u64 = 1_000_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TaskKind {
    /// Kernel work for the agent. It runs first, takes no time, and runs even while the cluster stands still.
    Service,
    /// A program's thread.
    Thread,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    Runnable,
    /// It has the CPU, though its code may not be running.
    Running,
    Blocked,
    /// Runnable, but for [`Task::set_held`].
    Held,
    Finished,
}

/// What has woken a thread, if that was no other thread.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Waker {
    Timer,
    Message,
}

/// Why [`block`] returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Woken {
    /// By [`Task::wake`], perhaps for no reason that matters to the caller.
    Notified,
    TimedOut,
    /// The task is marked as interrupted.
    Interrupted,
}

pub struct Task {
    pub(super) kind: TaskKind,
    pub(super) fiber: RefCell<Fiber>,
    pub(super) state: Cell<State>,
    interrupted: Cell<bool>,
    held: Cell<bool>,
    timeout: Timer,
    space: RefCell<Option<Rc<AddressSpace>>>,
    owner: RefCell<Option<Weak<dyn Any>>>,
    pub(super) account: RefCell<Rc<Account>>,
    /// Shared by the tasks of its address space.
    pub(super) tab: RefCell<Option<Rc<Tab>>>,
    /// Its debt, while a thread that had no part in that has taken its CPU.
    pub(super) set_aside: Cell<ClusterNs>,
    /// Its first step after a timer or a signal.
    pub(super) timer_step: Cell<Option<u64>>,
    /// Until its code goes on.
    pub(super) woken_by: Cell<Option<Waker>>,
    pub(super) claim: Claim<Self>,
    pub(super) cpu_ns: Cell<u64>,
    pub slice_ended_ns: Cell<u64>,
    /// What is left of a fixed cost, which it pays whatever happens.
    pub(super) cost_ns: Cell<u64>,
    /// What is left of its charge for computing, which a signal interrupts.
    pub charge_ns: Cell<u64>,
    pub(super) habits: super::burst::Habits,
    pub timer_slack_ns: Cell<u64>,
    /// The CPUs that it has asked for.
    pub affinity: Cell<CpuSet>,
    /// Whose share of the CPU it uses, unless that is the root.
    pub cgroup: RefCell<Option<Rc<Cgroup>>>,
}

/// Makes a runnable task, which first runs after the caller gives way.
/// A task ends only by returning, so one that is to be killed must be interrupted and unwind itself.
pub fn spawn(kind: TaskKind, body: impl FnOnce() + 'static) -> Rc<Task> {
    let task = Rc::new_cyclic(|task: &Weak<Task>| {
        let task = task.clone();
        Task {
            kind,
            fiber: RefCell::new(Fiber::new(body)),
            state: Cell::new(State::Blocked),
            interrupted: Cell::new(false),
            held: Cell::new(false),
            timeout: Timer::waking(task),
            space: RefCell::new(None),
            owner: RefCell::new(None),
            account: RefCell::new(account::named("kernel", "kernel")),
            tab: RefCell::new(None),
            set_aside: Cell::default(),
            timer_step: Cell::new(None),
            woken_by: Cell::new(None),
            claim: cpu::new_claim(),
            cpu_ns: Cell::new(0),
            slice_ended_ns: Cell::new(0),
            cost_ns: Cell::new(0),
            charge_ns: Cell::new(0),
            habits: Default::default(),
            cgroup: cpu::try_current()
                .filter(|_| kind == TaskKind::Thread)
                .map(|it| it.cgroup.clone())
                .unwrap_or_default(),
            affinity: Cell::new(cpu::try_current().map_or(CpuSet(u64::MAX), |parent| parent.affinity.get())),
            timer_slack_ns: Cell::new(cpu::try_current().map_or(TIMER_SLACK_NS, |parent| parent.timer_slack_ns.get())),
        }
    });
    cpu::enqueue_woken(task.clone(), true);
    task
}

impl Task {
    /// Makes a blocked task runnable.
    pub fn wake(self: &Rc<Self>) {
        if self.is_blocked() {
            cpu::enqueue_woken(self.clone(), false);
        }
    }

    /// While this is set, [`block`] returns at once. Set it while a signal waits to be delivered.
    pub fn set_interrupted(self: &Rc<Self>, interrupted: bool) {
        self.interrupted.set(interrupted);
        if interrupted {
            self.wake();
        }
    }

    #[inline]
    pub fn is_interrupted(&self) -> bool {
        self.interrupted.get()
    }

    /// While this is set the task does not run, and does not keep the guest busy. It is how a process stops.
    pub fn set_held(self: &Rc<Self>, held: bool) {
        self.held.set(held);
        if held {
            // It may be the one running.
            clock::request_reschedule();
        } else if self.state.get() == State::Held {
            cpu::enqueue_woken(self.clone(), false);
        }
    }

    pub fn is_held(&self) -> bool {
        self.held.get()
    }

    pub fn is_blocked(&self) -> bool {
        self.state.get() == State::Blocked
    }

    fn slack_ns(&self) -> u64 {
        self.timer_slack_ns.get().min(TIMER_SLACK_NS)
    }

    pub(super) fn wants_cpu(&self) -> bool {
        matches!(self.state.get(), State::Runnable | State::Running | State::Held)
    }

    /// The time for which it must have the CPU before its code goes on.
    #[inline]
    pub(super) fn owed_ns(&self) -> u64 {
        self.cost_ns.get() + if self.is_interrupted() { 0 } else { self.charge_ns.get() }
    }

    pub(super) fn note_paid(&self, paid_ns: u64) {
        let cost_ns = self.cost_ns.replace(self.cost_ns.get().saturating_sub(paid_ns));
        self.charge_ns.update(|charge_ns| charge_ns.saturating_sub(paid_ns.saturating_sub(cost_ns)));
    }

    /// The CPUs that it may have. Its control group has the last word.
    #[inline]
    pub fn allowed_cpus(&self) -> CpuSet {
        let all = cpu::all_cpus();
        if all == CpuSet::first(1) {
            return all;
        }
        self.affinity.get().within(self.cgroup.borrow().as_ref().map_or(all, |group| group.effective_cpus()))
    }

    /// Weighs its share of a CPU that others want too.
    pub fn set_nice(&self, nice: i32) {
        cpu::set_nice(self, nice);
    }

    /// The memory that the task sees.
    pub fn space(&self) -> Option<Rc<AddressSpace>> {
        self.space.borrow().clone()
    }

    #[inline]
    pub(super) fn shares_space_with(&self, other: &Self) -> bool {
        self.space.borrow().as_ref().map(Rc::as_ptr) == other.space.borrow().as_ref().map(Rc::as_ptr)
    }

    /// Moves the task to another address space, at once if it is the one running.
    pub fn set_space(self: &Rc<Self>, space: Option<Rc<AddressSpace>>) {
        if let Some(left_by_all) = self.space.borrow().as_ref().filter(|old| Rc::strong_count(old) == 1) {
            left_by_all.search_open_code(&(0..usize::MAX));
        }
        let is_in = |task: &Rc<Self>, space| task.space().is_some_and(|its| Rc::ptr_eq(&its, space));
        let tab = space.as_ref().map(|space| {
            let sibling = cpu::try_current().filter(|maker| is_in(maker, space));
            sibling.and_then(|sibling| sibling.tab.borrow().clone()).unwrap_or_else(charge::new_tab)
        });
        self.tab.replace(tab);
        let old = self.space.replace(space);
        if cpu::is_current(self) {
            self.enter_space();
            charge::note_resumed(self);
        }
        drop(old);
    }

    #[inline]
    pub fn enter_space(&self) {
        if let Some(space) = &*self.space.borrow() {
            space.enter();
        }
    }

    #[inline]
    pub(super) fn warm_space(&self) {
        if let Some(space) = &*self.space.borrow() {
            space.warm();
        }
    }

    /// The object that this task runs for, such as its `Thread`.
    pub fn owner<T: Any>(&self) -> Option<Rc<T>> {
        self.owner.borrow().as_ref()?.upgrade()?.downcast().ok()
    }

    pub fn set_owner<T: Any>(&self, owner: Weak<T>) {
        self.owner.replace(Some(owner));
    }

    /// The names under which `lockstep explain` lists the task's wake-ups and CPU time.
    pub fn set_names(&self, process: &str, thread: &str) {
        self.account.replace(account::named(process, thread));
    }

    /// The cluster time for which it has had a CPU, and its work that idle time has paid for.
    pub fn cpu_ns(&self) -> u64 {
        self.cpu_ns.get().wrapping_add(cpu::present_slice_ns(self))
    }

    /// The latest reading at which it had a CPU.
    pub fn had_cpu_until_ns(&self) -> u64 {
        if self.state.get() == State::Running { clock::now() } else { self.slice_ended_ns.get() }
    }

    /// Makes its CPU time count from now.
    pub fn forget_cpu_time(&self) {
        self.cpu_ns.set(cpu::present_slice_ns(self).wrapping_neg());
    }
}

impl shares::Thread for Task {
    type Group = Cgroup;

    #[inline]
    fn claim(&self) -> &Claim<Self> {
        &self.claim
    }

    #[inline]
    fn allowed_cpus(&self) -> CpuSet {
        self.allowed_cpus()
    }

    #[inline]
    fn group(&self) -> Option<Rc<Cgroup>> {
        cgroup::is_divided().then(|| cgroup::cpu::weighed_group(self)).flatten()
    }

    #[inline]
    fn has_groups(&self) -> bool {
        cgroup::is_divided()
    }
}

impl shares::Group<Task> for Cgroup {
    fn rivals(&self) -> &Rivals<Task> {
        &self.cpu.rivals
    }

    fn parent(&self) -> Option<&Self> {
        self.parent.as_deref().filter(|above| !above.is_root())
    }
}

/// Sleeps until woken, interrupted, or the clock reads `deadline_ns`, which may be [`NEVER`](super::NEVER).
pub fn block(deadline_ns: u64) -> Woken {
    let task = cpu::current();
    task.owner::<Thread>().inspect(|thread| cgroup::memory::enforce_before_blocking(thread));
    if task.is_interrupted() {
        return Woken::Interrupted;
    }
    match sleep(&task, deadline_ns) {
        Woken::Notified if task.is_interrupted() => Woken::Interrupted,
        woken => woken,
    }
}

/// As [`block`], but the caller decides what an interruption means. It may still return early.
pub fn block_uninterruptibly(deadline_ns: u64) -> Woken {
    sleep(&cpu::current(), deadline_ns)
}

fn sleep(task: &Task, deadline_ns: u64) -> Woken {
    if deadline_ns > clock::now() {
        let is_short = deadline_ns - clock::now() < SHORT_WAIT_NS;
        suspend_until(task, deadline_ns + if is_short { task.slack_ns() } else { 0 });
    }
    if deadline_ns <= clock::now() { Woken::TimedOut } else { Woken::Notified }
}

#[inline]
fn suspend_until(task: &Task, wake_ns: u64) {
    task.timeout.set(wake_ns);
    lockstep_platform::Space::note_due(wake_ns);
    task.state.set(State::Blocked);
    surcharge::add(surcharge::SWITCH_NS);
    fiber::suspend();
    task.timeout.cancel();
}

/// Sleeps for what is left of the timer slack after a deadline that has come, as Linux does. With none left, it yields.
pub fn sleep_out_slack(deadline_ns: u64) {
    let task = cpu::current();
    match deadline_ns + task.slack_ns() {
        wake_ns if wake_ns > clock::now() && !task.is_interrupted() => suspend_until(&task, wake_ns),
        _ => yield_now(),
    }
}

/// Goes to the back of the run queue.
pub fn yield_now() {
    cpu::make_way();
    fiber::suspend();
}

/// Pays a fixed cost. Other tasks may run meanwhile.
#[inline]
pub fn spend(cost_ns: u64) {
    if !clock::try_advance(cost_ns) {
        cpu::current().cost_ns.set(cost_ns);
        fiber::suspend();
    }
}

/// Lets time pass and other tasks run, in a call that may go on for long.
pub fn preempt_point() {
    spend(clock::call_ns());
}

/// Returns when the running task has paid its charge and may run its program, or has been interrupted.
#[inline]
pub fn pay_charge(task: &Task) {
    if task.charge_ns.get() > 0 || !clock::try_advance(0) {
        fiber::suspend();
    }
}
