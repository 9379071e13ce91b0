//! One connection's state, and what a program can do to it.

use super::{
    buffers::{Appetite, Buffer},
    congestion::Congestion,
    laps::Laps,
    receiver::{AckDue, Receiver},
    recovery::{Phase, Recovery},
    round_trip::RoundTrip,
    scoreboard::{Fate, Scoreboard},
    timers::Timer,
};
use crate::{
    Error, MTU, Options, Ready, SocketId, Sysctls,
    link::Link,
    pool::{LEAST_BYTES, Share},
};
use core::net::SocketAddr;
use smoltcp::wire::TcpSeqNumber;

/// Leaves room for the largest IP and TCP headers that we send.
pub const MAX_BATCH_BYTES: usize = MTU - 40 - 60;

/// The states of TCP, numbered as Linux does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Established = 1,
    SynSent,
    SynReceived,
    FinWait1,
    FinWait2,
    TimeWait,
    Closed,
    CloseWait,
    LastAck,
    Listen,
    Closing,
}

/// Figures for `TCP_INFO`.
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpInfo {
    pub retransmits: u32,
    pub probes: u32,
    pub timeout_ns: u64,
    pub round_trip_ns: u64,
    pub round_trip_variance_ns: u64,
    pub least_round_trip_ns: u64,
    pub segment_bytes: usize,
    pub unsent_bytes: usize,
    pub unacknowledged_segments: usize,
    pub sacked_segments: usize,
    pub lost_segments: usize,
    pub resent_segments: usize,
    pub total_resent_segments: u32,
    /// The congestion window and the end of slow start, in segments.
    pub window: u32,
    pub threshold: u32,
    /// Linux's `tcp_ca_state`.
    pub trouble: u8,
    pub is_interactive: bool,
    pub acknowledged_bytes: u64,
    pub received_bytes: u64,
    /// When data last went, when it last came, and when anything did.
    pub sent_ns: u64,
    pub received_ns: u64,
    pub heard_ns: u64,
}

/// A place in one direction's stream. The SYN is at 0, data starts at 1, and it never wraps.
pub type Position = i64;

/// Converts between one direction's positions and its sequence numbers.
#[derive(Clone, Copy, Default)]
pub struct Origin(pub TcpSeqNumber);

impl Origin {
    pub fn number(self, position: Position) -> TcpSeqNumber {
        TcpSeqNumber(self.0.0.wrapping_add(position as i32))
    }

    pub fn position(self, number: TcpSeqNumber, near: Position) -> Position {
        near + Position::from(number.0.wrapping_sub(self.number(near).0))
    }
}

/// What a connection needs from outside for one step.
pub struct Context<'a> {
    pub now_ns: u64,
    pub options: &'a mut Options,
    pub sysctls: &'a Sysctls,
    pub link: &'a mut Link,
    /// What the step made the socket newly ready for.
    pub wake: Ready,
    /// The step brings the connection's deadline no further forward than this.
    pub not_before_ns: u64,
}

impl<'a> Context<'a> {
    pub fn new(now_ns: u64, options: &'a mut Options, sysctls: &'a Sysctls, link: &'a mut Link) -> Self {
        Self { now_ns, options, sysctls, link, wake: Ready::empty(), not_before_ns: 0 }
    }
}

#[derive(Default)]
pub struct Sender {
    pub origin: Origin,
    /// The position of the first byte of `Connection::outgoing`.
    pub data_start: Position,
    pub unacknowledged: Position,
    /// The first position that has never been sent.
    pub next: Position,
    pub window_end: Position,
    /// The peer has closed its window on data that it had allowed, and drops that. Only timers send meanwhile.
    pub is_refused: bool,
    pub largest_window: Position,
    /// The peer advertises windows in units of `1 << window_shift` bytes.
    pub window_shift: u8,
    /// When data last went.
    pub sent_ns: u64,
    /// The end of the last short segment. Nagle's rule allows one of them in flight.
    pub short_end: Position,
    /// The last write said that more follows.
    pub more: bool,
    /// No cork holds back the data below this.
    pub pushed: Position,
    /// A write found the pool full. It has no room until some of its own data is acknowledged.
    pub is_starved: bool,
    /// The program has no more to send.
    pub shut: bool,
}

pub struct Connection {
    pub state: State,
    pub local: SocketAddr,
    pub remote: SocketAddr,
    pub outgoing: Buffer,
    pub incoming: Buffer,
    pub error: Option<Error>,
    /// What ICMP has said since the peer was last heard. It is reported in place of a time-out.
    pub(super) soft_error: Option<Error>,
    /// No program holds the socket any more.
    pub orphan: bool,
    /// `connect` has not yet told its caller the outcome.
    pub connecting: bool,
    /// The listener whose handshake this is, until that completes.
    pub parent: Option<SocketId>,
    /// The stack has counted it among those that await an acknowledgement.
    pub(super) is_counted: bool,
    pub(super) share: Share,
    pub(super) send: Sender,
    pub(super) flights: Scoreboard,
    pub(super) congestion: Congestion,
    pub(super) recovery: Recovery,
    pub(super) receive: Receiver,
    pub(super) appetite: Appetite,
    pub(super) laps: Laps,
    pub(super) round_trip: RoundTrip,
    pub(super) timer: Timer,
}

impl Connection {
    /// A connection that has yet to send its SYN.
    pub fn new(local: SocketAddr, remote: SocketAddr, origin: Origin, share: Share) -> Self {
        let (outgoing, incoming, congestion, recovery, receive, appetite, round_trip, timer) = Default::default();
        Self {
            state: State::SynSent,
            local,
            remote,
            outgoing,
            incoming,
            error: None,
            soft_error: None,
            orphan: false,
            connecting: false,
            parent: None,
            is_counted: false,
            share,
            send: Sender { origin, data_start: 1, ..Sender::default() },
            flights: Scoreboard::new(536),
            congestion,
            recovery,
            receive,
            appetite,
            laps: Laps::default(),
            round_trip,
            timer,
        }
    }

    pub fn in_handshake(&self) -> bool {
        matches!(self.state, State::SynSent | State::SynReceived)
    }

    /// The position after the last byte written, where a FIN goes.
    pub(super) fn data_end(&self) -> Position {
        self.send.data_start + self.outgoing.len() as Position
    }

    /// Whether the peer has yet to confirm data or a FIN.
    pub fn has_undelivered(&self) -> bool {
        !self.outgoing.is_empty() || matches!(self.state, State::FinWait1 | State::Closing | State::LastAck)
    }

    pub(super) fn has_room(&self, options: &Options) -> bool {
        let limit = options.unsent_low_water_bytes;
        !self.send.is_starved
            && self.outgoing.len() <= options.send_buffer_bytes / 3 * 2
            && (limit == 0 || 2 * self.unsent_bytes() < limit)
    }

    /// How much more the pool lets it queue.
    pub(super) fn pool_room(&self) -> usize {
        self.share.pool.free_bytes().max(LEAST_BYTES.saturating_sub(self.outgoing.len()))
    }

    fn unsent_bytes(&self) -> usize {
        (self.data_end() - self.send.next.max(1)).max(0) as usize
    }

    pub fn buffered_bytes(&self) -> usize {
        self.outgoing.len() + self.incoming.len() + self.receive.early_bytes
    }

    pub fn ready(&self, options: &Options) -> Ready {
        let mut ready = Ready::empty();
        let enough = self.incoming.len() >= options.receive_low_water_bytes.min(options.receive_buffer_bytes / 2);
        ready.set(Ready::READ, self.receive.shut || enough);
        ready.set(Ready::WRITE, !self.in_handshake() && (self.send.shut || self.has_room(options)));
        ready.set(Ready::READ_HANG_UP, self.receive.shut);
        ready.set(Ready::HANG_UP, self.receive.shut && self.send.shut);
        ready.set(Ready::ERROR, self.error.is_some());
        ready
    }

    /// How many bytes a write would take now.
    pub fn room(&mut self, options: &Options) -> Result<usize, Error> {
        match self.free_bytes(options) {
            _ if self.send.shut => Err(self.error.take().unwrap_or(Error::BrokenPipe)),
            room if room == 0 || self.in_handshake() => Err(Error::WouldBlock),
            room => Ok(room),
        }
    }

    /// Like Linux, it passes the buffer's size and the mark for unsent data to fill a batch.
    pub(super) fn free_bytes(&self, options: &Options) -> usize {
        let (limit, unsent) = (options.unsent_low_water_bytes, self.unsent_bytes());
        let below_mark = if limit == 0 { usize::MAX } else { limit.saturating_sub(unsent) };
        let room = options.send_buffer_bytes.saturating_sub(self.outgoing.len()).min(below_mark);
        let (full_bytes, most_bytes) = (self.full_bytes(), MAX_BATCH_BYTES.min(self.send.largest_window as usize / 2));
        let batch_bytes = (most_bytes / full_bytes).max(1) * full_bytes;
        ((unsent + room).next_multiple_of(batch_bytes) - unsent).min(self.pool_room())
    }

    /// A writer that finds no room waits for its own data to be acknowledged, so no cork may hold that.
    pub(super) fn push_if_full(&mut self, context: &mut Context) {
        self.send.is_starved = self.pool_room() == 0;
        if self.free_bytes(context.options) == 0 {
            self.send.pushed = self.data_end();
            self.transmit(context);
        }
    }

    pub fn write(&mut self, context: &mut Context, data: &[u8], more: bool) -> Result<usize, Error> {
        self.push_if_full(context);
        let len = self.room(context.options)?.min(data.len());
        self.outgoing.extend_from_slice(&data[..len]);
        self.send.more = more;
        self.transmit(context);
        Ok(len)
    }

    /// The data received so far. It is empty only at the end of the stream.
    pub fn readable(&mut self) -> Result<&[u8], Error> {
        if !self.incoming.is_empty() || self.receive.fin.is_some_and(|fin| fin < self.receive.next) {
            return Ok(&self.incoming);
        }
        match self.error.take() {
            Some(error) => Err(error),
            None if self.receive.shut => Ok(&[]),
            None => Err(Error::WouldBlock),
        }
    }

    pub fn consume(&mut self, context: &mut Context, len: usize) {
        self.incoming.advance(len);
        self.share.set(self.buffered_bytes());
        self.note_read(context, len);
        if self.incoming.is_empty() {
            self.receive.note_drained();
        }
        self.reopen_window(context);
    }

    pub fn shutdown(&mut self, context: &mut Context, read: bool, write: bool) -> Result<(), Error> {
        match self.state {
            State::Closed | State::TimeWait => return Err(Error::NotConnected),
            State::SynSent | State::SynReceived => self.abort(context, Some(Error::Reset)),
            State::Established if write => self.state = State::FinWait1,
            State::CloseWait if write => self.state = State::LastAck,
            _ => {}
        }
        self.receive.shut |= read;
        self.send.shut |= write;
        self.transmit(context);
        Ok(())
    }

    pub fn close(&mut self, context: &mut Context) {
        self.orphan = true;
        let graceful = self.incoming.is_empty() && context.options.linger_ns != Some(0);
        match self.state {
            State::Closed => {}
            State::TimeWait => self.incoming = Buffer::default(),
            _ if !graceful => self.abort(context, None),
            State::FinWait2 => self.wait_out(context),
            _ => _ = self.shutdown(context, true, true),
        }
    }

    pub fn options_changed(&mut self, context: &mut Context, before: &Options) {
        if context.options.keep_alive && !before.keep_alive {
            self.timer.keep_alive_from_ns = context.now_ns;
        }
        if context.options.send_buffer_bytes > before.send_buffer_bytes || !self.has_room(before) {
            context.wake |= self.ready(context.options) & Ready::WRITE;
        }
        if context.options.receive_low_water_bytes < before.receive_low_water_bytes {
            context.wake |= self.ready(context.options) & Ready::READ;
        }
        if (context.options.no_delay && !before.no_delay) || (before.corked && !context.options.corked) {
            self.send.pushed = self.data_end();
        }
        self.transmit(context);
        self.reopen_window(context);
    }

    /// Ends the connection at once, and tells a peer that knows of it.
    pub fn abort(&mut self, context: &mut Context, error: Option<Error>) {
        if !matches!(self.state, State::SynSent | State::TimeWait | State::Closed) {
            self.send_reset(context);
        }
        self.finish(context, error);
    }

    /// Aborts it for a socket that lives on, and gives the error that this has yet to report.
    pub fn dissolve(&mut self, context: &mut Context) -> Option<Error> {
        let is_cut_short = match self.state {
            State::Closed | State::TimeWait => false,
            State::Closing | State::LastAck => self.send.next <= self.data_end(),
            _ => true,
        };
        self.abort(context, is_cut_short.then_some(Error::Reset));
        self.error
    }

    /// Ends the connection in silence. What was received can still be read.
    pub fn finish(&mut self, context: &mut Context, error: Option<Error>) {
        self.state = State::Closed;
        self.error = error.or(self.error);
        (self.send.shut, self.receive.shut, self.receive.ack_due) = (true, true, AckDue::Never);
        (self.outgoing, self.send.is_starved) = Default::default();
        self.receive.forget_early();
        self.flights = Scoreboard::new(self.flights.segment_bytes);
        self.timer.stop();
        context.wake |= self.ready(context.options);
    }

    pub fn info(&self) -> TcpInfo {
        TcpInfo {
            retransmits: self.timer.retransmits,
            probes: self.timer.probes,
            timeout_ns: self.timeout_ns(),
            round_trip_ns: self.round_trip.mean_ns.unwrap_or(0),
            round_trip_variance_ns: self.round_trip.deviation_ns,
            least_round_trip_ns: self.round_trip.least_ns,
            segment_bytes: self.flights.segment_bytes,
            unsent_bytes: self.unsent_bytes(),
            unacknowledged_segments: self.flights.unacknowledged() as usize,
            sacked_segments: self.flights.count(Fate::Sacked) as usize,
            lost_segments: (self.flights.count(Fate::Lost) + self.flights.count(Fate::Resent)) as usize,
            resent_segments: self.flights.count(Fate::Resent) as usize,
            total_resent_segments: self.flights.total_resent,
            window: self.congestion.window,
            threshold: self.congestion.threshold,
            trouble: match self.recovery.phase {
                Phase::Open => (!self.is_untroubled()).into(),
                Phase::Repair => 3,
                Phase::TimedOut => 4,
            },
            is_interactive: self.receive.is_interactive,
            acknowledged_bytes: self.send.unacknowledged as u64,
            received_bytes: (self.receive.next - 1).max(0) as u64,
            sent_ns: self.send.sent_ns,
            received_ns: self.receive.received_ns,
            heard_ns: self.timer.heard_ns,
        }
    }
}
