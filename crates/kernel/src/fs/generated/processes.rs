//! `/proc`.

use super::{folder, link, machine_files, text};
use crate::{
    fs::tree::{Body, Generator, Name},
    prelude::*,
};

pub struct Root;

pub fn cpu_ns() -> u64 {
    0
}

impl Generator for Root {
    fn names(&self) -> Vec<Name> {
        machine_files::PROC.names()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        match name {
            b"self" => Some(link(".")),
            b"net" => Some(folder(machine_files::Network)),
            b"mounts" => Some(text(|| Ok(machine_files::mounts().into()), None)),
            b"mountinfo" => Some(text(|| Ok(machine_files::mount_info().into()), None)),
            _ => machine_files::PROC.make(name),
        }
    }
}
