//! The store of a farm with one controller.
//!
//! It is whatever file is at its path. One that a late mount has hidden, or that has been moved or replaced, is not what
//! the next start will find, so nothing is read from it and no commit to it counts.

use super::{HEAD, Page, Write};
use lockstep_api::{Error, ErrorKind, Result};
use parking_lot::Mutex;
use redb::{
    Database, ReadableDatabase, ReadableTable, TableDefinition, TableError,
    backends::{FileBackend, InMemoryBackend},
};
use std::{
    fs::{self, File},
    ops::Range,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

const TABLE: TableDefinition<&str, &[u8]> = TableDefinition::new("farm");
const CACHE_BYTES: usize = 64 << 20;
const LOOK_GAP: Duration = Duration::from_millis(250);

pub struct Embedded {
    opened: Arc<Mutex<Arc<Opened>>>,
}

struct Opened {
    database: Database,
    file: Option<(PathBuf, File)>,
    /// After one failure of its disk the library takes nothing more, and no longer says why.
    first_failure: OnceLock<String>,
}

impl Opened {
    fn in_file(path: &Path, may_create: bool) -> Result<Self, redb::Error> {
        let file = File::options().read(true).write(true).create(may_create).truncate(false).open(path)?;
        if !may_create && file.metadata()?.len() == 0 {
            return Err(std::io::Error::other("it is empty").into());
        }
        let database =
            Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(FileBackend::new(file.try_clone()?))?;
        Ok(Self { database, file: Some((std::path::absolute(path)?, file)), first_failure: OnceLock::new() })
    }

    /// Its path, if that no longer leads to it.
    fn lost_path(&self) -> Option<&Path> {
        let ((path, file), identity) = (self.file.as_ref()?, |found: fs::Metadata| (found.dev(), found.ino()));
        (fs::metadata(path).map(identity).ok() != file.metadata().map(identity).ok()).then_some(path)
    }

    fn check_in_place(&self) -> Result<()> {
        self.lost_path().map_or(Ok(()), |path| Err(displaced(path, "what it held stays in that file")))
    }
}

fn displaced(path: &Path, more: impl std::fmt::Display) -> Error {
    ErrorKind::Unavailable
        .because(format!("the store {} has been moved, replaced or hidden by a mount; {more}", path.display()))
}

impl Embedded {
    fn new(opened: Opened) -> Self {
        Self { opened: Arc::new(Mutex::new(Arc::new(opened))) }
    }

    pub fn in_memory() -> Self {
        let database = Database::builder().create_with_backend(InMemoryBackend::new()).expect("memory does not fail");
        Self::new(Opened { database, file: None, first_failure: OnceLock::new() })
    }

    pub fn in_file(path: &Path) -> Result<Self> {
        let explain = |error| ErrorKind::BadInput.because(format!("cannot open {}: {error}", path.display()));
        Ok(Self::new(Opened::in_file(path, true).map_err(explain)?))
    }

    /// Returns once the file that is open now is no longer at its path.
    pub async fn displaced(&self) -> Error {
        let opened = self.opened.lock().clone();
        while opened.file.is_some() {
            tokio::time::sleep(LOOK_GAP).await;
            let opened = opened.clone();
            if let Ok(Err(error)) = tokio::task::spawn_blocking(move || opened.check_in_place()).await {
                return error;
            }
        }
        std::future::pending().await
    }

    async fn with<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Database) -> Result<T, redb::Error> + Send + 'static,
    ) -> Result<T> {
        let current = self.opened.clone();
        let work = move || {
            let mut opened = current.lock().clone();
            if opened.lost_path().is_some() {
                let mut current = current.lock();
                if let Some(path) = current.lost_path() {
                    let explain = |error| displaced(path, format!("cannot open what is there now: {error}"));
                    *current = Arc::new(Opened::in_file(path, false).map_err(explain)?);
                }
                opened = current.clone();
            }
            let result = work(&opened.database);
            opened.check_in_place()?;
            let explain = |error| opened.first_failure.get_or_init(|| format!("the store failed: {error}"));
            result.map_err(|error| ErrorKind::Internal.because(explain(error)))
        };
        tokio::task::spawn_blocking(work).await?
    }

    /// Reads two ranges at one moment.
    pub async fn ranges(&self, [first, second]: [Range<String>; 2], limit: usize) -> Result<[Page; 2]> {
        self.with(move |database| {
            let table = match database.begin_read()?.open_table(TABLE) {
                Err(TableError::TableDoesNotExist(_)) => return Ok(Default::default()),
                table => table?,
            };
            let read = |keys: Range<String>| {
                let entries = table.range(keys.start.as_str()..keys.end.as_str())?.take(limit);
                entries
                    .map(|entry| entry.map(|(key, value)| (key.value().to_owned(), value.value().to_vec())))
                    .collect::<Result<Page, _>>()
            };
            Ok([read(first)?, read(second)?])
        })
        .await
    }

    pub async fn swap(&self, expected: Option<Vec<u8>>, writes: Vec<Write>) -> Result<bool> {
        self.with(move |database| {
            let transaction = database.begin_write()?;
            let mut table = transaction.open_table(TABLE)?;
            if table.get(HEAD)?.map(|head| head.value().to_vec()) != expected {
                return Ok(false);
            }
            for write in &writes {
                match write {
                    Write::Put(key, value) => drop(table.insert(key.as_str(), value.as_bytes())?),
                    Write::Delete(key) => drop(table.remove(key.as_str())?),
                    Write::DeleteRange(keys) => {
                        table.retain_in(keys.start.as_str()..keys.end.as_str(), |_, _| false)?;
                    }
                }
            }
            drop(table);
            transaction.commit()?;
            Ok(true)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use crate::{Store, store::Write, term::campaign};
    use std::fs;

    async fn confirm(store: &Store, name: &str, meanwhile: impl FnOnce()) -> bool {
        let (journal, writer) = campaign(store, "leader", 1, |_| {}).await.unwrap();
        meanwhile();
        journal.write([Write::put(format!("k/{name}"), &())]);
        tokio::select! { Err(_) = writer.run(store) => false, durable = journal.durable() => durable.is_ok() }
    }

    #[tokio::test]
    async fn only_the_file_that_the_next_start_will_find_is_the_store() {
        let folder = tempfile::tempdir().unwrap();
        let [path, disk, hidden] = ["store", "disk", "hidden"].map(|name| folder.path().join(name));
        assert!(confirm(&Store::in_file(&disk).unwrap(), "before", || ()).await);
        let store = Store::in_file(&path).unwrap();
        assert!(!confirm(&store, "hidden", || fs::rename(&disk, &path).unwrap()).await);
        assert!(confirm(&store, "after", || ()).await);

        // A leader that writes nothing notices too, and no new store is made in the place of one that is away.
        let (_journal, writer) = campaign(&store, "leader", 1, |_| {}).await.unwrap();
        fs::rename(&path, &hidden).unwrap();
        assert!(writer.run(&store).await.unwrap_err().message.contains("has been moved"));
        assert!(store.head().await.is_err() && !path.exists());
        fs::rename(&hidden, &path).unwrap();
        assert!(confirm(&store, "back", || ()).await);

        drop(store);
        let names = Store::in_file(&path).unwrap().all::<()>("k/").await.unwrap().into_iter().map(|(name, ())| name);
        assert_eq!(Vec::from_iter(names), ["after", "back", "before"]);
    }
}
