//! Calls on any descriptor, and the files that belong to no disk or network.

mod descriptors;
mod epoll;
mod eventfd;
pub mod pipe;
mod poll;
pub mod pty;
mod read_write;
mod sigio;
mod splice;

pub use sigio::Notifier;

use crate::{
    file::{File, OpenFile, Stat},
    prelude::*,
};
use linux_raw_sys::general::{O_CLOEXEC, O_NONBLOCK, O_RDWR};

pub const CALLS: &[&[Call]] =
    &[descriptors::CALLS, epoll::CALLS, eventfd::CALLS, pipe::CALLS, poll::CALLS, read_write::CALLS, splice::CALLS];

/// Refuses a position on a stream.
#[inline]
pub fn no_offset(offset: Option<u64>) -> Result<()> {
    offset.map_or(Ok(()), |_| Err(Errno::ESPIPE))
}

/// As on Linux, all `anon_inode` files share one inode, which has no type.
pub fn anonymous_stat() -> Result<Stat> {
    Ok(Stat::anonymous(1, 0o600))
}

/// Gives a new `anon_inode` file a descriptor. Any flag but `O_CLOEXEC` and `O_NONBLOCK` is refused.
pub fn install_anonymous(thread: &Thread, file: Rc<dyn File>, flags: u32) -> Result<i32> {
    if flags & !(O_CLOEXEC | O_NONBLOCK) != 0 {
        return Err(Errno::EINVAL);
    }
    thread.files().install(OpenFile::new(file, O_RDWR | flags & O_NONBLOCK), flags & O_CLOEXEC != 0)
}
