//! While several hosts are due, all have a copy of the token, and each vote goes to all as a *ballot*.
//!
//! What a holder would decide follows from the token and the votes alone. So each host that has a round's ballots decides
//! the same, and grants itself: a window costs one message's delay, where a grant and its vote cost two. Once only one
//! host is due, or anything needs a single decider, all copies name the same holder, and that takes no message.
//!
//! A stop is a round too, in which every host votes. So the cluster goes on one message after the last is ready.
//!
//! A packet's bytes go only to its own host, which keeps them until it is called.

use super::{Outcome, Protocol, Role, Shares, require};
use crate::{
    Event, Packet, Stop, Violation,
    message::{Body, Token, Vote, Window},
};
use std::mem;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Round {
    token: Token,
    /// The reading at which it began.
    since_ns: u64,
    /// By host.
    ballots: Vec<Option<Vote>>,
    needs_holder: bool,
}

impl Protocol {
    /// The holder gives every host a copy of the token. Those that are due get theirs first.
    pub(super) fn share(&mut self, mut token: Token, stops: Vec<Stop>) {
        let mut hosts = Vec::from_iter(self.others());
        hosts.sort_by_key(|host| self.due_ns(&token.hosts[*host]));
        self.leave(&mut token);
        let all_news = Vec::from_iter(hosts.iter().map(|host| self.news_for(&mut token, *host)));
        for (host, news) in hosts.into_iter().zip(all_news) {
            self.send(host, Body::Copy(news, token.clone(), stops.clone()));
        }
        self.begin_round(token, stops);
    }

    pub(super) fn begin_round(&mut self, mut token: Token, stops: Vec<Stop>) {
        let everyone = || (Window::default(), Vec::from_iter(0..token.hosts.len()));
        let (window, due) = if stops.is_empty() { self.next_window(&token) } else { everyone() };
        for host in due {
            token.hosts[host].call();
            token.hosts[host].granted_ns = Some(window.limit_ns.max(self.at.now_ns));
            if host == self.me {
                self.wake(Role::Awake { holder: host, shares: Shares::default() }, window);
            }
        }
        self.events.extend(stops.into_iter().map(Event::Stopped));
        let ballots = vec![None; token.hosts.len()];
        self.round = Some(Round { token, since_ns: self.at.now_ns, ballots, needs_holder: false });
    }

    /// Sends this host's vote to all.
    pub(super) fn cast(&mut self, mut vote: Vote) {
        let Some(Round { token, .. }) = &self.round else { return };
        // Only a holder answers wishes.
        let needs_holder = self.others().any(|host| self.wishes[host] > token.hosts[host].wishes);
        let mut bytes = Vec::from_iter(vote.packets.iter_mut().map(|(_, packet)| mem::take(&mut packet.bytes)));
        for host in self.others() {
            let mut vote = vote.clone();
            let own = vote.packets.iter_mut().zip(&mut bytes).filter(|((to, _), _)| *to == host);
            own.for_each(|((_, packet), bytes)| packet.bytes = mem::take(bytes));
            self.send(host, Body::Ballot { vote, needs_holder });
        }
        self.add_ballot(self.me, vote, needs_holder);
    }

    pub(super) fn count_ballot(&mut self, from: usize, vote: Vote, needs_holder: bool) -> Result<(), Violation> {
        let round = self.round.as_ref().ok_or(Violation("a ballot in no round"))?;
        require(round.ballots[from].is_none(), "a second ballot")?;
        round.token.check_vote(from, &vote)?;
        self.add_ballot(from, vote, needs_holder);
        Ok(())
    }

    fn add_ballot(&mut self, from: usize, vote: Vote, needs_holder: bool) {
        let is_complete = |round: &mut Round| {
            (round.ballots[from], round.needs_holder) = (Some(vote), round.needs_holder || needs_holder);
            round.token.hosts.iter().zip(&round.ballots).all(|(host, it)| host.granted_ns.is_some() == it.is_some())
        };
        if let Some(round) = self.round.take_if(is_complete) {
            self.end_round(round);
        }
    }

    fn end_round(&mut self, Round { mut token, since_ns, ballots, needs_holder }: Round) {
        let first_voter = ballots.iter().position(Option::is_some).unwrap_or(0);
        // Every host lets the same time pass, and only the first counts it.
        let counted = (self.me != 0).then_some(self.passed);
        self.take_ballots(&mut token, since_ns, ballots);
        let is_plain = !needs_holder && token.hosts.iter().all(|host| host.local.is_plain());
        let (mut outcome, mut due) = (Outcome::default(), Vec::new());
        if is_plain && self.earliest_ns(&token) < token.next_stop_ns() {
            outcome = self.pass_time(&token);
            due = self.next_window(&token).1;
        }
        self.passed = counted.unwrap_or(self.passed);
        token.hosts.iter_mut().for_each(|host| host.seq = self.at.seq);
        self.forget_warps(self.at.seq);
        self.rounds += 1;
        let first = due.iter().copied().min_by_key(|host| self.due_ns(&token.hosts[*host])).unwrap_or(first_voter);
        if first == self.me {
            self.outcome = outcome;
        }
        if due.len() > 1 {
            self.begin_round(token, Vec::new());
        } else if first == self.me {
            token.hosts[first].call();
            self.wake(Role::Holder(token), Window::default());
        }
    }

    fn take_ballots(&mut self, token: &mut Token, since_ns: u64, ballots: Vec<Option<Vote>>) {
        let (mut now_ns, mut most) = (since_ns, Shares::default());
        let (mut packets, mut asks) = (Vec::<(usize, Packet)>::new(), Vec::new());
        for (standing, vote) in token.hosts.iter_mut().zip(ballots) {
            let Some(vote) = vote else { continue };
            (standing.local, standing.wishes, standing.granted_ns) = (vote.local, vote.wishes, None);
            (now_ns, most.busy_ns) = (now_ns.max(vote.now_ns), most.busy_ns.max(vote.shares.busy_ns));
            most.transit_ns = most.transit_ns.max(vote.shares.transit_ns);
            packets.extend(vote.packets);
            asks.extend(vote.asks);
        }
        // This host's own progress is in its ballot.
        self.at.now_ns = since_ns;
        self.ran(now_ns, most);
        token.book(asks, now_ns);
        for (host, packet) in packets {
            self.note_packet(&mut token.hosts[host], &packet);
            self.kept.extend((host == self.me).then_some(packet));
        }
    }
}
