//! Turns what the protocol does into [`Stats`].

use crate::{Stats, protocol::Outcome};

/// A warp's pause that no member has ended yet.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OpenPause {
    pub since_real_ns: i64,
    pub crosses_hosts: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Meter {
    pub stats: Stats,
    pub open_pause: Option<OpenPause>,
    /// Idle time before this reading is counted, or was not idle.
    counted_ns: u64,
    /// A bit for each reason that this idle spell has been counted under.
    declined: u8,
}

impl Meter {
    pub fn starting_at(now_ns: u64) -> Self {
        Self { counted_ns: now_ns, ..Self::default() }
    }

    pub fn stepped(&mut self, outcome: Outcome, now_ns: u64, local_idle: bool) {
        if let Some(since_ns) = outcome.all_idle_since_ns {
            self.stats.idle_ns += now_ns.saturating_sub(since_ns.max(self.counted_ns));
        }
        if outcome.all_idle_since_ns.is_some() || !local_idle {
            self.counted_ns = now_ns;
        }
        if let Some(reason) = outcome.declined
            && self.declined & 1 << reason as u8 == 0
        {
            self.declined |= 1 << reason as u8;
            reason.count_in(&mut self.stats.declined);
        }
    }

    pub fn ran(&mut self, woke_real_ns: i64, now_ns: u64) {
        self.close_pause(woke_real_ns);
        self.counted_ns = now_ns;
        self.declined = 0;
    }

    /// Opens a pause. One that is still open belongs to a warp that woke no member, and ends here.
    pub fn open(&mut self, pause: OpenPause, real_ns: i64) {
        let chained = self.open_pause.is_some();
        self.close_pause(real_ns);
        self.open_pause = Some(if chained { OpenPause { since_real_ns: real_ns, ..pause } } else { pause });
    }

    pub fn close_pause(&mut self, real_ns: i64) {
        if let Some(OpenPause { since_real_ns, crosses_hosts }) = self.open_pause.take() {
            let pause_ns = u64::try_from(real_ns.saturating_sub(since_real_ns)).unwrap_or(0);
            self.stats.pauses.record(pause_ns);
            if crosses_hosts {
                self.stats.cross_host_pauses.record(pause_ns);
            }
        }
    }
}
