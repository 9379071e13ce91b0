//! The files that a run looked for among its host's own.

use serde::{Deserialize, Serialize};

/// What a part lists at most of the paths that it lacked, with a little more for each.
const MOST_BYTES: usize = 1 << 20;
const PATH_BYTES: usize = 32;

/// By absolute path. The leader asks other hosts for those that the run lacked before its verdict counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lookups {
    /// Its host did not have them.
    pub absent: Vec<String>,
    /// Its host has them, and hid them since the run or its trunk began on a host that did not.
    pub hidden: Vec<String>,
    /// The hashes of the rest.
    found: Vec<u32>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lookup {
    Found,
    Absent,
    Hidden,
}

fn hash(path: &[u8]) -> u32 {
    u32::from_le_bytes(*blake3::hash(path).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

impl Lookups {
    pub fn new<'a>(paths: impl IntoIterator<Item = (&'a [u8], Lookup)>) -> Self {
        let (mut all, mut bytes) = (Self::default(), 0);
        for (path, lookup) in paths {
            if lookup == Lookup::Found {
                all.found.push(hash(path));
                continue;
            }
            // Python writes these as it runs, so hosts that were set up alike differ in them.
            let Some(path) = str::from_utf8(path).ok().filter(|path| !path.contains("/__pycache__")) else { continue };
            bytes += path.len() + PATH_BYTES;
            if bytes <= MOST_BYTES {
                if lookup == Lookup::Hidden { &mut all.hidden } else { &mut all.absent }.push(path.to_owned());
            }
        }
        all
    }

    pub fn lacked(&self) -> impl Iterator<Item = &String> {
        self.absent.iter().chain(&self.hidden)
    }

    pub fn has(&self, path: &str) -> bool {
        self.found.contains(&hash(path.as_bytes())) || self.lacked().any(|lacked| lacked == path)
    }
}
