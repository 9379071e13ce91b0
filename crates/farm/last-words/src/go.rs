//! Reads what `go test` prints. Each run of a test is one of its own, whatever ran under that name before.

use super::{
    Complaint, MAX_TESTS,
    ending::{Ending, is_farewell, is_summary},
    traces::place,
};
use crate::{Case, Status};
use std::collections::{BTreeMap, HashMap};

const MAX_OPEN_PACKAGES: usize = 1000;

#[derive(Default)]
pub struct Go {
    /// Events name their package, and may alternate. Plain text names it only at its end.
    open: BTreeMap<Option<String>, Package>,
    /// Its events tell `t.Error` from `t.Log`.
    marks_errors: bool,
    pub cases: Vec<Case>,
    pub causes: Vec<Complaint>,
}

/// What a line was to `go test`.
#[derive(Clone, Copy, PartialEq)]
pub enum Read {
    /// It says that a test has failed.
    Failure,
    /// It says that one has begun or ended well.
    Progress,
    /// It begins a panic that ends a test binary.
    Panic,
    Other,
}

impl Read {
    /// Whether the line may be among a program's last words.
    pub fn is_said(self) -> bool {
        matches!(self, Self::Panic | Self::Other)
    }
}

#[derive(Default)]
struct Package {
    tests: Vec<Test>,
    /// The last run of each name.
    latest: HashMap<String, usize>,
    /// Whose the coming lines of `t.Log` are: the last of these whose own line was indented less.
    about: Vec<(usize, usize)>,
    /// The coming line is known to be no error.
    is_only_logging: bool,
    /// The one that is being printed, with the test that it is blamed on.
    panic: Option<(Option<usize>, Ending)>,
    /// Its own last lines, where events tell them from those of other packages.
    ending: Option<Ending>,
    /// The panics that are blamed on no test.
    panics: Vec<Complaint>,
    /// Something has been printed since the last line that was about a test.
    has_said_more: bool,
    /// It has printed its closing `PASS` or `FAIL`.
    is_whole: bool,
}

struct Test {
    name: String,
    state: State,
    note: Complaint,
    /// A subtest of its has failed, or has not ended, and so it needs no cause of its own.
    is_explained: bool,
    /// It has printed a line that is not known to be of `t.Log`.
    may_have_erred: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Running,
    Paused,
    Passed,
    Skipped,
    Failed,
}

/// A test's own output may lack its last newline, so this need not begin the line.
pub fn result(line: &str) -> Option<(usize, &str, &str)> {
    let (at, _) = line.rmatch_indices("--- ").find(|(at, _)| line.as_bytes().get(at + 8..at + 10) == Some(b": "))?;
    let (word, (name, time)) = (&line[at + 4..at + 8], line[at + 10..].split_once(" (")?);
    let is_quoted = line.starts_with(' ') && place(line.trim_start()).is_some();
    let is_own = line[..at].trim().is_empty() || time.ends_with("s)") && !is_quoted;
    (is_own && ["PASS", "SKIP", "FAIL"].contains(&word)).then_some((at, word, name))
}

impl Go {
    /// An event says whose line comes next.
    pub fn turn_to(&mut self, package: &Option<String>, test: &str, is_marked: bool) {
        if let Some(package) = self.open.get_mut(package) {
            package.is_only_logging = self.marks_errors && !is_marked;
            package.about = Vec::from_iter(package.latest.get(test).map(|test| (0, *test)));
        }
        self.marks_errors |= is_marked;
    }

    /// `ending` has the lines before this one, and loses them once they have served as a cause.
    pub fn add(&mut self, package: &Option<String>, line: &str, ending: &mut Ending) -> Read {
        let mut fields = line.split('\t');
        if let (Some(word @ ("FAIL" | "ok  ")), Some(name)) = (fields.next(), fields.next()) {
            let (own, known) = (self.open.remove(package).unwrap_or_default(), self.causes.len());
            self.close(own, name.split(' ').next(), word == "FAIL", ending);
            if self.causes.len() == known {
                return Read::Other;
            }
            *ending = Ending::default();
            return Read::Failure;
        }
        if let Some(own) = self.open.get_mut(package).filter(|it| it.is_whole && it.goes_on_with(line)) {
            own.is_whole = false;
        }
        // A test binary that is run by itself names no package.
        let begins = line.starts_with("=== RUN ") || line.starts_with("--- FAIL: ");
        if begins && let Some(whole) = self.open.get_mut(package).filter(|it| it.is_whole).map(std::mem::take) {
            self.close(whole, package.as_deref(), false, ending);
        }
        if self.open.len() < MAX_OPEN_PACKAGES && !self.open.contains_key(package) {
            self.open.insert(package.clone(), Package::default());
        }
        let Some(own) = self.open.get_mut(package) else { return Read::Other };
        let read = own.add(line);
        if package.is_some() && read.is_said() {
            own.ending.get_or_insert_default().add(0, line.to_owned());
        }
        read
    }

    /// The test that has just failed ran another runner's tests, which say why.
    pub fn excuse_last(&mut self, package: &Option<String>) {
        if let Some(Package { tests, about, .. }) = self.open.get_mut(package) {
            about.iter().for_each(|(_, test)| tests[*test].is_explained = true);
        }
    }

    pub fn finish(&mut self, ending: &Ending) {
        std::mem::take(&mut self.open)
            .into_iter()
            .for_each(|(name, it)| self.close(it, name.as_deref(), false, ending));
    }

    fn close(&mut self, mut package: Package, name: Option<&str>, has_failed: bool, ending: &Ending) {
        package.end_panic();
        let running =
            Vec::from_iter((0..package.tests.len()).filter(|nth| package.tests[*nth].state == State::Running));
        running.into_iter().for_each(|test| package.explain_parents(test));
        let Package { tests, panics, has_said_more, is_whole, ending: own, .. } = package;
        let last_words =
            panics.last().cloned().or_else(|| own.unwrap_or_else(|| ending.clone()).complaint()).unwrap_or_default();
        let (suite, mut is_told) = (name.map(str::to_owned), is_whole || !panics.is_empty());
        let (needs_culprit, mut causes) = (!is_told, panics);
        for Test { name, state, note, is_explained, may_have_erred } in tests {
            let is_cause = match state {
                State::Failed => !is_explained || may_have_erred && !note.message.is_empty(),
                state => state == State::Running && !is_explained && needs_culprit,
            };
            is_told |= is_cause && state == State::Running;
            let said = if state == State::Running { &last_words } else { &note };
            let complaint = || Complaint { test: Some(name.clone()), suite: suite.clone(), ..said.clone() };
            causes.extend(is_cause.then(complaint));
            let status = match state {
                State::Passed => Status::Passed,
                State::Skipped | State::Paused => Status::Skipped,
                State::Failed => Status::Failed(complaint(), String::new()),
                State::Running => Status::Unfinished(complaint()),
            };
            self.cases.push(Case { class: suite.clone(), name, status });
        }
        // Without `-v`, nothing names a test that ends the program.
        if causes.is_empty() && has_failed || !causes.is_empty() && has_said_more && !is_told {
            causes.push(last_words);
        }
        self.causes.extend(causes.into_iter().map(|cause| Complaint { suite: suite.clone(), ..cause }));
        self.causes.truncate(MAX_TESTS);
        if self.cases.len() > 2 * MAX_TESTS {
            self.cases.sort_by_key(|case| matches!(case.status, Status::Passed | Status::Skipped));
            self.cases.truncate(MAX_TESTS);
        }
    }
}

impl Package {
    fn add(&mut self, line: &str) -> Read {
        let step = line.strip_prefix("=== ").and_then(|rest| rest.split_once(' '));
        if let Some((word @ ("RUN" | "PAUSE" | "CONT" | "NAME"), name)) = step {
            let known = self.latest.get(name.trim()).copied().filter(|_| word == "NAME");
            let test =
                known.or_else(|| self.set(name.trim(), if word == "PAUSE" { State::Paused } else { State::Running }));
            self.about = Vec::from_iter(test.map(|test| (0, test)));
            return Read::Progress;
        } else if let Some((at, word, name)) = result(line) {
            let state = match word {
                "PASS" => State::Passed,
                "SKIP" => State::Skipped,
                _ => State::Failed,
            };
            let (test, depth) = (self.set(name, state), if line[..at].trim().is_empty() { at } else { 0 });
            self.about.retain(|(own, _)| *own < depth);
            self.about.extend(test.map(|test| (depth, test)));
            return if state == State::Failed { Read::Failure } else { Read::Progress };
        }
        let is_panic = line.starts_with("panic: ") || line.starts_with("fatal error: ");
        if is_panic && self.panic.is_none() && !self.tests.is_empty() && !self.is_whole {
            let test = self.about.last().map(|(_, test)| *test).filter(|test| self.tests[*test].state == State::Failed);
            self.panic = Some((test.filter(|_| line.contains(" [recovered")), Ending::default()));
        }
        let (rest, depth) = (line.trim_start(), line.len() - line.trim_start_matches(' ').len());
        if matches!(line, "PASS" | "FAIL") {
            self.end_panic();
            self.is_whole = true;
        } else if let Some((_, panic)) = &mut self.panic {
            panic.add(0, line.to_owned());
            return if is_panic { Read::Panic } else { Read::Other };
        } else if let Some((_, test)) = self.about.iter().rfind(|(own, _)| *own < depth) {
            let test = &mut self.tests[*test];
            if !self.is_only_logging || !test.may_have_erred {
                log(&mut test.note, rest);
            }
            test.may_have_erred |= !self.is_only_logging;
        } else if !self.tests.is_empty() && !self.has_said_more {
            self.has_said_more = !is_summary(line);
        }
        Read::Other
    }

    /// Whether a line is about a test that is running. A `PASS` or `FAIL` before it was then that test's own output.
    fn goes_on_with(&self, line: &str) -> bool {
        let name = match line.strip_prefix("=== ").and_then(|rest| rest.split_once(' ')) {
            Some(("RUN", name)) => name.split_once('/').map(|(parent, _)| parent),
            Some((_, name)) => Some(name),
            None => result(line).map(|(.., name)| name),
        };
        let top = name.and_then(|name| self.latest.get(name.trim().split('/').next()?));
        top.is_some_and(|test| self.tests[*test].state == State::Running)
    }

    /// Changes the state of a test's run that has not ended, or else of a new one.
    fn set(&mut self, name: &str, state: State) -> Option<usize> {
        self.end_panic();
        self.has_said_more = false;
        let is_open = |test: &usize| matches!(self.tests[*test].state, State::Running | State::Paused);
        let test = self.latest.get(name).copied().filter(is_open).unwrap_or(self.tests.len());
        if test == self.tests.len() {
            if name.is_empty() || test >= MAX_TESTS * if state == State::Failed { 2 } else { 1 } {
                return None;
            }
            self.latest.insert(name.to_owned(), test);
            self.tests.push(Test {
                name: name.to_owned(),
                state,
                note: Complaint::default(),
                is_explained: false,
                may_have_erred: false,
            });
        }
        self.tests[test].state = state;
        if state == State::Failed {
            self.explain_parents(test);
        }
        Some(test)
    }

    fn explain_parents(&mut self, test: usize) {
        let name = self.tests[test].name.clone();
        for parent in name.match_indices('/').filter_map(|(at, _)| self.latest.get(&name[..at])) {
            self.tests[*parent].is_explained = true;
        }
    }

    fn end_panic(&mut self) {
        match self.panic.take().map(|(test, panic)| (test, panic.of_test().unwrap_or_default())) {
            Some((Some(test), said)) => (self.tests[test].note, self.tests[test].may_have_erred) = (said, true),
            Some((None, said)) if self.panics.len() < MAX_TESTS => self.panics.push(said),
            _ => {}
        }
    }
}

/// Takes in a line of `t.Log` or its kin. The last says why, unless it is of a clean-up.
fn log(note: &mut Complaint, line: &str) {
    if let Some(place) = place(line).filter(|place| place.contains(".go:")) {
        let message = line.split_once(": ").unzip().1.unwrap_or("");
        match note.message.split(" ... ").next().filter(|it| !it.is_empty() && is_farewell(message)) {
            Some(cause) => note.message = format!("{cause} ... {message}"),
            None => (note.place, note.message) = (Some(place), message.to_owned()),
        }
    } else if let Some(error) = line.strip_prefix("Error:").filter(|_| note.message.is_empty()) {
        // Testify leaves the first line empty.
        error.trim().clone_into(&mut note.message);
    }
}
