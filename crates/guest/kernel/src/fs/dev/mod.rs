//! `/dev`.

use crate::{
    entropy,
    file::File,
    io::pty,
    prelude::*,
    vfs::{
        FileSystem, Storage, Volume,
        generated::{Generator, link, name_of, number_in},
        tree::{Body, Name},
    },
};
use linux_raw_sys::general::{DEVPTS_SUPER_MAGIC, S_IFCHR};

const fn device(major: u64, minor: u64) -> u64 {
    (major << 8) + minor
}

pub const NULL: u64 = device(1, 3);
pub const ZERO: u64 = device(1, 5);
const FULL: u64 = device(1, 7);
const RANDOM: u64 = device(1, 8);
const URANDOM: u64 = device(1, 9);
const TTY: u64 = device(5, 0);
const PTMX: u64 = device(5, 2);
const FIRST_TERMINAL: u64 = device(136, 0);
const LAST_TERMINAL: u64 = device(143, 255);

const DEVICES: &[(&str, u64)] = &[
    ("null", NULL),
    ("zero", ZERO),
    ("full", FULL),
    ("random", RANDOM),
    ("urandom", URANDOM),
    ("tty", TTY),
    ("ptmx", PTMX),
];
const LINKS: &[(&str, &str)] = &[
    ("fd", "/proc/self/fd"),
    ("stdin", "/proc/self/fd/0"),
    ("stdout", "/proc/self/fd/1"),
    ("stderr", "/proc/self/fd/2"),
];

/// The name, mode and body of all that `/dev` starts with, apart from its folders.
pub fn nodes() -> impl Iterator<Item = (&'static str, (u32, Body))> {
    let devices = DEVICES.iter().map(|&(name, device)| (name, (S_IFCHR | 0o666, Body::Device(device))));
    devices.chain(LINKS.iter().map(|&(name, target)| (name, link(target))))
}

/// Whether a device has no state, so that [`read`] and [`write()`] serve it.
pub fn is_simple(device: u64) -> bool {
    matches!(device, NULL | ZERO | FULL | RANDOM | URANDOM)
}

pub fn read(device: u64, to: &mut Writer) -> Result {
    match device {
        NULL => Ok(0),
        RANDOM | URANDOM => entropy::write_to(to),
        _ => to.write_zeroes(usize::MAX),
    }
}

pub fn write(device: u64, from: &mut Reader) -> Result {
    if device == FULL { Err(Errno::ENOSPC) } else { Ok(from.skip(usize::MAX)) }
}

pub fn open_terminal(device: u64, flags: u32) -> Result<Rc<dyn File>> {
    match device {
        TTY => pty::open_controlling(),
        PTMX => pty::open_master(),
        FIRST_TERMINAL..=LAST_TERMINAL => pty::open_slave((device - FIRST_TERMINAL) as u32, flags),
        _ => Err(Errno::ENXIO),
    }
}

pub static DEVPTS: FileSystem = FileSystem {
    name: "devpts",
    magic: DEVPTS_SUPER_MAGIC,
    storage: Storage::Generated,
    mount: |_| Ok(Volume::generated(&DEVPTS, 0o755, Terminals)),
};

struct Terminals;

impl Generator for Terminals {
    fn names(&self) -> Vec<Name> {
        pty::numbers().into_iter().map(name_of).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let number = number_in(name).filter(|number| pty::numbers().contains(number))?;
        Some((S_IFCHR | 0o666, Body::Device(FIRST_TERMINAL + u64::from(number))))
    }
}
