//! Connection tracking: which connection a packet belongs to, and how long that is remembered.

mod nat;
mod tcp;

pub use nat::Range;

use crate::{
    Packet, SECOND, Verdict,
    packet::{ICMP, ICMPV6, TCP, UDP},
};
use alloc::{rc::Rc, vec::Vec};
use core::{cell::RefCell, net::IpAddr};
use foldhash::fast::FixedState;
use hashbrown::HashMap;

/// The files of `/proc/sys/net/netfilter`, each after `nf_conntrack_`, with Linux's defaults. Times are in seconds.
pub const SETTINGS: [(&str, u32); 17] = [
    ("max", 262_144),
    ("icmp_timeout", 30),
    ("icmpv6_timeout", 30),
    ("udp_timeout", 30),
    ("udp_timeout_stream", 120),
    ("tcp_be_liberal", 0),
    ("tcp_loose", 1),
    ("tcp_timeout_max_retrans", 300),
    ("tcp_timeout_unacknowledged", 300),
    ("tcp_timeout_syn_sent", 120),
    ("tcp_timeout_syn_recv", 60),
    ("tcp_timeout_established", 432_000),
    ("tcp_timeout_fin_wait", 120),
    ("tcp_timeout_close_wait", 60),
    ("tcp_timeout_last_ack", 30),
    ("tcp_timeout_time_wait", 120),
    ("tcp_timeout_close", 10),
];

/// An index of [`SETTINGS`].
#[derive(Clone, Copy)]
pub(crate) enum Setting {
    Max,
    Icmp,
    Icmpv6,
    Udp,
    UdpStream,
    TcpIsLiberal,
    TcpIsLoose,
    TcpRetransmitting,
    TcpUnacknowledged,
    TcpSynSent,
    TcpSynReceived,
    TcpEstablished,
    TcpFinWait,
    TcpCloseWait,
    TcpLastAck,
    TcpTimeWait,
    TcpClose,
}

pub struct Settings(pub [u32; SETTINGS.len()]);

impl Default for Settings {
    fn default() -> Self {
        Self(SETTINGS.map(|(_, value)| value))
    }
}

impl Settings {
    fn get(&self, setting: Setting) -> u32 {
        self.0[setting as usize]
    }
}

/// The bits of a connection's status.
pub const SEEN_REPLY: u32 = 1 << 1;
pub const ASSURED: u32 = 1 << 2;
pub const CONFIRMED: u32 = 1 << 3;
pub const DYING: u32 = 1 << 9;

/// UDP counts as a stream once it has gone both ways for this long.
const STREAM_AFTER_NS: u64 = 2 * SECOND;
/// A search takes as long as the table is large, so a flood must not cause one for each packet. It frees one entry
/// in this many, and the next one must wait if it cannot.
const FREED_ONE_IN: usize = 32;
const SEARCH_EVERY_NS: u64 = SECOND / 10;
/// The type and code of an echo request and of its reply, for each version of ICMP.
const ECHOES: [(u8, [u16; 2]); 2] = [(ICMP, [8 << 8, 0]), (ICMPV6, [128 << 8, 129 << 8])];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Source,
    Destination,
}

impl Side {
    pub fn other(self) -> Self {
        if self == Self::Source { Self::Destination } else { Self::Source }
    }

    /// The bit of a connection's status which says that NAT changes this end of its original packets.
    pub fn translated(self) -> u32 {
        1 << (4 + self as u32)
    }

    /// The bit which says that this has been decided.
    pub fn settled(self) -> u32 {
        1 << (7 + self as u32)
    }
}

/// What tells the packets of one direction of a connection. Each pair is by [`Side`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tuple {
    /// For ICMP, the identifier, and the type and code.
    pub ports: [u16; 2],
    pub addresses: [IpAddr; 2],
    pub protocol: u8,
}

impl Tuple {
    fn echoes(&self) -> Option<[u16; 2]> {
        ECHOES.iter().find(|(protocol, _)| *protocol == self.protocol).map(|&(_, kinds)| kinds)
    }

    pub fn is_icmp(&self) -> bool {
        self.echoes().is_some()
    }

    /// That of the answers.
    pub fn inverse(&self) -> Self {
        let ([from, to], [first, second]) = (self.addresses, self.ports);
        let ports = self.echoes().map_or([second, first], |[request, reply]| [first, second ^ request ^ reply]);
        Self { ports, addresses: [to, from], ..*self }
    }
}

pub struct Connection {
    pub id: u32,
    /// Of the original packets and of the replies, each as they are before NAT.
    pub tuples: [Tuple; 2],
    pub status: u32,
    pub mark: u32,
    began_ns: u64,
    pub expires_ns: u64,
    pub tcp: Option<tcp::Tracker>,
}

pub type Shared = Rc<RefCell<Connection>>;

/// With Linux's numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Established,
    Related,
    New,
}

/// What is known of a packet.
#[derive(Clone, Default)]
pub enum Tracking {
    /// It is invalid, or has yet to be looked at.
    #[default]
    None,
    Untracked,
    Part(Part),
}

/// A packet's part in a connection.
#[derive(Clone)]
pub struct Part {
    pub connection: Shared,
    pub state: State,
    pub is_reply: bool,
}

impl Tracking {
    pub fn part(&self) -> Option<&Part> {
        if let Self::Part(part) = self { Some(part) } else { None }
    }

    pub fn of_answer(&self) -> Self {
        match self {
            Self::Part(part) => Self::Part(Part { state: State::Related, is_reply: !part.is_reply, ..part.clone() }),
            other => other.clone(),
        }
    }
}

/// What a packet does to its connection.
enum Effect {
    /// It is to be remembered for this many seconds from now.
    Renews(u32),
    Nothing,
    Invalid,
    Ends,
    /// It is the first packet of another with the same tuple.
    Reopens,
}

#[derive(Default)]
pub struct Connections {
    /// Each is here under both of its tuples, also for a while after it has expired.
    by_tuple: HashMap<Tuple, Shared, FixedState>,
    /// The expired ones are swept out when there are this many tuples.
    sweep_at: usize,
    /// When a full table may next be searched for room.
    next_search_ns: u64,
    last_id: u32,
    pub settings: Settings,
}

impl Connections {
    pub fn find(&mut self, now_ns: u64, tuple: &Tuple) -> Option<Shared> {
        let connection = self.by_tuple.get(tuple)?.clone();
        let is_alive = connection.borrow().expires_ns > now_ns;
        if !is_alive {
            self.remove(&connection);
        }
        is_alive.then_some(connection)
    }

    pub fn remove(&mut self, connection: &Shared) {
        let mut connection = connection.borrow_mut();
        if connection.status & (CONFIRMED | DYING) == CONFIRMED {
            connection.tuples.iter().for_each(|tuple| drop(self.by_tuple.remove(tuple)));
        }
        connection.status |= DYING;
    }

    /// Forgets those that have expired.
    pub fn sweep(&mut self, now_ns: u64) {
        self.by_tuple.retain(|_, connection| {
            let mut connection = connection.borrow_mut();
            connection.status |= if connection.expires_ns > now_ns { 0 } else { DYING };
            connection.status & DYING == 0
        });
        self.sweep_at = 2 * self.by_tuple.len() + 256;
        self.by_tuple.shrink_to(self.sweep_at);
    }

    /// How many it holds, with those that have expired since the last sweep.
    pub fn count(&self) -> usize {
        self.by_tuple.len() / 2
    }

    pub fn all(&mut self, now_ns: u64) -> impl Iterator<Item = &Shared> {
        self.sweep(now_ns);
        let mut all: Vec<_> = self.by_tuple.iter().filter(|(tuple, it)| it.borrow().tuples[0] == **tuple).collect();
        all.sort_unstable_by_key(|&(tuple, _)| tuple);
        all.into_iter().map(|(_, it)| it)
    }

    /// How many it may hold. Zero is no limit.
    pub fn limit(&self) -> u32 {
        self.settings.get(Setting::Max)
    }

    /// A full table makes room by forgetting a few of those that can be [spared](Connection::worth).
    fn make_room(&mut self, now_ns: u64) -> bool {
        let most = self.limit() as usize;
        let is_full = |this: &Self| most != 0 && this.count() >= most;
        if is_full(self) && now_ns >= self.next_search_ns {
            let mut spare: Vec<_> =
                self.all(now_ns).filter_map(|it| Some((it.borrow().worth()?, it.clone()))).collect();
            let excess = (self.count() + most.div_ceil(FREED_ONE_IN)).saturating_sub(most);
            if excess < spare.len() {
                spare.select_nth_unstable_by_key(excess, |&(worth, _)| worth);
            } else if excess > spare.len() {
                self.next_search_ns = now_ns + SEARCH_EVERY_NS;
            }
            spare.iter().take(excess).for_each(|(_, connection)| self.remove(connection));
        } else if self.by_tuple.len() >= self.sweep_at {
            self.sweep(now_ns);
        }
        !is_full(self)
    }

    /// Finds a packet's connection, or begins one that is not in the table until it is [confirmed](Self::confirm).
    pub fn track(&mut self, now_ns: u64, packet: &mut Packet) -> Verdict {
        // It has been here before, on its way to `lo`, or a rule has spared it.
        if !matches!(packet.context.tracking, Tracking::None) {
            return Verdict::Accept;
        }
        if let Some(quoted) = packet.quoted_tuple() {
            let tuple = quoted.inverse();
            if let Some(connection) = self.find(now_ns, &tuple).filter(|_| tuple.addresses[1] == packet.to()) {
                let is_reply = connection.borrow().tuples[0] != tuple;
                packet.context.tracking = Tracking::Part(Part { connection, state: State::Related, is_reply });
            }
            return Verdict::Accept;
        }
        let Some(tuple) = packet.tuple() else { return Verdict::Accept };
        let Some(connection) = self.find(now_ns, &tuple).or_else(|| self.begin(now_ns, tuple)) else {
            return Verdict::Drop;
        };
        let mut known = connection.borrow_mut();
        let is_reply = known.tuples[0] != tuple;
        let state = if is_reply || known.status & SEEN_REPLY != 0 { State::Established } else { State::New };
        let effect = known.observe(now_ns, &self.settings, is_reply, packet.payload());
        if let Effect::Renews(seconds) = effect {
            known.expires_ns = now_ns + u64::from(seconds) * SECOND;
        }
        if is_reply && !matches!(effect, Effect::Invalid) {
            known.status |= SEEN_REPLY;
        }
        drop(known);
        match effect {
            Effect::Invalid => return Verdict::Accept,
            Effect::Reopens => {
                self.remove(&connection);
                return self.track(now_ns, packet);
            }
            Effect::Ends => self.remove(&connection),
            Effect::Renews(_) | Effect::Nothing => {}
        }
        packet.context.tracking = Tracking::Part(Part { connection, state, is_reply });
        Verdict::Accept
    }

    fn begin(&mut self, now_ns: u64, tuple: Tuple) -> Option<Shared> {
        self.last_id = self.last_id.wrapping_add(1);
        let (id, tuples, tcp) =
            (self.last_id, [tuple, tuple.inverse()], (tuple.protocol == TCP).then(Default::default));
        let connection = Connection { id, tuples, status: 0, mark: 0, began_ns: now_ns, expires_ns: now_ns, tcp };
        self.make_room(now_ns).then(|| Rc::new(connection.into()))
    }

    /// Enters the connection of a first packet that has passed all the rules.
    pub fn confirm(&mut self, now_ns: u64, packet: &Packet) -> Verdict {
        let is_first = |part: &&Part| part.state == State::New && part.connection.borrow().status & CONFIRMED == 0;
        let Some(Part { connection, .. }) = packet.context.tracking.part().filter(is_first) else {
            return Verdict::Accept;
        };
        let tuples = connection.borrow().tuples;
        if tuples.iter().any(|tuple| self.find(now_ns, tuple).is_some()) {
            return Verdict::Drop;
        }
        connection.borrow_mut().status |= CONFIRMED;
        self.by_tuple.extend(tuples.map(|tuple| (tuple, connection.clone())));
        Verdict::Accept
    }
}

impl Connection {
    /// Its place among those that Linux would forget in a full table. The least likely to be missed come first.
    fn worth(&self) -> Option<(u8, u64, u32)> {
        use tcp::Phase::{Close, CloseWait, FinWait, LastAck, TimeWait};
        match self.tcp.as_ref().map(|tracker| tracker.phase) {
            Some(TimeWait | Close) => Some((0, self.expires_ns, self.id)),
            _ if self.status & ASSURED == 0 => Some((1, self.began_ns, self.id)),
            Some(FinWait | CloseWait | LastAck) => Some((2, self.expires_ns, self.id)),
            _ => None,
        }
    }

    fn observe(&mut self, now_ns: u64, settings: &Settings, is_reply: bool, payload: &[u8]) -> Effect {
        if let Some(tracker) = &mut self.tcp {
            return tracker.observe(settings, &mut self.status, is_reply, payload);
        }
        let [original, _] = self.tuples;
        let lifetime = match original.protocol {
            UDP if self.status & SEEN_REPLY != 0 && now_ns > self.began_ns + STREAM_AFTER_NS => {
                self.status |= ASSURED;
                Setting::UdpStream
            }
            UDP => Setting::Udp,
            _ if original.echoes().is_none_or(|[request, _]| request != original.ports[1]) => return Effect::Invalid,
            ICMP => Setting::Icmp,
            _ => Setting::Icmpv6,
        };
        Effect::Renews(settings.get(lifetime))
    }
}
