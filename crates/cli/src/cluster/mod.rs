//! Commands that work with one cluster on a farm.

mod action;
mod copy;
mod core;
mod exec;
mod family;
mod forward;
mod hold;
mod landing;
pub mod show;
mod start;

pub use exec::run_in_member;

use crate::{
    connection::Connection,
    exit::{Exit, Result},
    load::Overrides,
    print::{self, Printer},
};
use clap::value_parser;
use futures_util::{StreamExt, TryFutureExt, stream};
use lockstep_api::{Cluster, ClusterId, ClusterState, ErrorKind, ForkRequest, Owner};
use lockstep_client::Client;
use lockstep_episode::units;
use std::path::PathBuf;

/// Each waits for a commit, and for its guests to go.
const REMOVALS_AT_ONCE: usize = 32;

/// A cluster and the farm that has it.
#[derive(clap::Args)]
pub struct Target {
    /// The cluster's id
    id: ClusterId,
    #[command(flatten)]
    farm: Connection,
}

impl Target {
    fn client(&self) -> Result<Client> {
        self.farm.client()
    }
}

#[derive(clap::Args)]
pub struct Ownership {
    /// Remove the cluster once the client of this name stops renewing its lease through the API. The Python client sets it
    #[arg(long, value_name = "JSON", hide = true, value_parser = |text: &str| serde_json::from_str::<Owner>(text))]
    pub owner: Option<Owner>,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a cluster on a farm, and print its id
    Start {
        /// An episode, or a cluster that `save` wrote, which starts paused at its own clock
        file: PathBuf,
        /// Return with the cluster paused at this cluster time
        #[arg(long, value_name = "TIME", value_parser = units::parse_duration)]
        until: Option<u64>,
        /// Run from the boot, even if a cached base run could skip part of the way to --until
        #[arg(long)]
        fresh: bool,
        /// Fail the cluster and its forks once one of their hosts has been unreachable for this long [default: 10m]
        #[arg(long, value_name = "TIME", value_parser = units::parse_duration)]
        patience: Option<u64>,
        #[command(flatten)]
        ownership: Ownership,
        #[command(flatten)]
        overrides: Box<Overrides>,
        #[command(flatten)]
        farm: Connection,
    },
    /// Stop a cluster and its clock
    Pause(Target),
    /// Resume a paused cluster
    Resume {
        /// Return with the cluster paused again at this cluster time
        #[arg(long, value_name = "TIME", value_parser = units::parse_duration)]
        until: Option<u64>,
        #[command(flatten)]
        target: Target,
    },
    /// Copy a whole cluster, and print each copy's id
    Fork {
        /// How many copies
        #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
        count: u32,
        /// Leave the copies paused
        #[arg(long)]
        paused: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Write a paused cluster to a file, which `start` can load on any farm of this build
    ///
    /// The file holds the guests' memory and disks, and so all their secrets.
    Save {
        #[command(flatten)]
        target: Target,
        #[arg(help_heading = None)]
        file: PathBuf,
    },
    /// Run a command in a member, with time skipping suspended
    ///
    /// A paused cluster runs in real time for the length of the command, and is then paused again.
    Exec(exec::Exec),
    /// Run a command on this machine, with a cluster's time skipping suspended
    Hold(hold::Hold),
    /// Forward a local port to a member's port, and print the local address
    ///
    /// A paused cluster runs in real time while a connection is open, and is then paused again.
    Forward(forward::Forward),
    /// Save a member's process as a core file, which gdb opens
    ///
    /// The cluster is paused meanwhile, and its run is not affected.
    Core(core::Core),
    /// Copy a member's file or folder to this machine
    ///
    /// The cluster is paused meanwhile, and its run is not affected.
    Cp(copy::Copy),
    /// Inject a fault now
    #[command(after_help = action::EXAMPLES)]
    Fault {
        #[command(flatten)]
        target: Target,
        /// The action, in words or as in an episode file
        #[arg(required = true, help_heading = None)]
        action: Vec<String>,
        /// With kill or restart, drop the writes that were not flushed
        #[arg(long, help_heading = None)]
        lose_unsynced: bool,
    },
    /// Show a cluster, or list them all
    Status {
        /// The cluster's id
        id: Option<ClusterId>,
        #[command(flatten)]
        farm: Connection,
    },
    /// Print a cluster's log of warps (skips of idle time), one JSON object per line
    Warps(Target),
    /// Wait for a cluster's verdict, and exit as `run` would
    Wait(Target),
    /// End clusters, and delete what they left on the farm
    ///
    /// An episode or branch of a batch is only stopped. It gets the verdict `incomplete`, and keeps its output.
    Rm {
        /// The clusters' ids
        #[arg(required = true, value_name = "ID")]
        ids: Vec<ClusterId>,
        #[command(flatten)]
        farm: Connection,
    },
}

impl Command {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        match self {
            Self::Start { file, until, fresh, patience, ownership: Ownership { owner }, overrides, farm } => {
                let terms = start::Terms { until_ns: until, fresh, patience_ns: patience, owner };
                let cluster = start::start(&file, terms, &overrides, &farm, printer).await?;
                printer.value(&cluster, || cluster.id)?;
                check_reached(&cluster, until)?;
            }
            Self::Pause(target) => show::state(printer, &target.client()?.pause(target.id).await?)?,
            Self::Resume { until, target } => {
                let cluster = target.client()?.resume(target.id, until).await?;
                show::state(printer, &cluster)?;
                check_reached(&cluster, until)?;
            }
            Self::Fork { count, paused, target } => {
                let copies = target.client()?.fork(target.id, ForkRequest { count, paused, owner: None }).await?;
                copies.iter().try_for_each(|copy| printer.value(copy, || copy.id))?;
            }
            Self::Save { target, file } => {
                landing::download(printer, target.client()?.save(target.id).await?, &file).await?
            }
            Self::Exec(exec) => return exec.run(printer).await,
            Self::Hold(hold) => return hold.run(printer).await,
            Self::Cp(copy) => copy.run(printer).await?,
            Self::Core(core) => core.run(printer).await?,
            Self::Forward(forward) => forward.run(printer).await?,
            Self::Fault { target, mut action, lose_unsynced } => {
                action.extend(lose_unsynced.then(|| "lose_unsynced".to_owned()));
                let reading = target.client()?.fault(target.id, &action::to_line(&action)).await?;
                printer.value(&reading, || format!("in force at {}", print::nanoseconds(reading.clock_ns)))?;
            }
            Self::Status { id: Some(id), farm } => {
                show::cluster(printer, &farm.client()?.status_within_reach(id).await?)?
            }
            Self::Status { id: None, farm } => show::list(printer, &farm.client()?.clusters().await?)?,
            Self::Warps(target) => show::warps(&target.client()?, target.id).await?,
            Self::Wait(target) => {
                let client = target.client()?;
                if client
                    .status_within_reach(target.id)
                    .await
                    .is_ok_and(|cluster| cluster.state == ClusterState::Paused)
                {
                    printer.waiting(format_args!("it is paused until `lockstep resume {}`", target.id));
                }
                let cluster = client.wait(target.id).await?;
                let report = cluster.report.as_ref().ok_or_else(|| Exit::SERVICE.because("the farm gave no report"))?;
                printer.value(report, || show::headline(&cluster))?;
                return Ok(report.outcome.into());
            }
            Self::Rm { ids, farm } => remove(&farm.client()?, ids, printer).await?,
        }
        Ok(Exit::PASSED)
    }
}

/// A cluster that cannot be removed keeps no other.
async fn remove(client: &Client, ids: Vec<ClusterId>, printer: Printer) -> Result<()> {
    let removals = stream::iter(ids).map(|id| client.remove(id).map_ok(move |()| id));
    let (mut removals, mut refusal) = (removals.buffered(REMOVALS_AT_ONCE), Ok(()));
    while let Some(removed) = removals.next().await {
        match removed {
            Ok(id) => printer.value(&serde_json::json!({ "id": id }), || id)?,
            Err(error) if error.kind == ErrorKind::Unavailable => return Err(error.into()),
            Err(error) => refusal = refusal.and(Err(error)),
        }
    }
    Ok(refusal?)
}

/// Says so if a cluster ended when it was to be paused. That is an error unless it passed.
pub fn check_reached(cluster: &Cluster, until_ns: Option<u64>) -> Result<()> {
    if let Some(until_ns) = until_ns.filter(|until_ns| cluster.report.is_none() && cluster.clock_ns < *until_ns) {
        let [at, asked] = [cluster.clock_ns, until_ns].map(print::nanoseconds);
        let message = format!("another request paused the cluster at {at}, on its way to {asked}");
        return Err(ErrorKind::Conflict.because(message).into());
    }
    let expected = until_ns.is_none() && cluster.state != ClusterState::Failed;
    let Some(report) = cluster.report.as_ref().filter(|_| !expected) else { return Ok(()) };
    let message = format!("the cluster did not pause: {}", show::headline(cluster));
    match Exit::from(report.outcome) {
        Exit::PASSED => eprintln!("note: {message}"),
        exit => return Err(exit.because(message)),
    }
    Ok(())
}
