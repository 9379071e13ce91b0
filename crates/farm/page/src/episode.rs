//! One episode: why it failed, its faults, its timeline, its log and its files.

use crate::{
    Viewer,
    batch::cause_words,
    frame::Tab,
    links, log,
    parts::{card, command, outcome, stamp, table},
    timeline,
};
use indicatif::BinaryBytes;
use itertools::Itertools;
use lockstep_api::{
    Cluster, ClusterId, Record, Report, Result,
    text::{counted, nanoseconds, seconds},
    word,
};
use maud::{Markup, html};

const ROWS_SHOWN: usize = 300;

pub struct Episode {
    pub status: Cluster,
    pub record: Record,
    pub log: Result<log::Page>,
    /// Each one's name and size.
    pub files: Vec<(String, u64)>,
    /// The members whose files went with their host.
    pub lost: Vec<String>,
    /// The viewer has the right to.
    pub may_replay: bool,
}

pub fn view(
    viewer: &Viewer,
    query: &log::Query,
    Episode { status, record, log, files, lost, may_replay }: &Episode,
) -> Markup {
    let (id, is_live) = (status.id, status.report.is_none());
    let report =
        status.report.clone().unwrap_or_else(|| Report::new(String::new(), record, <_>::default(), Vec::new()));
    let members = status.members.iter().sorted_by_key(|(_, member)| member.index).map(|(name, _)| name).collect_vec();
    let main = html! {
        @if let Some(key) = &status.batch { p.crumbs { (viewer.batch_link(key)) } }
        @if is_live {
            p #gone .notice.unsure role="alert" hidden {
                "The farm no longer has this run, and this is what it last said. "
                @if let Some(key) = &status.batch { "An attempt that is lost is run again in " (viewer.batch_link(key)) "." }
            }
        }
        div #summary data-live[is_live] {
            div.heading {
                h1 { (status.name) " " @if is_live { span.badge.active { (word(status.state)) } } @else { (outcome(report.outcome)) } }
                @if *may_replay && report.not_replayable.is_none() { (command(&format!("lockstep replay {id}"))) }
                (command(&format!("lockstep {} {id}", if is_live { "logs --follow" } else { "collect" })))
            }
            p.facts {
                (nanoseconds(status.clock_ns)) " of cluster time in " (seconds(report.wall_seconds)) ", with "
                (counted(report.faults.len() as u64, "fault")) ", on " (status.members.values().map(|member| &member.host).unique().join(", ")) "."
                @if let Some(seed) = report.seed { " Seed " (seed) "." }
            }
            (causes(&report))
            (crate::evidence::clues(&report))
            @if let Some(why) = report.not_replayable.as_ref().filter(|_| !is_live) { p.notice { "It cannot be replayed: " (why) } }
            @for why in &report.retries { p.notice.unsure { "An earlier attempt was lost: " (why) } }
            @if !lost.is_empty() { p.notice.unsure { "The output of " (lost.join(", ")) " was lost with its host." } }
            @if !record.members.is_empty() { (card("Timeline", html! { (timeline::lanes(id, record)) (happenings(id, &report)) })) }
            @for history in record.members.iter().flat_map(|member| &member.broken_history) {
                @let what = if history.key.is_empty() { history.anomaly.clone().unwrap_or_default() } else { format!("key {}", history.key) };
                (card(&format!("The history {}, {what}", history.name), timeline::operations(history)))
            }
        }
        (log::view(id, query, &members, record, log, is_live && query.find.is_none()))
        div #files data-live[is_live] { @if !files.is_empty() { (card("Files", downloads(id, files))) } }
    };
    viewer.page(Tab::Batches, &status.name, main)
}

fn causes(report: &Report) -> Markup {
    html! {
        @for failure in &report.failures {
            @let (words, more) = cause_words(failure);
            p.notice.bad { samp { (words) } small { (more) } }
        }
        @if let Some(reason) = report.reason.as_ref().filter(|_| report.failures.is_empty()) { p.notice.bad { samp { (reason) } } }
    }
}

fn happenings(id: ClusterId, report: &Report) -> Markup {
    let all = Vec::from_iter(report.happenings());
    let rows = html! {
        @for (at_ns, text) in &all[all.len().saturating_sub(ROWS_SHOWN)..] {
            tr { td.number { a href=(log::Query::at(*at_ns).link(id)) { (stamp(*at_ns)) "s" } } td.words { (text) } }
        }
    };
    let title = if all.len() > ROWS_SHOWN { "The last faults and notices" } else { "Faults and notices" };
    html! { @if !all.is_empty() { div.short-list #faults { (table(&["#At", title], rows)) } } }
}

fn downloads(id: ClusterId, files: &[(String, u64)]) -> Markup {
    html! {
        ul.plain.files {
            @for (name, bytes) in files.iter().take(ROWS_SHOWN) {
                li {
                    a href=(links::with(&format!("{}/file", links::episode(id)), &[("name", name)])) download { (name) }
                    " " span.faint { (BinaryBytes(*bytes)) }
                }
            }
            @if files.len() > ROWS_SHOWN { li.faint { "and " (files.len() - ROWS_SHOWN) " more, which " code { "collect" } " fetches" } }
        }
    }
}
