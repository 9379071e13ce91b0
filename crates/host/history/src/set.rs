//! A set that only grows: `add` has an element, and `read` returns them all.

use crate::{
    Level, Verdict,
    history::{Checker, Id, Line, NEVER, Operations, Outcome},
    judgement::{Anomalies, Example},
    value::{Atom, Atoms, IndexMap},
};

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

    fn check(self: Box<Self>, operations: &Operations, found: &mut Anomalies) -> Verdict {
        let show = |place: usize| operations.atoms.show(*self.elements.get_index(place).expect("it was listed").0);
        let words = |id: Id, place: usize| match self.reads.iter().find(|(read, _)| *read == id) {
            Some((_, places)) => (id, format!("read {} elements", places.len())),
            None => (id, format!("add {}", show(place))),
        };
        // For each element, the operation by whose end it was certainly there.
        let first_done = |adds: &Vec<Id>| adds.iter().copied().min_by_key(|id| operations[*id].done_by());
        let is_done = |id: &Id| operations[*id].outcome == Outcome::Done;
        let mut proofs = Vec::from_iter(self.elements.values().map(|adds| first_done(adds).filter(is_done)));
        let mut last_seen_by = vec![NEVER; proofs.len()];
        for (read, places) in &self.reads {
            for place in places.iter().map(|place| *place as usize) {
                let (adds, end) = (&self.elements[place], operations[*read].end);
                let mut begun = adds.iter().filter(|id| operations[**id].call < end);
                let example = |others: &[Id], what| {
                    let shown = [*read].into_iter().chain(others.iter().copied()).map(|id| words(id, place));
                    Example::new(shown, format!("T1 read {}{what}.", show(place)))
                };
                if std::mem::replace(&mut last_seen_by[place], *read) == *read {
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
        let Some((last, _)) = self.reads.iter().max_by_key(|(read, _)| read) else {
            return Verdict::Unproven("no read of it completed".to_owned());
        };
        let is_overtaken = |add: &Id| is_done(add) && operations[*add].end > operations[*last].call;
        if self.level == Level::EventuallyConsistent && self.elements.values().flatten().any(is_overtaken) {
            return Verdict::Unproven(UNREAD.to_owned());
        }
        let mut known = Vec::from_iter(proofs.iter().enumerate().filter_map(|(place, proof)| Some(((*proof)?, place))));
        known.sort_by_key(|(proof, _)| operations[*proof].end);
        // The last read comes first, so that what is lost does not count as stale too.
        let earlier = self.reads.iter().filter(|(read, _)| read != last && self.level == Level::Linearizable);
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
                    may_lag = true;
                } else if !std::mem::replace(&mut is_missed[place], true) {
                    let (name, which) =
                        if read == last { ("lost-write", ", the last read,") } else { ("stale-read", "") };
                    let sentence = || format!("T1{which} lacks {}, which was there since T2 ended.", show(place));
                    found.add(name, || Example::new([words(*read, place), words(proof, place)], sentence()));
                }
            }
        }
        match () {
            () if known.is_empty() => Verdict::Unproven("nothing was added to it".to_owned()),
            () if is_unread => Verdict::Unproven(UNREAD.to_owned()),
            () if may_lag => operations.settling.doubt(),
            () => Verdict::Sound,
        }
    }
}
