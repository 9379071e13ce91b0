//! Running episodes to their verdicts.

mod bench;
mod capture;
mod collect;
mod folder;
mod junit;
mod plan;
mod progress;
mod replay;
mod summary;
mod uploads;

pub use folder::ResultFolder;
pub use plan::Overrides;

use crate::{
    connection::Connection,
    exit::{Exit, Result},
    interrupt::Interrupt,
    nodes::LocalFarm,
    print::Printer,
};
use clap::value_parser;
use collect::{Collection, Destination};
use lockstep_api::{Batch, Client, Submission};
use lockstep_episode::{Episode, Programs};
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run episodes and write their results
    ///
    /// It uses the farm that --server names. Without one, it starts a temporary farm on this machine.
    Run(Run),
    /// Fetch the results of a batch that was submitted with `run --detach`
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
            Self::Run(run) if run.farm.is_given() => run.on_farm(printer).await,
            Self::Run(run) => run.on_this_machine(printer).await,
            Self::Collect { batch, no_wait, destination, farm } => {
                let client = farm.client()?;
                let batch = client.batch(&batch).await?;
                destination.prepare()?;
                let (numbered, follow) = (batch.repeat > 1, !no_wait);
                let (destination, episodes) = (&destination, &[]);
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
    async fn on_this_machine(&self, printer: Printer) -> Result<Exit> {
        if self.detach || self.batch.is_some() {
            return Err(Exit::BAD_INPUT.because("--detach and --batch need a farm that stays up: give --server"));
        }
        let episodes = plan::load_all(&self.files, &self.overrides, Programs::OnThisMachine)?;
        let hosts = self.hosts.unwrap_or(1);
        if let Some(spread) = episodes.iter().filter_map(|episode| episode.spread).max().filter(|&most| most > hosts) {
            let message = format!("a spread of {spread} needs more hosts than {hosts}; add --hosts {spread}");
            return Err(Exit::BAD_INPUT.because(message));
        }
        self.destination.prepare()?;
        let mut interrupt = Interrupt::catch()?;
        let farm = interrupt.or(async { Ok(LocalFarm::start(hosts.into()).await?) }).await?;
        self.submit_and_collect(farm.client(), "run", &episodes, printer, &mut interrupt).await
    }

    async fn on_farm(&self, printer: Printer) -> Result<Exit> {
        let episodes = plan::load_all(&self.files, &self.overrides, Programs::OnTheFarm)?;
        let client = self.farm.client()?;
        let id = self.batch.clone().unwrap_or_else(lockstep_api::random_name);
        if self.detach {
            let batch = self.submit(&client, &id, &episodes).await?;
            return printer.value(&batch, || &batch.id).map(|()| Exit::PASSED);
        }
        self.destination.prepare()?;
        match self.submit_and_collect(&client, &id, &episodes, printer, &mut Interrupt::catch()?).await {
            Err(mut failure) if failure.exit != Exit::BAD_INPUT => {
                failure.message += &format!("\n help: if the farm accepted the batch, try `lockstep collect {id}`");
                Err(failure)
            }
            result => result,
        }
    }

    async fn submit(&self, client: &Client, id: &str, episodes: &[Episode]) -> Result<Batch> {
        let mut episodes = episodes.to_vec();
        client.upload(&mut episodes).await?;
        let (repeat, jobs, keep_warps) = (self.repeat.unwrap_or(1), self.jobs, self.keep_warps);
        Ok(client.submit(id, &Submission { episodes, repeat, jobs, keep_warps, search: None }).await?)
    }

    async fn submit_and_collect(
        &self,
        client: &Client,
        id: &str,
        episodes: &[Episode],
        printer: Printer,
        interrupt: &mut Interrupt,
    ) -> Result<Exit> {
        let cancels = self.batch.is_none();
        let batch = match interrupt.or(self.submit(client, id, episodes)).await {
            // The farm may have accepted it all the same.
            Err(failure) if failure.exit == Exit::INTERRUPTED && cancels => {
                interrupt.or(async { Ok(client.cancel(id).await.ok()) }).await?;
                return Err(failure);
            }
            batch => batch?,
        };
        let (destination, numbered, warps) = (&self.destination, self.repeat.is_some(), self.keep_warps);
        Collection { client, batch, destination, episodes, numbered, follow: true, warps, cancels }
            .run(printer, interrupt)
            .await
    }
}
