//! How a packet crosses a link of Ethernet's size.
//!
//! A packet between members may be far larger than a frame. It is then a *batch* of TCP segments, whose size stands in
//! place of the checksum, or a datagram that stands for its fragments. Only a link that treats frames apart looks inside.

use crate::wire::{self, IpPacket};
use alloc::vec::Vec;
use smoltcp::wire::{IpProtocol, TcpControl, TcpPacket, TcpRepr};

const FRAME_BYTES: usize = 1500;
const FRAGMENT_HEADER_BYTES: usize = 8;
/// Linux sends none smaller.
pub(crate) const MIN_SEGMENT_BYTES: usize = 48;

/// The frames that a packet stands for.
pub struct Frames<'a> {
    packet: Option<IpPacket<'a>>,
    batch: Option<TcpRepr<'a>>,
    /// What each frame repeats, the most that it carries, and what they all carry.
    header_bytes: usize,
    each_bytes: usize,
    data_bytes: usize,
}

impl<'a> Frames<'a> {
    pub fn of(bytes: &'a [u8]) -> Self {
        let packet = IpPacket::parse(bytes);
        let batch = packet.filter(|packet| packet.protocol == IpProtocol::Tcp).and_then(|packet| packet.tcp());
        let (data_bytes, each_bytes) = match (packet, batch) {
            (Some(packet), Some(batch)) => {
                let segment_bytes = usize::from(TcpPacket::new_unchecked(packet.payload).checksum());
                (batch.payload.len(), segment_bytes.max(MIN_SEGMENT_BYTES))
            }
            (Some(packet), None) if bytes.len() > FRAME_BYTES => {
                let header_bytes = if packet.to.is_ipv4() { 20 } else { 40 + FRAGMENT_HEADER_BYTES };
                (packet.payload.len(), (FRAME_BYTES - header_bytes) & !7)
            }
            _ => (0, 1),
        };
        Self { packet, batch, header_bytes: bytes.len() - data_bytes, each_bytes, data_bytes }
    }

    pub fn count(&self) -> usize {
        self.data_bytes.div_ceil(self.each_bytes).max(1)
    }

    /// The size of one of them.
    pub fn bytes(&self, nth: usize) -> usize {
        self.header_bytes + (self.data_bytes - nth * self.each_bytes).min(self.each_bytes)
    }

    /// Whether each frame is of use alone. Fragments are not.
    pub fn are_segments(&self) -> bool {
        self.batch.is_some()
    }

    /// Some of a batch's segments, as a packet of their own. Gives nothing if they are all of them.
    pub fn cut(&self, first: usize, count: usize) -> Option<Vec<u8>> {
        let (packet, batch) = self.packet.zip(self.batch).filter(|_| count < self.count())?;
        let (start, end) = (first * self.each_bytes, ((first + count) * self.each_bytes).min(self.data_bytes));
        let control = if end == self.data_bytes { batch.control } else { TcpControl::None };
        let piece =
            TcpRepr { control, seq_number: batch.seq_number + start, payload: &batch.payload[start..end], ..batch };
        let mut bytes = wire::batch(packet.from, packet.to, &piece, self.each_bytes, packet.tcp_era());
        wire::Marks::of(&packet).apply(packet.to, &mut bytes);
        Some(bytes)
    }
}

/// The source and destination ports of a TCP or UDP packet.
pub fn ports(packet: &[u8]) -> Option<[u16; 2]> {
    let packet = IpPacket::parse(packet).filter(|it| matches!(it.protocol, IpProtocol::Tcp | IpProtocol::Udp))?;
    let [a, b, c, d] = *packet.payload.first_chunk()?;
    Some([[a, b], [c, d]].map(u16::from_be_bytes))
}
