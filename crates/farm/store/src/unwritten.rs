//! A temporary farm's small results stay in memory, since its one client reads and deletes each within moments.

use bytes::Bytes;
use object_store::{ObjectMeta, path::Path};
use parking_lot::Mutex;
use std::{collections::HashMap, time::SystemTime};

/// A client that falls behind, or a search that keeps its runs, has the rest written.
const MOST_OBJECTS: usize = 512;
const MOST_BYTES_EACH: usize = 64 << 10;

/// Objects that are alone in their folders, by those.
#[derive(Default)]
pub struct Unwritten(Mutex<HashMap<String, (Path, Bytes)>>);

fn folder_of(path: &Path) -> &str {
    path.as_ref().rsplit_once('/').unwrap_or_default().0
}

impl Unwritten {
    /// Says whether it had room.
    pub fn keep(&self, path: &Path, bytes: &[u8]) -> bool {
        let mut objects = self.0.lock();
        let fits = objects.len() < MOST_OBJECTS && bytes.len() <= MOST_BYTES_EACH;
        objects.extend(fits.then(|| (folder_of(path).to_owned(), (path.clone(), Bytes::copy_from_slice(bytes)))));
        fits
    }

    pub fn list(&self, folder: &Path) -> Option<ObjectMeta> {
        let (location, bytes) = self.0.lock().get(folder.as_ref())?.clone();
        Some(ObjectMeta {
            location,
            last_modified: SystemTime::now().into(),
            size: bytes.len() as u64,
            e_tag: None,
            version: None,
        })
    }

    pub fn read(&self, path: &Path) -> Option<Bytes> {
        self.0.lock().get(folder_of(path)).filter(|(own, _)| own == path).map(|(_, bytes)| bytes.clone())
    }

    pub fn delete(&self, folder: &Path) -> bool {
        self.0.lock().remove(folder.as_ref()).is_some()
    }
}
