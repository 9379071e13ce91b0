//! Runs one host's parts of clusters.
//!
//! A [`Host`] starts a [`Part`]: one thread that takes turns with the guests of one cluster.

mod command;
mod part;
pub mod peer;
pub mod warp_log;

pub use command::{ChannelEvent, Command, Error, MemberState, MemberStatus, Reply, State, Status};
pub use lockstep_device::Channel as ChannelTarget;
pub use part::{ChannelInput, ChannelOutput, CopySpec, Gauges, Host, Part, PartSpec, PeerHost};
