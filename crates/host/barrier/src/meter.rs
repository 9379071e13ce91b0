//! Turns what the protocol does into [`Stats`].

use crate::{Decline, Stats, protocol::Passed};
use lockstep_device::Tally;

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
    /// A bit for each reason that this idle spell has been counted under.
    declined: u8,
}

impl Meter {
    pub fn passed(&mut self, passed: Passed) {
        self.stats.busy_ns += passed.busy_ns;
        self.stats.transit_ns += passed.transit_ns;
        self.stats.short_gap_ns += passed.short_gap_ns;
        self.stats.paced_ns += passed.paced_ns;
    }

    pub fn declined(&mut self, reason: Decline) {
        if self.declined & 1 << reason as u8 == 0 {
            self.declined |= 1 << reason as u8;
            reason.count_in(&mut self.stats.declined);
        }
    }

    /// An idle spell has ended, here or on another host.
    pub fn woke(&mut self) {
        self.declined = 0;
    }

    pub fn ran(&mut self, tally: &Tally) {
        self.stats.late_transit_ns = self.stats.late_transit_ns.saturating_add(tally.late_transit_ns);
        self.woke();
        self.close_pause(tally.began_host_ns.cast_signed());
        let counts = &mut self.stats.declined;
        let gaps = [tally.busy_gaps, tally.transit_gaps, tally.short_gaps];
        for (count, more) in [&mut counts.busy, &mut counts.message, &mut counts.short].into_iter().zip(gaps) {
            *count += more.min(u32::MAX.into());
        }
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
