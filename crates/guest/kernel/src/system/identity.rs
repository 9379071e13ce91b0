//! The machine's names, size and randomness.

use crate::{
    entropy, fs, machine,
    prelude::*,
    process,
    time::{Clock, SECOND_NS},
};
use linux_raw_sys::general::{CAP_SYS_ADMIN, GRND_INSECURE, GRND_NONBLOCK, GRND_RANDOM};

pub const CALLS: &[Call] = calls![
    __NR_uname => uname,
    __NR_sethostname => |thread: &Thread, name, len| rename(thread, &thread.namespaces().uts.host_name, name, len),
    __NR_setdomainname => |thread: &Thread, name, len| rename(thread, &thread.namespaces().uts.domain_name, name, len),
    __NR_sysinfo => sysinfo,
    __NR_getrandom => getrandom,
];

/// The Linux whose calls a guest offers.
pub const RELEASE: &str = "6.1.0-lockstep";
pub const VERSION: &str = "#1 SMP";
pub const MAX_NAME_BYTES: usize = 64;

fn rename(thread: &Thread, which: &RefCell<Vec<u8>>, name: Addr, len: usize) -> Result<()> {
    thread.credentials().require(CAP_SYS_ADMIN)?;
    if len > MAX_NAME_BYTES {
        return Err(Errno::EINVAL);
    }
    which.replace(name.read_vec(len)?);
    Ok(())
}

fn uname(thread: &Thread, to: Ptr<[[u8; MAX_NAME_BYTES + 1]; 6]>) -> Result<()> {
    let uts = thread.namespaces().uts.clone();
    let (host, domain) = (uts.host_name.borrow(), uts.domain_name.borrow());
    let names: [&[u8]; 6] =
        [b"Linux", &host, RELEASE.as_bytes(), VERSION.as_bytes(), thread.process.options.machine_name(), &domain];
    let pad =
        |name: &[u8]| core::array::from_fn(|at| name.get(at).filter(|_| at < MAX_NAME_BYTES).map_or(0, |byte| *byte));
    to.write(&names.map(pad))
}

/// Linux's `sysinfo`, with each field widened over the padding after it.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Summary {
    uptime_seconds: u64,
    loads: [u64; 3],
    total_memory: u64,
    free_memory: u64,
    other_memory: [u64; 4],
    threads: u64,
    high_memory: [u64; 2],
    unit_bytes: u64,
}

fn sysinfo(_: &Thread, to: Ptr<Summary>) -> Result<()> {
    to.write(&Summary {
        uptime_seconds: Clock::Monotonic.now_ns().div_ceil(SECOND_NS),
        total_memory: machine::boot().memory_bytes,
        free_memory: fs::free_memory_bytes(),
        threads: process::thread_count() as u64,
        unit_bytes: 1,
        ..Summary::new_zeroed()
    })
}

fn getrandom(_: &Thread, to: Addr, len: usize, flags: u32) -> Result {
    // Linux's limit until 5.18. It bounds how long one call keeps the CPU.
    const MAX_BYTES: usize = (1 << 25) - 1;
    match flags & !GRND_NONBLOCK {
        0 | GRND_RANDOM | GRND_INSECURE => entropy::write_to(&mut Writer::user(to, len.min(MAX_BYTES))),
        _ => Err(Errno::EINVAL),
    }
}
