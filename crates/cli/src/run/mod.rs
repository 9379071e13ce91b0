//! Running episodes to their verdicts.

mod bench;
mod capture;
mod collect;
mod folder;
mod gaps;
mod junit;
mod place;
mod plan;
mod progress;
mod replay;
mod search;
mod summary;
mod uploads;

pub use folder::ResultFolder;
pub use plan::Overrides;

use crate::{
    connection::Connection,
    exit::{Exit, Result},
    interrupt::Interrupt,
    print::Printer,
};
use clap::value_parser;
use collect::{Collection, Destination};
use futures_util::TryFutureExt;
use lockstep_api::Submission;
use place::{Place, submit, with_help};
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run episodes and write their results
    ///
    /// It uses the farm that --server names. Without one, it starts a temporary farm on this machine.
    Run(Run),
    /// Look for failures with the faults that an episode's sweeps allow, and shrink each
    ///
    /// It exits with 1 if it found any, and with 3 if branches got no verdict, which could hide one. Each distinct failure
    /// gets a folder of results that `replay` runs again.
    Search(search::Search),
    /// Find the fewest and shortest faults with which a run still fails the same way
    Shrink(search::Shrink),
    /// Check a fix: aim a failure's faults at the same moments in many runs of its old programs, and of new ones
    ///
    /// It prints both failure rates. It exits with 1 if the new programs still fail, and with 3 if the old ones failed
    /// too seldom to tell.
    Retry(search::Retry),
    /// Fetch the results of a batch or a search that was submitted with --detach
    Collect {
        batch: String,
        /// Take the verdicts so far, and do not wait for the rest
        #[arg(long)]
        no_wait: bool,
        #[command(flatten)]
        destination: Destination,
        #[command(flatten)]
        farm: Connection,
    },
    /// Run a folder of results again, exactly
    ///
    /// It exits as the run did, or with 3 and the place where it differed. A process that crashes leaves a core file.
    Replay(replay::Replay),
    /// Measure episodes an hour, with start-up and clean-up on the clock
    Bench(bench::Bench),
}

#[derive(clap::Args)]
pub struct Run {
    /// Episode files
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Run each episode this many times, into DIR/EPISODE-0, DIR/EPISODE-1 and so on
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    repeat: Option<u32>,
    /// Boot anew, where a trunk that the farm has kept would serve
    #[arg(long)]
    fresh: bool,
    /// Keep each warp log, as warps.jsonl
    #[arg(long)]
    keep_warps: bool,
    #[command(flatten)]
    place: Place,
    #[command(flatten)]
    destination: Destination,
    #[command(flatten)]
    overrides: Overrides,
}

impl Command {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        match self {
            Self::Run(run) => run.run(printer).await,
            Self::Search(search) => search.run(printer).await,
            Self::Shrink(shrink) => shrink.run(printer).await,
            Self::Retry(retry) => retry.run(printer).await,
            Self::Collect { batch, no_wait, destination, farm } => {
                let client = farm.client()?;
                let batch = client.batch(&batch).await?;
                destination.prepare()?;
                let (numbered, follow) = (batch.repeat > 1, !no_wait);
                let (destination, episodes) = (&destination, &[]);
                if batch.search.is_some() {
                    let findings =
                        search::Findings { client: &client, id: &batch.id, destination, follow, cancels: false };
                    return findings.run(printer, &mut Interrupt::catch()?).await;
                }
                let collection = Collection {
                    client: &client,
                    batch,
                    destination,
                    episodes,
                    numbered,
                    follow,
                    warps: false,
                    cancels: false,
                };
                collection.run(printer, &mut Interrupt::catch()?).await
            }
            Self::Replay(replay) => replay.run(printer).await,
            Self::Bench(bench) => bench.run(printer).await,
        }
    }
}

impl Run {
    async fn run(mut self, printer: Printer) -> Result<Exit> {
        // A temporary farm ends before a lone file's trunk could serve again.
        let fresh = self.fresh || self.repeat.is_some() || (self.files.len() == 1 && !self.place.stays_up());
        self.overrides.keeps_fork = !fresh;
        let episodes = &plan::load_all(&self.files, &self.overrides, self.place.programs())?;
        if !self.place.detach {
            self.destination.prepare()?;
        }
        let interrupt = &mut Interrupt::catch()?;
        let (client, temporary) = &self.place.connect(episodes, interrupt).await?;
        let (repeat, jobs, keep_warps) = (self.repeat.unwrap_or(1), self.place.jobs, self.keep_warps);
        let mut submission =
            Submission { episodes: episodes.clone(), repeat, jobs, fresh, keep_warps, search: None, retry: None };
        interrupt.or(client.upload(&mut submission.episodes).err_into()).await?;
        let batch = submit(client, self.place.batch.as_deref(), &submission, interrupt).await?;
        if self.place.detach {
            return printer.value(&batch, || &batch.id).map(|()| Exit::PASSED);
        }
        let (destination, numbered, cancels) = (&self.destination, self.repeat.is_some(), self.place.batch.is_none());
        let id = batch.id.clone();
        let collection =
            Collection { client, batch, destination, episodes, numbered, follow: true, warps: keep_warps, cancels };
        let collected = collection.run(printer, interrupt).await;
        if temporary.is_none() { collected.map_err(|failure| with_help(failure, &id)) } else { collected }
    }
}
