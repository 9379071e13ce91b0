//! What programs learn of their CPU.

use crate::{machine, prelude::*, sched};
use linux_raw_sys::general::{SI_KERNEL, SIGSEGV};
use lockstep_platform::{Fault, Registers};

const CPUID: [u8; 2] = [0x0f, 0xa2];

/// Answers `cpuid`, if that is what a fault stands for.
pub fn emulate_cpuid(fault: &Fault, registers: &mut Registers) -> bool {
    let trapped = (fault.signal, fault.code) == (SIGSEGV, SI_KERNEL as i32);
    if !trapped || Ptr::new(registers.rip as usize).read() != Ok(CPUID) {
        return false;
    }
    // A burst may run before or after its thread changes CPUs, so only a thread that is bound to one is told which.
    let (own, count) = (sched::current().allowed_cpus().iter().next().unwrap_or(0), sched::all_cpus().len());
    let answer = machine::boot().cpu.answer(registers.rax as u32, registers.rcx as u32, own, count);
    [registers.rax, registers.rbx, registers.rcx, registers.rdx] = answer.map(u64::from);
    registers.rip += CPUID.len() as u64;
    true
}

/// `/proc/cpuinfo`.
pub fn cpu_info() -> String {
    let cpu = machine::boot().cpu;
    let (vendor, flags) = (cpu.vendor_name(), cpu.flags().collect::<Vec<_>>().join(" "));
    let count = sched::all_cpus().len();
    let entry = |nth| {
        format!(
            "processor\t: {nth}\nvendor_id\t: {vendor}\nmodel name\t: Lockstep guest CPU\ncpu MHz\t\t: 1000.000\n\
         physical id\t: 0\nsiblings\t: {count}\ncore id\t\t: {nth}\ncpu cores\t: {count}\nfpu\t\t: yes\n\
         flags\t\t: {flags}\n\n"
        )
    };
    (0..count).map(entry).collect()
}
