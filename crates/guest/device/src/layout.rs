//! The descriptors that a guest starts with, and the regions of its memory file.

/// The member's memory file: a sparse memfd of [`MEMORY_FILE_BYTES`], sealed against shrinking.
/// Apart from its processes' private memory and its files' contents, it holds the whole state of the member.
pub const MEMORY_FD: i32 = 3;
/// The cluster's [`ClusterPage`](crate::ClusterPage) on this host, a real file.
pub const WARP_PAGE_FD: i32 = 4;
/// A `SOCK_SEQPACKET` Unix socket, used to fork and to ask for [`USAGE_FDS`].
///
/// Before [`Phase::Freeze`](crate::Phase::Freeze), the agent sends one byte with a new file for [`STORE_FD`].
/// Before [`Phase::Fork`](crate::Phase::Fork), the agent sends one byte with the copy's
/// descriptors in the order of [`FORK_FDS`]. Each process of the copy then sends one
/// byte on the copy's own socket, so that the agent learns its process id.
pub const CONTROL_FD: i32 = 5;
/// The bytes that a process may send there.
pub const HAS_JOINED: u8 = 0;
pub const WANTS_USAGE: u8 = 1;
/// Where a process puts the answer to [`WANTS_USAGE`], which is its own `pagemap` and `statm` of the host's `/proc`.
pub const USAGE_FDS: [i32; 2] = [64, 65];
/// The `ioctl` that finds the pages in a range of a `pagemap`, since Linux 6.7.
pub const PAGEMAP_SCAN: u32 = 0xc060_6610;
/// The root folder of the read-only base system.
pub const BASE_FD: i32 = 6;
/// The root of a read-only tree that holds the member's `files` at their guest paths.
pub const FILES_FD: i32 = 7;
/// A sticky file or folder in those trees may have this extended attribute. It then holds what the guest shows, little-endian:
/// two bytes of permission bits, four each for the owner and the group, and the value of `security.capability`.
/// It may end after the bits if root owns the file, and after the group if there are no capabilities.
pub const MODE_ATTRIBUTE: &core::ffi::CStr = c"user.lockstep.mode.v1";
pub const MAX_MODE_RECORD_BYTES: usize = 34;
/// The top layer of the store, which holds what was written to files since the last freeze. It is like the memory file.
pub const STORE_FD: i32 = 8;
/// The descriptors that a copy replaces.
pub const FORK_FDS: [i32; 4] = [MEMORY_FD, STORE_FD, WARP_PAGE_FD, CONTROL_FD];
/// The two lowest numbers that a guest can free. They must be free at a fork, for the first two of those to arrive at.
pub const NEW_MEMORY_FD: i32 = STORE_FD + 1;
pub const NEW_STORE_FD: i32 = STORE_FD + 2;

/// A kernel that has gone wrong exits with this. Any other code is the errno of something that its host refused.
pub const BROKEN_EXIT_CODE: i32 = 255;

/// The length of the memory file. The [`Device`](crate::Device) is at offset 0.
pub const MEMORY_FILE_BYTES: u64 = 1 << 62;
/// Where the guest kernel's statics and heap start.
pub const ARENA_OFFSET: u64 = 1 << 24;
/// Where a member that is saved puts its processes' private pages.
pub const SAVED_PAGES_OFFSET: u64 = 1 << 36;
/// Where anonymous shared memory starts.
pub const SHARED_MEMORY_OFFSET: u64 = 1 << 40;

/// The size of each mailbox.
pub const MAILBOX_BYTES: usize = 1 << 20;
/// The largest IP packet.
pub const MAX_PACKET_BYTES: usize = 65_535;
/// The most bytes of output or channel data in one message.
pub const MAX_CHUNK_BYTES: usize = 32 * 1024;
/// The longest fault that a guest may ask for. A partition that names all members once takes under 136 KiB.
pub const MAX_FAULT_BYTES: usize = 256 * 1024;
/// The most in one message about a shared volume.
pub const MAX_RELAY_BYTES: usize = MAILBOX_BYTES / 2;
/// The longest path of a result. The rest of Linux's 4,096 bytes is for the folders that it is stored in.
pub const MAX_RESULT_PATH_BYTES: usize = 3072;
/// How many bytes either side may send on a channel before it is given more credit.
pub const CHANNEL_WINDOW_BYTES: u32 = 256 * 1024;
/// The most host processes that one member has at once.
pub const MAX_PROCESSES: usize = 1024;

/// No host gives a process new pages faster than this.
pub const MOST_BYTES_PER_NS: u64 = 16;

/// The request of `arch_prctl` that says whether `cpuid` runs or traps.
pub const ARCH_SET_CPUID: i32 = 0x1012;

/// Whether guests see this file's own time of last writing even among the host's system folders, where the rest have a
/// fixed one. Python checks its byte code against that time, and packages give it alike to every host.
pub fn keeps_its_time(path: &[u8]) -> bool {
    path.ends_with(b".py")
}

/// Whether a recording carries this file of the host, since like hosts seldom have the same one. A path may start with a dot.
pub fn is_carried(path: &[u8]) -> bool {
    matches!(path.strip_prefix(b".").unwrap_or(path), b"/etc/ld.so.cache" | b"/etc/passwd" | b"/etc/group")
}

/// The id of the host's clock that counts the calling thread's scheduler ticks, which a paused VM does not add to.
pub const CLOCK_THREAD_TICKS: u32 = (-4_i32).cast_unsigned();

/// The most that a client may copy out of a member at once.
pub const MAX_COPIED_BYTES: u64 = 4 << 30;
pub const MAX_COPIED_ENTRIES: usize = 100_000;
pub const COPIED_CHUNKS_PER_TURN: usize = 32;
