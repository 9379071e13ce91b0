//! The settings of `/proc/sys` that hold for the whole machine. Each boot starts with Linux's defaults.

use crate::{ns, prelude::*};

pub const DEFAULT_MAX_MAP_COUNT: u64 = 65_530;

pub struct Tuning {
    pub max_map_count: Cell<u64>,
    /// Zero refuses one allocation that is larger than the machine, and one refuses none.
    pub overcommit_memory: Cell<u64>,
    pub max_inotify_watches: Cell<u64>,
    pub max_inotify_events: Cell<u64>,
    /// Nothing is swapped, and the kernel never panics and goes on. So these hold, whatever they are.
    pub swappiness: Cell<u64>,
    pub panic_seconds: Cell<i32>,
    pub panic_on_oops: Cell<u64>,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            max_map_count: DEFAULT_MAX_MAP_COUNT.into(),
            overcommit_memory: 0.into(),
            max_inotify_watches: 65_536.into(),
            max_inotify_events: 16_384.into(),
            swappiness: 60.into(),
            panic_seconds: 0.into(),
            panic_on_oops: 0.into(),
        }
    }
}

/// A setting's present value.
pub fn tuned(which: fn(&Tuning) -> &Cell<u64>) -> u64 {
    ns::try_initial().map_or_else(|| which(&Tuning::default()).get(), |set| which(&set.user.tuning).get())
}
