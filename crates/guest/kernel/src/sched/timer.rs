//! Every timer in the guest. The earliest one bounds a warp.

use super::{NEVER, clock};
use crate::prelude::*;

type Callback = Rc<dyn Fn()>;

/// Armed timers by deadline, and then by the order in which they were made.
static ARMED: Global<RefCell<BTreeMap<(u64, u64), Callback>>> = Global::new(RefCell::new(BTreeMap::new()));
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
        static LAST_ID: Global<Cell<u64>> = Global::new(Cell::new(0));
        LAST_ID.set(LAST_ID.get() + 1);
        Self { id: LAST_ID.get(), deadline_ns: Cell::new(NEVER), callback: Rc::new(callback) }
    }

    /// Fires once the clock reads `deadline_ns`, in place of any earlier setting. [`NEVER`] cancels.
    pub fn set(&self, deadline_ns: u64) {
        let old_ns = self.deadline_ns.replace(deadline_ns);
        if old_ns == NEVER && deadline_ns == NEVER {
            return;
        }
        let mut armed = ARMED.borrow_mut();
        if old_ns != NEVER {
            armed.remove(&(old_ns, self.id));
        }
        if deadline_ns != NEVER {
            armed.insert((deadline_ns, self.id), self.callback.clone());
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

fn note_earliest(armed: &BTreeMap<(u64, u64), Callback>) {
    EARLIEST.set(armed.first_key_value().map_or(NEVER, |((deadline_ns, _), _)| *deadline_ns));
    clock::update_attention();
}

/// The earliest deadline, or [`NEVER`].
#[inline]
pub fn earliest() -> u64 {
    EARLIEST.get()
}

/// When an idle member wakes for its timers. With slack it sleeps on to the last one that is within the slack of the
/// first. A long wait also ends on a multiple of the slack, where one warp serves other members too.
#[inline]
pub fn wake_ns(slack_ns: u64) -> u64 {
    let first_ns = earliest();
    if slack_ns == 0 || first_ns == NEVER {
        return first_ns;
    }
    let bound = (first_ns.saturating_add(slack_ns).min(NEVER - 1), u64::MAX);
    let last_ns = ARMED.borrow().range(..=bound).next_back().map_or(first_ns, |((deadline_ns, _), _)| *deadline_ns);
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
        let due = ARMED.borrow_mut().pop_first();
        note_earliest(&ARMED.borrow());
        if let Some((_, callback)) = due {
            IS_FIRING.set(true);
            callback();
            IS_FIRING.set(false);
        }
    }
}
