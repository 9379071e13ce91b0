//! What every kind of socket has.

use crate::{
    Algorithm, Sysctls,
    datagram::Mailbox,
    sysctls::buffer_bytes,
    tcp::{Connection, Listener, State},
};
use alloc::boxed::Box;
use core::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

/// Names a socket from [`Stack::open`](crate::Stack::open) until [`Stack::close`](crate::Stack::close).
pub type SocketId = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IpFamily {
    V4,
    V6,
}

impl IpFamily {
    pub fn unspecified(self) -> IpAddr {
        match self {
            Self::V4 => Ipv4Addr::UNSPECIFIED.into(),
            Self::V6 => Ipv6Addr::UNSPECIFIED.into(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Protocol {
    Tcp,
    Udp,
    /// ICMP echoes, with the port as their identifier.
    Ping,
    /// All ICMP messages.
    RawIcmp,
}

/// Why a call failed. Each value is Linux's error number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Error {
    NotPermitted = 1,
    WouldBlock = 11,
    AccessDenied = 13,
    Invalid = 22,
    BrokenPipe = 32,
    DestinationRequired = 89,
    MessageTooLong = 90,
    NoProtocol = 92,
    NotSupported = 95,
    AddressInUse = 98,
    AddressNotAvailable = 99,
    NetworkUnreachable = 101,
    Aborted = 103,
    Reset = 104,
    AlreadyConnected = 106,
    NotConnected = 107,
    TimedOut = 110,
    Refused = 111,
    HostUnreachable = 113,
    AlreadyInProgress = 114,
    InProgress = 115,
}

bitflags::bitflags! {
    /// What a socket is ready for, with the values of `poll`.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Ready: u32 {
        const READ = 0x1 | 0x40;
        const WRITE = 0x4 | 0x100;
        const ERROR = 0x8;
        const HANG_UP = 0x10;
        const READ_HANG_UP = 0x2000;
    }
}

/// What rules can learn of a packet's socket.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sender {
    pub mark: u32,
    /// Its user and group.
    pub owner: Option<[u32; 2]>,
}

/// The socket options that change what the stack does. An accepted socket inherits its listener's.
///
/// Those that [`Sysctls::complete`] fills in follow the namespace while they are zero.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub reuse_address: bool,
    pub reuse_port: bool,
    pub v6_only: bool,
    pub free_bind: bool,
    /// It may bind to an address that is not its namespace's, and send from it.
    pub transparent: bool,
    pub sender: Sender,
    /// Binding to port zero leaves the choice of a port until one is needed.
    pub defers_port: bool,
    pub broadcast: bool,
    pub multicast_loop: bool,
    /// It hears the groups that any socket has joined, and not only its own.
    pub multicast_all: bool,
    /// Unconnected datagram sockets hear of ICMP errors too, and each error is queued.
    pub receive_errors: bool,
    pub send_buffer_bytes: usize,
    pub receive_buffer_bytes: usize,
    /// The program has chosen the size, so it does not grow.
    pub fixes_send_buffer: bool,
    pub fixes_receive_buffer: bool,
    pub algorithm: Algorithm,
    pub receive_low_water_bytes: usize,
    /// Writing waits while this much has yet to be sent. Zero is no limit.
    pub unsent_low_water_bytes: usize,
    /// The largest window to offer. Zero is no limit.
    pub window_clamp_bytes: usize,
    pub no_delay: bool,
    /// A last, short segment waits for more data, for one timeout at most.
    pub corked: bool,
    /// A handshake ends only with data, until its SYN-ACK has been repeated this often.
    pub defer_accept_retries: u32,
    /// How long a closed socket waits for its peer's FIN. `None` resets the connection instead.
    pub fin_wait_ns: Option<u64>,
    /// Zero leaves the segment size to the link.
    pub max_segment_bytes: usize,
    /// `Some(0)` makes a close reset the connection. Waiting out other values is left to the caller.
    pub linger_ns: Option<u64>,
    pub keep_alive: bool,
    pub keep_idle_ns: u64,
    pub keep_interval_ns: u64,
    pub keep_count: u32,
    pub syn_retries: u32,
    /// Zero is the default, of about 15 minutes.
    pub user_timeout_ns: u64,
}

impl Options {
    fn new(protocol: Protocol, sysctls: &Sysctls) -> Self {
        let [send_buffer_bytes, receive_buffer_bytes] = match protocol {
            Protocol::Tcp => [sysctls.tcp_wmem[1], sysctls.tcp_rmem[1]],
            _ => [sysctls.wmem_default, sysctls.rmem_default],
        }
        .map(buffer_bytes);
        Self {
            reuse_address: false,
            reuse_port: false,
            v6_only: false,
            free_bind: false,
            transparent: false,
            sender: Sender::default(),
            defers_port: false,
            broadcast: false,
            multicast_loop: true,
            multicast_all: true,
            receive_errors: false,
            send_buffer_bytes,
            receive_buffer_bytes,
            fixes_send_buffer: false,
            fixes_receive_buffer: false,
            algorithm: sysctls.tcp_congestion_control,
            receive_low_water_bytes: 1,
            unsent_low_water_bytes: sysctls.tcp_notsent_lowat.try_into().map_or(0, |bytes: i32| bytes as usize),
            window_clamp_bytes: 0,
            no_delay: false,
            corked: false,
            defer_accept_retries: 0,
            fin_wait_ns: Some(0),
            max_segment_bytes: 0,
            linger_ns: None,
            keep_alive: false,
            keep_idle_ns: 0,
            keep_interval_ns: 0,
            keep_count: 0,
            syn_retries: 0,
            user_timeout_ns: 0,
        }
    }
}

/// A socket as `/proc/net` lists it.
#[derive(Clone, Copy, Debug)]
pub struct Summary {
    pub id: SocketId,
    pub family: IpFamily,
    pub protocol: Protocol,
    pub local: SocketAddr,
    pub peer: Option<SocketAddr>,
    pub state: State,
    /// Bytes written and not yet acknowledged.
    pub send_queue: usize,
    /// Bytes that can be read, or connections that can be accepted.
    pub receive_queue: usize,
}

pub(crate) enum Role {
    /// A TCP socket that neither listens nor connects.
    Fresh,
    Listener(Listener),
    Connection(Box<Connection>),
    Datagrams(Mailbox),
}

/// How a socket came by its port.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Claim {
    None,
    /// By connecting. Connections to different peers can share such a port.
    Shared,
    Bound,
}

pub(crate) struct Socket {
    pub family: IpFamily,
    pub protocol: Protocol,
    pub options: Options,
    /// The address given to `bind`. IPv4-mapped addresses are kept as IPv4, here and everywhere.
    pub bound_ip: IpAddr,
    /// The program named its port.
    pub chose_port: bool,
    pub local: SocketAddr,
    pub claim: Claim,
    /// How many ports the stack had given out, with this one's.
    pub nth_claim: u64,
    pub role: Role,
    pub shut_early: ShutEarly,
    /// What a TCP socket has yet to report of a connection that it has dissolved.
    pub left_error: Option<Error>,
}

/// What `shutdown` was asked of a TCP socket with no connection. Linux refuses, but heeds it until the socket is disconnected.
#[derive(Clone, Copy, Default)]
pub(crate) struct ShutEarly {
    pub read: bool,
    pub write: bool,
}

impl ShutEarly {
    /// Adds to what the socket is otherwise ready for.
    pub fn ready(self, mut ready: Ready) -> Ready {
        if self.read {
            ready |= Ready::READ | Ready::READ_HANG_UP;
        }
        if self.write && ready.contains(Ready::READ_HANG_UP) { ready | Ready::HANG_UP } else { ready }
    }
}

impl Socket {
    pub fn new(family: IpFamily, protocol: Protocol, sysctls: &Sysctls) -> Self {
        let role = if protocol == Protocol::Tcp { Role::Fresh } else { Role::Datagrams(Mailbox::default()) };
        let bound_ip = family.unspecified();
        let (options, local) = (Options::new(protocol, sysctls), (bound_ip, 0).into());
        Self {
            family,
            protocol,
            options,
            bound_ip,
            chose_port: false,
            local,
            claim: Claim::None,
            nth_claim: 0,
            role,
            shut_early: ShutEarly::default(),
            left_error: None,
        }
    }

    /// Whether packets to this address are for the socket.
    pub fn covers(&self, ip: IpAddr) -> bool {
        match self.local.ip() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => ip.is_ipv4(),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => ip.is_ipv6() || !self.options.v6_only,
            local => local == ip,
        }
    }

    /// Of the sockets that cover an address, the one with the highest value gets its packets.
    pub fn specificity(&self) -> (bool, bool) {
        (!self.local.ip().is_unspecified(), self.family == IpFamily::V4)
    }

    pub fn peer(&self) -> Option<SocketAddr> {
        match &self.role {
            Role::Connection(connection) => Some(connection.remote),
            Role::Datagrams(mailbox) => mailbox.peer,
            Role::Fresh | Role::Listener(_) => None,
        }
    }

    pub fn buffered_bytes(&self) -> usize {
        match &self.role {
            Role::Connection(connection) => connection.buffered_bytes(),
            Role::Datagrams(mailbox) => mailbox.queued_bytes,
            Role::Fresh | Role::Listener(_) => 0,
        }
    }

    pub fn summary(&self, id: SocketId) -> Summary {
        let (state, send_queue, receive_queue) = match &self.role {
            Role::Fresh => (State::Closed, 0, 0),
            Role::Listener(listener) => (State::Listen, 0, listener.accepted.len()),
            Role::Connection(connection) => (connection.state, connection.outgoing.len(), connection.incoming.len()),
            Role::Datagrams(mailbox) => {
                (if mailbox.peer.is_some() { State::Established } else { State::Closed }, 0, mailbox.next_len())
            }
        };
        let Self { family, protocol, local, .. } = *self;
        Summary { id, family, protocol, local, peer: self.peer(), state, send_queue, receive_queue }
    }
}
