//! The folder that a command writes its results in, and which folder in it each episode gets.

use crate::exit::{Exit, Failure, Result};
use crate::folder::{
    ResultFolder,
    draft::{self, Draft},
};
use lockstep_api::Report;
use lockstep_episode::{Episode, folder_name};
use std::{
    cell::RefCell,
    collections::HashSet,
    fs,
    path::{Path, PathBuf},
};

pub struct Destination {
    pub out: PathBuf,
    /// The real paths of the folders that this command has read or written, and so must not replace.
    spared: RefCell<HashSet<PathBuf>>,
}

impl Destination {
    pub fn at(out: PathBuf) -> Self {
        Self { out, spared: RefCell::default() }
    }

    /// Finds out before anything runs whether the results have somewhere to go.
    pub fn prepare(&self) -> Result<()> {
        fs::create_dir_all(&self.out)
            .and_then(|()| draft::sweep(&self.out))
            .and_then(|()| tempfile::tempfile_in(&self.out).map(drop))
            .map_err(Failure::bad_path(&self.out))
    }

    /// Keeps the folder that an episode came from. If that is the episode's own, its name gets this ending, which
    /// a later `collect` then knows too.
    pub fn spare(&self, folder: &Path, episode: Episode, ending: &str) -> Result<Episode> {
        self.spare_as(folder, &episode.name.clone(), episode, ending)
    }

    /// `title` names the folder that the episode would get.
    fn spare_as(&self, folder: &Path, title: &str, episode: Episode, ending: &str) -> Result<Episode> {
        let folder = folder.canonicalize().map_err(Failure::bad_path(folder))?;
        let is_its_own = self.out.join(title).canonicalize().is_ok_and(|own| own == folder);
        self.spared.borrow_mut().insert(folder);
        let name = if is_its_own { format!("{}.{ending}", episode.name) } else { episode.name.clone() };
        Ok(episode.named(&name))
    }

    /// Keeps the folder of results that an episode file stands for, if there is one. Repeats are `numbered`.
    pub fn spare_file(&self, file: &Path, mut episode: Episode, numbered: bool) -> Result<Episode> {
        let is_spelled_out =
            episode.is_derived() || episode.sources_mut().any(|source| source.packed_digest().is_some());
        // A pipe has no real path.
        let file = file.canonicalize().ok().filter(|file| is_spelled_out || file.ends_with(crate::folder::BRANCH));
        let Some(folder) = file.and_then(|file| ResultFolder::at(file.parent()?.to_owned())) else {
            return Ok(episode);
        };
        let path = folder.path().to_string_lossy();
        let title = match path.rsplit_once('-').filter(|_| numbered) {
            Some((_, repeat)) => format!("{}-{repeat}", episode.name),
            None => episode.name.clone(),
        };
        self.spare_as(folder.path(), &title, episode, "again")
    }

    /// The folders that results of this name may get, in order.
    fn places(&self, name: &str) -> Result<impl Iterator<Item = PathBuf>> {
        if name.is_empty() || name.contains('/') || name.starts_with('.') {
            return Err(Exit::SERVICE.because(format!("the farm sent a verdict with the unsafe name {name:?}")));
        }
        let names = std::iter::successors(Some(name.to_owned()), |name| Some(format!("{name}.again")));
        Ok(names.map(|name| self.out.join(folder_name(&name))))
    }

    fn taken_places(&self, name: &str) -> Result<impl Iterator<Item = PathBuf>> {
        Ok(self.places(name)?.take_while(|place| place.exists()))
    }

    /// The folders of results that earlier commands may have written under this name.
    pub fn earlier(&self, name: &str) -> Result<impl Iterator<Item = ResultFolder>> {
        Ok(self.taken_places(name)?.filter_map(ResultFolder::at))
    }

    /// Their reports, with those that `--brief` has left alone in their folders.
    pub fn earlier_reports(&self, name: &str) -> Result<impl Iterator<Item = Report>> {
        Ok(self.taken_places(name)?.filter_map(|place| ResultFolder::new(place).report()))
    }

    /// Keeps a folder from being replaced by other results of this command.
    pub fn keep(&self, folder: ResultFolder) -> Result<ResultFolder> {
        self.spared.borrow_mut().insert(folder.path().canonicalize().map_err(Failure::writing(folder.path()))?);
        Ok(folder)
    }

    /// Gives a whole draft the first folder in which it replaces nothing but an ordinary earlier run.
    pub fn place(&self, draft: Draft, name: &str) -> Result<ResultFolder> {
        for place in self.places(name)? {
            let is_spared = place.canonicalize().is_ok_and(|real| self.spared.borrow().contains(&real));
            let folder = ResultFolder::new(place);
            if !is_spared && draft.move_to(folder.path()).map_err(Failure::writing(folder.path()))? {
                return self.keep(folder);
            }
        }
        unreachable!("the names never end")
    }
}
