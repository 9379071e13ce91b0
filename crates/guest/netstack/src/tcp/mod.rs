//! TCP. A [`Connection`] is the protocol for one pair of ports, and the rest finds and drives connections.
//!
//! Links have no bandwidth limit and no queue to overflow, so there is no congestion window.

mod calls;
mod connection;
mod input;
mod listener;
mod output;
mod plain_ack;
mod table;
mod timers;

pub(crate) use connection::Connection;
pub use connection::{State, TcpInfo};
pub(crate) use listener::Listener;
pub use plain_ack::is_plain_ack;
pub(crate) use table::Tables;
