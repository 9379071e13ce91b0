//! Gathers the [signs](lockstep_policy::exposure) that call for splits. A replay need not have the same.

use super::{cpu, splitting};
use crate::{prelude::*, process};
use linux_raw_sys::general::{__NR_futex, FUTEX_PRIVATE_FLAG, FUTEX_WAKE};
use lockstep_platform::{Registers, Trap};
use lockstep_policy::{HostNs, exposure::Exposure as Signs};

/// A thread may wait for so many other futexes between two waits for its semaphore.
const OTHER_FUTEXES: usize = 15;

#[derive(Default)]
pub(super) struct Exposure {
    signs: RefCell<Signs>,
    /// The futexes that it last waited for, each once, with the latest first.
    awaited: RefCell<[usize; 1 + OTHER_FUTEXES]>,
}

impl Exposure {
    #[inline]
    pub fn signs(&self) -> Signs {
        *self.signs.borrow()
    }

    pub fn note_seen(&self) {
        self.signs.borrow_mut().note_seen();
    }

    #[inline]
    pub fn note_used(&self, used_ns: u64) {
        self.signs.borrow_mut().note_used(HostNs(used_ns));
    }

    pub fn note_split(&self) {
        self.signs.borrow_mut().note_split();
    }

    /// A burst has ended, or with a tick, been stopped. It `has_released` if it has ended another's spin.
    #[inline]
    pub fn note_end(&self, thread: &Thread, trap: Trap, has_released: bool) {
        let mut signs = self.signs();
        if signs.note_end(matches!(trap, Trap::Tick), has_released, || has_unlocked(thread, trap)) {
            splitting::note_contention(thread.process.pid);
        }
        self.signs.replace(signs);
    }

    /// The running thread has woken another.
    #[inline]
    pub fn note_wake(&self) {
        if self.signs.borrow_mut().note_wake()
            && let Some(thread) = process::try_current()
        {
            splitting::note_contention(thread.process.pid);
        }
    }
}

pub fn note_futex_wait(thread: &Thread, address: usize) {
    let mut awaited = thread.task.habits.exposure.awaited.borrow_mut();
    let nth = awaited.iter().position(|it| *it == address).unwrap_or(OTHER_FUTEXES);
    awaited[..=nth].rotate_right(1);
    awaited[0] = address;
}

/// The mutexes of C, C++ and Rust are zero when they wake a waiter, and conditions are not. A semaphore that serves as a
/// lock is one, and is given back by a thread that has had to wait for it.
#[cold]
fn has_unlocked(thread: &Thread, trap: Trap) -> bool {
    let &mut Registers { rax, rdi, rsi, .. } = thread.context.borrow_mut().registers();
    matches!(trap, Trap::DirectCall | Trap::DispatchedCall)
        && cpu::has_several()
        && (rax as u32, rsi as u32 & !FUTEX_PRIVATE_FLAG) == (__NR_futex, FUTEX_WAKE)
        && match Ptr::<u32>::new(rdi as usize).read() {
            Ok(1) => thread.task.habits.exposure.awaited.borrow().contains(&(rdi as usize)),
            word => word == Ok(0),
        }
}
