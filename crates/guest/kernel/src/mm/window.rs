//! Places in the store, which is so large that each file or shared mapping can have a terabyte to itself.

use crate::prelude::*;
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
