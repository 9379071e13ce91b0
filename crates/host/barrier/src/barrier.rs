//! The protocol's face to the agent, where real time comes in and measurements are taken.

use crate::{
    Config, Event, Lie, Local, Message, Packet, Position, Stats, Stop, Violation,
    message::Body,
    meter::{Meter, OpenPause},
    protocol::{Protocol, Tuning},
    skew::Skew,
    window,
};
use lockstep_device::{Tally, Terms, WarpRecord};
use std::{mem, ops::Range};

/// A peer that nothing wakes gets its warps this long after they happen, in real time.
const SHARE_AFTER_NS: u64 = 100_000_000;

/// One host's share of a cluster's clock. The crate's page says how to drive it.
#[derive(Debug)]
pub struct Barrier {
    flush_before_resume: bool,
    protocol: Protocol,
    meter: Meter,
    skews: Vec<Skew>,
    /// The latest real time that the owner has given.
    real_ns: u64,
    /// When a member last ran, or something else last stood in the way of a warp, and whether a message said so.
    free_since: OpenPause,
    share_at_real_ns: Option<u64>,
    loaned: Vec<WarpRecord>,
}

impl Barrier {
    /// The cluster starts as if at a stop: time begins once no host is [`Local::paused`].
    pub fn new(config: Config, real_ns: u64) -> Self {
        Self {
            flush_before_resume: config.flush_before_resume,
            protocol: Protocol::new(config, Tuning::default()),
            meter: Meter::default(),
            skews: vec![Skew::default(); config.hosts],
            real_ns,
            free_since: OpenPause { since_real_ns: real_ns.cast_signed(), crosses_hosts: false },
            share_at_real_ns: None,
            loaned: Vec::new(),
        }
    }

    fn elapse(&mut self, real_ns: u64) {
        let elapsed_ns = real_ns.saturating_sub(self.real_ns);
        self.real_ns += elapsed_ns;
        self.protocol.elapse(elapsed_ns);
    }

    fn note_unfree(&mut self, until_real_ns: i64, crosses_hosts: bool) {
        if until_real_ns > self.free_since.since_real_ns {
            self.free_since = OpenPause { since_real_ns: until_real_ns, crosses_hosts };
        }
    }

    pub fn receive(&mut self, real_ns: u64, from: usize, message: Message) -> Result<(), Violation> {
        self.elapse(real_ns);
        let (timing, real_ns) = (message.timing, self.real_ns.cast_signed());
        let skew_ns = self.skews.get_mut(from).ok_or(Violation("no such host"))?.observe(real_ns, timing);
        if message.letter.body.is_awaited() {
            self.note_unfree(timing.free_since_real_ns.saturating_add(skew_ns).min(real_ns), true);
            self.free_since.crosses_hosts = true;
            self.meter.woke();
        }
        if let Some(since_real_ns) = timing.paused_since_real_ns {
            let since_real_ns = since_real_ns.saturating_add(skew_ns);
            self.meter.open(OpenPause { since_real_ns, crosses_hosts: true }, real_ns);
        }
        self.protocol.receive(from, message.letter)?;
        if skew_ns != 0 && self.skews[from].owes_echo(real_ns) {
            self.protocol.write_to(from);
        }
        Ok(())
    }

    /// Moves the clock, and votes or warps if it can.
    pub fn step(&mut self, real_ns: u64, local: Local) {
        self.elapse(real_ns);
        let real_ns = self.real_ns.cast_signed();
        if self.protocol.is_obstructed() && self.protocol.events.is_empty() {
            self.note_unfree(real_ns, false);
        }
        if self.share_at_real_ns.take_if(|at_real_ns| *at_real_ns <= self.real_ns).is_some() {
            self.protocol.share_warps();
        }
        let outcome = self.protocol.step(local);
        self.meter.passed(mem::take(&mut self.protocol.passed));
        outcome.declined.into_iter().for_each(|reason| self.meter.declined(reason));
        if outcome.warped {
            self.meter.open(self.free_since, real_ns);
        }
        // A warp to a stop wakes no member.
        if matches!(self.protocol.events.back(), Some(Event::Stopped(_))) {
            self.meter.close_pause(real_ns);
            self.note_unfree(real_ns, false);
        }
        let share_at_real_ns = self.share_at_real_ns.unwrap_or(self.real_ns + SHARE_AFTER_NS);
        self.share_at_real_ns = self.protocol.withholds_warps().then_some(share_at_real_ns);
    }

    pub fn next_event(&mut self) -> Option<Event> {
        self.protocol.events.pop_front()
    }

    /// The next message and the host that it is for.
    pub fn next_message(&mut self) -> Option<(usize, Message)> {
        let (host, letter) = self.protocol.outgoing.pop_front()?;
        // If the warp wakes no member here, the pause ends where this message wakes one.
        let wakes = matches!(letter.body, Body::Grant(..) | Body::Token(..) | Body::Copy(..))
            && self.protocol.terms().is_none();
        let mut timing = self.skews[host].stamp(self.real_ns.cast_signed());
        timing.paused_since_real_ns = self.meter.open_pause.take_if(|_| wakes).map(|pause| pause.since_real_ns);
        timing.free_since_real_ns = self.free_since.since_real_ns;
        if let Body::Vote(_) | Body::Ballot { .. } = letter.body {
            self.meter.close_pause(timing.sent_real_ns);
        }
        Some((host, Message { letter, timing }))
    }

    /// When to step again if nothing else happens. It may be in the past.
    pub fn wake_at_real_ns(&self) -> Option<u64> {
        let clock_real_ns = self.protocol.sleep_real_ns().map(|sleep_ns| self.real_ns.saturating_add(sleep_ns));
        clock_real_ns.into_iter().chain(self.share_at_real_ns).min()
    }

    /// Whether this host may act at its reading, as by giving outside input a time.
    pub fn is_awake(&self) -> bool {
        self.protocol.is_awake()
    }

    /// Whether a warp's pause lasts until a member runs here.
    pub fn is_pausing(&self) -> bool {
        self.meter.open_pause.is_some()
    }

    /// Whether that pause has waited for a message.
    pub fn is_pausing_across_hosts(&self) -> bool {
        self.meter.open_pause.is_some_and(|pause| pause.crosses_hosts)
    }

    /// Whether [`Local::held`] is in force: no warp can begin on any host until it is cleared.
    pub fn hold_granted(&self) -> bool {
        self.protocol.hold_granted()
    }

    /// The terms of a window that opens now, if anything here is due. The agent may lower the limit and the loan.
    pub fn terms(&self) -> Option<Terms> {
        let terms = self.protocol.terms()?;
        Some(if self.flush_before_resume { Terms { loan_until_ns: 0, ..terms } } else { terms })
    }

    /// Checks how a window ended and adopts its reading. Its loaned warps become events.
    pub fn end_window(
        &mut self,
        terms: &Terms,
        now_ns: u64,
        tally: &Tally,
        read_slot: impl Fn(usize) -> Option<WarpRecord>,
    ) -> Result<(), Lie> {
        window::end(&mut self.protocol, terms, now_ns, tally, read_slot, &mut self.loaned)?;
        self.loaned.iter().for_each(|record| self.meter.stats.pauses.record(record.pause_ns));
        self.meter.passed(mem::take(&mut self.protocol.passed));
        self.meter.ran(tally);
        self.note_unfree(tally.ended_host_ns.cast_signed(), false);
        Ok(())
    }

    /// Whether a warp that members made in the last window overlaps this span.
    pub fn members_warped_in(&self, span_ns: Range<u64>) -> bool {
        let next = self.loaned.get(self.loaned.partition_point(|warp| warp.to_ns <= span_ns.start));
        next.is_some_and(|warp| warp.from_ns < span_ns.end)
    }

    /// Sends a packet to another host. This host must [be awake](Self::is_awake).
    pub fn send_packet(&mut self, host: usize, packet: Packet) {
        self.protocol.send_packet(host, packet);
    }

    /// Asks every host to stop at the stop's time, or as soon after it as all can, and to see its payload there.
    ///
    /// The time is exact if it is asked for at a stop, or at least one lookahead after something that this host does.
    pub fn ask_stop(&mut self, stop: Stop) {
        self.protocol.ask_stop(stop);
    }

    /// Every host must set the same, at the same stop.
    pub fn set_lookahead(&mut self, lookahead_ns: u64) {
        self.protocol.lookahead_ns = lookahead_ns;
    }

    pub fn now_ns(&self) -> u64 {
        self.protocol.at.now_ns
    }

    /// A host whose members are idle may be behind the others, except at a stop.
    pub fn position(&self) -> Position {
        self.protocol.at
    }

    pub fn stats(&self) -> &Stats {
        &self.meter.stats
    }
}
