//! The progress line. It is drawn only on a terminal.

use crate::print::nanoseconds;
use indicatif::{ProgressBar, ProgressStyle};
use lockstep_api::Batch;
use lockstep_client::Client;
use std::{
    io::{self, Write},
    time::Duration,
};
use tokio::task::JoinHandle;

const TERMINAL_POLL: Duration = Duration::from_millis(250);
/// With no terminal, only a batch that is stuck has anything to say.
const QUIET_POLL: Duration = Duration::from_secs(3);

pub struct Progress {
    bar: ProgressBar,
    poller: JoinHandle<()>,
}

impl Progress {
    pub fn follow(client: &Client, batch: &Batch) -> Self {
        let style =
            ProgressStyle::with_template("{spinner} {elapsed} {pos}/{len} {wide_msg}").expect("a fixed template");
        let bar = ProgressBar::new(batch.episodes).with_style(style);
        Self { poller: tokio::spawn(poll(client.clone(), batch.id.clone(), bar.clone())), bar }
    }

    /// Counts one episode, and takes the line away while `print` runs.
    pub fn count<T>(&self, print: impl FnOnce() -> T) -> T {
        self.bar.inc(1);
        self.bar.suspend(print)
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.poller.abort();
        self.bar.finish_and_clear();
    }
}

async fn poll(client: Client, id: String, bar: ProgressBar) {
    let mut waiting_for = None;
    loop {
        tokio::time::sleep(if bar.is_hidden() { QUIET_POLL } else { TERMINAL_POLL }).await;
        // The stream of verdicts reports a farm that is gone.
        let Ok(batch) = client.batch(&id).await else { continue };
        if let Some(reason) = batch.waiting_for.as_ref().filter(|_| batch.waiting_for != waiting_for) {
            bar.suspend(|| writeln!(io::stderr(), "waiting: {reason}").ok());
        }
        if !bar.is_hidden() {
            bar.set_message(describe(&client, &batch).await);
        }
        waiting_for = batch.waiting_for;
    }
}

async fn describe(client: &Client, batch: &Batch) -> String {
    const CLOCKS_SHOWN: u64 = 3;
    let mut parts = Vec::new();
    if (1..=CLOCKS_SHOWN).contains(&batch.running) {
        let clusters = client.clusters().await.unwrap_or_default();
        let ours =
            clusters.iter().filter(|cluster| cluster.batch.as_ref() == Some(&batch.id) && cluster.report.is_none());
        parts.extend(ours.map(|cluster| format!("{} at {}", cluster.name, nanoseconds(cluster.clock_ns))));
    } else {
        parts.push(format!("{} running", batch.running));
    }
    let counts = [(batch.queued, "queued"), (batch.failed + batch.timed_out + batch.cluster_failed, "failed")];
    parts.extend(counts.iter().filter(|(count, _)| *count > 0).map(|(count, what)| format!("{count} {what}")));
    parts.join(", ")
}
