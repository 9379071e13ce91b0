//! Programs' memory.

mod absent;
mod calls;
mod census;
mod chores;
pub mod counted_calls;
pub mod counter;
mod extent;
mod fault;
mod file_pages;
mod folding;
mod generated;
mod layers;
mod limits;
mod locking;
pub mod patch;
mod peak;
mod protection;
pub mod reader_stubs;
mod rebuilding;
mod region;
mod residency;
mod seals;
mod shared;
mod snapshot;
mod space;
mod stack;
mod telltales;
mod twins;
mod view;
mod warming;
mod window;
mod wires;
mod writes;

pub use absent::{AT_ABSENT, await_mapped, note_absent, pass_absent};
pub use census::{Precision, held_bytes};
pub use chores::do_chore;
pub use extent::{Extent, overlap, parts};
pub use fault::{
    IS_FETCH, IS_WRITE, SHORT_COPY_BYTES, admit_stores, admitting_loads, admitting_offered_loads, await_shared_pages,
    is_first_store, note_missing_page, serve_fault, serve_fault_late, shown_fault,
};
pub use generated::close_opened_code;
pub use limits::{commit_limit_bytes, committed_bytes, is_past_all_memory};
pub use peak::Peak;
pub use region::{Backing, Region};
pub use space::{AddressSpace, Mapping, Placement, STACK_TOP};
pub use stack::StackLimits;
pub use telltales::{learn_telltales, note_mark, pass_mark};
pub use wires::{note_wire, pass_wire};
pub use writes::PageCopy;

use crate::prelude::*;
use core::ops::Range;

pub const CALLS: &[&[Call]] = &[calls::CALLS, locking::CALLS];

pub fn page_floor(address: usize) -> usize {
    address & !(PAGE - 1)
}

/// Saturates at the last page, which no mapping can reach.
pub fn page_ceil(address: usize) -> usize {
    page_floor(address.saturating_add(PAGE - 1))
}

/// The whole pages of a file that a range touches.
pub fn pages_around(range: &Range<u64>) -> Range<u64> {
    range.start / PAGE as u64 * PAGE as u64..range.end.next_multiple_of(PAGE as u64)
}

/// The pages of a file that a range covers.
pub fn pages_inside(range: &Range<u64>) -> Range<u64> {
    range.start.next_multiple_of(PAGE as u64)..range.end / PAGE as u64 * PAGE as u64
}
