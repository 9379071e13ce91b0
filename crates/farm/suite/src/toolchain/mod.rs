//! The programs of the user's shell, as the test sees them.
//!
//! A name on the shell's `PATH` leads to the same program in the member, or to one that fails and says which key would send it.

mod compilers;
mod prefix;
mod python;
mod search_path;
mod shims;
mod uv;

use crate::{Supplier, cache::about, give, given, links::leads_alike, staging::Times};
use lockstep_episode::{GuestFile, Member};
use lockstep_suite_plan::{Plan, Runner};
use std::{
    collections::{BTreeMap, HashMap, HashSet},
    env,
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
};
use walkdir::WalkDir;

/// The programs that were sent one by one.
const TOOLS_FOLDER: &str = "/lockstep/tools";
/// Where a Kubernetes cluster puts its own programs.
const CLUSTERS_FOLDER: &str = "/usr/local/bin";
/// The files that mark a module, and the program that compiles it.
const MARKS: [(&str, &str); 3] = [("go.mod", "go"), ("go.work", "go"), ("Cargo.toml", "cargo")];

/// Whether every member has it from its host.
pub fn is_system(path: &Path) -> bool {
    let has = |path: &Path| ["/usr", "/bin", "/sbin", "/lib", "/lib64"].iter().any(|top| path.starts_with(top));
    has(path) && path.canonicalize().is_ok_and(|real| has(&real))
}

/// The start of a script, from after its `#!`.
fn script(path: &Path) -> Option<String> {
    let mut start = Vec::new();
    File::open(path).ok()?.take(4096).read_to_end(&mut start).ok()?;
    Some(String::from_utf8_lossy(start.strip_prefix(b"#!")?).into())
}

/// The program in a script's first line, without `env` and its flags.
fn interpreter(path: &Path) -> Option<String> {
    let script = script(path)?;
    let mut words = script.lines().next()?.split_whitespace();
    words.find(|word| !word.ends_with("/env") && !word.starts_with('-')).map(str::to_owned)
}

fn name_of(path: &(impl AsRef<Path> + ?Sized)) -> &str {
    path.as_ref().file_name().and_then(|name| name.to_str()).unwrap_or_default()
}

struct Toolchain<'a> {
    supplier: &'a Supplier<'a>,
    member: &'a mut Member,
    plan: &'a mut Plan,
    folder: &'a Path,
    /// The command, or as much of it as matters.
    words: &'a [String],
    /// The paths that the test has in its folder, before it has any toolchain.
    project: Vec<PathBuf>,
    /// The programs that have been dealt with.
    known: HashSet<PathBuf>,
    /// For a program of the shell's, such as a shim, the one that it runs.
    real_programs: HashMap<PathBuf, PathBuf>,
    /// The shell's program for each toolchain, and the folder that has that toolchain's real programs.
    real_folders: Vec<(PathBuf, PathBuf)>,
}

/// All that a toolchain follows from, beside this machine, and all that it changes.
#[derive(Clone, PartialEq)]
struct Setting {
    files: Vec<GuestFile>,
    env: BTreeMap<String, String>,
    plan: Plan,
    words: Vec<String>,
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
        // Episodes that differ only in the rest share a toolchain.
        let words =
            if words.first().is_some_and(|it| name_of(it) == uv::NAME) { words } else { &words[..words.len().min(1)] };
        let others =
            Vec::from_iter(member.env.extract_if(.., |name, _| name != "PATH" && !name.starts_with(uv::VARIABLES)));
        let setting = |member: &Member, plan: &Plan| Setting {
            files: member.files.clone(),
            env: member.env.clone(),
            plan: plan.clone(),
            words: words.to_vec(),
            folder: folder.to_owned(),
        };
        let before = setting(member, plan);
        let known = self.known.borrow().toolchains.iter().find(|it| it.0[0] == before).map(|it| it.0[1].clone());
        if let Some(after) = known {
            (member.files, member.env, *plan) = (after.files, after.env, after.plan);
        } else {
            self.find_toolchain(member, plan, words, folder)?;
            self.known.borrow_mut().toolchains.push(Given([before, setting(member, plan)]));
        }
        member.env.extend(others);
        Ok(())
    }

    fn find_toolchain(&self, member: &mut Member, plan: &mut Plan, words: &[String], folder: &Path) -> io::Result<()> {
        let mut project = Vec::new();
        for top in member.files.iter().map(|file| Path::new(&file.path)).filter(|path| path.starts_with(folder)) {
            let Some(copy) = given(member, top) else { continue };
            let entries = WalkDir::new(&copy).sort_by_file_name().into_iter().flatten();
            project.extend(
                entries.map(|it| top.iter().chain(it.path().iter().skip(copy.iter().count())).collect::<PathBuf>()),
            );
        }
        let mut names =
            member.files.iter().map(|file| Path::new(&file.path)).chain(project.iter().map(PathBuf::as_path));
        let has_python = names.any(|path| path.extension() == Some("py".as_ref()));
        let (named, known, real_programs, real_folders) =
            (plan.tools.clone(), HashSet::new(), HashMap::new(), Vec::new());
        let mut toolchain =
            Toolchain { supplier: self, member, plan, folder, words, project, known, real_programs, real_folders };
        for name in named {
            if !toolchain.is_stand_in(&name) {
                let lacking = || io::Error::other(format!("`tools` names `{name}`, which your shell does not have"));
                toolchain.add(&name, &toolchain.find(&name).ok_or_else(lacking)?, true).map_err(about(&name))?;
            }
        }
        let pythons = ["python3", "python"].into_iter().filter(|_| has_python).map(str::to_owned);
        for name in toolchain.usual_programs().into_iter().chain(pythons).filter(|name| !name.is_empty()) {
            if let Some(path) = toolchain.find(&name).filter(|_| !toolchain.is_clusters(&name)) {
                toolchain.add(&name, &path, false).map_err(about(&name))?;
            }
        }
        // The suite may never use these, so it runs without one that cannot be sent.
        for name in toolchain.compilers_below() {
            if let Some(Err(error)) = toolchain.find(name).map(|path| toolchain.add(name, &path, false)) {
                (self.tell)(&format!("The test does not get your {name}: {error}"));
            }
        }
        toolchain.set_search_path()
    }
}

impl Toolchain<'_> {
    /// The commands' own programs, and the compilers for the top of the project.
    fn usual_programs(&self) -> Vec<String> {
        let mut usual = Vec::from_iter(self.plan.list.first().cloned());
        if self.plan.compiled.is_empty() {
            usual.extend(self.words.first().cloned());
            let at_top = MARKS.iter().filter(|(mark, _)| self.folders_with(mark).iter().any(|it| it == self.folder));
            usual.extend(at_top.map(|(_, tool)| (*tool).to_owned()));
        }
        usual
    }

    /// The compilers for the modules in any folder of the project.
    fn compilers_below(&self) -> Vec<&'static str> {
        let is_pythons =
            |word: &String| python::is_name(name_of(word)) || ["pytest", uv::NAME].contains(&name_of(word));
        // Compiling every module of a large repository takes long, and its Python tests seldom need that.
        let is_python = self.plan.runner == Some(Runner::Pytest) || self.words.first().is_some_and(is_pythons);
        if is_python || !self.plan.compiled.is_empty() {
            return Vec::new();
        }
        MARKS.iter().filter(|(mark, _)| !self.folders_with(mark).is_empty()).map(|(_, tool)| *tool).collect()
    }

    /// The project's folders that have a file of this name, but for those of other people's code and of tests' data.
    fn folders_with(&self, name: &str) -> Vec<PathBuf> {
        let is_aside =
            |name: &str| name.starts_with(['.', '_']) || ["testdata", "vendor", "node_modules"].contains(&name);
        let folders = self.project.iter().filter(|path| path.ends_with(name)).filter_map(|path| path.parent());
        let below =
            |folder: &Path| folder.iter().skip(self.folder.iter().count()).any(|it| is_aside(&it.to_string_lossy()));
        folders.filter(|folder| !below(folder)).map(Path::to_owned).collect()
    }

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

    /// These are written among the cluster's programs once the member runs. The real ones could not work there.
    fn is_stand_in(&self, name: impl AsRef<Path>) -> bool {
        self.plan.has_kubernetes && (name.as_ref() == "kind" || name.as_ref() == "docker")
    }

    fn is_clusters(&self, name: impl AsRef<Path>) -> bool {
        let name = name.as_ref();
        self.is_stand_in(name) || name.is_relative() && self.has(&Path::new(CLUSTERS_FOLDER).join(name))
    }

    /// Sends a folder as it is, with its files' times, which Python's byte code goes by.
    fn send(&mut self, path: &Path) -> io::Result<()> {
        if self.member.files.iter().any(|file| *path == file.path) {
            return Ok(());
        }
        give(self.member, path, path.canonicalize().map_err(about(path.display()))?)
    }

    fn set(&mut self, variables: &[(&str, &str)]) {
        for (name, value) in variables {
            self.member.env.entry((*name).into()).or_insert((*value).into());
        }
    }

    fn add(&mut self, name: &str, path: &Path, is_named: bool) -> io::Result<()> {
        if !self.known.insert(path.to_owned()) {
            return Ok(());
        }
        let real_folder = match name_of(path) {
            "go" => self.add_go(path)?,
            file if ["cargo", "rustc"].contains(&file) || shims::is_rustups(path) => {
                self.add_rust(&path.with_file_name("cargo"))?
            }
            file if python::is_name(file) => self.add_python(path)?,
            file => {
                if let Some(real) = self.behind_shim(path)? {
                    self.real_programs.insert(path.to_owned(), real.clone());
                    return self.add(name, &real, is_named);
                } else if file == uv::NAME {
                    self.add_uv_project(path)?;
                }
                return self.add_alone(name, path, is_named);
            }
        };
        self.real_programs.entry(path.to_owned()).or_insert_with(|| real_folder.join(name_of(path)));
        self.real_folders.push((path.to_owned(), real_folder));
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
        let is_there = if is_system(path) { !is_named || self.has(path) } else { leads_alike(self.member, path) };
        // A link of the project's is mended or refused later.
        if is_there || self.project.iter().any(|own| own == path) {
            return Ok(());
        }
        let copy = self.supplier.stage(&path.canonicalize()?, false, Times::Fixed)?;
        give(self.member, if name.contains('/') { path.to_owned() } else { Path::new(TOOLS_FOLDER).join(name) }, copy)
    }
}
