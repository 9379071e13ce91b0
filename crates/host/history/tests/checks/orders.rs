//! Small random histories get the verdict of a search of all orders, which knows nothing of graphs.

use crate::judge;
use itertools::Itertools;
use lockstep_history::{Level, Level::*, Model, Verdict};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use serde_json::json;

const KEYS: usize = 2;
type State = [Vec<u32>; KEYS];

#[derive(Clone, Debug)]
enum Step {
    Append(usize, u32),
    Read(usize, Vec<u32>),
    /// Of a register.
    ReadLast(usize, Option<u32>),
}

#[derive(Clone, Debug)]
struct Transaction {
    steps: Vec<Step>,
    outcome: &'static str,
    process: usize,
    call: usize,
    end: usize,
}

impl Transaction {
    fn appends(&self, key: usize, steps: usize) -> impl Iterator<Item = u32> {
        self.steps[..steps].iter().filter_map(move |step| match step {
            Step::Append(its, element) if *its == key => Some(*element),
            _ => None,
        })
    }

    fn applied_to(&self, state: &State) -> State {
        std::array::from_fn(|key| state[key].iter().copied().chain(self.appends(key, self.steps.len())).collect())
    }

    /// Whether a step saw this state and its transaction's own appends.
    fn sees(&self, step: usize, state: &State) -> bool {
        if let Step::ReadLast(key, seen) = self.steps[step] {
            return self.outcome != "ok" || state[key].iter().copied().chain(self.appends(key, step)).last() == seen;
        }
        let Step::Read(key, seen) = &self.steps[step] else { return true };
        self.outcome != "ok" || state[*key].iter().copied().chain(self.appends(*key, step)).eq(seen.iter().copied())
    }

    /// Whether it can commit after these, which went through these states.
    fn fits(&self, level: Level, all: &[Transaction], before: &[usize], states: &[State]) -> bool {
        let (mut steps, last) = (0..self.steps.len(), &states[before.len()]);
        let is_unchanged = |state: &State, steps| {
            (0..KEYS).all(|key| self.appends(key, steps).next().is_none() || state[key] == last[key])
        };
        if level == ReadCommitted {
            return steps.all(|step| {
                let is_locked =
                    matches!(self.steps[step], Step::Read(key, _) if self.appends(key, step).next().is_some());
                if is_locked { self.sees(step, last) } else { states.iter().any(|state| self.sees(step, state)) }
            });
        }
        let must_see = |other: &Transaction| match level {
            _ if other.outcome != "ok" || other.end > self.call => false,
            StrictSerializable | StrongSnapshotIsolation => true,
            StrongSessionSerializable | StrongSessionSnapshotIsolation => other.process == self.process,
            _ => false,
        };
        let has_snapshots =
            matches!(level, SnapshotIsolation | StrongSessionSnapshotIsolation | StrongSnapshotIsolation);
        (if has_snapshots { 0 } else { before.len() }..=before.len()).any(|snapshot| {
            (0..all.len()).all(|other| !must_see(&all[other]) || before[..snapshot].contains(&other))
                && is_unchanged(&states[snapshot], self.steps.len())
                && steps.clone().all(|step| self.sees(step, &states[snapshot]))
        })
    }
}

fn has_order(level: Level, all: &[Transaction], before: &mut Vec<usize>, states: &mut Vec<State>) -> bool {
    let left = Vec::from_iter((0..all.len()).filter(|nth| !before.contains(nth) && all[*nth].outcome != "fail"));
    left.iter().all(|nth| all[*nth].outcome == "info")
        || left.into_iter().any(|next| {
            all[next].fits(level, all, before, states) && {
                states.push(all[next].applied_to(&states[before.len()]));
                before.push(next);
                let found = has_order(level, all, before, states);
                _ = (before.pop(), states.pop());
                found
            }
        })
}

/// Transactions commit in some order, and read mostly recent states. A few reads are then spoiled.
fn draw(luck: &mut StdRng, ends_with_read: bool) -> Vec<Transaction> {
    let (mut all, mut states, mut elements) = (Vec::<Transaction>::new(), vec![State::default()], 0..);
    for nth in 0..luck.random_range(2..=5) {
        let outcome = ["ok", "ok", "ok", "ok", "ok", "ok", "info", "fail"][luck.random_range(0..8)];
        let call = 10 * nth + luck.random_range(0..25);
        let mut new =
            Transaction { steps: Vec::new(), outcome, process: nth, call, end: call + luck.random_range(1..25) };
        let mut snapshot = states.len() - 1;
        for step in 0..luck.random_range(1..=3) {
            if luck.random_ratio(1, if step == 0 { 2 } else { 6 }) {
                snapshot = luck.random_range(0..states.len());
            }
            let key = luck.random_range(0..KEYS);
            let mut seen = Vec::from_iter(states[snapshot][key].iter().copied().chain(new.appends(key, step)));
            match luck.random_range(0..40) {
                0 => seen.shuffle(luck),
                1 => _ = seen.pop(),
                2 => seen.push(luck.random_range(0..6)),
                _ => {}
            }
            new.steps.push(if luck.random() {
                Step::Read(key, seen)
            } else {
                Step::Append(key, elements.next().unwrap())
            });
        }
        if outcome == "ok" || luck.random_ratio(1, 3) {
            states.push(new.applied_to(states.last().unwrap()));
        }
        all.push(new);
    }
    if ends_with_read {
        let steps = states.pop().unwrap().into_iter().enumerate().map(|(key, list)| Step::Read(key, list)).collect();
        all.push(Transaction { steps, outcome: "ok", process: all.len(), call: 200, end: 201 });
    }
    all.sort_by_key(|it| it.call);
    for nth in 0..all.len() {
        (all[nth].call, all[nth].end) = (16 * all[nth].call + nth, 16 * all[nth].end + 8 + nth);
        let is_free = |process: &usize| all[..nth].iter().all(|it| it.process != *process || it.end < all[nth].call);
        all[nth].process = (luck.random_range(0..2)..).find(is_free).unwrap();
    }
    all
}

/// A register holds the last element of its list.
fn text_of(all: &[Transaction], model: Model) -> String {
    let line = |it: &Transaction, kind: &str| {
        let step = |step: &Step| match step {
            Step::Append(key, element) if model == Model::RwRegister => json!(["w", key, element]),
            Step::Read(key, seen) if model == Model::RwRegister => {
                json!(["r", key, seen.last().filter(|_| kind == "ok")])
            }
            Step::ReadLast(key, seen) => json!(["r", key, seen.filter(|_| kind == "ok")]),
            Step::Append(key, element) => json!(["append", key, element]),
            Step::Read(key, seen) => json!(["r", key, (kind == "ok").then_some(seen)]),
        };
        json!({"type": kind, "process": it.process, "value": Vec::from_iter(it.steps.iter().map(step))})
    };
    let lines = all.iter().flat_map(|it| [(it.call, line(it, "invoke")), (it.end, line(it, it.outcome))]);
    lines.sorted_by_key(|(at, _)| *at).map(|(_, line)| line).join("\n")
}

#[test]
fn list_append_agrees_with_a_search_of_all_orders_at_every_level() {
    let levels = Model::ListAppend.levels().iter().filter(|level| **level != ReadUncommitted);
    let mut counts = Vec::from_iter(levels.map(|level| (*level, [0; 2])));
    for seed in 0..20_000 {
        let ends_with_read = seed % 2 == 0;
        let all = draw(&mut StdRng::seed_from_u64(seed), ends_with_read);
        let text = text_of(&all, Model::ListAppend);
        for (level, counts) in &mut counts {
            let (judged, exists) = (
                judge(&text, Model::ListAppend, *level),
                has_order(*level, &all, &mut vec![], &mut vec![State::default()]),
            );
            assert!(!matches!(judged.verdict, Verdict::Unchecked(_)), "{:?}\n{text}", judged.verdict);
            // Snapshot isolation needs the order of all appends, which only a read at the end shows.
            if exists || ends_with_read || !level.to_string().contains("snapshot") {
                assert_eq!(judged.anomalies.is_empty(), exists, "{level} {seed} {:?}\n{text}", judged.report.anomalies);
                counts[usize::from(exists)] += 1;
            }
            let sentences = judged.anomalies.iter().flat_map(|anomaly| &anomaly.explanation);
            sentences.for_each(|sentence| assert!(!sentence.contains("depends on it"), "{sentence}\n{text}"));
        }
    }
    assert!(counts.iter().all(|(_, counts)| counts.iter().all(|count| *count > 2000)), "{counts:?}");
}

#[test]
fn rw_register_finds_no_anomaly_where_an_order_exists_and_most_of_the_others() {
    let (mut broken, mut found) = (0, 0);
    for seed in 0..10_000 {
        let all = draw(&mut StdRng::seed_from_u64(seed), true);
        let text = text_of(&all, Model::RwRegister);
        for level in Model::RwRegister.levels().iter().filter(|level| **level != ReadUncommitted) {
            let judged = judge(&text, Model::RwRegister, *level);
            let exists = has_order(*level, &all, &mut vec![], &mut vec![State::default()]);
            assert!(!exists || judged.anomalies.is_empty(), "{level} {seed} {:?}\n{text}", judged.anomalies);
            let sentences = judged.anomalies.iter().flat_map(|anomaly| &anomaly.explanation);
            sentences.for_each(|sentence| assert!(!sentence.contains("depends on it"), "{sentence}\n{text}"));
            (broken, found) = (broken + u32::from(!exists), found + u32::from(!judged.anomalies.is_empty()));
        }
    }
    assert!(2 * found > broken, "{found} of {broken}");
    println!("{found} of {broken}");
}

#[test]
fn a_history_passes_only_if_an_order_exists_and_nearly_always_then() {
    let (mut sound, mut doubted) = (0, 0);
    for (seed, model) in (0..10_000).cartesian_product([Model::ListAppend, Model::RwRegister]) {
        let mut all = draw(&mut StdRng::seed_from_u64(seed), seed % 2 == 0);
        for step in all.iter_mut().flat_map(|it| &mut it.steps).filter(|_| model == Model::RwRegister) {
            if let Step::Read(key, seen) = step {
                *step = Step::ReadLast(*key, seen.last().copied());
            }
        }
        let text = text_of(&all, model);
        for level in model.levels().iter().filter(|level| **level != ReadUncommitted) {
            let found = crate::cause(&judge(&text, model, *level));
            let exists = has_order(*level, &all, &mut vec![], &mut vec![State::default()]);
            assert!(exists || found != "pass", "{model} {level} {seed}\n{text}");
            assert!(!exists || found == "pass" || found.contains("checks nothing"), "{found} {level} {seed}\n{text}");
            (sound, doubted) = (sound + u32::from(exists), doubted + u32::from(exists && found.contains("likeliest")));
        }
    }
    assert!(100 * doubted < sound, "{doubted} of {sound}");
    println!("{doubted} of {sound}");
}

/// A store that does one transaction at a time, each of which reads what it writes. It often stalls, and all that wait
/// then time out, and take effect in any order or never.
#[test]
fn transactions_of_unknown_outcome_cost_a_serial_store_no_verdict() {
    for seed in 0..100 {
        let (luck, mut held, mut lines) = (&mut StdRng::seed_from_u64(seed), [None; 4], Vec::new());
        for round in 0..150 {
            let is_stalled = round % 30 == 10;
            let mut calls = Vec::from_iter((0..if is_stalled { 6 } else { 1 }).map(|process| {
                let keys = Vec::from_iter((0..4).filter(|_| luck.random()));
                (process, keys, (is_stalled || luck.random()).then_some(10 * round + process))
            }));
            let line = |kind, (process, keys, new): &(u32, Vec<usize>, Option<u32>), held: &[Option<u32>; 4]| {
                let steps = |key: &usize| {
                    [json!(["r", key, held[*key]])].into_iter().chain(new.map(|new| json!(["w", key, new])))
                };
                json!({"type": kind, "process": process, "value": Vec::from_iter(keys.iter().flat_map(steps))})
            };
            lines.extend(calls.iter().map(|call| line("invoke", call, &[None; 4])));
            calls.shuffle(luck);
            for call @ (_, keys, new) in &calls {
                lines.push(line(if is_stalled { "info" } else { "ok" }, call, &held));
                let takes_effect = !is_stalled || luck.random_ratio(4, 5);
                keys.iter().filter(|_| takes_effect).for_each(|key| held[*key] = new.or(held[*key]));
            }
        }
        for level in [StrictSerializable, Serializable, SnapshotIsolation] {
            assert_eq!(
                crate::cause(&judge(lines.iter().join("\n"), Model::RwRegister, level)),
                "pass",
                "{seed} {level}"
            );
        }
    }
}

#[test]
fn a_few_blind_writes_are_tried_in_every_order() {
    for seed in 0..5000 {
        let mut all = draw(&mut StdRng::seed_from_u64(seed), true);
        for step in all.iter_mut().flat_map(|it| &mut it.steps) {
            if let Step::Read(key, seen) = step {
                *step = Step::ReadLast(*key, seen.last().copied());
            }
        }
        let text = text_of(&all, Model::RwRegister);
        for level in Model::RwRegister.levels().iter().filter(|level| **level != ReadUncommitted) {
            let exists = has_order(*level, &all, &mut vec![], &mut vec![State::default()]);
            let judged = judge(&text, Model::RwRegister, *level);
            assert_eq!(judged.anomalies.is_empty(), exists, "{level} {seed} {:?}\n{text}", judged.verdict);
            assert!(!crate::cause(&judged).contains("likeliest"), "{level} {seed}\n{text}");
        }
    }
}
