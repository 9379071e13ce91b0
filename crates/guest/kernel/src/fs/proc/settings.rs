//! `/proc/sys`. A value that is written acts, or is a hint, or else is refused and counted as unsupported.

use crate::{
    entropy, file, io, ipc, machine,
    ns::{self, Namespaces, UtsNamespace},
    prelude::*,
    system::{self, Tuning, tuned},
    vfs::{
        self,
        generated::{
            Node::{self, Entry, Fixed, Folder, Made, Number},
            Text,
        },
        tree::{self, Body},
    },
};
use core::{fmt::Display, ops::RangeInclusive};

const ANY_INTEGER: RangeInclusive<i64> = i32::MIN as i64..=i32::MAX as i64;
const NOT_NEGATIVE: RangeInclusive<i64> = 0..=i32::MAX as i64;
const ANY_LONG: RangeInclusive<u64> = 0..=i64::MAX as u64;
const ANY_COUNT: RangeInclusive<u64> = 0..=i32::MAX as u64;
const QUOTAS: RangeInclusive<u64> = 1..=i32::MAX as u64;
const CORE_PATTERN: &str = "core_pattern";
const OBJECT_COUNTS: RangeInclusive<u64> = 0..=32_768;

/// A number that is kept in one of the opener's namespaces, and the values that it may have.
macro_rules! number {
    ($name:literal, $($field:ident).+ $([$nth:literal])?, $range:expr) => {
        ($name, Entry(|| numbers($name, |set| [&set.$($field).+ $([$nth])?], $range)))
    };
}

/// One that guests have only at this value.
macro_rules! pinned {
    ($name:literal, $value:expr) => {
        ($name, Entry(|| pinned($name, $value)))
    };
}

/// One that governs nothing here, which is among the behaviours that Linux allows under any of these values.
macro_rules! hint {
    ($name:literal, $default:literal, $range:expr) => {
        ($name, Entry(|| number_hint($name, $default, $range)))
    };
}

pub const SYS: &[(&str, Node)] = &[
    ("fs", Folder(FS)),
    ("kernel", Folder(KERNEL)),
    ("net", Folder(crate::fs::network::SETTINGS)),
    // Guests can make no user namespace, whatever this allows.
    ("user", Folder(&[hint!("max_user_namespaces", "0", NOT_NEGATIVE)])),
    ("vm", Folder(VM)),
];

const FS: &[(&str, Node)] = &[
    number!("aio-max-nr", user.tuning.aio_max_nr, 0..=u64::MAX),
    ("aio-nr", Made(|| format!("{}\n", io::reserved_aio_events()))),
    number!("file-max", user.tuning.file_max, ANY_LONG),
    ("file-nr", Made(|| format!("{}\t0\t{}\n", file::open_count(), tuned(|it| &it.file_max)))),
    (
        "inotify",
        Folder(&[
            number!("max_queued_events", user.tuning.max_inotify_events, ANY_COUNT),
            number!("max_user_instances", user.tuning.max_inotify_instances, ANY_COUNT),
            number!("max_user_watches", user.tuning.max_inotify_watches, ANY_COUNT),
        ]),
    ),
    number!("lease-break-time", user.tuning.lease_break_seconds, 1..=i32::MAX as u64),
    pinned!("leases-enable", 1),
    (
        "mqueue",
        Folder(&[
            number!("msg_default", ipc.limits.named_defaults[0], 1..=65_536),
            number!("msg_max", ipc.limits.named_maxima[0], 1..=65_536),
            number!("msgsize_default", ipc.limits.named_defaults[1], 128..=16 << 20),
            number!("msgsize_max", ipc.limits.named_maxima[1], 128..=16 << 20),
            number!("queues_max", ipc.limits.named_queues, ANY_COUNT),
        ]),
    ),
    number!("nr_open", user.tuning.nr_open, 64..=0x7fff_ffc0),
    ("pipe-max-size", Entry(pipe_max_size)),
    pinned!("pipe-user-pages-hard", 0),
    number!("pipe-user-pages-soft", user.tuning.pipe_user_pages, 0..=u64::MAX),
    number!("protected_fifos", user.tuning.protected_fifos, 0..=2),
    number!("protected_hardlinks", user.tuning.protected_hardlinks, 0..=1),
    number!("protected_regular", user.tuning.protected_regular, 0..=2),
    number!("protected_symlinks", user.tuning.protected_symlinks, 0..=1),
    pinned!("suid_dumpable", 0),
];

const KERNEL: &[(&str, Node)] = &[
    ("cap_last_cap", Number(linux_raw_sys::general::CAP_LAST_CAP as u64)),
    // No core file is left in the member. A replay writes one outside it.
    ("core_pattern", Entry(|| hint(CORE_PATTERN, "|/bin/false", |text| Some(text.into())))),
    hint!("core_pipe_limit", "0", ANY_INTEGER),
    hint!("core_uses_pid", "0", ANY_INTEGER),
    hint!("ctrl-alt-del", "0", ANY_INTEGER),
    number!("dmesg_restrict", user.tuning.dmesg_restrict, 0..=1),
    ("domainname", Entry(|| name(|uts| &uts.domain_name))),
    ("hostname", Entry(|| name(|uts| &uts.host_name))),
    // The kernel never hangs, warns or panics and goes on.
    hint!("hung_task_panic", "0", 0..=1),
    hint!("hung_task_timeout_secs", "120", NOT_NEGATIVE),
    // No other kernel can be loaded.
    hint!("kexec_load_disabled", "0", 1..=1),
    (
        "keys",
        Folder(&[
            number!("maxbytes", user.tuning.user_max_key_bytes, QUOTAS),
            number!("maxkeys", user.tuning.user_max_keys, QUOTAS),
            number!("root_maxbytes", user.tuning.root_max_key_bytes, QUOTAS),
            number!("root_maxkeys", user.tuning.root_max_keys, QUOTAS),
        ]),
    ),
    // No file shows an address of the kernel.
    hint!("kptr_restrict", "0", 0..=2),
    // A message is read into the kernel's heap before it counts against anything.
    number!("msgmax", ipc.limits.message_bytes, 0..=16 << 20),
    number!("msgmnb", ipc.limits.queue_bytes, ANY_COUNT),
    number!("msgmni", ipc.message_queues.most, OBJECT_COUNTS),
    ("ngroups_max", Fixed("65536\n")),
    pinned!("nmi_watchdog", 0),
    // There is one node.
    hint!("numa_balancing", "0", 0..=3),
    ("osrelease", Made(|| format!("{}\n", system::RELEASE))),
    ("ostype", Fixed("Linux\n")),
    pinned!("overflowgid", 65_534),
    pinned!("overflowuid", 65_534),
    hint!("panic", "0", ANY_INTEGER),
    hint!("panic_on_oops", "0", ANY_INTEGER),
    hint!("panic_on_rcu_stall", "0", 0..=1),
    hint!("panic_on_warn", "0", 0..=1),
    // There are no perf events.
    hint!("perf_event_max_sample_rate", "100000", 1..=i32::MAX as i64),
    hint!("perf_event_paranoid", "2", ANY_INTEGER),
    number!("pid_max", user.tuning.pid_max, 301..=1 << 22),
    // There is no console.
    ("printk", Entry(|| hint("printk", LOG_LEVELS, log_levels))),
    hint!("printk_ratelimit", "5", NOT_NEGATIVE),
    hint!("printk_ratelimit_burst", "10", NOT_NEGATIVE),
    (
        "random",
        Folder(&[
            ("boot_id", Made(|| uuid(BOOT_ID.get()))),
            ("entropy_avail", Fixed("256\n")),
            ("uuid", Made(|| uuid(entropy::random()))),
        ]),
    ),
    // Each program gets the same layout, which is one that Linux could draw.
    hint!("randomize_va_space", "0", ANY_INTEGER),
    pinned!("sched_autogroup_enabled", 0),
    // No thread has a real-time policy.
    hint!("sched_rt_period_us", "1000000", 1..=i32::MAX as i64),
    hint!("sched_rt_runtime_us", "950000", -1..=1_000_000),
    ("sem", Entry(|| numbers("sem", |set| set.ipc.semaphore_limits(), ANY_COUNT))),
    ("shm_rmid_forced", Entry(forced_removal)),
    number!("shmall", ipc.limits.segment_pages, 0..=u64::MAX),
    number!("shmmax", ipc.limits.segment_bytes, 0..=u64::MAX),
    number!("shmmni", ipc.segments.most, OBJECT_COUNTS),
    hint!("soft_watchdog", "1", 0..=1),
    hint!("softlockup_all_cpu_backtrace", "0", 0..=1),
    hint!("softlockup_panic", "0", 0..=1),
    // There is no keyboard.
    hint!("sysrq", "1", ANY_INTEGER),
    number!("threads-max", user.tuning.threads_max, 1..=0x3fff_ffff),
    hint!("timer_migration", "1", 0..=1),
    // Only root can load the one kind of program that there is.
    hint!("unprivileged_bpf_disabled", "2", 0..=2),
    ("version", Made(|| format!("{}\n", system::VERSION))),
    hint!("watchdog", "1", 0..=1),
    hint!("watchdog_thresh", "10", 0..=60),
    ("yama", Folder(&[("ptrace_scope", Entry(ptrace_scope))])),
];

/// Nothing is swapped, reclaimed or compacted, so what tunes those is a hint.
const VM: &[(&str, Node)] = &[
    ("compact_memory", Entry(|| command(|_| Some(Ok(()))))),
    hint!("compaction_proactiveness", "20", 0..=100),
    // Any dirty page may have been written back by the time of a power loss.
    hint!("dirty_background_bytes", "0", 1..=i64::MAX),
    hint!("dirty_background_ratio", "10", 0..=100),
    ("dirty_bytes", Entry(|| either(|it| [&it.dirty_bytes, &it.dirty_ratio], 2 * PAGE as u64..=u64::MAX))),
    number!("dirty_expire_centisecs", user.tuning.dirty_expire_centisecs, ANY_COUNT),
    ("dirty_ratio", Entry(|| either(|it| [&it.dirty_ratio, &it.dirty_bytes], 0..=100))),
    number!("dirty_writeback_centisecs", user.tuning.dirty_writeback_centisecs, ANY_COUNT),
    ("drop_caches", Entry(|| command(drop_caches))),
    hint!("extfrag_threshold", "500", 0..=1000),
    hint!("hugetlb_shm_group", "0", ANY_INTEGER),
    number!("max_map_count", user.tuning.max_map_count, ANY_COUNT),
    hint!("min_free_kbytes", "67584", NOT_NEGATIVE),
    pinned!("mmap_min_addr", 65_536),
    hint!("mmap_rnd_bits", "28", 28..=32),
    // It reads as how many could be set aside, which is none.
    ("nr_hugepages", Entry(|| hint("nr_hugepages", "0", |text| vfs::parse_integer::<u64>(text).map(|_| "0".into())))),
    hint!("nr_overcommit_hugepages", "0", 0..=i64::MAX),
    hint!("oom_dump_tasks", "1", ANY_INTEGER),
    pinned!("oom_kill_allocating_task", 0),
    ("overcommit_kbytes", Entry(|| either(|it| [&it.overcommit_kbytes, &it.overcommit_ratio], ANY_LONG))),
    number!("overcommit_memory", user.tuning.overcommit_memory, 0..=2),
    ("overcommit_ratio", Entry(|| either(|it| [&it.overcommit_ratio, &it.overcommit_kbytes], ANY_COUNT))),
    hint!("page-cluster", "3", 0..=31),
    pinned!("panic_on_oom", 0),
    hint!("stat_interval", "1", NOT_NEGATIVE),
    hint!("swappiness", "60", 0..=200),
    hint!("unprivileged_userfaultfd", "0", 0..=1),
    hint!("vfs_cache_pressure", "100", NOT_NEGATIVE),
    hint!("watermark_boost_factor", "15000", NOT_NEGATIVE),
    hint!("watermark_scale_factor", "10", 1..=3000),
    hint!("zone_reclaim_mode", "0", NOT_NEGATIVE),
];

/// `/sys/kernel/mm/transparent_hugepage`. Linux need not find a huge page under any of these, and a guest never does.
pub const HUGE_PAGES: &[(&str, Node)] = &[
    ("defrag", Entry(|| choice("always defer defer+madvise madvise never"))),
    ("enabled", Entry(|| choice("always madvise never"))),
    ("hpage_pmd_size", Number(2 << 20)),
    ("khugepaged", Folder(&[hint!("defrag", "1", 0..=1), hint!("max_ptes_none", "511", 0..=511)])),
    ("shmem_enabled", Entry(|| choice("always within_size advise never deny force"))),
];

const LOG_LEVELS: &str = "4\t4\t1\t7";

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

/// One of two ways to give a limit. To write it zeroes the other.
fn either(cells: fn(&Tuning) -> [&Cell<u64>; 2], range: RangeInclusive<u64>) -> (u32, Body) {
    let store = move |set: &Namespaces, text: &str| {
        let [own, other] = cells(&set.user.tuning);
        own.set(vfs::parse_integer(text.trim()).filter(|value| range.contains(value)).ok_or(Errno::EINVAL)?);
        other.set(0);
        Ok(())
    };
    setting(move |set| cells(&set.user.tuning)[0].get().to_string(), store)
}

/// `spell` gives what a valid text reads back as.
pub fn hint(
    name: &'static str,
    default: &'static str,
    spell: impl Fn(&str) -> Option<String> + 'static,
) -> (u32, Body) {
    shown_hint(name, default, spell, |text| text.into())
}

fn shown_hint(
    name: &'static str,
    default: &'static str,
    spell: impl Fn(&str) -> Option<String> + 'static,
    show: impl Fn(&str) -> String + 'static,
) -> (u32, Body) {
    let store = move |set: &Namespaces, text: &str| {
        set.user.tuning.texts.borrow_mut().insert(name, spell(text.trim()).ok_or(Errno::EINVAL)?);
        Ok(())
    };
    setting(move |set| show(set.user.tuning.texts.borrow().get(name).map_or(default, String::as_str)), store)
}

fn number_hint(name: &'static str, default: &'static str, range: RangeInclusive<i64>) -> (u32, Body) {
    hint(name, default, move |text| Some(vfs::parse_integer(text).filter(|it| range.contains(it))?.to_string()))
}

/// One of some words, which reads as all of them with itself in brackets. The list is its name among the hints.
fn choice(words: &'static str) -> (u32, Body) {
    let show = move |chosen: &str| {
        let mark = |word| if word == chosen { format!("[{word}]") } else { String::from(word) };
        Vec::from_iter(words.split(' ').map(mark)).join(" ")
    };
    shown_hint(words, "never", move |text| words.split(' ').find(|word| *word == text).map(String::from), show)
}

fn log_levels(text: &str) -> Option<String> {
    let given = text.split_whitespace().map(|word| Some(vfs::parse_integer::<i32>(word)?.to_string()));
    let mut levels = given.take(4).collect::<Option<Vec<_>>>()?;
    levels.extend(LOG_LEVELS.split('\t').skip(levels.len()).map(String::from));
    Some(levels.join("\t"))
}

/// Whether a program has said where core files are to go.
pub fn has_core_pattern() -> bool {
    ns::current().user.tuning.texts.borrow().get(CORE_PATTERN).is_some_and(|pattern| pattern != "|/bin/false")
}

/// With `kernel.panic` at zero, a machine that has panicked stays down.
pub fn reboots_at_panic() -> bool {
    ns::current().user.tuning.texts.borrow().get("panic").is_some_and(|seconds| seconds != "0")
}

/// A file that takes a number as an order, and gives nothing back. `obey` gives `None` for one that is out of range.
fn command(obey: fn(u32) -> Option<Result<()>>) -> (u32, Body) {
    let accept = move |text: &str| vfs::parse_integer(text.trim()).and_then(obey).ok_or(Errno::EINVAL)?;
    let (mode, body) = Text::new(|| Err(Errno::EACCES)).writable(accept).entry();
    (mode & !0o444, body)
}

/// Only the first bit is for pages. Names cost nothing to find again.
fn drop_caches(kinds: u32) -> Option<Result<()>> {
    (1..=4).contains(&kinds).then(|| if kinds & 1 == 0 { Ok(()) } else { tree::drop_caches() })
}

fn pipe_max_size() -> (u32, Body) {
    let store = |set: &Namespaces, text: &str| {
        let bytes: u64 = vfs::parse_integer(text.trim()).filter(|bytes| *bytes <= 1 << 31).ok_or(Errno::EINVAL)?;
        set.user.tuning.pipe_max_bytes.set(bytes.max(PAGE as u64).next_power_of_two());
        Ok(())
    };
    setting(|set| set.user.tuning.pipe_max_bytes.get().to_string(), store)
}

/// The strictest can never be left.
fn ptrace_scope() -> (u32, Body) {
    let store = |set: &Namespaces, text: &str| {
        let scope = &set.user.tuning.ptrace_scope;
        let is_allowed = |new: &u64| *new == 3 || *new < 3 && scope.get() < 3;
        vfs::parse_integer(text.trim()).filter(is_allowed).map(|new| scope.set(new)).ok_or(Errno::EINVAL)
    };
    setting(|set| set.user.tuning.ptrace_scope.get().to_string(), store)
}

fn forced_removal() -> (u32, Body) {
    let store = |set: &Namespaces, text: &str| {
        let is_forced = ["0", "1"].iter().position(|&it| it == text.trim()).ok_or(Errno::EINVAL)? == 1;
        ipc::force_removal(&set.ipc, is_forced);
        Ok(())
    };
    setting(|set| u8::from(set.ipc.limits.forces_removal.get()).to_string(), store)
}

/// Spells random bits as a version 4 UUID.
fn uuid(bits: u128) -> String {
    let digits = format!("{:032x}", bits & !(0xf << 76 | 0x3 << 62) | 0x4 << 76 | 0x2 << 62);
    [0..8, 8..12, 12..16, 16..20, 20..32].map(|part| &digits[part]).join("-") + "\n"
}
