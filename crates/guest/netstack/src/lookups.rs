//! Faults of name lookups. They act on an answer as it reaches the socket that asked, whichever server gave it.

use crate::{Datagram, SocketId, Stack, names, names::Changes};
use alloc::{collections::BTreeMap, vec::Vec};
use core::net::SocketAddr;
use lockstep_routing::cluster::{DOCKERS_NAME_SERVER, NAME_SERVER};
use smoltcp::wire::{DnsFlags, DnsPacket, DnsQuestion, DnsRecord, DnsRecordData};

pub(crate) const DNS_PORT: u16 = 53;
const HEADER_BYTES: usize = 12;
/// Of the answers that are remembered, and of those that one namespace has on their way.
const MAX_ANSWERS: usize = 4096;
/// A longer answer is neither remembered nor delayed, but lost to a delay.
const MAX_ANSWER_BYTES: usize = 4096;

bitflags::bitflags! {
    /// What has been done to answers.
    #[derive(Clone, Copy, Default)]
    pub struct Mishap: u8 {
        const DELAYED = 1;
        const FAILED = 2;
        const STALE = 4;
    }
}

/// A member's faults of lookups. They outlast its stacks.
#[derive(Default)]
pub struct Lookups {
    pub delay_ns: u64,
    /// The response code of every answer, unless it is zero.
    pub error_code: u8,
    pub drops: bool,
    /// What the built-in server knew when answers became stale.
    pub stale: Option<Changes>,
    /// For its owner to take.
    pub done: Mishap,
    /// Other servers' latest answers, by server and question.
    latest: BTreeMap<(SocketAddr, Vec<u8>), Vec<u8>>,
}

/// Answers by when they arrive and by their order, each with the port that asked.
pub(crate) type Late = BTreeMap<(u64, usize), (u16, Datagram)>;

pub(crate) fn is_built_in(server: SocketAddr) -> bool {
    [NAME_SERVER, DOCKERS_NAME_SERVER].iter().any(|it| server == (*it, DNS_PORT).into())
}

/// Where its question ends, if it is an answer to one.
fn question_end(answer: &[u8]) -> Option<usize> {
    let packet = DnsPacket::new_checked(answer).ok()?;
    let (rest, _) = DnsQuestion::parse(packet.payload()).ok()?;
    (packet.flags().contains(DnsFlags::RESPONSE) && packet.question_count() == 1).then(|| answer.len() - rest.len())
}

fn code_of(answer: &[u8]) -> u8 {
    answer[3] & 0xf
}

fn records(answer: &[u8], question_end: usize) -> Vec<DnsRecordData<'_>> {
    let all =
        core::iter::successors(DnsRecord::parse(&answer[question_end..]).ok(), |(rest, _)| DnsRecord::parse(rest).ok());
    all.take(DnsPacket::new_unchecked(answer).answer_record_count().into()).map(|(_, record)| record.data).collect()
}

/// Whether two answers to one question say the same, in any order and with any time to live.
fn say_the_same(one: &[u8], other: &[u8], question_end: usize) -> bool {
    let [its, others] = [one, other].map(|answer| records(answer, question_end));
    code_of(one) == code_of(other) && its.len() == others.len() && its.iter().all(|record| others.contains(record))
}

impl Lookups {
    /// Remembers another server's answer, or puts the one that is remembered in its place.
    fn recall(&mut self, server: SocketAddr, answer: &mut Vec<u8>, end: usize) {
        let asked = (server, answer[HEADER_BYTES..end].to_vec());
        match self.latest.get(&asked).filter(|_| self.stale.is_some()) {
            Some(old) if say_the_same(old, answer, end) => {}
            Some(old) => {
                // All but the query's id.
                answer.splice(2.., old[2..].iter().copied());
                self.done |= Mishap::STALE;
            }
            None if answer.len() <= MAX_ANSWER_BYTES => {
                if self.latest.len() >= MAX_ANSWERS {
                    self.latest.pop_first();
                }
                self.latest.insert(asked, answer.clone());
            }
            None => {}
        }
    }

    /// Says after how long an answer arrives, if it does.
    fn spoil(&mut self, Datagram { from, data: answer, .. }: &mut Datagram) -> Option<u64> {
        let Some(end) = question_end(answer) else { return Some(0) };
        if !is_built_in(*from) {
            self.recall(*from, answer, end);
        }
        if self.drops {
            self.done |= Mishap::FAILED;
            return None;
        }
        if ![0, code_of(answer)].contains(&self.error_code) {
            answer.truncate(end);
            answer[3] = answer[3] & 0xf0 | self.error_code;
            // The numbers of records.
            answer[6..HEADER_BYTES].fill(0);
            self.done |= Mishap::FAILED;
        }
        if self.delay_ns > 0 {
            self.done |= Mishap::DELAYED;
        }
        Some(self.delay_ns)
    }
}

impl Stack {
    /// What the built-in server says.
    pub(crate) fn answer_query(&self, query: &[u8]) -> Option<Vec<u8>> {
        let (answer, mut lookups) =
            (names::answer(&self.names, &self.names.changes.borrow(), query)?, self.lookups.borrow_mut());
        match lookups.stale.as_ref().and_then(|then| names::answer(&self.names, then, query)) {
            Some(stale) if stale != answer => {
                lookups.done |= Mishap::STALE;
                Some(stale)
            }
            _ => Some(answer),
        }
    }

    /// Takes a datagram from a name server's port for a socket.
    pub(crate) fn take_answer(&mut self, id: SocketId, mut answer: Datagram) {
        let delay_ns = self.lookups.borrow_mut().spoil(&mut answer);
        match delay_ns {
            Some(0) => self.post(id, answer),
            Some(delay_ns) if self.late.len() < MAX_ANSWERS && answer.data.len() <= MAX_ANSWER_BYTES => {
                answer.arrived_ns += delay_ns;
                let same_time = self.late.range((answer.arrived_ns, 0)..=(answer.arrived_ns, usize::MAX)).count();
                self.late.insert((answer.arrived_ns, same_time), (self.sockets[id].local.port(), answer));
            }
            _ => {}
        }
    }

    /// Whoever has the port by then gets each.
    pub(crate) fn hand_over_late_answers(&mut self, now_ns: u64) {
        while let Some((port, answer)) = self.late.first_entry().filter(|it| it.key().0 <= now_ns).map(|it| it.remove())
        {
            if let Some(id) = self.best_match(self.udp_receivers(answer.from, port), answer.from, answer.to) {
                self.post(id, answer);
            }
        }
    }
}
