//! Copies of a file's pages as the disk has them, for a power loss to put back.

use crate::{
    mm::{Extent, overlap, pages_around},
    prelude::*,
};
use core::{cell::LazyCell, ops::Range};

/// The memory of this many unused slots is kept, so that a write and a flush in turn ask the host for none.
const SPARE_SLOTS: u64 = 128;
const READ_BYTES: usize = 64 << 10;
const PAGE_BYTES: u64 = PAGE as u64;

/// Every file's copies, each in a slot of one page.
#[derive(Default)]
struct Slots {
    pages: Rc<Extent>,
    free: RefCell<Vec<u64>>,
    count: Cell<u64>,
}

static SLOTS: Global<LazyCell<Slots>> = Global::new(LazyCell::new(Slots::default));

/// The offset of a slot in use.
struct Slot(u64);

/// A page's bytes. Databases fill new blocks with zeroes before they use them, so those take no slot.
struct OldPage(Option<Slot>);

impl OldPage {
    fn of(page: &[u8]) -> Result<Self> {
        if page.chunks(64).all(|line| line.iter().fold(0, |bits, byte| bits | byte) == 0) {
            return Ok(Self(None));
        }
        let reused = SLOTS.free.borrow_mut().pop();
        let slot = Slot(reused.unwrap_or_else(|| SLOTS.count.replace(SLOTS.count.get() + 1) * PAGE_BYTES));
        SLOTS.pages.write(slot.0, PAGE, &mut Reader::kernel(page))?;
        Ok(Self(Some(slot)))
    }

    fn read(&self) -> Result<[u8; PAGE]> {
        let mut page = [0; PAGE];
        self.0.as_ref().map(|slot| SLOTS.pages.read(slot.0, &mut Writer::kernel(&mut page))).transpose()?;
        Ok(page)
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        SLOTS.free.borrow_mut().push(self.0);
        if SLOTS.count.get() > SPARE_SLOTS && bytes_in_use() == 0 {
            SLOTS.free.take();
            SLOTS.count.set(0);
            SLOTS.pages.resize(0).expect("the store can have holes");
        } else if SLOTS.free.borrow().len() as u64 * PAGE_BYTES > super::durability::budget_bytes() {
            // A large file was cut, and its room may now be needed for others.
            SLOTS.pages.discard(self.0..self.0 + PAGE_BYTES).expect("the store can have holes");
        }
    }
}

/// The memory that all files' copies take.
pub fn bytes_in_use() -> u64 {
    (SLOTS.count.get() - SLOTS.free.borrow().len() as u64) * PAGE_BYTES
}

/// By their offset in the file. A page that has no copy was a hole.
#[derive(Default)]
pub struct OldPages(BTreeMap<u64, OldPage>);

impl OldPages {
    /// Copies whole pages as they are now.
    pub fn save(&mut self, extent: &Extent, pages: &Range<u64>) -> Result<()> {
        for data in extent.data_in(pages) {
            for start in data.clone().step_by(READ_BYTES) {
                let mut bytes = vec![0; READ_BYTES.min((data.end - start) as usize)];
                extent.read(start, &mut Writer::kernel(&mut bytes))?;
                for (offset, page) in (start..).step_by(PAGE).zip(bytes.chunks(PAGE)) {
                    self.0.insert(offset, OldPage::of(page)?);
                }
            }
        }
        Ok(())
    }

    pub fn has(&self, page: u64) -> bool {
        self.0.contains_key(&page)
    }

    /// The bytes of the pages that were not holes.
    pub fn bytes(&self) -> u64 {
        self.0.len() as u64 * PAGE_BYTES
    }

    /// Takes the copies of whole pages away.
    pub fn take(&mut self, pages: &Range<u64>) -> Self {
        Self(self.0.extract_if(pages.clone(), |_, _| true).collect())
    }

    /// Takes the bytes of a range away, and leaves zeroes.
    pub fn split_off(&mut self, range: &Range<u64>) -> Result<Self> {
        let taken = self.take(&pages_around(range));
        for (&page, old) in &taken.0 {
            let cut = overlap(range, &(page..page + PAGE_BYTES));
            if cut.end - cut.start < PAGE_BYTES {
                let mut bytes = old.read()?;
                bytes[(cut.start - page) as usize..(cut.end - page) as usize].fill(0);
                self.0.insert(page, OldPage::of(&bytes)?);
            }
        }
        Ok(taken)
    }

    pub fn append(&mut self, mut other: Self) {
        // To merge takes time by the size of both.
        if other.0.len() < self.0.len() { self.0.extend(other.0) } else { self.0.append(&mut other.0) }
    }

    /// Puts back what lies in a range, as far as the file's end.
    pub fn restore(&self, extent: &Rc<Extent>, range: &Range<u64>) -> Result<()> {
        let range = overlap(range, &(0..extent.size()));
        if range.is_empty() {
            return Ok(());
        }
        extent.discard(range.clone())?;
        for (&page, old) in self.0.range(pages_around(&range)) {
            let part = overlap(&range, &(page..page + PAGE_BYTES));
            let bytes = &old.read()?[(part.start - page) as usize..(part.end - page) as usize];
            extent.write(part.start, bytes.len(), &mut Reader::kernel(bytes))?;
        }
        Ok(())
    }
}
