//! What members print.

use lockstep_record::output::{self, Line, Lines, Stream};
use serde::{Deserialize, Serialize};
use std::{
    collections::HashMap,
    fs::File,
    io::{self, BufReader, Write},
    path::Path,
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
        Self { at_ns: line.at_ns, member: member.to_owned(), stream: line.stream, text }
    }
}

impl LogQuery {
    /// The members whose output is asked for and is in this folder.
    pub fn members_in(&self, folder: &Path, members: impl IntoIterator<Item = String>) -> Vec<String> {
        let wanted = members.into_iter().filter(|name| self.member.as_ref().is_none_or(|member| member == name));
        wanted.filter(|name| folder.join(output::index_file_name(name)).exists()).collect()
    }

    /// Writes what these members have printed so far, merged in cluster time, as a [`LogLine`] a line.
    pub fn write_log(&self, folder: &Path, members: &[String], into: &mut impl Write) -> io::Result<()> {
        self.write_lines(members, self.open(folder, members)?, into)
    }

    pub fn open(&self, folder: &Path, members: &[String]) -> io::Result<Vec<Lines<BufReader<File>>>> {
        let choose = |lines: Lines<_>| lines.since(self.since_ns).by_write(self.by_write).whole(self.whole);
        members.iter().map(|member| Lines::open(folder, member).map(choose)).collect()
    }

    /// The same, from the readers that [`Self::open`] gave.
    pub fn write_lines(
        &self,
        members: &[String],
        lines: Vec<impl Iterator<Item = io::Result<Line>>>,
        into: &mut impl Write,
    ) -> io::Result<()> {
        output::merge(lines).try_for_each(|next| {
            let (member, line) = next?;
            crate::pipe::write_json_line(into, &LogLine::new(&members[member], &line))
        })
    }
}
