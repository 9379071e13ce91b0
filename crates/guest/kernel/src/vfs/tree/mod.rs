//! The member's files, as a tree of inodes in the kernel's heap.
//!
//! It starts as a view of the read-only base and is filled in as names are looked up. Files' contents are in
//! [extents](crate::mm::Extent). Both outlive a power-off and pass to a fork with no work here.

mod cache;
mod corruption;
mod directory;
pub mod disk_clock;
pub mod durability;
mod errors;
mod flushes;
mod hard_links;
mod held;
mod inode;
pub mod journal;
mod left_open;
mod lower;
mod old_pages;
mod quota;
mod regular;
mod unflushed;

use super::Volume;
pub use cache::drop_caches;
pub use corruption::corrupt;
pub use directory::{Directory, Listed, hash_name};
pub use errors::Errors;
pub use flushes::end_flushes_by;
pub use hard_links::{add_hard_link, unload_hard_links};
pub use held::Held;
pub use inode::{Attributes, Body, Inode, Name, now_ns};
pub use lower::{Lower, add_stand_in, carried_files, find_files_again};
pub use quota::{NO_CAP, Quota};
pub use regular::Regular;
pub use unflushed::SECTOR_BYTES;
