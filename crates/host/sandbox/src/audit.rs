//! Making sure that after a fork, neither side has kept a file of the other's.
//!
//! A guest copies itself, so it has had both sets in hand. It can get a file only by birth or from its control socket.
//! So if at one moment that socket is empty and no process of the member has the file, none ever will.

use crate::{
    raw,
    usage::{HostProc, field},
};
use rustix::{
    fs,
    process::{self, Pid},
    thread::{sched_getaffinity, sched_getcpu, sched_setaffinity},
};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    io,
    os::fd::{AsFd, AsRawFd, OwnedFd},
};

#[derive(Clone, Serialize, Deserialize)]
pub struct FileId {
    device: u64,
    inode: u64,
    /// On some file systems, a list of mappings has another device than `stat` gives. So this stands for it there.
    name: String,
}

impl FileId {
    pub fn of(file: impl AsFd) -> io::Result<Self> {
        let status = fs::fstat(&file)?;
        let path = std::fs::read_link(format!("/proc/self/fd/{}", file.as_fd().as_raw_fd()))?;
        Ok(Self { device: status.st_dev, inode: status.st_ino, name: last_name(&path.to_string_lossy()).to_owned() })
    }

    fn is_mapped_by(&self, line: &str) -> bool {
        line.split_ascii_whitespace().nth(4).and_then(|inode| inode.parse().ok()) == Some(self.inode)
            && last_name(line) == self.name
    }
}

fn last_name(path: &str) -> &str {
    path.trim_end_matches(" (deleted)").rsplit('/').next().unwrap_or_default()
}

/// It works in an init. That reaps nothing and moves nothing between groups meanwhile, so no process can slip out of its lists.
#[derive(Default)]
pub struct Auditor {
    /// The ids in this namespace of the children that have been listed, by the host's.
    pids: BTreeMap<u32, Pid>,
}

impl Auditor {
    pub fn note_reaped(&mut self, pid: Pid) {
        self.pids.retain(|_, other| *other != pid);
    }

    /// The error says why a member cannot be cleared just now.
    pub fn audit(&mut self, proc: &HostProc, group: Pid, control: &OwnedFd, foreign: &[FileId]) -> io::Result<()> {
        if raw::has_unread_messages(control)? {
            return Err(io::Error::other("it has left descriptors on its socket"));
        }
        let processes = self.processes_in(proc, group)?;
        let before = processes.iter().map(|(host_pid, _)| switches(proc, *host_pid)).collect::<io::Result<Vec<_>>>()?;
        for &(host_pid, _) in &processes {
            let (maps, open) = (proc.read(&format!("{host_pid}/maps"))?, proc.open_files(host_pid)?);
            let is_held = |file: &&FileId| {
                open.contains(&(file.device, file.inode)) || maps.lines().any(|line| file.is_mapped_by(line))
            };
            if let Some(file) = foreign.iter().find(is_held) {
                return Err(io::Error::other(format!("it has kept the other side's {}", file.name)));
            }
        }
        // One that ran could have moved a file to where the search had already been.
        let mut has_run = false;
        for (&(host_pid, pid), before) in processes.iter().zip(before) {
            take_off_its_cpu(pid)?;
            has_run |= switches(proc, host_pid)? != before;
        }
        if has_run || self.processes_in(proc, group)? != processes {
            return Err(io::Error::other("it does not stand still"));
        }
        Ok(())
    }

    fn processes_in(&mut self, proc: &HostProc, group: Pid) -> io::Result<Vec<(u32, Pid)>> {
        let mut found = Vec::new();
        for host_pid in proc.read("thread-self/children")?.split_whitespace().filter_map(|it| it.parse().ok()) {
            let pid = self.pids.get(&host_pid).map_or_else(|| own_pid(proc, host_pid), |pid| Ok(*pid))?;
            self.pids.insert(host_pid, pid);
            if process::getpgid(Some(pid))? == group {
                found.push((host_pid, pid));
            }
        }
        Ok(found)
    }
}

fn own_pid(proc: &HostProc, host_pid: u32) -> io::Result<Pid> {
    let status = proc.read(&format!("{host_pid}/status"))?;
    let innermost = status.lines().find_map(|line| line.strip_prefix("NSpid:")?.split_whitespace().last());
    Ok(innermost.and_then(|pid| Pid::from_raw(pid.parse().ok()?)).ok_or(io::ErrorKind::InvalidData)?)
}

/// How often a process has left a CPU.
fn switches(proc: &HostProc, host_pid: u32) -> io::Result<u64> {
    let status = proc.read(&format!("{host_pid}/status"))?;
    let counts = ["voluntary_ctxt_switches:", "nonvoluntary_ctxt_switches:"].map(|name| field::<u64>(&status, name));
    Ok(counts.into_iter().sum::<Option<_>>().ok_or(io::ErrorKind::InvalidData)?)
}

/// It cannot be running on this one, and the host stops it on any other. One that sleeps is not disturbed.
fn take_off_its_cpu(pid: Pid) -> io::Result<()> {
    let own = sched_getaffinity(Some(pid))?;
    crate::confine::pin(Some(pid), sched_getcpu())?;
    Ok(sched_setaffinity(Some(pid), &own)?)
}
