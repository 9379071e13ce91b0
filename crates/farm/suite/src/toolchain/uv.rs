//! `uv run` brings the project's environment up to date, which needs the internet. So that is done here, as the command asks.

use super::{Toolchain, name_of};
use crate::outside;
use std::{collections::HashSet, env, io, path::Path, process::Command};

pub const NAME: &str = "uv";
/// How the names of its variables begin.
pub const VARIABLES: &str = "UV_";
/// These say what to run or what to add to it, and do nothing to the project's environment.
const FOR_THE_COMMAND: [&str; 9] =
    ["-m", "--module", "-s", "--script", "--gui-script", "-w", "--with", "--with-editable", "--with-requirements"];
/// It prints whether the environment has any package, and its Python.
const QUESTION: &str = "import sys
sys.path[:] = filter(None, sys.path)
import glob
print(bool(glob.glob(glob.escape(sys.prefix) + '/lib/*/site-packages/*.dist-info')), sys.executable)";

/// The flags of `uv run` that take a value, from its own help.
fn valued_flags(help: &str) -> HashSet<&str> {
    let lines = help.lines().map(str::trim_start).filter(|line| line.starts_with('-'));
    let usages = lines.filter_map(|line| Some(line.split("  ").next()?.split_once(" <")?.0));
    usages.flat_map(|flags| flags.split(", ")).collect()
}

impl Toolchain<'_> {
    fn uv(&self, uv: &Path, arguments: &[&str]) -> Command {
        let mut command = outside::command(uv, self.folder, arguments);
        command.envs(self.member.env.iter().filter(|(name, _)| name.starts_with(VARIABLES)));
        command
    }

    /// The flags of the command, if that is `uv run`. Each is one word with its value, so uv takes none for a program to run.
    fn flags_of_run(&self, uv: &Path) -> io::Result<Option<Vec<String>>> {
        let Some((_, words)) = self.words.split_first().filter(|(program, _)| name_of(program) == NAME) else {
            return Ok(None);
        };
        let has_flags = words.iter().find(|word| *word != "run").is_some_and(|word| word.starts_with('-'));
        let help = if has_flags { outside::ask(&mut self.uv(uv, &["run", "--help"]))? } else { String::new() };
        let (valued, mut words, mut flags, mut is_run) = (valued_flags(&help), words.iter(), Vec::new(), false);
        while let Some(word) = words.next() {
            if word == "run" && !is_run {
                is_run = true;
            } else if word == "--" || !word.starts_with('-') {
                break;
            } else if word == "--isolated" {
                let help = "remove it, and set UV_PROJECT_ENVIRONMENT to a new folder";
                return Err(io::Error::other(format!("the environment of --isolated cannot be sent\n help: {help}")));
            } else {
                let value = valued.contains(&**word).then(|| words.next()).flatten();
                flags.push(value.map_or_else(|| word.clone(), |value| format!("{word}={value}")));
            }
        }
        flags.retain(|flag| !FOR_THE_COMMAND.contains(&flag.split('=').next().unwrap_or_default()));
        Ok(is_run.then_some(flags))
    }

    pub(super) fn add_uv_project(&mut self, uv: &Path) -> io::Result<()> {
        let ask = |flags: &[String]| {
            let answer = outside::ask(self.uv(uv, &["run"]).args(flags).args(["python", "-B", "-c", QUESTION]))?;
            let (has_packages, python) =
                answer.lines().last().and_then(|line| line.split_once(' ')).unwrap_or_default();
            io::Result::Ok((has_packages == "True", python.to_owned()))
        };
        let (_, python) = match self.flags_of_run(uv)? {
            Some(flags) => ask(&flags)?,
            None if !self.folder.join("pyproject.toml").exists() => return Ok(()),
            None if env::var_os("UV_NO_SYNC").is_some() || self.member.env.contains_key("UV_NO_SYNC") => ask(&[])?,
            // Only the script that runs uv knows whether it wants the environment as it is, or as it is locked.
            None => match ask(&["--no-sync".into()])? {
                (false, _) => ask(&[])?,
                answer => {
                    let help = "run `uv sync`, or set UV_NO_SYNC=1 to test the environment as it is";
                    let refuse =
                        |error| io::Error::other(format!("the environment is not as locked: {error}\n help: {help}"));
                    outside::ask(&mut self.uv(uv, &["sync", "--check", "--inexact"])).map(|_| answer).map_err(refuse)?
                }
            },
        };
        let programs = self.add_python(python.as_ref())?;
        self.set(&[("UV_NO_SYNC", "1")]);
        if let Some(environment) = programs.parent().filter(|folder| folder.join("pyvenv.cfg").exists()) {
            // The second serves if the project's own file is above the folder that is sent.
            let environment = environment.display().to_string();
            self.set(&[("UV_PROJECT_ENVIRONMENT", &environment), ("VIRTUAL_ENV", &environment)]);
        }
        Ok(())
    }
}
