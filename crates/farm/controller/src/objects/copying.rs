//! Copies of all the files and results, for backups.

use super::{MARK, Objects, damage::is_refusal, folder::OBJECTS, found};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, future};
use lockstep_api::Result;
use object_store::path::Path;
use parking_lot::Mutex;
use std::sync::Arc;

fn path_of(name: &str) -> Result<Path> {
    Path::parse(name).map_err(|error| lockstep_api::ErrorKind::Damaged.because(error))
}

impl Objects {
    /// The names of all but the mark, which each leader makes, and trunks' snapshots, which are a cache.
    pub(crate) async fn names(&self) -> Result<Vec<String>> {
        let names = self.list(&OBJECTS.into()).await?.into_iter().map(|object| object.location.to_string());
        Ok(names.filter(|name| name != MARK && !name.starts_with("v1/snapshots/")).collect())
    }

    /// Reads an object to its end, and copies it if there is a place for that. Gives its digest, unless it is not there.
    pub(crate) async fn pass_through(&self, name: &str, to: Option<&Self>) -> Result<Option<String>> {
        let (path, hasher) = (path_of(name)?, Arc::new(Mutex::new(blake3::Hasher::new())));
        let Some(object) = found(self.get(&path).await)? else { return Ok(None) };
        let hashing = hasher.clone();
        let body = self.body(&path, object).inspect_ok(move |chunk| _ = hashing.lock().update(chunk));
        match to {
            Some(to) => to.write(path, body.boxed(), false).await?,
            None => body.try_for_each(|_| future::ok(())).await?,
        }
        Ok(Some(hasher.lock().finalize().to_string()))
    }

    pub(crate) async fn whole(&self, name: &str) -> Result<Option<Bytes>> {
        Ok(found(self.patient().read_bytes(&path_of(name)?, is_refusal).await)?.map(Bytes::from))
    }

    pub(crate) async fn put_whole(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.put(&path_of(name)?, bytes).await
    }
}
