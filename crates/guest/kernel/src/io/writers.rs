//! Who has lately written to a pipe.

use crate::{prelude::*, process};
use smallvec::SmallVec;

const MAX_WRITERS: usize = 64;

static WRITES: Global<Cell<u64>> = Global::new(Cell::new(0));

/// A process's latest.
#[derive(Clone, Copy)]
pub struct Write {
    pub pid: u32,
    /// Its parent when it first wrote.
    pub parent_pid: u32,
    /// Its place among the writes to all pipes.
    pub number: u64,
    pub bytes: usize,
}

#[derive(Default)]
pub(super) struct Writers(RefCell<SmallVec<[Write; 2]>>);

impl Writers {
    pub fn note(&self, bytes: usize) {
        let (Some(thread), writes) = (process::try_current(), &mut *self.0.borrow_mut()) else { return };
        let (pid, number) = (thread.process.pid, WRITES.replace(WRITES.get() + 1));
        let earlier = writes.iter().rposition(|write| write.pid == pid).map(|place| writes.remove(place));
        if writes.len() == MAX_WRITERS {
            writes.remove(0);
        }
        let parent_pid = earlier.map_or_else(|| thread.process.parent_pid(), |write| write.parent_pid);
        writes.push(Write { pid, parent_pid, number, bytes });
    }

    pub fn latest(&self) -> Vec<Write> {
        self.0.borrow().to_vec()
    }
}
