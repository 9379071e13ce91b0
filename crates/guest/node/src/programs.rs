//! Running other programs, and writing the files that they read.

use anyhow::{Context, Result, ensure};
use lockstep_node_plan::{PLAN_VARIABLE, PROGRAM};
use std::{
    ffi::OsStr,
    fs::{self, File},
    io::Write,
    path::Path,
    process::Stdio,
};
use tokio::{io::AsyncWriteExt, process::Command};

pub fn command(program: impl AsRef<OsStr>, arguments: &[&str]) -> Command {
    let mut command = Command::new(program);
    command.args(arguments).env_remove(PLAN_VARIABLE);
    command
}

fn name_of(command: &Command) -> String {
    command.as_std().get_program().display().to_string()
}

/// Its output is this program's.
pub async fn run(command: &mut Command) -> Result<()> {
    let status = command.status().await.with_context(|| format!("cannot run `{}`", name_of(command)))?;
    ensure!(status.success(), "`{}` ended with {status}", name_of(command));
    Ok(())
}

/// Gives its standard output. It must read all of `input` before it writes much.
pub async fn ask(command: &mut Command, input: &[u8]) -> Result<String> {
    let name = name_of(command);
    let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
    let mut child = child.with_context(|| format!("cannot run `{name}`"))?;
    let written = child.stdin.take().expect("it is piped").write_all(input).await;
    let output = child.wait_with_output().await?;
    ensure!(output.status.success(), "`{name}` failed: {}", String::from_utf8_lossy(&output.stderr).trim_end());
    written?;
    Ok(String::from_utf8_lossy(&output.stdout).into())
}

/// Neither a reader nor a power loss finds a part of it. One that is right already needs no room on the disk.
pub fn write(path: impl AsRef<Path>, contents: impl AsRef<[u8]>) -> Result<()> {
    let (path, draft) = (path.as_ref(), path.as_ref().with_added_extension("new"));
    if fs::read(path).is_ok_and(|old| old == contents.as_ref()) {
        return Ok(());
    }
    let write = || {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let mut file = File::create(&draft)?;
        file.write_all(contents.as_ref())?;
        file.sync_data()?;
        fs::rename(&draft, path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Gives this program a further name.
pub fn link_as(path: impl AsRef<Path>) -> Result<()> {
    if !path.as_ref().is_symlink() {
        std::os::unix::fs::symlink(PROGRAM, path)?;
    }
    Ok(())
}

pub fn remove_folder(path: impl AsRef<Path>) -> Result<()> {
    match fs::remove_dir_all(&path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot remove {}", path.as_ref().display())),
    }
}
