//! What the host's `/proc` says of the memory of some processes.

use crate::{
    Doing,
    usage::{field, read_whole},
};
use nix::{
    sys::time::TimeSpec,
    time::{clock_getcpuclockid, clock_gettime},
};
use rustix::{io::Errno, process::Pid};
use std::{collections::HashMap, fs, io};

const PAGE_BYTES: u64 = 4096;

pub struct Tally {
    /// What a member's processes hold outside the memory file, page tables included.
    /// A page that several processes share since a fork counts for each.
    pub private_bytes: u64,
    /// The most that they have gained or copied since the last tally.
    pub gained_bytes: u64,
}

/// Each process's at the last tally.
#[derive(Default)]
pub(crate) struct Counters(HashMap<Pid, Figures>);

#[derive(Clone, Copy)]
struct Figures {
    cpu_time: Option<TimeSpec>,
    /// In a sandbox, each brings one private page at most.
    faults: u64,
    bytes: u64,
}

impl Counters {
    pub fn read(&mut self, processes: &[Pid]) -> io::Result<Tally> {
        let (mut now, mut tally) = (HashMap::new(), Tally { private_bytes: 0, gained_bytes: 0 });
        for &pid in processes {
            let (old, cpu_time) = (self.0.get(&pid).copied(), cpu_time_of(pid));
            // Most have not run since, and their clocks are far cheaper to read than their files.
            let new = match old {
                Some(old) if cpu_time.is_some() && cpu_time == old.cpu_time => old,
                _ => Figures { cpu_time, faults: faults_of(pid)?, bytes: private_bytes_of(pid)? },
            };
            tally.private_bytes += new.bytes;
            let new_faults = old.and_then(|old| new.faults.checked_sub(old.faults));
            // A new process may have its pages from one that came and went unseen.
            tally.gained_bytes += new_faults.map_or(new.bytes, |count| count * PAGE_BYTES);
            now.insert(pid, new);
        }
        self.0 = now;
        Ok(tally)
    }
}

pub(crate) fn share_bytes(processes: &[Pid]) -> io::Result<u64> {
    let (mut shares_bytes, mut largest_bytes) = (0, 0);
    for &pid in processes {
        let (share_bytes, whole_bytes) = match read_about(pid, "smaps_rollup") {
            Ok(rollup) => (bytes_in(&rollup, &["Pss_Anon:", "SwapPss:"]), bytes_in(&rollup, &["Anonymous:", "Swap:"])),
            Err(_) => private_bytes_of(pid).map(|bytes| (bytes, bytes))?,
        };
        shares_bytes += share_bytes;
        largest_bytes = whole_bytes.max(largest_bytes);
    }
    Ok(shares_bytes.max(largest_bytes))
}

/// Nothing if it is gone.
pub(crate) fn cpu_time_of(pid: Pid) -> Option<TimeSpec> {
    clock_getcpuclockid(nix::unistd::Pid::from_raw(pid.as_raw_pid())).and_then(clock_gettime).ok()
}

fn faults_of(pid: Pid) -> io::Result<u64> {
    let stat = read_about(pid, "stat")?;
    let after_name = stat.rsplit_once(')').map_or("", |(_, rest)| rest);
    let minor_and_major = [7, 9].map(|nth| after_name.split_whitespace().nth(nth)?.parse::<u64>().ok());
    Ok(minor_and_major.into_iter().flatten().sum())
}

fn private_bytes_of(pid: Pid) -> io::Result<u64> {
    Ok(bytes_in(&read_about(pid, "status")?, &["RssAnon:", "VmSwap:", "VmPTE:"]))
}

/// A file of `/proc`, which is empty only if its process is gone.
fn read_about(pid: Pid, name: &str) -> io::Result<String> {
    match fs::File::open(format!("/proc/{}/{name}", pid.as_raw_pid())).and_then(read_whole) {
        Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::NOENT | Errno::SRCH)) => Ok(String::new()),
        text => text.doing("measuring a member's memory"),
    }
}

fn bytes_in(text: &str, names: &[&str]) -> u64 {
    names.iter().filter_map(|name| field::<u64>(text, name)).sum::<u64>() * 1024
}
