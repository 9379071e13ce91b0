//! Signals.
//!
//! A thread's task is marked as interrupted exactly while the thread has a signal to take, must leave its call in order
//! to halt, or must end. [`retarget`] restores that rule after each change.

mod calls;
mod deliver;
mod frame;
mod info;
mod send;
mod set;
mod signalfd;
mod state;
mod timers;

pub use calls::with_mask;
pub use deliver::{deliver, force, raise_fault};
pub use frame::FRAME_BYTES;
pub use info::Info;
pub use send::{raise, retarget, review, send, send_from_kernel, send_to_group};
pub use set::{LAST_SIGNAL, SignalName, SignalSet};
pub use state::{ProcessSignals, ThreadSignals};
pub use timers::{Notification, watch_cpu_limit};

use crate::prelude::*;

pub const CALLS: &[&[Call]] = &[calls::CALLS, frame::CALLS, signalfd::CALLS, timers::CALLS];
