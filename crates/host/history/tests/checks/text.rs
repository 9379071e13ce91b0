//! However a history is spelled and cut, it means the same, and one that is malformed is no pass.

use crate::{cause, judge, store::*};
use lockstep_history::{Faults, Level::*, Model::*, Reader, Settings, Verdict, kept};
use proptest::prelude::*;

const JSON: &str = r#"{"type":"invoke","process":0,"f":"write","value":{"a":[1.0,"é\n"],"b":-12345678901234567890}}
{"type":"ok","process":0,"f":"write"}
{"type":"invoke","process":1,"f":"read","value":null}
{"type": "ok", "process": 1, "f": "read", "value": {"b": -12345678901234567890, "a": [1, "\u00e9\n"]}}
"#;
const EDN: &str = r#"; A comment with {"braces"}
[#jepsen.history.Op{:type :invoke, :process 0, :f :write, :value {:a (1.0M "é\n"), :b -12345678901234567890N}}
 {:process :nemesis, :type :info, :f :start, :value #{:n1 :n2}} ; and another
 {:type :ok, :process 0, :f :write}
 {:type :invoke, :process 1, :f :read, :value nil}
 {:type :ok, :process 1, :f :read,
  :value {:b -12345678901234567890, "a" [1 "é\n"]}}]"#;

#[test]
fn both_forms_are_read_wherever_their_text_is_cut() {
    for text in [JSON, EDN] {
        for (text, expected) in [(text.to_owned(), "pass"), (text.replacen("1.0", "1.5", 1), "nonlinearizable")] {
            for cut in 0..text.len() {
                let mut reader = Reader::new(Settings { model: Some(Register), ..Settings::default() }).in_parallel();
                <[_; 2]>::from(text.as_bytes().split_at(cut)).into_iter().for_each(|piece| reader.read(piece));
                assert_eq!(cause(&reader.judge(Faults::Unknown)[0]), expected, "{cut}");
            }
        }
    }
}

#[test]
fn parallel_parsing_changes_nothing_even_if_operations_span_lines() {
    let mut text = Vec::new();
    write_history(Store::Locks, 1, 5000, &mut text).unwrap();
    let expected = judge(&text, ListAppend, Serializable);
    for text in [String::from_utf8(text.clone()).unwrap().replace(",\"f\"", ",\n\"f\"").into_bytes(), text] {
        let settings = Settings { model: Some(ListAppend), level: Some(Serializable), ..Settings::default() };
        let mut reader = Reader::new(settings).in_parallel();
        text.chunks(700_001).for_each(|piece| reader.read(piece));
        let judged = reader.judge(Faults::Unknown).remove(0);
        assert_eq!((judged.report, judged.anomalies), (expected.report.clone(), expected.anomalies.clone()));
    }
}

#[test]
fn a_malformed_history_is_unchecked_and_its_line_is_named() {
    let deep = format!("{{\"value\":{}", "[".repeat(100_000));
    for (more, why) in [
        (r#"{"type":"ok","process":7,"f":"read"}"#, "line 5: an operation ends that its process has not invoked"),
        (r#"{"type":"okay"}"#, "line 5: its `type`"),
        (r#"{"type":"invoke","f":"frob"}"#, "line 5: its `f` is \"frob\""),
        (r#"{"type":"invoke","f":"cas","value":[1]}"#, "line 5: [OLD, NEW] was expected"),
        (r#"{"type":"invoke","f":"read""#, "line 5: the text ends in the middle"),
        (r#"{"type":"invoke","value":NaN}"#, "line 5: a value was expected"),
        (r#"{"type":"invoke","value":1x}"#, "line 5: a number is malformed"),
        (r#"{"type":"open","model":"set","level":"serializable"}"#, "has no level"),
        ("17 ", "line 5: an operation must be a map"),
        ("[", "the text ends in the middle"),
        (&deep, "nested too deeply"),
    ] {
        let verdict = judge(format!("{JSON}{more}"), Register, Linearizable).verdict;
        assert!(matches!(&verdict, Verdict::Unchecked(found) if found.contains(why)), "{more}: {verdict:?}");
    }
    assert!(cause(&judge("[]", Register, Linearizable)).contains("no operation"));
}

#[test]
fn members_histories_are_joined_in_time_and_one_members_instances_are_not() {
    const UNREAD: &str = "h checks nothing, since no completed read of it saw a write";
    let kept = |member: &str, at_ns, function: &str, value: &str| {
        let fields = [r#""type":"open","model":"register""#, r#""type":"invoke""#, r#""type":"ok""#];
        let line = |fields| {
            format!(r#"{{"lockstep_history":"h","instance":"{at_ns}",{fields},"f":"{function}","value":{value}}}"#)
        };
        fields.map(|fields| [kept::stamped(line(fields).as_bytes(), member, at_ns), b"\n".to_vec()].concat()).concat()
    };
    let causes =
        |texts: &[&[u8]]| Vec::from_iter(kept::judge(texts, 9, Settings::default(), Faults::Unknown).iter().map(cause));
    let write = kept("a", 5, "write", "1");
    for (at_ns, expected) in [(4, UNREAD), (6, "nonlinearizable"), (10, UNREAD)] {
        assert_eq!(causes(&[&write, &kept("b", at_ns, "read", "null")]), [expected]);
    }
    assert_eq!(causes(&[&[write, kept("a", 6, "read", "null")].concat()]), [UNREAD, UNREAD]);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 3000, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn no_damage_makes_it_panic(seed in 0..20u64, damage in prop::collection::vec((any::<usize>(), r#"[-0-9{}\[\]",:\\é#;n]"#), 1..4)) {
        let mut text = EDN.as_bytes().to_vec();
        if seed > 0 {
            text.clear();
            write_history(Store::DirtyReads, seed, 20, &mut text).unwrap();
        }
        for (place, other) in damage {
            let place = place % text.len();
            text.splice(place..=place, other.bytes());
        }
        judge(&text, ListAppend, StrictSerializable);
        judge(&text, Register, Linearizable);
    }
}

#[test]
fn a_file_as_people_have_it_is_read_rightly_or_refused_with_its_cause() {
    let sound = crate::serial("write 1; read nil>1");
    for (text, expected) in [
        (format!("\u{feff}{sound}"), "pass"),
        (format!("{{:process :nemesis :value [1/2 #object[java.lang.Thread 0x1f3a \"main\"]]}}\n{sound}"), "pass"),
        (crate::serial("write [a 1]; write [b 2]; read [a nil]>[a 1]"), "jepsen.independent"),
        (format!("{{:type :open :model :register :recover_within 5}}\n{sound}"), "in place of \"recover_within\""),
    ] {
        let found = cause(&judge(&text, Register, Linearizable));
        assert!(found.contains(expected), "{text}: {found}");
    }
}
