//! Has Porcupine's algorithm check one key's history of operations for linearizability.
//!
//! The search can take exponential time and memory. Its bound counts steps, so every host gives the same answer.

use porcupine_rs::{Model, check_operations};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::{
    collections::{HashMap, HashSet},
    marker::PhantomData,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

/// About the memory that the search may take.
const BUDGET_BYTES: usize = 256 << 20;
/// What a step costs beside the set of operations that it remembers.
const STEP_BYTES: usize = 256;

#[derive(Deserialize)]
pub struct History {
    pub name: String,
    pub key: String,
    operations: Vec<Operation>,
}

#[derive(Debug, PartialEq, Deserialize, Serialize)]
pub struct Operation {
    action: Action<Value>,
    call_ns: i64,
    /// Without it, the operation may take effect at any time after its call, or never.
    return_ns: Option<i64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
enum Action<V> {
    Read(V),
    Write(V),
    CompareAndSet(V, V),
}

#[derive(Debug, PartialEq)]
pub enum Finding<'a> {
    Linearizable,
    /// With the first operation that fitted nowhere, if there is one.
    NotLinearizable(Option<&'a Operation>),
    TooHard,
}

/// A register whose values are numbered. It starts as null, which is 0.
#[derive(Clone)]
struct Register<'a>(PhantomData<&'a ()>);

#[derive(Clone, Debug)]
struct Step<'a> {
    action: Action<usize>,
    is_certain: bool,
    has_fitted: &'a AtomicBool,
    steps_left: &'a AtomicUsize,
}

impl<'a> Model for Register<'a> {
    type State = usize;
    type Op = Step<'a>;
    type Metadata = ();

    fn init() -> usize {
        0
    }

    /// Once the steps have run out nothing fits, which ends the search.
    fn step(&value: &usize, step: &Step) -> (bool, usize) {
        let (fits, next) = match step.action {
            Action::Read(read) => (read == value, value),
            Action::Write(new) => (true, new),
            Action::CompareAndSet(old, new) if old == value => (true, new),
            Action::CompareAndSet(..) => (!step.is_certain, value),
        };
        let fits = fits && step.steps_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok();
        step.has_fitted.fetch_or(fits, Relaxed);
        (fits, next)
    }
}

impl History {
    /// All but the uncertain writes whose value nothing saw. Those may as well never happen, and each doubles the search.
    fn telling_operations(&self) -> Vec<&Operation> {
        let seen = self.operations.iter().filter_map(|operation| match &operation.action {
            Action::Read(value) | Action::CompareAndSet(value, _) => Some(value),
            Action::Write(_) => None,
        });
        let seen: HashSet<_> = seen.collect();
        let tells = |operation: &&Operation| match (&operation.action, operation.return_ns) {
            (_, Some(_)) => true,
            (Action::Read(_), None) => false,
            (Action::Write(new) | Action::CompareAndSet(_, new), None) => seen.contains(new),
        };
        self.operations.iter().filter(tells).collect()
    }

    pub fn check(&self) -> Finding<'_> {
        let operations = self.telling_operations();
        let steps_left = AtomicUsize::new(BUDGET_BYTES / (STEP_BYTES + operations.len() / 8));
        let fitted: Vec<_> = operations.iter().map(|_| AtomicBool::new(false)).collect();
        let mut numbers = HashMap::from([(&Value::Null, 0)]);
        let mut number = |value| {
            let next = numbers.len();
            *numbers.entry(value).or_insert(next)
        };
        let steps = operations.iter().zip(&fitted).map(|(&Operation { action, call_ns, return_ns }, has_fitted)| {
            let action = match action {
                Action::Read(value) => Action::Read(number(value)),
                Action::Write(new) => Action::Write(number(new)),
                Action::CompareAndSet(old, new) => Action::CompareAndSet(number(old), number(new)),
            };
            porcupine_rs::Operation::<Register> {
                client_id: None,
                call_time: *call_ns,
                return_time: return_ns.unwrap_or(i64::MAX).max(*call_ns),
                op: Step { action, is_certain: return_ns.is_some(), has_fitted, steps_left: &steps_left },
                metadata: None,
            }
        });
        if check_operations(&steps.collect::<Vec<_>>()) {
            return Finding::Linearizable;
        }
        if steps_left.into_inner() == 0 {
            return Finding::TooHard;
        }
        let misfits = operations.into_iter().zip(fitted).filter(|(_, has_fitted)| !has_fitted.load(Relaxed));
        Finding::NotLinearizable(
            misfits.map(|(operation, _)| operation).min_by_key(|operation| operation.return_ns.unwrap_or(i64::MAX)),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::{Action::*, *};
    use proptest::prelude::*;

    fn history(operations: impl IntoIterator<Item = (Action<i64>, i64, Option<i64>)>) -> History {
        let operation = |(action, call_ns, return_ns)| {
            let action = serde_json::from_value(serde_json::to_value::<Action<i64>>(action).unwrap()).unwrap();
            Operation { action, call_ns, return_ns }
        };
        History { name: String::new(), key: String::new(), operations: operations.into_iter().map(operation).collect() }
    }

    #[test]
    fn a_stale_read_is_named_however_many_writes_timed_out() {
        let timed_out = (10..60).map(|value| (Write(value), 0, None));
        let stale = history(
            [(Write(1), 0, Some(1)), (Write(2), 2, Some(3)), (Read(1), 4, Some(5))].into_iter().chain(timed_out),
        );
        assert_eq!(stale.check(), Finding::NotLinearizable(Some(&stale.operations[2])));
    }

    #[test]
    fn a_write_that_timed_out_may_land_late_but_only_once() {
        let late = [(Write(1), 0, None), (Write(2), 2, Some(3)), (Read(1), 4, Some(5))];
        assert_eq!(history(late).check(), Finding::Linearizable);
        let twice = history(late.into_iter().chain([(Write(3), 6, Some(7)), (Read(1), 8, Some(9))]));
        assert!(matches!(twice.check(), Finding::NotLinearizable(_)));
    }

    #[test]
    fn two_clients_cannot_both_replace_one_value() {
        for (return_ns, is_fine) in [(Some(5), false), (None, true)] {
            let race = [(Write(1), 0, Some(1)), (CompareAndSet(1, 2), 2, Some(5)), (CompareAndSet(1, 3), 2, return_ns)];
            assert_eq!(history(race).check() == Finding::Linearizable, is_fine);
        }
    }

    #[test]
    fn a_search_that_would_not_end_gives_no_answer() {
        let crowd = (0..40).map(|value| (Write(value), 0, Some(1))).chain([(Read(-1), 2, Some(3))]);
        assert_eq!(history(crowd).check(), Finding::TooHard);
    }

    proptest! {
        #[test]
        fn what_a_real_register_did_is_linearizable(steps in prop::collection::vec((0..3, 0..4i64, 0..30i64, -3..30i64), 0..30)) {
            let mut held = 0;
            let operations = (1..).zip(steps).map(|(nth, (kind, new, before, after))| {
                let action = [Read(held), Write(new), CompareAndSet(held, new)][kind as usize];
                held = if kind == 0 { held } else { new };
                (action, nth * 10 - before, (after >= 0).then_some(nth * 10 + after))
            });
            let history = history([(Write(0), -99, Some(-99))].into_iter().chain(operations));
            assert_eq!(history.check(), Finding::Linearizable);
        }
    }
}
