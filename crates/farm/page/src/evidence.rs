//! What the evidence of a failure shows, such as the pods that were crashing.

use crate::parts::card;
use lockstep_api::Report;
use maud::{Markup, html};

pub fn clues(report: &Report) -> Markup {
    let list = html! {
        @for clue in &report.clues {
            p { strong { (clue.text) } }
            @if !clue.lines.is_empty() { p.notice { samp { (clue.lines.join("\n")) } } }
        }
    };
    html! { @if !report.clues.is_empty() { (card("Problems at the end of the run", list)) } }
}
