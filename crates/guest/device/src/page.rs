//! The file that all of a cluster's members on one host share with their agent.

use crate::{Bell, MAX_SLOTS, Post, Starts, WarpPage, Window, word::Lock};
use core::sync::atomic::{AtomicU32, Ordering::*};

#[repr(C)]
pub struct ClusterPage {
    pub warps: WarpPage,
    pub agent: Bell,
    /// Over the window and the post. The agent never takes it, so no guest can make it wait.
    lock: Lock,
    pub window: Window,
    pub doors: [Door; MAX_SLOTS],
    pub post: Post,
}

/// A member's right to change the window and the post, until it is dropped.
pub struct Held<'a>(Option<&'a Lock>);

impl Drop for Held<'_> {
    #[inline]
    fn drop(&mut self) {
        self.0.into_iter().for_each(Lock::release);
    }
}

impl ClusterPage {
    #[inline]
    pub fn hold(&self) -> Held<'_> {
        Held(self.window.has_lanes().then_some(&self.lock).inspect(|lock| lock.acquire()))
    }

    /// Wakes those whom the member in `slot` has given the turn, and returns whether it has it itself.
    #[inline]
    pub fn wake(&self, slot: usize, starts: &Starts) -> bool {
        starts.slots().filter(|next| *next != slot).for_each(|next| self.doors[next].wake());
        if starts.ends_window {
            self.agent.ring();
        }
        starts.slots().any(|next| next == slot)
    }
}

/// Where a member waits for its turn. Each has a cache line of its own to watch.
#[repr(C, align(64))]
pub struct Door {
    pub bell: Bell,
    has_turn: AtomicU32,
    is_watched: AtomicU32,
}

impl Door {
    const LOOKS_PER_QUESTION: u32 = 128;

    /// Gives the member the turn.
    pub fn wake(&self) {
        self.has_turn.store(1, SeqCst);
        if self.is_watched.load(SeqCst) == 0 {
            self.bell.ring();
        }
    }

    /// Whether the member has been given the turn. It is said once.
    pub fn claim(&self) -> bool {
        self.has_turn.swap(0, SeqCst) != 0
    }

    /// Waits for the turn without sleeping, for as long as `is_worth_it`. The caller must then [`claim`](Self::claim) it.
    pub fn watch(&self, is_worth_it: impl Fn() -> bool) {
        let has_come = |_| {
            core::hint::spin_loop();
            self.has_turn.load(Relaxed) != 0
        };
        self.is_watched.store(1, SeqCst);
        while is_worth_it() && !(0..Self::LOOKS_PER_QUESTION).any(has_come) {}
        self.is_watched.store(0, SeqCst);
    }
}
