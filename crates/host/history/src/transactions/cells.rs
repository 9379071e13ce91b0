//! Transactions that write and read single values. Each value is written once, so a read shows whose write it saw.
//!
//! It does not show which write came next. An anomaly is reported from what certainly follows, and a history passes
//! only if one whole order of each key's writes explains it.

use super::{
    Rules,
    cycles::{self, Cycle},
    graph::{Dependencies, Edge},
    steps_of_line, words,
};
use crate::{
    Level, Verdict,
    history::{Checker, Id, Line, Operations, Outcome},
    judgement::{Anomalies, Example},
    value::{Atom, Atoms, IndexMap, IndexSet},
};
use itertools::Itertools;

/// How many of a key's latest versions a later transaction is put after.
const MAX_LATEST: usize = 32;

#[derive(Clone, Copy)]
struct Step {
    key: Atom,
    is_write: bool,
    value: Option<Atom>,
}

/// A key, and who wrote it, unless it is as it began.
type Version = (Atom, Option<Id>);

#[derive(Clone, Default)]
struct Uses {
    readers: Vec<Id>,
    /// Those whose writes come after it.
    later: Vec<Id>,
}

pub struct Cells {
    rules: Rules,
    transactions: Vec<Vec<Step>>,
}

impl Checker for Cells {
    fn call(&mut self, line: &Line, atoms: &mut Atoms) -> Result<bool, String> {
        let mut steps = parse(line, atoms)?;
        steps.iter_mut().for_each(|step| step.value = step.value.filter(|_| step.is_write));
        let is_write = steps.iter().any(|step| step.is_write);
        self.transactions.push(steps);
        Ok(is_write)
    }

    fn end(&mut self, id: Id, outcome: Outcome, line: &Line, atoms: &mut Atoms) -> Result<(), String> {
        if outcome == Outcome::Done {
            let (called, done) = (&mut self.transactions[id as usize], parse(line, atoms)?);
            let asked = |step: &Step| (step.key, step.value.filter(|_| step.is_write));
            if !called.is_empty() && !called.iter().map(asked).eq(done.iter().map(asked)) {
                return Err(super::OTHER_STEPS.to_owned());
            }
            *called = done;
        }
        Ok(())
    }

    fn check(self: Box<Self>, operations: &Operations, found: &mut Anomalies) -> Verdict {
        let is_committed = operations.all.iter().map(|it| it.outcome == Outcome::Done).collect();
        let (writers, versions, seen) = Default::default();
        let mut inference = Inference { cells: &self, operations, is_committed, writers, versions, seen };
        if let Err(why) = inference.find_writers() {
            return Verdict::Unchecked(why);
        }
        for (id, steps) in (0..).zip(&self.transactions).filter(|(id, _)| operations[*id].outcome == Outcome::Done) {
            let steps = steps.iter().sorted_by_key(|step| step.key).collect_vec();
            steps.chunk_by(|one, other| one.key == other.key).for_each(|steps| inference.take(id, steps, found));
        }
        for (&(key, _), &(id, _)) in
            inference.writers.iter().filter(|(_, (id, _))| inference.is_committed[*id as usize])
        {
            inference.versions.entry((key, None)).or_default().later.push(id);
        }
        // Ordering reads by time too would make any stale read look like a cycle of writes, so that comes last.
        let mut has_cycle = false;
        for orders_reads in [false, true] {
            inference.order_by_time(orders_reads);
            let cycles = cycles::find(&inference.graph().0, self.rules);
            for cycle in &cycles {
                let name = if orders_reads { "incompatible-order".to_owned() } else { cycle.name() };
                found.add_sized(&name, cycle.0.len(), || inference.explain(cycle));
            }
            has_cycle = !cycles.is_empty();
            if has_cycle || self.rules.orders.is_empty() {
                break;
            }
        }
        if !inference.versions.iter().any(|((_, writer), uses)| writer.is_some() && !uses.readers.is_empty()) {
            return Verdict::Unproven("no completed read of it saw another transaction's write".to_owned());
        } else if has_cycle {
            return Verdict::Sound;
        }
        inference.guess_order();
        match cycles::find(&inference.graph().0, self.rules).is_empty() {
            true => Verdict::Sound,
            false => super::unknown_order("read each key before writing it, or use list-append"),
        }
    }
}

fn parse(line: &Line, atoms: &mut Atoms) -> Result<Vec<Step>, String> {
    let step = |step: Result<_, String>| match step? {
        (true, _, value) if crate::value::Value::is_nil(value) => Err("a write has no value".to_owned()),
        (is_write, key, value) => {
            Ok(Step { key: atoms.of(key), is_write, value: (!value.is_nil()).then(|| atoms.of(value)) })
        }
    };
    steps_of_line(line, "w")?.map(step).collect()
}

impl Cells {
    pub fn new(level: Level) -> Self {
        Self { rules: Rules::of(level), transactions: Vec::new() }
    }
}

struct Inference<'a> {
    cells: &'a Cells,
    operations: &'a Operations,
    is_committed: Vec<bool>,
    /// By key and value: who wrote it, and whether that was its last write to the key.
    writers: IndexMap<(Atom, Atom), (Id, bool)>,
    versions: IndexMap<Version, Uses>,
    /// The last version of each key that each completed transaction read or wrote, in the order of their calls.
    seen: Vec<(Id, Version)>,
}

impl Inference<'_> {
    fn find_writers(&mut self) -> Result<(), String> {
        let has_failed = |id: Id| self.operations[id].outcome == Outcome::Failed;
        for (id, steps) in (0..).zip(&self.cells.transactions) {
            let writes = steps.iter().filter(|step| step.is_write).sorted_by_key(|step| step.key).collect_vec();
            for (nth, step) in writes.iter().enumerate() {
                let Some(value) = step.value else { continue };
                let own = (id, writes.get(nth + 1).is_none_or(|next| next.key != step.key));
                let known = self.writers.entry((step.key, value)).or_insert(own);
                if has_failed(known.0) {
                    *known = own;
                } else if *known != own && !has_failed(id) {
                    let [value, key] = [value, step.key].map(|atom| self.operations.atoms.show(atom));
                    return Err(format!("{value} is written to key {key} twice, and each value must be unique"));
                }
            }
        }
        Ok(())
    }

    /// Takes a completed transaction's steps on one key.
    fn take(&mut self, id: Id, steps: &[&Step], found: &mut Anomalies) {
        let (key, rules, writes) = (steps[0].key, self.cells.rules, steps.iter().any(|step| step.is_write));
        let (mut has_written, mut last, mut version) = (false, None, None);
        for step in steps {
            let earlier = last.replace(step.value);
            has_written |= step.is_write;
            if step.is_write || earlier == last {
                continue;
            }
            let mut add = |name, others: &[Id], what: &str| {
                let sentence =
                    || format!("T1 read key {} as {}, {what}.", self.operations.atoms.show(key), self.show(step));
                found.add(name, || Example::new([id].iter().chain(others).map(|id| self.words(*id)), sentence()));
            };
            if earlier.is_some() && if has_written { rules.reads_are_committed() } else { rules.reads_repeat() } {
                add("internal", &[], "which differs from its own step before");
            }
            let writer = match step.value.map(|value| self.writers.get(&(key, value)).copied()) {
                _ if has_written => continue,
                None => None,
                Some(Some((writer, true))) if writer != id && self.operations[writer].outcome != Outcome::Failed => {
                    Some(writer)
                }
                Some(wrong) => {
                    match wrong {
                        None => add("unexpected-value", &[], "which nobody wrote"),
                        Some((writer, _)) if writer == id => add("future-read", &[], "which it wrote only later"),
                        _ if !rules.reads_are_committed() => {}
                        Some((writer, _)) if self.operations[writer].outcome == Outcome::Failed => {
                            add("G1a", &[writer], "though T2, which wrote it, failed");
                        }
                        Some((writer, _)) => add("G1b", &[writer], "which T2 wrote and then overwrote"),
                    }
                    continue;
                }
            };
            writer.iter().for_each(|writer| self.is_committed[*writer as usize] = true);
            version = Some((key, writer));
            let uses = self.versions.entry((key, writer)).or_default();
            uses.readers.push(id);
            uses.later.extend((writes && rules.reads_are_committed()).then_some(id));
            if let [rival, .., _] = uses.later[..]
                && writes
                && rival != id
                && rules.reads_repeat()
            {
                let sentence =
                    || format!("T1 and T2 read the same key {}, and both wrote it.", self.operations.atoms.show(key));
                found.add("lost-update", || Example::new([id, rival].map(|id| self.words(id)), sentence()));
            }
        }
        self.seen.extend(if writes { Some((key, Some(id))) } else { version }.map(|version| (id, version)));
    }

    /// What a transaction writes, or reads, comes after what those before it have seen, where the level keeps such an order.
    fn order_by_time(&mut self, orders_reads: bool) {
        let (Some(&order), operations) = (self.cells.rules.orders.last(), self.operations) else { return };
        let scope = |id: Id, key| (key, (order == Edge::Process).then_some(operations[id].client));
        let mut ends = self.seen.iter().sorted_by_key(|(id, _)| operations[*id].end).peekable();
        let mut latest = IndexMap::<_, Vec<(Id, Version)>>::default();
        for &(id, (key, writer)) in &self.seen {
            while let Some(&(ended, version)) = ends.next_if(|(ended, _)| operations[*ended].end < operations[id].call)
            {
                let latest = latest.entry(scope(ended, version.0)).or_default();
                // A write comes after what had ended by its call. A read of something older must not hide that.
                let is_write = version.1 == Some(ended);
                latest.retain(|(other, its)| {
                    *its != version && !(is_write && operations[*other].end < operations[ended].call)
                });
                latest.drain(..(latest.len() + 1).saturating_sub(MAX_LATEST));
                latest.push((ended, version));
            }
            let Some(writer) = writer.filter(|writer| (*writer != id) == orders_reads) else { continue };
            for (_, version) in latest.get(&scope(id, key)).into_iter().flatten().filter(|it| it.1.1 != Some(writer)) {
                self.versions.entry(*version).or_default().later.push(writer);
            }
        }
    }

    /// Puts each key's versions in one likely order. A write that has read the key stays next to the version that it read.
    fn guess_order(&mut self) {
        let places = self.graph().likely_order(self.cells.rules, self.operations);
        let committed = self.writers.iter().filter(|(_, (id, is_last))| *is_last && self.is_committed[*id as usize]);
        let versions = committed.map(|(&(key, _), &(id, _))| (key, id)).sorted_by_key(|(_, id)| places[*id as usize]);
        let versions = IndexSet::from_iter(versions);
        let updater = |(key, writer): Version| {
            let readers = self.versions.get(&(key, writer)).filter(|_| self.cells.rules.reads_repeat())?.readers.iter();
            readers.copied().find(|reader| versions.contains(&(key, *reader)))
        };
        let (mut orders, mut placed) = (IndexMap::<Atom, Vec<Id>>::default(), IndexSet::default());
        for &(key, id) in &versions {
            let order = orders.entry(key).or_default();
            for first in order.is_empty().then(|| updater((key, None))).into_iter().chain([Some(id)]) {
                let chain = std::iter::successors(first, |id| updater((key, Some(*id))));
                order.extend(chain.take_while(|id| placed.insert((key, *id))));
            }
        }
        for (key, order) in orders {
            for (one, next) in order.into_iter().tuple_windows() {
                self.versions.entry((key, Some(one))).or_default().later.push(next);
            }
        }
    }

    fn graph(&mut self) -> Dependencies {
        let mut graph = Dependencies::new(self.is_committed.len());
        for (&(_, writer), Uses { readers, later }) in &mut self.versions {
            later.sort();
            later.dedup();
            if let Some(writer) = writer {
                readers.iter().for_each(|reader| graph.add(writer, *reader, Edge::WriteRead));
                later.iter().for_each(|later| graph.add(writer, *later, Edge::WriteWrite));
            }
            let (mut hub, mut updater) = (None, None);
            for &reader in readers.iter().filter(|_| !later.is_empty()) {
                if later.binary_search(&reader).is_err() {
                    let hub = *hub.get_or_insert_with(|| graph.add_hub_to(later));
                    graph.add(reader, hub, Edge::ReadWrite);
                } else {
                    graph.add_misses_of_updater(reader, *updater.get_or_insert(reader), later);
                }
            }
        }
        self.cells.rules.orders.iter().for_each(|order| graph.add_order(*order, self.operations, &self.is_committed));
        graph
    }

    fn show(&self, step: &Step) -> String {
        step.value.map_or("null".to_owned(), |value| self.operations.atoms.show(value))
    }

    fn words(&self, id: Id) -> (Id, String) {
        let words = |step: &Step| match (self.operations.atoms.show(step.key), self.show(step)) {
            (key, value) if step.is_write => format!("write {value} to key {key}"),
            (key, _) if self.operations[id].outcome != Outcome::Done => format!("read key {key}"),
            (key, value) => format!("read key {key} as {value}"),
        };
        (id, words::listed(self.cells.transactions[id as usize].iter().map(words)))
    }

    fn explain(&self, cycle: &Cycle) -> Example {
        let reason = |[first, second]: [Id; 2], [one, other]: [&str; 2], edge| {
            self.cells.transactions[first as usize].iter().find_map(|step| {
                let writer = step.value.and_then(|value| Some(self.writers.get(&(step.key, value))?.0));
                let (uses, key) = (self.versions.get(&(step.key, writer))?, self.operations.atoms.show(step.key));
                let (value, is_later) = (self.show(step), uses.later.contains(&second));
                Some(match (edge, step.is_write) {
                    (Edge::WriteWrite, true) if is_later => {
                        format!("{other}'s write to key {key} follows {one}'s {value}")
                    }
                    (Edge::WriteRead, true) if uses.readers.contains(&second) => {
                        format!("{other} read the {value} that {one} wrote to key {key}")
                    }
                    (Edge::ReadWrite, false) if is_later => {
                        format!("{one} read key {key} as {value}, which {other} overwrote")
                    }
                    _ => return None,
                })
            })
        };
        words::explain(cycle, |id| self.words(id), reason)
    }
}
