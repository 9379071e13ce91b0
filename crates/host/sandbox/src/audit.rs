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
    collections::{BTreeMap, HashMap},
    io,
    os::fd::{AsFd, AsRawFd, OwnedFd},
    time::{Duration, Instant},
};

/// After an audit, suspects gather for a millisecond for each so many processes. That is about as long as its listings took.
const PROCESSES_PER_MILLISECOND: usize = 250;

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

/// By group, each process's id on the host and in this namespace.
type Listing = HashMap<Pid, Vec<(u32, Pid)>>;

/// A member that is to be audited.
pub struct Suspect<'a> {
    pub group: Pid,
    pub control: &'a OwnedFd,
    /// The files that it must not have.
    pub foreign: &'a [FileId],
}

impl Suspect<'_> {
    fn among<'a>(&self, listing: &'a Listing) -> &'a [(u32, Pid)] {
        listing.get(&self.group).map_or(&[], Vec::as_slice)
    }
}

/// It works in an init. That reaps nothing and moves nothing between groups meanwhile, so no process can slip out of its lists.
#[derive(Default)]
pub struct Auditor {
    /// The ids in this namespace of the children that have been listed, by the host's.
    pids: BTreeMap<u32, Pid>,
    last_audit: Option<Instant>,
}

impl Auditor {
    pub fn note_reaped(&mut self, pid: Pid) {
        self.pids.retain(|_, other| *other != pid);
    }

    /// How much longer suspects should gather for the next audit.
    pub fn due_in(&self) -> Duration {
        let gap = Duration::from_millis((self.pids.len() / PROCESSES_PER_MILLISECOND) as u64);
        self.last_audit.map_or(Duration::ZERO, |last| gap.saturating_sub(last.elapsed()))
    }

    /// Each error says why that member cannot be cleared just now.
    ///
    /// A listing takes time for every process of the cluster and its forks, so the suspects share the two that they need.
    pub fn audit(&mut self, proc: &HostProc, suspects: &[Suspect]) -> io::Result<Vec<io::Result<()>>> {
        let sockets = Vec::from_iter(suspects.iter().map(|suspect| raw::has_unread_messages(suspect.control)));
        let before = self.list(proc)?;
        let searches = Vec::from_iter(suspects.iter().zip(sockets).map(|(suspect, has_unread)| match has_unread? {
            true => Err(io::Error::other("it has left descriptors on its socket")),
            false => search(proc, suspect.among(&before), suspect.foreign),
        }));
        let after = self.list(proc)?;
        self.last_audit = Some(Instant::now());
        let judge = |(suspect, has_run): (&Suspect, io::Result<bool>)| {
            if has_run? || suspect.among(&before) != suspect.among(&after) {
                return Err(io::Error::other("it does not stand still"));
            }
            Ok(())
        };
        Ok(suspects.iter().zip(searches).map(judge).collect())
    }

    fn list(&mut self, proc: &HostProc) -> io::Result<Listing> {
        let mut listing = Listing::new();
        for host_pid in proc.read("thread-self/children")?.split_whitespace().filter_map(|it| it.parse().ok()) {
            let pid = self.pids.get(&host_pid).map_or_else(|| own_pid(proc, host_pid), |pid| Ok(*pid))?;
            self.pids.insert(host_pid, pid);
            listing.entry(process::getpgid(Some(pid))?).or_default().push((host_pid, pid));
        }
        Ok(listing)
    }
}

/// Fails if one of the processes has a foreign file. Returns whether any of them ran meanwhile, and so could have moved
/// a file to where the search had already been.
fn search(proc: &HostProc, processes: &[(u32, Pid)], foreign: &[FileId]) -> io::Result<bool> {
    let before = processes.iter().map(|(host_pid, _)| switches(proc, *host_pid)).collect::<io::Result<Vec<_>>>()?;
    for &(host_pid, _) in processes {
        let (maps, open) = (proc.read(&format!("{host_pid}/maps"))?, proc.open_files(host_pid)?);
        let is_held = |file: &&FileId| {
            open.contains(&(file.device, file.inode)) || maps.lines().any(|line| file.is_mapped_by(line))
        };
        if let Some(file) = foreign.iter().find(is_held) {
            return Err(io::Error::other(format!("it has kept the other side's {}", file.name)));
        }
    }
    let mut has_run = false;
    for (&(host_pid, pid), before) in processes.iter().zip(before) {
        take_off_its_cpu(pid)?;
        has_run |= switches(proc, host_pid)? != before;
    }
    Ok(has_run)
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
