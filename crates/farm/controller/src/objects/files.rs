//! Objects that are named by their digests.

use super::{Objects, altered, date_s, failed, found, missing, unless_gone, unreadable};
use futures_util::{StreamExt, TryStreamExt, future, stream};
use lockstep_api::{ByteStream, Result, upload};
use object_store::{ObjectStoreExt, path::Path};
use serde::{Serialize, de::DeserializeOwned};
use std::{ops::Range, os::unix::fs::MetadataExt};

const FILES: &str = "v1/files";
const BATCHES: &str = "v1/batches";
const LOOKS_AT_ONCE: usize = 16;

fn file(digest: &str) -> Path {
    Path::from(format!("{FILES}/{digest}"))
}

fn folder_of(batch: &str) -> Path {
    Path::from(format!("{BATCHES}/{batch}"))
}

impl Objects {
    async fn put_by_digest(&self, folder: &Path, bytes: Vec<u8>) -> Result<String> {
        let digest = blake3::hash(&bytes).to_string();
        self.write_bytes(&format!("{folder}/{digest}").into(), bytes).await?;
        Ok(digest)
    }

    async fn read_by_digest<T: DeserializeOwned>(&self, folder: &Path, digest: &str) -> Result<T> {
        let path = Path::from(format!("{folder}/{digest}"));
        let bytes = found(self.read_bytes(&path).await)?.ok_or_else(|| missing(&path))?;
        if blake3::hash(&bytes).to_hex().as_str() != digest {
            return Err(altered(&path));
        }
        serde_json::from_slice(&bytes).map_err(|error| unreadable(&path, error))
    }
}

/// Files, which any batch or cluster may share.
impl Objects {
    /// The date at which a file was stored, if it is there.
    pub(crate) async fn file_date_s(&self, digest: &str) -> Result<Option<u64>> {
        let file = found(self.store.head(&file(digest)).await.map_err(failed))?;
        Ok(file.as_ref().map(date_s))
    }

    /// One of these files that is not there, if any is not.
    pub(crate) async fn missing_file(&self, digests: Vec<String>) -> Result<Option<String>> {
        let look = |digest: String| async move { Ok(self.file_date_s(&digest).await?.is_none().then_some(digest)) };
        stream::iter(digests).map(look).buffer_unordered(LOOKS_AT_ONCE).try_filter_map(future::ok).try_next().await
    }

    /// The agent that fetches it checks it.
    pub(crate) async fn file(&self, digest: &str) -> Result<ByteStream> {
        self.read(&file(digest)).await
    }

    pub(crate) async fn file_bytes(&self, digest: &str) -> Result<u64> {
        Ok(self.store.head(&file(digest)).await.map_err(failed)?.size)
    }

    pub(crate) async fn part_of_file(&self, digest: &str, bytes: Range<u64>) -> Result<bytes::Bytes> {
        self.store.get_range(&file(digest), bytes).await.map_err(failed)
    }

    pub(crate) async fn put_file(&self, digest: &str, body: ByteStream) -> Result<()> {
        self.write(file(digest), upload::checked(digest, body)).await
    }

    /// Stores a value as a file, and gives its digest.
    pub(crate) async fn put_value(&self, value: &impl Serialize) -> Result<String> {
        self.put_by_digest(&FILES.into(), serde_json::to_vec(value)?).await
    }

    pub(crate) async fn value<T: DeserializeOwned>(&self, digest: &str) -> Result<T> {
        self.read_by_digest(&FILES.into(), digest).await
    }

    /// The digests of the files that were stored between two dates.
    pub(crate) async fn files_from(&self, dates_s: &Range<u64>) -> Result<Vec<String>> {
        let old = self.list(&FILES.into()).await?.into_iter().filter(|file| dates_s.contains(&date_s(file)));
        let names = old.filter_map(|file| file.location.filename().map(str::to_owned));
        Ok(names.filter(|name| upload::is_digest(name)).collect())
    }

    /// Deletes what a controller was still writing when it was killed, before a date. The library names it `<digest>#<n>`.
    pub(crate) async fn delete_unfinished_files(&self, before_s: u64) -> Result<()> {
        let Some(folder) = self.folder.as_ref().map(|folder| folder.join(FILES)) else { return Ok(()) };
        let is_unfinished = |name: &str| name.split_once('#').is_some_and(|(digest, _)| upload::is_digest(digest));
        let delete = async {
            let mut files = tokio::fs::read_dir(folder).await?;
            while let Some(file) = files.next_entry().await? {
                if file.file_name().to_str().is_some_and(is_unfinished)
                    && file.metadata().await?.mtime() < before_s as i64
                {
                    tokio::fs::remove_file(file.path()).await?;
                }
            }
            Ok(())
        };
        unless_gone(delete.await)
    }

    pub(crate) async fn delete_file(&self, digest: &str) -> Result<()> {
        self.delete(&file(digest)).await
    }
}

/// What belongs to one batch, and goes with it.
impl Objects {
    /// Stores JSON, and gives its digest.
    pub(crate) async fn put_in_batch(&self, batch: &str, json: Vec<u8>) -> Result<String> {
        self.put_by_digest(&folder_of(batch), json).await
    }

    pub(crate) async fn in_batch<T: DeserializeOwned>(&self, batch: &str, digest: &str) -> Result<T> {
        self.read_by_digest(&folder_of(batch), digest).await
    }

    /// The digest of what was stored last.
    pub(crate) async fn latest_in_batch(&self, batch: &str) -> Result<Option<String>> {
        let latest = self.list(&folder_of(batch)).await?.into_iter().max_by_key(|object| object.last_modified);
        Ok(latest.and_then(|object| object.location.filename().map(str::to_owned)))
    }

    pub(crate) async fn delete_in_batch(&self, batch: &str, digest: &str) -> Result<()> {
        self.delete(&format!("{}/{digest}", folder_of(batch)).into()).await
    }

    pub(crate) async fn delete_batch(&self, batch: &str) -> Result<()> {
        self.delete_folder(&folder_of(batch)).await?;
        self.flush_deletions(BATCHES).await
    }
}
