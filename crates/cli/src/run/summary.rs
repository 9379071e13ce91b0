//! What `run` says about each episode, and at the end.

use crate::folder::{BRANCH, ResultFolder};
use crate::{
    exit::{Exit, Failure, Result},
    inspect::table_of_failures,
    print::{Printer, counted, harmless, retries, seconds, shell_word, stamp},
};
use indicatif::HumanCount;
use itertools::Itertools;
use lockstep_api::{Batch, Canceller, ClusterId, FailureGroup, Outcome, Report, word};
use lockstep_episode::{Episode, NeedlessBoots, needless_boots};
use lockstep_last_words::wording::wording;
use lockstep_record::{AssertionTable, KILLED_CODE};
use lockstep_search::failure::Groups;
use lockstep_suite::forks::{self, Test};
use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Write},
    path::Path,
    time::{Duration, Instant},
};

/// In a larger batch, episodes that pass get no line of their own, but for the first few with a notice or a retry.
const PASSES_LISTED: u64 = 100;
/// Later episodes with the same outcome get only a line, but for the first of each of the first few causes.
const DETAILED: u64 = 5;
const CAUSES_DETAILED: usize = 10;
const CAUSES_LISTED: usize = 30;
const LAST_LINES: usize = 15;
const LINE_CHARS: usize = 300;
/// Of an episode's faults and notices, this many first and last ones are shown on a terminal.
pub const HAPPENINGS_SHOWN: usize = 8;
const SUSPECTS_SHOWN: usize = 3;
const WORTH_SHARING: Duration = Duration::from_secs(30);

/// An episode whose results have been saved. With `--json`, this is its line.
#[derive(serde::Serialize)]
pub struct Finished {
    #[serde(flatten)]
    pub report: Report,
    pub cluster: ClusterId,
    #[serde(serialize_with = "path_of")]
    pub folder: ResultFolder,
    /// How many members' files its folder lacks, since they went with their host.
    #[serde(skip_serializing_if = "is_zero")]
    lost_members: usize,
    /// The one test of a suite that it ran.
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "name_of")]
    pub test: Option<Test>,
    /// Its view on the farm's page.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub page: Option<String>,
    /// Its name, with the number of its repeat.
    #[serde(skip)]
    pub title: String,
    /// The members whose last lines may say why it did not pass.
    #[serde(skip)]
    suspects: Vec<String>,
    #[serde(skip)]
    has_duration: bool,
    /// For a failing branch, whether it has an episode file of its own, or why not.
    #[serde(skip)]
    alone: Option<Result<(), &'static str>>,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

fn name_of<S: serde::Serializer>(test: &Option<Test>, serializer: S) -> Result<S::Ok, S::Error> {
    serde::Serialize::serialize(&test.as_ref().map(|test| &test.id), serializer)
}

fn path_of<S: serde::Serializer>(folder: &ResultFolder, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&folder.path().display())
}

impl Finished {
    pub fn new(
        title: String,
        report: Report,
        cluster: ClusterId,
        folder: ResultFolder,
        episode: Option<&Episode>,
        alone: Option<Result<(), &'static str>>,
        lost_members: usize,
    ) -> Self {
        let members = episode.iter().flat_map(|episode| &episode.members);
        let unfinished = members.filter(|member| member.verdict && report.exit_codes.get(&member.name) != Some(&0));
        let suspects = report.culprit.iter().chain(unfinished.map(|member| &member.name));
        let suspects = suspects.unique().take(SUSPECTS_SHOWN).cloned().collect();
        let has_duration = episode.is_some_and(|episode| episode.duration_ns.is_some());
        let test = forks::test_of(folder.path());
        Self { report, cluster, test, has_duration, folder, lost_members, page: None, title, suspects, alone }
    }

    pub fn headline(&self) -> String {
        let Report { outcome, cluster_seconds, wall_seconds, shared_seconds, warps, .. } = self.report;
        let outcome = match outcome {
            Outcome::Skipped => "skip".to_owned(),
            Outcome::Pass | Outcome::Untried => word(outcome),
            _ => word(outcome).to_uppercase(),
        };
        let outcome = if self.report.flaky { outcome + " (flaky)" } else { outcome };
        let (covered, took) = (seconds(cluster_seconds), seconds(wall_seconds));
        let took = if shared_seconds > 0.0 {
            format!("{took} after {} shared", seconds(shared_seconds))
        } else {
            took.to_string()
        };
        let speed = cluster_seconds / (wall_seconds + shared_seconds).max(1e-6);
        let speed = if speed < 10.0 { format!("{speed:.1}") } else { HumanCount(speed as u64).to_string() };
        let report = &self.report;
        let others = [
            (report.faults.len(), "fault"),
            (report.notices.len() + report.host_notices.len(), "notice"),
            (report.retries.len(), "lost attempt"),
            (self.lost_members, "lost member"),
        ];
        let others =
            others.into_iter().filter(|(count, _)| *count > 0).map(|(count, what)| counted(count as u64, what));
        let id = (report.outcome != Outcome::Pass).then(|| format!("id {}", self.cluster));
        let counts = std::iter::once(counted(warps, "warp")).chain(others).chain(id).join(", ");
        format!("{outcome}  {}  {covered} in {took} ({speed}x), {counts}", self.title)
    }

    /// For a pass, its faults and what went wrong all the same. Otherwise also why it did not pass, and where to look next.
    ///
    /// It gives at most this many of the first faults and notices, and as many of the last.
    pub fn details(&self, happenings_shown: usize) -> String {
        let report = &self.report;
        let mut lines = Vec::from_iter(report.reason.iter().flat_map(|reason| reason.lines()).map(str::to_owned));
        if report.bad_input {
            // It never started, so there is no more to tell.
            return lines.iter().map(|line| harmless(line)).join("\n");
        }
        if !self.folder.path().ends_with(&self.title) {
            lines.push(format!("its results are in {}", self.folder.path().display()));
        }
        lines.extend(retries(report));
        let mut happened =
            Vec::from_iter(report.happenings().map(|(at_ns, text)| format!("at {:.3}s: {text}", at_ns as f64 / 1e9)));
        if let left_out @ 2.. = happened.len().saturating_sub(happenings_shown.saturating_mul(2)) {
            happened.splice(happenings_shown..happenings_shown + left_out, [format!("... and {left_out} more ...")]);
        }
        lines.extend(happened);
        lines.extend(report.histories.iter().flat_map(|history| history.summary()));
        lines.extend(report.anomalies.iter().flat_map(|anomaly| anomaly.summary()));
        if !report.outcome.is_clean() {
            lines.extend(self.clues());
        }
        lines.iter().map(|line| harmless(line)).join("\n")
    }

    fn clues(&self) -> Vec<String> {
        let mut lines = super::gaps::describe(&self.report);
        // A server that died is often the cause, and the member with the verdict only noticed.
        let died = self
            .report
            .exit_codes
            .iter()
            .filter(|(member, code)| ![0, KILLED_CODE].contains(code) && !self.suspects.contains(member));
        for (member, code) in died.take(SUSPECTS_SHOWN) {
            lines.push(format!("{member} also exited, with {code}"));
            lines.extend(self.last_words(member, LAST_LINES / 3));
        }
        self.suspects.iter().for_each(|member| lines.extend(self.last_words(member, LAST_LINES)));
        for clue in &self.report.clues {
            lines.push(clue.text.clone());
            lines.extend(clue.lines.iter().map(|line| format!("  | {line}")));
        }
        let typed = |path: &Path| shell_word(&path.to_string_lossy());
        lines.extend(self.page.iter().map(|url| format!("its page: {url}")));
        let whose = if self.lost_members == 0 { "all members' output" } else { "the output that was not lost" };
        lines.push(format!("{whose}: lockstep logs {}", typed(self.folder.path())));
        let evidence = Some(self.folder.path().join(lockstep_evidence::FOLDER)).filter(|folder| folder.exists());
        lines.extend(evidence.map(|folder| format!("the evidence from a fork at its end: {}", typed(&folder))));
        lines.extend(self.folder.cores().iter().map(|path| format!("a crash's core: gdb PROGRAM {}", typed(path))));
        lines.push(match &self.report.not_replayable {
            Some(_) if self.report.differed => "compare it with the output of the recorded run".to_owned(),
            None => format!("the same run again: lockstep replay {}", typed(self.folder.path())),
            Some(reason) => format!("it cannot be replayed: {reason}"),
        });
        lines.extend(self.alone.map(|alone| match alone {
            Ok(()) => format!("this branch alone: lockstep run {}", typed(&self.folder.path().join(BRANCH))),
            Err(why) => format!("it has no {BRANCH}: {why}"),
        }));
        lines
    }

    fn last_words(&self, member: &str, count: usize) -> Vec<String> {
        // A cluster that lost its host has no output to show.
        let Ok(last) = self.folder.last_lines(member, count) else { return Vec::new() };
        let heading =
            if last.is_empty() { format!("{member} printed nothing") } else { format!("last lines of {member}:") };
        let shown = last.iter().map(|line| {
            let text: String = String::from_utf8_lossy(&line.text).chars().take(LINE_CHARS).collect();
            format!("{} | {text}", stamp(line.at_ns))
        });
        std::iter::once(heading).chain(shown).collect()
    }
}

pub struct Summary {
    printer: Printer,
    expected: u64,
    damaged: u64,
    counts: BTreeMap<Outcome, u64>,
    cluster_seconds: f64,
    boots: BTreeSet<String>,
    /// Reports up to 4f9a60a0 name none.
    lacks_boots: bool,
    started: Instant,
    /// Why the first episode that no host would start was refused.
    refusal: Option<String>,
    /// Episodes that passed with a notice, and that had more than one attempt.
    with_notices: u64,
    retried: u64,
    /// Those whose earlier attempt failed by itself, with all its hosts alive.
    flaky: u64,
    /// Passes with a notice or a retry.
    remarkable: u64,
    groups: Groups,
    /// What the evidence of each failure so far has shown, since those with one cause may differ in that.
    kinds_of_clue: BTreeSet<BTreeSet<String>>,
    /// Of the episodes that have a `duration`, whose verdicts rest on little else.
    assertions: AssertionTable,
}

impl Summary {
    pub fn new(printer: Printer, expected: u64) -> Self {
        Self {
            printer,
            expected,
            damaged: 0,
            counts: BTreeMap::new(),
            cluster_seconds: 0.0,
            boots: BTreeSet::new(),
            lacks_boots: false,
            started: Instant::now(),
            refusal: None,
            with_notices: 0,
            retried: 0,
            flaky: 0,
            remarkable: 0,
            groups: Groups::default(),
            kinds_of_clue: BTreeSet::new(),
            assertions: AssertionTable::default(),
        }
    }

    pub fn add(&mut self, finished: &Finished) -> Result<()> {
        let outcome = finished.report.outcome;
        let count = self.counts.entry(outcome).or_default();
        *count += 1;
        if finished.report.bad_input && self.refusal.is_none() {
            self.refusal =
                finished.report.reason.as_ref().map(|why| harmless(&format!("{}: {why}", finished.title)).to_string());
        }
        if finished.has_duration {
            self.assertions.add(&finished.report.assertions);
        }
        self.cluster_seconds += finished.report.cluster_seconds;
        self.boots.extend(finished.report.boot.clone());
        self.lacks_boots |=
            finished.report.boot.is_none() && matches!(outcome, Outcome::Pass | Outcome::Fail | Outcome::Timeout);
        let (passed, is_large) = (outcome.is_clean(), self.expected > PASSES_LISTED);
        let (noticed, retried) = (
            passed && !(finished.report.notices.is_empty() && finished.report.host_notices.is_empty()),
            !finished.report.retries.is_empty(),
        );
        self.with_notices += u64::from(noticed && outcome == Outcome::Pass);
        self.retried += u64::from(retried);
        self.flaky += u64::from(finished.report.flaky);
        let remarkable = passed && (noticed || retried);
        self.remarkable += u64::from(remarkable);
        let is_first = self.groups.add(&finished.title, Some(finished.cluster), &finished.report.failures, 1);
        let kinds = BTreeSet::from_iter(finished.report.clues.iter().map(|clue| wording(&clue.text, false)));
        let has_new_clues = !kinds.is_empty() && self.kinds_of_clue.insert(kinds);
        let is_detailed = if remarkable { self.remarkable } else { *count } <= DETAILED
            || is_first && self.groups.fingerprints().len() <= CAUSES_DETAILED
            || has_new_clues && self.kinds_of_clue.len() <= CAUSES_DETAILED;
        if passed && outcome != Outcome::Skipped && is_large && !(remarkable && is_detailed) && !self.printer.json {
            return Ok(());
        }
        self.printer.value(finished, || {
            let details = is_detailed.then(|| finished.details(HAPPENINGS_SHOWN));
            std::iter::once(&*finished.headline()).chain(details.iter().flat_map(|text| text.lines())).join("\n    ")
        })
    }

    /// Names an episode whose results the farm has lost.
    pub fn add_damaged(&mut self, why: &str) -> Result<()> {
        self.damaged += 1;
        Exit::SERVICE.because(why).report(self.printer);
        Ok(())
    }

    pub fn has_failures(&self) -> bool {
        !self.printer.json && self.groups.fingerprints().len() > 0
    }

    /// Says how episodes that booted apart could have shared a boot, if they took long enough for that to matter.
    pub fn advise_on_boots(&self, episodes: &[Episode]) -> Result<()> {
        let is_wanted = !self.printer.json && self.started.elapsed() > WORTH_SHARING;
        if let Some(NeedlessBoots { count, member }) = is_wanted.then(|| needless_boots(episodes)).flatten() {
            let boots = counted(count as u64, "boot");
            writeln!(
                io::stdout(),
                "to save {boots}, give `{member}` a `start` at which the other members are up: episodes that differ only \
                 in their verdict members then share the time before it"
            )?;
        }
        Ok(())
    }

    /// `history` is the farm's list of the same failures, which says which are new.
    pub fn finish(&self, out: &Path, history: &[FailureGroup], page: Option<&str>) -> Result<()> {
        let done: u64 = self.counts.values().sum();
        if let Some(table) =
            super::assertions::table_of_assertions(&self.assertions.counts()).filter(|_| !self.printer.json)
        {
            writeln!(io::stdout(), "\n{table}\n")?;
        }
        if self.has_failures() {
            let history = BTreeMap::from_iter(history.iter().map(|known| (&known.signature, known)));
            let mut groups = self.groups.list(done);
            for group in &mut groups {
                if let Some(known) = history.get(&group.signature) {
                    (group.new, group.first_batch) = (known.new, known.first_batch.clone());
                    group.resembles.clone_from(&known.resembles);
                }
            }
            writeln!(io::stdout(), "\n{}\n", table_of_failures(&groups, CAUSES_LISTED))?;
        }
        if !self.printer.json && done > 0 {
            if let Some(url) = page {
                writeln!(io::stdout(), "the batch's page: {url}")?;
            }
            let counts = self.counts.iter().map(|(outcome, count)| match outcome {
                Outcome::Pass if self.with_notices > 0 => {
                    format!("{count} passed ({} with notices)", self.with_notices)
                }
                Outcome::Pass => format!("{count} passed"),
                Outcome::Untried => format!("{count} missed a fault"),
                Outcome::Skipped => format!("{count} skipped"),
                Outcome::Fail => format!("{count} failed"),
                Outcome::Timeout => format!("{count} timed out"),
                Outcome::Incomplete => format!("{count} incomplete"),
                Outcome::ClusterFailed => format!("{count} could not be finished"),
            });
            let others = [(self.retried, "retried"), (self.flaky, "flaky")];
            let others = others.into_iter().filter(|(count, _)| *count > 0);
            let mut counts = counts.chain(others.map(|(count, what)| format!("{count} {what}")));
            let (covered, took) = (seconds(self.cluster_seconds), seconds(self.started.elapsed().as_secs_f64()));
            let (counts, out) = (counts.join(", "), out.display());
            let boots = if done > 1 && !self.lacks_boots {
                format!(", from {}", counted(self.boots.len() as u64, "boot"))
            } else {
                "".into()
            };
            writeln!(io::stdout(), "{counts}: {covered} of cluster time in {took}{boots}. Results are in {out}")?;
        }
        if self.damaged > 0 {
            let (damaged, all) = (self.damaged, self.expected);
            return Err(Exit::SERVICE.because(format!(
                "{damaged} of {all} results are lost or altered in the object store, or unreadable for now"
            )));
        }
        Ok(())
    }

    /// Takes the batch as it was after its last verdict was read.
    pub fn exit_of_batch(&self, batch: &Batch) -> Result<Exit> {
        let done: u64 = self.counts.values().sum();
        let lacking = format!("{} of {} episodes have no verdict", self.expected.saturating_sub(done), self.expected);
        let Some(conclusion) = batch.conclusion.as_ref().filter(|_| done == batch.verdicts()) else {
            return Err(Exit::SERVICE.because(format!("{lacking}: the batch was cancelled or is still running")));
        };
        if let Some(by @ Canceller::FailFast) = batch.cancelled_by.filter(|_| !self.printer.json) {
            let any = if done < self.expected { format!(": {lacking}") } else { String::new() };
            writeln!(io::stdout(), "the batch was cancelled, since {}{any}", by.reason())?;
        }
        // Such a failure is in no verdict.
        if conclusion.result == lockstep_api::BatchResult::Failed && batch.failures() == 0 {
            return Exit::of_batch(conclusion, batch.cancelled_by);
        }
        // A restored farm runs episodes again, and may then hold other verdicts than those that were saved here.
        let count = |outcome| self.counts.get(&outcome).copied().unwrap_or(0);
        let saved = Batch {
            passed: count(Outcome::Pass),
            untried: count(Outcome::Untried),
            skipped: count(Outcome::Skipped),
            failed: count(Outcome::Fail),
            timed_out: count(Outcome::Timeout),
            incomplete: count(Outcome::Incomplete),
            cluster_failed: count(Outcome::ClusterFailed),
            ..batch.clone()
        };
        let is_partial = saved.left_out > 0
            && saved.passed + saved.untried + saved.skipped == saved.episodes
            && batch.cancelled_by.is_none();
        let partial = |failure| if is_partial { Failure { exit: Exit::PARTIAL, ..failure } } else { failure };
        let exit = Exit::of_batch(&saved.conclude(), batch.cancelled_by).map_err(partial)?;
        if exit == Exit::PASSED && conclusion.result != lockstep_api::BatchResult::Passed {
            return Err(Exit::SERVICE.because(format!(
                "the farm was restored and ran some episodes again, and not all of those passed\n help: `lockstep \
                 collect {}` gets those runs",
                batch.id
            )));
        }
        self.unless_refused(exit)
    }

    pub fn unless_refused(&self, exit: Exit) -> Result<Exit> {
        self.refusal.as_ref().map_or(Ok(exit), |refusal| Err(Exit::BAD_INPUT.because(refusal)))
    }
}
