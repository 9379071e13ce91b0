//! Following a TCP connection from the middle, to know which packets are invalid and how long to remember it.

use super::{ASSURED, Effect, SEEN_REPLY, Setting, Settings};
use smoltcp::wire::{TcpOption, TcpPacket, TcpSeqNumber};

/// The largest that RFC 7323 allows.
const MAX_WINDOW_SHIFT: u8 = 14;
/// An acknowledgement may always be this far behind.
const LEAST_ACK_LAG_BYTES: i64 = 66_000;

/// With Linux's numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    #[default]
    None,
    SynSent,
    SynReceived,
    Established,
    FinWait,
    CloseWait,
    LastAck,
    TimeWait,
    Close,
    /// Both ends have sent a SYN.
    SynsCrossed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Syn,
    SynAck,
    Fin,
    Ack,
    Reset,
}

/// What one end has sent.
#[derive(Clone, Copy, Default)]
struct Sent {
    /// The end of its data.
    end: Option<TcpSeqNumber>,
    /// Its highest acknowledgement.
    ack: Option<TcpSeqNumber>,
    is_unacknowledged: bool,
    /// The furthest that its peer has let it send.
    limit: Option<TcpSeqNumber>,
    /// Of the windows that it has offered.
    largest_window: i64,
    window_shift: Option<u8>,
}

#[derive(Clone, Copy)]
struct Segment {
    kind: Kind,
    is_reply: bool,
    end: TcpSeqNumber,
    /// Only a SYN has one.
    window_shift: Option<u8>,
}

#[derive(Default)]
pub struct Tracker {
    pub phase: Phase,
    /// By the end that opened it, and by the other.
    sent: [Sent; 2],
    last: Option<Segment>,
    has_seen_fin: bool,
    have_syns_crossed: bool,
    /// It was picked up in the middle, so its numbers prove nothing.
    is_loose: bool,
}

fn kind_of(segment: &TcpPacket<&[u8]>) -> Option<Kind> {
    match (segment.syn(), segment.ack(), segment.fin(), segment.rst()) {
        (true, false, false, false) => Some(Kind::Syn),
        (true, true, false, false) => Some(Kind::SynAck),
        (false, true, true, false) => Some(Kind::Fin),
        (false, true, false, false) => Some(Kind::Ack),
        (false, _, false, true) => Some(Kind::Reset),
        _ => None,
    }
}

fn window_shift_of(syn: &TcpPacket<&[u8]>) -> Option<u8> {
    let mut options = syn.options();
    loop {
        options = match TcpOption::parse(options).ok()? {
            (_, TcpOption::WindowScale(shift)) => return Some(shift.min(MAX_WINDOW_SHIFT)),
            (_, TcpOption::EndOfList) => return None,
            (rest, _) => rest,
        };
    }
}

/// How far one number is past another.
fn lead(one: TcpSeqNumber, other: TcpSeqNumber) -> i64 {
    one.0.wrapping_sub(other.0).into()
}

impl Phase {
    /// The phase that a segment leads to. One that may be stale, or be right while we are wrong, leads to none.
    fn after(self, kind: Kind, is_reply: bool) -> Result<Self, Effect> {
        use Phase::*;
        Ok(match (kind, is_reply, self) {
            (Kind::Syn, false, None | SynSent | Close) | (Kind::Syn, _, TimeWait) => SynSent,
            (Kind::Syn, true, SynSent) | (Kind::Syn, _, SynsCrossed) => SynsCrossed,
            (Kind::Syn, false, _) => return Err(Effect::Nothing),
            (Kind::Ack, false, None | SynReceived) | (Kind::Ack, _, Established) => Established,
            (_, _, None) => return Err(Effect::Invalid),
            (Kind::SynAck, false, SynReceived) | (Kind::SynAck, true, SynSent) => SynReceived,
            (Kind::SynAck, _, SynsCrossed) | (Kind::Ack, true, SynReceived) => SynReceived,
            (Kind::SynAck, true, _) | (Kind::Ack, true, SynSent | SynsCrossed) => return Err(Effect::Nothing),
            (Kind::Fin, _, SynReceived | Established) => FinWait,
            (Kind::Fin, _, FinWait | CloseWait | LastAck) => LastAck,
            (Kind::Ack, _, FinWait | CloseWait) => CloseWait,
            (Kind::Ack, _, LastAck) | (Kind::Ack | Kind::Fin, _, TimeWait) => TimeWait,
            (Kind::Reset, _, _) | (Kind::Ack | Kind::Fin, _, Close) => Close,
            _ => return Err(Effect::Invalid),
        })
    }

    fn lifetime(self) -> Setting {
        match self {
            Self::None | Self::SynSent | Self::SynsCrossed => Setting::TcpSynSent,
            Self::SynReceived => Setting::TcpSynReceived,
            Self::Established => Setting::TcpEstablished,
            Self::FinWait => Setting::TcpFinWait,
            Self::CloseWait => Setting::TcpCloseWait,
            Self::LastAck => Setting::TcpLastAck,
            Self::TimeWait => Setting::TcpTimeWait,
            Self::Close => Setting::TcpClose,
        }
    }
}

impl Tracker {
    pub(super) fn observe(&mut self, settings: &Settings, status: &mut u32, is_reply: bool, bytes: &[u8]) -> Effect {
        let Ok(packet) = TcpPacket::new_checked(bytes) else { return Effect::Invalid };
        let Some(kind) = kind_of(&packet) else { return Effect::Invalid };
        let window_shift = packet.syn().then(|| window_shift_of(&packet)).flatten();
        let segment = Segment { kind, is_reply, end: packet.seq_number() + packet.segment_len(), window_shift };
        let mut old = self.phase;
        let mut new = match self.next_phase(settings, &packet, segment) {
            Ok(new) => new,
            // The answer to a SYN that was passed over shows that the ends have begun anew.
            Err(Effect::Nothing) if kind == Kind::SynAck && self.answers_syn(&packet, is_reply) => {
                let window_shift = self.last.and_then(|syn| syn.window_shift);
                *self = Self::default();
                self.sent[usize::from(!is_reply)].window_shift = window_shift;
                old = Phase::SynSent;
                Phase::SynReceived
            }
            Err(Effect::Nothing) => {
                self.last = Some(segment);
                return Effect::Nothing;
            }
            Err(effect) => return effect,
        };
        let is_strict = !self.is_loose && settings.get(Setting::TcpIsLiberal) == 0;
        if is_strict && let Err(effect) = self.check_window(&packet, segment) {
            return effect;
        }
        self.have_syns_crossed |= new == Phase::SynsCrossed;
        if self.have_syns_crossed && (new, kind) == (Phase::SynReceived, Kind::Ack) {
            new = Phase::Established;
        }
        self.is_loose |= (old, new) == (Phase::None, Phase::Established);
        self.has_seen_fin |= new == Phase::FinWait;
        self.note(&packet, segment);
        self.phase = new;

        let has_reply = *status & SEEN_REPLY != 0;
        if has_reply && new == Phase::Established && matches!(old, Phase::SynReceived | Phase::Established) {
            *status |= ASSURED;
        }
        let is_in_doubt = !has_reply || kind == Kind::Reset || self.sent.iter().any(|sent| sent.is_unacknowledged);
        let bound = match kind {
            Kind::Reset if !has_reply => return Effect::Ends,
            // Asking again and again does not keep it alive.
            Kind::Syn if !has_reply && old == Phase::SynSent => return Effect::Nothing,
            _ if is_in_doubt => Setting::TcpUnacknowledged,
            _ if packet.window_len() == 0 => Setting::TcpRetransmitting,
            _ => new.lifetime(),
        };
        Effect::Renews(settings.get(new.lifetime()).min(settings.get(bound)))
    }

    fn answers_syn(&self, packet: &TcpPacket<&[u8]>, is_reply: bool) -> bool {
        self.last
            .is_some_and(|last| (last.kind, last.is_reply, last.end) == (Kind::Syn, !is_reply, packet.ack_number()))
    }

    fn next_phase(&self, settings: &Settings, packet: &TcpPacket<&[u8]>, segment: Segment) -> Result<Phase, Effect> {
        let (Segment { kind, is_reply, .. }, old) = (segment, self.phase);
        let (new, peer) = (old.after(kind, is_reply)?, self.sent[usize::from(!is_reply)]);
        let follows = |kind| self.last.is_some_and(|last| last.kind == kind);
        match (old, kind) {
            (Phase::None, Kind::Ack) if settings.get(Setting::TcpIsLoose) == 0 => Err(Effect::Invalid),
            (Phase::TimeWait | Phase::Close, Kind::Syn) => {
                let gave_up = self.last.is_some_and(|last| (last.kind, last.is_reply) == (Kind::Reset, is_reply));
                Err(if self.has_seen_fin || gave_up { Effect::Reopens } else { Effect::Nothing })
            }
            (Phase::Established, Kind::Reset) if !follows(Kind::Syn) => match peer.ack {
                Some(ack) if packet.seq_number() < ack => Err(Effect::Invalid),
                // Its receiver will challenge a reset that is not exactly the next thing that it expects.
                Some(ack) if ack != segment.end && self.sent[usize::from(is_reply)].end != Some(segment.end) => Ok(old),
                _ => Ok(new),
            },
            _ => Ok(new),
        }
    }

    /// What is far ahead of its window is invalid. What is long past is let through, and not noted.
    fn check_window(
        &self,
        packet: &TcpPacket<&[u8]>,
        Segment { kind, is_reply, end, .. }: Segment,
    ) -> Result<(), Effect> {
        let [own, peer] = [is_reply, !is_reply].map(|side| self.sent[usize::from(side)]);
        let beyond = own.limit.filter(|&limit| packet.seq_number() > limit).map(|limit| lead(end, limit));
        let is_far_ahead = beyond.is_some_and(|bytes| bytes > peer.largest_window);
        let ack_lag = peer.end.map_or(0, |end| lead(end, packet.ack_number()));
        let is_past = own.limit.and(own.end).is_some_and(|highest| lead(highest, end) > peer.largest_window)
            || ack_lag > own.largest_window.max(LEAST_ACK_LAG_BYTES);
        let is_open = self.phase == Phase::Established && self.last.is_none_or(|last| last.kind != Kind::Syn);
        match kind {
            Kind::Reset if is_open && is_far_ahead => Err(Effect::Invalid),
            Kind::Ack | Kind::Fin if is_far_ahead || ack_lag < 0 => Err(Effect::Invalid),
            Kind::Ack | Kind::Fin if is_past => Err(Effect::Nothing),
            _ => Ok(()),
        }
    }

    fn note(&mut self, packet: &TcpPacket<&[u8]>, segment: Segment) {
        let [original, reply] = &mut self.sent;
        let (own, peer) = if segment.is_reply { (reply, original) } else { (original, reply) };
        match own.end.filter(|_| !packet.syn()) {
            Some(end) if segment.end <= end => {}
            known => (own.end, own.is_unacknowledged) = (Some(segment.end), known.is_some()),
        }
        if packet.syn() {
            (own.window_shift, own.limit, peer.limit) = (segment.window_shift, None, None);
        }
        let shift = peer.window_shift.and(own.window_shift).filter(|_| !packet.syn()).unwrap_or(0);
        let window = (usize::from(packet.window_len()) << shift).max(1);
        own.largest_window = own.largest_window.max(window as i64);
        if packet.ack() {
            let ack = packet.ack_number();
            peer.limit = Some(peer.limit.map_or(ack + window, |limit| limit.max(ack + window)));
            own.ack = Some(own.ack.map_or(ack, |highest| highest.max(ack)));
            peer.is_unacknowledged &= peer.end != Some(ack);
        }
        self.last = Some(segment);
    }
}
