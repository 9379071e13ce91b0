//! A list of a batch's verdicts.

use crate::{
    Viewer,
    batch::cause_words,
    frame::Tab,
    links,
    parts::{empty, is_live, outcome, pager, table},
};
use lockstep_api::{Batch, ClusterId, FailureKind, Outcome, word};
use maud::{Markup, html};
use serde::{Deserialize, Serialize};

pub const SHOWN: usize = 100;
const OUTCOMES: [Outcome; 7] = [
    Outcome::Pass,
    Outcome::Untried,
    Outcome::Skipped,
    Outcome::Fail,
    Outcome::Timeout,
    Outcome::Incomplete,
    Outcome::ClusterFailed,
];

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Query {
    /// The signature of a group of failures.
    pub cause: Option<String>,
    /// An episode's, or that of a row of the history.
    pub name: Option<String>,
    /// Text in a verdict's name.
    pub q: Option<String>,
    pub outcome: Option<Outcome>,
    /// The first verdict's number.
    pub from: Option<u64>,
}

impl Query {
    pub(crate) fn link(&self, batch: &Batch) -> String {
        links::with(&format!("{}/episodes", links::batch(batch)), self)
    }
}

pub struct Row {
    pub seq: u64,
    pub id: ClusterId,
    pub title: String,
    pub outcome: Outcome,
    pub failure: Option<FailureKind>,
}

/// A row past those that are shown begins the next page.
pub fn view(viewer: &Viewer, query: &Query, batch: &Batch, rows: &[Row]) -> Markup {
    let page = |from| Query { from, ..query.clone() }.link(batch);
    let title = if query.cause.is_some() { "Failures of one cause" } else { "Verdicts" };
    let shown = html! {
        @for row in rows.iter().take(SHOWN) {
            tr {
                th scope="row" { a href=(links::episode(row.id)) { (row.title) } }
                td { (outcome(row.outcome)) }
                td.words { @if let Some(failure) = &row.failure { (cause_words(failure).0) } }
                td.faint { samp { (row.id) } }
            }
        }
    };
    let main = html! {
        p.crumbs { (viewer.batch_link(&batch.id)) }
        div.heading {
            h1 { (title) }
            form role="search" {
                @if let Some(cause) = &query.cause { input type="hidden" name="cause" value=(cause); }
                input type="search" name="q" value=[query.q.as_ref().or(query.name.as_ref())] aria-label="Episode" placeholder="part of a name";
                select name="outcome" aria-label="Outcome" {
                    option value="" { "any outcome" }
                    @for outcome in OUTCOMES { option selected[query.outcome == Some(outcome)] { (word(outcome)) } }
                }
                button { "Filter" }
            }
        }
        section.card #verdicts data-live[is_live(batch)] {
            @if rows.is_empty() { (empty("No verdict matches.")) } @else { (table(&["Episode", "Outcome", "Cause", "Id"], shown)) }
            (pager([("First", query.from.map(|_| page(None))), ("Next", rows.get(SHOWN).map(|next| page(Some(next.seq))))]))
        }
    };
    viewer.page(Tab::Batches, &format!("{title} in {}", viewer.batch_name(&batch.id)), main)
}
