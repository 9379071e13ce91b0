//! Places in the store, which is so large that each file or shared mapping can have a terabyte to itself.

use crate::prelude::*;
use core::ops::Range;
use lockstep_platform::store;

static FREE: Global<RefCell<Vec<u64>>> = Global::new(RefCell::new(Vec::new()));
static USED: Global<Cell<u64>> = Global::new(Cell::new(0));

/// A run of offsets. Its owner must leave zeroes there.
pub(super) struct Window {
    pub start: u64,
}

impl Window {
    pub const BYTES: u64 = 1 << 40;

    pub fn new() -> Result<Self> {
        let reused = FREE.borrow_mut().pop();
        let start = match reused {
            Some(start) => start,
            None if USED.get() < store::STORE_BYTES / Self::BYTES => USED.replace(USED.get() + 1) * Self::BYTES,
            None => return Err(Errno::ENOSPC),
        };
        Ok(Self { start })
    }

    /// A range's offset in the store. It also names a shared page, whatever maps it.
    pub fn locate(&self, offset: u64, len: usize) -> Result<u64> {
        if offset.saturating_add(len as u64) <= Self::BYTES { Ok(self.start + offset) } else { Err(Errno::ENOMEM) }
    }
}

impl Drop for Window {
    fn drop(&mut self) {
        FREE.borrow_mut().push(self.start);
    }
}

/// The pages of an anonymous shared mapping. A fork of the member copies them.
pub struct SharedMemory {
    pub(super) window: Window,
    /// The length of the first mapping. One that has grown since has nothing from there on.
    pub(super) size: u64,
    /// The most that [does not count](super::overshoot) of it and the others that a victim wrote.
    pub(super) overshoot_bytes: Cell<u64>,
}

impl SharedMemory {
    pub(super) fn new(size: u64) -> Result<Rc<Self>> {
        Ok(Rc::new(Self { window: Window::new()?, size, overshoot_bytes: Cell::new(0) }))
    }

    /// What it holds. As on Linux, that includes pages which are no longer mapped.
    pub(super) fn bytes(&self) -> u64 {
        self.bytes_in(0..Window::BYTES)
    }

    pub(super) fn bytes_in(&self, range: Range<u64>) -> u64 {
        store::shared_bytes_in(self.window.start + range.start, range.end - range.start)
            .expect("a window is in the store")
    }

    /// Zeroes a range and frees its memory.
    pub(super) fn discard(&self, range: Range<u64>) {
        store::discard_shared(self.window.start + range.start, range.end - range.start)
            .expect("a window is in the store");
    }
}

impl Drop for SharedMemory {
    fn drop(&mut self) {
        self.discard(0..Window::BYTES);
    }
}
