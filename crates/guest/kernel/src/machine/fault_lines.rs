//! Puts together the faults that programs write to `/run/lockstep/fault`.
//!
//! A line acts once it has its newline, or its file is closed. The agent counts one that gets neither as a missed fault.

use super::{notice, outbox, requests::request_fault};
use crate::{io::cuts::Cuts, prelude::*, process, sched::clock};
use lockstep_device::{FromGuest, layout::MAX_FAULT_BYTES};

/// The line so far of one opening of the file. Its pieces may come from any thread or process.
#[derive(Default)]
pub struct FaultLines {
    start: RefCell<Vec<u8>>,
    last_writer: RefCell<Option<Rc<Cuts>>>,
}

/// Its writer may have died before it wrote the rest, so what there is must not be obeyed.
impl Drop for FaultLines {
    fn drop(&mut self) {
        let start = self.start.take();
        if !start.is_empty() {
            notice(&format!("an unfinished fault was refused: {}", String::from_utf8_lossy(&start)));
        }
    }
}

impl FaultLines {
    /// Asks for each line that a write ends, in turn, and waits until it is in force.
    pub fn write(&self, from: &mut Reader) -> Result {
        let len = from.remaining();
        let mut bytes = self.take_start();
        if bytes.len() + len > MAX_FAULT_BYTES {
            notice(&format!("a fault of over {} KiB was refused", MAX_FAULT_BYTES >> 10));
            return Err(Errno::EINVAL);
        }
        bytes.extend(from.read_vec(len)?);
        let writer = process::try_current().map(|thread| thread.process.cuts.clone());
        let ended = bytes.iter().rposition(|byte| *byte == b'\n').map_or(0, |at| at + 1);
        for line in bytes[..ended].split(|byte| *byte == b'\n') {
            match &writer {
                // It is set aside, where nothing ends it.
                Some(writer) if writer.is_cut_input(line) => Self::default().hold(line),
                _ => request_faults(line)?,
            }
        }
        self.hold(bytes[ended..].trim_ascii_start());
        self.last_writer.replace(writer);
        Ok(len)
    }

    /// Asks for the last line as it stands. If that is refused, and its writer is not told, it is missed.
    pub fn close(&self, is_told: bool) -> Result<()> {
        // A shell closes the file for its command, however that ended.
        if self.last_writer.take().is_some_and(|writer| writer.is_cut_short(&self.start.borrow())) {
            return Ok(());
        }
        let start = self.take_start();
        request_faults(&start).inspect_err(|_| self.hold(if is_told { &[] } else { &start }))
    }

    fn hold(&self, bytes: &[u8]) {
        if self.start.borrow().is_empty() && !bytes.is_empty() {
            outbox::send(&FromGuest::FaultBegun { at_ns: clock::now() });
        }
        self.start.borrow_mut().extend(bytes);
    }

    fn take_start(&self) -> Vec<u8> {
        if !self.start.borrow().is_empty() {
            outbox::send(&FromGuest::FaultResumed);
        }
        self.start.take()
    }
}

fn request_faults(bytes: &[u8]) -> Result<()> {
    let lines = str::from_utf8(bytes).map_err(|_| Errno::EINVAL)?.lines();
    lines.filter(|line| !line.trim().is_empty()).try_for_each(request_fault)
}
