//! Where an agent's base runs outlive it: in its farm's object store, or in a temporary farm's local cache.

use super::shelf::TrunkShelf;
use crate::{node::swarm::Swarm, snapshot::Key};
use futures_util::{StreamExt, TryFutureExt, TryStreamExt};
use lockstep_api::{
    ClusterId, ErrorKind, Object, Result, Space,
    catalog::{Label, Request, StoredTrunk},
    link::LEAST_DISK_BYTES,
};
use lockstep_client::Client;
use std::{fs::File, path::PathBuf, sync::Arc};
use tempfile::NamedTempFile;
use tokio::{io::AsyncWriteExt, task::spawn_blocking};
use tokio_util::io::ReaderStream;

const BUFFER_BYTES: usize = 1 << 20;

pub enum Store {
    Farm { client: Box<Client>, token: String, drafts: PathBuf, swarm: Arc<Swarm> },
    Shelf(TrunkShelf),
}

/// A snapshot's file while it is written.
pub struct Draft {
    pub file: File,
    upload: Option<NamedTempFile>,
}

fn object(id: ClusterId) -> Object {
    Object::Snapshot(id.to_string())
}

impl Store {
    pub async fn ask(&self, request: Request) -> Result<Vec<StoredTrunk>> {
        match self {
            Self::Farm { client, .. } => client.ask_catalog(request).await,
            Self::Shelf(shelf) => {
                let shelf = shelf.clone();
                Ok(spawn_blocking(move || shelf.answer(request)).await??)
            }
        }
    }

    /// It ties a snapshot to its label. Only on a farm does it also show who wrote that.
    pub fn seal(&self, label: &Label) -> Key {
        let secret = if let Self::Farm { token, .. } = self { token.as_str() } else { "" };
        let material = postcard::to_stdvec(&(secret, label)).expect("a label is plain data");
        Key(blake3::derive_key("lockstep 2027-01 stored trunk", &material))
    }

    /// A snapshot must never take the room that a cluster's results need.
    pub fn check_room(&self, bytes: u64) -> Result<()> {
        let (Self::Farm { drafts: folder, .. } | Self::Shelf(TrunkShelf(folder))) = self;
        match Space::of(folder).is_none_or(|space| space.free_bytes.saturating_sub(LEAST_DISK_BYTES) / 2 >= bytes) {
            true => Ok(()),
            false => Err(ErrorKind::DiskFull.because(format!("{} has little free space", folder.display()))),
        }
    }

    pub fn draft(&self, id: ClusterId) -> Result<Draft> {
        Ok(match self {
            Self::Farm { drafts, .. } => {
                let named = NamedTempFile::new_in(drafts)?;
                Draft { file: named.reopen()?, upload: Some(named) }
            }
            Self::Shelf(shelf) => Draft { file: shelf.create(id)?, upload: None },
        })
    }

    /// Gives its size.
    pub async fn put(&self, id: ClusterId, Draft { file, upload }: Draft) -> Result<u64> {
        let bytes = file.metadata()?.len();
        if let (Self::Farm { client, swarm, .. }, Some(upload)) = (self, upload) {
            let read = |file| ReaderStream::with_capacity(file, BUFFER_BYTES);
            let body = || tokio::fs::File::open(upload.path().to_owned()).map_ok(read).try_flatten_stream().boxed();
            client.put_object(&object(id), bytes, body).await?;
            // Without that, it comes from the store.
            let _ = swarm.announce(&id.to_string(), file, bytes).await;
        }
        Ok(bytes)
    }

    pub async fn get(&self, trunk: &StoredTrunk) -> Result<File> {
        let (client, drafts, swarm) = match self {
            Self::Farm { client, drafts, swarm, .. } => (client, drafts, swarm),
            Self::Shelf(shelf) => return Ok(shelf.open(trunk.label.id)?),
        };
        let bytes = trunk.bytes().unwrap_or(0);
        self.check_room(bytes)?;
        if let Some(file) = swarm.fetch_announced(&trunk.label.id.to_string(), bytes, drafts).await? {
            return Ok(file);
        }
        let fetch = || async {
            let mut body = client.get_object(&object(trunk.label.id)).await?;
            let mut file = tokio::fs::File::from_std(tempfile::tempfile_in(drafts)?);
            while let Some(chunk) = body.try_next().await? {
                file.write_all(&chunk).await?;
            }
            file.flush().await?;
            Ok(file.into_std().await)
        };
        client.patiently(fetch).await
    }
}
