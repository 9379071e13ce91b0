//! Resource limits.

use super::{Process, all, model::MAX_THREADS};
use crate::{mm::StackLimits, prelude::*, signal, system::tuned};
use linux_raw_sys::general::*;

pub const CALLS: &[Call] = calls![
    __NR_getrlimit => |thread: &Thread, resource, old| prlimit(thread, 0, resource, Ptr::NULL, old),
    __NR_setrlimit => |thread: &Thread, resource, new| prlimit(thread, 0, resource, new, Ptr::NULL),
    __NR_prlimit64 => prlimit,
];

/// Linux's `rlimit`. `u64::MAX` is no limit.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Limit {
    pub soft: u64,
    pub hard: u64,
}

#[derive(Clone)]
pub(super) struct Limits([Cell<Limit>; RLIM_NLIMITS as usize]);

impl Default for Limits {
    fn default() -> Self {
        Self(core::array::from_fn(|resource| {
            let (soft, hard) = match resource as u32 {
                RLIMIT_STACK => (8 << 20, u64::MAX),
                RLIMIT_CORE => (0, u64::MAX),
                RLIMIT_NOFILE => (1024, 1 << 20),
                RLIMIT_NPROC | RLIMIT_SIGPENDING => (MAX_THREADS as u64, MAX_THREADS as u64),
                RLIMIT_MEMLOCK => (8 << 20, 8 << 20),
                RLIMIT_MSGQUEUE => (819_200, 819_200),
                RLIMIT_NICE | RLIMIT_RTPRIO => (0, 0),
                _ => (u64::MAX, u64::MAX),
            };
            Cell::new(Limit { soft, hard })
        }))
    }
}

impl Process {
    pub fn limit(&self, resource: u32) -> Limit {
        self.limits.0[resource as usize].get()
    }

    /// For one that has no thread yet. It gets no more descriptors than the kernel has.
    pub(super) fn begin_with_limit(&self, resource: u32, [soft, hard]: [u64; 2]) {
        let most = if resource == RLIMIT_NOFILE { self.limit(resource).hard } else { u64::MAX };
        self.limits.0[resource as usize].set(Limit { soft: soft.min(most), hard: hard.min(most) });
    }

    /// The soft limit of CPU time names the second of the next `SIGXCPU`.
    pub fn raise_cpu_limit(&self, seconds: u64) {
        self.limits.0[RLIMIT_CPU as usize].update(|limit| Limit { soft: seconds.min(limit.hard), ..limit });
    }

    pub(super) fn stack_limits(&self) -> StackLimits {
        StackLimits { stack_bytes: self.limit(RLIMIT_STACK).soft, address_bytes: self.limit(RLIMIT_AS).soft }
    }

    /// Whether its stack follows the limits of another process that shares it.
    pub(super) fn has_others_stack_limits(&self) -> bool {
        self.space().is_some_and(|space| space.stack_limits() != self.stack_limits())
    }

    /// This looks at every process.
    pub(super) fn resize_stack(&self) {
        let Some(space) = self.space() else { return };
        // After a `vfork` it is its parent's stack too.
        let sharers = all().into_iter().filter(|other| other.space().is_some_and(|it| Rc::ptr_eq(&it, &space)));
        let limits = sharers.filter(|sharer| !sharer.has_own_stack.get()).map(|user| user.stack_limits());
        space.limit_stack(limits.reduce(StackLimits::max).unwrap_or(self.stack_limits()));
    }
}

fn prlimit(thread: &Thread, pid: i32, resource: u32, new: Ptr<Limit>, old: Ptr<Limit>) -> Result<()> {
    let new = new.read_optional()?;
    if thread.process.names_kernel(pid as u32) {
        thread.credentials().require(CAP_SYS_RESOURCE)?;
        let limit = Limits::default().0.get(resource as usize).ok_or(Errno::EINVAL)?.get();
        return if new.is_some() { Err(Errno::EPERM) } else { old.write_optional(&limit) };
    }
    let target = thread.or_other(pid)?;
    let (caller, process) = (thread.credentials(), &target.process);
    caller.require_control_of(&target.credentials(), CAP_SYS_RESOURCE)?;
    let slot = process.limits.0.get(resource as usize).ok_or(Errno::EINVAL)?;
    let before = slot.get();
    if let Some(new) = new {
        if new.soft > new.hard {
            return Err(Errno::EINVAL);
        }
        if (resource == RLIMIT_NOFILE && new.hard > tuned(|it| &it.nr_open))
            || (new.hard > before.hard && !caller.can(CAP_SYS_RESOURCE))
        {
            return Err(Errno::EPERM);
        }
        slot.set(new);
        match resource {
            RLIMIT_NOFILE => process.threads().iter().for_each(|each| each.files().limit.set(new.soft as usize)),
            RLIMIT_STACK | RLIMIT_AS => process.resize_stack(),
            RLIMIT_CPU => signal::watch_cpu_limit(process),
            _ => {}
        }
    }
    old.write_optional(&before)
}
