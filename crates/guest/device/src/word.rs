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

/// Keeps processes out of each other's way. It is free, held, or held with some waiter asleep.
#[repr(C)]
pub(crate) struct Lock(AtomicU32);

impl Lock {
    const FREE: u32 = 0;
    const HELD: u32 = 1;
    const AWAITED: u32 = 2;
    /// A holder that takes longer than this has lost its core.
    const SPINS: u32 = 1000;

    pub fn acquire(&self) {
        for _ in 0..Self::SPINS {
            let is_free = self.0.load(Relaxed) == Self::FREE;
            if is_free && self.0.compare_exchange(Self::FREE, Self::HELD, Acquire, Relaxed).is_ok() {
                return;
            }
            core::hint::spin_loop();
        }
        while self.0.swap(Self::AWAITED, Acquire) != Self::FREE {
            let _ = futex::wait(&self.0, futex::Flags::empty(), Self::AWAITED, None);
        }
    }

    pub fn release(&self) {
        if self.0.swap(Self::FREE, Release) == Self::AWAITED {
            let _ = futex::wake(&self.0, futex::Flags::empty(), 1);
        }
    }
}

/// Passing the turn orders the uses of these, and so does the lock among members that run side by side.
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

    /// The same, for a word that is raised without the lock.
    #[inline]
    pub fn raise_at_once(&self, least: u64) {
        if least > self.get() {
            self.0.fetch_max(least, Relaxed);
        }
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
