//! Flushes that the disk has been given and has not finished.
//!
//! A flush takes its pages when it begins, so a later write makes them dirty again and waits for another flush.
//! Until it ends it keeps what the disk had, for a power loss to go back to.

use super::{
    Inode, disk_clock,
    durability::expect_work_at,
    journal::{self, Position, Undo},
    unflushed::Sent,
};
use crate::{entropy, prelude::*};
use core::ops::Range;

/// How long a write-back that nobody waits for is on its way.
const UNAWAITED_NS: u64 = 200_000;

#[derive(Default)]
pub(super) struct Flush {
    /// By the files' numbers.
    files: BTreeMap<u64, (Weak<Inode>, Sent)>,
    /// The journal is durable up to here once it ends.
    pub commits_to: Position,
}

/// Each with the cluster time at which it ends, soonest first. For a frozen member none ends before the thaw.
static IN_FLIGHT: Global<RefCell<VecDeque<(u64, Flush)>>> = Global::new(RefCell::new(VecDeque::new()));

/// New blocks whose write-back nobody waits for, each with when it ends.
static UNAWAITED: Global<RefCell<VecDeque<Unawaited>>> = Global::new(RefCell::new(VecDeque::new()));

struct Unawaited {
    end_ns: u64,
    file: Weak<Inode>,
    range: Range<u64>,
}

pub(super) fn note_unawaited(inode: &Rc<Inode>, range: Range<u64>) {
    let mut all = UNAWAITED.borrow_mut();
    while all.pop_front_if(|it| it.end_ns <= disk_clock::now_ns()).is_some() {}
    all.push_back(Unawaited { end_ns: disk_clock::now_ns() + UNAWAITED_NS, file: Rc::downgrade(inode), range });
}

/// A flush of `flushed`, or of everything, commits the journal. That does not wait for other files' new blocks, so
/// the record that they were written misses it. A flush that first writes data of its own mostly comes late enough.
pub(super) fn overtake_unawaited(flush: &Flush, flushed: Option<&Rc<Inode>>) {
    for Unawaited { end_ns, file, range } in UNAWAITED.take() {
        let is_other = |inode: &Rc<Inode>| flushed.is_some_and(|flushed| !flushed.is(inode));
        let Some(inode) = file.upgrade().filter(|inode| end_ns > disk_clock::now_ns() && is_other(inode)) else {
            continue;
        };
        if flush.files.is_empty() || entropy::below(2) == 0 {
            journal::record(&inode, Undo::Written(file, range));
        }
    }
}

impl Flush {
    pub fn add(&mut self, inode: &Rc<Inode>, sent: Sent) {
        self.files.insert(inode.number, (Rc::downgrade(inode), sent));
    }

    pub fn bytes(&self) -> u64 {
        self.files.values().map(|(_, sent)| sent.bytes()).sum()
    }

    pub fn begin(self, end_ns: u64) {
        IN_FLIGHT.borrow_mut().push_back((end_ns, self));
        expect_work_at(end_ns);
    }
}

/// The disk has become faster.
pub fn end_flushes_by(latest_ns: u64) {
    for (end_ns, _) in IN_FLIGHT.borrow_mut().iter_mut().filter(|(end_ns, _)| *end_ns > latest_ns) {
        *end_ns = latest_ns;
        expect_work_at(latest_ns);
    }
}

pub(super) fn due_ns() -> Option<u64> {
    IN_FLIGHT.borrow().front().map(|&(end_ns, _)| end_ns)
}

pub(super) fn count() -> usize {
    IN_FLIGHT.borrow().len()
}

pub(super) fn finish(count: usize) {
    for _ in 0..count {
        let oldest = IN_FLIGHT.borrow_mut().pop_front();
        oldest.inspect(|(_, flush)| journal::commit_to(flush.commits_to));
    }
}

/// Comes before a change that Linux would make only once the file's pages in flight are written.
pub(super) fn finish_for(inode: &Inode) {
    let last = IN_FLIGHT.borrow().iter().rposition(|(_, flush)| flush.files.contains_key(&inode.number));
    finish(last.map_or(0, |index| index + 1));
}

/// The power has failed, so their pages are dirty again.
pub(super) fn abandon() {
    UNAWAITED.take();
    for (inode, sent) in IN_FLIGHT.take().into_iter().rev().flat_map(|(_, flush)| flush.files.into_values()) {
        let Some(inode) = inode.upgrade() else { continue };
        inode.regular().inspect(|file| file.track(&inode, |changes| changes.take_back(sent)));
    }
}
