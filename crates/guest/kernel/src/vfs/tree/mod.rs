//! The member's files, as a tree of inodes in the kernel's heap.
//!
//! It starts as a view of the read-only base and is filled in as names are looked up. A file's
//! contents move to an extent at the first write. Both the heap and the extents are in the member's
//! memory file, so the disk outlives a power-off and is copied by a fork with no work here.

mod directory;
pub mod durability;
mod inode;
pub mod journal;
mod lower;
mod quota;
mod regular;
mod version;

use super::Volume;
pub use directory::{Directory, Listed};
pub use inode::{Attributes, Body, Inode, Name, now_ns};
pub use lower::Lower;
pub use quota::{NO_CAP, Quota};
pub use regular::Regular;
