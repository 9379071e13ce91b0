//! Starts a real controller, queues batches of uneven size, and has mock agents work them off.
//!
//! The agents run no guests, so the figures are the leader's ceiling. Its CPU time is the figure to compare.

mod bucket;
mod callers;
mod nodes;

use axum::body::Bytes;
use bucket::Bucket;
use clap::Parser;
use lockstep_api::BatchState;
use lockstep_client::Client;
use mock_farm::{Result, agent::Fleet};
use nodes::Launcher;
use std::{
    ops::RangeInclusive,
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};
use tokio::time::sleep;

/// Measures a leader with a queue, under agents that run no guests. The store and the results go to TMPDIR.
#[derive(Parser)]
struct Flags {
    #[arg(long, default_value = "target/release/lockstep")]
    lockstep: PathBuf,
    #[arg(long, default_value_t = 1000)]
    hosts: u32,
    #[arg(long, default_value_t = 32)]
    cores: usize,
    #[arg(long, default_value_t = 5000)]
    batches: u32,
    /// In all batches together.
    #[arg(long, default_value_t = 1_000_000)]
    episodes: u32,
    /// The first batch has n to this power times as many as the nth. With a lower one, more of them stay open.
    #[arg(long, default_value_t = 1.0)]
    skew: f64,
    /// The least and the most seconds that an episode takes.
    #[arg(long, num_args = 2, default_values_t = [10.0, 200.0])]
    episode_seconds: Vec<f64>,
    /// The seconds before it begins to measure.
    #[arg(long, default_value_t = 20)]
    warm_up: u64,
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// The object store, such as s3://BUCKET/PREFIX. It must be empty.
    #[arg(long)]
    objects: Option<PathBuf>,
    /// Use a model of S3 in this process, and say what share of the results' bytes the leader carries.
    #[arg(long, conflicts_with_all = ["objects", "real"], required_if_eq("fault", "slow-store"))]
    model_s3: bool,
    /// That model refuses signed URLs, so all bytes go through the leader.
    #[arg(long, requires = "model_s3")]
    refuse_urls: bool,
    /// Mocks upload an output of this size, in place of a small one that comes with the verdict.
    #[arg(long)]
    output_bytes: Option<usize>,
    /// Only be the agents of the farm that LOCKSTEP_SERVER and LOCKSTEP_TOKEN name, until it is killed.
    #[arg(long)]
    join: bool,
    /// Start real agents, whose episodes sleep in real time. Those take no core, so give --jobs too.
    #[arg(long, requires = "jobs")]
    real: bool,
    /// The most clusters of each batch at once.
    #[arg(long)]
    jobs: Option<u32>,
    /// Then cause this, and measure for as long again.
    #[arg(long)]
    fault: Option<Fault>,
    /// At last, let all batches end, and check that each episode has one verdict. Mocks' episodes then take no time.
    #[arg(long)]
    check: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Fault {
    KillLeader,
    /// A tenth of the hosts. Mocks fall silent, and real agents are killed.
    LoseHosts,
    /// Each result takes 15 s to store.
    SlowStore,
}

impl Flags {
    fn episode_seconds(&self) -> RangeInclusive<f64> {
        self.episode_seconds[0]..=self.episode_seconds[1]
    }
}

/// The verdicts that are committed each second meanwhile, and the seconds.
async fn rate(client: &Client, meanwhile: impl Future<Output = Result<()>>) -> Result<(f64, f64)> {
    let count = async || {
        client.batches().await.map(|batches| (batches.iter().map(|batch| batch.passed).sum::<u64>(), Instant::now()))
    };
    let (before, began) = count().await?;
    meanwhile.await?;
    let (after, ended) = count().await?;
    let seconds = (ended - began).as_secs_f64();
    Ok(((after - before) as f64 / seconds, seconds))
}

async fn print_fullness(fleet: &Fleet, flags: &Flags) {
    let mut running = 0;
    for _ in 0..flags.seconds {
        running += fleet.running.load(Relaxed);
        sleep(Duration::from_secs(1)).await;
    }
    if !flags.real {
        let places = flags.seconds as f64 * f64::from(flags.hosts) * flags.cores as f64;
        println!("{:.1}% of places full", 100.0 * running as f64 / places);
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let flags = &Flags::parse();
    let output = Bytes::from(vec![0; flags.output_bytes.unwrap_or(0) + lockstep_api::seal::SEAL_BYTES]);
    let upload = flags.output_bytes.map(|bytes| output.slice(..bytes));
    let fleet = Arc::new(Fleet { upload, ..Fleet::new(flags.cores, flags.episode_seconds()) });
    if flags.join {
        fleet.join(&std::env::var("LOCKSTEP_SERVER")?, &std::env::var("LOCKSTEP_TOKEN")?, flags.hosts)?;
        return std::future::pending().await;
    }
    let bucket = Arc::new(Bucket { output, refuses_urls: flags.refuse_urls, ..Bucket::default() });
    let endpoint = if flags.model_s3 { Some(bucket.clone().serve().await?) } else { None };
    let (folder, token) = (tempfile::tempdir()?, &lockstep_api::random_name());
    let launcher = Launcher { flags, folder: folder.path(), token, endpoint };
    let spell = Duration::from_secs(flags.seconds);
    let mut controllers = vec![launcher.controller("first").await?];
    if let Some(Fault::KillLeader) = flags.fault {
        controllers.push(launcher.controller("second").await?);
    }
    let servers = Vec::from_iter(controllers.iter().map(|controller| &*controller.url)).join(",");
    let client = &Client::new(&servers, token)?;
    let mut agents = Vec::new();
    if flags.real {
        agents = (0..flags.hosts).map(|number| launcher.agent(&servers, number)).collect::<Result<_>>()?;
        client.await_hosts(agents.len()).await?;
    }
    callers::submit(client, flags).await?;
    fleet.join(&servers, token, flags.hosts - agents.len() as u32)?;
    sleep(Duration::from_secs(flags.warm_up)).await;

    let before = controllers[0].cpu_seconds()?;
    let watch = async { tokio::join!(callers::time_requests(client, spell), print_fullness(&fleet, flags)).0 };
    let ((usual, seconds), after) = (rate(client, watch).await?, controllers[0].cpu_seconds()?);
    let [user, kernel] = [0, 1].map(|nth| (after[nth] - before[nth]) / seconds);
    let [user_ms, kernel_ms] = [user, kernel].map(|cores| 1e3 * cores / usual);
    println!(
        "{usual:.0} verdicts/s on {:.2} cores: {user_ms:.3} ms each and {kernel_ms:.3} in the kernel",
        user + kernel
    );
    controllers[0].print_totals().await?;
    if flags.model_s3 {
        let ([carried], all) = (controllers[0].metrics(["carried_bytes"]).await?, bucket.result_bytes.load(Relaxed));
        println!("the leader carried {:.3}% of {} MB of results", 100.0 * carried / all as f64, all / 1_000_000);
    }

    if let Some(fault) = flags.fault {
        let open = client.batches().await?.iter().filter(|batch| batch.state == BatchState::Running).count();
        println!("{open} batches are open at the fault");
        let mut share = 1.0;
        let suffer = async {
            match fault {
                Fault::KillLeader => drop(controllers.remove(0)),
                Fault::SlowStore => bucket.is_slow.store(true, Relaxed),
                Fault::LoseHosts => {
                    fleet.silent.store((flags.hosts / 10).into(), Relaxed);
                    agents.truncate(agents.len() - agents.len() / 10);
                    share = 0.9;
                }
            }
            let survivors = (share * f64::from(flags.hosts)).ceil() as usize;
            tokio::join!(callers::time_recovery(client, survivors), sleep(spell)).0
        };
        let (since, seconds) = rate(client, suffer).await?;
        let cost = seconds * (1.0 - since / (share * usual));
        println!("after the fault: {since:.0} verdicts/s, which is {cost:.1} s short of the remaining hosts' share");
        controllers[0].print_totals().await?;
    }
    if flags.check {
        fleet.hurries.store(true, Relaxed);
        bucket.is_slow.store(false, Relaxed);
        callers::check_verdicts(client, flags).await?;
    }
    Ok(())
}
