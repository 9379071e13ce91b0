//! Deleting objects. A restore may bring any of them back once the lease is over, so each request needs that fresh.

use super::{Objects, failed, found, unless_gone};
use futures_util::{StreamExt, stream};
use lockstep_api::Result;
use lockstep_state::Lease;
use object_store::{ObjectStore, path::Path};
use rustix::fs::{AtFlags, CWD, unlinkat};
use std::{fs, io, path::PathBuf};

/// A thread may be paused between any two files.
fn remove(lease: &Lease, path: &std::path::Path) -> io::Result<()> {
    if path.symlink_metadata()?.is_dir() {
        for entry in fs::read_dir(path)? {
            unless_gone(remove(lease, &entry?.path()))?;
        }
        Ok(unlinkat(CWD, path, AtFlags::REMOVEDIR)?)
    } else if lease.is_fresh() {
        fs::remove_file(path)
    } else {
        Err(io::Error::other("the leader's lease has run out"))
    }
}

/// Deletes a file, or a folder with all that is in it.
pub(super) async fn delete_on_disk(lease: &Lease, path: PathBuf) -> Result<()> {
    let own = lease.clone();
    lease.during(async { unless_gone(tokio::task::spawn_blocking(move || remove(&own, &path)).await?) }).await
}

impl Objects {
    pub(super) async fn delete(&self, lease: &Lease, path: &Path) -> Result<()> {
        self.check_mounted().await?;
        match &self.folder {
            Some(folder) => delete_on_disk(lease, folder.path.join(path.as_ref())).await,
            None => lease.during(self.delete_all(vec![path.clone()])).await,
        }
    }

    pub(super) async fn delete_folder(&self, lease: &Lease, path: &Path) -> Result<()> {
        if self.unwritten.delete(path) {
            return Ok(());
        } else if self.folder.is_some() {
            return self.delete(lease, path).await;
        }
        let paths = self.list(path).await?.into_iter().map(|object| object.location).collect();
        lease.during(self.delete_all(paths)).await
    }

    /// It needs no lease for the log's own objects, whose names never come back.
    pub(super) async fn delete_all(&self, paths: Vec<Path>) -> Result<()> {
        let mut deleted = self.store.delete_stream(stream::iter(paths).map(Ok).boxed());
        while let Some(result) = deleted.next().await {
            found(result.map_err(failed))?;
        }
        Ok(())
    }

    /// No lease calls back a request that is on its way to S3, so this waits for as long as its sender would have.
    pub async fn outlast_requests(&self) {
        if self.folder.is_none() {
            tokio::time::sleep(super::s3::PATIENCE).await;
        }
    }

    /// Makes deletions in a folder last through a power loss, so that the keys that named the objects can go next.
    pub(super) async fn flush_deletions(&self, path: &str) -> Result<()> {
        let Some(folder) = self.folder.as_ref().filter(|folder| folder.flush) else { return Ok(()) };
        unless_gone(async { tokio::fs::File::open(folder.path.join(path)).await?.sync_all().await }.await)
    }
}
