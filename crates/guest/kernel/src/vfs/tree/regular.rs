//! The contents of a regular file.

use super::{
    Inode, Quota, Volume, durability,
    version::{Bytes, Undo, Version},
};
use crate::{
    mm::{Backing, Extent, follow_copy_up},
    prelude::*,
};
use core::ops::Range;
use linux_raw_sys::general::{F_SEAL_FUTURE_WRITE, F_SEAL_GROW, F_SEAL_SEAL, F_SEAL_SHRINK, F_SEAL_WRITE};
use lockstep_platform::base::BaseFile;

pub struct Regular {
    live: RefCell<Version>,
    /// Set while a power loss could take changes away.
    undo: RefCell<Option<Box<Undo>>>,
    quota: Rc<Quota>,
    charged_bytes: Cell<u64>,
    /// How many open file descriptions it has.
    pub opens: Cell<u32>,
    pub seals: Cell<u32>,
    /// It was made with `O_TMPFILE`, and may yet be given a name.
    pub linkable: Cell<bool>,
}

fn pages_around(range: &Range<u64>) -> Range<u64> {
    range.start / PAGE as u64 * PAGE as u64..range.end.next_multiple_of(PAGE as u64)
}

impl Regular {
    pub fn empty(volume: &Volume) -> Self {
        Self {
            live: RefCell::default(),
            undo: RefCell::default(),
            quota: volume.quota.clone(),
            charged_bytes: Cell::new(0),
            opens: Cell::new(0),
            seals: Cell::new(F_SEAL_SEAL),
            linkable: Cell::new(false),
        }
    }

    pub fn over(file: BaseFile, size: u64, volume: &Volume) -> Self {
        let regular = Self::empty(volume);
        regular.live.replace(Version { bytes: Bytes::Base(Rc::new(file)), size, ..Version::default() });
        regular
    }

    pub fn size(&self) -> u64 {
        self.live.borrow().size
    }

    pub fn occupied_bytes(&self) -> u64 {
        let live = self.live.borrow();
        // Stores through a mapping are unseen, and archivers take a file with no blocks for one hole.
        let unseen = live.bytes.extent().is_some_and(|extent| extent.was_mapped_for_writing())
            || matches!(live.bytes, Bytes::Base(_));
        self.charged_bytes.get().max(if unseen { live.size.next_multiple_of(PAGE as u64) } else { 0 })
    }

    pub fn read(&self, offset: u64, to: &mut Writer) -> Result {
        let live = self.live.borrow();
        match live.size.saturating_sub(offset) {
            0 => Ok(0),
            left => live.bytes.read(offset, left as usize, to),
        }
    }

    pub fn next_data(&self, offset: u64) -> Option<Range<u64>> {
        self.live.borrow().bytes.next_data(offset..self.size())
    }

    /// Writes up to `most` bytes, or nothing if the disk has no room for them all.
    pub fn write(&self, inode: &Rc<Inode>, offset: u64, most: usize, from: &mut Reader) -> Result {
        let range = offset..offset.saturating_add(most.min(from.remaining()) as u64);
        self.refuse_if_sealed(F_SEAL_WRITE | F_SEAL_FUTURE_WRITE, range.end)?;
        let extent = self.own(inode, u64::MAX, range.clone())?;
        self.reserve(&range)?;
        self.clear_tail(&extent, offset);
        let written = extent.write(offset, most, from)?;
        self.grow_to(offset + written as u64);
        Ok(written)
    }

    pub fn resize(&self, inode: &Rc<Inode>, size: u64) -> Result<()> {
        let cut = size.min(self.size())..Extent::BYTES;
        self.refuse_if_sealed(if size < self.size() { F_SEAL_SHRINK } else { 0 }, size)?;
        self.own(inode, size, cut.clone())?.discard(cut);
        self.release(size..Extent::BYTES);
        self.live.borrow_mut().size = size;
        Ok(())
    }

    /// Sets room aside without using memory for it.
    pub fn allocate(&self, inode: &Rc<Inode>, range: Range<u64>, keep_size: bool) -> Result<()> {
        self.refuse_if_sealed(0, range.end)?;
        let extent = self.own(inode, u64::MAX, 0..0)?;
        self.reserve(&range)?;
        if !keep_size {
            self.clear_tail(&extent, range.end);
            self.grow_to(range.end);
        }
        Ok(())
    }

    pub fn punch_hole(&self, inode: &Rc<Inode>, range: Range<u64>) -> Result<()> {
        self.refuse_if_sealed(F_SEAL_WRITE | F_SEAL_FUTURE_WRITE, 0)?;
        self.own(inode, u64::MAX, range.clone())?.discard(range.clone());
        self.release(range);
        Ok(())
    }

    /// The pages for a mapping. A base file stays in the base until it may be written.
    pub fn backing(&self, inode: &Rc<Inode>, shared_write: bool) -> Result<Backing> {
        if shared_write {
            self.refuse_if_sealed(F_SEAL_WRITE | F_SEAL_FUTURE_WRITE, 0)?;
        } else if let Bytes::Base(file) = &self.live.borrow().bytes {
            return Ok(Backing::Base(file.clone()));
        }
        self.own(inode, u64::MAX, 0..0).map(Backing::Extent)
    }

    /// Checks a change that `seals` forbid, and that needs the file to reach `end`.
    fn refuse_if_sealed(&self, seals: u32, end: u64) -> Result<()> {
        if end > Extent::BYTES {
            return Err(Errno::EFBIG);
        }
        let seals = seals | if end > self.size() { F_SEAL_GROW } else { 0 };
        if self.seals.get() & seals == 0 { Ok(()) } else { Err(Errno::EPERM) }
    }

    /// Gets ready to change a range. A base file is copied up, as far as `keep_bytes`.
    fn own(&self, inode: &Rc<Inode>, keep_bytes: u64, changing: Range<u64>) -> Result<Rc<Extent>> {
        self.prepare_undo(inode, changing)?;
        if let Bytes::Own(extent) = &self.live.borrow().bytes {
            return Ok(extent.clone());
        }
        let (extent, kept) = (Extent::new()?, 0..self.size().min(keep_bytes));
        self.reserve(&kept)?;
        self.live.borrow().bytes.copy_to(&extent, kept)?;
        let before = core::mem::replace(&mut self.live.borrow_mut().bytes, Bytes::Own(extent.clone()));
        if let Bytes::Base(original) = before {
            follow_copy_up(&extent, &original)?;
        }
        Ok(extent)
    }

    fn prepare_undo(&self, inode: &Rc<Inode>, changing: Range<u64>) -> Result<()> {
        if !durability::enlist(inode) {
            return Ok(());
        }
        self.undo.borrow_mut().get_or_insert_with(|| Undo::new(self.live.borrow().clone())).save(changing)
    }

    /// Gets ready for stores through a mapping, which may change any byte unseen.
    pub fn expect_stores(&self, inode: &Rc<Inode>) -> Result<()> {
        self.prepare_undo(inode, 0..Extent::BYTES)
    }

    /// Before the file grows to `end`, forgets what a mapping stored past its old end.
    fn clear_tail(&self, extent: &Extent, end: u64) {
        if extent.was_mapped_for_writing() {
            extent.discard(self.size()..end);
        }
    }

    fn grow_to(&self, end: u64) {
        let mut live = self.live.borrow_mut();
        live.size = live.size.max(end);
    }

    fn reserve(&self, range: &Range<u64>) -> Result<()> {
        let pages = pages_around(range);
        let new_bytes: u64 = self.live.borrow().allocated.gaps(&pages).map(|gap| gap.end - gap.start).sum();
        if new_bytes > 0 {
            self.quota.charge(new_bytes)?;
            self.charged_bytes.update(|charged| charged + new_bytes);
            self.live.borrow_mut().allocated.insert(pages);
        }
        Ok(())
    }

    /// Gives back the pages that lie wholly inside a range.
    fn release(&self, range: Range<u64>) {
        let pages = range.start.next_multiple_of(PAGE as u64)..range.end / PAGE as u64 * PAGE as u64;
        if !pages.is_empty() {
            self.live.borrow_mut().allocated.remove(pages);
            self.recount();
        }
    }

    fn recount(&self) {
        let bytes = self.live.borrow().allocated.iter().map(|pages| pages.end - pages.start).sum();
        let before = self.charged_bytes.replace(bytes);
        self.quota.recount(before, bytes);
    }

    /// Makes the contents durable.
    pub(super) fn commit(&self, inode: &Rc<Inode>) -> Result<()> {
        drop(self.undo.take());
        if self.may_be_stored_to() { self.expect_stores(inode) } else { Ok(()) }
    }

    /// Whether a mapping is left, and one has been writable.
    pub fn may_be_stored_to(&self) -> bool {
        let live = self.live.borrow();
        live.bytes.extent().is_some_and(|extent| extent.was_mapped_for_writing() && Rc::strong_count(extent) > 1)
    }

    pub(super) fn roll_back(&self) {
        if let Some(undo) = self.undo.take() {
            self.live.replace(undo.restore().expect("the memory file takes back what it held"));
            self.recount();
        }
    }
}

impl Drop for Regular {
    fn drop(&mut self) {
        self.quota.recount(self.charged_bytes.get(), 0);
    }
}
