//! The table of what became of each assertion.

use crate::print::{harmless, table};
use lockstep_api::word;
use lockstep_record::AssertionCount;

const LISTED: usize = 50;

/// Those that need a look come first.
pub fn table_of_assertions(counts: &[AssertionCount]) -> Option<String> {
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|it| (it.broke == 0, it.held > 0));
    let rows = counts.iter().take(LISTED).map(
        |AssertionCount { kind, message, held, broke, never_true, unreached, .. }| {
            let message = harmless(message).replace(['\t', '\n'], " ");
            format!("{held}\t{broke}\t{never_true}\t{unreached}\t{}\t{message}", word(kind))
        },
    );
    let rows = rows.chain((counts.len() > LISTED).then(|| format!("... and {} more", counts.len() - LISTED)));
    (!counts.is_empty()).then(|| table("HELD\tBROKE\tNEVER TRUE\tUNREACHED\tKIND\tASSERTION", rows))
}
