//! The contents of a regular file, and the room that they take.

use super::{
    Errors, Inode, Quota, Volume,
    cache::Cache,
    durability::{self, Chore, Pending},
    flushes,
    journal::{self, Position, Undo},
    old_pages::OldPages,
    unflushed::{Fate, Unflushed},
};
use crate::{
    cgroup::memory::{self, Charge, Kind, Request, Room},
    machine,
    mm::{Backing, Extent, overlap, pages_around, pages_inside},
    prelude::*,
    sched,
    vfs::{Storage, shared},
};
use core::ops::Range;
use linux_raw_sys::general::{F_SEAL_FUTURE_WRITE, F_SEAL_GROW, F_SEAL_SEAL, F_SEAL_SHRINK, F_SEAL_WRITE};
use lockstep_platform::base::BaseFile;
use rangemap::RangeSet;

/// A long write goes in pieces, so that write-back can keep up with it.
const PIECE_BYTES: u64 = 1 << 20;
const CUT_PIECE_BYTES: u64 = 16 << 20;
const WRITE_SEALS: u32 = F_SEAL_WRITE | F_SEAL_FUTURE_WRITE;

pub struct Regular {
    pub(super) extent: Rc<Extent>,
    /// Set while the disk has something else.
    pub(super) pending: Cell<Option<Box<Pending>>>,
    pub errors: Errors,
    pub(super) cache: Cache,
    /// The whole pages that count against the cap. Those that were only reserved take no memory.
    allocated: RefCell<RangeSet<u64>>,
    quota: Rc<Quota>,
    charged_bytes: Cell<u64>,
    /// `None` on a disk, whose pages Linux could reclaim.
    in_memory: Option<Charge>,
    /// Only the journal holds it, so it does not count against the cap.
    is_removed: Cell<bool>,
    /// If it was cut to nothing since it was last closed, how many power losses came before that.
    emptied_after: Cell<Option<u32>>,
    /// How many [`Held`](super::Held) there are of it.
    pub(super) holders: Cell<u32>,
    /// `fallocate` has given it blocks from its start up to here.
    pub(super) preallocated_to: Cell<u64>,
    /// How many open file descriptions it has.
    pub opens: Cell<u32>,
    /// How many of those may write, and how many processes run it. As on Linux, each kind keeps out the other.
    pub writers: Cell<u32>,
    pub runners: Cell<u32>,
    pub seals: Cell<u32>,
    /// It was made with `O_TMPFILE`, and may yet be given a name.
    pub linkable: Cell<bool>,
    /// Its lines [count as assertions](crate::vfs::sdk_files).
    pub is_heard: Cell<bool>,
    /// A recording must carry it once its size has been seen.
    pub(super) size_is_a_use: Cell<bool>,
}

impl Regular {
    fn new(extent: Extent, volume: &Volume) -> Self {
        Self {
            extent: Rc::new(extent),
            pending: Cell::new(None),
            errors: Errors::default(),
            cache: Cache::default(),
            allocated: RefCell::default(),
            quota: volume.quota.clone(),
            charged_bytes: Cell::new(0),
            in_memory: (volume.kind.storage == Storage::Memory).then(|| Charge::new(Kind::File)),
            is_removed: Cell::new(false),
            emptied_after: Cell::new(None),
            holders: Cell::new(0),
            preallocated_to: Cell::new(0),
            opens: Cell::new(0),
            writers: Cell::new(0),
            runners: Cell::new(0),
            seals: Cell::new(F_SEAL_SEAL),
            linkable: Cell::new(false),
            is_heard: Cell::new(false),
            size_is_a_use: Cell::new(false),
        }
    }

    pub fn empty(volume: &Volume) -> Self {
        Self::new(Extent::default(), volume)
    }

    /// One that the kernel makes up. It counts against no cap.
    pub fn holding(bytes: &[u8], volume: &Volume) -> Result<Self> {
        let file = Self::empty(volume);
        file.extent.write(0, bytes.len(), &mut Reader::kernel(bytes)).map(|_| file)
    }

    pub fn over(file: Rc<BaseFile>, size: u64, volume: &Volume) -> Self {
        Self::new(Extent::over(file, size), volume)
    }

    pub fn size(&self) -> u64 {
        if self.size_is_a_use.get() {
            self.extent.note_use();
        }
        self.extent.size()
    }

    pub fn occupied_bytes(&self) -> u64 {
        let in_base = if self.extent.is_from_base() { self.size().next_multiple_of(PAGE as u64) } else { 0 };
        self.charged_bytes.get().max(in_base)
    }

    pub fn read(&self, offset: u64, to: &mut Writer) -> Result {
        self.extent.read(offset, to)
    }

    pub fn next_data(&self, offset: u64) -> Option<Range<u64>> {
        self.extent.next_data(offset)
    }

    /// Comes before a write to a file in memory, and kills until the running thread's limits have room for its pages.
    /// If that kills the thread itself, it gives how much of the range fits. The range is asked for again after a wait.
    pub fn make_room(&self, range: impl Fn() -> Range<u64>) -> Option<u64> {
        let is_allowed = |range: &Range<u64>| self.refuse_if_sealed(WRITE_SEALS, range.end).is_ok();
        let range = || Some(overlap(&range(), &(0..Extent::BYTES))).filter(is_allowed).unwrap_or_default();
        let Room::Refused(room_bytes) = self.ask_for_room(range, true) else { return None };
        let mut left_bytes = room_bytes - room_bytes % PAGE as u64;
        let end = self.in_memory.as_ref()?.gaps(&pages_around(&range())).into_iter().find_map(|gap| {
            match left_bytes.checked_sub(gap.end - gap.start) {
                Some(rest) => (left_bytes = rest, None).1,
                None => Some(gap.start + left_bytes),
            }
        });
        Some(end.unwrap_or(range().end).saturating_sub(range().start))
    }

    fn ask_for_room(&self, range: impl Fn() -> Range<u64>, may_wait: bool) -> Room {
        let Some(charge) = &self.in_memory else { return Room::Enough };
        let bytes = &|| charge.missing_bytes(&pages_around(&range())).min(self.quota.free_bytes());
        memory::make_room(Request { kind: Kind::File, offset: range().start, bytes, may_wait })
    }

    /// Writes up to `most` bytes, or as many as the disk has room for.
    pub fn write(&self, inode: &Rc<Inode>, offset: u64, most: usize, from: &mut Reader) -> Result {
        let end = offset.saturating_add(most.min(from.remaining()) as u64).min(Extent::BYTES.max(offset + 1));
        self.refuse_if_sealed(WRITE_SEALS, end)?;
        require_power(inode)?;
        if durability::prepare(inode) && durability::fails() {
            return Err(Errno::EIO);
        }
        let mut next = offset;
        while next < end {
            let piece = next..end.min(next + PIECE_BYTES);
            match self.write_piece(inode, &piece, from) {
                Err(error) if next == offset => return Err(error),
                written => next += written.unwrap_or(0) as u64,
            }
            if next < piece.end {
                break;
            }
        }
        shared::note_written(inode, offset..next);
        Ok((next - offset) as usize)
    }

    /// Gives it other contents beneath the file system, so no fault of the disk is met.
    pub fn replace(&self, inode: &Rc<Inode>, bytes: &[u8]) -> Result<()> {
        self.settle(inode)?;
        self.extent.write(0, bytes.len(), &mut Reader::kernel(bytes))?;
        self.release(bytes.len() as u64..Extent::BYTES);
        self.extent.resize(bytes.len() as u64)
    }

    fn write_piece(&self, inode: &Rc<Inode>, piece: &Range<u64>, from: &mut Reader) -> Result {
        let (piece, size) = (self.reserve_some(piece)?, self.size());
        let mut write = || self.extent.write(piece.start, (piece.end - piece.start) as usize, from);
        if !durability::prepare(inode) {
            return write();
        }
        self.cache.note_change(&self.extent, &piece);
        self.track(inode, |changes| {
            changes.note_write(&self.extent, &piece)?;
            let written = write()?;
            if self.size() > size {
                changes.note_append(self.size());
            }
            Ok(written)
        })
    }

    /// Serves a mapping's first store to a page, and gives the pages that may now be stored to.
    pub fn admit_stores(&self, inode: &Rc<Inode>, page: u64, may_open_ahead: bool) -> Result<Range<u64>> {
        require_power(inode)?;
        let needed = page..page + PAGE as u64;
        let mut wanted = if may_open_ahead { self.extent.pages_to_open(page) } else { needed.clone() };
        wanted.end = self.in_memory.as_ref().map_or(wanted.end, |charge| charge.end_ahead(&needed, wanted.end));
        let is_reserved = self.unreserved_bytes(&wanted) <= self.quota.free_bytes();
        let pages = if is_reserved { wanted } else { needed.clone() };
        let pages = match self.ask_for_room(|| pages.clone(), false) {
            Room::Enough => pages,
            Room::Awaited => needed,
            Room::Refused(_) => return Err(Errno::EINTR),
        };
        self.reserve(&pages)?;
        if durability::prepare(inode) {
            self.cache.note_change(&self.extent, &pages);
            self.track(inode, |changes| changes.note_write(&self.extent, &pages))?;
            durability::note_stores();
        }
        self.extent.open(pages.clone())?;
        Ok(pages)
    }

    pub fn resize(&self, inode: &Rc<Inode>, size: u64) -> Result<()> {
        self.refuse_if_sealed(if size < self.size() { F_SEAL_SHRINK } else { 0 }, size)?;
        self.await_reshaping(inode, &(size..Extent::BYTES))?;
        self.emptied_after.update(|before| if size == 0 { Some(durability::losses()) } else { before });
        self.reshape(inode, size..self.size().next_multiple_of(PAGE as u64).max(size), Some(size))?;
        self.release(size..Extent::BYTES);
        Ok(())
    }

    /// One of its open file descriptions has gone.
    pub fn note_closed(&self, inode: &Rc<Inode>) {
        let was_emptied = self.emptied_after.take() == Some(durability::losses());
        if was_emptied && inode.attributes().links > 0 && inode.volume.is_disk() {
            durability::defer(Chore::WriteBackReplacement(Rc::downgrade(inode)));
        }
    }

    /// Sets room aside without using memory for it.
    pub fn allocate(&self, inode: &Rc<Inode>, range: Range<u64>, keep_size: bool) -> Result<()> {
        self.refuse_if_sealed(0, range.end)?;
        self.await_reshaping(inode, &(0..0))?;
        self.reserve_whole(&range)?;
        self.preallocated_to.update(|end| if range.start <= end { end.max(range.end) } else { end });
        if keep_size || range.end <= self.size() { Ok(()) } else { self.reshape(inode, 0..0, Some(range.end)) }
    }

    pub fn punch_hole(&self, inode: &Rc<Inode>, range: Range<u64>) -> Result<()> {
        self.refuse_if_sealed(WRITE_SEALS, 0)?;
        let range = overlap(&range, &durability::WHOLE_FILE);
        self.await_reshaping(inode, &range)?;
        self.reshape(inode, range.clone(), None)?;
        self.release(range);
        Ok(())
    }

    /// Makes a range read as zeroes, and keeps room for it. It changes nothing if there is none.
    pub fn zero(&self, inode: &Rc<Inode>, range: Range<u64>, keep_size: bool) -> Result<()> {
        self.refuse_if_sealed(WRITE_SEALS, range.end)?;
        self.await_reshaping(inode, &range)?;
        self.reserve_whole(&range)?;
        self.reshape(inode, range.clone(), None)?;
        self.allocate(inode, range, keep_size)
    }

    /// Whether a range's pages can be kept for a power loss once they are cut. Those of the base would need new memory.
    pub(super) fn can_undo(&self, cut: &Range<u64>) -> bool {
        cut.is_empty() || self.bytes_in(cut) <= durability::budget_bytes() + self.charged_bytes.get()
    }

    fn bytes_in(&self, range: &Range<u64>) -> u64 {
        self.extent.data_in(range).iter().map(|data| data.end - data.start).sum()
    }

    /// Gives what the disk has of a range that is about to be cut. A large one is freed as it is copied, so it is never held twice.
    fn keep_cut(&self, changes: &mut Unflushed, cut: &Range<u64>) -> Result<OldPages> {
        if self.bytes_in(cut) <= CUT_PIECE_BYTES {
            return changes.cut(&self.extent, cut, true);
        }
        // Linux would copy nothing.
        sched::off_the_clock(|| {
            let (mut kept, mut start) = (OldPages::default(), cut.start);
            while start < cut.end {
                let data_start = self.extent.next_data(start).map_or(cut.end, |data| data.start);
                let piece = start..cut.end.min((data_start + 1).next_multiple_of(CUT_PIECE_BYTES));
                kept.append(changes.cut(&self.extent, &piece, true)?);
                self.extent.discard(piece.clone())?;
                start = piece.end;
            }
            Ok(kept)
        })
    }

    /// Makes a range a hole and perhaps changes the size, as one change in the journal.
    fn reshape(&self, inode: &Rc<Inode>, cut: Range<u64>, new_size: Option<u64>) -> Result<()> {
        let apply = || new_size.map_or_else(|| self.extent.discard(cut.clone()), |size| self.extent.resize(size));
        require_power(inode)?;
        if !durability::prepare(inode) {
            shared::note_cut(inode, &cut);
            return apply();
        }
        self.keep_deadline(inode);
        flushes::finish_for(inode);
        self.cache.note_change(&self.extent, &cut);
        let can_undo = self.can_undo(&cut);
        let undo = self.track(inode, |changes| {
            let size = changes.size;
            let pages = match can_undo {
                _ if cut.is_empty() => OldPages::default(),
                true => self.keep_cut(changes, &cut)?,
                false => changes.cut(&self.extent, &cut, false)?,
            };
            apply()?;
            // A hole at the end may take the last page of an append, which then cannot carry the size.
            if new_size.is_some() || cut.end >= self.size() {
                changes.note_resize(self.size());
            }
            Ok::<_, Errno>(Undo::Contents { file: Rc::downgrade(inode), size, cut: cut.clone(), pages })
        })?;
        journal::record(inode, undo);
        if !can_undo {
            journal::commit();
        }
        Ok(())
    }

    /// Brings a range into the cache, with no wait. Nothing is read ahead from a disk that could fail or delay that.
    pub fn read_ahead(&self, range: &Range<u64>) {
        if let Some((pages, _)) = self.cache.missing(&self.extent, range).filter(|_| machine::are_reads_sound()) {
            self.cache.fill(&self.extent, &pages);
        }
    }

    pub fn cached_around(&self, page: u64) -> Range<u64> {
        self.cache.run_around(&self.extent, page)
    }

    pub fn is_cached(&self, range: &Range<u64>) -> bool {
        self.cache.missing(&self.extent, range).is_none()
    }

    /// Waits until the cache has a range.
    pub fn fetch(&self, range: &Range<u64>) -> Result<()> {
        let Some((pages, bytes)) = self.cache.missing(&self.extent, range) else { return Ok(()) };
        machine::read_disk(bytes).map(|()| self.cache.fill(&self.extent, &pages))
    }

    /// Does what a program could see of a write-back that no flush follows.
    pub fn begin_write_back(&self, inode: &Rc<Inode>, range: &Range<u64>) -> Result<()> {
        if inode.volume.is_disk() { self.extent.clear_tail_among(&pages_around(range)) } else { Ok(()) }
    }

    /// Drops a range's clean pages from the cache, also those that differ from the disk.
    pub fn evict(&self, inode: &Rc<Inode>, range: &Range<u64>) -> Result<()> {
        if !durability::prepare(inode) {
            return Ok(());
        }
        // Linux begins to write the dirty ones back first.
        self.begin_write_back(inode, range)?;
        self.track(inode, |changes| {
            changes.clean_parts(range).for_each(|clean| self.cache.evict(&self.extent, &clean));
            changes.evict(&self.extent, range)
        })
    }

    /// The pages for a mapping, and whether a shared one may store to them.
    pub fn backing(&self, shared_write: bool) -> Result<(Backing, bool)> {
        let writable = self.refuse_if_sealed(WRITE_SEALS, 0);
        if shared_write {
            writable?;
        }
        Ok((Backing::File(self.extent.clone()), writable.is_ok()))
    }

    pub fn may_be_stored_to(&self) -> bool {
        self.extent.may_be_stored_to()
    }

    /// Checks a change that `seals` forbid, and that needs the file to reach `end`.
    fn refuse_if_sealed(&self, seals: u32, end: u64) -> Result<()> {
        if end > Extent::BYTES {
            return Err(Errno::EFBIG);
        }
        let seals = seals | if end > self.size() { F_SEAL_GROW } else { 0 };
        if self.seals.get() & seals == 0 { Ok(()) } else { Err(Errno::EPERM) }
    }

    fn unreserved_bytes(&self, range: &Range<u64>) -> u64 {
        self.allocated.borrow().gaps(&pages_around(range)).map(|gap| gap.end - gap.start).sum()
    }

    /// Data that is not reserved comes from the base, and has its blocks already.
    pub fn lacks_blocks(&self, range: &Range<u64>) -> bool {
        let is_data =
            |gap: &Range<u64>| self.extent.data_in(gap).first().is_some_and(|data| pages_around(data) == *gap);
        !self.allocated.borrow().gaps(&pages_around(range)).all(|gap| is_data(&gap))
    }

    fn reserve(&self, range: &Range<u64>) -> Result<()> {
        let new_bytes = self.unreserved_bytes(range);
        if new_bytes > 0 {
            self.quota.charge(new_bytes, || self.lacks_blocks(range))?;
            self.charged_bytes.update(|charged| charged + new_bytes);
            self.in_memory.iter().for_each(|charge| charge.add(&pages_around(range)));
            self.allocated.borrow_mut().insert(pages_around(range));
        }
        Ok(())
    }

    /// For `fallocate`. As on Linux, one that is killed leaves nothing behind, and one that is larger than its tmpfs takes no memory.
    fn reserve_whole(&self, range: &Range<u64>) -> Result<()> {
        let may_fit = range.end - range.start <= self.quota.caps().0;
        if may_fit && matches!(self.ask_for_room(|| range.clone(), true), Room::Refused(_)) {
            return Err(Errno::EINTR);
        }
        self.reserve(range)
    }

    /// Reserves as much of a range as there is room for, from its start.
    fn reserve_some(&self, range: &Range<u64>) -> Result<Range<u64>> {
        let Err(error) = self.reserve(range) else { return Ok(range.clone()) };
        let lacks_room = |&page: &u64| self.reserve(&(page..page + PAGE as u64)).is_err();
        let end = pages_around(range).step_by(PAGE).find(lacks_room).unwrap_or(range.end);
        if end > range.start { Ok(range.start..end) } else { Err(error) }
    }

    /// Gives back the pages that lie wholly inside a range.
    pub(super) fn release(&self, range: Range<u64>) {
        let pages = pages_inside(&range);
        if !pages.is_empty() {
            self.preallocated_to.update(|end| end.min(pages.start));
            self.in_memory.iter().for_each(|charge| charge.remove(&pages));
            self.allocated.borrow_mut().remove(pages);
            self.recount();
        }
    }

    fn recount(&self) {
        self.charge(self.allocated.borrow().iter().map(|pages| pages.end - pages.start).sum());
    }

    fn charge(&self, bytes: u64) {
        let before = self.charged_bytes.replace(bytes);
        if self.is_removed.get() {
            durability::count_removed(before, bytes);
        } else {
            self.quota.recount(before, bytes);
        }
    }

    pub(super) fn set_removed(&self, is_removed: bool) {
        let bytes = self.charged_bytes.get();
        self.charge(0);
        self.is_removed.set(is_removed);
        self.charge(bytes);
    }

    /// Does to the dirty pages what a power loss would that keeps the journal up to `kept`.
    pub(super) fn lose(&self, fate: Fate, kept: Position) -> Result<()> {
        if let Some(changes) = self.take_changes() {
            let size = self.size();
            changes.lose(&self.extent, fate, kept)?;
            self.release(self.size()..size.next_multiple_of(PAGE as u64));
        }
        Ok(())
    }

    /// Goes back to an earlier size, with the pages that were cut from it.
    pub(super) fn undo(&self, size: u64, cut: &Range<u64>, pages: &OldPages) -> Result<()> {
        self.extent.resize(size)?;
        pages.restore(&self.extent, cut)?;
        let restored = if cut.is_empty() { Default::default() } else { self.extent.data_in(&pages_around(cut)) };
        self.allocated.borrow_mut().extend(restored);
        self.release(size..Extent::BYTES);
        self.recount();
        Ok(())
    }
}

/// Other members change a shared volume while this one is off.
fn require_power(inode: &Inode) -> Result<()> {
    if inode.volume.is_shared() { Ok(()) } else { durability::require_power() }
}

impl Drop for Regular {
    fn drop(&mut self) {
        self.take_changes();
        self.charge(0);
    }
}
