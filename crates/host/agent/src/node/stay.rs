//! One stay of a cluster on this host. A cluster may come back, or a move be tried again, while an earlier stay is still
//! being read or made. So no two share a folder, and work that outlives its stay finds no later one.

use super::parts::remove_folder;
use lockstep_api::ClusterId;
use parking_lot::Mutex;
use std::{collections::HashSet, path::PathBuf, sync::Arc};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

type Taken = Arc<Mutex<HashSet<PathBuf>>>;

pub struct Stays {
    root: PathBuf,
    /// The folders that are in use, or are still being deleted.
    taken: Taken,
}

/// Its folder is deleted once nobody has it.
pub struct Stay {
    pub id: ClusterId,
    pub folder: PathBuf,
    /// Cancelled as the agent forgets its shard.
    pub over: CancellationToken,
    taken: Taken,
}

impl Stays {
    pub fn new(root: PathBuf) -> Self {
        Self { root, taken: Taken::default() }
    }

    pub fn first_folder(&self, id: ClusterId) -> PathBuf {
        self.root.join(id.to_string())
    }

    pub fn begin(&self, id: ClusterId) -> Arc<Stay> {
        let (mut folder, mut nth) = (self.first_folder(id), 0);
        while !self.taken.lock().insert(folder.clone()) {
            nth += 1;
            folder.set_extension(nth.to_string());
        }
        Arc::new(Stay { id, folder, over: CancellationToken::new(), taken: self.taken.clone() })
    }
}

impl Drop for Stay {
    fn drop(&mut self) {
        // An agent that is stopping leaves it to the next.
        let Ok(runtime) = Handle::try_current() else { return };
        let (folder, taken) = (std::mem::take(&mut self.folder), self.taken.clone());
        runtime.spawn(async move {
            if remove_folder(&folder).await {
                taken.lock().remove(&folder);
            }
        });
    }
}
