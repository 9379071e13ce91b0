//! The moments of a run at which it showed something, each with the key of what it showed.

use crate::run::Run;
use lockstep_episode::Episode;
use lockstep_record::{
    Assertion, EventKind, MemberRecord, Record,
    signs::{FIRST_LINES, MAX_SMALL_NUMBER, hash, shape},
};
use serde::{Deserialize, Serialize};
use std::{collections::HashMap, ops::Range};

/// A line that is followed by a silence of this length probably announces a task, which a fault can interrupt.
pub const TASK_NS: Range<u64> = 10_000_000..1_000_000_000;

/// Names a feedback signal in all runs. Members of one table share their keys.
pub type Key = u32;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Moment {
    pub key: Key,
    /// An assertion is the whole cluster's.
    pub member: Option<u16>,
    pub at_ns: u64,
    /// How long the member then printed nothing. Whatever it announced may take that long.
    pub quiet_ns: u64,
    /// For an edge, the time of the last draw before it, or zero. Compilers leave out an edge that others imply, so that
    /// a check has passed often shows only once the next has failed.
    #[serde(default)]
    pub drawn_ns: u64,
}

/// What a feedback signal is, and so how much it says about the programs' state.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// A shape of line, an exit, a notice, an assertion or an edge.
    Event,
    /// An edge that was hit more often than ever.
    Count,
    /// A small number at one place in a line, as in `recovery pass 3`. That place has a key too.
    Number { place: Key },
    /// A shape's second line, or its third, and so on.
    Repeat,
    /// A kind of fault that came right after a shape of line. It may have left a state that prints nothing new.
    Interruption,
}

/// All that a run showed.
#[derive(Default)]
pub struct Shown {
    /// In time order. A key may come many times.
    pub moments: Vec<(Kind, Moment)>,
    /// The places in lines that held a large number.
    pub counters: Vec<Key>,
    /// For each fault that hit a member soon after a line: the fault's position in the plan, and the line's key.
    pub interrupted: Vec<(usize, Key)>,
}

pub fn key(parts: &[u32]) -> Key {
    hash(parts.iter().flat_map(|part| part.to_le_bytes()))
}

impl Shown {
    pub fn of(episode: &Episode, run: &Run, record: &Record) -> Self {
        let mut shown = Self::default();
        for member in &record.members {
            let table = hash(episode.table_of(&member.name).bytes());
            shown.add_lines(member, table, run);
            shown.add_events(member, table, record);
        }
        record.assertions.iter().for_each(|assertion| shown.add_assertion(assertion));
        shown.moments.sort_by_key(|(_, moment)| moment.at_ns);
        let mut counts = HashMap::<Key, u32>::new();
        let events = shown.moments.iter().filter(|(kind, _)| *kind == Kind::Event);
        let repeats = Vec::from_iter(events.filter_map(|&(_, moment)| {
            let count = *counts.entry(moment.key).and_modify(|count| *count += 1).or_insert(1);
            (2..=FIRST_LINES)
                .contains(&count)
                .then(|| (Kind::Repeat, Moment { key: key(&[moment.key, count]), ..moment }))
        }));
        shown.moments.extend(repeats);
        shown.moments.sort_by_key(|(_, moment)| moment.at_ns);
        shown
    }

    fn add_lines(&mut self, member: &MemberRecord, table: u32, run: &Run) {
        let lines = member.signs.as_ref().map_or(&[][..], |signs| &signs.lines);
        for line in lines {
            let (at_ns, quiet_ns) = (line.at_ns, line.quiet_ns);
            let moment =
                Moment { key: key(&[table, line.shape]), member: Some(member.index), at_ns, quiet_ns, drawn_ns: 0 };
            self.moments.push((Kind::Event, moment));
            for (nth, &number) in (0..).zip(&line.numbers) {
                let place = key(&[table, line.shape, nth]);
                if number <= MAX_SMALL_NUMBER {
                    let key = key(&[table, line.shape, nth, number.into()]);
                    self.moments.push((Kind::Number { place }, Moment { key, ..moment }));
                } else {
                    self.counters.push(place);
                }
            }
        }
        for (nth, span) in run.plan.spans[..run.faults_that_happened()].iter().enumerate() {
            let (action, at_ns) = (&span.start.action, span.start.at_ns);
            let last = lines[..lines.partition_point(|line| line.at_ns < at_ns)].last();
            if let Some(last) = last.filter(|_| action.members().first() == Some(&member.index)) {
                self.interrupted.extend((at_ns - last.at_ns < TASK_NS.end).then(|| (nth, key(&[table, last.shape]))));
                let key = key(&[table, last.shape, u32::MAX, hash(action.name().bytes())]);
                self.moments
                    .push((Kind::Interruption, Moment { key, member: Some(member.index), at_ns, ..Moment::default() }));
            }
        }
    }

    fn add_events(&mut self, member: &MemberRecord, table: u32, record: &Record) {
        let mut add = |what: u32, at_ns| {
            self.moments.push((
                Kind::Event,
                Moment { key: key(&[table, what]), member: Some(member.index), at_ns, ..Moment::default() },
            ));
        };
        for event in record.events.iter().filter(|event| event.member == Some(member.index)) {
            if matches!(event.kind, EventKind::Boot | EventKind::Exit) {
                add(hash(event.text.trim_start_matches(&member.name).bytes()), event.at_ns);
            }
        }
        member.notices.iter().for_each(|notice| add(shape(&notice.text), notice.at_ns));
    }

    fn add_assertion(&mut self, assertion: &Assertion) {
        for (nth, at_ns) in (0..).zip([assertion.first_reached_ns, assertion.first_true_ns]) {
            let key = key(&[hash(assertion.message.bytes()), nth]);
            self.moments
                .extend(at_ns.map(|at_ns| (Kind::Event, Moment { key, member: None, at_ns, ..Moment::default() })));
        }
    }
}
