//! An init's view of the host's `/proc`, with the two files by which a guest's process learns which pages it holds.
//!
//! An init opens them, and not the agent: a page map that root has opened shows physical addresses.

use rustix::{
    fs::{self, AtFlags, Dir, Mode, OFlags},
    io::Errno,
    process::{self, DumpableBehavior, Pid, PidfdFlags},
};
use std::{
    io::{self, Read},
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

    pub fn read(&self, path: &str) -> io::Result<String> {
        read_whole(self.file(path)?.into())
    }

    /// The device and the inode behind each of a process's descriptors.
    pub fn open_files(&self, host_pid: u32) -> io::Result<Vec<(u64, u64)>> {
        let (folder, mut files) = (self.file(&format!("{host_pid}/fd"))?, Vec::new());
        for entry in Dir::read_from(&folder)? {
            let entry = entry?;
            if !entry.file_name().to_bytes().starts_with(b".") {
                // A file that cannot be looked at, as on a disk that has failed, is none of a member's own.
                let status = fs::statat(&folder, entry.file_name(), AtFlags::empty());
                match status {
                    Err(Errno::IO | Errno::STALE | Errno::NOTCONN) => {}
                    status => files.push(status.map(|it| (it.st_dev, it.st_ino))?),
                }
            }
        }
        Ok(files)
    }

    /// Before Linux 5.14, a process that has changed its user may not read its own `fdinfo`.
    fn read_own(&self, path: &str) -> io::Result<String> {
        let file = self.file(path).or_else(|_| {
            process::set_dumpable_behavior(DumpableBehavior::Dumpable)?;
            self.file(path)
        });
        read_whole(file?.into())
    }

    fn file(&self, path: &str) -> io::Result<OwnedFd> {
        Ok(fs::openat(&self.0, path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?)
    }
}

/// Reads a file of `/proc` in two calls. With no size to go by, the standard way takes eight. A guest's files may have names
/// that are no text.
pub fn read_whole(file: std::fs::File) -> io::Result<String> {
    let mut bytes = Vec::with_capacity(8192);
    file.take(u64::MAX).read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

/// The number after `name` in a file of `/proc`.
pub fn field<T: std::str::FromStr>(text: &str, name: &str) -> Option<T> {
    text.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
}
