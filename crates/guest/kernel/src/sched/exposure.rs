//! Signs that it matters where in its code other threads find a thread. They only call for splits, so a replay need not have the same.

use super::{cpu, spinning};
use crate::prelude::*;
use linux_raw_sys::general::{__NR_futex, FUTEX_PRIVATE_FLAG, FUTEX_WAKE};
use lockstep_platform::{Registers, Trap};

/// A lock that was held at a stop, and waited for, earns its process this many splits. So they go on for as long as one in so many
/// meets another.
const TRIES_PER_CONTENTION: u32 = 12;
const MOST_TRIES: u32 = 48;

/// A thread's next task is expected within this many bursts of its start, or of the last that used this much.
const TASK_RECURS_BURSTS: u32 = 16;
pub(super) const SHORTEST_TASK_NS: u64 = 250_000;

/// A thread may wait for so many other futexes between two waits for its semaphore.
const OTHER_FUTEXES: usize = 15;

/// The process that last had one, and the tries that are left.
static CONTENDED: Global<Cell<(u32, u32)>> = Global::new(Cell::new((0, 0)));

/// A spin has outlasted its charge since the last split for one.
static HAS_SPUN_IN_VAIN: Global<Cell<bool>> = Global::new(Cell::new(false));

#[derive(Default)]
pub(super) struct Exposure {
    /// Another thread has run while this one paid at a call or a reading, and it has not been stopped elsewhere since.
    is_seen: Cell<bool>,
    /// Its burst has been stopped half way.
    was_stopped: Cell<bool>,
    /// And not in a spin.
    was_split: Cell<bool>,
    /// The bursts since its last task.
    calm_bursts: Cell<u32>,
    /// Its process, if such a burst has ended in the call that follows an unlocking.
    unlocks_in: Cell<Option<u32>>,
    /// The futexes that it last waited for, each once, with the latest first.
    awaited: RefCell<[usize; 1 + OTHER_FUTEXES]>,
}

impl Exposure {
    #[inline]
    pub fn is_seen(&self) -> bool {
        self.is_seen.get()
    }

    pub fn note_seen(&self) {
        self.is_seen.set(true);
    }

    /// Whether its next burst may be a *task*: one so long that its results would show well before their time.
    #[inline]
    pub fn expects_task(&self) -> bool {
        self.calm_bursts.get() < TASK_RECURS_BURSTS
    }

    #[inline]
    pub fn note_used(&self, used_ns: u64) {
        if used_ns >= SHORTEST_TASK_NS {
            self.calm_bursts.set(0);
        }
    }

    pub fn note_split(&self) {
        self.was_split.set(true);
    }

    /// A burst has ended, or with a tick, been stopped. It `has_released` if it has ended another's spin.
    #[inline]
    pub fn note_end(&self, thread: &Thread, trap: Trap, has_released: bool) {
        let is_stopped = matches!(trap, Trap::Tick);
        self.calm_bursts.update(|count| count.saturating_add(1));
        if self.was_split.take() && has_released {
            note_contention(thread.process.pid);
        }
        let was_stopped = self.was_stopped.replace(is_stopped);
        self.is_seen.update(|is_seen| is_seen && !is_stopped);
        self.unlocks_in.set((was_stopped && has_unlocked(thread, trap)).then_some(thread.process.pid));
    }

    /// The thread has woken another.
    #[inline]
    pub fn note_wake(&self) {
        if let Some(pid) = self.unlocks_in.take() {
            note_contention(pid);
        }
    }

    /// Whether threads of its process hold a lock through their bursts, which must then not be paid side by side.
    pub fn is_contended(thread: &Thread) -> bool {
        matches!(CONTENDED.get(), (pid, 1..) if pid == thread.process.pid)
    }

    pub fn note_vain_spin() {
        HAS_SPUN_IN_VAIN.set(true);
    }

    /// Whether the running thread may be starving a spinner, which sees only how its bursts end. It says so once for each vain spin.
    pub fn take_starving(&self) -> bool {
        self.is_seen() && spinning::is_watched() && HAS_SPUN_IN_VAIN.take()
    }

    pub fn note_try() {
        CONTENDED.update(|(pid, tries)| (pid, tries.saturating_sub(1)));
    }
}

fn note_contention(pid: u32) {
    CONTENDED.update(|(_, tries)| (pid, (tries + TRIES_PER_CONTENTION).min(MOST_TRIES)));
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
