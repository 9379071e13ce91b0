//! Reads which tests failed, and why, from what test runners other than Go's print: `cargo test`, pytest, unittest, JUnit by
//! itself or under Maven or Gradle, Node.js's own, Jest, Ginkgo, GoogleTest, and TAP.

use super::{
    Complaint,
    chain::Chain,
    ending::{Ending, goes_on_with, is_summary},
    traces::{PythonFrames, place, place_of_script_frame},
    wrappers::{LINKS, begins_group},
};
use std::collections::{BTreeMap, HashMap};

const MAX_NOTES: usize = 1000;
const MAX_FAILED: usize = 10_000;
/// How the parts of pytest's report begin. A test's own output may have other titles of the same form.
const PYTEST_PARTS: [&str; 7] =
    ["FAILURES", "ERRORS", "XFAILURES", "PASSES", "warnings summary", "slowest", "short test"];

#[derive(Default)]
pub struct Runners {
    failed: Vec<Complaint>,
    /// The place of each name's latest failure, until another report begins under that name.
    latest: HashMap<String, usize>,
    /// The places of those that pytest has reported and not yet listed with their files, and how each such line begins.
    unlisted: Vec<(usize, &'static str)>,
    /// What has been said of the other tests. Some runners say it before they say that it failed.
    notes: BTreeMap<String, Complaint>,
    /// The test that the coming lines are about, and how to read them.
    about: Option<(String, Report)>,
    /// The list of failures that is being printed.
    list: Option<List>,
    previous: String,
}

enum Report {
    /// With an exception or a panic.
    Trace(Box<Ending>),
    /// The last exception, whose lines begin with `E`, and the last location. Before it come those that led to it.
    Pytest(PythonFrames, Chain),
    /// The line after the first that ends with `Failure`, which has the location.
    GoogleTest,
    /// The first line that begins so, once it is trimmed.
    LineAfter(&'static str),
    /// After that line, the first frame of a script of its own.
    ScriptFrames,
}

#[derive(Clone, Copy, PartialEq)]
enum List {
    Cargo,
    Ginkgo,
    Junit,
    /// With the word by which its closing list names them.
    Pytest(&'static str),
}

fn first_word(text: &str) -> &str {
    text.split_whitespace().next().unwrap_or_default()
}

fn between<'a>(text: &'a str, opening: &str, closing: &str) -> Option<&'a str> {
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
            Some(List::Pytest(_)) => self.pytest(line),
            Some(List::Ginkgo) => self.ginkgo(line),
            _ if line.starts_with("Summarizing ") && (line.ends_with(" Failure:") || line.ends_with(" Failures:")) => {
                self.close();
                self.list = Some(List::Ginkgo);
                None
            }
            _ => readers.into_iter().find_map(|read| read(self, line)),
        };
        match &failed {
            None => self.follow(line),
            Some(test) if !self.latest.contains_key(test) && self.failed.len() < MAX_FAILED => {
                if let Some(List::Pytest(word)) = self.list {
                    self.unlisted.push((self.failed.len(), word));
                }
                self.latest.insert(test.clone(), self.failed.len());
                self.failed.push(Complaint { test: Some(test.clone()), ..self.notes.remove(test).unwrap_or_default() });
            }
            Some(_) => {}
        }
        line.clone_into(&mut self.previous);
        failed.is_some()
    }

    /// Whether the coming lines may be whatever a test has printed.
    pub fn is_quoting(&self) -> bool {
        matches!(self.list, Some(List::Pytest(_)))
    }

    pub fn has_failures(&self) -> bool {
        !self.failed.is_empty()
    }

    pub fn is_listing_specs(&self) -> bool {
        self.list == Some(List::Ginkgo)
    }

    /// Whether the last line was a part of a failed test's report.
    pub fn is_reporting(&self) -> bool {
        self.is_quoting() || self.about.as_ref().is_some_and(|(test, _)| self.latest.contains_key(test))
    }

    /// A stack trace comes at once, so what follows a pause is no part of one.
    pub fn pause(&mut self) {
        if matches!(self.about, Some((_, Report::Trace(_)))) {
            self.close();
        }
    }

    pub fn failures(mut self) -> Vec<Complaint> {
        self.close();
        self.failed
    }

    fn open(&mut self, test: &str, report: Report) -> Option<String> {
        self.close();
        // Another round, file or package may have a test of the same name.
        if self.latest.get(test).is_some_and(|nth| self.is_quoting() || !self.failed[*nth].message.is_empty()) {
            self.latest.remove(test);
        }
        self.about = Some((test.to_owned(), report));
        Some(test.to_owned())
    }

    fn open_trace(&mut self, test: &str) -> Option<String> {
        self.open(test, Report::Trace(Box::default()))
    }

    fn close(&mut self) {
        let set = |said: Complaint, note: &mut Complaint| (note.message, note.place) = (said.message, said.place);
        match self.about.take() {
            Some((test, Report::Trace(ending))) => {
                ending.of_test().into_iter().for_each(|said| self.note(&test, |note| set(said, note)));
            }
            Some((test, Report::Pytest(_, mut chain))) if !chain.is_empty() => {
                self.note(&test, |note| {
                    chain.add(0, note.clone());
                    chain.joined().into_iter().for_each(|said| set(said, note));
                });
            }
            _ => {}
        }
    }

    fn note(&mut self, test: &str, edit: impl FnOnce(&mut Complaint)) {
        if let Some(nth) = self.latest.get(test) {
            edit(&mut self.failed[*nth]);
        } else if self.notes.len() < MAX_NOTES || self.notes.contains_key(test) {
            edit(self.notes.entry(test.to_owned()).or_default());
        }
    }

    /// Reads a line as a part of a test's report.
    fn follow(&mut self, line: &str) {
        let Some((test, mut report)) = self.about.take() else { return };
        let rest = line.trim_start();
        if matches!(report, Report::Pytest(..)) && (begins_group(line) || line.starts_with("Traceback (most")) {
            report = Report::Trace(Box::default());
        }
        match &mut report {
            Report::Trace(ending) => ending.add(0, line.to_owned()),
            Report::Pytest(frames, chain) if LINKS.contains(&line) => {
                frames.take();
                self.note(&test, |note| chain.add(0, note.clone()));
            }
            Report::Pytest(frames, _) => {
                let found = place(line).filter(|place| place.contains(".py:")).map(|place| frames.add(line, place));
                let is_first = first_word(&self.previous) != "E";
                self.note(&test, |note| {
                    match line.strip_prefix("E ").map(str::trim) {
                        Some(error) if is_first => error.clone_into(&mut note.message),
                        Some(more) if goes_on_with(&note.message, more) => {
                            note.message = format!("{} {more}", note.message);
                        }
                        _ => {}
                    }
                    note.place = found.or(note.place.take());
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
                Some(message) => {
                    self.note(&test, |note| message.clone_into(&mut note.message));
                    report = Report::ScriptFrames;
                }
                None => {}
            },
            Report::ScriptFrames if rest.len() == line.len() => return,
            Report::ScriptFrames => {
                if let place @ Some(_) = place_of_script_frame(rest) {
                    return self.note(&test, |note| note.place = place);
                }
            }
        }
        self.about = Some((test, report));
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
            self.list = match part {
                "FAILURES" => Some(List::Pytest("FAILED")),
                "ERRORS" => Some(List::Pytest("ERROR")),
                _ => None,
            };
        } else if self.is_quoting() {
            if title(line, '-').is_some() {
                self.close();
            }
            let test = title(line, '_')?;
            let of_fixture = test.strip_prefix("ERROR at ").and_then(|it| it.split_once(" of "));
            return self
                .open(of_fixture.map_or(test, |it| it.1), Report::Pytest(PythonFrames::default(), Chain::default()));
        } else if let Some((word @ ("FAILED" | "ERROR"), listed)) = line.split_once(' ') {
            return self.pytests_list(word, listed);
        } else if let Some(listed) = line.strip_prefix("SUBFAILED") {
            // A subtest's own words come before its test here, and after it in its report.
            let (own, listed) = listed.split_at(listed[..listed.find(".py::")?].rfind(' ')?);
            let (test, message) = listed.split_at(listed.find(" - ").unwrap_or(listed.len()));
            return self.pytests_list("FAILED", &format!("{} {own}{message}", test.trim_start()));
        }
        None
    }

    /// Only this list names a test's file. It has them in the order of their reports.
    fn pytests_list(&mut self, word: &str, listed: &str) -> Option<String> {
        let (file, rest) = listed.split_once("::").filter(|(file, _)| file.ends_with(".py"))?;
        let (path, rest) = rest.split_at(rest.find(['[', ' ']).unwrap_or(rest.len()));
        let has_values = rest.starts_with('[');
        let (rest, suite) = (path.replace("::", ".") + rest, Some(file.to_owned()));
        let is_its = |(nth, own): &mut (usize, &str)| {
            let after = self.failed[*nth].test.as_ref().and_then(|test| rest.strip_prefix(test));
            *own == word && after.is_some_and(|after| after.is_empty() || after.starts_with(" - "))
        };
        let reported = self.unlisted.extract_if(.., is_its).next();
        if let Some((nth, _)) = reported {
            self.failed[nth].suite = suite;
            return self.failed[nth].test.clone();
        }
        // Its message is cut to the terminal's width, so it serves only where there is no report.
        let end = if has_values { rest.find("] - ").map(|at| at + 1) } else { rest.find(" - ") };
        let (test, message) = rest.split_at(end.unwrap_or(rest.len()));
        self.latest.remove(test);
        self.note(test, |note| (note.suite, note.message) = (suite, message.trim_start_matches(" - ").to_owned()));
        Some(test.to_owned())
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

    /// Its closing list gives each test's location before its name.
    fn node(&mut self, line: &str) -> Option<String> {
        let title = line.strip_prefix("✖ ").filter(|_| self.previous.starts_with("test at "))?;
        // A `todo` test has its reason after its time, and may fail.
        if title.contains("ms) # ") {
            self.close();
            return None;
        }
        let (test, _) = title.rsplit_once(" (")?;
        self.open_trace(test)
    }
}
