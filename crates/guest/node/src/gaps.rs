//! What a cluster's own programs ask of a guest's kernel in vain in every run that passes. Reports leave these out.
//!
//! The kernel goes by who asks. So the same call of a user's pod is still named, and so is any other of these programs.

use anyhow::Result;
use std::{env, os::unix::process::CommandExt, process::Command};

pub const VARIABLE: &str = "LOCKSTEP_EXPECTED_GAPS";

const GAPS: &[&str] = &[
    // Go's listeners try Multipath TCP first.
    "IP protocol 262 in a socket of type 1",
    // The D-Bus library asks for its peer's pidfd.
    "socket option 77 of level 1",
    // runc probes BPF, and hides or protects these paths in every container.
    "bpf command 0",
    "bpf command 18",
    "/proc/acpi",
    "/proc/asound",
    "/proc/bus",
    "/proc/fs",
    "/proc/interrupts",
    "/proc/irq",
    "/proc/kcore",
    "/proc/keys",
    "/proc/latency_stats",
    "/proc/sched_debug",
    "/proc/scsi",
    "/proc/timer_list",
    "/proc/timer_stats",
    "/sys/devices/system/cpu/cpu*/thermal_throttle",
    "/sys/devices/virtual/powercap",
    "/sys/firmware",
    // `mount` and `iptables` see what the kernel has.
    "fsopen",
    "/sys/fs/smackfs",
    "/proc/PID/net/ip_tables_names",
    "/proc/PID/net/ip6_tables_names",
    // The kubelet, containerd, etcd and HAProxy describe the machine, and measure pods and themselves.
    "/proc/PID/net/netstat",
    "/sys/class/dmi/id/*",
    "/sys/firmware/devicetree/base/model",
    "/proc/PID/limits",
    "/proc/device-tree/*",
    "/sys/devices/system/cpu/cpu*/cache",
    "/sys/devices/system/cpu/cpu*/cpufreq/cpuinfo_max_freq",
    "/sys/devices/system/edac/mc/",
    "/sys/devices/system/node",
    "/sys/fs/cgroup/GROUP/*.pressure",
    "/sys/fs/cgroup/GROUP/memory.swap.peak",
    "/sys/kernel/mm/hugepages",
    "/sys/kernel/security/apparmor",
    "/sys/module/overlay/parameters/index",
];

pub fn list() -> String {
    GAPS.join("|")
}

/// The kernel reads the variable as a program starts, so this one starts again. As a variable of the member, it would
/// reach users' commands on the node too.
pub fn declare() -> Result<()> {
    if env::var_os(VARIABLE).is_some() {
        return Ok(());
    }
    let mut arguments = env::args_os();
    Err(Command::new(arguments.next().unwrap_or_default()).args(arguments).env(VARIABLE, list()).exec().into())
}
