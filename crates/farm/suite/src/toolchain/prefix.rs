//! The folder in which a toolchain is installed. That may be the home folder, so it is never sent whole.

use super::Toolchain;
use crate::{give, staging};
use std::{
    collections::BTreeSet,
    env, io,
    path::{Path, PathBuf},
};

/// All that the packages of a virtual or conda environment need when they run.
const ENVIRONMENTS_PARTS: [&str; 11] =
    ["bin", "etc", "include", "lib", "lib64", "libexec", "man", "pyvenv.cfg", "sbin", "share", "ssl"];

/// The paths in one folder of a prefix whose names are wanted, from the prefix on.
pub fn named(prefix: &Path, folder: &str, is_wanted: impl Fn(&str) -> bool) -> Vec<PathBuf> {
    let names = prefix.join(folder).read_dir().into_iter().flatten().flatten().map(|entry| entry.file_name());
    names.filter(|name| name.to_str().is_some_and(&is_wanted)).map(|name| Path::new(folder).join(name)).collect()
}

pub fn holds_home(real: &Path) -> bool {
    env::home_dir().and_then(|home| home.canonicalize().ok()).is_some_and(|home| home.starts_with(real))
}

impl Toolchain<'_> {
    /// The parts of a virtual or conda environment, unless it shares its folders with the user's own files.
    pub(super) fn parts_of_environment(&self, prefix: &Path) -> Option<Vec<PathBuf>> {
        let (real, is_conda) = (prefix.canonicalize().ok()?, prefix.join("conda-meta").is_dir());
        let is_shared = self.folder.starts_with(&real)
            || holds_home(if real.ends_with(".local") { real.parent()? } else { &real })
            || real.join(crate::git::FOLDER).exists();
        // Users keep their variables in conda's `etc`.
        let is_part = |name: &str| {
            ENVIRONMENTS_PARTS.contains(&name) && !(is_conda && name == "etc") || name.starts_with("x86_64-conda")
        };
        (!is_shared && (is_conda || prefix.join("pyvenv.cfg").exists())).then(|| named(prefix, "", is_part))
    }

    /// Sends these paths of a prefix: each folder as it is, and the files and links together.
    pub(super) fn send_parts(&mut self, prefix: &Path, parts: Vec<PathBuf>) -> io::Result<()> {
        let (real, mut small, mut folders) = (prefix.canonicalize()?, BTreeSet::new(), Vec::<PathBuf>::new());
        for part in BTreeSet::from_iter(parts) {
            let path = real.join(&part);
            let Ok(found) = path.symlink_metadata() else { continue };
            let is_behind_link = path.parent().is_some_and(|parent| parent.canonicalize().is_ok_and(|it| it != parent));
            let leads_out = found.is_symlink() && path.is_dir() && !path.canonicalize()?.starts_with(&real);
            if folders.iter().any(|folder| part.starts_with(folder)) || part == Path::new("") {
                continue;
            } else if found.is_dir() || is_behind_link || leads_out {
                self.send(&prefix.join(&part))?;
                folders.push(part);
            } else {
                small.extend(path.ancestors().take_while(|above| above.starts_with(&real)).map(Path::to_owned));
            }
        }
        if small.is_empty() {
            return Ok(());
        }
        let copy = staging::stage_some(&real, small, staging::Times::Fixed, &self.supplier.copies)?;
        let member = &mut *self.member;
        match member.files.iter().any(|file| *prefix == file.path && crate::is_from(file, &copy)) {
            true => Ok(()),
            false => give(member, prefix, copy),
        }
    }
}
