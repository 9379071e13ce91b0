//! Building and reading messages. Each carries whatever its receiver may lack.

use super::Protocol;
use crate::{
    Event, Message, Position, Violation,
    message::{Call, Report, Stop, Timing},
};

/// What a peer is known to have been told, and what it is about to be.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Peer {
    seq: u64,
    limit_ns: u64,
    report_versions: Vec<u64>,
    pub schedule_version: u64,
    calls: Vec<Call>,
    reports: Vec<Report>,
    /// A message is due even without calls or reports.
    stale: bool,
}

impl Peer {
    pub fn new(hosts: usize, start: Position) -> Self {
        Self {
            seq: start.seq,
            limit_ns: start.now_ns,
            report_versions: vec![0; hosts],
            schedule_version: 0,
            calls: Vec::new(),
            reports: Vec::new(),
            stale: false,
        }
    }

    pub fn has_calls(&self) -> bool {
        !self.calls.is_empty()
    }
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), Violation> {
    if holds { Ok(()) } else { Err(Violation(otherwise)) }
}

impl Protocol {
    pub(super) fn call(&mut self, host: usize, call: Call) {
        self.ledger.links[host].sent += 1;
        self.peers[host].calls.push(call);
    }

    pub(super) fn relay_reports(&mut self, host: usize) {
        let peer = &mut self.peers[host];
        for (report, known) in self.ledger.reports.iter().zip(&mut peer.report_versions) {
            if report.version > *known && report.host != host {
                *known = report.version;
                peer.reports.push(report.clone());
            }
        }
    }

    /// As the decider, keeps running hosts supplied with limits and all hosts with warps.
    pub(super) fn send_updates(&mut self) {
        for host in self.other_hosts() {
            let report = &self.ledger.reports[host];
            let gain_ns = self.limit_ns.saturating_sub(self.peers[host].limit_ns);
            let urgent = self.limit_ns == self.next_stop_ns() || report.now_ns >= self.peers[host].limit_ns;
            let wants_limit = gain_ns >= self.tuning.stride_ns || gain_ns > 0 && urgent;
            let stale =
                wants_limit && self.ledger.vote(report).is_none() || self.untold_warps(host) >= self.tuning.batch_warps;
            self.peers[host].stale |= stale;
        }
    }

    fn untold_warps(&self, host: usize) -> u64 {
        self.at.seq.saturating_sub(self.peers[host].seq.max(self.ledger.reports[host].seq).max(self.common_seq))
    }

    /// This host decides, and some peer has not been sent every warp.
    pub fn withholds_warps(&self) -> bool {
        self.has_token && self.other_hosts().any(|host| self.untold_warps(host) > 0)
    }

    /// Sends every peer the warps that it lacks, without waking it.
    pub fn share_warps(&mut self) {
        for host in self.other_hosts() {
            self.peers[host].stale |= self.untold_warps(host) > 0;
        }
    }

    /// Sends a peer a message even if there is nothing to say. It wakes no guest.
    pub fn write_to(&mut self, host: usize) {
        self.peers[host].stale = true;
    }

    pub(super) fn confirm_warps(&mut self) {
        let common_seq = self.ledger.others().map(|report| report.seq).fold(self.at.seq, u64::min);
        self.forget_warps(common_seq);
    }

    fn forget_warps(&mut self, common_seq: u64) {
        self.common_seq = self.common_seq.max(common_seq);
        while self.history.pop_front_if(|warp| warp.seq <= self.common_seq).is_some() {}
    }

    pub fn next_message(&mut self) -> Option<(usize, Message)> {
        let host = self.peers.iter().position(|peer| peer.stale || peer.has_calls() || !peer.reports.is_empty())?;
        let told = self.history.len().saturating_sub(self.untold_warps(host) as usize);
        let peer = &mut self.peers[host];
        peer.stale = false;
        peer.seq = self.at.seq;
        peer.limit_ns = self.limit_ns;
        let message = Message {
            now_ns: self.at.now_ns,
            limit_ns: self.limit_ns,
            round: self.round,
            common_seq: self.common_seq,
            warps: self.history.range(told..).copied().collect(),
            reports: std::mem::take(&mut peer.reports),
            calls: std::mem::take(&mut peer.calls),
            timing: Timing::default(),
        };
        Some((host, message))
    }

    pub fn receive(&mut self, from: usize, message: Message) -> Result<(), Violation> {
        let hosts = self.peers.len();
        require(from < hosts && from != self.me && message.round.decider < hosts, "no such host")?;
        require(message.now_ns <= message.limit_ns, "a reading past the limit")?;
        for warp in message.warps {
            if warp.seq > self.at.seq {
                require(self.bound, "a warp that this host did not vote for")?;
                require(self.apply(warp), "a warp out of order")?;
            }
            self.peers[from].seq = self.peers[from].seq.max(warp.seq);
        }
        require(message.common_seq <= self.at.seq, "a warp is missing")?;
        self.forget_warps(message.common_seq);
        self.heard_ns = self.heard_ns.max(message.now_ns);
        self.limit_ns = self.limit_ns.max(message.limit_ns);
        self.peers[from].limit_ns = self.peers[from].limit_ns.max(message.limit_ns);
        self.round = self.round.max(message.round);
        for report in message.reports {
            self.take_report(from, report)?;
        }
        for call in message.calls {
            let link = &mut self.ledger.links[from];
            link.received += 1;
            link.heard_ns = message.now_ns;
            if std::mem::take(&mut self.bound) {
                // The time under the vote was confirmed by the vote, and is no progress to report.
                self.reported_ns = self.heard_ns;
            }
            self.take_call(from, call, message.now_ns)?;
        }
        require(!self.has_token || self.round.decider == self.me, "two deciders")
    }

    fn take_report(&mut self, from: usize, report: Report) -> Result<(), Violation> {
        let (host, hosts) = (report.host, self.peers.len());
        require(host < hosts && host != self.me && report.links.len() == hosts, "a malformed report")?;
        let known = &mut self.peers[from].report_versions[host];
        *known = report.version.max(*known);
        if report.version > self.ledger.reports[host].version {
            self.heard_ns = self.heard_ns.max(report.now_ns);
            self.ledger.reports[host] = report;
            self.must_relay = true;
        }
        Ok(())
    }

    fn take_call(&mut self, from: usize, call: Call, sent_ns: u64) -> Result<(), Violation> {
        match call {
            Call::Packet(packet) => {
                require(packet.sent_ns <= sent_ns, "a packet from the future")?;
                let place = self.early.partition_point(|earlier| earlier.sent_ns <= packet.sent_ns);
                self.early.insert(place, packet);
            }
            Call::Release => {}
            Call::Token(schedule) => {
                require(!std::mem::replace(&mut self.has_token, true), "a second token")?;
                if let Some(schedule) = schedule {
                    self.schedule = schedule;
                }
                self.peers[from].schedule_version = self.schedule.version;
                self.pace_ns = self.pace_ns.max(sent_ns);
            }
            Call::Ask(stop) => self.asks.push(stop),
            Call::Stopped(stop) => {
                require(stop.at_ns == self.limit_ns && stop.at_ns >= self.at.now_ns, "a stop away from the limit")?;
                self.arrive(stop);
            }
        }
        Ok(())
    }

    pub(super) fn arrive(&mut self, Stop { at_ns, payload }: Stop) {
        self.at.now_ns = at_ns;
        self.pace_ns = at_ns;
        self.deliver_due();
        self.stops_reached += 1;
        self.events.push_back(Event::Stopped { at_ns, payload });
    }
}
