//! The assertions in a member's Python sources. Other SDKs declare theirs as they start, and Python's only once they are reached.

mod python;

use lockstep_record::Assertion;
use std::{fs, path::Path};
use walkdir::{DirEntry, WalkDir};

const MAX_SOURCE_BYTES: u64 = 1 << 20;
const MOST_DECLARED: usize = 1000;

/// `python3.11`, which has Python's own library and the installed packages, and the like.
fn is_library(entry: &DirEntry) -> bool {
    entry.file_type().is_dir() && entry.file_name().as_encoded_bytes().starts_with(b"python3")
}

/// They only fill the table of what was not reached, so what cannot be read is left out.
pub fn assertions_under(root: &Path) -> Vec<Assertion> {
    let entries = WalkDir::new(root).min_depth(1).into_iter().filter_entry(|entry| !is_library(entry)).flatten();
    let is_source =
        |it: &DirEntry| it.file_type().is_file() && it.path().extension().is_some_and(|ending| ending == "py");
    let mut sources = Vec::from_iter(entries.filter(is_source).map(DirEntry::into_path));
    sources.sort();
    let scan = |path: &Path| {
        path.metadata().ok().filter(|found| found.len() <= MAX_SOURCE_BYTES)?;
        let text = fs::read_to_string(path).ok().filter(|text| text.contains("antithesis"))?;
        python::assertions_in(&text, &Path::new("/").join(path.strip_prefix(root).ok()?))
    };
    sources.iter().filter_map(|path| scan(path)).flatten().take(MOST_DECLARED).collect()
}
