//! Runs one host's parts of clusters.
//!
//! A [`Host`] starts a [`Part`]: one thread that takes turns with the guests of one cluster.

mod capture;
mod channel;
mod cluster;
mod command;
mod cores;
mod course;
mod files;
mod guest;
mod host;
mod inbox;
mod memory;
mod network;
mod part;
pub mod peer;
mod schedule;
pub mod service;
mod testimony;
pub mod warp_log;

pub use channel::{ChannelInput, ChannelOutput};
pub use command::{ChannelEvent, Command, Error, MemberState, MemberStatus, Reply, State, Status};
pub use host::{Host, HostConfig};
pub use lockstep_device::Channel as ChannelTarget;
pub use part::{CopySpec, Gauges, Part, PartSpec, PeerHost, WARPS_FOLDER};
