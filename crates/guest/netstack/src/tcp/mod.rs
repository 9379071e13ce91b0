//! TCP. A [`Connection`] is the protocol for one pair of ports, and the rest finds and drives connections.
//!
//! It counts in segments of the link's size, and sends what may go at one instant as one [batch](crate::Frames).

mod buffers;
mod calls;
mod congestion;
mod connection;
mod input;
mod laps;
mod listener;
mod output;
mod quiet;
mod receiver;
mod recovery;
mod round_trip;
mod scoreboard;
mod table;
mod timers;

pub(crate) use buffers::grow_receive_buffer;
pub use congestion::Algorithm;
pub(crate) use connection::Connection;
pub use connection::{State, TcpInfo};
pub(crate) use listener::Listener;
pub use quiet::is_quiet;
pub(crate) use table::{Tables, reset};
