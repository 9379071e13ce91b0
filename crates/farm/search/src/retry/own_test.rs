//! A run is evidence of a fix only if the test that failed has run in it, and passed.

use crate::failure;
use lockstep_api::FailureKind;
use lockstep_record::{Cause, Outcome, Record, cases::Roll};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

/// The failures in question whose tests the failed run's runner listed, as it would list them if they passed.
#[derive(Default, Serialize, Deserialize)]
pub struct OwnTests(Vec<FailureKind>);

/// A member that lists no test says nothing of any: without `-v`, Go names only those that fail.
fn roll_of<'a>(failure: &FailureKind, record: &'a Record) -> Option<&'a Roll> {
    let member = record.members.iter().find(|member| Some(&member.name) == failure.member.as_ref())?;
    Some(&member.signs.as_ref()?.tests).filter(|roll| !roll.is_empty())
}

fn has_passed(failure: &FailureKind, roll: &Roll) -> Option<bool> {
    roll.has_passed(failure.test.as_deref()?, failure.suite.as_deref())
}

impl OwnTests {
    pub fn new<'a>(failures: impl Iterator<Item = &'a FailureKind>, failed: &Record) -> Self {
        let is_listed = |it: &&FailureKind| roll_of(it, failed).and_then(|roll| has_passed(it, roll)).is_some();
        Self(failures.filter(is_listed).cloned().collect())
    }

    /// A run in which nothing failed, and one of them did not pass, has no verdict.
    pub fn judge<'a>(&self, record: &'a Record) -> Cow<'a, Record> {
        let is_lacking = |it: &&FailureKind| roll_of(it, record).is_some_and(|roll| has_passed(it, roll) != Some(true));
        let is_over = matches!(record.cause(), None | Some(Cause::Early | Cause::Untried));
        let why = match self.0.iter().find(is_lacking).and_then(|it| it.test.as_ref()) {
            _ if !is_over || !failure::all(record).is_empty() => return Cow::Borrowed(record),
            Some(test) => format!("the test that failed, {test}, was skipped or did not run"),
            None if record.outcome == Some(Outcome::Skipped) => "every test was skipped".to_owned(),
            None => return Cow::Borrowed(record),
        };
        let mut record = record.clone();
        record.end(Cause::Unchecked, why);
        Cow::Owned(record)
    }
}
