//! The programs of the user's shell, as the test sees them.
//!
//! A name on the shell's `PATH` leads to the same program in the member, or to one that fails and says which key would send it.

mod compilers;
mod prefix;
mod python;

use crate::{Supplier, cache::about, give, given, staging::Times};
use itertools::Itertools;
use lockstep_episode::{DEFAULT_PATH, GuestFile, Member};
use lockstep_suite_plan::{PROGRAM, Plan};
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    env,
    ffi::OsString,
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::{PermissionsExt, symlink},
    path::{Path, PathBuf},
};
use walkdir::{DirEntry, WalkDir};

/// The programs that were sent one by one.
const TOOLS_FOLDER: &str = "/lockstep/tools";
const LACKING_FOLDER: &str = "/lockstep/lacking";
/// Where a Kubernetes cluster puts its own programs.
const CLUSTERS_FOLDER: &str = "/usr/local/bin";

/// Whether every member has it from its host.
pub fn is_system(path: &Path) -> bool {
    let has = |path: &Path| ["/usr", "/bin", "/sbin", "/lib", "/lib64"].iter().any(|top| path.starts_with(top));
    has(path) && path.canonicalize().is_ok_and(|real| has(&real))
}

/// The words of a script's first line, without `env` and its flags.
fn interpreter(script: &Path) -> Option<String> {
    let mut start = Vec::new();
    File::open(script).ok()?.take(1024).read_to_end(&mut start).ok()?;
    let line = str::from_utf8(start.strip_prefix(b"#!")?.split(|byte| *byte == b'\n').next()?).ok()?;
    line.split_whitespace().find(|word| !word.ends_with("/env") && !word.starts_with('-')).map(str::to_owned)
}

struct Toolchain<'a> {
    supplier: &'a Supplier<'a>,
    member: &'a mut Member,
    plan: &'a mut Plan,
    folder: &'a Path,
    /// The programs that have been dealt with.
    known: HashSet<PathBuf>,
    /// For a folder of the shell's `PATH`, such as one of shims, the folder that has the real programs.
    real_folders: HashMap<PathBuf, PathBuf>,
}

/// All that a toolchain follows from, beside this machine, and all that it changes.
#[derive(Clone, PartialEq)]
struct Setting {
    files: Vec<GuestFile>,
    env: BTreeMap<String, String>,
    plan: Plan,
    program: Option<String>,
    folder: PathBuf,
}

/// A member's setting before it had its toolchain, and afterwards.
pub struct Given([Setting; 2]);

impl Supplier<'_> {
    pub(crate) fn give_toolchain(
        &self,
        member: &mut Member,
        plan: &mut Plan,
        words: &[String],
        folder: &Path,
    ) -> io::Result<()> {
        if member.has_image() {
            return Ok(());
        }
        let setting = |member: &Member, plan: &Plan| Setting {
            files: member.files.clone(),
            env: member.env.clone(),
            plan: plan.clone(),
            program: words.first().cloned(),
            folder: folder.to_owned(),
        };
        let before = setting(member, plan);
        if let Some(Given([_, after])) = self.toolchains.borrow().iter().find(|Given([known, _])| *known == before) {
            (member.files, member.env, *plan) = (after.files.clone(), after.env.clone(), after.plan.clone());
            return Ok(());
        }
        self.find_toolchain(member, plan, words.first(), folder)?;
        self.toolchains.borrow_mut().push(Given([before, setting(member, plan)]));
        Ok(())
    }

    fn find_toolchain(
        &self,
        member: &mut Member,
        plan: &mut Plan,
        program: Option<&String>,
        folder: &Path,
    ) -> io::Result<()> {
        let in_project = member.files.iter().filter(|file| Path::new(&file.path).starts_with(folder));
        let project = in_project.filter_map(|file| given(member, file.path.as_ref())).flat_map(WalkDir::new).flatten();
        let names = member.files.iter().map(|file| PathBuf::from(&file.path)).chain(project.map(DirEntry::into_path));
        let has_python = names.into_iter().any(|path| path.extension() == Some("py".as_ref()));
        let mut usual = Vec::from_iter(plan.list.first().cloned());
        if plan.compiled.is_empty() {
            usual.extend(program.cloned());
            let marks = [("go.mod", "go"), ("go.work", "go"), ("Cargo.toml", "cargo")];
            usual.extend(
                marks
                    .iter()
                    .filter(|(file, _)| given(member, &folder.join(file)).is_some())
                    .map(|(_, tool)| (*tool).into()),
            );
        }
        usual.extend(["python3", "python"].into_iter().filter(|_| has_python).map(str::to_owned));
        let (named, known, real_folders) = (plan.tools.clone(), HashSet::new(), HashMap::new());
        let mut toolchain = Toolchain { supplier: self, member, plan, folder, known, real_folders };
        for name in named {
            let lacking = || io::Error::other(format!("`tools` names `{name}`, which your shell does not have"));
            toolchain.add(&name, &toolchain.find(&name).ok_or_else(lacking)?, true).map_err(about(&name))?;
        }
        for name in usual.into_iter().filter(|name| !name.is_empty()) {
            if let Some(path) = toolchain.find(&name).filter(|_| !toolchain.is_clusters(&name)) {
                toolchain.add(&name, &path, false).map_err(about(&name))?;
            }
        }
        toolchain.set_search_path()
    }
}

impl Toolchain<'_> {
    fn find(&self, name: &str) -> Option<PathBuf> {
        which::which_in(name, env::var_os("PATH"), self.folder).ok()
    }

    fn has(&self, path: &Path) -> bool {
        given(self.member, path).is_some()
    }

    /// Whether it is in a folder that is [sent](Self::send) as it is.
    fn has_whole(&self, path: &Path) -> bool {
        let mut above = self.member.files.iter().filter(|file| path.starts_with(&file.path));
        above.any(|file| Path::new(&file.path).canonicalize().is_ok_and(|real| crate::is_from(file, &real)))
    }

    /// `kind` and `docker` are written there once the member runs.
    fn is_clusters(&self, name: impl AsRef<Path>) -> bool {
        let name = name.as_ref();
        let is_stand_in = self.plan.has_kubernetes && (name == "kind" || name == "docker");
        is_stand_in || name.is_relative() && self.has(&Path::new(CLUSTERS_FOLDER).join(name))
    }

    /// Sends a folder as it is, with its files' times, which Python's byte code goes by.
    fn send(&mut self, path: &Path) -> io::Result<()> {
        if self.member.files.iter().any(|file| *path == file.path) {
            return Ok(());
        }
        give(self.member, path, path.canonicalize().map_err(about(path.display()))?)
    }

    fn add(&mut self, name: &str, path: &Path, is_named: bool) -> io::Result<()> {
        let (file, home) = (path.file_name().unwrap_or_default(), path.parent().unwrap_or(path));
        if !self.known.insert(path.to_owned()) {
            return Ok(());
        }
        let sibling = home.join("python3");
        let real_folder = match file.to_str().unwrap_or_default() {
            "go" => self.add_go(path)?,
            "cargo" | "rustc" => self.add_rust(&home.join("cargo"))?,
            "uv" => return self.add_uv_project(path).and_then(|()| self.add_alone(name, path, is_named)),
            file if python::is_name(file) => self.add_python(path)?,
            // The shims of pyenv are no scripts of Python.
            _ if home.ends_with("shims") && sibling.exists() => self.add_python(&sibling)?,
            _ => return self.add_alone(name, path, is_named),
        };
        self.real_folders.insert(home.to_owned(), real_folder);
        Ok(())
    }

    fn add_alone(&mut self, name: &str, path: &Path, is_named: bool) -> io::Result<()> {
        let sibling = path.with_file_name("python3");
        // pip writes a script of the shell where the path of the environment's Python is too long for a first line.
        let in_environment = sibling.with_file_name("../pyvenv.cfg").exists().then(|| sibling.display().to_string());
        // If a link leads to the environment, the first line may have another name for that than `PATH` has.
        let is_new = |name: &String| in_environment.is_none() || Path::new(name).parent() != path.parent();
        let in_first_line = interpreter(path).filter(is_new);
        for name in in_environment.into_iter().chain(in_first_line) {
            self.find(&name).map_or(Ok(()), |interpreter| self.add(&name, &interpreter, false))?;
        }
        if self.has(path) || is_system(path) && !is_named {
            return Ok(());
        }
        let copy = self.supplier.stage(&path.canonicalize()?, false, Times::Fixed)?;
        give(self.member, if name.contains('/') { path.to_owned() } else { Path::new(TOOLS_FOLDER).join(name) }, copy)
    }

    /// An episode that sets `PATH` itself has said what it wants.
    fn set_search_path(self) -> io::Result<()> {
        if self.member.env.contains_key("PATH") {
            return Ok(());
        }
        let (mut folders, mut seen, mut lacking) = (Vec::new(), HashSet::new(), BTreeSet::new());
        for home in env::split_paths(&env::var_os("PATH").unwrap_or_default()) {
            let home = PathBuf::from_iter(self.folder.join(home).components());
            let real = self.real_folders.get(&home).unwrap_or(&home);
            let is_seen = |path: &Path| self.has(path) || is_system(path);
            folders.extend(is_seen(real).then(|| real.clone()));
            for name in programs_in(&home).filter(|name| seen.insert(name.clone())) {
                let is_there = is_seen(&real.join(&name)) || is_system(&home.join(&name));
                if !is_there && !self.has(&Path::new(TOOLS_FOLDER).join(&name)) && !self.is_clusters(&name) {
                    lacking.insert(name);
                }
            }
        }
        lacking.remove(Path::new(PROGRAM).file_name().unwrap_or_default());
        let usual = Vec::from_iter(DEFAULT_PATH.split(':').map(PathBuf::from));
        folders.retain(|folder| !usual.contains(folder));
        let folders =
            [TOOLS_FOLDER, LACKING_FOLDER].map(PathBuf::from).into_iter().chain(folders).chain(usual).unique();
        self.member.env.insert("PATH".into(), folders.map(|folder| folder.display().to_string()).join(":"));
        let key = format!("lacking-{}", blake3::hash(format!("{lacking:?}").as_bytes()));
        let links = self.supplier.copies.get(&key, |links| {
            fs::create_dir(links)?;
            lacking.iter().try_for_each(|name| symlink(PROGRAM, links.join(name)))
        });
        give(self.member, LACKING_FOLDER, links?)
    }
}

fn programs_in(folder: &Path) -> impl Iterator<Item = OsString> + use<> {
    let is_program = |found: fs::Metadata| found.is_file() && found.permissions().mode() & 0o111 != 0;
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter(move |entry| entry.path().metadata().is_ok_and(is_program)).map(|entry| entry.file_name())
}
