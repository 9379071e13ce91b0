//! What pipes, sockets and message queues hold. As on Linux, it counts against the member's memory.

use crate::{
    machine,
    prelude::*,
    process,
    sched::{Timer, clock},
};
use core::cell::LazyCell;

/// The agent, which adds the total to what it measures, hears of it in steps of this size.
const STEP_BYTES: usize = 1 << 20;

static TOTAL_BYTES: Global<Cell<usize>> = Global::new(Cell::new(0));
static REPORTED_BYTES: Global<Cell<usize>> = Global::new(Cell::new(0));
/// A buffer grows in mid-call, where no process can be killed.
static KILLER: Global<LazyCell<Timer>> = Global::new(LazyCell::new(|| {
    Timer::new(|| {
        if is_past_cap() {
            process::kill_largest();
        }
    })
}));

pub fn buffered_bytes() -> usize {
    TOTAL_BYTES.get()
}

fn is_past_cap() -> bool {
    buffered_bytes() as u64 > machine::boot().memory_bytes
}

/// One object's share of the total, until it is dropped.
#[derive(Default)]
pub struct Buffered(Cell<usize>);

impl Buffered {
    #[inline]
    pub fn set(&self, bytes: usize) {
        TOTAL_BYTES.update(|total| total + bytes - self.0.replace(bytes));
        if buffered_bytes().abs_diff(REPORTED_BYTES.get()) >= STEP_BYTES {
            report();
        }
    }
}

impl Drop for Buffered {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[cold]
fn report() {
    machine::report_buffers(buffered_bytes() as u64);
    if REPORTED_BYTES.replace(buffered_bytes()) < buffered_bytes() && is_past_cap() {
        KILLER.set(clock::now());
    }
}
