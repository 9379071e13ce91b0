//! What a chain has lately done with each kind of packet. Rules are cold in the caches, and most packets pass them alike.

use super::{Counter, Operation, Source, Tracked};
use crate::{Packet, Verdict};
use alloc::{rc::Rc, vec::Vec};
use core::net::IpAddr;
use foldhash::fast::FixedState;
use hashbrown::HashMap;

const MOST_KINDS: usize = 256;

/// All that an operation may look at, if its outcome is to be kept.
#[derive(PartialEq, Eq, Hash)]
pub(super) struct Kind {
    addresses: [IpAddr; 2],
    protocol: u8,
    mark: u32,
    state: u32,
}

impl Kind {
    pub fn of(packet: &Packet) -> Self {
        let (mark, state) = (packet.context.mark, packet.context.tracking.state_bits(true));
        Self { addresses: [packet.from(), packet.to()], protocol: packet.protocol(), mark, state }
    }
}

/// Each verdict, and the counters on the way to it. They go with the ruleset that gave them.
#[derive(Default)]
pub struct Outcomes(HashMap<Kind, (Verdict, Vec<Rc<Counter>>), FixedState>);

impl Outcomes {
    pub(super) fn repeat(&self, kind: &Kind, packet: &Packet) -> Option<Verdict> {
        let (verdict, counters) = self.0.get(kind)?;
        counters.iter().for_each(|counter| counter.count(packet));
        Some(*verdict)
    }

    pub(super) fn keep(&mut self, kind: Kind, verdict: Verdict, counters: Vec<Rc<Counter>>) {
        if self.0.len() == MOST_KINDS {
            self.0.clear();
        }
        self.0.insert(kind, (verdict, counters));
    }
}

impl Operation {
    /// Whether it does the same for every packet of this one's [`Kind`], and changes nothing but registers and counters.
    pub(super) fn goes_by_kind(&self, packet: &Packet) -> bool {
        use Source::*;
        match *self {
            Self::Load(Bytes { skips_header: false, offset, len }, _) => packet.is_in_addresses(offset..offset + len),
            Self::Load(Constant(_) | Address(_) | EtherType | Family | Protocol | Mark, _) => true,
            Self::Load(Source::Tracked(what), _) => matches!(what, self::Tracked::State { .. }),
            Self::Test { .. } | Self::Mask { .. } | Self::Shift { .. } | Self::Swap { .. } => true,
            Self::Count(_) | Self::Verdict(_) => true,
            _ => false,
        }
    }
}
