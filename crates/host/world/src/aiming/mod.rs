//! Faults that choose their targets when they come due.
//!
//! Each is a [`Hunt`]. It may first send errands to ask who has a role, or which pods there are. It then chooses, and
//! hits its targets with plain faults and with further errands. The end of an errand is news, which all shards hear at one
//! stop, so all have the same hunts. Only the aimed fault is in the run's lineage: a replay derives the rest again.

mod members;
mod pods;
mod roles;
#[cfg(test)]
mod tests;

pub use roles::OpenLines;

use super::{
    World,
    ledger::Effect,
    life::{Author, Origin},
};
use lockstep_device::{NEVER, ToGuest, service::Errand};
use lockstep_episode::{Action, Aimed, Deed, Fault, PodAction, Quarry};
use lockstep_node_plan::pods::MET;
use lockstep_record::{Event, EventKind, FaultSource};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
};

const MOST_HUNTS: usize = 1000;
/// Of an errand's output, if only its last line is wanted.
const LAST_WORDS_BYTES: u32 = 400;
const NO_PACKET: &str = "no packet met it: check its labels and `peers`, or make it last longer";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Aiming {
    hunts: Vec<Hunt>,
    last_id: u32,
    /// The plain faults that the caller has yet to apply.
    due: VecDeque<Due>,
    /// The last that it has taken.
    #[serde(skip)]
    taken: Option<Due>,
    holders: roles::Holders,
    /// The `holds` of all hunts.
    held: BTreeSet<String>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Due {
    fault: Fault,
    source: FaultSource,
    /// The aimed fault that it carries out, unless it ends one.
    aimed: Option<Fault>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Hunt {
    fault: Fault,
    source: FaultSource,
    seed: u64,
    stage: Stage,
    /// Those of this stage.
    errands: Vec<Sent>,
    /// The errands that wait for a packet, once it has hit. It has acted when one of them succeeds.
    witnesses: Vec<Step>,
    /// What no other hunt may hit until this one has ended.
    holds: Vec<String>,
    /// What is to end it.
    undoings: Vec<Step>,
    /// Who has asked for its end.
    ender: Option<(FaultSource, Fault)>,
    /// From when it is known to have acted, or not to.
    concluded_ns: Option<u64>,
    /// When the `undo` of a member's own action ran. It lasts to [`NEVER`] until it has exited.
    #[serde(default)]
    own_undo_ns: Range<u64>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Stage {
    Asking { until_ns: u64 },
    Hitting,
    Watching,
    InForce,
    Undoing,
}

#[derive(Clone, Serialize, Deserialize)]
enum Step {
    Fault(Action),
    /// `what` says what it does, in words that follow "could not".
    Errand {
        member: u16,
        command: Vec<String>,
        what: String,
    },
}

#[derive(Clone, Serialize, Deserialize)]
struct Sent {
    id: u32,
    member: u16,
    /// How often all the member's processes had been ended when it was sent.
    ends: u64,
    what: String,
    /// Its output, or why it failed.
    answer: Option<Result<String, String>>,
}

/// The targets that a hunt has chosen.
#[derive(Default)]
struct Strike {
    /// What the record says of each that no plain fault names, and its member.
    titles: Vec<(String, u16)>,
    steps: Vec<Step>,
    witnesses: Vec<Step>,
    holds: Vec<String>,
    undoings: Vec<Step>,
}

/// Why a hunt has come to nothing, and after a colon what to change.
type Miss = String;

impl Strike {
    fn add_faults(&mut self, actions: Vec<Action>, latency_ns: u64) {
        self.undoings.extend(actions.iter().filter_map(|action| action.undoing(latency_ns)).map(Step::Fault));
        self.steps.extend(actions.into_iter().map(Step::Fault));
    }
}

impl Hunt {
    fn aimed(&self) -> &Aimed {
        self.fault.action.aimed().expect("only such a fault begins a hunt")
    }

    fn author(&self) -> Author {
        Author::of(&self.fault, self.source)
    }

    /// What it had yet to do at a time, in words that follow "had not yet".
    fn lack(&self, at_ns: u64) -> Option<&'static str> {
        if self.fault.at_ns <= at_ns && self.concluded_ns.is_none_or(|ns| ns > at_ns) {
            return Some(if self.stage == Stage::Watching { "met a packet" } else { "acted" });
        }
        // An `undo` that hangs looks like one that is slow, and neither has tested the recovery.
        (self.own_undo_ns.start < at_ns && at_ns < self.own_undo_ns.end).then_some("finished its `undo`")
    }

    fn first_to_fail(&self) -> Option<u16> {
        self.errands.iter().find(|sent| matches!(sent.answer, Some(Err(_)))).map(|sent| sent.member)
    }

    fn is_over(&self) -> bool {
        self.stage == Stage::InForce && self.undoings.is_empty() && self.ender.is_some()
    }
}

impl Aiming {
    pub fn next_tick_ns(&self) -> u64 {
        let deadline = |hunt: &Hunt| if let Stage::Asking { until_ns } = hunt.stage { until_ns } else { NEVER };
        self.hunts.iter().map(deadline).fold(NEVER, u64::min)
    }

    /// The faults that had come due by a time, and of which it was not yet known whether they act or end. Each comes with its author and what it lacked.
    pub fn undecided(&self, at_ns: u64) -> impl Iterator<Item = (&Fault, Author, &'static str)> {
        self.hunts.iter().filter_map(move |hunt| Some((&hunt.fault, hunt.author(), hunt.lack(at_ns)?)))
    }

    /// The aimed fault that this one carries out, while it is being applied. Lineages and searches know only the aimed one.
    pub fn caller_of(&self, fault: &Fault) -> Option<&Fault> {
        self.taken.as_ref().filter(|due| due.fault == *fault)?.aimed.as_ref()
    }

    /// Those that only an errand can end.
    pub fn in_force(&self) -> impl Iterator<Item = (&Action, Origin)> {
        let needs_errand = |it: &&Hunt| it.ender.is_none() && matches!(it.undoings[..], [Step::Errand { .. }, ..]);
        self.hunts.iter().filter(needs_errand).map(|hunt| (&hunt.fault.action, (hunt.fault.at_ns, hunt.author())))
    }

    pub fn is_possible(&self, members: usize) -> bool {
        let is_member = |member: &u16| usize::from(*member) < members;
        let is_step = |step: &Step| match step {
            Step::Fault(action) => action.validate(members).is_ok(),
            Step::Errand { member, .. } => is_member(member),
        };
        let is_hunt = |hunt: &Hunt| {
            hunt.fault.action.aimed().is_some()
                && super::possible::are_valid([&hunt.fault], members)
                && hunt.errands.iter().all(|sent| is_member(&sent.member))
                && hunt.undoings.iter().chain(&hunt.witnesses).all(is_step)
        };
        self.due.is_empty() && self.hunts.iter().all(is_hunt)
    }

    pub fn heap_bytes(&self) -> usize {
        self.hunts.iter().map(|hunt| (1 + hunt.errands.len() + hunt.undoings.len()) * 2 * size_of::<Hunt>()).sum()
    }
}

impl World {
    /// The next plain fault that an aimed one has come to. Take them all after each fault and request, and at the end of a stop.
    pub fn next_chosen(&mut self, now_ns: u64) -> Option<(Fault, FaultSource)> {
        if self.aiming.due.is_empty() {
            self.tend_hunts(now_ns);
        }
        self.aiming.taken = self.aiming.due.pop_front();
        self.aiming.taken.as_ref().map(|due| (due.fault.clone(), due.source))
    }

    /// Takes in an aimed fault, or its end.
    pub(super) fn aim(&mut self, fault @ &Fault { at_ns, ref action, .. }: &Fault, source: FaultSource) {
        let by = Author::of(fault, source);
        self.note_fault(action, at_ns);
        self.histories.note_fault(at_ns);
        self.record_aim(action.to_line(&self.plan.names), None, source, at_ns);
        if let Action::Recover(aimed) = action {
            let hunt = self.aiming.hunts.iter_mut().find(|hunt| hunt.ender.is_none() && hunt.aimed() == &**aimed);
            let effect = hunt.map_or(Effect::NothingToUndo("no such fault was in force"), |hunt| {
                hunt.ender = Some((source, fault.clone()));
                Effect::Acted
            });
            return self.enter(fault, by, effect);
        } else if self.aiming.hunts.len() >= MOST_HUNTS {
            return self.enter_miss(fault, by, "too many aimed faults were in force: end some", None);
        }
        let drawn = self.lineage.entropy(&format!("aim at {at_ns}"));
        let drawn = u64::from_le_bytes(*drawn.first_chunk().expect("it is longer"));
        let mut hunt = Hunt {
            fault: fault.clone(),
            source,
            seed: action.aimed().and_then(|aimed| aimed.seed).map_or(drawn, u64::from),
            stage: Stage::Asking { until_ns: at_ns },
            errands: Vec::new(),
            witnesses: Vec::new(),
            holds: Vec::new(),
            undoings: Vec::new(),
            ender: None,
            concluded_ns: None,
            own_undo_ns: 0..0,
        };
        self.ask_for_targets(&mut hunt, at_ns);
        self.tend(&mut hunt, at_ns);
        self.aiming.hunts.push(hunt);
    }

    fn ask_for_targets(&mut self, hunt: &mut Hunt, now_ns: u64) {
        let (questions, kept_bytes, patience_ns) = match &hunt.aimed().at {
            Quarry::Members { group, .. } => {
                // One line can give a fault for each of several links, which must all have the same targets.
                let is_twin = |other: &&Hunt| {
                    matches!((&other.aimed().at, other.stage), (Quarry::Members { group: its, .. }, Stage::Asking { .. }) if its == group)
                        && other.fault.at_ns == now_ns
                };
                if let Some(twin) = self.aiming.hunts.iter().find(is_twin) {
                    (hunt.stage, hunt.errands) = (twin.stage, twin.errands.clone());
                    return;
                }
                (self.questions_for_role(group, now_ns), 0, roles::PATIENCE_NS)
            }
            Quarry::Pods(pods) => (self.question_for_pods(pods), pods::FOUND_BYTES, pods::PATIENCE_NS),
        };
        hunt.stage = Stage::Asking { until_ns: now_ns + patience_ns };
        self.take_steps(hunt, questions, kept_bytes, now_ns);
    }

    /// A plain fault has the marks of the one that calls for it.
    fn take_steps(&mut self, hunt: &mut Hunt, steps: Vec<Step>, kept_bytes: u32, now_ns: u64) {
        let (source, marks) = match &hunt.ender {
            Some((source, end)) if hunt.stage == Stage::Undoing => (*source, Fault { optional: true, ..end.clone() }),
            _ => (hunt.source, hunt.fault.clone()),
        };
        let as_root = matches!(hunt.aimed().at, Quarry::Pods(_));
        hunt.errands.clear();
        for step in steps {
            match step {
                Step::Fault(action) => {
                    let fault = Fault { at_ns: now_ns, action, overlap: None, ..marks };
                    let aimed = (hunt.stage == Stage::Hitting).then(|| hunt.fault.clone());
                    self.aiming.due.push_back(Due { fault, source, aimed });
                }
                Step::Errand { member, command, what } => {
                    let (id, life) = (self.next_aiming_id(), self.life(member));
                    let answer = (!life.is_powered(now_ns)).then(|| Err("it was off".to_owned()));
                    hunt.errands.push(Sent { id, member, ends: life.ends(), what, answer });
                    if life.is_powered(now_ns) {
                        self.tell(member, now_ns, &ToGuest::RunErrand(Errand { id, command, as_root, kept_bytes }));
                    }
                }
            }
        }
    }

    fn next_aiming_id(&mut self) -> u32 {
        self.aiming.last_id = self.aiming.last_id.wrapping_add(1);
        self.aiming.last_id
    }

    pub(super) fn hear_errand(&mut self, member: u16, id: u32, code: i32, output: &[u8]) {
        let output = String::from_utf8_lossy(output);
        let answer = match output.lines().rfind(|line| !line.trim().is_empty()) {
            _ if code == 0 => Ok(output.to_string()),
            Some(line) => {
                let line = line.trim_start_matches("lockstep: ");
                Err(format!("{}, exit code {code}", &line[..line.floor_char_boundary(LAST_WORDS_BYTES as usize)]))
            }
            None => Err(format!("exit code {code}")),
        };
        let errands = self.aiming.hunts.iter_mut().flat_map(|hunt| &mut hunt.errands);
        errands.filter(|sent| (sent.id, sent.member) == (id, member)).for_each(|sent| {
            sent.answer.get_or_insert_with(|| answer.clone());
        });
    }

    fn tend_hunts(&mut self, now_ns: u64) {
        if self.aiming.hunts.is_empty() {
            return;
        }
        let mut hunts = std::mem::take(&mut self.aiming.hunts);
        for hunt in &mut hunts {
            self.forget_ended_stops(hunt);
            self.tend(hunt, now_ns);
        }
        // The verdict may have come a moment ago.
        let earliest_ns = self.verdict_ns().unwrap_or(now_ns.saturating_sub(self.switch.reach_ns()));
        hunts.retain(|hunt| !hunt.is_over() || hunt.concluded_ns.max(Some(hunt.own_undo_ns.end)) > Some(earliest_ns));
        self.aiming.hunts = hunts;
    }

    /// Something else may have started its targets again. Its end must not restart them once more.
    fn forget_ended_stops(&self, hunt: &mut Hunt) {
        let is_spent = |step: &mut Step| {
            let mut held = self.faults_in_force().map(|(held, _)| held).chain(self.void.iter().map(|(void, _)| void));
            matches!(step, Step::Fault(end) if end.stops_or_starts() && !held.any(|held| end.undoes(held, 0)))
        };
        if hunt.undoings.extract_if(.., is_spent).count() > 0 && hunt.undoings.is_empty() {
            hunt.ender.get_or_insert((hunt.source, hunt.fault.clone()));
        }
    }

    /// Takes a hunt as far as it can go now.
    fn tend(&mut self, hunt: &mut Hunt, now_ns: u64) {
        loop {
            self.give_up_errands(hunt, now_ns);
            let is_witnessed = hunt.errands.iter().any(|sent| matches!(sent.answer, Some(Ok(_))));
            if hunt.stage == Stage::Watching && (is_witnessed || hunt.ender.is_some()) {
                for sent in hunt.errands.extract_if(.., |sent| sent.answer.is_none()) {
                    self.tell(sent.member, now_ns, &ToGuest::KillErrand { id: sent.id });
                }
            } else if hunt.errands.iter().any(|sent| sent.answer.is_none()) {
                return;
            }
            match hunt.stage {
                Stage::Asking { .. } => match self.choose(hunt, now_ns) {
                    Ok(Strike { titles, steps, witnesses, holds, undoings }) => {
                        for (title, member) in titles {
                            self.record_aim(title, Some(member), hunt.source, now_ns);
                        }
                        self.aiming.held.extend(holds.clone());
                        (hunt.stage, hunt.witnesses, hunt.holds, hunt.undoings) =
                            (Stage::Hitting, witnesses, holds, undoings);
                        self.take_steps(hunt, steps, LAST_WORDS_BYTES, now_ns);
                    }
                    Err(miss) => self.conclude_hunt(hunt, Some(miss), now_ns),
                },
                Stage::Hitting => {
                    let (witnesses, failure) = (std::mem::take(&mut hunt.witnesses), self.failures(hunt).next());
                    if failure.is_some() || witnesses.is_empty() {
                        let miss = failure.map(|why| format!("{why}: check the fault and its time"));
                        self.conclude_hunt(hunt, miss, now_ns);
                    } else {
                        hunt.stage = Stage::Watching;
                        self.take_steps(hunt, witnesses, LAST_WORDS_BYTES, now_ns);
                    }
                }
                Stage::Watching if is_witnessed => self.conclude_hunt(hunt, None, now_ns),
                // The errands that end it look for a packet once more.
                Stage::Watching if hunt.ender.is_some() => self.undo(hunt, now_ns),
                Stage::Watching => {
                    let why = self.failures(hunt).next().unwrap_or_default();
                    self.conclude_hunt(hunt, Some(format!("{why} until a packet came: check its time")), now_ns);
                }
                Stage::InForce if hunt.ender.is_none() => return,
                Stage::InForce if hunt.undoings.is_empty() => {
                    return hunt.holds.drain(..).for_each(|hold| _ = self.aiming.held.remove(&hold));
                }
                Stage::InForce => self.undo(hunt, now_ns),
                Stage::Undoing => self.conclude_undoing(hunt, now_ns),
            }
        }
    }

    fn undo(&mut self, hunt: &mut Hunt, now_ns: u64) {
        // All that a fault has done to a pod ends when its node loses power. A cordon is with the API server.
        let ends_with_power = matches!(&hunt.aimed().at, Quarry::Pods(pods) if pods.action != PodAction::Drain);
        let mut undoings = std::mem::take(&mut hunt.undoings);
        undoings.retain(|step| {
            !matches!(step, Step::Errand { member, .. } if ends_with_power && !self.life(*member).is_powered(now_ns))
        });
        if let Quarry::Members { deed: Deed::Run { .. }, .. } = hunt.aimed().at {
            hunt.own_undo_ns = now_ns..NEVER;
        }
        hunt.stage = Stage::Undoing;
        self.take_steps(hunt, undoings, LAST_WORDS_BYTES, now_ns);
    }

    /// A run whose fault could not be ended has not tested the recovery, so that is required as the fault is.
    fn conclude_undoing(&mut self, hunt: &mut Hunt, now_ns: u64) {
        hunt.own_undo_ns.end = hunt.own_undo_ns.end.min(now_ns);
        if let Some(why) = Vec::from_iter(self.failures(hunt)).first() {
            let end =
                Fault { at_ns: now_ns, action: Action::Recover(hunt.aimed().clone().into()), ..hunt.fault.clone() };
            self.enter_miss(
                &end,
                hunt.author(),
                &format!("{why}: check how and when the fault ends"),
                hunt.first_to_fail(),
            );
        }
        if hunt.concluded_ns.is_none() {
            let mut outputs = hunt.errands.iter().flat_map(|sent| &sent.answer).flatten();
            let miss = (!outputs.any(|output| output.contains(MET))).then(|| NO_PACKET.into());
            return self.conclude_hunt(hunt, miss, now_ns);
        }
        (hunt.stage, hunt.errands) = (Stage::InForce, Vec::new());
        self.note_fault(&hunt.fault.action, now_ns);
    }

    fn give_up_errands(&mut self, hunt: &mut Hunt, now_ns: u64) {
        let is_late = matches!(hunt.stage, Stage::Asking { until_ns } if until_ns <= now_ns);
        for sent in hunt.errands.iter_mut().filter(|sent| sent.answer.is_none()) {
            if self.life(sent.member).ends() != sent.ends {
                sent.answer = Some(Err("its processes were ended".into()));
            } else if is_late {
                sent.answer = Some(Err("it took too long".into()));
                self.tell(sent.member, now_ns, &ToGuest::KillErrand { id: sent.id });
            }
        }
    }

    /// Those of a hunt's errands.
    fn failures<'a>(&'a self, hunt: &'a Hunt) -> impl Iterator<Item = String> {
        hunt.errands.iter().filter_map(|Sent { member, what, answer, .. }| {
            let (name, why) = (&self.plan.names[usize::from(*member)], answer.as_ref()?.as_ref().err()?);
            Some(format!("{name} could not {what} ({why})"))
        })
    }

    fn choose(&mut self, hunt: &Hunt, now_ns: u64) -> Result<Strike, Miss> {
        if hunt.ender.is_some() {
            return Err("it was ended before it had found its targets: make it last longer".into());
        } else if let Some(why) = self.why_hushed(&Fault { at_ns: now_ns, ..hunt.fault.clone() })
            && !hunt.author().asks()
        {
            return Err(format!("{why}: check its time"));
        }
        match &hunt.aimed().at {
            Quarry::Members { group, deed } => self.strike_members(hunt, group, deed, now_ns),
            Quarry::Pods(pods) => self.strike_pods(hunt, pods, now_ns),
        }
    }

    fn conclude_hunt(&mut self, hunt: &mut Hunt, miss: Option<Miss>, now_ns: u64) {
        let about = hunt.first_to_fail().filter(|_| hunt.stage == Stage::Hitting);
        (hunt.stage, hunt.errands, hunt.concluded_ns) = (Stage::InForce, Vec::new(), Some(now_ns));
        if hunt.fault.action.undoing(self.plan.episode.latency_ns).is_none() {
            hunt.ender = Some((hunt.source, hunt.fault.clone()));
        }
        self.note_fault(&hunt.fault.action, now_ns);
        miss.into_iter().for_each(|miss| self.enter_miss(&hunt.fault, hunt.author(), &miss, about));
    }

    fn record_aim(&mut self, text: String, member: Option<u16>, source: FaultSource, at_ns: u64) {
        if self.plan.part == 0 {
            self.record(Event { at_ns, kind: EventKind::Fault, member, text, source: Some(source) });
        }
    }

    /// Whether a fault can find it at work.
    fn is_up(&self, member: u16, now_ns: u64) -> bool {
        let life = self.life(member);
        life.is_powered(now_ns) && life.is_running() && !life.is_down() && life.shutdown().is_none()
    }
}
