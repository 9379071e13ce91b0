//! The device region at the start of the memory file.

use crate::{Malformed, layout::MAILBOX_BYTES};
use alloc::vec::Vec;
use core::{
    cell::UnsafeCell,
    sync::atomic::{AtomicU32, Ordering},
    time::Duration,
};
use rustix::thread::futex;

/// What a parked member is to do for its agent, or how that ended. No program can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
pub enum Phase {
    Usual = 0,
    /// Each of the guest's host processes copies itself. No kernel state changes,
    /// so the agent copies the memory file before this phase.
    Fork = 1,
    /// The host refused to copy one of its processes.
    ForkFailed = 2,
    /// The guest may freeze the top layer of its store, and go on in the file that the agent has sent.
    Freeze = 3,
    /// The guest has done so.
    Frozen = 4,
    /// The guest notes which pages its processes share with each other, since after a fork the host cannot tell.
    Survey = 5,
    /// The guest frees what Linux would have as clean cache.
    Reclaim = 6,
    /// A new copy maps its own files wherever it still has its source's.
    Remap = 7,
    /// The guest puts all its state in its memory file and the top layer of its store. It must never run again.
    Save = 8,
    /// Its processes could not be rebuilt exactly, so it has not.
    NotSaved = 9,
    /// A guest that is launched in this phase has such files, and rebuilds its processes from them.
    Restore = 10,
}

/// Bytes that one side writes during its turn and the other reads during the next.
#[repr(C, align(64))]
pub struct Mailbox<const BYTES: usize> {
    len: AtomicU32,
    bytes: UnsafeCell<[u8; BYTES]>,
}

// SAFETY: the bytes are only ever copied in and out through raw pointers, no reference to them
// is formed, and any bit pattern is a valid copy. A racing writer garbles the copy and no more.
unsafe impl<const BYTES: usize> Sync for Mailbox<BYTES> {}

impl<const BYTES: usize> Mailbox<BYTES> {
    /// Replaces the contents. Panics if they do not fit.
    pub fn put(&self, contents: &[u8]) {
        assert!(contents.len() <= BYTES, "a mailbox overflowed");
        // SAFETY: the length fits, as just checked, and `contents` cannot be this
        // mailbox, since no reference to its bytes exists.
        unsafe { self.bytes.get().cast::<u8>().copy_from_nonoverlapping(contents.as_ptr(), contents.len()) };
        self.len.store(u32::try_from(contents.len()).unwrap_or(u32::MAX), Ordering::Release);
    }

    /// Adds to the contents, and returns whether that fitted.
    pub fn append(&self, more: &[u8]) -> bool {
        let len = self.len.load(Ordering::Relaxed) as usize;
        let fits = len + more.len() <= BYTES;
        if fits {
            // SAFETY: as in `put`.
            unsafe { self.bytes.get().cast::<u8>().add(len).copy_from_nonoverlapping(more.as_ptr(), more.len()) };
            self.len.store(u32::try_from(len + more.len()).unwrap_or(u32::MAX), Ordering::Release);
        }
        fits
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.len.load(Ordering::Acquire) as usize
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Copies the contents over `into`, and empties the mailbox.
    pub fn take(&self, into: &mut Vec<u8>) -> Result<(), Malformed> {
        into.clear();
        let len = self.len.load(Ordering::Acquire) as usize;
        if len > BYTES {
            return Err(Malformed);
        }
        self.len.store(0, Ordering::Relaxed);
        into.reserve(len);
        // SAFETY: `len` was read once and fits both the mailbox and the reserved capacity,
        // and the copy initializes every byte that `set_len` exposes.
        unsafe {
            into.as_mut_ptr().copy_from_nonoverlapping(self.bytes.get().cast::<u8>(), len);
            into.set_len(len);
        }
        Ok(())
    }
}

/// One member's device. All zeroes is its state before the first turn.
#[repr(C)]
pub struct Device {
    phase: AtomicU32,
    /// The member's place in its host's windows. The agent sets it before the launch.
    pub slot: AtomicU32,
    /// The latest [`Yield`](crate::Yield).
    pub status: Mailbox<124>,
    /// Encoded [`Delivery`](crate::Delivery) values.
    pub inbox: Mailbox<MAILBOX_BYTES>,
    /// Encoded `FromGuest` messages.
    pub outbox: Mailbox<MAILBOX_BYTES>,
}

impl Device {
    /// The present phase, unless the guest wrote something else there.
    pub fn phase(&self) -> Result<Phase, Malformed> {
        match self.phase.load(Ordering::Acquire) {
            0 => Ok(Phase::Usual),
            1 => Ok(Phase::Fork),
            2 => Ok(Phase::ForkFailed),
            3 => Ok(Phase::Freeze),
            4 => Ok(Phase::Frozen),
            5 => Ok(Phase::Survey),
            6 => Ok(Phase::Reclaim),
            7 => Ok(Phase::Remap),
            8 => Ok(Phase::Save),
            9 => Ok(Phase::NotSaved),
            10 => Ok(Phase::Restore),
            _ => Err(Malformed),
        }
    }

    /// Enters a phase, and ends the other side's [`wait`](Self::wait).
    pub fn pass(&self, phase: Phase) {
        self.phase.store(phase as u32, Ordering::SeqCst);
        let _ = futex::wake(&self.phase, futex::Flags::empty(), i32::MAX.unsigned_abs());
    }

    /// Sleeps while the phase is `phase`. It may return early, so check the phase again.
    pub fn wait(&self, phase: Phase, timeout: Option<Duration>) {
        let timeout = timeout.and_then(|timeout| futex::Timespec::try_from(timeout).ok());
        let _ = futex::wait(&self.phase, futex::Flags::empty(), phase as u32, timeout.as_ref());
    }
}
