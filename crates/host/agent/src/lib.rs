//! Runs one host's shards of clusters.
//!
//! A [`Host`] starts a [`Part`]: one thread that takes turns with the guests of one cluster. From the outside in:
//!
//! - [`node`] is the farm's node. It steers shards through `host`, `part`, `state` and `channel`.
//! - `part` is a shard's thread. Its [`lockstep_world::World`] holds the episode's members, links, faults and verdict.
//! - `replay` decides whether this host can follow a recording, and `stand_ins` makes up for the files that differ here.
//! - [`snapshot`] is the file that holds a shard and its guests.
//! - `guest`, `peer`, [`warp_log`], `capture`, `files`, `base`, `telltales`, `cores` and `memory` are its ways to the host.

mod base;
mod bell;
mod capture;
mod channel;
mod cores;
mod declared;
mod files;
mod guest;
mod hard_links;
mod hooks;
mod host;
mod memory;
pub mod node;
mod part;
mod peer;
mod replay;
mod room;
pub mod snapshot;
mod stand_ins;
mod state;
mod survey;
mod telltales;
pub mod warp_log;

pub use channel::{ChannelInput, ChannelOutput};
pub use host::{Host, HostConfig};
pub use lockstep_api::{
    MemberState,
    link::{Answer, Command},
};
pub use lockstep_device::Channel as ChannelTarget;
pub use lockstep_world::PeerHost;
pub use memory::memory_bytes;
pub use part::{CopySpec, Extract, Gauges, Part, PartSpec, RestoreAs, Saving, WARPS_FOLDER};
pub use peer::Network;
pub use replay::Replay;
pub use replay::VERSION;
pub use state::{ChannelEvent, Error, State};
