//! Green threads and the run queue: first in, first out, with a fixed time slice.

use super::{NEVER, Timer, clock, timer};
use crate::{mm::AddressSpace, prelude::*};
use core::any::Any;
use lockstep_platform::fiber::{self, Fiber};

pub const SLICE_NS: u64 = 1_000_000;
/// How long Linux lets a thread oversleep by default, and on an idle machine it does.
pub const TIMER_SLACK_NS: u64 = 50_000;
/// Only waits shorter than this get that slack. It sets the pace of a loop that polls, such as
/// Go's 20 µs one, which would otherwise go round three times as often as on Linux.
const SHORT_WAIT_NS: u64 = 1_000_000;
/// A task that keeps the CPU for this much real time at a stretch counts as computing, until it has blocked this often.
const LONG_RUN_NS: u64 = 750_000;
const COMPUTING_BLOCKS: u8 = 16;
/// Names past this many share one account.
const MAX_ACCOUNTS: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TaskKind {
    /// Kernel work for the agent. It runs first, and even while the clock stands at its limit.
    Service,
    /// A program's thread.
    Thread,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Runnable,
    Running,
    Blocked,
    /// Runnable, but for [`Task::set_held`].
    Held,
    Finished,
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

/// What the tasks of one name have cost, for `lockstep explain`.
#[derive(Default)]
pub struct Account {
    /// Idle spells that their timers ended.
    pub wakeups: Cell<u64>,
    pub busy_ns: Cell<u64>,
}

pub struct Task {
    kind: TaskKind,
    fiber: RefCell<Fiber>,
    state: Cell<State>,
    interrupted: Cell<bool>,
    held: Cell<bool>,
    timeout: Timer,
    space: RefCell<Option<Rc<AddressSpace>>>,
    owner: RefCell<Option<Weak<dyn Any>>>,
    account: RefCell<Rc<Account>>,
    cpu_ns: Cell<u64>,
    computing_blocks_left: Cell<u8>,
    pub timer_slack_ns: Cell<u64>,
}

struct Scheduler {
    /// One queue for each `TaskKind`.
    runnable: [RefCell<VecDeque<Rc<Task>>>; 2],
    current: RefCell<Option<Rc<Task>>>,
    running_since_ns: Cell<u64>,
    current_computes: Cell<bool>,
    accounts: RefCell<BTreeMap<String, Rc<Account>>>,
}

static SCHEDULER: Global<Scheduler> = Global::new(Scheduler {
    runnable: [const { RefCell::new(VecDeque::new()) }; 2],
    current: RefCell::new(None),
    running_since_ns: Cell::new(0),
    current_computes: Cell::new(false),
    accounts: RefCell::new(BTreeMap::new()),
});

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
            timeout: Timer::new(move || task.upgrade().iter().for_each(Task::time_out)),
            space: RefCell::new(None),
            owner: RefCell::new(None),
            account: RefCell::new(account_named("kernel")),
            cpu_ns: Cell::new(0),
            computing_blocks_left: Cell::new(0),
            timer_slack_ns: Cell::new(try_current().map_or(TIMER_SLACK_NS, |parent| parent.timer_slack_ns.get())),
        }
    });
    task.wake();
    task
}

fn account_named(name: &str) -> Rc<Account> {
    let mut accounts = SCHEDULER.accounts.borrow_mut();
    let name = if accounts.len() < MAX_ACCOUNTS || accounts.contains_key(name) { name } else { "others" };
    accounts.entry(name.to_owned()).or_default().clone()
}

pub fn accounts() -> core::cell::Ref<'static, BTreeMap<String, Rc<Account>>> {
    SCHEDULER.accounts.borrow()
}

impl Task {
    /// Makes a blocked task runnable.
    pub fn wake(self: &Rc<Self>) {
        if self.is_blocked() {
            self.enqueue();
        }
    }

    fn enqueue(self: &Rc<Self>) {
        self.state.set(State::Runnable);
        SCHEDULER.runnable[self.kind as usize].borrow_mut().push_back(self.clone());
    }

    fn time_out(self: &Rc<Self>) {
        if !has_runnable(TaskKind::Thread) {
            self.account.borrow().wakeups.update(|count| count + 1);
        }
        self.wake();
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
        if !held && self.state.get() == State::Held {
            self.enqueue();
        }
    }

    pub fn is_held(&self) -> bool {
        self.held.get()
    }

    pub fn is_blocked(&self) -> bool {
        self.state.get() == State::Blocked
    }

    /// The memory that the task sees.
    pub fn space(&self) -> Option<Rc<AddressSpace>> {
        self.space.borrow().clone()
    }

    /// Moves the task to another address space, at once if it is the one running.
    pub fn set_space(&self, space: Option<Rc<AddressSpace>>) {
        let old = self.space.replace(space);
        if self.state.get() == State::Running {
            self.enter_space();
        }
        drop(old);
    }

    pub fn enter_space(&self) {
        if let Some(space) = &*self.space.borrow() {
            space.enter();
        }
    }

    /// The object that this task runs for, such as its `Thread`.
    pub fn owner<T: Any>(&self) -> Option<Rc<T>> {
        self.owner.borrow().as_ref()?.upgrade()?.downcast().ok()
    }

    pub fn set_owner<T: Any>(&self, owner: Weak<T>) {
        self.owner.replace(Some(owner));
    }

    /// The name under which `lockstep explain` lists the task's wake-ups and CPU time.
    pub fn set_name(&self, name: &str) {
        self.account.replace(account_named(name));
    }

    /// The cluster time for which the task has run.
    pub fn cpu_ns(&self) -> u64 {
        let running = self.state.get() == State::Running;
        self.cpu_ns.get() + if running { clock::now() - SCHEDULER.running_since_ns.get() } else { 0 }
    }
}

/// The running task. Timer callbacks and the agent's messages run outside any.
pub fn try_current() -> Option<Rc<Task>> {
    SCHEDULER.current.borrow().clone()
}

pub fn current() -> Rc<Task> {
    try_current().expect("a task is running")
}

/// Sleeps until woken, interrupted, or the clock reads `deadline_ns`, which may be [`NEVER`].
pub fn block(deadline_ns: u64) -> Woken {
    let task = current();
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
    sleep(&current(), deadline_ns)
}

fn sleep(task: &Task, deadline_ns: u64) -> Woken {
    if deadline_ns > clock::recent() {
        let is_short = deadline_ns - clock::recent() < SHORT_WAIT_NS;
        task.timeout.set(deadline_ns + if is_short { task.timer_slack_ns.get().min(TIMER_SLACK_NS) } else { 0 });
        task.state.set(State::Blocked);
        fiber::suspend();
        task.timeout.cancel();
    }
    if deadline_ns <= clock::recent() { Woken::TimedOut } else { Woken::Notified }
}

/// Goes to the back of the run queue.
pub fn yield_now() {
    fiber::suspend();
}

/// Gives way if a timer is due, the slice is over or the turn has ended. Call it before running a program's code.
#[inline]
pub fn preempt_point() {
    if clock::must_reschedule() {
        yield_now();
    }
}

/// Whether the running task has lately computed for long, so that it may well make no call before it must give way.
#[inline]
pub fn is_computing() -> bool {
    SCHEDULER.current_computes.get()
}

pub fn has_runnable(kind: TaskKind) -> bool {
    !SCHEDULER.runnable[kind as usize].borrow().is_empty()
}

/// Runs the first task of a kind until it gives way, then reads the clock and fires what is due.
/// Returns false if none is runnable.
pub fn run_next(kind: TaskKind) -> bool {
    let Some(task) = SCHEDULER.runnable[kind as usize].borrow_mut().pop_front() else { return false };
    if task.is_held() {
        task.state.set(State::Held);
        return true;
    }
    let (started_ns, started_host_ns) = (clock::recent(), clock::recent_host_ns());
    SCHEDULER.current_computes.set(task.computing_blocks_left.get() > 0);
    SCHEDULER.running_since_ns.set(started_ns);
    SCHEDULER.current.replace(Some(task.clone()));
    task.state.set(State::Running);
    task.enter_space();
    clock::begin_slice(started_ns + SLICE_NS);
    let finished = task.fiber.borrow_mut().resume();
    SCHEDULER.current.take();
    clock::begin_slice(NEVER);

    let ran_ns = clock::now() - started_ns;
    task.cpu_ns.update(|total| total + ran_ns);
    task.account.borrow().busy_ns.update(|total| total + ran_ns);
    let ran_long = clock::recent_host_ns() - started_host_ns > LONG_RUN_NS;
    task.computing_blocks_left
        .update(|left| if ran_long { COMPUTING_BLOCKS } else { left.saturating_sub(task.is_blocked().into()) });
    // Timers first, so that the tasks they wake run ahead of one that was preempted for them.
    timer::fire_due();
    if finished {
        task.state.set(State::Finished);
        task.set_space(None);
    } else if task.state.get() == State::Running {
        task.enqueue();
    }
    true
}
