//! Reads one page of a log. No reading takes long, however large the log is.

use crate::{
    farm::{Leader, streams::unknown_member},
    http::output::open_logs,
    objects::Archive,
};
use futures_util::TryStreamExt;
use lockstep_api::{Cluster, LogLine, LogQuery, Result};
use lockstep_client::json_lines;
use lockstep_page::log::{LINES_SHOWN, Page, Part, Query, visible};
use lockstep_record::{
    output::{Line, Stream, index_file_name},
    seek::{self, Log, Position},
};
use std::{
    collections::HashMap,
    io,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{sync::Semaphore, task::spawn_blocking};

const READING_TIME: Duration = Duration::from_millis(500);
const PAGE_BYTES: usize = 512 << 10;
/// How many lines come before the one that a link names.
const LEAD_LINES: usize = 8;
/// So much on each side of a long line's cut is searched as one. It is more than any text to find, with its colours.
const SEAM_BYTES: usize = 4 << 10;
/// Searching takes a core, which the leader needs too.
static READINGS: Semaphore = Semaphore::const_new(4);

/// Fills a page from lines in their order.
struct Filling<F> {
    page: Page,
    is_wanted: F,
    bytes: usize,
    seen: u64,
    began: Instant,
    /// The end of each long line's last piece, by its member and stream.
    ends: HashMap<(u16, usize), Vec<u8>>,
}

impl<F: Fn(&Line) -> bool> Filling<F> {
    fn new(page: Page, is_wanted: F) -> Self {
        Self { page, is_wanted, bytes: 0, seen: 0, began: Instant::now(), ends: HashMap::new() }
    }

    /// Says whether it takes more.
    fn add(&mut self, at: Position, line: Line) -> bool {
        if let Some(seam) = self.wanted_seam(at.member, &line) {
            self.bytes += seam.text.len();
            self.page.lines.push((at, seam));
        }
        self.seen += 1;
        self.page.is_cut_short = self.seen.is_multiple_of(1024) && self.began.elapsed() > READING_TIME;
        if self.page.is_cut_short || self.page.lines.len() >= LINES_SHOWN || self.bytes >= PAGE_BYTES {
            self.page.next = Some(at);
        } else if (self.is_wanted)(&line) {
            self.bytes += line.text.len();
            self.page.lines.push((at, line));
        }
        self.page.next.is_none()
    }

    /// The text around the cut before a piece, if what is wanted lies across that.
    fn wanted_seam(&mut self, member: u16, line: &Line) -> Option<Line> {
        let (key, text) = ((member, line.stream as usize), &line.text);
        let before = match line.continues() {
            true => self.ends.insert(key, text[text.len() - SEAM_BYTES..].to_vec()),
            false if self.ends.is_empty() => None,
            false => self.ends.remove(&key),
        }?;
        let after = text[..text.len().min(SEAM_BYTES)].to_vec();
        let [seam, sides @ ..] = [[&*before, &after].concat(), before, after].map(|text| Line { text, ..*line });
        ((self.is_wanted)(&seam) && !sides.iter().any(&self.is_wanted)).then_some(seam)
    }

    /// Makes room for one more line, by dropping the first ones.
    fn keep_last(&mut self, lines: usize) {
        while self.page.lines.len() >= lines || self.bytes >= PAGE_BYTES / 2 {
            self.bytes -= self.page.lines.remove(0).1.text.len();
            self.page.has_earlier = true;
        }
    }
}

fn filter(query: &Query) -> Result<impl Fn(&Line) -> bool + use<>> {
    let pattern = query.pattern()?;
    Ok(move |line: &Line| pattern.as_ref().is_none_or(|pattern| pattern.is_match(&visible(&line.text))))
}

pub async fn stored(leader: &Leader, status: &Cluster, archive: Arc<Archive>, query: &Query) -> Result<Page> {
    let (part, is_wanted, objects) = (query.part()?, filter(query)?, leader.objects().clone());
    let mut members = Vec::from_iter(status.members.iter().map(|(name, member)| (name.clone(), member.index)));
    if let Some(only) = &query.member {
        members.retain(|(name, _)| name == only);
        members.first().ok_or_else(|| unknown_member(only, &Vec::from_iter(status.members.keys().cloned())))?;
    }
    let turn = READINGS.acquire().await;
    let read = move || -> io::Result<Page> {
        let _turn = turn;
        let open = |(name, member): &(String, u16)| {
            let reader = |name: String| Some(archive.files.get(&name)?.reader(&objects));
            let [stdout, stderr] = Stream::BOTH.map(|stream| reader(stream.file_name(name)));
            Some(Log { member: *member, index: reader(index_file_name(name))?, streams: [stdout?, stderr?] })
        };
        let logs = || Vec::from_iter(members.iter().filter_map(open));
        let before = |at, most| {
            seek::before(logs(), at, most).map(|(lines, has_earlier)| Page { lines, has_earlier, ..Page::default() })
        };
        let (page, from) = match part {
            Part::Before(at) => {
                return Ok(Page { next: (at != Position::END).then_some(at), ..before(at, LINES_SHOWN)? });
            }
            Part::Around(at) => (before(at, LEAD_LINES)?, at),
            Part::From(at) => (Page { has_earlier: at != Position::default(), ..Page::default() }, at),
        };
        let (lines, mut filling) = (seek::from(logs(), from)?, Filling::new(page, is_wanted));
        for line in lines {
            if !line.map(|(at, line)| filling.add(at, line))? {
                break;
            }
        }
        Ok(filling.page)
    };
    Ok(spawn_blocking(read).await??)
}

/// Hosts can give a log only from some time on, so its end is found by reading up to it.
pub async fn live(leader: &Arc<Leader>, status: &Cluster, query: &Query) -> Result<Page> {
    let part = query.part()?;
    let mut unread = if let Part::From(at) = part { at } else { Position::default() };
    let since_ns = unread.at_ns;
    let asked = LogQuery { member: query.member.clone(), since_ns, ..LogQuery::default() };
    let mut lines = json_lines::<LogLine>(open_logs(leader.clone(), status.id, asked, true).await?.1);
    let mut filling = Filling::new(Page { has_earlier: since_ns > 0, ..Page::default() }, filter(query)?);
    let mut last = Position::default();
    while let Some(LogLine { at_ns, member, stream, text, .. }) = lines.try_next().await? {
        let first = Position { at_ns, member: status.members.get(&member).map_or(0, |it| it.index), step: 0 };
        last = first.max(Position { step: last.step + 1, ..last });
        match part {
            Part::From(at) if last < at => continue,
            Part::Before(at) if last >= at => return Ok(Page { next: Some(at), ..filling.page }),
            Part::Before(_) => filling.keep_last(LINES_SHOWN),
            Part::Around(at) if last < at => filling.keep_last(LEAD_LINES),
            _ => {}
        }
        if !filling.add(last, Line { at_ns, stream, text: text.into() }) {
            return Ok(filling.page);
        }
        unread = Position { step: last.step + 1, ..last };
    }
    if query.find.is_some() {
        (filling.page.next, filling.page.is_growing) = (Some(unread), true);
    }
    Ok(filling.page)
}
