//! What a check finds.

use crate::{
    history::{Id, NEVER, Operations, Outcome},
    value::IndexMap,
};
use lockstep_record::history::{BrokenHistory, HistoryReport, Role, ShownOperation};

const MAX_SHOWN: usize = 24;

/// How far a history could be checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Sound,
    /// It proves nothing so far, and this says why. More operations may change that.
    Unproven(String),
    /// It is malformed, or too hard.
    Unchecked(String),
}

impl Verdict {
    pub(crate) fn idle() -> Self {
        Self::Unproven("none of its operations completed".to_owned())
    }
}

#[derive(Clone, Debug)]
pub struct Judgement {
    pub report: HistoryReport,
    /// An example of each kind, the gravest first. Any of them fails the history, whatever the verdict is.
    pub anomalies: Vec<BrokenHistory>,
    pub verdict: Verdict,
}

impl Judgement {
    pub(crate) fn unchecked(name: &str, why: String) -> Self {
        let report = HistoryReport { name: name.to_owned(), ..HistoryReport::default() };
        Self { report, anomalies: Vec::new(), verdict: Verdict::Unchecked(why) }
    }

    /// Why it is no pass even without anomalies.
    pub fn doubt(&self) -> Option<String> {
        match &self.verdict {
            Verdict::Sound => None,
            Verdict::Unproven(why) => Some(format!("{} checks nothing, since {why}", self.report.name)),
            Verdict::Unchecked(why) => Some(format!("{} cannot be checked: {why}", self.report.name)),
        }
    }

    /// Adds that of another key.
    pub(crate) fn add(&mut self, other: Self) {
        self.report.done += other.report.done;
        self.report.unknown += other.report.unknown;
        if self.anomalies.is_empty() {
            (self.anomalies, self.report.anomalies) = (other.anomalies, other.report.anomalies);
        }
        if matches!((&self.verdict, &other.verdict), (Verdict::Unproven(_), _) | (_, Verdict::Unchecked(_))) {
            self.verdict = other.verdict;
        }
    }
}

/// One case of an anomaly. Its sentences call the operations T1, T2 and so on.
#[derive(Default)]
pub struct Example {
    pub key: String,
    /// Each with what it did, in words.
    pub operations: Vec<(Id, String)>,
    pub explanation: Vec<String>,
    /// For a cycle, how each operation comes before the next, in a word.
    pub edges: Vec<&'static str>,
    /// For a register, what each operation has to do with it. Otherwise the first is impossible, given the others.
    pub roles: Vec<Role>,
}

impl Example {
    pub fn new(operations: impl IntoIterator<Item = (Id, String)>, sentence: String) -> Self {
        Self { operations: operations.into_iter().collect(), explanation: vec![sentence], ..Self::default() }
    }
}

/// By name: how grave it is, how often it was found, and its smallest example.
#[derive(Default)]
pub struct Anomalies(IndexMap<String, (usize, u64, Example)>);

/// The gravest first. A history's cause is the first that it has, so that one bug keeps one cause however long it runs.
const GRAVITY: [&str; 23] = [
    "unexpected-value",
    "duplicate",
    "G1a",
    "aborted-read",
    "dirty-update",
    "incompatible-order",
    "G1b",
    "future-read",
    "misordered-appends",
    "lost-write",
    "lost-message",
    "wrong-total",
    "G0",
    "G1c",
    "G-single",
    "lost-update",
    "internal",
    "G-nonadjacent",
    "G2-item",
    "stale-read",
    "reordering",
    "negative-balance",
    "nonlinearizable",
];

impl Anomalies {
    /// Counts a case, and keeps the first.
    pub fn add(&mut self, name: &str, example: impl FnOnce() -> Example) {
        self.add_sized(name, usize::MAX, example);
    }

    /// Adds those of a later look, which follow from less direct evidence, and so come after all that it has.
    pub fn append(&mut self, later: Self) {
        for (name, (_, count, example)) in later.0 {
            self.0.entry(name).or_insert((usize::MAX, count, example));
        }
    }

    /// Counts a case of this many operations, and keeps the first of the smallest.
    pub fn add_sized(&mut self, name: &str, size: usize, example: impl FnOnce() -> Example) {
        if let Some((_, count, known)) = self.0.get_mut(name) {
            *count += 1;
            if size < known.operations.len() {
                *known = example();
            }
            return;
        }
        // A cycle that needs the order of a client or of time comes after all that do not.
        let suffixes = (0..).zip(["", "-process", "-realtime"]);
        let rank = |(tier, suffix)| {
            let plain = name.strip_suffix(suffix)?;
            Some(tier * GRAVITY.len() + GRAVITY.iter().position(|it| *it == plain)?)
        };
        let gravity = suffixes.filter_map(rank).next().unwrap_or(usize::MAX);
        self.0.insert(name.to_owned(), (gravity, 1, example()));
        self.0.sort_by(|_, one, _, other| one.0.cmp(&other.0));
    }

    pub fn counts(&self) -> Vec<(String, u64)> {
        self.0.iter().map(|(name, (_, count, _))| (name.clone(), *count)).collect()
    }

    pub fn describe(self, name: &str, operations: &Operations) -> Vec<BrokenHistory> {
        let describe = |(anomaly, (_, _, example)): (String, (usize, u64, Example))| {
            let Example { key, operations: shown, mut explanation, edges, roles } = example;
            let left_out = shown.len().saturating_sub(MAX_SHOWN);
            explanation.truncate(MAX_SHOWN);
            explanation.extend((left_out > 0).then(|| format!("The cycle goes on through {left_out} more.")));
            let show = |(nth, (id, text)): (usize, (Id, String))| ShownOperation {
                text,
                call_ns: operations[id].call_ns,
                return_ns: (operations[id].end != NEVER && operations[id].outcome != Outcome::Unknown)
                    .then_some(operations[id].end_ns),
                role: roles.get(nth).copied().unwrap_or(if nth == 0 { Role::Impossible } else { Role::Conflicting }),
                client: operations.client(id),
                node: operations.node(id),
                error: operations.error(id),
                edge: edges.get(nth).map(|edge| (*edge).to_owned()),
            };
            let shown = shown.into_iter().take(MAX_SHOWN).enumerate().map(show).collect();
            BrokenHistory {
                name: name.to_owned(),
                key,
                operations: shown,
                anomaly: Some(anomaly),
                explanation,
                has_no_times: !operations.has_times,
            }
        };
        self.0.into_iter().map(describe).collect()
    }
}
