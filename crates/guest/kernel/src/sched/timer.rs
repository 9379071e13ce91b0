//! Every timer in the guest. The earliest one bounds a warp.

use super::{NEVER, Task, clock};
use crate::prelude::*;

#[derive(Clone)]
enum Callback {
    Wake(Weak<Task>),
    Call(Rc<dyn Fn()>),
}

/// By deadline, and then by the order in which they were made. Nearly all come and go near one end, where a list touches
/// far less memory than a tree.
type Armed = VecDeque<((u64, u64), Callback)>;

/// So many are looked at in order before the rest are searched by halves.
const NEAR: usize = 6;

static ARMED: Global<RefCell<Armed>> = Global::new(RefCell::new(VecDeque::new()));
static EARLIEST: Global<Cell<u64>> = Global::new(Cell::new(NEVER));

static IS_FIRING: Global<Cell<bool>> = Global::new(Cell::new(false));

/// A one-shot timer in cluster time. Dropping it cancels it.
pub struct Timer {
    id: u64,
    deadline_ns: Cell<u64>,
    callback: Callback,
}

impl Timer {
    /// The callback runs outside any task, so it must not block or touch a program's memory.
    pub fn new(callback: impl Fn() + 'static) -> Self {
        Self::with(Callback::Call(Rc::new(callback)))
    }

    pub(super) fn waking(task: Weak<Task>) -> Self {
        Self::with(Callback::Wake(task))
    }

    fn with(callback: Callback) -> Self {
        static LAST_ID: Global<Cell<u64>> = Global::new(Cell::new(0));
        LAST_ID.set(LAST_ID.get() + 1);
        Self { id: LAST_ID.get(), deadline_ns: Cell::new(NEVER), callback }
    }

    /// Fires once the clock reads `deadline_ns`, in place of any earlier setting. [`NEVER`] cancels.
    pub fn set(&self, deadline_ns: u64) {
        let old_ns = self.deadline_ns.replace(deadline_ns);
        if old_ns == NEVER && deadline_ns == NEVER {
            return;
        }
        let mut armed = ARMED.borrow_mut();
        if old_ns != NEVER
            && let Ok(at) = search(&armed, (old_ns, self.id))
        {
            armed.remove(at);
        }
        if deadline_ns != NEVER {
            let (Ok(at) | Err(at)) = search(&armed, (deadline_ns, self.id));
            armed.insert(at, ((deadline_ns, self.id), self.callback.clone()));
        }
        note_earliest(&armed);
    }

    pub fn cancel(&self) {
        self.set(NEVER);
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        self.cancel();
    }
}

#[inline]
fn search(armed: &Armed, key: (u64, u64)) -> core::result::Result<usize, usize> {
    match armed.iter().take(NEAR).position(|(other, _)| *other >= key) {
        Some(at) if armed[at].0 == key => Ok(at),
        Some(at) => Err(at),
        None => armed.binary_search_by_key(&key, |(key, _)| *key),
    }
}

#[inline]
fn note_earliest(armed: &Armed) {
    EARLIEST.set(armed.front().map_or(NEVER, |((deadline_ns, _), _)| *deadline_ns));
    clock::update_attention();
}

/// The earliest deadline, or [`NEVER`].
#[inline]
pub fn earliest() -> u64 {
    EARLIEST.get()
}

/// The task that the earliest timer is to wake, if that is all that it does.
#[inline]
pub(super) fn first_sleeper() -> Option<Rc<Task>> {
    if let (_, Callback::Wake(task)) = ARMED.borrow().front()? { task.upgrade() } else { None }
}

/// When an idle member wakes for its timers. With slack it sleeps on to the last one that is within the slack of the
/// first. A long wait also ends on a multiple of the slack, where one warp serves other members too.
#[inline]
pub fn wake_ns(slack_ns: u64) -> u64 {
    let first_ns = earliest();
    if slack_ns == 0 || first_ns == NEVER {
        return first_ns;
    }
    let armed = ARMED.borrow();
    let within = armed.partition_point(|((deadline_ns, _), _)| deadline_ns - first_ns <= slack_ns);
    let ((last_ns, _), _) = armed[within - 1];
    let on_grid_ns = first_ns.checked_next_multiple_of(slack_ns).filter(|_| first_ns - clock::now() >= slack_ns);
    last_ns.max(on_grid_ns.unwrap_or(0))
}

/// Whether the caller is a timer's callback.
#[inline]
pub(super) fn is_firing() -> bool {
    IS_FIRING.get()
}

/// Runs the callbacks of all timers that are due at the latest reading.
#[inline]
pub fn fire_due() {
    while earliest() <= clock::now() {
        super::settle();
        let due = ARMED.borrow_mut().pop_front();
        note_earliest(&ARMED.borrow());
        if let Some((_, callback)) = due {
            IS_FIRING.set(true);
            match callback {
                Callback::Wake(task) => task.upgrade().iter().for_each(Task::wake),
                Callback::Call(call) => call(),
            }
            IS_FIRING.set(false);
        }
    }
}
