//! The cells of the page that a cluster's members share.

use core::{
    hash::{Hash, Hasher},
    sync::atomic::{AtomicU32, AtomicU64, Ordering::*},
    time::Duration,
};
use rustix::thread::futex;

/// A word to sleep on.
#[repr(C)]
pub struct Bell(AtomicU32);

impl Bell {
    /// How often it has rung.
    pub fn rings(&self) -> u32 {
        self.0.load(Acquire)
    }

    pub fn ring(&self) {
        self.0.fetch_add(1, Release);
        let _ = futex::wake(&self.0, futex::Flags::empty(), 1);
    }

    /// Sleeps while it has rung `rings` times. It may return early.
    pub fn wait(&self, rings: u32, timeout: Option<Duration>) {
        let timeout = timeout.and_then(|timeout| futex::Timespec::try_from(timeout).ok());
        let _ = futex::wait(&self.0, futex::Flags::empty(), rings, timeout.as_ref());
    }
}

/// Only the holder of the turn uses these, and passing the turn orders their uses.
#[derive(Debug, Default)]
#[repr(transparent)]
pub(crate) struct Word(AtomicU64);

impl Word {
    #[inline]
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    /// As an index or a length.
    #[inline]
    pub fn size(&self) -> usize {
        usize::try_from(self.get()).unwrap_or(usize::MAX)
    }

    #[inline]
    pub fn set(&self, value: u64) {
        self.0.store(value, Relaxed);
    }

    #[inline]
    pub fn add(&self, more: u64) {
        self.set(self.get().wrapping_add(more));
    }

    #[inline]
    pub fn lower(&self, most: u64) {
        self.set(self.get().min(most));
    }

    #[inline]
    pub fn raise(&self, least: u64) {
        self.set(self.get().max(least));
    }
}

// With these, the barrier's model can keep a window among its states.
impl Clone for Word {
    fn clone(&self) -> Self {
        Self(self.get().into())
    }
}

impl PartialEq for Word {
    fn eq(&self, other: &Self) -> bool {
        self.get() == other.get()
    }
}

impl Eq for Word {}

impl Hash for Word {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.get().hash(state);
    }
}
