//! The `cgroup2` file system: a folder for each control group, with its settings and counts as files.

use crate::{
    cgroup::{Cgroup, Controllers, cpu, memory},
    file::OpenFile,
    machine, ns,
    prelude::*,
    process::{self, State},
    sched::{BadList, CpuSet, all_cpus},
    vfs::{
        FileSystem, Options, Storage, Volume,
        generated::{Changes, Generator, Text, name_of},
        location_of,
        tree::{Body, Directory, Name},
    },
};
use core::ops::RangeInclusive;
use linux_raw_sys::general::{CGROUP2_SUPER_MAGIC, S_IFDIR};

pub static CGROUP2: FileSystem = FileSystem {
    name: "cgroup2",
    magic: CGROUP2_SUPER_MAGIC,
    storage: Storage::Generated,
    mount: |_: &mut Options| {
        let top = process::try_current().map_or_else(crate::cgroup::root, |it| it.namespaces().cgroup.top.clone());
        Ok(Volume::generated(&CGROUP2, 0o555, Folder(top)))
    },
};

const MICROSECOND_NS: u64 = 1000;
const PERIODS_US: RangeInclusive<u64> = 1000..=1_000_000;
const QUOTAS_US: RangeInclusive<u64> = 1000..=(1 << 44) - 1;
const MAX_TASKS: u64 = 1 << 22;

type Group = Rc<Cgroup>;

struct Folder(Group);

struct Control {
    name: &'static str,
    /// The controller that a group needs to have it.
    needs: Controllers,
    is_in_root: bool,
    read: Option<fn(&Group) -> String>,
    write: Option<fn(&Group, &str) -> Result<()>>,
    changes: Option<fn(&Group) -> &Rc<Changes>>,
}

impl Control {
    const fn new(name: &'static str, needs: Controllers, read: fn(&Group) -> String) -> Self {
        Self { name, needs, is_in_root: false, read: Some(read), write: None, changes: None }
    }

    const fn set_by(self, write: fn(&Group, &str) -> Result<()>) -> Self {
        Self { write: Some(write), ..self }
    }

    const fn announced_by(self, changes: fn(&Group) -> &Rc<Changes>) -> Self {
        Self { changes: Some(changes), ..self }
    }

    const fn also_in_root(self) -> Self {
        Self { is_in_root: true, ..self }
    }

    fn is_in(&self, group: &Cgroup) -> bool {
        !group.is_removed.get() && group.controllers().contains(self.needs) && (self.is_in_root || group.is_accounted())
    }

    fn entry(&'static self, group: &Group) -> (u32, Body) {
        let held = group.clone();
        let present = move || Some(held.clone()).filter(|group| self.is_in(group)).ok_or(Errno::ENODEV);
        let reader = present.clone();
        let mut file = Text::new(move || Ok(self.read.ok_or(Errno::EINVAL)?(&reader()?).into()));
        if let Some(write) = self.write {
            // As with `nsdelegate`, a container cannot change its own limits.
            let write = if group.is_root() && !self.is_in_root { |_: &_, _: &_| Err(Errno::EPERM) } else { write };
            file = file.writable(move |text| write(&present()?, text.trim_end_matches('\0').trim()));
        }
        if let Some(changes) = self.changes {
            file = file.announced_by(changes(group));
        }
        file.entry()
    }
}

/// A size among the [`memory::Settings`].
macro_rules! memory_setting {
    ($name:literal, $field:ident) => {
        Control::new($name, MEMORY, |group| limit(group.shown_memory_settings().$field)).set_by(|group, text| {
            group.set_memory_settings(memory::Settings { $field: parse_size(text)?, ..group.memory.settings() });
            Ok(())
        })
    };
}

const CORE: Controllers = Controllers::empty();
const CPUSET: Controllers = Controllers::CPUSET;
const CPU: Controllers = Controllers::CPU;
const MEMORY: Controllers = Controllers::MEMORY;
const PIDS: Controllers = Controllers::PIDS;

static CONTROLS: &[Control] = &[
    Control::new("cgroup.controllers", CORE, |group| names(group.controllers())).also_in_root(),
    Control::new("cgroup.events", CORE, |group| {
        table([("populated", group.is_populated().into()), ("frozen", group.has_frozen().into())])
    })
    .announced_by(|group| &group.changes),
    Control::new("cgroup.freeze", CORE, |group| line(u8::from(group.wants_frozen())))
        .set_by(|group, text| parse_number(text, 0..=1).map(|frozen| group.set_frozen(frozen == 1))),
    Control { read: None, ..Control::new("cgroup.kill", CORE, |_| String::new()) }
        .set_by(|group, text| parse_number(text, 1..=1).map(|_| group.kill_all())),
    Control::new("cgroup.procs", CORE, |group| numbers(group.living().iter().map(|process| process.pid)))
        .set_by(admit)
        .also_in_root(),
    Control::new("cgroup.stat", CORE, |group| {
        table([("nr_descendants", group.subtree().len() as u64 - 1), ("nr_dying_descendants", 0)])
    })
    .also_in_root(),
    Control::new("cgroup.subtree_control", CORE, |group| names(group.delegated())).set_by(delegate).also_in_root(),
    Control::new("cgroup.threads", CORE, |group| {
        numbers(group.living().iter().flat_map(|process| process.threads()).map(|thread| thread.tid()))
    })
    .set_by(|group, text| Rc::ptr_eq(&named(text)?.process.cgroup(), group).then_some(()).ok_or(Errno::EOPNOTSUPP))
    .also_in_root(),
    Control::new("cgroup.type", CORE, |_| line("domain")).set_by(|_, text| match text {
        "threaded" => Err(machine::unsupported("a threaded cgroup", Errno::EOPNOTSUPP)),
        _ => Err(Errno::EINVAL),
    }),
    Control::new("cpu.max", CPU, |group| {
        let cpu::Settings { quota_ns, period_ns, .. } = group.shown_cpu_settings();
        format!("{} {}\n", limit(quota_ns.map(|ns| ns / MICROSECOND_NS)).trim_end(), period_ns / MICROSECOND_NS)
    })
    .set_by(set_quota),
    Control::new("cpu.stat", CORE, cpu_statistics).also_in_root(),
    Control::new("cpu.weight", CPU, |group| line(group.cpu.settings().weight)).set_by(|group, text| {
        group.set_cpu_settings(cpu::Settings { weight: parse_number(text, 1..=10_000)?, ..group.cpu.settings() });
        Ok(())
    }),
    Control::new("cpuset.cpus", CPUSET, |group| line(group.cpuset.cpus.get()))
        .set_by(|group, text| parse_list(text, all_cpus(), Errno::ERANGE).map(|set| group.set_cpus(set))),
    Control::new("cpuset.cpus.effective", CPUSET, |group| line(group.effective_cpus())).also_in_root(),
    Control::new("cpuset.mems", CPUSET, |group| line(group.cpuset.nodes.get()))
        .set_by(|group, text| parse_list(text, CpuSet::first(1), Errno::EINVAL).map(|set| group.cpuset.nodes.set(set))),
    Control::new("cpuset.mems.effective", CPUSET, |_| line(0)).also_in_root(),
    // It has a line for each block device, and a guest has none.
    Control::new("io.stat", Controllers::IO, |_| String::new()).also_in_root(),
    Control::new("memory.current", MEMORY, |group| line(group.anonymous_bytes() + group.memory.file_bytes.get())),
    Control::new("memory.events", MEMORY, |group| {
        let names = ["high", "max", "oom", "oom_kill", "oom_group_kill"];
        table([("low", 0)].into_iter().chain(names.into_iter().zip(group.memory.events.iter().map(Cell::get))))
    })
    .announced_by(|group| &group.memory.changes),
    memory_setting!("memory.high", high),
    memory_setting!("memory.low", low),
    memory_setting!("memory.max", max),
    memory_setting!("memory.min", min),
    Control::new("memory.oom.group", MEMORY, |group| line(u8::from(group.memory.settings().dies_together))).set_by(
        |group, text| {
            let dies_together = parse_number(text, 0..=1).or(Err(Errno::EINVAL))? == 1;
            group.set_memory_settings(memory::Settings { dies_together, ..group.memory.settings() });
            Ok(())
        },
    ),
    Control::new("memory.peak", MEMORY, |group| line(group.peak_bytes())),
    Control::new("memory.stat", MEMORY, |group| {
        let (anonymous, files) = (group.anonymous_bytes(), group.memory.file_bytes.get());
        let lists =
            [("inactive_anon", 0), ("active_anon", anonymous + files), ("inactive_file", 0), ("active_file", 0)];
        let zeroes = NEVER_COUNTED.split(' ').map(|name| (name, 0));
        table([("anon", anonymous), ("file", files), ("shmem", files)].into_iter().chain(lists).chain(zeroes))
    })
    .also_in_root(),
    Control::new("memory.swap.current", MEMORY, |_| line(0)),
    Control::new("memory.swap.events", MEMORY, |_| table([("high", 0), ("max", 0), ("fail", 0)])),
    memory_setting!("memory.swap.max", swap_max),
    Control::new("pids.current", PIDS, |group| line(group.task_count())),
    Control::new("pids.events", PIDS, |group| table([("max", group.pids.refusals.get())]))
        .announced_by(|group| &group.pids.changes),
    Control::new("pids.max", PIDS, |group| limit(group.pids.max.get())).set_by(|group, text| {
        group.pids.max.set(parse_limit(text, |text| parse_number(text, 0..=MAX_TASKS).or(Err(Errno::EINVAL)))?);
        Ok(())
    }),
    Control::new("pids.peak", PIDS, |group| {
        group.raise_task_peaks();
        line(group.pids.peak.get())
    }),
];

/// The rows of `memory.stat` for swap, huge pages and reclaim, of which a guest has none.
const NEVER_COUNTED: &str = "zswap zswapped swapcached anon_thp file_thp shmem_thp workingset_refault_anon workingset_activate_anon \
    workingset_restore_anon pgscan pgsteal pgscan_kswapd pgscan_direct pgsteal_kswapd pgsteal_direct zswpin zswpout thp_fault_alloc \
    thp_collapse_alloc";

impl Generator for Folder {
    fn links(&self) -> u32 {
        2 + self.0.child_names().len() as u32
    }

    fn names(&self) -> Vec<Name> {
        let files = CONTROLS.iter().filter(|control| control.is_in(&self.0)).map(|control| name_of(control.name));
        files.chain(self.0.child_names()).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        match self.0.child(name) {
            Some(child) => Some((S_IFDIR | 0o755, Body::Directory(Directory::generated(Self(child))))),
            None => Some(CONTROLS.iter().find(|it| it.name.as_bytes() == name && it.is_in(&self.0))?.entry(&self.0)),
        }
    }

    /// Any other name would be a group's, or that of a file which only some groups have.
    fn lacks(&self, name: &[u8]) -> bool {
        let starts = ["cgroup.", "cpu.", "cpuset.", "io.", "memory.", "pids."];
        starts.iter().any(|it| name.starts_with(it.as_bytes())) && !CONTROLS.iter().any(|it| it.name.as_bytes() == name)
    }

    fn add_folder(&self, name: &[u8]) -> Result<()> {
        self.0.add_child(name)
    }

    fn remove_folder(&self, name: &[u8]) -> Result<()> {
        self.0.remove_child(name)
    }
}

/// The group whose folder is open.
pub fn cgroup_of(open: &Rc<OpenFile>) -> Result<Group> {
    Ok(location_of(open).as_last_seen().inode().generator::<Folder>().ok_or(Errno::EBADF)?.0.clone())
}

/// `/proc/PID/cgroup`.
pub(super) fn membership(group: &Cgroup) -> Vec<u8> {
    let ending: &[u8] = if group.is_removed.get() { b" (deleted)\n" } else { b"\n" };
    [b"0::", &group.path_from(&ns::current().cgroup.top)[..], ending].concat()
}

/// `/proc/cgroups`, by version 1's names. A JVM looks for its container's limits only if it finds them here.
pub(super) fn controller_table() -> String {
    let groups = crate::cgroup::root().subtree().len();
    let names = ["cpuset", "cpu", "cpuacct", "blkio", "memory", "devices", "freezer", "pids"];
    let rows = names.map(|name| format!("{name}\t0\t{groups}\t1\n"));
    format!("#subsys_name\thierarchy\tnum_cgroups\tenabled\n{}", rows.concat())
}

fn line(value: impl core::fmt::Display) -> String {
    format!("{value}\n")
}

fn parse_list(text: &str, present: CpuSet, if_absent: Errno) -> Result<CpuSet> {
    CpuSet::parse(text, present).map_err(|why| if why == BadList::AbsentCpu { if_absent } else { Errno::EINVAL })
}

fn limit(value: Option<u64>) -> String {
    value.map_or_else(|| line("max"), line)
}

fn table(rows: impl IntoIterator<Item = (&'static str, u64)>) -> String {
    rows.into_iter().map(|(name, value)| format!("{name} {value}\n")).collect()
}

fn numbers(ids: impl Iterator<Item = u32>) -> String {
    ids.map(|id| line(process::current().process.number_of(id))).collect()
}

fn names(controllers: Controllers) -> String {
    let names: Vec<_> = controllers.iter_names().map(|(name, _)| name.to_ascii_lowercase()).collect();
    if names.is_empty() { String::new() } else { line(names.join(" ")) }
}

fn cpu_statistics(group: &Group) -> String {
    let counts = group.cpu_counts();
    let (used_us, throttled_us) = (group.cpu_used_ns() / MICROSECOND_NS, counts.throttled_ns / MICROSECOND_NS);
    let quota =
        [("nr_periods", counts.periods), ("nr_throttled", counts.throttled_periods), ("throttled_usec", throttled_us)];
    let quota = quota.into_iter().filter(|_| group.controllers().contains(CPU));
    table([("usage_usec", used_us), ("user_usec", used_us), ("system_usec", 0)].into_iter().chain(quota))
}

fn parse_number(text: &str, range: RangeInclusive<u64>) -> Result<u64> {
    let number = text.parse::<i128>().or(Err(Errno::EINVAL))?;
    number.try_into().ok().filter(|number| range.contains(number)).ok_or(Errno::ERANGE)
}

fn parse_limit(text: &str, parse: impl Fn(&str) -> Result<u64>) -> Result<Option<u64>> {
    if text == "max" { Ok(None) } else { parse(text).map(Some) }
}

/// In whole pages.
fn parse_size(text: &str) -> Result<Option<u64>> {
    let bytes = parse_limit(text, |text| super::tmp::parse_amount(text).ok_or(Errno::EINVAL))?;
    Ok(bytes.map(|bytes| bytes / PAGE as u64 * PAGE as u64).filter(|&bytes| bytes <= i64::MAX as u64 - PAGE as u64))
}

fn set_quota(group: &Group, text: &str) -> Result<()> {
    let time_ns = |text: &str, range| parse_number(text, range).map(|us| us * MICROSECOND_NS).or(Err(Errno::EINVAL));
    let (mut words, old) = (text.split_whitespace(), group.cpu.settings());
    let quota_ns = parse_limit(words.next().unwrap_or_default(), |text| time_ns(text, QUOTAS_US))?;
    let period_ns = words.next().map_or(Ok(old.period_ns), |text| time_ns(text, PERIODS_US))?;
    group.set_cpu_settings(cpu::Settings { quota_ns, period_ns, ..old });
    Ok(())
}

/// The thread whose number was written, where zero is the writer.
fn named(text: &str) -> Result<Rc<Thread>> {
    process::current().or_other(text.parse().ok().filter(|&number| number >= 0).ok_or(Errno::EINVAL)?)
}

fn admit(group: &Group, text: &str) -> Result<()> {
    let process = named(text)?.process.clone();
    group.require_welcome()?;
    if matches!(process.state(), State::Running | State::Stopped) {
        group.admit(&process);
        group.raise_task_peaks();
    }
    Ok(())
}

fn delegate(group: &Group, text: &str) -> Result<()> {
    let (mut given, mut taken) = (CORE, CORE);
    for word in text.split_whitespace() {
        let (sign, name) = word.split_at_checked(1).ok_or(Errno::EINVAL)?;
        let found = Controllers::all().iter_names().find(|(other, _)| other.to_ascii_lowercase() == name);
        let (_, controller) = found.ok_or(Errno::EINVAL)?;
        (given, taken) = match sign {
            "+" => (given | controller, taken - controller),
            "-" => (given - controller, taken | controller),
            _ => return Err(Errno::EINVAL),
        };
    }
    group.delegate(given, taken)
}
