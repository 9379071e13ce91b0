//! A leader's records.

pub use lockstep_state::Write;

use crate::journal::Backend;
use lockstep_api::Result;
use lockstep_state::{Records, under};
use serde::de::DeserializeOwned;
use std::ops::Range;

/// It shows all that is durable.
#[derive(Clone, Copy)]
pub struct Store<'a>(pub &'a dyn Backend);

impl Store<'_> {
    /// A copy, so that no commit waits while it is parsed.
    fn part(self, keys: &Range<String>) -> Records {
        self.0.state().records.part(keys)
    }

    pub async fn get<T: DeserializeOwned>(self, key: &str) -> Result<Option<T>> {
        self.0.state().records.get(key)
    }

    pub async fn values<T: DeserializeOwned>(self, keys: Range<String>) -> Result<Vec<T>> {
        self.part(&keys).values()
    }

    /// All of a folder's records, by name.
    pub async fn all<T: DeserializeOwned>(self, folder: &str) -> Result<Vec<(String, T)>> {
        self.part(&under(folder)).all(folder)
    }
}
