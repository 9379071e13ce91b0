//! The driver of checks/own_farm. It gives a farm of mock agents work, drains its hosts and may restore it, and panics
//! at the first broken promise.

mod batches;
mod clusters;

use axum::http::Method;
use batches::Batches;
use clap::{Parser, ValueEnum};
use clusters::Clusters;
use lockstep_api::{DrainRequest, Host};
use lockstep_client::Client;
use mock_farm::Result;
use std::time::Duration;
use tokio::{
    process::Command,
    time::{Instant, sleep},
};

/// For the farm to settle, once its work has stopped. It is far longer than any fault.
const PATIENCE: Duration = Duration::from_secs(180);
const ROUND: Duration = Duration::from_secs(2);

#[derive(Parser)]
struct Flags {
    #[arg(long, env = "LOCKSTEP_SERVER")]
    server: String,
    #[arg(long, env = "LOCKSTEP_TOKEN", hide_env_values = true)]
    token: String,
    #[arg(long)]
    hosts: usize,
    /// For how long it gives the farm work.
    #[arg(long)]
    seconds: u64,
    /// The UDP port at which it hears of steps.
    #[arg(long)]
    witness: u16,
    /// The controllers' object store.
    #[arg(long)]
    objects: String,
    /// Where checks/faulty_s3.py serves that.
    #[arg(long, env = "AWS_ENDPOINT")]
    endpoint: String,
    #[arg(long)]
    restore: Restore,
}

/// What becomes of the farm halfway, some seconds after a backup.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Restore {
    Never,
    /// It is set back, and the driver forgets what that may undo.
    Openly,
    /// The same, once the store has lost everything.
    AfterLoss,
    /// A planted breach: after such a loss the driver goes on expecting later batches.
    HidingBatches,
    /// A planted breach: it goes on expecting later verdicts.
    HidingVerdicts,
}

/// Asks until it gets something, and panics if that takes too long.
async fn eventually<T>(what: &str, mut ask: impl AsyncFnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(answer) = ask().await {
            return answer;
        }
        assert!(began.elapsed() < PATIENCE, "it never came true that {what}");
        sleep(ROUND).await;
    }
}

async fn set_drain(client: &Client, host: &Host, drain: bool) -> Option<Host> {
    client.drain(&host.name, DrainRequest { drain, deadline_ms: None }).await.ok()
}

/// Clusters are moving for most of the time.
async fn keep_draining(client: &Client, hosts: &[Host], until: Instant) {
    for host in hosts.iter().cycle().take_while(|_| Instant::now() < until) {
        set_drain(client, host, true).await;
        sleep(ROUND.mul_f64(rand::random())).await;
        eventually("a drain is undone", async || set_drain(client, host, false).await).await;
    }
}

impl Flags {
    async fn on_store(&self, verb: &str, folder: &str) -> Option<()> {
        let mut command = Command::new("/lockstep");
        command.args([verb, "--objects", &self.objects, folder]).status().await.ok()?.success().then_some(())
    }

    async fn restore(&self, client: &Client, batches: &mut Batches<'_>) {
        let back_up = async || {
            let folder = format!("/backup-{}", lockstep_api::random_name());
            self.on_store("backup", &folder).await.map(|()| folder)
        };
        let (known, folder) = (batches.known.clone(), eventually("a backup is made", back_up).await);
        batches.work_until(Instant::now() + 4 * ROUND).await;
        if self.restore != Restore::Openly {
            let method: Method = "CONTROL".parse().expect("it is a word");
            let url = || format!("{}/swap/{}", self.endpoint, lockstep_api::random_name());
            let lose = async || client.http().request(method.clone(), url()).send().await.ok();
            eventually("the store is lost", lose).await;
        }
        eventually("the farm is restored", async || self.on_store("restore", &folder).await).await;
        match self.restore {
            Restore::HidingBatches => batches.known.values_mut().for_each(|verdicts| verdicts.clear()),
            Restore::HidingVerdicts => {
                batches.known.retain(|batch, _| known.contains_key(batch));
                // Until they have run again, their verdicts would count as lost.
                sleep(10 * ROUND).await;
            }
            _ => batches.known = known,
        }
    }

    async fn drive(&self, client: &Client, clusters: &Clusters) {
        let hosts = eventually("all hosts are up", async || client.await_hosts(self.hosts).await.ok()).await;
        let (mut batches, spell) = (Batches::new(client), Duration::from_secs(self.seconds));
        let (started, began) = (clusters::start(client).await, Instant::now());
        let work = async {
            batches.work_until(began + spell / 3).await;
            if self.restore != Restore::Never {
                self.restore(client, &mut batches).await;
            }
            batches.work_until(began + spell).await;
        };
        tokio::join!(work, keep_draining(client, &hosts, began + spell));
        // A restore may have brought a drain back.
        for host in &hosts {
            eventually("a drain is undone", async || set_drain(client, host, false).await).await;
        }
        batches.await_all().await;
        clusters.await_all(client, &started, &hosts, self.restore != Restore::Never).await;
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (flags, clusters) = (Flags::parse(), Clusters::default());
    let client = Client::new(&flags.server, &flags.token)?;
    tokio::select! {
        () = flags.drive(&client, &clusters) => Ok(()),
        ended = clusters.witness(flags.witness) => ended,
    }
}
