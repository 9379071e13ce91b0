//! Acknowledgements that an idle member need not wake for.
//!
//! A *quiet* one answers recent data, and says nothing else. Unless its connection awaits it, it is only noted: by its
//! [own path](Stack::note_ack), which sends nothing, wakes nobody and brings no timer forward. So it is all the same
//! whether the member takes it on arrival, or later as of its arrival.

use super::{
    connection::{Connection, State},
    output::timestamp,
};
use crate::{MILLISECOND, Options, SocketId, Stack, wire::IpPacket};
use smoltcp::wire::{IpProtocol, TcpControl, TcpRepr};

/// An IPv6 header, and a TCP header with a timestamp.
const MOST_BYTES: usize = 40 + 32;
/// No connection times out this soon after it has sent, so a younger answer never needs a reset.
const RECENT_NS: u64 = 100 * MILLISECOND;

/// Whether a packet that arrives at this time is a quiet acknowledgement.
#[inline]
pub fn is_quiet(packet: &[u8], arrival_ns: u64) -> bool {
    let short = Some(packet).filter(|packet| packet.len() <= MOST_BYTES).and_then(IpPacket::parse);
    let segment = short.filter(|packet| packet.protocol == IpProtocol::Tcp).and_then(|packet| packet.tcp());
    segment.is_some_and(|segment| says_little(&segment, arrival_ns))
}

pub(super) fn says_little(segment: &TcpRepr, now_ns: u64) -> bool {
    // Whatever needs an answer has no echo.
    let is_recent = |echo: u32| echo != 0 && timestamp(now_ns).wrapping_sub(echo) < timestamp(RECENT_NS);
    segment.control == TcpControl::None
        && segment.payload.is_empty()
        && segment.window_len > 0
        && segment.sack_ranges[0].is_none()
        && segment.timestamp.is_some_and(|stamp| is_recent(stamp.tsecr))
}

impl Connection {
    /// Whether an acknowledgement could change its state, release data or wake a writer.
    pub(super) fn awaits_ack(&self, options: &Options) -> bool {
        match self.state {
            // To one that is opening, it can only be for an earlier connection, which is gone.
            State::Closed | State::TimeWait | State::SynSent => false,
            State::Established | State::CloseWait | State::FinWait2 => {
                self.send.next < self.data_end()
                    || !self.has_room(options)
                    || self.send.is_refused
                    || !self.is_untroubled()
                    || self.recovery.probed_end.is_some()
                    || self.timer.probes > 0
            }
            _ => true,
        }
    }
}

impl Stack {
    /// Takes in a quiet acknowledgement that its connection does not await.
    pub(super) fn note_ack(&mut self, id: SocketId, now_ns: u64, segment: &TcpRepr, sent_ns: u64) {
        self.drive(id, now_ns, |connection, context| {
            context.not_before_ns = connection.timer.filed_ns.unwrap_or(0);
            connection.note_ack(context, segment, sent_ns);
        });
    }

    /// Whether it would only note any quiet acknowledgement. A router or a firewall might send something.
    #[inline]
    pub fn only_notes_acks(&self) -> bool {
        self.tcp.awaiting_acks == 0
            && !self.topology().borrow().is_filtered(self.namespace())
            && !self.link.own().may_forward()
    }
}
