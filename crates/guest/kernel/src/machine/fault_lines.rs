//! Puts together the faults that programs write to `/run/lockstep/fault`.

use super::{notice, requests::request_fault};
use crate::{
    prelude::*,
    process::{self, Thread},
};
use alloc::rc::Weak;
use lockstep_device::layout::MAX_FAULT_BYTES;

/// The starts of long partitions, which a C library writes a page at a time.
#[derive(Default)]
pub struct FaultLines(RefCell<Vec<(Weak<Thread>, Vec<u8>)>>);

impl FaultLines {
    /// Asks for each fault of a write in turn, and waits until it is in force.
    pub fn write(&self, from: &mut Reader) -> Result {
        let (writer, len) = (Rc::downgrade(&process::current()), from.remaining());
        let mut bytes = self.take_start(&writer);
        if bytes.len() + len > MAX_FAULT_BYTES {
            notice(&format!("a fault of over {} KiB was refused", MAX_FAULT_BYTES >> 10));
            return Err(Errno::EINVAL);
        }
        bytes.extend(from.read_vec(len)?);
        let count = |bracket| bytes.iter().filter(|byte| **byte == bracket).count();
        if bytes.len() >= PAGE && !bytes.ends_with(b"\n") && count(b'[') > count(b']') {
            self.0.borrow_mut().push((writer, bytes));
            return Ok(len);
        }
        let lines = str::from_utf8(&bytes).map_err(|_| Errno::EINVAL)?.lines();
        lines.filter(|line| !line.trim().is_empty()).try_for_each(request_fault).map(|()| len)
    }

    fn take_start(&self, writer: &Weak<Thread>) -> Vec<u8> {
        let mut starts = self.0.borrow_mut();
        starts.retain(|(thread, _)| thread.strong_count() > 0);
        let own = starts.iter().position(|(thread, _)| thread.ptr_eq(writer));
        own.map(|at| starts.swap_remove(at).1).unwrap_or_default()
    }
}
