//! What clients do meanwhile: they queue the load, time their requests, and check the verdicts.

use crate::{Flags, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{HostState, Outcome, Submission};
use lockstep_client::Client;
use lockstep_episode::{Episode, Member, Warp};
use mock_farm::agent::PROBE;
use std::time::{Duration, Instant};
use tokio::time::sleep;

fn submission(name: &str, command: &[&str], repeat: u32, jobs: Option<u32>) -> Result<Submission> {
    let member = Member { verdict: true, ..Member::new("m", command.iter().copied()) };
    let episode = Episode { warp: Warp::Off, ..Episode::new(name, vec![member]) };
    Ok(serde_json::from_value(serde_json::json!({ "episodes": [episode], "repeat": repeat, "jobs": jobs }))?)
}

pub async fn submit(client: &Client, flags: &Flags) -> Result<()> {
    let share = |nth: u32| f64::from(nth).powf(-flags.skew);
    let shares: f64 = (1..=flags.batches).map(share).sum();
    let one = async |nth: u32| {
        let repeat = (f64::from(flags.episodes) * share(nth) / shares).ceil() as u32;
        let seconds = rand::random_range(flags.episode_seconds()).to_string();
        client.submit(&format!("b{nth}"), &submission("e", &["sleep", &seconds], repeat, flags.jobs)?).await?;
        Ok(())
    };
    stream::iter(1..=flags.batches).map(one).buffer_unordered(64).try_collect().await
}

/// Asks again and again for a while, and prints how long that took.
async fn time<T>(what: &str, spell: Duration, ask: impl AsyncFn() -> Result<T>) -> Result<()> {
    let (end, mut waits) = (Instant::now() + spell, Vec::new());
    while Instant::now() < end {
        let asked = Instant::now();
        // The last counts for as long as it has taken by then.
        tokio::time::timeout_at(end.into(), ask()).await.ok().transpose()?;
        waits.push(asked.elapsed());
        sleep(Duration::from_millis(50)).await;
    }
    waits.sort();
    println!("{what}: p50 {:.1?}, p99 {:.1?}", waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
    Ok(())
}

pub async fn time_requests(client: &Client, spell: Duration) -> Result<()> {
    let probe = async || {
        let id = lockstep_api::random_name();
        client.submit(&id, &submission(PROBE, &["true"], 1, None)?).await?;
        Ok(client.verdicts(&id, true).try_next().await?)
    };
    tokio::try_join!(
        time("a batch's status", spell, async || Ok(client.batch("b1").await?)),
        time("a page of 100 batches", spell, async || Ok(client.page_of_batches(None, Some(100)).await?)),
        time("a new batch's verdict", spell, probe),
    )?;
    Ok(())
}

/// Prints how soon after a fault the farm answers, and knows of each host whether it lives.
pub async fn time_recovery(client: &Client, survivors: usize) -> Result<()> {
    let (began, mut answered) = (Instant::now(), None);
    loop {
        let hosts = client.hosts().await?;
        let answered = *answered.get_or_insert(began.elapsed());
        let count = |state| hosts.iter().filter(|host| host.state == state).count();
        if count(HostState::Up) <= survivors && count(HostState::Silent) == 0 {
            println!("an answer after {answered:.1?}, and each host up or lost after {:.1?}", began.elapsed());
            return Ok(());
        }
        sleep(Duration::from_millis(100)).await;
    }
}

/// Waits for every batch to end, and fails unless each episode has passed exactly once.
pub async fn check_verdicts(client: &Client, flags: &Flags) -> Result<()> {
    let check = async |nth: u32| {
        let id = format!("b{nth}");
        let passes = client.verdicts(&id, true).try_filter(|it| std::future::ready(it.report.outcome == Outcome::Pass));
        let mut repeats: Vec<_> = passes.map_ok(|verdict| verdict.repeat).try_collect().await?;
        repeats.sort_unstable();
        // The client drops a second verdict for one episode, but the batch would count it.
        let batch = client.batch(&id).await?;
        match repeats.into_iter().eq(0..batch.repeat) && batch.passed == batch.episodes {
            true => Result::Ok(batch.episodes),
            false => Err(format!("not every episode has passed once: {batch:?}").into()),
        }
    };
    let counts: Vec<_> = stream::iter(1..=flags.batches).map(check).buffer_unordered(16).try_collect().await?;
    println!("each of {} episodes has one verdict", counts.iter().sum::<u64>());
    Ok(())
}
