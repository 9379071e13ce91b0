//! Follows a batch, and turns each verdict into a folder of results.

use super::{
    ResultFolder, capture, junit,
    progress::Progress,
    summary::{Finished, Summary},
    uploads::Uploads,
};
use crate::{
    exit::{Exit, Failure, Result},
    interrupt::Interrupt,
    print::Printer,
};
use futures_util::{StreamExt, TryStreamExt};
use itertools::Itertools;
use lockstep_api::{
    Batch, Client, ClusterId, ErrorKind, Outcome, Record, Verdict, pipe::write_json_line, results, word,
};
use lockstep_episode::Episode;
use std::{
    collections::HashSet,
    fs::{self, File},
    io::{BufWriter, Write},
    path::{Path, PathBuf},
    pin::pin,
};

/// Enough to hide a distant farm's round trips.
const DOWNLOADS_AT_ONCE: usize = 32;

#[derive(clap::Args)]
#[command(next_help_heading = "Results")]
pub struct Destination {
    /// Write each episode's results to a folder in here
    #[arg(long, short, value_name = "DIR", default_value = "out")]
    pub out: PathBuf,
    /// Also write a JUnit XML report
    #[arg(long, value_name = "FILE")]
    junit: Option<PathBuf>,
    /// For episodes that pass, write only report.json
    #[arg(long)]
    brief: bool,
}

impl Destination {
    pub fn at(out: PathBuf, junit: Option<PathBuf>) -> Self {
        Self { out, junit, brief: false }
    }

    /// Finds out before anything runs whether the results have somewhere to go.
    pub fn prepare(&self) -> Result<()> {
        fs::create_dir_all(&self.out)
            .and_then(|()| tempfile::tempfile_in(&self.out))
            .map_err(Failure::bad_path(&self.out))?;
        if let Some(path) = &self.junit {
            let folder = path.parent().unwrap_or(path);
            fs::create_dir_all(folder).and_then(|()| File::create(path)).map_err(Failure::bad_path(path))?;
            // A run that is cut short must leave neither an empty report nor an earlier run's.
            if path.symlink_metadata()?.is_file() {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    pub fn write_junit(&self, cases: junit::Cases) -> Result<()> {
        self.junit.as_ref().map_or(Ok(()), |path| cases.write(path).map_err(Failure::writing(path)))
    }
}

pub struct Collection<'a> {
    pub client: &'a Client,
    pub batch: Batch,
    pub destination: &'a Destination,
    /// The batch's episodes with their local paths. Empty if another command submitted it.
    pub episodes: &'a [Episode],
    /// Folders end in the number of their repeat.
    pub numbered: bool,
    /// Wait for the batch to end.
    pub follow: bool,
    /// Save warp logs too.
    pub warps: bool,
    /// Nobody else knows the batch, so an interrupt cancels it.
    pub cancels: bool,
}

/// One episode of a batch: its place in the submission, its repeat and its branch.
type Slot = (u32, u32, Option<u32>);

/// What has been collected so far.
struct Tally {
    summary: Summary,
    /// With the episodes that they are of, if JUnit is wanted.
    cases: Option<(junit::Cases, HashSet<Slot>)>,
}

enum Saved {
    Whole(Slot, Box<Finished>),
    /// Which episode the farm no longer has as it was written, and why.
    Damaged(String),
}

impl Collection<'_> {
    /// However it ends, it sums up what it has, and JUnit gets an error for each episode that is missing.
    pub async fn run(self, printer: Printer, interrupt: &mut Interrupt) -> Result<Exit> {
        let cases = self.destination.junit.is_some().then(Default::default);
        let mut tally = Tally { summary: Summary::new(printer, self.batch.episodes), cases };
        let collected = {
            let mut collecting = pin!(self.collect(&mut tally));
            match interrupt.or(&mut collecting).await {
                Err(failure) if failure.exit == Exit::INTERRUPTED && self.cancels => {
                    printer.waiting("stopping, and saving the output so far; interrupt again to leave at once");
                    let cancelling = async { Ok(self.client.cancel(&self.batch.id).await?) };
                    let _ = interrupt.or(async { tokio::try_join!(cancelling, collecting) }).await;
                    Err(failure)
                }
                collected => collected,
            }
        };
        if let Some((mut cases, heard)) = tally.cases {
            let why = collected
                .as_ref()
                .err()
                .map_or("the batch was cancelled or is still running, or its results are lost", |failure| {
                    &failure.message
                });
            self.missing(&heard).for_each(|name| cases.add_error(&name, &format!("it has no verdict: {why}")));
            self.destination.write_junit(cases)?;
        }
        let exit = tally.summary.finish(&self.destination.out);
        collected.and(exit)
    }

    async fn collect(&self, tally: &mut Tally) -> Result<()> {
        let progress = Progress::follow(self.client, &self.batch);
        let verdicts = self.client.verdicts(&self.batch.id, 0, self.follow);
        let uploads = Uploads::new(self.client, &self.destination.out);
        let mut saved = pin!(verdicts.map(|verdict| self.save(verdict, &uploads)).buffer_unordered(DOWNLOADS_AT_ONCE));
        while let Some(saved) = saved.try_next().await? {
            match saved {
                Saved::Damaged(why) => progress.count(|| tally.summary.add_damaged(&why))?,
                Saved::Whole(slot, finished) => {
                    progress.count(|| tally.summary.add(&finished))?;
                    if let Some((cases, heard)) = &mut tally.cases {
                        cases.add(&finished);
                        heard.insert(slot);
                    }
                }
            }
        }
        Ok(())
    }

    /// The names of the episodes that were not heard of. A command that did not submit them can only count them.
    fn missing(&self, heard: &HashSet<Slot>) -> impl Iterator<Item = String> {
        let slots =
            (0..).zip(self.episodes).cartesian_product(0..self.batch.repeat).flat_map(|((index, episode), repeat)| {
                let branches =
                    (0..).zip(&episode.branches).map(|(nth, branch)| (Some(nth), episode.branch_name(branch)));
                let whole = episode.branches.is_empty().then(|| (None, episode.name.clone()));
                branches.chain(whole).map(move |(branch, name)| ((index, repeat, branch), name))
            });
        let named = slots.filter(|(slot, _)| !heard.contains(slot)).map(|(slot, name)| self.title(&name, slot.1));
        let counted = (1..).map(|nth| format!("{}: missing episode {nth}", self.batch.id));
        named.chain(counted).take((self.batch.episodes as usize).saturating_sub(heard.len()))
    }

    fn title(&self, name: &str, repeat: u32) -> String {
        if self.numbered { format!("{name}-{repeat}") } else { name.to_owned() }
    }

    async fn save(&self, verdict: lockstep_api::Result<Verdict>, uploads: &Uploads<'_>) -> Result<Saved> {
        let verdict = match verdict {
            Err(error) if error.kind == ErrorKind::Damaged => return Ok(Saved::Damaged(error.message)),
            verdict => verdict?,
        };
        let report = &verdict.report;
        let name = self.title(&report.name, verdict.repeat);
        let folder = ResultFolder::make(&self.destination.out, &name)?;
        let passed = report.outcome == Outcome::Pass;
        if !(passed && self.destination.brief) {
            match self.download(&verdict, &folder).await {
                Ok(record) => folder.write_record(&name, record)?,
                Err(error) if matches!(error.kind, ErrorKind::Damaged | ErrorKind::NotFound) => {
                    folder.abandon()?;
                    return Ok(Saved::Damaged(format!("{name}, whose outcome was {}: {error}", word(report.outcome))));
                }
                Err(error) => return Err(Failure::writing(folder.path())(error)),
            }
            uploads.copy_into(&folder).await?;
        }
        let episode = self.episodes.get(verdict.episode as usize);
        let alone = verdict.branch.filter(|_| !passed).and_then(|branch| branch_alone(&folder, episode, branch));
        let replay = alone.map(|episode| folder.write_episode(&episode)).transpose()?;
        // Written last, so that a folder with a report is whole.
        folder.write_report(report)?;
        let slot = (verdict.episode, verdict.repeat, verdict.branch);
        Ok(Saved::Whole(slot, Box::new(Finished::new(name, verdict.report, verdict.cluster, folder, episode, replay))))
    }

    async fn download(&self, verdict: &Verdict, folder: &ResultFolder) -> lockstep_api::Result<Record> {
        let record = download(self.client, verdict.cluster, folder).await?;
        if self.warps {
            self.download_warps(verdict, &folder.path().join("warps.jsonl")).await?;
        }
        Ok(record)
    }

    async fn download_warps(&self, verdict: &Verdict, path: &Path) -> lockstep_api::Result<()> {
        let download = || async {
            let mut warps = self.client.warps(verdict.cluster).await?;
            let mut file = BufWriter::new(File::create(path)?);
            while let Some(warp) = warps.try_next().await? {
                write_json_line(&mut file, &warp)?;
            }
            Ok(file.flush()?)
        };
        match self.client.patiently(download).await {
            // Its log went with its host, or it never started.
            Err(error) if error.kind == ErrorKind::NotFound && verdict.report.outcome == Outcome::ClusterFailed => {
                Ok(())
            }
            saved => saved,
        }
    }
}

/// Saves a cluster's output in a folder, and gives its record.
pub async fn download(client: &Client, id: ClusterId, folder: &ResultFolder) -> lockstep_api::Result<Record> {
    let (record, output) = tokio::join!(client.record(id), client.save_output(id, folder.path()));
    let record = output.and(record)?;
    capture::join_parts(folder.path()).map_err(|error| ErrorKind::Internal.because(error))?;
    Ok(record)
}

/// A branch as a plain episode, which names only the uploads in its folder.
fn branch_alone(folder: &ResultFolder, submitted: Option<&Episode>, branch: u32) -> Option<Episode> {
    let ran = results::read_episode(folder.path()).ok()?;
    // A trunk that ended before the fork never heard of the branch's faults.
    let Some(submitted) = submitted else { return Some(ran).filter(|ran| !ran.as_branch.is_empty()) };
    let mut alone = submitted.only_branch(submitted.branches.get(branch as usize)?);
    alone.as_branch.iter_mut().zip(ran.as_branch).for_each(|(fork, taken)| fork.seed = taken.seed);
    Some(Episode { members: ran.members, seed: ran.seed, date_ns: ran.date_ns, ..alone })
}
