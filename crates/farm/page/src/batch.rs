//! One batch: its progress, and its failures by cause.

use crate::{
    Tally, Viewer, episodes,
    frame::Tab,
    history, links,
    parts::{card, command, count_cell, empty, is_live, labels, pager, plural, state, table, tile},
    search,
};
use indicatif::HumanCount;
use itertools::Itertools;
use lockstep_api::{
    Batch, BatchResult, BatchState, Canceller, Cluster, FailureGroup, FailureKind, SearchStatus,
    text::{counted, nanoseconds, percent, whole_seconds},
    word,
};
use maud::{Markup, html};
use serde::Deserialize;

pub const EPISODES_SHOWN: usize = 15;
pub const RUNNING_SHOWN: usize = 5;
const CAUSES_SHOWN: usize = 100;

#[derive(Deserialize)]
pub struct Query {
    pub against: Option<String>,
}

pub struct Details {
    pub batch: Batch,
    pub causes: Vec<FailureGroup>,
    /// Those with the most failures.
    pub episodes: Vec<(String, Tally)>,
    /// Those that have run for longest.
    pub running: Vec<Cluster>,
    pub search: Option<SearchStatus>,
    /// The batch that it was to be compared with does not exist.
    pub lacks_other: bool,
}

pub fn view(viewer: &Viewer, query: &Query, details: &Details) -> Markup {
    let Details { batch, running, search, .. } = details;
    let (name, is_live) = (viewer.batch_name(&batch.id), is_live(batch));
    let reason = batch.conclusion.as_ref().and_then(|conclusion| conclusion.reason.as_ref());
    let main = html! {
        div #summary data-live[is_live] {
            div.heading {
                h1 { (name) " " (state(batch)) }
                (command(&format!("lockstep collect {}", viewer.team.batch_id(&batch.id))))
            }
            p.facts {
                "Submitted " (viewer.ago(&batch.submitted_at)) " by " (batch.team)
                @if let Some(took_s) = batch.took_s() { ", and took " (whole_seconds(took_s)) }
                ". " (labels(batch))
            }
            @if let Some(why) = batch.why_waiting() { p.notice.unsure { "Waiting: " (why) } }
            @for why in batch.untested.iter().take(EPISODES_SHOWN) { p.notice.unsure { (why) } }
            @if let Some(why) = reason.filter(|why| !batch.untested.contains(why)) { p.notice.unsure { (why) } }
            @if let Some(why) = unsaid_stop(batch) { p.notice.unsure { (why) } }
            @if let Some(status) = search { (search::report(status)) } @else { (progress(batch)) }
        }
        @if search.is_none() { (verdicts(viewer, query, details, is_live)) }
        div #running data-live[is_live] { @if !running.is_empty() { (card("Running for longest", running_rows(running))) } }
    };
    viewer.page(Tab::Batches, &name, main)
}

/// A batch that has failed has that for its state, however early it was stopped.
fn unsaid_stop(batch: &Batch) -> Option<String> {
    let is_unsaid = batch.state == BatchState::Cancelled && batch.conclusion.as_ref()?.result == BatchResult::Failed;
    let why = batch.cancelled_by.map_or("it was cancelled", Canceller::reason);
    is_unsaid.then(|| format!("It stopped early, since {why}."))
}

fn progress(batch: &Batch) -> Markup {
    let tally = Tally::of(batch);
    let never_run = batch.episodes.saturating_sub(tally.runs() + batch.running + batch.queued);
    let others = [
        (batch.untried, "missed a fault", ""),
        (batch.skipped, "skipped", ""),
        (tally.undecided, "inconclusive", "unsure"),
        (never_run, "with no verdict", "unsure"),
        (batch.running, "running", ""),
        (batch.queued, "queued", ""),
    ];
    html! {
        div.progress { (tally.bar(batch.running, batch.episodes)) }
        div.tiles {
            (tile(HumanCount(batch.episodes), plural(batch.episodes, "episode", "episodes"), ""))
            (tile(HumanCount(tally.passed), "passed", if tally.passed > 0 { "good" } else { "" }))
            (tile(HumanCount(tally.failed), "failed", if tally.failed > 0 { "bad" } else { "" }))
            @for (count, label, class) in others { @if count > 0 { (tile(HumanCount(count), label, class)) } }
        }
    }
}

fn verdicts(
    viewer: &Viewer,
    query: &Query,
    Details { batch, causes, episodes, lacks_other, .. }: &Details,
    is_live: bool,
) -> Markup {
    let history = history::Query { team: Some(batch.team.clone()), ..<_>::default() };
    html! {
        section.card {
            div.heading {
                h2 { "Failures by cause" }
                form {
                    input type="search" name="against" value=[&query.against] aria-label="Compare with a batch" placeholder="all earlier batches";
                    button { "Compare" }
                }
            }
            @if let Some(name) = query.against.as_ref().filter(|_| *lacks_other) {
                p.notice.unsure role="alert" { "There is no batch " (name) ", so this compares with all earlier ones." }
            }
            div #causes data-live[is_live] {
                @if causes.is_empty() {
                    (empty(if is_live { "Nothing has failed so far." } else { "Nothing failed." }))
                } @else {
                    (cause_rows(viewer, batch, causes))
                }
            }
        }
        div #episodes data-live[is_live] {
            @if !episodes.is_empty() {
                (card("Episodes, by their failures", html! {
                    (episode_rows(batch, episodes))
                    (pager([("Every verdict", Some(episodes::Query::default().link(batch))), ("Across batches", Some(history.link()))]))
                }))
            }
        }
    }
}

/// What tells a failure from others, and what else there is to say.
pub(crate) fn cause_words(failure: &FailureKind) -> (&str, String) {
    match failure.message.is_empty() {
        true => (&failure.reason, word(failure.outcome)),
        false => (&failure.message, failure.place.iter().chain([&failure.reason]).join(" · ")),
    }
}

fn cause_rows(viewer: &Viewer, batch: &Batch, causes: &[FailureGroup]) -> Markup {
    let rows = html! {
        @for group in causes.iter().sorted_by_key(|group| group.new != Some(true)).take(CAUSES_SHOWN) {
            @let (words, more) = cause_words(&group.failure);
            @let all = episodes::Query { cause: Some(group.signature.clone()), ..<_>::default() };
            tr {
                th.cause scope="row" {
                    @if group.new == Some(true) { span.badge.new { "new" } " " }
                    a href=[group.example.map(links::episode)] { (words) }
                    small { (more) " · as in " (group.episode) }
                    @if let Some(like) = &group.resembles {
                        small {
                            "resembles the one at " (like.place)
                            @if let Some(batch) = &like.batch { " in " (viewer.batch_link(batch)) }
                        }
                    }
                }
                td.number { a href=(all.link(batch)) { (counted(group.count, "episode")) } }
                td.number { (percent(group.rate)) }
                td {
                    @match &group.first_batch {
                        Some(first) if *first != batch.id => (viewer.batch_link(first)),
                        _ => span.faint { "this one" },
                    }
                }
            }
        }
    };
    html! {
        (table(&["Cause", "#Count", "#Rate", "First batch"], rows))
        @if causes.len() > CAUSES_SHOWN {
            (empty(html! { code { "lockstep failures" } " lists all " (HumanCount(causes.len() as u64)) " causes." }))
        }
    }
}

fn episode_rows(batch: &Batch, episodes: &[(String, Tally)]) -> Markup {
    let rows = html! {
        @for (name, tally) in episodes {
            tr {
                th scope="row" { a href=(tally.link(batch, name)) { (name) } }
                td { (tally.bar(0, tally.runs())) }
                (count_cell(tally.passed, ""))
                (count_cell(tally.failed, "bad"))
                (count_cell(tally.untried, "unsure"))
                (count_cell(tally.skipped, "unsure"))
                (count_cell(tally.undecided, "unsure"))
            }
        }
    };
    table(&["Episode", "Outcomes", "#Passed", "#Failed", "#Missed a fault", "#Skipped", "#Inconclusive"], rows)
}

fn running_rows(running: &[Cluster]) -> Markup {
    let rows = html! {
        @for cluster in running {
            tr {
                th scope="row" { a href=(links::episode(cluster.id)) { (cluster.name) } }
                td { (word(cluster.state)) }
                td { (cluster.members.values().map(|member| &member.host).unique().join(", ")) }
                td.number { (nanoseconds(cluster.clock_ns)) }
            }
        }
    };
    table(&["Episode", "State", "Hosts", "#Cluster time"], rows)
}
