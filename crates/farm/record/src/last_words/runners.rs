//! Reads which tests failed, and why, from what test runners print: `go test`, `cargo test`, pytest, unittest, JUnit by
//! itself or under Maven or Gradle, Node.js's own, Jest, Ginkgo, GoogleTest, and TAP.

use super::{
    Complaint, MAX_FAILED,
    ending::{Ending, is_farewell, is_summary},
    traces::place,
};
use std::collections::{BTreeMap, BTreeSet};

const MAX_NOTES: usize = 1000;
/// What Go's panics outside any test go by.
const NO_TEST: &str = "";
/// How the parts of pytest's report begin. A test's own output may have other titles of the same form.
const PYTEST_PARTS: [&str; 7] =
    ["FAILURES", "ERRORS", "XFAILURES", "PASSES", "warnings summary", "slowest", "short test"];

#[derive(Default)]
pub struct Runners {
    failed: BTreeSet<String>,
    /// What has been said of each test. Some runners say it before they say that it failed.
    notes: BTreeMap<String, Complaint>,
    /// The test that the coming lines are about, and how to read them.
    about: Option<(String, Report)>,
    /// The list of failures that is being printed.
    list: Option<List>,
    previous: String,
}

enum Report {
    /// Of `t.Log` and its kin. The last says why, unless it is of a clean-up.
    GoLog,
    /// With an exception or a panic.
    Trace(Box<Ending>),
    /// The last exception, whose lines begin with `E`, and the last place.
    Pytest,
    /// The line after the first that ends with `Failure`, which has the place.
    GoogleTest,
    /// The first line that begins so, once it is trimmed.
    LineAfter(&'static str),
}

#[derive(Clone, Copy, PartialEq)]
enum List {
    Cargo,
    Ginkgo,
    Junit,
    Pytest,
}

fn first_word(text: &str) -> &str {
    text.split_whitespace().next().unwrap_or_default()
}

pub fn between<'a>(text: &'a str, opening: &str, closing: &str) -> Option<&'a str> {
    Some(text.strip_prefix(opening)?.split_once(closing)?.0)
}

/// The words in a rule such as `=== FAILURES ===`.
fn title(line: &str, rule: char) -> Option<&str> {
    let title = line.strip_prefix(rule)?.strip_suffix(rule)?.trim_matches(rule).strip_prefix(' ')?.strip_suffix(' ')?;
    title.contains(char::is_alphanumeric).then_some(title)
}

impl Runners {
    /// Says whether the line names a test that failed.
    pub fn add(&mut self, line: &str) -> bool {
        let readers = [
            Self::go,
            Self::googletest,
            Self::cargo,
            Self::pytest,
            Self::unittest,
            Self::junit,
            Self::tap,
            Self::node,
            Self::jest,
        ];
        // That list holds whatever its tests have printed.
        let failed = match self.list {
            Some(List::Pytest) => self.pytest(line),
            Some(List::Ginkgo) => self.ginkgo(line),
            _ => readers.into_iter().find_map(|read| read(self, line)),
        };
        // A panic's first line is a part of its report.
        if failed.is_none() || line.starts_with("panic: ") || line.starts_with("fatal error: ") {
            self.follow(line);
        }
        line.clone_into(&mut self.previous);
        let is_failure = failed.is_some();
        self.failed.extend(failed.filter(|_| self.failed.len() < MAX_FAILED));
        is_failure
    }

    pub fn failures(mut self) -> Vec<Complaint> {
        self.close();
        // In Go a test fails with its subtests.
        let is_parent =
            |test: &str| self.failed.iter().any(|it| it.strip_prefix(test).is_some_and(|it| it.starts_with('/')));
        let failure = |test: &String| Complaint {
            test: (test != NO_TEST).then(|| test.clone()),
            ..self.notes.remove(test).unwrap_or_default()
        };
        self.failed.iter().filter(|test| !is_parent(test)).map(failure).collect()
    }

    fn open(&mut self, test: &str, report: Report) -> Option<String> {
        self.close();
        self.about = Some((test.to_owned(), report));
        Some(test.to_owned())
    }

    fn open_trace(&mut self, test: &str) -> Option<String> {
        self.open(test, Report::Trace(Box::default()))
    }

    fn close(&mut self) {
        if let Some((test, Report::Trace(ending))) = self.about.take()
            && let Some(complaint) = ending.of_test()
        {
            self.note(&test, |note| *note = complaint);
        }
    }

    fn note(&mut self, test: &str, edit: impl FnOnce(&mut Complaint)) {
        if self.notes.len() < MAX_NOTES || self.notes.contains_key(test) || self.failed.contains(test) {
            edit(self.notes.entry(test.to_owned()).or_default());
        }
    }

    /// Reads a line as a part of a test's report.
    fn follow(&mut self, line: &str) {
        let Some((test, mut report)) = self.about.take() else { return };
        let rest = line.trim_start();
        match &mut report {
            Report::Trace(ending) => ending.add(0, line.to_owned()),
            Report::GoLog if line.starts_with(' ') => self.note(&test, |note| {
                if let Some(place) = place(rest).filter(|place| place.contains(".go:")) {
                    let message = rest.split_once(": ").unzip().1.unwrap_or("");
                    match note.message.split(" ... ").next().filter(|it| !it.is_empty() && is_farewell(message)) {
                        Some(cause) => note.message = format!("{cause} ... {message}"),
                        None => (note.place, note.message) = (Some(place), message.to_owned()),
                    }
                } else if let Some(error) = rest.strip_prefix("Error:").filter(|_| note.message.is_empty()) {
                    // Testify leaves the first line empty.
                    error.trim().clone_into(&mut note.message);
                }
            }),
            Report::GoLog => {}
            Report::Pytest => {
                let error = line.strip_prefix("E ").filter(|_| first_word(&self.previous) != "E");
                self.note(&test, |note| {
                    error.into_iter().for_each(|error| error.trim().clone_into(&mut note.message));
                    note.place = place(line).filter(|place| place.contains(".py:")).or(note.place.take());
                });
            }
            Report::GoogleTest if self.previous.ends_with(": Failure") => {
                let place = place(&self.previous);
                return self.note(&test, |note| (note.place, note.message) = (place, rest.to_owned()));
            }
            Report::GoogleTest => {}
            Report::LineAfter(opening) => match rest.strip_prefix(*opening) {
                // YAML gives a long text on the lines that follow.
                Some("|-" | "|" | ">-") => *opening = "",
                Some(message) => return self.note(&test, |note| message.clone_into(&mut note.message)),
                None => {}
            },
        }
        self.about = Some((test, report));
    }

    fn go(&mut self, line: &str) -> Option<String> {
        if let Some(test) = ["=== RUN ", "=== CONT ", "=== NAME "].iter().find_map(|it| line.strip_prefix(it)) {
            self.open(test.trim(), Report::GoLog);
        } else if line.starts_with("Summarizing ") && (line.ends_with(" Failure:") || line.ends_with(" Failures:")) {
            self.close();
            self.list = Some(List::Ginkgo);
        } else if let Some(test) = between(line.trim_start(), "--- FAIL: ", " (") {
            return self.open(test, Report::GoLog);
        } else if let Some(test) =
            ["--- PASS: ", "--- SKIP: "].iter().find_map(|it| between(line.trim_start(), it, " ("))
        {
            self.close();
            self.notes.retain(|own, _| own != test || self.failed.contains(own));
        } else if let Some((test, Report::GoLog)) = &self.about
            && (line.starts_with("panic: ") || line.starts_with("fatal error: "))
        {
            let test = if line.contains(" [recovered") { test.clone() } else { NO_TEST.to_owned() };
            return self.open_trace(&test);
        }
        None
    }

    /// Its list ends with the failure of the one Go test that runs all the specs, which says nothing more.
    fn ginkgo(&mut self, line: &str) -> Option<String> {
        let spec = |line: &str| Some(line.trim_start().strip_prefix('[')?.split_once("] ")?.1.to_owned());
        if let Some(spec) = spec(&self.previous) {
            self.note(&spec, |note| note.place = place(line.trim_start()));
        } else if line.starts_with("--- FAIL: ") {
            self.list = None;
        }
        spec(line)
    }

    fn googletest(&mut self, line: &str) -> Option<String> {
        if let Some(test) = line.strip_prefix("[ RUN      ] ") {
            self.open(test, Report::GoogleTest);
        }
        let test = line.strip_prefix("[  FAILED  ] ").filter(|_| line.ends_with(" ms)"))?;
        Some(first_word(test).trim_end_matches(',').to_owned())
    }

    fn cargo(&mut self, line: &str) -> Option<String> {
        let is_captured = self.list == Some(List::Cargo);
        if line == "failures:" {
            self.close();
            self.list = Some(List::Cargo);
        } else if !is_captured {
            // Without capture, a test's panic comes earlier, from a thread of its name.
            self.open_trace(between(line, "thread '", "'")?);
        } else if let Some(test) = between(line, "---- ", " stdout ----") {
            return self.open_trace(test);
        } else if self.about.is_none() {
            let test = line.strip_prefix("    ").map(str::to_owned);
            self.list = test.as_ref().and(self.list);
            return test.filter(|test| !test.contains(' '));
        }
        None
    }

    fn pytest(&mut self, line: &str) -> Option<String> {
        let is_part = |part: &&str| PYTEST_PARTS.iter().any(|it| part.starts_with(it)) || is_summary(part);
        if let Some(part) = title(line, '=').filter(is_part) {
            self.close();
            self.list = matches!(part, "FAILURES" | "ERRORS").then_some(List::Pytest);
        } else if self.list == Some(List::Pytest) {
            if title(line, '-').is_some() {
                self.close();
            }
            let test = title(line, '_')?;
            let of_fixture = test.strip_prefix("ERROR at ").and_then(|it| it.split_once(" of "));
            return self.open(of_fixture.map_or(test, |it| it.1), Report::Pytest);
        } else if let Some(summary) = line.strip_prefix("FAILED ").or(line.strip_prefix("ERROR ")) {
            // It is cut to the terminal's width, so it serves only where there is no traceback.
            let rest = summary.split_once(".py::")?.1;
            let (test, message) = rest.split_once(" - ").unwrap_or((rest, ""));
            let test = test.replace("::", ".");
            let is_known = |known: &String| *known == test || test.contains('[') && known.starts_with(&test);
            if !self.failed.iter().any(is_known) {
                self.note(&test, |note| message.clone_into(&mut note.message));
                return Some(test);
            }
        }
        None
    }

    fn unittest(&mut self, line: &str) -> Option<String> {
        if line.starts_with("Ran ") && is_summary(line) {
            self.close();
        }
        let test = line.strip_prefix("FAIL: ").or(line.strip_prefix("ERROR: "))?;
        let (method, path) = test.split_once(" (").filter(|_| self.previous.starts_with("=========="))?;
        // Before Python 3.11 the path ends with the class.
        let class = path.split(')').next()?.trim_end_matches(method).trim_end_matches('.');
        self.open_trace(&format!("{class}.{method}"))
    }

    fn junit(&mut self, line: &str) -> Option<String> {
        let is_list = ["There was 1 failure", "There were ", "Failures ("].iter().any(|it| line.starts_with(it));
        if is_list && line.ends_with(':') {
            self.list = Some(List::Junit);
        } else if line.ends_with("<<< FAILURE!") || line.ends_with("<<< ERROR!") {
            let test = Some(first_word(line.trim_start_matches("[ERROR]"))).filter(|_| !line.contains("Tests run:"));
            return self.open_trace(test?);
        } else if let Some(test) = line.strip_suffix(" FAILED").filter(|it| it.split(' ').nth(1) == Some(">")) {
            return self.open(test, Report::LineAfter(""));
        } else if ["FAILURES!!!", "Test run finished", "[INFO] Results:"].iter().any(|it| line.starts_with(it)) {
            self.close();
            self.list = None;
        } else if self.list == Some(List::Junit) {
            if let Some(engine_and_test) = line.strip_prefix("  JUnit ") {
                return self.open(engine_and_test.split_once(':')?.1, Report::LineAfter("=> "));
            }
            return self.open_trace(line.split_once(") ").filter(|it| it.0.parse::<u32>().is_ok())?.1);
        }
        None
    }

    fn tap(&mut self, line: &str) -> Option<String> {
        let test = line.trim_start().strip_prefix("not ok ").filter(|_| !line.contains("# TODO"))?;
        let test =
            test.strip_prefix(char::is_numeric)?.trim_start_matches(char::is_numeric).trim_start_matches([' ', '-']);
        self.open(test, Report::LineAfter("error: "))
    }

    fn jest(&mut self, line: &str) -> Option<String> {
        let test = line.strip_prefix("  ● ").filter(|title| *title != "Console")?;
        self.open(test, Report::LineAfter(""))
    }

    /// Its closing list gives each test's place before its name.
    fn node(&mut self, line: &str) -> Option<String> {
        let (test, _) = line.strip_prefix("✖ ").filter(|_| self.previous.starts_with("test at "))?.rsplit_once(" (")?;
        self.open_trace(test)
    }
}
