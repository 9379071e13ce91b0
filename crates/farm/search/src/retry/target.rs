//! The moments at which a failure's faults came, and finding them in another run.
//!
//! A moment is a delay after a line, its *cue*. Members of one table may have other roles in the other run, such as who
//! leads. They are matched by the shapes of line that they have printed so far.

use crate::{
    failure,
    run::{Plan, lines, met},
};
use lockstep_episode::{Episode, Fault, ForkPoint, Span};
use lockstep_record::{Record, signs::Sign};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const SECOND_NS: u64 = 1_000_000_000;
/// A line that is older than this cued nothing.
const MAX_DELAY_NS: u64 = 5 * SECOND_NS;
/// A fix may take a line out, so there are others to go by.
const CUES_OF_A_FAULT: usize = 3;
/// A line of another member than was expected, or with other numbers, counts as this much further away.
const MISMATCH_NS: u64 = 5 * SECOND_NS;

#[derive(Serialize, Deserialize)]
pub struct Target {
    steps: Vec<Step>,
    /// The forks that came with no fault. They keep their times.
    forks: Vec<ForkPoint>,
    tables: Vec<String>,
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
    /// The shapes that each member had printed by then.
    printed: Vec<BTreeSet<u32>>,
    /// Whether the failure came about without its start, and without its undoing.
    #[serde(default)]
    was_spared: [bool; 2],
}

/// The faults that a trial has placed.
#[derive(Serialize, Deserialize)]
pub struct Aimed {
    seed: Option<u64>,
    spans: Vec<Span>,
    /// Who plays each member of the failed run.
    cast: Vec<u16>,
}

pub struct Placed {
    pub at_ns: u64,
    /// Its place among the faults.
    pub nth: usize,
    /// Unless it had none.
    pub found_cue: Option<bool>,
    /// It came after the very line that it followed in the failure, and not by way of another.
    pub is_on_cue: bool,
}

fn printed(record: &Record, members: usize, before_ns: u64) -> Vec<BTreeSet<u32>> {
    let shapes = |member| lines(record, member).iter().filter(|line| line.at_ns < before_ns).map(|line| line.shape);
    (0..members as u16).map(|member| shapes(member).collect()).collect()
}

/// The last lines before a fault, one of each shape. Those of the member that it hit come first.
fn cues(fault: &Fault, record: &Record) -> Vec<(u16, Sign)> {
    let recent_ns = fault.at_ns.saturating_sub(MAX_DELAY_NS)..fault.at_ns;
    let all = record.members.iter().flat_map(|own| lines(record, own.index).iter().map(|line| (own.index, line)));
    let mut recent = Vec::from_iter(all.filter(|(_, line)| recent_ns.contains(&line.at_ns)).rev());
    recent.sort_by_key(|(member, line)| (Some(*member) != fault.action.member(), std::cmp::Reverse(line.at_ns)));
    let mut shapes = BTreeSet::new();
    recent.retain(|(_, line)| shapes.insert(line.shape));
    recent.into_iter().take(CUES_OF_A_FAULT).map(|(member, line)| (member, line.clone())).collect()
}

impl Target {
    pub fn new(old: &Episode, new: &Episode, record: &Record) -> Self {
        let Plan { mut spans, mut forks, .. } = Plan::of(old);
        spans.retain(|span| span.start.at_ns <= record.clock_ns);
        let (start_ns, limit_ns) = (new.fork_at_ns.unwrap_or(0), old.limit_ns.min(new.limit_ns));
        let reach_ns = new.sweeps.iter().map(|sweep| start_ns + sweep.reach_ns());
        let last_ns = spans.iter().map(|span| span.end_ns() + MAX_DELAY_NS).chain(reach_ns).max().unwrap_or(0);
        let window_ns = [spans.first().map_or(0, |first| first.start.at_ns.min(start_ns)), last_ns];
        let met = met(old, record);
        let step = |span: Span| Step {
            was_spared: [!met(&span.start), !span.end.as_ref().is_some_and(&met)],
            forks: forks.extract_if(.., |fork| fork.at_ns == span.start.at_ns).collect(),
            cues: cues(&span.start, record),
            printed: printed(record, old.members.len(), span.start.at_ns),
            span,
        };
        let steps = spans.into_iter().map(step).collect();
        let tables = old.members.iter().map(|member| member.table.clone()).collect();
        Self { steps, forks, tables, window_ns, limit_ns }
    }

    /// The first of a trial's faults and undoings that the failure met, and that a run of it did not.
    pub fn first_missed<'a>(&self, aimed: &'a Aimed, episode: &Episode, record: &Record) -> Option<&'a Fault> {
        let faults = self
            .steps
            .iter()
            .zip(&aimed.spans)
            .flat_map(|(step, span)| [Some(&span.start), span.end.as_ref()].into_iter().zip(step.was_spared));
        let met = met(episode, record);
        faults.filter_map(|(fault, was_spared)| fault.filter(|_| !was_spared)).find(|fault| !met(fault))
    }

    pub fn start(&self, seed: Option<u64>) -> Aimed {
        let mut aimed = Aimed { seed, spans: Vec::new(), cast: (0..self.tables.len() as u16).collect() };
        self.place_plain_ones(&mut aimed);
        aimed
    }

    /// Places the next faults for as long as they need no run: they have no cue, and their members have no peers.
    pub fn place_plain_ones(&self, aimed: &mut Aimed) {
        let is_alone = |member: &u16| self.peers(*member).count() == 1;
        let is_plain = |step: &Step| step.cues.is_empty() && step.span.start.action.members().iter().all(is_alone);
        while self.steps.get(aimed.spans.len()).is_some_and(is_plain) {
            self.place_next(aimed, &Record::default());
        }
    }

    pub fn plan(&self, aimed: &Aimed) -> Plan {
        let moved = self.steps.iter().zip(&aimed.spans).flat_map(|(step, span)| {
            step.forks.iter().map(|fork| ForkPoint { at_ns: span.start.at_ns, ..fork.clone() })
        });
        let mut forks = Vec::from_iter(self.forks.iter().cloned().chain(moved));
        forks.sort_by_key(|fork| fork.at_ns);
        Plan { seed: aimed.seed, spans: aimed.spans.clone(), forks }
    }

    /// Places the next fault by a run that had those before it, unless all have their place.
    pub fn place_next(&self, aimed: &mut Aimed, record: &Record) -> Option<Placed> {
        let step = self.steps.get(aimed.spans.len())?;
        let (old_ns, lasting_ns) = (step.span.start.at_ns, step.span.end_ns() - step.span.start.at_ns);
        // It keeps its order among the starts and undoings of earlier faults, and by default its distance from the last.
        let edges = self.steps.iter().zip(&aimed.spans).flat_map(|(Step { span: old, .. }, new)| {
            [(old.start.at_ns, new.start.at_ns), (old.end_ns(), new.end_ns())]
        });
        let (before, after): (Vec<_>, Vec<_>) = edges.partition(|(edge_ns, _)| *edge_ns <= old_ns);
        let usual_ns = before.iter().max().map_or(old_ns, |(edge_ns, new_ns)| new_ns + (old_ns - edge_ns));
        let from_ns = before.iter().map(|(_, new_ns)| new_ns + 1).fold(self.window_ns[0], u64::max);
        let latest_ns = self.window_ns[1].saturating_sub(lasting_ns).max(usual_ns).min(record.clock_ns);
        let until_ns = after.iter().map(|(_, new_ns)| *new_ns).fold(latest_ns, u64::min);

        self.recast(aimed, step, record, usual_ns.max(from_ns));
        // A run that failed before the fault was due never got to its cue. An earlier line like it would bring the fault
        // forward, where it may hide that failure.
        let failed_first = record.clock_ns < usual_ns.min(self.limit_ns - 1) && !failure::all(record).is_empty();
        let cues = if failed_first { &[][..] } else { &step.cues };
        let cued = cues.iter().enumerate().find_map(|(rank, (member, cue))| {
            let (expected, delay_ns) = (aimed.cast[usize::from(*member)], old_ns - cue.at_ns);
            let peers = self.peers(expected).flat_map(|peer| lines(record, peer).iter().map(move |line| (peer, line)));
            let distance_ns = |(peer, line): &(u16, &Sign)| {
                let mismatches = u64::from(*peer != expected) + u64::from(line.numbers != cue.numbers);
                (line.at_ns + delay_ns).abs_diff(usual_ns) + mismatches * MISMATCH_NS
            };
            let fits = |line: &Sign| line.shape == cue.shape && (from_ns..=until_ns).contains(&(line.at_ns + delay_ns));
            let (peer, line) = peers.filter(|(_, line)| fits(line)).min_by_key(distance_ns)?;
            Some((rank, *member, peer, line.at_ns + delay_ns))
        });
        if let Some((_, member, peer, _)) = cued {
            aimed.give(member, peer);
        }
        let at_ns = cued.map_or(usual_ns.max(from_ns), |(.., at_ns)| at_ns).min(self.limit_ns - 1);
        let moved = |fault: &Fault| {
            let at_ns = (at_ns + (fault.at_ns - old_ns)).min(self.limit_ns - 1);
            aimed.with_cast(Fault { optional: true, ..Fault::new(at_ns, fault.action.clone()) })
        };
        aimed.spans.push(Span::new(moved(&step.span.start), step.span.end.as_ref().map(moved)));
        let (nth, is_on_cue) = (aimed.spans.len() - 1, matches!(cued, Some((0, ..))));
        Some(Placed { at_ns, nth, is_on_cue, found_cue: (!step.cues.is_empty()).then_some(cued.is_some()) })
    }

    /// The members of a member's table.
    fn peers(&self, member: u16) -> impl Iterator<Item = u16> {
        let own = &self.tables[usize::from(member)];
        (0..).zip(&self.tables).filter(move |(_, table)| *table == own).map(|(peer, _)| peer)
    }

    /// Has members that no fault has hit change roles, for as long as that makes what they have printed fit better.
    fn recast(&self, aimed: &mut Aimed, step: &Step, record: &Record, at_ns: u64) {
        let now = printed(record, self.tables.len(), at_ns);
        let shared =
            |role: u16, player: u16| step.printed[usize::from(role)].intersection(&now[usize::from(player)]).count();
        let hit: BTreeSet<_> = aimed.spans.iter().filter_map(|span| span.start.action.member()).collect();
        let roles = Vec::from_iter((0..).zip(&aimed.cast).filter(|(_, own)| !hit.contains(own)).map(|(role, _)| role));
        for &role in &roles {
            let player = |role: u16| aimed.cast[usize::from(role)];
            let gain = |other: u16| {
                let swapped = shared(role, player(other)) + shared(other, player(role));
                swapped.saturating_sub(shared(role, player(role)) + shared(other, player(other)))
            };
            let others = self.peers(role).filter(|other| roles.contains(other));
            if let Some((1.., other)) = others.map(|other| (gain(other), other)).max() {
                aimed.cast.swap(role.into(), other.into());
            }
        }
    }
}

impl Aimed {
    /// Has a member play a role, and the role's last player take over that member's.
    fn give(&mut self, role: u16, player: u16) {
        let other = self.cast.iter().position(|own| *own == player);
        other.into_iter().for_each(|other| self.cast.swap(role.into(), other));
    }

    /// Turns a fault of the failed run on those who play its members.
    fn with_cast(&self, mut fault: Fault) -> Fault {
        // By way of numbers that no member has, so that none is changed twice.
        let aside = |member: u16| u16::MAX - member;
        (0..).zip(&self.cast).for_each(|(role, player)| fault.action.swap(role, aside(*player)));
        self.cast.iter().for_each(|player| fault.action.swap(aside(*player), *player));
        fault
    }
}
