//! Sparse runs of bytes in the member's memory file.

use crate::prelude::*;
use core::ops::Range;
use lockstep_platform::store;

static FREE_WINDOWS: Global<RefCell<Vec<u64>>> = Global::new(RefCell::new(Vec::new()));
static WINDOWS_USED: Global<Cell<u64>> = Global::new(Cell::new(0));

/// The contents of one file or shared mapping: [`Extent::BYTES`] of zeroes that cost memory only where written.
/// Reads, writes and shared mappings all see the same pages, and a fork of the member copies them.
pub struct Extent {
    start: u64,
    /// Nothing was written or mapped, so there is nothing to discard.
    untouched: Cell<bool>,
    mapped_for_writing: Cell<bool>,
}

impl Extent {
    /// The largest size of a file.
    pub const BYTES: u64 = 1 << 40;

    pub fn new() -> Result<Rc<Self>> {
        let reused = FREE_WINDOWS.borrow_mut().pop();
        let start = match reused {
            Some(start) => start,
            None if WINDOWS_USED.get() < store::STORE_BYTES / Self::BYTES => {
                WINDOWS_USED.replace(WINDOWS_USED.get() + 1) * Self::BYTES
            }
            None => return Err(Errno::ENOSPC),
        };
        Ok(Rc::new(Self { start, untouched: Cell::new(true), mapped_for_writing: Cell::new(false) }))
    }

    /// A range's offset in the store. It also names a shared page, whatever maps it.
    pub fn locate(&self, offset: u64, len: usize) -> Result<u64> {
        if offset.saturating_add(len as u64) <= Self::BYTES { Ok(self.start + offset) } else { Err(Errno::EFBIG) }
    }

    /// Whether a mapping could ever have changed it, unseen by the kernel.
    pub fn was_mapped_for_writing(&self) -> bool {
        self.mapped_for_writing.get()
    }

    pub(super) fn note_mapping(&self, writable: bool) {
        self.untouched.set(false);
        self.mapped_for_writing.update(|before| before || writable);
    }

    /// Reads up to `most` bytes.
    pub fn read(&self, offset: u64, most: usize, to: &mut Writer) -> Result {
        let start = self.locate(offset, most.min(to.remaining()))?;
        to.fill_with(most, |sink, moved| Ok(store::read(start + moved as u64, sink)?))
    }

    /// Writes up to `most` bytes.
    pub fn write(&self, offset: u64, most: usize, from: &mut Reader) -> Result {
        let start = self.locate(offset, most.min(from.remaining()))?;
        self.untouched.set(false);
        from.drain_with(most, |source, moved| Ok(store::write(start + moved as u64, source)?))
    }

    /// Zeroes a range and frees its memory.
    pub fn discard(&self, range: Range<u64>) {
        let end = range.end.min(Self::BYTES);
        if range.start < end && !self.untouched.get() {
            store::discard(self.start + range.start, end - range.start).expect("the memory file can have holes");
        }
    }

    /// The first run of pages in memory that ends after `offset`.
    pub fn next_data(&self, offset: u64) -> Option<Range<u64>> {
        let data = store::next_data(self.locate(offset, 0).ok()?)?;
        let data = data.start - self.start..(data.end - self.start).min(Self::BYTES);
        (!data.is_empty()).then_some(data)
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        self.discard(0..Self::BYTES);
        FREE_WINDOWS.borrow_mut().push(self.start);
    }
}
