//! A driver's own tests, from the JUnit files among its results, or else from its output.

use crate::{
    Complaint,
    last_words::{self, LastWords},
    output::Line,
    seek::Log,
};
use quick_xml::{
    Reader, XmlVersion,
    events::{BytesStart, Event},
};
use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, BufRead, BufReader, Read},
    path::Path,
};

/// Of each file, and of the end of a member's output.
const BYTES_READ: u64 = 64 << 20;
const TEXT_BYTES: usize = 16 << 10;
const MAX_CASES: usize = 100_000;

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
}

/// A member's tests. Of those that passed, its output shows only what `go test -v` or `-json` lists.
pub fn read(folder: &Path, member: &str, has_failed: bool) -> io::Result<Vec<Case>> {
    let cases = in_files(folder, member)?;
    if !cases.is_empty() {
        return Ok(cases);
    }
    let (mut statuses, mut words) = (BTreeMap::new(), LastWords::default());
    for line in last_lines(folder, member)? {
        let line = line?;
        statuses.extend(last_words::go_result(&line.text).filter(|_| statuses.len() < MAX_CASES));
        if has_failed {
            words.add(&line);
        }
    }
    let failed = |it: Complaint| Some((it.test.clone()?, Status::Failed(it, String::new())));
    statuses.extend(words.complaints().into_iter().filter_map(failed));
    Ok(statuses.into_iter().map(|(name, status)| Case { class: None, name, status }).collect())
}

/// Why a member ended: the tests that failed, or what it said near its end.
pub(crate) fn complaints(folder: &Path, member: &str) -> io::Result<Vec<Complaint>> {
    let failed = |case: Case| if let Status::Failed(complaint, _) = case.status { Some(complaint) } else { None };
    let listed = Vec::from_iter(in_files(folder, member)?.into_iter().filter_map(failed).take(last_words::MAX_FAILED));
    if !listed.is_empty() {
        return Ok(listed);
    }
    let mut words = LastWords::default();
    last_lines(folder, member)?.try_for_each(|line| line.map(|line| words.add(&line)))?;
    Ok(words.complaints())
}

/// A member with no files printed nothing.
fn last_lines(folder: &Path, member: &str) -> io::Result<impl Iterator<Item = io::Result<Line>>> {
    let lines = match Log::open(folder, member) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        log => Some(log?.tail(u64::MAX, BYTES_READ)?),
    };
    Ok(lines.into_iter().flatten().map(|line| line.map(Line::untagged)))
}

fn in_files(folder: &Path, member: &str) -> io::Result<Vec<Case>> {
    let mut cases = Vec::new();
    for entry in walkdir::WalkDir::new(folder.join("results").join(member)).sort_by_file_name().into_iter().flatten() {
        if entry.file_type().is_file() && entry.path().extension().is_some_and(|it| it.eq_ignore_ascii_case("xml")) {
            parse(BufReader::new(File::open(entry.path())?.take(BYTES_READ)), &mut cases);
        }
    }
    Ok(cases)
}

fn attribute(element: &BytesStart, name: &str) -> Option<String> {
    let value = element.try_get_attribute(name).ok()??.normalized_value(XmlVersion::Implicit1_0).ok()?;
    Some(value[..value.floor_char_boundary(last_words::BYTES_KEPT)].to_owned()).filter(|value| !value.is_empty())
}

/// Adds the cases before the first flaw, since a runner may be killed as it writes. Other XML has none.
fn parse(xml: impl BufRead, cases: &mut Vec<Case>) {
    let (mut reader, mut buffer, mut is_junit) = (Reader::from_reader(xml), Vec::new(), false);
    reader.config_mut().expand_empty_elements = true;
    // The open case, and the message and text of its open failure.
    let (mut case, mut failure) = (Case::default(), None::<(String, String)>);
    while cases.len() < MAX_CASES {
        buffer.clear();
        let mut text = None;
        match reader.read_event_into(&mut buffer) {
            Ok(Event::Start(element)) => match element.local_name().as_ref() {
                b"testsuite" | b"testsuites" => is_junit = true,
                _ if !is_junit => return,
                b"testcase" => {
                    let name = attribute(&element, "name").unwrap_or_default();
                    case = Case { class: attribute(&element, "classname"), name, status: Status::Passed };
                }
                b"skipped" if case.status == Status::Passed => case.status = Status::Skipped,
                b"failure" | b"error" if !matches!(case.status, Status::Failed(..)) => {
                    failure = Some((attribute(&element, "message").unwrap_or_default(), String::new()));
                }
                _ => {}
            },
            Ok(Event::End(element)) if element.local_name().as_ref() == b"testcase" => {
                cases.push(std::mem::take(&mut case));
            }
            Ok(Event::End(_)) => {
                if let Some((message, text)) = failure.take() {
                    // Go's classes are the paths of packages.
                    let class = case.class.as_ref().and_then(|class| class.rsplit('/').next());
                    let test = class.filter(|class| *class != case.name).map(|class| format!("{class}.{}", case.name));
                    let test = Some(test.unwrap_or_else(|| case.name.clone()));
                    case.status = Status::Failed(Complaint { test, ..last_words::of_case(&message, &text) }, text);
                }
            }
            Ok(Event::Text(piece)) => text = Some(String::from_utf8_lossy(&piece).into_owned()),
            Ok(Event::CData(piece)) => text = Some(String::from_utf8_lossy(&piece).into_owned()),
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
        assert_eq!(shown(include_str!("last_words/samples/pytest.xml")), expected);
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
    fn other_xml_has_no_cases_and_a_cut_file_has_its_first() {
        assert!(shown("<project><testsuite><testcase name='a'/></testsuite></project>").is_empty());
        assert_eq!(shown("<testsuites><testcase name='a'/><testcase na"), ["a Passed"]);
    }
}
