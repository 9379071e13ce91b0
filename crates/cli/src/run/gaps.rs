//! What a failed run's programs asked of their kernels in vain. It may be why the run failed.

use itertools::Itertools;
use lockstep_api::Report;
use std::cmp::Reverse;

const PROCESSES_SHOWN: usize = 8;
/// Of each process, so that one which keeps polling for many hides no other.
const FILES_SHOWN: usize = 6;

/// Lines for a summary.
pub fn describe(report: &Report) -> Vec<String> {
    let with_callers = |call: &String| {
        let callers = report.unsupported_by.values().filter_map(|calls| calls.get(call)).flatten();
        match callers.unique().take(PROCESSES_SHOWN).join(", ") {
            callers if callers.is_empty() => call.clone(),
            callers => format!("{call} (by {callers})"),
        }
    };
    let calls = report.unsupported_calls.values().flat_map(|calls| calls.keys()).unique().map(with_callers).join(", ");
    let mut lines = Vec::from_iter((!calls.is_empty()).then(|| format!("calls that guests do not support: {calls}")));
    let looks =
        report.missing_files.iter().flat_map(|(member, files)| files.iter().rev().map(move |file| (member, file)));
    let latest = looks.sorted_by_key(|(_, file)| Reverse(file.at_ns)).collect_vec();
    if !latest.is_empty() {
        lines.push("missing from /proc and /sys, latest first:".to_owned());
    }
    for (member, last) in latest.iter().unique_by(|(_, file)| &file.process).take(PROCESSES_SHOWN) {
        let own = latest.iter().filter(|(_, file)| file.process == last.process);
        let mut paths = own.map(|(_, file)| &file.path).unique();
        let shown = paths.by_ref().take(FILES_SHOWN).join(", ");
        let more = if paths.next().is_some() { ", and more in report.json" } else { "" };
        lines.push(format!("  {} on {member} at {:.3}s: {shown}{more}", last.process, last.at_ns as f64 / 1e9));
    }
    lines
}
