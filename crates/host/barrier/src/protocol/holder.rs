//! What the host with the token does: it lets time pass, warps, calls stops and grants windows.

use super::{Outcome, Protocol, Role, Shares, require};
use crate::{
    Decline, Event, Stop, Violation, Warp,
    message::{Body, Grant, News, Standing, Token, Vote, Window},
};
use lockstep_device::{NEVER, reach_without_warp};
use std::mem;

impl Standing {
    /// It has no grant to answer.
    pub(super) fn is_still(&self) -> bool {
        self.granted_ns.is_none()
    }

    /// Until when a packet is in flight to it that may wake nobody.
    fn last_landing_ns(&self) -> u64 {
        self.lands_ns.max(self.local.flight_until_ns)
    }

    /// Its host is about to take its packets.
    pub(super) fn call(&mut self) {
        (self.arrival_ns, self.has_quiet, self.on_errand) = (NEVER, false, false);
    }
}

impl Token {
    fn all_voted(&self) -> bool {
        self.hosts.iter().all(Standing::is_still)
    }

    fn is_paused(&self) -> bool {
        self.hosts.iter().any(|host| host.local.paused)
    }

    pub(super) fn check_vote(&self, from: usize, vote: &Vote) -> Result<(), Violation> {
        let granted_ns = self.hosts[from].granted_ns.ok_or(Violation("a vote with no grant"))?;
        require(vote.now_ns <= granted_ns, "a reading past the limit")?;
        require(vote.packets.iter().all(|(host, _)| *host < self.hosts.len()), "a packet for no host")
    }

    /// The floor falls when a host votes short of its limit. Stops with no time of their own fall with it, so that
    /// none is overtaken by a later one, or left beyond the reading at which the cluster pauses.
    pub(super) fn book(&mut self, asks: Vec<Stop>, floor_ns: u64) {
        let waiting = self.schedule.extract_if(.., |stop| stop.rank == Stop::AT_ONCE);
        let waiting = Vec::from_iter(waiting.map(|stop| Stop { at_ns: 0, ..stop }));
        for mut stop in waiting.into_iter().chain(asks) {
            stop.at_ns = stop.at_ns.max(floor_ns);
            let place = self.schedule.partition_point(|other| (other.at_ns, other.rank) <= (stop.at_ns, stop.rank));
            self.schedule.insert(place, stop);
        }
    }

    fn lands_ns(&self) -> u64 {
        self.hosts.iter().map(Standing::last_landing_ns).fold(0, u64::max)
    }

    pub(super) fn next_stop_ns(&self) -> u64 {
        self.schedule.first().map_or(NEVER, |stop| stop.at_ns)
    }

    fn busy_until_ns(&self) -> u64 {
        self.hosts.iter().map(|host| host.local.busy_until_ns).fold(0, u64::max)
    }
}

impl Protocol {
    pub(super) fn count_vote(&mut self, from: usize, vote: Vote) -> Result<(), Violation> {
        let Role::Holder(token) = &mut self.role else { return Err(Violation("a vote for a host with no token")) };
        token.check_vote(from, &vote)?;
        let standing = &mut token.hosts[from];
        (standing.local, standing.wishes, standing.granted_ns) = (vote.local, vote.wishes, None);
        self.packets.extend(vote.packets);
        self.asks.extend(vote.asks);
        self.ran(vote.now_ns, vote.shares);
        Ok(())
    }

    pub(super) fn decide(&mut self, mut token: Token) {
        self.post(&mut token);
        (self.window, self.loan_until_ns) = (Window::default(), 0);
        if !self.events.iter().any(|event| matches!(event, Event::Packet(_))) {
            self.serve_wishes(&mut token);
            if token.is_paused() {
                self.pace = None;
            } else {
                let outcome = self.pass_time(&token);
                self.outcome.warped |= outcome.warped;
                self.outcome.declined = self.outcome.declined.or(outcome.declined);
                let (window, due) = self.next_window(&token);
                match due[..] {
                    [only] if only != self.me && self.may_leave(&token) => return self.hand_over(token, only),
                    [_, _, ..] if self.may_share(&token) => return self.share(token, Vec::new()),
                    _ => self.open_windows(&mut token, window, due),
                }
            }
            let stops = self.reach_stops(&mut token);
            if !stops.is_empty() && self.may_share(&token) {
                return self.share(token, stops);
            }
            self.call_stops(&mut token, stops);
        }
        self.role = Role::Holder(token);
    }

    fn may_leave(&self, token: &Token) -> bool {
        token.all_voted() && self.warps && self.pace.is_none() && !self.local.has_input
    }

    fn may_share(&self, token: &Token) -> bool {
        self.may_leave(token) && (2..=self.tuning.round_hosts).contains(&token.hosts.len())
    }

    /// Sends the token to the one host that is due, where it is of more use.
    fn hand_over(&mut self, mut token: Token, host: usize) {
        self.leave(&mut token);
        token.hosts[host].call();
        let news = self.news_for(&mut token, host);
        self.send(host, Body::Token(news, token));
    }

    /// An errand's answer will not find the token here, so the next holder must ask again.
    pub(super) fn leave(&self, token: &mut Token) {
        token.hosts[self.me].seq = self.at.seq;
        token.hosts.iter_mut().for_each(|host| host.has_quiet |= host.on_errand);
    }

    /// Takes in this host's own vote, and the packets and stops that have come.
    fn post(&mut self, token: &mut Token) {
        (token.hosts[self.me].local, token.hosts[self.me].wishes) = (self.local, self.wishes[self.me]);
        for (host, packet) in mem::take(&mut self.packets) {
            if host == self.me {
                self.events.push_back(Event::Packet(packet));
                continue;
            }
            let standing = &mut token.hosts[host];
            self.note_packet(standing, &packet);
            standing.packet_bytes = standing.packet_bytes.saturating_add(packet.bytes.len());
            standing.packets.push(packet);
        }
        // A host with a grant may already have gone up to its limit.
        let floor_ns = token.hosts.iter().filter_map(|host| host.granted_ns).fold(self.at.now_ns, u64::max);
        token.book(mem::take(&mut self.asks), floor_ns);
    }

    pub(super) fn others(&self) -> impl Iterator<Item = usize> + use<> {
        let me = self.me;
        (0..self.wishes.len()).filter(move |&host| host != me)
    }

    /// Calls the hosts that want a say, and those that are far behind.
    fn serve_wishes(&mut self, token: &mut Token) {
        for host in self.others() {
            let standing = &token.hosts[host];
            let must_vote =
                self.wishes[host] > standing.wishes || self.at.seq - standing.seq >= self.tuning.batch_warps;
            let has_backlog = standing.packet_bytes >= self.tuning.batch_bytes;
            if has_backlog && !must_vote && !standing.on_errand && self.suits_errand(standing) {
                self.send_errand(token, host);
            } else if standing.is_still() && (must_vote || has_backlog) {
                self.grant(token, host, Grant::default());
            }
        }
    }

    /// The earliest time at which a host can act.
    pub(super) fn due_ns(&self, standing: &Standing) -> u64 {
        let takeoff_ns = standing.arrival_ns.saturating_sub(self.tuning.base_ns);
        let waits = standing.arrival_ns != NEVER && takeoff_ns >= self.at.now_ns;
        standing.local.due_ns.min(if waits { takeoff_ns } else { standing.arrival_ns })
    }

    pub(super) fn earliest_ns(&self, token: &Token) -> u64 {
        token.hosts.iter().map(|host| self.due_ns(host)).fold(NEVER, u64::min)
    }

    fn reach_ns(&self, token: &Token) -> u64 {
        reach_without_warp(self.at.now_ns, token.busy_until_ns().max(token.lands_ns()), self.tuning.base_ns)
    }

    /// Until when some packet is on its way, within a host or between two.
    fn flight_until_ns(&self, token: &Token) -> u64 {
        let reach_ns = self.reach_ns(token);
        let between = token.hosts.iter().map(|host| host.arrival_ns).filter(|arrival_ns| *arrival_ns <= reach_ns);
        between.fold(token.lands_ns(), u64::max)
    }

    /// Takes the reading toward the next event: at the real rate, by a warp, or through a gap that needs none.
    pub(super) fn pass_time(&mut self, token: &Token) -> Outcome {
        let (now_ns, busy_until_ns) = (self.at.now_ns, token.busy_until_ns());
        let mut target_ns = self.earliest_ns(token).min(token.next_stop_ns());
        let obstacle = token.hosts.iter().find_map(|host| host.local.obstacle());
        let (reach_ns, flight_until_ns) = (self.reach_ns(token), self.flight_until_ns(token));
        let mut outcome = Outcome::default();
        if obstacle.is_some() || !self.warps {
            // A burst has had its real time already, so its charge need not wait for more.
            let most_ns = target_ns.max(busy_until_ns).max(now_ns).saturating_add(self.tuning.catch_up_ns);
            let pace_ns = self.pace.map_or(now_ns, |(pace_ns, _)| pace_ns.clamp(now_ns, most_ns));
            self.pace = Some((pace_ns, target_ns));
            outcome.declined = obstacle.filter(|_| target_ns > reach_ns);
            target_ns = target_ns.min(pace_ns);
        } else {
            self.pace = None;
            if target_ns == NEVER {
                return outcome;
            }
            self.ran(busy_until_ns.min(target_ns), Shares { busy_ns: NEVER, transit_ns: 0 });
            let from_ns = self.at.now_ns;
            if target_ns > reach_ns {
                self.ran(token.lands_ns(), Shares { busy_ns: 0, transit_ns: NEVER });
                let from_ns = self.at.now_ns;
                // A host that is awake is due no later than the reading, so every vote is in.
                outcome.warped = self.apply(Warp { seq: self.at.seq + 1, from_ns, to_ns: target_ns - 1 });
            } else if target_ns > now_ns {
                let reason = if flight_until_ns > from_ns { Decline::Message } else { Decline::Short };
                outcome.declined = Some(if from_ns > now_ns { Decline::Busy } else { reason });
            }
        }
        let [busy_ns, transit_ns] =
            [busy_until_ns, flight_until_ns].map(|until_ns| until_ns.saturating_sub(self.at.now_ns));
        self.ran(target_ns, Shares { busy_ns, transit_ns });
        outcome
    }

    /// No window reaches past this.
    fn bound_ns(&self, token: &Token) -> u64 {
        token.next_stop_ns().min(self.pace.map_or(NEVER, |(pace_ns, _)| pace_ns))
    }

    /// What nothing can still reach, and the hosts that stand still and are due in it.
    pub(super) fn next_window(&self, token: &Token) -> (Window, Vec<usize>) {
        let covered_ns = if self.pace.is_some() { self.bound_ns(token) } else { self.reach_ns(token) };
        let limit_ns = self.earliest_ns(token).saturating_add(self.lookahead_ns).min(self.bound_ns(token));
        let is_due = |host: &usize| {
            let (standing, due_ns) = (&token.hosts[*host], self.due_ns(&token.hosts[*host]));
            standing.is_still() && due_ns < limit_ns && due_ns <= covered_ns
        };
        // A lone host has nobody to choose among, and need not allocate.
        (
            Window { limit_ns, covered_ns },
            (0..token.hosts.len()).filter(|_| token.hosts.len() > 1).filter(is_due).collect(),
        )
    }

    /// Grants the window to the others that are due, and opens this host's own, which only they bound.
    fn open_windows(&mut self, token: &mut Token, window: Window, due: Vec<usize>) {
        for host in self.others().filter(|host| due.contains(host)) {
            self.grant(token, host, Grant { window, stops: Vec::new() });
        }
        self.send_errands(token);
        let others_ns = self.others().map(|host| self.due_ns(&token.hosts[host])).fold(NEVER, u64::min);
        let bound_ns = self.bound_ns(token);
        self.window = Window { limit_ns: others_ns.saturating_add(self.lookahead_ns).min(bound_ns), ..window };
        // Members know of the flights on their own host.
        let is_calm = |host: &Standing| host.granted_ns.is_none() && host.last_landing_ns() <= self.at.now_ns;
        if self.pace.is_none() && self.others().all(|host| is_calm(&token.hosts[host])) {
            self.loan_until_ns = others_ns.min(bound_ns);
        }
    }

    /// Takes the stops that every host has come to.
    fn reach_stops(&mut self, token: &mut Token) -> Vec<Stop> {
        let now_ns = self.at.now_ns;
        // All that a paused cluster can have left from before its reading is an acknowledgement to note.
        let is_behind = || self.earliest_ns(token) < now_ns && !token.is_paused();
        if token.next_stop_ns() > now_ns || !token.all_voted() || is_behind() {
            return Vec::new();
        }
        // No member runs during a stop, even on an errand. A vote does for an answer that has gone astray.
        for host in self.others() {
            if token.hosts[host].on_errand && token.hosts[host].has_quiet {
                self.grant(token, host, Grant::default());
            }
        }
        let is_quiet = token.hosts.iter().all(|host| host.is_still() && !host.on_errand);
        token.schedule.extract_if(.., |stop| is_quiet && stop.at_ns <= now_ns).collect()
    }

    fn call_stops(&mut self, token: &mut Token, stops: Vec<Stop>) {
        for host in self.others().filter(|_| !stops.is_empty()) {
            self.grant(token, host, Grant { window: Window::default(), stops: stops.clone() });
            token.hosts[host].local.paused = true;
        }
        self.events.extend(stops.into_iter().map(Event::Stopped));
    }

    fn grant(&mut self, token: &mut Token, host: usize, grant: Grant) {
        // Outside input that waits there will be given the present reading.
        token.hosts[host].local.due_ns = self.due_ns(&token.hosts[host]).min(self.at.now_ns);
        token.hosts[host].granted_ns = Some(grant.window.limit_ns.max(self.at.now_ns));
        token.hosts[host].call();
        let news = self.news_for(token, host);
        self.send(host, Body::Grant(news, grant));
    }

    pub(super) fn news_for(&mut self, token: &mut Token, host: usize) -> News {
        let standing = &mut token.hosts[host];
        let known_seq = mem::replace(&mut standing.seq, self.at.seq);
        let warps = self.history.range(self.history.partition_point(|warp| warp.seq <= known_seq)..).copied().collect();
        (standing.packet_bytes, standing.news) = (0, standing.news.saturating_add(1));
        let (number, packets) = (standing.news, mem::take(&mut standing.packets));
        let common_seq = self.others().map(|host| token.hosts[host].seq).fold(self.at.seq, u64::min);
        self.forget_warps(common_seq);
        News { number, warps, now_ns: self.at.now_ns, common_seq, packets }
    }

    /// This host has the token, and some peer has not been sent every warp.
    pub fn withholds_warps(&self) -> bool {
        matches!(&self.role, Role::Holder(token) if self.others().any(|host| token.hosts[host].seq < self.at.seq))
    }

    /// Has the next step write to the peers that lack a warp.
    pub fn share_warps(&mut self) {
        if let Role::Holder(token) = &mut self.role {
            let behind = token.hosts.iter_mut().filter(|standing| standing.seq < self.at.seq);
            behind.for_each(|standing| standing.packet_bytes = self.tuning.batch_bytes);
        }
    }
}
