//! Running the user's compilers and interpreters on this machine.

use crate::cache::about;
use std::{
    io,
    path::Path,
    process::{Command, Stdio},
};

pub fn command(program: &Path, folder: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(program);
    // Go takes its folder's name from the variable, and the member has the folder only under its real one.
    command.args(arguments).current_dir(folder).env("PWD", folder).stdin(Stdio::null());
    command
}

/// Gives its standard output. If it fails, the error has all that it printed.
pub fn ask(command: &mut Command) -> io::Result<String> {
    let name = command.get_program().display().to_string();
    let output = command.output().map_err(about(&name))?;
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    if output.status.success() {
        return Ok(stdout.into());
    }
    let said = stderr.lines().chain(stdout.lines().filter(|line| !line.starts_with("{\"reason\":")));
    Err(io::Error::other(format!("{name} failed with {}:\n{}", output.status, Vec::from_iter(said).join("\n"))))
}
