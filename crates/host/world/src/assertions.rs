//! Reads the JSON lines in which Antithesis's SDKs report assertions and events, and those that hand over a history.

use super::{
    Member, StopReason, World,
    lines::{self, Lines, MAX_UNFINISHED_BYTES, Writer, as_json},
    verdict::Failure,
};
use lockstep_device::sdk;
use lockstep_episode::mutes_assertion;
use lockstep_history::register;
use lockstep_record::{Assertion, AssertionKind, Cause};
use serde::{Deserialize, Serialize, de::IgnoredAny};
use serde_json::{Value, value::RawValue};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

const MAX_ASSERTIONS: usize = 10_000;
const MAX_TEXT_BYTES: usize = 1000;
/// The keys of the lines that can fail an episode, and what each line is.
const CHECKS: [(&str, &str); 2] = [("lockstep_history", "a history"), ("antithesis_assert", "an assertion")];

/// What the SDKs assert of how a program was built for Antithesis's own platform. That is advice, and no check of the program.
const ADVICE: [&str; 1] = ["Go application under test compiled with CGO enabled"];

/// Fields that only those lines have.
const FIELDS: [&str; 4] = ["assert_type", "must_hit", "call_ns", "return_ns"];

/// What has become of one member's lines.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AssertionLines {
    /// The live processes that have said that they use Python's SDK.
    pythons: std::collections::BTreeSet<u32>,
    lines: Lines,
    /// One notice is enough.
    has_complained: bool,
    /// The patterns of `mute` that have had their notice.
    muted: BTreeSet<String>,
    /// When the first check could not be made, and why.
    unchecked: Option<(u64, String)>,
    /// When a check was first left half written, by a process that has gone since, and what it was.
    unended: Option<(u64, String)>,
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
    antithesis_setup: Option<Value>,
    antithesis_sdk: Option<Value>,
    antithesis_guidance: Option<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(try_from = "Box<RawValue>")]
enum History {
    /// The line is one of the history with this name.
    Named(String),
    OfKey(register::History),
}

impl TryFrom<Box<RawValue>> for History {
    type Error = serde_json::Error;

    fn try_from(json: Box<RawValue>) -> serde_json::Result<Self> {
        match json.get() {
            name if name.starts_with('"') => serde_json::from_str(name).map(Self::Named),
            whole => serde_json::from_str(whole).map(Self::OfKey),
        }
    }
}

#[derive(Deserialize)]
struct Report {
    assert_type: AssertType,
    message: String,
    /// Otherwise it is only declared.
    hit: bool,
    must_hit: bool,
    condition: Value,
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
    serde_json::from_slice(line).or_else(|error| {
        let line = String::from_utf8_lossy(line);
        let mended: Line = serde_json::from_str(&line).or_else(|_| serde_json::from_str(&as_json(&line)))?;
        // Repairing could make two of a history's values one.
        if mended.lockstep_history.is_some() { Err(error) } else { Ok(mended) }
    })
}

impl Line {
    /// A script's `"false"` or `1` may mean the opposite of Python's.
    fn unless_ambiguous(self, has_python_sdk: bool) -> serde_json::Result<Self> {
        let is_clear = has_python_sdk
            || self.antithesis_assert.as_ref().is_none_or(|it| it.condition.is_boolean() || it.is_in_python());
        if is_clear { Ok(self) } else { Err(serde::de::Error::custom("expected a boolean as its `condition`")) }
    }

    /// A sibling's text in the middle of a check's key makes it look like an event.
    fn unless_spoiled(self, whole: &lines::Line) -> serde_json::Result<Self> {
        let is_event = self.antithesis_assert.is_none() && self.lockstep_history.is_none();
        let has_key = |key: &str| String::from_utf8_lossy(&whole.bytes).contains(key);
        let is_spoiled = is_event && whole.is_torn && FIELDS.into_iter().any(has_key);
        if is_spoiled { Err(serde::de::Error::custom("several threads' pieces are mixed in it")) } else { Ok(self) }
    }
}

/// Whether it can be read as an assertion or a history.
pub(super) fn is_check(line: &[u8]) -> bool {
    parse(line).is_ok_and(|line| line.antithesis_assert.is_some() || line.lockstep_history.is_some())
}

/// Sets the variables by which programs find the file of assertions, unless the member sends their lines elsewhere.
pub(super) fn point_sdks_here(env: &mut BTreeMap<String, String>) {
    let output = env.entry(sdk::OUTPUT_VARIABLE.to_owned()).or_default();
    if output.is_empty() {
        sdk::ASSERTIONS_FILE.clone_into(output);
    }
    if sdk::is_heard(output) {
        env.entry("ANTITHESIS_OUTPUT_DIR".to_owned()).or_insert_with(|| lockstep_device::SDK_FOLDER.to_owned());
    }
}

pub(super) fn clipped(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_TEXT_BYTES)]
}

impl Report {
    /// A forked worker does not name its SDK again.
    fn is_in_python(&self) -> bool {
        self.location.as_ref().and_then(|it| it.file.as_ref()).is_some_and(|file| file.ends_with(".py"))
    }

    /// As Python has it, whose SDK passes any value on.
    fn holds(&self) -> bool {
        match &self.condition {
            Value::Null => false,
            Value::Bool(holds) => *holds,
            Value::Number(number) => number.as_f64() != Some(0.0),
            Value::String(text) => !text.is_empty(),
            Value::Array(items) => !items.is_empty(),
            Value::Object(fields) => !fields.is_empty(),
        }
    }

    fn assertion(&self, at_ns: u64) -> Assertion {
        let (kind, is_wrong) = match (self.assert_type, self.must_hit) {
            (AssertType::Always, true) => (AssertionKind::Always, !self.holds()),
            (AssertType::Always, false) => (AssertionKind::AlwaysOrUnreachable, !self.holds()),
            (AssertType::Sometimes, _) => (AssertionKind::Sometimes, false),
            (AssertType::Reachability, true) => (AssertionKind::Reachable, false),
            (AssertType::Reachability, false) => (AssertionKind::Unreachable, true),
        };
        let place =
            |Location { file, begin_line }: &Location| Some(format!("{}:{}", clipped(file.as_ref()?), (*begin_line)?));
        Assertion {
            location: self.location.as_ref().and_then(place),
            broken: self.hit && is_wrong,
            ..Assertion::new(kind, clipped(&self.message).to_owned(), self.hit.then_some((at_ns, self.holds())))
        }
    }
}

/// What a line that cannot be read was meant to be, if that could have failed the episode.
fn check_in(line: &lines::Line) -> Option<&'static str> {
    let text = String::from_utf8_lossy(&line.bytes);
    let named = CHECKS.into_iter().find(|(key, _)| text.contains(key)).map(|(_, what)| what);
    named.or(line.is_torn.then_some("text from several threads"))
}

/// When the first of some unfinished checks was given up, if their writers went at this time, and what it was. One that
/// already shows a broken assertion counts from its start.
fn first_unended(lines: &Lines, gone_ns: u64) -> Option<(u64, String)> {
    let unended = |(given_up_ns, line): (u64, lines::Line)| {
        let what = check_in(&line)?.to_owned();
        Some((
            gone_ns.min(if lines::shows_a_broken_assertion(&line.bytes) { line.began_ns } else { given_up_ns }),
            what,
        ))
    };
    lines.unfinished().filter_map(unended).min()
}

impl AssertionLines {
    pub fn are_possible(&self) -> bool {
        self.lines.are_possible()
    }

    pub fn unfinished_bytes(&self) -> usize {
        self.lines.unfinished_bytes()
    }

    /// A process has ended, or all have.
    pub(super) fn forget_unfinished(&mut self, process: Option<u32>, at_ns: u64) {
        self.pythons.retain(|other| process.is_some_and(|process| process != *other));
        self.unended = self.unended.take().into_iter().chain(first_unended(&self.lines.take(process), at_ns)).min();
    }
}

impl Member {
    /// When the first of its checks could not be made, and why.
    pub(super) fn first_unchecked(&self) -> Option<(u64, String)> {
        let AssertionLines { lines, unchecked, unended, .. } = &self.assertion_lines;
        let why = |what| format!("{what} of {} was not checked, since its line never ended", self.record.name);
        let unended = first_unended(lines, u64::MAX).into_iter().chain(unended.clone());
        unended.map(|(at_ns, what)| (at_ns, why(what))).chain(unchecked.clone()).min()
    }
}

fn declare_in(table: &mut Vec<Assertion>, assertions: &[Assertion]) {
    for assertion in assertions.iter().take((MAX_ASSERTIONS / 2).saturating_sub(table.len())) {
        Assertion { message: clipped(&assertion.message).to_owned(), ..assertion.clone() }.add_to(table);
    }
}

impl World {
    /// Takes a piece of what a thread wrote to the file of assertions.
    pub fn hear_assertions(&mut self, slot: usize, writer: Writer, at_ns: u64, bytes: &[u8]) -> Heard {
        let mut heard = Heard::default();
        for whole in self.members[slot].assertion_lines.lines.add(writer, at_ns, bytes) {
            let line = &whole.bytes;
            // Outside its strings, JSON's line ends are only space.
            let flat = || Vec::from_iter(line.trim_ascii().iter().copied().filter(|byte| !b"\r\n".contains(byte)));
            let pythons = &mut self.members[slot].assertion_lines.pythons;
            let has_python_sdk = pythons.contains(&writer.process);
            match parse(line).and_then(|read| read.unless_spoiled(&whole)?.unless_ambiguous(has_python_sdk)) {
                Ok(Line {
                    antithesis_assert: None,
                    lockstep_history: None,
                    antithesis_setup,
                    antithesis_sdk,
                    antithesis_guidance,
                }) => {
                    if antithesis_sdk.as_ref().is_some_and(|sdk| sdk["language"]["name"] == "Python")
                        && pythons.len() < MAX_ASSERTIONS
                    {
                        pythons.insert(writer.process);
                    }
                    if antithesis_setup.is_some_and(|setup| setup["status"] == "complete")
                        && self.may_complete_setup(slot)
                    {
                        heard.news.extend(self.spread_news(slot, at_ns, lockstep_device::service::News::SetupComplete));
                    }
                    heard.events.extend((antithesis_sdk.is_none() && antithesis_guidance.is_none()).then(flat));
                }
                Ok(Line { antithesis_assert: report, lockstep_history: history, .. }) => {
                    let report = report.filter(|report| !ADVICE.contains(&&*report.message));
                    heard.news.extend(report.and_then(|report| self.note(slot, at_ns, &report)));
                    match history {
                        Some(History::Named(name)) => {
                            heard.histories.push(self.hear_operation(slot, at_ns, &name, &flat()))
                        }
                        Some(History::OfKey(key)) => {
                            self.hear_key(slot, at_ns, &key);
                            heard.histories.push(flat());
                        }
                        None => {}
                    }
                    heard.news.extend(self.take_requests_of_histories().into_iter().map(|(_, request)| request));
                }
                Err(error) if let Some(what) = check_in(&whole) => {
                    let (name, why) = (&self.members[slot].record.name, error.to_string());
                    let why = if line.len() > MAX_UNFINISHED_BYTES { "it is over 16 MiB" } else { clipped(&why) };
                    heard.news.extend(self.leave_unchecked(
                        slot,
                        whole.began_ns,
                        format!("{what} of {name} cannot be read: {why}"),
                    ));
                }
                Err(_) => self.complain(
                    slot,
                    at_ns,
                    "a line in its file of assertions was malformed or too long, and was ignored",
                ),
            }
        }
        heard
    }

    /// Lists assertions that no program has spoken of yet. Half of the room is left for those that are reached.
    pub(super) fn declare(&mut self, assertions: &[Assertion]) {
        declare_in(&mut self.assertions, assertions);
    }

    /// With those of the machines that have not booted.
    pub fn all_assertions(&self) -> Vec<Assertion> {
        let mut all = self.assertions.clone();
        self.members.iter().for_each(|member| declare_in(&mut all, &member.declared));
        all
    }

    /// A process that wrote to the file of assertions has ended.
    pub fn hear_writer_end(&mut self, slot: usize, process: u32, at_ns: u64) {
        self.members[slot].assertion_lines.forget_unfinished(Some(process), at_ns);
    }

    /// The first such check ends the episode.
    pub(super) fn leave_unchecked(&mut self, slot: usize, at_ns: u64, why: String) -> Option<StopReason> {
        let first = &mut self.members[slot].assertion_lines.unchecked;
        first.is_none().then(|| StopReason::CutOff(Cause::Unchecked, first.insert((at_ns, why)).1.clone()))
    }

    /// Notes an `always` of Lockstep's own. Returns whether it fails the episode, and what the cluster must hear of.
    pub(super) fn assert(
        &mut self,
        slot: usize,
        at_ns: u64,
        message: String,
        holds: bool,
        details: Option<Value>,
    ) -> (bool, Option<StopReason>) {
        let report = Report {
            assert_type: AssertType::Always,
            message,
            hit: true,
            must_hit: true,
            condition: holds.into(),
            location: None,
            details: details.and_then(|details| serde_json::value::to_raw_value(&details).ok()),
        };
        (self.judge(slot, at_ns, &report).1.is_some(), self.note(slot, at_ns, &report))
    }

    /// The assertion, and how it fails the episode, if it does.
    fn judge(&self, slot: usize, at_ns: u64, report: &Report) -> (Assertion, Option<Failure>) {
        let (assertion, member) = (report.assertion(at_ns), &self.members[slot].record);
        if !assertion.broken {
            return (assertion, None);
        }
        let is_unreachable = assertion.kind == AssertionKind::Unreachable;
        let verb = if is_unreachable { "reached the unreachable" } else { "broke the assertion" };
        let reason = format!("{} {verb} {:?}", member.name, assertion.message);
        let matches = |pattern: &&String| mutes_assertion(pattern, &assertion.message, &reason);
        match self.plan.episode.mute.iter().find(matches) {
            Some(pattern) => (Assertion { broken: false, muted_by: Some(pattern.clone()), ..assertion }, None),
            None => (assertion, Some(Failure { at_ns, member: member.index, reason, cause: Cause::Assertion })),
        }
    }

    fn note(&mut self, slot: usize, at_ns: u64, report: &Report) -> Option<StopReason> {
        let (assertion, failure) = self.judge(slot, at_ns, report);
        let is_known = self.assertions.binary_search_by_key(&assertion.key(), Assertion::key).is_ok();
        let news = failure.and_then(|failure| self.fail(failure));
        let muted = &mut self.members[slot].assertion_lines.muted;
        let is_newly_muted = assertion.muted_by.as_ref().is_some_and(|pattern| muted.insert(pattern.clone()));
        if news.is_some() || is_newly_muted {
            let how = if is_newly_muted { "was muted" } else { "failed" };
            let place = assertion.location.as_ref().map_or(String::new(), |location| format!(" at {location}"));
            let details =
                report.details.as_ref().map_or(String::new(), |details| format!(": {}", clipped(details.get())));
            self.members[slot].add_notice(at_ns, &format!("{:?} {how}{place}{details}", assertion.message));
        }
        if is_known || news.is_some() || is_newly_muted || self.assertions.len() < MAX_ASSERTIONS {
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
    use proptest::{collection::vec, prelude::*, sample::select};

    const ONE: Writer = Writer { process: 7, thread: 7 };
    const OTHER: Writer = Writer { process: 8, thread: 8 };

    const HALVES: [&str; 9] = [r#"{"list":["#, r#"{"state":"#, r#"{"text":""#, "{", "1,", "{}", "]}", "\"}", "\n"];

    fn line(assert_type: &str, [must_hit, hit, condition]: [bool; 3], details: &str) -> String {
        let fields = format!(r#""must_hit":{must_hit},"hit":{hit},"condition":{condition},"details":{details}"#);
        format!(r#"{{"antithesis_assert":{{"assert_type":"{assert_type}","message":"m",{fields}}}}}"#)
    }

    fn fails(text: &str) -> bool {
        world_with_faults(&[]).hear_assertions(1, ONE, 5, text.as_bytes()).news.len() == 1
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
    fn mending_odd_details_leaves_the_message_as_it_is() {
        for (written, read) in
            [(r#"\"NaN\\ Infinity"#, r#""NaN\ Infinity"#), (r"\udcff \ud83d\ude00", "\u{fffd} \u{1f600}")]
        {
            let (mut world, line) = (world_with_faults(&[]), line("always", [true; 3], "[NaN]"));
            let line = line.replace(r#""m""#, &format!(r#""{written}""#));
            assert_eq!(world.hear_assertions(1, ONE, 5, line.as_bytes()).news, []);
            assert_eq!(world.assertions[0].message, read);
        }
    }

    #[test]
    fn an_endless_line_and_endless_assertions_take_bounded_room_and_hide_no_failure() {
        let mut world = world_with_faults(&[]);
        (0..600).for_each(|_| assert_eq!(world.hear_assertions(1, ONE, 5, &[b'x'; 32 << 10]).news, []));
        assert!(
            world.members[1].assertion_lines.lines.unfinished().map(|(_, line)| line.bytes.len()).sum::<usize>()
                <= MAX_UNFINISHED_BYTES
        );
        for nth in 0..MAX_ASSERTIONS + 10 {
            let line = line("sometimes", [true; 3], "null").replace("\"m\"", &format!("\"{nth:05}\""));
            world.hear_assertions(1, OTHER, 5, line.as_bytes());
        }
        assert!(
            world.hear_assertions(1, OTHER, 6, line("always", [true, true, false], "null").as_bytes()).news.len() == 1
        );
        assert_eq!(world.assertions.len(), MAX_ASSERTIONS + 1);
    }

    /// Whether an episode whose verdict came right after these pieces would pass.
    fn would_pass<'a>(pieces: impl IntoIterator<Item = (u32, &'a [u8])>) -> bool {
        let mut world = world_with_faults(&[]);
        let mut hear = |(thread, piece)| world.hear_assertions(1, Writer { process: 1, thread }, 5, piece).news;
        let is_quiet = pieces.into_iter().all(|piece| hear(piece).is_empty());
        is_quiet && world.members[1].first_unchecked().is_none_or(|(at_ns, _)| at_ns > 5)
    }

    #[test]
    fn a_line_that_the_verdict_cuts_short_is_no_pass_once_it_shows_a_broken_assertion() {
        for (kind, bits) in ["always", "sometimes", "reachability"].into_iter().cycle().zip(0..24) {
            let whole = line(kind, [1, 2, 4].map(|bit| bits & bit != 0), r#"{"condition":false,"log":[1,2]}"#);
            for end in whole.find(r#""details""#).unwrap()..whole.len() {
                assert_eq!(would_pass([(1, &whole.as_bytes()[..end])]), !fails(&whole), "{}", &whole[..end]);
            }
        }
    }

    #[test]
    fn a_whole_assertion_is_judged_at_once_amid_half_written_text() {
        for condition in [true, false] {
            let check = line("always", [true, true, condition], "null");
            let (late_key, (start, end)) = (check.replacen('{', r#"{"ts":1,"#, 1), check.split_at(check.len() - 6));
            for pieces in [
                vec![(1, r#"{"samples":["#), (2, "1,"), (3, &late_key)],
                vec![(1, start), (2, r#"{"state":"#), (1, end)],
            ] {
                assert_eq!(would_pass(pieces.iter().map(|it| (it.0, it.1.as_bytes()))), condition, "{pieces:?}");
            }
        }
    }

    #[test]
    fn a_false_assertion_that_passes_between_threads_amid_a_siblings_list_fails() {
        let (mut world, check) = (world_with_faults(&[]), line("always", [true, true, false], "null"));
        let pieces = [r#"{"samples":["#, &check[..5], &check[5..]];
        let hear = |(thread, piece): (u32, &str)| {
            world.hear_assertions(1, Writer { process: 1, thread }, 5, piece.as_bytes()).news
        };
        assert!(matches!(Vec::from_iter((1..).zip(pieces).flat_map(hear))[..], [StopReason::Failed(_)]));
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 3000, ..ProptestConfig::default() })]

        #[test]
        fn a_false_assertion_is_no_pass_whatever_other_threads_have_half_written(
            has_late_key: bool, length in 1..130usize, threads in vec(0..3u32, 1..4),
            noise in vec((0..4usize, 3..6u32, select(&HALVES)), 0..6),
        ) {
            let check = line("always", [true, true, false], r#"{"a":[{}]}"#);
            let check = check.replacen('{', if has_late_key { r#"{"ts":1,"# } else { "{" }, 1);
            let mut pieces = Vec::from_iter(threads.into_iter().cycle().zip(check.as_bytes().chunks(length)));
            for (place, thread, half) in noise {
                pieces.insert(place.min(pieces.len()), (thread, half.as_bytes()));
            }
            prop_assert!(!would_pass(pieces.clone()), "{:?}", Vec::from_iter(pieces.iter().map(|it| (it.0, str::from_utf8(it.1)))));
        }

        /// The verdict comes in the middle of what each thread writes.
        #[test]
        fn true_assertions_side_by_side_spoil_no_pass_at_any_moment(turns in vec((0..3usize, 1..60usize), 0..30)) {
            let text = (line("always", [true; 3], r#"{"a":[{}]}"#) + "\n").repeat(20);
            let mut left = [text.as_bytes(); 3];
            prop_assert!(would_pass(turns.iter().map(|&(nth, length)| (nth as u32, left[nth].split_off(..length).unwrap()))));
        }
    }

    proptest! {
        #[test]
        fn a_line_counts_once_however_it_is_cut_and_whatever_other_processes_write(cut in 1..200usize, noise: Vec<u8>) {
            let (mut world, mut news) = (world_with_faults(&[]), Vec::new());
            for piece in (line("always", [true, true, false], r#"{"a":{"b":"é"}}"#) + "\n").as_bytes().chunks(cut) {
                news.extend(world.hear_assertions(1, ONE, 5, piece).news);
                news.extend(world.hear_assertions(1, OTHER, 5, &noise).news);
            }
            let failure = Failure { at_ns: 5, member: 1, reason: "server broke the assertion \"m\"".to_owned(), cause: Cause::Assertion };
            assert_eq!((news, world.assertions.len()), (vec![StopReason::Failed(failure)], 1));
            assert!(world.members[1].record.notices.len() <= 2);
        }
    }
}
