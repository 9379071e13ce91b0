//! Files and results, in a folder or in S3.
//!
//! | path under `v1/` | contents |
//! |---|---|
//! | `files/<digest>` | an upload, a submission or an episode |
//! | `batches/<batch>/<digest>` | a chunk of a batch's verdicts, or its search's state |
//! | `results/<cluster>/{output,warps}-<part>.sealed` | what a part handed in |
//! | `results/<cluster>/{status,record}-<term>.sealed` | how the cluster ended, as the leader of that term saw it |
//! | `mark` | which store the objects belong to |
//!
//! Beside `v1/`, `log/<etcd prefix>/<log>/{entry,snapshot}-<number>.sealed` is the second copy of a store in etcd.
//!
//! A deposed leader may still write here, so nothing that it could write has the name of what its successor writes.
//! Every object is checked as it is read, against the digest that is its name or that ends it.

mod files;
mod log;
mod results;
mod seal;

pub(crate) use log::{Changes, Listing, LogObjects};
pub(crate) use results::Ending;

use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{ByteStream, Error, ErrorKind, Result};
use object_store::{
    ClientConfigKey, GetResultPayload, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    buffered::BufWriter,
    local::LocalFileSystem,
    path::Path,
    prefix::PrefixStore,
};
use parking_lot::Mutex;
use std::{collections::HashMap, io, path::PathBuf, sync::Arc, time::Duration};
use tokio::time::Instant;
use tokio_util::{io::ReaderStream, sync::CancellationToken, task::TaskTracker};

const MARK: &str = "v1/mark";
/// How long a stopping controller waits for the object store to drop its unfinished uploads.
const ABORT_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Objects {
    store: Arc<dyn ObjectStore>,
    /// In a folder, a write that was cut short leaves a file that the library does not list.
    folder: Option<PathBuf>,
    flush: bool,
    /// Objects that were lately found altered, and when.
    altered: Arc<Mutex<HashMap<Path, Instant>>>,
    writes: TaskTracker,
    stopping: CancellationToken,
}

fn failed(error: object_store::Error) -> Error {
    let is_missing = matches!(error, object_store::Error::NotFound { .. });
    let kind = if is_missing { ErrorKind::NotFound } else { ErrorKind::Unavailable };
    kind.because(format!("the object store failed: {error}"))
}

fn date_s(object: &ObjectMeta) -> u64 {
    object.last_modified.timestamp().try_into().unwrap_or(0)
}

impl Objects {
    /// A folder, made if need be. Without `flush`, a power loss may take objects with it.
    pub fn in_folder(folder: &std::path::Path, flush: bool) -> Result<Self> {
        std::fs::create_dir_all(folder)?;
        let store = LocalFileSystem::new_with_prefix(folder).map_err(failed)?;
        Ok(Self::new(store.with_fsync(flush), Some(folder.to_owned()), flush))
    }

    /// `bucket` or `bucket/prefix`, with the endpoint and credentials from the usual `AWS_*` variables.
    pub fn in_s3(location: &str) -> Result<Self> {
        let _ = lockstep_api::tls::provider().install_default();
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        let retry = RetryConfig { retry_timeout: Duration::from_secs(15), ..Default::default() };
        // By default a whole request has 30 s, which a large download or a slow reader cannot keep to.
        let timeouts = [(ClientConfigKey::Timeout, "1day"), (ClientConfigKey::ReadTimeout, "30s")];
        let builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
        let store = timeouts
            .into_iter()
            .fold(builder, |builder, (key, time)| builder.with_config(AmazonS3ConfigKey::Client(key), time))
            .build();
        let store = store.map_err(|error| ErrorKind::BadInput.because(error))?;
        Ok(Self::new(PrefixStore::new(store, prefix), None, false))
    }

    fn new(store: impl ObjectStore, folder: Option<PathBuf>, flush: bool) -> Self {
        let (altered, writes, stopping) = Default::default();
        Self { store: Arc::new(store), folder, flush, altered, writes, stopping }
    }

    /// Ends the writes that are under way. S3 would keep their parts, and charge for them, for ever.
    pub async fn abort_writes(&self) {
        self.stopping.cancel();
        self.writes.close();
        let _ = tokio::time::timeout(ABORT_PATIENCE, self.writes.wait()).await;
    }

    async fn read(&self, path: &Path) -> Result<ByteStream> {
        let object = self.store.get(path).await.map_err(failed)?;
        Ok(match object.payload {
            // The library's own stream hands each 8 KiB of a file to another thread, and manages only 120 MB/s.
            GetResultPayload::File(file, _) => {
                ReaderStream::with_capacity(tokio::fs::File::from_std(file), 256 << 10).boxed()
            }
            GetResultPayload::Stream(stream) => stream.map_err(|error| failed(error).into()).boxed(),
        })
    }

    async fn read_bytes(&self, path: &Path) -> Result<Vec<u8>> {
        Ok(self.store.get(path).await.map_err(failed)?.bytes().await.map_err(failed)?.into())
    }

    async fn write_bytes(&self, path: &Path, bytes: Vec<u8>) -> Result<()> {
        self.store.put(path, bytes.into()).await.map(drop).map_err(failed)
    }

    /// The object appears only if the whole body arrives. It cleans up after itself even if its caller has gone.
    async fn write(&self, path: Path, mut body: ByteStream) -> Result<()> {
        use tokio::io::AsyncWriteExt;
        let mut writer = BufWriter::new(self.store.clone(), path).with_max_concurrency(4);
        let stopping = self.stopping.clone();
        let write = async move {
            let next = async |body: &mut ByteStream| {
                let stopped = || ErrorKind::Unavailable.because("the controller is stopping");
                Ok::<_, Error>(stopping.run_until_cancelled(body.try_next()).await.ok_or_else(stopped)??)
            };
            let copied = async {
                while let Some(chunk) = next(&mut body).await? {
                    writer.put(chunk).await.map_err(failed)?;
                }
                Ok(())
            };
            if let Err(error) = copied.await {
                let _ = writer.abort().await;
                return Err(error);
            }
            writer.shutdown().await.map_err(|error| ErrorKind::Unavailable.because(format!("cannot store it: {error}")))
        };
        self.writes.spawn(write).await?
    }

    async fn list(&self, folder: &Path) -> Result<Vec<ObjectMeta>> {
        self.store.list(Some(folder)).try_collect().await.map_err(failed)
    }

    async fn delete(&self, path: &Path) -> Result<()> {
        found(self.store.delete(path).await.map_err(failed)).map(drop)
    }

    async fn delete_folder(&self, path: &Path) -> Result<()> {
        if let Some(folder) = &self.folder {
            return unless_gone(tokio::fs::remove_dir_all(folder.join(path.as_ref())).await);
        }
        self.delete_all(self.list(path).await?.into_iter().map(|object| object.location).collect()).await
    }

    async fn delete_all(&self, paths: Vec<Path>) -> Result<()> {
        let mut deleted = self.store.delete_stream(stream::iter(paths).map(Ok).boxed());
        while let Some(result) = deleted.next().await {
            found(result.map_err(failed))?;
        }
        Ok(())
    }

    /// Makes deletions in a folder last through a power loss, so that the keys that named the objects can go next.
    async fn flush_deletions(&self, path: &str) -> Result<()> {
        let Some(folder) = self.folder.as_ref().filter(|_| self.flush) else { return Ok(()) };
        unless_gone(async { tokio::fs::File::open(folder.join(path)).await?.sync_all().await }.await)
    }

    pub(crate) async fn mark(&self) -> Result<Option<Vec<u8>>> {
        found(self.read_bytes(&MARK.into()).await)
    }

    pub(crate) async fn put_mark(&self, mark: Vec<u8>) -> Result<()> {
        self.write_bytes(&MARK.into(), mark).await
    }
}

fn altered(path: &Path) -> Error {
    ErrorKind::Damaged.because(format!("{path} has been altered in the object store"))
}

/// Refuses what a later build stored, whose meaning may differ even if it parses.
pub(crate) fn check_version(what: &str, version: u32, known: u32) -> Result<()> {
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
fn found<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
