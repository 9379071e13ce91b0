//! What all of a member's sockets of one protocol may hold, as `tcp_mem` and `udp_mem` say on Linux.

use alloc::rc::Rc;
use core::cell::Cell;

/// A socket may hold this much however full the pool is, so that each can go on.
pub const LEAST_BYTES: usize = 4096;

#[derive(Clone)]
pub struct Pool {
    held_bytes: Rc<Cell<usize>>,
    /// Linux's three marks. It saves memory from the first two on, and only the last is a limit.
    pub marks_bytes: Rc<Cell<[usize; 3]>>,
}

impl Default for Pool {
    fn default() -> Self {
        Self::new(usize::MAX)
    }
}

impl Pool {
    pub fn new(limit_bytes: usize) -> Self {
        Self {
            held_bytes: Rc::default(),
            marks_bytes: Rc::new([limit_bytes / 2, limit_bytes / 3 * 2, limit_bytes].into()),
        }
    }

    fn limit_bytes(&self) -> usize {
        self.marks_bytes.get()[2]
    }

    pub fn share(&self) -> Share {
        Share { pool: self.clone(), bytes: 0 }
    }

    pub fn free_bytes(&self) -> usize {
        self.limit_bytes().saturating_sub(self.held_bytes.get())
    }

    /// Whether it holds twice its limit, which windows that were offered earlier can lead to.
    pub fn overflows(&self) -> bool {
        self.held_bytes.get() / 2 > self.limit_bytes()
    }
}

/// What one holder has of a pool, until it is dropped.
pub struct Share {
    pub pool: Pool,
    bytes: usize,
}

impl Share {
    pub fn set(&mut self, bytes: usize) {
        self.pool.held_bytes.update(|held| held + bytes - core::mem::replace(&mut self.bytes, bytes));
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set(0);
    }
}
