//! Flushes that have begun and not ended.
//!
//! A flush takes its pages when it begins, so a later write makes them dirty again and waits for another flush. It is *held* for
//! as long as a stall or a fault of its path lasts, and then given to the disk. Until it ends it keeps what the disk had,
//! for a power loss to go back to.

use super::{
    Inode, disk_clock,
    durability::expect_work_at,
    journal::{self, Position, Undo},
    unflushed::Sent,
};
use crate::{entropy, prelude::*, sched::NEVER};
use core::ops::Range;

/// How long a write-back that nobody waits for is on its way.
const UNAWAITED_NS: u64 = 200_000;

pub(super) struct Flush {
    id: u64,
    /// The number of the inode that it is for, unless it is for all.
    only: Option<u64>,
    /// By the files' numbers.
    files: BTreeMap<u64, (Weak<Inode>, Sent)>,
    /// The journal is durable up to here once it ends.
    pub commits_to: Position,
    /// In cluster time, and [`NEVER`] while it is held. For a frozen member none ends before the thaw.
    end_ns: u64,
}

/// In the order in which they began.
static UNFINISHED: Global<RefCell<VecDeque<Flush>>> = Global::new(RefCell::new(VecDeque::new()));
static LAST_ID: Global<Cell<u64>> = Global::new(Cell::new(0));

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

/// A flush commits the journal. That does not wait for other files' new blocks, so
/// the record that they were written misses it. A flush that first writes data of its own mostly comes late enough.
pub(super) fn overtake_unawaited(flush: &Flush) {
    for Unawaited { end_ns, file, range } in UNAWAITED.take() {
        let is_other = |inode: &Rc<Inode>| flush.only.is_some_and(|flushed| flushed != inode.number);
        let Some(inode) = file.upgrade().filter(|inode| end_ns > disk_clock::now_ns() && is_other(inode)) else {
            continue;
        };
        if flush.files.is_empty() || entropy::below(2) == 0 {
            journal::record(&inode, Undo::Written(file, range));
        }
    }
}

impl Flush {
    pub fn of(only: Option<&Inode>) -> Self {
        let id = LAST_ID.replace(LAST_ID.get() + 1);
        Self { id, only: only.map(|inode| inode.number), files: BTreeMap::new(), commits_to: 0, end_ns: NEVER }
    }

    pub fn add(&mut self, inode: &Rc<Inode>, sent: Sent) {
        self.files.insert(inode.number, (Rc::downgrade(inode), sent));
    }

    /// Gives the id by which it is [started](start).
    pub fn hold(self) -> u64 {
        let id = self.id;
        UNFINISHED.borrow_mut().push_back(self);
        id
    }

    fn overlaps(&self, other: &Self) -> bool {
        self.only.zip(other.only).is_none_or(|(own, others)| own == others)
    }
}

/// Gives a held flush to the disk. `end_ns` is told its bytes. One that has ended with a later one has none left.
pub(super) fn start(id: u64, end_ns: impl FnOnce(u64) -> u64) -> u64 {
    let index = find(|flush| flush.id == id);
    let end_ns = end_ns(index.map_or(0, |at| UNFINISHED.borrow()[at].files.values().map(|it| it.1.bytes()).sum()));
    index.inspect(|&at| UNFINISHED.borrow_mut()[at].end_ns = end_ns);
    expect_work_at(end_ns);
    end_ns
}

/// The disk will never get a held flush's pages, but for those that a later one has too.
pub(super) fn fail(id: u64, still_commits: bool) {
    let mut all = UNFINISHED.borrow_mut();
    let mut rest = all.iter_mut().skip_while(|flush| flush.id != id);
    let (Some(flush), mut later) = (rest.next(), Vec::from_iter(rest)) else { return };
    if !still_commits {
        flush.commits_to = 0;
    }
    for (number, (inode, sent)) in &mut flush.files {
        later.iter_mut().filter_map(|it| it.files.get_mut(number)).for_each(|(_, heir)| sent.leave_to(heir));
        let Some(inode) = inode.upgrade() else { continue };
        let Some(file) = inode.regular() else { continue };
        file.errors.record();
        file.track(&inode, |changes| changes.fail(sent));
    }
}

/// The disk has become faster.
pub fn end_flushes_by(latest_ns: u64) {
    for flush in UNFINISHED.borrow_mut().iter_mut().filter(|it| it.end_ns > latest_ns && it.end_ns != NEVER) {
        flush.end_ns = latest_ns;
        expect_work_at(latest_ns);
    }
}

pub(super) fn due_ns() -> u64 {
    UNFINISHED.borrow().iter().map(|flush| flush.end_ns).min().unwrap_or(NEVER)
}

pub(super) fn count() -> usize {
    UNFINISHED.borrow().len()
}

fn find(is_wanted: impl Fn(&Flush) -> bool) -> Option<usize> {
    UNFINISHED.borrow().iter().position(is_wanted)
}

/// Its pages lie over those of the earlier flushes of its files, so these end with it.
fn finish(index: usize) {
    let mut all = UNFINISHED.borrow_mut();
    let mut ended = Vec::from_iter(all.remove(index));
    for earlier in (0..index).rev() {
        if ended.iter().any(|flush| flush.overlaps(&all[earlier])) {
            ended.extend(all.remove(earlier));
        }
    }
    drop(all);
    ended.iter().for_each(|flush| journal::commit_to(flush.commits_to));
}

/// Ends those that the disk has been given, and is done with by a cluster time.
pub(super) fn finish_by(time_ns: u64) {
    while let Some(index) = find(|flush| flush.end_ns <= time_ns && flush.end_ns != NEVER) {
        finish(index);
    }
}

pub(super) fn finish_oldest(count: usize) {
    (0..count).for_each(|_| finish(0));
}

fn with_pages_of(inode: &Inode) -> Option<usize> {
    find(|flush| flush.files.contains_key(&inode.number))
}

pub(super) fn has_pages_of(inode: &Inode) -> bool {
    with_pages_of(inode).is_some()
}

/// Comes before a change that Linux would make only once the file's pages in flight are written.
pub(super) fn finish_for(inode: &Inode) {
    while let Some(index) = with_pages_of(inode) {
        finish(index);
    }
}

/// The power has failed, so their pages are dirty again.
pub(super) fn abandon() {
    UNAWAITED.take();
    for (inode, sent) in UNFINISHED.take().into_iter().rev().flat_map(|flush| flush.files.into_values()) {
        let Some(inode) = inode.upgrade() else { continue };
        inode.regular().inspect(|file| file.track(&inode, |changes| changes.take_back(sent)));
    }
}
