//! Calls on any descriptor, and the files that belong to no disk or network.

mod aio;
mod aio_ring;
pub mod cuts;
mod descriptors;
mod epoll;
mod eventfd;
pub mod pipe;
mod poll;
pub mod pty;
mod read_write;
mod sigio;
mod splice;
pub mod writers;

pub use aio::reserved_events as reserved_aio_events;
pub use sigio::Notifier;

use crate::prelude::*;

pub const CALLS: &[&[Call]] = &[
    aio::CALLS,
    descriptors::CALLS,
    epoll::CALLS,
    eventfd::CALLS,
    pipe::CALLS,
    poll::CALLS,
    read_write::CALLS,
    splice::CALLS,
];
