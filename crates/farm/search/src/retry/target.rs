//! The moments at which a failure's faults came, and finding them in another run.
//!
//! A moment is a delay after a line, its *cue*. Members of one table may have other roles in the other run, such as who
//! leads. They are matched by the shapes of line that they have printed so far. Both are guesses, so there are several [`Way`]s.

use super::{
    cues::{LANDMARKS_OF_A_FAULT, Landmark, MAX_DELAY_NS, cues, landmarks},
    shifts::earliest_ns,
    whole::Whole,
};
use crate::{
    edits, failure,
    run::{Plan, lines},
    zones::Zones,
};
use lockstep_api::WholePlan;
use lockstep_episode::{Episode, Fault, ForkPoint, Span};
use lockstep_record::{Record, signs::Sign};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, ops::RangeInclusive};

/// A line of another member than was expected, or with other numbers, counts as this much further away.
const MISMATCH_NS: u64 = 5_000_000_000;
/// Aims that differ by less share their runs.
const ALIKE_NS: u64 = 1_000_000;

/// How faults are aimed.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Way {
    /// By the last line before each, on whichever member now has that role. The old programs' rate comes from this alone.
    Cue,
    /// By an earlier and rarer line.
    Landmark(usize),
    /// By such a line or else the last, on the very members that they hit.
    SameMembers(Option<usize>),
    /// Not at all: they are as they were.
    Unmoved,
}

impl Way {
    fn all() -> Vec<Self> {
        let landmarks = (0..LANDMARKS_OF_A_FAULT).flat_map(|nth| [Self::Landmark(nth), Self::SameMembers(Some(nth))]);
        [Self::Cue, Self::Unmoved, Self::SameMembers(None)].into_iter().chain(landmarks).collect()
    }

    fn cue_alone() -> Vec<Self> {
        vec![Self::Cue]
    }
}

#[derive(Serialize, Deserialize)]
pub struct Target {
    steps: Vec<Step>,
    /// The written faults that were due after the failure. A test may await them.
    #[serde(default)]
    later: Vec<Span>,
    /// The forks that came with no fault. They keep their times.
    forks: Vec<ForkPoint>,
    tables: Vec<String>,
    #[serde(default)]
    zones: Zones,
    /// Faults stay within the time that the episode leaves to them, since a driver may count on quiet outside it.
    window_ns: [u64; 2],
    limit_ns: u64,
}

/// A fault as it was.
#[derive(Serialize, Deserialize)]
struct Step {
    span: Span,
    /// The forks that came with it.
    forks: Vec<ForkPoint>,
    /// The best first.
    cues: Vec<(u16, Sign)>,
    #[serde(default)]
    landmarks: Vec<Landmark>,
    /// The shapes that each member had printed by then.
    printed: Vec<BTreeSet<u32>>,
    /// Its sweep generates no fault before this time.
    #[serde(default)]
    earliest_ns: u64,
}

/// The faults that a trial has placed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Aimed {
    seed: Option<u64>,
    spans: Vec<Span>,
    /// Who plays each member of the failed run.
    cast: Vec<u16>,
    /// Those that have agreed on these faults.
    #[serde(default = "Way::cue_alone")]
    ways: Vec<Way>,
}

/// What became of the line that a fault was to follow.
#[derive(Clone, Copy, PartialEq)]
pub enum Sighting {
    /// It had none.
    Needless,
    Found,
    /// Another served for it.
    Replaced,
    /// It came, but only at times at which the fault may not.
    OutOfReach,
    Missing,
}

/// When a fault may come in a run.
struct Room {
    /// It then keeps its distance from the one before.
    usual_ns: u64,
    times_ns: RangeInclusive<u64>,
}

fn printed(record: &Record, members: usize, before_ns: u64) -> Vec<BTreeSet<u32>> {
    let shapes = |member| lines(record, member).iter().filter(|line| line.at_ns < before_ns).map(|line| line.shape);
    (0..members as u16).map(|member| shapes(member).collect()).collect()
}

impl Target {
    pub fn new(old: &Episode, new: &Episode, whole: Option<&Whole>, record: &Record) -> Self {
        let Plan { spans, mut forks, .. } = Plan::of(&match old.faults.is_empty() {
            // With faults, the runs that aim them would lack some forks, and so draw other numbers.
            true => old.clone().with_one_seed().with_draws(record.members.iter().map(|it| &it.draw_keys[..])),
            false => old.clone().with_one_seed(),
        });
        let (_, mut spans) = edits::keep(&spans, old.latency_ns, |nth| spans[nth].start.at_ns <= record.clock_ns);
        whole.into_iter().for_each(|whole| whole.lend_undoings(&mut spans, record.clock_ns, old.latency_ns));
        let own = || Whole::new(&WholePlan::of(old), old, old.limit_ns.min(new.limit_ns));
        let after = |whole: &Whole| whole.written_after(&spans, record.clock_ns, old.latency_ns);
        let later = whole.map_or_else(|| after(&own()), after);
        let (start_ns, limit_ns) = (new.fork_at_ns.unwrap_or(0), old.limit_ns.min(new.limit_ns));
        let reach_ns = new.sweeps.iter().map(|sweep| start_ns + sweep.reach_ns());
        let last_ns = spans.iter().map(|span| span.end_ns() + MAX_DELAY_NS).chain(reach_ns).max().unwrap_or(0);
        let window_ns = [spans.first().map_or(0, |first| first.start.at_ns.min(start_ns)), last_ns];
        let (sweeps, zones) = (crate::explore::sweeps(new), Zones::of(old, &spans));
        let starts_ns = Vec::from_iter(spans.iter().map(|span| span.start.at_ns));
        let since_ns = |at_ns| starts_ns.iter().copied().rfind(|start_ns| *start_ns < at_ns).unwrap_or(0);
        // A `finish` follows no line, so that the cluster gets as long to recover as it did.
        let silent = Record::default();
        let lines_for = |span: &Span| if span.start.is_finish() { &silent } else { record };
        let step = |span: Span| Step {
            earliest_ns: earliest_ns(&sweeps, start_ns, &span, new).map_or(0, |at_ns| at_ns.min(span.start.at_ns)),
            forks: forks.extract_if(.., |fork| fork.at_ns == span.start.at_ns).collect(),
            cues: cues(&span.start, lines_for(&span)),
            landmarks: landmarks(&span.start, since_ns(span.start.at_ns), lines_for(&span)),
            printed: printed(record, old.members.len(), span.start.at_ns),
            span,
        };
        let steps = spans.into_iter().map(step).collect();
        let tables = old.members.iter().map(|member| member.table.clone()).collect();
        Self { steps, later, forks, tables, zones, window_ns, limit_ns }
    }

    pub fn start(&self, seed: Option<u64>, in_every_way: bool) -> Aimed {
        let ways = if in_every_way { Way::all() } else { Way::cue_alone() };
        let mut aimed = Aimed { seed, spans: Vec::new(), cast: (0..self.tables.len() as u16).collect(), ways };
        self.place_plain_ones(&mut aimed);
        aimed
    }

    /// Places the next faults for as long as they need no run: they follow no line, and their members have no peers.
    fn place_plain_ones(&self, aimed: &mut Aimed) {
        let (is_alone, way) = (|member: &u16| self.peers(*member).count() == 1, aimed.ways[0]);
        let is_plain = |step: &Step| {
            step.cues.is_empty() && step.landmarks.is_empty() && step.span.start.members().iter().all(is_alone)
        };
        while self.steps.get(aimed.spans.len()).is_some_and(|step| aimed.ways == [Way::Unmoved] || is_plain(step)) {
            self.place(aimed, way, &Record::default());
        }
    }

    pub fn plan(&self, aimed: &Aimed) -> Plan {
        let moved = self.steps.iter().zip(&aimed.spans).flat_map(|(step, span)| {
            step.forks.iter().map(|fork| ForkPoint { at_ns: span.start.at_ns, ..fork.clone() })
        });
        let mut forks = Vec::from_iter(self.forks.iter().cloned().chain(moved));
        forks.sort_by_key(|fork| fork.at_ns);
        let later = self.later(aimed).filter(|_| self.is_whole(aimed));
        Plan { seed: aimed.seed, date_ns: None, spans: aimed.spans.iter().cloned().chain(later).collect(), forks }
    }

    /// They keep their times, unless an aimed fault has come later than it did. They then keep their distance from it.
    fn later(&self, aimed: &Aimed) -> impl Iterator<Item = Span> {
        let delay_ns = self.edges(aimed).map(|(old_ns, new_ns)| new_ns.saturating_sub(old_ns)).max().unwrap_or(0);
        let moved = move |fault: &Fault| {
            let at_ns = (fault.at_ns + delay_ns).min(self.limit_ns - 1);
            aimed.with_cast(Fault { at_ns, optional: true, ..fault.clone() })
        };
        self.later.iter().map(move |span| Span::new(moved(&span.start), span.end.as_ref().map(moved)))
    }

    /// The lines that the next fault will look for, and about when.
    pub fn next_cues(&self, aimed: &Aimed) -> Vec<(u32, u64)> {
        let Some(step) = self.steps.get(aimed.spans.len()) else { return Vec::new() };
        let usual_ns = self.room(aimed, step, u64::MAX).usual_ns;
        let lines = step.cues.iter().map(|(_, line)| line).chain(step.landmarks.iter().map(|mark| &mark.line));
        lines.map(|line| (line.shape, usual_ns.saturating_sub(step.delay_ns(line)))).collect()
    }

    /// Places the next fault by a run that had those before it. It gives each plan that comes of that, with the fault's time.
    pub fn place_next(&self, aimed: &Aimed, record: &Record) -> Vec<(u64, Aimed)> {
        let mut plans = Vec::<(u64, Aimed)>::new();
        for &way in aimed.ways.iter().filter(|_| !self.is_whole(aimed)) {
            let mut next = Aimed { ways: vec![way], ..aimed.clone() };
            let (at_ns, _) = self.place(&mut next, way, record);
            let is_alike = |(other_ns, other): &&mut (u64, Aimed)| {
                other_ns.abs_diff(at_ns) <= if way == Way::Unmoved { 0 } else { ALIKE_NS } && other.cast == next.cast
            };
            match plans.iter_mut().find(is_alike) {
                Some((_, other)) => other.ways.push(way),
                None => plans.push((at_ns, next)),
            }
        }
        plans.iter_mut().for_each(|(_, next)| self.place_plain_ones(next));
        plans
    }

    /// The next fault's position among the faults, and what each way sees of its line, with [`Way::Cue`] first.
    pub fn sightings(&self, aimed: &Aimed, record: &Record) -> (usize, Vec<Sighting>) {
        (aimed.spans.len(), Way::all().into_iter().map(|way| self.place(&mut aimed.clone(), way, record).1).collect())
    }

    pub fn faults(&self) -> usize {
        self.steps.len()
    }

    pub fn is_whole(&self, aimed: &Aimed) -> bool {
        aimed.spans.len() == self.steps.len()
    }

    /// A fault keeps its order among the starts and recovery actions of earlier ones.
    fn room(&self, aimed: &Aimed, step: &Step, end_ns: u64) -> Room {
        let (old_ns, lasting_ns) = (step.span.start.at_ns, step.span.end_ns() - step.span.start.at_ns);
        let (before, after): (Vec<_>, Vec<_>) = self.edges(aimed).partition(|(edge_ns, _)| *edge_ns <= old_ns);
        let usual_ns = before.iter().max().map_or(old_ns, |(edge_ns, new_ns)| new_ns + (old_ns - edge_ns));
        let from_ns =
            before.iter().map(|(_, new_ns)| new_ns + 1).fold(self.window_ns[0].max(step.earliest_ns), u64::max);
        let latest_ns = self.window_ns[1].saturating_sub(lasting_ns).max(usual_ns).min(end_ns);
        let until_ns = after.iter().map(|(_, new_ns)| *new_ns).fold(latest_ns, u64::min);
        Room { usual_ns: usual_ns.max(from_ns), times_ns: from_ns..=until_ns }
    }

    /// The old and the new time of each start and recovery action that has its place.
    fn edges(&self, aimed: &Aimed) -> impl Iterator<Item = (u64, u64)> {
        self.steps.iter().zip(&aimed.spans).flat_map(|(Step { span: old, .. }, new)| {
            [(old.start.at_ns, new.start.at_ns), (old.end_ns(), new.end_ns())]
        })
    }

    /// Places the next fault, and all that came at the same time. What had one time keeps one time.
    fn place(&self, aimed: &mut Aimed, way: Way, record: &Record) -> (u64, Sighting) {
        let later = &self.steps[aimed.spans.len()..];
        let old_ns = later[0].span.start.at_ns;
        let fixed_ns = |aimed: &Aimed, old_ns| self.edges(aimed).find(|edge| edge.0 == old_ns).map(|edge| edge.1);
        let (at_ns, sighting) = match fixed_ns(aimed, old_ns).or((way == Way::Unmoved).then_some(old_ns)) {
            Some(at_ns) => (at_ns, Sighting::Needless),
            None => self.aim(aimed, &later[0], way, record),
        };
        for Step { span, .. } in later.iter().take_while(|step| step.span.start.at_ns == old_ns) {
            let moved = |fault: &Fault| {
                let own_ns = fixed_ns(aimed, fault.at_ns).unwrap_or(at_ns + (fault.at_ns - old_ns)).max(at_ns);
                let at_ns = own_ns.min(self.limit_ns - 1);
                aimed.with_cast(Fault { at_ns, optional: true, by_caller: false, ..fault.clone() })
            };
            let also = span.also.iter().map(|member| aimed.cast[usize::from(*member)]).collect();
            aimed.spans.push(Span { start: moved(&span.start), end: span.end.as_ref().map(moved), also });
        }
        (at_ns.min(self.limit_ns - 1), sighting)
    }

    /// Chooses a fault's time, and who plays its members.
    fn aim(&self, aimed: &mut Aimed, step: &Step, way: Way, record: &Record) -> (u64, Sighting) {
        let room = self.room(aimed, step, record.clock_ns);
        let may_recast = !matches!(way, Way::SameMembers(_));
        if may_recast {
            self.recast(aimed, step, record, room.usual_ns);
        }
        let cues = match way {
            Way::Landmark(nth) | Way::SameMembers(Some(nth)) if let Some(mark) = step.landmarks.get(nth) => {
                vec![(mark.member, &mark.line, mark.gap_ns.is_none())]
            }
            _ => step.cues.iter().map(|(member, line)| (*member, line, false)).collect(),
        };
        let mut sighting = if cues.is_empty() { Sighting::Needless } else { Sighting::Missing };
        // A run that failed before the fault was due never got to its cue. An earlier line like it would bring the fault
        // forward, where it may hide that failure.
        if record.clock_ns < room.usual_ns.min(self.limit_ns - 1) && !failure::all(record).is_empty() {
            return (room.usual_ns, sighting);
        }
        let since_ns = aimed.spans.last().map_or(0, |span| span.start.at_ns);
        for (rank, (role, cue, is_first)) in cues.into_iter().enumerate() {
            let (expected, delay_ns) = (aimed.cast[usize::from(role)], step.delay_ns(cue));
            let peers = self.peers(expected).filter(|peer| *peer == expected || may_recast);
            let mut seen = Vec::from_iter(peers.flat_map(|peer| {
                let like = lines(record, peer).iter().filter(|line| line.shape == cue.shape);
                let like = like.filter(move |line| !is_first || line.at_ns >= since_ns);
                like.take(if is_first { 1 } else { usize::MAX }).map(move |line| (peer, line))
            }));
            if rank == 0 && seen.iter().any(|(peer, _)| *peer == expected) {
                sighting = Sighting::OutOfReach;
            }
            seen.retain(|(_, line)| room.times_ns.contains(&(line.at_ns + delay_ns)));
            seen.sort_by_key(|(peer, line)| {
                let mismatches = u64::from(*peer != expected) + u64::from(line.numbers != cue.numbers);
                (line.at_ns + delay_ns).abs_diff(room.usual_ns) + mismatches * MISMATCH_NS
            });
            let fits = |(peer, line): (u16, &Sign)| {
                let cast = self.exchanged(&aimed.cast, expected, peer)?;
                let now = || printed(record, self.tables.len(), line.at_ns + delay_ns);
                (peer == expected || step.gain(&aimed.cast, &cast, &now()) >= 0)
                    .then_some((cast, line.at_ns + delay_ns))
            };
            if let Some((cast, at_ns)) = seen.into_iter().find_map(fits) {
                aimed.cast = cast;
                return (at_ns, if rank == 0 { Sighting::Found } else { Sighting::Replaced });
            }
        }
        (room.usual_ns, sighting)
    }

    /// The members of a member's table.
    fn peers(&self, member: u16) -> impl Iterator<Item = u16> {
        let own = &self.tables[usize::from(member)];
        (0..).zip(&self.tables).filter(move |(_, table)| *table == own).map(|(peer, _)| peer)
    }

    /// Has members that no fault has hit change roles, for as long as that makes what they have printed fit better.
    fn recast(&self, aimed: &mut Aimed, step: &Step, record: &Record, at_ns: u64) {
        let now = printed(record, self.tables.len(), at_ns);
        let hit: BTreeSet<_> = aimed.spans.iter().filter_map(|span| span.start.action.member()).collect();
        for role in 0..self.tables.len() as u16 {
            let player = |role: u16| aimed.cast[usize::from(role)];
            let casts = self.peers(role).filter_map(|other| self.exchanged(&aimed.cast, player(role), player(other)));
            let casts =
                casts.filter(|cast| cast.iter().zip(&aimed.cast).all(|(new, old)| new == old || !hit.contains(old)));
            if let Some((1.., cast)) =
                casts.map(|cast| (step.gain(&aimed.cast, &cast, &now), cast)).max_by_key(|it| it.0)
            {
                aimed.cast = cast;
            }
        }
    }

    /// The cast in which two players have changed places, if they can.
    fn exchanged(&self, cast: &[u16], one: u16, other: u16) -> Option<Vec<u16>> {
        let mut successors = Vec::from_iter(0..cast.len() as u16);
        for (one, other) in self.zones.exchange(one, other, &self.tables)? {
            successors.swap(one.into(), other.into());
        }
        Some(cast.iter().map(|player| successors[usize::from(*player)]).collect())
    }
}

impl Step {
    fn delay_ns(&self, line: &Sign) -> u64 {
        self.span.start.at_ns - line.at_ns
    }

    /// How many more of their shapes of line the roles find printed with another cast.
    fn gain(&self, old: &[u16], new: &[u16], now: &[BTreeSet<u32>]) -> isize {
        let shared =
            |shapes: &BTreeSet<u32>, player: &u16| shapes.intersection(&now[usize::from(*player)]).count() as isize;
        let changed = self.printed.iter().zip(old.iter().zip(new)).filter(|(_, (old, new))| old != new);
        changed.map(|(shapes, (old, new))| shared(shapes, new) - shared(shapes, old)).sum()
    }
}

impl Aimed {
    pub fn spans(&self) -> &[Span] {
        &self.spans
    }

    pub fn is_by_cue(&self) -> bool {
        self.ways.contains(&Way::Cue)
    }

    /// Turns a fault of the failed run on those who play its members.
    fn with_cast(&self, mut fault: Fault) -> Fault {
        // By way of numbers that no member has, so that none is changed twice.
        let aside = |member: u16| u16::MAX - member;
        (0..).zip(&self.cast).for_each(|(role, player)| fault.swap(role, aside(*player)));
        self.cast.iter().for_each(|player| fault.swap(aside(*player), *player));
        fault
    }
}
