//! What members print.

use crate::{
    ErrorKind, Outcome,
    pipe::{Pieces, json_line},
};
use lockstep_record::output::{self, Line, Lines, Stream};
use serde::{Deserialize, Serialize};
use std::{
    collections::HashMap,
    fs::File,
    io::{self, BufReader, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};
use utoipa::{IntoParams, ToSchema};

/// One line that a member printed. Bytes that are not UTF-8 are replaced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LogLine {
    /// When the line was completed.
    pub at_ns: u64,
    pub member: String,
    pub stream: Stream,
    /// Without its newline.
    pub text: String,
    /// A line of 64 KiB or more comes in pieces. This one goes on in the next of the same member and stream.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub continues: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct LogQuery {
    /// Only this member's output.
    pub member: Option<String>,
    /// Go on until the cluster ends. Lines from different hosts then come in the order in which they arrive.
    #[serde(default)]
    pub follow: bool,
    /// Only lines from this cluster time on.
    #[serde(default)]
    pub since_ns: u64,
    /// Leaves out a last line that has no newline yet. One that a kill ends comes at the kill, with the time of its last write.
    #[serde(default)]
    pub whole: bool,
    /// Holds `since_ns` against a line's last write. One with no newline is stamped later if the other stream went on.
    #[serde(default)]
    pub by_write: bool,
}

/// Lets a log be read again from its start, without the lines that have been given. Only each member's own keep their order.
#[derive(Default)]
pub struct GivenLines(HashMap<String, Counts>);

#[derive(Default)]
struct Counts {
    given: u64,
    read: u64,
}

impl GivenLines {
    /// Counts the next line that is read.
    pub fn is_new(&mut self, line: &LogLine) -> bool {
        let Counts { given, read } = self.0.entry(line.member.clone()).or_default();
        *read += 1;
        std::mem::replace(given, u64::max(*given, *read)) < *read
    }

    pub fn rewind(&mut self) {
        self.0.values_mut().for_each(|counts| counts.read = 0);
    }
}

impl LogLine {
    pub fn new(member: &str, line: &Line) -> Self {
        let text = String::from_utf8_lossy(&line.text).into_owned();
        Self { at_ns: line.at_ns, member: member.to_owned(), stream: line.stream, text, continues: line.continues() }
    }
}

/// Fails if the folder is a pass's, and has no member's output.
pub fn check_output_was_kept(folder: &Path, members: Vec<String>, outcome: Option<Outcome>) -> crate::Result<()> {
    match outcome == Some(Outcome::Pass) && LogQuery::default().members_in(folder, members).is_empty() {
        true => Err(ErrorKind::Conflict.because("its output was not kept: its batch keeps only the reports of passes")),
        false => Ok(()),
    }
}

impl LogQuery {
    /// The members whose output is asked for and is in this folder.
    pub fn members_in(&self, folder: &Path, members: impl IntoIterator<Item = String>) -> Vec<String> {
        let wanted = members.into_iter().filter(|name| self.member.as_ref().is_none_or(|member| member == name));
        wanted.filter(|name| folder.join(output::index_file_name(name)).exists()).collect()
    }

    /// What these members have printed so far, merged in cluster time, as a [`LogLine`] a line.
    pub fn log(&self, folder: &Path, members: Vec<String>) -> io::Result<impl Pieces + use<>> {
        self.growing_log(folder, members, || false)
    }

    /// The same, but it can be read on after its end, and leaves unfinished lines for later while `may_grow` says so.
    pub fn growing_log<F: Fn() -> bool + Clone + Send + 'static>(
        &self,
        folder: &Path,
        members: Vec<String>,
        may_grow: F,
    ) -> io::Result<impl Pieces + use<F>> {
        let file = |name| BufReader::new(Reopened { path: folder.join(name), offset: 0 });
        let mut logs = Vec::new();
        for member in &members {
            let [stdout, stderr] = Stream::BOTH.map(|stream| file(stream.file_name(member)));
            let (lines, may_grow) =
                (Lines::new(file(output::index_file_name(member)), stdout, stderr)?, may_grow.clone());
            let mut lines = lines.since(self.since_ns).by_write(self.by_write).whole(self.whole);
            logs.push(std::iter::from_fn(move || if may_grow() { lines.finished().next() } else { lines.next() }));
        }
        Ok(output::merge(logs)
            .map(move |next| next.and_then(|(nth, line)| json_line(&LogLine::new(&members[nth], &line)))))
    }
}

/// A file that takes a descriptor only during a read, since a log has three for each member and its reader may stall.
struct Reopened {
    path: PathBuf,
    offset: u64,
}

impl Read for Reopened {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        File::open(&self.path)?.read_at(into, self.offset).inspect(|bytes| self.offset += *bytes as u64)
    }
}
