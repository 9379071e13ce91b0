//! Sockets. A [`SocketFile`] does what all have in common, such as blocking, and leaves the rest to a family.

mod address;
mod calls;
mod control;
mod cuts;
mod delay;
mod inet;
mod interfaces;
mod message;
mod names;
mod netlink;
mod network;
mod options;
mod proc_files;
mod sock_diag;
mod socket;
mod unix;

pub use cuts::hear_cut;
pub use delay::{add_delay, has_delayed};
pub use names::{power_on, set_absent, set_lookup_fault, set_moves, update_hosts};
pub use netlink::Cookie;
pub use network::{Network, flush, is_sending, power_off, quiet_acks, receive, reseed, reset_connections};
pub use proc_files::PROC_FILES;
pub use unix::Names as UnixNames;

use crate::{file::OpenFile, ns, prelude::*, process};
use core::net::SocketAddr;
use linux_raw_sys::{general::O_RDWR, net};
use lockstep_routing::cluster::member_v4;
use socket::{Kind, SocketFile};

pub const CALLS: &[&[Call]] = &[calls::CALLS, message::CALLS, options::CALLS];

/// Whether the running thread has a capability. The kernel's own tasks have all.
fn may(capability: u32) -> bool {
    process::try_current().is_none_or(|thread| thread.credentials().can(capability))
}

/// Opens a blocking TCP connection to one of this member's own ports, for a task that has no thread.
pub fn connect_local(port: u16) -> Result<Rc<OpenFile>> {
    let connect = |to: SocketAddr| {
        let domain = if to.is_ipv4() { net::AF_INET } else { net::AF_INET6 };
        let socket = inet::open(Kind { domain, kind: net::SOCK_STREAM, protocol: 0 })?;
        let open = OpenFile::new(socket.clone(), O_RDWR);
        socket.connect(&open, &address::encode(to, domain))?;
        Ok(open)
    };
    let boot = crate::machine::boot();
    let given = boot.service.addressing.as_ref().and_then(|all| all.members[usize::from(boot.index)].first());
    let first = given.map_or(member_v4(boot.index), |own| own.0);
    let own = network::of_machine().map_or(first, |network| network.topology.borrow().present(first));
    // The server may listen on only one of the member's addresses.
    connect((own, port).into())
        .or_else(|_: Errno| connect((core::net::Ipv4Addr::LOCALHOST, port).into()))
        .or_else(|_| connect((core::net::Ipv6Addr::LOCALHOST, port).into()))
        .or_else(|error| {
            let listener = ns::current().net.network.stack.borrow().own_listener(port);
            connect(listener.ok_or(error)?)
        })
}

/// Ends the sending half of such a connection.
pub fn shut_down_writing(connection: &OpenFile) {
    if let Some(socket) = connection.downcast::<SocketFile>() {
        // It fails only if the connection has ended already.
        let _ = socket.family.shutdown(false, true);
    }
}

/// Says whether the last close of such a connection resets it.
pub fn reset_on_close(connection: &OpenFile, resets: bool) {
    if let Some(socket) = connection.downcast::<SocketFile>() {
        socket.family.set_option((net::SOL_SOCKET, net::SO_LINGER), [u32::from(resets), 0].as_bytes());
    }
}

/// Whether it is a socket that waits for anybody's connections or datagrams.
pub fn is_serving(open: &crate::file::OpenFile) -> bool {
    open.downcast::<socket::SocketFile>().is_some_and(|socket| {
        let takes_datagrams = socket.common.kind.kind == linux_raw_sys::net::SOCK_DGRAM;
        socket.family.is_listening() || takes_datagrams && socket.family.peer_address().is_err()
    })
}
