//! The host calls that a guest may make. Any other kills its process. None of them names another process.

use crate::confine::DESCRIPTOR_LIMIT;
use libc::*;
use lockstep_device::layout::{
    ARCH_SET_CPUID, CLOCK_THREAD_TICKS, CONTROL_FD, MEMORY_FD, NEW_MEMORY_FD, NEW_STORE_FD, PAGEMAP_SCAN, STORE_FD,
    USAGE_FDS, WARP_PAGE_FD,
};
use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule, TargetArch,
};
use std::collections::BTreeMap;

const PR_SET_SYSCALL_USER_DISPATCH: c_int = 59;

/// Made on every turn. The host skips the filter only for calls with no tests.
const HOT: [c_long; 2] = [SYS_futex, SYS_clock_gettime];

/// The calls of the vsyscall page. They get a signal in place of an answer, so that the guest kernel can serve them.
const TRAPPED: [c_long; 3] = [SYS_gettimeofday, SYS_time, SYS_getcpu];

/// Allowed with any arguments.
const PLAIN: &[c_long] = &[
    SYS_munmap,
    SYS_mprotect,
    SYS_mremap,
    SYS_madvise,
    SYS_mincore,
    SYS_timer_settime,
    SYS_rt_sigaction,
    SYS_rt_sigprocmask,
    SYS_rt_sigreturn,
    SYS_sigaltstack,
    SYS_exit_group,
    SYS_readlinkat,
    SYS_getdents64,
    SYS_pread64,
    SYS_sched_yield,
    SYS_restart_syscall,
];

/// An argument's index, and how its low 32 bits must compare with a value.
type Test = (u8, SeccompCmpOp, c_int);

fn is(argument: u8, value: c_int) -> Test {
    (argument, SeccompCmpOp::Eq, value)
}

fn lacks(argument: u8, bits: c_int) -> Test {
    (argument, SeccompCmpOp::MaskedEq(bits as u64), 0)
}

/// A descriptor that the guest opened or was sent, as opposed to one it started with.
fn is_own_descriptor(argument: u8) -> Test {
    (argument, SeccompCmpOp::Gt, STORE_FD)
}

/// Each row allows a call whose arguments pass all the row's tests.
fn guarded() -> Vec<(c_long, Vec<Test>)> {
    vec![
        // Anonymous shared memory would escape the memory cap, and leak between a guest and its copies.
        (SYS_mmap, vec![lacks(3, MAP_ANONYMOUS)]),
        (SYS_mmap, vec![lacks(3, MAP_SHARED | MAP_HUGETLB)]),
        (SYS_futex, vec![lacks(1, !(FUTEX_WAIT | FUTEX_WAKE | FUTEX_PRIVATE_FLAG))]),
        (SYS_clock_gettime, vec![is(0, CLOCK_MONOTONIC)]),
        (SYS_clock_gettime, vec![is(0, CLOCK_THREAD_CPUTIME_ID)]),
        (SYS_clock_gettime, vec![is(0, CLOCK_THREAD_TICKS.cast_signed())]),
        (SYS_getrusage, vec![is(0, RUSAGE_THREAD)]),
        (SYS_timer_create, vec![is(0, CLOCK_THREAD_CPUTIME_ID)]),
        (SYS_timer_create, vec![is(0, CLOCK_MONOTONIC)]),
        (SYS_prctl, vec![is(0, PR_SET_SYSCALL_USER_DISPATCH)]),
        (SYS_prctl, vec![is(0, PR_SET_TSC)]),
        (SYS_arch_prctl, vec![is(0, ARCH_SET_CPUID), is(1, 0)]),
        (SYS_clone, vec![is(0, CLONE_PARENT | SIGCHLD)]),
        (SYS_openat, vec![lacks(2, O_ACCMODE | O_CREAT | O_TRUNC | (O_TMPFILE & !O_DIRECTORY))]),
        // The files that a guest can write carry the host's date in their time stamps.
        (SYS_newfstatat, vec![lacks(3, AT_EMPTY_PATH)]),
        (SYS_fgetxattr, vec![is_own_descriptor(0)]),
        (SYS_close, vec![is_own_descriptor(0)]),
        (SYS_pwrite64, vec![is(0, MEMORY_FD)]),
        (SYS_fallocate, vec![is(0, MEMORY_FD)]),
        (SYS_pwrite64, vec![is(0, STORE_FD)]),
        (SYS_fallocate, vec![is(0, STORE_FD)]),
        (SYS_recvmsg, vec![is(0, CONTROL_FD)]),
        (SYS_sendto, vec![is(0, CONTROL_FD)]),
        (SYS_write, vec![is(0, STDERR_FILENO)]),
        (SYS_execveat, vec![is(0, DESCRIPTOR_LIMIT)]),
        // A warp page arrives after two memory files, so it never has these numbers, and can never be written past its end.
        (SYS_dup3, vec![is(0, NEW_MEMORY_FD), is(1, MEMORY_FD)]),
        (SYS_dup3, vec![is(0, NEW_MEMORY_FD), is(1, STORE_FD)]),
        (SYS_dup3, vec![is(0, NEW_STORE_FD), is(1, STORE_FD)]),
        (SYS_dup3, vec![is(0, STORE_FD), is_own_descriptor(1)]),
        (SYS_dup3, vec![is_own_descriptor(0), is(1, WARP_PAGE_FD)]),
        (SYS_dup3, vec![is_own_descriptor(0), is(1, CONTROL_FD)]),
        (SYS_dup3, vec![is_own_descriptor(0), is(1, USAGE_FDS[0])]),
        (SYS_dup3, vec![is_own_descriptor(0), is(1, USAGE_FDS[1])]),
        (SYS_ioctl, vec![is(0, USAGE_FDS[0]), is(1, PAGEMAP_SCAN.cast_signed())]),
        (SYS_lseek, vec![is(0, MEMORY_FD)]),
    ]
}

/// A program that allows the calls that `wanted` picks from the lists above.
fn compile(wanted: impl Fn(c_long) -> bool) -> Result<BpfProgram, BackendError> {
    let mut rules: BTreeMap<_, _> = PLAIN.iter().map(|&call| (call, Vec::new())).collect();
    for (call, tests) in guarded() {
        let conditions = tests.into_iter().map(|(argument, comparison, value)| {
            SeccompCondition::new(argument, SeccompCmpArgLen::Dword, comparison, value.cast_unsigned().into())
        });
        rules.entry(call).or_default().push(SeccompRule::new(conditions.collect::<Result<_, _>>()?)?);
    }
    rules.retain(|&call, _| wanted(call));
    SeccompFilter::new(rules, SeccompAction::KillProcess, SeccompAction::Allow, TargetArch::x86_64)?.try_into()
}

/// A program tries calls in the order of their numbers, so the hot ones get a program of their own in front.
pub fn allowlist() -> Result<BpfProgram, BackendError> {
    let trapped = TRAPPED.map(|call| (call, Vec::new())).into();
    let trap = SeccompFilter::new(trapped, SeccompAction::KillProcess, SeccompAction::Trap, TargetArch::x86_64)?;
    let mut program = compile(|call| HOT.contains(&call))?;
    for next in [compile(|call| !HOT.contains(&call))?, trap.try_into()?] {
        // The last instruction, which meets every other call, gives way to the next program.
        program.pop();
        program.extend(next);
    }
    Ok(program)
}
