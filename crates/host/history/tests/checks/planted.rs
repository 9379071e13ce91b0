//! Each anomaly is caught and named, and a level that allows it passes.

use crate::{cause, judge, serial, store::*};
use lockstep_history::{Level::*, Model::ListAppend};

#[test]
fn each_simulated_store_passes_at_its_own_level_and_fails_above_it() {
    for (store, kept, broken, anomaly) in [
        (Store::LaggingReplica, Serializable, StrongSessionSerializable, "G-single-process"),
        (Store::Snapshots, StrongSnapshotIsolation, Serializable, "G2-item"),
        (Store::Locks, ReadCommitted, SnapshotIsolation, "G-single"),
        (Store::DirtyReads, ReadUncommitted, ReadCommitted, "incompatible-order"),
    ] {
        for seed in 0..5 {
            let mut text = Vec::new();
            write_history(store, seed, 2000, &mut text).unwrap();
            let found = judge(&text, ListAppend, broken).report.anomalies;
            assert!(found.iter().any(|(name, _)| name == anomaly), "{store:?} {seed} {found:?}");
            assert_eq!(cause(&judge(&text, ListAppend, kept)), "pass", "{store:?} {seed}");
        }
    }
}

#[test]
fn one_bug_has_one_cause_whatever_the_seed() {
    for (store, level, expected) in [
        (Store::Atomic, StrictSerializable, "pass"),
        (Store::Snapshots, StrictSerializable, "G2-item"),
        (Store::Locks, StrictSerializable, "G-single"),
        (Store::DirtyReads, StrictSerializable, "G1a"),
        (Store::Unlocked, ReadUncommitted, "G0"),
        (Store::Forgetful, ReadCommitted, "incompatible-order"),
    ] {
        for seed in 0..5 {
            let mut text = Vec::new();
            write_history(store, seed, 2000, &mut text).unwrap();
            assert_eq!(cause(&judge(&text, ListAppend, level)), expected, "{store:?} {seed}");
        }
    }
}

fn transactions(all: &str) -> String {
    let steps = all.replace("a ", ":append ").replace("r ", ":r ");
    serial(&itertools::join(steps.split("; ").map(|steps| format!("txn {steps}")), "; "))
}

#[test]
fn each_anomaly_is_named_at_the_weakest_level_that_forbids_it() {
    let long_fork = "[[a x 1]]; [[a y 1]]; [[r x [1]] [r y []]]; [[r x []] [r y [1]]]";
    for (all, allowed, forbidden, name) in [
        ("[[a x 1]]; [[r x [1 1]]]", None, ReadUncommitted, "duplicate"),
        ("[[a x 1]]; [[r x [1 7]]]", None, ReadUncommitted, "unexpected-value"),
        ("[[a x 1] [a x 2]]; [[r x [2 1]]]", None, ReadUncommitted, "misordered-appends"),
        ("[[r x [1]] [a x 1]]", None, ReadUncommitted, "future-read"),
        ("[[a x 1] [a y 1]]; [[a x 2] [a y 2]]; [[r x [1 2]] [r y [2 1]]]", None, ReadUncommitted, "G0"),
        ("[[a x 1]]!; [[r x [1]]]", Some(ReadUncommitted), ReadCommitted, "G1a"),
        ("[[a x 1] [a x 2]]; [[r x [1]]]", Some(ReadUncommitted), ReadCommitted, "G1b"),
        ("[[a x 1] [r y [1]]]; [[a y 1] [r x [1]]]", Some(ReadUncommitted), ReadCommitted, "G1c"),
        ("[[a x 1] [r x []]]; [[r x [1]]]", Some(ReadUncommitted), ReadCommitted, "internal"),
        ("[[a x 1] [a y 1]]; [[r x [1]] [r y []]]", Some(ReadCommitted), SnapshotIsolation, "G-single"),
        ("[[a x 0]]; [[r x [0]] [a x 1]]; [[r x [0]] [a x 2]]", Some(ReadCommitted), SnapshotIsolation, "lost-update"),
        (long_fork, Some(ReadCommitted), SnapshotIsolation, "G-nonadjacent"),
        ("[[r x []] [a y 1]]; [[r y []] [a x 1]]; [[r x [1]]]", Some(SnapshotIsolation), RepeatableRead, "G2-item"),
        ("[[a x 1]]; [[r x []]]; [[r x [1]]]", Some(Serializable), StrongSessionSnapshotIsolation, "G-single-process"),
    ] {
        assert_eq!(cause(&judge(transactions(all), ListAppend, forbidden)), name);
        allowed
            .iter()
            .for_each(|level| assert_eq!(cause(&judge(transactions(all), ListAppend, *level)), "pass", "{name}"));
    }
}

#[test]
fn a_stale_read_is_explained_by_its_two_transactions_however_much_lies_between() {
    let between = itertools::join((0..100).map(|nth| format!("[[a y {nth}] [r z []]]")), "; ");
    let writer = transactions("[[a x 1]]").replace(":process 0", ":process 1 :node n1");
    let text = writer + &transactions(&format!("[[a w 1]]; [[r w [1]]]; {between}; [[r x []]]"));
    assert_eq!(cause(&judge(&text, ListAppend, StrongSessionSerializable)), "pass");
    let expected = [
        "G-single-realtime in the history:",
        "  T1: read key x as [] (client 0, 204.000000s to 205.000000s)",
        "  T2: append 1 to key x (client 1, on n1, 0.000000s to 1.000000s)",
        "  T1 comes before T2, since T1 read key x as [], without the 1 that T2 appended.",
        "  But T2 comes before T1, since T2 ended before T1 began.",
    ];
    assert_eq!(judge(&text, ListAppend, StrictSerializable).anomalies[0].summary(), expected);
}
