//! The stated limits. Input past one of them is refused before anything starts.

/// Members of one cluster.
pub const MAX_MEMBERS: usize = 2000;
/// The most `cores`.
pub const MAX_CORES: u16 = 32;
/// Faults of one episode, or of one branch.
pub const MAX_FAULTS: usize = 10_000;
/// Faults of all an episode's branches together.
pub const MAX_BRANCHES_FAULTS: usize = 2_000_000;
/// What a file's members, or a Compose project's files, come to with every variable, count and alias spelled out.
pub const MAX_EXPANDED_BYTES: usize = 256 << 20;
/// Branches of one episode, random ones included.
pub const MAX_BRANCHES: usize = 10_000;
/// The size of an episode file.
pub const MAX_EPISODE_FILE_BYTES: u64 = 4 << 20;
/// The size of a file that spells out a branch, with each member and each fault's members in full.
pub const MAX_DERIVED_FILE_BYTES: u64 = 512 << 20;
/// The size of one entry of a member's `files`, a folder's contents together.
pub const MAX_FILES_BYTES: u64 = 4 << 30;
/// The length of a member's name, which is also a host name.
pub const MAX_MEMBER_NAME_BYTES: usize = 63;
/// The length of an episode's or a branch's name. Both together must fit in a file name.
pub const MAX_NAME_BYTES: usize = 120;
/// The length of a name that is put together from those, which is that of a file name.
pub const MAX_FOLDER_NAME_BYTES: usize = 255;
/// A member's command and environment together.
pub const MAX_COMMAND_BYTES: usize = 256 << 10;
/// Every duration and cluster time: ten years, so that sums of a few cannot overflow.
pub const MAX_DURATION_NS: u64 = 3650 * 86_400 * 1_000_000_000;
/// The latest `date`, the start of 2200, so that a guest's date fits in 63 bits.
pub const MAX_DATE_NS: u64 = 7_258_118_400 * 1_000_000_000;
/// The most `cpus`.
pub const MAX_CPUS: u16 = 64;
/// The least `memory`.
pub const MIN_MEMORY_BYTES: u64 = 4 << 20;
/// The most `memory`, `disk` or `output`.
pub const MAX_CAP_BYTES: u64 = 1 << 40;

/// The default `limit`.
pub const DEFAULT_LIMIT_NS: u64 = 3600 * 1_000_000_000;
/// The default `duration` of Compose services.
pub const DEFAULT_DURATION_NS: u64 = 120 * 1_000_000_000;
/// How long Compose services with no `fork_at` and no test template have to send `setup_complete`.
pub const DEFAULT_SETUP_WAIT_NS: u64 = 300 * 1_000_000_000;
/// The default `slack`, in slack mode.
pub const DEFAULT_SLACK_NS: u64 = 1_000_000;
/// The default `memory`.
pub const DEFAULT_MEMORY_BYTES: u64 = 1 << 30;
/// The default `disk`.
pub const DEFAULT_DISK_BYTES: u64 = 4 << 30;
/// The default `output`.
pub const DEFAULT_OUTPUT_BYTES: u64 = 2 << 30;
/// Programs seed their own generators at boot, so branches of one base run make many of the same choices.
pub const BRANCHES_PER_TRUNK: u32 = 50;
/// The most paths in a member's `follow`.
pub const MAX_FOLLOWED_PATHS: usize = 64;

/// For how long a client's cluster waits for an unreachable host, unless it says otherwise.
pub const DEFAULT_PATIENCE_NS: u64 = 600_000_000_000;
/// A farm counts no host as lost any sooner.
pub const LEAST_PATIENCE_NS: u64 = 10_000_000_000;
