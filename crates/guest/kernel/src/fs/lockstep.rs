//! `/run/lockstep`, where a guest meets its episode.

use crate::{
    machine,
    prelude::*,
    vfs::{
        Credentials,
        generated::{Generator, Text, text},
        tree::{Body, Name},
    },
};

const DRIVER_LIBRARY: &str = include_str!("../../../../../python/src/lockstep_guest.py");

pub struct Files;

impl Generator for Files {
    fn names(&self) -> Vec<Name> {
        ["assertions", "branch", "fault", "lockstep_guest.py"].map(|name| name.as_bytes().into()).into()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let empty = Text::new(|| Ok(Vec::new()));
        match name {
            b"assertions" => Some(empty.streamed_to(machine::report_assertions).entry()),
            b"branch" => Some(text(|| Ok(branch().into()))),
            b"fault" => Some(empty.writable(request_faults).entry()),
            b"lockstep_guest.py" => Some(text(|| Ok(DRIVER_LIBRARY.into()))),
            _ => None,
        }
    }

    /// Whoever runs a program may use them, and some of Antithesis's SDKs set the mode of their file.
    fn owner(&self, _name: &[u8]) -> (u32, u32) {
        let who = Credentials::effective();
        (who.uid, who.gid)
    }
}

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
