//! `kcmp`: whether two threads share an object.

use super::inspect::find_target;
use crate::{machine, prelude::*};

pub const CALLS: &[Call] = calls![__NR_kcmp => compare];

const FILE: u32 = 0;
const MEMORY: u32 = 1;
const DESCRIPTORS: u32 = 2;
const FOLDERS: u32 = 3;
const HANDLERS: u32 = 4;
const IO_CONTEXT: u32 = 5;
const SEMAPHORE_UNDOING: u32 = 6;
const EPOLL_ITEM: u32 = 7;

fn compare(caller: &Thread, first: u32, second: u32, kind: u32, first_fd: i32, second_fd: i32) -> Result {
    let identity = |thread: &Thread, fd| {
        Ok(match kind {
            FILE => Rc::as_ptr(&thread.files().descriptor(fd)?.open).addr(),
            MEMORY => thread.space().map_or(0, |space| Rc::as_ptr(&space).addr()),
            DESCRIPTORS => Rc::as_ptr(&thread.files()).addr(),
            FOLDERS => Rc::as_ptr(&thread.fs()).addr(),
            HANDLERS => thread.process.signals.handlers_identity(),
            // Linux makes these only for a thread that needs one, and two that have none are equal.
            IO_CONTEXT | SEMAPHORE_UNDOING => 0,
            EPOLL_ITEM => return Err(machine::unsupported("kcmp of an epoll item", Errno::EINVAL)),
            _ => return Err(Errno::EINVAL),
        })
    };
    let (first, second) = (find_target(caller, first)?, find_target(caller, second)?);
    // Three says that they differ, with no order, which would show the kernel's addresses.
    Ok(if identity(&first, first_fd)? == identity(&second, second_fd)? { 0 } else { 3 })
}
