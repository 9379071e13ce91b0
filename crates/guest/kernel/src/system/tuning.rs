//! The settings of `/proc/sys` that hold for the whole machine. Each boot starts with Linux's defaults.

use crate::{ns, prelude::*, process::MAX_THREADS};

pub const DEFAULT_MAX_MAP_COUNT: u64 = 65_530;

macro_rules! tuning {
    ($($(#[$doc:meta])* $name:ident = $default:expr,)*) => {
        pub struct Tuning {
            $($(#[$doc])* pub $name: Cell<u64>,)*
            /// What has been written to the settings that are kept as text, by name.
            pub texts: RefCell<BTreeMap<&'static str, String>>,
        }

        impl Default for Tuning {
            fn default() -> Self {
                Self { $($name: Cell::new($default),)* texts: RefCell::default() }
            }
        }
    };
}

tuning! {
    max_map_count = DEFAULT_MAX_MAP_COUNT,
    /// Zero refuses one allocation that is larger than the machine, one refuses none, and two limits their sum.
    overcommit_memory = 0,
    /// Of each of these pairs, the second counts unless it is zero.
    overcommit_ratio = 50,
    overcommit_kbytes = 0,
    dirty_ratio = 20,
    dirty_bytes = 0,
    dirty_expire_centisecs = 3000,
    dirty_writeback_centisecs = 500,
    max_inotify_instances = 128,
    max_inotify_watches = 65_536,
    max_inotify_events = 16_384,
    aio_max_nr = 65_536,
    file_max = i64::MAX as u64,
    nr_open = 1 << 20,
    lease_break_seconds = 45,
    pipe_max_bytes = 1 << 20,
    /// An ordinary user's pipes get no more room once they have this much. Zero is no limit.
    pipe_user_pages = 16_384,
    protected_fifos = 0,
    protected_hardlinks = 0,
    protected_regular = 0,
    protected_symlinks = 0,
    dmesg_restrict = 0,
    /// Without `CAP_SYS_PTRACE`, one allows attaching only to descendants, and two to none. Three allows nobody.
    ptrace_scope = 0,
    pid_max = 1 << 22,
    threads_max = MAX_THREADS as u64,
    user_max_keys = 200,
    user_max_key_bytes = 20_000,
    root_max_keys = 1_000_000,
    root_max_key_bytes = 25_000_000,
}

/// A setting's present value.
pub fn tuned(which: fn(&Tuning) -> &Cell<u64>) -> u64 {
    ns::try_initial().map_or_else(|| which(&Tuning::default()).get(), |set| which(&set.user.tuning).get())
}
