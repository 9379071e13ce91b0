//! How much longer Linux takes than this kernel, which has no change of privilege, no locks and no journal.
//!
//! These are added to the measured CPU time, or work that is mostly calls would read several times too short.
//! `benches/call_costs.py` shows how near they come.

pub use super::charge::add_unmeasured as add;
use linux_raw_sys::general::*;

/// Blocking and being woken.
pub const SWITCH_NS: u64 = 1300;
/// A message's way through a socket, at both ends.
pub const UNIX_SEND_NS: u64 = 1000;
pub const INET_SEND_NS: u64 = 2600;
pub const RANDOM_BYTE_NS: u64 = 1;
pub const PIPE_KIB_NS: u64 = 130;

/// A call that fails has got no further than looking up a path.
pub const MOST_FOR_FAILURE_NS: u64 = 450;

#[inline]
#[expect(non_upper_case_globals, reason = "they are Linux's names")]
pub fn of_call_ns(number: u32) -> u64 {
    match number {
        __NR_read | __NR_write | __NR_readv | __NR_writev | __NR_recvfrom | __NR_recvmsg | __NR_poll | __NR_ppoll => {
            150
        }
        __NR_sendto | __NR_sendmsg | __NR_fstat | __NR_getrandom => 200,
        __NR_sched_yield => 350,
        __NR_stat | __NR_lstat | __NR_newfstatat | __NR_statx | __NR_readlink | __NR_readlinkat => 450,
        __NR_access | __NR_faccessat | __NR_faccessat2 | __NR_chdir => 450,
        __NR_open | __NR_openat => 950,
        __NR_getdents64 => 2500,
        __NR_socket | __NR_socketpair | __NR_accept | __NR_accept4 => 4000,
        __NR_rename | __NR_renameat | __NR_renameat2 | __NR_link | __NR_linkat => 7000,
        __NR_clone | __NR_clone3 => 7000,
        // These stand for making the file too.
        __NR_unlink | __NR_unlinkat | __NR_rmdir => 13_000,
        _ => 90,
    }
}
