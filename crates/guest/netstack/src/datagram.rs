//! Sockets that keep message boundaries: UDP, and ICMP for `ping`.

use crate::{
    Error, MTU, Protocol, Ready, SocketId, Stack, icmp,
    lookups::DNS_PORT,
    pool::{LEAST_BYTES, Share},
    socket::Role,
    wire::{self, IpPacket, Marks},
};
use alloc::{collections::VecDeque, vec::Vec};
use core::net::{IpAddr, SocketAddr};
use lockstep_routing::{Audience, Reach, sizes};
use smoltcp::wire::{IPV4_HEADER_LEN, IPV6_HEADER_LEN, UDP_HEADER_LEN};

/// What a queued datagram costs of the receive buffer beyond its data. About as many fit as on Linux.
const OVERHEAD_BYTES: usize = 768;
/// No path is narrower.
const FITS_ANY_PATH_BYTES: usize = 68;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Datagram {
    pub from: SocketAddr,
    pub to: IpAddr,
    pub marks: Marks,
    pub arrived_ns: u64,
    pub data: Vec<u8>,
}

impl Datagram {
    pub(crate) fn new(now_ns: u64, from: SocketAddr, packet: &IpPacket, data: &[u8]) -> Self {
        Self { from, to: packet.to, marks: Marks::of(packet), arrived_ns: now_ns, data: data.to_vec() }
    }

    fn cost_bytes(&self) -> usize {
        self.data.len() + OVERHEAD_BYTES
    }
}

/// An entry of a socket's error queue.
pub struct Refused {
    /// The start of the datagram, with its destination in `from`.
    pub datagram: Datagram,
    pub error: Error,
    /// Who sent the ICMP message, and its type and code.
    pub reporter: IpAddr,
    pub cause: [u8; 2],
    /// That of the link for which it was too large.
    pub mtu: Option<u16>,
}

/// How to send a datagram.
#[derive(Clone, Copy, Debug, Default)]
pub struct Envelope {
    /// The connected peer, if none is given.
    pub to: Option<SocketAddr>,
    /// One of the member's addresses, in place of the socket's.
    pub source: Option<IpAddr>,
    pub marks: Marks,
    /// It may not be cut into fragments.
    pub must_fit: bool,
    /// Routers may cut it into fragments over IPv4, even if it fits the path as that is known.
    pub may_be_cut: bool,
}

#[derive(Default)]
pub(crate) struct Mailbox {
    pub peer: Option<SocketAddr>,
    share: Option<Share>,
    pub error: Option<Error>,
    /// A bit for each type of ICMP message that the socket does not want.
    pub icmp_filter: [u8; 32],
    queue: VecDeque<Datagram>,
    refused: VecDeque<Refused>,
    /// What both queues cost.
    pub queued_bytes: usize,
    /// Each with one sender that it hears, or with none for any sender.
    groups: Vec<(IpAddr, Option<IpAddr>)>,
    read_shut: bool,
    write_shut: bool,
}

impl Mailbox {
    pub fn next_len(&self) -> usize {
        self.queue.front().map_or(0, |datagram| datagram.data.len())
    }

    pub fn ready(&self) -> Ready {
        let mut ready = Ready::WRITE;
        ready.set(Ready::READ, self.read_shut || !self.queue.is_empty());
        ready.set(Ready::READ_HANG_UP, self.read_shut);
        ready.set(Ready::HANG_UP, self.read_shut && self.write_shut);
        ready.set(Ready::ERROR, self.error.is_some() || !self.refused.is_empty());
        ready
    }

    /// As on Linux, it takes effect even where it reports that there is no peer.
    pub fn shutdown(&mut self, read: bool, write: bool) -> Result<(), Error> {
        self.read_shut |= read;
        self.write_shut |= write;
        self.peer.map(drop).ok_or(Error::NotConnected)
    }
}

impl Stack {
    pub(crate) fn mailbox(&mut self, id: SocketId) -> Result<&mut Mailbox, Error> {
        match &mut self.sockets[id].role {
            Role::Datagrams(mailbox) => Ok(mailbox),
            _ => Err(Error::NotSupported),
        }
    }

    /// Checks a destination, and gives the socket a port if it needs one.
    fn address_datagram(&mut self, id: SocketId, now_ns: u64, to: SocketAddr) -> Result<(IpAddr, SocketAddr), Error> {
        if self.sockets[id].protocol != Protocol::RawIcmp {
            self.ensure_bound(id, now_ns)?;
        }
        let (source, to) = self.endpoints(id, to)?;
        if self.link.own().is_broadcast(to.ip()) && !self.sockets[id].options.broadcast {
            return Err(Error::AccessDenied);
        }
        Ok((source, to))
    }

    pub(crate) fn connect_datagrams(&mut self, id: SocketId, now_ns: u64, to: SocketAddr) -> Result<(), Error> {
        let socket = &mut self.sockets[id];
        // Over IPv4, the source that an earlier `connect` chose stays.
        if !(socket.local.is_ipv4() && to.ip().to_canonical().is_ipv4()) {
            socket.local.set_ip(socket.bound_ip);
        }
        let (source, to) = self.address_datagram(id, now_ns, to)?;
        self.sockets[id].local.set_ip(source);
        self.mailbox(id)?.peer = Some(to);
        Ok(())
    }

    /// Sends one datagram. It never blocks.
    pub fn send_datagram(&mut self, id: SocketId, now_ns: u64, envelope: Envelope, data: &[u8]) -> Result<(), Error> {
        let (protocol, Envelope { to, marks, .. }) = (self.sockets[id].protocol, envelope);
        if protocol == Protocol::Udp && to.is_some_and(|to| to.port() == 0) {
            return Err(Error::Invalid);
        }
        let to = to.or(self.mailbox(id)?.peer).ok_or(Error::DestinationRequired)?;
        let (source, to) = self.address_datagram(id, now_ns, to)?;
        let reach = self.link.route(to.ip())?;
        let source = envelope.source.filter(|ip| ip.is_ipv4() == to.is_ipv4()).unwrap_or(source);
        let is_foreign = envelope.source == Some(source) && self.link.reach(source) != Reach::Local;
        if is_foreign && !self.sockets[id].options.transparent {
            return Err(if source.is_ipv4() { Error::NetworkUnreachable } else { Error::Invalid });
        }
        if source.is_loopback() && reach == Reach::Remote {
            return Err(Error::Invalid);
        }
        let uncounted = if to.is_ipv6() && reach == Reach::Local { IPV6_HEADER_LEN } else { 0 };
        let ip_header = if to.is_ipv4() { IPV4_HEADER_LEN } else { IPV6_HEADER_LEN };
        self.link.forget_old_paths(now_ns);
        let most_bytes = if envelope.must_fit { self.link.mtu_to(to.ip()) } else { MTU + uncounted };
        // An ICMP message comes with its own header.
        if ip_header + usize::from(protocol == Protocol::Udp) * UDP_HEADER_LEN + data.len() > most_bytes {
            return Err(Error::MessageTooLong);
        }
        let mailbox = self.mailbox(id)?;
        if let Some(error) = mailbox.error.take().or(mailbox.write_shut.then_some(Error::BrokenPipe)) {
            return Err(error);
        }
        let socket = &self.sockets[id];
        let port = socket.local.port();
        let mut packet = match protocol {
            Protocol::Udp => wire::udp((source, port).into(), to, data),
            _ => icmp::from_program(source, to.ip(), (protocol == Protocol::Ping).then_some(port), data)?,
        };
        marks.apply(to.ip(), &mut packet);
        if reach != Reach::Local && packet.len() > FITS_ANY_PATH_BYTES {
            let mtu = self.link.mtu_to(to.ip());
            if packet.len() > mtu || envelope.may_be_cut && to.is_ipv4() {
                sizes::mark_as_fragments(&mut packet, mtu);
            }
        }
        let audience = Audience {
            sender: socket.options.multicast_loop || !to.ip().is_multicast(),
            others: !(source.is_loopback() || marks.hop_limit == 0),
        };
        let outcome = match reach {
            Reach::Everyone => self.link.send_to_everyone(now_ns, audience, socket.options.sender, packet),
            _ => self.link.send_now(now_ns, reach, socket.options.sender, packet),
        };
        self.loop_back(now_ns);
        outcome
    }

    /// The next datagram, which stays queued if `peek` is set. `None` means that reading was shut down.
    pub fn receive_datagram(&mut self, id: SocketId, peek: bool) -> Result<Option<Datagram>, Error> {
        let mailbox = self.mailbox(id)?;
        if let Some(error) = mailbox.error.take() {
            return Err(error);
        }
        if mailbox.queue.is_empty() {
            return if mailbox.read_shut { Ok(None) } else { Err(Error::WouldBlock) };
        }
        if peek {
            return Ok(mailbox.queue.front().cloned());
        }
        Ok(mailbox.queue.pop_front().inspect(|datagram| self.give_room(id, datagram)))
    }

    /// The next entry of the error queue.
    pub fn take_refused(&mut self, id: SocketId) -> Option<Refused> {
        let mailbox = self.mailbox(id).ok()?;
        let refused = mailbox.refused.pop_front()?;
        mailbox.error = mailbox.refused.front().map(|next| next.error);
        self.give_room(id, &refused.datagram);
        Some(refused)
    }

    fn give_room(&mut self, id: SocketId, datagram: &Datagram) {
        if let Ok(mailbox) = self.mailbox(id) {
            mailbox.queued_bytes -= datagram.cost_bytes();
            mailbox.share.iter_mut().for_each(|share| share.set(mailbox.queued_bytes));
        }
        self.buffered_bytes -= datagram.cost_bytes();
    }

    /// Gives nothing if the socket's buffer is full, or the pool is.
    fn take_room(&mut self, id: SocketId, datagram: &Datagram) -> Option<&mut Mailbox> {
        let (pool, own_bytes) = (self.udp_pool.clone(), self.sockets[id].options.receive_buffer_bytes);
        let capacity = if pool.free_bytes() == 0 { own_bytes.min(LEAST_BYTES) } else { own_bytes };
        let mailbox = self.mailbox(id).ok().filter(|mailbox| mailbox.queued_bytes < capacity)?;
        mailbox.queued_bytes += datagram.cost_bytes();
        mailbox.share.get_or_insert_with(|| pool.share()).set(mailbox.queued_bytes);
        self.buffered_bytes += datagram.cost_bytes();
        self.mailbox(id).ok()
    }

    /// Tells a socket that its datagram went nowhere, if it listens for that. A connected one hears of a refusal.
    pub(crate) fn post_refusal(&mut self, id: SocketId, refused: Refused) {
        let (socket, error) = (&self.sockets[id], refused.error);
        if socket.options.receive_errors {
            if let Some(mailbox) = self.take_room(id, &refused.datagram) {
                mailbox.refused.push_back(refused);
            }
        } else if socket.peer().is_none() || !icmp::is_lasting(refused.reporter, refused.cause) {
            return;
        }
        self.mailbox(id).into_iter().for_each(|mailbox| mailbox.error = Some(error));
        self.events.push_back((id, Ready::ERROR));
    }

    /// Joins or leaves a multicast group, for one sender or for all.
    pub fn set_membership(
        &mut self,
        id: SocketId,
        group: IpAddr,
        sender: Option<IpAddr>,
        member: bool,
    ) -> Result<(), Error> {
        let groups = &mut self.mailbox(id)?.groups;
        let is_meant = |&(other, from): &(IpAddr, _)| other == group && (sender.is_none() || from == sender);
        match (groups.iter().any(is_meant), member) {
            _ if !group.is_multicast() => return Err(Error::Invalid),
            (true, true) if sender.is_none() => return Err(Error::AddressInUse),
            (true, true) | (false, false) => return Err(Error::AddressNotAvailable),
            (false, true) => {
                groups.retain(|&other| other != (group, None));
                groups.push((group, sender));
            }
            (true, false) => groups.retain(|other| !is_meant(other)),
        }
        Ok(())
    }

    /// The multicast groups that sockets have joined.
    pub fn groups(&self) -> impl Iterator<Item = IpAddr> {
        self.sockets.iter().flat_map(|(_, socket)| match &socket.role {
            Role::Datagrams(mailbox) => mailbox.groups.iter().map(|&(group, _)| group).collect(),
            _ => Vec::new(),
        })
    }

    /// Queues a datagram, or drops it if the socket's buffer is full.
    pub(crate) fn post(&mut self, id: SocketId, datagram: Datagram) {
        if let Some(mailbox) = self.take_room(id, &datagram) {
            mailbox.queue.push_back(datagram);
            self.events.push_back((id, Ready::READ));
        }
    }

    /// The UDP sockets on a port that would take a datagram from this sender.
    pub(crate) fn udp_receivers(&self, from: SocketAddr, port: u16) -> impl Iterator<Item = SocketId> {
        self.users(Protocol::Udp, port).filter(move |&id| self.sockets[id].peer().is_none_or(|peer| peer == from))
    }

    pub(crate) fn receive_udp(&mut self, now_ns: u64, packet: &IpPacket, reach: Reach, back: Reach) {
        let Some((from, to, data)) = packet.udp() else { return };
        let receivers = self.udp_receivers(from, to.port());
        if reach == Reach::Local {
            match self.best_match(receivers, from, to.ip()) {
                Some(id) if from.port() == DNS_PORT => self.take_answer(id, Datagram::new(now_ns, from, packet, data)),
                Some(id) => self.post(id, Datagram::new(now_ns, from, packet, data)),
                None if crate::lookups::is_built_in(to) => {
                    let reply = self.answer_query(data).map(|reply| wire::udp(to, from, &reply));
                    reply.into_iter().for_each(|reply| self.link.send(back, reply));
                }
                None => self.link.refuse(now_ns, back, packet),
            }
            return;
        }
        let receivers: Vec<_> = receivers.filter(|&id| self.sockets[id].covers(to.ip())).collect();
        for id in receivers {
            let hears_all = self.sockets[id].options.multicast_all;
            let own = self.mailbox(id).into_iter().flat_map(|mailbox| &mailbox.groups).filter(|it| it.0 == to.ip());
            let admits = own.map(|(_, sender)| sender.is_none_or(|sender| sender == from.ip())).max();
            if !to.ip().is_multicast()
                || admits.unwrap_or_else(|| hears_all && self.groups().any(|group| group == to.ip()))
            {
                self.post(id, Datagram::new(now_ns, from, packet, data));
            }
        }
    }
}
