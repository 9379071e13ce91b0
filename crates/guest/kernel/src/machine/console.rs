//! The standard output and error of the member's command, and its programs' assertions.

use super::outbox;
use crate::{
    file::{File, OpenFile, Stat, new_inode_number, no_offset},
    io::pipe,
    prelude::*,
    sched::{self, Events, WaitQueue, clock},
};
use alloc::collections::BTreeSet;
use linux_raw_sys::general::{O_WRONLY, S_IFIFO};
use lockstep_device::{FromGuest, Stream, layout::MAX_CHUNK_BYTES};

/// Looks like a pipe whose reader is never slow.
struct Console<F> {
    take: F,
    inode: u64,
    never_changes: WaitQueue,
}

pub fn open(stream: Stream) -> Rc<OpenFile> {
    open_to(move |bytes| print(&FromGuest::Output { stream, at_ns: clock::now(), bytes }))
}

fn open_to(take: impl Fn(&[u8]) + 'static) -> Rc<OpenFile> {
    let console = Console { take, inode: new_inode_number(), never_changes: WaitQueue::default() };
    OpenFile::new(Rc::new(console), O_WRONLY)
}

/// The end of some output that is shown only if it is needed.
#[derive(Clone)]
pub struct Tail(Rc<RefCell<Vec<u8>>>, usize);

impl Tail {
    pub fn of(most_bytes: usize) -> Self {
        Self(Rc::default(), most_bytes)
    }

    pub fn take(&self) -> Vec<u8> {
        self.0.take()
    }

    pub fn open(&self) -> Rc<OpenFile> {
        let Self(kept, most_bytes) = self.clone();
        open_to(move |bytes| {
            let kept = &mut *kept.borrow_mut();
            kept.extend(bytes);
            kept.drain(..kept.len().saturating_sub(most_bytes));
        })
    }

    pub fn print(&self) {
        self.0.take().split(|byte| *byte == b'\n').filter(|line| !line.is_empty()).for_each(print_line);
    }
}

/// Adds a line of the kernel's own to the member's standard error.
pub fn print_line(line: &[u8]) {
    print(&FromGuest::Line { at_ns: clock::now(), bytes: line });
}

fn print(output: &FromGuest) {
    if super::boot().prints_roles { outbox::send_in_flight(output) } else { outbox::send(output) }
}

/// The live processes that have written assertions.
static ASSERTERS: Global<RefCell<BTreeSet<u32>>> = Global::new(RefCell::new(BTreeSet::new()));

/// The agent makes lines of them, and may end the episode for one.
pub fn report_assertions(from: &mut Reader) -> Result {
    let writer = crate::process::current();
    let (process, thread) = (writer.process.pid, writer.tid());
    ASSERTERS.borrow_mut().insert(process);
    send_in_pieces(from, |bytes| {
        outbox::send_in_flight(&FromGuest::Assertions { process, thread, at_ns: clock::now(), bytes })
    })
}

/// Sees each process end, since the agent may wait for the rest of a line.
pub fn end_assertions(process: u32) {
    if ASSERTERS.borrow_mut().remove(&process) {
        outbox::send(&FromGuest::AsserterEnded { process, at_ns: clock::now() });
    }
}

fn send_in_pieces(from: &mut Reader, send: impl Fn(&[u8])) -> Result {
    let wanted = from.remaining();
    while from.remaining() > 0 && super::power::is_on() {
        send(&from.read_vec(MAX_CHUNK_BYTES)?);
        if from.remaining() > 0 && !crate::process::try_current().is_some_and(|thread| thread.is_ending()) {
            sched::preempt_point();
        }
    }
    Ok(wanted)
}

impl<F: Fn(&[u8]) + 'static> File for Console<F> {
    fn write(&self, _: &OpenFile, offset: Option<u64>, from: &mut Reader) -> Result {
        no_offset(offset)?;
        send_in_pieces(from, &self.take)
    }

    fn poll(&self) -> Events {
        Events::OUT
    }

    fn wait_queue(&self) -> Option<WaitQueue> {
        Some(self.never_changes.clone())
    }

    fn stat(&self) -> Result<Stat> {
        Ok(Stat::anonymous(self.inode, S_IFIFO | 0o666))
    }

    fn name(&self) -> Vec<u8> {
        format!("pipe:[{}]", self.inode).into_bytes()
    }

    fn ioctl(&self, _: &OpenFile, request: u32, argument: Addr) -> Result {
        pipe::ioctl(0, request, argument)
    }
}
