//! Commands about a farm's hosts and its queue of batches.

use crate::{
    connection::Connection,
    exit::{Exit, Result},
    print::Printer,
};
use lockstep_api::{Batch, BatchState, ErrorKind, Host, word};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the farm's batches, or show one
    Batches {
        batch: Option<String>,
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
    /// Let a host finish what it has, and give it nothing new
    Drain {
        host: String,
        /// Give it work again
        #[arg(long)]
        undo: bool,
        #[command(flatten)]
        farm: Connection,
    },
}

impl Command {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        match self {
            Self::Batches { batch: None, farm } => print_batches(printer, &farm.client()?.batches().await?),
            Self::Batches { batch: Some(id), farm } => print_batches(printer, &[farm.client()?.batch(&id).await?]),
            Self::Cancel { batch, delete, farm } => {
                let client = farm.client()?;
                let cancelled = match client.cancel(&batch).await {
                    // A full store takes only the removal.
                    Err(error) if delete && error.kind == ErrorKind::StoreFull => {
                        let found = client.batch(&batch).await?;
                        let state =
                            if found.state == BatchState::Running { BatchState::Cancelled } else { found.state };
                        Batch { state, queued: 0, waiting_for: None, ..found }
                    }
                    cancelled => cancelled?,
                };
                if delete {
                    client.remove_batch(&batch).await?;
                }
                print_batches(printer, &[cancelled])
            }
            Self::Hosts { farm } => print_hosts(printer, &farm.client()?.hosts().await?),
            Self::Drain { host, undo, farm } => print_hosts(printer, &[farm.client()?.drain(&host, !undo).await?]),
        }?;
        Ok(Exit::PASSED)
    }
}

fn print_batches(printer: Printer, batches: &[Batch]) -> Result<()> {
    let header = "BATCH\tSTATE\tEPISODES\tQUEUED\tRUNNING\tPASSED\tFAILED\tTIMED OUT\tCLUSTER FAILED\tINCOMPLETE";
    printer.rows(batches, header, |batch| {
        let Batch { id, queued, running, passed, failed, timed_out, cluster_failed, incomplete, .. } = batch;
        let remark = batch.waiting_for.as_ref().or(batch.untested.first()).map_or("", String::as_str);
        let (state, remark) = (word(batch.state), crate::print::harmless(remark));
        let episodes = batch.search.map_or(batch.episodes.to_string(), |_| "a search".to_owned());
        let verdicts = format!("{passed}\t{failed}\t{timed_out}\t{cluster_failed}\t{incomplete}");
        format!("{id}\t{state}\t{episodes}\t{queued}\t{running}\t{verdicts}\t{remark}")
    })
}

fn print_hosts(printer: Printer, hosts: &[Host]) -> Result<()> {
    printer.rows(hosts, "NAME\tPID\tSTATE\tCLUSTERS\tBUSY CORES\tFREE MEMORY\tADDRESS", |host| {
        let Host { name, pid, clusters, busy_cores, cores, address, .. } = host;
        let (state, free) = (word(host.state), indicatif::BinaryBytes(host.available_memory_bytes));
        format!("{name}\t{pid}\t{state}\t{clusters}\t{busy_cores:.1} of {cores}\t{free}\t{address}")
    })
}
