//! One cluster's clock, as one of its hosts keeps it.
//!
//! A [`Barrier`] does no I/O and reads no clock. Its owner repeats these steps:
//!
//! 1. Hand it what peers sent, with [`receive`](Barrier::receive).
//! 2. Describe the local members, with [`step`](Barrier::step).
//! 3. Handle every [`next_event`](Barrier::next_event), which includes logging warps.
//! 4. Send every [`next_message`](Barrier::next_message), in order.
//! 5. If it gives [`terms`](Barrier::terms), run the members in that window and call
//!    [`end_window`](Barrier::end_window). With no window and no event, sleep until
//!    [`wake_at_real_ns`](Barrier::wake_at_real_ns).
//!
//! Times are cluster time unless their name says "real", which is the host's `CLOCK_MONOTONIC`.
//! `docs/internals/warps.md` explains the protocol.

mod barrier;
mod message;
mod meter;
mod protocol;
mod skew;
mod stats;
mod terms;
#[cfg(test)]
mod tests;
mod window;
#[cfg(test)]
mod window_model;

pub use barrier::Barrier;
pub use message::Message;
use stats::Decline;
pub use stats::Stats;
pub use terms::*;
pub use window::Lie;
