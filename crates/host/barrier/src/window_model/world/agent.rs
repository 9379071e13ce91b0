//! What an agent does between windows, in the order of a shard's loop.

use super::{
    Act, BASE_NS, MEMBERS, Window, World,
    member::{Packet, Phase, Place},
};
use crate::{Event, Local, protocol::Protocol, window};
use lockstep_device::{Hearing, NEVER, Rest, Seated, Tally, Terms, TurnKind, WarpRecord};
use std::mem;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Host {
    protocol: Protocol,
    pub window: Window,
    /// Those of the window, while one is open.
    terms: Option<Terms>,
    /// The warps that members have made in it, and whether any has come to an event.
    pub loaned: Vec<crate::Warp>,
    pub has_moved: bool,
    /// What they have sent to other hosts.
    pub sent: Vec<crate::Packet>,
    /// The latest arrival of the packets that its members have been given.
    flight_until_ns: u64,
    /// Something has happened since it last decided.
    stirred: bool,
}

impl Host {
    pub fn new(protocol: Protocol) -> Self {
        let (window, loaned, sent) = (Window::default(), Vec::new(), Vec::new());
        Self { protocol, window, terms: None, loaned, has_moved: false, sent, flight_until_ns: 0, stirred: true }
    }

    /// How many warps it knows of.
    pub fn seq(&self) -> u64 {
        self.protocol.at.seq + self.loaned.len() as u64
    }
}

impl World {
    pub(super) fn acts_of_host(&self, at: usize, acts: &mut Vec<Act>) {
        let host = &self.hosts[at];
        if host.terms.is_some() {
            return acts.extend((self.left.ticks > 0).then_some(Act::Tick(at)));
        }
        let senders = (0..self.hosts.len()).filter(|from| !self.streams[*from][at].is_empty());
        acts.extend(senders.map(|from| Act::Deliver { from, to: at }));
        acts.extend(if host.stirred { Some(Act::Decide(at)) } else { host.protocol.terms().map(|_| Act::Open(at)) });
    }

    pub(super) fn deliver(&mut self, from: usize, to: usize) {
        let letter = self.streams[from][to].pop_front().expect("only what waits is delivered");
        let obeyed = self.hosts[to].protocol.receive(from, letter);
        self.require(obeyed.is_ok(), obeyed.err().map_or("", |violation| violation.0));
        // The last ballot of a round decides its warp, so that is when it is judged.
        while let Some(event) = self.hosts[to].protocol.events.pop_front_if(|event| matches!(event, Event::Warp(_))) {
            self.take_event(to, event);
        }
        self.judge_gap(self.hosts[to].protocol.at.now_ns);
        self.hosts[to].stirred = true;
    }

    /// When the first packet that waits on a link here begins its flight.
    fn own_deadline_ns(&self, at: usize) -> u64 {
        let packets = self.members_of(at).flat_map(|member| &self.members[member].packets);
        packets
            .filter(|it| matches!(it.place, Place::Link | Place::Early))
            .map(|it| it.arrival_ns - BASE_NS)
            .fold(NEVER, u64::min)
    }

    /// Gives the members the packets that were sent before this time.
    fn release_packets(&mut self, at: usize, before_ns: u64) {
        for member in self.members_of(at) {
            let flying = self.members[member].packets.iter_mut().filter(|it| it.arrival_ns - BASE_NS < before_ns);
            for packet in flying.filter(|it| it.place != Place::Outbox) {
                packet.place = Place::Kernel;
                self.hosts[at].flight_until_ns = self.hosts[at].flight_until_ns.max(packet.arrival_ns);
            }
        }
    }

    pub(super) fn decide(&mut self, at: usize) {
        let flight_until_ns = self.hosts[at].flight_until_ns;
        let mut local = Local { due_ns: self.own_deadline_ns(at), flight_until_ns, ..Local::default() };
        for member in self.members_of(at) {
            let Rest { due_ns, busy_until_ns, hearing } = self.members[member].rest(Place::Early);
            (local.due_ns, local.busy_until_ns) = (local.due_ns.min(due_ns), local.busy_until_ns.max(busy_until_ns));
            if hearing == Hearing::All {
                local.awaiting.insert(member as u16);
            }
        }
        let host = &mut self.hosts[at];
        host.window.note_flight(flight_until_ns);
        host.protocol.step(local);
        (host.stirred, host.protocol.passed) = (false, Default::default());
        while let Some(event) = self.hosts[at].protocol.events.pop_front() {
            self.hosts[at].stirred |= !matches!(event, Event::Warp(_));
            self.take_event(at, event);
        }
        self.judge_gap(self.hosts[at].protocol.at.now_ns);
        while let Some((to, letter)) = self.hosts[at].protocol.outgoing.pop_front() {
            self.streams[at][to].push_back(letter);
        }
    }

    fn take_event(&mut self, at: usize, event: Event) {
        match event {
            Event::Warp(warp) => match self.warps.get(warp.seq as usize - 1) {
                Some(known) => self.require(*known == warp, "two logs differ"),
                None => self.judge_warp(warp, None),
            },
            Event::Packet(crate::Packet { to, arrival_ns, is_quiet, .. }) => {
                let sent = Packet { arrival_ns, is_quiet, place: Place::Outbox };
                let packet = self.members[usize::from(to)].packets.iter_mut().find(|it| **it == sent);
                packet.expect("it was sent").place = Place::Link;
                self.release_packets(at, self.hosts[at].protocol.at.now_ns);
            }
            Event::Stopped(stop) => {
                let is_exact = |member: &super::Member| {
                    member.front_ns <= stop.at_ns && member.rest(Place::Outbox).due_ns >= stop.at_ns
                };
                self.require(self.members.iter().all(is_exact), "a stop came early or late");
                self.judge_gap(stop.at_ns);
                for member in self.members_of(at) {
                    let packets = &mut self.members[member].packets;
                    packets.iter_mut().filter(|it| it.place == Place::Early).for_each(|it| it.place = Place::Link);
                    packets.retain(|it| it.place != Place::Link || !self.left.stop_cuts);
                }
            }
        }
    }

    pub(super) fn open(&mut self, at: usize) {
        let mut terms = self.hosts[at].protocol.terms().expect("only a host with terms opens a window");
        let due = self.members_of(at).map(|member| (self.members[member].rest(Place::Early).due_ns, member));
        let ((first_ns, first), own_ns) = (due.min().expect("it has members"), self.own_deadline_ns(at));
        if own_ns <= first_ns {
            self.release_packets(at, own_ns + 1);
            return self.end_window(at, terms, terms.now_ns.max(own_ns + 1), Tally::default());
        }
        let (mut own_ns, mut flights_ns) = (NEVER, Vec::new());
        for member in self.members_of(at) {
            for packet in
                self.members[member].packets.iter_mut().filter(|it| matches!(it.place, Place::Link | Place::Early))
            {
                if packet.arrival_ns <= terms.now_ns + self.left.posted_ns {
                    packet.place = Place::Early;
                    flights_ns.push(packet.arrival_ns - BASE_NS..packet.arrival_ns);
                } else {
                    own_ns = own_ns.min(packet.arrival_ns - BASE_NS);
                }
            }
        }
        (terms.limit_ns, terms.loan_until_ns) = (terms.limit_ns.min(own_ns), terms.loan_until_ns.min(own_ns));
        let seat = |member: usize| match self.left.homes[member] == at {
            true => {
                let (lane, zone) = (self.left.lanes[member], self.left.zones[member]);
                Seated { rest: self.members[member].rest(Place::Early), lane, zone }
            }
            false => {
                let rest = Rest { due_ns: NEVER, busy_until_ns: 0, hearing: Hearing::Nothing };
                Seated { rest, lane: self.left.lanes[first], zone: 0 }
            }
        };
        let (window, far_ns) = (&self.hosts[at].window, self.left.far_lookahead_ns);
        window.set_lookaheads(&[[far_ns, far_ns], [far_ns, 0]]);
        window.open(TurnKind::Running, terms, first, 0..MEMBERS, seat);
        assert!(flights_ns.into_iter().all(|flight_ns| window.note_later_flight(flight_ns)));
        (self.hosts[at].terms, self.members[first].phase) = (Some(terms), Phase::Woken);
    }

    /// The turn has come back from the members.
    pub(super) fn close(&mut self, at: usize) {
        let (terms, tally) = (self.hosts[at].terms.take().expect("it is open"), self.hosts[at].window.tally());
        let has_moved = mem::take(&mut self.hosts[at].has_moved);
        self.require(has_moved, "a window did nothing");
        let are_within = self.members_of(at).all(|member| self.members[member].front_ns <= tally.now_ns);
        self.require(are_within, "a member is past the cluster");
        self.end_window(at, terms, tally.now_ns, tally);
        self.release_packets(at, tally.now_ns);
        for member in self.members_of(at) {
            let uncollected = self.members[member].packets.iter_mut().filter(|it| it.place == Place::Post);
            uncollected.for_each(|it| it.place = Place::Link);
        }
        // Only the flight outlasts a window, and the rest would tell equal states apart.
        let host = &mut self.hosts[at];
        let flight_until_ns = mem::take(&mut host.window).flight_until_ns();
        host.window.note_flight(flight_until_ns);
        for packet in mem::take(&mut host.sent) {
            host.protocol.send_packet(self.left.homes[usize::from(packet.to)], packet);
        }
    }

    fn end_window(&mut self, at: usize, terms: Terms, now_ns: u64, tally: Tally) {
        let host = &mut self.hosts[at];
        let loaned = mem::take(&mut host.loaned);
        let record = |nth: usize| {
            let crate::Warp { seq, from_ns, to_ns } = *loaned.get(nth)?;
            Some(WarpRecord { seq, from_ns, to_ns, pause_ns: 0 })
        };
        let ended = window::end(&mut host.protocol, &terms, now_ns, &tally, record, &mut Vec::new());
        host.stirred = true;
        self.live_to(now_ns);
        self.require(ended.is_ok(), "the agent refused an honest window");
    }
}
