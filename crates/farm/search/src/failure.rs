//! When two runs fail the same way.

use lockstep_api::FailureKind;
use lockstep_episode::Episode;
use lockstep_record::{Cause, Outcome, Record, signs::shape};
use std::collections::BTreeSet;

/// The ways in which a run failed: the one that ended it, and then any other assertion that broke before it had stopped.
pub fn all(record: &Record) -> Vec<FailureKind> {
    let Some(outcome @ (Outcome::Fail | Outcome::Timeout)) = record.outcome else { return Vec::new() };
    let (reason, is_assertion) = (record.reason.clone().unwrap_or_default(), record.cause() == Some(Cause::Assertion));
    let broken = record.assertions.iter().filter(|assertion| assertion.broken).map(|assertion| &assertion.message);
    let (named, others): (Vec<_>, Vec<_>) =
        broken.partition(|message| is_assertion && reason.ends_with(&format!(" {message:?}")));
    // What a member printed last says nothing of why it hangs, or of which assertion it broke.
    let culprit = record.members.iter().find(|member| Some(&member.name) == record.culprit.as_ref());
    let exited = culprit.filter(|member| outcome == Outcome::Fail && !is_assertion && member.exit_code.is_some());
    let first = FailureKind {
        outcome,
        member: record.culprit.clone(),
        status: exited.and_then(|member| member.exit_code),
        assertion: named.first().copied().cloned(),
        reason,
        message: exited
            .and_then(|member| member.signs.as_ref())
            .map(|signs| signs.last_words.clone())
            .unwrap_or_default(),
    };
    let other = |message: &String| FailureKind {
        outcome,
        member: None,
        status: None,
        assertion: Some(message.clone()),
        reason: format!("the assertion {message:?} was broken too"),
        message: String::new(),
    };
    [first].into_iter().chain(others.into_iter().map(other)).collect()
}

/// The same failure, though perhaps of another member of the same table.
pub fn alike(episode: &Episode, one: &FailureKind, other: &FailureKind) -> bool {
    let [one, other] = [one, other].map(|kind| {
        (
            kind.outcome,
            kind.member.as_deref().map(|member| episode.table_of(member)),
            kind.status,
            &kind.assertion,
            shape(&kind.reason),
            shape(&kind.message),
        )
    });
    one == other
}

pub fn same(episode: &Episode, one: &FailureKind, other: &FailureKind) -> bool {
    one.member == other.member && alike(episode, one, other)
}

/// What a pattern of `mute` is matched against.
pub fn messages(failure: &FailureKind) -> [&str; 3] {
    [&failure.reason, &failure.message, failure.assertion.as_deref().unwrap_or_default()]
}

/// The patterns of an episode's `mute` and of its sweeps'.
pub fn patterns(episode: &Episode) -> Vec<String> {
    let of_sweeps = episode.sweeps.iter().flat_map(|sweep| &sweep.mute);
    BTreeSet::from_iter(episode.mute.iter().chain(of_sweeps)).into_iter().cloned().collect()
}
