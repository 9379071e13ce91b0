//! Two stacks, the link between them and the clock.

#![allow(dead_code, reason = "each test binary uses its own part")]

use lockstep_netstack::{Error, Frames, IpFamily, Options, Protocol, SocketId, Stack};
use lockstep_routing::{Destination, cluster::member_v4};
use smoltcp::wire::{Ipv4Packet, TcpPacket};
use std::{collections::BTreeMap, net::SocketAddr};

pub const MS: u64 = 1_000_000;
pub const SECOND: u64 = 1000 * MS;
pub const CLIENT: usize = 0;
pub const SERVER: usize = 1;

pub fn server_address() -> SocketAddr {
    (member_v4(1), 80).into()
}

pub fn boot(side: usize, seed: u64) -> Stack {
    Stack::new(side as u16, vec!["client".into(), "server".into()], seed)
}

pub struct Pair {
    pub stacks: [Stack; 2],
    pub now_ns: u64,
    /// Gives the delay of each copy of a packet that is to arrive.
    pub link: Box<dyn FnMut() -> Vec<u64>>,
    /// The link takes a batch apart, and gives each segment a delay of its own.
    pub cuts_batches: bool,
    /// How often a stack's timer has fired.
    pub timers_fired: usize,
    /// By arrival, and then in the order sent.
    flying: BTreeMap<(u64, usize), (usize, Vec<u8>)>,
    sent: usize,
    trace: Vec<String>,
}

impl Pair {
    pub fn new(seed: u64) -> Self {
        let stacks = [boot(CLIENT, seed), boot(SERVER, !seed)];
        let (flying, trace) = Default::default();
        Self {
            stacks,
            now_ns: SECOND,
            link: Box::new(|| vec![0]),
            cuts_batches: false,
            timers_fired: 0,
            flying,
            sent: 0,
            trace,
        }
    }

    pub fn cut(&mut self) {
        self.link = Box::new(Vec::new);
    }

    pub fn heal(&mut self) {
        self.link = Box::new(|| vec![0]);
    }

    pub fn set(&mut self, side: usize, id: SocketId, change: impl FnOnce(&mut Options)) {
        let mut options = *self.stacks[side].options(id);
        change(&mut options);
        self.stacks[side].set_options(id, self.now_ns, options);
    }

    pub fn listen(&mut self, backlog: usize, change: impl FnOnce(&mut Options)) -> SocketId {
        let id = self.stacks[SERVER].open(IpFamily::V4, Protocol::Tcp);
        self.set(SERVER, id, change);
        self.stacks[SERVER].bind(id, self.now_ns, server_address()).unwrap();
        self.stacks[SERVER].listen(id, self.now_ns, backlog).unwrap();
        id
    }

    pub fn dial(&mut self, change: impl FnOnce(&mut Options)) -> SocketId {
        let id = self.stacks[CLIENT].open(IpFamily::V4, Protocol::Tcp);
        self.set(CLIENT, id, change);
        assert_eq!(self.stacks[CLIENT].connect(id, self.now_ns, server_address()), Err(Error::InProgress));
        id
    }

    /// The two ends of a new connection, with the same options. The trace is left empty.
    pub fn connect(&mut self, change: impl Fn(&mut Options)) -> [SocketId; 2] {
        let listener = self.listen(1, |options| {
            options.reuse_address = true;
            change(options);
        });
        let client = self.dial(change);
        self.run_for(0);
        let server = self.stacks[SERVER].accept(listener).unwrap();
        self.stacks[SERVER].close(listener, self.now_ns);
        self.trace.clear();
        [client, server]
    }

    pub fn send(&mut self, side: usize, id: SocketId, data: &[u8]) {
        assert_eq!(self.stacks[side].send(id, self.now_ns, data, false), Ok(data.len()));
    }

    pub fn read(&mut self, side: usize, id: SocketId, most: usize) -> Result<Vec<u8>, Error> {
        let data = self.stacks[side].peek(id)?;
        let data = data[..data.len().min(most)].to_vec();
        self.stacks[side].consume(id, self.now_ns, data.len());
        Ok(data)
    }

    /// Puts a side's packets on the link. With `flush`, it is the end of that side's turn.
    pub fn collect(&mut self, side: usize, flush: bool) {
        if flush {
            self.stacks[side].flush(self.now_ns);
        }
        while let Some((Destination::Member(to), packet)) = self.stacks[side].next_packet() {
            self.trace.push(format!("{} {} {}", (self.now_ns - SECOND) / MS, [">", "<"][side], describe(&packet)));
            let frames = Frames::of(&packet);
            let together = if self.cuts_batches && frames.are_segments() { 1 } else { frames.count() };
            for first in (0..frames.count()).step_by(together) {
                for delay_ns in (self.link)() {
                    self.sent += 1;
                    let piece = frames.cut(first, together).unwrap_or_else(|| packet.clone());
                    self.flying.insert((self.now_ns + delay_ns, self.sent), (to.into(), piece));
                }
            }
        }
    }

    /// Delivers the packets that are due, and leaves the receivers in mid-turn. Returns whether there were any.
    pub fn deliver(&mut self) -> bool {
        let later = self.flying.split_off(&(self.now_ns + 1, 0));
        let due = std::mem::replace(&mut self.flying, later);
        due.values().for_each(|(to, packet)| self.stacks[*to].receive_packet(self.now_ns, packet));
        !due.is_empty()
    }

    /// When a packet next arrives or a timer next fires.
    pub fn next_ns(&mut self) -> Option<u64> {
        self.collect(CLIENT, true);
        self.collect(SERVER, true);
        let arrival = self.flying.first_key_value().map(|(&(at_ns, _), _)| at_ns);
        self.stacks.iter().filter_map(Stack::deadline_ns).chain(arrival).min()
    }

    pub fn run_for(&mut self, ns: u64) {
        let end_ns = self.now_ns + ns;
        while let Some(next_ns) = self.next_ns().filter(|&next_ns| next_ns <= end_ns) {
            self.now_ns = self.now_ns.max(next_ns);
            if self.deliver() {
                continue;
            }
            for stack in
                self.stacks.iter_mut().filter(|stack| stack.deadline_ns().is_some_and(|at_ns| at_ns <= next_ns))
            {
                self.timers_fired += 1;
                stack.run_timers(self.now_ns);
            }
        }
        self.now_ns = end_ns;
    }

    /// Asserts what was sent since the last call: the millisecond, `>` from the client or `<`, the flags and the length.
    #[track_caller]
    pub fn expect(&mut self, lines: &[&str]) {
        assert_eq!(self.take_trace(), lines);
    }

    pub fn take_trace(&mut self) -> Vec<String> {
        std::mem::take(&mut self.trace)
    }

    #[track_caller]
    pub fn expect_silence(&mut self) {
        assert_eq!(self.next_ns(), None, "a timer is armed or a packet is on its way");
    }
}

fn describe(packet: &[u8]) -> String {
    let ip = Ipv4Packet::new_unchecked(packet);
    let Some(tcp) = TcpPacket::new_checked(ip.payload()).ok().filter(|_| u8::from(ip.next_header()) == 6) else {
        return ip.next_header().to_string();
    };
    let flags = [(tcp.syn(), 'S'), (tcp.fin(), 'F'), (tcp.rst(), 'R'), (tcp.ack(), '.')];
    let flags: String = flags.iter().filter(|(set, _)| *set).map(|(_, letter)| letter).collect();
    if tcp.payload().is_empty() { flags } else { format!("{flags} {}", tcp.payload().len()) }
}
