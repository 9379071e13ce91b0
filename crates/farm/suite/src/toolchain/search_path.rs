//! The test's `PATH`: the shell's folders in the shell's order, behind those that make each name lead where it should.

use super::{CLUSTERS_FOLDER, TOOLS_FOLDER, Toolchain, is_system, shims::is_same_file};
use crate::{cache::fixed_time, give, links::leads_alike};
use itertools::Itertools;
use lockstep_episode::DEFAULT_PATH;
use lockstep_suite_plan::PROGRAM;
use std::{
    collections::{BTreeMap, HashSet},
    env,
    ffi::OsString,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{PermissionsExt, symlink},
    path::{Path, PathBuf},
};

/// Each program here runs the right one of its name, or says that the test was not given that.
const NAMES_FOLDER: &str = "/lockstep/names";

fn is_program(path: &Path) -> bool {
    path.metadata().is_ok_and(|found| found.is_file() && found.permissions().mode() & 0o111 != 0)
}

fn programs_in(folder: &Path) -> impl Iterator<Item = OsString> + use<> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter(|entry| is_program(&entry.path())).map(|entry| entry.file_name())
}

/// A link would hide from Python which virtual environment it is in.
/// Unlike dash, Bash passes on variables such as `app.mode`, and with `-p` it reads no `BASH_ENV`.
fn write_launcher(path: &Path, program: &Path) -> io::Result<()> {
    let mut file = File::create_new(path)?;
    let shell = if is_program(Path::new("/bin/bash")) { "/bin/bash -p" } else { "/bin/sh" };
    writeln!(file, "#!{shell}\nexec '{}' \"$@\"", program.display().to_string().replace('\'', r"'\''"))?;
    file.set_permissions(PermissionsExt::from_mode(0o755))?;
    file.set_modified(fixed_time())
}

impl Toolchain<'_> {
    /// An episode that sets `PATH` itself has said what it wants.
    pub(super) fn set_search_path(self) -> io::Result<()> {
        if self.member.env.contains_key("PATH") {
            return Ok(());
        }
        let shells = env::var_os("PATH").unwrap_or_default();
        let shells =
            Vec::from_iter(env::split_paths(&shells).map(|it| PathBuf::from_iter(self.folder.join(it).components())));
        let mut folders = Vec::new();
        for folder in &shells {
            let real =
                self.real_folders.iter().filter(|(asked, real)| asked.parent() == Some(folder) && !is_system(real));
            folders
                .extend(real.map(|(_, real)| real).chain([folder]).filter(|it| leads_alike(self.member, it)).cloned());
        }
        let folders = Vec::from_iter(folders.into_iter().chain(DEFAULT_PATH.split(':').map(PathBuf::from)).unique());

        let (mut seen, mut names) =
            (HashSet::from([Path::new(PROGRAM).file_name().unwrap_or_default().to_owned()]), BTreeMap::new());
        for folder in &shells {
            for name in programs_in(folder).filter(|name| seen.insert(name.clone())) {
                let right = self.right_program(&folder.join(&name));
                if !self.has(&Path::new(TOOLS_FOLDER).join(&name))
                    && !right.as_ref().is_some_and(|it| self.is_first(it, &name, &folders))
                {
                    names.insert(name, right);
                }
            }
        }
        let folders = [TOOLS_FOLDER, NAMES_FOLDER].map(PathBuf::from).into_iter().chain(folders);
        self.member.env.insert("PATH".into(), folders.map(|folder| folder.display().to_string()).join(":"));
        let copy =
            self.supplier.copies.get(&format!("names-{}", blake3::hash(format!("{names:?}").as_bytes())), |copy| {
                fs::create_dir(copy)?;
                names.iter().try_for_each(|(name, right)| match right {
                    Some(program) => write_launcher(&copy.join(name), program),
                    None => symlink(PROGRAM, copy.join(name)),
                })
            });
        give(self.member, NAMES_FOLDER, copy?)
    }

    /// What stands for a program of the shell's in the member, if anything does.
    fn right_program(&self, path: &Path) -> Option<PathBuf> {
        let name = path.file_name()?;
        if self.is_clusters(name) && !self.has(path) {
            return Some(Path::new(CLUSTERS_FOLDER).join(name));
        }
        let real = self.real_programs.get(path).cloned().or_else(|| self.in_toolchain(path));
        real.into_iter().chain([path.to_owned()]).find(|program| leads_alike(self.member, program))
    }

    /// Whether a search for a name in the member's folders finds this program.
    fn is_first(&self, program: &Path, name: &OsString, folders: &[PathBuf]) -> bool {
        let mut paths = folders.iter().map(|folder| folder.join(name));
        let first = paths.find(|path| path == program || is_program(path) && leads_alike(self.member, path));
        first.is_some_and(|first| {
            first == program
                || is_same_file(&first.with_file_name(""), &program.with_file_name("")) && program.ends_with(name)
        })
    }
}
