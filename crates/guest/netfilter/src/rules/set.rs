//! Sets and maps: of single keys, of intervals, or of keys that are several fields with a range for each.

use super::{Flow, Handle, Name, Update};
use alloc::{collections::BTreeMap, vec::Vec};
use core::{
    cell::{Ref, RefCell},
    ops::Bound,
};
use lockstep_netlink::Body;

#[derive(Clone)]
pub struct Set {
    pub name: Name,
    /// Its `NFT_SET` bits.
    pub flags: u32,
    pub key_len: usize,
    pub values: Option<Values>,
    /// The length of each field of a key, each of which is padded to a whole register. It may be left empty.
    pub fields: Vec<usize>,
    /// The most elements that it may have.
    pub size: Option<usize>,
    /// That of an element which has none of its own.
    pub timeout_ns: Option<u64>,
    /// What is listed as it was given.
    pub description: Body,
    /// A rule has used it.
    pub is_bound: bool,
    pub elements: RefCell<BTreeMap<Key, Element>>,
}

/// What a map gives.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Values {
    Verdicts,
    OfLength(usize),
}

/// The bytes of an element's key, and then one that is zero if it is the first key past an interval.
/// So of two intervals that touch, the end of the first comes before the start of the second.
/// The element that catches all other keys has no bytes at all.
pub type Key = Vec<u8>;

#[derive(Clone, Default)]
pub struct Element {
    /// The greatest value of each field, where the key has the least.
    pub last_key: Option<Vec<u8>>,
    pub datum: Option<Datum>,
    pub timeout_ns: Option<u64>,
    pub expires_ns: Option<u64>,
    pub note: Option<Vec<u8>>,
}

#[derive(Clone, PartialEq, Eq)]
pub enum Datum {
    Value(Vec<u8>),
    Verdict(Flow),
}

impl Element {
    pub fn is_alive(&self, now_ns: u64) -> bool {
        self.expires_ns.is_none_or(|expires_ns| expires_ns > now_ns)
    }
}

impl Set {
    pub const ANONYMOUS: u32 = 1;
    pub const CONSTANT: u32 = 2;
    pub const INTERVAL: u32 = 4;
    pub const MAP: u32 = 8;
    pub const TIMEOUT: u32 = 0x10;
    pub const DYNAMIC: u32 = 0x20;
    pub const CONCATENATED: u32 = 0x80;

    pub fn is(&self, flag: u32) -> bool {
        self.flags & flag != 0
    }

    /// How many elements it has, with those that have yet to be purged.
    pub fn count(&self) -> usize {
        self.elements.borrow().len()
    }

    /// Whether its elements are the starts and the ends of intervals.
    pub fn has_edges(&self) -> bool {
        self.is(Self::INTERVAL) && self.fields.len() < 2
    }

    /// The chains that its verdicts lead to.
    pub fn jumps(&self) -> Vec<Handle> {
        let chain =
            |element: &Element| if let Some(Datum::Verdict(flow)) = element.datum { flow.chain() } else { None };
        match self.values {
            Some(Values::Verdicts) => self.elements.borrow().values().filter_map(chain).collect(),
            _ => Vec::new(),
        }
    }

    /// Forgets the elements whose time is up, and the ends of their intervals.
    pub fn purge(&self, now_ns: u64) {
        let mut follows_expired = false;
        self.elements.borrow_mut().retain(|key, element| {
            let is_stray_end = follows_expired && key.last() == Some(&0);
            follows_expired = !element.is_alive(now_ns);
            !is_stray_end && !follows_expired
        });
    }

    /// Whether it can take one more. Intervals count once for each edge, as on Linux.
    pub fn has_room(&self, now_ns: u64) -> bool {
        let has_room = || self.size.is_none_or(|size| self.count() < size);
        if !has_room() {
            self.purge(now_ns);
        }
        has_room()
    }

    fn fields_hold(&self, key: &[u8], least: &[u8], greatest: &[u8]) -> bool {
        let mut start = 0;
        self.fields.iter().all(|len| {
            let field = start..start + len;
            start += len.next_multiple_of(4);
            (&least[field.clone()]..=&greatest[field.clone()]).contains(&&key[field])
        })
    }

    /// The element for the key at the start of some registers.
    pub fn look_up(&self, now_ns: u64, registers: &[u8]) -> Option<Ref<'_, Element>> {
        let mut probe = [1; super::SCRATCH + 1];
        probe[..self.key_len].copy_from_slice(&registers[..self.key_len]);
        let probe = &probe[..=self.key_len];
        let found = Ref::filter_map(self.elements.borrow(), |elements| {
            let mut before = elements.range::<[u8], _>((Bound::Excluded(&[][..]), Bound::Included(probe)));
            let found = match self.is(Self::INTERVAL) {
                false => elements.get_key_value(probe),
                true if self.has_edges() => before.next_back().filter(|(key, _)| key.last() == Some(&1)),
                true => before.rfind(|(key, it)| self.fields_hold(probe, key, it.last_key.as_ref().unwrap_or(key))),
            };
            let is_alive = |element: &&Element| element.is_alive(now_ns);
            found.map(|(_, element)| element).filter(is_alive).or_else(|| elements.get(&[][..]).filter(is_alive))
        });
        found.ok()
    }

    /// Returns whether it could be done.
    pub fn update(&self, now_ns: u64, update: &Update, registers: &[u8]) -> bool {
        let key = [&registers[update.key..][..self.key_len], &[1]].concat();
        if update.deletes {
            self.elements.borrow_mut().remove(&key);
            return true;
        }
        let timeout_ns = update.timeout_ns.or(self.timeout_ns);
        let expires_ns = timeout_ns.map(|timeout_ns| now_ns.saturating_add(timeout_ns));
        if let Some(element) = self.elements.borrow_mut().get_mut(&key).filter(|element| element.is_alive(now_ns)) {
            element.expires_ns = if update.renews { expires_ns } else { element.expires_ns };
            return true;
        }
        let datum = match (update.value, self.values) {
            (Some(at), Some(Values::OfLength(len))) => Some(Datum::Value(registers[at..at + len].into())),
            _ => None,
        };
        let has_room = self.has_room(now_ns);
        if has_room {
            self.elements.borrow_mut().insert(key, Element { datum, timeout_ns, expires_ns, ..Element::default() });
        }
        has_room
    }
}
