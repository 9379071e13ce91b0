//! The streams between the agents of one cluster.
//!
//! Each pair of a cluster's hosts has one TCP stream, so a slow cluster delays no other. The cluster's own thread
//! reads and writes it without blocking. The later shard dials, and the earlier shard's [`Network`] hands the stream
//! over once its greeting is checked. The greeting names the cluster, both shards and both incarnations, and proves
//! knowledge of the farm's token. Off loopback, streams are inside TLS with certificates on both sides.

mod chunks;
mod dialling;
mod frame;
mod greeting;
mod network;
mod peers;
mod spin_wait;
mod stream;
#[cfg(test)]
mod tests;

pub use dialling::LONGEST_CUT;
pub use network::{Network, Settings};
pub use peers::Peers;
pub use spin_wait::SpinWait;
