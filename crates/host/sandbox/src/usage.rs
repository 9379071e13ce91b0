//! The two files of the host's `/proc` by which a guest's process learns which pages it holds.
//!
//! An init opens them, and not the agent: a page map that root has opened shows physical addresses.

use rustix::{
    fs::{self, Mode, OFlags},
    process::{self, DumpableBehavior, Pid, PidfdFlags},
};
use std::{
    io,
    os::fd::{AsRawFd, OwnedFd},
};

pub struct HostProc(OwnedFd);

impl HostProc {
    /// Call it while the host's files are still in view.
    pub fn open() -> io::Result<Self> {
        Ok(Self(fs::open("/proc", OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?))
    }

    /// In the order of [`USAGE_FDS`](lockstep_device::layout::USAGE_FDS), for a process of the caller's namespace.
    pub fn usage_of(&self, pid: Pid) -> io::Result<[OwnedFd; 2]> {
        let pidfd = process::pidfd_open(pid, PidfdFlags::empty())?;
        let info = self.read_own(&format!("self/fdinfo/{}", pidfd.as_raw_fd()))?;
        let host_pid: i32 = field(&info, "Pid:").ok_or(io::ErrorKind::InvalidData)?;
        Ok([self.file(&format!("{host_pid}/pagemap"))?, self.file(&format!("{host_pid}/statm"))?])
    }

    /// Before Linux 5.14, a process that has changed its user may not read its own `fdinfo`.
    fn read_own(&self, path: &str) -> io::Result<String> {
        let file = self.file(path).or_else(|_| {
            process::set_dumpable_behavior(DumpableBehavior::Dumpable)?;
            self.file(path)
        });
        io::read_to_string(std::fs::File::from(file?))
    }

    fn file(&self, path: &str) -> io::Result<OwnedFd> {
        Ok(fs::openat(&self.0, path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?)
    }
}

/// The number after `name` in a file of `/proc`.
pub fn field<T: std::str::FromStr>(text: &str, name: &str) -> Option<T> {
    text.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
}
