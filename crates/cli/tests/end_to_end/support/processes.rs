//! The host processes that a test has started.

use super::Running;
use rustix::{
    process::{Pid, Signal, kill_process},
    thread::{CpuSet, sched_getcpu, sched_setaffinity},
};
use std::{fs, process::Command};

/// Every process below this one.
pub fn descendants(pid: i32) -> Vec<i32> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let lists: String = threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok()).collect();
    let children = lists.split_whitespace().map(|child| child.parse().unwrap());
    children.flat_map(|child| [child].into_iter().chain(descendants(child))).collect()
}

/// The host processes of every guest that descends from this one.
pub fn guests_under(root: &Running) -> Vec<i32> {
    let program = |pid: i32| fs::read_link(format!("/proc/{pid}/exe")).unwrap_or_default();
    let is_guest = |pid: &i32| program(*pid).to_string_lossy().starts_with("/memfd:guest");
    descendants(root.0.id() as i32).into_iter().filter(is_guest).collect()
}

pub fn kill(pid: i32) {
    kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL).unwrap();
}

/// Signals those of the processes that have not ended meanwhile.
pub fn signal_each(pids: &[i32], signal: Signal) {
    for pid in pids {
        let _ = kill_process(Pid::from_raw(*pid).unwrap(), signal);
    }
}

/// Confines this thread, and all that it starts from now on, to one core, and sets busy loops to compete for it.
pub fn crowd_one_core(loops: usize) -> Vec<Running> {
    let mut only = CpuSet::new();
    only.set(sched_getcpu());
    sched_setaffinity(None, &only).unwrap();
    (0..loops).map(|_| Running(Command::new("sh").args(["-c", "while :; do :; done"]).spawn().unwrap())).collect()
}
