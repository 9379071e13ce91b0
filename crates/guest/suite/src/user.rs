//! A test whose image names a user other than root. This program is then set-id, so that it can make room for that user.

use anyhow::{Context, Result};
use lockstep_suite_plan::{PROGRAM, Plan};
use rustix::process::{geteuid, getgid, getuid};
use std::{
    env,
    ffi::OsStr,
    fs,
    os::unix::{ffi::OsStrExt, fs::lchown, process::CommandExt},
    path::Path,
    process::Command,
};
use walkdir::WalkDir;

/// The second has the credentials of a Kubernetes cluster.
const OWN_FOLDERS: [&str; 2] = ["/lockstep", "/var/lib/lockstep"];
const HOME: &str = "/root";

/// Gives the user the project and Lockstep's folders, and starts again as that user. For root it does nothing.
pub fn become_own(plan: &Plan) -> Result<()> {
    if getuid() == geteuid() {
        return Ok(());
    }
    let (user, group) = (getuid().as_raw(), getgid().as_raw());
    let give = |path: &Path| {
        lchown(path, Some(user), Some(group)).with_context(|| format!("cannot give {} to its user", path.display()))
    };
    // Lockstep's programs are then set-id to that user, if at all.
    let folders =
        plan.project.iter().map(String::as_str).chain(OWN_FOLDERS).filter(|folder| Path::new(folder).exists());
    for entry in folders.flat_map(WalkDir::new) {
        give(entry?.path())?;
    }
    if env::var_os("HOME").is_some_and(|home| home == HOME) {
        fs::create_dir_all(HOME)?;
        give(HOME.as_ref())?;
    }
    // The C library hides variables such as `TMPDIR` from a program that is set-id.
    let all = fs::read("/proc/self/environ")?;
    let variables = all.split(|byte| *byte == 0).filter_map(|variable| {
        let at = variable.iter().position(|byte| *byte == b'=')?;
        Some((OsStr::from_bytes(&variable[..at]), OsStr::from_bytes(&variable[at + 1..])))
    });
    Err(Command::new(PROGRAM).args(env::args_os().skip(1)).envs(variables).uid(user).exec().into())
}
