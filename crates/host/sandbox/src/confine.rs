//! What the warden, an init and a guest each give up.

use crate::{Doing, raw};
use nix::sys::signal::SigSet;
use rustix::{
    process::{self, Gid, Pid, Resource, Rlimit, Signal, Uid, WaitOptions},
    thread::{self, CapabilitySet, CapabilitySets, CpuSet, LinkNameSpaceType, UnshareFlags},
};
use std::{
    fs::{self, File},
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd},
    path::Path,
    sync::LazyLock,
};

/// The most host processes in a cluster and all its forks together, on one host. A large cluster [gets more](most_processes).
pub const MAX_GROUP_PROCESSES: u64 = 8192;
/// A Kubernetes node with ten pods has about 40 processes, so this is room for a cluster of them and two forks.
const PROCESSES_PER_MEMBER: u64 = 128;
/// The user and group of guests whose agent [is root](is_root). Root is exempt from the process limit, and owns secrets.
pub const NOBODY: u32 = 65_534;
/// A guest's descriptors stay below this. The kernel is executed from this very number, so no guest can exec again.
pub const DESCRIPTOR_LIMIT: RawFd = 256;
/// No guest starts under a lower limit on open files: its nine descriptors and its kernel are first moved above that number.
pub const LEAST_OPEN_FILES: u64 = DESCRIPTOR_LIMIT as u64 + 1 + 9 + 1;
const NO_OTHER_USER: &str = "making guests user 65534, for which root needs CAP_SETUID, CAP_SETGID and CAP_SETFCAP \
    (or run Lockstep as another user, as with Docker's --user)";

/// Whether guests run as [`NOBODY`]. The root of a container that maps one ordinary user is that user, and has no other to become.
pub fn is_root() -> bool {
    static IS_ROOT: LazyLock<bool> = LazyLock::new(|| {
        let map = fs::read_to_string("/proc/self/uid_map").unwrap_or_default();
        let is_one_user = matches!(map.split_whitespace().collect::<Vec<_>>()[..], [_, outside, "1"] if outside != "0");
        process::geteuid().is_root() && !is_one_user
    });
    *IS_ROOT
}

/// A new user namespace with this map of users and of groups. Only a process can make one, so a child holds it until it has been opened.
pub fn user_namespace(map: &str) -> io::Result<OwnedFd> {
    let (until_closed, open_end) = rustix::pipe::pipe()?;
    let Some(child) = raw::fork(UnshareFlags::NEWUSER).doing("making a user namespace")? else {
        drop(open_end);
        let _ = rustix::io::read(until_closed, &mut [0]);
        raw::exit(0)
    };
    let folder = Path::new("/proc").join(child.as_raw_pid().to_string());
    for name in ["uid_map", "gid_map"] {
        fs::write(folder.join(name), map).doing(NO_OTHER_USER)?;
    }
    let namespace = File::open(folder.join("ns/user"))?;
    process::kill_process(child, Signal::KILL)?;
    process::waitpid(Some(child), WaitOptions::empty())?;
    Ok(namespace.into())
}

/// Enters a mount namespace and an empty network namespace.
pub fn warden(as_root: bool) -> io::Result<()> {
    // When the host runs out of memory, it should take a guest and not the agent.
    fs::write("/proc/self/oom_score_adj", "1000").doing("raising the out-of-memory score")?;
    if as_root && lockstep_modes::are_open_to_all() {
        // The root of a container may mount only in a user namespace of its own.
        let namespace = user_namespace(&format!("0 0 1\n{NOBODY} {NOBODY} 1"))?;
        thread::move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::User))?;
    } else if !as_root {
        let (user, group) = (process::geteuid().as_raw(), process::getegid().as_raw());
        raw::unshare(UnshareFlags::NEWUSER).doing("making a user namespace")?;
        fs::write("/proc/self/setgroups", "deny").doing("setting up a user namespace")?;
        fs::write("/proc/self/uid_map", format!("0 {user} 1"))?;
        fs::write("/proc/self/gid_map", format!("0 {group} 1"))?;
    }
    raw::unshare(UnshareFlags::NEWNS | UnshareFlags::NEWNET).doing("making mount and network namespaces")
}

/// Leaves the host's files and every privilege behind. The host counts processes per user namespace.
pub fn init(as_root: bool, empty: BorrowedFd) -> io::Result<()> {
    thread::set_name(c"lockstep-init")?;
    if as_root {
        let (user, group) = (Uid::from_raw(NOBODY), Gid::from_raw(NOBODY));
        thread::set_thread_groups(&[])?;
        thread::set_thread_res_gid(group, group, group)?;
        thread::set_thread_res_uid(user, user, user)?;
    }
    raw::unshare(UnshareFlags::NEWUSER).doing("making a user namespace")?;
    process::fchdir(empty)?;
    process::chroot(".")?;
    let none = CapabilitySet::empty();
    thread::set_capabilities(None, CapabilitySets { effective: none, permitted: none, inheritable: none })?;
    Ok(())
}

/// The limit on the processes of a cluster of this many members and its forks. It never passes half of the 32,768 process ids
/// that Linux has by default.
pub fn most_processes(members: usize) -> u64 {
    (members as u64 * PROCESSES_PER_MEMBER).clamp(MAX_GROUP_PROCESSES, 2 * MAX_GROUP_PROCESSES)
}

/// The last step before the seccomp filter and the exec.
pub fn guest(cpu: Option<usize>, most_processes: u64) -> io::Result<()> {
    // How much memory a program has touched must not depend on the host.
    raw::allow_huge_pages_only_on_request()?;
    SigSet::empty().thread_set_mask()?;
    raw::set_preempting(false)?;
    if let Some(cpu) = cpu {
        pin(None, cpu).doing(format_args!("moving to CPU {cpu}"))?;
    }
    for (resource, most) in [
        (Resource::Nproc, most_processes),
        (Resource::Sigpending, 4 * most_processes),
        (Resource::Nofile, DESCRIPTOR_LIMIT as u64),
        (Resource::Memlock, 0),
        (Resource::Rtprio, 0),
        // Unlike zero, one also stops a dump into a pipe.
        (Resource::Core, 1),
    ] {
        let limit = Some(process::getrlimit(resource).maximum.map_or(most, |hard| hard.min(most)));
        process::setrlimit(resource, Rlimit { current: limit, maximum: limit })?;
    }
    Ok(())
}

pub fn pin(pid: Option<Pid>, cpu: usize) -> rustix::io::Result<()> {
    if cpu >= CpuSet::MAX_CPU {
        return Err(rustix::io::Errno::INVAL);
    }
    let mut cpus = CpuSet::new();
    cpus.set(cpu);
    thread::sched_setaffinity(pid, &cpus)
}
