//! The plain barrier: host 0 pauses the others, collects votes, logs the warp and resumes them.

use super::Protocol;
use crate::message::{Call, Stance};
use lockstep_device::NEVER;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Polling {
    #[default]
    Closed,
    /// This host has been asked for its vote.
    Asked,
    /// The decider waits for votes, but not for a straggler's.
    Open { give_up_ns: u64 },
}

impl Polling {
    pub fn stance(self, deadline_ns: u64) -> Stance {
        if self == Self::Asked { Stance::Voted { deadline_ns } } else { Stance::Idle { deadline_ns } }
    }

    pub fn owes_answer(self) -> bool {
        self == Self::Asked
    }

    pub fn answered(&mut self) {
        *self = Self::Closed;
    }

    pub fn give_up_ns(self) -> u64 {
        if let Self::Open { give_up_ns } = self { give_up_ns } else { NEVER }
    }
}

impl Protocol {
    /// Opens a round if one looks worthwhile, and ends one that has warped or failed.
    pub(super) fn poll_votes(&mut self, warped: bool) {
        let now_ns = self.at.now_ns;
        let willing = self.willing() && !self.stopped && self.mode != crate::Mode::Off;
        if let Polling::Open { give_up_ns } = self.polling {
            let pending = self.ledger.others().any(|report| self.ledger.called(report.host));
            if warped || !willing || !pending || now_ns >= give_up_ns {
                self.polling = Polling::Closed;
                self.other_hosts().for_each(|host| self.call(host, Call::Release));
            }
            return;
        }
        let own_ns = self.local.deadline_ns.min(self.next_stop_ns());
        let earliest_ns = self.ledger.others().try_fold(own_ns, |earliest_ns, report| match report.stance {
            Stance::Idle { deadline_ns } => Some(earliest_ns.min(deadline_ns)),
            _ => None,
        });
        let near_ns = now_ns.saturating_add(self.tuning.least_gap_ns + self.tuning.patience_ns + 1);
        let worthwhile = earliest_ns.is_some_and(|earliest_ns| earliest_ns != NEVER && earliest_ns > near_ns);
        if willing && worthwhile && self.peers.len() > 1 && self.ledger.settled() {
            self.polling = Polling::Open { give_up_ns: now_ns.saturating_add(self.tuning.lag_ns / 2) };
            self.other_hosts().for_each(|host| self.call(host, Call::Pause));
        }
    }
}
