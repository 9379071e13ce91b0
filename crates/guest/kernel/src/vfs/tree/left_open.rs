//! Files that were written back early to make room, and whose mappings may still store to clean pages unseen.
//!
//! Such stores are durable at once, so the pages must be closed. That cannot be done in the midst of a copy, which may have just opened them.

use super::{
    Inode, Regular,
    durability::{WHOLE_FILE, most_dirty_bytes},
};
use crate::{
    prelude::*,
    sched::{NEVER, clock, off_the_clock},
    time::SECOND_NS,
};

/// A file with more than this share of the limit on dirty pages open may be why room is short. To close it at once would have
/// a program that stores all over it fault at nearly every store, so it is closed this long after it last gave room.
const LARGE_SHARE: u64 = 16;
const RESPITE_NS: u64 = SECOND_NS;

/// With the cluster time at which it is to be closed.
type Listed = (u64, Weak<Inode>);

/// By their numbers.
static FILES: Global<RefCell<BTreeMap<u64, Listed>>> = Global::new(RefCell::new(BTreeMap::new()));
static NEXT_NS: Global<Cell<u64>> = Global::new(Cell::new(NEVER));

pub(super) fn note(inode: &Rc<Inode>, file: &Regular) {
    let open_bytes = file.extent.open_bytes();
    if open_bytes > 0 {
        let due_ns = clock::now() + if open_bytes > most_dirty_bytes() / LARGE_SHARE { RESPITE_NS } else { 0 };
        FILES.borrow_mut().insert(inode.number, (due_ns, Rc::downgrade(inode)));
        NEXT_NS.update(|next_ns| next_ns.min(due_ns));
    }
}

/// Closes those that are due by a cluster time.
#[inline]
pub(super) fn close_by(time_ns: u64) {
    if time_ns >= NEXT_NS.get() {
        off_the_clock(|| close_due(time_ns));
    }
}

#[cold]
fn close_due(time_ns: u64) {
    let due = Vec::from_iter(FILES.borrow_mut().extract_if(.., |_, (due_ns, _)| *due_ns <= time_ns));
    NEXT_NS.set(FILES.borrow().values().map(|&(due_ns, _)| due_ns).min().unwrap_or(NEVER));
    for inode in due.iter().filter_map(|(_, (_, inode))| inode.upgrade()) {
        inode.regular().inspect(|file| file.extent.close(&WHOLE_FILE).expect("what was mapped can be mapped again"));
    }
}
