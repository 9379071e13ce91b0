//! Running episodes to their verdicts.

mod bench;
mod capture;
mod collect;
mod folder;
mod junit;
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
    exit::{Exit, Failure, Result},
    interrupt::Interrupt,
    nodes::LocalFarm,
    print::Printer,
};
use clap::value_parser;
use collect::{Collection, Destination};
use futures_util::TryFutureExt;
use lockstep_api::{Batch, Client, Submission};
use lockstep_episode::{Episode, Programs};
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run episodes and write their results
    ///
    /// It uses the farm that --server names. Without one, it starts a temporary farm on this machine.
    Run(Run),
    /// Look for failures with the faults that an episode's sweeps allow, and shrink each
    ///
    /// It exits with 1 if it found any. Each distinct failure gets a folder of results that `replay` runs again.
    Search(search::Search),
    /// Find the fewest and shortest faults with which a run still fails the same way
    Shrink(search::Shrink),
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
    /// How many agents the temporary farm has [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=1000))]
    hosts: Option<u16>,
    /// Run each episode this many times, into DIR/EPISODE-0, DIR/EPISODE-1 and so on
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    repeat: Option<u32>,
    /// The most clusters at once [default: as many as the hosts can carry]
    #[arg(long, short, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    jobs: Option<u32>,
    /// Name the batch. The same command then picks it up again, and runs nothing twice
    #[arg(long, value_name = "NAME")]
    batch: Option<String>,
    /// Print the batch's name once the farm has accepted it, and leave it running
    #[arg(long)]
    detach: bool,
    /// Keep each warp log, as warps.jsonl
    #[arg(long)]
    keep_warps: bool,
    #[command(flatten)]
    destination: Destination,
    #[command(flatten)]
    overrides: Overrides,
    #[command(flatten)]
    farm: Connection,
}

impl Command {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        match self {
            Self::Run(run) => run.run(printer).await,
            Self::Search(search) => search.run(printer).await,
            Self::Shrink(shrink) => shrink.run(printer).await,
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
    async fn run(self, printer: Printer) -> Result<Exit> {
        let programs = if self.farm.is_given() { Programs::OnTheFarm } else { Programs::OnThisMachine };
        let episodes = &plan::load_all(&self.files, &self.overrides, programs)?;
        if !self.detach {
            self.destination.prepare()?;
        }
        let (interrupt, mut temporary) = (&mut Interrupt::catch()?, None);
        let client = &match self.farm.is_given() {
            true => self.farm.client()?,
            false => {
                let stays = self.detach || self.batch.is_some();
                temporary.insert(temporary_farm(self.hosts, stays, episodes, interrupt).await?).client().clone()
            }
        };
        let (repeat, jobs, keep_warps) = (self.repeat.unwrap_or(1), self.jobs, self.keep_warps);
        let mut submission = Submission { episodes: episodes.clone(), repeat, jobs, keep_warps, search: None };
        interrupt.or(client.upload(&mut submission.episodes).err_into()).await?;
        let batch = submit(client, self.batch.as_deref(), &submission, interrupt).await?;
        if self.detach {
            return printer.value(&batch, || &batch.id).map(|()| Exit::PASSED);
        }
        let (destination, numbered, cancels) = (&self.destination, self.repeat.is_some(), self.batch.is_none());
        let id = batch.id.clone();
        let collection =
            Collection { client, batch, destination, episodes, numbered, follow: true, warps: keep_warps, cancels };
        let collected = collection.run(printer, interrupt).await;
        if self.farm.is_given() { collected.map_err(|failure| with_help(failure, &id)) } else { collected }
    }
}

/// Starts a farm for the length of a command. `stays` says that the command asked for one that outlasts it.
async fn temporary_farm(
    hosts: Option<u16>,
    stays: bool,
    episodes: &[Episode],
    interrupt: &mut Interrupt,
) -> Result<LocalFarm> {
    if stays {
        return Err(Exit::BAD_INPUT.because("--detach and --batch need a farm that stays up: give --server"));
    }
    let hosts = hosts.unwrap_or(1);
    if let Some(spread) = episodes.iter().filter_map(|episode| episode.spread).max().filter(|&most| most > hosts) {
        let message = format!("a spread of {spread} needs more hosts than {hosts}; add --hosts {spread}");
        return Err(Exit::BAD_INPUT.because(message));
    }
    interrupt.or(LocalFarm::start(hosts.into()).err_into()).await
}

/// Submits a batch, under a random name unless it is given one.
async fn submit(
    client: &Client,
    name: Option<&str>,
    submission: &Submission,
    interrupt: &mut Interrupt,
) -> Result<Batch> {
    let id = name.map_or_else(lockstep_api::random_name, str::to_owned);
    match interrupt.or(client.submit(&id, submission).err_into()).await {
        // The farm may have accepted it all the same, and nobody knows its name.
        Err(failure) if failure.exit == Exit::INTERRUPTED && name.is_none() => {
            interrupt.or(async { Ok(client.cancel(&id).await.ok()) }).await?;
            Err(failure)
        }
        submitted => submitted.map_err(|failure| with_help(failure, &id)),
    }
}

/// A farm keeps a batch that it has accepted, whatever becomes of the command.
fn with_help(mut failure: Failure, id: &str) -> Failure {
    if failure.exit != Exit::BAD_INPUT {
        failure.message += &format!("\n help: if the farm accepted the batch, try `lockstep collect {id}`");
    }
    failure
}
