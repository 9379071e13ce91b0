//! `lockstep logs`.

use super::Results;
use crate::{
    connection::Connection,
    exit::{Exit, Result},
    print::{Printer, harmless, retries, stamp},
};
use futures_util::{FutureExt, TryStreamExt};
use itertools::Itertools;
use lockstep_api::{ErrorKind, LogQuery, Record, Report};
use lockstep_episode::units;
use lockstep_record::output::{self, Stream};
use std::{
    collections::{BTreeMap, VecDeque},
    io::{self, BufWriter, IsTerminal, Write},
    ops::Range,
    path::PathBuf,
};

#[derive(clap::Args)]
pub struct Logs {
    /// A cluster's id, or an episode's folder of results
    #[arg(value_name = "ID|DIR")]
    source: PathBuf,
    /// Show only this member, with no prefix on its lines
    member: Option<String>,
    /// Show pods' logs from when the episode failed. Select pods by labels, as in app=db, or by the start of a
    /// [NAMESPACE/]NAME
    #[arg(long, value_name = "LABELS|NAME", conflicts_with_all = ["member", "follow", "since", "until"])]
    pod: Option<lockstep_evidence::Selector>,
    /// Keep printing until the cluster ends
    #[arg(long, short)]
    follow: bool,
    /// Prefix lines with the time and the member's name, even when only one member is shown
    #[arg(long, short)]
    timestamps: bool,
    #[command(flatten)]
    window: Window,
    #[command(flatten)]
    farm: Connection,
}

/// The part of cluster time whose lines are wanted.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Window {
    /// Leave out lines before this cluster time
    #[arg(long, value_name = "TIME", value_parser = units::parse_duration)]
    since: Option<u64>,
    /// Leave out lines from this cluster time on
    #[arg(long, value_name = "TIME", value_parser = units::parse_duration)]
    until: Option<u64>,
}

impl From<Range<u64>> for Window {
    fn from(range_ns: Range<u64>) -> Self {
        Self { since: Some(range_ns.start), until: Some(range_ns.end) }
    }
}

impl Window {
    fn range_ns(self) -> Range<u64> {
        self.since.unwrap_or(0)..self.until.unwrap_or(u64::MAX)
    }
}

/// A borrowed [`lockstep_api::LogLine`].
#[derive(serde::Serialize)]
pub struct Line<'a> {
    pub at_ns: u64,
    pub member: &'a str,
    pub stream: Stream,
    pub text: &'a str,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub continues: bool,
}

pub trait LineSink {
    fn line(&mut self, line: Line) -> Result<()>;

    /// No more lines are ready just now.
    fn pause(&mut self) -> Result<()> {
        Ok(())
    }
}

/// Puts the pieces of long lines together again, up to a length that memory surely holds.
struct Joining<'a, S> {
    sink: &'a mut S,
    /// By member and stream, the time of the last piece and the text so far.
    begun: BTreeMap<(String, usize), (u64, String)>,
}

impl<S: LineSink> Joining<'_, S> {
    const MOST_BYTES: usize = 64 << 20;

    fn finish(self) -> Result<()> {
        for ((member, stream), (at_ns, text)) in &self.begun {
            self.sink.line(Line { at_ns: *at_ns, member, stream: Stream::BOTH[*stream], text, continues: false })?;
        }
        self.sink.pause()
    }
}

impl<S: LineSink> LineSink for Joining<'_, S> {
    fn line(&mut self, line: Line) -> Result<()> {
        if self.begun.is_empty() && !line.continues {
            return self.sink.line(line);
        }
        let key = (line.member.to_owned(), line.stream as usize);
        let text = self.begun.remove(&key).unwrap_or_default().1 + line.text;
        if !line.continues || text.len() >= Self::MOST_BYTES {
            return self.sink.line(Line { text: &text, ..line });
        }
        self.begun.insert(key, (line.at_ns, text));
        Ok(())
    }

    fn pause(&mut self) -> Result<()> {
        self.sink.pause()
    }
}

impl Results {
    /// Feeds the sink the lines of the record's members, in cluster time, and says whose were lost with their host.
    pub async fn read_what_is_left(
        &self,
        record: &Record,
        query: &LogQuery,
        window: Window,
        sink: &mut impl LineSink,
    ) -> Result<Option<lockstep_api::Error>> {
        let loss = self.loss(record, query.member.as_deref()).await?;
        let is_any_left = record.members.iter().any(|it| query.member.as_ref().is_none_or(|only| *only == it.name));
        let mut joining = Joining { sink, begun: BTreeMap::new() };
        let read = self.read_lines(record, query, window, &mut joining).await;
        match joining.finish().and(read) {
            Err(_) if loss.is_some() && !is_any_left => Ok(loss),
            read => read.map(|since_the_record| loss.or(since_the_record)),
        }
    }

    /// Gives the loss that a farm tells of after its lines.
    async fn read_lines(
        &self,
        record: &Record,
        query: &LogQuery,
        window: Window,
        sink: &mut impl LineSink,
    ) -> Result<Option<lockstep_api::Error>> {
        let range_ns = window.range_ns();
        match self {
            Self::Folder(folder) => {
                let all = record.members.iter().map(|member| member.name.as_str());
                let names =
                    Vec::from_iter(all.clone().filter(|name| query.member.as_ref().is_none_or(|only| only == name)));
                if let (Some(name), []) = (&query.member, names.as_slice()) {
                    return Err(
                        Exit::BAD_INPUT.because(format!("there is no member `{name}`, only {}", all.format(", ")))
                    );
                }
                let members = all.map(str::to_owned).collect();
                if let Err(lack) = lockstep_api::check_output_was_kept(folder.path(), members, record.outcome) {
                    return Ok(Some(lack));
                }
                let lines = names.iter().map(|name| folder.lines(name)).map_ok(|lines| lines.since(range_ns.start));
                for merged in output::merge(lines.try_collect()?) {
                    let (index, line) = merged?;
                    let (continues, output::Line { at_ns, stream, text }) = (line.continues(), line);
                    if at_ns >= range_ns.end {
                        break;
                    }
                    sink.line(Line {
                        at_ns,
                        member: names[index],
                        stream,
                        text: &String::from_utf8_lossy(&text),
                        continues,
                    })?;
                }
            }
            Self::Farm(client, id) => {
                let query = LogQuery { since_ns: range_ns.start, ..query.clone() };
                let mut lines = match client.logs_until(*id, &query, range_ns.end).await {
                    Err(lack) if lack.kind == ErrorKind::Conflict && record.outcome.is_some() => return Ok(Some(lack)),
                    lines => lines?,
                };
                loop {
                    let next = match lines.try_next().now_or_never() {
                        Some(ready) => ready,
                        None => {
                            sink.pause()?;
                            lines.try_next().await
                        }
                    };
                    let line = match next {
                        Ok(Some(line)) => line,
                        Ok(None) => break,
                        Err(loss) if loss.kind == ErrorKind::Damaged => return sink.pause().map(|()| Some(loss)),
                        Err(error) => return Err(error.into()),
                    };
                    sink.line(Line {
                        at_ns: line.at_ns,
                        member: &line.member,
                        stream: line.stream,
                        text: &line.text,
                        continues: line.continues,
                    })?;
                }
            }
        }
        sink.pause().map(|()| None)
    }
}

struct Terminal {
    out: BufWriter<io::StdoutLock<'static>>,
    json: bool,
    /// The width of the column of names, if lines have a prefix.
    name_width: Option<usize>,
    /// A pipe or a file gets a guest's control characters as they are.
    escape: bool,
    /// The faults, notices and retries that are still to be shown, and how many have been.
    happenings: VecDeque<(u64, String)>,
    happenings_shown: usize,
}

impl Terminal {
    fn expect_happenings(&mut self, report: &Report, window: Window) {
        let all = retries(report).map(|text| (0, text)).chain(report.happenings());
        self.happenings =
            all.filter(|(at_ns, _)| window.range_ns().contains(at_ns)).skip(self.happenings_shown).collect();
    }

    /// They have `!` where a member's line has its name and `|`.
    fn show_happenings(&mut self, until_ns: u64) -> Result<()> {
        let width = self.name_width.unwrap_or(0);
        while let Some((at_ns, text)) = self.happenings.pop_front_if(|(at_ns, _)| *at_ns <= until_ns) {
            writeln!(self.out, "{} {:width$} ! {}", stamp(at_ns), "", harmless(&text))?;
            self.happenings_shown += 1;
        }
        Ok(())
    }
}

impl LineSink for Terminal {
    fn line(&mut self, line: Line) -> Result<()> {
        self.show_happenings(line.at_ns)?;
        if self.json {
            serde_json::to_writer(&mut self.out, &line)?;
        } else {
            if let Some(width) = self.name_width {
                write!(self.out, "{} {:width$} | ", stamp(line.at_ns), line.member)?;
            }
            self.out.write_all(if self.escape { harmless(line.text) } else { line.text.into() }.as_bytes())?;
        }
        let goes_on = line.continues && !self.json && self.name_width.is_none();
        Ok(self.out.write_all(if goes_on { b"" } else { b"\n" })?)
    }

    fn pause(&mut self) -> Result<()> {
        Ok(self.out.flush()?)
    }
}

impl Logs {
    pub async fn run(self, printer: Printer) -> Result<()> {
        let results = Results::find_one(&self.source, &self.farm)?;
        if let Some(selector) = &self.pod {
            return super::pod_logs::print(&results, selector, self.timestamps, printer).await;
        }
        let (_, record) = results.record().await?;
        let widest = record.members.iter().map(|member| member.name.len()).max().unwrap_or(0);
        let mut terminal = Terminal {
            out: BufWriter::with_capacity(64 << 10, io::stdout().lock()),
            json: printer.json,
            name_width: (self.member.is_none() || self.timestamps).then_some(widest),
            escape: io::stdout().is_terminal(),
            happenings: VecDeque::new(),
            happenings_shown: 0,
        };
        let query = LogQuery { member: self.member, follow: self.follow, ..LogQuery::default() };
        let tells_story = query.member.is_none() && !printer.json;
        if tells_story {
            terminal.expect_happenings(&results.report().await?, self.window);
        }
        let loss = results.read_what_is_left(&record, &query, self.window, &mut terminal).await?;
        if tells_story && self.follow {
            terminal.expect_happenings(&results.report().await?, self.window);
        }
        terminal.show_happenings(u64::MAX)?;
        terminal.pause()?;
        loss.map_or(Ok(()), |loss| Err(loss.into()))
    }
}
