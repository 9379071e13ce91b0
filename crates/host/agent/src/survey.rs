//! What is learnt by walking an image or a tree of `files`.

use crate::{declared, hard_links::HardLinks};
use lockstep_record::Assertion;
use parking_lot::Mutex;
use std::{collections::HashMap, io, os::unix::fs::MetadataExt, path::Path, sync::Arc};

const MOST_IMAGES: usize = 64;

pub struct Survey {
    pub hard_links: HardLinks,
    pub assertions: Vec<Assertion>,
}

impl Survey {
    pub fn of(root: &Path) -> Self {
        Self { hard_links: HardLinks::find(root), assertions: declared::assertions_under(root) }
    }
}

/// A root folder's device, inode and time of change.
type RootId = (u64, u64, i64, i64);

/// Those of the images that were used lately, since a large one takes longer to search than most episodes to run.
#[derive(Default)]
pub struct ImageSurveys(Mutex<HashMap<RootId, Arc<Survey>>>);

impl ImageSurveys {
    pub fn get(&self, root: &Path) -> io::Result<Arc<Survey>> {
        let id = root.metadata().map(|it| (it.dev(), it.ino(), it.ctime(), it.ctime_nsec()))?;
        if let Some(known) = self.0.lock().get(&id) {
            return Ok(known.clone());
        }
        let found = Arc::new(Survey::of(root));
        let mut known = self.0.lock();
        if known.len() == MOST_IMAGES {
            known.clear();
        }
        known.insert(id, found.clone());
        Ok(found)
    }
}
