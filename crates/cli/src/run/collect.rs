//! Follows a batch, and turns each verdict into a folder of results.

use super::{
    destination::Destination,
    junit::Cases,
    links::Links,
    progress::Progress,
    save::Saver,
    summary::{Finished, Summary},
    whole_plans::{Place, WholePlans, branch_alone},
};
use crate::{
    exit::{Exit, Failure, Result},
    interrupt::Interrupt,
    nodes::LocalFarm,
    print::Printer,
};
use futures_util::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, future::maybe_done};
use itertools::Itertools;
use lockstep_api::{Batch, ClusterId, ErrorKind, FailureGroup, Outcome, Report, Verdict, word};
use lockstep_client::Client;
use lockstep_episode::Episode;
use lockstep_suite::forks::{self, Test};
use std::{cell::Cell, collections::HashSet, pin::pin, time::Duration};
use tokio::sync::Notify;

/// Enough to hide a distant farm's round trips.
const DOWNLOADS_AT_ONCE: usize = 32;
const HISTORY_PATIENCE: Duration = Duration::from_secs(10);

pub struct Collection<'a> {
    pub client: &'a Client,
    /// The client's farm, if that is this command's own.
    pub temporary: Option<&'a LocalFarm>,
    pub batch: Batch,
    pub destination: &'a Destination,
    /// The batch's episodes with their local paths. Empty if another command submitted it.
    pub episodes: &'a [Episode],
    /// Folders end in the number of their repeat.
    pub numbered: bool,
    /// Wait for the batch to end.
    pub follow: bool,
    /// For episodes that pass, write only the report.
    pub brief: bool,
    /// Nobody else knows the batch, so an interrupt cancels it, and so does the going of the output's reader.
    pub cancels: bool,
}

/// One episode of a batch: its position in the submission, its repeat and its branch.
pub type Slot = (u32, u32, Option<u32>);

/// What has been collected so far.
struct Tally<'a> {
    summary: Summary,
    cases: &'a mut Cases,
    heard: HashSet<Slot>,
    /// A verdict that was read is a failure, whether or not it could be saved.
    has_failure: &'a Cell<bool>,
}

struct Saved {
    finished: Option<(Slot, Finished)>,
    /// Which episode the farm no longer has as it was written, and why.
    damage: Option<String>,
}

/// The names of a submission's episodes, whose folders end in the number of their repeat if they are `numbered`.
pub fn titles(episodes: &[Episode], repeat: u32, numbered: bool) -> impl Iterator<Item = (Slot, String)> {
    (0..).zip(episodes).cartesian_product(0..repeat).flat_map(move |((index, episode), repeat)| {
        let branches = (0..).zip(&episode.branches).map(|(nth, branch)| (Some(nth), episode.branch_name(branch)));
        let whole = episode.branches.is_empty().then(|| (None, episode.name.clone()));
        branches.chain(whole).map(move |(branch, name)| ((index, repeat, branch), title(&name, repeat, numbered)))
    })
}

fn title(name: &str, repeat: u32, numbered: bool) -> String {
    if numbered { format!("{name}-{repeat}") } else { name.to_owned() }
}

impl Collection<'_> {
    /// However it ends, it sums up what it has, and JUnit gets an error for each episode that is missing.
    pub async fn run(self, printer: Printer, cases: &mut Cases, interrupt: &mut Interrupt) -> Result<Exit> {
        self.run_without(HashSet::new(), printer, cases, interrupt).await
    }

    /// The same for a batch that leaves these episodes out.
    pub async fn run_without(
        self,
        left_out: HashSet<Slot>,
        printer: Printer,
        cases: &mut Cases,
        interrupt: &mut Interrupt,
    ) -> Result<Exit> {
        let (summary, has_failure) = (Summary::new(printer, self.batch.episodes), &Cell::new(false));
        let mut tally = Tally { summary, cases, heard: HashSet::new(), has_failure };
        let collected = {
            let stop = Notify::new();
            let mut collecting = pin!(self.collect_until(&stop, printer, &mut tally));
            match interrupt.or(&mut collecting).await {
                Err(failure) if failure.exit == Exit::INTERRUPTED && self.cancels => {
                    stop.notify_one();
                    printer.waiting("stopping, and saving the output so far; interrupt again to leave at once");
                    Err(interrupt.or(collecting).await.err().into_iter().fold(failure, Failure::and))
                }
                collected => collected,
            }
        };
        tally.cases.await_only(self.missing(&tally.heard, &left_out));
        let ended = match collected {
            Ok(()) => interrupt.or(self.as_ended()).await,
            Err(failure) => Err(failure),
        };
        tally.cases.cancelled_by = ended.as_ref().ok().and_then(|batch| batch.cancelled_by);
        let history = if ended.is_ok() { self.history(&tally.summary, interrupt).await } else { None };
        let page = self.links().map(|links| links.batch);
        let advised = tally.summary.advise_on_boots(self.episodes);
        let printed =
            advised.and(tally.summary.finish(&self.destination.out, &history.unwrap_or_default(), page.as_deref()));
        let has_failure = has_failure.get() || ended.as_ref().unwrap_or(&self.batch).failures() > 0;
        Exit::after(has_failure, ended.and_then(|batch| printed.and_then(|()| tally.summary.exit_of_batch(&batch))))
    }

    /// A restore may have set the batch running again since its last verdict was read.
    async fn as_ended(&self) -> Result<lockstep_api::Batch> {
        let batch = self.client.batch(&self.batch.id).await?;
        if !self.follow || batch.state != lockstep_api::BatchState::Running {
            return Ok(batch);
        }
        let mut verdicts = pin!(self.client.verdicts(&self.batch.id, true));
        while let Some(Ok(_)) = verdicts.next().await {}
        Ok(self.client.batch(&self.batch.id).await?)
    }

    fn links(&self) -> Option<Links> {
        self.temporary.is_none().then(|| Links::new(self.client, &self.batch))
    }

    /// What the farm knows of the failures. The verdicts stand without that.
    async fn history(&self, summary: &Summary, interrupt: &mut Interrupt) -> Option<Vec<FailureGroup>> {
        if self.temporary.is_some() || !summary.has_failures() {
            return None;
        }
        let asked = interrupt.or(self.client.failures(&self.batch.id).err_into());
        tokio::time::timeout(HISTORY_PATIENCE, asked).await.ok()?.ok()
    }

    /// Once it is told to `stop`, it cancels the batch, and saves the episodes that this ends.
    async fn collect_until(&self, stop: &Notify, printer: Printer, tally: &mut Tally<'_>) -> Result<()> {
        let mut collecting = pin!(maybe_done(self.collect(tally, stop)));
        let is_told = tokio::select! {
            biased;
            () = stop.notified() => true,
            () = &mut collecting => stop.notified().now_or_never().is_some(),
        };
        if is_told {
            self.client.stop_outlasting_store();
            tokio::join!(self.cancel(printer), &mut collecting);
        }
        collecting.take_output().expect("it has ended")
    }

    async fn cancel(&self, printer: Printer) {
        if let Err(error) = self.client.cancel(&self.batch.id).await {
            Exit::SERVICE.because(format!("cannot stop the batch {}: {error}", self.batch.id)).report(printer);
        }
    }

    /// Of a batch that nobody else knows, it saves what it cannot print. A hang-up takes the terminal away, and Ctrl-C
    /// also ends a `tee`, and either may show before its signal does.
    async fn collect(&self, tally: &mut Tally<'_>, stop: &Notify) -> Result<()> {
        let progress = Progress::follow(self.client, &self.batch);
        let has_failure = tally.has_failure;
        let note = |verdict: &Verdict| has_failure.set(has_failure.get() || verdict.report.outcome.is_failure());
        let verdicts = self.client.verdicts(&self.batch.id, self.follow).inspect_ok(note);
        let saver = Saver::new(self.client, self.destination, self.batch.episodes, self.batch.keep_warps);
        let plans = WholePlans::new(self.client, Some(&self.batch));
        let tests = Vec::from_iter(self.episodes.iter().map(forks::tests_of_branches));
        let take = |verdict| self.take(verdict, &saver, &plans).map_ok(|saved| saved.with_test(&tests));
        let mut saved = pin!(verdicts.map(take).buffer_unordered(DOWNLOADS_AT_ONCE));
        let mut printed = Ok(());
        while let Some(Saved { finished, damage }) = saved.try_next().await? {
            printed = printed.and(progress.count(|| {
                let mut added = Ok(());
                if let Some((slot, finished)) = finished {
                    tally.heard.insert(slot);
                    added = tally.cases.add(&finished).and(tally.summary.add(&finished));
                }
                added.and(damage.map_or(Ok(()), |why| tally.summary.add_damaged(&why)))
            }));
            match &printed {
                Err(_) if !self.cancels => break,
                Err(failure) if failure.exit == Exit::BROKEN_PIPE => stop.notify_one(),
                _ => {}
            }
        }
        printed
    }

    /// The names of the episodes that were not heard of. A command that did not submit them can only count them.
    fn missing(&self, heard: &HashSet<Slot>, left_out: &HashSet<Slot>) -> impl Iterator<Item = String> {
        let titles = titles(self.episodes, self.batch.repeat, self.numbered);
        let named =
            titles.filter(|(slot, _)| !heard.contains(slot) && !left_out.contains(slot)).map(|(_, title)| title);
        let counted = (1..).map(|nth| format!("{}: missing episode {nth}", self.batch.id));
        named.chain(counted).take((self.batch.episodes as usize).saturating_sub(heard.len()))
    }

    async fn take(
        &self,
        verdict: lockstep_api::Result<Verdict>,
        saver: &Saver<'_>,
        plans: &WholePlans<'_>,
    ) -> Result<Saved> {
        match (self.temporary, &verdict) {
            (Some(farm), Ok(own)) => {
                farm.hand_over(own.cluster, own.branch.is_some(), self.save(verdict, saver, plans)).await
            }
            _ => self.save(verdict, saver, plans).await,
        }
    }

    async fn save(
        &self,
        verdict: lockstep_api::Result<Verdict>,
        saver: &Saver<'_>,
        plans: &WholePlans<'_>,
    ) -> Result<Saved> {
        let Verdict { episode: index, repeat, branch, cluster, report, .. } = match verdict {
            Err(error) if error.kind == ErrorKind::Damaged => {
                return Ok(Saved { finished: None, damage: Some(error.message) });
            }
            verdict => verdict?,
        };
        let name = match self.batch.namesakes.binary_search(&index) {
            Ok(_) => title(&format!("{}.{index}", report.name), repeat, self.numbered),
            Err(_) => title(&report.name, repeat, self.numbered),
        };
        let place = Place { index: Some(index), episode: self.episodes.get(index as usize), branch };
        let ended = Ended { name, cluster, report, place };
        let (mut finished, damage) = ended.save(saver, plans, self.brief).await?;
        finished.iter_mut().for_each(|finished| finished.page = self.links().map(|links| links.episode(cluster)));
        Ok(Saved { finished: finished.map(|finished| ((index, repeat, branch), finished)), damage })
    }
}

/// Fetches one episode by its id. Its folder has that in its name, since its repeats have the same name otherwise.
pub async fn one(
    client: &Client,
    cluster: ClusterId,
    destination: &Destination,
    follow: bool,
    printer: Printer,
    cases: &mut Cases,
) -> Result<Exit> {
    let status = if follow { client.wait(cluster).await } else { client.status(cluster).await }?;
    let report = status.report.ok_or_else(|| Exit::SERVICE.because(format!("cluster {cluster} is still running")))?;
    destination.prepare()?;
    let (name, branch) = (format!("{}.{cluster}", report.name), status.source.map(|_| 0));
    let outcome = report.outcome;
    let batch = match &status.batch {
        Some(batch) => Some(client.batch(batch).await?),
        None => None,
    };
    let (warps, plans) =
        (batch.as_ref().is_some_and(|batch| batch.keep_warps), WholePlans::new(client, batch.as_ref()));
    let ended = Ended { name, cluster, report, place: Place { index: None, episode: None, branch } };
    let save = async {
        let (finished, damage) = ended.save(&Saver::new(client, destination, 1, warps), &plans, false).await?;
        let mut summary = Summary::new(printer, 1);
        if let Some(finished) = finished {
            cases.add(&finished)?;
            summary.add(&finished)?;
        }
        damage.map_or(Ok(()), |why| summary.add_damaged(&why))?;
        summary.finish(&destination.out, &[], None)?;
        summary.unless_refused(outcome.into())
    };
    Exit::after(outcome.is_failure(), save.await)
}

impl Saved {
    /// A pass whose output was not fetched has no note of its test. `tests` has those of each episode's branches.
    fn with_test(mut self, tests: &[Option<Vec<Test>>]) -> Self {
        if let Some(((index, _, Some(branch)), finished @ Finished { test: None, .. })) = &mut self.finished
            && matches!(finished.report.outcome, Outcome::Pass | Outcome::Skipped)
        {
            finished.test = tests.get(*index as usize).and_then(|tests| tests.as_ref()?.get(*branch as usize)).cloned();
        }
        self
    }
}

/// An episode whose results are on the farm.
struct Ended<'a> {
    name: String,
    cluster: ClusterId,
    report: Report,
    place: Place<'a>,
}

impl Ended<'_> {
    /// Also says what the farm has lost of it.
    async fn save(
        self,
        saver: &Saver<'_>,
        plans: &WholePlans<'_>,
        brief: bool,
    ) -> Result<(Option<Finished>, Option<String>)> {
        let Self { name, cluster, mut report, place: place @ Place { episode, branch, .. } } = self;
        let passed = matches!(report.outcome, Outcome::Pass | Outcome::Skipped);
        // Earlier releases stored none.
        report.id = Some(cluster);
        let about = format!("{name}, whose outcome was {}", word(report.outcome));
        let mut lost_members = 0;
        let (folder, alone, damage) = if passed && brief {
            (saver.place_report_alone(&name, &report).await?, None, None)
        } else {
            let fetched = match saver.fetch(cluster, &mut report).await? {
                Err(error) => return Ok((None, Some(format!("{about}: {error}")))),
                Ok(fetched) => fetched,
            };
            let alone = branch.filter(|_| !passed).map(|branch| branch_alone(fetched.draft.path(), episode, branch));
            if let Some(Ok(alone)) = &alone {
                fetched.draft.folder.write_episode(alone)?;
            }
            if matches!(report.outcome, Outcome::Fail | Outcome::Timeout) {
                fetched.draft.folder.write_plan(plans.of(cluster, fetched.draft.path(), place).await?)?;
            }
            lost_members = fetched.lost_members;
            let damage = fetched.lack.as_ref().map(|lack| format!("{about}: {lack}"));
            (saver.place(&name, fetched, &report).await?, alone.map(|alone| alone.map(drop)), damage)
        };
        Ok((Some(Finished::new(name, report, cluster, folder, episode, alone, lost_members)), damage))
    }
}
