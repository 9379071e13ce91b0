//! Descriptors that stand for processes.

use super::{Process, State, find};
use crate::{
    file::{File, OpenFile, Stat, anonymous_stat, install_anonymous},
    fs,
    prelude::*,
    sched::{Events, WaitQueue},
};
use linux_raw_sys::general::{CAP_SYS_PTRACE, O_CLOEXEC, O_NONBLOCK};

pub const CALLS: &[Call] = calls![__NR_pidfd_open => pidfd_open, __NR_pidfd_getfd => pidfd_getfd];

struct PidFile {
    process: Rc<Process>,
}

impl File for PidFile {
    fn poll(&self) -> Events {
        match self.process.state() {
            State::Zombie => Events::IN,
            State::Reaped => Events::IN | Events::HUP,
            _ => Events::empty(),
        }
    }

    fn wait_queue(&self) -> Option<WaitQueue> {
        Some(self.process.endings.clone())
    }

    fn stat(&self) -> Result<Stat> {
        anonymous_stat()
    }

    fn details(&self) -> String {
        match self.process.state() {
            State::Reaped => "Pid:\t-1\n".into(),
            _ => format!("Pid:\t{}\n", super::current().process.number_of(self.process.pid)),
        }
    }

    fn name(&self) -> Vec<u8> {
        b"anon_inode:[pidfd]".to_vec()
    }
}

pub(super) fn install(thread: &Thread, process: Rc<Process>, flags: u32) -> Result<i32> {
    install_anonymous(thread, Rc::new(PidFile { process }), flags | O_CLOEXEC)
}

pub fn process_of_pidfd(open: &OpenFile) -> Result<Rc<Process>> {
    Ok(open.downcast::<PidFile>().ok_or(Errno::EBADF)?.process.clone())
}

/// As [`process_of_pidfd`], but a process's folder in `/proc` will do too.
pub fn process_to_signal(open: &Rc<OpenFile>) -> Result<Rc<Process>> {
    process_of_pidfd(open).or_else(|_| fs::process_of_folder(open))
}

fn pidfd_open(thread: &Thread, pid: i32, flags: u32) -> Result<i32> {
    if pid <= 0 || flags & !O_NONBLOCK != 0 {
        return Err(Errno::EINVAL);
    }
    install(thread, find(thread.process.resolve(pid as u32).id()).ok_or(Errno::ESRCH)?, flags)
}

fn pidfd_getfd(thread: &Thread, pidfd: i32, fd: i32, flags: u32) -> Result<i32> {
    if flags != 0 {
        return Err(Errno::EINVAL);
    }
    let owner = process_of_pidfd(&*thread.files().get(pidfd)?)?.threads().pop().ok_or(Errno::ESRCH)?;
    thread.credentials().require_control_of(&owner.credentials(), CAP_SYS_PTRACE)?;
    thread.files().install(owner.files().descriptor(fd)?.open, true)
}
