//! Pieces that several views have.

use crate::{Viewer, links};
use indicatif::HumanCount;
use lockstep_api::{Batch, BatchResult, BatchState, ClusterId, Goal, Outcome, Team, text::counted, word};
use maud::{Markup, Render, html};
use std::fmt::Display;

/// How the runs of one episode ended.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub passed: u64,
    pub untried: u64,
    pub skipped: u64,
    pub failed: u64,
    pub undecided: u64,
    pub last: Option<ClusterId>,
}

impl Tally {
    pub fn add(&mut self, outcome: Outcome, id: ClusterId) {
        *match outcome {
            Outcome::Pass => &mut self.passed,
            Outcome::Untried => &mut self.untried,
            Outcome::Skipped => &mut self.skipped,
            Outcome::Fail | Outcome::Timeout => &mut self.failed,
            Outcome::Incomplete | Outcome::ClusterFailed => &mut self.undecided,
        } += 1;
        self.last = Some(id);
    }

    pub(crate) fn of(batch: &Batch) -> Self {
        let (failed, undecided) = (batch.failed + batch.timed_out, batch.incomplete + batch.cluster_failed);
        Self { passed: batch.passed, untried: batch.untried, skipped: batch.skipped, failed, undecided, last: None }
    }

    pub(crate) fn runs(self) -> u64 {
        self.passed + self.untried + self.skipped + self.failed + self.undecided
    }

    /// Its shares of so many runs.
    pub(crate) fn bar(self, running: u64, whole: u64) -> Markup {
        let shares = [
            ("bad", self.failed),
            ("unsure", self.undecided + self.untried + self.skipped),
            ("good", self.passed),
            ("active", running),
        ];
        bar(shares.map(|(class, count)| (class, count as f64)), whole as f64)
    }

    /// To its one run, or else to the list of them.
    pub(crate) fn link(self, batch: &Batch, name: &str) -> String {
        let query = crate::episodes::Query { name: Some(name.to_owned()), ..<_>::default() };
        self.last.filter(|_| self.runs() == 1).map_or_else(|| query.link(batch), links::episode)
    }
}

/// Each amount has a class. One that is not zero shows, however small it is.
pub fn bar<const N: usize>(amounts: [(&str, f64); N], whole: f64) -> Markup {
    let widths = amounts.into_iter().filter(|(_, amount)| *amount > 0.0);
    let spans = widths.scan(0.0, |end, (class, amount)| {
        let width = (100.0 * amount / whole.max(amount)).max(1.5);
        *end += width;
        Some((class, *end - width, width))
    });
    html! {
        svg.bar aria-hidden="true" {
            @for (class, start, width) in spans {
                rect class=(class) x=(format!("{start:.2}%")) width=(format!("{width:.2}%")) height="100%" {}
            }
        }
    }
}

pub fn tile(value: impl Display, label: &str, class: &str) -> Markup {
    html! { div.tile.(class) { strong { (value) } span { (label) } } }
}

pub fn plural<'a>(count: u64, one: &'a str, many: &'a str) -> &'a str {
    if count == 1 { one } else { many }
}

/// A zero is faint, and any other count has this class.
pub fn count_cell(count: u64, class: &str) -> Markup {
    html! { td.number.(if count == 0 { "faint" } else { class }) { (HumanCount(count)) } }
}

/// A title that begins with `#` is of a column of numbers.
pub fn table(titles: &[&str], rows: Markup) -> Markup {
    html! {
        div.scroll {
            table {
                thead { tr { @for title in titles { th.number[title.starts_with('#')] { (title.trim_start_matches('#')) } } } }
                tbody { (rows) }
            }
        }
    }
}

pub fn card(title: &str, contents: Markup) -> Markup {
    html! { section.card { h2 { (title) } (contents) } }
}

pub fn empty(words: impl Render) -> Markup {
    html! { p.empty { (words) } }
}

pub fn command(text: &str) -> Markup {
    html! { div.command { code { (text) } button.needs-script type="button" data-copy aria-label={ "Copy " (text) } { "Copy" } } }
}

/// Those links that lead somewhere.
pub fn pager<const N: usize>(links: [(&str, Option<String>); N]) -> Markup {
    html! {
        @if links.iter().any(|(_, link)| link.is_some()) {
            nav.pager aria-label="Pages" { @for (name, link) in links { @if let Some(link) = link { a.button href=(link) { (name) } } } }
        }
    }
}

pub fn outcome(outcome: Outcome) -> Markup {
    let class = match outcome {
        Outcome::Pass => "good",
        Outcome::Fail | Outcome::Timeout => "bad",
        Outcome::Untried | Outcome::Skipped | Outcome::Incomplete | Outcome::ClusterFailed => "unsure",
    };
    html! { span.badge.(class) { (word(outcome)) } }
}

/// A cancelled batch has ended only once its clusters have.
pub fn is_live(batch: &Batch) -> bool {
    batch.state == BatchState::Running || batch.running > 0
}

pub fn state(batch: &Batch) -> Markup {
    let is_shrink = batch.search.is_some_and(|search| search.goal == Goal::Shrink);
    let (class, name) = match batch.conclusion.as_ref().map(|conclusion| conclusion.result) {
        None if batch.state == BatchState::Running => ("active", word(batch.state)),
        None => ("", word(batch.state)),
        // It has done its job, which says nothing good of the program.
        Some(BatchResult::Passed) if is_shrink => ("", word(batch.state)),
        Some(BatchResult::Incomplete) if batch.state == BatchState::Cancelled => ("", word(batch.state)),
        Some(result @ BatchResult::Passed) => ("good", word(result)),
        Some(result @ BatchResult::Failed) => ("bad", word(result)),
        Some(result @ (BatchResult::Incomplete | BatchResult::Undecided)) => ("unsure", word(result)),
        Some(result @ BatchResult::Cancelled) => ("", word(result)),
    };
    html! { span.badge.(class) { (name) } }
}

pub fn labels(batch: &Batch) -> Markup {
    html! {
        @for (name, value) in &batch.labels {
            @let label = format!("{name}={value}");
            a.label href=(links::with("/batches", &[("q", &label)])) title=(label) { (label) } " "
        }
    }
}

/// A cluster time in seconds.
pub fn stamp(at_ns: u64) -> String {
    format!("{}.{:06}", at_ns / 1_000_000_000, at_ns / 1000 % 1_000_000)
}

impl Viewer {
    /// What it calls the batch with this key. A name that was drawn at random is shortened.
    pub(crate) fn batch_name(&self, key: &str) -> String {
        let id = self.team.batch_id(key);
        let digits = id.bytes().take_while(u8::is_ascii_hexdigit).count();
        if digits == 32 { format!("{}…{}", &id[..8], &id[32..]) } else { id }
    }

    pub(crate) fn batch_link(&self, key: &str) -> Markup {
        html! { a href=(links::batch_of(&Team::of_batch(key), key)) { (self.batch_name(key)) } }
    }

    pub(crate) fn ago(&self, date: &str) -> Markup {
        let date_s = lockstep_episode::units::parse_date(date).unwrap_or(0) / 1_000_000_000;
        let words = match self.now_s.saturating_sub(date_s) / 60 {
            0 => "just now".to_owned(),
            minutes @ ..120 => counted(minutes, "minute") + " ago",
            minutes @ ..2880 => counted(minutes / 60, "hour") + " ago",
            minutes => counted(minutes / 1440, "day") + " ago",
        };
        html! { time datetime=(date) title=(date) { (words) } }
    }
}
