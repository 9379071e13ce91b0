//! When a connection tries again and when it gives up. The figures are Linux's.

use super::{
    buffers::Buffer,
    connection::{Connection, Context, State},
    receiver::AckDue,
    recovery::Phase,
    round_trip::{FIRST_TIMEOUT_NS, MIN_TIMEOUT_NS, TICK_NS},
};
use crate::{Error, Options, SECOND, Sysctls};

const MAX_TIMEOUT_NS: u64 = 120 * SECOND;
/// How long a peer that has taken its window back may be silent. While it answers, it is waited for.
/// Linux's long timers run about a second late, which counts against its two timeouts.
const REFUSER_SILENCE_NS: u64 = 2 * MAX_TIMEOUT_NS - SECOND;
/// `tcp_syn_linear_timeouts`: this many SYNs are repeated before backing off.
const LINEAR_SYN_RETRIES: u32 = 4;
/// What a `tcp_orphan_retries` of zero stands for.
const ORPHAN_RETRIES: u32 = 8;
/// The length of TIME_WAIT.
const WAIT_OUT_NS: u64 = 60 * SECOND;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Action {
    Retransmit,
    ProbeWindow,
}

#[derive(Default)]
pub struct Timer {
    armed: Option<(Action, u64)>,
    /// When to send the tail loss probe of RFC 8985: one early try that does not count as a timeout.
    tail_probe_ns: Option<u64>,
    has_probed_tail: bool,
    /// When to stop waiting for segments that others have overtaken.
    overtaken_ns: Option<u64>,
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
        (self.tail_probe_ns, self.has_probed_tail, self.overtaken_ns) = (None, false, None);
    }

    pub fn await_overtaken(&mut self, now_ns: u64, due_ns: Option<u64>) {
        self.overtaken_ns = due_ns.map(|due_ns| now_ns + in_ticks_ns(due_ns - now_ns));
        self.tail_probe_ns = None;
    }

    pub fn heard(&mut self, now_ns: u64) {
        (self.heard_ns, self.probes) = (now_ns, 0);
    }
}

/// How long Linux's short timers take: half a tick is added, and they fire within the tick after the next whole one.
fn in_ticks_ns(ns: u64) -> u64 {
    (ns + TICK_NS / 2).next_multiple_of(TICK_NS) + TICK_NS / 2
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
        let wait_ns = if self.state == State::FinWait2 {
            context.sysctls.complete(context.options).fin_wait_ns
        } else {
            Some(WAIT_OUT_NS)
        };
        let Some(wait_ns) = wait_ns else { return self.abort(context, None) };
        self.timer.lapses_ns = Some(context.now_ns + wait_ns);
        if self.orphan {
            self.receive.shut = true;
            self.incoming = Buffer::default();
        }
    }

    pub(super) fn timeout_ns(&self) -> u64 {
        backed_off_ns(self.round_trip.timeout_ns(), self.timer.backoff)
    }

    /// Arms the timer for what is undelivered. `sent_new` says that a segment just went for the first time.
    pub(super) fn arm(&mut self, context: &Context, sent_new: bool) {
        let (in_flight, is_open) = (self.send.next > self.send.unacknowledged, self.send.window_end > self.send.next);
        match self.timer.armed {
            None if !in_flight => self.arm_for(context, Action::ProbeWindow),
            // The window has opened, and what is left waits only for its cork.
            Some((Action::ProbeWindow, _)) if !in_flight && is_open && self.timer.backoff > 0 => {
                self.timer.stop();
                self.arm_for(context, Action::ProbeWindow);
            }
            None | Some((Action::ProbeWindow, _)) if in_flight => {
                (self.timer.troubled_ns, self.timer.backoff) = (None, 0);
                self.restart_timeout(context);
                self.arm_tail_probe(context);
            }
            _ if sent_new => self.arm_tail_probe(context),
            _ => {}
        }
    }

    pub(super) fn restart_timeout(&mut self, context: &Context) {
        self.arm_for(context, Action::Retransmit);
    }

    /// With one segment in flight, the probe leaves time for a delayed acknowledgement.
    fn arm_tail_probe(&mut self, context: &Context) {
        let trips_ns = self.round_trip.mean_ns.map_or(FIRST_TIMEOUT_NS, |mean_ns| 2 * mean_ns);
        let wait_ns = in_ticks_ns(trips_ns + if self.flights.unacknowledged() == 1 { MIN_TIMEOUT_NS } else { 0 });
        let may_probe = self.is_untroubled() && !self.timer.has_probed_tail;
        let armed = self.timer.armed.filter(|_| may_probe);
        self.timer.tail_probe_ns = armed.map(|(_, timeout_ns)| timeout_ns.min(context.now_ns + wait_ns));
    }

    /// Sends new data if there is any that may go, and else the last segment again. An earlier probe must have been judged.
    fn probe_tail(&mut self, context: &mut Context) {
        self.timer.has_probed_tail = true;
        if self.recovery.probed_end.is_none()
            && !self.send_new(context, self.full_bytes())
            && let Some(tail) = self.flights.tail()
        {
            self.recovery.probed_end = Some(tail.end);
            self.flights.resend(tail.clone(), context.now_ns);
            self.send_data(context, tail);
        }
        self.restart_timeout(context);
    }

    fn arm_for(&mut self, context: &Context, action: Action) {
        let give_up_ns = match (self.timer.troubled_ns, context.options.user_timeout_ns) {
            (Some(since_ns), limit_ns @ 1..) => since_ns + limit_ns,
            _ => u64::MAX,
        };
        self.timer.armed = Some((action, give_up_ns.min(context.now_ns + self.timeout_ns())));
    }

    fn keep_alive_ns(&self, options: &Options, sysctls: &Sysctls) -> Option<u64> {
        let kept = matches!(self.state, State::Established | State::CloseWait | State::FinWait2) && !self.orphan;
        (kept && options.keep_alive && self.timer.armed.is_none()).then(|| match &self.timer {
            timer if timer.probes > 0 => timer.probed_ns + sysctls.complete(options).keep_interval_ns,
            timer => timer.heard_ns.max(timer.keep_alive_from_ns) + sysctls.complete(options).keep_idle_ns,
        })
    }

    pub fn deadline_ns(&self, options: &Options, sysctls: &Sysctls) -> Option<u64> {
        let Timer { armed, tail_probe_ns, overtaken_ns, .. } = self.timer;
        let ack_ns = if let AckDue::At(at_ns) = self.receive.ack_due { Some(at_ns) } else { None };
        let main_ns = armed.map(|(_, at_ns)| at_ns).or_else(|| self.keep_alive_ns(options, sysctls));
        let times_ns = [main_ns, tail_probe_ns, overtaken_ns, ack_ns].map(|at_ns| at_ns.unwrap_or(u64::MAX));
        Some(times_ns.into_iter().fold(u64::MAX, u64::min)).filter(|at_ns| *at_ns != u64::MAX)
    }

    /// Acts on one of the timers that are due.
    pub fn on_deadline(&mut self, context: &mut Context) {
        let now_ns = context.now_ns;
        if matches!(self.receive.ack_due, AckDue::At(at_ns) if at_ns <= now_ns) {
            self.set_quick_ack(true);
        } else if self.timer.tail_probe_ns.take_if(|at_ns| *at_ns <= now_ns).is_some() {
            self.probe_tail(context);
        } else if self.timer.overtaken_ns.take_if(|at_ns| *at_ns <= now_ns).is_some() {
            let was_open = self.recovery.phase == Phase::Open;
            self.find_losses(context);
            if was_open && self.recovery.phase == Phase::Repair {
                self.pace_repair(1, false);
            }
            self.transmit(context);
        } else if let Some((action, _)) = self.timer.armed.filter(|&(_, at_ns)| at_ns <= now_ns) {
            self.try_again(context, action);
        } else if self.keep_alive_ns(context.options, context.sysctls).is_some_and(|at_ns| at_ns <= now_ns) {
            self.keep_alive(context);
        }
    }

    fn try_again(&mut self, context: &mut Context, action: Action) {
        // With the window open, it was a cork that held the data.
        if action == Action::ProbeWindow && self.send.window_end > self.send.next {
            self.timer.stop();
            self.send.pushed = self.data_end();
            return self.transmit(context);
        }
        let since_ns = *self.timer.troubled_ns.get_or_insert(context.now_ns);
        if self.gives_up(context, action, context.now_ns - since_ns) {
            return self.finish(context, self.soft_error.or(Some(Error::TimedOut)));
        }
        if action == Action::ProbeWindow {
            self.timer.probes += 1;
            self.send_probe(context, self.send.unacknowledged - 1);
        } else if self.in_handshake() {
            self.timer.retransmits += 1;
            self.send_syn(context);
        } else {
            self.time_out(context);
            self.timer.retransmits += 1;
            self.timer.await_overtaken(context.now_ns, None);
        }
        if self.state != State::SynSent || self.timer.retransmits > LINEAR_SYN_RETRIES {
            self.timer.backoff += 1;
        }
        self.arm_for(context, action);
    }

    fn gives_up(&self, context: &Context, action: Action, elapsed_ns: u64) -> bool {
        let Timer { armed, retransmits, probes, heard_ns, .. } = self.timer;
        let (options, sysctls) = (context.sysctls.complete(context.options), context.sysctls);
        let retries = match sysctls.tcp_orphan_retries {
            _ if !self.orphan => sysctls.tcp_retries2,
            0 => ORPHAN_RETRIES,
            retries => retries,
        };
        let limit_ns = |default_ns| if options.user_timeout_ns == 0 { default_ns } else { options.user_timeout_ns };
        match self.state {
            State::SynSent => {
                retransmits >= options.syn_retries + LINEAR_SYN_RETRIES
                    || elapsed_ns >= limit_ns(patience_ns(options.syn_retries, FIRST_TIMEOUT_NS))
            }
            State::SynReceived => {
                retransmits >= sysctls.tcp_synack_retries.max(options.defer_accept_retries)
                    || elapsed_ns >= limit_ns(u64::MAX)
            }
            _ if self.orphan && self.timeout_ns() == MAX_TIMEOUT_NS => true,
            _ if action == Action::ProbeWindow => probes >= retries || elapsed_ns >= limit_ns(u64::MAX),
            _ if self.send.is_refused && !self.orphan => {
                // A timer that runs late, as after a freeze, has not given the peer more chances.
                armed.is_some_and(|(_, due_ns)| due_ns > heard_ns + REFUSER_SILENCE_NS)
                    || elapsed_ns >= limit_ns(u64::MAX)
            }
            _ => retransmits > 0 && elapsed_ns >= limit_ns(patience_ns(retries, MIN_TIMEOUT_NS)),
        }
    }

    fn keep_alive(&mut self, context: &mut Context) {
        let timer = &mut self.timer;
        let dead = match context.options.user_timeout_ns {
            0 => timer.probes >= context.sysctls.complete(context.options).keep_count,
            limit_ns => timer.probes > 0 && context.now_ns - timer.heard_ns >= limit_ns,
        };
        if dead {
            return self.abort(context, self.soft_error.or(Some(Error::TimedOut)));
        }
        timer.probes += 1;
        timer.probed_ns = context.now_ns;
        self.send_probe(context, self.send.unacknowledged - 1);
    }
}
