//! Picks the line of a member's last output that says why it ended.
//!
//! That is often not the last. A panic's message comes before a stack trace, and many servers log the cause and then a
//! farewell that is the same for every cause.

use crate::{output::Line, signs::BYTES_READ};
use std::collections::VecDeque;

/// A crash's message and its stack trace come within this time.
const LAST_BURST_NS: u64 = 1_000_000_000;
/// A cause is among this many lines before a farewell, not counting the frames of stack traces.
const LINES_KEPT: usize = 8;
const PANICS: [&str; 5] = ["# Problematic frame:", "panic: ", "fatal error: ", "thread '", "Exception in thread "];
const FAREWELLS: [&str; 9] =
    ["exit", "shutting down", "shutdown", "shut down", "abort", "terminat", "stopping", "stopped", "bye"];
const ALARMS: [&str; 8] = ["fatal", "panic", "critical", "error", "exception", "assert", "fail", "corrupt"];

#[derive(Default)]
pub(crate) struct LastWords {
    /// The last lines that are not frames.
    said: VecDeque<Said>,
    panic: Option<Line>,
}

struct Said {
    line: Line,
    /// A stack trace goes with it.
    is_thrown: bool,
}

fn starts_with(line: &Line, opening: &str) -> bool {
    line.text.starts_with(opening.as_bytes())
}

fn text(line: &Line) -> String {
    String::from_utf8_lossy(line.text[..line.text.len().min(BYTES_READ)].trim_ascii()).into_owned()
}

fn mentions(line: &Line, words: &[&str]) -> bool {
    let text = text(line).to_lowercase();
    words.iter().any(|word| text.contains(word))
}

/// As the JVM, .NET and Node.js print them.
fn is_frame(line: &Line) -> bool {
    let rest = line.text.trim_ascii_start();
    rest.len() < line.text.len() && (rest.starts_with(b"at ") || rest.starts_with(b"... "))
}

impl LastWords {
    pub fn add(&mut self, line: Line) {
        let is_old = |earlier: &Line| line.at_ns.saturating_sub(earlier.at_ns) > LAST_BURST_NS;
        self.panic.take_if(|panic| is_old(panic));
        match &mut self.panic {
            // Rust and a JVM that crashes give the message on the next line. Java gives the first cause last.
            Some(panic) if panic.text.ends_with(b":") || starts_with(&line, "Caused by: ") => {
                panic.text.clone_from(&line.text);
            }
            None if PANICS.iter().any(|opening| starts_with(&line, opening)) => self.panic = Some(line.clone()),
            _ => {}
        }
        match self.said.back_mut().filter(|_| is_frame(&line)) {
            Some(last) => last.is_thrown = true,
            None => {
                while self.said.len() > LINES_KEPT || self.said.front().is_some_and(|first| is_old(&first.line)) {
                    self.said.pop_front();
                }
                self.said.push_back(Said { line, is_thrown: false });
            }
        }
    }

    pub fn text(mut self) -> String {
        let Some(last) = self.said.pop_back() else { return String::new() };
        if let Some(panic) = &self.panic {
            return text(panic);
        }
        let earlier = || self.said.iter().rev().filter(|_| !last.is_thrown && mentions(&last.line, &FAREWELLS));
        let alarms = || earlier().filter(|said| mentions(&said.line, &ALARMS));
        let cause = earlier().find(|said| said.is_thrown);
        let cause =
            cause.or_else(|| alarms().find(|said| !mentions(&said.line, &FAREWELLS))).or_else(|| alarms().next());
        // A last line that only looks like a farewell may be what tells two failures apart.
        Vec::from_iter(cause.into_iter().chain([&last]).map(|said| text(&said.line))).join(" ... ")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::output::Stream;

    #[test]
    fn last_words_name_the_cause() {
        let cases: [(&[&str], _); 10] = [
            (&["up", "panic: index 7", "goroutine 1 [running]:", "\tmain.go:9"], "panic: index 7"),
            (&["thread 'main' panicked at src/main.rs:2:5:", "no leader", "note: run with"], "no leader"),
            (&["Traceback (most recent call last):", "AssertionError: lost 3"], "AssertionError: lost 3"),
            (&["Exception in thread \"main\" Wrapper", "\tat a", "Caused by: EOF", "\t... 4 more"], "Caused by: EOF"),
            (&["Wrapper", "\tat a", "Caused by: EOF", "\tat b", "\t... 4 more"], "Caused by: EOF"),
            (
                &["Wrapper", "\tat a", "Caused by: EOF", "\t... 4 more", "audit is off", "ERROR Exiting JVM"],
                "Caused by: EOF ... ERROR Exiting JVM",
            ),
            (&["FATAL: bad page", "aborting after failure", "shut down"], "FATAL: bad page ... shut down"),
            (&["#  SIGSEGV", "# Problematic frame:", "# V  [libjvm.so] f()", "#"], "# V  [libjvm.so] f()"),
            (&["error: timed out", "lost 3 writes"], "lost 3 writes"),
            (&["served 5", "lost 3 writes, exiting"], "lost 3 writes, exiting"),
        ];
        for (lines, words) in cases {
            let mut last = LastWords::default();
            lines.iter().for_each(|text| last.add(Line { at_ns: 0, stream: Stream::Stderr, text: (*text).into() }));
            assert_eq!(last.text(), words);
        }
    }

    #[test]
    fn an_error_long_before_is_no_cause() {
        let mut last = LastWords::default();
        for (at_ns, text) in [(0, "panic: recovered"), (0, "error: timed out"), (2 * LAST_BURST_NS, "exiting")] {
            last.add(Line { at_ns, stream: Stream::Stderr, text: text.into() });
        }
        assert_eq!(last.text(), "exiting");
    }
}
