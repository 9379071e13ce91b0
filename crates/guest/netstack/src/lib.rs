//! One network namespace's TCP, UDP and ICMP, over IPv4 and IPv6, with Linux's behaviour and timings.
//!
//! The stack does no I/O and reads no clock. Its caller passes in the time, socket calls and
//! packets, and then takes out [packets](Stack::next_packet), [wake-ups](Stack::next_event) and
//! the [next deadline](Stack::deadline_ns). It calls [`Stack::flush`] before the member sleeps.
#![no_std]

extern crate alloc;

mod datagram;
mod frames;
mod icmp;
pub mod in_transit;
mod link;
mod lookups;
mod names;
mod pool;
mod ports;
mod socket;
mod stack;
mod sysctls;
mod tcp;
mod wire;

pub use datagram::{Datagram, Envelope, Refused};
pub use frames::{Frames, ports};
pub use lockstep_routing::MTU;
pub use lookups::{Lookups, Mishap};
pub use names::Changes;
pub use socket::{Error, IpFamily, Options, Protocol, Ready, SocketId, Summary};
pub use stack::Stack;
pub use sysctls::{MAX_BUFFER_BYTES, Sysctls};
pub use tcp::{Algorithm, State, TcpInfo, is_quiet};
pub use wire::Marks;

const MILLISECOND: u64 = 1_000_000;
const SECOND: u64 = 1_000 * MILLISECOND;
