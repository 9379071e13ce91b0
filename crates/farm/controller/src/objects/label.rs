//! The object that says whose a log is, and when it began.

use super::{LogObjects, check_version, seal};
use crate::store::Moment;
use lockstep_api::Result;
use object_store::PutMode;
use serde::{Deserialize, Serialize};

pub const LABEL: &str = "label.sealed";
const VERSION: u32 = 1;

#[derive(Serialize, Deserialize, PartialEq)]
struct Label {
    version: u32,
    /// Derived from the token of its last leader.
    owner: String,
    beginning: Option<Beginning>,
}

/// The store as its log began.
#[derive(Clone, Copy, Serialize, Deserialize, PartialEq)]
pub struct Beginning {
    pub date_s: u64,
    pub mark_count: u64,
    /// A digest of its batches, verdicts and clusters.
    #[serde(default)]
    pub work: [u8; 32],
    /// Where a release that kept no log had left it, if that is known.
    #[serde(default)]
    pub left_at: Option<Moment>,
}

impl LogObjects<'_> {
    async fn label(&self) -> Result<Option<Label>> {
        let label: Option<Label> = self.objects.patient().read_if_whole(self.folder.clone().join(LABEL)).await?;
        label.map(|label| check_version("the log's label", label.version, VERSION).map(|()| label)).transpose()
    }

    pub async fn is_foreign(&self) -> Result<bool> {
        Ok(self.label().await?.is_some_and(|label| label.owner != self.objects.owner))
    }

    pub async fn beginning(&self) -> Result<Option<Beginning>> {
        Ok(self.label().await?.and_then(|label| label.beginning))
    }

    /// Makes it this farm's, and notes a new beginning if there is one.
    pub async fn relabel(&self, beginning: Option<Beginning>) -> Result<()> {
        let (old, path) = (self.label().await?, self.folder.clone().join(LABEL));
        let beginning = beginning.or(old.as_ref().and_then(|old| old.beginning));
        let label = Label { version: VERSION, owner: self.objects.owner.clone(), beginning };
        if old.as_ref() != Some(&label) {
            let bytes = seal::sealed(&path, serde_json::to_vec(&label)?);
            self.objects.put_in_log(&path, bytes, PutMode::Overwrite).await?;
        }
        Ok(())
    }
}
