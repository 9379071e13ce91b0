//! Listening sockets and their backlog.

use super::input::Stray;
use crate::{
    Error, Protocol, Ready, SocketId, Stack,
    socket::{Claim, Role, Socket},
};
use alloc::collections::{BTreeSet, VecDeque};
use core::net::SocketAddr;
use smoltcp::wire::TcpRepr;

/// With SYN cookies Linux has no limit on the handshakes under way. Ours take memory.
const MAX_HANDSHAKES: usize = 4096;

#[derive(Default)]
pub struct Listener {
    pub backlog: usize,
    pub accepted: VecDeque<SocketId>,
    handshakes: BTreeSet<SocketId>,
}

impl Stack {
    fn listener(&mut self, id: SocketId) -> Result<&mut Listener, Error> {
        match &mut self.sockets[id].role {
            Role::Listener(listener) => Ok(listener),
            Role::Datagrams(_) => Err(Error::NotSupported),
            Role::Fresh | Role::Connection(_) => Err(Error::Invalid),
        }
    }

    pub fn listen(&mut self, id: SocketId, now_ns: u64, backlog: usize) -> Result<(), Error> {
        if let Role::Fresh = self.sockets[id].role {
            self.ensure_bound(id, now_ns)?;
            let port = self.sockets[id].local.port();
            if self.conflicts(id, port, |other| self.may_share(id, other)) {
                return Err(Error::AddressInUse);
            }
            (self.sockets[id].role, self.sockets[id].left_error) = (Role::Listener(Listener::default()), None);
            self.tcp.listeners.insert((port, id));
        }
        self.listener(id)?.backlog = backlog;
        Ok(())
    }

    /// The address of a listener on this port that is bound to one which the namespace has now.
    pub fn own_listener(&self, port: u16) -> Option<SocketAddr> {
        let on_port = self.tcp.listeners.range((port, 0)..=(port, SocketId::MAX));
        on_port.map(|&(_, id)| self.sockets[id].local).find(|local| self.link.own().owns(local.ip()))
    }

    pub fn accept(&mut self, id: SocketId) -> Result<SocketId, Error> {
        self.listener(id)?.accepted.pop_front().ok_or(Error::WouldBlock)
    }

    /// Resets the connections that were never accepted. It does nothing to other kinds of socket.
    pub(crate) fn stop_listening(&mut self, id: SocketId, now_ns: u64) {
        let Ok(listener) = self.listener(id) else { return };
        let Listener { accepted, handshakes, .. } = core::mem::take(listener);
        for child in accepted.into_iter().chain(handshakes) {
            self.drive(child, now_ns, |connection, context| {
                connection.orphan = true;
                connection.abort(context, None);
            });
        }
        (self.sockets[id].role, self.sockets[id].shut_early) = (Role::Fresh, Default::default());
        self.tcp.listeners.remove(&(self.sockets[id].local.port(), id));
    }

    /// As on Linux, the queue holds one more than the backlog.
    pub(super) fn is_full(&self, id: SocketId) -> bool {
        matches!(&self.sockets[id].role, Role::Listener(listener) if listener.accepted.len() > listener.backlog)
    }

    /// A full listener ignores the SYN, and its sender tries again.
    pub(super) fn receive_syn(
        &mut self,
        now_ns: u64,
        (local, remote): (SocketAddr, SocketAddr),
        syn: &TcpRepr,
    ) -> Result<(), Stray> {
        let on_port = self.tcp.listeners.range((local.port(), 0)..=(local.port(), SocketId::MAX));
        let parent = self.best_match(on_port.map(|&(_, id)| id), remote, local.ip()).ok_or(Stray)?;
        if self.is_full(parent) {
            return Ok(());
        }
        let (Socket { family, options, .. }, id) = (&self.sockets[parent], self.sockets.vacant_key());
        let fresh = Socket::new(*family, Protocol::Tcp, &self.sysctls);
        let child = Socket { options: *options, bound_ip: local.ip(), local, ..fresh };
        let (has_cookies, most) = (self.sysctls.tcp_syncookies != 0, self.sysctls.tcp_max_syn_backlog as usize);
        let limit = |listener: &Listener| if has_cookies { MAX_HANDSHAKES } else { listener.backlog.min(most).max(1) };
        match self.listener(parent) {
            Ok(listener) if listener.handshakes.len() < limit(listener) => listener.handshakes.insert(id),
            _ => return Ok(()),
        };
        self.sockets.insert(child);
        self.claim_port(id, local.port(), Claim::Shared);
        self.add_connection(id, remote);
        self.drive(id, now_ns, |connection, context| {
            connection.parent = Some(parent);
            connection.answer_syn(context, syn);
        });
        Ok(())
    }

    pub(super) fn end_handshake(&mut self, parent: SocketId, child: SocketId, established: bool) {
        let Ok(listener) = self.listener(parent) else { return };
        listener.handshakes.remove(&child);
        if established {
            listener.accepted.push_back(child);
            self.events.push_back((parent, Ready::READ));
        }
    }
}
