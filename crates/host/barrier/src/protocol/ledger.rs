//! What a host knows of every host, and what follows from it.
//!
//! The reports are of different ages. They prove something only together with the counts of calls
//! per pair of hosts: a host that woke after voting was woken by a call that its report lacks, and
//! following such calls back always ends at a pair whose counts differ or a host that has not voted.

use crate::{
    Position,
    message::{Link, Report, Stance},
};
use lockstep_device::NEVER;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Ledger {
    me: usize,
    /// This host's own counts, as they are now.
    pub links: Vec<Link>,
    /// The newest report of each host, this one included.
    pub reports: Vec<Report>,
}

impl Ledger {
    pub fn new(me: usize, hosts: usize, start: Position) -> Self {
        let links = vec![Link { heard_ns: start.now_ns, ..Link::default() }; hosts];
        let first = Report { now_ns: start.now_ns, seq: start.seq, links: links.clone(), ..Report::default() };
        Self { me, links, reports: (0..hosts).map(|host| Report { host, ..first.clone() }).collect() }
    }

    pub fn others(&self) -> impl Iterator<Item = &Report> {
        self.reports.iter().filter(|report| report.host != self.me)
    }

    fn link(&self, host: usize, peer: usize) -> Link {
        if host == self.me { self.links[peer] } else { self.reports[host].links[peer] }
    }

    /// The links into `host` on which the two ends' counts differ.
    fn unsettled(&self, host: usize) -> impl Iterator<Item = (Link, Link)> {
        let ends = (0..self.links.len()).map(move |peer| (self.link(peer, host), self.link(host, peer)));
        ends.filter(|(sender, receiver)| sender.sent != receiver.received)
    }

    /// A call is known to be on its way to `host`, or to have arrived since its report.
    pub fn called(&self, host: usize) -> bool {
        self.unsettled(host).any(|(sender, receiver)| sender.sent > receiver.received)
    }

    /// Every call that was sent has been received, by every account.
    pub fn settled(&self) -> bool {
        (0..self.links.len()).all(|host| self.unsettled(host).next().is_none())
    }

    /// The deadline of a host whose vote stands, as far as is known.
    pub fn vote(&self, report: &Report) -> Option<u64> {
        match report.stance {
            Stance::Voted { deadline_ns } if !self.called(report.host) => Some(deadline_ns),
            _ => None,
        }
    }

    /// The other hosts' earliest timer, if it is proven that none of them can act before it.
    pub fn quiet_until_ns(&self) -> Option<u64> {
        let earliest = self.others().try_fold(NEVER, |earliest, report| match report.stance {
            Stance::Voted { deadline_ns } => Some(deadline_ns.min(earliest)),
            _ => None,
        });
        earliest.filter(|_| self.settled())
    }

    /// No other host will act, and no call in flight was sent, before this time.
    pub fn confirmed_ns(&self) -> u64 {
        let hosts = self.others().map(|report| match report.stance {
            Stance::Voted { deadline_ns } => deadline_ns,
            _ => report.now_ns,
        });
        let calls = (0..self.links.len())
            .flat_map(|host| self.unsettled(host))
            .filter(|(sender, receiver)| sender.sent > receiver.received)
            .map(|(_, receiver)| receiver.heard_ns);
        hosts.chain(calls).min().unwrap_or(NEVER)
    }
}
