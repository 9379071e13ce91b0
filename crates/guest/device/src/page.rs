//! The file that all of a cluster's members on one host share with their agent.

use crate::{
    Bell, Line, MAX_LANES, MAX_SLOTS, Post, Starts, WarpPage, Window,
    word::{Lock, Word},
};
use core::{
    mem::offset_of,
    ops::Range,
    sync::atomic::{AtomicU32, Ordering::*},
};

#[repr(C)]
pub struct ClusterPage {
    pub warps: WarpPage,
    pub agent: Bell,
    /// Over the window and the post. The agent never takes it, so no guest can make it wait.
    lock: Lock,
    /// Until this time of the host, other work is taken to want the cluster's core.
    crowded_until_host_ns: Word,
    /// From this time of the host on, a tick gives the agent its say.
    agent_due_host_ns: Word,
    lanes: [LaneWakes; MAX_LANES],
    pub window: Window,
    pub doors: [Door; MAX_SLOTS],
    pub post: Post,
}

/// How often anybody has been woken in a lane. Whoever waits there awake watches it, so each has a cache line.
#[repr(C, align(64))]
struct LaneWakes(AtomicU32);

/// Whoever waits awake yields its core after so many looks, which take 20 to 50 µs, and sleeps after so many yields.
const LOOKS_PER_YIELD: u32 = 1024;
const MOST_YIELDS: u32 = 4096;
/// A member waits in line if so few others are due before it.
pub const LONGEST_LINE: usize = 3;
/// It does not while more than one part in so many of the time has lately been lost, and "lately" is this long.
const TIME_PER_LOST: u64 = 20;
const MEMORY_NS: u64 = 150_000_000;
/// About what waiting in line in vain has cost.
const VAIN_WAIT_NS: u64 = 3_000;

/// A member's right to change the window and the post, until it is dropped.
pub struct Held<'a>(Option<&'a Lock>);

impl Drop for Held<'_> {
    #[inline]
    fn drop(&mut self) {
        self.0.into_iter().for_each(Lock::release);
    }
}

impl ClusterPage {
    /// The bytes of it that a cluster of so many members uses, on any of its hosts.
    pub fn used_bytes(members: usize) -> impl Iterator<Item = Range<usize>> {
        let (doors, post) = (offset_of!(Self, doors), offset_of!(Self, post));
        let own =
            [0..offset_of!(Self, window) + <Window>::used_bytes(members), doors..doors + members * size_of::<Door>()];
        own.into_iter().chain(Post::used_bytes(members).map(|bytes| post + bytes.start..post + bytes.end))
    }

    #[inline]
    pub fn hold(&self) -> Held<'_> {
        Held(self.window.has_lanes().then_some(&self.lock).inspect(|lock| lock.acquire()))
    }

    pub fn set_agent_due(&self, host_ns: u64) {
        self.agent_due_host_ns.set(host_ns);
    }

    /// Whether a tick at this time of the host ends the window.
    pub fn is_agent_due(&self, host_ns: u64) -> bool {
        host_ns >= self.agent_due_host_ns.get()
    }

    /// Wakes those whom the member in `slot` has given the turn at `host_ns`, and returns whether it has it itself.
    #[inline]
    pub fn wake(&self, slot: usize, starts: &Starts, host_ns: u64) -> bool {
        starts.slots().filter(|next| *next != slot).for_each(|next| self.give_turn(next, host_ns));
        if starts.ends_window {
            self.agent.ring();
            // The agent shares the first lane's core.
            self.note_wake(0);
        }
        let goes_on = starts.slots().any(|next| next == slot);
        if goes_on {
            self.doors[slot].given_host_ns.set(host_ns);
        }
        goes_on
    }

    /// The agent gives zero for `host_ns`.
    #[inline]
    pub fn give_turn(&self, slot: usize, host_ns: u64) {
        let door = &self.doors[slot];
        door.given_host_ns.set(host_ns);
        door.has_turn.store(1, SeqCst);
        if door.is_watched.load(SeqCst) == 0 {
            door.bell().ring();
            self.note_wake(self.window.lane(slot));
        }
    }

    /// Call it once the sleeper is in the host's queue. A core whose watcher left any sooner would halt.
    #[inline]
    fn note_wake(&self, lane: usize) {
        if self.window.has_lanes() {
            self.lanes[lane].0.fetch_add(1, Release);
        }
    }

    /// Begins to watch a lane, if there are several. Call it before anybody can be woken there.
    #[inline]
    pub fn watch(&self, lane: usize) -> Option<Watch<'_>> {
        let LaneWakes(wakes) = &self.lanes[lane];
        self.window.has_lanes().then(|| Watch { window: &self.window, wakes, before: wakes.load(Acquire) })
    }

    /// Lets a member whose turn will soon come stay in the host's queue. The caller must then [`claim`](Door::claim) its
    /// turn, or sleep. `lines` go by how many are ahead of it.
    #[inline]
    pub fn wait_in_line(&self, slot: usize, lines: &[Line; LONGEST_LINE], host_ns: u64, lost_ns: u64) {
        if self.may_yield(host_ns, lost_ns)
            && let ahead @ 1..=LONGEST_LINE = self.window.due_before(slot, LONGEST_LINE + 1)
            && lines[ahead - 1].is_worth_joining()
            && !self.doors[slot].yield_for_turn(&lines[ahead - 1], ahead)
        {
            self.may_yield(host_ns, VAIN_WAIT_NS);
        }
    }

    /// A yield costs under half of a sleep and a wake-up. But it gives the core away to any other work, so none is made while
    /// the cluster loses time to that. `lost_ns` is what the caller has lost since it last asked.
    #[inline]
    pub fn may_yield(&self, host_ns: u64, lost_ns: u64) -> bool {
        let until_ns = crowded_until_ns(self.crowded_until_host_ns.get(), host_ns, lost_ns);
        self.crowded_until_host_ns.set(until_ns);
        host_ns >= until_ns
    }
}

/// Keeps a lane's core awake until somebody is woken there, since waking a core takes a good part of a turn.
pub struct Watch<'a> {
    window: &'a Window,
    wakes: &'a AtomicU32,
    before: u32,
}

impl Watch<'_> {
    /// It also ends once `is_over`, or may give up before.
    pub fn wait(self, is_over: impl Fn() -> bool) {
        let look = |_| {
            core::hint::spin_loop();
            self.wakes.load(Acquire) != self.before || is_over()
        };
        for _ in 0..MOST_YIELDS {
            if (0..LOOKS_PER_YIELD).any(look) || !self.window.has_lanes() {
                return;
            }
            rustix::thread::sched_yield();
        }
    }

    /// The same for a member whose bell has rung `rings` times. It must then [`claim`](Door::claim) its turn, or sleep.
    pub fn wait_at(self, door: &Door, rings: u32) {
        door.is_watched.store(1, SeqCst);
        self.wait(|| door.has_turn.load(Relaxed) != 0 || door.bell().rings() != rings);
        door.is_watched.store(0, SeqCst);
    }
}

/// A leaky bucket, as the time at which it will have room again.
#[inline]
fn crowded_until_ns(before_ns: u64, now_ns: u64, lost_ns: u64) -> u64 {
    let from_ns = before_ns.max(now_ns.saturating_sub(MEMORY_NS));
    from_ns.saturating_add(lost_ns.saturating_mul(TIME_PER_LOST)).min(now_ns + MEMORY_NS)
}

/// Where a member waits for its turn. Each has a cache line of its own to watch.
#[repr(C, align(64))]
pub struct Door {
    /// The member's processes sleep on these, so that one can be left waiting here without being woken for that.
    pub bells: [Bell; Self::BELLS],
    /// Which of them the process that waits here has.
    waiter: AtomicU32,
    has_turn: AtomicU32,
    is_watched: AtomicU32,
    given_host_ns: Word,
}

impl Door {
    pub const BELLS: usize = 59;

    #[inline]
    pub fn set_waiter(&self, bell: usize) {
        if self.waiter.load(Relaxed) as usize != bell {
            self.waiter.store(bell.try_into().unwrap_or(0), SeqCst);
        }
    }

    /// That of the process that waits here.
    #[inline]
    pub fn bell(&self) -> &Bell {
        &self.bells[(self.waiter.load(SeqCst) as usize).min(Self::BELLS - 1)]
    }

    /// Makes it ready for another guest. The last one may have been killed as it watched.
    pub fn vacate(&self) {
        self.is_watched.store(0, SeqCst);
    }

    /// Whether the member has been given the turn. It is said once.
    pub fn claim(&self) -> bool {
        self.has_turn.swap(0, SeqCst) != 0
    }

    /// When the hand-off for its present turn began, if a member made that. Only a slow one is excused its cold caches.
    #[inline]
    pub fn given_host_ns(&self) -> Option<u64> {
        Some(self.given_host_ns.get()).filter(|host_ns| *host_ns != 0)
    }

    /// Yields the core up to so many times. Returns whether the turn has come.
    #[inline]
    fn yield_for_turn(&self, line: &Line, times: usize) -> bool {
        self.is_watched.store(1, SeqCst);
        let has_come = line.wait(times, || self.has_turn.load(Relaxed) != 0);
        self.is_watched.store(0, SeqCst);
        has_come
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BASE_LATENCY_NS, Hearing, NEVER, Rest, Seated, Terms, TurnKind};

    #[test]
    fn a_hand_off_is_timed_from_its_own_start_in_one_lane_and_in_several() {
        for lane in [0, 1] {
            // SAFETY: any contents are valid.
            let page = unsafe { alloc::boxed::Box::<ClusterPage>::new_zeroed().assume_init() };
            let rest = |due_ns| Rest { due_ns, busy_until_ns: due_ns, hearing: Hearing::All };
            let terms = Terms { limit_ns: NEVER, lookahead_ns: BASE_LATENCY_NS, ..Terms::default() };
            let member = |slot| Seated { rest: rest(slot as u64 * 1_000_000), lane: slot * lane, zone: 0 };
            page.window.open(TurnKind::Running, terms, 0, 0..2, member);
            page.give_turn(0, 0);
            let end_turn = |slot, due_ns, host_ns| {
                page.window.begin_turn(slot, host_ns - 1);
                page.wake(slot, &page.window.end_turn(slot, rest(due_ns), host_ns), host_ns);
                [0, 1].map(|slot| page.doors[slot].given_host_ns())
            };
            assert_eq!(end_turn(0, 3_000_000, 10), [None, Some(10)]);
            assert_eq!(end_turn(1, 2_000_000, 20), [None, Some(20)]);
            assert_eq!(end_turn(1, 4_000_000, 30), [Some(30), Some(20)]);
        }
    }

    /// Of ten seconds, the percentages that are lost and in which members may wait in line, if a rival takes 3 ms whenever
    /// they have done so for `every_ns`.
    fn lost_and_in_line(every_ns: u64) -> (u64, u64) {
        let (mut now_ns, mut until_ns, mut lost_ns, mut in_line_ns) = (0, 0, 0, 0);
        while now_ns < 10_000_000_000 {
            now_ns = until_ns.max(now_ns) + every_ns + 3_000_000;
            until_ns = crowded_until_ns(until_ns, now_ns, 3_000_000);
            (lost_ns, in_line_ns) = (lost_ns + 3_000_000, in_line_ns + every_ns);
        }
        (100 * lost_ns / now_ns, 100 * in_line_ns / now_ns)
    }

    #[test]
    fn a_rival_gains_little_from_yields_and_a_rare_one_does_not_stop_them() {
        assert!([0, 10_000, 1_000_000, 30_000_000].into_iter().all(|every_ns| lost_and_in_line(every_ns).0 <= 5));
        assert!(lost_and_in_line(100_000_000).1 >= 96);
    }
}
