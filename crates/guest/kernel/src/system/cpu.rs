//! What programs learn of their CPU.

use crate::{machine, prelude::*};
use linux_raw_sys::general::{SI_KERNEL, SIGSEGV};
use lockstep_platform::{Fault, Registers};

const CPUID: [u8; 2] = [0x0f, 0xa2];

/// Answers `cpuid`, if that is what a fault stands for.
pub fn emulate_cpuid(fault: &Fault, registers: &mut Registers) -> bool {
    let trapped = (fault.signal, fault.code) == (SIGSEGV, SI_KERNEL as i32);
    if !trapped || Ptr::new(registers.rip as usize).read() != Ok(CPUID) {
        return false;
    }
    let answer = machine::boot().cpu.answer(registers.rax as u32, registers.rcx as u32);
    [registers.rax, registers.rbx, registers.rcx, registers.rdx] = answer.map(u64::from);
    registers.rip += CPUID.len() as u64;
    true
}

/// `/proc/cpuinfo`.
pub fn cpu_info() -> String {
    let cpu = machine::boot().cpu;
    let (vendor, flags) = (cpu.vendor_name(), cpu.flags().collect::<Vec<_>>().join(" "));
    format!(
        "processor\t: 0\nvendor_id\t: {vendor}\nmodel name\t: Lockstep guest CPU\ncpu MHz\t\t: 1000.000\n\
         physical id\t: 0\nsiblings\t: 1\ncore id\t\t: 0\ncpu cores\t: 1\nfpu\t\t: yes\nflags\t\t: {flags}\n\n"
    )
}
