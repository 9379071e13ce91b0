//! Binding sockets to local addresses.

use crate::{
    Error, Protocol, SocketId, Stack,
    socket::{Claim, Role, Socket},
};
use core::net::{IpAddr, SocketAddr};
use lockstep_routing::Reach;

impl Stack {
    pub fn bind(&mut self, id: SocketId, now_ns: u64, address: SocketAddr) -> Result<(), Error> {
        self.bind_address(id, now_ns, address, self.sockets[id].options.defers_port)
    }

    fn bind_address(&mut self, id: SocketId, now_ns: u64, address: SocketAddr, may_defer: bool) -> Result<(), Error> {
        self.reap(now_ns);
        let ip = address.ip().to_canonical();
        let socket = &mut self.sockets[id];
        let ours = ip.is_unspecified() || self.link.reach(ip) != Reach::Remote;
        if !ours
            && !socket.options.free_bind
            && !socket.options.transparent
            && (if ip.is_ipv6() { self.sysctls.ip6_nonlocal_bind } else { self.sysctls.ip_nonlocal_bind }) == 0
        {
            return Err(Error::AddressNotAvailable);
        }
        if socket.claim != Claim::None || (ip.is_ipv4() && socket.options.v6_only) {
            return Err(Error::Invalid);
        }
        let before = socket.local;
        socket.local.set_ip(ip);
        // A raw socket has no port, and stays filed under zero.
        if socket.protocol == Protocol::RawIcmp || (may_defer && address.port() == 0) {
            socket.bound_ip = ip;
            return Ok(());
        }
        let port = match address.port() {
            0 => self.pick_port(|stack, port| !stack.conflicts(id, port, |_| false)),
            port => Some(port).filter(|&port| !self.conflicts(id, port, |other| self.may_share(id, other))),
        };
        let Some(port) = port else {
            self.sockets[id].local = before;
            return Err(Error::AddressInUse);
        };
        (self.sockets[id].bound_ip, self.sockets[id].chose_port) = (ip, address.port() != 0);
        self.claim_port(id, port, Claim::Bound);
        Ok(())
    }

    /// Gives a port to a socket that has none.
    pub(crate) fn ensure_bound(&mut self, id: SocketId, now_ns: u64) -> Result<(), Error> {
        match self.sockets[id] {
            Socket { claim: Claim::None, bound_ip, .. } => self.bind_address(id, now_ns, (bound_ip, 0).into(), false),
            _ => Ok(()),
        }
    }

    /// Finds an ephemeral port, starting from a random one.
    pub(crate) fn pick_port(&mut self, usable: impl Fn(&Self, u16) -> bool) -> Option<u16> {
        let [least, most] = self.sysctls.ip_local_port_range.map(|port| port as u16);
        let (first, reserved) = (self.random.u16(least..=most), &self.sysctls.ip_local_reserved_ports);
        (first..=most).chain(least..first).find(|port| !reserved.contains(port) && usable(self, *port))
    }

    pub(crate) fn claim_port(&mut self, id: SocketId, port: u16, claim: Claim) {
        let socket = &mut self.sockets[id];
        socket.local.set_port(port);
        self.claims += 1;
        (socket.claim, socket.nth_claim) = (claim, self.claims);
        self.ports.insert((socket.protocol, port, id));
    }

    pub(crate) fn release_port(&mut self, id: SocketId) {
        let socket = &mut self.sockets[id];
        socket.claim = Claim::None;
        self.ports.remove(&(socket.protocol, socket.local.port(), id));
    }

    pub(crate) fn users(&self, protocol: Protocol, port: u16) -> impl Iterator<Item = SocketId> {
        self.ports.range((protocol, port, 0)..=(protocol, port, SocketId::MAX)).map(|&(_, _, id)| id)
    }

    /// Whether a socket that is not `excused` holds the port on an address that overlaps this one's.
    pub(crate) fn conflicts(&self, id: SocketId, port: u16, excused: impl Fn(&Socket) -> bool) -> bool {
        let socket = &self.sockets[id];
        self.users(socket.protocol, port)
            .filter(|&other| other != id)
            .map(|other| &self.sockets[other])
            .any(|other| (socket.covers(other.local.ip()) || other.covers(socket.local.ip())) && !excused(other))
    }

    pub(crate) fn may_share(&self, id: SocketId, other: &Socket) -> bool {
        let options = &self.sockets[id].options;
        (options.reuse_port && other.options.reuse_port)
            || (options.reuse_address && other.options.reuse_address && !matches!(other.role, Role::Listener(_)))
    }

    /// The socket that gets a packet. Of equally good ones it is the last that was bound, or with `SO_REUSEPORT` one by sender.
    pub(crate) fn best_match(
        &self,
        candidates: impl Iterator<Item = SocketId>,
        from: SocketAddr,
        to: IpAddr,
    ) -> Option<SocketId> {
        let ip = match from.ip() {
            IpAddr::V4(ip) => ip.to_bits().into(),
            IpAddr::V6(ip) => ip.to_bits(),
        };
        let draw = |seed: u64| fastrand::Rng::with_seed(seed).u64(..);
        let sender = draw(draw(draw((ip >> 64) as u64) ^ ip as u64) ^ u64::from(from.port()));
        candidates.filter(|&id| self.sockets[id].covers(to)).max_by_key(|&id| {
            let socket = &self.sockets[id];
            let rank = if socket.options.reuse_port { draw(sender ^ draw(id as u64)) } else { socket.nth_claim };
            (socket.peer().is_some(), socket.specificity(), rank)
        })
    }
}
