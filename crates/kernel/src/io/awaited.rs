//! Stands in for the calls of other families until they exist.

use crate::prelude::*;

pub fn with_mask(mask: Addr, _size: usize, wait: impl FnOnce() -> Result) -> Result {
    if mask.is_null() { wait() } else { Err(Errno::ENOSYS) }
}

pub fn raise(_signal: u32) {}

pub fn cpu_clock_ns(_id: i32) -> Result<u64> {
    Err(Errno::EINVAL)
}

pub use crate::fs::lock_command;

pub fn unshare_files(_thread: &Thread) {}

pub struct Process {
    pub pid: u32,
}

pub struct Caller {
    pub process: Process,
}

impl Process {
    pub fn session(&self) -> u32 {
        self.pid
    }

    pub fn group(&self) -> u32 {
        self.pid
    }
}

impl Caller {
    pub fn files(&self) -> Rc<crate::file::FdTable> {
        crate::sched::current().owner::<Thread>().expect("a thread is calling").files()
    }
}

pub fn current() -> Caller {
    Caller { process: Process { pid: 1 } }
}

pub fn all() -> Vec<Process> {
    Vec::new()
}

pub fn send_to_group(_group: u32, _signal: u32) {}
