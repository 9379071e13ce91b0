//! The store of a farm with one controller.

use super::{HEAD, Page, Write};
use lockstep_api::{ErrorKind, Result};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError, backends::InMemoryBackend};
use std::{
    ops::Range,
    path::Path,
    sync::{Arc, OnceLock},
};

const TABLE: TableDefinition<&str, &[u8]> = TableDefinition::new("farm");
const CACHE_BYTES: usize = 64 << 20;

pub struct Embedded {
    database: Arc<Database>,
    /// After one failure of its disk the library takes nothing more, and no longer says why.
    first_failure: OnceLock<String>,
}

impl Embedded {
    fn new(database: Database) -> Self {
        Self { database: Arc::new(database), first_failure: OnceLock::new() }
    }

    pub fn in_memory() -> Self {
        let database = Database::builder().create_with_backend(InMemoryBackend::new());
        Self::new(database.expect("memory does not fail"))
    }

    pub fn in_file(path: &Path) -> Result<Self> {
        let database = Database::builder().set_cache_size(CACHE_BYTES).create(path);
        let explain = |error| ErrorKind::BadInput.because(format!("cannot open {}: {error}", path.display()));
        Ok(Self::new(database.map_err(explain)?))
    }

    async fn with<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Database) -> Result<T, redb::Error> + Send + 'static,
    ) -> Result<T> {
        let database = self.database.clone();
        let result = tokio::task::spawn_blocking(move || work(&database)).await?;
        let explain = |error: redb::Error| self.first_failure.get_or_init(|| format!("the store failed: {error}"));
        result.map_err(|error| ErrorKind::Internal.because(explain(error)))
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
