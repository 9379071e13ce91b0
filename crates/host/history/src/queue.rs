//! A queue: `enqueue` has a message, `dequeue` returns one or none, and `drain` returns all that are left.

use crate::{
    Level, Verdict,
    history::{Checker, Id, Line, Operations, Outcome},
    judgement::{Anomalies, Example},
    value::{Atom, Atoms, IndexMap},
};

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Enqueue,
    Dequeue,
    /// A dequeue of unknown outcome that says which message it may have taken.
    NamedDequeue,
    Drain,
}

#[derive(Default)]
struct Message {
    enqueues: Vec<Id>,
    /// Each with its position in what that operation returned.
    deliveries: Vec<(Id, usize)>,
    may_be_taken: bool,
}

pub struct Queue {
    level: Level,
    kinds: Vec<Kind>,
    messages: IndexMap<Atom, Message>,
}

impl Queue {
    pub fn new(level: Level) -> Self {
        Self { level, kinds: Vec::new(), messages: IndexMap::default() }
    }

    fn words(&self, id: Id, message: &str) -> (Id, String) {
        match self.kinds[id as usize] {
            Kind::Enqueue => (id, format!("enqueue {message}")),
            Kind::Dequeue | Kind::NamedDequeue => (id, format!("dequeue {message}")),
            Kind::Drain => (id, "drain".to_owned()),
        }
    }

    fn with(&self, kind: Kind, outcome: Outcome, operations: &Operations) -> Vec<Id> {
        (0..)
            .zip(&self.kinds)
            .filter(|(id, its)| **its == kind && operations[*id].outcome == outcome)
            .map(|it| it.0)
            .collect()
    }

    /// A message must not be delivered before one whose enqueuing was done when its own began.
    fn check_order(&self, operations: &Operations, found: &mut Anomalies) {
        let once = |(atom, message): (&Atom, &Message)| {
            let mut enqueues = message.enqueues.iter().filter(|id| operations[**id].outcome != Outcome::Failed);
            Some((*enqueues.next()?, *message.deliveries.first()?, *atom))
        };
        let mut by_call = Vec::from_iter(self.messages.iter().filter_map(once));
        let mut by_end = by_call.clone();
        by_call.sort_by_key(|it| it.0);
        by_end.sort_by_key(|it| operations[it.0].done_by());
        let (mut earlier, mut latest) = (by_end.into_iter().peekable(), None);
        for (enqueue, delivery, atom) in by_call {
            while let Some((its, delivery, atom)) =
                earlier.next_if(|it| operations[it.0].done_by() < operations[enqueue].call)
            {
                latest = latest.max(Some((delivery, its, atom)));
            }
            let Some((its_delivery, its_enqueue, its_atom)) = latest else { continue };
            let is_in_one_drain = its_delivery.0 == delivery.0 && delivery.1 < its_delivery.1;
            if is_in_one_drain || operations[delivery.0].end < operations[its_delivery.0].call {
                found.add("reordering", || {
                    let [own, other] = [atom, its_atom].map(|atom| operations.atoms.show(atom));
                    let shown = [(delivery.0, &own), (its_delivery.0, &other), (its_enqueue, &other), (enqueue, &own)];
                    let sentence = format!("{own} was delivered before {other}, though T3 ended before T4 began.");
                    Example::new(shown.map(|(id, message)| self.words(id, message)), sentence)
                });
            }
        }
    }
}

impl Checker for Queue {
    fn call(&mut self, line: &Line, atoms: &mut Atoms) -> Result<bool, String> {
        let kind = match line.function {
            Some("enqueue") => Kind::Enqueue,
            Some("dequeue") => Kind::Dequeue,
            Some("drain") => Kind::Drain,
            _ => return Err(line.unknown_function("enqueue, dequeue and drain")),
        };
        if kind == Kind::Enqueue {
            let message = atoms.of(line.value.ok_or("an `enqueue` has no value")?);
            self.messages.entry(message).or_default().enqueues.push(self.kinds.len() as Id);
        }
        self.kinds.push(kind);
        Ok(kind == Kind::Enqueue)
    }

    fn end(&mut self, id: Id, outcome: Outcome, line: &Line, atoms: &mut Atoms) -> Result<(), String> {
        let kind = &mut self.kinds[id as usize];
        let messages = match (*kind, outcome) {
            (Kind::Enqueue, _) | (_, Outcome::Failed) => return Ok(()),
            (Kind::Drain, _) => Vec::from_iter(Line::list(line.value)?),
            _ => Vec::from_iter(line.value),
        };
        if (*kind, outcome) == (Kind::Dequeue, Outcome::Unknown) && !messages.is_empty() {
            *kind = Kind::NamedDequeue;
        }
        for (place, message) in messages.into_iter().enumerate() {
            let message = self.messages.entry(atoms.of(message)).or_default();
            message.deliveries.extend((outcome == Outcome::Done).then_some((id, place)));
            message.may_be_taken = true;
        }
        Ok(())
    }

    fn check(self: Box<Self>, operations: &Operations, found: &mut Anomalies) -> Verdict {
        let drain = self.with(Kind::Drain, Outcome::Done, operations).pop();
        let (mut missing, mut is_undrained, mut may_lag) = (Vec::new(), false, false);
        for (&atom, Message { enqueues, deliveries, may_be_taken }) in &self.messages {
            let example = |ids: &[Id], what| {
                let message = operations.atoms.show(atom);
                Example::new(ids.iter().map(|id| self.words(*id, &message)), format!("T1 delivered {message}{what}."))
            };
            let mut effective = enqueues.iter().copied().filter(|id| operations[*id].outcome != Outcome::Failed);
            let enqueue = effective.next();
            if effective.next().is_some() {
                return Verdict::Unchecked(format!("the message {} is enqueued twice", operations.atoms.show(atom)));
            }
            match (&deliveries[..], enqueue) {
                ([], Some(enqueue)) if !may_be_taken && operations[enqueue].outcome == Outcome::Done => match drain {
                    Some(drain) if operations[enqueue].end < operations[drain].call => {
                        match operations.settling.is_over(&operations[enqueue], &operations[drain]) {
                            true => missing.push((drain, enqueue, atom)),
                            false => may_lag = true,
                        }
                    }
                    _ => is_undrained = true,
                },
                ([], _) => {}
                ([(first, _), ..], None) if let Some(failed) = enqueues.first() => {
                    found.add("aborted-read", || example(&[*first, *failed], ", though T2 failed to enqueue it"));
                }
                ([(first, _), ..], _) if enqueue.is_none_or(|id| operations[*first].end < operations[id].call) => {
                    found.add("unexpected-value", || example(&[*first], ", which nobody had enqueued"));
                }
                ([(first, _), (second, _), ..], _) if self.level != Level::AtLeastOnce => {
                    found.add("duplicate", || example(&[*second, *first], ", which T2 had delivered already"));
                }
                _ => {}
            }
        }
        if self.level == Level::Linearizable {
            self.check_order(operations, found);
        }
        // A dequeue of unknown outcome may have taken one message, and such a drain any number.
        let takers = self.with(Kind::Dequeue, Outcome::Unknown, operations).len();
        if !missing.is_empty()
            && (missing.len() <= takers || !self.with(Kind::Drain, Outcome::Unknown, operations).is_empty())
        {
            let count = missing.len();
            return Verdict::Unproven(format!(
                "operations of unknown outcome may have taken its {count} missing messages"
            ));
        }
        for &(drain, enqueue, atom) in missing.iter().skip(takers) {
            found.add("lost-message", || {
                let message = operations.atoms.show(atom);
                let sentence =
                    format!("T2 enqueued {message}, and it was never delivered, though T1 drained the queue.");
                Example::new([drain, enqueue].map(|id| self.words(id, &message)), sentence)
            });
        }
        match () {
            () if self.with(Kind::Enqueue, Outcome::Done, operations).is_empty() => {
                Verdict::Unproven("no `enqueue` of it completed".to_owned())
            }
            () if is_undrained => Verdict::Unproven("no `drain` of it completed after its last `enqueue`".to_owned()),
            () if may_lag => operations.settling.doubt(),
            () => Verdict::Sound,
        }
    }
}
