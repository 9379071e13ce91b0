//! From folders and lists of names to episode files.

use crate::folder::written;
use crate::{
    exit::{Exit, Failure, Result},
    print::Printer,
};
use std::{
    collections::BTreeSet,
    ffi::OsStr,
    fs::File,
    io::{self, Read},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};
use walkdir::{DirEntry, WalkDir};

const MAX_LIST_BYTES: u64 = 256 << 20;

#[derive(clap::Args)]
pub struct Inputs {
    /// Episode files or Compose files, or folders to search for episode files
    #[arg(required_unless_present = "files_from", value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Read more paths from this file, or from standard input if it is `-`. Paths are separated by newlines or NULs
    #[arg(long, value_name = "LIST")]
    files_from: Vec<PathBuf>,
}

/// An episode file.
pub struct Input {
    pub path: PathBuf,
    /// What goes before its episode's name: the subfolders that it was found in, each with a dot.
    pub prefix: String,
}

impl From<PathBuf> for Input {
    fn from(path: PathBuf) -> Self {
        Self { path, prefix: String::new() }
    }
}

impl Inputs {
    /// The files, in the order given. There is at least one.
    pub fn find(&self, printer: Printer) -> Result<Vec<Input>> {
        let mut paths = self.paths.clone();
        for list in &self.files_from {
            paths.extend(read_list(list).map_err(Failure::bad_path(list))?);
        }
        let (mut inputs, mut skipped) = (Vec::new(), Vec::new());
        for path in paths {
            if path.is_dir() {
                inputs.extend(search(&path, &mut skipped)?);
            } else {
                inputs.push(path.into());
            }
        }
        printer.skipped(&skipped);
        if inputs.is_empty() { Err(Exit::BAD_INPUT.because("--files-from names no file")) } else { Ok(inputs) }
    }
}

fn read_list(list: &Path) -> io::Result<Vec<PathBuf>> {
    let reader: Box<dyn Read> = if list == "-" { Box::new(io::stdin()) } else { Box::new(File::open(list)?) };
    let mut bytes = Vec::new();
    if reader.take(MAX_LIST_BYTES + 1).read_to_end(&mut bytes)? as u64 > MAX_LIST_BYTES {
        return Err(io::Error::other(format!("the list is over {} MiB", MAX_LIST_BYTES >> 20)));
    }
    let ends: &[u8] = if bytes.contains(&0) { b"\0" } else { b"\r\n" };
    let names = bytes.split(|byte| ends.contains(byte)).filter(|name| !name.is_empty());
    Ok(names.map(|name| OsStr::from_bytes(name).into()).collect())
}

/// The episode files below a folder, by name. It notes what a user could have expected among them as `skipped`.
fn search(folder: &Path, skipped: &mut Vec<PathBuf>) -> Result<Vec<Input>> {
    let mut inputs = walk(folder, &mut Vec::new(), skipped)?;
    inputs.sort_by(|one, other| one.path.cmp(&other.path));
    skipped.sort();
    let parts = parts_of(&inputs);
    let is_part =
        |input: &mut Input| !parts.is_empty() && input.path.canonicalize().is_ok_and(|it| parts.contains(&it));
    skipped.extend(inputs.extract_if(.., is_part).map(|input| input.path));
    if inputs.is_empty() {
        return Err(Failure::bad_path(folder)("it has no episode file\n help: their names must end in .toml"));
    }
    Ok(inputs)
}

/// `roots` has the real paths of the folders whose walks have begun.
fn walk(folder: &Path, roots: &mut Vec<PathBuf>, skipped: &mut Vec<PathBuf>) -> Result<Vec<Input>> {
    roots.push(folder.canonicalize().map_err(Failure::bad_path(folder))?);
    let mut written = written::below(folder, &[]);
    // One run's own folder stands for its `branch.toml`.
    written.remove(&folder.join(crate::folder::BRANCH));
    let is_wanted = |entry: &DirEntry| !is_hidden(entry.file_name()) && !written.contains(entry.path());
    let (mut inputs, mut links) = (Vec::new(), BTreeSet::new());
    for entry in WalkDir::new(folder).min_depth(1).sort_by_file_name().into_iter().filter_entry(is_wanted) {
        let entry = entry.map_err(|error| Exit::BAD_INPUT.because(error))?;
        let path = entry.path();
        let subfolders = path.iter().rev().skip(1).take(entry.depth() - 1);
        let prefix = subfolders.fold(String::new(), |inner, name| format!("{}.{inner}", name.display()));
        if entry.path_is_symlink() && path.is_dir() {
            let prefix = format!("{prefix}{}.", entry.file_name().display());
            links.insert((path.canonicalize().map_err(Failure::bad_path(path))?, entry.into_path(), prefix));
        } else if path.extension() == Some("toml".as_ref()) && !entry.file_type().is_dir() {
            // Reading a pipe could wait for ever. A broken link is left for loading to refuse.
            if path.metadata().is_ok_and(|it| !it.is_file()) || lockstep_episode::is_other_toml(path) {
                skipped.push(entry.into_path());
                continue;
            }
            inputs.push(Input { path: entry.into_path(), prefix });
        }
    }
    // A folder that is linked for its parts holds no episodes of this suite. Outer folders come first.
    let parts = if links.is_empty() { BTreeSet::new() } else { parts_of(&inputs) };
    for (target, link, prefix) in links {
        if leads_back(&target, roots) || parts.iter().any(|part| part.starts_with(&target)) {
            skipped.push(link);
        } else {
            let within = |it: Input| Input { prefix: format!("{prefix}{}", it.prefix), ..it };
            inputs.extend(walk(&link, roots, skipped)?.into_iter().map(within));
        }
    }
    Ok(inputs)
}

fn parts_of(inputs: &[Input]) -> BTreeSet<PathBuf> {
    inputs.iter().flat_map(|input| lockstep_episode::included_parts(&input.path)).collect()
}

fn is_hidden(name: &OsStr) -> bool {
    name.as_bytes().starts_with(b".")
}

/// Whether a link leads to a folder that a walk meets anyway, or above the first.
fn leads_back(target: &Path, roots: &[PathBuf]) -> bool {
    let is_within = |root| target.strip_prefix(root).is_ok_and(|rest| !rest.iter().any(is_hidden));
    roots[0].starts_with(target) || roots.iter().any(is_within)
}
