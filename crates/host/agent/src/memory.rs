//! The memory that an agent has to work with.

const MAX_RESERVE_BYTES: u64 = 4 << 30;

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

/// The machine's, or the agent's control group's if that has a lower limit.
pub fn measure() -> Memory {
    if let Some((total_bytes, free_bytes)) = crate::hooks::memory() {
        return Memory { total_bytes, free_bytes };
    }
    let mut system = sysinfo::System::new();
    system.refresh_memory_specifics(sysinfo::MemoryRefreshKind::nothing().with_ram());
    let (total_bytes, used_bytes) =
        system.cgroup_limits().map_or((u64::MAX, 0), |group| (group.total_memory, group.rss));
    Memory {
        total_bytes: system.total_memory().min(total_bytes),
        free_bytes: system.available_memory().min(total_bytes.saturating_sub(used_bytes)),
    }
}
