//! Turns and time: who runs next, for how long, and whether a guest's account of its turn can be true.

mod activity;
mod inbox;
mod relay;
mod schedule;
mod turn;
pub mod validate;

pub use activity::Activity;
pub use inbox::Inbox;
pub(super) use turn::Turns;
