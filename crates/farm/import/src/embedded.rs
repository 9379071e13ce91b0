//! The file in which a farm with one controller kept its records.

use super::store::{HEAD, Page};
use lockstep_api::{ErrorKind, Result};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError};
use std::{ops::Range, path::Path, sync::Arc};

const TABLE: TableDefinition<&str, &[u8]> = TableDefinition::new("farm");
const CACHE_BYTES: usize = 64 << 20;

pub struct Embedded(Arc<Database>);

impl Embedded {
    /// It fails while an earlier release has the file.
    pub fn open(path: &Path) -> Result<Self> {
        let explain = |error| ErrorKind::BadInput.because(format!("cannot open {}: {error}", path.display()));
        Ok(Self(Database::builder().set_cache_size(CACHE_BYTES).open(path).map_err(explain)?.into()))
    }

    async fn with<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Database) -> Result<T, redb::Error> + Send + 'static,
    ) -> Result<T> {
        let database = self.0.clone();
        let result = tokio::task::spawn_blocking(move || work(&database)).await?;
        result.map_err(|error| ErrorKind::Unavailable.because(format!("the embedded store failed: {error}")))
    }

    pub async fn range(&self, keys: Range<String>, limit: usize) -> Result<Page> {
        self.with(move |database| {
            let table = match database.begin_read()?.open_table(TABLE) {
                Err(TableError::TableDoesNotExist(_)) => return Ok(Page::new()),
                table => table?,
            };
            let entries = table.range(keys.start.as_str()..keys.end.as_str())?.take(limit);
            entries
                .map(|entry| Ok(entry.map(|(key, value)| (key.value().to_owned(), value.value().to_vec()))?))
                .collect()
        })
        .await
    }

    pub async fn swap(&self, expected: Option<Vec<u8>>, head: Vec<u8>) -> Result<bool> {
        self.with(move |database| {
            let transaction = database.begin_write()?;
            let mut table = transaction.open_table(TABLE)?;
            if table.get(HEAD)?.map(|head| head.value().to_vec()) != expected {
                return Ok(false);
            }
            table.insert(HEAD, &head[..])?;
            drop(table);
            transaction.commit()?;
            Ok(true)
        })
        .await
    }
}
