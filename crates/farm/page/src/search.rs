//! A search's report: its findings, and what it covered.

use crate::{
    batch::cause_words,
    links,
    parts::{bar, card, count_cell, empty, plural, table, tile},
};
use indicatif::HumanCount;
use itertools::Itertools;
use lockstep_api::{CoreSeconds, Coverage, SearchStatus, text::seconds};
use lockstep_search::summary;
use maud::{Markup, html};

pub fn report(status: &SearchStatus) -> Markup {
    let (found, hidden) = (status.findings.len(), status.outcomes.without_verdict() - status.outcomes.running);
    html! {
        div.tiles {
            (tile(found, plural(found as u64, "distinct failure", "distinct failures"), if found > 0 { "bad" } else { "" }))
            (tile(HumanCount(status.branches), plural(status.branches, "branch", "branches"), ""))
            (tile(HumanCount(hidden), "with no verdict", if hidden > 0 { "unsure" } else { "" }))
            (tile(HumanCount(status.signs), "feedback signals", ""))
        }
        (card(&format!("Findings in {}", status.name), findings(status)))
        (card("Summary", html! { ul.plain { @for line in summary::remarks(status) { li { (line) } } } }))
        @if !status.coverage.signs.is_empty() {
            div.pair {
                (card("Feedback signals over real time", signs(status)))
                (card("Faults by kind and member", faults(&status.coverage)))
                (card("Core-seconds", core_seconds(status.coverage.core_seconds)))
            }
        }
    }
}

fn findings(status: &SearchStatus) -> Markup {
    if status.findings.is_empty() && status.no_verdict.is_empty() {
        return empty("It has found no failure.");
    }
    let rows = html! {
        @for finding in &status.findings {
            @let (words, more) = cause_words(&finding.failure);
            tr {
                th.cause scope="row" { a href=(links::episode(finding.cluster)) { (words) } small { (more) " · " (summary::note(finding, status)) } }
                (count_cell(finding.count, ""))
                (count_cell(finding.faults.into(), ""))
            }
        }
        @for kind in &status.no_verdict {
            tr {
                th.cause scope="row" { a href=(links::episode(kind.cluster)) { (kind.reason) } small { (summary::note_of_no_verdict(kind)) } }
                (count_cell(kind.count, ""))
                (count_cell(kind.faults.into(), ""))
            }
        }
    };
    table(&["Cause", "#Branches", "#Faults"], rows)
}

/// A curve that has long been flat says that more time would show little that is new.
fn signs(status: &SearchStatus) -> Markup {
    let most = status.coverage.signs.iter().map(|point| point.signs).max().unwrap_or(0).max(1);
    let steps = status.coverage.signs.iter().map(|point| {
        let height = 100.0 * point.signs as f64 / most as f64;
        format!("H{:.1}V{:.1}", 100.0 * point.seconds / status.seconds.max(1e-3), 100.0 - height)
    });
    html! {
        figure.curve {
            svg viewBox="0 -2 100 102" preserveAspectRatio="none" role="img" aria-label={ "The feedback signals rose to " (most) } {
                path d={ "M0 100" (String::from_iter(steps)) "H100" } {}
            }
            figcaption.axis { span { "0s" } span { (most) " feedback signals after " (seconds(status.seconds)) } }
        }
    }
}

fn faults(Coverage { faults, .. }: &Coverage) -> Markup {
    let titles = Vec::from_iter(faults.keys().map(|action| format!("#{action}")));
    let rows = html! {
        @for member in faults.values().flat_map(|counts| counts.keys()).unique() {
            tr {
                th scope="row" { (member) }
                @for count in faults.values().map(|counts| counts.get(member).copied()) {
                    td.number.bad[count == Some(0)] { @if let Some(count) = count { (HumanCount(count)) } }
                }
            }
        }
    };
    table(&Vec::from_iter(["Member"].into_iter().chain(titles.iter().map(String::as_str))), rows)
}

fn core_seconds(time: CoreSeconds) -> Markup {
    let uses = summary::uses(time);
    let whole = uses.iter().map(|(time, _)| time).sum();
    let rows = html! {
        @for (time, what) in uses {
            tr { th scope="row" { (what) } td { (bar([("active", time)], whole)) } td.number { (format!("{time:.1}")) } }
        }
    };
    table(&["Spent on", "Share", "#Seconds"], rows)
}
