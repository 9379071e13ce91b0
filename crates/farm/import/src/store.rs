//! The stores of formats 1 to 4: ordered keys, with a head that every commit compared and replaced.

use super::{embedded::Embedded, etcd::Etcd};
use futures_util::future::try_join_all;
use lockstep_api::{ErrorKind, Result};
use lockstep_state::{Records, Write, under};
use std::ops::Range;

pub const HEAD: &str = "head";
pub const MARK: &str = "mark";
/// All that is of use now. Other keys under a farm's prefix may be those of a farm whose prefix is longer.
const KEYS: [&str; 2] = [MARK, "tries"];
const FOLDERS: [&str; 16] = [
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
];
const PAGE_KEYS: usize = 2000;
/// etcd limits an answer only by keys, and says nothing until it has all of it. So pages begin short, and grow to this size.
const PAGE_BYTES: usize = 2 << 20;
const FIRST_PAGE_KEYS: usize = 64;

pub type Page = Vec<(String, Vec<u8>)>;

pub enum OldStore {
    Embedded(Embedded),
    Etcd(Etcd),
}

fn only(key: &str) -> Range<String> {
    key.to_owned()..format!("{key}\0")
}

impl OldStore {
    pub(super) async fn range(&self, keys: Range<String>, limit: usize) -> Result<Page> {
        match self {
            Self::Embedded(store) => store.range(keys, limit).await,
            Self::Etcd(store) => store.range(keys, limit).await,
        }
    }

    pub async fn head(&self) -> Result<Option<Vec<u8>>> {
        Ok(self.range(only(HEAD), 1).await?.pop().map(|(_, value)| value))
    }

    /// Replaces the head, if that is as expected.
    pub async fn swap(&self, expected: Option<&[u8]>, head: &[u8]) -> Result<bool> {
        match self {
            Self::Embedded(store) => store.swap(expected.map(<[u8]>::to_vec), head.to_vec()).await,
            Self::Etcd(store) => store.swap(expected, head).await,
        }
    }

    pub async fn records(&self) -> Result<Records> {
        let ranges = KEYS.into_iter().map(only).chain(FOLDERS.into_iter().map(under));
        let (pages, mut records) = (try_join_all(ranges.map(|keys| self.pages(keys))).await?, Records::default());
        let put = |(key, value): (String, Vec<u8>)| Write::Put(key, String::from_utf8_lossy(&value).into_owned());
        records.apply(pages.into_iter().flatten().map(put));
        Ok(records)
    }

    pub(super) async fn pages(&self, keys: Range<String>) -> Result<Page> {
        let (mut records, mut limit) = (Page::new(), FIRST_PAGE_KEYS);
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
