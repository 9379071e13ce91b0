//! Where the queue, placements and verdicts are kept: ordered keys, and writes guarded by one compare-and-swap.

mod embedded;
mod etcd;
mod head;
mod read;

pub use etcd::{Compaction, EtcdTls};
pub(crate) use head::{Gap, Head, Logged, Moment, Run};
pub(crate) use read::{Expected, Read};

use futures_util::{
    FutureExt,
    future::{BoxFuture, try_join_all},
};
use head::HEAD;
use lockstep_api::{Error, ErrorKind, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{convert::Infallible, ops::Range, path::Path, sync::Arc};
use tokio::sync::watch;

/// The version of every record in the store. Each format only adds to the one before, so all open as they are.
pub(crate) const FORMAT: u32 = 4;
/// The key that says which farm a store is.
pub(crate) const MARK: &str = "mark";
/// These and the head are all that a farm has ever stored. Other keys under its prefix, as of a farm whose prefix is longer, are left alone.
const KEYS: [&str; 4] = ["alone", MARK, "swept", "tries"];
const FOLDERS: &[&str] = &[
    "batch/",
    "chunk/",
    "cluster/",
    "discarded/",
    "ended/",
    "ending/",
    "fork/",
    "host/",
    "kept/",
    "loss/",
    "owner/",
    "proven/",
    "trunk/",
    "uploads/",
    "verdict/",
    "void/",
    #[cfg(test)]
    "k/",
];
/// It is only ever deleted.
const ASKED: &str = "discarded/asked";
const PAGE_KEYS: usize = 2000;
/// etcd limits an answer only by keys, and says nothing until it has all of it. So pages begin short, and grow to this size.
const PAGE_BYTES: usize = 2 << 20;
const FIRST_PAGE_KEYS: usize = 64;

pub struct Store {
    backend: Arc<Backend>,
    /// A leader's last commit, which all that it reads must include.
    committed: Option<watch::Receiver<Head>>,
}

pub(crate) type Page = Vec<(String, Vec<u8>)>;

enum Backend {
    Embedded(embedded::Embedded),
    Etcd(etcd::Etcd),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Write {
    Put(String, String),
    Delete(String),
    DeleteRange(Range<String>),
}

impl Write {
    pub fn put(key: String, value: &impl Serialize) -> Self {
        Self::Put(key, serde_json::to_string(value).expect("records are plain data"))
    }

    /// Deletes every key in a folder, whose name ends with a slash.
    pub fn delete_under(folder: &str) -> Self {
        Self::DeleteRange(under(folder))
    }

    /// Deletes each of the farm's keys but the head.
    pub fn delete_all() -> Vec<Self> {
        own_ranges().map(Self::DeleteRange).collect()
    }

    pub fn is_own(&self) -> bool {
        let key = self.first_key();
        KEYS.contains(&key.as_str()) || FOLDERS.iter().any(|folder| key.starts_with(folder))
    }

    /// Changes nothing, but makes work of a caller's removal or drain, whose other writes look like housekeeping.
    pub fn asked_for() -> Self {
        Self::Delete(ASKED.to_owned())
    }

    /// Whether it makes or changes a batch or a cluster, or was asked for. The rest is housekeeping, which can be done again.
    pub fn is_work(&self) -> bool {
        match self {
            Self::Put(key, _) => key.starts_with("batch/") || key.starts_with("cluster/"),
            Self::Delete(key) => key == ASKED,
            Self::DeleteRange(_) => false,
        }
    }

    /// Whether it stores anything but what an idle leader does.
    pub fn holds_work(&self) -> bool {
        let is_idle = |key: &str| KEYS.contains(&key) || key.starts_with("host/");
        matches!(self, Self::Put(key, _) if !is_idle(key))
    }

    /// Whether both may touch one key, which etcd refuses within a transaction.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.touches(other.first_key()) || other.touches(self.first_key())
    }

    /// Whether an earlier write can be left out of a transaction that has this one.
    pub fn replaces(&self, earlier: &Self) -> bool {
        !matches!(earlier, Self::DeleteRange(_)) && self.touches(earlier.first_key())
    }

    pub fn bytes(&self) -> usize {
        self.first_key().len() + if let Self::Put(_, value) = self { value.len() } else { 0 }
    }

    fn first_key(&self) -> &String {
        let (Self::Put(key, _) | Self::Delete(key) | Self::DeleteRange(Range { start: key, .. })) = self;
        key
    }

    fn touches(&self, key: &String) -> bool {
        match self {
            Self::Put(own, _) | Self::Delete(own) => own == key,
            Self::DeleteRange(keys) => keys.contains(key),
        }
    }
}

/// The keys in a folder: `0` is the character after `/`.
fn under(folder: &str) -> Range<String> {
    folder.to_owned()..format!("{}0", folder.strip_suffix('/').expect("a folder's name ends with a slash"))
}

fn own_ranges() -> impl Iterator<Item = Range<String>> {
    KEYS.into_iter().map(only).chain(FOLDERS.iter().copied().map(under))
}

fn only(key: &str) -> Range<String> {
    key.to_owned()..format!("{key}\0")
}

impl Store {
    fn new(backend: Backend) -> Self {
        Self { backend: Arc::new(backend), committed: None }
    }

    /// A store that ends with the process.
    pub fn in_memory() -> Self {
        Self::new(Backend::Embedded(embedded::Embedded::in_memory()))
    }

    /// A store in one file, for one controller.
    pub fn in_file(path: &Path) -> Result<Self> {
        Ok(Self::new(Backend::Embedded(embedded::Embedded::in_file(path)?)))
    }

    /// A store in etcd, under `prefix`, for any number of controllers.
    pub fn in_etcd(endpoints: &[String], prefix: &str, tls: EtcdTls, compaction: Compaction) -> Result<Self> {
        Ok(Self::new(Backend::Etcd(etcd::Etcd::new(endpoints, prefix, tls, compaction)?)))
    }

    /// Whether another controller could be using it.
    pub(crate) fn is_shared(&self) -> bool {
        matches!(*self.backend, Backend::Etcd(_))
    }

    /// What tells it from another farm's in the same etcd.
    pub(crate) fn name(&self) -> &str {
        match &*self.backend {
            Backend::Embedded(_) => "embedded",
            Backend::Etcd(store) => store.name(),
        }
    }

    /// The same store, whose reads fail unless they include the last commit.
    pub(crate) fn as_of(&self, committed: Option<watch::Receiver<Head>>) -> Self {
        Self { backend: self.backend.clone(), committed }
    }

    async fn range(&self, keys: Range<String>, limit: usize) -> Result<Page> {
        let committed = self.committed.as_ref().map(|head| head.borrow().clone());
        let ranges = [keys, only(HEAD)];
        let [page, head] = match &*self.backend {
            Backend::Embedded(store) => store.ranges(ranges, limit).await?,
            Backend::Etcd(store) => store.ranges(ranges, limit).await?,
        };
        match committed.is_none_or(|committed| head.first().is_some_and(|(_, head)| committed.is_reached_by(head))) {
            true => Ok(page),
            false => Err(ErrorKind::Unavailable.because("the store has gone back, or another controller leads")),
        }
    }

    /// Returns if another store has taken this one's place, which a leader with nothing to write would not notice.
    pub(crate) async fn displaced(&self) -> Error {
        match &*self.backend {
            Backend::Embedded(store) => store.displaced().await,
            Backend::Etcd(_) => std::future::pending().await,
        }
    }

    /// etcd keeps every old value until it is told not to, and stops when they fill its quota.
    pub(crate) async fn keep_compacting(&self) -> Infallible {
        match &*self.backend {
            Backend::Embedded(_) => std::future::pending().await,
            Backend::Etcd(store) => store.keep_compacting().await,
        }
    }

    /// Frees what it may of a store that is full, so that writes are worth another try.
    pub(crate) async fn make_room(&self) -> Result<()> {
        match &*self.backend {
            Backend::Embedded(_) => Ok(()),
            Backend::Etcd(store) => store.make_room().await,
        }
    }

    pub(crate) async fn head(&self) -> Result<Option<Vec<u8>>> {
        Ok(self.range(only(HEAD), 1).await?.pop().map(|(_, value)| value))
    }

    pub(crate) async fn get<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        <dyn Read>::get(self, key).await
    }

    pub(crate) async fn all<T: DeserializeOwned>(&self, folder: &str) -> Result<Vec<(String, T)>> {
        <dyn Read>::all(self, folder).await
    }

    /// If the head is `expected`, replaces it and makes the writes, atomically and durably.
    pub(crate) async fn swap(&self, expected: Option<&[u8]>, head: &[u8], writes: &[Write]) -> Result<bool> {
        let writes = [writes, &[Write::Put(HEAD.to_owned(), String::from_utf8_lossy(head).into_owned())]].concat();
        match &*self.backend {
            Backend::Embedded(store) => store.swap(expected.map(<[u8]>::to_vec), writes).await,
            Backend::Etcd(store) => store.swap(expected, &writes).await,
        }
    }

    /// A write for each of the farm's keys but the head.
    pub(crate) async fn contents(&self) -> Result<Vec<Write>> {
        let records =
            try_join_all(own_ranges().map(|keys| self.pages(keys, FIRST_PAGE_KEYS))).await?.into_iter().flatten();
        Ok(records.map(|(key, value)| Write::Put(key, String::from_utf8_lossy(&value).into_owned())).collect())
    }

    async fn pages(&self, keys: Range<String>, mut limit: usize) -> Result<Page> {
        let mut records = Page::new();
        loop {
            let from = records.last().map_or_else(|| keys.start.clone(), |(key, _)| only(key).end);
            let page = match self.range(from..keys.end.clone(), limit).await {
                // These records may be far larger than the last.
                Err(error) if error.kind == ErrorKind::Unavailable && limit > 1 => {
                    limit = limit.div_ceil(8);
                    continue;
                }
                page => page?,
            };
            let is_last = page.len() < limit;
            let bytes: usize = page.iter().map(|(key, value)| key.len() + value.len()).sum();
            limit = (limit * PAGE_BYTES / bytes.max(1)).clamp(1, PAGE_KEYS.min(4 * limit));
            records.extend(page);
            if is_last {
                return Ok(records);
            }
        }
    }
}

impl Read for Store {
    fn read(&self, keys: Range<String>, expected: Expected) -> BoxFuture<'_, Result<Page>> {
        match expected {
            Expected::One => self.range(keys, 1).boxed(),
            // etcd counts all the keys of a range, however few are asked for.
            Expected::Small => self.pages(keys, PAGE_KEYS).boxed(),
            Expected::Any => self.pages(keys, FIRST_PAGE_KEYS).boxed(),
        }
    }
}

#[cfg(test)]
mod tests;
