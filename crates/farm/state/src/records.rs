//! Ordered keys with values in JSON.

use lockstep_api::Result;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    collections::BTreeMap,
    ops::{Bound, Range},
    sync::Arc,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Write {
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
}

/// The keys in a folder: `0` is the character after `/`.
pub fn under(folder: &str) -> Range<String> {
    folder.to_owned()..format!("{}0", folder.strip_suffix('/').expect("a folder's name ends with a slash"))
}

/// A copy shares the text of its keys and values.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Records(BTreeMap<Arc<str>, Arc<str>>);

impl Records {
    pub fn apply(&mut self, writes: impl IntoIterator<Item = Write>) {
        for write in writes {
            match write {
                Write::Put(key, value) => drop(self.0.insert(key.into(), value.into())),
                Write::Delete(key) => drop(self.0.remove(key.as_str())),
                Write::DeleteRange(keys) => self.part(&keys).0.keys().for_each(|key| drop(self.0.remove(key))),
            }
        }
    }

    fn range(&self, keys: &Range<String>) -> impl Iterator<Item = (&Arc<str>, &Arc<str>)> + use<'_> {
        let (start, end) = (keys.start.as_str(), keys.end.as_str());
        self.0.range::<str, _>((Bound::Included(start), Bound::Excluded(end.max(start))))
    }

    pub fn part(&self, keys: &Range<String>) -> Self {
        Self(self.range(keys).map(|(key, value)| (key.clone(), value.clone())).collect())
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_any(&self, folder: &str) -> bool {
        self.range(&under(folder)).next().is_some()
    }

    /// The names of a folder's records.
    pub fn names(&self, folder: &str) -> impl Iterator<Item = &str> {
        self.range(&under(folder)).map(|(key, _)| &key[folder.len()..])
    }

    pub(crate) fn text(&self, key: &str) -> Option<&str> {
        self.0.get(key).map(|value| &**value)
    }

    pub fn get<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        Ok(self.0.get(key).map(|value| serde_json::from_str(value)).transpose()?)
    }

    pub fn values<T: DeserializeOwned>(&self) -> Result<Vec<T>> {
        self.0.values().map(|value| Ok(serde_json::from_str(value)?)).collect()
    }

    /// All of a folder's records, by name.
    pub fn all<T: DeserializeOwned>(&self, folder: &str) -> Result<Vec<(String, T)>> {
        let records = self.range(&under(folder));
        records.map(|(key, value)| Ok((key[folder.len()..].to_owned(), serde_json::from_str(value)?))).collect()
    }
}
