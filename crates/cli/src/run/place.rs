//! Where a batch runs, and handing it over.

use crate::{
    connection::Connection,
    exit::{Exit, Failure, Result},
    interrupt::Interrupt,
    nodes::LocalFarm,
};
use clap::value_parser;
use futures_util::TryFutureExt;
use lockstep_api::{Batch, Owner, Submission};
use lockstep_client::Client;
use lockstep_episode::{Episode, Programs};
use std::{collections::BTreeMap, time::Duration};

const LEASE_MS: u32 = 15_000;
const RENEWAL_GAP: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Place {
    /// How many agents the temporary farm has [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=1000))]
    hosts: Option<u16>,
    /// The most clusters at once [default: as many as the hosts can carry]
    #[arg(long, short, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    jobs: Option<u32>,
    /// Name the batch. Repeating the command then attaches to the same batch, and runs nothing twice
    #[arg(long, value_name = "NAME")]
    batch: Option<String>,
    /// Print the batch's name once the farm has accepted it, and leave it running
    #[arg(long)]
    pub detach: bool,
    /// Label the batch, as in commit=SHA. May be repeated
    #[arg(long, value_name = "NAME=VALUE", value_parser = crate::load::name_and_value)]
    label: Vec<(String, String)>,
    /// Among a team's batches, those with the highest priority run first [default: 0]
    #[arg(long, value_name = "N", allow_negative_numbers = true)]
    priority: Option<i32>,
    /// Cancel the team's running batches that were given the same key, such as the name of a git branch
    #[arg(long, value_name = "KEY")]
    supersede: Option<String>,
    /// This job's order among the jobs with the same --supersede key, such as its pipeline's number. A lower number
    /// never cancels a higher one
    #[arg(long, value_name = "N", requires = "supersede")]
    supersede_order: Option<u64>,
    /// Have the farm cancel the batch if this command is killed, or is disconnected for 15 s
    #[arg(long, conflicts_with = "detach")]
    cancel_on_disconnect: bool,
    #[command(flatten)]
    farm: Connection,
}

impl Place {
    pub fn labels(&self) -> BTreeMap<String, String> {
        self.label.iter().cloned().collect()
    }

    pub fn programs(&self) -> Programs {
        if self.farm.is_given() { Programs::OnTheFarm } else { Programs::OnThisMachine }
    }

    /// Whether an interrupt cancels the batch.
    pub fn cancels(&self) -> bool {
        self.batch.is_none() || self.cancel_on_disconnect
    }

    pub async fn submit(&self, client: &Client, submission: Submission, interrupt: &mut Interrupt) -> Result<Batch> {
        // The same command must make the same submission, to pick a named batch up again.
        let name = self.batch.clone().unwrap_or_else(lockstep_api::random_name);
        let owner = self.cancel_on_disconnect.then(|| keep_renewing(client, name)).transpose()?;
        let (jobs, priority, supersede) = (self.jobs, self.priority, self.supersede.clone());
        let labels = self.labels();
        let submission = Submission {
            jobs,
            priority,
            supersede,
            supersede_order: self.supersede_order,
            owner,
            labels,
            ..submission
        };
        submit(client, self.batch.as_deref(), &submission, interrupt).await
    }

    /// A client of the farm that was named, or else of a temporary one, which must be kept while it is used.
    pub async fn connect(
        &self,
        episodes: &[Episode],
        interrupt: &mut Interrupt,
    ) -> Result<(Client, Option<LocalFarm>)> {
        lockstep_api::check_labels(&self.labels())?;
        if self.farm.is_given() {
            return Ok((self.farm.client()?, None));
        }
        if self.detach || self.batch.is_some() {
            return Err(Exit::BAD_INPUT.because("--detach and --batch need a farm that stays up: give --server"));
        }
        let farm = temporary_farm(self.hosts, episodes, interrupt).await?;
        Ok((farm.client().clone(), Some(farm)))
    }
}

/// Renews a lease for as long as the command lives. That has a runtime of its own, since a write to a full pipe stops the command's.
pub fn keep_renewing(client: &Client, id: String) -> Result<Owner> {
    let name = id.split_once('@').map_or(&*id, |(name, _team)| name).to_owned();
    let (client, runtime) = (client.apart()?, tokio::runtime::Builder::new_current_thread().enable_all().build()?);
    let renew = async move {
        loop {
            tokio::time::sleep(RENEWAL_GAP).await;
            // The stream of verdicts reports a farm that is gone.
            let _ = client.renew_owner(&id).await;
        }
    };
    std::thread::Builder::new().name("renewing".to_owned()).spawn::<_, ()>(move || runtime.block_on(renew))?;
    Ok(Owner { name, lease_ms: LEASE_MS })
}

/// Starts a farm for the length of a command.
pub async fn temporary_farm(hosts: Option<u16>, episodes: &[Episode], interrupt: &mut Interrupt) -> Result<LocalFarm> {
    let hosts = hosts.unwrap_or(1);
    if let Some(spread) = episodes.iter().filter_map(|episode| episode.spread).max().filter(|&most| most > hosts) {
        let message = format!("a spread of {spread} needs more hosts than {hosts}; add --hosts {spread}");
        return Err(Exit::BAD_INPUT.because(message));
    }
    let start = LocalFarm::start(hosts.into(), interrupt.alarm());
    interrupt.or(start.err_into()).await
}

/// Submits a batch, under a random name unless it is given one.
pub async fn submit(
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
pub fn with_help(mut failure: Failure, id: &str) -> Failure {
    if ![Exit::BAD_INPUT, Exit::SUPERSEDED, Exit::PARTIAL].contains(&failure.exit) {
        failure.message += &format!("\n help: if the farm accepted the batch, try `lockstep collect {id}`");
    }
    failure
}
