//! What a member does in a window. Each act is one hold of the page's lock.

use super::{Act, BASE_NS, LATE_PACKET, MEMBERS, World};
use crate::window::warp_of;
use lockstep_device::{Hearing, NEVER, Rest, Starts};

/// A wait that needs no warp, and one that does.
const WAITS_NS: [u64; 2] = [BASE_NS, 8];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deed {
    /// It ends its work, and can or cannot let quiet packets wait.
    Rest(Hearing),
    Send {
        to: usize,
        by: Way,
    },
    Sleep(u64),
    Compute(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Post,
    QuietPost,
    Agent,
    QuietAgent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Phase {
    Parked,
    Woken,
    /// It has nothing to run, and may go on up to its horizon.
    Idle,
    Acting,
    Ending,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Place {
    /// It has yet to come to its receiver's host.
    Outbox,
    /// The agent there has it.
    Link,
    Post,
    /// The kernel has it, though a stop may yet take it back.
    Early,
    Kernel,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Packet {
    pub arrival_ns: u64,
    pub is_quiet: bool,
    pub place: Place,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Member {
    pub phase: Phase,
    /// It has done nothing at or after this time.
    pub front_ns: u64,
    horizon_ns: u64,
    pub timer_ns: u64,
    busy_until_ns: u64,
    hearing: Hearing,
    /// Those on their way to it.
    pub packets: Vec<Packet>,
}

impl Member {
    pub fn new(timer_ns: u64) -> Self {
        let (phase, hearing) = (Phase::Parked, Hearing::Loud);
        Self { phase, front_ns: 0, horizon_ns: 0, timer_ns, busy_until_ns: 0, hearing, packets: Vec::new() }
    }

    /// Going by the packets that have come at least as far as `place`.
    pub fn rest(&self, place: Place) -> Rest {
        let wakes = |it: &&Packet| it.place >= place && (!it.is_quiet || self.hearing == Hearing::All);
        let due_ns = self.packets.iter().filter(wakes).map(|it| it.arrival_ns).fold(self.timer_ns, u64::min);
        Rest { due_ns, busy_until_ns: self.busy_until_ns, hearing: self.hearing }
    }
}

impl World {
    pub(super) fn acts_of_member(&self, slot: usize, acts: &mut Vec<Act>) {
        let member = &self.members[slot];
        if member.phase != Phase::Acting {
            return acts.extend((member.phase != Phase::Parked).then_some(Act::Step(slot)));
        }
        let mut deeds = vec![Deed::Rest(Hearing::All), Deed::Rest(Hearing::Loud)];
        for to in (0..MEMBERS).filter(|to| *to != slot && self.left.packets > 0) {
            let has_post = self.left.latency_ns(slot, to) <= self.left.posted_ns.max(BASE_NS);
            let ways: &[Way] = match self.left.homes[to] == self.left.homes[slot] && has_post {
                true => &[Way::Post, Way::QuietPost, Way::Agent],
                false => &[Way::Agent, Way::QuietAgent],
            };
            deeds.extend(ways.iter().map(|&by| Deed::Send { to, by }));
        }
        if self.left.waits > 0 && member.timer_ns == NEVER {
            deeds.extend(WAITS_NS.map(Deed::Sleep).into_iter().chain([Deed::Compute(WAITS_NS[1])]));
        }
        acts.extend(deeds.into_iter().map(|deed| Act::Do(slot, deed)));
    }

    fn wake(&mut self, host: usize, starts: Starts) {
        let here = self.members_of(host);
        for slot in starts.slots() {
            let running: Vec<_> = here.clone().filter(|other| self.members[*other].phase != Phase::Parked).collect();
            self.ran_side_by_side |= !running.is_empty();
            self.require(running.iter().all(|it| self.left.lanes[*it] != self.left.lanes[slot]), "two ran in a lane");
            self.members[slot].phase = Phase::Woken;
        }
        let are_parked = here.clone().all(|member| self.members[member].phase == Phase::Parked);
        self.require(starts.ends_window == are_parked, "the agent was woken too early, or not at all");
        if are_parked {
            self.close(host);
        }
    }

    fn start_others(&mut self, slot: usize) {
        self.wake(self.left.homes[slot], self.window_of(slot).start_due());
    }

    /// What the kernel's loop does, with nothing to run.
    pub(super) fn step(&mut self, slot: usize) {
        let host = self.left.homes[slot];
        let (member, window) = (&mut self.members[slot], &self.hosts[host].window);
        let rest = member.rest(Place::Early);
        match member.phase {
            Phase::Woken => {
                window.begin_turn(slot, 0);
                let place = if self.left.posted_ns > BASE_NS { Place::Early } else { Place::Kernel };
                member.packets.iter_mut().filter(|it| it.place == Place::Post).for_each(|it| it.place = place);
                (member.phase, member.horizon_ns) = (Phase::Idle, window.turn_end_ns(slot));
                self.start_others(slot);
            }
            Phase::Idle if rest.due_ns < member.horizon_ns => self.pass_to(slot, rest.due_ns),
            _ => {
                member.phase = Phase::Parked;
                let starts = window.end_turn(slot, rest, 0);
                self.wake(host, starts);
            }
        }
    }

    fn pass_to(&mut self, slot: usize, to_ns: u64) {
        let (host, mut warps) = (self.left.homes[slot], Vec::new());
        if !self.window_of(slot).pass_to(slot, to_ns, |_, record| warps.push(warp_of(record))) {
            return self.members[slot].phase = Phase::Ending;
        }
        for warp in warps {
            self.fly_towards(warp.from_ns);
            self.judge_warp(warp, Some(slot));
            self.hosts[host].loaned.push(warp);
            self.has_used_loan = true;
        }
        self.fly_towards(to_ns);
        self.judge_gap(to_ns);
        self.require(self.hosts[host].seq() == self.warps.len() as u64, "a member ran before its host had a warp");
        let member = &mut self.members[slot];
        member.packets.retain(|it| it.arrival_ns > to_ns || it.place < Place::Early);
        let is_on_time = member.packets.iter().all(|it| it.arrival_ns > to_ns);
        if member.timer_ns == to_ns {
            member.timer_ns = NEVER;
        }
        (member.phase, member.front_ns, self.hosts[host].has_moved) = (Phase::Acting, to_ns + 1, true);
        self.live_to(to_ns + 1);
        self.require(is_on_time, LATE_PACKET);
        let reach_ns = to_ns + self.left.lookahead_ns.max(self.left.far_lookahead_ns);
        self.require(
            self.members.iter().all(|it| it.front_ns <= reach_ns),
            "a member's fault could no longer be on time",
        );
        self.start_others(slot);
    }

    pub(super) fn act(&mut self, slot: usize, deed: Deed) {
        let host = self.left.homes[slot];
        let (member, window) = (&mut self.members[slot], &self.hosts[host].window);
        let now_ns = member.front_ns - 1;
        match deed {
            Deed::Rest(hearing) => {
                (member.phase, member.hearing) = (Phase::Idle, hearing);
                window.note_computed(member.front_ns);
            }
            Deed::Sleep(wait_ns) => (self.left.waits, member.timer_ns) = (self.left.waits - 1, now_ns + wait_ns),
            Deed::Compute(wait_ns) => {
                self.left.waits -= 1;
                (member.timer_ns, member.busy_until_ns) = (now_ns + wait_ns, now_ns + wait_ns);
                self.lived_ns = self.lived_ns.max(member.busy_until_ns);
                // The kernel pays what it can within its turn, and tells the window of the rest at the end.
                (member.phase, member.hearing) = (Phase::Ending, Hearing::All);
                window.note_computed(member.front_ns);
            }
            Deed::Send { to, by } => {
                let (arrival_ns, is_quiet) =
                    (now_ns + self.left.latency_ns(slot, to), matches!(by, Way::QuietPost | Way::QuietAgent));
                let place = match by {
                    Way::Post | Way::QuietPost => Place::Post,
                    _ if self.left.homes[to] == host => Place::Link,
                    _ => Place::Outbox,
                };
                // The kernel does not know the latency of a link that has no post.
                let noted_ns = if place == Place::Post { arrival_ns } else { now_ns + BASE_NS };
                assert!(window.note_way(now_ns, noted_ns), "the window has room for all flights");
                match place {
                    Place::Post => window.note_posted(slot, to, arrival_ns, is_quiet),
                    _ => window.note_sent(slot, now_ns),
                }
                member.horizon_ns = member.horizon_ns.min(window.horizon_ns(slot));
                if place == Place::Outbox {
                    let (from, to, bytes) = (slot as u16, to as u16, Vec::new());
                    self.hosts[host].sent.push(crate::Packet { from, to, arrival_ns, is_quiet, bytes });
                }
                self.members[to].packets.push(Packet { arrival_ns, is_quiet, place });
                self.members[to].packets.sort_unstable();
                self.left.packets -= 1;
                if noted_ns == now_ns + BASE_NS {
                    self.presumed_ns = self.presumed_ns.max(noted_ns);
                }
                self.live_to(now_ns + 1);
                self.require(arrival_ns >= self.members[to].front_ns, LATE_PACKET);
                self.require(self.warps.iter().all(|warp| warp.to_ns < now_ns), "a member acted before a warp's end");
            }
        }
    }
}
