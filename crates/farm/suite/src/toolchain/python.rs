//! A Python, with its virtual environment and the other folders that it imports from.

use super::{
    Toolchain, is_system, name_of,
    prefix::{holds_home, named},
};
use crate::{give, links::leads_alike, outside, staging::Times};
use itertools::Itertools;
use path_clean::PathClean;
use serde::Deserialize;
use std::{
    fs, io,
    path::{Path, PathBuf},
};
use walkdir::{DirEntry, WalkDir};

/// The first folder that it would import from is the project's, whose own `json.py` must not run here.
const QUESTION: &str = "import sys
sys.path[:] = filter(None, sys.path)
import json, os, site
base, real = getattr(sys, 'base_prefix', sys.prefix), os.path.realpath(sys.executable)
homes = [base, os.path.dirname(os.path.dirname(real)), os.path.dirname(getattr(sys, '_home', None) or os.path.dirname(real))]
finders = [it for name, it in list(sys.modules.items()) if name.startswith('__editable__')]
editable = [path for it in finders for path in getattr(it, 'MAPPING', {}).values()]
editable += [path + '.py' for path in editable]
print(json.dumps({'program': sys.executable, 'real': real, 'prefix': sys.prefix, 'homes': homes, 'imports': sys.path, 'editable': editable,
    'user_base': site.USER_BASE, 'user_site': site.USER_SITE}))";

#[derive(Deserialize)]
struct Answer {
    program: PathBuf,
    real: PathBuf,
    prefix: PathBuf,
    /// The installation that it comes from, by each name that leads there.
    homes: Vec<PathBuf>,
    imports: Vec<PathBuf>,
    /// The packages and modules that finders add to those.
    editable: Vec<PathBuf>,
    user_base: Option<String>,
    user_site: Option<PathBuf>,
}

pub fn is_name(name: &str) -> bool {
    let version = ["python", "pypy"].iter().find_map(|start| name.strip_prefix(start));
    version.is_some_and(|version| version.chars().all(|it| it.is_ascii_digit() || ".t".contains(it)))
}

/// Whether a folder in a prefix is one of Python's own, such as `lib/python3.12/site-packages`, and no project.
fn is_library(below: &Path) -> bool {
    let names = Vec::from_iter(below.iter().map(|name| name.to_str().unwrap_or_default()));
    match names[..] {
        ["lib" | "lib64", name, ..] | ["local", "lib", name, ..] => is_name(name.trim_end_matches(".zip")),
        ["lib-python" | "lib_pypy" | "site-packages", ..] => true,
        _ => false,
    }
}

/// The scripts and data that the packages in a folder have installed outside it.
fn installed_beside(packages: &Path) -> Vec<PathBuf> {
    let records = named(packages, "", |name| name.ends_with(".dist-info")).into_iter();
    let records = records.filter_map(|folder| fs::read_to_string(packages.join(folder).join("RECORD")).ok()).join("\n");
    let paths = records.lines().filter(|line| line.starts_with("../")).filter_map(|line| line.split(',').next());
    paths.map(|path| packages.join(path).clean()).filter(|path| !path.is_dir()).collect()
}

/// What belongs to a Python, in a prefix that may hold anything else too.
fn own_parts(prefix: &Path, real: &Path, imports: &[PathBuf]) -> Vec<PathBuf> {
    let below = |path: &Path| path.strip_prefix(prefix).ok().map(Path::to_owned);
    let libraries = imports.iter().filter(|path| below(path).is_some_and(|below| is_library(&below)));
    let paths = libraries.flat_map(|folder| installed_beside(folder).into_iter().chain([folder.clone()]));
    let mut parts = Vec::from_iter(paths.chain([real.to_owned()]).filter_map(|path| below(&path)));
    parts.extend(named(prefix, "bin", |name| is_name(name.trim_end_matches("-config")) || name == "activate"));
    if parts.iter().any(|part| is_library(part)) {
        let is_toolkit = |name: &str| {
            ["tcl", "tk"].iter().any(|it| name.strip_prefix(it).is_some_and(|rest| rest.parse::<f32>().is_ok()))
        };
        let is_needed = |name: &str| name.starts_with("lib") && name.contains(".so") || is_toolkit(name);
        parts.extend(
            ["lib", "lib64"]
                .into_iter()
                .filter(|it| !prefix.join(it).is_symlink())
                .flat_map(|it| named(prefix, it, is_needed)),
        );
        parts.extend(named(prefix, "include", |name| is_name(name.trim_end_matches(['d', 'm']))));
        parts.push("pyvenv.cfg".into());
    }
    parts
}

impl Toolchain<'_> {
    /// Gives the folder of its programs.
    pub(super) fn add_python(&mut self, program: &Path) -> io::Result<PathBuf> {
        // The member does not get the shell's variables, such as `PYTHONPATH`.
        let answer = outside::ask(&mut outside::command(program, self.folder, &["-B", "-E", "-c", QUESTION]))?;
        let Answer { program: own, real, prefix, homes, imports, editable, user_base, user_site } =
            serde_json::from_str(answer.lines().last().unwrap_or_default())?;
        let is_outside = |path: &&PathBuf| path.exists() && !is_system(path) && path.parent().is_some();
        let user_site = user_site.filter(|site| imports.contains(site));
        let mut projects = Vec::from_iter(imports.iter().chain(&editable).filter(is_outside));
        projects.retain(|project| !self.has(project));
        for root in [&prefix].into_iter().chain(&homes).unique().filter(is_outside) {
            // A package may install its data anywhere in an environment.
            let data = imports.iter().flat_map(|folder| installed_beside(folder));
            let data = data.filter_map(|path| Some(path.strip_prefix(root).ok()?.to_owned()));
            let parts = self.parts_of_environment(root).map(|parts| parts.into_iter().chain(data).collect());
            let parts = parts.unwrap_or_else(|| {
                // A home that is another name for the installation has the same parts.
                let same =
                    [&prefix].into_iter().chain(&homes).filter(|it| it.canonicalize().ok() == root.canonicalize().ok());
                same.flat_map(|name| own_parts(name, &real, &imports)).collect()
            });
            self.send_parts(root, parts)?;
        }
        user_site.iter().filter(is_outside).try_for_each(|site| self.send(site))?;
        // These are other projects of the user's, which were installed for editing.
        for project in projects {
            if holds_home(&project.canonicalize()?) {
                let (project, help) = (project.display(), "give the package a folder of its own");
                return Err(io::Error::other(format!(
                    "it imports from {project}, which holds your home folder\n help: {help}"
                )));
            }
            if !self.has_whole(project) {
                give(self.member, project, self.supplier.stage(&project.canonicalize()?, true, Times::Fixed)?)?;
            }
        }
        let roots = imports.iter().chain(&editable).filter(|root| is_outside(root) && !self.has_whole(root));
        self.add_generated(roots.flat_map(|root| self.left_out_modules(root)).unique().collect())?;
        let runs = [own, real.clone()].into_iter().find(|it| leads_alike(self.member, it));
        self.real_programs.extend(runs.map(|runs| (program.to_owned(), runs)));
        if let Some(base) = user_base.filter(|_| user_site.is_some()) {
            self.member.env.entry("PYTHONUSERBASE".into()).or_insert(base);
        }
        if is_system(&real) {
            let version = outside::ask(&mut outside::command(&real, self.folder, &["--version"]))?;
            self.plan
                .versions
                .extend((!version.is_empty()).then(|| (real.display().to_string(), version.trim().into())));
        }
        Ok(prefix.join("bin"))
    }

    /// The modules of a package that was installed for editing, which git ignores and Python can import.
    fn left_out_modules(&self, root: &Path) -> Vec<PathBuf> {
        let is_word = |name: &str| !name.is_empty() && name.chars().all(|it| it.is_alphanumeric() || it == '_');
        let in_package = |path: &Path| path.with_file_name("__init__.py").exists();
        let is_importable = |entry: &DirEntry| match (entry.path(), name_of(entry.path())) {
            (path, name) if entry.file_type().is_dir() => is_word(name) && (in_package(path) || self.has(path)),
            (_, name) => {
                (name.ends_with(".py") || name.ends_with(".so")) && name.split('.').next().is_some_and(is_word)
            }
        };
        let entries = WalkDir::new(root).min_depth(1).sort_by_file_name().into_iter().filter_entry(is_importable);
        entries.flatten().map(DirEntry::into_path).filter(|path| path.is_file() && !self.has(path)).collect()
    }

    /// Git also ignores modules such as `local_settings.py` for their secrets, so only those that a build makes are sent unasked.
    fn add_generated(&mut self, modules: Vec<PathBuf>) -> io::Result<()> {
        let is_generated = |path: &PathBuf| {
            let name = name_of(path);
            name.starts_with('_')
                || name == "version.py"
                || [".so", "_pb2.py", "_grpc.py"].iter().any(|end| name.ends_with(end))
        };
        let (generated, others): (Vec<_>, Vec<_>) = modules.into_iter().partition(is_generated);
        let tell = |modules: &[PathBuf], news: &str| {
            if !modules.is_empty() {
                (self.supplier.tell)(&format!("{news}: {}", modules.iter().map(|path| path.display()).join(", ")));
            }
        };
        tell(&generated, "Sending these modules of an editable package, which git ignores");
        tell(&others, "The test cannot import these modules, which git ignores, unless `inputs` names them");
        for module in generated {
            give(self.member, &module, self.supplier.stage(&module.canonicalize()?, false, Times::Fixed)?)?;
        }
        Ok(())
    }
}
