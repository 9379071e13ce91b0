//! The planned faults that are left out: all in a quiet spell, random or optional ones that would spoil something else, and
//! ends whose faults are over.

use super::{
    World,
    ledger::Effect,
    life::{Author, Life, Origin},
};
use lockstep_episode::{Action, Fault, FaultKey, RUNS_OWN_IDS};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

/// A fault with no end of its own that was undone early or left out. A recovery action that the plan spells out names no
/// fault, so it is known by what it would undo, and must do nothing.
#[derive(Clone, Serialize, Deserialize)]
pub struct Void {
    pub action: Action,
    drawn: bool,
    /// The aimed fault that had come to it.
    aimed: Option<Arc<Fault>>,
}

impl World {
    /// Takes in a planned fault, and says whether it is left out. Its recovery action is then left out too.
    pub fn leaves_out(&mut self, fault @ Fault { action, .. }: &Fault) -> bool {
        let is_plain = fault.aim.is_none();
        if fault.by_caller || fault.is_end && !is_plain {
            return false;
        } else if fault.is_end && !self.is_in_force(action, fault.key())
            || is_plain && fault.id.is_none() && (self.undoes_only_void(fault) || self.takes_back_void_step(fault))
        {
            return true;
        }
        let Some(why) =
            self.why_hushed(fault).or_else(|| self.why_it_yields(fault)).or_else(|| self.why_no_room(fault))
        else {
            self.void.retain(|void| {
                void.drawn != fault.drawn
                    || matches!(void.action, Action::Add(_))
                    || !is_plain
                    || !void.action.clashes_with(action)
            });
            return false;
        };
        let by = if fault.drawn { Author::Draw } else { Author::File };
        if is_plain {
            self.note_void(action, (fault.at_ns, by), fault.key());
        }
        self.enter(fault, by, Effect::LeftOut(why));
        true
    }

    /// Whether the fault with this key still holds what the action would set.
    pub(super) fn is_in_force(&self, action: &Action, key: Option<FaultKey>) -> bool {
        let Some(key) = key else { return false };
        match action.member().filter(|_| action.stops_or_starts()) {
            Some(member) => self.life(member).stops().iter().any(|stop| stop.keys.contains(&key)),
            None => self.in_force.noted_beside(action).any(|(_, (_, its))| *its == Some(key)),
        }
    }

    pub(super) fn note_void(&mut self, action: &Action, (_, by): Origin, key: Option<FaultKey>) {
        let has_own_end = key.is_some_and(|key| key.id < RUNS_OWN_IDS);
        if !has_own_end && !by.asks() && action.undoing(self.plan.episode.latency_ns).is_some() {
            let aimed = key.and_then(|key| self.aiming.fault_of(key)).cloned();
            self.void.push(Void { action: action.clone(), drawn: by == Author::Draw, aimed });
        }
    }

    /// Takes in the end of an aimed fault, and says whether that was undone early.
    pub(super) fn forget_void_of(&mut self, end: &Fault) -> bool {
        let is_its = |void: &mut Void| void.aimed.as_ref().is_some_and(|aimed| end.is_end_of(aimed));
        self.void.extract_if(.., is_its).count() > 0
    }

    /// The file undoes its faults, and sweeps undo theirs. The file's recovery action also ends what a guest or a
    /// client has in force.
    fn undoes_only_void(&mut self, Fault { action, drawn, .. }: &Fault) -> bool {
        let latency_ns = self.plan.episode.latency_ns;
        let undoes = |earlier: &Action| {
            action.undoes(earlier, latency_ns) || *action == Action::Heal && earlier.clashes_with(action)
        };
        self.void.extract_if(.., |void| void.drawn == *drawn && undoes(&void.action)).count() > 0
            && (*drawn
                || !self.faults_in_force().any(|(earlier, (_, by))| {
                    by != Author::Draw && undoes(earlier) && (by.asks() || *action == Action::Heal)
                }))
    }

    /// No random fault ends what somebody else has in force, or keeps an action from being undone.
    pub(super) fn why_it_yields(&self, fault @ Fault { action, drawn, is_end, .. }: &Fault) -> Option<&'static str> {
        let member = action.member()?;
        if matches!(action, Action::Clock(_)) {
            let is_anothers = self.in_force.noted_beside(action).any(|(_, ((_, by), _))| *by != Author::Draw);
            return (*drawn && is_anothers).then_some("the file, a guest or a caller had the member's date drift");
        } else if !action.stops_or_starts() {
            return None;
        }
        let only_pauses = matches!(action, Action::Freeze { .. } | Action::Thaw { .. })
            || matches!(action, Action::Signal(it) if it.signal.only_pauses());
        let is_in_the_way =
            *drawn && !is_end && !only_pauses && self.life(member).is_running() && self.aiming.has_action_in(member);
        self.life(member)
            .why_it_yields(fault)
            .or(is_in_the_way.then_some("an action of the member had yet to be undone"))
    }

    /// A random shutdown or reboot is in force until its member is off, which no sweep can foresee.
    fn why_no_room(&self, fault: &Fault) -> Option<&'static str> {
        let overlap = fault.overlap.filter(|_| self.lives.iter().any(|life| life.shutdown().is_some()))?;
        let shutdowns = self.lives.iter().filter_map(Life::shutdown).map(|(_, origin)| origin);
        let origins = self.faults_in_force().map(|(_, origin)| origin).chain(shutdowns);
        // What hits a zone begins at one time, and is one fault.
        let drawn =
            BTreeSet::from_iter(origins.filter(|(since_ns, by)| *by == Author::Draw && *since_ns < fault.at_ns));
        (drawn.len() >= overlap.into()).then_some("an earlier shutdown had outlasted the sweep's `gap`")
    }
}

impl Life {
    /// No random fault ends a stop of somebody else's, nor does an optional recovery action end one that was asked for.
    fn why_it_yields(&self, Fault { action, optional, drawn, .. }: &Fault) -> Option<&'static str> {
        let mut planned = self.stops().iter().filter(|stop| stop.authors.iter().any(|by| !by.asks()));
        if let Some(undone) = planned.find(|stop| action.undoes(&stop.action, 0)).filter(|_| *optional) {
            return match undone.authors.last() {
                Some(by) if by.asks() => Some("a guest or a caller has stopped the member too"),
                Some(Author::File) if *drawn => Some("the file has stopped the member too"),
                _ => None,
            };
        }
        let ended = self.stops().iter().filter(|stop| action.ends(&stop.action)).flat_map(|stop| stop.authors.clone());
        let mut authors = ended.chain(self.shutdown().map(|(_, (_, by))| by));
        (*drawn && authors.any(|by| by != Author::Draw))
            .then_some("the file, a guest or a caller had stopped the member")
    }
}
