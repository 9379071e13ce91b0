//! Programs' memory.

mod calls;
mod extent;
pub mod patch;
pub mod rdtsc;
mod region;
mod space;

pub use extent::Extent;
pub use region::{Backing, Region};
pub use space::{AddressSpace, Mapping, Placement, STACK_TOP, follow_copy_up};
pub use space::{note_missing_page, remap_after_fork};

use crate::prelude::*;

pub const CALLS: &[&[Call]] = &[calls::CALLS];

pub fn page_floor(address: usize) -> usize {
    address & !(PAGE - 1)
}

/// Saturates at the last page, which no mapping can reach.
pub fn page_ceil(address: usize) -> usize {
    page_floor(address.saturating_add(PAGE - 1))
}
