//! The models beside list-append, and recovery.

use crate::{cause, judge, serial};
use itertools::Itertools;
use lockstep_history::{Faults, Level::*, Model::*, Reader, Settings};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::json;

#[test]
fn each_planted_anomaly_is_named_and_its_twin_passes() {
    for (model, level, operations, expected) in [
        (Set, Linearizable, "add 1; add 2?; add 3!; read #{1}; read [2 1]", "pass"),
        (Set, Linearizable, "add 1; add 2; read [1]", "lost-write"),
        (Set, EventuallyConsistent, "add 1; add 2?; read [1 2]; read [1]", "lost-write"),
        (Set, Linearizable, "add 1; read []; read [1]", "stale-read"),
        (Set, EventuallyConsistent, "add 1; read []; read [1]", "pass"),
        (Set, Linearizable, "add 1; add 2!; read [1 2]", "aborted-read"),
        (Set, Linearizable, "add 1; read [1 2]; add 2; read [1 2]", "unexpected-value"),
        (Set, Linearizable, "add 1; read [1 1]", "duplicate"),
        (Set, Linearizable, "add 1; read [1]; add 2; read nil?", "after its last `add`"),
        (Set, EventuallyConsistent, "add 1; read []; add 2", "after its last `add`"),
        (Set, Linearizable, "add 1!; read []", "nothing was added"),
        (Queue, Linearizable, "enqueue 1; enqueue 2?; enqueue 3; dequeue 1; dequeue nil!; drain [3 2]", "pass"),
        (Queue, AtLeastOnce, "enqueue 1; enqueue 2; dequeue 2; dequeue nil; drain []", "lost-message"),
        (Queue, AtLeastOnce, "enqueue 1; dequeue 1?; drain []", "pass"),
        (Queue, AtLeastOnce, "enqueue 1; dequeue nil?; drain []", "may have taken"),
        (Queue, AtLeastOnce, "enqueue 1; enqueue 2; dequeue nil?; drain []", "lost-message"),
        (Queue, AtLeastOnce, "enqueue 1; enqueue 2; drain nil?; drain []", "may have taken"),
        (Queue, AtLeastOnce, "enqueue 1; dequeue 1; drain [1]", "pass"),
        (Queue, ExactlyOnce, "enqueue 1; dequeue 1; drain [1]", "duplicate"),
        (Queue, ExactlyOnce, "enqueue 1; enqueue 2; drain [2 1]", "pass"),
        (Queue, Linearizable, "enqueue 1; enqueue 2; drain [2 1]", "reordering"),
        (Queue, Linearizable, "enqueue 1; enqueue 2; dequeue 2; drain [1]", "reordering"),
        (Queue, AtLeastOnce, "enqueue 1!; enqueue 2; drain [1 2]", "aborted-read"),
        (Queue, AtLeastOnce, "enqueue 1; drain [1 2]", "unexpected-value"),
        (Queue, AtLeastOnce, "drain []; enqueue 1", "no `drain`"),
        (Queue, AtLeastOnce, "enqueue 1; enqueue 1; drain [1]", "enqueued twice"),
        (
            Log,
            Linearizable,
            "send a>[0 a]; send b?; send c>[3 c]; poll 0>[[0 a] [1 b]]; poll 2>[[3 c]]; poll 4>[]",
            "pass",
        ),
        (Log, AtLeastOnce, "send a>[0 a]; send b>[1 b]; poll 0>[[1 b]]", "lost-message"),
        (Log, AtLeastOnce, "send a>[0 a]; send b>[1 b]; poll 0>[[0 a]]; poll 1>[]", "lost-message"),
        (Log, AtLeastOnce, "send a>[0 a]; poll 0>[]; poll 0>[[0 a]]", "pass"),
        (Log, AtLeastOnce, "send a>[0 a]; send b>[1 b]; poll 0>[[0 a]]", "no `poll`"),
        (Log, AtLeastOnce, "send a>[0 a]; send b>[0 b]; poll 0>[[0 b]]", "incompatible-order"),
        (Log, AtLeastOnce, "send a>[1 a]; poll 0>[[0 a] [1 a]]", "pass"),
        (Log, ExactlyOnce, "send a>[1 a]; poll 0>[[0 a] [1 a]]", "duplicate"),
        (Log, ExactlyOnce, "send a>[1 a]; send b>[0 b]; poll 0>[[0 b] [1 a]]", "pass"),
        (Log, Linearizable, "send a>[1 a]; send b>[0 b]; poll 0>[[0 b] [1 a]]", "reordering"),
        (Log, AtLeastOnce, "send a>[0 a]; send b>[1 b]; poll 0>[[1 b] [0 a]]", "reordering"),
        (Log, AtLeastOnce, "send a>[0 a]; send b!; poll 0>[[0 a] [1 b]]", "aborted-read"),
        (Log, AtLeastOnce, "send a>[0 a]; poll 0>[[0 a] [1 b]]", "unexpected-value"),
        (RwRegister, StrictSerializable, "txn [[:w x 1]]; txn [[:w x 2]]?; txn [[:r x 1]]; txn [[:r x 2]]", "pass"),
        (RwRegister, StrictSerializable, "txn [[:w x 1]]; txn [[:w x 2]]; txn [[:r x 1]]", "G-single-process"),
        (RwRegister, Serializable, "txn [[:w x 1]]; txn [[:w x 2]]; txn [[:r x 1]]", "pass"),
        (
            RwRegister,
            StrictSerializable,
            "txn [[:w x 1]]?; txn [[:w x 2]]?; txn [[:r x 1]]; txn [[:r x 2]]; txn [[:r x 1]]",
            "incompatible-order",
        ),
        (RwRegister, ReadCommitted, "txn [[:w x 1]]!; txn [[:r x 1]]", "G1a"),
        (RwRegister, ReadCommitted, "txn [[:w x 1] [:w x 2]]; txn [[:r x 1]]", "G1b"),
        (
            RwRegister,
            SnapshotIsolation,
            "txn [[:w x 1]]; txn [[:r x 1] [:w x 2]]; txn [[:r x 1] [:w x 3]]",
            "lost-update",
        ),
        (RwRegister, Serializable, "txn [[:r x nil] [:w y 1]]; txn [[:r y nil] [:w x 1]]", "G2-item"),
        (Bank, SnapshotIsolation, "read {0 5 1 5}; transfer {}; read {0 4 1 6}", "pass"),
        (Bank, SnapshotIsolation, "read {0 5 1 5}; transfer {}; read {0 4 1 5}", "wrong-total"),
        (Bank, SnapshotIsolation, "read {0 5 1 5}; transfer {}; read {0 -1 1 11}", "negative-balance"),
        (Bank, SnapshotIsolation, "read {0 5 1 5}; transfer {}!; read {0 5 1 5}", "after a transfer"),
        (Bank, SnapshotIsolation, "transfer {}; read {0 5 1 5}", "only one read"),
        (Register, Linearizable, "write 1; cas [1 2]?; read 2.0", "pass"),
        (Register, Linearizable, "write 1; cas [1 2]!; read 2", "nonlinearizable"),
        (Register, Linearizable, "write 1; refused-cas [1 2]", "nonlinearizable"),
        (Register, Linearizable, "write 1; read-all {}", "nonlinearizable"),
        (Register, Linearizable, "write 1?; read nil!", "none of its operations completed"),
        (ListAppend, Serializable, "txn [[:append x 1]]; txn [[:r y nil]]", "saw an append"),
        (ListAppend, Serializable, "txn [[:append x 1]]?; txn [[:append x 1]]", "twice"),
        (ListAppend, Serializable, "txn [[:append x 1]]!; txn [[:append x 1]]; txn [[:r x [1]]]", "pass"),
    ] {
        let found = cause(&judge(serial(operations), model, level));
        assert!(found.contains(expected), "{operations}: {found}");
    }
}

/// No two of their ends are at one time.
fn draw_spans(luck: &mut StdRng, count: usize) -> Vec<[usize; 2]> {
    let span = |nth| {
        let call = luck.random_range(0..30);
        [16 * call + nth, 16 * (call + luck.random_range(0..10)) + 8 + nth]
    };
    (0..count).map(span).collect()
}

fn text_of(spans: &[[usize; 2]], operations: &[(&str, serde_json::Value)]) -> String {
    let lines = (0..).zip(spans.iter().zip(operations)).flat_map(|(process, ([call, end], (function, value)))| {
        [(call, "invoke"), (end, "ok")]
            .map(|(at, kind)| (at, json!({"type": kind, "process": process, "f": function, "value": value})))
    });
    lines.sorted_by_key(|(at, _)| **at).map(|(_, line)| line).join("\n")
}

/// All orders that keep that of time.
fn orders(spans: &[[usize; 2]]) -> impl Iterator<Item = Vec<usize>> {
    let keeps_time = |order: &Vec<usize>| {
        order.iter().enumerate().all(|(nth, one)| order[nth..].iter().all(|later| spans[*later][1] > spans[*one][0]))
    };
    (0..spans.len()).permutations(spans.len()).filter(keeps_time)
}

#[test]
fn a_set_is_sound_just_if_one_order_explains_all_elements() {
    let mut counts = [0; 2];
    for seed in 0..3000 {
        let luck = &mut StdRng::seed_from_u64(seed);
        let (spans, mut reads) = (draw_spans(luck, 5), [const { Vec::new() }; 5]);
        reads[2..].iter_mut().for_each(|read| read.extend((0..2).filter(|_| luck.random::<bool>())));
        let operations =
            Vec::from_iter((0..5).map(|nth| if nth < 2 { ("add", json!(nth)) } else { ("read", json!(reads[nth])) }));
        let explains = |order: &[usize], add: usize| {
            let place = order.iter().position(|it| *it == add).unwrap();
            order.iter().enumerate().all(|(nth, it)| *it < 2 || reads[*it].contains(&add) == (nth > place))
        };
        let exists = orders(&spans).any(|order| (0..2).all(|add| explains(&order, add)));
        let text = text_of(&spans, &operations);
        assert_eq!(judge(&text, Set, Linearizable).anomalies.is_empty(), exists, "{text}");
        counts[usize::from(exists)] += 1;
    }
    assert!(counts.iter().all(|count| *count > 200), "{counts:?}");
}

#[test]
fn a_queue_is_in_order_just_if_some_order_explains_it() {
    let mut counts = [0; 2];
    for seed in 0..3000 {
        let mut spans = draw_spans(&mut StdRng::seed_from_u64(seed), 6);
        spans[3..].iter_mut().flatten().for_each(|at| *at += 160);
        let operations =
            Vec::from_iter((0..6).map(|nth| (if nth < 3 { "enqueue" } else { "dequeue" }, json!(nth % 3))));
        let is_first_out = |order: Vec<usize>| {
            let mut queue = std::collections::VecDeque::new();
            order
                .into_iter()
                .all(|it| if it < 3 { (queue.push_back(it), true).1 } else { queue.pop_front() == Some(it - 3) })
        };
        let (exists, text) = (orders(&spans).any(is_first_out), text_of(&spans, &operations));
        assert_eq!(judge(&text, Queue, Linearizable).anomalies.is_empty(), exists, "{text}");
        counts[usize::from(exists)] += 1;
    }
    assert!(counts.iter().all(|count| *count > 200), "{counts:?}");
}

#[test]
fn a_write_must_succeed_soon_after_the_last_fault_if_clients_try() {
    // Each operation takes the first of two seconds. The fault ends at 1.5 s, so a write is due by 6.5 s.
    let over = Faults::Over { last_ns: Some(1_500_000_000), now_ns: 60_000_000_000 };
    for (operations, faults, expected) in [
        ("write 1; write 2!; write 3; read 3", over, "pass"),
        ("write 1; write 2!; write 2?; write 2!; write 3", over, "late-recovery"),
        ("write 1; write 2!; read 1; read 1; write 3!", over, "late-recovery"),
        ("write 1; write 2!", over, "did not keep writing"),
        ("write 1; read 1; read 1; read 1; write 3", over, "did not keep writing"),
        ("write 1; write 2", Faults::Ongoing { last_ns: None, is_calm: false }, "before its faults were over"),
        ("write 1; read 1", Faults::Over { last_ns: None, now_ns: 5 }, "pass"),
    ] {
        let mut reader =
            Reader::new(Settings { model: Some(Register), recovers_within: Some(5.0), ..Settings::default() });
        reader.read(serial(operations).as_bytes());
        let found = cause(&reader.judge(faults)[0]);
        assert!(found.contains(expected), "{operations}: {found}");
    }
}

#[test]
fn a_client_that_has_hung_since_before_the_fault_shows_no_late_recovery() {
    let mut reader = Reader::new(Settings { model: Some(Register), recovers_within: Some(5.0), ..Settings::default() });
    reader.read((serial("write 1") + "{:type :invoke :process 0 :f :write :value 2 :time 2000000000}").as_bytes());
    let found = cause(&reader.judge(Faults::Over { last_ns: Some(3_000_000_000), now_ns: 60_000_000_000 })[0]);
    assert!(found.contains("did not keep writing"), "{found}");
}

#[test]
fn what_the_last_read_lacks_is_lost_only_once_it_has_had_time_to_arrive() {
    // The write ends at 3 s, and the last read begins at 6 s.
    for (model, level, operations, loss) in [
        (Set, EventuallyConsistent, "add 1; add 2; read [1]; read [1]", "lost-write"),
        (Queue, AtLeastOnce, "enqueue 1; enqueue 2; dequeue 1; drain []", "lost-message"),
        (Log, AtLeastOnce, "send a>[0 a]; send b>[1 b]; poll 0>[[0 a]]; poll 1>[]", "lost-message"),
    ] {
        let over = |seconds: i64| Faults::Over { last_ns: Some(seconds * 1_000_000_000), now_ns: i64::MAX };
        for (settles_within, faults, expected) in [
            (None, Faults::Unknown, "read 30 s after"),
            (Some(3.1), Faults::Unknown, "may only be late"),
            (Some(3.0), Faults::Unknown, loss),
            (Some(3.0), over(2), loss),
            (Some(3.0), over(4), "may only be late"),
            (Some(3.0), Faults::Ongoing { last_ns: None, is_calm: false }, "may only be late"),
            (Some(0.0), Faults::Ongoing { last_ns: None, is_calm: false }, loss),
        ] {
            let (model, level) = (Some(model), Some(level));
            let mut reader = Reader::new(Settings { model, level, settles_within, ..Settings::default() });
            reader.read(serial(operations).as_bytes());
            let found = cause(&reader.judge(faults)[0]);
            assert!(found.contains(expected), "{operations} {settles_within:?} {faults:?}: {found}");
        }
    }
}

#[test]
fn write_skew_does_not_hide_a_stale_read() {
    let skew = |kind| {
        let line = |(process, steps)| format!("{{:type :{kind} :process {process} :value {steps}}}\n");
        [(1, "[[:r a []] [:append b 1]]"), (2, "[[:r b []] [:append a 1]]")].map(line).concat()
    };
    let text = [serial("txn [[:append x 1]]"), skew("invoke"), skew("ok"), serial("txn [[:r x []] [:r a [1]]]")];
    let text = text.concat().replacen(":process 0", ":process 3", 2);
    let found = judge(text, ListAppend, StrictSerializable).report.anomalies;
    assert_eq!(found, ["G2-item", "G-single-realtime"].map(|name| (name.to_owned(), 1)));
}
