//! The calls that take a path or concern an inode.

pub mod attributes;
pub mod contents;
pub mod names;
pub mod open;
pub mod status;
pub mod xattrs;
