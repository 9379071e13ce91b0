//! What a search's status comes to, as an exit code.

use crate::{
    exit::{Exit, Result},
    print::{counted, harmless},
};
use lockstep_api::{BatchState, Conclusion, Goal, Retried, SearchStatus};
use lockstep_search::summary::conclusion;

/// A search passes only if it really looked, and every branch that began was checked to its end.
pub fn conclude(status: &SearchStatus, state: BatchState) -> Result<Exit> {
    let (found, is_search) = (!status.findings.is_empty(), matches!(status.goal, Goal::All | Goal::First));
    let (hidden, judged) =
        (status.outcomes.without_verdict(), status.outcomes.passed + status.outcomes.untried + status.outcomes.muted);
    let unsure = |why: &dyn std::fmt::Display| Err(Exit::SERVICE.because(harmless(&why.to_string())));
    match (&status.retry, &status.last_loss) {
        _ if found && is_search => Ok(Exit::FAILED),
        (Some(Retried { conclusion: Conclusion::StillFails | Conclusion::FailsOtherwise, .. }), _) => Ok(Exit::FAILED),
        _ if state != BatchState::Finished => unsure(&"it was cancelled or is still running"),
        (Some(Retried { conclusion: Conclusion::Fixed, .. }), _) => Ok(Exit::PASSED),
        (Some(retried), _) => unsure(&conclusion(retried)),
        _ if found => Ok(Exit::PASSED),
        (_, Some(why)) if judged == 0 && (is_search || status.branches <= status.lost_runs) => unsure(why),
        _ if !is_search && status.other_failures > 0 => unsure(&"it failed again, but only in other ways"),
        _ if !is_search => unsure(&"it did not fail again"),
        _ if hidden > 0 => {
            unsure(&format_args!("{} got no verdict, which could hide a failure", counted(hidden, "branch")))
        }
        _ if status.ended_by_muted() > 0 => unsure(&format_args!(
            "{} ended with a muted failure, which could hide another; a run goes on only past an assertion",
            counted(status.ended_by_muted(), "branch")
        )),
        _ if status.branches == 0 => Err(Exit::FAILED.because("no branch ended in time; give it longer with --for")),
        _ if status.branches == status.branches_without_faults && !status.coverage.faults.is_empty() => {
            Err(Exit::FAILED.because("every branch ended before its first fault, or its faults did nothing; lower `fork_at` or the sweep's `gap`, \
                 or check its `processes`"))
        }
        _ => status.drawn_faults.flaw().map_or(Ok(Exit::PASSED), |flaw| Err(Exit::FAILED.because(harmless(&flaw)))),
    }
}
