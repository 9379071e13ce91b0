//! Packets that go from member to member within a window.
//!
//! The post is only a short cut. The agent hears of every packet from its sender all the same, and itself delivers each
//! one that its receiver had not collected when the window ended. So it reads nothing here, and no stop or fork finds a
//! packet here.

use crate::{MAX_SLOTS, word::Word};
use alloc::vec::Vec;
use core::{
    cell::UnsafeCell,
    sync::atomic::{AtomicU8, Ordering::Relaxed},
};

const BAG_BYTES: usize = 128 << 10;
const MOST_LETTERS: usize = 256;
/// Ends a list of letters.
const NONE: u64 = u64::MAX;

/// What becomes of the packets of one link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// Only the agent can tell, or pass them on.
    Agent,
    /// They reach no member, so the agent can hear of them late.
    Nowhere,
    /// They reach the member in this slot after the base latency.
    Post(usize),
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
    next: Word,
    arrival_ns: Word,
    /// The sender, and above that the start and the end of the bytes.
    contents: Word,
}

/// A member's first letter and its last.
#[repr(C)]
struct Pigeonhole {
    first: Word,
    last: Word,
}

#[repr(C)]
pub struct Post {
    is_open: Word,
    /// How many letters have been sent in this window, and how many of those have yet to be collected.
    sent: Word,
    waiting: Word,
    /// How many envelopes and bytes are in use. They are all free again whenever no letter waits.
    envelopes_used: Word,
    bytes_used: Word,
    holes: [Pigeonhole; MAX_SLOTS],
    /// By index among all members.
    slots: [AtomicU8; MAX_SLOTS],
    envelopes: [Envelope; MOST_LETTERS],
    bag: UnsafeCell<[u8; BAG_BYTES]>,
    /// By the sender's slot, and then the receiver's index among all members.
    routes: [[AtomicU8; MAX_SLOTS]; MAX_SLOTS],
}

// SAFETY: the bag is only ever copied in and out through raw pointers, no reference to it is formed, and any bit
// pattern is a valid copy. A racing writer garbles the copy and no more.
unsafe impl Sync for Post {}

/// The agent's side.
impl Post {
    pub fn set_route(&self, slot: usize, to: u16, route: Route) {
        let Some(cell) = self.routes[slot].get(usize::from(to)) else { return };
        let kind = match route {
            Route::Agent => 0,
            Route::Nowhere => 1,
            Route::Post(slot) => u8::try_from(slot).map_or(0, |slot| {
                self.slots[usize::from(to)].store(slot, Relaxed);
                2
            }),
        };
        cell.store(kind, Relaxed);
    }

    /// Empties it for a window with this many members. While it is not open, every route is the agent's.
    pub fn reset(&self, slots: usize, is_open: bool) {
        self.is_open.set(is_open.into());
        [&self.sent, &self.waiting, &self.envelopes_used, &self.bytes_used].iter().for_each(|word| word.set(0));
        self.holes[..slots].iter().for_each(|hole| hole.first.set(NONE));
    }
}

/// A member's side.
impl Post {
    #[inline]
    pub fn route(&self, slot: usize, to: u16) -> Route {
        let cell = self.routes[slot].get(usize::from(to)).filter(|_| self.is_open.get() != 0);
        match cell.map(|cell| cell.load(Relaxed)) {
            Some(1) => Route::Nowhere,
            Some(2) => Route::Post(self.slots[usize::from(to)].load(Relaxed).into()),
            _ => Route::Agent,
        }
    }

    /// Returns the letter's number. If it does not fit, the post closes, so that no later packet overtakes it.
    #[inline]
    pub fn send(&self, from: u16, to_slot: usize, arrival_ns: u64, bytes: &[u8]) -> Option<u64> {
        let (nth, start) = (self.envelopes_used.size(), self.bytes_used.size());
        let end = start.saturating_add(bytes.len());
        let Some(envelope) = self.envelopes.get(nth).filter(|_| end <= BAG_BYTES) else {
            self.is_open.set(0);
            return None;
        };
        // SAFETY: the range is inside the bag, as just checked, and `bytes` cannot be, since no reference to the bag exists.
        unsafe { self.bag.get().cast::<u8>().add(start).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
        envelope.next.set(NONE);
        envelope.arrival_ns.set(arrival_ns);
        envelope.contents.set(u64::from(from) | (start as u64) << 16 | (end as u64) << 40);
        let hole = &self.holes[to_slot];
        let link = if hole.first.get() == NONE { &hole.first } else { &self.envelopes[hole.last.size()].next };
        link.set(nth as u64);
        hole.last.set(nth as u64);
        self.bytes_used.set(end as u64);
        [&self.envelopes_used, &self.waiting, &self.sent].iter().for_each(|count| count.add(1));
        Some(self.sent.get() - 1)
    }

    /// Takes a member's letters in the order sent. It then has all of its own with a number below the one returned.
    #[inline]
    pub fn collect(&self, slot: usize, mut take: impl FnMut(Letter)) -> u64 {
        let first = &self.holes[slot].first;
        while let Some(envelope) = self.envelopes.get(first.size()) {
            let field = |shift: u32, bits: u32| (envelope.contents.size() >> shift) & ((1 << bits) - 1);
            let end = field(40, 24).min(BAG_BYTES);
            let start = field(16, 24).min(end);
            let mut bytes = Vec::<u8>::with_capacity(end - start);
            // SAFETY: the range is inside the bag, and the copy initializes every byte that `set_len` exposes.
            unsafe {
                bytes.as_mut_ptr().copy_from_nonoverlapping(self.bag.get().cast::<u8>().add(start), end - start);
                bytes.set_len(end - start);
            }
            take(Letter {
                from: u16::try_from(field(0, 16)).unwrap_or(0),
                arrival_ns: envelope.arrival_ns.get(),
                bytes,
            });
            first.set(envelope.next.get());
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

    fn open_post() -> Box<Post> {
        // SAFETY: it is made of atomics and bytes.
        let post = unsafe { Box::<Post>::new_zeroed().assume_init() };
        post.set_route(0, 7, Route::Post(2));
        post.reset(3, true);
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
        assert_eq!([7, 8, 999].map(|to| post.route(0, to)), [Route::Post(2), Route::Agent, Route::Agent]);
        for round in 0..1000 {
            let numbers = [(2, 1), (1, 60_000), (2, 3)].map(|(to, len)| post.send(300, to, round, &vec![9; len]));
            assert_eq!(numbers, [0, 1, 2].map(|nth| Some(3 * round + nth)));
            assert_eq!(collect(&post, 2), (vec![(300, round, vec![9]), (300, round, vec![9; 3])], 3 * round + 3));
            assert_eq!([0, 1, 2].map(|slot| collect(&post, slot).0.len()), [0, 1, 0]);
        }
    }

    #[test]
    fn a_full_post_closes_and_keeps_what_it_has() {
        for (len, fitting) in [(0, MOST_LETTERS), (65_535, 2)] {
            let post = open_post();
            assert_eq!((0..).map_while(|_| post.send(0, 2, 0, &vec![1; len])).count(), fitting);
            assert_eq!((post.route(0, 7), collect(&post, 2).0.len()), (Route::Agent, fitting));
        }
    }
}
