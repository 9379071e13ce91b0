//! The steps that rules are made of. Both nftables' expressions and iptables' extensions are put in these terms.

use super::{Base, Counter, Family, Handle, Limit, Recent, Source};
use crate::{Hook, Rejection, conntrack::Side};
use alloc::{rc::Rc, vec::Vec};

/// An offset in the registers. Whoever makes an operation has checked that all that it reads and writes there fits.
pub type Place = usize;

/// Programs can name the registers before this. Those from here on are for iptables' extensions.
pub const SCRATCH: Place = 64;
pub const REGISTER_BYTES: usize = SCRATCH + 64;

/// Where to go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flow {
    /// With the rule's next operation.
    Continue,
    /// With the next rule.
    Break,
    Jump(Handle),
    Goto(Handle),
    Return,
    Accept,
    Drop,
    Reject(Rejection),
}

pub enum Operation {
    /// The rule does not match if the packet has no such thing.
    Load(Source, Place),
    /// The rule goes on if what is there lies in one of the ranges, as a big-endian number. Or if not, when inverted.
    Test {
        at: Place,
        ranges: Vec<[Vec<u8>; 2]>,
        is_inverted: bool,
    },
    Mask {
        from: Place,
        to: Place,
        mask: Vec<u8>,
        xor: Vec<u8>,
    },
    /// Of a 32-bit number, to the left if positive.
    Shift {
        from: Place,
        to: Place,
        bits: i32,
    },
    /// Reverses each run of `size` bytes.
    Swap {
        from: Place,
        to: Place,
        len: usize,
        size: usize,
    },
    /// A map's value goes to `to`, and its verdict is followed.
    Lookup {
        set: Handle,
        key: Place,
        to: Option<Place>,
        is_inverted: bool,
    },
    Update(Update),
    /// Sets the packet's mark to `(mark & keep) ^ value`.
    SetMark {
        keep: u32,
        value: Place,
    },
    /// The same for its connection's.
    SetConnectionMark {
        keep: u32,
        value: Place,
    },
    DoNotTrack,
    Count(Rc<Counter>),
    Limit(Limit),
    Recent(Recent),
    Nat(Nat),
    /// For IPv4 and for IPv6.
    Reject([Rejection; 2]),
    Verdict(Flow),
}

/// A change that a packet makes to a set.
pub struct Update {
    pub set: Handle,
    pub key: Place,
    pub value: Option<Place>,
    pub deletes: bool,
    /// An element that is there already gets its time anew.
    pub renews: bool,
    pub timeout_ns: Option<u64>,
    pub is_inverted: bool,
}

pub struct Nat {
    pub target: NatTarget,
    /// The packets that it acts on.
    pub family: Family,
    pub ports: Option<[Place; 2]>,
    pub is_random: bool,
}

#[derive(Clone, Copy)]
pub enum NatTarget {
    /// The least and the greatest address, unless only the port is to change.
    Given(Side, Option<[Place; 2]>),
    /// The source becomes the address of the link that it leaves by.
    Masquerade,
    /// The destination becomes the address of the link that it came by.
    Redirect,
}

impl Flow {
    pub fn chain(self) -> Option<Handle> {
        if let Self::Jump(chain) | Self::Goto(chain) = self { Some(chain) } else { None }
    }
}

impl NatTarget {
    pub fn side(self) -> Side {
        match self {
            Self::Given(side, _) => side,
            Self::Masquerade => Side::Source,
            Self::Redirect => Side::Destination,
        }
    }
}

impl Operation {
    pub fn jump(&self) -> Option<Handle> {
        if let Self::Verdict(flow) = self { flow.chain() } else { None }
    }

    pub fn set(&self) -> Option<Handle> {
        if let Self::Lookup { set, .. } | Self::Update(Update { set, .. }) = *self { Some(set) } else { None }
    }

    pub(super) fn needs_tracking(&self) -> bool {
        matches!(self, Self::Load(Source::Tracked(_), _) | Self::SetConnectionMark { .. } | Self::Nat(_))
    }

    pub(super) fn can_act_in(&self, base: &Base) -> bool {
        match self {
            Self::Nat(Nat { target: NatTarget::Masquerade, .. }) => base.is_nat() && base.hook == Hook::Postrouting,
            Self::Nat(nat) => base.is_nat() && base.hook.side() == Some(nat.target.side()),
            Self::Reject(_) => base.hook != Hook::Postrouting,
            _ => true,
        }
    }
}
