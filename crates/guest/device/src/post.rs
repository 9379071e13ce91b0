//! Packets that go from member to member within a window.
//!
//! The post is only a short cut. The agent hears of every packet from its sender all the same, and itself delivers each
//! one that its receiver had not collected when the window ended. So it reads nothing here, and no stop or fork finds a
//! packet here.

use crate::{BASE_LATENCY_NS, MAX_SLOTS, word::Word};
use alloc::vec::Vec;
use core::{
    cell::UnsafeCell,
    mem::offset_of,
    ops::Range,
    sync::atomic::{AtomicU8, AtomicU16, AtomicU32, Ordering::Relaxed},
};

/// The post serves no link that is slower.
pub const MAX_POSTED_LATENCY_NS: u64 = 10_000_000;
/// What a packet on a slow link costs beside its bytes, so that empty ones are bounded too.
pub const PACKET_OVERHEAD_BYTES: usize = 128;
/// Members whose links are alike are of one class, as senders or as receivers, and routes go by those.
pub const MAX_CLASSES: usize = 1 << u8::BITS;

/// The room that a cluster of up to `FEW` members has. A larger one has it again for each `FEW` more, up to `MOST_SHARES` times.
const BAG_BYTES: usize = 128 << 10;
const MOST_LETTERS: usize = 256;
const FEW: usize = 64;
const MOST_SHARES: usize = 8;
/// Ends a list of letters, or stands for no slot.
const NONE: u16 = u16::MAX;

/// What becomes of the packets of one link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// Only the agent can tell, or pass them on.
    Agent,
    /// They reach no member, so the agent can hear of them late.
    Nowhere,
    /// Each arrives whole, after this long.
    Post { latency_ns: u64 },
}

pub struct Letter {
    /// The sender's index among all members.
    pub from: u16,
    pub arrival_ns: u64,
    pub bytes: Vec<u8>,
}

#[repr(C)]
struct Envelope {
    /// The receiver's next letter.
    next: AtomicU16,
    from: AtomicU16,
    /// The start and the end of its bytes in the bag.
    bytes: [AtomicU32; 2],
    arrival_ns: Word,
}

/// A member's first letter and its last.
#[repr(C)]
struct Pigeonhole {
    first: AtomicU16,
    last: AtomicU16,
}

#[repr(C)]
struct Address {
    slot: AtomicU16,
    /// As a sender, and as a receiver.
    classes: [AtomicU8; 2],
}

#[repr(C)]
pub struct Post {
    is_open: Word,
    shares: Word,
    /// How many letters have been sent in this window, and how many of those have yet to be collected.
    sent: Word,
    waiting: Word,
    /// How many envelopes and bytes are in use. They are all free again whenever no letter waits.
    envelopes_used: Word,
    bytes_used: Word,
    /// How much more may be sent on slow links in this window. The agent is sure that they have room for that.
    slow_room_bytes: Word,
    holes: [Pigeonhole; MAX_SLOTS],
    /// By index among all members.
    addresses: [Address; MAX_SLOTS],
    /// By the sender's class and then the receiver's: 0 for the agent, 1 for nowhere, and otherwise the latency.
    routes: [[AtomicU32; MAX_CLASSES]; MAX_CLASSES],
    envelopes: [Envelope; MOST_SHARES * MOST_LETTERS],
    bag: UnsafeCell<[u8; MOST_SHARES * BAG_BYTES]>,
}

// SAFETY: the bag is only ever copied in and out through raw pointers, no reference to it is formed, and any bit
// pattern is a valid copy. A racing writer garbles the copy and no more.
unsafe impl Sync for Post {}

fn shares(members: usize) -> usize {
    members.div_ceil(FEW).clamp(1, MOST_SHARES)
}

/// The agent's side.
impl Post {
    /// The bytes of it that so many members use.
    pub(crate) fn used_bytes(members: usize) -> [Range<usize>; 3] {
        let (envelopes, bag) = (offset_of!(Self, envelopes), offset_of!(Self, bag));
        [
            0..offset_of!(Self, routes) + members.min(MAX_CLASSES) * size_of::<[u32; MAX_CLASSES]>(),
            envelopes..envelopes + shares(members) * MOST_LETTERS * size_of::<Envelope>(),
            bag..bag + shares(members) * BAG_BYTES,
        ]
    }

    /// A member of another host has no slot. Its `classes` are those that it has as a sender and as a receiver.
    pub fn set_address(&self, member: u16, slot: Option<usize>, classes: [u8; 2]) {
        let address = &self.addresses[usize::from(member)];
        address.slot.store(slot.and_then(|slot| slot.try_into().ok()).unwrap_or(NONE), Relaxed);
        address.classes.iter().zip(classes).for_each(|(cell, class)| cell.store(class, Relaxed));
    }

    pub fn set_route(&self, [from_class, to_class]: [u8; 2], route: Route) {
        let cell = match route {
            Route::Agent => 0,
            Route::Nowhere => 1,
            Route::Post { latency_ns } => latency_ns.try_into().unwrap_or(0),
        };
        self.routes[usize::from(from_class)][usize::from(to_class)].store(cell, Relaxed);
    }

    /// Empties it for a window with the members in these slots. While it is not open, every route is the agent's.
    pub fn reset(&self, slots: Range<usize>, is_open: bool, slow_room_bytes: usize) {
        self.is_open.set(is_open.into());
        self.shares.set(shares(slots.len()) as u64);
        self.slow_room_bytes.set(slow_room_bytes as u64);
        [&self.sent, &self.waiting, &self.envelopes_used, &self.bytes_used].iter().for_each(|word| word.set(0));
        self.holes[slots].iter().for_each(|hole| hole.first.store(NONE, Relaxed));
    }
}

/// A member's side.
impl Post {
    /// The route between two members, and the slot that a letter is for.
    #[inline]
    pub fn route(&self, from: u16, to: u16) -> (Route, usize) {
        let [sender, receiver] = [from, to].map(|member| self.addresses.get(usize::from(member)));
        let Some((sender, receiver)) = sender.zip(receiver).filter(|_| self.is_open.get() != 0) else {
            return (Route::Agent, 0);
        };
        let [from_class, to_class] = [&sender.classes[0], &receiver.classes[1]].map(|it| usize::from(it.load(Relaxed)));
        let slot = receiver.slot.load(Relaxed);
        let route = match self.routes[from_class][to_class].load(Relaxed) {
            1 => Route::Nowhere,
            latency_ns @ 2.. if slot != NONE && from != to => Route::Post { latency_ns: latency_ns.into() },
            _ => Route::Agent,
        };
        (route, slot.into())
    }

    /// Every later packet of this window goes to the agent, so that none overtakes one that did.
    #[inline]
    pub fn close(&self) {
        self.is_open.set(0);
    }

    /// The letter is sent at the start of `way_ns`, and arrives at its end. Returns its number. If it does not fit, the post closes.
    #[inline]
    pub fn send(&self, from: u16, to_slot: usize, way_ns: Range<u64>, bytes: &[u8]) -> Option<u64> {
        let (nth, start, shares) = (self.envelopes_used.size(), self.bytes_used.size(), self.shares.size());
        let end = start.saturating_add(bytes.len());
        let slow_bytes =
            if way_ns.end - way_ns.start > BASE_LATENCY_NS { bytes.len() + PACKET_OVERHEAD_BYTES } else { 0 };
        let fits = nth < shares * MOST_LETTERS && end <= shares.min(MOST_SHARES) * BAG_BYTES;
        let Some(slow_room_bytes) = self.slow_room_bytes.size().checked_sub(slow_bytes).filter(|_| fits) else {
            self.close();
            return None;
        };
        // SAFETY: the range is inside the bag, as just checked, and `bytes` cannot be, since no reference to the bag exists.
        unsafe { self.bag.get().cast::<u8>().add(start).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
        let (envelope, hole, nth) = (&self.envelopes[nth], &self.holes[to_slot], u16::try_from(nth).unwrap_or(NONE));
        envelope.next.store(NONE, Relaxed);
        envelope.from.store(from, Relaxed);
        envelope.bytes.iter().zip([start, end]).for_each(|(cell, at)| cell.store(at.try_into().unwrap_or(0), Relaxed));
        envelope.arrival_ns.set(way_ns.end);
        let is_empty = hole.first.load(Relaxed) == NONE;
        let link = if is_empty { &hole.first } else { &self.envelopes[usize::from(hole.last.load(Relaxed))].next };
        link.store(nth, Relaxed);
        hole.last.store(nth, Relaxed);
        self.bytes_used.set(end as u64);
        self.slow_room_bytes.set(slow_room_bytes as u64);
        [&self.envelopes_used, &self.waiting, &self.sent].iter().for_each(|count| count.add(1));
        Some(self.sent.get() - 1)
    }

    /// Takes a member's letters in the order sent. It then has all of its own with a number below the one returned.
    #[inline]
    pub fn collect(&self, slot: usize, mut take: impl FnMut(Letter)) -> u64 {
        let first = &self.holes[slot].first;
        while let Some(envelope) = self.envelopes.get(usize::from(first.load(Relaxed))) {
            let [start, end] =
                envelope.bytes.each_ref().map(|at| (at.load(Relaxed) as usize).min(MOST_SHARES * BAG_BYTES));
            let len = end.saturating_sub(start);
            let mut bytes = Vec::<u8>::with_capacity(len);
            // SAFETY: the range is inside the bag, and the copy initializes every byte that `set_len` exposes.
            unsafe {
                bytes.as_mut_ptr().copy_from_nonoverlapping(self.bag.get().cast::<u8>().add(start), len);
                bytes.set_len(len);
            }
            take(Letter { from: envelope.from.load(Relaxed), arrival_ns: envelope.arrival_ns.get(), bytes });
            first.store(envelope.next.load(Relaxed), Relaxed);
            self.waiting.set(self.waiting.get().wrapping_sub(1));
            if self.waiting.get() == 0 {
                self.envelopes_used.set(0);
                self.bytes_used.set(0);
            }
        }
        self.sent.get()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloc::{boxed::Box, vec};

    const POSTED: Route = Route::Post { latency_ns: BASE_LATENCY_NS };

    fn open_post() -> Box<Post> {
        // SAFETY: it is made of atomics and bytes.
        let post = unsafe { Box::<Post>::new_zeroed().assume_init() };
        post.set_address(7, Some(2), [0, 1]);
        post.set_route([0, 1], POSTED);
        post.reset(0..3, true, 1000);
        post
    }

    fn collect(post: &Post, slot: usize) -> (Vec<(u16, u64, Vec<u8>)>, u64) {
        let mut letters = Vec::new();
        let below = post.collect(slot, |letter| letters.push((letter.from, letter.arrival_ns, letter.bytes)));
        (letters, below)
    }

    #[test]
    fn each_member_collects_its_own_letters_in_order_and_room_is_used_again() {
        let post = open_post();
        assert_eq!([7, 8, 9999].map(|to| post.route(0, to)), [(POSTED, 2), (Route::Agent, 0), (Route::Agent, 0)]);
        for round in 0..1000 {
            let numbers = [(2, 1), (1, 60_000), (2, 3)].map(|(to, len)| post.send(300, to, 0..round, &vec![9; len]));
            assert_eq!(numbers, [0, 1, 2].map(|nth| Some(3 * round + nth)));
            assert_eq!(collect(&post, 2), (vec![(300, round, vec![9]), (300, round, vec![9; 3])], 3 * round + 3));
            assert_eq!([0, 1, 2].map(|slot| collect(&post, slot).0.len()), [0, 1, 0]);
        }
    }

    #[test]
    fn slow_links_take_only_what_the_agent_has_allowed() {
        let post = open_post();
        let send = |_| post.send(0, 2, 0..BASE_LATENCY_NS + 1, &[1; 172]).inspect(|_| drop(collect(&post, 2)));
        assert_eq!(((0..).map_while(send).count(), post.route(0, 7).0), (3, Route::Agent));
    }

    #[test]
    fn a_full_post_closes_and_keeps_what_it_has() {
        for (len, fitting) in [(0, MOST_LETTERS), (65_535, 2)] {
            let post = open_post();
            assert_eq!((0..).map_while(|_| post.send(0, 2, 0..0, &vec![1; len])).count(), fitting);
            assert_eq!((post.route(0, 7).0, collect(&post, 2).0.len()), (Route::Agent, fitting));
        }
    }
}
