//! Signs that it matters where in its code other threads find a thread. They only call for splits, so a replay need not have the same.

use super::cpu;
use crate::prelude::*;
use linux_raw_sys::general::{__NR_futex, FUTEX_PRIVATE_FLAG, FUTEX_WAKE};
use lockstep_platform::{Registers, Trap};

/// A lock that was held at a stop, and waited for, earns its process this many splits. So they go on for as long as one in so many
/// meets another.
const TRIES_PER_CONTENTION: u32 = 12;
const MOST_TRIES: u32 = 48;

/// The process that last had one, and the tries that are left.
static CONTENDED: Global<Cell<(u32, u32)>> = Global::new(Cell::new((0, 0)));

#[derive(Default)]
pub(super) struct Exposure {
    /// Another thread has run while this one paid at a call or a reading, and it has not been stopped elsewhere since.
    is_seen: Cell<bool>,
    /// Its burst has been stopped half way.
    was_stopped: Cell<bool>,
    /// Its process, if such a burst has ended in the call that follows an unlocking.
    unlocks_in: Cell<Option<u32>>,
}

impl Exposure {
    #[inline]
    pub fn is_seen(&self) -> bool {
        self.is_seen.get()
    }

    pub fn note_seen(&self) {
        self.is_seen.set(true);
    }

    /// A burst has ended, or with a tick, been stopped.
    #[inline]
    pub fn note_end(&self, thread: &Thread, trap: Trap) {
        let is_stopped = matches!(trap, Trap::Tick);
        let was_stopped = self.was_stopped.replace(is_stopped);
        self.is_seen.update(|is_seen| is_seen && !is_stopped);
        self.unlocks_in.set((was_stopped && has_unlocked(thread, trap)).then_some(thread.process.pid));
    }

    /// The thread has woken another.
    #[inline]
    pub fn note_wake(&self) {
        if let Some(pid) = self.unlocks_in.take() {
            CONTENDED.update(|(_, tries)| (pid, (tries + TRIES_PER_CONTENTION).min(MOST_TRIES)));
        }
    }

    /// Whether threads of its process hold a lock through their bursts, which must then not be paid side by side.
    pub fn is_contended(thread: &Thread) -> bool {
        matches!(CONTENDED.get(), (pid, 1..) if pid == thread.process.pid)
    }

    pub fn note_try() {
        CONTENDED.update(|(pid, tries)| (pid, tries.saturating_sub(1)));
    }
}

/// The mutexes of C, C++ and Rust are zero when they wake a waiter. Conditions and semaphores are not.
#[cold]
fn has_unlocked(thread: &Thread, trap: Trap) -> bool {
    let &mut Registers { rax, rdi, rsi, .. } = thread.context.borrow_mut().registers();
    matches!(trap, Trap::DirectCall | Trap::DispatchedCall)
        && cpu::has_several()
        && (rax as u32, rsi as u32 & !FUTEX_PRIVATE_FLAG) == (__NR_futex, FUTEX_WAKE)
        && Ptr::<u32>::new(rdi as usize).read() == Ok(0)
}
