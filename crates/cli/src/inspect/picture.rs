//! `lockstep timeline`: gathers what is drawn, and writes the HTML page.

use super::{
    Results,
    logs::{Line, LineSink, Window},
    perfetto,
};
use crate::{
    connection::Connection,
    exit::{Exit, Failure, Result},
    folder::ResultFolder,
    print::Printer,
};
use lockstep_api::{LogQuery, Record, SearchStatus};
use serde::Serialize;
use std::{
    collections::{HashMap, VecDeque},
    path::PathBuf,
};

const MAX_EPISODES: usize = 64;
/// Log lines in one picture, shared evenly among its members. With [`LINE_BYTES`], this keeps it small enough to open.
const LINES: usize = 40_000;
const LINE_BYTES: usize = 500;

#[derive(clap::Args)]
pub struct Timeline {
    /// Clusters' ids, episodes' folders, or a folder of those. Several are drawn side by side
    #[arg(required = true, value_name = "ID|DIR")]
    sources: Vec<PathBuf>,
    /// The file to write [default: timeline.html, or timeline.json with --perfetto]
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Write a trace that ui.perfetto.dev opens
    #[arg(long)]
    perfetto: bool,
    #[command(flatten)]
    window: Window,
    #[command(flatten)]
    farm: Connection,
}

/// One episode, as it is drawn.
#[derive(Serialize)]
pub struct Picture {
    pub name: String,
    pub record: Record,
    /// In cluster time.
    pub lines: Vec<KeptLine>,
    /// What a search has to say of it, or what it lacks.
    pub notes: Vec<String>,
}

impl Picture {
    /// It is one of `count` on a page.
    async fn of(results: &Results, window: Window, count: usize) -> Result<Self> {
        let (name, record) = results.record().await?;
        let mut sample = Sample::new(&record, LINES / count);
        let loss = results.read_what_is_left(&record, &LogQuery::default(), window, &mut sample).await?;
        Ok(Self { name, record, lines: sample.finish(), notes: Vec::from_iter(loss.map(|loss| loss.message)) })
    }
}

/// A cluster time, a member's position in the record, and its text.
#[derive(Serialize)]
pub struct KeptLine(pub u64, pub usize, pub String);

/// Keeps each member's first and last lines.
struct Sample {
    members: HashMap<String, Ends>,
    lines_per_end: usize,
}

#[derive(Default)]
struct Ends {
    place: usize,
    first: Vec<KeptLine>,
    last: VecDeque<KeptLine>,
    left_out: u64,
}

impl LineSink for Sample {
    fn line(&mut self, line: Line) -> Result<()> {
        let Some(ends) = self.members.get_mut(line.member) else { return Ok(()) };
        let mut text = String::new();
        if ends.last.len() == self.lines_per_end {
            text = ends.last.pop_front().map(|dropped| dropped.2).unwrap_or_default();
            ends.left_out += 1;
        }
        line.text[..line.text.floor_char_boundary(LINE_BYTES)].clone_into(&mut text);
        let kept = KeptLine(line.at_ns, ends.place, text);
        if ends.first.len() < self.lines_per_end {
            ends.first.push(kept);
        } else {
            ends.last.push_back(kept);
        }
        Ok(())
    }
}

impl Sample {
    fn new(record: &Record, lines: usize) -> Self {
        let members = record.members.iter().enumerate();
        Self {
            lines_per_end: (lines / 2 / members.len().max(1)).max(2),
            members: members.map(|(place, member)| (member.name.clone(), Ends { place, ..Ends::default() })).collect(),
        }
    }

    fn finish(self) -> Vec<KeptLine> {
        let mut lines = Vec::new();
        for Ends { place, first, last, left_out } in self.members.into_values() {
            let note = format!("[{left_out} lines left out; choose a range with --since and --until]");
            let gap = first.last().filter(|_| left_out > 0).map(|line| KeptLine(line.0, place, note));
            lines.extend(first.into_iter().chain(gap).chain(last));
        }
        lines.sort_by_key(|line| (line.0, line.1));
        lines
    }
}

impl Timeline {
    pub async fn run(self, printer: Printer) -> Result<()> {
        let mut found = Vec::new();
        for source in &self.sources {
            found.extend(Results::find(source, &self.farm)?);
        }
        if found.len() > MAX_EPISODES {
            let message = format!("{} episodes are too many for one picture; name at most {MAX_EPISODES}", found.len());
            return Err(Exit::BAD_INPUT.because(message));
        }
        let mut pictures = Vec::new();
        for results in &found {
            pictures.push(Picture::of(results, self.window, found.len()).await?);
        }
        let (default_name, contents) = match self.perfetto {
            true => ("timeline.json", perfetto::trace(&pictures).to_string()),
            false => ("timeline.html", page("Lockstep timeline", &[], None, &pictures)?),
        };
        let path = self.out.unwrap_or_else(|| default_name.into());
        std::fs::write(&path, contents).map_err(Failure::bad_path(&path))?;
        printer.value(&serde_json::json!({ "file": path.to_string_lossy() }), || path.display())
    }
}

/// A search's page: its summary, its coverage, and each failure with its notes.
pub async fn page_of_findings(
    status: &SearchStatus,
    summary: &[String],
    failures: Vec<(ResultFolder, [String; 2])>,
) -> Result<String> {
    let (mut pictures, count) = (Vec::new(), failures.len());
    for (folder, notes) in failures {
        pictures.push(Picture {
            notes: notes.into(),
            ..Picture::of(&Results::Folder(folder), Window::default(), count).await?
        });
    }
    page(&format!("Search of {}", status.name), summary, Some(status), &pictures)
}

/// The page's script takes all text from the data, and only ever sets it as text.
fn page(title: &str, summary: &[String], search: Option<&SearchStatus>, pictures: &[Picture]) -> Result<String> {
    // With no `<` in it, nothing in the data can end its element.
    let data = serde_json::to_string(
        &serde_json::json!({ "title": title, "summary": summary, "search": search, "pictures": pictures }),
    )?
    .replace('<', "\\u003c");
    Ok(format!(
        include_str!("page/page.html"),
        style = include_str!("page/page.css"),
        script =
            concat!(include_str!("page/page.js"), include_str!("page/history.js"), include_str!("page/coverage.js")),
        data = data
    ))
}
