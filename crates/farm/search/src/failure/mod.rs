//! The ways in which a run failed, and when two are the same. Whatever groups failures goes by [`Signature`].

mod groups;

pub use groups::{Comparison, Fingerprint, Groups, compare, resemblance};

use itertools::Itertools;
use lockstep_api::FailureKind;
use lockstep_episode::{Episode, mutes, mutes_assertion, mutes_test};
use lockstep_record::{
    Cause, Complaint, Outcome, Record, without_farewells,
    wording::{quotes_values, wording},
};
use serde_json::json;
use std::collections::BTreeSet;

const REASON_BYTES: usize = 1000;

/// The ways in which a run failed: the one that ended it, or each test that failed in it, and then any other assertion
/// that broke before it had stopped.
pub fn all(record: &Record) -> Vec<FailureKind> {
    let Some(outcome @ (Outcome::Fail | Outcome::Timeout)) = record.outcome else { return Vec::new() };
    let (reason, is_assertion) = (record.reason.clone().unwrap_or_default(), record.cause() == Some(Cause::Assertion));
    let broken = record.assertions.iter().filter(|assertion| assertion.broken).map(|assertion| &assertion.message);
    let told = assertion_of_command(&reason);
    let (named, others): (Vec<_>, Vec<_>) = broken
        .filter(|message| Some(*message) != told.as_ref())
        .partition(|message| is_assertion && reason.ends_with(&format!(" {message:?}")));
    // What a member printed last says nothing of which assertion it broke.
    let culprit = record.members.iter().find(|member| Some(&member.name) == record.culprit.as_ref());
    let exited = culprit.filter(|member| outcome == Outcome::Fail && !is_assertion && member.exit_code.is_some());
    let signs = exited.and_then(|member| member.signs.as_ref());
    let own = |Complaint { test, suite, message, place }| FailureKind {
        outcome,
        member: record.culprit.clone(),
        status: exited.and_then(|member| member.exit_code),
        assertion: named.first().copied().cloned(),
        reason: reason.clone(),
        message: Vec::from_iter([test.as_deref(), Some(&*message)].into_iter().flatten().filter(|it| !it.is_empty()))
            .join(": "),
        test,
        suite,
        place,
        table: None,
    };
    let other = |message: &String| FailureKind {
        member: None,
        status: None,
        assertion: Some(message.clone()),
        reason: format!("the assertion {message:?} was broken too"),
        ..own(Complaint::default())
    };
    let message = culprit.and_then(|member| member.hung_after.clone()).filter(|_| outcome == Outcome::Timeout);
    let hang = Complaint { message: message.unwrap_or_default(), ..Complaint::default() };
    let complaints = signs.map_or_else(|| vec![hang], |signs| signs.complaints());
    complaints.into_iter().map(own).chain(others.into_iter().map(other)).collect()
}

/// A test command's exit is an assertion too. This gives the one that a run's reason tells of, if it does.
fn assertion_of_command(reason: &str) -> Option<String> {
    let (command, _) = reason.strip_prefix("the test command ")?.rsplit_once(" exited with ")?.0.rsplit_once(" of ")?;
    Some(format!("{command} exits with 0"))
}

/// The same for a report, which also says why a run got no verdict, unless somebody stopped it.
pub fn named(episode: Option<&Episode>, record: &Record) -> Vec<FailureKind> {
    let in_episode = |it: FailureKind| {
        let table = episode.zip(it.member.as_ref()).map(|(episode, member)| episode.table_of(member).to_owned());
        FailureKind { table, ..it }
    };
    match record.outcome {
        Some(outcome @ (Outcome::Incomplete | Outcome::ClusterFailed)) if record.cause() != Some(Cause::Cancelled) => {
            let reason = record.reason.as_deref().unwrap_or_default();
            vec![FailureKind::new(outcome, &reason[..reason.floor_char_boundary(REASON_BYTES)])]
        }
        _ => all(record).into_iter().map(in_episode).collect(),
    }
}

/// Failures with equal signatures have one cause, as far as their words show.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Signature {
    outcome: Outcome,
    table: Option<String>,
    status: Option<i32>,
    assertion: Option<String>,
    /// Its first word. A subtest, parameters or the rest of a description count by their wording.
    test: Option<String>,
    suite: Option<String>,
    file: Option<String>,
    line: Option<String>,
    words: [String; 2],
}

impl Signature {
    /// Members of one table count as one.
    pub fn of(episode: &Episode, failure: &FailureKind) -> Self {
        let table = failure.member.as_deref().map(|member| episode.table_of(member).to_owned());
        let named = Self::of_named(failure);
        Self { table: named.table.as_ref().and(table), ..named }
    }

    /// Without its episode. A table that is not noted is taken to be its member's name without the number.
    fn of_named(failure: &FailureKind) -> Self {
        let unnumbered = || Some(failure.member.as_ref()?.trim_end_matches(char::is_numeric).to_owned());
        let places = failure.place.iter().flat_map(|all| all.split(", ")).filter_map(|place| place.split_once(':'));
        let [file, line] = <[Vec<_>; 2]>::from(places.unzip::<_, _, Vec<_>, Vec<_>>())
            .map(|all| (!all.is_empty()).then(|| all.join(" ")));
        // An assertion is the same whoever broke it, and whether or not another broke first.
        let assertion = failure.assertion.clone().or_else(|| assertion_of_command(&failure.reason));
        let reason = if assertion.is_some() { "" } else { &failure.reason };
        let of_part = |part| wording(part, file.as_ref().is_some_and(|file| quotes_values(file, part)));
        // Any number of threads may meet one bug, each with its own values.
        let parts = without_farewells(&failure.message).split(" ... ").map(of_part).unique();
        let message = parts.filter(|it| !it.is_empty()).join(" ");
        Self {
            outcome: failure.outcome,
            table: failure.table.clone().or_else(unnumbered).filter(|_| assertion.is_none()),
            status: failure.status,
            assertion,
            test: failure.test.as_ref().and_then(|test| test.split(['/', '[', ' ']).next()).map(str::to_owned),
            suite: failure.suite.clone(),
            file,
            line,
            words: [wording(reason, false), message],
        }
    }

    /// Batches store these, so a change here or in any of its parts takes another [`Fingerprint::RULE`].
    fn fingerprint(self) -> Fingerprint {
        let Self { outcome, table, status, assertion, test, suite, file, line, words } = self;
        let test = suite.into_iter().chain(test).reduce(|suite, test| format!("{suite} {test}"));
        let hash = blake3::hash(json!([outcome, table, status, assertion, test, file, words]).to_string().as_bytes());
        let line = lockstep_record::signs::hash(line.unwrap_or_default().bytes());
        Fingerprint(u64::from_le_bytes(std::array::from_fn(|nth| hash.as_bytes()[nth])), line)
    }

    /// To compare failures of different builds, since an edit moves lines, and may add some before a hang.
    pub fn in_any_build(mut self) -> Self {
        if self.outcome == Outcome::Timeout {
            self.words[1].clear();
        }
        Self { line: None, ..self }
    }
}

/// The same failure, though perhaps of another member of the same table.
pub fn alike(episode: &Episode, one: &FailureKind, other: &FailureKind) -> bool {
    Signature::of(episode, one) == Signature::of(episode, other)
}

/// The same, if their programs may differ.
pub fn alike_in_any_build(episode: &Episode, one: &FailureKind, other: &FailureKind) -> bool {
    Signature::of(episode, one).in_any_build() == Signature::of(episode, other).in_any_build()
}

pub fn same(episode: &Episode, one: &FailureKind, other: &FailureKind) -> bool {
    (one.member == other.member || one.assertion.is_some()) && alike(episode, one, other)
}

/// The first of each signature. Subtests may differ only in their values.
pub(crate) fn distinct(episode: &Episode, failures: Vec<FailureKind>) -> Vec<FailureKind> {
    failures.into_iter().unique_by(|failure| Signature::of(episode, failure)).collect()
}

/// Which of a run's failures a finding of that run is about. An earlier version may have worded it otherwise.
pub fn meant<'a>(episode: &Episode, all: &'a [FailureKind], named: &FailureKind) -> Option<&'a FailureKind> {
    let of_its_check = all.iter().rev().filter(|own| (&own.test, &own.assertion) == (&named.test, &named.assertion));
    of_its_check.max_by_key(|own| (alike(episode, own, named), own.message == named.message, own.place == named.place))
}

pub fn is_muted_by(FailureKind { outcome, reason, message, assertion, .. }: &FailureKind, pattern: &str) -> bool {
    if let Some(assertion) = assertion {
        return mutes_assertion(pattern, assertion, reason);
    }
    let whole = [reason, message].into_iter().filter(|part| !part.is_empty()).join(": ");
    let command = reason.strip_prefix("the test command ").and_then(|rest| rest.rsplit_once(" of "));
    let is_in = |text: &str| match command.filter(|_| *outcome == Outcome::Fail) {
        Some((command, _)) => mutes_test(pattern, command, text),
        None => mutes(pattern, text),
    };
    // A member that has printed a known failure has no excuse to hang after it.
    is_in(reason) || if mutes(pattern, message) { *outcome != Outcome::Timeout } else { is_in(&whole) }
}

/// The patterns of an episode's `mute` and of its sweeps'.
pub fn patterns(episode: &Episode) -> Vec<String> {
    let of_sweeps = episode.sweeps.iter().flat_map(|sweep| &sweep.mute);
    BTreeSet::from_iter(episode.mute.iter().chain(of_sweeps)).into_iter().cloned().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockstep_episode::Member;
    use lockstep_record::{
        MemberRecord,
        output::{Line, Stream},
        signs::Signs,
    };
    use std::collections::HashSet;

    fn signature(output: &str) -> Signature {
        Signature::of_named(&failures(output)[0])
    }

    fn failures(output: &str) -> Vec<FailureKind> {
        let lines = || output.lines().map(|text| Line { at_ns: 0, stream: Stream::Stdout, text: text.into() });
        let signs = Some(Signs::read(lines, &[], 0));
        let members = vec![MemberRecord { name: "m".into(), exit_code: Some(1), signs, ..MemberRecord::default() }];
        let record = Record { members, culprit: Some("m".into()), ..Record::failed(Cause::Exited, "m exited with 1") };
        named(Some(&Episode::new("e", vec![Member::new("m", ["true"])])), &record)
    }

    /// For each of some lines, whether its failure is new beside earlier ones, and the location that it resembles.
    fn compared(earlier: &[u64], now: &[u64]) -> Vec<(bool, Option<String>)> {
        let groups = |lines: &[u64]| {
            let mut groups = Groups::default();
            for line in lines {
                groups.add("e", None, &failures(&format!("thread 'main' panicked at a.rs:{line}:5:\nlost")), *line);
            }
            groups.list(100)
        };
        let mut now = groups(now);
        compare(&mut now, &groups(earlier));
        now.into_iter().map(|group| (group.new.unwrap(), group.resembles.map(|like| like.place))).collect()
    }

    #[test]
    fn a_moved_line_is_new_and_names_the_old_one_whether_or_not_that_still_fails() {
        let moved = (true, Some("a.rs:3".to_owned()));
        assert_eq!(compared(&[3], &[4]), std::slice::from_ref(&moved));
        assert_eq!(compared(&[3], &[4, 3]), [moved, (false, None)]);
        assert_eq!(compared(&[], &[4]), [(true, None)]);
    }

    #[test]
    fn one_line_that_has_gone_does_not_stand_for_two() {
        assert!(compared(&[5], &[6, 9]).iter().map(|(is_new, _)| *is_new).eq([true; 2]));
    }

    #[test]
    fn a_farewell_that_only_sometimes_comes_makes_no_other_cause() {
        for (cause, farewell) in
            [("fatal: bad ledger", "I0312 closed 5 connections, shutting down"), ("lost", "FAILED")]
        {
            assert_eq!(signature(cause), signature(&format!("{cause}\n{farewell}")));
        }
    }

    #[test]
    fn an_assertion_is_the_same_if_another_broke_first() {
        let broken = |reason| FailureKind { assertion: Some("a".into()), ..FailureKind::new(Outcome::Fail, reason) };
        let first = FailureKind { member: Some("m".into()), ..broken("m broke the assertion \"a\"") };
        assert_eq!(Fingerprint::of(&first), Fingerprint::of(&broken("the assertion \"a\" was broken too")));
    }

    #[test]
    fn so_is_a_test_commands_exit() {
        let first = FailureKind::new(Outcome::Fail, "the test command t/load of db exited with 1");
        let second =
            FailureKind { assertion: Some("t/load exits with 0".into()), ..FailureKind::new(Outcome::Fail, "") };
        assert_eq!(Fingerprint::of(&FailureKind { member: Some("db".into()), ..first }), Fingerprint::of(&second));
    }

    #[test]
    fn a_retry_knows_a_hang_after_another_line() {
        let episode = Episode::new("e", vec![Member::new("m", ["true"])]);
        let hang = |line: &str| FailureKind { message: line.into(), ..FailureKind::new(Outcome::Timeout, "") };
        assert_eq!(Fingerprint::within(&episode, &hang("begun")), Fingerprint::within(&episode, &hang("flushed")));
    }

    #[test]
    fn a_run_counts_once_in_a_group() {
        let mut groups = Groups::default();
        groups.add("e", None, &failures("--- FAIL: TestA/1 (0.00s)\n--- FAIL: TestA/2 (0.00s)"), 1);
        assert!(groups.list(2).iter().map(|group| (group.count, group.rate)).eq([(1, 0.5)]));
    }

    #[test]
    fn five_causes_in_varied_words_give_five_groups() {
        let mut random = oorandom::Rand64::new(1);
        let outputs = (0..3000).map(|nth| {
            let (id, count) = (random.rand_u64() as u32, random.rand_range(1..500));
            let word = |letters: &[u8]| {
                String::from_iter((0..5).map(|at| letters[(id >> (5 * at)) as usize % letters.len()] as char))
            };
            let (pod, key) = (word(b"bcdfghjklmnpqrstvwxz2456789"), word(b"abcdefghijklmnopqrstuvwxyz"));
            match nth % 5 {
                0 => format!("--- FAIL: TestPods (0.{count}s)\n    a_test.go:9: web-{id:08x}-{pod} is not ready\nFAIL"),
                1 => format!("Traceback (most recent call last):\n  File \"/a.py\", line 3, in f\nKeyError: '{key}'"),
                2 => format!("Exception in thread \"t-{count}\" a.Stale: {id:08x}\n\tat a.B.c(B.java:7)"),
                3 => format!("thread 'main' ({id}) panicked at src/a.rs:2:5:\nterm {count} went back"),
                _ => format!(
                    "wrote {key}\nlost {count} write{} of key '{key}'\nFAILED",
                    if count > 1 { "s" } else { "" }
                ),
            }
        });
        assert_eq!(HashSet::<_>::from_iter(outputs.map(|output| signature(&output))).len(), 5);
    }

    #[test]
    fn failures_that_differ_in_their_test_their_place_or_their_words_stay_apart() {
        for (output, [one, other]) in [
            ("--- FAIL: TestCase% (0.00s)\nFAIL", ["1", "2"]),
            ("--- FAIL: TestA/% (0.00s)\nFAIL", ["put", "get"]),
            ("--- FAIL: TestA (0.00s)\n    a_test.go:9: %\nFAIL", ["lost", "stale"]),
            ("panic: nil map\ngoroutine 1 [running]:\nmain.f()\n\t/%.go:9 +0x1", ["wal", "raft"]),
            ("Traceback (most recent call last):\n  File \"a.py\", line %, in f\nAssertionError", ["3", "4"]),
            ("Exception in thread \"main\" java.lang.NullPointerException\n\tat a.B.c(B.java:%)", ["3", "4"]),
            ("thread 'main' panicked at a.rs:%:5:\nassertion `left == right` failed", ["3", "4"]),
            ("%\nFAILED", ["lost", "stale"]),
            ("got status %", ["404", "500"]),
            ("--- FAIL: TestA (0.00s)\nFAIL\nFAIL\ta.org/%/store\t0.1s", ["client", "server"]),
            ("FAILED test_%.py::test_a - assert False", ["store", "web"]),
            ("  File \"a.py\", line 3, in f\nCalledProcessError: Command '['%', 'x']' returned 1", ["grep", "pidof"]),
            ("  File \"a.py\", line 3, in f\nAttributeError: 'Node' has no attribute '%'", ["term", "log"]),
            ("error: timed out\n%, exiting", ["lost", "stale"]),
        ] {
            let [one, other] = [one, other].map(|part| signature(&output.replace('%', part)));
            assert_ne!(one, other);
        }
    }

    #[test]
    fn each_exception_of_a_chain_keeps_its_file_and_its_own_rule_for_quotes() {
        let chain = |key, file, check| {
            let link = "The above exception was the direct cause of the following exception:";
            let cause = format!("  File \"a.py\", line 3, in f\nKeyError: '{key}'");
            signature(&format!("{cause}\n{link}\n  File \"{file}.py\", line 4, in f\nFailed: '{check}'")).in_any_build()
        };
        let others = [chain("bob", "a", "durable"), chain("alice", "b", "durable"), chain("alice", "a", "ordered")];
        assert_eq!(others.map(|other| other == chain("alice", "a", "durable")), [true, false, false]);
    }

    #[test]
    fn a_bug_is_the_same_however_many_threads_meet_it() {
        let panic = |key: &&str| format!("thread 'w' panicked at a.rs:2:5:\nlost key '{key}'\n");
        let threads = |keys: &[&str]| signature(&(keys.iter().map(panic).join("") + "a worker failed"));
        assert_eq!(threads(&["alice"]), threads(&["bob", "carol", "dave"]));
    }

    #[test]
    fn the_quotes_of_tap_hide_no_word() {
        let report = |word| signature(&format!("not ok 1 - it\n  error: '{word}'\n  stack: |-\n    f (/a.js:1:5)"));
        assert_ne!(report("timeout"), report("corrupt"));
    }

    #[test]
    fn an_edit_that_moves_a_line_makes_no_other_failure() {
        let [old, new] = [3, 4].map(|line| signature(&format!("thread 'main' panicked at a.rs:{line}:5:\nlost")));
        assert_eq!(old.in_any_build(), new.in_any_build());
    }

    #[test]
    fn a_members_exit_mutes_none_of_its_test_commands() {
        let reason = "the test command main/finally_x of db exited with 1";
        let failure = serde_json::from_value(json!({"outcome": "fail", "reason": reason, "message": ""})).unwrap();
        let patterns = ["db", "db exited with 1", "finally_x", reason];
        assert_eq!(patterns.map(|pattern| is_muted_by(&failure, pattern)), [false, false, true, true]);
    }
}
