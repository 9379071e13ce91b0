//! The stack as a whole, and the calls that every kind of socket has.

use crate::{
    Error, IpFamily, Options, Protocol, Ready, SocketId, State, Summary, Sysctls,
    frames::Frames,
    link::Link,
    lookups::{Late, Lookups},
    names::{Changes, Host, Names},
    pool::Pool,
    socket::{Claim, Role, Socket},
    tcp::{Tables, grow_receive_buffer},
    wire::IpPacket,
};
use alloc::{
    collections::{BTreeSet, VecDeque},
    rc::Rc,
    string::String,
    vec::Vec,
};
use core::{
    cell::{Cell, RefCell},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
};
use lockstep_routing::{Destination, Fate, INITIAL, NamespaceId, Packet, Reach, Refusal, Topology, cluster};
use slab::Slab;
use smoltcp::wire::IpProtocol;

/// One namespace's network stack. Times are nanoseconds on any one clock that never goes back.
///
/// Calls never block: they give [`Error::WouldBlock`], and an [event](Self::next_event) follows.
pub struct Stack {
    pub sysctls: Sysctls,
    pub(crate) sockets: Slab<Socket>,
    pub(crate) ports: BTreeSet<(Protocol, u16, SocketId)>,
    pub(crate) claims: u64,
    pub(crate) tcp: Tables,
    pub(crate) link: Link,
    pub(crate) events: VecDeque<(SocketId, Ready)>,
    pub(crate) names: Rc<Names>,
    pub lookups: Rc<RefCell<Lookups>>,
    pub(crate) late: Late,
    pub(crate) random: fastrand::Rng,
    pub(crate) buffered_bytes: usize,
    pub(crate) tcp_pool: Pool,
    pub(crate) udp_pool: Pool,
}

impl Stack {
    /// The stack of the member at this index of `names`. Ports and sequence numbers are drawn from `seed`.
    pub fn new(index: u16, names: Vec<String>, seed: u64) -> Self {
        let topology = Topology::new(index, names.len() as u16, seed);
        let hosts = (0..).zip(names).map(|(index, name)| (cluster::member_v4(index), String::new(), [name].into()));
        Self::on(Link::new(Rc::new(topology.into()), INITIAL), Names::new(hosts.collect()), seed)
    }

    /// The same in a cluster whose members have these addresses. It reaches only the `hosts`.
    pub fn with_addresses(index: u16, members: cluster::Given, hosts: Vec<Host>, seed: u64) -> Self {
        let topology = Topology::new(index, members.len() as u16, seed);
        let topology = topology.with_addresses(members, hosts.iter().map(|(address, ..)| *address));
        Self::on(Link::new(Rc::new(topology.into()), INITIAL), Names::new(hosts), seed)
    }

    /// Gives a new member's buffers and tracked connections the limits that Linux derives from this much memory.
    pub fn with_memory(self, bytes: usize) -> Self {
        self.topology().borrow_mut().fit_to_memory(bytes);
        Self { tcp_pool: Pool::new(bytes / 32 * 3), udp_pool: Pool::new(bytes / 16 * 3), ..self }
    }

    /// The stack of a new namespace of the same member. The namespace goes when its stack does.
    pub fn new_sibling(&self, seed: u64) -> Result<Self, Refusal> {
        let namespace = self.topology().borrow_mut().add_namespace()?;
        let link = Link::new(self.topology().clone(), namespace);
        let (tcp_pool, udp_pool) = (self.tcp_pool.clone(), self.udp_pool.clone());
        let lookups = self.lookups.clone();
        Ok(Self {
            sysctls: self.sysctls.inherited(),
            lookups,
            tcp_pool,
            udp_pool,
            ..Self::on(link, self.names.clone(), seed)
        })
    }

    fn on(link: Link, names: Rc<Names>, seed: u64) -> Self {
        let (sysctls, sockets, ports, tcp, events) = Default::default();
        Self {
            sysctls,
            sockets,
            ports,
            claims: 0,
            tcp,
            link,
            events,
            names,
            lookups: Rc::default(),
            late: Late::new(),
            random: fastrand::Rng::with_seed(seed),
            buffered_bytes: 0,
            tcp_pool: Pool::default(),
            udp_pool: Pool::default(),
        }
    }

    /// Has names and routes follow what has become of the members' addresses.
    pub fn follow(&self, changes: Changes) {
        self.topology().borrow_mut().set_moves(changes.moves.clone());
        self.names.changes.replace(changes);
    }

    /// From here on it draws other ports and sequence numbers than it would have.
    pub fn reseed(&mut self, seed: u64) {
        self.random.seed(seed);
    }

    /// What all of the member's stacks share.
    pub fn topology(&self) -> &Rc<RefCell<Topology>> {
        &self.link.topology
    }

    pub fn namespace(&self) -> NamespaceId {
        self.link.namespace
    }

    /// That of the path to an address, as far as is known.
    pub fn mtu_to(&self, to: IpAddr) -> usize {
        self.link.mtu_to(to.to_canonical())
    }

    /// `tcp_mem` or `udp_mem`, in bytes.
    pub fn memory_marks(&self, protocol: Protocol) -> &Cell<[usize; 3]> {
        &if protocol == Protocol::Tcp { &self.tcp_pool } else { &self.udp_pool }.marks_bytes
    }

    /// What all the sockets' buffers hold.
    pub fn buffered_bytes(&self) -> usize {
        self.buffered_bytes
    }

    /// Takes in a packet from another member, which may be for another namespace.
    pub fn receive_packet(&mut self, now_ns: u64, packet: &[u8]) {
        // Were a batch judged whole, a window would meet one draw, and a transfer would be several times too fast.
        let is_lossy = self.topology().borrow().drops_a_share();
        match is_lossy.then(|| Frames::of(packet)).filter(|frames| frames.are_segments() && frames.count() > 1) {
            Some(frames) => {
                (0..frames.count()).flat_map(|nth| frames.cut(nth, 1)).for_each(|segment| self.admit(now_ns, &segment));
            }
            None => self.admit(now_ns, packet),
        }
    }

    fn admit(&mut self, now_ns: u64, packet: &[u8]) {
        let Some(mut packet) = Packet::new(packet) else { return };
        let fate = self.topology().borrow_mut().receive(now_ns, &mut packet);
        match fate {
            Fate::Arrives(Destination::Namespace(INITIAL)) => self.dispatch(now_ns, packet.bytes()),
            _ => _ = self.link.meet(now_ns, fate, packet),
        }
        self.loop_back(now_ns);
    }

    /// Takes in a packet that another of the member's stacks gave out for this one.
    pub fn deliver_packet(&mut self, now_ns: u64, packet: &[u8]) {
        self.dispatch(now_ns, packet);
        self.loop_back(now_ns);
    }

    /// The next packet to send, and whom it is for.
    pub fn next_packet(&mut self) -> Option<(Destination, Vec<u8>)> {
        let for_neighbour = self.topology().borrow_mut().next_for_neighbour();
        for_neighbour
            .map(|(index, packet)| (Destination::Member(index), packet))
            .or_else(|| self.link.outgoing.pop_front())
    }

    /// The next socket whose waiters should wake, and what for.
    pub fn next_event(&mut self) -> Option<(SocketId, Ready)> {
        self.events.pop_front()
    }

    /// Sends the acknowledgements that no reply has carried. Call it when the member's turn ends or it goes idle.
    pub fn flush(&mut self, now_ns: u64) {
        while let Some(id) = self.tcp.owing.pop_front() {
            self.acknowledge(id, now_ns);
            self.loop_back(now_ns);
        }
    }

    pub fn owes_acknowledgement(&self) -> bool {
        !self.tcp.owing.is_empty()
    }

    /// When [`run_timers`](Self::run_timers) must next be called.
    pub fn deadline_ns(&self) -> Option<u64> {
        self.late.first_key_value().map(|((at_ns, _), _)| *at_ns).into_iter().chain(self.tcp.deadline_ns()).min()
    }

    pub fn run_timers(&mut self, now_ns: u64) {
        self.run_tcp_timers(now_ns);
        self.hand_over_late_answers(now_ns);
        self.loop_back(now_ns);
    }

    /// Has what was sent set out, and delivers what is for this stack, before the call that sent it returns, as Linux does.
    pub(crate) fn loop_back(&mut self, now_ns: u64) {
        while let Some(packet) = self.link.next_looped(now_ns) {
            self.dispatch(now_ns, &packet);
        }
    }

    fn dispatch(&mut self, now_ns: u64, packet: &[u8]) {
        let Some(packet) = IpPacket::parse(packet) else { return };
        let back @ (Reach::Local | Reach::Remote) = self.link.reach(packet.from) else { return };
        match (packet.protocol, self.link.reach(packet.to)) {
            (IpProtocol::Tcp, Reach::Local) => self.receive_tcp(now_ns, &packet, back),
            (IpProtocol::Udp, reach @ (Reach::Local | Reach::Everyone)) => {
                self.receive_udp(now_ns, &packet, reach, back)
            }
            (IpProtocol::Icmp | IpProtocol::Icmpv6, Reach::Local) => self.receive_icmp(now_ns, &packet, back),
            _ => {}
        }
    }

    pub fn open(&mut self, family: IpFamily, protocol: Protocol) -> SocketId {
        let id = self.sockets.insert(Socket::new(family, protocol, &self.sysctls));
        if protocol == Protocol::RawIcmp {
            self.claim_port(id, 0, Claim::None);
        }
        id
    }

    /// Gives up a socket. A connection goes on closing by itself.
    pub fn close(&mut self, id: SocketId, now_ns: u64) {
        match self.sockets[id].role {
            Role::Connection(_) => self.drive(id, now_ns, |connection, context| connection.close(context)),
            _ => {
                self.stop_listening(id, now_ns);
                self.remove(id);
            }
        }
        self.loop_back(now_ns);
    }

    pub(crate) fn remove(&mut self, id: SocketId) {
        self.release_port(id);
        self.buffered_bytes -= self.sockets.remove(id).buffered_bytes();
        self.events.retain(|&(other, _)| other != id);
    }

    /// A TCP socket first gives [`Error::InProgress`], and its outcome when called again.
    pub fn connect(&mut self, id: SocketId, now_ns: u64, to: SocketAddr) -> Result<(), Error> {
        self.link.forget_old_paths(now_ns);
        let result = match self.sockets[id].role {
            Role::Datagrams(_) => self.connect_datagrams(id, now_ns, to),
            _ => self.connect_tcp(id, now_ns, to),
        };
        self.loop_back(now_ns);
        result
    }

    /// Dissolves the socket's tie to its peer, as connecting to `AF_UNSPEC` does.
    pub fn disconnect(&mut self, id: SocketId, now_ns: u64) {
        let was_listening = matches!(self.sockets[id].role, Role::Listener(_));
        match &mut self.sockets[id].role {
            Role::Datagrams(mailbox) => mailbox.peer = None,
            Role::Connection(_) => self.forget_connection(id, now_ns),
            Role::Fresh | Role::Listener(_) => self.stop_listening(id, now_ns),
        }
        let socket = &mut self.sockets[id];
        socket.local.set_ip(socket.bound_ip);
        socket.shut_early = Default::default();
        // A port that the program did not name is given up, though a TCP socket still shows it.
        // A connection gave up its own as it ended.
        match socket.protocol {
            _ if socket.claim == Claim::None || socket.chose_port => {}
            Protocol::Tcp if was_listening => self.release_port(id),
            Protocol::Udp => {
                self.release_port(id);
                self.sockets[id].local.set_port(0);
            }
            _ => {}
        }
        self.loop_back(now_ns);
    }

    pub fn shutdown(&mut self, id: SocketId, now_ns: u64, read: bool, write: bool) -> Result<(), Error> {
        let result = match &mut self.sockets[id].role {
            Role::Fresh => {
                let shut = &mut self.sockets[id].shut_early;
                (shut.read, shut.write) = (shut.read || read, shut.write || write);
                Err(Error::NotConnected)
            }
            Role::Listener(_) if read => {
                self.disconnect(id, now_ns);
                Ok(())
            }
            Role::Listener(_) => Ok(()),
            Role::Connection(_) => {
                self.drive(id, now_ns, |connection, context| connection.shutdown(context, read, write))
            }
            Role::Datagrams(mailbox) => mailbox.shutdown(read, write),
        };
        self.events.push_back((id, self.ready(id)));
        self.loop_back(now_ns);
        result
    }

    /// The source and destination of what this socket sends to `to`.
    pub(crate) fn endpoints(&self, id: SocketId, to: SocketAddr) -> Result<(IpAddr, SocketAddr), Error> {
        let socket = &self.sockets[id];
        let own = socket.local.ip();
        let unicast = !own.is_unspecified() && self.link.reach(own) != Reach::Everyone;
        let ip = match to.ip().to_canonical() {
            ip if !ip.is_unspecified() => ip,
            _ if unicast => own,
            IpAddr::V4(_) => Ipv4Addr::LOCALHOST.into(),
            IpAddr::V6(_) => Ipv6Addr::LOCALHOST.into(),
        };
        let source = if unicast { own } else { self.link.source_for(ip)? };
        if source.is_ipv4() != ip.is_ipv4()
            || (ip.is_ipv4() && socket.options.v6_only)
            || !self.link.may_send_from(source, &socket.options)
        {
            return Err(Error::NetworkUnreachable);
        }
        if source.is_loopback() && self.link.route(ip) == Ok(Reach::Remote) {
            return Err(Error::Invalid);
        }
        Ok((source, (ip, to.port()).into()))
    }

    pub fn ready(&self, id: SocketId) -> Ready {
        let socket = &self.sockets[id];
        match &socket.role {
            Role::Fresh => {
                let error = if socket.left_error.is_some() { Ready::ERROR } else { Ready::empty() };
                socket.shut_early.ready(Ready::WRITE | Ready::HANG_UP | error)
            }
            Role::Listener(listener) if listener.accepted.is_empty() => Ready::empty(),
            Role::Listener(_) => Ready::READ,
            Role::Connection(connection) => socket.shut_early.ready(connection.ready(&socket.options)),
            Role::Datagrams(mailbox) => mailbox.ready(),
        }
    }

    /// Takes the error that arrived since the last call that reported one.
    pub fn take_error(&mut self, id: SocketId) -> Option<Error> {
        match &mut self.sockets[id].role {
            Role::Connection(connection) => connection.error.take(),
            Role::Datagrams(mailbox) => mailbox.error.take(),
            Role::Fresh | Role::Listener(_) => self.sockets[id].left_error.take(),
        }
    }

    pub fn options(&self, id: SocketId) -> &Options {
        &self.sockets[id].options
    }

    /// Says whose user and group rules are to see behind its packets.
    pub fn set_owner(&mut self, id: SocketId, owner: Option<[u32; 2]>) {
        self.sockets[id].options.sender.owner = owner;
    }

    pub fn set_options(&mut self, id: SocketId, now_ns: u64, mut options: Options) {
        if self.sockets[id].protocol == Protocol::Tcp {
            let window_bytes = options.receive_low_water_bytes;
            grow_receive_buffer(&mut options, &self.sysctls, window_bytes);
        }
        let before = core::mem::replace(&mut self.sockets[id].options, options);
        if let Role::Connection(_) = self.sockets[id].role {
            self.drive(id, now_ns, |connection, context| connection.options_changed(context, &before));
            self.loop_back(now_ns);
        } else if !options.receive_errors {
            while self.take_refused(id).is_some() {}
        }
    }

    pub fn peer(&self, id: SocketId) -> Result<SocketAddr, Error> {
        let Summary { peer, state, .. } = self.summary(id);
        peer.filter(|_| !matches!(state, State::Closed | State::SynSent | State::TimeWait)).ok_or(Error::NotConnected)
    }

    pub fn summary(&self, id: SocketId) -> Summary {
        self.sockets[id].summary(id)
    }

    /// Every socket that holds a port.
    pub fn summaries(&mut self, now_ns: u64) -> impl Iterator<Item = Summary> {
        self.reap(now_ns);
        self.ports.iter().map(|&(_, _, id)| self.summary(id))
    }
}
