//! Sockets.

use crate::{file::OpenFile, prelude::*};

pub const CALLS: &[&[Call]] = &[];

/// Starts an empty network stack.
pub fn power_on() {}

/// From here on nothing is sent and no timer is armed. The sockets are closed afterwards.
pub fn power_off() {}

/// Takes an IP packet from the agent. It is called outside any task.
pub fn receive(_packet: &[u8]) {}

/// Whether all that closed sockets sent has been delivered, or given up.
pub fn is_drained() -> bool {
    true
}

/// Opens a blocking TCP connection to one of this member's own ports, for a task that has no thread.
pub fn connect_local(_port: u16) -> Result<Rc<OpenFile>> {
    Err(Errno::ECONNREFUSED)
}

/// Ends the sending half of such a connection.
pub fn shut_down_writing(_connection: &OpenFile) {}
