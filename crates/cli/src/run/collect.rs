//! Follows a batch, and turns each verdict into a folder of results.

use super::{
    ResultFolder, capture, junit,
    progress::Progress,
    summary::{Finished, Summary},
    uploads::Uploads,
};
use crate::{
    exit::{Exit, Failure, Result},
    print::Printer,
};
use futures_util::{StreamExt, TryStreamExt};
use lockstep_api::{Batch, Client, ErrorKind, Outcome, Record, Verdict, pipe::write_json_line, word};
use lockstep_episode::Episode;
use std::{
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
    out: PathBuf,
    /// Also write a JUnit XML report
    #[arg(long, value_name = "FILE")]
    junit: Option<PathBuf>,
    /// For episodes that pass, write only report.json
    #[arg(long)]
    brief: bool,
}

impl Destination {
    pub fn at(out: PathBuf) -> Self {
        Self { out, junit: None, brief: false }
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
}

enum Saved {
    Whole(Box<Finished>),
    /// Which episode the farm no longer has as it was written, and why.
    Damaged(String),
}

impl Collection<'_> {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        let progress = Progress::follow(self.client, &self.batch);
        let mut summary = Summary::new(printer, self.batch.episodes);
        let mut cases = self.destination.junit.as_ref().map(|path| (path, junit::Cases::default()));
        let verdicts = self.client.verdicts(&self.batch.id, 0, self.follow);
        let uploads = Uploads::new(self.client, &self.destination.out);
        let mut saved = pin!(verdicts.map(|verdict| self.save(verdict, &uploads)).buffer_unordered(DOWNLOADS_AT_ONCE));
        while let Some(saved) = saved.try_next().await? {
            let finished = match saved {
                Saved::Whole(finished) => finished,
                Saved::Damaged(why) => {
                    progress.count(|| summary.add_damaged(&why))?;
                    continue;
                }
            };
            progress.count(|| summary.add(&finished))?;
            cases.iter_mut().for_each(|(_, cases)| cases.add(&finished));
        }
        drop(progress);
        if let Some((path, cases)) = cases {
            cases.write(path).map_err(Failure::writing(path))?;
        }
        summary.finish(&self.destination.out)
    }

    async fn save(&self, verdict: lockstep_api::Result<Verdict>, uploads: &Uploads<'_>) -> Result<Saved> {
        let verdict = match verdict {
            Err(error) if error.kind == ErrorKind::Damaged => return Ok(Saved::Damaged(error.message)),
            verdict => verdict?,
        };
        let report = &verdict.report;
        let name = if self.numbered { format!("{}-{}", report.name, verdict.repeat) } else { report.name.clone() };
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
        let branch = episode.zip(verdict.branch).filter(|_| !passed);
        let replay = branch.map(|(episode, branch)| episode.only_branch(&episode.branches[branch as usize]));
        let replay = replay.map(|episode| folder.write_episode(&episode)).transpose()?;
        // Written last, so that a folder with a report is whole.
        folder.write_report(report)?;
        Ok(Saved::Whole(Box::new(Finished::new(name, verdict, folder, episode, replay))))
    }

    async fn download(&self, verdict: &Verdict, folder: &ResultFolder) -> lockstep_api::Result<Record> {
        let id = verdict.cluster;
        let (record, output) = tokio::join!(self.client.record(id), self.client.save_output(id, folder.path()));
        let record = output.and(record)?;
        capture::join_parts(folder.path()).map_err(|error| ErrorKind::Internal.because(error))?;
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
