//! Which member holds an address on `eth0` that is no member's own, such as one that moves at a failover.
//!
//! This does ARP's job, with packets that meet the same faults as any other. A member that takes an address tells all
//! the others, and one that does not know asks them all. There is no timer: it is the next packet that asks again.
//!
//! Two members may hold an address. A member stays with the one that it knows, for as long as that answers or talks TCP.

use crate::{ETHERNET, Fate, INITIAL, Topology, Unreachable, cluster};
use alloc::{
    collections::{BTreeMap, VecDeque},
    vec,
    vec::Vec,
};
use core::net::IpAddr;
use lockstep_netfilter::Packet;
use smoltcp::{
    phy::ChecksumCapabilities,
    wire::{IpProtocol, Ipv4Packet, Ipv4Repr, TcpPacket},
};

/// One of the two numbers that are set aside for experiments. The payload is a kind, and then the address.
const PROTOCOL: u8 = 253;
const QUESTION: u8 = 1;
const CLAIM: u8 = 2;
const ANSWER: u8 = 3;

/// Linux's times: between questions, for an answer to come, for one to stay good, and for one to be used after that.
const SECOND: u64 = 1_000_000_000;
const ASK_EVERY_NS: u64 = SECOND;
const PATIENCE_NS: u64 = 3 * SECOND;
const FRESH_NS: u64 = 30 * SECOND;
const DOUBT_NS: u64 = 8 * SECOND;

const MAX_NEIGHBOURS: usize = 1024;
const MAX_WAITING_BYTES: usize = 212_992;

#[derive(Default)]
pub struct Neighbours {
    known: BTreeMap<IpAddr, Neighbour>,
    /// The addresses that this member has told the others of.
    claimed: Vec<IpAddr>,
    /// Packets for other members, by their indexes.
    outgoing: VecDeque<(u16, Vec<u8>)>,
}

#[derive(Default)]
struct Neighbour {
    /// A member's index, and when it said so.
    holder: Option<(u16, u64)>,
    /// Another that has answered first. It takes over if the holder stays silent.
    rival: Option<(u16, u64)>,
    /// The first and the latest time of a run of questions that have had no answer.
    asked_ns: Option<[u64; 2]>,
    /// Packets that wait for the answer, each with its time.
    waiting: Vec<(u64, Vec<u8>)>,
}

impl Neighbour {
    fn held_by(holder: (u16, u64)) -> Self {
        Self { holder: Some(holder), ..Self::default() }
    }
}

impl Neighbours {
    pub fn knows(&self, address: IpAddr) -> bool {
        self.known.get(&address).is_some_and(|it| it.holder.is_some())
    }

    fn entry(&mut self, address: IpAddr) -> &mut Neighbour {
        if self.known.len() >= MAX_NEIGHBOURS && !self.known.contains_key(&address) {
            self.known.retain(|_, neighbour| neighbour.holder.is_some());
            self.known.pop_first();
        }
        self.known.entry(address).or_default()
    }
}

impl Topology {
    pub(crate) fn other_members(&self) -> impl Iterator<Item = u16> + use<> {
        let own = self.member;
        (0..self.members).filter(move |&index| index != own)
    }

    /// The member whose own address this is.
    pub(crate) fn member_with(&self, mut address: IpAddr) -> Option<u16> {
        if let IpAddr::V4(v4) = address
            && !self.moves.is_empty()
        {
            let first = self.moves.iter().find(|(_, present)| **present == v4).map(|(first, _)| *first);
            address = first.or((!self.moves.contains_key(&v4)).then_some(v4))?.into();
        }
        if address.is_ipv4() && !self.given.is_empty() {
            return self.given.iter().position(|all| all.iter().any(|(own, _)| *own == address)).map(|it| it as u16);
        }
        cluster::member_at(address).filter(|&index| index < self.members)
    }

    /// The next packet that this has for another member, with that member's index.
    #[inline]
    pub fn next_for_neighbour(&mut self) -> Option<(u16, Vec<u8>)> {
        self.neighbours.outgoing.pop_front()
    }

    fn tell(&mut self, member: u16, kind: u8, address: IpAddr) {
        let payload = match address {
            IpAddr::V4(address) => [&[kind], &address.octets()[..]].concat(),
            IpAddr::V6(address) => [&[kind], &address.octets()[..]].concat(),
        };
        let [src_addr, dst_addr] = [self.member, member].map(|index| {
            let given = self.given.get(usize::from(index)).and_then(|all| all.first());
            self.present(given.map_or(cluster::member_v4(index), |it| it.0))
        });
        let next_header = IpProtocol::from(PROTOCOL);
        let header = Ipv4Repr { src_addr, dst_addr, next_header, payload_len: payload.len(), hop_limit: 1 };
        let mut packet = vec![0; header.buffer_len()];
        header.emit(&mut Ipv4Packet::new_unchecked(&mut packet), &ChecksumCapabilities::ignored());
        self.neighbours.outgoing.push_back((member, [packet, payload].concat()));
    }

    /// Tells the other members of the addresses that `eth0` has gained.
    pub(crate) fn claim_addresses(&mut self) {
        let is_up = self.link((INITIAL, ETHERNET)).is_up;
        let held = self[INITIAL].addresses().iter().filter(|it| it.link == ETHERNET && is_up && !it.is_fixed);
        let held: Vec<_> = held.map(|address| address.net.addr()).collect();
        let told = core::mem::replace(&mut self.neighbours.claimed, held.clone());
        for address in held.into_iter().filter(|address| !told.contains(address)) {
            self.other_members().for_each(|member| self.tell(member, CLAIM, address));
        }
    }

    /// The member to send a packet to, for a neighbour on `eth0`. The packet may have to wait.
    #[inline]
    pub(crate) fn holder_of(&mut self, now_ns: u64, address: IpAddr, packet: &Packet) -> Result<u16, Fate> {
        match self.member_with(address) {
            Some(index) if index != self.member => Ok(index),
            Some(_) => Err(Fate::Bounces(INITIAL, Unreachable::Neighbour)),
            None if self.leads_nowhere(address) => Err(Fate::Bounces(INITIAL, Unreachable::Network)),
            None => self.look_up(now_ns, address, packet),
        }
    }

    fn look_up(&mut self, now_ns: u64, address: IpAddr, packet: &Packet) -> Result<u16, Fate> {
        let neighbour = self.neighbours.entry(address);
        let is_silent = neighbour.asked_ns.is_some_and(|[first_ns, _]| now_ns >= first_ns + ASK_EVERY_NS);
        if let Some(rival) = neighbour.rival.filter(|_| is_silent) {
            *neighbour = Neighbour::held_by(rival);
        }
        if let Some((holder, _)) = neighbour.holder.filter(|&(_, said_ns)| now_ns < said_ns + FRESH_NS) {
            return Ok(holder);
        }
        let run = neighbour.asked_ns.filter(|&[_, latest_ns]| now_ns <= latest_ns + DOUBT_NS);
        let (first_ns, asks) = run.map_or((now_ns, true), |[first, latest]| (first, now_ns >= latest + ASK_EVERY_NS));
        neighbour.asked_ns = if asks { Some([first_ns, now_ns]) } else { run };
        neighbour.holder.take_if(|_| now_ns >= first_ns + DOUBT_NS);
        neighbour.waiting.retain(|&(sent_ns, _)| now_ns < sent_ns + PATIENCE_NS);
        let fate = match neighbour.holder {
            Some((holder, _)) => Ok(holder),
            None => {
                if neighbour.waiting.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() < MAX_WAITING_BYTES {
                    neighbour.waiting.push((now_ns, packet.bytes().into()));
                }
                let is_hopeless = now_ns >= first_ns + PATIENCE_NS;
                Err(if is_hopeless { Fate::Bounces(INITIAL, Unreachable::Neighbour) } else { Fate::Lost })
            }
        };
        if asks {
            self.other_members().for_each(|member| self.tell(member, QUESTION, address));
        }
        fate
    }

    /// Returns whether a packet from another member was one of these.
    #[inline]
    pub(crate) fn hear_neighbour(&mut self, now_ns: u64, packet: &Packet) -> bool {
        let is_ours = packet.protocol() == PROTOCOL;
        if is_ours {
            self.hear(now_ns, packet);
        } else if !self.neighbours.known.is_empty() {
            self.confirm(now_ns, packet);
        }
        is_ours
    }

    /// A segment of an open connection shows that the holder is still there.
    fn confirm(&mut self, now_ns: u64, packet: &Packet) -> Option<()> {
        let neighbour = self.neighbours.known.get_mut(&packet.from())?;
        let ((holder, _), segment) = (neighbour.holder?, TcpPacket::new_checked(packet.payload()).ok()?);
        let is_open = IpProtocol::from(packet.protocol()) == IpProtocol::Tcp && !segment.syn() && !segment.rst();
        is_open.then(|| *neighbour = Neighbour::held_by((holder, now_ns)))
    }

    fn hear(&mut self, now_ns: u64, packet: &Packet) -> Option<()> {
        let (sender, (&kind, octets)) = (self.member_with(packet.from())?, packet.payload().split_first()?);
        let address =
            <[u8; 4]>::try_from(octets).map(IpAddr::from).or(<[u8; 16]>::try_from(octets).map(IpAddr::from)).ok()?;
        match kind {
            QUESTION if self[INITIAL].answers_for(ETHERNET, address) => self.tell(sender, ANSWER, address),
            ANSWER
                if let Some(neighbour) = self.neighbours.known.get_mut(&address)
                    && neighbour.holder.is_some_and(|(holder, _)| holder != sender) =>
            {
                neighbour.rival = neighbour.asked_ns.and(Some((sender, now_ns)));
            }
            CLAIM | ANSWER => {
                let known = Neighbour::held_by((sender, now_ns));
                let waiting = core::mem::replace(self.neighbours.entry(address), known).waiting.into_iter();
                let in_time = waiting.filter(|&(sent_ns, _)| now_ns < sent_ns + PATIENCE_NS);
                self.neighbours.outgoing.extend(in_time.map(|(_, bytes)| (sender, bytes)));
            }
            _ => {}
        }
        Some(())
    }
}
