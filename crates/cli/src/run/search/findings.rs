//! Follows a search, and turns each of its findings into a folder of results.

use crate::{
    exit::{Exit, Failure, Result},
    inspect,
    interrupt::Interrupt,
    print::{Printer, counted, harmless, seconds},
    run::{
        ResultFolder,
        collect::{Destination, download},
        junit::Cases,
        summary::{Finished, HAPPENINGS_SHOWN},
        uploads::Uploads,
    },
};
use futures_util::TryStreamExt;
use indicatif::{ProgressBar, ProgressStyle};
use itertools::Itertools;
use lockstep_api::{BatchState, Client, Finding, Goal, Report, SearchStatus, results};
use lockstep_episode::Episode;
use std::{fs, time::Duration};

const POLL: Duration = Duration::from_millis(500);

/// `search.json`, and the line of `--json`.
#[derive(serde::Serialize)]
struct Saved<'a> {
    #[serde(flatten)]
    status: &'a SearchStatus,
    /// For each finding.
    folders: Vec<String>,
}

pub struct Findings<'a> {
    pub client: &'a Client,
    pub id: &'a str,
    pub destination: &'a Destination,
    /// Wait for the search to end.
    pub follow: bool,
    /// Nobody else knows the batch, so an interrupt cancels it.
    pub cancels: bool,
}

impl Findings<'_> {
    pub async fn run(self, printer: Printer, interrupt: &mut Interrupt) -> Result<Exit> {
        let waited = interrupt.or(self.wait(printer)).await;
        let interrupted = waited.as_ref().is_err_and(|failure| failure.exit == Exit::INTERRUPTED);
        if interrupted {
            printer.waiting("saving what has been found so far; interrupt again to leave at once");
        }
        let mut cases = Cases::default();
        let save = async {
            if !interrupted && waited.is_err() {
                return Ok(Exit::SERVICE);
            }
            if interrupted && self.cancels {
                self.client.cancel(self.id).await?;
            }
            self.save(printer, &mut cases).await
        };
        let saved = interrupt.or(save).await;
        let ended = waited.and(saved);
        if let Err(failure) = &ended {
            cases.add_error("search", &failure.message);
        }
        self.destination.write_junit(cases).and(ended)
    }

    /// A search has no verdicts, so their stream only tells when it ends.
    async fn wait(&self, printer: Printer) -> Result<()> {
        let mut verdicts = self.client.verdicts(self.id, 0, self.follow);
        tokio::select! {
            ended = verdicts.try_next() => Ok(ended.map(drop)?),
            failed = self.show_progress(printer) => failed,
        }
    }

    async fn show_progress(&self, printer: Printer) -> Result<()> {
        let style = ProgressStyle::with_template("{spinner} {elapsed} {wide_msg}").expect("a fixed template");
        let bar = ProgressBar::no_length().with_style(style).with_finish(indicatif::ProgressFinish::AndClear);
        let (mut announced, mut waiting_for) = (0, None);
        loop {
            tokio::time::sleep(POLL).await;
            let batch = self.client.batch(self.id).await?;
            if let Some(reason) = batch.waiting_for.as_ref().filter(|_| batch.waiting_for != waiting_for) {
                bar.suspend(|| printer.waiting(reason));
            }
            waiting_for = batch.waiting_for;
            let status = self.client.search(self.id).await?;
            for finding in status.findings.iter().skip(announced).filter(|_| status.goal != Goal::Shrink) {
                bar.suspend(|| {
                    printer.waiting(format_args!("shrinking a new failure: {}", harmless(&headline(finding))))
                });
            }
            announced = status.findings.len();
            let shrinking = status.findings.iter().filter(|finding| !finding.shrunk);
            let shrinking =
                shrinking.map(|finding| format!("; shrinking one, now at {}", counted(finding.faults.into(), "fault")));
            bar.set_message(counts(&status) + &shrinking.take(1).join(""));
        }
    }

    async fn save(&self, printer: Printer, cases: &mut Cases) -> Result<Exit> {
        let (state, status) = (self.client.batch(self.id).await?.state, self.client.search(self.id).await?);
        let (out, is_search) = (&self.destination.out, status.goal != Goal::Shrink);
        let title = |nth: usize| if is_search { format!("{}.failure-{nth}", status.name) } else { status.name.clone() };
        let (uploads, mut drawn) = (Uploads::new(self.client, out), Vec::new());
        for (name, finding) in (1..).map(title).zip(&status.findings) {
            let (finished, note) = (self.save_one(name, finding, &uploads).await?, note(finding, is_search));
            if !printer.json {
                let details = format!("{}\n{note}\n{}", finished.headline(), finished.details(HAPPENINGS_SHOWN));
                printer.value(&(), || details.lines().join("\n    "))?;
            }
            cases.add(&finished);
            drawn.push((finished.folder, [harmless(&finding.failure.message).into_owned(), note]));
        }
        let folders = drawn.iter().map(|(folder, _)| folder.path().to_string_lossy().into_owned()).collect();
        let saved = Saved { status: &status, folders };
        let mut lines = vec![counts(&status)];
        lines.extend(remarks(&status));
        if is_search {
            // What an earlier search found beyond these must not pass for this one's.
            for name in (status.findings.len() + 1..).map(title).take_while(|name| out.join(name).exists()) {
                ResultFolder::make(out, &name)?.abandon()?;
            }
            let page = inspect::page_of_findings(&status.name, &lines, drawn).await?;
            for (name, text) in [("search.html", page), ("search.json", serde_json::to_string_pretty(&saved)? + "\n")] {
                fs::write(out.join(name), text).map_err(Failure::writing(out))?;
            }
        }
        lines[0] += &format!(". Results are in {}", out.display());
        printer.value(&saved, || lines.iter().map(|line| harmless(line)).join("\n"))?;
        let exit = conclude(&status, state)?;
        if status.findings.is_empty() {
            cases.add_pass(&status.name, &lines.join("\n"));
        }
        Ok(exit)
    }

    async fn save_one(&self, name: String, finding: &Finding, uploads: &Uploads<'_>) -> Result<Finished> {
        let (cluster, folder) = (finding.cluster, ResultFolder::make(&self.destination.out, &name)?);
        let report = self.client.status(cluster).await?.report;
        let report = report.ok_or_else(|| Exit::SERVICE.because(format!("cluster {cluster} has no report")))?;
        folder.write_record(&name, download(self.client, cluster, &folder).await?)?;
        uploads.copy_into(&folder).await?;
        let file = folder.write_episode(&Episode { name: name.clone(), ..results::read_episode(folder.path())? })?;
        let report = Report { name: name.clone(), ..report };
        folder.write_report(&report)?;
        Ok(Finished::new(name, report, cluster, folder, None, Some(file)))
    }
}

/// A search that found nothing passes only if it really looked.
fn conclude(status: &SearchStatus, state: BatchState) -> Result<Exit> {
    let (found, is_search) = (!status.findings.is_empty(), status.goal != Goal::Shrink);
    match (state, &status.last_loss) {
        _ if found && is_search => Ok(Exit::FAILED),
        (BatchState::Running | BatchState::Cancelled, _) => {
            Err(Exit::SERVICE.because("it was cancelled or is still running"))
        }
        _ if found => Ok(Exit::PASSED),
        (_, Some(why)) if status.branches <= status.lost_runs => Err(Exit::SERVICE.because(harmless(why))),
        _ if !is_search => Err(Exit::SERVICE.because("it did not fail again")),
        _ if status.branches == 0 => Err(Exit::FAILED.because("no branch ended in time; give it longer with --for")),
        _ if status.branches == status.branches_without_faults => {
            Err(Exit::FAILED.because("every branch ended before its first fault; lower `fork_at` or the sweep's `gap`"))
        }
        _ => Ok(Exit::PASSED),
    }
}

fn headline(Finding { failure, .. }: &Finding) -> String {
    [&failure.reason, &failure.message].into_iter().filter(|text| !text.is_empty()).join(": ")
}

fn counts(status: &SearchStatus) -> String {
    let shrinking = format!("{} to shrink", counted(status.shrink_runs, "run"));
    if status.goal == Goal::Shrink {
        return shrinking;
    }
    let failures = counted(status.findings.len() as u64, "distinct failure");
    let counts = [counted(status.branches, "branch"), counted(status.signs, "sign"), failures];
    counts.into_iter().chain((status.shrink_runs > 0).then_some(shrinking)).join(", ")
}

/// How a failure was found, and how far it was shrunk.
fn note(finding: &Finding, is_search: bool) -> String {
    let (before, now) = (counted(finding.faults_found.into(), "fault"), finding.faults);
    let shrunk = match finding.shrunk {
        true if now == finding.faults_found => format!("no fewer than {before} will do"),
        true => format!("shrunk from {before} to {now}"),
        false => format!("shrunk from {before} to {now} before it was stopped"),
    };
    let shrunk = shrunk + ", not counting undoings";
    if !is_search {
        return shrunk;
    }
    let (took, branches) = (seconds(finding.found_after_seconds), counted(finding.found_after_branches, "branch"));
    format!("found after {took} and {branches}, seen in {}, {shrunk}", counted(finding.count, "branch"))
}

/// What the search could not do.
fn remarks(status: &SearchStatus) -> impl Iterator<Item = String> {
    let lost =
        status.last_loss.iter().map(|why| format!("{} lost, the last because {why}", counted(status.lost_runs, "run")));
    let others = format!("{} failed in yet other ways", counted(status.other_failures, "branch"));
    let assertions = [("never reached", &status.never_reached), ("never true", &status.never_true)];
    let assertions = assertions.into_iter().filter(|_| status.goal != Goal::Shrink);
    let assertions =
        assertions.flat_map(|(what, messages)| messages.iter().map(move |message| format!("{what}: {message}")));
    lost.chain((status.other_failures > 0).then_some(others)).chain(assertions)
}
