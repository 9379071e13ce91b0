//! A set that only grows: `add` has an element, and `read` returns them all.

use crate::{
    Level,
    history::{Checker, Id, Line, NEVER, Operations, Outcome},
    judgement::{Anomalies, Example},
    proof::{Doubt, Proof},
    value::{Atom, Atoms, IndexMap},
};
use itertools::Itertools;
use lockstep_record::history::NONLINEARIZABLE;

/// The most elements that all reads together may hold.
const MAX_READ_ELEMENTS: usize = 500_000_000;

const UNREAD: &str = "no read of it began and completed after its last `add`";

pub struct Set {
    level: Level,
    /// Each with the operations that add it.
    elements: IndexMap<Atom, Vec<Id>>,
    /// For each operation, whether it is a read.
    is_read: Vec<bool>,
    /// Those that are done, in the order of their ends, with the places of their elements.
    reads: Vec<(Id, Vec<u32>)>,
    read_elements: usize,
}

impl Set {
    pub fn new(level: Level) -> Self {
        Self { level, elements: IndexMap::default(), is_read: Vec::new(), reads: Vec::new(), read_elements: 0 }
    }

    fn show(&self, place: usize, operations: &Operations) -> String {
        operations.atoms.show(*self.elements.get_index(place).expect("it was listed").0)
    }

    fn words(&self, id: Id, place: usize, operations: &Operations) -> (Id, String) {
        match self.reads.iter().find(|(read, _)| *read == id) {
            Some((_, places)) => (id, format!("read {} elements", places.len())),
            None => (id, format!("add {}", self.show(place, operations))),
        }
    }

    /// Each element has an order that explains it, and this asks for one order for all. It exists just if each read holds
    /// all that a smaller one does, and all that was there when any of its own elements was first sent.
    /// `known` has the elements that are not blamed yet, each with what proves it, in the order of their ends.
    fn check_order(&self, known: &[(Id, usize)], operations: &Operations, found: &mut Anomalies) {
        let mut counts = vec![false; self.elements.len()];
        known.iter().for_each(|(_, place)| counts[*place] = true);
        let counted = |places: &[u32]| places.iter().map(|it| *it as usize).filter(|it| counts[*it]).collect_vec();
        let (mut last_seen_by, mut owed) = (vec![NEVER; counts.len()], known.iter().peekable());
        let (mut smaller, mut newest) = ((NEVER, Vec::new()), None);
        for (read, places) in self.reads.iter().sorted_by_cached_key(|(_, places)| counted(places).len()) {
            let mut add = |other: Id, [has, lacks]: [usize; 2], sender: Option<Id>| {
                found.add(NONLINEARIZABLE, || {
                    let shown = [(*read, has), (other, lacks)].into_iter().chain(sender.map(|id| (id, has)));
                    let [has, lacks] = [has, lacks].map(|place| self.show(place, operations));
                    let but = if sender.is_some() { "T2 ended before T3 began" } else { "T2 read the opposite" };
                    let sentence = format!("T1 read {has} without {lacks}, though {but}.");
                    Example::new(shown.map(|(id, place)| self.words(id, place, operations)), sentence)
                });
            };
            let places = counted(places);
            let new = places.iter().copied().filter(|place| last_seen_by[*place] == NEVER).collect_vec();
            places.iter().for_each(|place| last_seen_by[*place] = *read);
            if let Some((lacks, has)) = smaller.1.iter().find(|it| last_seen_by[**it] != *read).zip(new.first()) {
                return add(smaller.0, [*has, *lacks], None);
            }
            let sender =
                |place: usize| self.elements[place].iter().find(|id| operations[**id].outcome != Outcome::Failed);
            newest = new.iter().filter_map(|place| Some((*sender(*place)?, *place))).chain(newest).max();
            while owed.next_if(|(_, place)| last_seen_by[*place] == *read).is_some() {}
            if let Some((&&(proof, lacks), (sender, has))) = owed.peek().zip(newest)
                && operations[proof].end < operations[sender].call
            {
                return add(proof, [has, lacks], Some(sender));
            }
            smaller = (*read, places);
        }
    }
}

impl Checker for Set {
    fn call(&mut self, line: &Line, atoms: &mut Atoms) -> Result<bool, String> {
        match line.function {
            Some("read") => {}
            Some("add") => {
                let element = atoms.of(line.value.ok_or("an `add` has no value")?);
                self.elements.entry(element).or_default().push(self.is_read.len() as Id);
            }
            _ => return Err(line.unknown_function("add and read")),
        }
        self.is_read.push(line.function == Some("read"));
        Ok(line.function == Some("add"))
    }

    fn end(&mut self, id: Id, outcome: Outcome, line: &Line, atoms: &mut Atoms) -> Result<(), String> {
        if self.is_read[id as usize] && outcome == Outcome::Done {
            let place = |element| {
                let entry = self.elements.entry(atoms.of(element));
                (entry.index() as u32, entry.or_default()).0
            };
            let places = Vec::from_iter(Line::list(line.value)?.map(place));
            self.read_elements += places.len();
            self.reads.push((id, places));
        }
        if self.read_elements > MAX_READ_ELEMENTS {
            return Err(format!("its reads hold over {MAX_READ_ELEMENTS} elements"));
        }
        Ok(())
    }

    fn check(&mut self, operations: &Operations, found: &mut Anomalies, proof: &mut Proof) -> Result<(), Doubt> {
        self.elements.values().flatten().for_each(|add| proof.write(0, *add, 1));
        self.reads.iter().for_each(|(read, places)| proof.binding_read(0, *read, places.is_empty()));
        let show = |place: usize| self.show(place, operations);
        let words = |id: Id, place: usize| self.words(id, place, operations);
        // For each element, the operation by whose end it was certainly there.
        let first_done = |adds: &Vec<Id>| adds.iter().copied().min_by_key(|id| operations[*id].done_by());
        let is_done = |id: &Id| operations[*id].outcome == Outcome::Done;
        let mut proofs = Vec::from_iter(self.elements.values().map(|adds| first_done(adds).filter(is_done)));
        let (mut last_seen_by, mut is_repeated) = (vec![NEVER; proofs.len()], vec![false; proofs.len()]);
        for (read, places) in &self.reads {
            for place in places.iter().map(|place| *place as usize) {
                let (adds, end) = (&self.elements[place], operations[*read].end);
                let mut begun = adds.iter().filter(|id| operations[**id].call < end);
                let example = |others: &[Id], what| {
                    let shown = [*read].into_iter().chain(others.iter().copied()).map(|id| words(id, place));
                    Example::new(shown, format!("T1 read {}{what}.", show(place)))
                };
                if std::mem::replace(&mut last_seen_by[place], *read) == *read {
                    is_repeated[place] = true;
                    found.add("duplicate", || example(&[], " twice"));
                } else if begun.clone().next().is_none() {
                    found.add("unexpected-value", || example(&[], ", which nobody had added"));
                } else if begun.all(|id| operations[*id].outcome == Outcome::Failed) {
                    found.add("aborted-read", || example(&adds[..1], ", though T2 failed to add it"));
                } else if proofs[place].is_none_or(|proof| end < operations[proof].end) {
                    proofs[place] = Some(*read);
                }
            }
        }
        let lasts = operations.last_reads(self.reads.iter().map(|(read, _)| *read));
        let Some(last) = lasts.first() else { return Doubt::unless(false, "no read of it completed") };
        let is_overtaken = |add: &Id| is_done(add) && operations[*add].end > operations[*last].call;
        Doubt::unless(
            self.level == Level::Linearizable || !self.elements.values().flatten().any(is_overtaken),
            UNREAD,
        )?;
        let mut known = Vec::from_iter(proofs.iter().enumerate().filter_map(|(place, proof)| Some(((*proof)?, place))));
        known.sort_by_key(|(proof, _)| operations[*proof].end);
        // The last read comes first, so that what is lost does not count as stale too.
        let owes = |read: &Id| self.level == Level::Linearizable || lasts.binary_search_by(|it| read.cmp(it)).is_ok();
        let earlier = self.reads.iter().filter(|(read, _)| read != last && owes(read));
        let (mut is_missed, mut is_unread, mut may_lag) = (vec![false; proofs.len()], false, false);
        last_seen_by.fill(NEVER);
        for (read, places) in self.reads.iter().filter(|(read, _)| read == last).chain(earlier) {
            places.iter().for_each(|place| last_seen_by[*place as usize] = *read);
            let (owed, later) =
                known.split_at(known.partition_point(|it| operations[it.0].end < operations[*read].call));
            is_unread |= read == last && later.iter().any(|(_, place)| last_seen_by[*place] != *read);
            // A few missing elements are enough to name, and keep the work in proportion to the reads.
            let missing = owed.iter().filter(|(_, place)| last_seen_by[*place] != *read);
            for &(proof, place) in missing.take(if read == last { usize::MAX } else { 100 }) {
                if self.level != Level::Linearizable
                    && !operations.settling.is_over(&operations[proof], &operations[*read])
                {
                    may_lag |= operations.settling.is_among_last(&operations[*read], &operations[*last]);
                } else if !std::mem::replace(&mut is_missed[place], true) {
                    let (name, which) = match self.level {
                        _ if read == last => ("lost-write", ", the last read,"),
                        Level::Linearizable => ("stale-read", ""),
                        _ => ("lost-write", ", the last read of its node,"),
                    };
                    let sentence = || format!("T1{which} lacks {}, which was there since T2 ended.", show(place));
                    found.add(name, || Example::new([words(*read, place), words(proof, place)], sentence()));
                }
            }
        }
        Doubt::unless(!known.is_empty(), "nothing was added to it")?;
        if self.level == Level::Linearizable {
            known.retain(|(_, place)| !is_missed[*place] && !is_repeated[*place]);
            self.check_order(&known, operations, found);
        }
        Doubt::unless(!is_unread, UNREAD).and(operations.settling.doubt_if(may_lag))
    }
}
