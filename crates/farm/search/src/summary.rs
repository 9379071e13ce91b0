//! What a search's status comes to, in words.

use itertools::Itertools;
use lockstep_api::{
    Conclusion, CoreSeconds, Finding, Goal, NoVerdict, NoVerdictKind, Rate, Retried, SearchStatus,
    text::{counted, seconds},
};
use lockstep_episode::units::format_duration;

/// If a feedback signal was new after this share of the branches, more are likely to come.
const STILL_RISING: f64 = 0.5;
/// With fewer branches than this, the feedback signals say nothing yet.
const FEW_BRANCHES: u64 = 100;
const MODULES_LISTED: usize = 20;
const TIMES_LISTED: usize = 10;

pub fn counts(status: &SearchStatus) -> String {
    let shrinking = format!("{} to shrink", counted(status.shrink_runs, "run"));
    if let Some(Retried { before, after, file, .. }) = &status.retry {
        let in_file = (file.failed > 0)
            .then(|| format!(", and in {} of the episode file", counted(file.failed.into(), "branch")));
        return format!(
            "failed in {} of {} before, and {} of {} after{}",
            before.failed,
            before.runs(),
            after.failed,
            after.runs(),
            in_file.unwrap_or_default()
        );
    } else if status.goal == Goal::Shrink {
        return shrinking;
    }
    let failures = counted(status.findings.len() as u64, "distinct failure");
    let counts = [counted(status.branches, "branch"), counted(status.signs, "feedback signal"), failures];
    counts.into_iter().chain((status.shrink_runs > 0).then_some(shrinking)).join(", ")
}

/// How far one that runs has come, and what it expects to be left.
pub fn progress(status: &SearchStatus) -> Vec<String> {
    let of_retry = status.retry.iter().flat_map(|retried @ Retried { runs_ended, runs_left, .. }| {
        let runs = format!("{runs_ended} of about {} runs", runs_ended + runs_left);
        unfinished(retried).into_iter().chain([runs])
    });
    of_retry.chain(status.seconds_left.map(time_left)).collect()
}

pub fn time_left(left_s: f64) -> String {
    format!("about {} left", seconds(left_s.ceil()))
}

fn unfinished(Retried { unfinished_passes: passes, .. }: &Retried) -> Option<String> {
    (*passes > 0).then(|| {
        format!(
            "{passes} more of the new programs' runs passed the failure's faults, and have other faults still to try"
        )
    })
}

/// The counts that are not 0.
fn listed<const N: usize>(counts: [(u64, &str); N]) -> String {
    counts.into_iter().filter(|(count, _)| *count > 0).map(|(count, what)| format!("{count} {what}")).join(", ")
}

/// What became of a search's branches.
pub fn outcomes(status: &SearchStatus) -> Option<String> {
    let of = status.outcomes;
    let counts = [
        (of.passed, "passed"),
        (of.untried, "missed a fault"),
        (of.failed, "failed"),
        (status.muted_passes, "passed but for a muted assertion"),
        (status.ended_by_muted(), "muted"),
        (of.incomplete, "incomplete"),
        (of.lost, "lost"),
        (of.cut_off, "cut off"),
        (of.running, "still running"),
        (of.dropped, "dropped"),
    ];
    Some(listed(counts)).filter(|text| !text.is_empty() && matches!(status.goal, Goal::All | Goal::First))
}

/// How a failure was found, and how far it was shrunk.
pub fn note(finding: &Finding, status: &SearchStatus) -> String {
    let (before, now) = (counted(finding.faults_found.into(), "fault"), finding.faults);
    let shrunk = match finding.shrunk {
        true if now == finding.faults_found => format!("needs {before}"),
        true => format!("shrunk from {before} to {now}"),
        false => format!("shrunk from {before} to {now} before it was stopped"),
    };
    let shrunk = shrunk + " (recovery actions are not counted)";
    let (took, branches) = (seconds(finding.found_after_seconds), counted(finding.found_after_branches, "branch"));
    match status.goal {
        Goal::Shrink => shrunk,
        Goal::Retry => format!("seen in {} of the new programs", counted(finding.count, "run")),
        _ if finding.count == 0 => format!("found after {took} while another failure was shrunk, {shrunk}"),
        _ => format!("found after {took} and {branches}, seen in {}, {shrunk}", counted(finding.count, "branch")),
    }
}

/// What branches with no verdict had in common.
pub fn note_of_no_verdict(of: &NoVerdict) -> String {
    let kind = match of.kind {
        NoVerdictKind::Incomplete => "incomplete",
        NoVerdictKind::Lost => "lost",
        NoVerdictKind::CutOff => "cut off, unfinished",
    };
    let after = (!of.after.is_empty()).then(|| format!("each after a {}", of.after.join(" and a ")));
    let busiest = of.busiest.as_ref().map(|member| format!("{member} computed most"));
    [format!("no verdict in {}: {kind}", counted(of.count, "branch"))]
        .into_iter()
        .chain(after)
        .chain(busiest)
        .join("; ")
}

/// What it could not do, and what it left out.
pub fn remarks(status: &SearchStatus) -> Vec<String> {
    let mut lines = Vec::from_iter(outcomes(status).map(|outcomes| format!("branches: {outcomes}")));
    let lost = |why| format!("{} lost, the last because {why}", counted(status.lost_runs, "run"));
    lines.extend(status.last_loss.as_ref().map(lost));
    let others = format!("{} failed in further ways that are not listed", counted(status.other_failures, "branch"));
    lines.extend((status.other_failures > 0).then_some(others));
    let tries = format!("{} to shrink failed in other ways", counted(status.other_failed_tries, "run"));
    lines.extend((status.other_failed_tries > 0).then_some(tries));
    lines.extend(status.muted.iter().map(|(pattern, count)| format!("muted in {}: {pattern}", counted(*count, "run"))));
    if let Some(retried) = &status.retry {
        lines.push(format!("the failure: {}", retried.failure.headline()));
        lines.extend([("before", &retried.before), ("after", &retried.after)].map(|(when, of)| rate(when, of)));
        lines.extend((retried.file.runs() > 0).then(|| rate("the episode file's own branches", &retried.file)));
        lines.extend(unfinished(retried));
        lines.extend(limits(retried));
        lines.push(conclusion(retried));
    } else if status.goal != Goal::Shrink {
        for (what, messages) in [("never reached", &status.never_reached), ("never true", &status.never_true)] {
            lines.extend(messages.iter().map(|message| format!("{what}: {message}")));
        }
        lines.extend(advice(status));
    }
    lines
}

/// Whether to run longer.
fn advice(status: &SearchStatus) -> Option<String> {
    let last = status.coverage.signs.last().filter(|_| status.goal == Goal::All || status.findings.is_empty())?;
    let is_untried = status.coverage.faults.values().flat_map(|members| members.values()).any(|count| *count == 0);
    let is_rising = last.branches as f64 > status.branches as f64 * STILL_RISING;
    let advice = match () {
        () if is_rising => "the search is still finding new behaviour, so run it longer",
        () if is_untried => "some faults never happened, so run longer or check the sweep",
        () if status.branches < FEW_BRANCHES => "that is too few branches to tell, so run longer",
        () => {
            "the search has stopped finding new behaviour, so other faults or another workload may find more than \
             a longer search"
        }
    };
    let (branch, branches, after) = (last.branches, status.branches, seconds(last.seconds));
    Some(format!("the last new feedback signal came after {after}, in branch {branch} of {branches}: {advice}"))
}

/// The faults that happened, and where the time went. The page draws these.
pub fn coverage(status: &SearchStatus) -> Vec<String> {
    if !matches!(status.goal, Goal::All | Goal::First) {
        return Vec::new();
    }
    let faults = status.coverage.faults.iter().map(|(action, members)| {
        format!("{action}: {}", members.iter().map(|(member, count)| format!("{count} of {member}")).join(", "))
    });
    let uses = uses(status.coverage.core_seconds);
    let uses =
        uses.iter().filter(|(time, _)| *time > 0.0).map(|(time, what)| format!("{time:.1} on {what}")).join(", ");
    let modules = status.coverage.modules.iter().map(|it| {
        format!(
            "{}: {} of {} edges reached",
            it.name,
            it.reached().count(),
            it.edges.saturating_sub((!it.is_native).into())
        )
    });
    faults
        .chain(modules.take(MODULES_LISTED))
        .chain((!uses.is_empty()).then(|| format!("core-seconds: {uses}")))
        .collect()
}

pub fn uses(CoreSeconds { prefixes, branches, no_verdict, shrinking }: CoreSeconds) -> [(f64, &'static str); 4] {
    [
        (prefixes, "boots and prefixes"),
        (branches, "branches"),
        (no_verdict, "branches with no verdict"),
        (shrinking, "shrinking"),
    ]
}

fn rate(when: &str, of: &Rate) -> String {
    let percent = 100.0 * f64::from(of.failed) / f64::from(of.runs().max(1));
    let failed =
        format!("{when}: {} of {} failed that way ({percent:.0}%)", of.failed, counted(of.runs().into(), "run"));
    let others = listed([(of.failed_otherwise.into(), "failed otherwise"), (of.no_verdict.into(), "got no verdict")]);
    let cues = format!(
        "{} of {} followed the same log line as in the failure",
        of.cues_found,
        counted(of.cued_faults.into(), "fault")
    );
    [failed, others].into_iter().chain((of.cued_faults > 0).then_some(cues)).filter(|text| !text.is_empty()).join("; ")
}

/// What `fixed` does not cover, or that another bug in the whole plan may have withheld it.
fn limits(retried: &Retried) -> Vec<String> {
    if retried.other_failures_in_plan > 0
        && matches!(retried.conclusion, Conclusion::FailsOtherwise | Conclusion::NoVerdict)
    {
        return vec![format!(
            "{} passed the shrunk faults, but failed in another way under all the faults of the original branch; the \
             old programs may have that bug too, so fix it as well, or see \"Checking a fix\" in the manual",
            counted(retried.other_failures_in_plan.into(), "run")
        )];
    }
    let time = |at_ns: &u64| format_duration(at_ns - at_ns % 1_000_000);
    let excused = |times_ns: &[u64], who: &str, excuse: &str| {
        let more = times_ns.len().checked_sub(TIMES_LISTED).filter(|more| *more > 0).map(|more| format!("{more} more"));
        let times = times_ns.iter().take(TIMES_LISTED).map(time).chain(more).join(", ");
        (!times.is_empty()).then(|| format!("{who} fail that way if the faults begin at {times}; {excuse}"))
    };
    let untried = retried.untried_ns.map(|[from_ns, until_ns]| {
        let gap = format!("{} between {} and {}", time(&(until_ns - from_ns)), time(&from_ns), time(&until_ns));
        format!("the widest gap in which the faults were not tried is the {gap}; raise --runs to narrow it")
    });
    let early = "that counts as set-up, since the episode has no `fork_at` to say when faults may start";
    let early = excused(&retried.early_failures_ns, "both programs", early);
    let late = excused(&retried.late_failures_ns, "the new programs", "that counts as the run's last check");
    let runs = retried.after.passed + retried.after.failed_otherwise;
    let rare = format!(
        "{} rule out a failure rate of {:.0}% or more, with 95% confidence; raise --runs to find rarer failures",
        counted(runs.into(), "run"),
        100.0 * (1.0 - 0.05_f64.powf(f64::from(runs).recip()))
    );
    [early, late, untried, Some(rare)]
        .into_iter()
        .flatten()
        .filter(|_| retried.conclusion == Conclusion::Fixed)
        .collect()
}

pub fn conclusion(Retried { before, after, chance, conclusion, .. }: &Retried) -> String {
    let why = |of: &Rate| of.no_verdict_reason.clone().unwrap_or_else(|| "time was up; raise --for".to_owned());
    match conclusion {
        Conclusion::Fixed => format!("it no longer fails that way (p = {chance:.1e})"),
        Conclusion::StillFails => "it still fails that way".to_owned(),
        Conclusion::FailsOtherwise => "it fails in a way in which the old programs did not".to_owned(),
        Conclusion::NoVerdict if after.no_verdict_reason.is_none() => {
            "not all runs ended: it was cancelled, or time was up; raise --for".to_owned()
        }
        Conclusion::NoVerdict => format!("the new programs' runs do not show a fix: {}", why(after)),
        Conclusion::TooSeldom if before.no_verdict * 2 > before.runs() => {
            format!("the old programs failed too seldom to tell, since most runs got no verdict: {}", why(before))
        }
        Conclusion::TooSeldom if after.failed_otherwise > 0 && before.failed > 0 => {
            "the old programs failed too seldom to tell, and other failures could hide this one. Raise --runs"
                .to_owned()
        }
        Conclusion::TooSeldom => {
            "the old programs failed too seldom to tell. Raise --runs. If they are installed on the host, check that \
             they have not been replaced by the new ones"
                .to_owned()
        }
    }
}
