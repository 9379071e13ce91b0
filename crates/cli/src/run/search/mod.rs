//! `lockstep search` and `lockstep shrink`. The farm does the work, and these commands start it and fetch its findings.

mod findings;

pub use findings::Findings;

use super::{
    ResultFolder,
    collect::Destination,
    plan::{self, Overrides},
    submit, temporary_farm,
};
use crate::{
    connection::Connection,
    exit::{Exit, Failure, Result},
    interrupt::Interrupt,
    print::Printer,
};
use clap::value_parser;
use futures_util::TryFutureExt;
use lockstep_api::{Client, Goal, Outcome, SearchSettings, Submission, word};
use lockstep_episode::{Episode, Programs, units};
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
    place: Place,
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
    place: Place,
}

/// Where a search runs.
#[derive(clap::Args)]
struct Place {
    /// Also write a JUnit XML report
    #[arg(long, value_name = "FILE")]
    junit: Option<PathBuf>,
    /// How many agents the temporary farm has [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=1000))]
    hosts: Option<u16>,
    /// The most clusters at once [default: as many as the hosts can carry]
    #[arg(long, short, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    jobs: Option<u32>,
    /// Name the batch. The same command then picks it up again
    #[arg(long, value_name = "NAME")]
    batch: Option<String>,
    /// Print the batch's name once the farm has accepted it, and leave it running
    #[arg(long)]
    detach: bool,
    #[command(flatten)]
    farm: Connection,
}

impl Search {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        let programs = if self.place.farm.is_given() { Programs::OnTheFarm } else { Programs::OnThisMachine };
        let mut episode = plan::load_all(&[self.file], &self.overrides, programs)?.remove(0);
        episode.branches.retain(|_| episode.sweeps.is_empty());
        let settings = SearchSettings { goal: if self.first { Goal::First } else { Goal::All }, for_ns: self.for_ns };
        self.place.run(episode, None, settings, self.out, printer).await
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
        self.place.run(episode, Some(folder.path()), settings, self.out, printer).await
    }
}

impl Place {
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
        if !self.detach {
            destination.prepare()?;
        }
        let (interrupt, mut temporary) = (&mut Interrupt::catch()?, None);
        let client: &Client = &match self.farm.is_given() {
            true => self.farm.client()?,
            false => {
                let stays = self.detach || self.batch.is_some();
                temporary.insert(temporary_farm(self.hosts, stays, &episodes, interrupt).await?).client().clone()
            }
        };
        match results {
            Some(folder) => interrupt.or(client.upload_replay(folder, &mut episodes[0]).err_into()).await?,
            None => interrupt.or(client.upload(&mut episodes).err_into()).await?,
        }
        let submission = Submission { episodes, repeat: 1, jobs: self.jobs, keep_warps: false, search: Some(settings) };
        let batch = submit(client, self.batch.as_deref(), &submission, interrupt).await?;
        if self.detach {
            return printer.value(&batch, || &batch.id).map(|()| Exit::PASSED);
        }
        Findings { client, id: &batch.id, destination, follow: true, cancels: self.batch.is_none() }
            .run(printer, interrupt)
            .await
    }
}
