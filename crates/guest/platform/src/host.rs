//! Raw calls to the host, and the state that each host process keeps for itself.

use crate::layout;
use core::{arch::asm, cell::Cell, fmt::Arguments};
use linux_raw_sys::general::__NR_exit_group;
use lockstep_device::{LONGEST_LINE, Line};
use rustix::fd::BorrowedFd;

/// An errno from the host.
pub type HostError = rustix::io::Errno;
pub(crate) type Result<T> = core::result::Result<T, HostError>;

/// Makes a host system call with up to six arguments.
///
/// # Safety
/// The call must not write to, unmap or close anything that the kernel still refers to.
#[inline(always)]
pub(crate) unsafe fn call<const N: usize>(number: u32, given: [usize; N]) -> Result<usize> {
    let arg = |index: usize| given.get(index).copied().unwrap_or(0);
    let result: isize;
    // SAFETY: this is the x86-64 system call convention; the caller vouches for the effects.
    unsafe {
        asm!("syscall", inlateout("rax") number as isize => result,
            in("rdi") arg(0), in("rsi") arg(1), in("rdx") arg(2), in("r10") arg(3), in("r8") arg(4), in("r9") arg(5),
            lateout("rcx") _, lateout("r11") _, options(nostack));
    }
    if (-4095..0).contains(&result) { Err(HostError::from_raw_os_error(-result as i32)) } else { Ok(result as usize) }
}

/// Ends this host process. The agent takes any code but zero as the member's failure.
pub(crate) fn exit(code: usize) -> ! {
    loop {
        // SAFETY: nothing runs afterwards.
        let _ = unsafe { call(__NR_exit_group, [code]) };
    }
}

/// Fails the cluster, for a fault of the host. A program that heard of one would make it the episode's verdict.
/// The exit code tells the agent what kind of fault it was.
#[cold]
pub fn host_failed(error: HostError, what: Arguments) -> ! {
    let _ = rustix::io::write(fixed_fd(2), alloc::format!("the host could not {what}").as_bytes());
    exit(error.raw_os_error() as usize)
}

/// Passes on only the errors that any host would give. Another is this host's own, and fails the cluster.
#[inline]
pub(crate) fn only_errors<T>(result: Result<T>, usual: &[HostError], what: Arguments) -> Result<T> {
    match result {
        Err(error) if !usual.contains(&error) => host_failed(error, format_args!("{what}: {error}")),
        result => result,
    }
}

/// What a program's own arguments can cause.
pub(crate) const BAD_ARGUMENTS: &[HostError] = &[HostError::FAULT, HostError::INVAL, HostError::OVERFLOW];

/// One of the descriptors that `lockstep_device::layout` names.
pub(crate) fn fixed_fd(number: i32) -> BorrowedFd<'static> {
    // SAFETY: those descriptors are open from the start. A fork replaces them, and nothing closes them.
    unsafe { BorrowedFd::borrow_raw(number) }
}

/// What differs between a member's host processes. All zeroes is the first process's state.
#[repr(C)]
pub(crate) struct Private {
    /// Whether `rdtsc` runs with no trap.
    pub has_counter: Cell<bool>,
    /// This process's place in the baton table.
    pub slot: Cell<usize>,
    /// The cluster time up to which one of its threads is known to go on soon.
    pub due_ns: Cell<u64>,
    /// Its waits for a turn, and for the baton.
    pub turn_lines: [Line; LONGEST_LINE],
    pub baton_lines: [Line; 3],
    pub readings: Cell<crate::meter::Readings>,
    /// Where the host had no page for a copy, or zero.
    pub missing_page: Cell<usize>,
    /// One more than the id of its fine timer, or zero if it has none yet.
    pub fine_timer: Cell<i32>,
    /// Whether the files that `pages` reads are its own, and not missing or its parent's.
    pub has_usage_files: Cell<bool>,
    pub copied_pages: crate::copied_pages::CopiedPages,
    pub open_files: crate::base::OpenFiles,
}

/// The running process's own state. Do not keep it across a move of the baton.
pub(crate) fn private() -> &'static Private {
    const { assert!(size_of::<Private>() <= layout::PAGE) };
    // SAFETY: start-up maps this page before anything else, zeroes are a valid
    // `Private`, and it holds only `Cell`s of integers and flags.
    unsafe { &*(layout::PRIVATE as *const Private) }
}
