//! The files that a run looked for among its host's own, and did not find.

use serde::{Deserialize, Serialize};

/// What a part lists at most, with a little more for each path.
const MOST_BYTES: usize = 1 << 20;
const PATH_BYTES: usize = 32;

/// By absolute path. The leader asks other hosts for these before the run's verdict counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbsentFiles {
    /// Its host did not have them.
    pub here: Vec<String>,
    /// Its host has them, and hid them since the run grew from one on a host that did not.
    pub inherited: Vec<String>,
}

impl AbsentFiles {
    /// Of paths, and whether each is inherited.
    pub fn new<'a>(paths: impl IntoIterator<Item = (&'a [u8], bool)>) -> Self {
        let (mut absent, mut bytes) = (Self::default(), 0);
        for (path, is_inherited) in paths {
            // Python writes these as it runs, so hosts that were set up alike differ in them.
            let Some(path) = str::from_utf8(path).ok().filter(|path| !path.contains("/__pycache__")) else { continue };
            bytes += path.len() + PATH_BYTES;
            if bytes > MOST_BYTES {
                break;
            }
            if is_inherited { &mut absent.inherited } else { &mut absent.here }.push(path.to_owned());
        }
        absent
    }

    pub fn all(&self) -> impl Iterator<Item = &String> {
        self.here.iter().chain(&self.inherited)
    }
}
