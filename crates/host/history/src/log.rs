//! Logs, one for each key. A `send` ends with `[OFFSET, MESSAGE]`, and a `poll` from an offset with a list of such pairs.

use crate::{
    Level,
    history::{Checker, Id, Line, Operations, Outcome, expected},
    judgement::{Anomalies, Example},
    proof::{Doubt, Proof},
    value::{Atom, Atoms, IndexMap, Value},
};
use itertools::Itertools;
use std::collections::BTreeMap;

#[derive(Clone, Copy)]
enum Call {
    Send(Atom),
    Poll { from: i64 },
}

#[derive(Default)]
struct Log {
    /// By message.
    sends: IndexMap<Atom, Vec<Id>>,
    /// The operations that are done, in the order of their ends, with the offsets and messages that they returned.
    answers: Vec<(Id, Vec<(i64, Atom)>)>,
}

pub struct Logs {
    level: Level,
    logs: IndexMap<Option<Atom>, Log>,
    /// Of each operation, with the position of its log.
    calls: Vec<(usize, Call)>,
}

impl Checker for Logs {
    fn call(&mut self, line: &Line, atoms: &mut Atoms) -> Result<bool, String> {
        let entry = self.logs.entry(line.key.map(|key| atoms.of(key)));
        let (place, log) = (entry.index(), entry.or_default());
        let call = match (line.function, line.value) {
            (Some("send"), Some(message)) => Call::Send(atoms.of(message)),
            (Some("poll"), Some(from)) => {
                Call::Poll { from: from.integer().ok_or_else(|| expected("an offset", from))? }
            }
            (Some("send" | "poll"), None) => return Err("it has no value".to_owned()),
            _ => return Err(line.unknown_function("send and poll")),
        };
        if let Call::Send(message) = call {
            log.sends.entry(message).or_default().push(self.calls.len() as Id);
        }
        self.calls.push((place, call));
        Ok(matches!(call, Call::Send(_)))
    }

    fn end(&mut self, id: Id, outcome: Outcome, line: &Line, atoms: &mut Atoms) -> Result<(), String> {
        let mut pair = |value: Value| {
            let pair = value.items().and_then(Itertools::collect_tuple::<(Value, Value)>);
            let pair = pair.and_then(|(offset, message)| Some((offset.integer()?, atoms.of(message))));
            pair.ok_or_else(|| expected("[OFFSET, MESSAGE]", value))
        };
        let (place, call) = self.calls[id as usize];
        let pairs = match call {
            _ if outcome != Outcome::Done => return Ok(()),
            Call::Poll { .. } => Line::list(line.value)?.map(pair).try_collect()?,
            Call::Send(sent) => match line.value.map(&mut pair).transpose()? {
                Some((offset, message)) if message == sent => vec![(offset, message)],
                _ => return Err("a `send` ends without its message".to_owned()),
            },
        };
        self.logs[place].answers.push((id, pairs));
        Ok(())
    }

    fn check(&mut self, operations: &Operations, found: &mut Anomalies, proof: &mut Proof) -> Result<(), Doubt> {
        let is_sent = operations.all.iter().any(|it| it.is_write && it.outcome == Outcome::Done);
        let mut order = Doubt::unless(is_sent, "no `send` of it completed");
        for (place, log) in self.logs.values().enumerate() {
            log.sends.values().flatten().for_each(|send| proof.write(place, *send, 1));
            let polls = log.answers.iter().filter(|(id, _)| !operations[*id].is_write);
            polls.for_each(|(id, pairs)| proof.binding_read(place, *id, pairs.is_empty()));
            let key = self.key_name(place, operations).map_or(String::new(), |key| format!(" on key {key}"));
            order = order.and(Check { logs: self, log, key, operations, found }.run());
        }
        order
    }

    fn key_name(&self, key: usize, operations: &Operations) -> Option<String> {
        self.logs.get_index(key)?.0.map(|key| operations.atoms.show(key))
    }
}

impl Logs {
    pub fn new(level: Level) -> Self {
        Self { level, logs: IndexMap::default(), calls: Vec::new() }
    }
}

struct Check<'a> {
    logs: &'a Logs,
    log: &'a Log,
    key: String,
    operations: &'a Operations,
    found: &'a mut Anomalies,
}

impl Check<'_> {
    /// The first operation has or lacks a message at an offset.
    fn add(&mut self, name: &str, ids: &[Id], (offset, message): (i64, Atom), [verb, rest]: [&str; 2]) {
        let (Self { logs, key, .. }, atoms) = (&*self, &self.operations.atoms);
        let words = |id: &Id| match logs.calls[*id as usize].1 {
            Call::Send(message) => (*id, format!("send {}{key}", atoms.show(message))),
            Call::Poll { from } => (*id, format!("poll from {from}{key}")),
        };
        let sentence = format!("T1 {verb} {} at offset {offset}{rest}.", atoms.show(message));
        let example = Example::new(ids.iter().map(words), sentence);
        self.found.add(name, || example);
    }

    fn run(mut self) -> Result<(), Doubt> {
        let (Self { logs, log, operations, .. }, mut offsets) = (&self, IndexMap::<Atom, (i64, Id)>::default());
        let (logs, log, operations) = (*logs, *log, *operations);
        let may_be_done = |id: &&Id| operations[**id].outcome != Outcome::Failed;
        if let Some((message, _)) = log.sends.iter().find(|(_, sends)| sends.iter().filter(may_be_done).count() > 1) {
            return Err(Doubt::Unchecked(format!("the message {} is sent twice", operations.atoms.show(*message))));
        }
        // By offset: its message, who first showed it, and whether a poll has.
        let mut known = BTreeMap::<i64, (Atom, Id, bool)>::new();
        // Each time that the highest offset known has risen: who showed it, the offset and its message.
        let mut highest = Vec::<(Id, i64, Atom)>::new();
        let mut stale = Vec::new();
        for &(id, ref pairs) in &log.answers {
            let (call, mut least) = (logs.calls[id as usize].1, i64::MIN);
            // What an operation must come after, if it keeps the order of time.
            let before = |highest: &[(Id, i64, Atom)], id: Id| {
                let shown = &highest[..highest.partition_point(|it| operations[it.0].end < operations[id].call)];
                shown.last().copied().filter(|_| logs.level == Level::Linearizable)
            };
            if let (Call::Poll { from }, []) = (call, &pairs[..]) {
                stale.extend(before(&highest, id).filter(|it| from <= it.1).map(|shown| (id, shown)));
            }
            for &pair @ (offset, message) in pairs {
                let (first, shower, is_polled) = known.entry(offset).or_insert((message, id, false));
                *is_polled |= matches!(call, Call::Poll { .. });
                let (earlier_offset, earlier) = *offsets.entry(message).or_insert((offset, id));
                let sends = log.sends.get(&message).map_or(&[][..], |sends| sends);
                match (sends.iter().find(may_be_done), call) {
                    (None, _) if !sends.is_empty() => {
                        self.add("aborted-read", &[id, sends[0]], pair, ["has", ", though T2 failed"])
                    }
                    (send, _) if send.is_none_or(|send| operations[id].end < operations[*send].call) => {
                        self.add("unexpected-value", &[id], pair, ["has", ", and nobody had sent it"]);
                    }
                    _ if *first != message => {
                        self.add("incompatible-order", &[id, *shower], pair, ["has", ", where T2 had another"])
                    }
                    _ if earlier_offset != offset && logs.level != Level::AtLeastOnce => {
                        self.add("duplicate", &[id, earlier], pair, ["has", ", and T2 has it at another"]);
                    }
                    (_, Call::Poll { from }) if offset < from.max(least) => {
                        self.add("reordering", &[id], pair, ["has", " out of order"])
                    }
                    (Some(&send), _)
                        if earlier == id
                            && let Some((other, ..)) = before(&highest, send).filter(|it| offset < it.1) =>
                    {
                        self.add("reordering", &[send, other], pair, ["put", ", though T2 had shown a higher one"]);
                    }
                    _ => {}
                }
                least = offset.saturating_add(1);
                highest.extend(highest.last().is_none_or(|it| it.1 < offset).then_some((id, offset, message)));
            }
        }
        let order = self.find_losses(&mut known);
        // What is lost does not count as stale too.
        for (id, (shower, offset, message)) in stale.into_iter().filter(|(_, shown)| known.contains_key(&shown.1)) {
            self.add("stale-read", &[id, shower], (offset, message), ["lacks", ", which was there since T2 ended"]);
        }
        order
    }

    /// A poll must not skip a message, whenever that is shown. If a node's last poll is empty, it has skipped all from its
    /// offset on that were there when it began. This takes the lost messages out of `known`.
    fn find_losses(&mut self, known: &mut BTreeMap<i64, (Atom, Id, bool)>) -> Result<(), Doubt> {
        let (logs, operations) = (self.logs, self.operations);
        let polls = self.log.answers.iter().filter_map(|(id, pairs)| match logs.calls[*id as usize].1 {
            Call::Poll { from } => Some((*id, from, pairs)),
            Call::Send(_) => None,
        });
        let (lasts, settling) = (operations.last_reads(polls.clone().map(|(id, ..)| id)), operations.settling);
        let mut may_lag = false;
        for (id, from, pairs) in polls {
            let offsets = pairs.iter().map(|(offset, _)| *offset).sorted().collect_vec();
            let is_last = || lasts.binary_search_by(|it| id.cmp(it)).is_ok();
            let Some(end) = offsets.last().copied().or(is_last().then_some(i64::MAX)) else { continue };
            let is_skipped = |offset: &i64, &mut (_, shower, _): &mut (Atom, Id, bool)| {
                let (shower, poll) = (&operations[shower], &operations[id]);
                if !offsets.is_empty() || shower.end > poll.call {
                    return !offsets.is_empty() && offsets.binary_search(offset).is_err();
                }
                let is_lost = settling.is_over(shower, poll);
                may_lag |= !is_lost && settling.is_among_last(poll, &operations[lasts[0]]);
                is_lost
            };
            for (offset, (message, shower, _)) in known.extract_if(from..=end.max(from), is_skipped) {
                let was_there = operations[shower].end < operations[id].call;
                let words =
                    if was_there { ["lacks", ", which was there since T2 ended"] } else { ["skips", ", as T2 shows"] };
                self.add("lost-message", &[id, shower], (offset, message), words);
            }
        }
        settling.doubt_if(may_lag)?;
        Doubt::unless(known.values().all(|(.., is_polled)| *is_polled), "no `poll` of it reached its last `send`")
    }
}
