//! Reads from a member's output why it ended: the tests that its test runner says have failed, or else its last words.
//!
//! The last line seldom says. A panic's message comes before a stack trace, a runner ends with totals, and many servers log
//! the cause and then a farewell that is the same for every cause.

mod ending;
mod runners;
mod sanitizers;
mod traces;

use crate::{cases::Status, output::Line};
use ending::Ending;
use runners::Runners;
use serde::{Deserialize, Serialize, de::IgnoredAny};

/// A crash's message and its stack trace come within this time.
const LAST_BURST_NS: u64 = 1_000_000_000;
pub(crate) const BYTES_KEPT: usize = 1000;
pub(crate) const MAX_FAILED: usize = 100;

/// One thing that a member says went wrong.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Complaint {
    /// The test that failed, as its runner names it.
    pub test: Option<String>,
    pub message: String,
    /// Where it was raised, as `FILE:LINE` with no folder.
    pub place: Option<String>,
}

#[derive(Default)]
pub(crate) struct LastWords {
    runners: Runners,
    ending: Ending,
    /// When a runner last said that something had failed.
    reported_ns: u64,
    last_ns: u64,
    /// The test that the last event of `go test -json` was about.
    test_of_event: Option<String>,
    /// As cargo-nextest gives the output of its tests.
    is_indented: bool,
}

/// A line of `go test -json`.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct GoEvent {
    #[serde(rename = "Action")]
    _action: IgnoredAny,
    test: Option<String>,
    #[serde(default)]
    output: String,
}

fn plain(text: &[u8]) -> String {
    crate::output::uncoloured(text[..text.len().min(BYTES_KEPT)].trim_ascii_end())
}

fn go_event(line: &[u8]) -> Option<GoEvent> {
    let may_be_event = line.starts_with(br#"{"Time":"#) || line.starts_with(br#"{"Action":"#);
    may_be_event.then(|| serde_json::from_slice(line).ok())?
}

/// The test that a line of `go test` says has passed, or was skipped.
pub(crate) fn go_result(line: &[u8]) -> Option<(String, Status)> {
    let event = go_event(line);
    let text = event.as_ref().map_or(line, |event| event.output.as_bytes()).trim_ascii_start();
    let text = text.starts_with(b"--- ").then(|| plain(text))?;
    let named = |(opening, status)| Some((runners::between(&text, opening, " (")?.to_owned(), status));
    [("--- PASS: ", Status::Passed), ("--- SKIP: ", Status::Skipped)].into_iter().find_map(named)
}

/// Why a test failed, by the message and the text that a JUnit file has for it.
pub(crate) fn of_case(message: &str, text: &str) -> Complaint {
    // The text is what its runner would have printed after one of these lines.
    let read = |opening: &str| {
        let mut words = LastWords::default();
        opening.lines().chain(text.lines()).for_each(|line| words.add_text(0, line.as_bytes()));
        words.complaints().into_iter().max_by_key(|complaint| complaint.place.is_some()).unwrap_or_default()
    };
    let openings = ["--- FAIL: test (0s)", "= FAILURES =\n_ test _"];
    let found = openings.into_iter().map(read).find(|found| found.place.is_some()).unwrap_or_else(|| read(""));
    let message = message.lines().map(|line| plain(line.trim().as_bytes())).find(|line| !ending::is_summary(line));
    Complaint { test: None, message: message.unwrap_or(found.message), place: found.place }
}

impl LastWords {
    pub fn add(&mut self, line: &Line) {
        let Some(GoEvent { test, output, .. }) = go_event(&line.text) else {
            return self.add_text(line.at_ns, &line.text);
        };
        if let Some(test) = test.filter(|test| !output.is_empty() && Some(test) != self.test_of_event.as_ref()) {
            self.runners.add(&format!("=== NAME {test}"));
            self.test_of_event = Some(test);
        }
        self.add_text(line.at_ns, output.as_bytes());
    }

    fn add_text(&mut self, at_ns: u64, text: &[u8]) {
        let text = plain(text);
        if text.trim().is_empty() {
            return;
        }
        self.last_ns = at_ns;
        self.is_indented |= text == "    running 1 test";
        let reported = text.strip_prefix("    ").filter(|_| self.is_indented).unwrap_or(&text);
        if self.runners.add(reported) || ending::is_summary(&text) {
            self.reported_ns = at_ns;
        }
        self.ending.add(at_ns, text);
    }

    /// Each test that failed, in the order of their names. Its last words count too if it went on long after those.
    pub fn complaints(self) -> Vec<Complaint> {
        let mut all = self.runners.failures();
        if all.is_empty() || self.last_ns.saturating_sub(self.reported_ns) > LAST_BURST_NS {
            all.extend(self.ending.complaint());
        }
        all
    }
}

#[cfg(test)]
mod tests;
