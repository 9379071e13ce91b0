//! `/dev`.

mod kmsg;
pub mod watchdog;

pub(super) use kmsg::clear as clear_log;

use super::devpts;
use crate::{
    entropy,
    file::File,
    io::pty,
    prelude::*,
    sched::WaitQueue,
    system::tuned,
    vfs::{Path, generated::link, tree::Body},
};
use core::cell::LazyCell;
use linux_raw_sys::general::{CAP_SYSLOG, O_ACCMODE, O_WRONLY, S_IFCHR};

/// Linux puts the major number between the minor's low byte and the rest of it.
pub(super) const fn device(major: u64, minor: u64) -> u64 {
    (minor >> 8) << 20 | major << 8 | minor & 0xff
}

pub fn major_and_minor(device: u64) -> [u32; 2] {
    [(device >> 8) as u32 & 0xfff, (device & 0xff | (device >> 20) << 8) as u32]
}

pub const NULL: u64 = device(1, 3);
pub const ZERO: u64 = device(1, 5);
const FULL: u64 = device(1, 7);
const RANDOM: u64 = device(1, 8);
const URANDOM: u64 = device(1, 9);
const KMSG: u64 = device(1, 11);
const TTY: u64 = device(5, 0);
const WATCHDOG: u64 = device(10, 130);
const FIRST_WATCHDOG: u64 = device(248, 0);
pub(super) const PTMX: u64 = device(5, 2);
pub(super) const TERMINALS_MAJOR: u32 = 136;

/// `/proc/devices`: the major numbers above, with Linux's names for them.
pub(super) const DRIVERS: &str = "Character devices:\n  1 mem\n  5 /dev/tty\n  5 /dev/ptmx\n 10 misc\n128 ptm\n136 pts\n248 watchdog\n\nBlock devices:\n";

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
    let roots = [("kmsg", 0o644, KMSG), ("watchdog", 0o600, WATCHDOG), ("watchdog0", 0o600, FIRST_WATCHDOG)];
    let roots = roots.map(|(name, permissions, device)| (name, (S_IFCHR | permissions, Body::Device(device))));
    let init = crate::machine::init_requests().map(|file| ("initctl", file));
    devices.chain(roots).chain(LINKS.iter().map(|&(name, target)| (name, link(target)))).chain(init)
}

/// Whether a device has no state, so that [`read`] and [`write()`] serve it.
pub fn is_simple(device: u64) -> bool {
    matches!(device, NULL | ZERO | FULL | RANDOM | URANDOM)
}

pub fn read(device: u64, to: &mut Writer) -> Result {
    match device {
        NULL => Ok(0),
        RANDOM | URANDOM => entropy::write_to(to),
        _ => {
            to.await_room(usize::MAX);
            to.write_zeroes(usize::MAX)
        }
    }
}

pub fn write(device: u64, from: &mut Reader) -> Result {
    if device == FULL { Err(Errno::ENOSPC) } else { Ok(from.skip(usize::MAX)) }
}

pub fn control(device: u64, request: u32, argument: Addr) -> Result {
    const POOL_BITS: u32 = 256;
    match (device, request) {
        (RANDOM | URANDOM, linux_raw_sys::ioctl::RNDGETENTCNT) => argument.cast().write(&POOL_BITS).and(Ok(0)),
        _ => Err(Errno::ENOTTY),
    }
}

/// `/dev/random` can be waited for, though it is always ready.
pub fn wait_queue(device: u64) -> Option<&'static WaitQueue> {
    static SILENT: Global<LazyCell<WaitQueue>> = Global::new(LazyCell::new(WaitQueue::default));
    (device == RANDOM).then(|| &**SILENT)
}

/// Opens a device that is not simple, through this node.
pub fn open(device: u64, node: &Path, flags: u32) -> Result<Rc<dyn File>> {
    match device {
        KMSG if flags & O_ACCMODE != O_WRONLY && tuned(|it| &it.dmesg_restrict) == 1 => {
            crate::process::current().credentials().require(CAP_SYSLOG).map(|()| kmsg::open())
        }
        KMSG => Ok(kmsg::open()),
        WATCHDOG | FIRST_WATCHDOG => watchdog::open(),
        TTY => pty::open_controlling(),
        PTMX => devpts::open_master(node),
        _ if major_and_minor(device)[0] == TERMINALS_MAJOR => pty::open_slave(node.inode().number, flags),
        _ => Err(Errno::ENXIO),
    }
}
