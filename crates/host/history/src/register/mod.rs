//! Checks one key's history of operations for linearizability, and finds what conflicts in one that is not.

mod keys;
mod model;
mod operation;
mod order;
#[cfg(test)]
mod tests;

pub(crate) use keys::Registers;
pub(crate) use operation::spell_number;

use crate::{
    Judgement, Level, Model, Verdict,
    proof::{self, Doubt},
    value::clipped,
};
use lockstep_record::history::{BrokenHistory, HistoryReport, NONLINEARIZABLE, Role, ShownOperation};
use operation::{Action, Operation, Value};
use order::{is_linearizable, sound_until_ns};
use serde::{Deserialize, Serialize};

const MAX_SHOWN: usize = 24;

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct History {
    pub name: String,
    pub key: String,
    operations: Vec<Operation>,
}

#[derive(Debug, PartialEq)]
enum Finding<'a> {
    Linearizable,
    /// With the operation at whose return it stopped being so.
    NotLinearizable(&'a Operation),
    Unchecked(&'static str),
}

impl History {
    pub fn has_completed_operation(&self) -> bool {
        self.operations.iter().any(|operation| operation.return_ns.is_some())
    }

    pub fn judge(&self) -> Judgement {
        let finding = self.check();
        let anomaly = if let Finding::NotLinearizable(it) = finding { Some(self.excerpt(it)) } else { None };
        let verdict = match self.doubt(&finding) {
            Ok(()) if !self.has_completed_operation() => Verdict::idle(),
            order => proof::verdict(Model::Register, order, self.saw_write(), None),
        };
        let done = self.operations.iter().filter(|operation| operation.return_ns.is_some()).count() as u64;
        let report = HistoryReport {
            name: self.name.clone(),
            model: Model::Register.to_string(),
            level: Level::Linearizable.to_string(),
            done,
            unknown: self.operations.len() as u64 - done,
            anomalies: anomaly.iter().map(|_| (NONLINEARIZABLE.to_owned(), 1)).collect(),
            ..HistoryReport::default()
        };
        Judgement { report, anomalies: Vec::from_iter(anomaly), verdict }
    }

    fn saw_write(&self) -> bool {
        let done = || self.operations.iter().filter(|it| it.return_ns.is_some());
        let written_ns = done().filter(|it| written(it).is_some()).filter_map(|it| it.return_ns).min();
        let is_after = |it: &Operation| written_ns.is_some_and(|written_ns| written_ns < it.call_ns);
        done().any(|it| it.action.seen().is_some_and(|seen| *seen != Value::null() || is_after(it)))
    }

    fn doubt(&self, finding: &Finding) -> Result<(), Doubt> {
        let Finding::Unchecked(why) = finding else { return Ok(()) };
        Err(Doubt::Unchecked(format!("on {:?}, {why}", clipped(&self.key))))
    }

    fn check(&self) -> Finding<'_> {
        if self.operations.iter().any(|operation| operation.return_ns.is_some_and(|ns| ns < operation.call_ns)) {
            return Finding::Unchecked("an operation returns before its call");
        }
        match is_linearizable(&self.operations, i64::MAX) {
            Some(true) => Finding::Linearizable,
            Some(false) => Finding::NotLinearizable(self.first_impossible()),
            None => Finding::Unchecked("too many operations overlap"),
        }
    }

    fn first_impossible(&self) -> &Operation {
        let mut returns: Vec<_> = self.operations.iter().filter_map(|it| Some((it.return_ns?, it))).collect();
        // A write is never impossible, so of those that return together it is named last.
        returns.sort_by_key(|(at_ns, operation)| (*at_ns, matches!(operation.action, Action::Write(_))));
        // Each look costs as much as the whole check, so they begin where the answer is likeliest.
        let holds = |(at_ns, _): &(i64, &Operation)| is_linearizable(&self.operations, *at_ns) != Some(false);
        let sound_ns = sound_until_ns(&self.operations);
        let (mut first, mut stride) = (returns.partition_point(|(at_ns, _)| *at_ns < sound_ns), 0);
        while returns.get(first + stride).is_some_and(holds) {
            (first, stride) = (first + stride + 1, 4 * stride + 3);
        }
        let place = first + returns[first..returns.len().min(first + stride)].partition_point(holds);
        returns[place.min(returns.len() - 1)].1
    }

    /// The operations that bear most on one that is impossible.
    fn excerpt(&self, impossible: &Operation) -> BrokenHistory {
        let (call_ns, return_ns) = (impossible.call_ns, impossible.return_ns.unwrap_or(i64::MAX));
        let last_before = |wanted: &dyn Fn(&Operation) -> bool| {
            let earlier = self.operations.iter().filter(|it| it.return_ns.is_some_and(|ns| ns < call_ns) && wanted(it));
            earlier.max_by_key(|operation| operation.call_ns)
        };
        let writer = self.operations.iter().filter(|it| it.call_ns <= return_ns && !std::ptr::eq(*it, impossible));
        let conflicting = [
            last_before(&|it| written(it).is_some()),
            last_before(&|it| !matches!(it.action, Action::RefusedCompareAndSet(..))),
            writer.filter(|it| written(it).is_some() && written(it) == named(impossible)).max_by_key(|it| it.call_ns),
        ];
        let role = |operation: &Operation| match () {
            () if std::ptr::eq(operation, impossible) => Role::Impossible,
            () if conflicting.iter().flatten().any(|other| std::ptr::eq(*other, operation)) => Role::Conflicting,
            () => Role::Nearby,
        };
        let mut shown: Vec<_> = self.operations.iter().filter(|it| it.call_ns <= return_ns).collect();
        shown.sort_by_key(|it| (role(it), call_ns.saturating_sub(it.return_ns.unwrap_or(it.call_ns)).max(0)));
        shown.truncate(MAX_SHOWN);
        shown.sort_by_key(|operation| operation.call_ns);
        let show = |operation: &Operation| {
            let Operation { action, call_ns, return_ns } = operation;
            ShownOperation::new(words(action), *call_ns, *return_ns, role(operation))
        };
        let [name, key] = [&self.name, &self.key].map(|text| clipped(text));
        let nth = shown.iter().take_while(|it| role(it) != Role::Impossible).count() + 1;
        let explanation =
            vec![format!("No order of the operations on key {key} explains T{nth}, {}.", words(&impossible.action))];
        let (operations, anomaly) = (shown.into_iter().map(show).collect(), Some(NONLINEARIZABLE.to_owned()));
        BrokenHistory { name, key, operations, anomaly, explanation, has_no_times: false }
    }
}

fn written(operation: &Operation) -> Option<&Value> {
    match &operation.action {
        Action::Write(new) | Action::CompareAndSet(_, new) => Some(new),
        Action::Read(_) | Action::RefusedCompareAndSet(..) => None,
    }
}

/// The value that it saw or compared with.
fn named(operation: &Operation) -> Option<&Value> {
    match &operation.action {
        Action::Read(value) | Action::CompareAndSet(value, _) | Action::RefusedCompareAndSet(value, _) => Some(value),
        Action::Write(_) => None,
    }
}

fn words(action: &Action) -> String {
    let text = |value: &Value| clipped(&value.to_string());
    match action {
        Action::Read(value) => format!("read {}", text(value)),
        Action::Write(new) => format!("write {}", text(new)),
        Action::CompareAndSet(old, new) => format!("replace {} by {}", text(old), text(new)),
        Action::RefusedCompareAndSet(old, new) => format!("refuse to replace {} by {}", text(old), text(new)),
    }
}
