//! Commands about a farm's hosts and its queue of batches.

use crate::{
    connection::Connection,
    exit::{Exit, Result},
    print::Printer,
};
use itertools::Itertools;
use lockstep_api::{Batch, BatchState, DrainRequest, ErrorKind, Host, HostState, text::whole_seconds, word};
use lockstep_client::Client;
use lockstep_episode::units;
use std::time::Duration;

const DRAIN_POLL_GAP: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the farm's batches, or show one
    Batches {
        batch: Option<String>,
        /// List only those that were submitted after this one
        #[arg(long, value_name = "BATCH", conflicts_with = "batch")]
        after: Option<String>,
        /// List only the oldest N
        #[arg(long, value_name = "N", conflicts_with = "batch")]
        limit: Option<usize>,
        #[command(flatten)]
        farm: Connection,
    },
    /// Stop a batch. Its verdicts and output so far can still be collected
    Cancel {
        batch: String,
        /// Delete its results from the farm too
        #[arg(long)]
        delete: bool,
        #[command(flatten)]
        farm: Connection,
    },
    /// List the farm's agents
    Hosts {
        #[command(flatten)]
        farm: Connection,
    },
    /// Move a host's clusters to other hosts, and give it nothing new
    Drain {
        host: String,
        /// Give the host work again, even if the farm has closed it
        #[arg(long, conflicts_with_all = ["wait", "deadline"])]
        undo: bool,
        /// Return once it is empty. The exit code is 3 if a cluster failed at the deadline
        #[arg(long)]
        wait: bool,
        /// Fail the clusters that are still on it after this much real time. A batch runs such episodes again
        #[arg(long, value_name = "TIME", value_parser = parse_deadline)]
        deadline: Option<u32>,
        #[command(flatten)]
        farm: Connection,
    },
}

impl Command {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        match self {
            Self::Batches { batch: None, after, limit, farm } => {
                print_batches(printer, &farm.client()?.page_of_batches(after.as_deref(), limit).await?)
            }
            Self::Batches { batch: Some(id), farm, .. } => print_batches(printer, &[farm.client()?.batch(&id).await?]),
            Self::Cancel { batch, delete, farm } => {
                let client = farm.client()?;
                let cancelled = match client.cancel(&batch).await {
                    // A full store takes only the removal.
                    Err(error) if delete && error.kind == ErrorKind::StoreFull => {
                        let found = client.batch(&batch).await?;
                        let state =
                            if found.state == BatchState::Running { BatchState::Cancelled } else { found.state };
                        Batch { state, queued: 0, waiting_for: None, behind: None, ..found }
                    }
                    cancelled => cancelled?,
                };
                if delete {
                    client.remove_batch(&batch).await?;
                }
                print_batches(printer, &[cancelled])
            }
            Self::Hosts { farm } => print_hosts(printer, &farm.client()?.hosts().await?),
            Self::Drain { host, undo, wait, deadline: deadline_ms, farm } => {
                let client = farm.client()?;
                let host = client.drain(&host, DrainRequest { drain: !undo, deadline_ms }).await?;
                if wait { await_empty(&client, host, printer).await } else { print_hosts(printer, &[host]) }
            }
        }?;
        Ok(Exit::PASSED)
    }
}

fn parse_deadline(text: &str) -> Result<u32, String> {
    let deadline_ns = units::parse_duration(text).map_err(|error| error.to_string())?;
    Ok(u32::try_from(deadline_ns / 1_000_000).unwrap_or(u32::MAX))
}

async fn await_empty(client: &Client, mut host: Host, printer: Printer) -> Result<()> {
    while host.clusters > 0 {
        tokio::time::sleep(DRAIN_POLL_GAP).await;
        let listed = client.hosts().await?.into_iter().find(|listed| listed.name == host.name);
        let now = listed.ok_or_else(|| Exit::SERVICE.because(format!("host {} has left the farm", host.name)))?;
        if let Some(why) = now.waiting_for.as_ref().filter(|_| now.waiting_for != host.waiting_for) {
            printer.waiting(format_args!("{why}"));
        }
        match now.state {
            HostState::Up | HostState::Closed => {
                return Err(ErrorKind::Conflict.because("another request has undone the drain").into());
            }
            HostState::Lost if now.clusters > 0 => {
                let Host { name, clusters, .. } = now;
                let why =
                    format!("host {name} is lost, and has {clusters} cluster(s) that go on if it comes back with them");
                return Err(Exit::SERVICE.because(format!("{why}; `lockstep rm` gives one up")));
            }
            HostState::Lost => return Err(Exit::SERVICE.because(format!("host {} was lost meanwhile", host.name))),
            _ => host = now,
        }
    }
    print_hosts(printer, std::slice::from_ref(&host))?;
    match host.unmoved {
        0 => Ok(()),
        count => Err(Exit::SERVICE.because(format!(
            "{count} of its clusters had not moved by the deadline or the loss of a host, and failed"
        ))),
    }
}

fn print_batches(printer: Printer, batches: &[Batch]) -> Result<()> {
    let header = "BATCH\tSTATE\tEPISODES\tQUEUED\tRUNNING\tPASSED\tFAILED\tTIMED OUT\tCLUSTER FAILED\tINCOMPLETE\t\
                  TEAM\tSUBMITTED\tTOOK\tLABELS";
    printer.rows(batches, header, |batch| {
        let Batch { id, team, queued, running, passed, failed, timed_out, cluster_failed, incomplete, .. } = batch;
        let remark = batch.why_waiting().or(batch.untested.first()).map(String::as_str);
        let others = [(batch.untried, "missed a fault"), (batch.skipped, "skipped")];
        let others = others.iter().filter(|it| it.0 > 0).map(|(count, what)| format!("{count} more {what}")).join(", ");
        let remark = remark.or(batch.cancelled_by.map(|by| by.reason())).unwrap_or(&others);
        let (state, remark) = (word(batch.state), crate::print::harmless(remark));
        let episodes = batch.search.map_or(batch.episodes.to_string(), |_| "a search".to_owned());
        let verdicts = format!("{passed}\t{failed}\t{timed_out}\t{cluster_failed}\t{incomplete}");
        let took = batch.took_s().map_or("-".to_owned(), whole_seconds);
        let labels = batch.labels.iter().map(|(name, value)| format!("{name}={value}")).join(" ").replace('\t', " ");
        let notes = format!("{}\t{took}\t{}\t{remark}", batch.submitted_at, crate::print::harmless(&labels));
        format!("{id}\t{state}\t{episodes}\t{queued}\t{running}\t{verdicts}\t{team}\t{notes}")
    })
}

fn print_hosts(printer: Printer, hosts: &[Host]) -> Result<()> {
    printer.rows(hosts, "NAME\tPID\tSTATE\tCLUSTERS\tBUSY CORES\tFREE MEMORY\tADDRESS\tSPEED\tBUILD\tCPU", |host| {
        let Host { name, pid, clusters, busy_cores, cores, address, .. } = host;
        let (state, free) = (word(host.state), indicatif::BinaryBytes(host.available_memory_bytes));
        let remarks = host.trouble().into_iter().chain(host.waiting_for.clone());
        let remark = remarks.map(|why| format!("\t{}", crate::print::harmless(&why))).join("");
        let (speed, build) = (host.speed.map_or("-".to_owned(), |it| it.to_string()), host.build.as_deref().unwrap_or("-"));
        let vendor = host.cpu_vendor.as_deref().unwrap_or("-");
        format!("{name}\t{pid}\t{state}\t{clusters}\t{busy_cores:.1} of {cores}\t{free}\t{address}\t{speed}\t{build}\t{vendor}{remark}")
    })
}
