//! Host signals: how system calls, faults and timers reach the kernel.
//!
//! A handler leaves by a jump, which is cheaper than `sigreturn`, so it blocks no signal. The tick's is the exception:
//! on a machine that is slowed, it can ring faster than it is delivered, and its frames would overflow the stack.

use crate::{
    cpu::{self, Fault, Registers, Trap},
    host::{self, Result},
    layout, timer, user, vdso,
};
use core::{
    arch::{asm, naked_asm},
    sync::atomic::Ordering,
};
use linux_raw_sys::{
    general::{
        __NR_prctl, __NR_rt_sigaction, __NR_rt_sigprocmask, __NR_rt_sigreturn, __NR_sigaltstack, ILL_ILLOPN,
        SA_NODEFER, SA_ONSTACK, SA_RESTART, SA_RESTORER, SA_SIGINFO, SIG_SETMASK, SIGBUS, SIGFPE, SIGILL, SIGSEGV,
        SIGSYS, SIGTRAP, SYS_SECCOMP, SYS_USER_DISPATCH,
    },
    prctl::{PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON},
};

const AUDIT_ARCH_X86_64: u32 = 0xc000_003e;

/// The start of Linux's `siginfo_t`, for faults, SIGSYS and timers.
#[repr(C)]
struct Info {
    signal: u32,
    errno: i32,
    code: i32,
    address: u64,
    call_or_value: u32,
    arch: u32,
}

/// The start of Linux's `ucontext_t`.
#[repr(C)]
struct Frame {
    header: [u64; 5],
    registers: Registers,
    segments: u64,
    error_code: u64,
    trap_number: u64,
    old_mask: u64,
    fault_address: u64,
    extended_state: *const u8,
}

/// Sets up what forks inherit: the handlers and their stack.
#[cfg_attr(not(feature = "runtime"), expect(dead_code))]
pub(crate) fn install() -> Result<()> {
    let stack = [layout::SIGNAL_STACK, 0, layout::STACK_BYTES];
    let flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART | SA_RESTORER;
    // SAFETY: the calls only read these arrays, and the stack is private memory kept for this use.
    unsafe {
        host::call(__NR_sigaltstack, [&raw const stack as usize])?;
        for signal in [SIGSYS, SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, timer::SIGNAL] {
            let flags = if signal == timer::SIGNAL { flags } else { flags | SA_NODEFER };
            let action = [signal_entry as *const () as usize, flags as usize, restorer as *const () as usize, 0];
            host::call(__NR_rt_sigaction, [signal as usize, &raw const action as usize, 0, 8])?;
        }
    }
    unblock_all()
}

fn unblock_all() -> Result<()> {
    let none_blocked = 0_u64;
    // SAFETY: it only reads the mask.
    unsafe { host::call(__NR_rt_sigprocmask, [SIG_SETMASK as usize, &raw const none_blocked as usize, 0, 8]) }.map(drop)
}

/// Makes every system call from outside the kernel's code raise SIGSYS.
pub(crate) fn arm_dispatch() -> Result<()> {
    let text = layout::text();
    let request = [PR_SET_SYSCALL_USER_DISPATCH as usize, PR_SYS_DISPATCH_ON as usize, text.start, text.len()];
    // SAFETY: it touches no memory, and the kernel's own calls still go through.
    unsafe { host::call(__NR_prctl, request) }.map(drop)
}

/// The host starts a handler with the program's alignment-check and nested-task flags.
#[unsafe(naked)]
unsafe extern "C" fn signal_entry() {
    naked_asm!("push {}", "popfq", "jmp {}", const cpu::FIXED_FLAGS, sym on_signal)
}

extern "C" fn on_signal(signal: u32, info: &Info, frame: &mut Frame) {
    let at = frame.registers.rip as usize;
    if signal == timer::SIGNAL && info.call_or_value != timer::FINE {
        timer::TICKED.store(true, Ordering::Relaxed);
    }
    // A host that has a vsyscall page reports a call there when it has returned already. Any other has a fault.
    let has_returned = signal == SIGSYS && info.code == SYS_SECCOMP as i32;
    if let Some(function) = vdso::stand_in_for_vsyscall(if has_returned { info.address } else { at as u64 }) {
        frame.registers.rip = function;
        frame.registers.rsp -= if has_returned { 8 } else { 0 };
        if has_returned || signal == SIGSEGV {
            return;
        }
    }
    if layout::text().contains(&at) {
        if signal == timer::SIGNAL {
            return;
        }
        if let Some(recovery) = user::recovery_for(at) {
            if signal == SIGBUS {
                host::private().missing_page.set(info.address as usize);
            }
            frame.registers.rip = recovery as u64;
            return;
        }
        // The vDSO runs on a program's stack, and if that overflows the fault is the program's.
        assert!(
            (frame.registers.rsp as usize) < layout::GUEST_END,
            "signal {signal} at {at:#x}, on {:#x}",
            info.address
        );
    }
    let fault = |signal, code| {
        let (trap_number, error_code) = (frame.trap_number, frame.error_code);
        Trap::Fault(Fault { signal, code, address: info.address, trap_number, error_code })
    };
    let trap = match signal {
        timer::SIGNAL => {
            let _ = unblock_all();
            Trap::Tick
        }
        SIGSYS if info.code == SYS_USER_DISPATCH as i32 && info.arch == AUDIT_ARCH_X86_64 => Trap::DispatchedCall,
        SIGSYS => fault(SIGILL, ILL_ILLOPN as i32),
        // A program that is single-stepping has come to the kernel's door, and goes on stepping after its call.
        SIGTRAP if at as u64 == cpu::direct_entry_address() => {
            (frame.registers.rip, frame.registers.r11) = (frame.registers.rcx, frame.registers.rflags);
            Trap::DirectCall
        }
        _ => fault(signal, info.code),
    };
    let state = cpu::LOADED.get();
    // SAFETY: a program was running, so `state` is its context, inside `enter_program`. The host
    // wrote the XSAVE area. Nothing on the signal stack needs dropping, so it can be abandoned.
    unsafe {
        (*state).registers = frame.registers;
        (*state).trap = trap;
        asm!("xrstor64 [rdi]", "jmp {}", sym cpu::leave_program, in("rdi") frame.extended_state,
            in("eax") cpu::EXTENDED_MASK, in("edx") 0, in("r11") state, options(noreturn));
    }
}

#[unsafe(naked)]
unsafe extern "C" fn restorer() {
    naked_asm!("mov eax, {}", "syscall", "ud2", const __NR_rt_sigreturn)
}
