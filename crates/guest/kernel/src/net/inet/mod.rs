//! IPv4 and IPv6 sockets, as handles on the network stack.

mod datagram;
mod options;

pub use datagram::{UDP_CORK, UDP_GRO, UDP_SEGMENT};

use super::{
    address::{self, Address},
    network::Network,
    options::{Name, Settings},
    socket::{Common, Incoming, Kind, Outgoing, SocketFamily, SocketFile},
};
use crate::{
    machine,
    prelude::*,
    sched::{self, Events, clock, surcharge},
    time::deadline_after,
};
use core::net::{IpAddr, SocketAddr};
use linux_raw_sys::{
    general::{CAP_NET_BIND_SERVICE, CAP_NET_RAW},
    net::*,
};
use lockstep_netstack::{self as netstack, Protocol, SocketId, Stack, State};

/// The most that is copied from a program for one step of the stack.
const CHUNK_BYTES: usize = 256 * 1024;

struct Inet {
    common: Rc<Common>,
    network: Rc<Network>,
    id: SocketId,
    unsent: Cell<Option<datagram::Unsent>>,
    dissolutions: Cell<u64>,
}

pub fn open(mut kind: Kind) -> Result<Rc<SocketFile>> {
    const TCP: u32 = IPPROTO_TCP as u32;
    const UDP: u32 = IPPROTO_UDP as u32;
    let (family, icmp) = match kind.domain {
        AF_INET => (netstack::IpFamily::V4, IPPROTO_ICMP as u32),
        _ => (netstack::IpFamily::V6, IPPROTO_ICMPV6),
    };
    let protocol;
    (protocol, kind.protocol) = match (kind.kind, kind.protocol) {
        (SOCK_STREAM, 0 | TCP) => (Protocol::Tcp, TCP),
        (SOCK_DGRAM, 0 | UDP) => (Protocol::Udp, UDP),
        (SOCK_DGRAM, number) if number == icmp => (Protocol::Ping, icmp),
        (SOCK_RAW, 0) | (SOCK_STREAM, UDP) | (SOCK_DGRAM, TCP) => return Err(Errno::EPROTONOSUPPORT),
        (SOCK_RAW, _) if !super::may(CAP_NET_RAW) => return Err(Errno::EPERM),
        (SOCK_RAW, number) if number == icmp => (Protocol::RawIcmp, icmp),
        (SOCK_STREAM | SOCK_DGRAM | SOCK_RAW, number) => {
            let what = format!("IP protocol {number} in a socket of type {}", kind.kind);
            return Err(machine::unsupported(&what, Errno::EPROTONOSUPPORT));
        }
        _ => return Err(Errno::ESOCKTNOSUPPORT),
    };
    let common = Common::new(kind, Settings::default());
    let network = common.namespace.network.clone();
    network.require_on()?;
    if protocol == Protocol::Ping && !may_ping(common.namespace.ping_groups.get()) {
        return Err(Errno::EACCES);
    }
    let id = network.stack.borrow_mut().open(family, protocol);
    Ok(Inet::adopt(common, network, id))
}

fn may_ping([first, last]: [u32; 2]) -> bool {
    let who = crate::process::current().credentials();
    who.groups.iter().chain([&who.gid.effective]).any(|gid| (first..=last).contains(gid))
}

impl Inet {
    fn adopt(common: Rc<Common>, network: Rc<Network>, id: SocketId) -> Rc<SocketFile> {
        network.set_holder(id, Some((common.queue.clone(), common.inode)));
        let who = crate::process::try_current().map(|thread| thread.credentials());
        network.stack.borrow_mut().set_owner(id, who.map(|who| [who.uid.fs, who.gid.fs]));
        let (unsent, dissolutions) = Default::default();
        SocketFile::new(common.clone(), Rc::new(Self { common, network, id, unsent, dissolutions }))
    }

    fn stack(&self) -> core::cell::RefMut<'_, Stack> {
        self.network.stack.borrow_mut()
    }

    /// Runs a call that may send packets and arm timers.
    fn act<T>(
        &self,
        call: impl FnOnce(&mut Stack, SocketId, u64) -> core::result::Result<T, netstack::Error>,
    ) -> Result<T> {
        let now_ns = clock::now();
        Ok(self.network.with(|stack| call(stack, self.id, now_ns))?)
    }

    fn is_stream(&self) -> bool {
        self.common.kind.kind == SOCK_STREAM
    }

    fn is_udp(&self) -> bool {
        self.common.kind.protocol == IPPROTO_UDP as u32
    }

    fn encode(&self, address: SocketAddr) -> Address {
        address::encode(address, self.common.kind.domain)
    }

    /// An IPv6 datagram socket takes IPv4 addresses as they are, too.
    fn decode_destination(&self, address: &[u8]) -> Result<SocketAddr> {
        let (own, named) = (self.common.kind.domain, address::domain_of(address)?);
        if named == AF_INET && !self.is_stream() {
            return address::decode(address, AF_INET);
        }
        let decoded = address::decode(address, own)?;
        if named == own { Ok(decoded) } else { Err(Errno::EAFNOSUPPORT) }
    }

    fn send_stream(&self, flags: u32, data: &mut Reader) -> Result<()> {
        let room = self.act(Stack::send_room)?;
        let is_later_chunk = data.done() > 0;
        let bytes = data.read_vec(room.min(CHUNK_BYTES))?;
        // Over loopback the earlier chunks are acknowledged already. On Linux that comes after the call, and ends the flag's hold.
        let is_answered = is_later_chunk && data.remaining() == 0 && self.stack().is_over_loopback(self.id);
        let is_held = flags & MSG_MORE != 0 && !is_answered;
        // Where a chunk ends must not leave a short segment.
        let more = is_held || (data.remaining() > 0 && bytes.len() == CHUNK_BYTES && room > CHUNK_BYTES);
        self.act(|stack, id, now_ns| stack.send(id, now_ns, &bytes, more)).map(drop)
    }

    fn receive_stream(&self, flags: u32, data: &mut Writer) -> Result<Incoming> {
        let mut stack = self.stack();
        let bytes = stack.peek(self.id)?;
        // With MSG_TRUNC, TCP throws the data away.
        let len = if flags & MSG_TRUNC == 0 { data.write(bytes)? } else { data.skip(bytes.len()) };
        let arrived_ns = (len > 0).then(|| stack.tcp_info(self.id).received_ns);
        drop(stack);
        if flags & MSG_PEEK == 0 && len > 0 {
            self.network.with(|stack| stack.consume(self.id, clock::now(), len));
        }
        Ok(Incoming { len, arrived_ns, ..Incoming::default() })
    }

    /// Waits for the peer to confirm all that was sent, for as long as `SO_LINGER` says.
    fn linger(&self) {
        let stack = self.stack();
        let Some(linger_ns @ 1..) = stack.options(self.id).linger_ns else { return };
        let summary = stack.summary(self.id);
        drop(stack);
        if !self.is_stream()
            || summary.receive_queue > 0
            || summary.state == State::Listen
            || sched::try_current().is_none()
        {
            return;
        }
        // The socket is closed whatever the outcome.
        let _ = self.shutdown(true, true).and_then(|()| {
            self.common.queue.retry(Events::OUT, deadline_after(linger_ns), || {
                if self.stack().has_undelivered(self.id) { Err(Errno::EAGAIN) } else { Ok(()) }
            })
        });
    }
}

impl Drop for Inet {
    fn drop(&mut self) {
        self.linger();
        self.network.set_holder(self.id, None);
        self.network.with(|stack| stack.close(self.id, clock::now()));
    }
}

impl SocketFamily for Inet {
    fn bind(&self, address: &[u8]) -> Result<()> {
        let own = self.common.kind.domain;
        let decoded = address::decode(address, own)?;
        match address::domain_of(address)? {
            AF_UNSPEC if own == AF_INET && decoded.ip().is_unspecified() => {}
            named if named != own => return Err(Errno::EAFNOSUPPORT),
            _ => {}
        }
        let has_ports = self.is_stream() || self.is_udp();
        if has_ports
            && (1..self.common.namespace.first_free_port.get()).contains(&decoded.port())
            && !super::may(CAP_NET_BIND_SERVICE)
        {
            return Err(Errno::EACCES);
        }
        self.act(|stack, id, now_ns| stack.bind(id, now_ns, decoded))
    }

    fn connect(&self, address: &[u8]) -> Result<()> {
        if address::domain_of(address)? == AF_UNSPEC {
            self.dissolutions.update(|count| count + 1);
            self.network.with(|stack| stack.disconnect(self.id, clock::now()));
            return Ok(());
        }
        let to = self.decode_destination(address)?;
        self.act(|stack, id, now_ns| stack.connect(id, now_ns, to))
    }

    fn finish_connect(&self, address: &[u8]) -> Result<()> {
        let to = self.decode_destination(address)?;
        self.act(|stack, id, now_ns| stack.finish_connect(id, now_ns, to))
    }

    fn dissolutions(&self) -> u64 {
        self.dissolutions.get()
    }

    fn local_address(&self) -> Address {
        self.encode(self.stack().summary(self.id).local)
    }

    fn ends(&self) -> Option<[u64; 2]> {
        let number = |end: SocketAddr| match end.ip().to_canonical() {
            IpAddr::V4(ip) => u64::from(end.port()) << 48 | u64::from(ip.to_bits()),
            IpAddr::V6(ip) => u64::from(end.port()) << 48 | u64::from(ip.to_bits() as u32),
        };
        let summary = self.stack().summary(self.id);
        Some([summary.local, summary.peer?].map(number))
    }

    fn peer_address(&self) -> Result<Address> {
        Ok(self.encode(self.stack().peer(self.id)?))
    }

    fn send(&self, message: &mut Outgoing, data: &mut Reader) -> Result<()> {
        surcharge::add(surcharge::INET_SEND_NS);
        if self.is_stream() { self.send_stream(message.flags, data) } else { self.send_datagram(message, data) }
    }

    fn receive(&self, flags: u32, data: &mut Writer) -> Result<Incoming> {
        if self.is_stream() { self.receive_stream(flags, data) } else { self.receive_datagram(flags, data) }
    }

    fn receive_error(&self, data: &mut Writer) -> Result<Incoming> {
        self.receive_refusal(data)
    }

    fn poll(&self) -> Events {
        Events::from_bits_retain(self.stack().ready(self.id).bits())
    }

    fn listen(&self, backlog: usize) -> Result<()> {
        self.act(|stack, id, now_ns| stack.listen(id, now_ns, backlog))
    }

    fn accept(&self) -> Result<(Rc<SocketFile>, Address)> {
        let id = self.stack().accept(self.id)?;
        let peer = self.stack().summary(id).peer;
        let peer = peer.map(|peer| self.encode(peer)).unwrap_or_default();
        let common =
            Common::within(self.common.namespace.clone(), self.common.kind, self.common.settings.borrow().clone());
        Ok((Self::adopt(common, self.network.clone(), id), peer))
    }

    fn shutdown(&self, read: bool, write: bool) -> Result<()> {
        self.act(|stack, id, now_ns| stack.shutdown(id, now_ns, read, write))
    }

    fn is_listening(&self) -> bool {
        self.stack().summary(self.id).state == State::Listen
    }

    fn take_error(&self) -> Option<Errno> {
        self.stack().take_error(self.id).map(Errno::from)
    }

    fn queued(&self) -> (usize, usize) {
        let summary = self.stack().summary(self.id);
        (summary.receive_queue, summary.send_queue)
    }

    fn unsent_bytes(&self) -> Option<usize> {
        self.is_stream().then(|| self.stack().tcp_info(self.id).unsent_bytes)
    }

    fn option(&self, name: Name) -> Option<Result<Vec<u8>>> {
        match name {
            (SOL_IP | SOL_IPV6, options::ORIGINAL_DESTINATION) => Some(self.original_destination(name.0)),
            _ => self.stack_option(name).map(Ok),
        }
    }

    fn set_option(&self, name: Name, value: &[u8]) -> Option<Result<()>> {
        self.set_stack_option(name, value).map(|known| known.then_some(())).transpose()
    }
}
