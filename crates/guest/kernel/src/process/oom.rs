//! Choosing a process to kill when memory runs out.

use super::{Process, kernel_excess_bytes, shown};
use crate::{machine, prelude::*};
use linux_raw_sys::general::CAP_SYS_RESOURCE;

/// The adjustment that exempts a process. Each step is a thousandth of the memory that ran out.
const EXEMPT: i64 = -1000;

/// `oom_score_adj`.
#[derive(Clone, Copy, Default)]
pub struct Adjustment {
    pub value: i64,
    /// The least that may be set without privilege.
    floor: i64,
}

impl Process {
    pub fn may_be_killed_for_memory(&self) -> bool {
        self.is_alive() && self.oom_adjustment.get().value != EXEMPT
    }

    fn badness(&self, bytes: usize, out_of_bytes: u64) -> i64 {
        bytes as i64 + self.oom_adjustment.get().value * (out_of_bytes / 1000) as i64
    }

    /// From 0 to 1333, as `/proc` gives it.
    pub fn oom_score(&self) -> i64 {
        let total = machine::boot().memory_bytes;
        let score = (1000 + self.badness(self.recent_memory_bytes().1.private, total) * 1000 / total as i64) * 2 / 3;
        if self.may_be_killed_for_memory() { score } else { 0 }
    }

    pub fn adjust_oom_score(&self, caller: &Thread, value: i64) -> Result<()> {
        let (floor, is_privileged) = (self.oom_adjustment.get().floor, caller.credentials().can(CAP_SYS_RESOURCE));
        if !(EXEMPT..=-EXEMPT).contains(&value) {
            return Err(Errno::EINVAL);
        }
        if value < floor && !is_privileged {
            return Err(Errno::EACCES);
        }
        self.oom_adjustment.set(Adjustment { value, floor: if is_privileged { value } else { floor } });
        Ok(())
    }

    /// Through `oom_adj`, any lowering takes privilege, and the floor stays.
    pub fn adjust_oom_score_in_old_way(&self, caller: &Thread, value: i64) -> Result<()> {
        if value < self.oom_adjustment.get().value {
            caller.credentials().require(CAP_SYS_RESOURCE).or(Err(Errno::EACCES))?;
        }
        self.oom_adjustment.update(|old| Adjustment { value, ..old });
        Ok(())
    }
}

/// The one that Linux would kill when these have run out of this much memory.
pub fn choose_victim(
    among: &[Rc<Process>],
    out_of_bytes: u64,
    size: impl Fn(&Process) -> usize,
) -> Option<Rc<Process>> {
    let candidates = among.iter().filter(|process| process.may_be_killed_for_memory());
    candidates.max_by_key(|process| process.badness(size(process), out_of_bytes)).cloned()
}

/// For a process that is about to be killed because the member is over its memory.
pub fn notice_of_kill(victim: &Process) -> String {
    let buffers = match crate::system::buffered_bytes() >> 20 {
        0 => String::new(),
        mebibytes => format!(", beside {mebibytes} MiB in pipes and sockets"),
    };
    let kernel = match shown(|_| kernel_excess_bytes().div_ceil(1 << 20)) {
        0 => String::new(),
        mebibytes => format!(", with the kernel's own tables {mebibytes} MiB past their share"),
    };
    format!(
        "out of memory: {} was killed while using {} MiB{buffers}{kernel}; raise the member's `memory`, which is {} MiB",
        victim.describe(),
        shown(|_| victim.used_bytes() as u64) >> 20,
        machine::boot().memory_bytes >> 20,
    )
}
