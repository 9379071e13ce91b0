//! Lists of batches.

use crate::{
    Tally, Viewer,
    frame::Tab,
    links,
    parts::{count_cell, empty, labels, pager, state, table},
};
use indicatif::HumanCount;
use lockstep_api::{Batch, BatchState, Team, text::whole_seconds};
use maud::{Markup, html};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub const SHOWN: usize = 50;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Query {
    /// See [`matches`].
    pub q: Option<String>,
    pub skip: Option<usize>,
}

/// The newest first, under the farm's own keys.
pub struct List {
    pub batches: Vec<Batch>,
    pub has_more: bool,
}

/// Each word must be `running`, the batch's `@TEAM`, how one of its labels begins, or in its name or a label's value.
pub fn matches(words: &str, key: &str, state: BatchState, labels: &BTreeMap<String, String>) -> bool {
    // A name may be as a view has it: shortened, or with its team.
    let is_in_name = |word: &str| {
        let (name, team) = word.split_once('@').map_or((word, None), |(name, team)| (name, Some(team)));
        key.contains(name.trim_end_matches('…')) && team.is_none_or(|team| Team::of_batch(key).as_str() == team)
    };
    words.split_whitespace().all(|word| match (word.strip_prefix('@'), word.split_once('=')) {
        (Some(team), _) => Team::of_batch(key).as_str() == team,
        (_, Some((name, start))) => labels.get(name).is_some_and(|value| value.starts_with(start)),
        _ if word == "running" && state == BatchState::Running => true,
        _ => is_in_name(word) || labels.values().any(|value| value.contains(word)),
    })
}

pub fn view(viewer: &Viewer, query: &Query, list: &List) -> Markup {
    let (skip, is_filtered) = (query.skip.unwrap_or(0), query.q.is_some() || query.skip.is_some());
    let page = |skip| links::with("/batches", &Query { skip: Some(skip).filter(|skip| *skip > 0), ..query.clone() });
    let main = html! {
        div.heading {
            h1 { "Batches" }
            form role="search" action="/batches" {
                input type="search" name="q" value=[&query.q] aria-label="Filter batches" placeholder="name, label=value or @team";
                button { "Filter" }
            }
        }
        section.card #batches data-live {
            @if !list.batches.is_empty() {
                (rows(viewer, &list.batches))
            } @else if is_filtered {
                (empty("No batch matches."))
            } @else {
                (none_yet())
            }
            (pager([("Newer", (skip > 0).then(|| page(skip.saturating_sub(SHOWN)))), ("Older", list.has_more.then(|| page(skip + SHOWN)))]))
        }
    };
    viewer.page(Tab::Batches, "Batches", main)
}

pub(crate) fn none_yet() -> Markup {
    empty(html! { "No batches yet. Start one with " code { "lockstep run episode.toml" } ", and it appears here." })
}

pub(crate) fn rows(viewer: &Viewer, batches: &[Batch]) -> Markup {
    let rows = html! {
        @for batch in batches {
            @let tally = Tally::of(batch);
            tr {
                th.batch scope="row" {
                    (viewer.batch_link(&batch.id)) " " (labels(batch))
                    @if let Some(why) = batch.why_waiting() { small { "Waiting: " (why) } }
                }
                td { (state(batch)) }
                @if batch.search.is_some() {
                    td.faint colspan="3" { "a search" }
                } @else {
                    td { (tally.bar(batch.running, batch.episodes)) }
                    td.number {
                        @let done = tally.runs();
                        (HumanCount(done))
                        @if done < batch.episodes { span.faint { " of " (HumanCount(batch.episodes)) } }
                    }
                    (count_cell(tally.failed, "bad"))
                }
                td { (batch.team) }
                td { (viewer.ago(&batch.submitted_at)) }
                td.number { (batch.took_s().map(whole_seconds).unwrap_or_default()) }
            }
        }
    };
    table(&["Batch", "State", "Progress", "#Verdicts", "#Failed", "Team", "Submitted", "#Took"], rows)
}
