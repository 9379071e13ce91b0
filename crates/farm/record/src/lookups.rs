//! The files that a run looked for among its host's own.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// What a shard lists at most of the paths that it lacked, with a little more for each.
const MOST_BYTES: usize = 1 << 20;
const PATH_BYTES: usize = 32;

/// By absolute path. The leader asks other hosts for those that the run lacked before its verdict counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lookups {
    /// It looked for them in vain, whatever its host has now.
    pub absent: Vec<String>,
    /// Its host hid them, since the run or its base run began on a host that had not.
    pub hidden: Vec<String>,
    /// Its host has these modules, and left them out of a listing to match that of the host where the run or its base
    /// run began.
    unlisted: Vec<String>,
    /// The modules that other runs have imported, and that were not in this one's listings. The leader adds them.
    #[serde(skip)]
    pub unimported: Vec<String>,
    /// The hashes of the folders of modules that it listed, and of the paths that it was shown there.
    listed: Vec<u32>,
    /// The hashes of the rest.
    found: Vec<u32>,
    /// It lacked more paths than these lists hold.
    #[serde(default)]
    pub is_cut: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lookup {
    Found,
    Absent,
    Hidden,
    Listed,
    Unlisted,
}

fn hash(path: &[u8]) -> u32 {
    u32::from_le_bytes(*blake3::hash(path).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Whether Python's packages are in it. Python lists such a folder, and looks up only the names that it has found there.
pub fn holds_modules(folder: &str) -> bool {
    folder.ends_with("/site-packages") || folder.ends_with("/dist-packages")
}

/// The folder of this path, if that is a module's.
pub fn module_folder(path: &str) -> Option<&str> {
    path.rsplit_once('/').map(|(folder, _)| folder).filter(|folder| holds_modules(folder))
}

/// The package or lone module whose code this file is.
pub fn module_of(path: &str) -> Option<String> {
    if ![".py", ".pyc", ".so"].iter().any(|ending| path.ends_with(ending)) {
        return None;
    }
    let ends = path.match_indices('/').map(|(at, _)| at).chain([path.len()]);
    let module = ends.map(|end| &path[..end]).find(|start| module_folder(start).is_some())?;
    match module.strip_suffix("__pycache__") {
        Some(folder) => Some(format!("{folder}{}.py", path.rsplit('/').next()?.split('.').next()?)),
        None => Some(module.to_owned()),
    }
}

impl Lookups {
    pub fn new<'a>(paths: impl IntoIterator<Item = (&'a [u8], Lookup)>) -> Self {
        let (mut all, mut bytes) = (Self::default(), 0);
        for (path, lookup) in paths {
            if let Lookup::Found | Lookup::Listed = lookup {
                if lookup == Lookup::Found { &mut all.found } else { &mut all.listed }.push(hash(path));
                continue;
            }
            // Python writes these as it runs, so hosts that were set up alike differ in them.
            let Some(path) = str::from_utf8(path).ok().filter(|path| !path.contains("/__pycache__")) else { continue };
            bytes += path.len() + PATH_BYTES;
            all.is_cut = bytes > MOST_BYTES;
            if !all.is_cut {
                let list = match lookup {
                    Lookup::Hidden => &mut all.hidden,
                    Lookup::Unlisted => &mut all.unlisted,
                    _ => &mut all.absent,
                };
                list.push(path.to_owned());
            }
        }
        all
    }

    pub fn lacked(&self) -> impl Iterator<Item = &String> {
        self.absent.iter().chain(&self.hidden)
    }

    /// Takes in the modules that any run has imported.
    pub fn add_modules(&mut self, modules: &BTreeSet<String>) {
        self.hidden.extend(self.unlisted.drain(..).filter(|module| modules.contains(module)));
        let listed = BTreeSet::from_iter(&self.listed);
        let is_listed = |path: &str| listed.contains(&hash(path.as_bytes()));
        let may_have_missed = |module: &&String| module_folder(module).is_some_and(is_listed) && !is_listed(module);
        self.unimported = modules.iter().filter(may_have_missed).cloned().collect();
    }

    /// The paths that hosts are asked for.
    pub fn in_question(&self) -> impl Iterator<Item = &String> {
        self.lacked().chain(&self.unimported)
    }

    pub fn has(&self, path: &str) -> bool {
        self.found.contains(&hash(path.as_bytes())) || self.lacked().any(|lacked| lacked == path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_code_in_a_folder_of_packages_names_a_module() {
        let module =
            |path| module_of(&format!("/usr/lib/python3/{path}")).map(|it| it.replace("/usr/lib/python3/", ""));
        for (path, expected) in [
            ("dist-packages/yaml/__pycache__/error.cpython-311.pyc", Some("dist-packages/yaml")),
            ("site-packages/__pycache__/six.cpython-311.pyc", Some("site-packages/six.py")),
            ("site-packages/_cffi.abi3.so", Some("site-packages/_cffi.abi3.so")),
            ("site-packages/six-1.16.dist-info/METADATA", None),
            ("json/decoder.py", None),
        ] {
            assert_eq!(module(path).as_deref(), expected);
        }
    }
}
