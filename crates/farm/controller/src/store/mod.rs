//! Where the queue, placements and verdicts are kept: ordered keys, and writes guarded by one compare-and-swap.

mod embedded;
mod etcd;

pub use etcd::EtcdTls;

use lockstep_api::Result;
use serde::{Serialize, de::DeserializeOwned};
use std::{ops::Range, path::Path};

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
    /// Deletes every key in a folder, whose name ends with a slash.
    DeleteUnder(String),
}

impl Write {
    pub fn put(key: String, value: &impl Serialize) -> Self {
        Self::Put(key, serde_json::to_vec(value).expect("records are plain data"))
    }

    /// Whether both may touch one key, which etcd refuses within a transaction.
    pub fn overlaps(&self, other: &Self) -> bool {
        let (this, other) = (self.key(), other.key());
        this.starts_with(other) || other.starts_with(this)
    }

    /// Whether an earlier write can be left out of a transaction that has this one.
    pub fn replaces(&self, earlier: &Self) -> bool {
        self.key() == earlier.key()
    }

    fn key(&self) -> &str {
        let (Self::Put(key, _) | Self::Delete(key) | Self::DeleteUnder(key)) = self;
        key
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
    pub fn in_etcd(endpoints: &[String], prefix: &str, tls: EtcdTls) -> Result<Self> {
        Ok(Self(Backend::Etcd(etcd::Etcd::new(endpoints, prefix, tls)?)))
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

    /// Drops the history from before a revision that an earlier call gave, and gives the present one.
    pub(crate) async fn compact(&self, before: Option<String>) -> Result<Option<String>> {
        match &self.0 {
            Backend::Embedded(_) => Ok(None),
            Backend::Etcd(store) => store.compact(before).await,
        }
    }

    pub(crate) async fn head(&self) -> Result<Option<Vec<u8>>> {
        Ok(self.range(HEAD.to_owned()..format!("{HEAD}\0"), 1).await?.pop().map(|(_, value)| value))
    }

    /// If the head is `expected`, replaces it and makes the writes, atomically and durably.
    pub(crate) async fn swap(&self, expected: Option<&[u8]>, head: &[u8], writes: &[Write]) -> Result<bool> {
        let writes = [writes, &[Write::Put(HEAD.to_owned(), head.to_vec())]].concat();
        match &self.0 {
            Backend::Embedded(store) => store.swap(expected.map(<[u8]>::to_vec), writes).await,
            Backend::Etcd(store) => store.swap(expected, &writes).await,
        }
    }

    /// Up to `limit` of a folder's records, from the name `from` on.
    pub(crate) async fn page<T: DeserializeOwned>(
        &self,
        folder: &str,
        from: &str,
        limit: usize,
    ) -> Result<Vec<(String, T)>> {
        let entries = self.range(format!("{folder}{from}")..under(folder).end, limit).await?.into_iter();
        entries.map(|(key, value)| Ok((key[folder.len()..].to_owned(), serde_json::from_slice(&value)?))).collect()
    }

    /// All of a folder's records, by name.
    pub(crate) async fn all<T: DeserializeOwned>(&self, folder: &str) -> Result<Vec<(String, T)>> {
        let mut records: Vec<(String, T)> = Vec::new();
        loop {
            let from = records.last().map_or_else(String::new, |(name, _)| format!("{name}\0"));
            let page = self.page(folder, &from, PAGE_KEYS).await?;
            let is_last = page.len() < PAGE_KEYS;
            records.extend(page);
            if is_last {
                return Ok(records);
            }
        }
    }
}
