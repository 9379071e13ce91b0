//! NAT. The rules are asked about a connection's first packet, and their choice is kept in its reply tuple.

use super::{CONFIRMED, Connections, Part, Side, State, Tuple};
use crate::{Packet, Verdict};
use core::net::{IpAddr, Ipv4Addr, Ipv6Addr};

/// Ports that are tried before a packet is dropped for want of a free one.
const PORT_TRIES: usize = 256;

/// What one end may be changed to. Each pair is the least and the greatest.
#[derive(Clone, Copy, Default)]
pub struct Range {
    pub addresses: Option<[IpAddr; 2]>,
    pub ports: Option<[u16; 2]>,
    /// Draw a port even if the present one would do.
    pub is_random: bool,
}

fn bits(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    }
}

impl Range {
    /// One client always gets the same address of several.
    fn address_for(&self, tuple: &Tuple, side: Side) -> IpAddr {
        let own = tuple.addresses[side as usize];
        let Some([least, greatest]) = self.addresses else { return own };
        if side == Side::Source && (least..=greatest).contains(&own) {
            return own;
        }
        let count = bits(greatest).saturating_sub(bits(least)).saturating_add(1);
        let chosen = bits(least) + bits(tuple.addresses[0]) % count;
        if own.is_ipv4() { Ipv4Addr::from_bits(chosen as u32).into() } else { Ipv6Addr::from_bits(chosen).into() }
    }

    /// The ports that may stand in for a tuple's own. A source keeps to its class, and a destination stays.
    fn ports_for(&self, tuple: &Tuple, side: Side) -> [u16; 2] {
        match (self.ports, side, tuple.ports[side as usize]) {
            (Some([one, other]), ..) => [one.min(other), one.max(other)],
            _ if tuple.is_icmp() => [0, u16::MAX],
            (None, Side::Destination, own) => [own; 2],
            (None, Side::Source, ..512) => [1, 511],
            (None, Side::Source, ..1024) => [600, 1023],
            (None, Side::Source, _) => [1024, u16::MAX],
        }
    }
}

impl Part {
    /// Whether the rules have yet to say what becomes of this end.
    pub fn is_open_to_nat(&self, side: Side) -> bool {
        self.state == State::New && self.connection.borrow().status & (side.settled() | CONFIRMED) == 0
    }
}

impl Connections {
    /// Settles one end of a new connection within a range, so that no other connection has the same replies.
    pub fn bind(&mut self, now_ns: u64, random: &mut fastrand::Rng, part: &Part, side: Side, range: Range) -> Verdict {
        if !part.is_open_to_nat(side) {
            return Verdict::Drop;
        }
        let present = part.connection.borrow().tuples[1].inverse();
        let mut chosen = present;
        chosen.addresses[side as usize] = range.address_for(&present, side);
        let at = if present.is_icmp() { 0 } else { side as usize };
        let [least, greatest] = range.ports_for(&present, side).map(usize::from);
        let may_stay =
            !range.is_random && (range.ports.is_none() || (least..=greatest).contains(&present.ports[at].into()));
        let mut is_free = |tuple: &Tuple| self.find(now_ns, &tuple.inverse()).is_none();
        if !(may_stay && is_free(&chosen)) {
            let (count, first) = (greatest - least + 1, random.usize(..=greatest - least));
            // If none is free the last stays, and the packet is dropped when it is to be confirmed.
            (0..count.min(PORT_TRIES)).any(|step| {
                chosen.ports[at] = (least + (first + step) % count) as u16;
                is_free(&chosen)
            });
        }
        let mut connection = part.connection.borrow_mut();
        connection.tuples[1] = chosen.inverse();
        connection.status |= side.settled() | if chosen == present { 0 } else { side.translated() };
        Verdict::Accept
    }
}

impl Packet<'_> {
    /// Changes one end as was settled for its connection. A reply has the opposite change undone.
    pub(crate) fn apply_nat(&mut self, side: Side) {
        let Some(Part { connection, is_reply, .. }) = self.context.tracking.part() else { return };
        let (status, opposite) = (connection.borrow().status, connection.borrow().tuples[usize::from(!is_reply)]);
        if status & if *is_reply { side.other() } else { side }.translated() != 0 {
            self.translate(side, &opposite);
        }
    }
}
