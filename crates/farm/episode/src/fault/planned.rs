//! A fault as it is asked for: what it does, when, at whom it aims, and which fault it ends.

use super::{Action, Target};
use crate::{Aim, CHOSEN, Group, Invalid, SweepAction, file::Keys, validate::require};
use serde::{Deserialize, Serialize};

/// The ids of an episode's faults are below this. A run gives higher ones to aimed faults that have none.
pub const RUNS_OWN_IDS: u32 = 1 << 31;

/// An action at a cluster time.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(from = "super::stored::StoredFault")]
pub struct Fault {
    pub at_ns: u64,
    pub action: Action,
    /// With it, the action's targets are chosen when it comes due.
    #[serde(default)]
    pub aim: Option<Box<Aim>>,
    /// A fault that has an end of its own shares this with that end. Random faults have ids of their own.
    #[serde(default)]
    pub id: Option<u32>,
    /// It ends the fault that has its `id`, and does nothing if that is over. The end of an aimed fault repeats its action
    /// and its aim, and without an `id` it ends the oldest such fault that is active.
    #[serde(default)]
    pub is_end: bool,
    /// The episode can pass though this fault did not act. The recovery action of a random fault is optional.
    #[serde(default)]
    pub optional: bool,
    /// A sweep or a search generated it. A run that misses only such faults is untried.
    #[serde(default)]
    pub drawn: bool,
    /// It is left out if this many random faults are still in force, as when a shutdown takes long.
    #[serde(default)]
    pub overlap: Option<u16>,
    /// A client asked for it in the run that this replays, so the verdict did not wait for it.
    #[serde(default)]
    pub by_caller: bool,
}

/// What a fault, its end and all that it puts in force have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FaultKey {
    pub drawn: bool,
    pub id: u32,
}

/// What a guest or a client asks for with one line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultLine {
    pub actions: Vec<Action>,
    pub aim: Option<Box<Aim>>,
    pub is_end: bool,
    pub optional: bool,
}

impl FaultLine {
    pub fn faults_at(&self, at_ns: u64) -> impl Iterator<Item = Fault> {
        let &Self { is_end, optional, .. } = self;
        let fault = move |action: &Action| Fault::new(at_ns, action.clone());
        self.actions.iter().map(move |action| Fault { aim: self.aim.clone(), is_end, optional, ..fault(action) })
    }
}

impl From<Vec<Action>> for FaultLine {
    fn from(actions: Vec<Action>) -> Self {
        Self { actions, aim: None, is_end: false, optional: false }
    }
}

impl Fault {
    /// A fault that must happen for the episode to pass.
    pub fn new(at_ns: u64, action: Action) -> Self {
        let (aim, id, is_end, optional, drawn, overlap, by_caller) = Default::default();
        Self { at_ns, action, aim, id, is_end, optional, drawn, overlap, by_caller }
    }

    /// One that a sweep or a search generated.
    pub fn drawn(at_ns: u64, action: Action) -> Self {
        Self { drawn: true, ..Self::new(at_ns, action) }
    }

    /// The end of such a fault, which a run need not get to.
    pub fn drawn_undoing(at_ns: u64, action: Action) -> Self {
        Self { optional: true, ..Self::drawn(at_ns, action) }
    }

    /// An id that none of these has.
    pub fn next_id<'a>(others: impl IntoIterator<Item = &'a Self>) -> u32 {
        others.into_iter().filter_map(|other| other.id).max().unwrap_or(0).saturating_add(1)
    }

    pub fn key(&self) -> Option<FaultKey> {
        self.id.map(|id| FaultKey { drawn: self.drawn, id })
    }

    /// Whether a verdict that comes before it is no pass.
    pub fn is_awaited(&self) -> bool {
        !self.optional && !self.by_caller
    }

    /// Whether it is the signal of a sweep's `finish`, which tells a driver that the faults are over.
    pub fn is_finish(&self) -> bool {
        let is_winch = matches!(&self.action, Action::Signal(it) if it.signal == crate::Signal::WINCH);
        self.optional && !self.drawn && self.aim.is_none() && is_winch
    }

    /// The members that it chooses from, if it does.
    pub fn group(&self) -> Option<&Group> {
        self.aim.as_ref()?.group.as_ref()
    }

    /// Whether both ask for the same, whenever they do.
    pub fn is_like(&self, other: &Self) -> bool {
        self.action == other.action && self.aim == other.aim
    }

    /// Its own end, if it lasts. A run need not get to that. `latency_ns` is the episode's.
    pub fn end_at(&self, at_ns: u64, latency_ns: u64) -> Option<Self> {
        let action = match &self.aim {
            _ if self.is_end => return None,
            Some(_) => self.action.lasts_if_aimed(latency_ns).then(|| self.action.clone())?,
            None => self.action.undoing(latency_ns)?,
        };
        let is_end = self.id.is_some() || self.aim.is_some();
        Some(Self { at_ns, action, aim: self.aim.clone(), is_end, optional: true, ..*self })
    }

    /// Whether it is marked as the end of that fault. One id stands for all the members of a table or a zone.
    pub fn is_end_of(&self, start: &Self) -> bool {
        let is_its_part = match self.aim {
            Some(_) => self.is_like(start),
            None => start.aim.is_none() && self.action.target() == start.action.target(),
        };
        let is_named = if self.id.is_some() { self.key() == start.key() } else { start.drawn || !self.drawn };
        self.is_end && !start.is_end && is_named && is_its_part
    }

    /// Each plain action that it may come to. One condition stands for all, since each is added and so ends no other.
    pub fn possible_actions(&self, latency_ns: u64) -> Vec<Action> {
        let Some(group) = self.group() else { return vec![self.action.clone()] };
        let actions = match self.action.condition() {
            Some(condition) => vec![Action::Add(condition)],
            None => group.among.iter().map(|member| self.action.with(CHOSEN, *member)).collect(),
        };
        let undoing = |action: Action| action.undoing(latency_ns);
        if self.is_end { actions.into_iter().filter_map(undoing).collect() } else { actions }
    }

    /// The members on which it may act, unless it acts on the network.
    pub fn possible_members(&self) -> Vec<u16> {
        self.group().map_or_else(|| Vec::from_iter(self.action.member()), |group| group.among.clone())
    }

    /// Whether either could end the other or take its target away, whichever members they choose.
    pub fn clashes_with(&self, other: &Self) -> bool {
        if self.aim.is_none() && other.aim.is_none() {
            return self.action.clashes_with(&other.action);
        }
        let is_run = |action: &Action| matches!(action, Action::Run(_));
        let drifts = |action: &Action| matches!(action.target(), Some(Target::Drift(_)));
        let (one, two) = (&self.action, &other.action);
        let are_apart = matches!((one, two), (Action::Signal(one), Action::Signal(two)) if one.process != two.process);
        let could = one.stops_or_starts() && (two.stops_or_starts() && !are_apart || is_run(two))
            || is_run(one) && two.stops_or_starts()
            || drifts(one) && drifts(two);
        could && self.possible_members().iter().any(|member| other.may_act_on(*member))
    }

    fn may_act_on(&self, member: u16) -> bool {
        self.group().map_or_else(|| self.action.member() == Some(member), |group| group.among.contains(&member))
    }

    /// The members whose commands it may start again. An aimed fault chooses only members that are up, but its end does not.
    pub fn started_members(&self) -> Vec<u16> {
        match self.aim {
            Some(_) if !self.is_end => Vec::new(),
            _ => self.possible_actions(0).iter().filter_map(Action::started_member).collect(),
        }
    }

    /// Every member that it names, or chooses from.
    pub fn members(&self) -> Vec<u16> {
        self.group().into_iter().flat_map(Group::all).chain(self.action.members()).collect()
    }

    /// Makes two members change places.
    pub fn swap(&mut self, one: u16, other: u16) {
        self.action.swap(one, other);
        let group = self.aim.iter_mut().flat_map(|aim| &mut aim.group);
        super::swap(group.flat_map(|group| group.among.iter_mut().chain(&mut group.rest)), one, other);
    }

    /// The kind of a sweep's action that generates it, and the members that it is known to hit. An end has none.
    pub fn kind(&self, latency_ns: u64) -> Option<(SweepAction, Vec<u16>)> {
        match self.aim {
            _ if self.is_end => None,
            Some(_) => Some((self.action.drawn_as()?, Vec::new())),
            None => SweepAction::of(&self.action, latency_ns),
        }
    }

    /// What it aims at, in a word or two.
    pub fn title(&self) -> Option<String> {
        if let Action::Run(run) = &self.action {
            Some(run.name.clone())
        } else if let Action::Pods(pods) = &self.action {
            Some(pods.labels.clone())
        } else {
            self.group().map(|group| group.pick.to_string())
        }
    }

    /// Checks it for a cluster of this many members.
    pub fn validate(&self, members: usize) -> Result<(), Invalid> {
        require!(self.id < Some(RUNS_OWN_IDS), "id", "the fault's `id` is too large", "use one below {RUNS_OWN_IDS}");
        require!(
            !self.is_end || self.id.is_some() || self.aim.is_some(),
            "fault",
            "the end of a fault does not say which that is",
            "give both the same `id`"
        );
        match &self.aim {
            Some(aim) => aim.check(&self.action).and_then(|()| super::check_members(self.members(), members)),
            None => self.action.validate(members),
        }
    }

    /// Writes its action and its aim.
    pub(crate) fn write(&self, keys: &mut Keys, members: &[String]) {
        let Some(aim) = &self.aim else { return self.action.write(keys, members) };
        aim.write(&self.action, keys, members);
        keys.set_if(self.is_end, "remove", true);
    }
}
