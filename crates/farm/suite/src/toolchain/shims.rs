//! The shims of version managers. Each chooses a program when it runs, so the test gets that program instead.

use super::{Toolchain, interpreter, is_system, name_of, python, script};
use crate::outside;
use std::{
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

pub fn is_same_file(one: &Path, other: &Path) -> bool {
    let [one, other] = [one, other].map(|path| path.metadata().ok().map(|found| (found.dev(), found.ino())));
    one.is_some() && one == other
}

pub fn is_rustups(path: &Path) -> bool {
    name_of(path) != "rustup" && is_same_file(path, &path.with_file_name("rustup"))
}

fn is_among_shims(path: &Path) -> bool {
    path.parent().is_some_and(|folder| folder.ends_with("shims"))
}

/// The program that answers `which NAME` for a shim.
fn manager_of(path: &Path) -> Option<PathBuf> {
    let real = path.canonicalize().ok().filter(|real| name_of(real) != name_of(path));
    match real.as_ref().map(name_of) {
        Some("mise" | "rtx") => real,
        Some("volta-shim") => real.map(|shim| shim.with_file_name("volta")),
        // asdf, pyenv, rbenv and their like end theirs with `exec MANAGER exec NAME "$@"`.
        _ if is_among_shims(path) => script(path)?.lines().find_map(|line| {
            Some(line.trim_start().strip_prefix("exec ")?.split_once(" exec ")?.0.trim_matches(['"', '\'']).into())
        }),
        _ => None,
    }
}

impl Toolchain<'_> {
    /// Asks its manager. It gives nothing for a program that is no shim.
    pub(super) fn behind_shim(&mut self, path: &Path) -> io::Result<Option<PathBuf>> {
        if let Some(manager) = manager_of(path) {
            let answer = outside::ask(&mut outside::command(&manager, self.folder, &["which", name_of(path)]))?;
            return Ok(Some(self.folder.join(answer.lines().last().unwrap_or_default())).filter(|real| real.is_file()));
        }
        let python = path.with_file_name("python3");
        if is_among_shims(path) && python.exists() {
            self.add("python3", &python, false)?;
        }
        Ok(self.in_toolchain(path))
    }

    /// For a shim that is beside a toolchain's, that toolchain's program of its name. Asking about each would take too long.
    pub(super) fn in_toolchain(&self, path: &Path) -> Option<PathBuf> {
        let is_beside =
            |asked: &Path| asked.parent() == path.parent() && (is_among_shims(path) || is_same_file(path, asked));
        // The system's folders have the programs of every other toolchain too.
        let is_its_own = |asked: &Path, real: &Path| {
            let is_pythons =
                || python::is_name(name_of(real)) || interpreter(real).is_some_and(|it| python::is_name(name_of(&it)));
            !is_system(real) || python::is_name(name_of(asked)) && is_pythons()
        };
        let beside = self.real_folders.iter().filter(|(asked, _)| is_beside(asked));
        let mut programs = beside.map(|(asked, folder)| (asked, folder.join(name_of(path))));
        programs.find(|(asked, real)| real != path && real.is_file() && is_its_own(asked, real)).map(|(_, real)| real)
    }
}
