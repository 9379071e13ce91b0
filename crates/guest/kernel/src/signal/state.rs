//! Dispositions, masks and queues.

use super::{Info, LAST_SIGNAL, SignalSet, frame::AltStack, timers::Timers};
use crate::prelude::*;
use linux_raw_sys::general::{SA_NOCLDSTOP, SA_NOCLDWAIT, SIGCHLD};
use lockstep_platform::Fault;

const DEFAULT: u64 = 0;
const IGNORE: u64 = 1;

/// The kernel's `sigaction`.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct Action {
    pub handler: u64,
    pub flags: u64,
    pub restorer: u64,
    pub mask: SignalSet,
}

impl Action {
    pub fn has(&self, flag: u32) -> bool {
        self.flags & u64::from(flag) != 0
    }
}

/// What taking a signal does.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Effect {
    Nothing,
    Handle,
    Stop,
    Kill,
}

#[derive(Clone)]
struct Actions([Cell<Action>; LAST_SIGNAL as usize]);

impl Default for Actions {
    fn default() -> Self {
        Self(core::array::from_fn(|_| Cell::default()))
    }
}

/// Signals that have been sent and not taken, oldest first.
#[derive(Default)]
pub(super) struct Pending {
    set: Cell<SignalSet>,
    pub queue: RefCell<Vec<Info>>,
}

impl Pending {
    pub fn set(&self) -> SignalSet {
        self.set.get()
    }

    pub fn push(&self, info: Info) {
        self.set.update(|set| set | SignalSet::one(info.signal));
        self.queue.borrow_mut().push(info);
    }

    pub fn take(&self, wanted: SignalSet) -> Option<Info> {
        let signal = (self.set() & wanted).first()?;
        let mut queue = self.queue.borrow_mut();
        let oldest = queue.iter().position(|info| info.signal == signal)?;
        let info = queue.remove(oldest);
        if queue.iter().all(|info| info.signal != signal) {
            self.set.update(|set| set & !SignalSet::one(signal));
        }
        Some(info)
    }

    pub fn discard(&self, unwanted: impl Fn(&Info) -> bool) {
        self.set.take();
        self.queue.take().into_iter().filter(|info| !unwanted(info)).for_each(|info| self.push(info));
    }
}

#[derive(Default)]
pub struct ProcessSignals {
    actions: RefCell<Rc<Actions>>,
    pub(super) pending: Pending,
    /// Announces each signal for it or for one of its threads.
    pub(super) arrivals: crate::sched::WaitQueue,
    pub(super) timers: Timers,
    /// For some signals, the thread that is to take the next if it can.
    pub(super) first_takers: RefCell<BTreeMap<u32, Weak<Thread>>>,
    /// It is the first of a PID namespace, and so takes only the signals that it has handlers for.
    pub is_protected: Cell<bool>,
}

impl ProcessSignals {
    /// As on Linux, a child's signal goes to the thread that made the child, which has the status first if it is in `wait`.
    /// And a CPU timer's goes to a thread that computes.
    pub fn offer_first_to(&self, thread: Weak<Thread>, signal: u32) {
        self.first_takers.borrow_mut().insert(signal, thread);
    }

    pub(super) fn action(&self, signal: u32) -> Action {
        self.actions.borrow().0[signal as usize - 1].get()
    }

    pub(super) fn set_action(&self, signal: u32, action: Action) {
        self.actions.borrow().0[signal as usize - 1].set(action);
    }

    pub(super) fn effect(&self, signal: u32) -> Effect {
        match self.action(signal).handler {
            IGNORE => Effect::Nothing,
            DEFAULT if SignalSet::IGNORED_BY_DEFAULT.has(signal) => Effect::Nothing,
            DEFAULT if self.is_protected.get() && !SignalSet::UNBLOCKABLE.has(signal) => Effect::Nothing,
            DEFAULT if SignalSet::STOPPING.has(signal) => Effect::Stop,
            DEFAULT => Effect::Kill,
            _ => Effect::Handle,
        }
    }

    fn with_handler(&self, test: impl Fn(u64) -> bool) -> SignalSet {
        let matching = (1..=LAST_SIGNAL).filter(|&signal| test(self.action(signal).handler));
        matching.fold(SignalSet::EMPTY, |set, signal| set | SignalSet::one(signal))
    }

    /// Equal for processes that share their handlers.
    pub fn handlers_identity(&self) -> usize {
        Rc::as_ptr(&self.actions.borrow()).addr()
    }

    pub fn ignored(&self) -> SignalSet {
        self.with_handler(|handler| handler == IGNORE)
    }

    pub fn caught(&self) -> SignalSet {
        self.with_handler(|handler| handler > IGNORE)
    }

    pub fn pending(&self) -> SignalSet {
        self.pending.set()
    }

    pub fn for_child(&self, shares_actions: bool) -> Self {
        let actions = self.actions.borrow().clone();
        Self {
            actions: RefCell::new(if shares_actions { actions } else { Rc::new((*actions).clone()) }),
            ..Self::default()
        }
    }

    /// Only ignored signals stay as they are.
    pub fn reset_handlers(&self) {
        for action in &Rc::make_mut(&mut self.actions.borrow_mut()).0 {
            action.update(|old| Action { handler: (old.handler == IGNORE).into(), ..Action::default() });
        }
    }

    pub fn reset_for_exec(&self) {
        self.reset_handlers();
        self.timers.posix.take();
        self.pending.discard(|info| info.timer().is_some());
    }

    pub fn stop_timers(&self) {
        self.timers.posix.take();
        self.timers.intervals.take();
        self.timers.cpu_limits.take();
    }

    /// Whether to send this signal for a child that ended, or that stopped or continued.
    pub fn hears_of_child(&self, signal: u32, ended: bool) -> bool {
        let action = self.action(SIGCHLD);
        signal != SIGCHLD || (action.handler != IGNORE && (ended || !action.has(SA_NOCLDSTOP)))
    }

    pub fn leaves_no_zombies(&self) -> bool {
        self.action(SIGCHLD).handler == IGNORE || self.action(SIGCHLD).has(SA_NOCLDWAIT)
    }
}

#[derive(Default)]
pub struct ThreadSignals {
    pub(super) blocked: Cell<SignalSet>,
    /// What `sigtimedwait` is waiting for. These interrupt the thread though they are blocked.
    pub(super) awaited: Cell<SignalSet>,
    /// The mask to go back to, after a call that waited under another.
    pub(super) saved_mask: Cell<Option<SignalSet>>,
    pub(super) pending: Pending,
    pub(super) alt_stack: Cell<AltStack>,
    pub(super) last_fault: Cell<Option<Fault>>,
}

impl ThreadSignals {
    pub fn blocked(&self) -> SignalSet {
        self.blocked.get()
    }

    pub fn pending(&self) -> SignalSet {
        self.pending.set()
    }

    pub fn last_fault(&self) -> Option<Fault> {
        self.last_fault.get()
    }

    pub fn inherit(&self, parent: &Self, keeps_alt_stack: bool) {
        self.blocked.set(parent.blocked());
        if keeps_alt_stack {
            self.alt_stack.set(parent.alt_stack.get());
        }
    }

    pub fn reset_for_exec(&self) {
        self.alt_stack.take();
        self.pending.discard(|info| info.timer().is_some());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use linux_raw_sys::general::{SIGRTMIN, SIGSEGV, SIGUSR1};

    #[test]
    fn faults_come_first_then_low_numbers_and_each_number_in_order() {
        let pending = Pending::default();
        for (value, signal) in (0..).zip([SIGRTMIN, SIGUSR1, SIGRTMIN, SIGSEGV]) {
            pending.push(Info::of_timer(signal, 0, value));
        }
        let taken = core::iter::from_fn(|| pending.take(!SignalSet::EMPTY)).map(|info| info.value);
        assert_eq!(taken.collect::<Vec<_>>(), [3, 1, 0, 2]);
        assert!(pending.set().is_empty());
    }
}
