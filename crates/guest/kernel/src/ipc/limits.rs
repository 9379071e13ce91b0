//! The limits of an IPC namespace, which `/proc/sys` sets.

use crate::prelude::*;

/// Linux's default for `shmmax` and `shmall`.
const UNBOUNDED: u64 = u64::MAX - (1 << 24);

pub struct Limits {
    pub message_bytes: Cell<u64>,
    /// The capacity of a new queue.
    pub queue_bytes: Cell<u64>,
    pub segment_bytes: Cell<u64>,
    /// Of all segments together.
    pub segment_pages: Cell<u64>,
    /// A segment goes with its last attachment, or with its creator if it has none.
    pub forces_removal: Cell<bool>,
    pub set_len: Cell<u64>,
    /// In all sets together.
    pub semaphores: Cell<u64>,
    pub operations: Cell<u64>,
    /// How many POSIX queues an ordinary user finds room for.
    pub named_queues: Cell<u64>,
    /// The most messages of such a queue, and the longest one: by default, and the most that an ordinary user may ask for.
    pub named_defaults: [Cell<u64>; 2],
    pub named_maxima: [Cell<u64>; 2],
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            message_bytes: 8192.into(),
            queue_bytes: 16_384.into(),
            segment_bytes: UNBOUNDED.into(),
            segment_pages: UNBOUNDED.into(),
            forces_removal: false.into(),
            set_len: 32_000.into(),
            semaphores: 1_024_000_000.into(),
            operations: 500.into(),
            named_queues: 256.into(),
            named_defaults: [10, 8192].map(Cell::new),
            named_maxima: [10, 8192].map(Cell::new),
        }
    }
}
