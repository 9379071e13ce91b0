//! Finds the processes that a test's own farm has started.

use super::Running;
use rustix::process::{Pid, Signal, kill_process};
use std::fs;

fn children(pid: i32) -> Vec<i32> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let lists: String = threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok()).collect();
    lists.split_whitespace().map(|child| child.parse().unwrap()).collect()
}

/// The host processes of every guest that descends from this one.
pub fn guests_under(root: &Running) -> Vec<i32> {
    let (mut unvisited, mut guests) = (vec![root.0.id() as i32], Vec::new());
    while let Some(pid) = unvisited.pop() {
        unvisited.extend(children(pid));
        let program = fs::read_link(format!("/proc/{pid}/exe")).unwrap_or_default();
        guests.extend(program.to_string_lossy().starts_with("/memfd:guest").then_some(pid));
    }
    guests
}

pub fn kill(pid: i32) {
    kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL).unwrap();
}
