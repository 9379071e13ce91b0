//! `/proc/sys`. A value that is written acts, or else is refused and counted as unsupported.

use crate::{
    entropy, io, ipc, machine,
    ns::{self, Namespaces, UtsNamespace},
    prelude::*,
    process, system,
    vfs::{
        self,
        generated::{
            Node::{self, Entry, Fixed, Folder, Made, Number},
            Text,
        },
        tree::Body,
    },
};
use core::{fmt::Display, ops::RangeInclusive};

pub const SYS: &[(&str, Node)] = &[
    ("fs", Folder(FS)),
    ("kernel", Folder(KERNEL)),
    ("net", Folder(crate::fs::network::SETTINGS)),
    ("vm", Folder(VM)),
];

const MAX_FILES: u64 = i64::MAX as u64;
const ANY_COUNT: RangeInclusive<u64> = 0..=i32::MAX as u64;
const OBJECT_COUNTS: RangeInclusive<u64> = 0..=32_768;

/// A number that is kept in one of the opener's namespaces, and the values that it may have.
macro_rules! number {
    ($name:literal, $($field:ident).+, $range:expr) => {
        ($name, Entry(|| numbers($name, |set| [&set.$($field).+], $range)))
    };
}

/// One that guests have only at this value.
macro_rules! pinned {
    ($name:literal, $value:expr) => {
        ($name, Entry(|| pinned($name, $value)))
    };
}

const FS: &[(&str, Node)] = &[
    pinned!("aio-max-nr", io::MAX_AIO_EVENTS),
    pinned!("file-max", MAX_FILES),
    ("file-nr", Made(|| format!("{}\t0\t{MAX_FILES}\n", open_files()))),
    (
        "inotify",
        Folder(&[
            number!("max_queued_events", user.tuning.max_inotify_events, ANY_COUNT),
            number!("max_user_watches", user.tuning.max_inotify_watches, ANY_COUNT),
        ]),
    ),
    pinned!("lease-break-time", vfs::LEASE_BREAK_SECONDS),
    pinned!("nr_open", 1 << 20),
    pinned!("pipe-max-size", 1 << 20),
    pinned!("pipe-user-pages-hard", 0),
    pinned!("pipe-user-pages-soft", io::pipe::SOFT_LIMIT_PAGES),
];

const KERNEL: &[(&str, Node)] = &[
    ("cap_last_cap", Number(linux_raw_sys::general::CAP_LAST_CAP as u64)),
    // No core file is left in the member. A replay writes one outside it.
    pinned!("core_pattern", "|/bin/false"),
    ("domainname", Entry(|| name(|uts| &uts.domain_name))),
    ("hostname", Entry(|| name(|uts| &uts.host_name))),
    (
        "keys",
        Folder(&[
            pinned!("maxbytes", system::keys::USER_QUOTA.bytes),
            pinned!("maxkeys", system::keys::USER_QUOTA.keys),
            pinned!("root_maxbytes", system::keys::ROOT_QUOTA.bytes),
            pinned!("root_maxkeys", system::keys::ROOT_QUOTA.keys),
        ]),
    ),
    // A message is read into the kernel's heap before it counts against anything.
    number!("msgmax", ipc.limits.message_bytes, 0..=16 << 20),
    number!("msgmnb", ipc.limits.queue_bytes, ANY_COUNT),
    number!("msgmni", ipc.message_queues.most, OBJECT_COUNTS),
    ("ngroups_max", Fixed("65536\n")),
    ("osrelease", Made(|| format!("{}\n", system::RELEASE))),
    ("ostype", Fixed("Linux\n")),
    pinned!("overflowgid", 65_534),
    pinned!("overflowuid", 65_534),
    ("panic", Entry(panic_seconds)),
    number!("panic_on_oops", user.tuning.panic_on_oops, ANY_COUNT),
    pinned!("pid_max", 1 << 22),
    (
        "random",
        Folder(&[
            ("boot_id", Made(|| uuid(BOOT_ID.get()))),
            ("entropy_avail", Fixed("256\n")),
            ("uuid", Made(|| uuid(entropy::random()))),
        ]),
    ),
    pinned!("randomize_va_space", 0),
    ("sem", Entry(|| numbers("sem", |set| set.ipc.semaphore_limits(), ANY_COUNT))),
    ("shm_rmid_forced", Entry(forced_removal)),
    number!("shmall", ipc.limits.segment_pages, 0..=u64::MAX),
    number!("shmmax", ipc.limits.segment_bytes, 0..=u64::MAX),
    number!("shmmni", ipc.segments.most, OBJECT_COUNTS),
    pinned!("threads-max", process::MAX_THREADS),
    ("version", Made(|| format!("{}\n", system::VERSION))),
];

const VM: &[(&str, Node)] = &[
    number!("max_map_count", user.tuning.max_map_count, ANY_COUNT),
    pinned!("mmap_min_addr", 65_536),
    number!("overcommit_memory", user.tuning.overcommit_memory, 0..=1),
    pinned!("panic_on_oom", 0),
    number!("swappiness", user.tuning.swappiness, 0..=200),
];

pub static BOOT_ID: Global<Cell<u128>> = Global::new(Cell::new(0));

/// A line that is kept in the opener's namespaces.
fn setting(
    get: impl Fn(&Namespaces) -> String + 'static,
    set: impl Fn(&Namespaces, &str) -> Result<()> + 'static,
) -> (u32, Body) {
    let (read, written) = (ns::current(), ns::current());
    let file = Text::new(move || Ok((get(&read) + "\n").into()));
    file.writable(move |text| set(&written, text.split(['\n', '\0']).next().unwrap_or_default())).entry()
}

fn refuse(name: &str, value: &str) -> Errno {
    machine::unsupported(&format!("sysctl {name} = {value}"), Errno::EINVAL)
}

fn pinned(name: &'static str, value: impl Display + Copy + 'static) -> (u32, Body) {
    let keep = move |_: &_, text: &str| if text.trim() == value.to_string() { Ok(()) } else { Err(refuse(name, text)) };
    setting(move |_| value.to_string(), keep)
}

/// As on Linux, a write may leave out the later ones.
fn numbers<const LEN: usize>(
    name: &'static str,
    cells: fn(&Namespaces) -> [&Cell<u64>; LEN],
    range: RangeInclusive<u64>,
) -> (u32, Body) {
    let store = move |set: &Namespaces, text: &str| {
        let parse = |word: &str| vfs::parse_integer(word).ok_or(Errno::EINVAL);
        let values: Vec<u64> = text.split_whitespace().map(parse).collect::<Result<_>>()?;
        if !values.iter().all(|value| range.contains(value)) {
            return Err(refuse(name, text));
        }
        cells(set).into_iter().zip(values).for_each(|(cell, value)| cell.set(value));
        Ok(())
    };
    setting(move |set| cells(set).map(|cell| cell.get().to_string()).join("\t"), store)
}

fn name(which: fn(&UtsNamespace) -> &RefCell<Vec<u8>>) -> (u32, Body) {
    let store = move |set: &Namespaces, text: &str| {
        which(&set.uts).replace(text.bytes().take(system::MAX_NAME_BYTES).collect());
        Ok(())
    };
    setting(move |set| String::from_utf8_lossy(&which(&set.uts).borrow()).into(), store)
}

/// Less than zero means at once.
fn panic_seconds() -> (u32, Body) {
    let store = |set: &Namespaces, text: &str| {
        vfs::parse_integer(text.trim()).map(|seconds| set.user.tuning.panic_seconds.set(seconds)).ok_or(Errno::EINVAL)
    };
    setting(|set| set.user.tuning.panic_seconds.get().to_string(), store)
}

fn forced_removal() -> (u32, Body) {
    let store = |set: &Namespaces, text: &str| {
        let is_forced = ["0", "1"].iter().position(|&it| it == text.trim()).ok_or(Errno::EINVAL)? == 1;
        ipc::force_removal(&set.ipc, is_forced);
        Ok(())
    };
    setting(|set| u8::from(set.ipc.limits.forces_removal.get()).to_string(), store)
}

/// How many descriptions the processes hold between them.
fn open_files() -> usize {
    process::open_files().iter().map(Rc::as_ptr).collect::<alloc::collections::BTreeSet<_>>().len()
}

/// Spells random bits as a version 4 UUID.
fn uuid(bits: u128) -> String {
    let digits = format!("{:032x}", bits & !(0xf << 76 | 0x3 << 62) | 0x4 << 76 | 0x2 << 62);
    [0..8, 8..12, 12..16, 16..20, 20..32].map(|part| &digits[part]).join("-") + "\n"
}
