//! A queue: `enqueue` has a message, `dequeue` returns one or none, and `drain` returns all that are left.

mod order;

use crate::{
    Level,
    history::{Checker, Id, Line, Operations, Outcome},
    judgement::{Anomalies, Example},
    proof::{Doubt, Proof},
    value::{Atom, Atoms, IndexMap, IndexSet},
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
    /// The first operation of unknown outcome that says that it may have taken it.
    taker: Option<Id>,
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
            message.taker = message.taker.into_iter().chain((outcome == Outcome::Unknown).then_some(id)).min();
        }
        Ok(())
    }

    fn check(&mut self, operations: &Operations, found: &mut Anomalies, proof: &mut Proof) -> Result<(), Doubt> {
        self.with(Kind::Enqueue, Outcome::Done, operations).into_iter().for_each(|id| proof.write(0, id, 1));
        let delivering = IndexSet::from_iter(self.messages.values().flat_map(|it| &it.deliveries).map(|it| it.0));
        let reads = (0..).zip(&self.kinds).filter(|(_, kind)| **kind != Kind::Enqueue);
        reads.clone().for_each(|(id, _)| proof.binding_read(0, id, !delivering.contains(&id)));
        let drain = self.with(Kind::Drain, Outcome::Done, operations).pop();
        let (mut missing, mut is_undrained, mut may_lag) = (Vec::new(), false, false);
        for (&atom, Message { enqueues, deliveries, taker }) in &self.messages {
            let example = |ids: &[Id], what| {
                let message = operations.atoms.show(atom);
                Example::new(ids.iter().map(|id| self.words(*id, &message)), format!("T1 delivered {message}{what}."))
            };
            let mut effective = enqueues.iter().copied().filter(|id| operations[*id].outcome != Outcome::Failed);
            let enqueue = effective.next();
            if effective.next().is_some() {
                return Err(Doubt::Unchecked(format!("the message {} is enqueued twice", operations.atoms.show(atom))));
            }
            match (&deliveries[..], enqueue) {
                ([], Some(enqueue)) if taker.is_none() && operations[enqueue].outcome == Outcome::Done => match drain {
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
        let mut order = Ok(());
        if self.level == Level::Linearizable {
            // A drain ends by finding the queue empty.
            let is_empty = |(id, kind): &(Id, &Kind)| **kind == Kind::Drain || !delivering.contains(id);
            let empties = reads.filter(is_empty).map(|it| it.0).filter(|id| operations[*id].outcome == Outcome::Done);
            let lost = IndexSet::from_iter(missing.iter().map(|(.., atom)| *atom));
            order = order::check(self, &Vec::from_iter(empties), &lost, operations, found);
        }
        // A dequeue of unknown outcome may have taken one message, and such a drain any number.
        let takers = self.with(Kind::Dequeue, Outcome::Unknown, operations).len();
        if !missing.is_empty()
            && (missing.len() <= takers || !self.with(Kind::Drain, Outcome::Unknown, operations).is_empty())
        {
            let count = missing.len();
            return Err(Doubt::Unproven(format!(
                "operations of unknown outcome may have taken its {count} missing messages"
            )));
        }
        for &(drain, enqueue, atom) in missing.iter().skip(takers) {
            found.add("lost-message", || {
                let message = operations.atoms.show(atom);
                let sentence =
                    format!("T2 enqueued {message}, and it was never delivered, though T1 drained the queue.");
                Example::new([drain, enqueue].map(|id| self.words(id, &message)), sentence)
            });
        }
        Doubt::unless(!self.with(Kind::Enqueue, Outcome::Done, operations).is_empty(), "no `enqueue` of it completed")?;
        Doubt::unless(!is_undrained, "no `drain` of it completed after its last `enqueue`")?;
        operations.settling.doubt_if(may_lag).and(order)
    }
}
