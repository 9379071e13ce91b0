//! What comes with a signal.

use crate::{
    prelude::*,
    process::{Process, Status, TICK_NS},
};
use linux_raw_sys::{
    general::{SI_KERNEL, SI_TIMER, SIGSYS, SYS_SECCOMP},
    ptrace::AUDIT_ARCH_X86_64,
};

/// Linux's `siginfo_t`.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Info {
    pub signal: u32,
    pub errno: i32,
    pub code: i32,
    padding: u32,
    /// A process and its user, a timer and its overruns, or the halves of an address.
    pub origin: [u32; 2],
    /// A `sigval`, or a child's status.
    pub value: u64,
    /// A child's user time comes first.
    pub rest: [u64; 12],
}

impl Info {
    fn new(signal: u32, code: i32, origin: [u32; 2]) -> Self {
        Self { signal, code, origin, ..Self::new_zeroed() }
    }

    pub fn of_kernel(signal: u32) -> Self {
        Self::new(signal, SI_KERNEL as i32, [0; 2])
    }

    pub fn of_sender(signal: u32, code: i32, sender: &Thread) -> Self {
        Self::new(signal, code, [sender.process.own_pid(), sender.credentials().uid.real])
    }

    pub fn of_fault(signal: u32, code: i32, address: u64) -> Self {
        Self::new(signal, code, [address as u32, (address >> 32) as u32])
    }

    /// The `SIGSYS` of a seccomp filter.
    pub fn of_filter(address: u64, call: u32, data: u32) -> Self {
        let value = u64::from(call) | u64::from(AUDIT_ARCH_X86_64) << 32;
        Self { errno: data as i32, value, ..Self::of_fault(SIGSYS, SYS_SECCOMP as i32, address) }
    }

    pub fn of_timer(signal: u32, id: u32, value: u64) -> Self {
        Self { value, ..Self::new(signal, SI_TIMER, [id, 0]) }
    }

    pub fn of_child(signal: u32, child: &Process, status: Status, parent: &Process) -> Self {
        let (code, value) = status.code_and_value();
        let origin = [parent.number_of(child.pid), child.real_uid()];
        let mut info = Self { value: value.into(), ..Self::new(signal, code as i32, origin) };
        info.rest[0] = child.cpu_ns() / TICK_NS;
        info
    }

    pub fn sender(&self) -> u32 {
        self.origin[0]
    }

    pub fn address(&self) -> u64 {
        u64::from(self.origin[0]) | u64::from(self.origin[1]) << 32
    }

    /// The POSIX timer that sent it.
    pub fn timer(&self) -> Option<u32> {
        (self.code == SI_TIMER).then_some(self.origin[0])
    }
}
