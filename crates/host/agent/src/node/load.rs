//! Measures the machine and its shards, for the controller's placement.

use super::{Node, State, parts::Held, trunks::processes_of};
use crate::{Gauges, Part};
use lockstep_api::{
    ClusterId,
    link::{Agent, Load, PartLoad, PartState, ToController},
};
use rustix::process::{Resource, getrlimit};
use std::{
    fs,
    io::{self, Write},
    net::SocketAddr,
    path::Path,
    sync::{LazyLock, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

/// A shorter sample would be mostly noise.
const LEAST_SAMPLE: Duration = Duration::from_millis(150);
/// The first sample is mostly the boot, so a shard is reported often until it has had this many.
const EARLY_SAMPLES: u32 = 3;
/// What a member takes that only sleeps.
const LEAST_MEMBER_DESCRIPTORS: u64 = 4;
const LEAST_MEMBER_PROCESSES: u64 = 2;
const MOST_MEMBERS_PER_MEBIBYTE: u64 = 2;

/// Turns a shard's idle time into a share of a core.
#[derive(Default)]
pub struct Meter {
    /// When it was last read, and the idle time then.
    last: Option<(Instant, Duration)>,
    busy_cores: Option<f64>,
    samples: u32,
}

impl Meter {
    pub fn start(gauges: &Gauges) -> Self {
        Self { last: Some((Instant::now(), gauges.idle())), ..Self::default() }
    }

    pub fn busy_cores(&self) -> Option<f64> {
        self.busy_cores
    }

    pub fn is_young(&self) -> bool {
        self.last.is_some() && self.samples < EARLY_SAMPLES
    }

    fn read(&mut self, part: &Part, is_held_back: bool) -> PartLoad {
        let gauges = part.gauges();
        let (now, idle) = (Instant::now(), gauges.idle());
        if is_held_back {
            self.last = Some((now, idle));
        } else if let Some((then, before)) = self.last.filter(|(then, _)| now - *then >= LEAST_SAMPLE) {
            let share = 1.0 - idle.saturating_sub(before).div_duration_f64(now - then).min(1.0);
            let history = self.busy_cores.filter(|_| !self.is_young());
            self.busy_cores = Some(history.map_or(share, |history| (history + share) / 2.0));
            (self.last, self.samples) = (Some((now, idle)), self.samples.saturating_add(1));
        }
        PartLoad {
            busy_cores: self.busy_cores,
            memory_bytes: gauges.memory_bytes.load(Relaxed),
            frozen_bytes: gauges.frozen_bytes.load(Relaxed),
            processes: gauges.processes.load(Relaxed),
            clock_ns: gauges.clock_ns.load(Relaxed),
            warps: gauges.warps.load(Relaxed),
            skipped_ns: gauges.skipped_ns.load(Relaxed),
            is_overdue: part.is_overdue(),
        }
    }
}

pub(super) static CPU_KIND: LazyLock<u64> = LazyLock::new(|| {
    number(format!("{:?} {}", lockstep_device::Cpu::of_this_host(), crate::replay::host_register_sets()))
});

fn number(text: String) -> u64 {
    u64::from_le_bytes(*blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// A new incarnation of an agent on this machine.
pub fn describe(
    name: String,
    address: SocketAddr,
    cores: Option<usize>,
    folder: &Path,
    ephemeral: bool,
) -> io::Result<Agent> {
    // Machines that were cloned from one snapshot share a boot id, but not an address.
    let (boot, allowed) = (fs::read_to_string("/proc/sys/kernel/random/boot_id")?, crate::cores::allowed()?);
    Ok(Agent {
        name,
        incarnation: rand::random(),
        address,
        pid: std::process::id(),
        machine: number(format!("{boot} {} {allowed:?}", address.ip())),
        home: number(format!("{boot} {} {folder:?}", address.ip())),
        cores: cores.map_or_else(|| std::thread::available_parallelism().map(usize::from), Ok)?,
        memory_bytes: crate::memory::measure().total_bytes,
        // The rest are for its link, its uploads and clients' streams.
        descriptors: getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 4 * 3,
        ephemeral,
        build: crate::replay::VERSION.clone(),
        cpu_vendor: lockstep_device::Cpu::of_this_host().vendor_name().to_owned(),
    })
}

/// The machine's limits on processes, its control groups' and its user's, each with how many count against it.
fn process_limits(own_processes: u64) -> Vec<(u64, u64)> {
    let number = |path: &Path| fs::read_to_string(path).ok()?.trim().parse::<u64>().ok();
    // Its fourth field is `runnable/all`.
    let averages = fs::read_to_string("/proc/loadavg").unwrap_or_default();
    let tasks = averages.split([' ', '/']).nth(4).and_then(|tasks| tasks.parse().ok());
    let of_machine =
        ["pid_max", "threads-max"].map(|name| number(&Path::new("/proc/sys/kernel").join(name)).zip(tasks));
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let group =
        Path::new("/sys/fs/cgroup").join(groups.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or(""));
    let of_group = |group: &Path| Some((number(&group.join("pids.max"))?, number(&group.join("pids.current"))?));
    let of_user = getrlimit(Resource::Nproc).current.zip(Some(own_processes));
    of_machine.into_iter().chain(group.ancestors().map(of_group)).chain([of_user]).flatten().collect()
}

/// How many more processes clusters may have. An eighth of each limit is left for cached base runs, and for programs
/// that start more than they were seen to have.
fn available_processes(of_parts: u64, of_trunks: u64) -> u64 {
    let left = |(most, used): (u64, u64)| (most - most / 8).saturating_sub(used.saturating_sub(of_trunks));
    process_limits(of_parts + of_trunks).into_iter().map(left).min().unwrap_or(u64::MAX)
}

/// Says why this host could never run so many members, even with nothing else to do and whatever their programs are.
pub(super) fn check_size(members: u64) -> Result<(), String> {
    let most_processes =
        process_limits(0).into_iter().map(|(most, _)| most).fold(lockstep_sandbox::MAX_GROUP_PROCESSES, u64::min);
    let limits = [
        ("open files", members * LEAST_MEMBER_DESCRIPTORS, getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)),
        ("processes", members * LEAST_MEMBER_PROCESSES, most_processes),
        ("MiB of memory", members / MOST_MEMBERS_PER_MEBIBYTE, crate::memory::memory_bytes() >> 20),
    ];
    let lack = limits.into_iter().find(|(_, least, most)| least > most);
    lack.map_or(Ok(()), |(what, least, most)| {
        Err(format!("{members} members need at least {least} {what}, and the host allows {most}"))
    })
}

/// Half of what is not offered to clusters.
pub(super) fn processes_for_trunks() -> u64 {
    process_limits(0).into_iter().map(|(most, _)| most / 16).min().unwrap_or(u64::MAX)
}

fn takes_writes(folder: &Path) -> bool {
    tempfile::tempfile_in(folder).and_then(|mut file| file.write_all(&[0])).is_ok()
}

impl Node {
    pub(super) fn measure(&self, state: &mut State) -> Load {
        self.measure_some(state, |_| true)
    }

    /// A disk that takes no writes counts as full, which keeps new work away.
    pub(super) fn measure_some(&self, state: &mut State, is_due: impl Fn(&Held) -> bool) -> Load {
        let read = |(id, held): (&ClusterId, &mut Held)| {
            let is_held_back =
                state.is_short && held.is_copy || held.state == PartState::Paused && !held.lineage.steered;
            Some((*id, held.meter.read(held.part.as_ref()?, is_held_back)))
        };
        let parts: Vec<_> = state.parts.iter_mut().filter(|(_, held)| is_due(held)).filter_map(read).collect();
        let launched = state.parts.values().filter_map(|held| held.part.as_ref());
        let own_processes = launched.map(|part| part.gauges().processes.load(Relaxed)).sum();
        state.doubts_disk = state.doubts_disk && !takes_writes(&self.data.work);
        let (trunks, idle_trunk_bytes) = state.describe_trunks();
        Load {
            available_memory_bytes: crate::memory::measure().free_bytes + idle_trunk_bytes,
            available_disk_bytes: if state.doubts_disk { 0 } else { self.disk.free_bytes() },
            has_disk_stalled: self.probes.has_disk_stalled(),
            speed: self.probes.speed(),
            cpu_kind: *CPU_KIND,
            cpu_time: *self.host.0.cpu_time.lock(),
            modules: self.host.0.digests.modules(),
            available_processes: available_processes(own_processes, processes_of(&state.trunks)),
            group_processes: lockstep_sandbox::MAX_GROUP_PROCESSES,
            parts,
            trunks,
        }
    }

    /// Reports the load ahead of a failure, since the host may have run short of something, or its disk have failed.
    pub(super) fn report_trouble(&self) {
        self.state.lock().doubts_disk = true;
        self.report_load();
    }

    /// A run that misses one on another host may be about to end.
    pub(super) async fn report_new_modules(&self) -> std::convert::Infallible {
        loop {
            self.host.0.digests.await_new_module().await;
            self.report_load();
        }
    }

    /// Reports the load out of turn, ahead of news that the controller will act on at once.
    pub(super) fn report_load(&self) {
        let state = &mut *self.state.lock();
        if let Some(outbox) = state.outbox.clone() {
            let _ = outbox.send(ToController::Load(self.measure(state)));
        }
    }
}
