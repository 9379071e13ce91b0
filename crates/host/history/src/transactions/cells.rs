//! Transactions that write and read single values. Each value is written once, so a read shows whose write it saw.
//!
//! It does not show which write came next. An anomaly is reported from what certainly follows, and a history passes
//! only if one whole order of each key's writes explains it.

use super::{
    Rules,
    cycles::{self, Cycle},
    graph::{Dependencies, Edge},
    orders::{self, Run},
    steps_of_line, words,
};
use crate::{
    Level,
    history::{Checker, Id, Line, Operations, Outcome},
    judgement::{Anomalies, Example},
    proof::{Doubt, Proof},
    value::{Atom, Atoms, IndexMap, IndexSet},
};
use itertools::Itertools;
use petgraph::graph::NodeIndex;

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
    keys: IndexSet<Atom>,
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

    fn check(&mut self, operations: &Operations, found: &mut Anomalies, proof: &mut Proof) -> Result<(), Doubt> {
        self.keys.extend(self.transactions.iter().flatten().map(|step| step.key));
        let is_committed = operations.all.iter().map(|it| it.outcome == Outcome::Done).collect();
        let (writers, versions, seen, knotted) = Default::default();
        let mut inference = Inference { cells: self, operations, is_committed, writers, versions, seen, knotted };
        inference.find_writers().map_err(Doubt::Unchecked)?;
        inference.prove(proof);
        for (id, steps) in (0..).zip(&self.transactions).filter(|(id, _)| operations[*id].outcome == Outcome::Done) {
            let steps = steps.iter().sorted_by_key(|step| step.key).collect_vec();
            steps.chunk_by(|one, other| one.key == other.key).for_each(|steps| inference.take(id, steps, found));
        }
        for (&(key, _), &(id, _)) in
            inference.writers.iter().filter(|(_, (id, _))| inference.is_committed[*id as usize])
        {
            inference.versions.entry((key, None)).or_default().later.push(id);
        }
        inference.order_by_time(false);
        inference.add_cycles(Cycle::name, found);
        // What follows leaves out the knots that have been found, in case their anomalies are muted.
        let mut later = Anomalies::default();
        // Ordering reads by time too would make any stale read look like a cycle of writes, so that comes last.
        if !self.rules.orders.is_empty() {
            inference.order_by_time(true);
            inference.add_cycles(|_| "incompatible-order".to_owned(), &mut later);
        }
        let order = inference.order_runs(&mut later);
        found.append(later);
        order
    }

    fn key_name(&self, key: usize, operations: &Operations) -> Option<String> {
        self.keys.get_index(key).map(|key| operations.atoms.show(*key))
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
        Self { rules: Rules::of(level), transactions: Vec::new(), keys: IndexSet::default() }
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
    /// Those that an anomaly has been found among, from which nothing more is inferred.
    knotted: IndexSet<Id>,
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

    fn prove(&self, proof: &mut Proof) {
        for (id, steps) in (0..).zip(&self.cells.transactions) {
            for step in steps {
                let key = self.cells.keys.get_index_of(&step.key).expect("all were listed");
                let writer = || step.value.and_then(|value| self.writers.get(&(step.key, value)));
                match step.is_write {
                    true => proof.write(key, id, 1),
                    false => proof.read(key, id, writer().is_some_and(|(writer, _)| *writer != id).into()),
                }
            }
        }
    }

    fn add_cycles(&mut self, name: fn(&Cycle) -> String, found: &mut Anomalies) {
        let graph = self.graph().0;
        let cycles = cycles::find(&graph, self.cells.rules);
        cycles.iter().for_each(|cycle| found.add_sized(&name(cycle), cycle.0.len(), || self.explain(cycle)));
        self.knotted.extend(cycles::knotted_with(&cycles, &graph, self.cells.rules));
        self.seen.retain(|(id, _)| !self.knotted.contains(id));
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

    /// Seeks an order of each key's versions. A write that has read the key stays next to the version that it read.
    fn order_runs(&mut self, found: &mut Anomalies) -> Result<(), Doubt> {
        // Without missed writes, any order that keeps the certain edges will do.
        if !self.cells.rules.reads_repeat() {
            return Ok(());
        }
        let committed = self.writers.iter().filter(|(_, (id, is_last))| *is_last && self.is_committed[*id as usize]);
        let written = IndexSet::from_iter(committed.map(|(&(key, _), &(id, _))| (key, id)));
        let readers = |version: Version| self.versions.get(&version).map_or(&[][..], |uses| &uses.readers);
        let updater =
            |version: Version| readers(version).iter().copied().find(|id| written.contains(&(version.0, *id)));
        let updates = self.versions.keys().filter_map(|version| Some((version.0, updater(*version)?)));
        let updates = IndexSet::from_iter(updates);
        let mut placed = IndexSet::default();
        let mut run_from = |key: Atom, first: Id| {
            let all = std::iter::successors(Some(first), |id| updater((key, Some(*id))));
            let last = all.take_while(|id| placed.insert((key, *id))).last().unwrap_or(first);
            Run { first, last, readers: readers((key, Some(last))).to_vec() }
        };
        let mut keys = IndexMap::<Atom, Vec<Run>>::default();
        for &(key, id) in written.iter().filter(|version| !updates.contains(*version)) {
            keys.entry(key).or_default().push(run_from(key, id));
        }
        // The run that began with a read of nothing comes before all others.
        let openings = keys.keys().filter_map(|key| Some((*key, run_from(*key, updater((*key, None))?).last)));
        let openings = openings.collect_vec();
        for &(key, last) in &openings {
            self.versions.entry((key, Some(last))).or_default().later.extend(keys[&key].iter().map(|run| run.first));
        }
        if !openings.is_empty() {
            self.add_cycles(|_| "incompatible-order".to_owned(), found);
        }
        let is_free = |id: &Id| !self.knotted.contains(id);
        for runs in keys.values_mut() {
            runs.retain(|run| is_free(&run.first) && is_free(&run.last));
            runs.iter_mut().for_each(|run| run.readers.retain(is_free));
        }
        let (keys, advice) = (keys.into_values().collect_vec(), "read each key before writing it, or use list-append");
        if keys.iter().any(|runs| runs.len() > 1)
            && let Some(cycle) = orders::find(self.graph(), &keys, self.cells.rules, self.operations, advice)?
        {
            super::add_lack_of_order(found, self.explain(&cycle));
        }
        Ok(())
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
        if !self.knotted.is_empty() {
            let is_free = |node: NodeIndex| !self.knotted.contains(&(node.index() as Id));
            graph.0.retain_edges(|graph, edge| {
                graph.edge_endpoints(edge).is_some_and(|it| is_free(it.0) && is_free(it.1))
            });
        }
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
