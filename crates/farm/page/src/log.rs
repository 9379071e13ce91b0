//! A page of an episode's log.

use crate::{
    links,
    parts::{empty, pager, stamp},
};
use itertools::Itertools;
use lockstep_api::{ClusterId, ErrorKind, Result};
use lockstep_episode::units::parse_duration;
use lockstep_record::{
    EventKind, Record,
    output::{Line, Stream, uncoloured},
    seek::Position,
};
use maud::{Markup, html};
use regex::bytes::{Regex, RegexBuilder};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

pub const LINES_SHOWN: usize = 200;
const MAX_FIND_BYTES: usize = 500;

/// With no place and nothing to find, it asks for the log's end.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Query {
    pub member: Option<String>,
    /// Only lines that have this text, in either case.
    pub find: Option<String>,
    /// Each of these is a cluster time, or a line's place.
    pub from: Option<String>,
    pub before: Option<String>,
    pub around: Option<String>,
}

pub enum Part {
    From(Position),
    Before(Position),
    Around(Position),
}

fn place(Position { at_ns, member, step }: Position) -> Option<String> {
    Some(format!("{at_ns}-{member}-{step}"))
}

fn parse_place(text: &str) -> Result<Position> {
    let exact = text.split('-').collect_tuple().and_then(|(at_ns, member, step): (&str, &str, &str)| {
        Some(Position { at_ns: at_ns.parse().ok()?, member: member.parse().ok()?, step: step.parse().ok()? })
    });
    let at_ns = || parse_duration(&format!("{text}{}", if text.ends_with(char::is_numeric) { "s" } else { "" }));
    let wrong = |_| ErrorKind::BadInput.because(format!("`{text}` is not a cluster time, such as 90 or 1m30s"));
    exact.map_or_else(|| Ok(Position { at_ns: at_ns().map_err(wrong)?, ..Position::default() }), Ok)
}

impl Query {
    pub(crate) fn at(at_ns: u64) -> Self {
        Self { around: place(Position { at_ns, ..Position::default() }), ..Self::default() }
    }

    pub(crate) fn link(&self, id: ClusterId) -> String {
        links::with(&links::episode(id), self) + "#log"
    }

    pub fn part(&self) -> Result<Part> {
        Ok(match (&self.from, &self.before, &self.around) {
            (Some(place), ..) => Part::From(parse_place(place.trim())?),
            _ if self.find.is_some() => Part::From(Position::default()),
            (_, Some(place), _) => Part::Before(parse_place(place)?),
            (.., Some(place)) => Part::Around(parse_place(place)?),
            _ => Part::Before(Position::END),
        })
    }

    pub fn pattern(&self) -> Result<Option<Regex>> {
        let build = |text: &String| {
            let pattern = RegexBuilder::new(&regex::escape(text)).case_insensitive(true).build().ok();
            let long = || ErrorKind::BadInput.because(format!("the text to find may have {MAX_FIND_BYTES} bytes"));
            pattern.filter(|_| text.len() <= MAX_FIND_BYTES).ok_or_else(long)
        };
        self.find.as_ref().map(build).transpose()
    }
}

#[derive(Default)]
pub struct Page {
    pub lines: Vec<(Position, Line)>,
    pub has_earlier: bool,
    /// Where the next page begins, if there is more.
    pub next: Option<Position>,
    /// It ends there for lack of time, and not of room.
    pub is_cut_short: bool,
    /// It ends where the log does for now, and its episode is running.
    pub is_growing: bool,
}

/// `members` has the names by index.
pub(crate) fn view(
    id: ClusterId,
    query: &Query,
    members: &[&String],
    record: &Record,
    page: &Result<Page>,
    is_live: bool,
) -> Markup {
    html! {
        section.card #log {
            div.heading {
                h2 { "Log" }
                form role="search" action={ (links::episode(id)) "#log" } {
                    input type="search" name="find" value=[&query.find] maxlength=(MAX_FIND_BYTES / 4) aria-label="Find in the log" placeholder="find text";
                    input.short name="from" value=[query.from.as_ref().filter(|place| !place.contains('-'))] aria-label="From this cluster time" placeholder="from 90s";
                    select name="member" aria-label="Member" {
                        option value="" { "all members" }
                        @for name in members { option selected[query.member.as_ref() == Some(name)] { (name) } }
                    }
                    button { "Show" }
                }
            }
            div #page data-live[is_live] {
                @match page {
                    Ok(page) => (lines(id, query, members, record, page)),
                    Err(error) => p.notice.bad { (error) },
                }
            }
        }
    }
}

fn lines(id: ClusterId, query: &Query, members: &[&String], record: &Record, page: &Page) -> Markup {
    let (pattern, part) = (query.pattern().ok().flatten(), query.part().ok());
    let plain = Query { member: query.member.clone(), ..Query::default() };
    let same = Query { find: query.find.clone(), ..plain.clone() };
    let first = page.lines.first().map(|(at, _)| *at);
    let wanted = if let Some(Part::Around(at)) = part { Some(at) } else { None };
    let since_ns = match part {
        Some(Part::From(at)) => at.at_ns,
        _ => first.filter(|_| page.has_earlier).map_or(0, |at| at.at_ns),
    };
    let span_ns = since_ns..page.next.map_or(u64::MAX, |at| at.at_ns);
    let events = record
        .events
        .iter()
        .filter(|event| pattern.is_none() && event.kind != EventKind::Boot && span_ns.contains(&event.at_ns));
    let events = events.map(|event| {
        // A fault comes before the lines of its own moment, and an exit after them.
        let at =
            Position { at_ns: event.at_ns, member: if event.kind == EventKind::Exit { u16::MAX } else { 0 }, step: 0 };
        let is_bad = matches!(event.kind, EventKind::Fault | EventKind::Exit) && !event.text.ends_with(" exited with 0");
        (at, html! { div.event.bad[is_bad].wanted[wanted == Some(at)] { span { (stamp(at.at_ns)) } b {} samp { (event.text) } } })
    });
    let printed = page.lines.iter().map(|(at, line)| {
        let row = html! {
            div.stderr[line.stream == Stream::Stderr].wanted[wanted == Some(*at)] {
                a href=(Query { around: place(*at), ..plain.clone() }.link(id)) tabindex=[pattern.is_none().then_some(-1)] { (stamp(at.at_ns)) }
                b class={ "hue" (at.member % 6) } { (members.get(usize::from(at.member)).map_or("", |name| name.as_str())) }
                samp { (marked(&visible(&line.text), pattern.as_ref())) }
            }
        };
        (*at, row)
    });
    let rows = Vec::from_iter(events.merge_by(printed, |event, line| event.0 <= line.0));
    let later = page.next.map(|at| Query { from: place(at), ..same.clone() }.link(id));
    let earlier = first.filter(|_| page.has_earlier && pattern.is_none());
    let earlier = earlier.map(|at| Query { before: place(at), ..plain.clone() }.link(id));
    html! {
        div.log.ending[matches!(part, Some(Part::Before(_)))] tabindex="0" role="region" aria-label="Lines" {
            div #lines { @for (_, row) in rows { (row) } }
        }
        div #rest data-next=[later.as_ref().filter(|_| (page.is_cut_short || page.is_growing) && pattern.is_some())] data-growing[page.is_growing] {
            @if page.is_growing {
                p.empty role="status" { "Searched all that it has printed so far. The episode is still running." }
            } @else if let Some(at) = page.next.filter(|_| page.is_cut_short) {
                p.empty role="status" { "Read up to " (stamp(at.at_ns)) "s so far." }
            } @else if pattern.is_some() && page.next.is_none() {
                p.empty role="status" { "Searched to the end of the log." }
            } @else if page.lines.is_empty() {
                (empty("There is no output here. Of an episode that passed, the batch may have kept none."))
            }
            (pager([
                ("Start", page.has_earlier.then(|| Query { from: Some("0".to_owned()), ..same.clone() }.link(id))),
                ("Earlier", earlier),
                ("Later", later.filter(|_| !page.is_growing)),
                ("End", page.next.filter(|_| pattern.is_none()).map(|_| plain.link(id))),
            ]))
        }
    }
}

/// What is shown of a line, and so what is searched.
pub fn visible(text: &[u8]) -> Cow<'_, [u8]> {
    if text.contains(&b'\x1b') { uncoloured(text).into_bytes().into() } else { text.into() }
}

fn marked(text: &[u8], pattern: Option<&Regex>) -> Markup {
    const MARKS: usize = 20;
    let found = Vec::from_iter(pattern.into_iter().flat_map(|pattern| pattern.find_iter(text)).take(MARKS));
    let edges = [0].into_iter().chain(found.iter().flat_map(|found| [found.start(), found.end()])).chain([text.len()]);
    html! {
        @for (nth, (start, end)) in edges.tuple_windows().enumerate() {
            @let piece = String::from_utf8_lossy(&text[start..end]);
            @if nth % 2 == 1 { mark { (piece) } } @else { (piece) }
        }
    }
}
