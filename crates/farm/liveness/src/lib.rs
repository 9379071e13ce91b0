//! What follows from silence on a farm. Nothing here does I/O or reads a clock: callers give it events and the time.
//!
//! A network partition and a power loss look the same, so none of these tries to tell them apart.
//!
//! | question | answered by |
//! |---|---|
//! | Is a host heard, lost or dead, and does a client's cluster still wait for it? | [`HostLiveness`] |
//! | Do owners' leases run? | [`OwnersClock`] |
//! | Should a controller replace a leader that still reaches the store? | [`Rival`], from [`Petitioners`] |
//!
//! `tests/partitions.rs` runs them together through every partition of a small farm.

mod host;
mod owners;
mod takeover;

pub use host::{AWAITED, Event, HostLiveness, LEASE};
pub use owners::OwnersClock;
pub use takeover::{Petitioners, Rival, Step};
