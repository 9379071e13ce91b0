//! What pipes, sockets and message queues hold. As on Linux, it counts against the member's memory.

use crate::prelude::*;

static TOTAL_BYTES: Global<Cell<usize>> = Global::new(Cell::new(0));

pub fn buffered_bytes() -> usize {
    TOTAL_BYTES.get()
}

/// One object's share of the total, until it is dropped.
#[derive(Default)]
pub struct Buffered(Cell<usize>);

impl Buffered {
    #[inline]
    pub fn set(&self, bytes: usize) {
        TOTAL_BYTES.update(|total| total + bytes - self.0.replace(bytes));
    }
}

impl Drop for Buffered {
    fn drop(&mut self) {
        self.set(0);
    }
}
