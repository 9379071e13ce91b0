//! Runs one host's parts of clusters.
//!
//! A [`Host`] starts a [`Part`]: one thread that takes turns with the guests of one cluster. From the outside in:
//!
//! - [`service`] is the farm's node. It steers parts through `host`, `part`, `command` and `channel`.
//! - `cluster` is a part's thread.
//! - `course`, `schedule`, `network`, `inbox` and `testimony` are that thread's rules. They do no I/O.
//! - `guest`, `peer`, [`warp_log`], `capture`, `files`, `cores` and `memory` are its ways to the host.

mod bell;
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
mod peer;
mod schedule;
pub mod service;
mod testimony;
pub mod warp_log;

pub use channel::{ChannelInput, ChannelOutput};
pub use command::{ChannelEvent, Command, Error, MemberState, MemberStatus, Reply, State, Status};
pub use host::{Host, HostConfig};
pub use lockstep_device::Channel as ChannelTarget;
pub use part::{CopySpec, Gauges, Part, PartSpec, PeerHost, WARPS_FOLDER};
pub use peer::Network;
