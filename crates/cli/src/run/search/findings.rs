//! Follows a search, and turns each of its findings into a folder of results.

use super::{earlier, evidence, progress, symbols};
use crate::{
    exit::{Exit, Failure, Result},
    folder::{BRANCH, ResultFolder},
    inspect,
    interrupt::Interrupt,
    print::{Printer, harmless},
    run::{
        destination::Destination,
        junit::Cases,
        save::{Saver, is_loss},
        summary::{Finished, HAPPENINGS_SHOWN},
    },
};
use futures_util::{FutureExt, TryStreamExt};
use itertools::Itertools;
use lockstep_api::{BatchResult, ClusterId, ErrorKind, Finding, Goal, Report, SearchStatus, WholePlan};
use lockstep_client::Client;
use lockstep_episode::folder_name;
use lockstep_packing::results;
use lockstep_search::summary;
use serde_json::{Value, json};
use std::{cell::Cell, fs, pin::pin, time::Duration};
use tokio_util::sync::CancellationToken;

/// For how long a command that waits lets its replays wait on a farm with no host up.
const HOSTS_PATIENCE: Duration = Duration::from_secs(60);

/// What a search writes beside its findings.
pub const FILES: [&str; 2] = ["search.html", "search.json"];

/// `search.json`, and the line of `--json`.
#[derive(serde::Serialize)]
struct Saved<'a> {
    #[serde(flatten)]
    status: &'a SearchStatus,
    /// For each finding, unless the farm has lost its results.
    folders: Vec<Option<String>>,
    /// For each kind of branch with no verdict, if it left results.
    no_verdict_folders: Vec<Option<String>>,
    edges_by_file: symbols::Files,
}

/// A run that is to get a folder.
struct Kept {
    name: String,
    cluster: ClusterId,
    finding: Value,
    is_failure: bool,
    plan: Option<WholePlan>,
    /// Its last words, and how it was found.
    notes: [String; 2],
    /// A run with no verdict may have been lost with its host.
    report: Result<Report, String>,
    /// What the farm had lost of it, if it was saved ahead of its evidence.
    lack: Option<String>,
}

/// What the names of a search's folders begin with, for failures and for branches with no verdict.
fn prefixes(status: &SearchStatus) -> [String; 2] {
    let kinds = if status.goal == Goal::Retry { ["retry"; 2] } else { ["failure", "no-verdict"] };
    kinds.map(|kind| format!("{}.{kind}-", status.name))
}

/// Whether an earlier `collect` has saved all of this very run there.
fn is_saved(folder: &ResultFolder, report: &Report) -> bool {
    folder.is_finding()
        && folder.holds(report)
        && folder.report().is_some_and(|own| own.not_replayable == report.not_replayable)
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
    pub async fn run(self, printer: Printer, cases: &mut Cases, interrupt: &mut Interrupt) -> Result<Exit> {
        let mut waited = interrupt.or(self.wait(printer)).await;
        let interrupted = waited
            .as_ref()
            .is_err_and(|failure| failure.exit == Exit::INTERRUPTED || failure.kind == Some(ErrorKind::DiskFull));
        if !interrupted && waited.is_err() {
            return waited.map(|()| Exit::SERVICE);
        }
        let (hurry, has_failure) = (&CancellationToken::new(), &Cell::new(false));
        let begin_hurry = || {
            hurry.cancel();
            self.client.stop_outlasting_store();
            printer.waiting("saving what has been found so far; interrupt again to leave at once");
        };
        interrupted.then(begin_hurry);
        let mut save = pin!(async {
            if interrupted && self.cancels {
                self.client.cancel(self.id).await?;
            }
            self.save(printer, cases, hurry, has_failure).await
        });
        let mut saved = interrupt.or(&mut save).await;
        // The first interrupt only skips the evidence, wherever it comes.
        if !interrupted && saved.as_ref().is_err_and(|failure| failure.exit == Exit::INTERRUPTED) {
            begin_hurry();
            waited = std::mem::replace(&mut saved, interrupt.or(save).await).map(drop);
        }
        let ended = match (waited, saved) {
            (Ok(()), saved) => saved.and_then(|concluded| concluded),
            (Err(failure), saved) => Err(saved.err().into_iter().fold(failure, Failure::and)),
        };
        Exit::after(has_failure.get(), ended)
    }

    /// A search has no verdicts, so their stream only tells when it ends.
    async fn wait(&self, printer: Printer) -> Result<()> {
        let mut verdicts = self.client.verdicts(self.id, self.follow);
        tokio::select! {
            ended = verdicts.try_next() => Ok(ended.map(drop)?),
            Err(failure) = progress::show(self.client, self.id, printer) => Err(failure),
        }
    }

    /// Saves what was found. The inner result is what the search comes to.
    async fn save(
        &self,
        printer: Printer,
        cases: &mut Cases,
        hurry: &CancellationToken,
        has_failure: &Cell<bool>,
    ) -> Result<Result<Exit>> {
        let lockstep_api::Batch { state, cancelled_by, .. } = self.client.batch(self.id).await?;
        let status = self.client.search(self.id).await?;
        has_failure.set(lockstep_search::conclude(&status, state).result == BatchResult::Failed);
        let (out, is_search) = (&self.destination.out, matches!(status.goal, Goal::All | Goal::First));
        let (mut runs, files) = (self.kept_runs(&status).await?, FILES);
        let is_earlier =
            |name: &str, folder: &ResultFolder| match runs.iter().find(|run| folder_name(&run.name) == name) {
                Some(run) => !run.report.as_ref().is_ok_and(|report| is_saved(folder, report)),
                None => prefixes(&status).iter().any(|prefix| {
                    status.goal != Goal::Shrink
                        && name.strip_prefix(prefix).is_some_and(|nth| nth.parse::<u32>().is_ok())
                }),
            };
        let last = fs::read(out.join(files[1])).ok().and_then(|json| serde_json::from_slice::<Value>(&json).ok());
        let is_anothers = is_search && last.is_some_and(|last| last["name"] != status.name);
        let others = earlier::set_aside(out, &files, is_anothers, |_, _| false)?;
        let moved = earlier::set_aside(out, if is_search { &files } else { &[] }, false, is_earlier)?;

        let saver = Saver::new(self.client, self.destination, runs.len() as u64, false);
        self.replay_for_evidence(&mut runs, &saver, printer, hurry).await?;
        let (mut drawn, mut folders, mut losses) = (Vec::new(), Vec::new(), Vec::new());
        for run in runs {
            let (finished, lack) = match self.save_one(&run, &saver).await? {
                Ok(saved) => saved,
                Err(why) => {
                    let was_stored = run.report.is_ok() || status.stored_runs().contains(&run.cluster);
                    losses.extend(was_stored.then(|| format!("{}: its results are lost: {why}", run.name)));
                    cases.add_error(&run.name, &run.notes[1]);
                    folders.push(None);
                    continue;
                }
            };
            losses.extend(lack.map(|lack| format!("{}: {lack}", run.name)));
            if !printer.json {
                let details =
                    format!("{}\n{}\n{}", finished.headline(), run.notes[1], finished.details(HAPPENINGS_SHOWN));
                // A reader that has gone must not cost the other findings. The last line meets that error again.
                let _ = printer.value(&(), || details.lines().join("\n    "));
            }
            // A retry passes in spite of failures that the old programs had too.
            if !run.is_failure
                || Exit::of_batch(&lockstep_search::conclude(&status, state), cancelled_by)
                    .is_ok_and(|exit| exit != Exit::PASSED || status.retry.is_none())
            {
                cases.add(&finished)?;
            }
            folders.push(Some(finished.folder.path().to_string_lossy().into_owned()));
            drawn.push((finished.folder, run.notes));
        }
        let no_verdict_folders = folders.split_off(status.findings.len());
        let (mut remarks, counts) = (summary::remarks(&status), summary::counts(&status));
        let by_file = symbols::by_file(self.client, &status.coverage).await;
        remarks.extend(by_file.as_ref().err().map(|error| format!("edges are not counted by file: {error}")));
        let saved = Saved { status: &status, folders, no_verdict_folders, edges_by_file: by_file.unwrap_or_default() };
        remarks.extend(moved.map(|place| format!("earlier findings were moved to {}", place.display())));
        remarks.extend(others.map(|place| format!("another episode's summary was moved to {}", place.display())));
        if is_search {
            let lines = [std::slice::from_ref(&counts), &remarks].concat();
            let page = inspect::page_of_findings(&status, &lines, drawn).await?;
            for (name, text) in files.into_iter().zip([page, serde_json::to_string_pretty(&saved)? + "\n"]) {
                fs::write(out.join(name), text).map_err(Failure::writing(out))?;
            }
        }
        let last = format!("{counts}. Results are in {}", out.display());
        let tables = [
            crate::run::assertions::table_of_assertions(&status.assertions),
            symbols::table_of_files(&saved.edges_by_file).filter(|_| is_search),
        ];
        let table = tables.iter().flatten().flat_map(|table| table.lines()).map(str::to_owned).collect();
        let text = [table, summary::coverage(&status), remarks, vec![last]]
            .concat()
            .iter()
            .map(|line| harmless(line))
            .join("\n");
        printer.value(&saved, || &text)?;
        if !losses.is_empty() {
            return Err(Exit::SERVICE.because(losses.join("\n")));
        }
        let exit = Exit::of_batch(&lockstep_search::conclude(&status, state), cancelled_by);
        if matches!(exit, Ok(Exit::PASSED)) && status.goal != Goal::Shrink {
            cases.add_pass(&status.name, &text);
        }
        Ok(exit)
    }

    /// The failures, and then the branches with no verdict.
    async fn kept_runs(&self, status: &SearchStatus) -> Result<Vec<Kept>> {
        let [failed, undecided] = prefixes(status);
        let failures = (1..).zip(&status.findings).map(|(nth, finding)| Kept {
            name: if status.goal == Goal::Shrink { status.name.clone() } else { format!("{failed}{nth}") },
            cluster: finding.cluster,
            finding: json!(Finding { plan: None, ..finding.clone() }),
            is_failure: true,
            plan: finding.plan.clone(),
            notes: [harmless(&finding.failure.words()).into_owned(), summary::note(finding, status)],
            report: Err(String::new()),
            lack: None,
        });
        let others = (1..).zip(&status.no_verdict).map(|(nth, kind)| Kept {
            name: format!("{undecided}{nth}"),
            cluster: kind.cluster,
            finding: json!(kind),
            is_failure: false,
            plan: None,
            notes: [String::new(), summary::note_of_no_verdict(kind)],
            report: Err(String::new()),
            lack: None,
        });
        let mut runs = Vec::from_iter(failures.chain(others));
        for Kept { name, cluster, report, .. } in &mut runs {
            let found = match self.client.status(*cluster).await {
                Err(error) if is_loss(&error) => Err(error.message),
                status => status?.report.ok_or_else(|| format!("cluster {cluster} has no report")),
            };
            *report = found.map(|report| Report { name: name.clone(), ..report });
        }
        Ok(runs)
    }

    /// Replays the failures that have no folder yet, all at once. Each gets its folder first, since its replay may never end.
    async fn replay_for_evidence(
        &self,
        runs: &mut [Kept],
        saver: &Saver<'_>,
        printer: Printer,
        hurry: &CancellationToken,
    ) -> Result<()> {
        let mut wanted = Vec::new();
        for run in runs.iter_mut().filter(|run| run.is_failure) {
            let Ok(report) = &run.report else { continue };
            if !self.destination.earlier(&run.name)?.any(|folder| is_saved(&folder, report)) {
                wanted.push(run);
            }
        }
        if wanted.is_empty() || hurry.is_cancelled() || !evidence::is_collected(self.client, self.id).await {
            return Ok(());
        }
        let mut saved = Vec::new();
        for run in wanted {
            if let Ok((finished, lack)) = self.save_one(run, saver).await? {
                run.lack = lack;
                saved.push((run, finished));
            }
        }
        printer.waiting("replaying each failure to collect its evidence");
        let patience = if self.follow { HOSTS_PATIENCE } else { Duration::ZERO };
        let give_up = async {
            tokio::select! {
                () = hurry.cancelled() => "the command was interrupted",
                () = evidence::lack_of_hosts(self.client, patience) => "the farm has no host up to replay it",
            }
        };
        let give_up = give_up.shared();
        let replay = async |(run, Finished { mut report, folder, .. }): (&mut Kept, Finished)| {
            let added = async {
                let replay = evidence::replay(self.client, run.cluster, &run.name, give_up.clone()).await?;
                evidence::add(self.client, &replay, &folder, &mut report).await
            };
            match added.await {
                Ok(()) => run.report = Ok(report),
                Err(why) => printer.notice(format_args!("{} has no evidence: {}", run.name, why.message)),
            }
        };
        futures_util::future::join_all(saved.into_iter().map(replay)).await;
        Ok(())
    }

    /// Also says what the farm has lost of the run. The inner error says that it has too little for a folder.
    async fn save_one(&self, run: &Kept, saver: &Saver<'_>) -> Result<Result<(Finished, Option<String>), String>> {
        let Kept { name, cluster, .. } = run;
        let mut report = match run.report.clone() {
            Ok(report) => report,
            Err(why) => return Ok(Err(why)),
        };
        let saved = self.destination.earlier(name)?.find(|folder| is_saved(folder, &report));
        let lost_members;
        let (folder, lack) = match saved {
            // The user may have edited its files since.
            Some(folder) => {
                report.clues = folder.report().map(|saved| saved.clues).unwrap_or_default();
                lost_members = folder.record().map_or(0, |(_, record)| inspect::lost_members(&report, &record).count());
                folder.mark_as_finding(&run.finding).map(|()| (folder, run.lack.clone()))?
            }
            None => {
                let fetched = match saver.fetch(*cluster, &mut report).await? {
                    Ok(fetched) => fetched,
                    Err(error) => return Ok(Err(error.message)),
                };
                match results::read_episode(fetched.draft.path()) {
                    Err(_) if !run.is_failure || report.not_replayable.is_some() => {}
                    episode => {
                        let members = &fetched.record.members;
                        let episode = episode?.named(name).with_draws(members.iter().map(|it| &it.draw_keys[..]));
                        fetched.draft.folder.write_episode(&episode)?;
                    }
                }
                if run.is_failure {
                    fetched.draft.folder.write_plan(run.plan.clone())?;
                }
                fetched.draft.folder.mark_as_finding(&run.finding)?;
                lost_members = fetched.lost_members;
                let lack = fetched.lack.clone();
                (saver.place(name, fetched, &report).await?, lack)
            }
        };
        let alone = folder.path().join(BRANCH).exists().then_some(Ok(()));
        Ok(Ok((Finished::new(name.clone(), report, *cluster, folder, None, alone, lost_members), lack)))
    }
}
