//! When changes reach the disk, how the disk fails, and what a power loss takes.
//!
//! The model is ext4 with its defaults, under Linux's write-back. No timer is armed, since it would cost
//! warps: what has fallen due is done before anything else changes.
//!
//! A stalled disk makes nothing durable. What needs it waits: before the change if it can, or else at the end of its call.

use super::{
    Inode, Quota, Regular, disk_clock,
    flushes::{self, Flush},
    held,
    journal::{self, Undo},
    left_open,
    old_pages::{self, OldPages},
    unflushed::{Fate, Sent, Unflushed},
};
use crate::{
    entropy, machine,
    mm::{Extent, pages_around},
    prelude::*,
    process,
    sched::{NEVER, Timer, clock, off_the_clock},
    system::tuned,
    time::SECOND_NS,
    vfs::{Path, path_faults},
};
use core::{cell::LazyCell, ops::Range};
use lockstep_device::{DiskFault, DiskRequest};

/// In the last part of [`expire_ns`], a file's write-back may have begun.
const WRITING_NS: u64 = 10 * SECOND_NS;
/// What is held for a power loss adds at most this share of the memory to the most that the files have taken.
const HELD_SHARE: u64 = 5;
/// What the seed draws from for each file.
const FATES: [Fate; 7] =
    [Fate::Dropped, Fate::Kept, Fate::Zeroed, Fate::Zeroed, Fate::Torn, Fate::Torn, Fate::Scattered];
/// A change of a name is durable after this long.
pub const NAMES_EXPIRE_NS: u64 = journal::COMMIT_AFTER_NS;
pub const WHOLE_FILE: Range<u64> = 0..Extent::BYTES;

struct Disk {
    /// Programs run. What a boot writes before that is durable, and no fault touches it.
    is_on: Cell<bool>,
    losses: Cell<u32>,
    is_full: Cell<bool>,
    fail_ppm: Cell<u32>,
    is_stalled: Cell<bool>,
    is_frozen: Cell<bool>,
    /// The files that differ from the disk, by when they are written back and by their number.
    files: RefCell<BTreeMap<(u64, u64), Weak<Inode>>>,
    /// Each with the cluster time at which it came up.
    chores: RefCell<VecDeque<(u64, Chore)>>,
    /// Those that need a disk which is stalled.
    put_off: RefCell<Vec<Chore>>,
    /// In cluster time.
    next_work_ns: Cell<u64>,
    dirty_bytes: Cell<u64>,
    /// What is in files that only the journal still holds.
    removed_bytes: Cell<u64>,
    /// The most that files with names have held.
    peak_bytes: Cell<u64>,
}

static DISK: Global<Disk> = Global::new(Disk {
    is_on: Cell::new(false),
    losses: Cell::new(0),
    is_full: Cell::new(false),
    fail_ppm: Cell::new(0),
    is_stalled: Cell::new(false),
    is_frozen: Cell::new(false),
    files: RefCell::new(BTreeMap::new()),
    chores: RefCell::new(VecDeque::new()),
    put_off: RefCell::new(Vec::new()),
    next_work_ns: Cell::new(NEVER),
    dirty_bytes: Cell::new(0),
    removed_bytes: Cell::new(0),
    peak_bytes: Cell::new(0),
});

/// What follows when something is dropped. That can happen under any borrow, so it waits for [`catch_up`].
pub enum Chore {
    /// A file that had been emptied was closed.
    WriteBackReplacement(Weak<Inode>),
    /// Nobody can reach a file any more.
    Trim(Weak<Inode>),
    /// An overlay has copied a file up.
    Save(Weak<Inode>),
    /// An overlay has lost its last mount.
    SaveAll,
}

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
        expect_work_at(disk_clock::to_cluster_ns(due_ns));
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
            (0, _) => pending.reschedule(inode, disk_clock::now_ns() + expire_ns()),
            _ => {}
        }
        self.pending.set(Some(pending));
        outcome
    }

    pub(super) fn take_changes(&self) -> Option<Unflushed> {
        let mut pending = self.pending.take()?;
        pending.changes.may_be_in_flight |= pending.key.0 <= disk_clock::now_ns() + WRITING_NS;
        Some(pending.unlist())
    }

    /// Sends a range's dirty pages to the disk, if there are any.
    fn send(&self, inode: &Rc<Inode>, range: &Range<u64>) -> Option<Sent> {
        self.track(inode, |changes| changes.is_dirty_in(range).then(|| changes.write_back(&self.extent, range)))
    }

    /// Has the next store through a mapping make its page dirty again. As on ext4, those past the end are lost.
    fn watch_stores(&self, range: &Range<u64>) {
        let pages = pages_around(range);
        let watched = self.extent.clear_tail_among(&pages).and_then(|()| self.extent.close(&pages));
        watched.expect("what was mapped can be mapped again");
    }

    /// Writes the file back at once, and says whether that changed its size or blocks.
    fn write_back(&self, inode: &Rc<Inode>) -> bool {
        self.watch_stores(&WHOLE_FILE);
        self.write_through(inode)
    }

    /// The same, but pages that mappings have open stay so. Stores to them are durable at once, until they are closed.
    fn write_through(&self, inode: &Rc<Inode>) -> bool {
        flushes::finish_for(inode);
        let Some(mut sent) = self.send(inode, &WHOLE_FILE) else { return false };
        if fails() {
            self.errors.record();
            self.track(inode, |changes| changes.fail(&mut sent));
        }
        sent.reshapes
    }

    pub fn is_dirty_in(&self, inode: &Rc<Inode>, range: &Range<u64>) -> bool {
        prepare(inode) && self.track(inode, |changes| changes.is_dirty_in(range))
    }

    /// Makes the file and its name durable, so that what programs read is what the disk has. What is cached stays so.
    pub(super) fn settle(&self, inode: &Rc<Inode>) -> Result<()> {
        self.watch_stores(&WHOLE_FILE);
        flushes::finish_for(inode);
        let reshapes = self.send(inode, &WHOLE_FILE).is_some_and(|sent| sent.reshapes);
        journal::commit_to(if reshapes { journal::end() } else { inode.journaled_at.get() });
        self.track(inode, |changes| changes.evict(&self.extent, &WHOLE_FILE))
    }

    /// Comes before a change that leaves the fate of the dirty pages to the journal. If that would commit later than
    /// they are due, they are written now, as Linux would have by then.
    pub(super) fn keep_deadline(&self, inode: &Rc<Inode>) {
        if self.is_due_before_commit() && self.write_back(inode) {
            journal::commit();
        }
    }

    fn is_due_before_commit(&self) -> bool {
        let pending = self.pending.take();
        let due_ns = pending.as_ref().map_or(NEVER, |pending| pending.key.0);
        self.pending.set(pending);
        due_ns < disk_clock::now_ns() + journal::COMMIT_AFTER_NS
    }

    /// Whether the disk would have to write some of its pages before it is cut, trimmed or made a replacement.
    fn is_being_written(&self, inode: &Inode) -> bool {
        self.is_due_before_commit() || flushes::has_pages_of(inode)
    }

    /// Comes before a program changes the file's size, or makes a range a hole. It waits for a stalled disk if that needs it.
    pub(super) fn await_reshaping(&self, inode: &Inode, cut: &Range<u64>) -> Result<()> {
        if !DISK.is_stalled.get() || !inode.volume.is_disk() || process::try_current().is_none() {
            return Ok(());
        }
        let needs_disk = !self.can_undo(cut) || self.is_being_written(inode);
        if needs_disk { machine::await_turn(DiskRequest::Change) } else { Ok(()) }
    }
}

pub fn set_fault(fault: DiskFault) {
    catch_up();
    DISK.is_full.set(fault.is_full);
    DISK.fail_ppm.set(fault.failing_writes);
    Quota::disk().is_filled.set(fault.is_full && DISK.is_on.get());
    if DISK.is_stalled.replace(fault.is_stalled) != fault.is_stalled {
        // The disk has taken these, so those who wait for them are answered.
        flushes::finish_by(NEVER);
        left_open::close_by(NEVER);
        set_frozen(DISK.is_frozen.get());
        DISK.put_off.take().into_iter().for_each(defer);
    }
    IS_WATCHED.set(fault.failing_writes > 0 && !fault.is_stalled);
    WATCH.set(if fault.is_stalled { aged_ns() } else { NEVER });
    expect_work_at(NEVER);
}

/// Write-back is lazy, but a fault must be known to have met it in time. So the member wakes for it, until one has.
static IS_WATCHED: Global<Cell<bool>> = Global::new(Cell::new(false));
static WATCH: Global<LazyCell<Timer>> = Global::new(LazyCell::new(|| {
    Timer::new(|| match DISK.is_stalled.get() {
        true if aged_ns() != NEVER => machine::note_disk_use(DiskRequest::Change),
        _ => catch_up(),
    })
}));

/// When the oldest change is written by itself, in cluster time.
fn aged_ns() -> u64 {
    disk_clock::to_cluster_ns(journal::due_ns().unwrap_or(NEVER).min(first_due_ns()))
}

pub fn set_frozen(is_frozen: bool) {
    catch_up();
    DISK.is_frozen.set(is_frozen);
    disk_clock::set_frozen(is_frozen || DISK.is_stalled.get());
    expect_work_at(clock::now());
}

/// Comes before a program's write. With the disk stalled, one that would make too much dirty waits, as on Linux.
#[inline]
pub fn await_room(bytes: usize) -> Result<()> {
    if !DISK.is_stalled.get() {
        return Ok(());
    }
    machine::note_disk_use(DiskRequest::Change);
    if DISK.dirty_bytes.get() + bytes as u64 > most_dirty_bytes() {
        machine::await_turn(DiskRequest::Change)
    } else {
        Ok(())
    }
}

/// Comes after a store has made pages dirty. That cannot wait, so its thread does afterwards.
pub(super) fn note_stores() {
    if DISK.is_stalled.get() && DISK.dirty_bytes.get() > most_dirty_bytes() {
        owe_wait();
    }
}

/// Says whether the disk is stalled, and then has the running thread [wait](await_owed) for it.
pub(super) fn owe_wait() -> bool {
    process::try_current().filter(|_| DISK.is_stalled.get()).inspect(|thread| thread.awaits_disk.set(true));
    DISK.is_stalled.get()
}

/// Waits for a stalled disk, if a call or a store has needed it where it could not wait.
#[inline]
pub fn await_owed(thread: &Thread) {
    if thread.awaits_disk.take() {
        // A power loss ends the thread.
        let _ = machine::await_turn(DiskRequest::Change);
    }
}

/// Comes after each system call, since stores through mappings are unseen.
#[inline]
pub fn end_call(thread: &Thread) {
    await_owed(thread);
    catch_up();
    left_open::close_by(clock::now());
}

/// What a power loss drops is not closed or unmounted, so it leaves no chore.
pub fn defer(chore: Chore) {
    if DISK.is_on.get() && machine::is_on() {
        DISK.chores.borrow_mut().push_back((disk_clock::cluster_ns(), chore));
        expect_work_at(0);
    }
}

/// The threads that a power loss ends may be in the midst of a call, which must change no file.
pub(super) fn require_power() -> Result<()> {
    if machine::is_on() { Ok(()) } else { Err(Errno::EIO) }
}

/// Draws whether the disk fails one request.
pub(super) fn fails() -> bool {
    IS_WATCHED.set(false);
    machine::note_disk_use(DiskRequest::Change);
    entropy::happens(DISK.fail_ppm.get())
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

/// It takes a cluster time.
pub(super) fn expect_work_at(time_ns: u64) {
    DISK.next_work_ns.update(|next_ns| next_ns.min(time_ns));
    if IS_WATCHED.get() {
        WATCH.set(DISK.next_work_ns.get().max(clock::now()));
    }
}

/// Does what the disk would have done by now. Linux has threads for that, so no program pays.
#[inline]
pub fn catch_up() {
    if clock::now() >= DISK.next_work_ns.get() {
        off_the_clock(do_due_work);
    }
}

#[cold]
fn do_due_work() {
    let next_chore = || DISK.chores.borrow_mut().pop_front();
    while let Some((at_ns, chore)) = next_chore() {
        disk_clock::as_of(at_ns, || {
            finish_what_is_due();
            do_chore(chore);
        });
    }
    finish_what_is_due();
    DISK.next_work_ns.set(aged_ns());
    expect_work_at(flushes::due_ns());
}

fn finish_what_is_due() {
    flushes::finish_by(disk_clock::cluster_ns());
    let now_ns = disk_clock::now_ns();
    while journal::due_ns().is_some_and(|due_ns| due_ns <= now_ns) {
        journal::commit_oldest();
    }
    while first_due_ns() <= now_ns {
        write_first(Regular::write_back);
    }
}

fn do_chore(chore: Chore) {
    match chore {
        Chore::WriteBackReplacement(inode) => inode.upgrade().iter().for_each(write_back_replacement),
        Chore::Trim(inode) => inode.upgrade().iter().for_each(trim),
        Chore::Save(_) | Chore::SaveAll if DISK.is_stalled.get() => put_off(chore),
        Chore::Save(inode) => inode.upgrade().iter().for_each(save),
        Chore::SaveAll => {
            flushes::finish_oldest(flushes::count());
            listed_files().iter().for_each(|inode| _ = inode.regular().map(|file| file.write_back(inode)));
            journal::commit();
        }
    }
}

fn put_off(chore: Chore) {
    DISK.put_off.borrow_mut().push(chore);
}

fn first_due_ns() -> u64 {
    DISK.files.borrow().first_key_value().map_or(NEVER, |(&(due_ns, _), _)| due_ns)
}

fn write_first(write: impl Fn(&Regular, &Rc<Inode>) -> bool) {
    let first = DISK.files.borrow().values().next().and_then(Weak::upgrade).expect("a listed file is alive");
    if first.regular().is_some_and(|file| write(file, &first)) {
        journal::commit();
    }
}

/// A file is durable this long after it became dirty: it expires, the flusher next looks, and 5 s later the journal commits.
/// A power loss may find it written sooner.
pub fn expire_ns() -> u64 {
    // With no interval the flusher never looks.
    let interval = Some(tuned(|it| &it.dirty_writeback_centisecs)).filter(|it| *it > 0).unwrap_or(u32::MAX.into());
    (tuned(|it| &it.dirty_expire_centisecs) + interval) * (SECOND_NS / 100) + 5 * SECOND_NS
}

pub(super) fn most_dirty_bytes() -> u64 {
    match tuned(|it| &it.dirty_bytes) {
        0 => Quota::memory().cap_bytes.get().saturating_mul(tuned(|it| &it.dirty_ratio)) / 100,
        bytes => bytes,
    }
}

/// The most memory that is added for a power loss.
pub(super) fn budget_bytes() -> u64 {
    Quota::memory().cap_bytes.get() / HELD_SHARE
}

/// Makes the oldest changes durable until the rest are within the budget. To keep what is removed or cut takes no more memory.
fn make_room() {
    let used_bytes = Quota::disk().used_bytes.get();
    DISK.peak_bytes.update(|peak| peak.max(used_bytes));
    let most_held_bytes = budget_bytes() + (DISK.peak_bytes.get() - used_bytes);
    let holds_too_much = || old_pages::bytes_in_use() + DISK.removed_bytes.get() > most_held_bytes;
    let is_short = || DISK.dirty_bytes.get() > most_dirty_bytes() || holds_too_much();
    if !is_short() || DISK.is_stalled.get() {
        return;
    }
    off_the_clock(|| {
        while holds_too_much() && journal::commit_oldest() {}
        while is_short() && first_due_ns() != NEVER {
            write_first(|file, inode| {
                left_open::note(inode, file);
                file.write_through(inode)
            });
        }
    });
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

/// Whether a flush commits the journal.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Commits {
    Never,
    UnlessItFails,
    Always,
}

/// Waits until a range of a file, or a folder, is durable as it is now. A file's errors are recorded, for [`Errors::report`].
pub fn flush(path: &Path, range: &Range<u64>, metadata: Metadata) -> Result<()> {
    let inode = &path.inode().clone();
    flush_with(Some(path), |flush| {
        let Some(file) = inode.regular() else { return Commits::UnlessItFails };
        file.watch_stores(range);
        let commits = |sent: Sent| {
            let commits = match sent {
                // Its time of last change is in the journal too.
                _ if sent.grows || metadata == Metadata::All => Commits::Always,
                _ if sent.reshapes => Commits::UnlessItFails,
                _ => Commits::Never,
            };
            flush.add(inode, sent);
            commits
        };
        let commits = file.send(inode, range).map_or(Commits::Never, commits);
        if inode.journaled_at.get() > journal::start() { Commits::Always } else { commits }
    })
}

pub fn flush_all() -> Result<()> {
    crate::vfs::shared::note_flush_of_all();
    // It does their work, and in the time that this takes.
    DISK.chores.borrow_mut().retain(|(at_ns, chore)| !matches!(chore, Chore::SaveAll) || *at_ns < clock::now());
    flush_with(None, |flush| {
        for inode in listed_files() {
            let Some(file) = inode.regular() else { continue };
            file.watch_stores(&WHOLE_FILE);
            file.send(&inode, &WHOLE_FILE).into_iter().for_each(|sent| flush.add(&inode, sent));
        }
        Commits::Always
    })
}

/// `gather` adds the pages. That comes before any wait, so no fault makes a flush cover more.
fn flush_with(only: Option<&Path>, gather: impl FnOnce(&mut Flush) -> Commits) -> Result<()> {
    require_power()?;
    catch_up();
    let mut flush = Flush::of(only.map(|path| &**path.inode()));
    let commits = gather(&mut flush);
    if commits != Commits::Never {
        flush.commits_to = journal::end();
        flushes::overtake_unawaited(&flush);
    }
    let id = flush.hold();
    let must_fail = only.map_or(Ok(false), path_faults::await_flush)?;
    machine::await_turn(DiskRequest::Flush)?;
    catch_up();
    let fails = fails() || must_fail;
    if fails {
        flushes::fail(id, commits == Commits::Always);
    }
    machine::await_flush(flushes::start(id, machine::start_flush))?;
    if fails { Err(Errno::EIO) } else { Ok(()) }
}

/// Makes a file durable with no wait, for a caller that cannot block.
pub fn save_at_once(inode: &Rc<Inode>) -> Result<()> {
    require_power()?;
    let Some(file) = inode.regular().filter(|_| prepare(inode)) else { return Ok(()) };
    let heard = Cell::new(file.errors.past());
    match owe_wait() {
        true => put_off(Chore::Save(Rc::downgrade(inode))),
        false => save(inode),
    }
    file.errors.report(&heard)
}

fn save(inode: &Rc<Inode>) {
    if inode.regular().is_some_and(|file| file.write_back(inode)) || inode.journaled_at.get() > journal::start() {
        journal::commit();
    }
}

pub(super) fn listed_files() -> Vec<Rc<Inode>> {
    DISK.files.borrow().values().filter_map(Weak::upgrade).collect()
}

/// ext4's `auto_da_alloc`. A file that is renamed over another, or closed after it was emptied, has its data written
/// before the journal's next commit, if any of that still needs a block.
pub(super) fn write_back_replacement(inode: &Rc<Inode>) {
    let Some(file) = inode.regular() else { return };
    let state = || file.track(inode, |changes| (changes.size, changes.fills_holes()));
    // What is written to an empty file is lost with the size that the journal gives it, so that needs no disk yet.
    if DISK.is_stalled.get() && (file.is_being_written(inode) || matches!(state(), (1.., true))) {
        return put_off(Chore::WriteBackReplacement(Rc::downgrade(inode)));
    }
    file.keep_deadline(inode);
    let (before, needs_blocks) = state();
    let is_preallocated = file.size() <= file.preallocated_to.get();
    if needs_blocks && !is_preallocated && file.write_back(inode) {
        flushes::note_unawaited(inode, before.next_multiple_of(PAGE as u64)..file.size());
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

/// Starts a file's write-back, and does not wait for it. It is durable by the journal's next commit.
pub fn start_write_back(inode: &Rc<Inode>) {
    catch_up();
    let Some(file) = inode.regular() else { return };
    if let Some(mut pending) = file.pending.take() {
        if pending.key.0 != NEVER {
            pending.reschedule(inode, pending.key.0.min(disk_clock::now_ns() + journal::COMMIT_AFTER_NS));
        }
        file.pending.set(Some(pending));
    }
}

/// A file that nobody can reach only comes back by a power loss, and without its dirty pages. Its room is free at once.
fn trim(inode: &Rc<Inode>) {
    if let Some(file) = inode.regular().filter(|_| held::is_unreachable(inode)) {
        if DISK.is_stalled.get() && file.is_being_written(inode) {
            return put_off(Chore::Trim(Rc::downgrade(inode)));
        }
        file.keep_deadline(inode);
        flushes::finish_for(inode);
        file.lose(Fate::Dropped, 0).expect("the store takes back what it held");
        file.set_removed(true);
    }
}

/// How often the power has failed.
pub(super) fn losses() -> u32 {
    DISK.losses.get()
}

pub fn power_on() {
    DISK.is_on.set(true);
    Quota::disk().is_filled.set(DISK.is_full.get());
}

/// Loses all that is not durable, none of it, or with `None` what the seed chooses. No process is left by now.
pub fn power_off(lose_unsynced: Option<bool>) {
    catch_up();
    DISK.is_on.set(false);
    DISK.put_off.take();
    DISK.losses.update(|count| count + 1);
    Quota::disk().is_filled.set(false);
    let lose_unsynced = lose_unsynced.or(DISK.is_stalled.get().then_some(true));
    // With many files, randomness for each would hardly ever give the two extremes.
    let loses_all = lose_unsynced.or_else(|| [Some(true), Some(false), None, None, None][entropy::below(5) as usize]);
    flushes::finish_oldest(match loses_all {
        Some(true) => 0,
        None if flushes::count() > 0 => entropy::below(flushes::count() as u64 + 1) as usize,
        _ => flushes::count(),
    });
    flushes::abandon();
    let kept = match loses_all {
        Some(true) => journal::start(),
        None if entropy::below(2) == 0 => journal::start() + entropy::below(journal::end() - journal::start() + 1),
        _ => journal::end(),
    };
    let fate = || match loses_all {
        Some(true) => Fate::Dropped,
        Some(false) => Fate::Kept,
        None => FATES[entropy::below(FATES.len() as u64) as usize],
    };
    let lost = listed_files().iter().filter_map(|inode| inode.regular()).try_for_each(|file| file.lose(fate(), kept));
    lost.and_then(|()| journal::roll_back(kept, lose_unsynced.is_none())).expect("the store takes back what it held");
    DISK.is_frozen.set(false);
    disk_clock::set_frozen(DISK.is_stalled.get());
}
