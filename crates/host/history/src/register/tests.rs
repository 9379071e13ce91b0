use super::*;
use model::{Register, Rigour};
use proptest::prelude::*;
use rand::{Rng, SeedableRng, rngs::StdRng};

type Timed = (Action, i64, Option<i64>);

impl From<i64> for Value {
    fn from(number: i64) -> Self {
        serde_json::from_str(&number.to_string()).unwrap()
    }
}

fn read(value: i64) -> Action {
    Action::Read(value.into())
}

fn write(value: i64) -> Action {
    Action::Write(value.into())
}

fn replace(old: i64, new: i64) -> Action {
    Action::CompareAndSet(old.into(), new.into())
}

fn refuse(old: i64, new: i64) -> Action {
    Action::RefusedCompareAndSet(old.into(), new.into())
}

fn history(operations: impl IntoIterator<Item = Timed>) -> History {
    let operation = |(action, call_ns, return_ns)| Operation { action, call_ns, return_ns };
    History { name: String::new(), key: String::new(), operations: operations.into_iter().map(operation).collect() }
}

#[test]
fn a_stale_read_is_named_with_its_conflicts_however_many_writes_timed_out() {
    let timed_out = (10..60).map(|value| (write(value), 0, None));
    let stale =
        history([(write(1), 0, Some(1)), (write(2), 2, Some(3)), (read(1), 4, Some(5))].into_iter().chain(timed_out));
    assert_eq!(stale.check(), Finding::NotLinearizable(&stale.operations[2]));
    let shown = stale.excerpt(&stale.operations[2]).operations;
    let marked: Vec<_> = shown.iter().filter(|it| it.role != Role::Nearby).map(|it| (&*it.text, it.role)).collect();
    assert_eq!(marked, [("write 1", Role::Conflicting), ("write 2", Role::Conflicting), ("read 1", Role::Impossible)]);
}

#[test]
fn a_write_that_timed_out_may_land_late_but_only_once() {
    let late = [(write(1), 0, None), (write(2), 2, Some(3)), (read(1), 4, Some(5))];
    assert_eq!(history(late.clone()).check(), Finding::Linearizable);
    let twice = history(late.into_iter().chain([(write(3), 6, Some(7)), (read(1), 8, Some(9))]));
    assert_eq!(twice.check(), Finding::NotLinearizable(&twice.operations[4]));
}

#[test]
fn two_clients_cannot_both_replace_one_value() {
    for (return_ns, is_fine) in [(Some(5), false), (None, true)] {
        let race = [(write(1), 0, Some(1)), (replace(1, 2), 2, Some(5)), (replace(1, 3), 2, return_ns)];
        assert_eq!(history(race).check() == Finding::Linearizable, is_fine);
    }
}

#[test]
fn a_refusal_needs_another_value_which_a_write_that_timed_out_may_give() {
    let refused = [(write(1), 0, Some(1)), (refuse(1, 2), 4, Some(5))];
    assert!(matches!(history(refused.clone()).check(), Finding::NotLinearizable(_)));
    assert_eq!(history(refused.into_iter().chain([(write(9), 2, None)])).check(), Finding::Linearizable);
}

#[test]
fn a_search_that_would_not_end_and_a_return_before_its_call_give_no_answer() {
    let crowd = (0..40).map(|value| (write(value), 0, Some(1))).chain([(read(-1), 2, Some(3))]);
    assert!(matches!(history(crowd).check(), Finding::Unchecked(_)));
    assert!(matches!(history([(write(1), 5, Some(4))]).check(), Finding::Unchecked(_)));
}

/// What a real register did for clients that each take up to `span` steps. One in `timeouts` gets no answer.
fn real(seed: u64, count: i64, values: i64, span: i64, timeouts: u32) -> Vec<Timed> {
    let (mut random, mut held) = (StdRng::seed_from_u64(seed), 0);
    let operations = (1..=count).map(|nth| {
        let [old, new] = [(); 2].map(|()| random.random_range(0..values));
        let (is_answered, is_applied) = (!random.random_ratio(1, timeouts), random.random());
        let (action, next) = match random.random_range(0..4) {
            0 => (read(held), held),
            1 => (write(new), new),
            2 => (replace(held, new), new),
            _ if old == held => (replace(old, new), new),
            _ if is_answered => (refuse(old, new), held),
            _ => (replace(old, new), held),
        };
        held = if is_answered || is_applied { next } else { held };
        let [before, after] = [(); 2].map(|()| random.random_range(0..span * 5));
        (action, nth * 10 - before, is_answered.then_some(nth * 10 + after))
    });
    [(write(0), -999, Some(-999))].into_iter().chain(operations).collect()
}

#[test]
fn dozens_of_timeouts_hide_neither_a_pass_nor_a_failure() {
    for (seed, values) in [(1, 5), (2, 5), (3, 1 << 40), (4, 1 << 40)] {
        let operations = real(seed, 1000, values, 3, 30);
        assert_eq!(history(operations.clone()).check(), Finding::Linearizable);
        let broken = history(operations.into_iter().chain([(read(-1), 20_000, Some(20_001))]));
        assert_eq!(broken.check(), Finding::NotLinearizable(broken.operations.last().unwrap()), "{seed}");
    }
}

/// Clients that each do one operation after another on a real register. So many in a hundred changes time out, and half of
/// those take effect up to twenty operations late.
fn clients(seed: u64, clients: i64, count: i64, values: i64, timeouts: u32) -> Vec<Timed> {
    let (mut random, mut planned) = (StdRng::seed_from_u64(seed), Vec::new());
    for _ in 0..clients {
        let mut now_ns = 0;
        for _ in 0..count / clients {
            let (call_ns, acts_ns) = (now_ns, now_ns + random.random_range(100..1000));
            now_ns = acts_ns + random.random_range(100..1000);
            let kind = random.random_range(0..3);
            let is_answered = kind == 0 || !random.random_ratio(timeouts, 100);
            let late_ns = random.random::<bool>().then(|| acts_ns + random.random_range(0..20_000));
            planned.push((
                if is_answered { Some(acts_ns) } else { late_ns },
                kind,
                call_ns,
                is_answered.then_some(now_ns),
            ));
        }
    }
    planned.sort();
    let mut held = 0;
    let operations = planned.into_iter().map(|(acts_ns, kind, call_ns, return_ns)| {
        let [old, new] = [(); 2].map(|()| random.random_range(0..values));
        let (action, next) = match kind {
            0 => (read(held), held),
            1 => (write(new), new),
            _ if old == held => (replace(old, new), new),
            _ if return_ns.is_some() => (refuse(old, new), held),
            _ => (replace(old, new), held),
        };
        held = if acts_ns.is_some() { next } else { held };
        (action, call_ns, return_ns)
    });
    [(write(0), -9, Some(-9))].into_iter().chain(operations).collect()
}

#[test]
fn histories_of_the_stated_size_are_decided_either_way_whatever_timed_out() {
    for (threads, count, values, timeouts) in [(5, 10_000, 1 << 40, 0), (5, 10_000, 5, 10), (1, 2000, 50, 30)] {
        let mut history = history(clients(1, threads, count, values, timeouts));
        assert_eq!(is_linearizable(&history.operations, i64::MAX), Some(true), "{values} values");
        history.operations.push(Operation { action: read(-1), call_ns: 1 << 40, return_ns: Some(1 << 40) });
        assert_eq!(is_linearizable(&history.operations, i64::MAX), Some(false), "{values} values");
    }
}

/// Tries every order.
fn fits(held: &Value, left: &[&Operation]) -> bool {
    let Some(first_return_ns) = left.iter().filter_map(|operation| operation.return_ns).min() else { return true };
    left.iter().enumerate().filter(|(_, operation)| operation.call_ns <= first_return_ns).any(|(nth, operation)| {
        let next = match &operation.action {
            Action::Write(new) => new,
            Action::CompareAndSet(old, new) if old == held => new,
            Action::Read(value) if value == held => held,
            Action::RefusedCompareAndSet(old, _) if old != held => held,
            _ => return false,
        };
        fits(next, &[&left[..nth], &left[nth + 1..]].concat())
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 3000, ..Default::default() })]

    #[test]
    fn it_agrees_with_trying_every_order(steps in prop::collection::vec((0..4usize, 0..3i64, 0..3i64, 0..12i64, -4..5i64), 0..8)) {
        let operations = steps.into_iter().map(|(kind, old, new, call_ns, lasting_ns)| {
            let action = [read(old), write(new), replace(old, new), refuse(old, new)][kind].clone();
            (action, call_ns, (lasting_ns >= 0).then_some(call_ns + lasting_ns))
        });
        let history = history([(write(0), -9, Some(-9))].into_iter().chain(operations));
        let expected = fits(&Value::null(), &history.operations.iter().collect::<Vec<_>>());
        assert_eq!(is_linearizable(&history.operations, i64::MAX), Some(expected));
        if let Finding::NotLinearizable(named) = history.check() {
            let returns_ns = history.operations.iter().filter_map(|it| it.return_ns);
            assert_eq!(named.return_ns, returns_ns.filter(|ns| is_linearizable(&history.operations, *ns) == Some(false)).min());
        }
        for rigour in [Rigour::Exact, Rigour::Generous, Rigour::Frugal(1)] {
            let swept = order::sweep_with(&Register::new(&history.operations, i64::MAX), rigour);
            assert!(swept == Some(expected) || swept.is_none() && rigour != Rigour::Exact, "{rigour:?}");
        }
    }
}
