//! Tells people what transactions did, and why each comes before the next.

use super::{
    cycles::Cycle,
    graph::Edge,
    lists::{Action, Lists, NONE, Step},
};
use crate::{
    history::{Id, Operations},
    judgement::Example,
};
use itertools::{Itertools, iproduct};

const MAX_STEPS: usize = 12;

pub fn listed(steps: impl ExactSizeIterator<Item = String>) -> String {
    let more = (steps.len() > MAX_STEPS).then(|| "…".to_owned());
    steps.take(MAX_STEPS).chain(more).join("; ")
}

/// `reason` takes two transactions, their names, and the edge between them that comes of a key.
pub fn explain(
    Cycle(steps): &Cycle,
    words: impl Fn(Id) -> (Id, String),
    reason: impl Fn([Id; 2], [&str; 2], Edge) -> Option<String>,
) -> Example {
    let sentence = |(nth, &(id, edge)): (usize, &(Id, Edge))| {
        let next = (nth + 1) % steps.len();
        let [one, other] = [nth, next].map(|nth| format!("T{}", nth + 1));
        let why = match edge {
            Edge::Process => "one client did them in that order".to_owned(),
            Edge::Realtime | Edge::Onward => format!("{one} ended before {other} began"),
            _ => reason([id, steps[next].0], [&one, &other], edge).unwrap_or_else(|| "it depends on it".to_owned()),
        };
        format!("{}{one} comes before {other}, since {why}.", if next == 0 { "But " } else { "" })
    };
    Example {
        operations: steps.iter().map(|(id, _)| words(*id)).collect(),
        explanation: steps.iter().enumerate().map(sentence).collect(),
        edges: steps.iter().map(|(_, edge)| edge.label()).collect(),
        ..Example::default()
    }
}

impl Lists {
    pub(super) fn key_name(&self, key: u32, operations: &Operations) -> String {
        let (atom, _) = self.keys.get_index(key as usize).expect("it was listed");
        format!("key {}", operations.atoms.show(*atom))
    }

    fn seen(&self, step: &Step, operations: &Operations) -> String {
        let list = match step.action {
            Action::Read { length } => Some(&self.keys[step.key as usize].list[..length as usize]),
            Action::Stray(place) => self.strays.get(place as usize).map(|(.., list)| &list[..]),
            _ => None,
        };
        list.map_or("?".to_owned(), |list| operations.atoms.show_list(list))
    }

    fn words(&self, id: Id, operations: &Operations) -> (Id, String) {
        let words = |step: &Step| {
            let key = self.key_name(step.key, operations);
            match step.action {
                Action::Append { element, .. } => format!("append {} to {key}", operations.atoms.show(element)),
                _ => format!("read {key} as {}", self.seen(step, operations)),
            }
        };
        (id, listed(self.steps_of(id).iter().map(words)))
    }

    pub(super) fn example(&self, ids: &[Id], sentence: String, operations: &Operations) -> Example {
        Example::new(ids.iter().map(|id| self.words(*id, operations)), sentence)
    }

    pub(super) fn explain(&self, cycle: &Cycle, operations: &Operations) -> Example {
        explain(cycle, |id| self.words(id, operations), |ids, names, edge| self.reason(ids, names, edge, operations))
    }

    fn reason(&self, ids: [Id; 2], [one, other]: [&str; 2], edge: Edge, operations: &Operations) -> Option<String> {
        use Action::*;
        let show = |element| operations.atoms.show(element);
        let pairs = iproduct!(self.steps_of(ids[0]), self.steps_of(ids[1]));
        pairs.filter(|(first, second)| first.key == second.key).find_map(|(first, second)| {
            let key = self.key_name(first.key, operations);
            Some(match (edge, first.action, second.action) {
                (Edge::WriteWrite, Append { element, place }, Append { element: later, place: its }) if place < its => {
                    let how = if its == NONE { ", as a read has only the former" } else { "" };
                    format!("{one} appended {} to {key} before {other} appended {}{how}", show(element), show(later))
                }
                (Edge::WriteRead, Append { element, place }, Read { length }) if place < length => {
                    format!("{other} read the {} that {one} appended to {key}", show(element))
                }
                (Edge::ReadWrite, Read { length }, Append { element, place }) if length <= place => {
                    let seen = self.seen(first, operations);
                    format!("{one} read {key} as {seen}, without the {} that {other} appended", show(element))
                }
                _ => return None,
            })
        })
    }
}
