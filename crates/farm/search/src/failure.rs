//! When two runs fail the same way.

use lockstep_api::FailureKind;
use lockstep_record::{Outcome, Record, signs::shape};

/// How a run failed, if it did.
pub fn of(record: &Record) -> Option<FailureKind> {
    let outcome = record.outcome.filter(|outcome| matches!(outcome, Outcome::Fail | Outcome::Timeout))?;
    let culprit = record.members.iter().find(|member| Some(&member.name) == record.culprit.as_ref());
    let broken = record.assertions.iter().find(|assertion| assertion.broken);
    // What a member printed last says nothing of why it hangs, or of which assertion it broke.
    let exited = culprit.filter(|member| outcome == Outcome::Fail && broken.is_none() && member.exit_code.is_some());
    Some(FailureKind {
        outcome,
        member: record.culprit.clone(),
        status: exited.and_then(|member| member.exit_code),
        assertion: broken.map(|assertion| assertion.message.clone()),
        reason: record.reason.clone().unwrap_or_default(),
        message: exited
            .and_then(|member| member.signs.as_ref())
            .map(|signs| signs.last_words.clone())
            .unwrap_or_default(),
    })
}

/// The same failure, though perhaps of another member of the same table.
pub fn alike(one: &FailureKind, other: &FailureKind) -> bool {
    let [one, other] = [one, other].map(|kind| {
        (
            kind.outcome,
            kind.member.as_deref().map(table),
            kind.status,
            &kind.assertion,
            shape(&kind.reason),
            shape(&kind.message),
        )
    });
    one == other
}

pub fn same(one: &FailureKind, other: &FailureKind) -> bool {
    one.member == other.member && alike(one, other)
}

/// The name of the table that made a member.
pub fn table(member: &str) -> &str {
    member.trim_end_matches(|c: char| c.is_ascii_digit())
}

/// What a pattern of `mute` is matched against.
pub fn messages(failure: &FailureKind) -> [&str; 3] {
    [&failure.reason, &failure.message, failure.assertion.as_deref().unwrap_or_default()]
}
