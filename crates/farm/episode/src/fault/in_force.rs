//! Which faults are in force, after those that have happened.

use super::{Action, Partition, Target, outage};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Each fault has a note of the caller's, such as when it began.
#[derive(Clone, Serialize, Deserialize)]
pub struct InForce<Note>(BTreeMap<Target, Vec<(Action, Note)>>);

impl<Note> Default for InForce<Note> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Note> InForce<Note> {
    /// Takes in the next fault, and gives those that it ends.
    pub fn apply(&mut self, action: &Action, note: Note) -> Vec<(Action, Note)> {
        self.apply_to_own(action, note, |_| false)
    }

    /// The same. Of equal conditions that were added, it removes one whose note is its own, if there is any.
    pub fn apply_to_own(&mut self, action: &Action, note: Note, is_own: impl Fn(&Note) -> bool) -> Vec<(Action, Note)> {
        let Some(target) = action.target() else { return Vec::new() };
        let held = self.0.entry(target).or_default();
        let is_off = held.iter().any(|(earlier, _)| earlier.leaves_off());
        if is_off && !action.powers_on() {
            return Vec::new();
        }
        let may_repeat = matches!(action, Action::Add(_) | Action::Partition(Partition { replace: true, .. }));
        if !may_repeat && held.iter().any(|(earlier, _)| earlier == action) {
            return Vec::new();
        }
        let is_removed =
            |earlier: &Action| matches!((action, earlier), (Action::Remove(it), Action::Add(added)) if it == added);
        let has_own = held.iter().any(|(earlier, note)| is_removed(earlier) && is_own(note));
        let ends = |(earlier, note): &mut (Action, Note)| match action {
            Action::Add(_) => false,
            Action::Partition(partition) => partition.replace,
            Action::Remove(_) => is_removed(earlier) && (is_own(note) || !has_own),
            Action::Heal => true,
            _ if action.condition().is_some() => !matches!(earlier, Action::Add(_)),
            _ => outage::ends(action, earlier),
        };
        let most = if matches!(action, Action::Remove(_)) { 1 } else { usize::MAX };
        let ended = held.extract_if(.., ends).take(most).collect();
        if action.condition().is_some() || action.undoing(0).is_some() {
            held.push((action.clone(), note));
        }
        ended
    }

    /// Those that have the action's target.
    pub fn beside(&self, action: &Action) -> impl Iterator<Item = &Action> + use<'_, Note> {
        self.noted_beside(action).map(|(held, _)| held)
    }

    pub fn noted_beside(&self, action: &Action) -> impl Iterator<Item = &(Action, Note)> + use<'_, Note> {
        action.target().and_then(|target| self.0.get(&target)).into_iter().flatten()
    }

    pub fn all(&self) -> impl Iterator<Item = &Action> {
        self.0.values().flatten().map(|(held, _)| held)
    }

    pub fn noted(&self) -> impl Iterator<Item = &(Action, Note)> {
        self.0.values().flatten()
    }

    pub fn partitions(&self) -> impl Iterator<Item = Partition> {
        self.beside(&Action::Heal).filter_map(|held| match held.plain() {
            Action::Partition(partition) => Some(partition),
            _ => None,
        })
    }

    /// The one plain action that gives a link, a disk, a CPU or lookups all that is in force there. Any other stands for itself.
    pub fn total(&self, action: &Action, latency_ns: u64) -> Action {
        let plain = action.plain();
        if !matches!(plain, Action::Link(_) | Action::Disk(_) | Action::Throttle(_) | Action::Lookup(_)) {
            return plain;
        }
        let (added, set): (Vec<_>, Vec<_>) = self.beside(action).partition(|held| matches!(held, Action::Add(_)));
        let base = set.into_iter().next().cloned().or_else(|| plain.undoing(latency_ns)).unwrap_or(plain);
        added.into_iter().fold(base, |total, added| match (total, added.plain()) {
            (Action::Link(total), Action::Link(added)) => Action::Link(total.plus(&added)),
            (Action::Disk(total), Action::Disk(added)) => Action::Disk(total.plus(&added)),
            (Action::Throttle(total), Action::Throttle(added)) => Action::Throttle(total.plus(&added)),
            (Action::Lookup(total), Action::Lookup(added)) => Action::Lookup(total.plus(&added)),
            _ => unreachable!("a target has one kind of condition"),
        })
    }

    /// Whether one from outside holds only faults of such a cluster, each in its place.
    pub fn is_possible(&self, members: usize) -> bool {
        let mut all = self.0.iter().flat_map(|(target, held)| held.iter().map(move |(action, _)| (target, action)));
        all.all(|(target, action)| action.validate(members).is_ok() && action.target().as_ref() == Some(target))
    }

    /// About how much memory it takes.
    pub fn heap_bytes(&self) -> usize {
        self.0.values().map(|held| held.capacity() * size_of::<(Action, Note)>()).sum()
    }
}
