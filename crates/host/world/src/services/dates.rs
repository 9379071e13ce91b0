//! Putting members' dates right as a quiet spell begins. Every shard keeps this for every member, since all must agree on it.

use super::{
    super::{faults::step_and_drift, life::Origin},
    World,
};
use lockstep_device::Date;
use lockstep_episode::{Action, Clock, Fault, limits::MAX_DURATION_NS};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Of more steps than this, the latest are remembered.
const MOST_STEPS: usize = 1000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Dates {
    /// Of the members that faults have given a date of their own.
    changed: BTreeMap<u16, Date>,
    /// The steps that those have had since their dates were last right.
    steps: Vec<(Clock, Origin)>,
    /// The faults that would take back steps which a spell has undone.
    void: Vec<Clock>,
}

fn remember<T>(all: &mut Vec<T>, new: T) {
    all.drain(..(all.len() + 1).saturating_sub(MOST_STEPS));
    all.push(new);
}

impl World {
    pub(in super::super) fn note_date(&mut self, action: &Action, origin @ (at_ns, _): Origin) {
        let Action::Clock(clock) = action else { return };
        // In earlier formats a step outlasts every spell.
        if self.plan.episode.predates(5) {
            return;
        }
        let (right, dates, (step_ns, drift)) = (self.plan.date(), &mut self.services.dates, step_and_drift(clock));
        let date = dates.changed.entry(clock.member).or_insert(right);
        *date = date.changed(at_ns, step_ns, drift);
        if date.at(at_ns) == right.at(at_ns) {
            dates.steps.retain(|(step, _)| step.member != clock.member);
        } else if step_ns != 0 {
            remember(&mut dates.steps, (clock.clone(), origin));
        }
    }

    /// The steps that give each member the cluster's date again.
    pub(super) fn steps_back(&mut self, now_ns: u64) -> Vec<Action> {
        let (members, right_ns) = (self.lives.len(), self.plan.date().at(now_ns));
        let steps = std::mem::take(&mut self.services.dates.steps);
        for (step, origin) in steps.into_iter().filter(|(step, _)| usize::from(step.member) < members) {
            if self.services.tests.forbid_faults() {
                self.note_undone_early(&Action::Clock(step.clone()), origin, super::quiet::UNDONE_FOR_FIRST);
            } else if self.life(step.member).is_down() && self.unseen_steps_ns(step.member) != 0 {
                let why = "a quiet spell took it back while the member was off";
                self.note_undone_early(&Action::Clock(step.clone()), origin, why);
            }
            let back = Clock { ahead_ns: step.behind_ns, behind_ns: step.ahead_ns, drift: None, ..step };
            remember(&mut self.services.dates.void, back);
        }
        let mut actions = Vec::new();
        for (&member, date) in self.services.dates.changed.range(..members as u16) {
            let (is_ahead, mut left_ns) = (date.at(now_ns) > right_ns, date.at(now_ns).abs_diff(right_ns));
            while let step_ns @ 1.. = left_ns.min(MAX_DURATION_NS) {
                let [ahead_ns, behind_ns] = if is_ahead { [0, step_ns] } else { [step_ns, 0] };
                actions.push(Action::Clock(Clock { member, ahead_ns, behind_ns, drift: None }));
                left_ns -= step_ns;
            }
        }
        actions
    }

    /// Takes in a planned fault, and says whether it only takes back a step that a spell has undone.
    pub(in super::super) fn takes_back_void_step(&mut self, Fault { action, drawn, .. }: &Fault) -> bool {
        let is_it = |void: &mut Clock| !drawn && matches!(action, Action::Clock(clock) if clock == void);
        self.services.dates.void.extract_if(.., is_it).next().is_some()
    }
}
