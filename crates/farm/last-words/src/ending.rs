//! Picks what says most from the end of some output.

use super::{
    BYTES_KEPT, Complaint, LAST_BURST_NS,
    chain::Chain,
    sanitizers::Sanitizers,
    traces,
    wrappers::{self, Wrappers},
};
use itertools::Itertools;
use std::collections::VecDeque;

/// A cause is among this many lines before a farewell, not counting the frames of stack traces.
const LINES_KEPT: usize = 8;
const PANICS: [&str; 5] = ["# Problematic frame:", "panic: ", "fatal error: ", "thread '", "Exception in thread \""];
/// How Rust and Java begin to say that a thread has ended. Only with the main one does the program.
const THREADS: [(&str, &str); 2] = [("thread '", "main'"), ("Exception in thread \"", "main\"")];
/// The lines of a panic's report that are not indented.
const TRACE_LINES: [&str; 3] = ["Caused by: ", "note: ", "stack backtrace:"];
const FAREWELLS: &str = "exit,shutting down,shutdown,shut down,abort,terminat,stopping,stopped,bye,clean,tear";
/// After a line with one of these, a farewell is no news.
const DEATHS: &str = "fatal,panic,critical";
const ALARMS: &str = "fatal,panic,critical,error,exception,assert,fail,corrupt";
/// A line of one of these levels tells of nothing that ends a program, unless it says that something failed.
const ASIDES: &str = "warning warn note notice hint info debug trace";
/// A line with only these words, and numbers, says that something failed and not what.
const SUMMARY_WORDS: &str = "fail failed failure failures error errors test tests check checks run ran passed skipped \
    deselected warning warnings in of out with some the exit exited status code result build done driver";
/// So do lines that begin so.
const SUMMARIES: [&str; 8] = [
    "Ran all test suites",
    "npm ERR!",
    "npm error",
    "FAIL\t",
    "make: ***",
    "Node.js v",
    "test result: ",
    "error: test failed",
];
/// A line with only these, and those of a summary, says that the member is going and not why.
const FAREWELL_WORDS: &str = "exiting shutting shut shutdown down abort aborted aborting core dumped terminated \
    terminating stopping stopped bye clean cleaning cleaned cleanup up tearing teardown now complete info";

#[derive(Clone, Default)]
pub struct Ending {
    /// The last lines that are not frames.
    said: VecDeque<Said>,
    /// The first panic of the last burst that the program did not outlive.
    panic: Option<Said>,
    /// That panic ends only its thread.
    may_be_outlived: bool,
    /// It is an error of Rust's, whose causes follow it a line each.
    is_chain: bool,
    /// Those that it did. Each may be the cause of what followed, or harmless, so all count.
    outlived: Chain,
    last_thrown: Option<Said>,
    wrappers: Wrappers,
    /// The earlier exceptions that go with that one.
    wrapped: Chain,
    sanitizers: Sanitizers,
    /// Of a Python traceback that has yet to name its exception.
    traceback: traces::PythonFrames,
    /// The line that its last frame quotes, if that is an `assert`.
    asserted: Option<String>,
}

#[derive(Clone)]
struct Said {
    at_ns: u64,
    text: String,
    /// A stack trace goes with it.
    is_thrown: bool,
    place: Option<String>,
    /// The location is its own.
    is_placed: bool,
}

fn has_only(text: &str, lists: &[&str]) -> bool {
    let is_listed = |word: &str| lists.iter().flat_map(|list| list.split(' ')).any(|it| it.eq_ignore_ascii_case(word));
    text.split(|letter: char| !letter.is_alphanumeric())
        .all(|word| word.is_empty() || word.starts_with(char::is_numeric) || is_listed(word))
}

pub fn is_summary(text: &str) -> bool {
    SUMMARIES.iter().any(|opening| text.starts_with(opening)) || has_only(text, &[SUMMARY_WORDS])
}

/// Whether it begins with such a level and a colon, perhaps after its program's name.
pub fn is_aside(text: &str) -> bool {
    let mut labels = text.split(' ').take(2).map_while(|word| word.strip_suffix(':'));
    !mentions(text, ALARMS)
        && labels.any(|label| label.ends_with("Warning") || ASIDES.split(' ').any(|it| it.eq_ignore_ascii_case(label)))
}

/// Whether it begins the report of an exception or a panic.
pub fn begins_trace(text: &str) -> bool {
    text.starts_with("Traceback (most")
        || wrappers::begins_group(text)
        || PANICS.iter().any(|opening| text.starts_with(opening))
}

/// A complaint's message without its closing lines that say only that the member is going. Those come in some runs only.
pub fn without_farewells(mut message: &str) -> &str {
    while let Some((cause, last)) = message.rsplit_once(" ... ") {
        let words = last.split(' ').filter(|word| !word.contains(char::is_numeric)).join(" ");
        let is_needless = has_only(&words, &[FAREWELL_WORDS, "exit exited with code status done"])
            || is_farewell(last) && mentions(cause, DEATHS) && !mentions(last, ALARMS);
        if !is_needless && !has_only(&words, &["fail failed"]) {
            break;
        }
        message = cause;
    }
    message
}

/// Whether a message only leads up to its next line. A single word there is the first of some values.
pub fn goes_on_with(message: &str, next: &str) -> bool {
    message.ends_with(':') && message.len() < BYTES_KEPT && next.trim().contains(' ') && !traces::is_frame(next)
}

/// Whether it may only tell of a clean-up.
pub fn is_farewell(text: &str) -> bool {
    mentions(text, FAREWELLS)
}

fn mentions(text: &str, words: &str) -> bool {
    let text = text.to_lowercase();
    words.split(',').any(|word| text.contains(word))
}

impl Said {
    fn new(at_ns: u64, text: String, place: Option<String>) -> Self {
        Self { at_ns, text, is_thrown: place.is_some(), is_placed: place.is_some(), place }
    }

    fn complaint(self) -> Complaint {
        Complaint::new(self.text.trim().to_owned(), self.place)
    }

    fn mentions(&self, words: &str) -> bool {
        mentions(&self.text, words)
    }

    /// Takes in the next line, which may be one of its frames.
    fn trace(&mut self, place: Option<String>) {
        // A cause's own frames may all be a library's, or left out. Then the location of what it caused stands.
        if place.is_some() && !std::mem::replace(&mut self.is_placed, true) {
            self.place = place;
        }
        self.is_thrown = true;
    }
}

impl Ending {
    pub fn add(&mut self, at_ns: u64, text: String) {
        let is_old = |earlier: &Said| at_ns.saturating_sub(earlier.at_ns) > LAST_BURST_NS;
        let (is_wrapped, text) = self.wrappers.read(&text);
        if let Some(thrown) = self.last_thrown.take_if(|_| is_wrapped) {
            self.wrapped.add(thrown.at_ns, thrown.complaint());
            self.said.clear();
        }
        self.wrapped.forget_before(at_ns.saturating_sub(LAST_BURST_NS));
        let Some(text) = text.map(str::to_owned) else { return };
        self.panic.take_if(|panic| is_old(panic));
        self.outlived.forget_before(at_ns.saturating_sub(LAST_BURST_NS));
        let is_indented = text.starts_with(char::is_whitespace);
        let goes_on = self.may_be_outlived && !is_indented && !TRACE_LINES.iter().any(|it| text.starts_with(it));
        if let Some(panic) = self.panic.take_if(|panic| goes_on && !panic.text.ends_with(':')) {
            self.outlived.add(panic.at_ns, panic.complaint());
            (self.said, self.last_thrown) = Default::default();
        }
        self.follow_panic(at_ns, &text);
        self.sanitizers.add(&text);
        if let Some(place) = traces::place_of_python_frame(&text) {
            self.traceback.add(&text, place);
            self.asserted = None;
        }
        match self.said.back_mut() {
            _ if is_indented && self.traceback.is_begun() => {
                if text.trim_start().starts_with("assert ") {
                    self.asserted = Some(text.trim_start().to_owned());
                }
            }
            Some(last) if is_indented && last.is_thrown && goes_on_with(&last.text, &text) && !is_old(last) => {
                last.text = format!("{} {}", last.text, text.trim_start());
            }
            Some(last) if traces::is_frame(&text) || is_indented && last.is_thrown && !is_old(last) => {
                last.trace(traces::place_of_frame(&text));
            }
            _ => {
                while self.said.len() > LINES_KEPT || self.said.front().is_some_and(is_old) {
                    self.said.pop_front();
                }
                // Only that tells one bare assertion from another once an edit may have moved their lines.
                let asserted = self.asserted.take().filter(|_| text == "AssertionError");
                let text = asserted.map_or(text, |asserted| format!("AssertionError: {asserted}"));
                let mut said = Said::new(at_ns, text, self.traceback.take());
                if let Some(caused) = self.said.back().filter(|_| said.text.starts_with("Caused by: ")) {
                    said.place.clone_from(&caused.place);
                }
                self.said.push_back(said);
            }
        }
        if let Some(thrown) = self.said.back().filter(|said| said.is_thrown)
            && self.last_thrown.replace(thrown.clone()).is_some_and(|earlier| !thrown.text.starts_with(&earlier.text))
        {
            self.wrapped = Chain::default();
        }
    }

    fn follow_panic(&mut self, at_ns: u64, text: &str) {
        let Some(panic) = &mut self.panic else {
            let is_panic = PANICS.iter().any(|opening| text.starts_with(opening));
            let place = || traces::place(text.split_once(" panicked at ")?.1);
            self.panic = is_panic.then(|| Said::new(at_ns, text.to_owned(), place()));
            self.may_be_outlived = THREADS
                .iter()
                .any(|(opening, main)| text.strip_prefix(opening).is_some_and(|it| !it.starts_with(main)));
            let chain = match text {
                "Caused by:" => self.said.back().cloned(),
                _ => (text == "Error:").then(|| Said::new(at_ns, text.to_owned(), None)),
            };
            (self.is_chain, self.panic) = (chain.is_some(), self.panic.take().or(chain));
            self.may_be_outlived |= self.is_chain;
            return;
        };
        if self.is_chain {
            if panic.text.len() < BYTES_KEPT {
                panic.text = format!("{}: {}", panic.text.trim_end_matches(':'), text.trim_start());
            }
        } else if panic.text.ends_with(':') {
            // Rust and a JVM that crashes give the message on the next line.
            text.clone_into(&mut panic.text);
        } else if self.said.back().is_some_and(|said| said.text.trim_start() == "running tests:") {
            // Go's time-out is the same for every test that hangs.
            panic.text = format!("{} in {}", panic.text, text.split_whitespace().next().unwrap_or_default());
        } else if text.starts_with("Caused by: ") {
            // Java gives the first cause last.
            text.clone_into(&mut panic.text);
            panic.is_placed = false;
        } else {
            let of_go = || traces::place_of_go_frame(&self.said.back()?.text, text);
            panic.trace(traces::place_of_frame(text).or_else(of_go));
        }
    }

    /// For the report of one test, whose exception is followed by details and not by a better cause.
    pub fn of_test(mut self) -> Option<Complaint> {
        if self.panic.is_none() && !self.outlived.is_empty() {
            self.said.clear();
        }
        self.panic = self.panic.or(self.last_thrown.take());
        self.complaint()
    }

    pub fn complaint(mut self) -> Option<Complaint> {
        let earlier = [&mut self.outlived, &mut self.wrapped].map(std::mem::take).into_iter().flat_map(Chain::links);
        let (earlier, reported) = (earlier.collect_vec(), self.sanitizers.first.take());
        let says_more = |it: &Complaint| it.place.is_some() || !has_only(&it.message, &[SUMMARY_WORDS, FAREWELL_WORDS]);
        let last = self.last_complaint().filter(|last| earlier.is_empty() || says_more(last));
        let mut all = Chain::default();
        reported.into_iter().chain(earlier).chain(last).for_each(|link| all.add(0, link));
        all.joined()
    }

    fn last_complaint(mut self) -> Option<Complaint> {
        let last = self.said.back()?.clone();
        if let Some(panic) = self.panic {
            return Some(panic.complaint());
        }
        while self.said.len() > 1 && self.said.back().is_some_and(|said| !said.is_thrown && is_summary(&said.text)) {
            self.said.pop_back();
        }
        let said = self.said.pop_back()?;
        let earlier = || self.said.iter().rev().filter(|_| !said.is_thrown && said.mentions(FAREWELLS));
        let alarms = || earlier().filter(|said| said.mentions(ALARMS) && !is_summary(&said.text));
        let says_nothing = |said: &Said| has_only(&said.text, &[SUMMARY_WORDS, FAREWELL_WORDS]);
        // What follows an exception may be more of its message, a clean-up, or the true cause.
        let goes_with = |thrown: &&Said| !said.is_thrown && said.at_ns.saturating_sub(thrown.at_ns) <= LAST_BURST_NS;
        let begun = self.last_thrown.as_ref().filter(goes_with);
        let cause = earlier()
            .find(|said| said.is_thrown)
            .or(begun)
            .or_else(|| alarms().find(|said| !said.mentions(FAREWELLS)))
            .or_else(|| alarms().next())
            .or_else(|| earlier().find(|earlier| says_nothing(&said) && !says_nothing(earlier)));
        // A last line that only looks like a farewell or a summary may be what tells two failures apart.
        let mut lines = Vec::from_iter(cause.into_iter().chain([&said, &last]).map(|said| said.text.trim()));
        lines.dedup();
        Some(Complaint::new(lines.join(" ... "), cause.unwrap_or(&said).place.clone()))
    }
}
