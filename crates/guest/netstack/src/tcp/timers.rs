//! When a connection tries again and when it gives up. The figures are Linux's defaults.

use super::connection::{Connection, Context, Position, State};
use crate::{Error, MILLISECOND, Options, SECOND};
use bytes::BytesMut;

const FIRST_TIMEOUT_NS: u64 = SECOND;
pub const MIN_TIMEOUT_NS: u64 = 200 * MILLISECOND;
const MAX_TIMEOUT_NS: u64 = 120 * SECOND;
/// `tcp_syn_linear_timeouts`: this many SYNs are repeated before backing off.
const LINEAR_SYN_RETRIES: u32 = 4;
const SYN_ACK_RETRIES: u32 = 5;
/// `tcp_retries2`.
const RETRIES: u32 = 15;
const ORPHAN_RETRIES: u32 = 8;
/// The length of TIME_WAIT.
const WAIT_OUT_NS: u64 = 60 * SECOND;
/// Linux's timers run on ticks, and its timeouts come out this much above their nominal value.
const TICK_NS: u64 = 4 * MILLISECOND;

/// The estimate of RFC 6298.
#[derive(Default)]
pub struct RoundTrip {
    pub mean_ns: Option<u64>,
    pub deviation_ns: u64,
}

impl RoundTrip {
    pub fn sample(&mut self, ns: u64) {
        (self.mean_ns, self.deviation_ns) = match self.mean_ns {
            None => (Some(ns), ns / 2),
            Some(mean_ns) => (Some((7 * mean_ns + ns) / 8), (3 * self.deviation_ns + mean_ns.abs_diff(ns)) / 4),
        };
    }

    fn timeout_ns(&self) -> u64 {
        let margin_ns = (4 * self.deviation_ns).max(MIN_TIMEOUT_NS);
        self.mean_ns.map_or(FIRST_TIMEOUT_NS, |mean_ns| mean_ns + margin_ns + TICK_NS)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Action {
    /// The tail loss probe of RFC 8985: one early try that does not count as a timeout.
    ProbeTail,
    Retransmit,
    ProbeWindow,
}

#[derive(Default)]
pub struct Timer {
    armed: Option<(Action, u64)>,
    /// Timeouts in a row.
    pub retransmits: u32,
    /// Keep-alive or window probes that have had no answer.
    pub probes: u32,
    backoff: u32,
    /// When the present run of timeouts or window probes began.
    pub troubled_ns: Option<u64>,
    pub heard_ns: u64,
    probed_ns: u64,
    pub keep_alive_from_ns: u64,
    /// When the connection lapses. Nothing is sent then, so no timer is armed for it.
    pub lapses_ns: Option<u64>,
    /// The deadline under which the stack has filed this connection.
    pub filed_ns: Option<u64>,
}

impl Timer {
    /// Forgets the trouble so far, on progress or at the end.
    pub fn stop(&mut self) {
        (self.armed, self.troubled_ns, self.retransmits, self.backoff) = (None, None, 0, 0);
    }

    pub fn heard(&mut self, now_ns: u64) {
        (self.heard_ns, self.probes) = (now_ns, 0);
    }
}

/// How long Linux lets `retries` retransmissions take, whatever the real timeout is.
fn patience_ns(retries: u32, first_ns: u64) -> u64 {
    (0..=retries).map(|backoff| backed_off_ns(first_ns, backoff)).sum()
}

fn backed_off_ns(first_ns: u64, backoff: u32) -> u64 {
    (first_ns.min(MAX_TIMEOUT_NS) << backoff.min(16)).min(MAX_TIMEOUT_NS)
}

impl Connection {
    /// Sends the first SYN.
    pub fn start(&mut self, context: &mut Context) {
        self.send_syn(context);
        self.timer.troubled_ns = Some(context.now_ns);
        self.arm_for(context, Action::Retransmit);
    }

    pub(super) fn wait_out(&mut self, context: &mut Context) {
        let wait_ns = if self.state == State::FinWait2 { context.options.fin_wait_ns } else { Some(WAIT_OUT_NS) };
        let Some(wait_ns) = wait_ns else { return self.abort(context, None) };
        self.timer.lapses_ns = Some(context.now_ns + wait_ns);
        if self.orphan {
            self.receive.shut = true;
            self.incoming = BytesMut::new();
        }
    }

    pub(super) fn timeout_ns(&self) -> u64 {
        backed_off_ns(self.round_trip.timeout_ns(), self.timer.backoff)
    }

    /// Arms the timer for what is undelivered. `sent_new` says that a segment just went for the first time.
    pub(super) fn arm(&mut self, context: &Context, sent_new: bool) {
        let in_flight = self.send.highest > self.send.unacknowledged;
        match self.timer.armed {
            None if !in_flight => self.arm_for(context, Action::ProbeWindow),
            None | Some((Action::ProbeWindow, _)) if in_flight => {
                self.timer.stop();
                self.arm_tail_probe(context, u64::MAX);
            }
            Some((Action::ProbeTail, at_ns)) if sent_new => self.arm_tail_probe(context, at_ns),
            _ => {}
        }
    }

    /// With one segment in flight, the probe waits a whole timeout.
    fn arm_tail_probe(&mut self, context: &Context, latest_ns: u64) {
        let several = self.send.highest - self.send.unacknowledged > self.send.segment_bytes as Position;
        let wait_ns = match self.round_trip.mean_ns {
            Some(mean_ns) if several => 2 * (mean_ns + TICK_NS),
            _ => u64::MAX,
        };
        self.timer.armed = Some((Action::ProbeTail, latest_ns.min(context.now_ns + wait_ns.min(self.timeout_ns()))));
    }

    fn arm_for(&mut self, context: &Context, action: Action) {
        let give_up_ns = match (self.timer.troubled_ns, context.options.user_timeout_ns) {
            (Some(since_ns), limit_ns @ 1..) => since_ns + limit_ns,
            _ => u64::MAX,
        };
        self.timer.armed = Some((action, give_up_ns.min(context.now_ns + self.timeout_ns())));
    }

    pub fn deadline_ns(&self, options: &Options) -> Option<u64> {
        let timer = &self.timer;
        let kept = matches!(self.state, State::Established | State::CloseWait | State::FinWait2) && !self.orphan;
        match timer.armed {
            Some((_, at_ns)) => Some(at_ns),
            None if !(kept && options.keep_alive) => None,
            None if timer.probes > 0 => Some(timer.probed_ns + options.keep_interval_ns),
            None => Some(timer.heard_ns.max(timer.keep_alive_from_ns) + options.keep_idle_ns),
        }
    }

    /// Acts on the deadline, which has come.
    pub fn on_deadline(&mut self, context: &mut Context) {
        let Some((action, _)) = self.timer.armed else { return self.keep_alive(context) };
        if action == Action::ProbeTail {
            let last = self.send.highest.min(self.data_end()) - self.send.segment_bytes as Position;
            self.resend(context, last.max(self.send.unacknowledged), self.send.highest);
            return self.arm_for(context, Action::Retransmit);
        }
        // With the window open, it was a cork that held the data.
        if action == Action::ProbeWindow && self.send.window_end > self.send.next {
            self.timer.stop();
            self.send.pushed = self.data_end();
            return self.transmit(context);
        }
        let since_ns = *self.timer.troubled_ns.get_or_insert(context.now_ns);
        if self.gives_up(context.options, action, context.now_ns - since_ns) {
            return self.finish(context, Some(Error::TimedOut));
        }
        if action == Action::ProbeWindow {
            self.timer.probes += 1;
            self.send_probe(context);
        } else if self.in_handshake() {
            self.timer.retransmits += 1;
            self.send_syn(context);
        } else {
            self.timer.retransmits += 1;
            self.send.repaired = self.send.unacknowledged;
            self.send.next = self.resend(context, self.send.unacknowledged, self.send.highest);
        }
        if self.state != State::SynSent || self.timer.retransmits > LINEAR_SYN_RETRIES {
            self.timer.backoff += 1;
        }
        self.arm_for(context, action);
    }

    fn gives_up(&self, options: &Options, action: Action, elapsed_ns: u64) -> bool {
        let Timer { retransmits, probes, .. } = self.timer;
        let retries = if self.orphan { ORPHAN_RETRIES } else { RETRIES };
        let limit_ns = |default_ns| if options.user_timeout_ns == 0 { default_ns } else { options.user_timeout_ns };
        match self.state {
            State::SynSent => {
                retransmits >= options.syn_retries + LINEAR_SYN_RETRIES
                    || elapsed_ns >= limit_ns(patience_ns(options.syn_retries, FIRST_TIMEOUT_NS))
            }
            State::SynReceived => {
                retransmits >= SYN_ACK_RETRIES.max(options.defer_accept_retries) || elapsed_ns >= limit_ns(u64::MAX)
            }
            _ if self.orphan && self.timeout_ns() == MAX_TIMEOUT_NS => true,
            _ if action == Action::ProbeWindow => probes >= retries || elapsed_ns >= limit_ns(u64::MAX),
            _ => elapsed_ns >= limit_ns(patience_ns(retries, MIN_TIMEOUT_NS)),
        }
    }

    fn keep_alive(&mut self, context: &mut Context) {
        let timer = &mut self.timer;
        let dead = match context.options.user_timeout_ns {
            0 => timer.probes >= context.options.keep_count,
            limit_ns => timer.probes > 0 && context.now_ns - timer.heard_ns >= limit_ns,
        };
        if dead {
            return self.abort(context, Some(Error::TimedOut));
        }
        timer.probes += 1;
        timer.probed_ns = context.now_ns;
        self.send_probe(context);
    }
}
