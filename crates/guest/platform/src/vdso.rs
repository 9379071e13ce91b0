//! The vDSO that programs get: a small ELF library that reads the kernel's [`Clock`].
//!
//! Whether a reading needs the kernel depends on the host, so both ways must leave a program the same registers and
//! stack. That is why this is assembly.
//!
//! It has one load segment, since glibc ignores a vDSO with two, and symbol versions, since Go crashes without them.

use crate::{
    Global,
    counter::{RATE_SHIFT, SCALE, Scale},
    deadline::{DEADLINE, Deadline},
    host::Private,
    layout, timer,
};
use core::{arch::global_asm, cell::Cell, mem::offset_of};
use linux_raw_sys::general::{
    __NR_clock_getres, __NR_clock_gettime, __NR_getcpu, __NR_gettimeofday, __NR_time, CLOCK_BOOTTIME,
    CLOCK_BOOTTIME_ALARM, CLOCK_MONOTONIC, CLOCK_MONOTONIC_COARSE, CLOCK_MONOTONIC_RAW, CLOCK_REALTIME,
    CLOCK_REALTIME_ALARM, CLOCK_REALTIME_COARSE, CLOCK_TAI,
};
use lockstep_device::{DRIFT_SHIFT, Date};

/// A bit for the id of each clock that counts from the Unix epoch.
pub const REAL_CLOCKS: u32 =
    1 << CLOCK_REALTIME | 1 << CLOCK_REALTIME_COARSE | 1 << CLOCK_REALTIME_ALARM | 1 << CLOCK_TAI;
/// The same for those that count from the boot.
pub const MONOTONIC_CLOCKS: u32 = 1 << CLOCK_MONOTONIC
    | 1 << CLOCK_MONOTONIC_COARSE
    | 1 << CLOCK_MONOTONIC_RAW
    | 1 << CLOCK_BOOTTIME
    | 1 << CLOCK_BOOTTIME_ALARM;

/// The member's reading, and what the vDSO needs to move it.
#[repr(C, align(64))]
pub struct Clock {
    pub now_ns: Cell<u64>,
    /// A reading that would reach this time traps, as [`Trap::Reading`](crate::Trap::Reading).
    pub attention_ns: Cell<u64>,
    /// Each reading takes one. With none left it traps, as it does after a host tick, and past the [deadline](crate::deadline).
    pub steps_left: Cell<u64>,
    /// The least that a reading costs.
    pub reading_ns: Cell<u64>,
    /// `CLOCK_REALTIME`.
    pub date: Cell<Date>,
    /// `CLOCK_MONOTONIC` at cluster time zero, wrapped.
    pub uptime_ns: Cell<u64>,
}

/// Spreads the bits of a time. What comes out in the top three is added to a reading's cost.
const MIXER: u32 = 0x2c1b_3c6d;
const JITTER_SHIFT: u32 = 29;

impl Clock {
    /// What a reading costs now, here and in the vDSO. Libraries for cryptography refuse a clock whose steps never vary.
    #[inline]
    pub fn next_reading_ns(&self) -> u64 {
        let mixed = (self.now_ns.get() as u32).wrapping_mul(MIXER).swap_bytes().wrapping_mul(MIXER);
        self.reading_ns.get() + u64::from(mixed >> JITTER_SHIFT)
    }

    /// Gives a reading that trapped the registers of one that did not. The date may have changed meanwhile.
    #[inline]
    pub fn finish_reading(&self, registers: &mut crate::Registers) {
        registers.rax = self.now_ns.get();
        if registers.rdx as usize == self.date.as_ptr().addr() + offset_of!(Date, offset_ns) {
            registers.r8 = self.date.get().at(registers.rax).wrapping_sub(registers.rax);
        }
    }
}

pub static CLOCK: Global<Clock> = Global::new(Clock {
    now_ns: Cell::new(0),
    attention_ns: Cell::new(0),
    steps_left: Cell::new(0),
    reading_ns: Cell::new(0),
    date: Cell::new(Date { offset_ns: 0, since_ns: 0, drift: 0 }),
    uptime_ns: Cell::new(0),
});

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
    .quad .Lcode_\name - lockstep_vdso, .Lend_\name - .Lcode_\name
    .endr
.Lstrings:
    .byte 0
    .asciz "linux-vdso.so.1"
.Lversion: .asciz "LINUX_2.6"
    .irp name, clock_gettime, gettimeofday, time, clock_getres, getcpu
.Lname_\name: .asciz "__vdso_\name"
    .endr
.Lstrings_end:
    # A two-byte jump, where the kernel expects the `syscall` that it goes back to in order to repeat a call.
    .macro again start
    .byte 0xeb, \start - . - 1
    # This fails to assemble if that is out of the jump's reach.
7:  .org 7b + ((\start - 7b + 128) & -256)
    .endm
    # Leaves in rax the time plus `Clock::next_reading_ns`.
    .macro after_reading
    mov rax, [rip + {clock} + {now}]
    imul ecx, eax, {mixer}; bswap ecx; imul ecx, ecx, {mixer}; shr ecx, {jitter_shift}
    add rax, rcx; add rax, [rip + {clock} + {reading}]
    .endm
    # Pays for a reading, and leaves in rax cluster time plus the offset that rdx points at.
    .balign 64
.Lread:
    mov r8, [rdx]; mov r9, rdi; mov r10, rsi
    after_reading
    cmp rax, [rip + {clock} + {attention}]; jae 2f
    cmp qword ptr [rip + {clock} + {steps}], 0; je 2f
    cmp byte ptr [rip + {ticked}], 0; jne 2f
    cmp qword ptr [rip + {deadline} + {host}], -1; jne .Lcheck
.Lpay:
    dec qword ptr [rip + {clock} + {steps}]; mov [rip + {clock} + {now}], rax
    jmp .Ldrift
.Ltrap:
2:  xor eax, eax; lea rcx, [rip + lockstep_vdso_paid]; jmp {entry}
    again .Lread
    .globl lockstep_vdso_paid
    .hidden lockstep_vdso_paid
lockstep_vdso_paid:
    add rax, r8; xor ecx, ecx; xor r11d, r11d
    ret
    # As `Date::at`.
.Ldrift:
    cmp qword ptr [rip + {clock} + {drift}], 0; je lockstep_vdso_paid
    lea rcx, [rip + {clock} + {epoch}]; cmp rdx, rcx; jne lockstep_vdso_paid
    mov r11, rax; sub rax, [rip + {clock} + {since}]; imul qword ptr [rip + {clock} + {drift}]
    shrd rax, rdx, {drift_shift}; add r8, rax; mov rax, r11; mov rdx, rcx
    jmp lockstep_vdso_paid
    # As `deadline::is_met`.
.Lcheck:
    movabs rax, {has_counter}; cmp byte ptr [rax], 0; je .Lask
    mov rcx, rdx; rdtsc; shl rdx, 32; or rax, rdx; mov rdx, rcx
    sub rax, [rip + {scale} + {cycles}]; cmp rax, [rip + {scale} + {span}]; jae .Lask
    imul rax, [rip + {scale} + {rate}]; shr rax, {rate_shift}; add rax, [rip + {scale} + {scale_ns}]
    jmp .Lcompare
.Lask:
    inc qword ptr [rip + {deadline} + {host_calls}]
    mov edi, {host_clock}; lea rsi, [rip + {deadline} + {timespec}]; mov eax, {clock_gettime}; syscall
    imul rax, [rsi], 1000000000; add rax, [rsi + 8]
    mov rdi, r9; mov rsi, r10
.Lcompare:
    cmp rax, [rip + {deadline} + {host}]; jae .Ltrap
    mov [rip + {deadline} + {met}], rax
    after_reading
    jmp .Lpay
    # Splits rax into seconds in rdx and nanoseconds in rax.
    .macro split
    mov rcx, rax; shr rax, 9; movabs rdx, 0x44b82fa09b5a53; mul rdx; shr rdx, 11
    imul rax, rdx, -1000000000; add rax, rcx
    .endm
    # A program that is single-stepping could be stopped half way through a reading, so it makes a call.
    .macro begin name
    .balign 32
.Lcode_\name:
    pushfq; pop rax; test eax, {trap_flag}; jnz 8f
    .endm
    .macro or_call name, number
8:  mov eax, \number; lea rcx, [rip + 9f]; jmp {entry}
    again 8b
9:  ret
.Lend_\name:
    .endm

    begin clock_gettime
    cmp edi, 32; jae 8f
    mov eax, {real}; bt eax, edi; jc 2f
    mov eax, {monotonic}; bt eax, edi; jnc 8f
    lea rdx, [rip + {clock} + {uptime}]; jmp 3f
2:  lea rdx, [rip + {clock} + {epoch}]
3:  call .Lread
    split
    mov [rsi], rdx; mov [rsi + 8], rax; xor eax, eax; ret
    or_call clock_gettime, {clock_gettime}

    begin gettimeofday
    test rdi, rdi; jz 8f
    lea rdx, [rip + {clock} + {epoch}]; call .Lread
    split
    imul rax, rax, 274877907; shr rax, 38
    mov [rdi], rdx; mov [rdi + 8], rax; xor eax, eax
    test rsi, rsi; jz 9f
    mov [rsi], rax; ret
    or_call gettimeofday, {gettimeofday}

    begin time
    lea rdx, [rip + {clock} + {epoch}]; call .Lread
    split
    mov rax, rdx
    test rdi, rdi; jz 9f
    mov [rdi], rax; ret
    or_call time, {time}

.Lcode_clock_getres:
    or_call clock_getres, {clock_getres}
.Lcode_getcpu:
    or_call getcpu, {getcpu}

    # The functions of the vsyscall page, in its order.
    .balign 8
    .globl lockstep_vsyscalls
    .hidden lockstep_vsyscalls
lockstep_vsyscalls:
    .irp name, gettimeofday, time, getcpu
    .quad .Lcode_\name - lockstep_vdso
    .endr
    .popsection
    "#,
    entry = sym crate::cpu::direct_entry,
    clock = sym CLOCK,
    deadline = sym DEADLINE,
    host = const offset_of!(Deadline, host_ns),
    met = const offset_of!(Deadline, met_host_ns),
    timespec = const offset_of!(Deadline, timespec),
    host_calls = const offset_of!(Deadline, host_calls),
    has_counter = const layout::PRIVATE + offset_of!(Private, has_counter),
    scale = sym SCALE,
    cycles = const offset_of!(Scale, cycles),
    span = const offset_of!(Scale, span),
    rate = const offset_of!(Scale, rate),
    scale_ns = const offset_of!(Scale, host_ns),
    rate_shift = const RATE_SHIFT,
    host_clock = const CLOCK_MONOTONIC,
    ticked = sym timer::TICKED,
    now = const offset_of!(Clock, now_ns),
    attention = const offset_of!(Clock, attention_ns),
    steps = const offset_of!(Clock, steps_left),
    reading = const offset_of!(Clock, reading_ns),
    mixer = const MIXER,
    jitter_shift = const JITTER_SHIFT,
    epoch = const offset_of!(Clock, date) + offset_of!(Date, offset_ns),
    since = const offset_of!(Clock, date) + offset_of!(Date, since_ns),
    drift = const offset_of!(Clock, date) + offset_of!(Date, drift),
    drift_shift = const DRIFT_SHIFT,
    uptime = const offset_of!(Clock, uptime_ns),
    trap_flag = const crate::cpu::TRAP_FLAG,
    real = const REAL_CLOCKS,
    monotonic = const MONOTONIC_CLOCKS,
    clock_gettime = const __NR_clock_gettime,
    gettimeofday = const __NR_gettimeofday,
    time = const __NR_time,
    clock_getres = const __NR_clock_getres,
    getcpu = const __NR_getcpu,
);

/// Where a reading that trapped goes on.
#[inline]
pub(crate) fn paid_address() -> u64 {
    unsafe extern "C" {
        safe static lockstep_vdso_paid: [u8; 0];
    }
    (&raw const lockstep_vdso_paid) as u64
}

/// The value of `AT_SYSINFO_EHDR`. The vDSO is in every space, so nothing needs mapping.
pub fn vdso_address() -> u64 {
    unsafe extern "C" {
        safe static lockstep_vdso: [u8; 0];
    }
    (&raw const lockstep_vdso) as u64
}

/// If an address is an entry of Linux's vsyscall page, the function that does its work.
pub(crate) fn stand_in_for_vsyscall(address: u64) -> Option<u64> {
    const FIRST: u64 = 0xffff_ffff_ff60_0000;
    const STEP: u64 = 0x400;
    unsafe extern "C" {
        safe static lockstep_vsyscalls: [u64; 3];
    }
    let offset = address.checked_sub(FIRST).filter(|offset| offset.is_multiple_of(STEP))?;
    Some(vdso_address() + lockstep_vsyscalls.get((offset / STEP) as usize)?)
}
