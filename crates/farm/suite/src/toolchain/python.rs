//! A Python, with its virtual environment and the other folders that it imports from.

use super::{Toolchain, is_system};
use crate::{give, outside, staging::Times};
use serde::Deserialize;
use std::{
    io,
    path::{Path, PathBuf},
};

const QUESTION: &str = "import json, os, site, sys
base, real = getattr(sys, 'base_prefix', sys.prefix), os.path.realpath(sys.executable)
homes = [base, os.path.dirname(os.path.dirname(real)), os.path.dirname(getattr(sys, '_home', None) or os.path.dirname(real))]
finders = [it for name, it in list(sys.modules.items()) if name.startswith('__editable__')]
editable = [path for it in finders for path in getattr(it, 'MAPPING', {}).values()]
editable += [path + '.py' for path in editable]
print(json.dumps({'real': real, 'prefix': sys.prefix, 'homes': homes, 'imports': sys.path[1:] + editable,
    'user_base': site.USER_BASE, 'user_site': site.USER_SITE}))";

#[derive(Deserialize)]
struct Answer {
    real: PathBuf,
    prefix: PathBuf,
    /// The installation that it comes from, by each name that leads there.
    homes: Vec<PathBuf>,
    imports: Vec<PathBuf>,
    user_base: Option<String>,
    user_site: Option<PathBuf>,
}

pub fn is_name(name: &str) -> bool {
    let version = ["python", "pypy"].iter().find_map(|start| name.strip_prefix(start));
    version.is_some_and(|version| version.chars().all(|it| it.is_ascii_digit() || ".t".contains(it)))
}

impl Toolchain<'_> {
    /// `uv run` brings the project's environment up to date, which needs the internet. So that is done here.
    pub(super) fn add_uv_project(&mut self, uv: &Path) -> io::Result<()> {
        if self.folder.join("pyproject.toml").exists() {
            let question = ["run", "python", "-c", "import sys; print(sys.executable)"];
            let python = outside::ask(&mut outside::command(uv, self.folder, &question))?;
            let folder = self.add_python(python.lines().last().unwrap_or_default().as_ref())?;
            let environment = folder.parent().unwrap_or(&folder).display().to_string();
            self.set(&[("UV_NO_SYNC", "1"), ("UV_PROJECT_ENVIRONMENT", &environment)]);
        }
        Ok(())
    }

    /// Gives the folder of its programs.
    pub(super) fn add_python(&mut self, program: &Path) -> io::Result<PathBuf> {
        // The member does not get the shell's variables, such as `PYTHONPATH`.
        let answer = outside::ask(&mut outside::command(program, self.folder, &["-E", "-c", QUESTION]))?;
        let Answer { real, prefix, homes, imports, user_base, user_site } =
            serde_json::from_str(answer.lines().last().unwrap_or_default())?;
        let is_outside = |path: &&PathBuf| path.exists() && !is_system(path) && path.parent().is_some();
        let user_site = user_site.filter(|site| imports.contains(site));
        for root in [&prefix].into_iter().chain(&homes).chain(&user_site).filter(is_outside) {
            if !self.member.files.iter().any(|file| *root == file.path) {
                self.send(root)?;
            }
        }
        // These are other projects of the user's, which were installed for editing.
        for project in imports.iter().filter(is_outside) {
            if !self.has(project) {
                give(self.member, project, self.supplier.stage(&project.canonicalize()?, true, Times::Fixed)?)?;
            }
        }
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
}
