//! The episode format: what a cluster runs, and what goes wrong when.
//!
//! An [`Episode`] is the resolved form that the farm stores and runs: members are expanded, faults name members by
//! index, and times are nanoseconds of cluster time.

mod fault;
pub mod limits;
mod model;
mod suggest;
pub mod units;
mod validate;

pub use fault::{Action, Fault, FaultError, parse_fault};
pub use model::{Branch, Episode, FORMAT_VERSION, GuestFile, Member, Source, Warp, member_address};
pub use validate::Invalid;
