//! The parts of `/proc` that describe the machine: one CPU, and the member's memory cap.

use crate::{
    entropy,
    fs::FILE_SYSTEMS,
    io, ipc,
    mm::Extent,
    prelude::*,
    process::{self, TICK_NS},
    sched::clock,
    system,
    time::{Clock, SECOND_NS},
    vfs::{
        self, FileSystem, Storage,
        generated::{
            Node::{self, Binary, Fixed, Folder, Link, Made, Number},
            Table,
        },
        inotify,
        tree::Quota,
    },
};

pub const PROC: Table = Table(&[
    ("cmdline", Fixed("\n")),
    ("config.gz", Binary(include_bytes!(concat!(env!("OUT_DIR"), "/config.gz")))),
    ("cpuinfo", Made(crate::system::cpu_info)),
    ("diskstats", Fixed("")),
    ("filesystems", Made(file_systems)),
    ("loadavg", Fixed("0.00 0.00 0.00 1/1 1\n")),
    ("locks", Made(vfs::lock_table)),
    ("meminfo", Made(memory_info)),
    ("mounts", Link("self/mounts")),
    ("net", Link("self/net")),
    ("stat", Made(statistics)),
    ("swaps", Fixed("Filename\tType\tSize\tUsed\tPriority\n")),
    (
        "sys",
        Folder(&[
            ("fs", Folder(SYS_FS)),
            ("kernel", Folder(SYS_KERNEL)),
            ("net", Folder(crate::fs::network::SETTINGS)),
            ("vm", Folder(SYS_VM)),
        ]),
    ),
    ("sysvipc", Folder(ipc::PROC_FILES)),
    ("uptime", Made(uptime)),
    ("version", Made(|| format!("Linux version {} (lockstep)\n", system::RELEASE))),
    ("vmstat", Fixed("pgpgin 0\npgpgout 0\npswpin 0\npswpout 0\npgfault 0\npgmajfault 0\n")),
]);

const MAX_FILES: u64 = i64::MAX as u64;

const SYS_FS: &[(&str, Node)] = &[
    ("aio-max-nr", Number(io::MAX_AIO_EVENTS as u64)),
    ("file-max", Number(MAX_FILES)),
    ("file-nr", Made(|| format!("{}\t0\t{MAX_FILES}\n", open_files()))),
    (
        "inotify",
        Folder(&[
            ("max_queued_events", Number(inotify::MAX_QUEUED_EVENTS as u64)),
            ("max_user_watches", Number(inotify::MAX_WATCHES as u64)),
        ]),
    ),
    ("lease-break-time", Number(vfs::LEASE_BREAK_SECONDS)),
    ("nr_open", Fixed("1048576\n")),
    ("pipe-max-size", Fixed("1048576\n")),
    ("pipe-user-pages-hard", Number(0)),
    ("pipe-user-pages-soft", Number(io::pipe::SOFT_LIMIT_PAGES as u64)),
];

/// The settings for keys and panics have the values that the kubelet insists on.
const SYS_KERNEL: &[(&str, Node)] = &[
    ("cap_last_cap", Number(linux_raw_sys::general::CAP_LAST_CAP as u64)),
    // No core file is left in the member. A replay writes one outside it.
    ("core_pattern", Fixed("|/bin/false\n")),
    ("domainname", Made(|| format!("{}\n", String::from_utf8_lossy(&system::domain_name())))),
    ("hostname", Made(|| format!("{}\n", String::from_utf8_lossy(&system::host_name())))),
    ("keys", Folder(&[("root_maxbytes", Fixed("25000000\n")), ("root_maxkeys", Fixed("1000000\n"))])),
    ("msgmax", Number(ipc::MAX_MESSAGE_BYTES as u64)),
    ("msgmnb", Number(ipc::MESSAGE_QUEUE_BYTES as u64)),
    ("msgmni", Number(ipc::MAX_OBJECTS as u64)),
    ("ngroups_max", Fixed("65536\n")),
    ("osrelease", Made(|| format!("{}\n", system::RELEASE))),
    ("ostype", Fixed("Linux\n")),
    ("panic", Fixed("10\n")),
    ("panic_on_oops", Fixed("1\n")),
    ("pid_max", Fixed("4194304\n")),
    (
        "random",
        Folder(&[
            ("boot_id", Made(|| uuid(BOOT_ID.get()))),
            ("entropy_avail", Fixed("256\n")),
            ("uuid", Made(|| uuid(entropy::random()))),
        ]),
    ),
    ("randomize_va_space", Number(0)),
    ("sem", Made(ipc::semaphore_limits)),
    ("shmall", Number(ipc::MAX_OBJECTS as u64 * Extent::BYTES / PAGE as u64)),
    ("shmmax", Number(Extent::BYTES)),
    ("shmmni", Number(ipc::MAX_OBJECTS as u64)),
    ("threads-max", Number(process::MAX_THREADS as u64)),
    ("version", Made(|| format!("{}\n", system::VERSION))),
];

const SYS_VM: &[(&str, Node)] = &[
    ("max_map_count", Fixed("65530\n")),
    ("mmap_min_addr", Fixed("65536\n")),
    ("overcommit_memory", Fixed("1\n")),
    ("panic_on_oom", Fixed("0\n")),
    ("swappiness", Number(0)),
];

pub static BOOT_ID: Global<Cell<u128>> = Global::new(Cell::new(0));

/// How many descriptions the processes hold between them.
fn open_files() -> usize {
    process::open_files().iter().map(Rc::as_ptr).collect::<alloc::collections::BTreeSet<_>>().len()
}

/// Spells random bits as a version 4 UUID.
fn uuid(bits: u128) -> String {
    let digits = format!("{:032x}", bits & !(0xf << 76 | 0x3 << 62) | 0x4 << 76 | 0x2 << 62);
    [0..8, 8..12, 12..16, 16..20, 20..32].map(|part| &digits[part]).join("-") + "\n"
}

/// What is left of the member's memory.
pub fn free_memory_bytes() -> u64 {
    let resident: usize = process::all().iter().map(|process| process.recent_memory_bytes().1).sum();
    Quota::memory().free_bytes().saturating_sub((resident + crate::system::buffered_bytes()) as u64)
}

fn memory_info() -> String {
    let quota = Quota::memory();
    let (total, shared) = (quota.cap_bytes.get(), quota.used_bytes.get());
    let free = free_memory_bytes();
    let known = [("MemTotal", total), ("MemFree", free), ("MemAvailable", free), ("Cached", shared), ("Shmem", shared)];
    let none =
        ["Buffers", "SwapCached", "Active", "Inactive", "SwapTotal", "SwapFree", "Dirty", "Slab", "SReclaimable"];
    let lines = known.into_iter().chain(none.map(|name| (name, 0)));
    lines.map(|(name, bytes)| format!("{:<16}{:>8} kB\n", format!("{name}:"), bytes >> 10)).collect()
}

/// The ticks since boot, and how many of them no living process accounts for.
fn ticks() -> (u64, u64) {
    let up_ns = Clock::Monotonic.now_ns();
    let busy_ns = process::all().iter().map(|process| process.cpu_ns() + process.children_cpu_ns()).sum();
    (up_ns / TICK_NS, up_ns.saturating_sub(busy_ns) / TICK_NS)
}

fn uptime() -> String {
    let (up, idle) = ticks();
    format!("{}.{:02} {}.{:02}\n", up / 100, up % 100, idle / 100, idle % 100)
}

fn statistics() -> String {
    let (up, idle) = ticks();
    let (cpu, booted) =
        (format!("{} 0 0 {idle} 0 0 0 0 0 0", up - idle), (clock::epoch_ns() + clock::boot_ns()) / SECOND_NS);
    format!("cpu  {cpu}\ncpu0 {cpu}\nintr 0\nctxt 0\nbtime {booted}\nprocesses 0\nprocs_running 1\nprocs_blocked 0\n")
}

fn file_systems() -> String {
    let line =
        |kind: &&FileSystem| format!("{}\t{}\n", if kind.storage == Storage::Disk { "" } else { "nodev" }, kind.name);
    FILE_SYSTEMS.iter().map(line).collect()
}
