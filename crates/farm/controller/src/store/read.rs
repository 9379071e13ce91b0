//! Reading records, from any kind of store.

use super::{Page, only, under};
use futures_util::future::BoxFuture;
use lockstep_api::Result;
use serde::de::DeserializeOwned;
use std::ops::Range;

/// What a range is expected to hold, for a store that reads in pages.
pub enum Expected {
    One,
    Small,
    Any,
}

pub trait Read: Send + Sync {
    /// The keys in a range, in order, with their values. Writes that land meanwhile may show in part.
    fn read(&self, keys: Range<String>, expected: Expected) -> BoxFuture<'_, Result<Page>>;
}

impl dyn Read + '_ {
    pub async fn get<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        let found = self.read(only(key), Expected::One).await?.pop();
        Ok(found.map(|(_, value)| serde_json::from_slice(&value)).transpose()?)
    }

    /// The small records in a short range of keys.
    pub async fn values<T: DeserializeOwned>(&self, keys: Range<String>) -> Result<Vec<T>> {
        self.read(keys, Expected::Small).await?.iter().map(|(_, value)| Ok(serde_json::from_slice(value)?)).collect()
    }

    /// All of a folder's records, by name.
    pub async fn all<T: DeserializeOwned>(&self, folder: &str) -> Result<Vec<(String, T)>> {
        let record =
            |(key, value): (String, Vec<u8>)| Ok((key[folder.len()..].to_owned(), serde_json::from_slice(&value)?));
        self.read(under(folder), Expected::Any).await?.into_iter().map(record).collect()
    }
}
