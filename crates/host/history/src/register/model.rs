//! A register, as a model for the search for an order.
//!
//! An operation with no return stays open for ever, and each such would double that search. So the search only learns when
//! it was called, and the state remembers which of them had to take effect to explain what was seen.

use super::operation::{Action, Operation, Value};
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

/// What looking at an explanation costs, beside the changes that it has used.
const WAY_BYTES: usize = 128;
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
pub enum Need {
    Anything,
    Value(u32),
    OtherThan(u32),
}

impl Need {
    pub fn is_met_by(self, held: u32) -> bool {
        match self {
            Self::Anything => true,
            Self::Value(value) => value == held,
            Self::OtherThan(value) => value != held,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// An operation that returned: what the register held, and what it holds afterwards if that differs.
    Certain(Need, Option<u32>),
    /// The call of the uncertain operation with this rank.
    Call(usize),
}

/// One explanation of the operations so far. The default is that of none.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Way {
    pub value: u32,
    /// How many of each uncertain change have taken effect. Like changes go in the order of their calls.
    used: Arc<BTreeMap<Change, usize>>,
}

impl Way {
    /// Whether it leaves open all that `other` does.
    fn covers(&self, other: &Self) -> bool {
        self.value == other.value
            && self.used.iter().all(|(change, count)| other.used.get(change).is_some_and(|more| count <= more))
    }

    /// About the memory that it takes, beside what it shares.
    pub fn bytes(&self) -> usize {
        WAY_BYTES + if Arc::strong_count(&self.used) == 1 { 32 * self.used.len() } else { 0 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// How many uncertain operations have been called.
    pub called: usize,
    /// In order, and none covers another.
    pub ways: Vec<Way>,
}

/// A history, with a number for each value.
#[derive(Debug, Default)]
pub struct Register {
    /// With the times of their calls and returns, in the order of the former.
    pub steps: Vec<(i64, i64, Step)>,
    /// The ranks of the uncertain operations, in order, by what each would do.
    uncertain: BTreeMap<Change, Vec<usize>>,
}

impl Register {
    /// The history as it stood at `until_ns`.
    pub fn new(operations: &[Operation], until_ns: i64) -> Self {
        let mut operations: Vec<_> = operations.iter().filter(|operation| operation.call_ns <= until_ns).collect();
        operations.sort_by_key(|operation| operation.call_ns);
        let null = Value::null();
        let mut numbers = HashMap::from([(&null, NULL)]);
        for operation in &operations {
            if let Action::Read(seen) | Action::CompareAndSet(seen, _) | Action::RefusedCompareAndSet(seen, _) =
                &operation.action
            {
                let next = UNSEEN + numbers.len() as u32;
                numbers.entry(seen).or_insert(next);
            }
        }
        let number = |value: &Value| numbers.get(value).copied().unwrap_or(UNSEEN);

        let (mut new, mut rank) = (Self::default(), 0);
        for &Operation { ref action, call_ns, return_ns } in operations {
            let (need, after) = match action {
                Action::Read(value) => (Need::Value(number(value)), None),
                Action::Write(new) => (Need::Anything, Some(number(new))),
                Action::CompareAndSet(old, new) => (Need::Value(number(old)), Some(number(new))),
                Action::RefusedCompareAndSet(old, _) => (Need::OtherThan(number(old)), None),
            };
            if let Some(return_ns) = return_ns.filter(|return_ns| *return_ns <= until_ns) {
                new.steps.push((call_ns, return_ns, Step::Certain(need, after)));
            } else if let Some(to) = after {
                let from = if let Need::Value(from) = need { Some(from) } else { None };
                new.uncertain.entry(Change { to, from }).or_default().push(rank);
                new.steps.push((call_ns, call_ns, Step::Call(rank)));
                rank += 1;
            }
        }
        new
    }

    pub fn is_uncertain(&self) -> bool {
        !self.uncertain.is_empty()
    }
}

/// With few values and many timeouts, explanations multiply. The first two kinds of search avoid that, and most often decide.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rigour {
    /// For each value it keeps only so many, which leave most to spare. So an order that it finds is real.
    Frugal(usize),
    /// An uncertain change may take effect again and again, so if it finds no order there is none.
    Generous,
    Exact,
}

#[derive(Debug)]
pub struct Search<'a> {
    rigour: Rigour,
    uncertain: &'a BTreeMap<Change, Vec<usize>>,
    bytes_left: AtomicUsize,
}

impl<'a> Search<'a> {
    pub fn new(register: &'a Register, rigour: Rigour, budget_bytes: usize) -> Self {
        let rigour = if register.is_uncertain() { rigour } else { Rigour::Exact };
        Self { rigour, uncertain: &register.uncertain, bytes_left: budget_bytes.into() }
    }

    /// Once the budget is spent nothing fits, which ends the search.
    pub fn spend(&self, bytes: usize) -> bool {
        let take = |left: usize| Some(left.saturating_sub(bytes));
        self.bytes_left.fetch_update(Relaxed, Relaxed, take).is_ok_and(|left| left > bytes)
    }

    pub fn give_up(&self) -> bool {
        self.spend(usize::MAX)
    }

    /// What follows from its having found an order, or none.
    pub fn conclude(&self, found: bool) -> Option<bool> {
        let is_sure = match found {
            true => self.rigour != Rigour::Generous,
            false => !matches!(self.rigour, Rigour::Frugal(_)) && self.spend(0),
        };
        is_sure.then_some(found)
    }

    /// Those that `way` has yet to use, and that give one of these values.
    fn open_changes(&self, way: &Way, called: usize, to: (u32, u32)) -> impl Iterator<Item = Change> {
        let changes = self.uncertain.range(Change { to: to.0, from: None }..=Change { to: to.1, from: Some(u32::MAX) });
        let is_open = move |(change, ranks): &(&Change, &Vec<usize>)| {
            ranks.get(way.used.get(*change).copied().unwrap_or(0)).is_some_and(|rank| *rank < called)
        };
        changes.take_while(|_| self.spend(16)).filter(is_open).map(|(change, _)| *change)
    }

    /// The way in which `start` goes on by a chain of changes, which has the last one first.
    fn follow(&self, start: &Way, chain: &[Change]) -> Way {
        let mut used = start.used.clone();
        if self.rigour != Rigour::Generous && self.spend(32 * used.len()) {
            chain.iter().for_each(|change| *Arc::make_mut(&mut used).entry(*change).or_default() += 1);
        }
        Way { value: chain[0].to, used }
    }

    /// Adds the ways in which uncertain changes lead from `start` to a value, the shortest first.
    fn reach(&self, start: &Way, called: usize, value: u32, ways: &mut Vec<Way>) {
        let (mut chains, mut visited) = (VecDeque::from([(value, Vec::new())]), BTreeSet::from([value]));
        let most = ways.len().saturating_add(match self.rigour {
            Rigour::Frugal(most) => most,
            Rigour::Generous => 1,
            Rigour::Exact => usize::MAX,
        });
        while let Some((to, chain)) = chains.pop_front().filter(|_| ways.len() < most) {
            let mut changes = Vec::from_iter(self.open_changes(start, called, (to, to)));
            // Whatever else leads there could stand in for this one later.
            if let Some(direct) = changes.iter().find(|change| change.from == Some(start.value)) {
                changes = vec![*direct];
            }
            // Many times what these take, so that it bounds their memory too.
            if !self.spend(32 * changes.len() * (WAY_BYTES + chain.len())) {
                return;
            }
            for change in changes {
                let longer = [&chain[..], &[change]].concat();
                match change.from.filter(|from| *from != start.value) {
                    None => ways.push(self.follow(start, &longer)),
                    Some(from) if longer.iter().any(|change| change.to == from) => {}
                    Some(from) if self.rigour == Rigour::Exact || visited.insert(from) => {
                        chains.push_back((from, longer));
                    }
                    Some(_) => {}
                }
            }
        }
    }

    /// An uncertain change can always wait, so one takes effect only where the value would not do without it.
    pub fn meet(&self, before: &[Way], called: usize, need: Need, after: Option<u32>) -> Vec<Way> {
        let mut ways = Vec::new();
        for way in before {
            match need {
                Need::Value(value) if value != way.value => self.reach(way, called, value, &mut ways),
                // To leave a value takes one change, and any others can follow later.
                Need::OtherThan(left) if left == way.value => {
                    let leaves = |change: &Change| change.to != left && change.from.is_none_or(|from| from == left);
                    let changes = self.open_changes(way, called, (0, u32::MAX)).filter(leaves);
                    ways.extend(changes.map(|change| self.follow(way, &[change])));
                }
                _ => ways.push(way.clone()),
            }
        }
        ways.iter_mut().for_each(|way| way.value = after.unwrap_or(way.value));
        // A way that was made after the budget ran out has not counted what it used.
        if self.spend(0) { ways } else { Vec::new() }
    }

    /// What a way has taken from later operations. The last of a kind is missed most, and a write serves more than a swap.
    fn cost(&self, way: &Way, called: usize) -> usize {
        let of = |(change, used): (&Change, &usize)| {
            let spare = self.uncertain[change].partition_point(|rank| *rank < called) - used;
            let worth = if change.from.is_none() { 3 << 16 } else { 1 << 16 };
            (1..=*used).map(|nth| worth / (spare + nth)).sum::<usize>()
        };
        way.used.iter().map(of).sum()
    }

    /// Leaves out the ways that others cover, and those that a frugal search does without. The rest are in order.
    pub fn prune(&self, mut ways: Vec<Way>, called: usize) -> Vec<Way> {
        ways.sort();
        ways.dedup();
        let most = if let Rigour::Frugal(most) = self.rigour { most } else { usize::MAX };
        let mut kept = Vec::<Way>::new();
        for alike in ways.chunk_by_mut(|one, other| one.value == other.value) {
            let first = kept.len();
            if alike.len() > 1 {
                // A way costs more than any that covers it.
                alike.sort_by_cached_key(|way| self.cost(way, called));
            }
            for way in &*alike {
                let rivals = &kept[first..];
                let is_affordable = || self.spend(8 * way.used.len() * rivals.len());
                if rivals.len() < most && is_affordable() && !rivals.iter().any(|rival| rival.covers(way)) {
                    kept.push(way.clone());
                }
            }
            kept[first..].sort();
        }
        kept
    }
}
