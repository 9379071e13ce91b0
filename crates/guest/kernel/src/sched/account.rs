//! What the tasks of each name have cost, for `lockstep explain`. None of it shows in a guest.

use crate::prelude::*;

/// Names past this many share one account.
const MAX_ACCOUNTS: usize = 256;

#[derive(Default)]
pub struct Account {
    /// Idle spells that a timer ended by waking them.
    pub wakeups: Cell<u64>,
    /// The host's CPU time.
    pub used_ns: Cell<u64>,
}

static ACCOUNTS: Global<RefCell<BTreeMap<String, Rc<Account>>>> = Global::new(RefCell::new(BTreeMap::new()));

/// CPU time that is in no account yet.
static UNBLAMED_NS: Global<Cell<u64>> = Global::new(Cell::new(0));

#[inline]
pub(super) fn note_used(used_ns: u64) {
    UNBLAMED_NS.update(|total| total + used_ns);
}

impl Account {
    /// A host tick has met this account's task, which gets all the CPU time since the last one. Laps would be a poor
    /// sample: they end at idle spells, so the thread that goes to sleep last would pay for the others.
    pub(super) fn note_ticked(&self) {
        self.used_ns.update(|total| total + UNBLAMED_NS.take());
    }
}

pub(super) fn named(name: &str) -> Rc<Account> {
    let mut accounts = ACCOUNTS.borrow_mut();
    let name = if accounts.len() < MAX_ACCOUNTS || accounts.contains_key(name) { name } else { "others" };
    accounts.entry(name.to_owned()).or_default().clone()
}

pub fn accounts() -> core::cell::Ref<'static, BTreeMap<String, Rc<Account>>> {
    ACCOUNTS.borrow()
}
