//! What a history must show to pass, beside having an order that explains it.

use crate::{cause, judge, serial};
use lockstep_history::{Faults, Level, Level::*, Model, Model::*, Reader, Settings};

const UNREAD: &str = "was not read back after the last fault, at 3.500s";

fn cause_with(text: &str, settings: Settings, faults: Faults) -> String {
    let mut reader = Reader::new(settings);
    reader.read(text.as_bytes());
    cause(&reader.judge(faults)[0])
}

fn settings(model: Model, level: Level) -> Settings {
    Settings { model: Some(model), level: Some(level), ..Settings::default() }
}

/// The fault comes between the second operation and the third.
fn every_state_of_a_fault() -> [Faults; 3] {
    let (last_ns, now_ns) = (3_500_000_000, i64::MAX);
    let ongoing = Faults::Ongoing { last_ns: Some(last_ns), is_calm: false };
    [Faults::Over { last_ns: Some(last_ns), now_ns }, Faults::Held { last_ns, now_ns }, ongoing]
}

#[test]
fn every_model_at_every_level_owes_a_read_of_a_write_and_one_after_the_last_fault() {
    for (model, write, read, last_read) in [
        (Register, "write 1", "read 1", "read 1"),
        (ListAppend, "txn [[:append x 1]]", "txn [[:r x [1]]]", "txn [[:r x [1]]]"),
        (RwRegister, "txn [[:w x 1]]", "txn [[:r x 1]]", "txn [[:r x 1]]"),
        (Set, "add 1", "read [1]", "read [1]"),
        (Queue, "enqueue 1", "drain [1]", "drain []"),
        (Log, "send a>[0 a]", "poll 0>[[0 a]]", "poll 1>[]"),
        (Bank, "transfer {}", "read {0 1 1 9}", "read {0 1 1 9}"),
    ] {
        for &level in model.levels() {
            let settings = Settings { total: Some(10), ..settings(model, level) };
            let found = |operations: String, faults| cause_with(&serial(&operations), settings, faults);
            assert!(found(format!("{write}; {read}?"), Faults::Unknown).contains("checks nothing"), "{model} {level}");
            assert_eq!(found(format!("{write}; {read}"), Faults::Unknown), "pass", "{model} {level}");
            for faults in every_state_of_a_fault() {
                assert!(found(format!("{write}; {read}; {last_read}!"), faults).contains(UNREAD), "{model} {level}");
                assert_eq!(found(format!("{write}; {read}; {last_read}"), faults), "pass", "{model} {level}");
            }
        }
    }
}

#[test]
fn each_key_is_read_back_by_a_read_that_shows_what_it_held() {
    for (model, level, operations, expected) in [
        (ListAppend, Serializable, "txn [[:append x 1]]; txn [[:append y 1]]; txn [[:r x [1]]]", "its key y"),
        (ListAppend, Serializable, "txn [[:append x 1]]; txn [[:append x 2]]; txn [[:r x [1]]]", UNREAD),
        (
            ListAppend,
            Serializable,
            "txn [[:append x 1]]; txn [[:r x [1]]]; txn [[:append y 1]]; txn [[:r x [1]]]",
            "pass",
        ),
        (RwRegister, Serializable, "txn [[:w x 1]]; txn [[:r x 1]]; txn [[:r x nil]]", UNREAD),
        (Register, Linearizable, "write 1?; read 1; write 2!", UNREAD),
        (Register, Linearizable, "write 1; read 1; refused-cas [2 3]", UNREAD),
        (Register, Linearizable, "write 1; read 1; cas [1 2]", "pass"),
        (Register, Linearizable, "write 1; write nil; read nil", "pass"),
        (Register, Linearizable, "write 1!; read nil; read nil", "saw a write"),
        (ListAppend, Serializable, "txn [[:append x 1] [:r x [1]]]", "saw an append"),
        (RwRegister, ReadUncommitted, "txn [[:w x 1] [:w x 2]]; txn [[:r x 1]]; txn [[:r x 1]]", "pass"),
        (Bank, SnapshotIsolation, "transfer {}; read {}; read {}", "after a transfer"),
        (Bank, SnapshotIsolation, "transfer {}; read {0 5 1 5}; transfer {}; read {0 5 1 5}", "after a transfer"),
        (Bank, SnapshotIsolation, "read {0 5 1 5}; transfer {}; read {0 5 1 5}", "after a transfer"),
    ] {
        let found = cause_with(&serial(operations), settings(model, level), every_state_of_a_fault()[0]);
        assert!(found.contains(expected), "{operations}: {found}");
    }
}

#[test]
fn a_final_read_ends_its_keys_history_unless_a_write_follows() {
    let faults = Faults::Over { last_ns: Some(9_000_000_000), now_ns: i64::MAX };
    for (operations, expected) in [("write 1; read 1", "pass"), ("write 1; read 1; write 2", "was not read back")] {
        let text = serial(operations).replace(":f :read", ":final true :f :read");
        let found = cause_with(&text, settings(Register, Linearizable), faults);
        assert!(found.contains(expected), "{operations}: {found}");
    }
}

#[test]
fn a_refused_swap_is_no_recovery() {
    let text = serial("write 1; write 2!; cas [2 3]; write 2!; write 2!; read 1");
    let text = text.replace(":ok :process 0 :f :cas", ":ok :process 0 :f :refused-cas");
    let settings = Settings { recovers_within: Some(5.0), ..settings(Register, Linearizable) };
    let faults = Faults::Over { last_ns: Some(1_500_000_000), now_ns: 60_000_000_000 };
    assert_eq!(cause_with(&text, settings, faults), "late-recovery");
}

#[test]
fn each_nodes_last_read_owes_what_has_settled_whichever_comes_first() {
    for (model, level, write, [whole, lagging], loss) in [
        (Set, EventuallyConsistent, "add 1", ["read [1]", "read []"], "lost-write"),
        (Log, AtLeastOnce, "send a>[0 a]", ["poll 0>[[0 a]]", "poll 0>[]"], "lost-message"),
    ] {
        for (reads, who) in
            itertools::iproduct!([[whole, lagging], [lagging, whole]], [":process 1", ":node n :process 0"])
        {
            let text = serial(&format!("{write}; {}", reads.join("; ")));
            let (earlier, last) = text.split_at(text.rfind("{:type :invoke").unwrap());
            let text = earlier.to_owned() + &last.replace(":process 0", who);
            let (last_ns, now_ns) = (0, i64::MAX);
            for (seconds, faults, expected) in [
                (1.0, Faults::Unknown, loss),
                (1.0, Faults::Held { last_ns, now_ns }, loss),
                (1.0, Faults::Ongoing { last_ns: Some(last_ns), is_calm: true }, loss),
                (30.0, Faults::Unknown, "may only be late"),
            ] {
                let found =
                    cause_with(&text, Settings { settles_within: Some(seconds), ..settings(model, level) }, faults);
                assert!(found.contains(expected), "{text} {faults:?}: {found}");
            }
        }
    }
}

#[test]
fn one_anomaly_hides_no_other_among_other_transactions() {
    let skew = "txn [[:r a nil] [:w b 1]]; txn [[:r b nil] [:w a 1]]";
    let flapping = "txn [[:w x 1]]?; txn [[:w x 2]]?; txn [[:r x 1]]; txn [[:r x 2]]; txn [[:r x 1]]";
    let names = |operations: &str| {
        let found = judge(serial(operations), RwRegister, StrictSerializable).report.anomalies;
        Vec::from_iter(found.into_iter().map(|(name, _)| name))
    };
    let alone = names(skew);
    assert_eq!(names(&format!("{skew}; {flapping}")), [alone, vec!["incompatible-order".to_owned()]].concat());
}

#[test]
fn a_nemesis_may_say_what_is_no_number() {
    let text = format!("{{:process :nemesis :value [##NaN ##-Inf]}}\n{}", serial("write 1; read 1"));
    assert_eq!(cause(&judge(text, Register, Linearizable)), "pass");
}
