//! The calls that only a TCP connection has.

use super::connection::{Connection, State, TcpInfo};
use crate::{
    Error, Protocol, SocketId, Stack,
    socket::{Claim, Role, Socket},
};
use core::net::SocketAddr;
use lockstep_routing::Reach;

impl Stack {
    pub(crate) fn connect_tcp(&mut self, id: SocketId, now_ns: u64, to: SocketAddr) -> Result<(), Error> {
        let connection = match &mut self.sockets[id].role {
            Role::Fresh => return self.begin_connect(id, now_ns, to).and(Err(Error::InProgress)),
            Role::Connection(connection) if connection.connecting => connection,
            _ => return Err(Error::AlreadyConnected),
        };
        match connection.state {
            State::SynSent | State::SynReceived => Err(Error::AlreadyInProgress),
            State::Closed => {
                let error = connection.error.take().unwrap_or(Error::Aborted);
                self.disconnect(id, now_ns);
                Err(error)
            }
            _ => {
                connection.connecting = false;
                Ok(())
            }
        }
    }

    /// Gives the outcome of a [`connect`](Self::connect) that is in progress, and begins no other.
    pub fn finish_connect(&mut self, id: SocketId, now_ns: u64, to: SocketAddr) -> Result<(), Error> {
        match self.sockets[id].role {
            Role::Fresh => Err(self.take_error(id).unwrap_or(Error::Aborted)),
            _ => self.connect(id, now_ns, to),
        }
    }

    fn begin_connect(&mut self, id: SocketId, now_ns: u64, to: SocketAddr) -> Result<(), Error> {
        self.reap(now_ns);
        let (source, remote) = self.endpoints(id, to)?;
        let reach = Some(self.link.route(remote.ip())?).filter(|&reach| reach != Reach::Everyone);
        let reach = reach.ok_or(Error::NetworkUnreachable)?;
        // A connection may take the place of one in TIME_WAIT: by default only on loopback, or from a port that was bound.
        let is_bound = self.sockets[id].claim == Claim::Bound;
        let reuses =
            is_bound || self.sysctls.tcp_tw_reuse == 1 || (self.sysctls.tcp_tw_reuse == 2 && reach == Reach::Local);
        let reuses = reuses && self.sysctls.tcp_timestamps != 0;
        let is_free = |stack: &Self, port: u16| {
            let old = stack.find_connection((source, port).into(), remote);
            old.is_none_or(|old| reuses && stack.summary(old).state == State::TimeWait)
        };
        if self.sockets[id].claim == Claim::None {
            let port = self.pick_port(|stack, port| {
                let mut users = stack.users(Protocol::Tcp, port);
                port != remote.port()
                    && users.all(|user| stack.sockets[user].claim == Claim::Shared)
                    && is_free(stack, port)
            });
            self.claim_port(id, port.ok_or(Error::AddressNotAvailable)?, Claim::Shared);
        } else if !is_free(self, self.sockets[id].local.port()) {
            return Err(Error::AddressNotAvailable);
        }
        self.sockets[id].local.set_ip(source);
        if let Some(old) = self.find_connection(self.sockets[id].local, remote) {
            self.drive(old, now_ns, |connection, context| connection.finish(context, None));
        }
        self.sockets[id].left_error = None;
        self.add_connection(id, remote);
        self.drive(id, now_ns, |connection, context| {
            connection.connecting = true;
            // Nothing can listen on port zero, and no stack would parse the segment.
            if remote.port() == 0 {
                connection.finish(context, Some(Error::Refused))
            } else {
                connection.start(context)
            }
        });
        Ok(())
    }

    /// Resets the connection, and leaves the socket fit to connect again.
    pub(crate) fn forget_connection(&mut self, id: SocketId, now_ns: u64) {
        self.sockets[id].left_error = self.drive(id, now_ns, Connection::dissolve);
        self.buffered_bytes -= self.sockets[id].buffered_bytes();
        self.sockets[id].role = Role::Fresh;
    }

    /// How many bytes [`send`](Self::send) would take now. It fails as that would.
    pub fn send_room(&mut self, id: SocketId, now_ns: u64) -> Result<usize, Error> {
        if let Socket { role: Role::Connection(connection), options, .. } = &self.sockets[id]
            && connection.free_bytes(options) == 0
        {
            self.drive(id, now_ns, Connection::push_if_full);
            self.loop_back(now_ns);
        }
        match &mut self.sockets[id] {
            Socket { role: Role::Connection(connection), options, shut_early, .. } if !shut_early.write => {
                connection.room(options)
            }
            Socket { left_error, .. } => Err(left_error.take().unwrap_or(Error::BrokenPipe)),
        }
    }

    /// Takes as much of `data` as fits in the send buffer. With `more`, it waits for the next write as under a cork.
    pub fn send(&mut self, id: SocketId, now_ns: u64, data: &[u8], more: bool) -> Result<usize, Error> {
        self.connection(id).filter(|_| !self.sockets[id].shut_early.write).ok_or(Error::BrokenPipe)?;
        let result = self.drive(id, now_ns, |connection, context| connection.write(context, data, more));
        self.loop_back(now_ns);
        result
    }

    /// The data that has come and was not yet [consumed](Self::consume). It is empty only at the end of the stream.
    pub fn peek(&mut self, id: SocketId) -> Result<&[u8], Error> {
        let Socket { role, shut_early, left_error, .. } = &mut self.sockets[id];
        match role {
            Role::Connection(connection) => match connection.readable() {
                Err(Error::WouldBlock) if shut_early.read => Ok(&[]),
                outcome => outcome,
            },
            Role::Fresh if shut_early.read && left_error.is_none() => Ok(&[]),
            _ => Err(left_error.take().unwrap_or(Error::NotConnected)),
        }
    }

    /// Drops the first `len` bytes of what [`peek`](Self::peek) just gave.
    pub fn consume(&mut self, id: SocketId, now_ns: u64, len: usize) {
        if self.connection(id).is_some() {
            self.drive(id, now_ns, |connection, context| connection.consume(context, len));
            self.loop_back(now_ns);
        }
    }

    /// Acts on `TCP_QUICKACK`, which lasts only until the traffic suggests otherwise.
    pub fn set_quick_ack(&mut self, id: SocketId, now_ns: u64, is_quick: bool) {
        if self.connection(id).is_some() {
            self.drive(id, now_ns, |connection, _| connection.set_quick_ack(is_quick));
            self.loop_back(now_ns);
        }
    }

    pub fn tcp_info(&self, id: SocketId) -> TcpInfo {
        match &self.sockets[id].role {
            Role::Connection(connection) => connection.info(),
            // Linux gives a listener's queue in these two.
            Role::Listener(it) => TcpInfo {
                unacknowledged_segments: it.accepted.len(),
                sacked_segments: it.backlog,
                ..TcpInfo::default()
            },
            _ => TcpInfo::default(),
        }
    }

    /// Whether this connection's peer is in this stack.
    pub fn is_over_loopback(&self, id: SocketId) -> bool {
        self.connection(id).is_some_and(|connection| self.link.own().owns(connection.remote.ip()))
    }

    /// Whether this connection has data or a FIN that its peer has not confirmed.
    pub fn has_undelivered(&self, id: SocketId) -> bool {
        self.connection(id).is_some_and(Connection::has_undelivered)
    }
}
