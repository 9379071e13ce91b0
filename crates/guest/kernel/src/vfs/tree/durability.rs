//! When changes reach the disk, how the disk fails, and what a power loss takes.
//!
//! The model is ext4 with its defaults, under Linux's default write-back. No timer is armed, since it would cost
//! warps: what has fallen due is done before anything else changes.

use super::{
    Inode, Quota, Regular,
    journal::{self, Undo},
    old_pages::{self, OldPages},
    unflushed::{Fate, Unflushed},
};
use crate::{
    entropy,
    mm::{Extent, pages_around},
    prelude::*,
    sched::{NEVER, clock},
    time::SECOND_NS,
};
use core::ops::Range;

/// `vm.dirty_expire_centisecs`: a file is written back whole, this long after it became dirty.
const EXPIRE_NS: u64 = 30 * SECOND_NS;
/// What was sent to the disk's own cache is durable by the journal's next commit.
const STARTED_NS: u64 = 5 * SECOND_NS;
/// `vm.dirty_ratio`: at most this share of the memory is dirty.
const DIRTY_SHARE: u64 = 5;
pub const WHOLE_FILE: Range<u64> = 0..Extent::BYTES;

struct Disk {
    /// Programs run. What a boot writes before that is durable, and no fault touches it.
    is_on: Cell<bool>,
    is_full: Cell<bool>,
    fail_ppm: Cell<u32>,
    /// The files that differ from the disk, by when they are written back and by their number.
    files: RefCell<BTreeMap<(u64, u64), Weak<Inode>>>,
    next_work_ns: Cell<u64>,
    dirty_bytes: Cell<u64>,
    /// What is in files that only the journal still holds.
    removed_bytes: Cell<u64>,
}

static DISK: Global<Disk> = Global::new(Disk {
    is_on: Cell::new(false),
    is_full: Cell::new(false),
    fail_ppm: Cell::new(0),
    files: RefCell::new(BTreeMap::new()),
    next_work_ns: Cell::new(NEVER),
    dirty_bytes: Cell::new(0),
    removed_bytes: Cell::new(0),
});

/// A file's entry in the disk's list, with how it differs.
pub(super) struct Pending {
    key: (u64, u64),
    changes: Unflushed,
}

impl Pending {
    fn unlist(self) -> Unflushed {
        DISK.files.borrow_mut().remove(&self.key);
        DISK.dirty_bytes.update(|bytes| bytes - self.changes.dirty_bytes());
        self.changes
    }

    fn reschedule(&mut self, inode: &Rc<Inode>, due_ns: u64) {
        let mut files = DISK.files.borrow_mut();
        files.remove(&self.key);
        self.key.0 = due_ns;
        files.insert(self.key, Rc::downgrade(inode));
        expect_work_at(due_ns);
    }
}

impl Regular {
    /// Changes how the file differs from the disk, and keeps the disk's list and count in step.
    pub(super) fn track<T>(&self, inode: &Rc<Inode>, change: impl FnOnce(&mut Unflushed) -> T) -> T {
        let new = || Box::new(Pending { key: (NEVER, inode.number), changes: Unflushed::new(self.size()) });
        let mut pending = self.pending.take().unwrap_or_else(new);
        let bytes_before = pending.changes.dirty_bytes();
        let outcome = change(&mut pending.changes);
        let bytes = pending.changes.dirty_bytes();
        DISK.dirty_bytes.update(|all| all - bytes_before + bytes);
        match (bytes_before, bytes) {
            (_, 0) if !pending.changes.has_failed_pages() => {
                pending.unlist();
                return outcome;
            }
            (_, 0) => pending.reschedule(inode, NEVER),
            (0, _) => pending.reschedule(inode, clock::now() + EXPIRE_NS),
            _ => {}
        }
        self.pending.set(Some(pending));
        outcome
    }

    pub(super) fn take_changes(&self) -> Option<Unflushed> {
        self.pending.take().map(|pending| pending.unlist())
    }

    /// Writes a range back, or with `fails` records an error.
    fn write_back(&self, inode: &Rc<Inode>, range: &Range<u64>, fails: impl FnOnce() -> bool) -> WrittenBack {
        self.extent.close(&pages_around(range)).expect("what was mapped can be mapped again");
        self.write_through(inode, range, fails)
    }

    /// The same, but pages that mappings have open stay so. Later stores to them are durable at once.
    fn write_through(&self, inode: &Rc<Inode>, range: &Range<u64>, fails: impl FnOnce() -> bool) -> WrittenBack {
        self.track(inode, |changes| {
            if !changes.is_dirty_in(range) {
                return WrittenBack::Nothing;
            }
            let fails = fails();
            if fails {
                self.errors.record();
            }
            match changes.write_back(&self.extent, range, fails) {
                true => WrittenBack::Reshaped,
                false => WrittenBack::InPlace,
            }
        })
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum WrittenBack {
    Nothing,
    InPlace,
    /// The file's size or blocks changed, which only a commit of the journal makes durable.
    Reshaped,
}

/// A file's failed write-backs. As on Linux, each open file hears of them once, and a later one only if none has.
#[derive(Default)]
pub struct Errors {
    count: Cell<u32>,
    is_unheard: Cell<bool>,
}

impl Errors {
    fn record(&self) {
        self.count.update(|count| count.wrapping_add(1));
        self.is_unheard.set(true);
    }

    /// What a newly opened file has heard of.
    pub fn past(&self) -> u32 {
        self.count.get().wrapping_sub(self.is_unheard.get().into())
    }

    pub fn report(&self, heard: &Cell<u32>) -> Result<()> {
        if heard.replace(self.count.get()) == self.count.get() {
            return Ok(());
        }
        self.is_unheard.set(false);
        Err(Errno::EIO)
    }
}

pub fn set_fault(full: bool, fail_ppm: u32) {
    catch_up();
    DISK.is_full.set(full);
    DISK.fail_ppm.set(fail_ppm);
    Quota::disk().is_filled.set(full && DISK.is_on.get());
}

/// Draws whether the disk fails one request.
pub(super) fn fails() -> bool {
    DISK.fail_ppm.get() > 0 && entropy::below(1_000_000) < DISK.fail_ppm.get().into()
}

/// Called before an inode changes. It says whether a power loss could take the change away.
pub(super) fn prepare(inode: &Inode) -> bool {
    let is_tracked = DISK.is_on.get() && inode.volume.is_disk();
    if is_tracked {
        catch_up();
        make_room();
    }
    is_tracked
}

pub(super) fn expect_work_at(time_ns: u64) {
    DISK.next_work_ns.update(|next_ns| next_ns.min(time_ns));
}

/// Does what the disk would have done by now. Stores through mappings are unseen, so it is also called after each system call.
#[inline]
pub fn catch_up() {
    if clock::now() >= DISK.next_work_ns.get() {
        do_due_work();
    }
}

#[cold]
fn do_due_work() {
    let now_ns = clock::now();
    while journal::due_ns().is_some_and(|due_ns| due_ns <= now_ns) {
        journal::commit_oldest();
    }
    while first_due_ns() <= now_ns {
        write_first(|file, inode| file.write_back(inode, &WHOLE_FILE, fails));
    }
    DISK.next_work_ns.set(first_due_ns().min(journal::due_ns().unwrap_or(NEVER)));
}

fn first_due_ns() -> u64 {
    DISK.files.borrow().first_key_value().map_or(NEVER, |(&(due_ns, _), _)| due_ns)
}

fn write_first(write: impl Fn(&Regular, &Rc<Inode>) -> WrittenBack) {
    let first = DISK.files.borrow().values().next().and_then(Weak::upgrade).expect("a listed file is alive");
    if first.regular().is_some_and(|file| write(file, &first) == WrittenBack::Reshaped) {
        journal::commit();
    }
}

/// The most that is dirty, and the most memory that is held for a power loss.
pub(super) fn budget_bytes() -> u64 {
    Quota::memory().cap_bytes.get() / DIRTY_SHARE
}

/// Makes the oldest changes durable until the rest are within the budget.
pub(super) fn make_room() {
    let holds_too_much = || old_pages::bytes_in_use() + DISK.removed_bytes.get() > budget_bytes();
    while holds_too_much() && journal::commit_oldest() {}
    while (DISK.dirty_bytes.get() > budget_bytes() || holds_too_much()) && first_due_ns() != NEVER {
        // Closing them would have a program that stores all over a large file fault at nearly every store.
        write_first(|file, inode| file.write_through(inode, &WHOLE_FILE, fails));
    }
}

pub(super) fn count_removed(before_bytes: u64, bytes: u64) {
    DISK.removed_bytes.update(|all| all - before_bytes + bytes);
}

/// What a flush makes durable beside a file's data.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Metadata {
    /// What it takes to find the data again, as for `fdatasync`.
    Needed,
    All,
}

/// Makes a range of an inode durable. A file's errors are recorded, for [`Errors::report`].
pub fn flush(inode: &Rc<Inode>, range: &Range<u64>, metadata: Metadata) -> Result<()> {
    catch_up();
    let fails = fails();
    let written = inode.regular().map(|file| file.write_back(inode, range, || fails));
    let commits = match written {
        None => !fails,
        Some(WrittenBack::Reshaped) => true,
        // Its time of last change is in the journal.
        Some(WrittenBack::InPlace) if metadata == Metadata::All => true,
        Some(_) => inode.journaled_at.get() > journal::start(),
    };
    if commits {
        journal::commit();
    }
    if fails { Err(Errno::EIO) } else { Ok(()) }
}

pub fn flush_all() -> Result<()> {
    catch_up();
    let fails = fails();
    for inode in listed_files() {
        inode.regular().map(|file| file.write_back(&inode, &WHOLE_FILE, || fails));
    }
    journal::commit();
    if fails { Err(Errno::EIO) } else { Ok(()) }
}

fn listed_files() -> Vec<Rc<Inode>> {
    DISK.files.borrow().values().filter_map(Weak::upgrade).collect()
}

/// ext4's `auto_da_alloc`. A file that is renamed over another, or closed after it was emptied, has its data written
/// before the journal's next commit.
pub fn write_back_replacement(inode: &Rc<Inode>) {
    let Some(file) = inode.regular().filter(|_| prepare(inode)) else { return };
    let before = file.track(inode, |changes| changes.size);
    if file.write_back(inode, &WHOLE_FILE, fails) == WrittenBack::Reshaped {
        // Its size may reach the journal in steps.
        let halfway = before.midpoint(file.size()) / PAGE as u64 * PAGE as u64;
        for size in [before].into_iter().chain((halfway > before).then_some(halfway)) {
            journal::record(
                inode,
                Undo::Contents { file: Rc::downgrade(inode), size, cut: 0..0, pages: OldPages::default() },
            );
        }
    }
}

/// Starts a file's write-back, and does not wait for it.
pub fn start_write_back(inode: &Rc<Inode>) {
    catch_up();
    let Some(file) = inode.regular() else { return };
    if let Some(mut pending) = file.pending.take() {
        if pending.key.0 != NEVER {
            pending.reschedule(inode, pending.key.0.min(clock::now() + STARTED_NS));
        }
        file.pending.set(Some(pending));
    }
}

/// A file with no name that nobody has open can only come back by a power loss, and without its dirty pages.
/// Its room is free at once.
pub fn trim(inode: &Inode) {
    if let Some(file) = inode.regular().filter(|file| inode.attributes().links == 0 && file.opens.get() == 0) {
        catch_up();
        file.lose(Fate::Dropped, 0).expect("the store takes back what it held");
        file.set_removed(true);
    }
}

pub fn power_on() {
    DISK.is_on.set(true);
    Quota::disk().is_filled.set(DISK.is_full.get());
}

/// Loses all that is not durable, none of it, or with `None` what chance chooses. No process is left by now.
pub fn power_off(lose_unsynced: Option<bool>) {
    catch_up();
    DISK.is_on.set(false);
    Quota::disk().is_filled.set(false);
    // With many files, chance for each would hardly ever give the two extremes.
    let loses_all = lose_unsynced.or_else(|| [Some(true), Some(false), None, None, None][entropy::below(5) as usize]);
    let kept = match loses_all {
        Some(true) => journal::start(),
        None if entropy::below(2) == 0 => journal::start() + entropy::below(journal::end() - journal::start() + 1),
        _ => journal::end(),
    };
    let fate = || match loses_all {
        Some(true) => Fate::Dropped,
        Some(false) => Fate::Kept,
        None => [Fate::Dropped, Fate::Kept, Fate::Torn, Fate::Torn, Fate::Scattered][entropy::below(5) as usize],
    };
    let lost = listed_files().iter().filter_map(|inode| inode.regular()).try_for_each(|file| file.lose(fate(), kept));
    lost.and_then(|()| journal::roll_back(kept)).expect("the store takes back what it held");
}
