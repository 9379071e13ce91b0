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

use crate::prelude::*;

pub const CALLS: &[&[Call]] =
    &[descriptors::CALLS, epoll::CALLS, eventfd::CALLS, pipe::CALLS, poll::CALLS, read_write::CALLS, splice::CALLS];
