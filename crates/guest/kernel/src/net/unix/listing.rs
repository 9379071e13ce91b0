//! Unix sockets as `NETLINK_SOCK_DIAG` lists them.

use super::{Role, Unix};
use crate::{
    net::socket::{SocketFamily, SocketFile},
    prelude::*,
};
use core::any::Any;
use linux_raw_sys::net::AF_UNIX;
use lockstep_netlink::Body;
use lockstep_netstack::State;

const UNIX_DIAG_NAME: u32 = 0;
const UNIX_DIAG_PEER: u32 = 2;
const UNIX_DIAG_RQLEN: u32 = 4;
const UNIX_DIAG_SHUTDOWN: u32 = 6;
const UNIX_DIAG_UID: u32 = 7;
const UDIAG_SHOW_UID: u32 = 0x40;

/// Linux's `unix_diag_req`.
#[derive(FromBytes)]
#[repr(C)]
pub struct Query {
    _family: u32,
    states: u32,
    inode: u32,
    /// A bit for each attribute that is wanted.
    shown: u32,
}

pub fn list(sockets: impl Iterator<Item = Rc<SocketFile>>, query: Query, is_dump: bool) -> Vec<Body> {
    let describe = |socket: Rc<Unix>| {
        let (inode, (readable, unread)) = (socket.common.inode as u32, socket.queued());
        let (state, queues) = match &*socket.role.borrow() {
            Role::Fresh => (State::Closed, [readable, unread]),
            Role::Listener { backlog, pending } => (State::Listen, [pending.len(), *backlog]),
            Role::Connected(..) => (State::Established, [readable, unread]),
        };
        let is_wanted = if is_dump { query.states & 1 << state as u8 != 0 } else { query.inode == inode };
        let shows = |kind: u32| query.shown & 1 << kind != 0;
        let name = Some(socket.name.borrow().clone()).filter(|name| shows(UNIX_DIAG_NAME) && !name.is_empty());
        let peer =
            socket.peer().filter(|_| shows(UNIX_DIAG_PEER)).map(|peer| peer.map_or(0, |it| it.common.inode as u32));
        let head = u32::from_ne_bytes([AF_UNIX as u8, socket.kind() as u8, state as u8, 0]);
        let body = Body::new([head, inode, inode, 0])
            .with_optional(UNIX_DIAG_NAME, name)
            .with_number(UNIX_DIAG_PEER, peer)
            .with_optional(UNIX_DIAG_RQLEN, shows(UNIX_DIAG_RQLEN).then_some(queues.map(|len| len as u32).as_bytes()))
            .with(UNIX_DIAG_SHUTDOWN, &[u8::from(socket.read_shut.get()) | u8::from(socket.write_shut.get()) << 1])
            .with_number(UNIX_DIAG_UID, (query.shown & UDIAG_SHOW_UID != 0).then_some(socket.common.uid));
        is_wanted.then_some(body)
    };
    sockets.filter_map(|socket| (socket.family.clone() as Rc<dyn Any>).downcast().ok()).filter_map(describe).collect()
}
