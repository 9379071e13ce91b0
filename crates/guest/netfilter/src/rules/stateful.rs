//! What rules remember from one packet to the next.

use crate::{Packet, conntrack::Side, packet::with_octets};
use alloc::{
    collections::{BTreeMap, VecDeque},
    rc::Rc,
};
use core::cell::{Cell, RefCell};

/// Of the addresses in a list, and of the times that are kept for each. The first is Linux's default.
const RECENT_ADDRESSES: usize = 100;
const RECENT_TIMES: usize = 256;

#[derive(Default)]
pub struct Counter {
    pub packets: Cell<u64>,
    pub bytes: Cell<u64>,
}

impl Counter {
    pub fn count(&self, packet: &Packet) {
        self.packets.update(|packets| packets.wrapping_add(1));
        self.bytes.update(|bytes| bytes.wrapping_add(packet.bytes().len() as u64));
    }
}

/// A bucket that fills with time, from which each packet or each byte takes its share of a period.
pub struct Limit {
    pub rate: u64,
    pub period_ns: u64,
    pub burst: u64,
    pub counts_bytes: bool,
    pub is_inverted: bool,
    /// When the bucket will be full again.
    pub full_ns: Cell<u128>,
}

impl Limit {
    pub fn matches(&self, now_ns: u64, packet: &Packet) -> bool {
        let cost_ns = |units: u64| u128::from(units) * u128::from(self.period_ns) / u128::from(self.rate);
        let (units, capacity) = if self.counts_bytes {
            (packet.bytes().len() as u64, self.rate.saturating_add(self.burst))
        } else {
            (1, self.burst)
        };
        let full_ns = self.full_ns.get().max(now_ns.into()) + cost_ns(units);
        let fits = full_ns - u128::from(now_ns) <= cost_ns(capacity);
        if fits {
            self.full_ns.set(full_ns);
        }
        fits != self.is_inverted
    }
}

/// The times at which each address was noted, the latest last.
pub type RecentList = RefCell<BTreeMap<[u8; 16], VecDeque<u64>>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RecentAction {
    Check,
    Note,
    /// Check, and note if it matched.
    Update,
    Remove,
}

/// iptables' `recent`.
pub struct Recent {
    pub list: Rc<RecentList>,
    pub action: RecentAction,
    pub side: Side,
    pub mask: [u8; 16],
    /// A check asks for this many times within this long.
    pub times: usize,
    pub within_ns: Option<u64>,
    /// A check also forgets the addresses that were last noted before that.
    pub reaps: bool,
    pub is_inverted: bool,
}

impl Recent {
    pub fn matches(&self, now_ns: u64, packet: &Packet) -> bool {
        let masked = |octets: &[u8]| core::array::from_fn(|at| octets.get(at).map_or(0, |octet| octet & self.mask[at]));
        let (address, mut list) = (with_octets(packet.address(self.side), masked), self.list.borrow_mut());
        let is_recent =
            |at_ns: &&u64| self.within_ns.is_none_or(|within_ns| now_ns.saturating_sub(**at_ns) <= within_ns);
        let holds = match self.action {
            RecentAction::Note => true,
            RecentAction::Remove => list.remove(&address).is_some(),
            RecentAction::Check | RecentAction::Update => {
                list.get(&address).is_some_and(|times| times.iter().filter(is_recent).count() >= self.times)
            }
        };
        let matches = holds != self.is_inverted;
        let is_known = list.contains_key(&address);
        if self.action == RecentAction::Note || self.action == RecentAction::Update && matches && is_known {
            if !is_known && list.len() >= RECENT_ADDRESSES {
                let oldest = list.iter().min_by_key(|(_, times)| times.back()).map(|(address, _)| *address);
                list.retain(|address, _| Some(*address) != oldest);
            }
            let times = list.entry(address).or_default();
            times.drain(..times.len().saturating_sub(RECENT_TIMES - 1));
            times.push_back(now_ns);
        }
        if self.reaps {
            list.retain(|_, times| times.back().as_ref().is_some_and(is_recent));
        }
        matches
    }
}
