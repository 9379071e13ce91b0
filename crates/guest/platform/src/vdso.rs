//! The vDSO that programs get: a small ELF library whose functions call the kernel directly.
//! Each first tries to be served on its caller's stack, and failing that traps like a system call.
//!
//! It has one load segment, since glibc ignores a vDSO with two, and symbol versions, since Go crashes without them.

use core::arch::global_asm;
use linux_raw_sys::general::{__NR_clock_getres, __NR_clock_gettime, __NR_getcpu, __NR_gettimeofday, __NR_time};

global_asm!(
    r#"
    .pushsection .text.vdso, "ax"
    .balign 4096
    .globl lockstep_vdso
    .hidden lockstep_vdso
lockstep_vdso:
    # The ELF header: a 64-bit shared object with two program headers.
    .byte 0x7f, 'E', 'L', 'F', 2, 1, 1, 0
    .quad 0
    .short 3, 62
    .long 1
    .quad 0, 64, 0
    .long 0
    .short 64, 56, 2, 64, 0, 0
    # PT_LOAD and PT_DYNAMIC.
    .long 1, 5
    .quad 0, 0, 0, 4096, 4096, 4096
    .long 2, 4
    .quad .Ldynamic - lockstep_vdso, .Ldynamic - lockstep_vdso, .Ldynamic - lockstep_vdso, 160, 160, 8
.Ldynamic:
    # DT_HASH, DT_STRTAB, DT_SYMTAB, DT_STRSZ, DT_SYMENT, DT_SONAME, DT_VERSYM, DT_VERDEF, DT_VERDEFNUM and DT_NULL.
    .quad 4, .Lhash - lockstep_vdso, 5, .Lstrings - lockstep_vdso, 6, .Lsymbols - lockstep_vdso
    .quad 10, .Lstrings_end - .Lstrings, 11, 24, 14, 1
    .quad 0x6ffffff0, .Lversions - lockstep_vdso, 0x6ffffffc, .Ldefinitions - lockstep_vdso, 0x6ffffffd, 2, 0, 0
.Lhash:
    # One bucket, whose chain runs through all five symbols.
    .long 1, 6, 1, 0, 2, 3, 4, 5, 0
.Lversions:
    .short 0, 2, 2, 2, 2, 2
.Ldefinitions:
    # The library's own name and LINUX_2.6, each with its ELF hash.
    .short 1, 1, 1, 1
    .long 0x0deebfa1, 20, 28, 1, 0
    .short 1, 0, 2, 1
    .long 0x03ae75f6, 20, 0, .Lversion - .Lstrings, 0
    .balign 8
.Lsymbols:
    .zero 24
    .irp name, clock_gettime, gettimeofday, time, clock_getres, getcpu
    .long .Lname_\name - .Lstrings
    .byte 0x12, 0
    .short 1
    .quad .Lcode_\name - lockstep_vdso, 64
    .endr
.Lstrings:
    .byte 0
    .asciz "linux-vdso.so.1"
.Lversion: .asciz "LINUX_2.6"
    .irp name, clock_gettime, gettimeofday, time, clock_getres, getcpu
.Lname_\name: .asciz "__vdso_\name"
    .endr
.Lstrings_end:
    .macro vdso_call name, number
    .balign 64
.Lcode_\name:
    pushfq; pop rax; test eax, {harmful}; jnz 3f
    push rdi; push rsi; push rax
    mov rdx, rsi; mov rsi, rdi; mov edi, \number
    call lockstep_kernel_quick_call
    pop rsi; pop rsi; pop rdi
    test rax, rax; jns 2f
3:  mov eax, \number
    lea rcx, [rip + 2f]
    jmp {entry}
2:  ret
    .endm
    vdso_call clock_gettime, {clock_gettime}
    vdso_call gettimeofday, {gettimeofday}
    vdso_call time, {time}
    vdso_call clock_getres, {clock_getres}
    vdso_call getcpu, {getcpu}
    .popsection
    "#,
    entry = sym crate::cpu::direct_entry,
    harmful = const crate::cpu::HARMFUL_FLAGS,
    clock_gettime = const __NR_clock_gettime,
    gettimeofday = const __NR_gettimeofday,
    time = const __NR_time,
    clock_getres = const __NR_clock_getres,
    getcpu = const __NR_getcpu,
);

/// The value of `AT_SYSINFO_EHDR`. The vDSO is in every space, so nothing needs mapping.
pub fn vdso_address() -> u64 {
    unsafe extern "C" {
        safe static lockstep_vdso: [u8; 0];
    }
    (&raw const lockstep_vdso) as u64
}
