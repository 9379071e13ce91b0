//! The object that says which farm the others belong to, should its state be missing.

use super::{MARK, Objects, found};
use lockstep_api::{FarmId, Result};
use serde::{Deserialize, Serialize};

const VERSION: u32 = 2;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    version: u32,
    pub farm: FarmId,
    /// In version 1 it rose as objects were stored.
    #[serde(default, rename = "sweeps", skip_serializing)]
    pub count: u64,
}

impl Mark {
    pub fn is_of_earlier_release(self) -> bool {
        self.version < VERSION
    }
}

impl Objects {
    /// One that a person has emptied is there, and names no farm.
    pub async fn mark(&self) -> Result<Option<Option<Mark>>> {
        let bytes = found(self.read_bytes(&MARK.into(), |_| false).await)?;
        Ok(bytes.map(|bytes| serde_json::from_slice(&bytes).ok()))
    }

    pub async fn put_mark(&self, farm: FarmId) -> Result<()> {
        let mark = Mark { version: VERSION, farm, count: 0 };
        if self.mark().await?.flatten() != Some(mark) {
            self.write_bytes(&MARK.into(), serde_json::to_vec(&mark)?).await?;
        }
        Ok(())
    }
}
