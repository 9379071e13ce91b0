//! Reads and unpacks tar archives that nobody has vouched for.
//!
//! An error of kind [`InvalidData`](io::ErrorKind::InvalidData) is the archive's fault. If a source gives
//! [`WouldBlock`](io::ErrorKind::WouldBlock), the same call can be made again later, so no thread has to wait for a sender.

mod reader;
mod sparing;
#[cfg(test)]
mod tests;
mod unpacker;

pub use reader::{Entry, Reader};
pub use sparing::{CheckRoom, Sparing};
pub use tar_core::EntryType;
pub use unpacker::{MAX_ENTRIES, MAX_HOLE_BYTES, Unpacker};

use std::io;

fn invalid(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.into())
}
