//! The memory that an agent has to work with.

use parking_lot::{Condvar, Mutex};
use std::{
    fs,
    path::Path,
    time::{Duration, Instant},
};

const MAX_RESERVE_BYTES: u64 = 4 << 30;
/// For so long, work that fits only without others' grants waits to see how much those leave.
const GRANT_PATIENCE: Duration = Duration::from_secs(3);

pub struct Memory {
    pub total_bytes: u64,
    pub free_bytes: u64,
}

impl Memory {
    /// What clusters should leave. Much of it holds their programs, and a host that must keep reading those goes silent.
    pub fn reserve_bytes(&self) -> u64 {
        MAX_RESERVE_BYTES.min(self.total_bytes / 10)
    }
}

/// The machine's, within the limits of the agent's control group and of those above it.
pub fn measure() -> Memory {
    if let Some((total_bytes, free_bytes)) = crate::hooks::memory() {
        return Memory { total_bytes, free_bytes };
    }
    let mut system = sysinfo::System::new();
    system.refresh_memory_specifics(sysinfo::MemoryRefreshKind::nothing().with_ram());
    let machine = Memory { total_bytes: system.total_memory(), free_bytes: system.available_memory() };
    within_groups(machine, Path::new("/sys/fs/cgroup"), &fs::read_to_string("/proc/self/cgroup").unwrap_or_default())
}

pub fn memory_bytes() -> u64 {
    measure().total_bytes
}

/// The memory that has been granted, and that the host may still show as free.
struct Grants {
    bytes: Mutex<u64>,
    ended: Condvar,
}

/// Memory that is granted to nobody else. Hold it until that memory has been filled, or is no longer wanted.
#[must_use]
pub struct Grant<'a> {
    bytes: u64,
    of: &'a Grants,
}

impl Grants {
    const fn new() -> Self {
        Self { bytes: Mutex::new(0), ended: Condvar::new() }
    }

    /// What others have filled of their grants counts twice, so it measures again as each of those ends.
    fn take(&self, needed_bytes: u64, until: Instant, free: impl Fn() -> u64) -> Result<Grant<'_>, crate::Error> {
        let mut granted = self.bytes.lock();
        loop {
            let shown_bytes = free();
            let free_bytes = shown_bytes.saturating_sub(*granted);
            if needed_bytes <= free_bytes {
                *granted += needed_bytes;
                return Ok(Grant { bytes: needed_bytes, of: self });
            } else if needed_bytes > shown_bytes || self.ended.wait_until(&mut granted, until).timed_out() {
                return Err(crate::Error::NoRoom { needed_bytes, free_bytes });
            }
        }
    }
}

impl Drop for Grant<'_> {
    fn drop(&mut self) {
        *self.of.bytes.lock() -= self.bytes;
        self.of.ended.notify_all();
    }
}

/// Sets free memory aside, or refuses. A caller that holds a grant already would wait for itself.
pub fn grant(bytes: u64) -> Result<Grant<'static>, crate::Error> {
    static GRANTS: Grants = Grants::new();
    GRANTS.take(bytes, Instant::now() + GRANT_PATIENCE, || measure().free_bytes)
}

/// What one version of control groups calls things.
struct Names {
    controller: &'static str,
    limits: &'static [&'static str],
    usage: &'static str,
    /// The lines of `memory.stat` that count what Linux frees before it kills. Guests' memory is shared, and is not there.
    caches: &'static [&'static str],
}

const VERSIONS: [Names; 2] = [
    Names {
        controller: "memory",
        limits: &["memory.limit_in_bytes"],
        usage: "memory.usage_in_bytes",
        caches: &["total_active_file", "total_inactive_file"],
    },
    Names {
        controller: "",
        limits: &["memory.max", "memory.high"],
        usage: "memory.current",
        caches: &["active_file", "inactive_file", "slab_reclaimable"],
    },
];

fn within_groups(machine: Memory, mount: &Path, membership: &str) -> Memory {
    let mut memory = Memory { ..machine };
    for (controllers, own) in membership.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/")) {
        let Some(names) = VERSIONS.iter().find(|it| controllers.split(',').any(|name| name == it.controller)) else {
            continue;
        };
        // A container may be shown only its own group, as the root.
        for group in Path::new(own).ancestors().map(|group| mount.join(controllers).join(group)) {
            let number = |name: &str| fs::read_to_string(group.join(name)).ok()?.trim().parse::<u64>().ok();
            let limit = names.limits.iter().filter_map(|name| number(name)).min();
            let Some(limit_bytes) = limit.filter(|bytes| *bytes < machine.total_bytes) else { continue };
            let stat = fs::read_to_string(group.join("memory.stat")).unwrap_or_default();
            let caches = stat.lines().filter_map(|line| line.split_once(' ')).filter(|it| names.caches.contains(&it.0));
            let cache_bytes = caches.filter_map(|(_, bytes)| bytes.parse::<u64>().ok()).sum();
            let used_bytes = number(names.usage).unwrap_or(0).saturating_sub(cache_bytes);
            memory.total_bytes = memory.total_bytes.min(limit_bytes);
            memory.free_bytes = memory.free_bytes.min(limit_bytes.saturating_sub(used_bytes));
        }
    }
    memory
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

    #[test]
    fn memory_is_granted_only_once() {
        let grants = Grants::new();
        let take = |bytes| grants.take(bytes, Instant::now(), || 300);
        let first = take(170).unwrap();
        assert!(matches!(take(170), Err(crate::Error::NoRoom { needed_bytes: 170, free_bytes: 130 })));
        assert!(take(130).is_ok());
        drop(first);
        assert!(take(300).is_ok());
    }

    #[test]
    fn a_request_that_waits_for_another_goes_by_what_that_one_leaves() {
        for (left_bytes, fits) in [(130, false), (200, true)] {
            let (grants, free, (measured, waits)) = (Grants::new(), AtomicU64::new(300), std::sync::mpsc::channel());
            let until = Instant::now() + Duration::from_secs(3600);
            let first = grants.take(170, until, || 300).unwrap();
            let measure = || (free.load(SeqCst), measured.send(())).0;
            std::thread::scope(|scope| {
                let second = scope.spawn(|| grants.take(170, until, measure).is_ok());
                waits.recv().unwrap();
                free.store(left_bytes, SeqCst);
                drop(first);
                assert_eq!(second.join().unwrap(), fits);
            });
        }
    }

    #[test]
    fn the_tightest_group_from_its_own_upwards_limits_it() {
        let mount = tempfile::tempdir().unwrap();
        for (name, text) in [
            ("slice/memory.max", "600"),
            ("slice/memory.current", "550"),
            ("slice/memory.stat", "anon 100\nshmem 400\ninactive_file 50"),
            ("slice/unit/memory.max", "max"),
            ("slice/unit/memory.high", "400"),
            ("slice/unit/memory.current", "200"),
            ("memory/memory.limit_in_bytes", "300"),
            ("memory/memory.usage_in_bytes", "100"),
            ("memory/memory.stat", "total_active_file 20"),
        ] {
            fs::create_dir_all(mount.path().join(name).parent().unwrap()).unwrap();
            fs::write(mount.path().join(name), text).unwrap();
        }
        let seen = ["0::/slice/unit", "0::/other", "4:memory:/docker/hidden\n0::/"].map(|membership| {
            let memory = within_groups(Memory { total_bytes: 2000, free_bytes: 1500 }, mount.path(), membership);
            (memory.total_bytes, memory.free_bytes)
        });
        assert_eq!(seen, [(400, 100), (2000, 1500), (300, 220)]);
    }
}
