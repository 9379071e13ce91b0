//! A register, as a model for Porcupine's search.
//!
//! An operation with no return stays open for ever, and each such would double that search. So the search only learns when
//! it was called, and the state remembers which of them had to take effect to explain what was seen.

use lockstep_record::history::{Action, Operation};
use porcupine_rs::{Model, check_operations};
use serde_json::Value;
use std::{
    collections::{BTreeMap, HashMap},
    marker::PhantomData,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

/// About the memory that one search may take.
const BUDGET_BYTES: usize = 256 << 20;
/// What a step costs beside the sets that it remembers.
const STEP_BYTES: usize = 256;
/// Past this many uncertain changes in a row, the search gives up before its stack does.
const MAX_CHAIN: usize = 1000;
const FRUGAL_WAYS: usize = 4;
const NULL: u32 = 0;
/// Stands for every value that no operation saw or compared with.
const UNSEEN: u32 = 1;

/// A write if it has no `from`, or else a compare-and-set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Change {
    to: u32,
    from: Option<u32>,
}

#[derive(Clone, Copy, Debug)]
enum Need {
    Anything,
    Value(u32),
    OtherThan(u32),
}

#[derive(Clone, Copy, Debug)]
enum Step {
    /// An operation that returned: what the register held, and what it holds afterwards if that differs.
    Certain(Need, Option<u32>),
    /// The call of the uncertain operation with this rank.
    Call(usize),
}

/// One explanation of the operations so far.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Way {
    value: u32,
    /// How many of each uncertain change have taken effect. Like changes go in the order of their calls.
    used: Arc<BTreeMap<Change, usize>>,
}

impl Way {
    /// Whether it leaves open all that `other` does.
    fn covers(&self, other: &Self) -> bool {
        self.value == other.value
            && self.used.iter().all(|(change, count)| other.used.get(change).is_some_and(|more| count <= more))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// How many uncertain operations have been called.
    called: usize,
    /// In order, and none covers another.
    ways: Vec<Way>,
}

/// With few values and many timeouts, explanations multiply. The first two searches avoid that, and most often decide.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rigour {
    /// It keeps only the few that use the least, so an order that it finds is real.
    Frugal,
    /// An uncertain change may take effect again and again, so if it finds no order there is none.
    Generous,
    Exact,
}

#[derive(Debug)]
struct Search<'a> {
    rigour: Rigour,
    /// The ranks of the uncertain operations, in order, by what each would do.
    uncertain: &'a BTreeMap<Change, Vec<usize>>,
    step_bytes: usize,
    bytes_left: AtomicUsize,
}

impl Search<'_> {
    /// Once the budget is spent nothing fits, which ends the search.
    fn spend(&self, bytes: usize) -> bool {
        let take = |left: usize| Some(left.saturating_sub(bytes));
        self.bytes_left.fetch_update(Relaxed, Relaxed, take).is_ok_and(|left| left > bytes)
    }

    /// Those that `way` has yet to use, and that give one of these values.
    fn open_changes(&self, way: &Way, called: usize, to: (u32, u32)) -> impl Iterator<Item = Change> {
        let changes = self.uncertain.range(Change { to: to.0, from: None }..=Change { to: to.1, from: Some(u32::MAX) });
        let is_open = move |(change, ranks): &(&Change, &Vec<usize>)| {
            ranks.get(way.used.get(*change).copied().unwrap_or(0)).is_some_and(|rank| *rank < called)
        };
        changes.filter(is_open).map(|(change, _)| *change)
    }

    /// Adds each way in which `start` leads to the first change of `chain`, and on through the rest.
    fn reach(&self, start: &Way, called: usize, chain: &mut Vec<Change>, ways: &mut Vec<Way>) {
        let first = *chain.last().expect("it begins with the last change");
        match first.from.filter(|from| *from != start.value) {
            _ if !self.spend(STEP_BYTES + 32 * (start.used.len() + ways.len())) => {}
            None => {
                let mut used = (*start.used).clone();
                let spent = chain.iter().filter(|_| self.rigour != Rigour::Generous);
                spent.for_each(|change| *used.entry(*change).or_default() += 1);
                ways.push(Way { value: chain[0].to, used: used.into() });
            }
            Some(_) if chain.len() == MAX_CHAIN => self.bytes_left.store(0, Relaxed),
            Some(from) if chain.iter().all(|change| change.to != from) => {
                for earlier in self.open_changes(start, called, (from, from)) {
                    chain.push(earlier);
                    self.reach(start, called, chain, ways);
                    chain.pop();
                }
            }
            Some(_) => {}
        }
    }

    /// An uncertain change can always wait, so one takes effect only where the value would not do without it.
    fn meet(&self, state: &State, need: Need, after: Option<u32>) -> Vec<Way> {
        let mut ways = Vec::new();
        for way in &state.ways {
            let (values, to_leave) = match need {
                Need::Value(value) if value != way.value => ((value, value), None),
                Need::OtherThan(value) if value == way.value => ((0, u32::MAX), Some(value)),
                _ => {
                    ways.push(way.clone());
                    continue;
                }
            };
            // To leave a value takes one change, and any others can follow later.
            let leaves = |change: &Change| {
                to_leave.is_none_or(|left| change.to != left && change.from.is_none_or(|from| from == left))
            };
            for last in self.open_changes(way, state.called, values).filter(leaves) {
                self.reach(way, state.called, &mut vec![last], &mut ways);
            }
        }
        ways.iter_mut().for_each(|way| way.value = after.unwrap_or(way.value));
        ways.sort();
        ways.dedup();
        if ways.len() > 1 && self.spend(ways.len() * ways.len()) {
            let all = ways.clone();
            ways.retain(|way| !all.iter().any(|other| other != way && other.covers(way)));
        }
        if self.rigour == Rigour::Frugal && ways.len() > FRUGAL_WAYS {
            ways.sort_by_cached_key(|way| way.used.values().sum::<usize>());
            ways.truncate(FRUGAL_WAYS);
            ways.sort();
        }
        ways
    }
}

#[derive(Clone)]
struct Register<'a>(PhantomData<&'a ()>);

impl<'a> Model for Register<'a> {
    type State = State;
    type Op = (Step, &'a Search<'a>);
    type Metadata = ();

    fn init() -> State {
        State { called: 0, ways: vec![Way { value: NULL, used: Arc::default() }] }
    }

    fn step(state: &State, &(step, search): &Self::Op) -> (bool, State) {
        let (called, ways) = match step {
            Step::Call(rank) if rank == state.called => (rank + 1, state.ways.clone()),
            Step::Call(_) => (state.called, Vec::new()),
            Step::Certain(need, after) => (state.called, search.meet(state, need, after)),
        };
        (!ways.is_empty() && search.spend(search.step_bytes + 16 * ways.len()), State { called, ways })
    }
}

/// Whether the operations were linearizable at `until_ns`, or `None` if that is too hard to tell.
///
/// The bound counts steps and not time, so every host gives the same answer.
pub fn is_linearizable(operations: &[Operation], until_ns: i64) -> Option<bool> {
    let mut operations: Vec<_> = operations.iter().filter(|operation| operation.call_ns <= until_ns).collect();
    operations.sort_by_key(|operation| operation.call_ns);
    let mut numbers = HashMap::from([(&Value::Null, NULL)]);
    for operation in &operations {
        if let Action::Read(seen) | Action::CompareAndSet(seen, _) | Action::RefusedCompareAndSet(seen, _) =
            &operation.action
        {
            let next = UNSEEN + numbers.len() as u32;
            numbers.entry(seen).or_insert(next);
        }
    }
    let number = |value: &Value| numbers.get(value).copied().unwrap_or(UNSEEN);

    let (mut uncertain, mut steps, mut rank) = (BTreeMap::<_, Vec<_>>::new(), Vec::new(), 0);
    for &Operation { ref action, call_ns, return_ns } in operations {
        let (need, after) = match action {
            Action::Read(value) => (Need::Value(number(value)), None),
            Action::Write(new) => (Need::Anything, Some(number(new))),
            Action::CompareAndSet(old, new) => (Need::Value(number(old)), Some(number(new))),
            Action::RefusedCompareAndSet(old, _) => (Need::OtherThan(number(old)), None),
        };
        if let Some(return_ns) = return_ns.filter(|return_ns| *return_ns <= until_ns) {
            steps.push((call_ns, return_ns, Step::Certain(need, after)));
        } else if let Some(to) = after {
            let from = if let Need::Value(from) = need { Some(from) } else { None };
            uncertain.entry(Change { to, from }).or_default().push(rank);
            steps.push((call_ns, call_ns, Step::Call(rank)));
            rank += 1;
        }
    }

    let search = |rigour| {
        let step_bytes = STEP_BYTES + steps.len() / 8;
        let search = Search { rigour, uncertain: &uncertain, step_bytes, bytes_left: BUDGET_BYTES.into() };
        let steps = steps.iter().map(|&(call_time, return_time, step)| porcupine_rs::Operation::<Register> {
            client_id: None,
            call_time,
            return_time,
            op: (step, &search),
            metadata: None,
        });
        let found = check_operations(&steps.collect::<Vec<_>>());
        (found || search.spend(0)).then_some(found)
    };
    if uncertain.is_empty() {
        return search(Rigour::Exact);
    }
    (search(Rigour::Frugal).filter(|found| *found))
        .or_else(|| search(Rigour::Generous).filter(|found| !found))
        .or_else(|| search(Rigour::Exact))
}
