//! Weighs SlateDB against a log like the controller's, on a folder or on S3: journal/one-truth.md.
//!
//! `slatedb-trial slate|log PLACE TRIAL...`, where PLACE is a new folder, or `s3:PREFIX` with the `AWS_*` variables.

mod log;
mod watched;

use futures_util::future::join_all;
use object_store::{ObjectStore, aws::AmazonS3Builder, local::LocalFileSystem, prefix::PrefixStore};
use slatedb::{Db, WriteBatch};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};
use tokio::time::{sleep, timeout};
use watched::Watched;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;
type Puts = Vec<(String, String)>;

enum Store {
    Slate(Db),
    Log(log::Log),
}

impl Store {
    async fn open(kind: &str, objects: Arc<dyn ObjectStore>) -> Result<Self> {
        if kind == "log" {
            return Ok(Self::Log(log::Log::open(objects).await?));
        }
        let mut settings = slatedb::Settings::default();
        if kind == "slate-1ms" {
            settings.flush_interval = Some(Duration::from_millis(1));
        }
        if kind == "slate-gc" {
            let manifests = settings.garbage_collector_options.as_mut().and_then(|all| all.manifest_options.as_mut());
            let manifests = manifests.expect("it is the default");
            (manifests.interval, manifests.min_age) = (Some(Duration::from_millis(300)), Duration::ZERO);
        }
        Ok(Self::Slate(Db::builder("db", objects).with_settings(settings).build().await?))
    }

    async fn commit(&self, puts: Puts) -> Result<()> {
        match self {
            Self::Log(log) => log.commit(puts).await,
            Self::Slate(db) => {
                let mut batch = WriteBatch::new();
                puts.iter().for_each(|(key, value)| batch.put(key, value));
                Ok(db.write(batch).await?.await_durable().await?)
            }
        }
    }

    async fn keys(&self) -> Result<Vec<String>> {
        match self {
            Self::Log(log) => Ok(log.keys()),
            Self::Slate(db) => {
                let options = slatedb::config::ScanOptions::default().with_read_ahead_bytes(8 << 20);
                let (mut all, mut keys) = (db.scan_with_options(.., &options).await?, Vec::new());
                while let Some(pair) = all.next().await? {
                    keys.push(String::from_utf8(pair.key.to_vec())?);
                }
                Ok(keys)
            }
        }
    }

    async fn close(self) -> Result<()> {
        match self {
            Self::Log(log) => log.snapshot().await,
            Self::Slate(db) => Ok(db.close().await?),
        }
    }
}

/// A value of a verdict's size.
fn put(key: String) -> (String, String) {
    (key, "v".repeat(150))
}

/// Each writer waits for its commit before it makes the next.
async fn commits(store: &Store, objects: &Watched, writers: usize) {
    let began = Instant::now();
    objects.take_counts();
    let writer = async |writer| {
        let mut times = Vec::new();
        while began.elapsed() < Duration::from_secs(3) {
            let asked = Instant::now();
            store.commit(vec![put(format!("verdict/{writer}/{}", times.len()))]).await.unwrap();
            times.push(asked.elapsed());
        }
        times
    };
    let mut times = join_all((0..writers).map(writer)).await.concat();
    times.sort();
    let (rate, at) = (times.len() as f64 / began.elapsed().as_secs_f64(), |share| times[times.len() * share / 100]);
    println!("{writers} writers: {rate:.0}/s, p50 {:.1?}, p99 {:.1?}, {}", at(50), at(99), objects.take_counts());
}

async fn trial(kind: &str, name: &str, place: Arc<dyn ObjectStore>) -> Result<()> {
    let objects = Arc::new(Watched::new(place.clone()));
    let (open, began) = (|| Store::open(kind, objects.clone()), Instant::now());
    let store = open().await?;
    match name {
        "start" => {
            store.commit(vec![put("first".into())]).await?;
            println!("to the first commit: {:.1?}, {}", began.elapsed(), objects.take_counts());
        }
        "commit" => {
            commits(&store, &objects, 1).await;
            commits(&store, &objects, 500).await;
        }
        "idle" => {
            sleep(Duration::from_secs(1)).await;
            objects.take_counts();
            sleep(Duration::from_secs(20)).await;
            println!("in 20 s: {}", objects.take_counts());
        }
        "open" => {
            for group in 0..50 {
                store.commit((0..20_000).map(|key| put(format!("verdict/{group:02}/{key:05}"))).collect()).await?;
            }
            let began = Instant::now();
            store.close().await?;
            let (closed, began) = (began.elapsed(), Instant::now());
            let store = open().await?;
            let opened = began.elapsed();
            let count = store.keys().await?.len();
            println!("closed in {closed:.1?}, opened in {opened:.1?}, {count} keys read by {:.1?}", began.elapsed());
        }
        "race" => {
            let racer = async |racer: usize| {
                let mut confirmed = Vec::new();
                for term in 0..10 {
                    let Ok(store) = open().await else { continue };
                    for key in (0..20).map(|nth| format!("{racer}/{term}/{nth}")) {
                        let Ok(()) = store.commit(vec![put(key.clone())]).await else { break };
                        confirmed.push(key);
                    }
                    sleep(Duration::from_millis(37 * (racer as u64 + term))).await;
                }
                confirmed
            };
            let confirmed = join_all((0..4).map(racer)).await.concat();
            let kept = open().await?.keys().await?;
            let lost = confirmed.iter().filter(|key| !kept.contains(key)).count();
            let stale = store.commit(vec![put("stale".into())]).await.map_err(|error| error.to_string());
            println!("{} confirmed, {lost} lost; the first writer: {stale:?}", confirmed.len());
        }
        "rollback" => {
            store.commit(vec![put("early".into())]).await?;
            let backup = watched::names(&place).await?;
            store.commit(vec![put("late".into())]).await?;
            watched::keep_only(&place, &backup).await?;
            let next = store.commit(vec![put("later".into())]).await.map_err(|error| error.to_string());
            let reopened = timeout(Duration::from_secs(10), async { open().await?.keys().await }).await;
            println!("the running writer: {next:?}; the next: {reopened:?}");
        }
        "full" => {
            store.commit(vec![put("early".into())]).await?;
            objects.is_full.store(true, Relaxed);
            let commit = timeout(Duration::from_secs(10), store.commit(vec![put("late".into())])).await;
            let opened = timeout(Duration::from_secs(10), async { open().await.map(drop) }).await;
            objects.is_full.store(false, Relaxed);
            let after = timeout(Duration::from_secs(10), store.commit(vec![put("later".into())])).await;
            println!("a commit: {commit:?}; opening: {opened:?}; with room again: {after:?}");
        }
        "gc" => {
            store.close().await?;
            for _ in 0..8 {
                let store = open().await?;
                store.commit(vec![put("key".into())]).await?;
                sleep(Duration::from_secs(1)).await;
                store.close().await?;
                let names = watched::names(&place).await?;
                print!("{} ", names.iter().filter(|name| name.extension() == Some("manifest")).count());
            }
            println!("manifests");
        }
        _ => return Err("no such trial".into()),
    }
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    rustls::crypto::ring::default_provider().install_default().expect("it is the first");
    let words = Vec::from_iter(std::env::args());
    let (kind, place) = (&words[1], &words[2]);
    for (nth, name) in words[3..].iter().enumerate() {
        let objects: Arc<dyn ObjectStore> = match place.strip_prefix("s3:") {
            Some(prefix) => Arc::new(PrefixStore::new(AmazonS3Builder::from_env().build()?, format!("{prefix}/{nth}"))),
            None => {
                let folder = format!("{place}/{nth}");
                std::fs::create_dir_all(&folder)?;
                Arc::new(LocalFileSystem::new_with_prefix(folder)?.with_fsync(true))
            }
        };
        print!("{kind} {name}: ");
        if let Err(error) = trial(kind, name, objects).await {
            println!("failed: {error}");
        }
    }
    Ok(())
}
