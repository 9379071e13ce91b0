//! What the host with the token does: it warps, releases voters, sets the limit and calls stops.

use super::{Outcome, Protocol};
use crate::{
    Decline, Mode, Warp,
    message::{Call, Round, Stance, Stop},
};
use lockstep_device::NEVER;

impl Protocol {
    pub(super) fn decide(&mut self, was_idle: bool) -> Outcome {
        self.schedule_asks();
        self.leave_stop();
        self.publish_limit();
        self.advance();
        self.confirm_warps();
        let mut outcome = Outcome::default();
        if was_idle && self.ledger.quiet_until_ns().is_some() {
            outcome.all_idle_since_ns = Some(self.ledger.others().map(|report| report.now_ns).max().unwrap_or(0));
        }
        self.reach_stops();
        if self.idle() && !self.stopped && self.mode != Mode::Off {
            match self.try_warp() {
                Ok(warped) => outcome.warped = warped,
                Err(reason) => outcome.declined = Some(reason),
            }
        }
        self.publish_limit();
        self.release_due();
        self.send_updates();
        if let Some(host) = self.successor().filter(|_| !outcome.warped) {
            self.pass_token(host);
        }
        outcome
    }

    fn schedule_asks(&mut self) {
        for mut stop in std::mem::take(&mut self.asks) {
            stop.at_ns = stop.at_ns.max(self.limit_ns).max(self.at.now_ns);
            let place = self.schedule.stops.partition_point(|earlier| earlier.at_ns <= stop.at_ns);
            self.schedule.stops.insert(place, stop);
            self.schedule.version = self.schedule.version.wrapping_add(1);
        }
    }

    pub(super) fn next_stop_ns(&self) -> u64 {
        self.schedule.stops.first().map_or(NEVER, |stop| stop.at_ns)
    }

    /// Calls the stops that every host has come to.
    fn reach_stops(&mut self) {
        let now_ns = self.at.now_ns;
        if self.next_stop_ns() > now_ns || !self.ledger.settled() || self.ledger.confirmed_ns() < now_ns {
            return;
        }
        self.stopped = true;
        self.limit_ns = now_ns;
        self.schedule.version = self.schedule.version.wrapping_add(1);
        let due = self.schedule.stops.partition_point(|stop| stop.at_ns <= now_ns);
        for stop in self.schedule.stops.drain(..due).collect::<Vec<_>>() {
            // Only a peer's damaged limit or schedule can have put it earlier, and even then no clock goes back.
            let stop = Stop { at_ns: now_ns, ..stop };
            self.other_hosts().for_each(|host| self.call(host, Call::Stopped(stop.clone())));
            self.arrive(stop);
        }
    }

    fn leave_stop(&mut self) {
        let reached = self.stops_reached;
        if self.stopped && self.stops_passed == reached && self.ledger.settled() {
            self.stopped = self.ledger.others().any(|report| report.stops_passed != reached);
        }
    }

    /// The limit that follows from every host having confirmed `confirmed_ns`.
    pub(super) fn limit_above(&self, confirmed_ns: u64) -> u64 {
        confirmed_ns.saturating_add(self.tuning.lag_ns).min(self.next_stop_ns())
    }

    pub(super) fn publish_limit(&mut self) {
        // A lone host publishes none, so that it can stop at once.
        if !self.stopped && self.peers.len() > 1 {
            let confirmed_ns = self.ledger.confirmed_ns().min(self.at.now_ns);
            self.limit_ns = self.limit_ns.max(self.limit_above(confirmed_ns)).max(self.at.now_ns);
        }
    }

    /// The other hosts' earliest timer, if only this host's members stand in the way of a warp.
    fn clearance(&self) -> Result<u64, Decline> {
        if let Some(reason) = self.obstacle() {
            return Err(reason);
        }
        let Some(until_ns) = self.ledger.quiet_until_ns() else {
            return Err(if self.ledger.settled() { Decline::Busy } else { Decline::Message });
        };
        if self.at.now_ns < self.heard_ns || !self.early.is_empty() {
            return Err(Decline::Message);
        }
        if self.history.len() as u64 >= self.tuning.window_warps {
            return Err(Decline::Log);
        }
        Ok(until_ns)
    }

    /// A guest may warp to its own timers before this time, if the other local members are idle.
    pub fn loan_until_ns(&self) -> u64 {
        let lends = self.has_token && self.mode != Mode::Off;
        lends.then(|| self.clearance().ok()).flatten().map_or(0, |until_ns| until_ns.min(self.next_stop_ns()))
    }

    fn try_warp(&mut self) -> Result<bool, Decline> {
        let remote_ns = self.clearance()?;
        let own_ns = self.local.deadline_ns.min(self.next_stop_ns());
        let earliest_ns = own_ns.min(remote_ns);
        // The host whose timer is next makes the warp, since it has to be woken anyway.
        if earliest_ns == NEVER || remote_ns < own_ns {
            return Ok(false);
        }
        let from_ns = self.at.now_ns;
        let to_ns = self.latest_within_slack(earliest_ns).min(self.next_stop_ns()).saturating_sub(1);
        if to_ns.saturating_sub(from_ns) < self.tuning.least_gap_ns {
            return Err(Decline::Short);
        }
        // The last nanosecond passes before the next step.
        self.pace_ns = to_ns + 1;
        Ok(self.apply(Warp { seq: self.at.seq.saturating_add(1), from_ns, to_ns }))
    }

    fn latest_within_slack(&self, earliest_ns: u64) -> u64 {
        let Mode::Slack { late_ns } = self.mode else { return earliest_ns };
        let remote = self.ledger.others().filter_map(|report| self.ledger.vote(report));
        let timers = remote.chain([self.local.deadline_ns, self.local.slack_deadline_ns]);
        timers.filter(|&timer_ns| timer_ns <= earliest_ns.saturating_add(late_ns)).fold(earliest_ns, u64::max)
    }

    /// When the next voter's timer is due.
    pub(super) fn next_release_ns(&self) -> u64 {
        let votes = self.ledger.others().filter_map(|report| self.ledger.vote(report));
        if self.has_token { votes.min().unwrap_or(NEVER) } else { NEVER }
    }

    fn release_due(&mut self) {
        for host in self.other_hosts() {
            let due = match self.ledger.reports[host].stance {
                Stance::Voted { deadline_ns } => deadline_ns <= self.at.now_ns,
                stance => stance == Stance::Waiting,
            };
            if due && !self.ledger.called(host) {
                self.call(host, Call::Release);
            }
        }
    }

    /// Where the token is of more use than here. It never leaves a host that has work, or will soon.
    fn successor(&self) -> Option<usize> {
        let stays = self.mode == Mode::Off || self.stopped;
        if stays || !self.willing() || self.at.now_ns < self.heard_ns || self.ledger.called(self.me) {
            return None;
        }
        let own_ns = self.local.deadline_ns.min(self.next_stop_ns());
        if let Some(remote_ns) = self.ledger.quiet_until_ns() {
            let next = self.ledger.others().find(|report| self.ledger.vote(report) == Some(remote_ns));
            return next.filter(|_| remote_ns < own_ns).map(|report| report.host);
        }
        // With several hosts awake, their votes and often their replies come here.
        let mut awake = self.ledger.others().filter(|report| self.ledger.vote(report).is_none());
        let only = awake.next().filter(|_| awake.next().is_none())?;
        // If it was called a while ago, its vote may be on the way and would cross the token.
        let will_run = self.peers[only.host].has_calls() || !self.ledger.called(only.host);
        (will_run && own_ns > self.pace_ns.saturating_add(self.tuning.patience_ns)).then_some(only.host)
    }

    fn pass_token(&mut self, host: usize) {
        let known = std::mem::replace(&mut self.peers[host].schedule_version, self.schedule.version);
        self.call(host, Call::Token((known != self.schedule.version).then(|| self.schedule.clone())));
        self.has_token = false;
        self.round = Round { number: self.round.number.saturating_add(1), decider: host };
        self.report(Stance::Voted { deadline_ns: self.local.deadline_ns });
        self.relay_reports(host);
    }
}
