//! Reads from a member's output why it ended: the tests that its test runner says have failed, or else its last words.
//!
//! The last line seldom says. A panic's message comes before a stack trace, a runner ends with totals, and many servers log
//! the cause and then a farewell that is the same for every cause.

mod chain;
mod ending;
mod go;
mod runners;
mod sanitizers;
mod traces;
pub mod wording;
mod wrappers;

pub use ending::without_farewells;

use ending::Ending;
use go::{Go, Read};
use itertools::Itertools;
use runners::Runners;
use serde::{Deserialize, Serialize, de::IgnoredAny};

/// A crash's message and its stack trace come within this time.
const LAST_BURST_NS: u64 = 1_000_000_000;
pub const BYTES_KEPT: usize = 1000;
pub const MAX_TESTS: usize = 100_000;
/// A program that exits flushes its buffers within this time.
const FLUSH_NS: u64 = 10_000_000;

/// One thing that a member says went wrong.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Complaint {
    /// The test that failed, as its runner names it.
    pub test: Option<String>,
    pub message: String,
    /// Where it was raised, as `FILE:LINE` with no folder.
    pub place: Option<String>,
    /// The test's package or file, if its name leaves that out.
    #[serde(default)]
    pub suite: Option<String>,
}

impl Complaint {
    pub fn new(message: String, place: Option<String>) -> Self {
        Self { message, place, ..Self::default() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Case {
    pub class: Option<String>,
    pub name: String,
    pub status: Status,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Status {
    #[default]
    Passed,
    Skipped,
    /// With all that its JUnit file says of that.
    Failed(Complaint, String),
    /// It began, and its runner never said how it ended.
    Unfinished(Complaint),
}

#[derive(Default)]
pub struct LastWords {
    go: Go,
    cargo_cases: Vec<Case>,
    runners: Runners,
    ending: Ending,
    /// When a runner last said that something had failed.
    reported_ns: u64,
    /// Since then there was an exception or a panic that is no part of its report.
    has_thrown: bool,
    last_ns: u64,
    /// The last line of stderr, if it is as `err()` or `perror()` prints them, and only a flush of stdout has followed.
    before_flush: Option<(u64, String)>,
    /// As cargo-nextest gives the output of its tests.
    is_indented: bool,
}

/// All that some output says.
pub struct Said {
    /// Each run of a test that `go test` names.
    pub go_cases: Vec<Case>,
    /// Each test that `cargo test` names with its result.
    pub cargo_cases: Vec<Case>,
    /// Other runners name only those that failed.
    pub other_cases: Vec<Case>,
    /// What runners say went wrong, in the order of their tests' names.
    pub reported: Vec<Complaint>,
    /// The last words, unless they are a part of a runner's report.
    pub last: Option<Complaint>,
}

/// A line of `go test -json`.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct GoEvent {
    #[serde(rename = "Action")]
    _action: IgnoredAny,
    package: Option<String>,
    test: Option<String>,
    #[serde(default)]
    output: String,
    /// Later versions of Go mark their own lines and those of `t.Error`, and leave those of `t.Log` bare.
    output_type: Option<IgnoredAny>,
}

/// Text without the sequences that colour it.
pub fn uncoloured(text: &[u8]) -> String {
    let text = String::from_utf8_lossy(text);
    let mut pieces = text.split("\x1b[");
    let first = pieces.next();
    first.into_iter().chain(pieces.map(|piece| piece.split_once(char::is_alphabetic).map_or("", |it| it.1))).collect()
}

fn plain(text: &[u8]) -> String {
    uncoloured(text[..text.len().min(BYTES_KEPT)].trim_ascii_end())
}

fn go_event(line: &[u8]) -> Option<GoEvent> {
    let may_be_event =
        [&br#"{"Time":"#[..], br#"{"Action":"#, br#"{"ImportPath":"#].iter().any(|it| line.starts_with(it));
    may_be_event.then(|| serde_json::from_slice(line).ok())?
}

fn cargo_case(line: &str) -> Option<Case> {
    let (name, result) = line.strip_prefix("test ")?.split_once(" ... ")?;
    let status = match result.split(',').next()? {
        "ok" => Status::Passed,
        "ignored" => Status::Skipped,
        "FAILED" => Status::Failed(Complaint::default(), String::new()),
        _ => return None,
    };
    Some(Case { class: None, name: name.trim_end_matches(" - should panic").to_owned(), status })
}

/// A line as its program printed it.
pub fn without_event(line: &[u8]) -> String {
    go_event(line).map_or_else(|| plain(line), |event| plain(event.output.as_bytes()))
}

/// Why a test failed, by the message and the text that a JUnit file has for it.
pub fn of_case(message: &str, text: &str) -> Complaint {
    // The text is what its runner would have printed after one of these lines.
    let read = |opening: &str| {
        let mut words = LastWords::default();
        opening.lines().chain(text.lines()).for_each(|line| words.add_text(0, &None, line.as_bytes()));
        words.complaints().into_iter().max_by_key(|complaint| complaint.place.is_some()).unwrap_or_default()
    };
    let openings = ["--- FAIL: test (0s)", "= FAILURES =\n_ test _"];
    let found = openings.into_iter().map(read).find(|found| found.place.is_some()).unwrap_or_else(|| read(""));
    let message = message.lines().map(|line| plain(line.trim().as_bytes())).find(|line| !ending::is_summary(line));
    // The file's message is that of the outermost exception alone.
    let is_wrapper = text.lines().any(|line| wrappers::LINKS.contains(&line) || wrappers::begins_group(line));
    Complaint::new(message.filter(|_| !is_wrapper || found.message.is_empty()).unwrap_or(found.message), found.place)
}

impl LastWords {
    pub fn add(&mut self, at_ns: u64, is_stderr: bool, line: &[u8]) {
        // Lockstep itself begins every suite's output with this.
        if line.starts_with(br#"event: {"antithesis_setup""#) {
            return;
        }
        self.before_flush.take_if(|(since_ns, _)| is_stderr || at_ns.saturating_sub(*since_ns) > FLUSH_NS);
        if is_stderr
            && line.split(|byte| *byte == b' ').next().is_some_and(|it| it.ends_with(b":"))
            && !ending::is_aside(&plain(line))
        {
            self.before_flush = Some((at_ns, plain(line)));
        }
        let Some(GoEvent { package, test, output, output_type, .. }) = go_event(line) else {
            return self.add_text(at_ns, &None, line);
        };
        test.into_iter().for_each(|test| self.go.turn_to(&package, &test, output_type.is_some()));
        self.add_text(at_ns, &package, output.as_bytes());
    }

    fn add_text(&mut self, at_ns: u64, package: &Option<String>, whole: &[u8]) {
        let mut text = plain(whole);
        if let Some(tail) = whole.len().checked_sub(BYTES_KEPT).map(|cut| plain(&whole[cut..]))
            && let Some((at, ..)) = go::result(&tail)
        {
            text = tail[at..].to_owned();
        } else if text.trim().is_empty() {
            return;
        }
        if at_ns.saturating_sub(std::mem::replace(&mut self.last_ns, at_ns)) > LAST_BURST_NS {
            self.runners.pause();
        }
        let of_go = if self.runners.is_quoting() { Read::Other } else { self.go.add(package, &text, &mut self.ending) };
        if of_go == Read::Failure && self.runners.is_listing_specs() {
            self.go.excuse_last(package);
        }
        self.cargo_cases.extend(cargo_case(&text).filter(|_| self.cargo_cases.len() < MAX_TESTS));
        self.is_indented |= text == "    running 1 test";
        let names_failure = self.runners.add(text.strip_prefix("    ").filter(|_| self.is_indented).unwrap_or(&text));
        let is_late = at_ns.saturating_sub(self.reported_ns) > LAST_BURST_NS;
        if names_failure || of_go != Read::Other {
            (self.reported_ns, self.has_thrown) = (at_ns, false);
        } else if ending::begins_trace(&text) && !self.runners.is_reporting() {
            if !std::mem::replace(&mut self.has_thrown, true) && self.runners.has_failures() {
                self.ending = Ending::default();
            }
        } else if traces::is_frame(&text) && is_late {
            self.has_thrown = true;
        } else if text.contains(char::is_alphabetic) && ending::is_summary(&text) {
            self.reported_ns = at_ns;
        }
        if of_go.is_said() {
            self.ending.add(at_ns, text);
        }
    }

    pub fn finish(mut self) -> Said {
        self.go.finish(&self.ending);
        let others = self.runners.failures().into_iter().unique().collect_vec();
        let case = |it: &Complaint| {
            let status = Status::Failed(it.clone(), String::new());
            Case { class: it.suite.clone(), name: it.test.clone().unwrap_or_default(), status }
        };
        let other_cases = others.iter().map(case).collect();
        let reported = self
            .go
            .causes
            .into_iter()
            .chain(others)
            .unique()
            .sorted_by(|one, other| one.test.cmp(&other.test))
            .collect_vec();
        let counts =
            reported.is_empty() || self.has_thrown || self.last_ns.saturating_sub(self.reported_ns) > LAST_BURST_NS;
        let mut last = self.ending.complaint().filter(|last| {
            counts && reported.iter().all(|it| (&it.message, &it.place) != (&last.message, &last.place))
        });
        // C keeps what it prints to a pipe until it exits, so that comes after its complaint.
        if let Some((last, (_, cause))) = last.as_mut().zip(self.before_flush)
            && last.place.is_none()
            && !last.message.contains(&cause)
        {
            last.message = format!("{cause} ... {}", last.message);
        }
        Said { go_cases: self.go.cases, cargo_cases: self.cargo_cases, other_cases, reported, last }
    }

    pub fn complaints(self) -> Vec<Complaint> {
        let Said { reported, last, .. } = self.finish();
        reported.into_iter().chain(last).collect()
    }
}

#[cfg(test)]
mod tests;
