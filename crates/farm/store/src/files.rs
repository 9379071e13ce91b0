//! Objects that are named by their digests.

use super::{
    Objects, altered,
    damage::{is_failure, is_refusal},
    date_s,
    deleting::delete_on_disk,
    found, missing, seal, unless_gone, unreadable,
};
use futures_util::{StreamExt, TryStreamExt, future, stream};
use lockstep_api::{ByteStream, ErrorKind, Result};
use lockstep_packing::upload;
use lockstep_state::{Lease, read_intact};
use object_store::{ObjectMeta, ObjectStoreExt, path::Path};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::value::RawValue;
use std::{ops::Range, time::Duration};
use tokio::{task::spawn_blocking, time::Instant};

/// The folder of uploads among the objects.
pub const FILES: &str = "v1/files";
const SPARE: &str = "spare";
const BATCHES: &str = "v1/batches";
const LOOKS_AT_ONCE: usize = 16;
/// A larger file is checked only as it is fetched, since a client that asks for it would wait too long.
const MOST_BYTES_CHECKED: u64 = 16 << 20;
/// A damaged file may be fixed in place, or its disk recover.
const RECHECK_GAP: Duration = Duration::from_secs(60);

/// What came of reading a file to its end.
pub struct Check {
    object: ObjectMeta,
    damaged_at: Option<Instant>,
}

fn file(digest: &str) -> Path {
    Path::from(format!("{FILES}/{digest}"))
}

pub(crate) fn folder_of(batch: &str) -> Path {
    Path::from(format!("{BATCHES}/{batch}"))
}

impl Objects {
    async fn put_by_digest(&self, folder: &Path, bytes: Vec<u8>) -> Result<String> {
        let digest = blake3::hash(&bytes).to_string();
        self.write_bytes(&format!("{folder}/{digest}").into(), bytes).await?;
        Ok(digest)
    }

    async fn read_by_digest<T: DeserializeOwned + Send + 'static>(
        &self,
        folder: &Path,
        digest: &str,
        may_be_own: fn(&object_store::Error) -> bool,
    ) -> Result<T> {
        let path = &Path::from(format!("{folder}/{digest}"));
        let fetch = || async move { found(self.read_bytes(path, may_be_own).await)?.ok_or_else(|| missing(path)) };
        let is_intact = |bytes: &Vec<u8>| blake3::hash(bytes).to_hex().as_str() == digest;
        let check = |bytes| future::ready(Some(bytes).filter(is_intact).ok_or_else(|| altered(path)));
        let (bytes, path) = (read_intact(fetch, check).await?, path.clone());
        // A large one takes seconds, in which the leader must renew its lease.
        spawn_blocking(move || serde_json::from_slice(&bytes).map_err(|error| unreadable(&path, error))).await?
    }
}

/// Files, which any batch or cluster may share.
impl Objects {
    /// A file that cannot be opened is as good as none, and an upload replaces it.
    async fn look(&self, digest: &str) -> Result<Option<ObjectMeta>> {
        let path = file(digest);
        match self.reading(&path, is_refusal, || self.store.head(&path)).await {
            Err(error) if error.kind == ErrorKind::Damaged => Ok(None),
            object => found(object),
        }
    }

    /// The date at which a file was stored, if it is there.
    pub async fn file_date_s(&self, digest: &str) -> Result<Option<u64>> {
        Ok(self.look(digest).await?.as_ref().map(date_s))
    }

    /// If this very object has been read, when it was found damaged.
    fn damage_of(&self, digest: &str, object: &ObjectMeta) -> Option<Option<Instant>> {
        self.checked_files.lock().get(digest).filter(|check| check.object == *object).map(|check| check.damaged_at)
    }

    /// The same, but only for a file that is not known to be damaged. A small one is read to see, once.
    pub async fn intact_file_date_s(&self, digest: &str) -> Result<Option<u64>> {
        let Some(object) = self.look(digest).await? else { return Ok(None) };
        if self.damage_of(digest, &object).is_none() && object.size <= MOST_BYTES_CHECKED {
            self.check_file(digest).await?;
        }
        Ok(self.damage_of(digest, &object).flatten().is_none().then(|| date_s(&object)))
    }

    /// Whether a file that was missing or damaged is worth fetching again.
    pub async fn is_file_back(&self, digest: &str) -> Result<bool> {
        let Some(object) = self.look(digest).await? else { return Ok(false) };
        if self.damage_of(digest, &object).flatten().is_some_and(|found| found.elapsed() > RECHECK_GAP) {
            self.check_file(digest).await?;
        }
        Ok(self.intact_file_date_s(digest).await?.is_some())
    }

    async fn check_file(&self, digest: &str) -> Result<()> {
        let read = async { Ok(self.file(digest).await?.try_for_each(|_| future::ok(())).await?) };
        read.await
            .or_else(|error: lockstep_api::Error| if error.kind == ErrorKind::Damaged { Ok(()) } else { Err(error) })
    }

    /// S3 may still describe a file whose contents it has lost.
    async fn note_refusal<T>(&self, digest: &str, read: Result<T>) -> Result<T> {
        if read.as_ref().is_err_and(|error| error.kind == ErrorKind::Damaged)
            && let Some(object) = self.look(digest).await?
        {
            self.checked_files.lock().insert(digest.to_owned(), Check { object, damaged_at: Some(Instant::now()) });
        }
        read
    }

    /// One of these files that is not there or is known to be damaged, if any is.
    pub async fn missing_file(&self, digests: Vec<String>) -> Result<Option<String>> {
        let look = |digest: String| async move {
            let is_there = self.look(&digest).await?.is_some_and(|it| self.damage_of(&digest, &it).flatten().is_none());
            Ok((!is_there).then_some(digest))
        };
        stream::iter(digests).map(look).buffer_unordered(LOOKS_AT_ONCE).try_filter_map(future::ok).try_next().await
    }

    /// Whoever fetches it checks it too. One that is damaged counts as missing from then on, so that clients send it again.
    pub async fn file(&self, digest: &str) -> Result<ByteStream> {
        let (path, objects, digest) = (file(digest), self.clone(), digest.to_owned());
        let object = self.note_refusal(&digest, self.get(&path).await).await?;
        let (meta, mut hasher) = (object.meta.clone(), blake3::Hasher::new());
        if self.damage_of(&digest, &meta).flatten().is_some_and(|found| found.elapsed() <= RECHECK_GAP) {
            return Err(altered(&path));
        }
        let chunks = self.body(&path, object).map(Some).chain(stream::iter([None]));
        let check = move |chunk: Option<std::io::Result<bytes::Bytes>>| {
            let is_intact = match &chunk {
                Some(Ok(bytes)) => {
                    hasher.update(bytes);
                    None
                }
                Some(Err(_)) => objects.check_not_damaged(&path).is_err().then_some(false),
                None => Some(hasher.finalize().to_hex().as_str() == digest).filter(|_| hasher.count() == meta.size),
            };
            if let Some(is_intact) = is_intact {
                let damaged_at = (!is_intact).then(Instant::now);
                damaged_at.inspect(|_| tracing::error!(digest, "a file is damaged, and must be uploaded again"));
                objects.checked_files.lock().insert(digest.clone(), Check { object: meta.clone(), damaged_at });
            }
            future::ready(chunk)
        };
        Ok(chunks.filter_map(check).boxed())
    }

    pub async fn file_bytes(&self, digest: &str) -> Result<u64> {
        let path = file(digest);
        Ok(self.reading(&path, is_refusal, || self.store.head(&path)).await?.size)
    }

    pub async fn part_of_file(&self, digest: &str, bytes: Range<u64>) -> Result<bytes::Bytes> {
        let path = file(digest);
        let part = self.reading(&path, is_refusal, || self.store.get_range(&path, bytes.clone())).await;
        self.note_refusal(digest, part).await
    }

    pub async fn put_file(&self, digest: &str, body: ByteStream) -> Result<()> {
        self.write(file(digest), upload::checked(digest, body), true).await?;
        // S3 dates objects to the second.
        self.checked_files.lock().remove(digest);
        Ok(())
    }

    /// Stores a value as a file, and gives its digest.
    pub async fn put_value(&self, value: &impl Serialize) -> Result<String> {
        self.put_json(serde_json::to_vec(value)?).await
    }

    pub async fn put_json(&self, json: Vec<u8>) -> Result<String> {
        self.put_by_digest(&FILES.into(), json).await
    }

    /// Its owner waits for one that is damaged and nothing is given up, so any failure may count as that.
    pub async fn value<T: DeserializeOwned + Send + 'static>(&self, digest: &str) -> Result<T> {
        self.read_by_digest(&FILES.into(), digest, is_failure).await
    }

    /// The digests of the files that were stored between two dates.
    pub async fn files_from(&self, dates_s: &Range<u64>) -> Result<Vec<String>> {
        let old = self.list(&FILES.into()).await?.into_iter().filter(|file| dates_s.contains(&date_s(file)));
        let names = old.filter_map(|file| file.location.filename().map(str::to_owned));
        Ok(names.filter(|name| upload::is_digest(name)).collect())
    }

    pub async fn has_files(&self) -> Result<bool> {
        Ok(!self.list(&FILES.into()).await?.is_empty())
    }

    /// Deletes what a controller was still writing when it was killed, before a date. It is named `<digest>#<n>`.
    pub async fn delete_unfinished_files(&self, lease: &Lease, before_s: u64) -> Result<()> {
        self.delete_drafts(lease, FILES, upload::is_digest, Duration::from_secs(before_s)).await
    }

    pub async fn delete_unfinished_snapshots(&self, lease: &Lease, before: Duration) -> Result<()> {
        self.delete_drafts(lease, "v1/snapshots", |name| name.ends_with(super::seal::EXTENSION), before).await
    }

    async fn delete_drafts(
        &self,
        lease: &Lease,
        under: &str,
        is_ours: fn(&str) -> bool,
        before: Duration,
    ) -> Result<()> {
        let Some(folder) = self.folder.as_ref().map(|folder| folder.path.join(under)) else { return Ok(()) };
        let is_unfinished = |name: &str| name.split_once('#').is_some_and(|(name, _)| is_ours(name));
        let delete = async {
            let mut files = tokio::fs::read_dir(folder).await?;
            while let Some(file) = files.next_entry().await? {
                if file.file_name().to_str().is_some_and(is_unfinished)
                    && file.metadata().await?.modified()? < std::time::UNIX_EPOCH + before
                {
                    delete_on_disk(lease, file.path()).await?;
                }
            }
            Ok(())
        };
        unless_gone(delete.await)
    }

    pub async fn delete_file(&self, lease: &Lease, digest: &str) -> Result<()> {
        self.checked_files.lock().remove(digest);
        self.delete(lease, &file(digest)).await
    }
}

/// What belongs to one batch, and goes with it.
impl Objects {
    /// Stores JSON, and gives its digest.
    pub async fn put_in_batch(&self, batch: &str, json: Vec<u8>) -> Result<String> {
        self.put_by_digest(&folder_of(batch), json).await
    }

    /// Stores a search's state, and a spare. Each snapshot soon goes, so a copy that lists the objects before it reads them
    /// may get none, but the spare's name stays. Each term has its own, which a deposed leader cannot set back.
    pub async fn put_snapshot(&self, batch: &str, term: u64, json: Vec<u8>) -> Result<String> {
        let spare = folder_of(batch).join(format!("{SPARE}-{term}.{}", seal::EXTENSION));
        let stored = tokio::join!(self.write_sealed_bytes(&spare, json.clone()), self.put_in_batch(batch, json));
        stored.0.and(stored.1)
    }

    /// A batch's snapshot or spare by its name, with its digest.
    pub async fn snapshot(&self, batch: &str, name: &str) -> Result<(String, Box<RawValue>)> {
        if !name.starts_with(SPARE) {
            return Ok((name.to_owned(), self.in_batch(batch, name).await?));
        }
        let path = folder_of(batch).join(name);
        let spare: Box<RawValue> = self.read_if_whole(path.clone()).await?.ok_or_else(|| altered(&path))?;
        Ok((blake3::hash(spare.get().as_bytes()).to_string(), spare))
    }

    pub async fn snapshot_or_its_spare(&self, batch: &str, digest: &str) -> Result<Box<RawValue>> {
        let damage = match self.in_batch(batch, digest).await {
            Err(error) if error.kind == ErrorKind::Damaged => error,
            read => return read,
        };
        for name in self.snapshots(batch).await?.1 {
            match self.snapshot(batch, &name).await {
                Ok((its, spare)) if its == digest => return Ok(spare),
                Err(error) if error.kind != ErrorKind::Damaged => return Err(error),
                _ => {}
            }
        }
        Err(damage)
    }

    pub async fn in_batch<T: DeserializeOwned + Send + 'static>(&self, batch: &str, digest: &str) -> Result<T> {
        self.read_by_digest(&folder_of(batch), digest, is_refusal).await
    }

    /// The names of a search's snapshots, and of its spares.
    pub async fn snapshots(&self, batch: &str) -> Result<(Vec<String>, Vec<String>)> {
        let objects = self.list(&folder_of(batch)).await?;
        let names = objects.iter().filter_map(|object| object.location.filename()).map(str::to_owned);
        Ok(names.partition(|name| !name.starts_with(SPARE)))
    }

    /// The batches' folders whose objects are all from between two dates.
    pub async fn batches_from(&self, dates_s: &Range<u64>) -> Result<Vec<String>> {
        Ok(self.names_from(BATCHES, dates_s).await?.collect())
    }

    pub async fn delete_in_batch(&self, lease: &Lease, batch: &str, digest: &str) -> Result<()> {
        self.delete(lease, &format!("{}/{digest}", folder_of(batch)).into()).await
    }

    pub async fn delete_batch(&self, lease: &Lease, batch: &str) -> Result<()> {
        self.delete_folder(lease, &folder_of(batch)).await?;
        self.flush_deletions(BATCHES).await
    }
}
