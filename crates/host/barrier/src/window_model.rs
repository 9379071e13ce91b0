//! Explores every order in which one host's members can use the shipping [`Window`], in one lane and side by side.
//!
//! Each act is what a member does under the page's lock. The agent here only checks each window and opens the next.

use crate::window;
use lockstep_device::{Hearing, NEVER, Rest, Starts, Terms, TurnKind, WarpRecord, Window, reach_without_warp};
use stateright::{Checker, CheckerBuilder, HasDiscoveries, Model, Property, UniformChooser};

const BASE_NS: u64 = 2;
const MEMBERS: usize = 3;
/// A wait that needs no warp, and one that does.
const WAITS_NS: [u64; 2] = [2, 7];
const LATE_PACKET: &str = "a packet came after its time";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Scenario {
    timers_ns: [u64; MEMBERS],
    lanes: [usize; MEMBERS],
    /// Above the base latency it breaks the rules, to show that the check can fail.
    lookahead_ns: u64,
    /// How many more packets, and how many more waits, members may begin.
    packets: u8,
    waits: u8,
    /// How many more windows may be closed early.
    ticks: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Deed {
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
enum Way {
    Post,
    QuietPost,
    Agent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Act {
    Open,
    Tick,
    Step(usize),
    Do(usize, Deed),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Parked,
    Woken,
    /// It has nothing to run, and may go on up to its horizon.
    Idle,
    Acting,
    Ending,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Place {
    Agent,
    Post,
    Kernel,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Packet {
    arrival_ns: u64,
    is_quiet: bool,
    place: Place,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Member {
    phase: Phase,
    /// It has done nothing at or after this time.
    front_ns: u64,
    horizon_ns: u64,
    timer_ns: u64,
    busy_until_ns: u64,
    hearing: Hearing,
    /// Those on their way to it.
    packets: Vec<Packet>,
}

impl Member {
    /// Going by the packets that have come at least as far as `place`.
    fn rest(&self, place: Place) -> Rest {
        let wakes = |it: &&Packet| it.place >= place && (!it.is_quiet || self.hearing == Hearing::All);
        let due_ns = self.packets.iter().filter(wakes).map(|it| it.arrival_ns).fold(self.timer_ns, u64::min);
        Rest { due_ns, busy_until_ns: self.busy_until_ns, hearing: self.hearing }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    left: Scenario,
    window: Window<MEMBERS, BASE_NS>,
    /// Those of the window, while one is open.
    terms: Option<Terms>,
    members: [Member; MEMBERS],
    /// Each warp's start and end.
    warps: Vec<(u64, u64)>,
    /// The latest arrival of any packet.
    flight_ns: u64,
    /// Some member has come to an event in this window.
    has_moved: bool,
    ran_side_by_side: bool,
    broken: Option<&'static str>,
}

impl World {
    fn require(&mut self, holds: bool, otherwise: &'static str) {
        self.broken = self.broken.or((!holds).then_some(otherwise));
    }

    fn first_due(&self) -> (u64, usize) {
        self.members.iter().map(|member| member.rest(Place::Agent).due_ns).zip(0..).min().expect("there are members")
    }

    fn open(&mut self) {
        let now_ns = self.members.iter().map(|member| member.front_ns).fold(self.window.tally().now_ns, u64::max);
        let (covered_ns, next_seq) = (reach_without_warp(now_ns, 0, BASE_NS), self.warps.len() as u64 + 1);
        let (limit_ns, loan_until_ns, lookahead_ns) = (NEVER, NEVER, self.left.lookahead_ns);
        let terms = Terms { now_ns, limit_ns, covered_ns, loan_until_ns, lookahead_ns, next_seq };
        self.members.iter_mut().flat_map(|member| &mut member.packets).for_each(|it| it.place = Place::Kernel);
        let (first, rests) = (self.first_due().1, self.members.iter().map(|member| member.rest(Place::Kernel)));
        self.window.open(TurnKind::Running, terms, first, rests.zip(self.left.lanes));
        (self.terms, self.members[first].phase, self.has_moved) = (Some(terms), Phase::Woken, false);
    }

    fn wake(&mut self, starts: Starts) {
        for slot in starts.slots() {
            let is_running = |other: &usize| self.members[*other].phase != Phase::Parked;
            let running: Vec<_> = (0..MEMBERS).filter(is_running).collect();
            self.ran_side_by_side |= !running.is_empty();
            self.require(running.iter().all(|it| self.left.lanes[*it] != self.left.lanes[slot]), "two ran in a lane");
            self.members[slot].phase = Phase::Woken;
        }
        let are_parked = self.members.iter().all(|member| member.phase == Phase::Parked);
        self.require(starts.ends_window == are_parked, "the agent was woken too early, or not at all");
        if let Some(terms) = self.terms.take_if(|_| are_parked) {
            let (tally, first) = (self.window.tally(), terms.next_seq as usize - 1);
            let record = |nth: usize| {
                let (from_ns, to_ns) = *self.warps.get(first + nth)?;
                Some(WarpRecord { seq: terms.next_seq + nth as u64, from_ns, to_ns, pause_ns: 0 })
            };
            let checked = window::check(&terms, tally.now_ns, tally.warps, record, &mut Vec::new());
            self.require(checked.is_ok(), "the agent refused an honest window");
            self.require(self.has_moved, "a window did nothing");
            self.require(self.members.iter().all(|it| it.front_ns <= tally.now_ns), "a member is past the cluster");
        }
    }

    /// What the kernel's loop does, with nothing to run.
    fn step(&mut self, slot: usize) {
        let (member, window) = (&mut self.members[slot], &self.window);
        let rest = member.rest(Place::Kernel);
        match member.phase {
            Phase::Woken => {
                window.begin_turn(slot, 0);
                member.packets.iter_mut().filter(|it| it.place == Place::Post).for_each(|it| it.place = Place::Kernel);
                (member.phase, member.horizon_ns) = (Phase::Idle, window.horizon_ns(slot));
                let starts = window.start_due();
                self.wake(starts);
            }
            Phase::Idle if rest.due_ns < member.horizon_ns => self.pass_to(slot, rest.due_ns),
            _ => {
                member.phase = Phase::Parked;
                let starts = window.end_turn(slot, rest, 0);
                self.wake(starts);
            }
        }
    }

    fn pass_to(&mut self, slot: usize, to_ns: u64) {
        let mut warp = None;
        if self.window.pass_to(slot, to_ns, |_, record| warp = Some(record)).is_none() {
            return self.members[slot].phase = Phase::Ending;
        }
        let lived_ns = self.members.iter().map(|it| it.front_ns.max(it.busy_until_ns)).fold(self.flight_ns, u64::max);
        if let Some(WarpRecord { from_ns, to_ns, .. }) = warp {
            self.warps.push((from_ns, to_ns));
            self.require(from_ns >= lived_ns, "a warp passed a reading, a charge or a packet in flight");
            self.require(self.members.iter().all(|member| member.timer_ns > to_ns), "a warp passed a timer");
            let is_alone = (0..MEMBERS).all(|other| other == slot || self.members[other].phase == Phase::Parked);
            self.require(is_alone, "a member ran during a warp");
        } else {
            self.require(to_ns <= lived_ns + BASE_NS, "a long gap passed with no warp");
        }
        let member = &mut self.members[slot];
        member.packets.retain(|it| it.arrival_ns > to_ns || it.place != Place::Kernel);
        let is_on_time = member.packets.iter().all(|it| it.arrival_ns > to_ns);
        if member.timer_ns == to_ns {
            member.timer_ns = NEVER;
        }
        (member.phase, member.front_ns, self.has_moved) = (Phase::Acting, to_ns + 1, true);
        self.require(is_on_time, LATE_PACKET);
        let starts = self.window.start_due();
        self.wake(starts);
    }

    fn act(&mut self, slot: usize, deed: Deed) {
        let (member, window) = (&mut self.members[slot], &self.window);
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
                // The kernel pays what it can within its turn, and tells the window of the rest at the end.
                (member.phase, member.hearing) = (Phase::Ending, Hearing::All);
                window.note_computed(member.front_ns);
            }
            Deed::Send { to, by } => {
                let (arrival_ns, is_quiet) = (now_ns + BASE_NS, by == Way::QuietPost);
                window.note_flight(arrival_ns);
                match by {
                    Way::Agent => window.note_sent(now_ns),
                    _ => window.note_posted(slot, to, arrival_ns, is_quiet),
                }
                member.horizon_ns = member.horizon_ns.min(window.horizon_ns(slot));
                let place = if by == Way::Agent { Place::Agent } else { Place::Post };
                self.members[to].packets.push(Packet { arrival_ns, is_quiet, place });
                self.members[to].packets.sort_unstable();
                (self.left.packets, self.flight_ns) = (self.left.packets - 1, self.flight_ns.max(arrival_ns));
                self.require(arrival_ns >= self.members[to].front_ns, LATE_PACKET);
                self.require(self.warps.iter().all(|(_, to_ns)| *to_ns < now_ns), "a member acted before a warp's end");
            }
        }
    }

    fn acts(&self, acts: &mut Vec<Act>) {
        if self.broken.is_some() {
            return;
        }
        acts.extend((self.terms.is_none() && self.first_due().0 < NEVER).then_some(Act::Open));
        acts.extend((self.terms.is_some() && self.left.ticks > 0).then_some(Act::Tick));
        for (slot, member) in self.members.iter().enumerate().filter(|(_, member)| member.phase != Phase::Parked) {
            if member.phase != Phase::Acting {
                acts.push(Act::Step(slot));
                continue;
            }
            let mut deeds = vec![Deed::Rest(Hearing::All), Deed::Rest(Hearing::Loud)];
            for to in (0..MEMBERS).filter(|to| *to != slot && self.left.packets > 0) {
                deeds.extend([Way::Post, Way::QuietPost, Way::Agent].map(|by| Deed::Send { to, by }));
            }
            if self.left.waits > 0 && member.timer_ns == NEVER {
                deeds.extend(WAITS_NS.map(Deed::Sleep).into_iter().chain([Deed::Compute(WAITS_NS[1])]));
            }
            acts.extend(deeds.into_iter().map(|deed| Act::Do(slot, deed)));
        }
    }
}

const PROMISES: &str = "every promise is kept";
const WARPS: &str = "it warps";
const SIDE_BY_SIDE: &str = "members run side by side";

impl Model for Scenario {
    type State = World;
    type Action = Act;

    fn init_states(&self) -> Vec<World> {
        let member = |timer_ns| Member {
            phase: Phase::Parked,
            front_ns: 0,
            horizon_ns: 0,
            timer_ns,
            busy_until_ns: 0,
            hearing: Hearing::Loud,
            packets: Vec::new(),
        };
        let (window, members) = (Window::default(), self.timers_ns.map(member));
        let (warps, ran_side_by_side) = (Vec::new(), false);
        vec![World {
            left: *self,
            window,
            terms: None,
            members,
            warps,
            flight_ns: 0,
            has_moved: false,
            ran_side_by_side,
            broken: None,
        }]
    }

    fn actions(&self, world: &World, acts: &mut Vec<Act>) {
        world.acts(acts);
    }

    fn next_state(&self, before: &World, act: Act) -> Option<World> {
        let mut world = before.clone();
        match act {
            Act::Open => world.open(),
            Act::Tick => (world.window.close(), world.left.ticks -= 1).0,
            Act::Step(slot) => world.step(slot),
            Act::Do(slot, deed) => world.act(slot, deed),
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PROMISES, |_, world: &World| world.broken.is_none()),
            Property::sometimes(WARPS, |_, world: &World| !world.warps.is_empty()),
            Property::sometimes(SIDE_BY_SIDE, |_, world: &World| world.ran_side_by_side),
        ]
    }
}

fn builder(scenario: Scenario) -> CheckerBuilder<Scenario> {
    scenario.checker().threads(2).finish_when(HasDiscoveries::AnyFailures)
}

fn judge(checker: impl Checker<Scenario>) -> Result<(), String> {
    let checker = checker.join();
    println!("{} states: {:?}", checker.unique_state_count(), checker.model());
    if let Some(path) = checker.discovery(PROMISES) {
        return Err(format!("{}, after {:?}", path.last_state().broken.unwrap_or_default(), path.into_actions()));
    }
    assert!(checker.discovery(WARPS).is_some());
    assert_eq!(checker.discovery(SIDE_BY_SIDE).is_some(), checker.model().lanes != [0; MEMBERS]);
    Ok(())
}

fn explore(scenario: Scenario) -> Result<(), String> {
    judge(builder(scenario).spawn_bfs())
}

fn race(lanes: [usize; MEMBERS]) -> Scenario {
    Scenario { timers_ns: [4, 5, 12], lanes, lookahead_ns: BASE_NS, packets: 2, waits: 1, ticks: 0 }
}

#[test]
fn the_post_in_one_lane() {
    explore(race([0; 3])).unwrap();
}

#[test]
fn a_lane_for_each_member() {
    for (packets, waits) in [(2, 0), (1, 1)] {
        explore(Scenario { timers_ns: [4, 5, 6], packets, waits, ..race([0, 1, 2]) }).unwrap();
    }
}

#[test]
fn a_shared_lane_and_a_tick_at_any_moment() {
    explore(Scenario { packets: 1, ticks: 1, ..race([0, 1, 0]) }).unwrap();
}

#[test]
fn long_random_runs() {
    for lanes in [[0; 3], [0, 1, 0], [0, 1, 2]] {
        let scenario = Scenario { packets: 30, waits: 30, ticks: 1, ..race(lanes) };
        judge(builder(scenario).target_state_count(300_000).spawn_simulation(1, UniformChooser)).unwrap();
    }
}

#[test]
fn with_too_much_lookahead_a_letter_is_late() {
    for lanes in [[0; 3], [0, 1, 2]] {
        let failure = explore(Scenario { lookahead_ns: BASE_NS + 1, ..race(lanes) }).unwrap_err();
        assert!(failure.starts_with(LATE_PACKET), "{failure}");
    }
}
