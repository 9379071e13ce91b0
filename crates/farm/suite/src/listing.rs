//! Which files of a project the test gets: those that git lists, but for Lockstep's own.

use crate::{cache::about, git};
use lockstep_episode::{limits::MAX_FILES_BYTES, units::format_size};
use std::{
    collections::{BTreeSet, HashSet},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

struct Lister<'a> {
    source: &'a Path,
    left_out: Arc<HashSet<PathBuf>>,
    paths: BTreeSet<PathBuf>,
    bytes: u64,
}

/// The paths in a file or folder, each folder before what it holds.
pub fn list(source: &Path, heeds_git: bool, left_out: HashSet<PathBuf>) -> io::Result<Vec<PathBuf>> {
    let mut lister = Lister { source, left_out: left_out.into(), paths: BTreeSet::new(), bytes: 0 };
    let heeds_git = lister.add(source.to_owned())? && heeds_git;
    let top = source.ancestors().find(|folder| git::is_top(folder)).filter(|_| heeds_git);
    match top.map(|top| io::Result::Ok((top, git::list(source)?))).transpose()? {
        Some((top, listed)) if top == source || !listed.paths.is_empty() => lister.add_checkout(source, listed)?,
        // A folder of which git lists nothing is no part of the checkout around it.
        _ => lister.add_plain(source, heeds_git)?,
    }
    Ok(Vec::from_iter(lister.paths))
}

impl Lister<'_> {
    /// Says whether it is a folder.
    fn add(&mut self, path: PathBuf) -> io::Result<bool> {
        let found = path.symlink_metadata().map_err(about(path.display()))?;
        self.bytes += if self.paths.insert(path) { found.len() } else { 0 };
        if self.bytes > MAX_FILES_BYTES {
            let help = "have git ignore what the test does not need, or give the episode a folder of its own";
            let (source, most) = (self.source.display(), format_size(MAX_FILES_BYTES));
            return Err(io::Error::other(format!(
                "the test would get {source}, which holds over {most}\n help: {help}"
            )));
        }
        Ok(found.is_dir())
    }

    /// A submodule may have been copied without its `.git`.
    fn add_other_checkout(&mut self, folder: &Path) -> io::Result<()> {
        if git::is_top(folder) { self.add_checkout(folder, git::list(folder)?) } else { self.add_plain(folder, true) }
    }

    /// Git's list is only a filter: it has files that are deleted or now behind a link, and lacks empty folders.
    fn add_checkout(&mut self, top: &Path, listed: git::Listed) -> io::Result<()> {
        let mut level = vec![top.to_owned()];
        while !level.is_empty() {
            let (mut wanted, mut unlisted) = (Vec::new(), Vec::new());
            for folder in std::mem::take(&mut level) {
                for entry in folder.read_dir().map_err(about(folder.display()))? {
                    let entry = entry?;
                    match entry.path() {
                        path if path.ends_with(git::FOLDER) || self.left_out.contains(&path) => {}
                        path if listed.paths.contains(&path) => wanted.push(path),
                        path => unlisted.extend(entry.file_type()?.is_dir().then_some(path)),
                    }
                }
            }
            let ignored = git::ignored(top, &unlisted)?;
            for path in wanted.into_iter().chain(unlisted.into_iter().filter(|path| !ignored.contains(path))) {
                match self.add(path.clone())? {
                    true if listed.checkouts.contains(&path) => self.add_other_checkout(&path)?,
                    true => level.push(path),
                    false => {}
                }
            }
        }
        Ok(())
    }

    /// A copy of a checkout may have lost its `.git`, and kept the secrets that its `.gitignore` names.
    /// The repositories of its submodules were in that `.git` too.
    fn add_plain(&mut self, top: &Path, heeds_git: bool) -> io::Result<()> {
        let (mut walk, left_out) = (ignore::WalkBuilder::new(top), self.left_out.clone());
        walk.standard_filters(heeds_git).hidden(false).ignore(false).require_git(false).parents(false);
        walk.filter_entry(move |entry| {
            let is_gits = || entry.file_name() == git::FOLDER || entry.path().parent().is_some_and(git::has_repository);
            !(left_out.contains(entry.path()) || heeds_git && is_gits())
        });
        for entry in walk.build() {
            let path = entry.map_err(io::Error::other)?.into_path();
            if self.add(path.clone())? && heeds_git && git::has_repository(&path) {
                self.add_other_checkout(&path)?;
            }
        }
        Ok(())
    }
}
