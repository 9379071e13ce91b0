//! Sorts a history's operations on registers by their keys, each of which is checked alone.

use super::{
    Finding, History,
    operation::{Action, Operation, Value},
};
use crate::{
    history::{Checker, Id, Line, Operations, Outcome, expected},
    judgement::{Anomalies, Example},
    proof::{Doubt, Proof},
    value::{Atoms, IndexMap, clipped},
};
use itertools::Itertools;
use lockstep_record::history::NONLINEARIZABLE;

/// The most reads of single keys that all of `read-all` may amount to.
const MAX_READS: usize = 20_000_000;

#[derive(Default)]
pub struct Registers {
    keys: IndexMap<String, Vec<(Id, Action)>>,
    /// Of each operation: its key and its position there, unless it reads all.
    places: Vec<Option<(usize, usize)>>,
    reads: usize,
}

fn action(line: &Line) -> Result<Action, String> {
    let pair = || {
        let value = line.value.ok_or("a `cas` has no value")?;
        let (old, new) =
            value.items().and_then(Itertools::collect_tuple).ok_or_else(|| expected("[OLD, NEW]", value))?;
        Ok::<_, String>((Value::of(Some(old)), Value::of(Some(new))))
    };
    match line.function {
        Some("read") => Ok(Action::Read(Value::of(line.value))),
        Some("write") => Ok(Action::Write(Value::of(line.value))),
        Some("cas") => pair().map(|(old, new)| Action::CompareAndSet(old, new)),
        Some("refused-cas") => pair().map(|(old, new)| Action::RefusedCompareAndSet(old, new)),
        _ => Err(line.unknown_function("read, write, cas, refused-cas and read-all")),
    }
}

impl Checker for Registers {
    fn call(&mut self, line: &Line, _: &mut Atoms) -> Result<bool, String> {
        if line.function == Some("read-all") {
            self.places.push(None);
            return Ok(false);
        }
        // Such a pair would count as one value of one register, and a valid history would fail.
        let pair = line.value.filter(|_| line.key.is_none() && line.function == Some("read")).and_then(|it| it.items());
        if pair.and_then(Itertools::collect_tuple).is_some_and(|(_, value): (_, crate::value::Value)| value.is_nil()) {
            return Err(
                "its value is [KEY, VALUE], as with `jepsen.independent`: put the key in a field `key`".to_owned()
            );
        }
        let entry = self.keys.entry(line.key.map(|key| key.as_name()).unwrap_or_default());
        let (key, own) = (entry.index(), entry.or_default());
        own.push((self.places.len() as Id, action(line)?));
        self.places.push(Some((key, own.len() - 1)));
        Ok(matches!(line.function, Some("write" | "cas")))
    }

    fn end(&mut self, id: Id, outcome: Outcome, line: &Line, _: &mut Atoms) -> Result<(), String> {
        match self.places[id as usize] {
            _ if outcome != Outcome::Done => {}
            Some((key, place)) => {
                let called = &mut self.keys[key][place].1;
                *called = match (&*called, line.function) {
                    (Action::Read(_), _) => Action::Read(Value::of(line.value)),
                    (Action::CompareAndSet(old, new), Some("refused-cas")) => {
                        Action::RefusedCompareAndSet(old.clone(), new.clone())
                    }
                    _ => return Ok(()),
                };
            }
            None => {
                let value = line.value.ok_or("a `read-all` has no value")?;
                let entries = value.entries().ok_or_else(|| expected("a map of keys", value))?;
                let found = IndexMap::from_iter(entries.map(|(key, value)| (key.as_name(), value)));
                found.keys().for_each(|key| _ = self.keys.entry(key.clone()).or_default());
                for (key, own) in &mut self.keys {
                    own.push((id, Action::Read(Value::of(found.get(key).copied()))));
                }
                self.reads += self.keys.len();
            }
        }
        if self.reads > MAX_READS { Err(format!("`read-all` has read over {MAX_READS} keys")) } else { Ok(()) }
    }

    fn is_refused(&self, id: Id) -> bool {
        let action = self.places[id as usize].map(|(key, place)| &self.keys[key][place].1);
        matches!(action, Some(Action::RefusedCompareAndSet(..)))
    }

    fn check(&mut self, operations: &Operations, found: &mut Anomalies, proof: &mut Proof) -> Result<(), Doubt> {
        let mut order = Ok(());
        for (place, (key, own)) in self.keys.iter_mut().enumerate() {
            own.iter().filter(|(id, _)| operations[*id].is_write).for_each(|(id, _)| proof.write(place, *id, 1));
            for (id, seen) in own.iter().filter_map(|(id, action)| Some((*id, action.seen()?))) {
                proof.binding_read(place, id, *seen == Value::null());
            }
            // Positions stand for times, so that each names its operation.
            let operation = |(id, action): (Id, Action)| {
                let it = &operations[id];
                let return_ns = (it.outcome == Outcome::Done).then_some(it.end.into());
                let counts = return_ns.is_some() || it.outcome == Outcome::Unknown && it.is_write;
                counts.then_some(Operation { action, call_ns: it.call.into(), return_ns })
            };
            let own = std::mem::take(own).into_iter().filter_map(operation).collect();
            let history = History { name: String::new(), key: key.clone(), operations: own };
            let finding = history.check();
            order = order.and(history.doubt(&finding));
            if let Finding::NotLinearizable(impossible) = finding {
                let broken = history.excerpt(impossible);
                let id_at = |position| operations.all.partition_point(|it| i64::from(it.call) < position) as Id;
                found.add(NONLINEARIZABLE, || Example {
                    key: broken.key,
                    roles: broken.operations.iter().map(|it| it.role).collect(),
                    operations: broken.operations.into_iter().map(|it| (id_at(it.call_ns), it.text)).collect(),
                    explanation: broken.explanation,
                    edges: Vec::new(),
                });
            }
        }
        order
    }

    fn key_name(&self, key: usize, _: &Operations) -> Option<String> {
        self.keys.get_index(key).map(|(name, _)| clipped(name)).filter(|name| !name.is_empty())
    }
}
