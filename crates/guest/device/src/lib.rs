//! What a guest and its agent share.
//!
//! The agent never runs while its members do. It fills the inboxes, opens a [`Window`] and wakes the first member. Each member
//! runs, fills its outbox, writes a [`Yield`] and wakes the next, or the agent. A hostile guest may write any of this
//! memory at any time, so the agent copies each value out once and checks the copy.
#![no_std]

extern crate alloc;
#[cfg(test)]
extern crate std;

mod cpu;
mod date;
mod flights;
pub mod layout;
mod line;
#[cfg(feature = "agent")]
mod mapping;
mod message;
pub mod names;
mod page;
mod post;
mod ranking;
pub mod sdk;
pub mod service;
mod shared;
mod turn;
mod warp_page;
mod window;
mod word;

pub use cpu::Cpu;
pub use date::{DRIFT_SHIFT, Date, LAST_DATE_NS};
pub use line::Line;
#[cfg(feature = "agent")]
pub use mapping::{Mapped, SharedLayout};
pub use message::*;
pub use page::{ClusterPage, Door, Held, LONGEST_LINE, Watch};
pub use post::{Letter, MAX_CLASSES, MAX_POSTED_LATENCY_NS, PACKET_OVERHEAD_BYTES, Post, Route};
pub use sdk::SDK_FOLDER;
pub use shared::{Device, Mailbox, Phase};
pub use turn::{BASE_LATENCY_NS, NEVER, QuietAcks, TurnKind, Yield};
pub use warp_page::{WarpPage, WarpRecord};
pub use window::{
    Hearing, MAX_LANES, MAX_SLOTS, MAX_ZONES, Rest, Seated, Starts, Tally, Terms, Window, reach_without_warp,
};
pub use word::Bell;
