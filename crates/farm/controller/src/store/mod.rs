//! Where the queue, placements and verdicts are kept: ordered keys, and writes guarded by one compare-and-swap.

mod embedded;
mod etcd;

pub use etcd::{Compaction, EtcdTls};

use lockstep_api::Result;
use serde::{Serialize, de::DeserializeOwned};
use std::{convert::Infallible, ops::Range, path::Path};

/// The key that every commit compares and replaces.
const HEAD: &str = "head";
const PAGE_KEYS: usize = 2000;

pub struct Store(Backend);

enum Backend {
    Embedded(embedded::Embedded),
    Etcd(etcd::Etcd),
}

#[derive(Clone, Debug)]
pub(crate) enum Write {
    Put(String, Vec<u8>),
    Delete(String),
    DeleteRange(Range<String>),
}

impl Write {
    pub fn put(key: String, value: &impl Serialize) -> Self {
        Self::Put(key, serde_json::to_vec(value).expect("records are plain data"))
    }

    /// Deletes every key in a folder, whose name ends with a slash.
    pub fn delete_under(folder: &str) -> Self {
        Self::DeleteRange(under(folder))
    }

    /// Whether both may touch one key, which etcd refuses within a transaction.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.touches(other.first_key()) || other.touches(self.first_key())
    }

    /// Whether an earlier write can be left out of a transaction that has this one.
    pub fn replaces(&self, earlier: &Self) -> bool {
        !matches!(earlier, Self::DeleteRange(_)) && self.touches(earlier.first_key())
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

impl Store {
    /// A store that ends with the process.
    pub fn in_memory() -> Self {
        Self(Backend::Embedded(embedded::Embedded::in_memory()))
    }

    /// A store in one file, for one controller.
    pub fn in_file(path: &Path) -> Result<Self> {
        Ok(Self(Backend::Embedded(embedded::Embedded::in_file(path)?)))
    }

    /// A store in etcd, under `prefix`, for any number of controllers.
    pub fn in_etcd(endpoints: &[String], prefix: &str, tls: EtcdTls, compaction: Compaction) -> Result<Self> {
        Ok(Self(Backend::Etcd(etcd::Etcd::new(endpoints, prefix, tls, compaction)?)))
    }

    /// Whether another controller could be using it.
    pub(crate) fn is_shared(&self) -> bool {
        matches!(self.0, Backend::Etcd(_))
    }

    async fn range(&self, keys: Range<String>, limit: usize) -> Result<Vec<(String, Vec<u8>)>> {
        match &self.0 {
            Backend::Embedded(store) => store.range(keys, limit).await,
            Backend::Etcd(store) => store.range(keys, limit).await,
        }
    }

    /// etcd keeps every old value until it is told not to, and stops when they fill its quota.
    pub(crate) async fn keep_compacting(&self) -> Infallible {
        match &self.0 {
            Backend::Embedded(_) => std::future::pending().await,
            Backend::Etcd(store) => store.keep_compacting().await,
        }
    }

    /// Frees what it may of a store that is full, so that writes are worth another try.
    pub(crate) async fn make_room(&self) -> Result<()> {
        match &self.0 {
            Backend::Embedded(_) => Ok(()),
            Backend::Etcd(store) => store.make_room().await,
        }
    }

    async fn bytes(&self, key: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.range(key.to_owned()..format!("{key}\0"), 1).await?.pop().map(|(_, value)| value))
    }

    pub(crate) async fn head(&self) -> Result<Option<Vec<u8>>> {
        self.bytes(HEAD).await
    }

    pub(crate) async fn get<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        Ok(self.bytes(key).await?.as_deref().map(serde_json::from_slice).transpose()?)
    }

    /// If the head is `expected`, replaces it and makes the writes, atomically and durably.
    pub(crate) async fn swap(&self, expected: Option<&[u8]>, head: &[u8], writes: &[Write]) -> Result<bool> {
        let writes = [writes, &[Write::Put(HEAD.to_owned(), head.to_vec())]].concat();
        match &self.0 {
            Backend::Embedded(store) => store.swap(expected.map(<[u8]>::to_vec), writes).await,
            Backend::Etcd(store) => store.swap(expected, &writes).await,
        }
    }

    /// The records in a short range of keys. etcd counts all the keys of a range, however few are asked for.
    pub(crate) async fn values<T: DeserializeOwned>(&self, keys: Range<String>) -> Result<Vec<T>> {
        self.range(keys, PAGE_KEYS).await?.iter().map(|(_, value)| Ok(serde_json::from_slice(value)?)).collect()
    }

    /// All of a folder's records, by name.
    pub(crate) async fn all<T: DeserializeOwned>(&self, folder: &str) -> Result<Vec<(String, T)>> {
        let mut records: Vec<(String, T)> = Vec::new();
        loop {
            let from = records.last().map_or_else(String::new, |(name, _)| format!("{name}\0"));
            let page = self.range(format!("{folder}{from}")..under(folder).end, PAGE_KEYS).await?;
            for (key, value) in &page {
                records.push((key[folder.len()..].to_owned(), serde_json::from_slice(value)?));
            }
            if page.len() < PAGE_KEYS {
                return Ok(records);
            }
        }
    }
}
