//! What a search's status comes to.

use crate::summary::conclusion;
use lockstep_api::{
    BatchConclusion, BatchResult::*, BatchState, Conclusion, Goal, Retried, SearchStatus, text::counted,
};

/// A search passes only if it really looked, and every branch that began was checked to its end. It fails only by a
/// failed branch, since more branches might have tested what these did not.
pub fn conclude(status: &SearchStatus, state: BatchState) -> BatchConclusion {
    let (found, is_search) = (!status.findings.is_empty(), matches!(status.goal, Goal::All | Goal::First));
    let (hidden, judged) =
        (status.outcomes.without_verdict(), status.outcomes.passed + status.outcomes.untried + status.outcomes.muted);
    let unsure = |why: &dyn std::fmt::Display| Undecided.because(why);
    if let Some(reason) = &status.lost_failure {
        return Failed
            .because(format_args!("a branch failed, but the farm lost that run, and no other failed: {reason}"));
    }
    match (&status.retry, &status.last_loss) {
        _ if found && is_search => Failed.into(),
        (Some(Retried { conclusion: Conclusion::StillFails | Conclusion::FailsOtherwise, .. }), _) => Failed.into(),
        _ if state == BatchState::Cancelled => Cancelled.because("it was cancelled"),
        _ if state == BatchState::Running => Cancelled.because("it is still running"),
        (Some(Retried { conclusion: Conclusion::Fixed, .. }), _) => Passed.into(),
        (Some(retried), _) => unsure(&conclusion(retried)),
        _ if status.findings.iter().any(|it| !it.shrunk) => unsure(
            &"time was up, so fewer or shorter faults may still cause the failure; shrink the result again, \
                 or raise --for",
        ),
        _ if found => Passed.into(),
        _ if !is_search && status.branches == 0 => unsure(&"time was up before it had failed again; raise --for"),
        (_, Some(why)) if judged == 0 && (is_search || status.branches <= status.lost_runs) => unsure(why),
        _ if !is_search && status.other_failures > 0 => unsure(&"it failed again, but only in other ways"),
        _ if !is_search => unsure(&"it did not fail again"),
        _ if hidden > 0 => {
            unsure(&format_args!("{} got no verdict, which could hide a failure", counted(hidden, "branch")))
        }
        _ if status.ended_by_muted() > 0 => unsure(&format_args!(
            "{} ended with a muted failure, which could hide another; only a muted assertion lets a run continue",
            counted(status.ended_by_muted(), "branch")
        )),
        _ if status.branches == 0 => unsure(&"no branch ended in time; give it longer with --for"),
        _ if status.branches == status.branches_without_faults && !status.coverage.faults.is_empty() => unsure(
            &"every branch ended before its first fault, or its faults did nothing; lower `fork_at` or the sweep's `gap`, \
                 or check its `processes`. A Compose project's faults wait for `setup_complete`, unless an episode file \
                 gives it a time as `fork_at`",
        ),
        _ => status.untested.clone().or(status.drawn_faults.flaw(None)).map_or(Passed.into(), |flaw| unsure(&flaw)),
    }
}
