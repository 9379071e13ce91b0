//! Files and results, in a folder or in S3.
//!
//! | path under `v1/` | contents |
//! |---|---|
//! | `files/<digest>` | an upload, a submission or an episode |
//! | `batches/<batch>/<digest>` | a chunk of a batch's verdicts, or its search's state |
//! | `batches/<batch>/spare-<term>.sealed` | that state once more |
//! | `results/<cluster>/{output,warps}-<part>.sealed` | what a shard handed in |
//! | `results/<cluster>/ending-<term>.sealed` | how the cluster ended, as the leader of that term saw it, and a small output |
//! | `snapshots/<name>.sealed` | a saved shard |
//! | `mark` | which farm the objects belong to |
//!
//! Beside `v1/`, `state/` has the farm's log. In a folder, `reserve/` holds room for that. In S3 there may be [twins].
//!
//! A deposed leader may still write here, so nothing that it could write has the name of what its successor writes.
//! Every object is checked as it is read, against the digest that is its name or that ends it.

mod archive;
mod azure;
pub mod budget;
mod copying;
mod credentials;
mod damage;
mod deleting;
mod draft;
mod ending;
mod files;
mod folder;
pub mod identity;
#[cfg(test)]
mod idle;
mod mark;
mod old_log;
mod recent;
mod results;
mod room;
mod s3;
mod seal;
mod state;
mod streaming;
mod transfers;
mod twins;
mod unwritten;
mod walking;

pub use archive::Archive;
pub use copying::Place;
pub use ending::Files;
pub use files::FILES;
pub use folder::make_folder;
pub use folder::{origin, unescape};
pub use mark::Mark;
pub use old_log::{Gap, OldListing, OldLog};
pub use results::{Contents, Ending, unknown_cluster};
pub use room::Sharing as DiskSharing;
pub use state::{STATE, date, new_farm};
pub use twins::twin_name;

use bytes::Bytes;
use damage::is_refusal;
use folder::{Expected, Folder, StateFolder};
use futures_util::{FutureExt, StreamExt, TryStreamExt};
use lockstep_api::{ByteStream, ClusterId, Error, ErrorKind, Result};
use object_store::{
    GetResult, GetResultPayload, ObjectMeta, ObjectStore, ObjectStoreExt, local::LocalFileSystem, path::Path,
    signer::Signer,
};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use std::{
    collections::{HashMap, HashSet},
    io,
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::{OnceCell, Semaphore},
    time::Instant,
};
use tokio_util::{io::ReaderStream, sync::CancellationToken, task::TaskTracker};

const MARK: &str = "v1/mark";
/// How long a stopping controller waits for the object store to drop its unfinished uploads.
const ABORT_PATIENCE: Duration = Duration::from_secs(3);
/// Enough for 5,000 a second, at 50 ms each.
const ENDINGS_AT_ONCE: usize = 256;

#[derive(Clone)]
pub struct Objects {
    store: twins::Twinned,
    /// The bytes of results, snapshots and uploads that have passed through this controller.
    pub carried: Counter,
    signer: Option<Arc<dyn Signer>>,
    budget: Arc<streaming::Budget>,
    teams_budgets: Arc<streaming::TeamsBudgets>,
    /// Bounds the threads or connections that endings take, which the log needs too.
    ending_turns: Arc<Semaphore>,
    /// In a folder, a write that was cut short leaves a file that the library does not list.
    folder: Option<Arc<Folder>>,
    /// Objects that were lately found damaged, and when.
    damaged: Arc<Mutex<HashMap<Path, (Error, Instant)>>>,
    checked_files: Arc<Mutex<HashMap<String, files::Check>>>,
    /// The terms whose endings the store names, for clients' clusters, and for those of batches that have several.
    named_endings: Arc<Mutex<HashMap<ClusterId, u64>>>,
    /// What the probe of conditional writes has found.
    flaw: Arc<OnceCell<Option<Error>>>,
    /// Whether an object that keeps giving 500 is waited for.
    is_patient: bool,
    is_temporary: bool,
    /// Objects that count as missing.
    hidden: Arc<HashSet<String>>,
    unwritten: Arc<unwritten::Unwritten>,
    recent: Arc<recent::Recent>,
    writes: TaskTracker,
    stopping: CancellationToken,
}

fn failed(error: object_store::Error) -> Error {
    let is_missing = matches!(error, object_store::Error::NotFound { .. });
    let kind = if is_missing { ErrorKind::NotFound } else { ErrorKind::Unavailable };
    kind.because(format!("the object store failed: {error}"))
}

/// Only [`room`] makes a failure of a write final. Even "not found" only means that S3 has forgotten an unfinished upload.
fn not_stored(error: impl std::fmt::Display) -> Error {
    ErrorKind::Unavailable.because(format!("the object store failed: {error}"))
}

fn date_s(object: &ObjectMeta) -> u64 {
    object.last_modified.timestamp().try_into().unwrap_or(0)
}

impl Objects {
    /// A folder, made if need be. Without `flush`, a power loss may take objects with it.
    pub fn in_folder(folder: &std::path::Path, flush: bool) -> Result<Self> {
        let folder = Folder::make(folder, flush)?;
        let store = LocalFileSystem::new_with_prefix(&folder.path).map_err(failed)?;
        Ok(Self::new(store, Some(folder)))
    }

    /// The same, for a farm whose agents are on that folder's disk.
    pub fn beside_agents(folder: &std::path::Path, sharing: DiskSharing) -> Result<Self> {
        let objects = Self::in_folder(folder, sharing == DiskSharing::Lasting)?;
        objects.folder.iter().for_each(|folder| folder.room.share(sharing));
        Ok(Self { is_temporary: sharing == DiskSharing::Temporary, ..objects })
    }

    /// `bucket` or `bucket/prefix`, with the endpoint and credentials from the usual `AWS_*` variables.
    pub fn in_s3(location: &str) -> Result<Self> {
        let (store, signer) = s3::open(location)?;
        Ok(Self { signer, ..Self::new(store, None) })
    }

    /// `container` or `container/prefix`, with the account and credentials from the usual `AZURE_*` variables.
    pub fn in_azure(location: &str) -> Result<Self> {
        Ok(Self::new(azure::open(object_store::azure::MicrosoftAzureBuilder::from_env(), location)?, None))
    }

    pub fn new(store: impl ObjectStore, folder: Option<Folder>) -> Self {
        let (damaged, checked_files, named_endings, flaw, writes, stopping) = Default::default();
        let (store, folder) = (twins::Twinned::new(store), folder.map(Arc::new));
        Self {
            store,
            carried: Counter::default(),
            signer: None,
            budget: Arc::default(),
            teams_budgets: Arc::default(),
            ending_turns: Arc::new(Semaphore::new(ENDINGS_AT_ONCE)),
            folder,
            damaged,
            checked_files,
            named_endings,
            flaw,
            is_patient: false,
            is_temporary: false,
            hidden: Arc::default(),
            unwritten: Arc::default(),
            recent: Arc::default(),
            writes,
            stopping,
        }
    }

    pub fn space(&self) -> Option<lockstep_api::Space> {
        lockstep_api::Space::of(&self.folder.as_ref()?.path)
    }

    /// What tells the folder that is there now from any that takes its place.
    pub async fn folder_now(&self) -> StateFolder {
        self.folder.as_ref()?.state_folder().await
    }

    pub fn expect_folder(&self, found: StateFolder) {
        self.folder.iter().for_each(|folder| folder.expect(Expected::Same(found)));
    }

    pub fn expect_no_folder(&self) {
        self.folder.iter().for_each(|folder| folder.expect(Expected::Nothing));
    }

    pub async fn check_same_folder(&self) -> Result<()> {
        let Some(folder) = &self.folder else { return Ok(()) };
        folder.check_same().await
    }

    /// Nothing is written or deleted while this fails.
    pub async fn check_mounted(&self) -> Result<()> {
        let Some(folder) = &self.folder else { return Ok(()) };
        folder.check_mounted().await
    }

    /// Ends the writes that are under way. S3 would keep their parts, and charge for them, for ever.
    pub async fn abort_writes(&self) {
        self.stopping.cancel();
        self.writes.close();
        let _ = tokio::time::timeout(ABORT_PATIENCE, self.writes.wait()).await;
    }

    async fn get(&self, path: &Path) -> Result<GetResult> {
        self.reading(path, is_refusal, || self.store.get(path)).await
    }

    fn body(&self, path: &Path, object: GetResult) -> ByteStream {
        let (objects, path) = (self.clone(), path.clone());
        self.carried.inc_by(object.meta.size);
        let explain = move |error| objects.clone().explain(path.clone(), error).map(Err);
        match object.payload {
            // The library's own stream hands each 8 KiB of a file to another thread, and manages only 120 MB/s.
            GetResultPayload::File(file, _) => {
                let chunk_bytes = object.meta.size.clamp(1, 256 << 10) as usize;
                ReaderStream::with_capacity(tokio::fs::File::from_std(file), chunk_bytes).or_else(explain).boxed()
            }
            GetResultPayload::Stream(stream) => stream.map_err(|error| failed(error).into()).boxed(),
        }
    }

    async fn read_bytes(&self, path: &Path, may_be_own: fn(&object_store::Error) -> bool) -> Result<Vec<u8>> {
        Ok(self.reading(path, may_be_own, || async { self.store.get(path).await?.bytes().await }).await?.into())
    }

    async fn write_bytes(&self, path: &Path, bytes: Vec<u8>) -> Result<()> {
        match &self.folder {
            Some(folder) => folder.put_if_mounted(path.to_string(), bytes).await,
            None => self.put(path, bytes.into()).await,
        }
    }

    async fn put(&self, path: &Path, bytes: Bytes) -> Result<()> {
        let Some(folder) = &self.folder else {
            return self.store.put(path, bytes.into()).await.map(drop).map_err(not_stored);
        };
        self.settle(folder.put(path.as_ref(), bytes, true).await).await.map(drop)
    }

    /// A write to a folder counts only if that is still the farm's.
    async fn settle<T>(&self, written: io::Result<T>) -> Result<T> {
        self.check_mounted().await?;
        written.map_err(not_stored)
    }

    async fn list(&self, folder: &Path) -> Result<Vec<ObjectMeta>> {
        if let Some(object) = self.unwritten.list(folder) {
            return Ok(vec![object]);
        }
        let is_shown = |object: &ObjectMeta| std::future::ready(!self.hidden.contains(object.location.as_ref()));
        self.patient()
            .reading(folder, is_refusal, || self.store.list(Some(folder)).try_filter(is_shown).try_collect())
            .await
    }
}

fn altered(path: &Path) -> Error {
    ErrorKind::Damaged.because(format!("{path} has been altered in the object store"))
}

/// Refuses what a later build stored, whose meaning may differ even if it parses.
pub fn check_version(what: &str, version: u32, known: u32) -> Result<()> {
    let why = || format!("{what} has format version {version}, and this build reads versions up to {known}");
    if version <= known { Ok(()) } else { Err(ErrorKind::Damaged.because(why())) }
}

fn unreadable(path: &Path, error: serde_json::Error) -> Error {
    ErrorKind::Damaged.because(format!("cannot read {path}: {error}"))
}

fn missing(path: &Path) -> Error {
    ErrorKind::Damaged.because(format!("{path} is missing from the object store"))
}

fn unless_gone(deleted: io::Result<()>) -> Result<()> {
    match deleted {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(ErrorKind::Unavailable.because(error)),
        _ => Ok(()),
    }
}

/// Turns "not found" into `None`.
pub fn found<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
