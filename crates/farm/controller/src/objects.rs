//! Files and results, in a folder or in S3.
//!
//! | path under `v1/` | contents |
//! |---|---|
//! | `files/<digest>` | an upload, a submission or an episode |
//! | `results/<cluster>/{output,warps}-<part>` | what a part handed in |
//! | `results/<cluster>/{status,record}-<term>` | how the cluster ended, as the leader of that term saw it |
//!
//! A deposed leader may still write here, so nothing that it could write has the name of what its successor writes.

use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{ByteStream, Cluster, ClusterId, Error, ErrorKind, Record, Result, link::Upload};
use object_store::{
    ClientConfigKey, GetResultPayload, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    buffered::BufWriter,
    local::LocalFileSystem,
    path::Path,
    prefix::PrefixStore,
};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    collections::HashSet,
    io,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};
use tokio_util::io::ReaderStream;

const DELETIONS_AT_ONCE: usize = 16;

#[derive(Clone)]
pub struct Objects {
    store: Arc<dyn ObjectStore>,
    /// In a folder, a write that was cut short leaves a file that the library does not list.
    folder: Option<PathBuf>,
    flush: bool,
}

fn failed(error: object_store::Error) -> Error {
    let missing = matches!(error, object_store::Error::NotFound { .. });
    let kind = if missing { ErrorKind::NotFound } else { ErrorKind::Unavailable };
    kind.because(format!("the object store failed: {error}"))
}

fn file(digest: &str) -> Path {
    Path::from_iter(["v1", "files", digest])
}

fn date_s(object: &ObjectMeta) -> u64 {
    object.last_modified.timestamp().try_into().unwrap_or(0)
}

fn results(cluster: ClusterId) -> Path {
    Path::from(format!("v1/results/{cluster}"))
}

fn result(cluster: ClusterId, kind: &str, number: u64) -> Path {
    Path::from(format!("{}/{kind}-{number}", results(cluster)))
}

impl Objects {
    /// A folder, made if need be. Without `flush`, a power loss may take objects with it.
    pub fn in_folder(folder: &std::path::Path, flush: bool) -> Result<Self> {
        std::fs::create_dir_all(folder)?;
        let store = LocalFileSystem::new_with_prefix(folder).map_err(failed)?;
        Ok(Self { store: Arc::new(store.with_fsync(flush)), folder: Some(folder.to_owned()), flush })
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
        Ok(Self { store: Arc::new(PrefixStore::new(store, prefix)), folder: None, flush: false })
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

    async fn read_json<T: DeserializeOwned>(&self, path: &Path) -> Result<T> {
        let bytes = self.store.get(path).await.map_err(failed)?.bytes().await.map_err(failed)?;
        Ok(serde_json::from_slice(&bytes)?)
    }

    async fn write_bytes(&self, path: &Path, bytes: Vec<u8>) -> Result<()> {
        self.store.put(path, bytes.into()).await.map(drop).map_err(failed)
    }

    /// The object appears only if the whole body arrives.
    async fn write(&self, path: Path, mut body: ByteStream) -> Result<()> {
        use tokio::io::AsyncWriteExt;
        let mut writer = BufWriter::new(self.store.clone(), path).with_max_concurrency(4);
        let copied = async {
            while let Some(chunk) = body.try_next().await? {
                writer.put(chunk).await.map_err(failed)?;
            }
            Ok(())
        };
        if let Err(error) = copied.await {
            let _ = writer.abort().await;
            return Err(error);
        }
        writer.shutdown().await.map_err(|error| ErrorKind::Unavailable.because(format!("cannot store it: {error}")))
    }

    async fn list(&self, folder: &Path) -> Result<Vec<ObjectMeta>> {
        self.store.list(Some(folder)).try_collect().await.map_err(failed)
    }

    async fn delete(&self, objects: Vec<ObjectMeta>) -> Result<()> {
        let mut deleted = self.store.delete_stream(stream::iter(objects).map(|object| Ok(object.location)).boxed());
        while let Some(result) = deleted.next().await {
            found(result.map_err(failed))?;
        }
        Ok(())
    }
}

/// Files, by content.
impl Objects {
    /// The date at which a file was stored, if it is there.
    pub(crate) async fn file_date_s(&self, digest: &str) -> Result<Option<u64>> {
        let file = found(self.store.head(&file(digest)).await.map_err(failed))?;
        Ok(file.as_ref().map(date_s))
    }

    pub(crate) async fn file(&self, digest: &str) -> Result<ByteStream> {
        self.read(&file(digest)).await
    }

    pub(crate) async fn put_file(&self, digest: &str, body: ByteStream) -> Result<()> {
        self.write(file(digest), lockstep_api::upload::checked(digest, body)).await
    }

    /// Stores a value as a file, and gives its digest.
    pub(crate) async fn put_value(&self, value: &impl Serialize) -> Result<String> {
        let bytes = serde_json::to_vec(value)?;
        let digest = blake3::hash(&bytes).to_string();
        self.write_bytes(&file(&digest), bytes).await?;
        Ok(digest)
    }

    pub(crate) async fn value<T: DeserializeOwned>(&self, digest: &str) -> Result<T> {
        self.read_json(&file(digest)).await
    }

    /// The digests of the files that were stored before a date.
    pub(crate) async fn files_before(&self, before_s: u64) -> Result<Vec<String>> {
        let old = self.list(&Path::from("v1/files")).await?.into_iter().filter(|file| date_s(file) < before_s);
        Ok(old.filter_map(|file| file.location.filename().map(str::to_owned)).collect())
    }

    /// Deletes what a controller was still writing when it was killed, before a date. The library names it `<digest>#<n>`.
    pub(crate) async fn delete_unfinished_files(&self, before_s: u64) -> Result<()> {
        let Some(folder) = self.folder.as_ref().map(|folder| folder.join("v1/files")) else { return Ok(()) };
        let delete = async {
            let mut files = tokio::fs::read_dir(folder).await?;
            while let Some(file) = files.next_entry().await? {
                if file.file_name().as_bytes().contains(&b'#') && file.metadata().await?.mtime() < before_s as i64 {
                    tokio::fs::remove_file(file.path()).await?;
                }
            }
            Ok(())
        };
        unless_gone(delete.await)
    }

    pub(crate) async fn delete_file(&self, digest: &str) -> Result<()> {
        found(self.store.delete(&file(digest)).await.map_err(failed)).map(drop)
    }
}

/// Results, by cluster.
impl Objects {
    pub(crate) async fn put_upload(&self, cluster: ClusterId, kind: Upload, part: u16, body: ByteStream) -> Result<()> {
        self.write(result(cluster, kind.as_str(), part.into()), body).await
    }

    /// What each part handed in of this kind, one after another, or only the first.
    pub(crate) async fn uploads(&self, cluster: ClusterId, kind: Upload, most: usize) -> Result<Option<ByteStream>> {
        let (objects, parts) = (self.clone(), self.numbers(cluster, kind.as_str()).await?);
        let any = !parts.is_empty();
        let bodies = stream::iter(parts).take(most).then(move |part| {
            let objects = objects.clone();
            async move { objects.read(&result(cluster, kind.as_str(), part)).await.map_err(std::io::Error::from) }
        });
        Ok(any.then(|| bodies.try_flatten().boxed()))
    }

    pub(crate) async fn put_ending(&self, status: &Cluster, record: &Record, term: u64) -> Result<()> {
        let paths = ["status", "record"].map(|kind| result(status.id, kind, term));
        let (status, record) = (serde_json::to_vec(status)?, serde_json::to_vec(record)?);
        tokio::try_join!(self.write_bytes(&paths[0], status), self.write_bytes(&paths[1], record)).map(drop)
    }

    pub(crate) async fn status_in_term(&self, cluster: ClusterId, term: u64) -> Result<Cluster> {
        self.read_json(&result(cluster, "status", term)).await
    }

    pub(crate) async fn status(&self, cluster: ClusterId) -> Result<Cluster> {
        self.latest(cluster, "status").await
    }

    pub(crate) async fn record(&self, cluster: ClusterId) -> Result<Record> {
        self.latest(cluster, "record").await
    }

    /// The clusters that have a result from before a date.
    pub(crate) async fn results_before(&self, before_s: u64) -> Result<HashSet<ClusterId>> {
        let cluster_of = |object: ObjectMeta| {
            let id = object.location.parts().nth(2).and_then(|id| id.as_ref().parse::<ClusterId>().ok());
            std::future::ready(Ok(id.filter(|_| date_s(&object) < before_s)))
        };
        self.store.list(Some(&Path::from("v1/results"))).try_filter_map(cluster_of).try_collect().await.map_err(failed)
    }

    /// They stay deleted through a power loss, so the keys that name them can go next.
    pub(crate) async fn delete_results(&self, clusters: Vec<ClusterId>) -> Result<()> {
        let to_flush = self.folder.as_ref().filter(|_| self.flush && !clusters.is_empty());
        let delete = async |cluster| match &self.folder {
            Some(folder) => unless_gone(tokio::fs::remove_dir_all(folder.join(results(cluster).as_ref())).await),
            None => self.delete(self.list(&results(cluster)).await?).await,
        };
        stream::iter(clusters).map(delete).buffer_unordered(DELETIONS_AT_ONCE).try_collect::<()>().await?;
        let Some(folder) = to_flush else { return Ok(()) };
        unless_gone(async { tokio::fs::File::open(folder.join("v1/results")).await?.sync_all().await }.await)
    }

    /// A leader ends a cluster only if no earlier one's ending was committed, so the latest is the one that counts.
    async fn latest<T: DeserializeOwned>(&self, cluster: ClusterId, kind: &str) -> Result<T> {
        let term = self.numbers(cluster, kind).await?.pop().ok_or_else(|| crate::farm::unknown_cluster(cluster))?;
        self.read_json(&result(cluster, kind, term)).await
    }

    async fn numbers(&self, cluster: ClusterId, kind: &str) -> Result<Vec<u64>> {
        let number = |object: ObjectMeta| object.location.filename()?.strip_prefix(kind)?.get(1..)?.parse().ok();
        let mut numbers: Vec<u64> = self.list(&results(cluster)).await?.into_iter().filter_map(number).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }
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
