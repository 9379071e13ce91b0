//! One team's causes and episodes across its batches, as a grid. The newest batch is on the left.

use crate::{
    Tally, Viewer,
    batch::cause_words,
    batches, episodes,
    frame::Tab,
    links,
    parts::{empty, pager, state},
};
use indicatif::HumanCount;
use itertools::Itertools;
use lockstep_api::{Batch, FailureGroup, Team, text::percent};
use lockstep_search::failure::Fingerprint;
use maud::{Markup, html};
use serde::{Deserialize, Serialize};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

pub const COLUMNS: usize = 12;
const ROWS: usize = 100;
/// Of each batch, and in all.
const CAUSES_SHOWN: usize = 20;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Query {
    pub team: Option<Team>,
    /// Chooses batches, as in their list.
    pub q: Option<String>,
    /// A part of an episode's name.
    pub name: Option<String>,
    /// How many batches, and how many episodes, come before this page.
    pub skip: Option<usize>,
    pub row: Option<usize>,
}

impl Query {
    pub(crate) fn link(&self) -> String {
        links::with("/history", self)
    }
}

pub struct Column {
    pub batch: Batch,
    /// Why it is empty for now, if it is.
    pub lack: Option<String>,
    pub episodes: Arc<HashMap<String, Tally>>,
    /// The commonest first.
    pub causes: Vec<FailureGroup>,
}

pub struct History {
    pub team: Team,
    /// Those that the viewer could choose.
    pub teams: Vec<Team>,
    pub columns: Vec<Column>,
    pub has_older: bool,
}

/// Those that failed in the newest batches first, and among them those that failed most.
fn episode_names<'a>(columns: &'a [Column], part: &str) -> Vec<&'a String> {
    let mut ranks = HashMap::new();
    for (nth, column) in columns.iter().enumerate() {
        for (name, tally) in column.episodes.iter().filter(|(name, _)| name.contains(part)) {
            let (newest, Reverse(failed)) = ranks.entry(name).or_insert((usize::MAX, Reverse(0)));
            if tally.passed < tally.runs() {
                (*newest, *failed) = (nth.min(*newest), *failed + tally.failed);
            }
        }
    }
    ranks.into_iter().map(|(name, rank)| (rank, name)).sorted_unstable().map(|(_, name)| name).collect()
}

/// For each cause, its group in each column.
fn cause_rows(columns: &[Column]) -> Vec<Vec<Option<&FailureGroup>>> {
    let by_print = |column| Column::causes_by_fingerprint(column);
    let (mut left, mut rows) = (Vec::from_iter(columns.iter().map(by_print)), Vec::new());
    for (nth, column) in columns.iter().enumerate() {
        for print in column.causes.iter().take(CAUSES_SHOWN).map(|group| Fingerprint::of(&group.failure)) {
            if rows.len() < CAUSES_SHOWN && left[nth].contains_key(&print) {
                rows.push(left.iter_mut().map(|left| left.remove(&print)).collect());
            }
        }
    }
    rows
}

impl Column {
    fn causes_by_fingerprint(&self) -> BTreeMap<Fingerprint, &FailureGroup> {
        self.causes.iter().map(|group| (Fingerprint::of(&group.failure), group)).collect()
    }

    /// Its failures are an earlier batch's over again.
    fn is_replay(&self) -> bool {
        self.batch.labels.contains_key(Batch::REPLAY_LABEL)
    }

    fn heading(&self, viewer: &Viewer) -> Markup {
        let labels = self.batch.labels.iter().map(|(name, value)| format!("{name}={value}"));
        let about = [viewer.team.batch_id(&self.batch.id), self.batch.submitted_at.clone()].into_iter().chain(labels);
        let name = viewer.batch_name(&self.batch.id);
        html! {
            th scope="col" title=(about.chain(self.lack.clone()).join("\n")) {
                a href=(links::batch(&self.batch)) { (name.split('@').next().unwrap_or_default()) }
                @if let Some(commit) = self.batch.labels.get("commit") { small { (String::from_iter(commit.chars().take(7))) } }
                small { (self.lack.clone().unwrap_or_else(|| self.batch.submitted_at.get(5..16).unwrap_or_default().replace('T', " "))) }
                small { @if self.is_replay() { span.badge { "replay" } } @else { (state(&self.batch)) } }
            }
        }
    }

    fn cell(&self, name: &str) -> Markup {
        let Some(tally) = self.episodes.get(name) else { return html! { td {} } };
        let (class, text) = match (tally.failed, tally.runs()) {
            (0, runs) if tally.skipped == runs => ("faint", "–".to_owned()),
            (0, runs) if tally.passed < runs => ("unsure", "?".to_owned()),
            (0, _) if self.batch.verdicts() < self.batch.episodes => ("faint", "…".to_owned()),
            (0, _) => ("good", "✓".to_owned()),
            (failed, runs) if failed == runs => ("bad solid", "✕".to_owned()),
            (failed, runs) => ("bad", percent(failed as f64 / runs as f64)),
        };
        let class = if self.is_replay() { "faint" } else { class };
        let words = format!("{} passed, {} failed, {} with no verdict", tally.passed, tally.failed, tally.undecided);
        let words = if tally.untried > 0 { format!("{words}, {} missed a fault", tally.untried) } else { words };
        let words = if tally.skipped > 0 { format!("{words}, {} skipped", tally.skipped) } else { words };
        html! { td { a class={ "cell " (class) } href=(tally.link(&self.batch, name)) title=(words) aria-label=(words) { (text) } } }
    }
}

pub fn view(viewer: &Viewer, query: &Query, History { team, teams, columns, has_older }: &History) -> Markup {
    let (skip, first) = (query.skip.unwrap_or(0), query.row.unwrap_or(0));
    let names = episode_names(columns, query.name.as_deref().unwrap_or_default());
    let causes = if first == 0 && query.name.is_none() { cause_rows(columns) } else { Vec::new() };
    let page = |skip, row| Query { team: Some(team.clone()), skip: Some(skip), row: Some(row), ..query.clone() }.link();
    let grid = html! {
        div.scroll {
            table.grid {
                thead { tr { td {} @for column in columns { (column.heading(viewer)) } } }
                @if !causes.is_empty() {
                    tbody #causes {
                        tr { th.part scope="rowgroup" { "Causes" } }
                        @for groups in &causes { (cause_row(columns, groups)) }
                    }
                }
                tbody #episodes {
                    tr { th.part scope="rowgroup" { "Episodes" } }
                    @for name in names.iter().skip(first).take(ROWS) {
                        tr { th scope="row" title=(name) { (name) } @for column in columns { (column.cell(name)) } }
                    }
                }
            }
        }
        @if names.is_empty() { (empty("There are no verdicts to show.")) }
        p.legend { span { "✓ all passed" } span { "… passed so far, in a batch that lacks verdicts" } span { "% the share that failed" } span { "✕ all failed" } span { "? some got no verdict, or missed a fault" } span { "Times are in UTC." } }
    };
    let main = html! {
        div.heading {
            h1 { "History" }
            form role="search" action="/history" {
                input type="search" name="name" value=[&query.name] aria-label="Filter episodes" placeholder="episodes: a part of a name";
                input type="search" name="q" value=[&query.q] aria-label="Filter batches" placeholder="batches: name or label=value";
                @if teams.len() > 1 {
                    select name="team" aria-label="Team" { @for other in teams { option selected[other == team] { (other) } } }
                }
                button { "Filter" }
            }
        }
        section.card #history data-live {
            @if !columns.is_empty() { (grid) } @else if query.q.is_some() { (empty("No batch matches.")) } @else { (batches::none_yet()) }
            (pager([
                ("Newer batches", (skip > 0).then(|| page(skip.saturating_sub(COLUMNS), 0))),
                ("Older batches", has_older.then(|| page(skip + COLUMNS, 0))),
                ("Previous episodes", (first > 0).then(|| page(skip, first.saturating_sub(ROWS)))),
                ("More episodes", (names.len().saturating_sub(first) > ROWS).then(|| page(skip, first + ROWS))),
            ]))
        }
    };
    viewer.page(Tab::History, "History", main)
}

fn cause_row(columns: &[Column], groups: &[Option<&FailureGroup>]) -> Markup {
    html! {
        tr {
            @for newest in groups.iter().flatten().take(1) { th.words scope="row" title=(newest.message) { (cause_words(&newest.failure).0) } }
            @for (column, group) in columns.iter().zip(groups) {
                td {
                    @if let Some(group) = group {
                        @let all = episodes::Query { cause: Some(group.signature.clone()), ..<_>::default() };
                        a.cell.(if column.is_replay() { "faint" } else { "bad" }) href=(all.link(&column.batch)) title={ (percent(group.rate)) " of its episodes" } { (HumanCount(group.count)) }
                    }
                }
            }
        }
    }
}
