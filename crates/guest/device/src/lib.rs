//! What a guest and its agent share.
//!
//! They run in strict turns. The agent fills the inbox, writes a [`Grant`] and
//! wakes the guest. The guest runs, fills the outbox, writes a [`Yield`] and
//! wakes the agent. A hostile guest may write any of this memory at any time,
//! so the agent copies each value out once and checks the copy.
#![no_std]

extern crate alloc;

mod cpu;
pub mod layout;
#[cfg(feature = "agent")]
mod mapping;
mod message;
pub mod relay;
mod shared;
mod turn;
mod warp_page;

pub use cpu::Cpu;
#[cfg(feature = "agent")]
pub use mapping::{Mapped, SharedLayout};
pub use message::*;
pub use relay::ClusterPage;
pub use shared::{Device, Mailbox, Phase};
pub use turn::{CREEP_NS, Grant, NEVER, Yield};
pub use warp_page::{WarpPage, WarpRecord};
