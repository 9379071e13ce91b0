//! What the tasks of each name have cost, for `lockstep explain`. None of it shows in a guest.

use crate::prelude::*;

/// Processes with further names share their accounts, and so do the threads of one name of process.
const MAX_PROCESSES: usize = 256;
const MAX_THREADS: usize = 64;

#[derive(Default)]
pub struct Account {
    /// Idle spells that a timer ended by waking them.
    pub wakeups: Cell<u64>,
    /// The host's CPU time.
    pub used_ns: Cell<u64>,
}

/// By the names of the process and of the thread.
type Accounts = BTreeMap<String, BTreeMap<String, Rc<Account>>>;

static ACCOUNTS: Global<RefCell<Accounts>> = Global::new(RefCell::new(BTreeMap::new()));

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

fn entry<'a, T: Default>(all: &'a mut BTreeMap<String, T>, name: &str, most: usize) -> &'a mut T {
    let name = if all.len() < most || all.contains_key(name) { name } else { "others" };
    all.entry(name.to_owned()).or_default()
}

pub(super) fn named(process: &str, thread: &str) -> Rc<Account> {
    entry(entry(&mut ACCOUNTS.borrow_mut(), process, MAX_PROCESSES), thread, MAX_THREADS).clone()
}

pub fn accounts() -> core::cell::Ref<'static, Accounts> {
    ACCOUNTS.borrow()
}
