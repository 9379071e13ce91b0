//! The file that all of a cluster's members on one host share with their agent.

use crate::{Bell, MAX_SLOTS, Post, WarpPage, Window};
use core::sync::atomic::{AtomicU32, Ordering::*};

#[repr(C)]
pub struct ClusterPage {
    pub warps: WarpPage,
    pub agent: Bell,
    pub window: Window,
    pub doors: [Door; MAX_SLOTS],
    pub post: Post,
}

/// Where a member waits for its turn.
#[repr(C)]
pub struct Door {
    pub bell: Bell,
    has_turn: AtomicU32,
}

impl Door {
    /// Gives the member the turn.
    pub fn wake(&self) {
        self.has_turn.store(1, Release);
        self.bell.ring();
    }

    /// Whether the member has been given the turn. It is said once.
    pub fn claim(&self) -> bool {
        self.has_turn.swap(0, Acquire) != 0
    }
}
