//! `lockstep search` and `lockstep shrink`. The farm does the work, and these commands start it and fetch its findings.

mod findings;

pub use findings::Findings;

use super::{
    ResultFolder,
    collect::Destination,
    place::{Place, submit},
    plan::{self, Overrides},
};
use crate::{
    exit::{Exit, Failure, Result},
    interrupt::Interrupt,
    print::Printer,
};
use futures_util::TryFutureExt;
use lockstep_api::{Goal, Outcome, SearchSettings, Submission, word};
use lockstep_episode::{Episode, units};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Search {
    /// An episode file. Its sweeps say which faults may be tried
    file: PathBuf,
    /// The real time to look for. Shrinking what was found may take as long again
    #[arg(long = "for", value_name = "TIME", default_value = "10m", value_parser = units::parse_duration)]
    for_ns: u64,
    /// Stop at the first failure, once it is shrunk
    #[arg(long)]
    first: bool,
    /// Write each distinct failure's results to a folder in here
    #[arg(long, short, value_name = "DIR", default_value = "out")]
    out: PathBuf,
    #[command(flatten)]
    shared: Shared,
    #[command(flatten)]
    overrides: Overrides,
}

#[derive(clap::Args)]
pub struct Shrink {
    /// The folder of results of a run that failed
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// The most real time to take. It then writes the smallest so far
    #[arg(long = "for", value_name = "TIME", default_value = "1h", value_parser = units::parse_duration)]
    for_ns: u64,
    /// Write the new results to a folder in here
    #[arg(long, short, value_name = "DIR", default_value = "shrunk")]
    out: PathBuf,
    #[command(flatten)]
    shared: Shared,
}

/// The flags that both commands share.
#[derive(clap::Args)]
struct Shared {
    /// Also write a JUnit XML report
    #[arg(long, value_name = "FILE")]
    junit: Option<PathBuf>,
    #[command(flatten)]
    place: Place,
}

impl Search {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        let mut episode = plan::load_all(&[self.file], &self.overrides, self.shared.place.programs())?.remove(0);
        episode.branches.retain(|_| episode.sweeps.is_empty());
        let settings = SearchSettings { goal: if self.first { Goal::First } else { Goal::All }, for_ns: self.for_ns };
        self.shared.run(episode, None, settings, self.out, printer).await
    }
}

impl Shrink {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        let several = |_| Failure::bad_path(&self.folder)("it holds several episodes' results; name one of them");
        let [folder] = ResultFolder::find(&self.folder)?.try_into().map_err(several)?;
        let (_, record) = folder.record()?;
        if let Some(outcome) = record.outcome.filter(|outcome| !matches!(outcome, Outcome::Fail | Outcome::Timeout)) {
            return Err(Failure::bad_path(folder.path())(format!(
                "its outcome is {}, which is no failure",
                word(outcome)
            )));
        }
        let mut episode = Episode { spread: None, ..folder.replay()? };
        episode.follow.take_if(|_| record.not_replayable.is_some());
        folder.spare(&self.out, &mut episode.name, "shrunk")?;
        let settings = SearchSettings { goal: Goal::Shrink, for_ns: self.for_ns };
        self.shared.run(episode, Some(folder.path()), settings, self.out, printer).await
    }
}

impl Shared {
    /// `results` is the folder that the episode came from, if it is a replay.
    async fn run(
        self,
        episode: Episode,
        results: Option<&Path>,
        settings: SearchSettings,
        out: PathBuf,
        printer: Printer,
    ) -> Result<Exit> {
        let (destination, mut episodes) = (&Destination::at(out, self.junit), vec![episode]);
        if !self.place.detach {
            destination.prepare()?;
        }
        let interrupt = &mut Interrupt::catch()?;
        let (client, _temporary) = &self.place.connect(&episodes, interrupt).await?;
        match results {
            Some(folder) => interrupt.or(client.upload_replay(folder, &mut episodes[0]).err_into()).await?,
            None => interrupt.or(client.upload(&mut episodes).err_into()).await?,
        }
        let submission =
            Submission { episodes, repeat: 1, jobs: self.place.jobs, keep_warps: false, search: Some(settings) };
        let batch = submit(client, self.place.batch.as_deref(), &submission, interrupt).await?;
        if self.place.detach {
            return printer.value(&batch, || &batch.id).map(|()| Exit::PASSED);
        }
        Findings { client, id: &batch.id, destination, follow: true, cancels: self.place.batch.is_none() }
            .run(printer, interrupt)
            .await
    }
}
