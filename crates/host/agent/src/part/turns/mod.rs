//! Turns and time: opening windows, what waits for each member, and whether a guest's account of itself can be true.

mod activity;
mod inbox;
mod shortcuts;
pub mod validate;
mod window;

pub use activity::Activity;
pub use inbox::Inbox;
pub(super) use shortcuts::{Shortcuts, WARPED_IN_FLIGHT};
pub(super) use window::Turns;
