//! Transactions that append to lists and read them. Each element is appended once, so a read shows who wrote in which order.
//!
//! Every read of a key must be a prefix of its longest. So a read is compared as it comes, and only its length is kept.

use super::{
    Rules,
    cycles::{self, Shape},
    graph::{Dependencies, Edge},
    orders::{self, Run},
    steps_of_line,
};
use crate::{
    Level,
    history::{Checker, Id, Line, Operations, Outcome},
    judgement::Anomalies,
    proof::{Doubt, Proof},
    value::{Atom, Atoms, IndexMap, Value},
};
use itertools::Itertools;
use std::ops::Range;

const MAX_STEPS: usize = 500_000_000;
/// Of the reads that are no prefix, so many are kept whole.
const MAX_STRAY_READS: usize = 1000;
/// The position of an element that no read shows, and the writer of one that nobody appended.
pub(super) const NONE: u32 = u32::MAX;

#[derive(Clone, Copy)]
pub(super) enum Action {
    /// With its position in its key's list.
    Append { element: Atom, place: u32 },
    /// It saw so many of its key's list.
    Read { length: u32 },
    /// It saw no prefix of that list. This is its position among the stray reads, if it was kept.
    Stray(u32),
    /// A read that has no result.
    Unread,
}

#[derive(Clone, Copy)]
pub(super) struct Step {
    pub key: u32,
    pub action: Action,
}

#[derive(Default)]
pub(super) struct Key {
    /// The longest read, and whose it is.
    pub list: Vec<Atom>,
    reader: Id,
    /// Of each of its elements.
    pub writers: Vec<Id>,
    /// The committed transactions with an append that no read shows. They come after all of the list.
    late: Vec<Id>,
    /// Leads to those.
    hub: Option<u32>,
}

pub struct Lists {
    rules: Rules,
    pub(super) keys: IndexMap<Atom, Key>,
    pub(super) steps: Vec<Step>,
    /// Of each transaction.
    spans: Vec<Range<u32>>,
    pub(super) strays: Vec<(Id, u32, Vec<Atom>)>,
    seen: Vec<Atom>,
}

impl Checker for Lists {
    fn call(&mut self, line: &Line, atoms: &mut Atoms) -> Result<bool, String> {
        let span = self.add_steps(line, None, atoms)?;
        self.spans.push(span);
        Ok(self.steps_of(self.spans.len() as Id - 1).iter().any(|step| matches!(step.action, Action::Append { .. })))
    }

    fn end(&mut self, id: Id, outcome: Outcome, line: &Line, atoms: &mut Atoms) -> Result<(), String> {
        if outcome != Outcome::Done {
            return Ok(());
        }
        let (called, done) = (self.spans[id as usize].clone(), self.add_steps(line, Some(id), atoms)?);
        let asked = |step: &Step| {
            (step.key, if let Action::Append { element, .. } = step.action { Some(element) } else { None })
        };
        if called.is_empty() {
            self.spans[id as usize] = done;
        } else if self.steps_of(id).iter().map(asked).eq(self.steps[done.start as usize..].iter().map(asked)) {
            self.steps.copy_within(done.start as usize.., called.start as usize);
            self.steps.truncate(done.start as usize);
        } else {
            return Err(super::OTHER_STEPS.to_owned());
        }
        Ok(())
    }

    fn check(&mut self, operations: &Operations, found: &mut Anomalies, proof: &mut Proof) -> Result<(), Doubt> {
        self.find_writers(operations, found).map_err(Doubt::Unchecked)?;
        self.prove(proof);
        let mut is_committed = Vec::from_iter(operations.all.iter().map(|it| it.outcome == Outcome::Done));
        for &writer in self.keys.values().flat_map(|key| &key.writers).filter(|writer| **writer != NONE) {
            is_committed[writer as usize] = operations[writer].outcome != Outcome::Failed;
        }
        let mut graph = Dependencies::new(self.spans.len());
        self.order_writes(&is_committed, &mut graph);
        let mut inference =
            Inference { lists: self, operations, is_committed, graph, updaters: IndexMap::default(), found };
        let mut steps = Vec::new();
        for id in 0..self.spans.len() as Id {
            if inference.is_committed[id as usize] {
                steps.clear();
                steps.extend_from_slice(self.steps_of(id));
                steps.sort_by_key(|step| step.key);
                steps.chunk_by(|one, other| one.key == other.key).for_each(|steps| inference.take(id, steps));
            }
        }
        let Inference { mut graph, is_committed, .. } = inference;
        self.rules.orders.iter().for_each(|order| graph.add_order(*order, operations, &is_committed));
        let cycles = cycles::find(&graph.0, self.rules);
        for cycle in &cycles {
            found.add_sized(&cycle.name(), cycle.0.len(), || self.explain(cycle, operations));
        }
        // Only snapshot isolation can forbid every order of the appends that no read shows, though the graph has no cycle.
        if self.rules.shape != Shape::Nonadjacent || !cycles.is_empty() {
            return Ok(());
        }
        let run = |id: &Id| Run { first: *id, last: *id, readers: Vec::new() };
        let unread = Vec::from_iter(self.keys.values().map(|key| key.late.iter().map(run).collect()));
        if let Some(cycle) = orders::find(graph, &unread, self.rules, operations, "read every key at the end")? {
            let mut later = Anomalies::default();
            super::add_lack_of_order(&mut later, self.explain(&cycle, operations));
            found.append(later);
        }
        Ok(())
    }

    fn key_name(&self, key: usize, operations: &Operations) -> Option<String> {
        self.keys.get_index(key).map(|(key, _)| operations.atoms.show(*key))
    }
}

impl Lists {
    pub fn new(level: Level) -> Self {
        let (keys, rules) = (IndexMap::default(), Rules::of(level));
        Self { rules, keys, steps: Vec::new(), spans: Vec::new(), strays: Vec::new(), seen: Vec::new() }
    }

    pub(super) fn steps_of(&self, id: Id) -> &[Step] {
        let span = &self.spans[id as usize];
        &self.steps[span.start as usize..span.end as usize]
    }

    /// Its reads have results if it is `done`.
    fn add_steps(&mut self, line: &Line, done: Option<Id>, atoms: &mut Atoms) -> Result<Range<u32>, String> {
        let start = self.steps.len() as u32;
        for step in steps_of_line(line, "append")? {
            let (is_append, key, value) = step?;
            let entry = self.keys.entry(atoms.of(key));
            let key = (entry.index() as u32, entry.or_default()).0;
            let action = match done {
                _ if is_append => Action::Append { element: atoms.of(value), place: NONE },
                Some(id) => self.read(id, key, value, atoms)?,
                None => Action::Unread,
            };
            self.steps.push(Step { key, action });
        }
        if self.steps.len() > MAX_STEPS {
            return Err(format!("its transactions have over {MAX_STEPS} steps"));
        }
        Ok(start..self.steps.len() as u32)
    }

    fn read(&mut self, id: Id, key: u32, value: Value, atoms: &mut Atoms) -> Result<Action, String> {
        self.seen.clear();
        Line::list(Some(value))?.for_each(|element| self.seen.push(atoms.of(element)));
        let Key { list, reader, .. } = &mut self.keys[key as usize];
        let agrees = self.seen.iter().zip(&*list).all(|(one, other)| one == other);
        if agrees && self.seen.len() > list.len() {
            list.extend_from_slice(&self.seen[list.len()..]);
            *reader = id;
        } else if !agrees {
            let place = self.strays.len() as u32;
            self.strays.extend((self.strays.len() < MAX_STRAY_READS).then(|| (id, key, self.seen.clone())));
            return Ok(Action::Stray(place));
        }
        Ok(Action::Read { length: self.seen.len() as u32 })
    }

    /// Gives each element its writer and each append its place, and finds what is wrong with the lists themselves.
    fn find_writers(&mut self, operations: &Operations, found: &mut Anomalies) -> Result<(), String> {
        let mut appends = vec![Vec::new(); self.keys.len()];
        for (id, span) in (0..).zip(&self.spans) {
            for (step, Step { key, action }) in span.clone().zip(self.steps_of(id)) {
                if let Action::Append { element, .. } = action {
                    appends[*key as usize].push((*element, operations[id].outcome == Outcome::Failed, id, step));
                }
            }
        }
        // An element may be tried again after a failure, and then the attempt that did not fail comes first.
        appends.iter_mut().for_each(|appends| appends.sort_unstable());
        let append_of = |key: u32, element: &Atom| {
            let appends = &appends[key as usize];
            appends
                .get(appends.partition_point(|it| it.0 < *element))
                .filter(|it| it.0 == *element)
                .map(|it| (it.2, it.3))
        };
        for (key, own) in (0..).zip(&appends) {
            if let Some(twice) = own.windows(2).find(|pair| pair[0].0 == pair[1].0 && !pair[1].1) {
                let (element, key) = (operations.atoms.show(twice[0].0), self.key_name(key, operations));
                return Err(format!("{element} is appended to {key} twice, and each element must be unique"));
            }
            let Key { list, writers, .. } = &mut self.keys[key as usize];
            let mut is_suspect = false;
            for (nth, element) in (0..).zip(&*list) {
                let append = append_of(key, element);
                let writer = match append.map(|(id, step)| (id, &mut self.steps[step as usize].action)) {
                    Some((id, Action::Append { place: place @ NONE, .. })) => (id, *place = nth).0,
                    _ => NONE,
                };
                is_suspect |= writer == NONE || operations[writer].outcome == Outcome::Failed;
                writers.push(writer);
            }
            if is_suspect {
                let Key { list, reader, .. } = &self.keys[key as usize];
                self.check_elements(*reader, key, list, |element| Some(append_of(key, element)?.0), operations, found);
            }
        }
        for (id, key, seen) in &self.strays {
            self.check_elements(*id, *key, seen, |element| Some(append_of(*key, element)?.0), operations, found);
            if self.rules.reads_are_committed() {
                let Key { list, reader, .. } = &self.keys[*key as usize];
                let same = seen.iter().zip(list).take_while(|(one, other)| one == other).count();
                found.add("incompatible-order", || {
                    let [one, other] = [seen, list].map(|it| operations.atoms.show_list(&it[..=same]));
                    let key = self.key_name(*key, operations);
                    self.example(
                        &[*id, *reader],
                        format!("{key} began with {one} for T1, and with {other} for T2."),
                        operations,
                    )
                });
            }
        }
        Ok(())
    }

    fn check_elements(
        &self,
        reader: Id,
        key: u32,
        list: &[Atom],
        writer_of: impl Fn(&Atom) -> Option<Id>,
        operations: &Operations,
        found: &mut Anomalies,
    ) {
        let example = |ids: &[Id], element: &Atom, what: &str| {
            let (element, key) = (operations.atoms.show(*element), self.key_name(key, operations));
            self.example(ids, format!("T1 read {element} in {key}{what}."), operations)
        };
        let (mut earlier, mut aborted) = (foldhash::HashSet::default(), None);
        for element in list {
            match writer_of(element).map(|writer| (writer, operations[writer].outcome)) {
                _ if !earlier.insert(element) => found.add("duplicate", || example(&[reader], element, " twice")),
                None => found.add("unexpected-value", || example(&[reader], element, ", which nobody appended")),
                _ if !self.rules.reads_are_committed() => {}
                Some((writer, Outcome::Failed)) => {
                    aborted = Some(writer);
                    found.add("G1a", || example(&[reader, writer], element, ", though T2, which appended it, failed"));
                }
                Some((writer, Outcome::Done)) if let Some(aborted) = aborted.take() => {
                    let what = ", which T2 appended to what T3 wrote, though T3 failed";
                    found.add("dirty-update", || example(&[reader, writer, aborted], element, what));
                }
                Some(_) => {}
            }
        }
    }

    fn prove(&self, proof: &mut Proof) {
        // Reads that may hold what is later undone show no places that last.
        let most = if self.rules.reads_are_committed() { NONE } else { 1 };
        for id in 0..self.spans.len() as Id {
            for &Step { key, action } in self.steps_of(id) {
                let (key, writers) = (key as usize, &self.keys[key as usize].writers);
                match action {
                    Action::Append { place, .. } => proof.write(key, id, place.saturating_add(1).min(most)),
                    Action::Read { length } if writers.iter().take(length as usize).any(|writer| *writer != id) => {
                        proof.read(key, id, length.min(most));
                    }
                    Action::Stray(_) => proof.read(key, id, 1),
                    Action::Read { .. } | Action::Unread => {}
                }
            }
        }
    }

    fn order_writes(&mut self, is_committed: &[bool], graph: &mut Dependencies) {
        for (id, span) in (0..).zip(&self.spans).filter(|(id, _)| is_committed[*id as usize]) {
            for step in &self.steps[span.start as usize..span.end as usize] {
                if let Action::Append { place: NONE, .. } = step.action {
                    let late = &mut self.keys[step.key as usize].late;
                    late.extend((late.last() != Some(&id)).then_some(id));
                }
            }
        }
        for Key { writers, late, hub, .. } in self.keys.values_mut() {
            let committed = writers.iter().copied().filter(|writer| is_committed.get(*writer as usize) == Some(&true));
            committed.clone().tuple_windows().for_each(|(one, next)| graph.add(one, next, Edge::WriteWrite));
            *hub = (!late.is_empty()).then(|| graph.add_hub_to(late));
            for &id in &*late {
                committed.clone().next_back().into_iter().for_each(|last| graph.add(last, id, Edge::WriteWrite));
            }
        }
    }
}

/// What follows from each transaction's own steps.
struct Inference<'a> {
    lists: &'a Lists,
    operations: &'a Operations,
    is_committed: Vec<bool>,
    graph: Dependencies,
    /// By key and length, the first transaction that read just that and then appended.
    updaters: IndexMap<(u32, u32), Id>,
    found: &'a mut Anomalies,
}

impl Inference<'_> {
    /// The sentence has `KEY` for the key.
    fn add(&mut self, name: &str, ids: &[Id], key: u32, sentence: &str) {
        let Self { lists, operations, .. } = *self;
        self.found
            .add(name, || lists.example(ids, sentence.replace("KEY", &lists.key_name(key, operations)), operations));
    }

    /// Takes a committed transaction's steps on one key.
    fn take(&mut self, id: Id, steps: &[Step]) {
        let (key, rules) = (steps[0].key, self.lists.rules);
        let place_of = |step: &Step| if let Action::Append { place, .. } = step.action { Some(place) } else { None };
        if !steps.iter().filter_map(place_of).is_sorted() {
            self.add("misordered-appends", &[id], key, "KEY has one of T1's appends without the one before it.");
        }
        let (mut places, mut first_seen) = (Vec::new(), None);
        // The lowest place of the appends from each step on.
        let mut later = Vec::from_iter(steps.iter().skip(1).rev().scan(None, |lowest: &mut Option<u32>, step| {
            *lowest = lowest.iter().copied().chain(place_of(step)).min();
            Some(*lowest)
        }));
        for step in steps {
            let later = later.pop().flatten();
            places.extend(place_of(step));
            let Action::Read { length } = step.action else { continue };
            // What it saw of others, which must be followed by just its own appends so far.
            let seen =
                length.checked_sub(places.len() as u32).filter(|seen| (*seen..length).eq(places.iter().copied()));
            let Some(seen) = seen else {
                if rules.reads_are_committed() {
                    self.add("internal", &[id], key, "T1 read KEY, and it did not end with T1's own appends.");
                }
                continue;
            };
            if later.is_some_and(|place| place < length) {
                self.add("future-read", &[id], key, "T1 read an element of KEY that it appended only later.");
                continue;
            }
            let earlier = first_seen.replace(seen);
            if earlier == Some(seen) {
                continue;
            } else if earlier.is_some() && rules.reads_repeat() {
                self.add("internal", &[id], key, "T1 read KEY twice, and others' appends differed.");
            }
            self.order_read(id, key, seen, places.is_empty() && later.is_some());
        }
    }

    /// A transaction saw so many elements of a key, and perhaps went on to append to it.
    fn order_read(&mut self, id: Id, key: u32, seen: u32, is_update: bool) {
        let (lists, rules) = (self.lists, self.lists.rules);
        let Key { writers, late, hub, .. } = &lists.keys[key as usize];
        let writer_at = |place: u32| writers.get(place as usize).copied().filter(|writer| *writer != NONE);
        let [last, next] = [seen.checked_sub(1).and_then(writer_at), writer_at(seen)]
            .map(|writer| writer.filter(|writer| self.is_committed[*writer as usize]));
        if let Some(last) = last.filter(|last| *last != id) {
            self.graph.add(last, id, Edge::WriteRead);
            let goes_on = next == Some(last) || late.binary_search(&last).is_ok();
            if goes_on && rules.reads_are_committed() {
                self.add("G1b", &[id, last], key, "T1 read KEY with only some of T2's appends to it.");
            }
        }
        if !rules.reads_repeat() {
            return;
        }
        let rival = is_update.then(|| *self.updaters.entry((key, seen)).or_insert(id));
        if let Some(rival) = rival.filter(|rival| *rival != id) {
            self.add("lost-update", &[id, rival], key, "T1 and T2 read the same KEY, and both appended to it.");
        }
        match (next, hub) {
            (Some(next), _) => self.graph.add(id, next, Edge::ReadWrite),
            _ if (seen as usize) < writers.len() => {}
            (None, Some(hub)) if late.binary_search(&id).is_err() => self.graph.add(id, *hub, Edge::ReadWrite),
            _ => rival.into_iter().for_each(|rival| self.graph.add_misses_of_updater(id, rival, late)),
        }
    }
}
