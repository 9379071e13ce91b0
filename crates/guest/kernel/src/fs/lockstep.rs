//! `/run/lockstep`, where a guest meets its episode.

use crate::{
    machine,
    prelude::*,
    vfs::generated::{Node, Table},
};

pub const FILES: Table =
    Table(&[("branch", Node::Made(branch)), ("fault", Node::Control(String::new, request_faults))]);

/// Empty until the cluster has been forked into a branch.
fn branch() -> String {
    let name = machine::branch();
    if name.is_empty() { name } else { name + "\n" }
}

fn request_faults(lines: &str) -> Result<()> {
    if !machine::boot().guest_faults {
        machine::notice("a write to /run/lockstep/fault was refused; set `guest_faults = true` to allow it");
        return Err(Errno::EPERM);
    }
    lines.lines().filter(|line| !line.trim().is_empty()).try_for_each(machine::request_fault)
}
