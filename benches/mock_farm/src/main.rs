//! Starts a real controller, queues batches of uneven size, and has mock agents work them off.
//!
//! The agents run no guests, so the figures are the leader's ceiling. Its CPU time is the figure to compare.

mod agent;

use agent::{Fleet, Mock};
use clap::Parser;
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{Client, Submission};
use lockstep_episode::{Episode, Member};
use procfs::process::Process;
use std::{
    error::Error,
    net::TcpListener,
    path::PathBuf,
    process::Command,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};
use tokio::time::{sleep, timeout};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// A request that takes longer counts as this long.
const PATIENCE: Duration = Duration::from_secs(5);

/// Measures a leader with a queue, under agents that run no guests. The store and the results go to TMPDIR.
#[derive(Parser)]
struct Flags {
    #[arg(long, default_value = "target/release/lockstep")]
    lockstep: PathBuf,
    #[arg(long, default_value_t = 1000)]
    hosts: u64,
    #[arg(long, default_value_t = 32)]
    cores: usize,
    #[arg(long, default_value_t = 5000)]
    batches: u32,
    /// In all batches together. The nth batch has an nth as many as the first.
    #[arg(long, default_value_t = 1_000_000)]
    episodes: u32,
    /// The least and the most seconds that an episode takes.
    #[arg(long, num_args = 2, default_values_t = [10.0, 200.0])]
    episode_seconds: Vec<f64>,
    /// The seconds before it begins to measure.
    #[arg(long, default_value_t = 20)]
    warm_up: u64,
    #[arg(long, default_value_t = 30)]
    seconds: u64,
}

async fn submit(client: &Client, flags: &Flags) -> Result<()> {
    let shares: f64 = (1..=flags.batches).map(|nth| 1.0 / f64::from(nth)).sum();
    let one = async |nth: u32| {
        let member = Member { verdict: true, ..Member::new("m", ["test", &nth.to_string()]) };
        let (episodes, repeat) = (vec![Episode::new("e", vec![member])], f64::from(flags.episodes / nth) / shares);
        let (repeat, jobs, search, retry) = (repeat.ceil() as u32, None, None, None);
        let submission = Submission {
            episodes,
            repeat,
            jobs,
            fresh: false,
            keep_warps: false,
            keep_passes: <_>::default(),
            search,
            retry,
        };
        client.submit(&format!("b{nth}"), &submission).await.map(drop)
    };
    Ok(stream::iter(1..=flags.batches).map(one).buffer_unordered(64).try_collect().await?)
}

/// The sum of each of these metrics over its labels.
async fn metrics<const N: usize>(client: &Client, token: &str, names: [&str; N]) -> Result<[f64; N]> {
    let request = client.http().get(client.servers()[0].join("metrics")?).bearer_auth(token);
    let text = request.send().await?.text().await?;
    let sum = |name| {
        let lines = text.lines().filter(|line| line.starts_with(&format!("lockstep_{name}_total")));
        lines.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).fold(0.0, |sum, value| sum + value)
    };
    Ok(names.map(sum))
}

/// In the program and in the kernel.
fn cpu_seconds(process: &Process) -> Result<[f64; 2]> {
    let stat = process.stat()?;
    Ok([stat.utime, stat.stime].map(|ticks| ticks as f64 / procfs::ticks_per_second() as f64))
}

#[tokio::main]
async fn main() -> Result<()> {
    let (flags, data, token) = (Flags::parse(), tempfile::tempdir()?, lockstep_api::random_name());
    let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string();
    let mut command = Command::new(&flags.lockstep);
    command.args(["controller", "--listen", &address, "--data"]).arg(data.path().join("farm"));
    command.env("LOCKSTEP_TOKEN", &token).env("XDG_STATE_HOME", data.path());
    let controller = scopeguard::guard(command.spawn()?, |mut child| drop(child.kill().and_then(|()| child.wait())));
    let (leader, url) = (Process::new(controller.id() as i32)?, format!("http://{address}"));
    let client = Client::new(&url, &token)?;
    while client.hosts().await.is_err() {
        leader.cwd()?;
        sleep(Duration::from_millis(50)).await;
    }
    submit(&client, &flags).await?;

    let episode_seconds = flags.episode_seconds[0]..=flags.episode_seconds[1];
    let fleet = Fleet { client: Client::new(&url, &token)?, cores: flags.cores, episode_seconds, running: 0.into() };
    let fleet = Arc::new(fleet);
    (0..flags.hosts).for_each(|machine| drop(tokio::spawn(Mock::new(fleet.clone(), machine).run())));
    sleep(Duration::from_secs(flags.warm_up)).await;

    let [earlier] = metrics(&client, &token, ["episodes"]).await?;
    let (began, cpu_before, mut waits, mut running) = (Instant::now(), cpu_seconds(&leader)?, Vec::new(), 0);
    while began.elapsed().as_secs() < flags.seconds {
        let asked = Instant::now();
        timeout(PATIENCE, client.batch("b1")).await.ok().transpose()?;
        waits.push(asked.elapsed());
        running += fleet.running.load(Relaxed);
        sleep(Duration::from_millis(100)).await;
    }
    let names = ["episodes", "hosts_lost", "retries", "overloaded_seconds"];
    let [all, fenced, lost, overloaded] = metrics(&client, &token, names).await?;
    let (verdicts, seconds, cpu) = (all - earlier, began.elapsed().as_secs_f64(), cpu_seconds(&leader)?);
    let [user, kernel] = [0, 1].map(|nth| cpu[nth] - cpu_before[nth]);
    let full = 100.0 * running as f64 / (waits.len() * flags.hosts as usize * flags.cores) as f64;
    waits.sort();
    println!("{fenced} hosts fenced, {lost} attempts lost, {overloaded:.1} s overloaded");
    println!("{:.0} verdicts/s, {full:.1}% of places full", verdicts / seconds);
    println!(
        "leader: {:.2} cores, {:.2} ms a verdict and {:.2} in the kernel, {} MiB at most",
        (user + kernel) / seconds,
        1e3 * user / verdicts,
        1e3 * kernel / verdicts,
        leader.status()?.vmhwm.unwrap_or(0) >> 10
    );
    println!("a batch's status: p50 {:.1?}, p99 {:.1?}", waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
    Ok(())
}
