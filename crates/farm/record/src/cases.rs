//! A driver's own tests, from the JUnit files among its results and from its output.

use crate::{
    Complaint,
    output::Line,
    seek::Log,
    signs::{hash, shape},
};
use itertools::Itertools;
use lockstep_last_words::{self as last_words, LastWords, MAX_TESTS, Said};
pub use lockstep_last_words::{Case, Status};
use quick_xml::{
    Reader, XmlVersion,
    events::{BytesStart, Event, attributes::Attribute},
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeSet, HashSet},
    fs::File,
    io::{self, BufRead, BufReader},
    path::Path,
};

/// Of one tag or text in a file, which is held in memory.
const PIECE_BYTES: u64 = 64 << 20;
const TEXT_BYTES: usize = 16 << 10;
const MAX_COMPLAINTS: usize = 100;

/// The members that have output or results in a folder.
pub fn members(folder: &Path) -> BTreeSet<String> {
    let names =
        |folder| std::fs::read_dir(folder).into_iter().flatten().flatten().flat_map(|it| it.file_name().into_string());
    let ending = crate::output::index_file_name("");
    let printers = names(folder.to_owned()).filter_map(|name| name.strip_suffix(&ending).map(str::to_owned));
    printers.chain(names(folder.join("results"))).collect()
}

/// A member's tests. Of those that passed, its output shows only what `go test -v` or `-json` lists.
///
/// A server's log may look like the report of another runner, so those count only if it `may_have_failed`.
pub fn read(folder: &Path, member: &str, may_have_failed: bool) -> io::Result<Vec<Case>> {
    let (mut cases, Said { go_cases, other_cases, .. }) = (in_files(folder, member)?, in_output(folder, member)?);
    let is_listed = lists(&cases);
    let printed = go_cases.into_iter().chain(other_cases.into_iter().filter(|_| may_have_failed));
    cases.extend(printed.filter(|case| !is_listed(&case.name)));
    Ok(cases)
}

/// How a member's tests ended, where its runner says so of each. They are hashes of their names, since every run of a
/// search has this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Roll {
    passed: BTreeSet<u32>,
    others: BTreeSet<u32>,
}

impl Roll {
    fn key(name: &str, suite: Option<&str>) -> u32 {
        hash(suite.unwrap_or_default().bytes().chain([0]).chain(name.bytes()))
    }

    /// Each is named as its failure would be.
    fn add(&mut self, (name, suite): (String, Option<String>), status: &Status) {
        let key = Self::key(&name, suite.as_deref());
        if *status == Status::Passed { &mut self.passed } else { &mut self.others }.insert(key);
    }

    pub fn is_empty(&self) -> bool {
        self.passed.is_empty() && self.others.is_empty()
    }

    /// Whether a test has passed each time, if it is listed. It is named as in a [`Complaint`].
    pub fn has_passed(&self, test: &str, suite: Option<&str>) -> Option<bool> {
        let key = Self::key(test, suite);
        if self.others.contains(&key) { Some(false) } else { self.passed.contains(&key).then_some(true) }
    }
}

/// Why a member ended: the tests that failed, and what it said near its end if that is more. And how all its tests did.
pub(crate) fn complaints_and_roll(folder: &Path, member: &str) -> io::Result<(Vec<Complaint>, Roll)> {
    let (cases, said, mut roll) = (in_files(folder, member)?, in_output(folder, member)?, Roll::default());
    cases.iter().for_each(|case| roll.add(test_and_suite(case), &case.status));
    for Case { class, name, status } in said.go_cases.iter().chain(&said.cargo_cases) {
        roll.add((name.clone(), class.clone()), status);
    }
    Ok((complaints_among(cases, said), roll))
}

fn complaints_among(cases: Vec<Case>, Said { reported, last, .. }: Said) -> Vec<Complaint> {
    let failed = |case: Case| if let Status::Failed(complaint, _) = case.status { Some(complaint) } else { None };
    let (is_listed, mut all) = (lists(&cases), Vec::from_iter(cases.into_iter().filter_map(failed)));
    // The report of a runner that is not known here may end with anything, and with one of its tests' exceptions.
    let is_own = |last: &Complaint| last.place.is_some() && all.iter().all(|listed| listed.place != last.place);
    let last = last.filter(|last| all.is_empty() || !reported.is_empty() || is_own(last));
    all.extend(reported.into_iter().filter(|it| !it.test.as_deref().is_some_and(&is_listed)));
    if all.len() > MAX_COMPLAINTS {
        // One test with many values must not crowd out the others.
        let kind = |it: &Complaint| {
            let name = it.test.as_deref().and_then(|test| test.split(['/', '[', ' ']).next()).map(str::to_owned);
            (it.suite.clone(), name, it.place.clone(), shape(&it.message))
        };
        all = all.into_iter().unique_by(kind).collect();
    }
    if all.len() > MAX_COMPLAINTS {
        let more = all.split_off(MAX_COMPLAINTS).len();
        all.push(Complaint::new(format!("{more} more tests failed"), None));
    }
    all.into_iter().chain(last).collect()
}

fn own_name(name: &str) -> &str {
    name.split(['[', '(']).next().and_then(|name| name.trim_end().rsplit(['.', ':', ' ']).next()).unwrap_or(name)
}

/// Tells whether a test that the output names is among these. The two may put other things before and after its own name.
fn lists(cases: &[Case]) -> impl Fn(&str) -> bool + use<> {
    let names: HashSet<_> = cases.iter().map(|case| own_name(&case.name).to_owned()).collect();
    move |name| names.contains(own_name(name))
}

/// A member with no files printed nothing.
fn in_output(folder: &Path, member: &str) -> io::Result<Said> {
    let mut words = LastWords::default();
    match Log::open(folder, member) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        log => log?
            .tail(u64::MAX, u64::MAX)?
            .try_for_each(|line| line.map(|line| Line::untagged(line).add_to(&mut words)))?,
    }
    Ok(words.finish())
}

fn in_files(folder: &Path, member: &str) -> io::Result<Vec<Case>> {
    let entries = walkdir::WalkDir::new(folder.join("results").join(member)).sort_by_file_name().into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(|entry| in_file(entry.path())).flatten_ok().collect()
}

/// A file that is no JUnit report has none.
pub fn in_file(path: &Path) -> io::Result<Vec<Case>> {
    let (mut file, mut cases) = (BufReader::new(File::open(path)?), Vec::new());
    let head = file.fill_buf()?;
    if head.strip_prefix("\u{feff}".as_bytes()).unwrap_or(head).trim_ascii_start().starts_with(b"<") {
        parse(file, &mut cases);
    }
    Ok(cases)
}

/// What is not UTF-8 is read as ISO-8859-1, so that no two names become one.
fn decoded(bytes: &[u8]) -> String {
    let chunks = bytes.utf8_chunks();
    chunks.flat_map(|chunk| chunk.valid().chars().chain(chunk.invalid().iter().copied().map(char::from))).collect()
}

fn attribute(element: &BytesStart, name: &str) -> Option<String> {
    let raw = element.try_get_attribute(name).ok()??;
    let own = Attribute { key: raw.key, value: decoded(&raw.value).into_bytes().into() };
    let value = own.normalized_value(XmlVersion::Implicit1_0).ok()?;
    Some(value[..value.floor_char_boundary(last_words::BYTES_KEPT)].to_owned()).filter(|value| !value.is_empty())
}

/// What a failure calls a case of a JUnit file. Go's classes are the paths of packages.
fn test_and_suite(Case { class, name, .. }: &Case) -> (String, Option<String>) {
    let own = class.as_ref().and_then(|class| class.rsplit('/').next()).filter(|class| class != name);
    (own.map_or_else(|| name.clone(), |class| format!("{class}.{name}")), class.clone().filter(|it| it.contains('/')))
}

/// Adds the cases before the first flaw, since a runner may be killed as it writes. Other XML has none.
fn parse(xml: impl BufRead, cases: &mut Vec<Case>) {
    let (mut reader, mut buffer, mut is_junit) = (Reader::from_reader(xml.take(PIECE_BYTES)), Vec::new(), false);
    reader.config_mut().expand_empty_elements = true;
    // The open case, and the message and text of its open failure.
    let (mut case, mut failure) = (Case::default(), None::<(String, String)>);
    // The last case that was skipped is a `todo` test of Node.js.
    let mut may_fail = false;
    loop {
        if cases.len() > 2 * MAX_TESTS {
            cases.sort_by_key(|case| matches!(case.status, Status::Passed | Status::Skipped));
            cases.truncate(MAX_TESTS);
        }
        buffer.clear();
        reader.get_mut().set_limit(PIECE_BYTES);
        let mut text = None;
        let event = reader.read_event_into(&mut buffer);
        if reader.get_ref().limit() == 0 {
            let why = Complaint::new("a JUnit file has a text of over 64 MiB, and was read no further".into(), None);
            let (name, status) = ("the rest of the JUnit file".into(), Status::Unfinished(why));
            return cases.extend(is_junit.then_some(Case { class: None, name, status }));
        }
        match event {
            Ok(Event::Start(element)) => match element.local_name().as_ref() {
                b"testsuite" | b"testsuites" => is_junit = true,
                _ if !is_junit => return,
                b"testcase" => {
                    let name = attribute(&element, "name").unwrap_or_default();
                    case = Case { class: attribute(&element, "classname"), name, status: Status::Passed };
                }
                b"skipped" if case.status == Status::Passed => {
                    (case.status, may_fail) = (Status::Skipped, attribute(&element, "type").as_deref() == Some("todo"));
                }
                b"failure" | b"error" if !(may_fail && case.status == Status::Skipped) => {
                    // Each of its subtests may have one.
                    cases.extend(matches!(case.status, Status::Failed(..)).then(|| case.clone()));
                    failure = Some((attribute(&element, "message").unwrap_or_default(), String::new()));
                }
                _ => {}
            },
            Ok(Event::End(element)) if element.local_name().as_ref() == b"testcase" => {
                cases.push(std::mem::take(&mut case));
            }
            Ok(Event::End(_)) => {
                if let Some((message, text)) = failure.take() {
                    let (test, suite) = test_and_suite(&case);
                    let test = Some(test);
                    case.status =
                        Status::Failed(Complaint { test, suite, ..last_words::of_case(&message, &text) }, text);
                }
            }
            Ok(Event::Text(piece)) => text = Some(decoded(&piece)),
            Ok(Event::CData(piece)) => text = Some(decoded(&piece)),
            Ok(Event::GeneralRef(name)) => {
                text =
                    quick_xml::escape::unescape(&format!("&{};", String::from_utf8_lossy(&name))).ok().map(Into::into);
            }
            Ok(Event::Eof) | Err(_) => return,
            Ok(_) => {}
        }
        if let (Some(text), Some((_, whole))) = (text, &mut failure) {
            whole.push_str(&text[..text.floor_char_boundary(TEXT_BYTES - whole.len())]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shown(xml: &str) -> Vec<String> {
        let mut cases = Vec::new();
        parse(xml.as_bytes(), &mut cases);
        let show = |case: Case| match case.status {
            Status::Failed(it, _) => [it.test.unwrap(), it.message, it.place.unwrap_or_default()].join(" | "),
            status => format!("{} {status:?}", case.name),
        };
        cases.into_iter().map(show).collect()
    }

    #[test]
    fn pytests_file_gives_each_test_with_its_message_and_place() {
        let expected = [
            "test_keeps Passed",
            "test_kv.test_lost | AssertionError: lost <3> writes | test_kv.py:5",
            "test_kv.test_bare | assert False | test_kv.py:7",
            "test_later Skipped",
        ];
        assert_eq!(shown(include_str!("../../last-words/src/samples/pytest.xml")), expected);
    }

    /// These samples are written from the formats, and not taken from runs.
    #[test]
    fn a_message_that_says_nothing_gives_way_to_the_text() {
        let of_go = r#"<testsuite><testcase classname="a.org/kv" name="TestPut"><failure message="Failed">=== RUN   TestPut
    kv_test.go:9: lost a write
--- FAIL: TestPut (0.00s)</failure></testcase>"#;
        assert_eq!(shown(of_go), ["kv.TestPut | lost a write | kv_test.go:9"]);
        let of_maven =
            "<testsuite><testcase name='puts' classname='KvTest'><error><![CDATA[java.lang.NullPointerException
\tat KvTest.puts(KvTest.java:7)]]></error><system-out>noise</system-out></testcase></testsuite>";
        assert_eq!(shown(of_maven), ["KvTest.puts | java.lang.NullPointerException | KvTest.java:7"]);
    }

    #[test]
    fn only_a_todo_test_may_fail() {
        let xml = "<testsuite><testcase name='a'><skipped type='todo'/><failure message='no'/></testcase>
            <testcase name='b'><failure message='lost'/></testcase>
            <testcase name='c'><skipped/><error message='torn'/></testcase></testsuite>";
        assert_eq!(shown(xml), ["a Skipped", "b | lost | ", "c | torn | "]);
    }

    fn complaints(folder: &Path, member: &str) -> io::Result<Vec<Complaint>> {
        Ok(complaints_and_roll(folder, member)?.0)
    }

    #[test]
    fn a_failure_counts_behind_any_amount_of_text_and_a_piece_that_is_too_large_is_named() {
        let talker = |bytes| format!("<testcase name='a'><system-out>{}</system-out></testcase>", "x".repeat(bytes));
        let file = |before: String| format!("<testsuite>{before}<testcase name='b'><failure message='no'/></testcase>");
        assert_eq!(shown(&file(talker(1 << 20).repeat(65))).last().unwrap(), "b | no | ");
        assert!(shown(&file(talker(65 << 20)))[0].starts_with("the rest of the JUnit file Unfinished"));
    }

    fn folder_with(file: &[u8]) -> tempfile::TempDir {
        let folder = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(folder.path().join("results/m")).unwrap();
        std::fs::write(folder.path().join("results/m/report.junit"), file).unwrap();
        folder
    }

    #[test]
    fn a_file_of_any_name_keeps_its_accents_and_packages() {
        let folder = folder_with(b"<testsuite><testcase classname='a/kv' name='cl\xe9'><failure/></testcase>");
        let Complaint { test, suite, .. } = complaints(folder.path(), "m").unwrap().remove(0);
        assert_eq!([test.unwrap(), suite.unwrap()], ["kv.clé", "a/kv"]);
    }

    #[test]
    fn one_test_with_many_values_hides_no_other() {
        let names = (0..150).map(|nth| format!("test_a[{nth}]")).chain(["test_b".to_owned()]);
        let cases = names.map(|name| format!("<testcase name='{name}'><failure/></testcase>")).join("");
        let all = complaints(folder_with(format!("<testsuite>{cases}").as_bytes()).path(), "m").unwrap();
        assert_eq!(Vec::from_iter(all.into_iter().flat_map(|it| it.test)), ["test_a[0]", "test_b"]);
    }

    #[test]
    fn other_xml_has_no_cases_and_a_cut_file_has_its_first() {
        assert!(shown("<project><testsuite><testcase name='a'/></testsuite></project>").is_empty());
        assert_eq!(shown("<testsuites><testcase name='a'/><testcase na"), ["a Passed"]);
    }
}
