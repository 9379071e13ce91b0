//! Blocked requests for POSIX locks, among which deadlocks are found.

use super::{Lock, Owner};
use crate::{
    prelude::*,
    vfs::{shared, tree::Inode},
};
use core::ops::Range;

pub(super) struct Wait {
    /// One in another member has none.
    pub thread: Option<Rc<Thread>>,
    pub owner: Owner,
    pub inode: Rc<Inode>,
    pub range: Range<u64>,
    pub lock: Lock,
}

pub(super) static WAITS: Global<RefCell<Vec<Rc<Wait>>>> = Global::new(RefCell::new(Vec::new()));

/// Keeps a thread's wait known, also to the members that share its file.
pub(super) struct Waiting(Rc<Wait>);

impl Waiting {
    pub fn begin(wait: Wait) -> Self {
        let wait = Rc::new(wait);
        WAITS.borrow_mut().push(wait.clone());
        shared::note_locks(&wait.inode);
        Self(wait)
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        WAITS.borrow_mut().retain(|wait| !Rc::ptr_eq(wait, &self.0));
        shared::note_locks(&self.0.inode);
    }
}

/// Whether a chain of them leads from one owner to another. One whose way is free does not count, though it has yet to wake.
pub(super) fn lead(from: Owner, to: Owner) -> bool {
    let waits = WAITS.borrow();
    let next = |&owner: &Owner| {
        let mut own =
            waits.iter().filter(|it| it.owner == owner && it.thread.iter().all(|it| !it.task.is_interrupted()));
        own.find_map(|wait| Some(wait.inode.extras().locks.records.conflict(owner, &wait.range, wait.lock)?.0))
    };
    core::iter::successors(Some(from), next).take(waits.len() + 1).any(|owner| owner == to)
}
