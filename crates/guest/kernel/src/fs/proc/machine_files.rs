//! The parts of `/proc` that describe the machine: its CPUs, and the member's memory cap.

use crate::{
    fs::FILE_SYSTEMS,
    ipc, mm,
    prelude::*,
    process::{self, TICK_NS},
    system,
    time::{Clock, SECOND_NS},
    vfs::{
        self, FileSystem, Storage,
        generated::{
            Node::{Binary, Entry, Fixed, Folder, Link, Made},
            Table,
        },
        tree::Quota,
    },
};

pub const PROC: Table = Table(&[
    ("cgroups", Made(crate::fs::cgroup::controller_table)),
    ("cmdline", Fixed("\n")),
    ("config.gz", Binary(include_bytes!(concat!(env!("OUT_DIR"), "/config.gz")))),
    ("cpuinfo", Made(crate::system::cpu_info)),
    ("devices", Fixed(crate::fs::dev::DRIVERS)),
    ("diskstats", Fixed("")),
    ("filesystems", Made(file_systems)),
    ("loadavg", Fixed("0.00 0.00 0.00 1/1 1\n")),
    ("locks", Made(vfs::lock_table)),
    ("meminfo", Made(memory_info)),
    ("mounts", Link("self/mounts")),
    ("net", Link("self/net")),
    ("stat", Made(statistics)),
    ("swaps", Fixed("Filename\tType\tSize\tUsed\tPriority\n")),
    ("sys", Folder(super::settings::SYS)),
    ("sysrq-trigger", Entry(crate::machine::sysrq_trigger)),
    ("sysvipc", Folder(ipc::PROC_FILES)),
    ("uptime", Made(uptime)),
    ("version", Made(|| format!("Linux version {} (lockstep)\n", system::RELEASE))),
    ("vmstat", Fixed("pgpgin 0\npgpgout 0\npswpin 0\npswpout 0\npgfault 0\npgmajfault 0\n")),
]);

/// What is left of the member's memory.
pub fn free_memory_bytes() -> u64 {
    Quota::memory()
        .free_bytes()
        .saturating_sub(process::shown(|precision| crate::cgroup::root().counted_bytes(precision)))
}

fn memory_info() -> String {
    let quota = Quota::memory();
    let (total, shared) = (quota.cap_bytes.get(), quota.used_bytes.get());
    let free = free_memory_bytes();
    let known = [("MemTotal", total), ("MemFree", free), ("MemAvailable", free), ("Cached", shared), ("Shmem", shared)];
    let none =
        ["Buffers", "SwapCached", "Active", "Inactive", "SwapTotal", "SwapFree", "Dirty", "Slab", "SReclaimable"];
    let promises = [("CommitLimit", mm::commit_limit_bytes()), ("Committed_AS", mm::committed_bytes())];
    let lines = known.into_iter().chain(none.map(|name| (name, 0))).chain(promises);
    lines.map(|(name, bytes)| format!("{:<16}{:>8} kB\n", format!("{name}:"), bytes >> 10)).collect()
}

/// The ticks since boot, and how many of all its CPUs' ticks were busy and idle. Each is rounded by itself, so that none goes back.
fn ticks() -> [u64; 3] {
    let (up_ns, busy_ns) = (Clock::Monotonic.now_ns(), crate::cgroup::cpu::used_since_boot_ns());
    let all_ns = up_ns * cpu_count();
    [up_ns, busy_ns.min(all_ns), crate::cgroup::cpu::idle_since_boot_ns(all_ns)].map(|ns| ns / TICK_NS)
}

fn cpu_count() -> u64 {
    crate::sched::all_cpus().len().into()
}

fn uptime() -> String {
    let [up, _, idle] = ticks();
    format!("{}.{:02} {}.{:02}\n", up / 100, up % 100, idle / 100, idle % 100)
}

fn statistics() -> String {
    let [_, busy, idle] = ticks();
    let (count, booted) = (cpu_count(), Clock::Real.now_ns().saturating_sub(Clock::Monotonic.now_ns()) / SECOND_NS);
    let share = |parts| format!("{} 0 0 {} 0 0 0 0 0 0", busy / parts, idle / parts);
    let (all, each) = (share(1), (0..count).map(|cpu| format!("cpu{cpu} {}\n", share(count))).collect::<String>());
    format!(
        "cpu  {all}\n{each}intr 0\nctxt 0\nbtime {booted}\nprocesses 0\nprocs_running 1\nprocs_blocked 0\nsoftirq{}\n",
        " 0".repeat(11)
    )
}

fn file_systems() -> String {
    let line =
        |kind: &&FileSystem| format!("{}\t{}\n", if kind.storage == Storage::Disk { "" } else { "nodev" }, kind.name);
    FILE_SYSTEMS.iter().map(line).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_configuration_has_what_any_kubeadm_requires() {
        let required = "NAMESPACES NET_NS PID_NS IPC_NS UTS_NS CGROUPS CGROUP_BPF CGROUP_CPUACCT CGROUP_DEVICE \
                        CGROUP_FREEZER CGROUP_PIDS CGROUP_SCHED CPUSETS MEMCG INET EXT4_FS PROC_FS FAIR_GROUP_SCHED \
                        NETFILTER_XT_TARGET_REDIRECT NETFILTER_XT_MATCH_COMMENT";
        for name in required.split(' ') {
            assert!(include_str!("../../../config").contains(&alloc::format!("\nCONFIG_{name}=y\n")), "{name}");
        }
    }
}
