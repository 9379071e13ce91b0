//! Quiet spells, in which every fault is undone and planned ones are left out.

use super::World;
use lockstep_episode::{Action, Fault, units::format_duration};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Quiet {
    until_ns: u64,
    /// The faults in force have yet to be undone.
    is_new: bool,
    /// The faults that were undone early or left out, whose planned undoings must do nothing.
    void: Vec<Action>,
}

impl Quiet {
    pub fn extend_to(&mut self, until_ns: u64) {
        (self.until_ns, self.is_new) = (self.until_ns.max(until_ns), true);
    }

    pub fn is_possible(&self, members: usize) -> bool {
        self.void.iter().all(|action| action.validate(members).is_ok())
    }
}

impl World {
    /// What the caller must apply, if a quiet spell has just begun.
    pub fn take_undoings(&mut self) -> Vec<Action> {
        let (quiet, mut undoings) = (&mut self.services.quiet, Vec::new());
        if std::mem::take(&mut quiet.is_new) {
            for (fault, undoing) in
                self.in_force.all().filter_map(|it| Some((it, it.undoing(self.plan.episode.latency_ns)?)))
            {
                quiet.void.push(fault.clone());
                undoings.push(undoing);
            }
        }
        undoings.dedup_by(|one, other| (&*one, &*other) == (&Action::Heal, &Action::Heal));
        undoings
    }

    /// Takes in a planned fault, and says whether it is left out.
    pub fn is_hushed(&mut self, fault @ Fault { at_ns, action, .. }: &Fault) -> bool {
        let (quiet, latency_ns) = (&mut self.services.quiet, self.plan.episode.latency_ns);
        let spares_test = fault.optional && self.services.tests.would_spoil(action);
        if fault.by_caller {
            return false;
        } else if quiet.void.extract_if(.., |void| action.undoes(void, latency_ns)).count() > 0 {
            return true;
        } else if *at_ns >= quiet.until_ns && !self.services.tests.forbid_faults() && !spares_test {
            quiet.void.retain(|void| matches!(void, Action::Add(_)) || !void.clashes_with(action));
            return false;
        }
        quiet.void.extend(action.undoing(latency_ns).map(|_| action.clone()));
        if let Some(slot) = self.slot_of(action.member().unwrap_or(0)) {
            let (member, names) = (&mut self.members[slot], &self.plan.names);
            let why =
                if spares_test { "a test command there had to get to its end" } else { "it came in a quiet spell" };
            member.note_idle_fault(*at_ns, action, names, why);
            if fault.is_awaited() {
                let why = format!(
                    "the fault `{}` at {} came in a quiet spell",
                    action.to_line(names),
                    format_duration(*at_ns)
                );
                member.misses.first.get_or_insert((*at_ns, why));
            }
        }
        true
    }
}
