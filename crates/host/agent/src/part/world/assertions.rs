//! Reads the JSON lines in which Antithesis's SDKs report assertions and events, and those that hand over a history.

use super::{
    StopReason, World,
    history::{Finding, History},
    verdict::Failure,
};
use lockstep_record::{Assertion, AssertionKind, Cause};
use serde::{Deserialize, de::IgnoredAny};
use serde_json::{
    json,
    value::RawValue,
};
use std::{collections::BTreeMap, mem};

const MAX_ASSERTIONS: usize = 10_000;
const MAX_TEXT_BYTES: usize = 1000;
/// The most that one member's unfinished lines may take, and how many there may be.
const MAX_UNFINISHED_BYTES: usize = 16 << 20;
const MAX_UNFINISHED_LINES: usize = 4096;
/// A line up to this long counts as soon as it is whole, in case no newline follows.
const MAX_UNTERMINATED_BYTES: usize = 16 << 10;

/// One member's lines that are still being written, by thread.
#[derive(Clone, Default)]
pub struct AssertionLines {
    unfinished: BTreeMap<u32, Vec<u8>>,
    /// One notice is enough.
    has_complained: bool,
    /// A history was still being written when its writer went.
    pub(super) lost_history: bool,
}

/// What some lines of a member call for.
#[derive(Default)]
pub struct Heard {
    /// What the cluster must stop to hear of.
    pub news: Vec<StopReason>,
    pub events: Vec<Vec<u8>>,
    pub histories: Vec<Vec<u8>>,
}

/// A line with none of these keys is an event.
#[derive(Deserialize)]
struct Line {
    antithesis_assert: Option<Report>,
    lockstep_history: Option<History>,
    antithesis_sdk: Option<IgnoredAny>,
    antithesis_guidance: Option<IgnoredAny>,
}

#[derive(Deserialize)]
struct Report {
    assert_type: AssertType,
    message: String,
    /// Otherwise it is only declared.
    hit: bool,
    must_hit: bool,
    condition: bool,
    location: Option<Location>,
    details: Option<Box<RawValue>>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum AssertType {
    Always,
    Sometimes,
    Reachability,
}

#[derive(Deserialize)]
struct Location {
    file: Option<String>,
    begin_line: Option<i64>,
}

fn parse(line: &[u8]) -> serde_json::Result<Line> {
    let line = String::from_utf8_lossy(line);
    // Python writes these for floats, though JSON has no such words.
    let mended =
        || ["NaN", "-Infinity", "Infinity"].iter().fold(line.to_string(), |line, word| line.replace(word, "null"));
    serde_json::from_str(&line).or_else(|_| serde_json::from_str(&mended()))
}

fn clipped(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_TEXT_BYTES)]
}

impl Report {
    fn assertion(&self, at_ns: u64) -> Assertion {
        let (kind, is_wrong) = match (self.assert_type, self.must_hit) {
            (AssertType::Always, true) => (AssertionKind::Always, !self.condition),
            (AssertType::Always, false) => (AssertionKind::AlwaysOrUnreachable, !self.condition),
            (AssertType::Sometimes, _) => (AssertionKind::Sometimes, false),
            (AssertType::Reachability, true) => (AssertionKind::Reachable, false),
            (AssertType::Reachability, false) => (AssertionKind::Unreachable, true),
        };
        let place =
            |Location { file, begin_line }: &Location| Some(format!("{}:{}", clipped(file.as_ref()?), (*begin_line)?));
        Assertion {
            kind,
            message: clipped(&self.message).to_owned(),
            location: self.location.as_ref().and_then(place),
            first_reached_ns: self.hit.then_some(at_ns),
            first_true_ns: (self.hit && self.condition).then_some(at_ns),
            broken: self.hit && is_wrong,
        }
    }
}

fn has_key(line: &[u8], key: &str) -> bool {
    String::from_utf8_lossy(line).contains(&format!("\"{key}\""))
}

/// What a line that cannot be read was meant to be, if that could have failed the episode.
fn check_in(line: &[u8]) -> Option<&'static str> {
    let is_assertion = has_key(line, "antithesis_assert") && has_key(line, "assert_type");
    has_key(line, "lockstep_history").then_some("a history").or(is_assertion.then_some("an assertion"))
}

impl AssertionLines {
    /// Takes a thread's next bytes, and returns the lines that they finish. One that finds no room is cut short.
    fn add(&mut self, thread: u32, bytes: &[u8]) -> Vec<Vec<u8>> {
        let (mut line, mut lines) = (self.unfinished.remove(&thread).unwrap_or_default(), Vec::new());
        for piece in bytes.split_inclusive(|byte| *byte == b'\n') {
            line.extend_from_slice(piece);
            if piece.ends_with(b"\n") {
                let line = mem::take(&mut line);
                lines.extend((!line.trim_ascii().is_empty()).then(|| line.trim_ascii().to_vec()));
            }
        }
        let room = MAX_UNFINISHED_BYTES.saturating_sub(self.unfinished.values().map(Vec::len).sum());
        let is_whole = line.ends_with(b"}") && line.len() <= MAX_UNTERMINATED_BYTES && parse(&line).is_ok();
        if is_whole || line.len() > room || (!line.is_empty() && self.unfinished.len() >= MAX_UNFINISHED_LINES) {
            lines.push(line);
        } else if !line.is_empty() {
            self.unfinished.insert(thread, line);
        }
        lines
    }

    /// The threads are gone, and others will get their numbers.
    pub(super) fn forget_unfinished(&mut self) {
        self.lost_history |= mem::take(&mut self.unfinished).values().any(|line| has_key(line, "lockstep_history"));
    }
}

impl World {
    /// Takes a piece of what a thread wrote to the file of assertions.
    pub fn hear_assertions(&mut self, slot: usize, thread: u32, at_ns: u64, bytes: &[u8]) -> Heard {
        let mut heard = Heard::default();
        for line in self.members[slot].assertion_lines.add(thread, bytes) {
            match parse(&line) {
                Ok(Line { antithesis_assert: Some(report), .. }) => heard.news.extend(self.note(slot, at_ns, &report)),
                Ok(Line { lockstep_history: Some(history), .. }) => {
                    heard.news.extend(self.check(slot, at_ns, &history));
                    heard.histories.push(line);
                }
                Err(error) if let Some(what) = check_in(&line) => {
                    let (name, why) = (&self.members[slot].record.name, error.to_string());
                    let why = if line.len() > MAX_UNFINISHED_BYTES { "it is over 16 MiB" } else { clipped(&why) };
                    heard
                        .news
                        .push(StopReason::CutOff(Cause::Unchecked, format!("{what} of {name} cannot be read: {why}")));
                }
                Ok(Line { antithesis_sdk: None, antithesis_guidance: None, .. }) => heard.events.push(line),
                Ok(_) => {}
                Err(_) => self.complain(
                    slot,
                    at_ns,
                    "a line in its file of assertions was malformed or too long, and was ignored",
                ),
            }
        }
        heard
    }

    /// A history counts as an `always`.
    fn check(&mut self, slot: usize, at_ns: u64, history: &History) -> Option<StopReason> {
        let (name, key) = (clipped(&history.name), clipped(&history.key));
        let details = match history.check() {
            Finding::Linearizable => None,
            Finding::NotLinearizable(misfit) => {
                self.members[slot].record.broken_history.get_or_insert_with(|| history.excerpt(misfit));
                let misfit = serde_json::to_string(misfit).expect("it is plain data");
                RawValue::from_string(format!(r#"{{"impossible":{misfit},"key":{}}}"#, json!(key))).ok()
            }
            Finding::Unchecked(why) => {
                return Some(StopReason::CutOff(
                    Cause::Unchecked,
                    format!("{name} cannot be checked: on {key:?}, {why}"),
                ));
            }
        };
        let report = Report {
            assert_type: AssertType::Always,
            message: format!("{name} is linearizable"),
            hit: true,
            must_hit: true,
            condition: details.is_none(),
            location: None,
            details,
        };
        self.note(slot, at_ns, &report)
    }

    fn note(&mut self, slot: usize, at_ns: u64, report: &Report) -> Option<StopReason> {
        let assertion = report.assertion(at_ns);
        let is_known = self.assertions.binary_search_by_key(&assertion.key(), Assertion::key).is_ok();
        let member = &mut self.members[slot];
        let failure = assertion.broken.then(|| {
            let verb = if assertion.kind == AssertionKind::Unreachable {
                "reached the unreachable"
            } else {
                "broke the assertion"
            };
            Failure {
                at_ns,
                member: member.record.index,
                reason: format!("{} {verb} {:?}", member.record.name, assertion.message),
                cause: Cause::Assertion,
            }
        });
        let news = failure.and_then(|failure| self.fail(failure));
        if news.is_some() {
            let place = assertion.location.as_ref().map_or(String::new(), |location| format!(" at {location}"));
            let details =
                report.details.as_ref().map_or(String::new(), |details| format!(": {}", clipped(details.get())));
            self.members[slot].add_notice(at_ns, &format!("{:?} failed{place}{details}", assertion.message));
        }
        if is_known || news.is_some() || self.assertions.len() < MAX_ASSERTIONS {
            assertion.add_to(&mut self.assertions);
        } else {
            self.complain(slot, at_ns, "the list of assertions is full; later ones still count, but are left out");
        }
        news
    }

    pub fn complain(&mut self, slot: usize, at_ns: u64, text: &str) {
        let member = &mut self.members[slot];
        if !mem::replace(&mut member.assertion_lines.has_complained, true) {
            member.add_notice(at_ns, text);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{super::tests::world_with_faults, *};
    use proptest::prelude::*;

    fn line(assert_type: &str, [must_hit, hit, condition]: [bool; 3], details: &str) -> String {
        let fields = format!(r#""must_hit":{must_hit},"hit":{hit},"condition":{condition},"details":{details}"#);
        format!(r#"{{"antithesis_assert":{{"assert_type":"{assert_type}","message":"m",{fields}}}}}"#)
    }

    fn fails(text: &str) -> bool {
        world_with_faults(&[]).hear_assertions(1, 7, 5, text.as_bytes()).news.len() == 1
    }

    #[test]
    fn only_a_false_always_or_a_reached_unreachable_fails() {
        for bits in 0..8 {
            let flags @ [must_hit, hit, condition] = [1, 2, 4].map(|bit| bits & bit != 0);
            let failed = ["always", "sometimes", "reachability"].map(|kind| fails(&line(kind, flags, "null")));
            assert_eq!(failed, [hit && !condition, false, hit && !must_hit], "{flags:?}");
        }
    }

    #[test]
    fn odd_details_hide_no_failure() {
        for details in [r#"{"x": NaN, "y": -Infinity}"#, r#""\udc80""#, &("[".repeat(500) + &"]".repeat(500))] {
            assert!(fails(&line("always", [true, true, false], details)), "{details}");
        }
    }

    #[test]
    fn an_endless_line_and_endless_assertions_take_bounded_room_and_hide_no_failure() {
        let mut world = world_with_faults(&[]);
        (0..600).for_each(|_| assert_eq!(world.hear_assertions(1, 7, 5, &[b'x'; 32 << 10]).news, []));
        assert!(world.members[1].assertion_lines.unfinished[&7].len() <= MAX_UNFINISHED_BYTES);
        for nth in 0..MAX_ASSERTIONS + 10 {
            let line = line("sometimes", [true; 3], "null").replace("\"m\"", &format!("\"{nth:05}\""));
            world.hear_assertions(1, 8, 5, line.as_bytes());
        }
        assert!(world.hear_assertions(1, 8, 6, line("always", [true, true, false], "null").as_bytes()).news.len() == 1);
        assert_eq!(world.assertions.len(), MAX_ASSERTIONS + 1);
    }

    proptest! {
        #[test]
        fn a_line_counts_once_however_it_is_cut_and_whatever_other_threads_write(cut in 1..200usize, noise: Vec<u8>) {
            let (mut world, mut news) = (world_with_faults(&[]), Vec::new());
            for piece in (line("always", [true, true, false], r#"{"a":{"b":"é"}}"#) + "\n").as_bytes().chunks(cut) {
                news.extend(world.hear_assertions(1, 7, 5, piece).news);
                news.extend(world.hear_assertions(1, 8, 5, &noise).news);
            }
            let failure = Failure { at_ns: 5, member: 1, reason: "server broke the assertion \"m\"".to_owned(), cause: Cause::Assertion };
            assert_eq!((news, world.assertions.len()), (vec![StopReason::Failed(failure)], 1));
            assert!(world.members[1].record.notices.len() <= 2);
        }
    }
}
