//! What a host does while another has the token.

use super::{Outcome, Protocol};
use crate::message::{Call, Stance};

impl Protocol {
    pub(super) fn follow(&mut self) -> Outcome {
        let decider = self.round.decider;
        // A peer may have said that the token is on its way here.
        let decider_elsewhere = decider != self.me;
        if !self.bound && decider_elsewhere {
            for stop in std::mem::take(&mut self.asks) {
                self.call(decider, Call::Ask(stop));
            }
        }
        let stance = self.stance();
        if self.report_due(stance) {
            self.report(stance);
            self.must_relay = true;
        }
        if std::mem::take(&mut self.must_relay) && decider_elsewhere {
            self.relay_reports(decider);
        }
        Outcome { declined: self.obstacle().filter(|_| self.idle()), ..Outcome::default() }
    }

    fn stance(&self) -> Stance {
        let deadline_ns = self.local.deadline_ns;
        if self.bound {
            return match self.ledger.reports[self.me].stance {
                // A slack warp may have taken the reading past the deadline, and a release then follows unasked.
                vote @ Stance::Voted { deadline_ns: voted_ns } if deadline_ns >= voted_ns && self.undisturbed() => vote,
                _ => Stance::Waiting,
            };
        }
        let near_ns = self.pace_ns.max(self.heard_ns).saturating_add(self.tuning.patience_ns);
        if self.willing() && !self.at_stop() && deadline_ns > near_ns {
            Stance::Voted { deadline_ns }
        } else {
            Stance::Running
        }
    }

    fn undisturbed(&self) -> bool {
        !self.local.busy && self.obstacle().is_none() && self.asks.is_empty()
    }

    fn report_due(&self, stance: Stance) -> bool {
        let last = &self.ledger.reports[self.me];
        let counted = last.links != self.ledger.links;
        let lacks_confirmation = self.at.seq - last.seq >= self.tuning.batch_warps;
        if last.stops_passed != self.stops_passed || lacks_confirmation {
            return true;
        }
        if stance != Stance::Running && (stance != last.stance || counted) {
            return true;
        }
        // The decider may be waiting for a host that cannot move, so such a host withholds nothing.
        let parked = self.at.now_ns >= self.limit_ns;
        let changed = counted || last.now_ns != self.at.now_ns || stance != last.stance;
        !self.bound && (self.at.now_ns >= self.next_report_ns() || parked && changed)
    }

    pub(super) fn next_report_ns(&self) -> u64 {
        self.reported_ns.saturating_add(self.tuning.stride_ns)
    }

    /// Writes a new report. A vote binds from this moment.
    pub(super) fn report(&mut self, stance: Stance) {
        self.bound |= matches!(stance, Stance::Voted { .. });
        self.reported_ns = self.at.now_ns;
        let report = &mut self.ledger.reports[self.me];
        report.version += 1;
        report.now_ns = self.at.now_ns;
        report.seq = self.at.seq;
        report.stance = stance;
        report.stops_passed = self.stops_passed;
        report.links.clone_from(&self.ledger.links);
        report.free_since_real_ns = self.free_since_real_ns;
    }
}
