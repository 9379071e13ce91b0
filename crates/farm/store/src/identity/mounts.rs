//! Mounts that a machine is set up to have. At a first start nothing else tells a bare mount point from a new folder.

use crate::unescape;
use std::{
    fs,
    path::{Path, PathBuf},
};

fn planned() -> impl Iterator<Item = PathBuf> {
    let table = fs::read_to_string("/etc/fstab").unwrap_or_default();
    let lines = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    let listed = Vec::from_iter(lines.filter_map(|line| line.split_whitespace().nth(1)).map(unescape));
    let units = fs::read_dir("/etc/systemd/system").into_iter().flatten().flatten().map(|unit| unit.path());
    let units = units.filter(|unit| unit.extension().is_some_and(|kind| kind == "mount")).flat_map(fs::read_to_string);
    let units = units.filter_map(|unit| unit.lines().find_map(|line| Some(line.strip_prefix("Where=")?.trim().into())));
    listed.into_iter().chain(units).map(PathBuf::from).filter(|point| point.is_absolute() && point.parent().is_some())
}

fn present() -> Option<Vec<PathBuf>> {
    let mounts = procfs::process::Process::myself().ok()?.mountinfo().ok()?;
    Some(mounts.iter().map(|mount| unescape(&mount.mount_point.to_string_lossy()).into()).collect())
}

/// A mount that is to be at or above a path with no links in it, and is not there yet.
pub fn awaited_above(path: &Path) -> Option<PathBuf> {
    let present = present()?;
    planned()
        .map(|point| point.canonicalize().unwrap_or(point))
        .find(|point| path.starts_with(point) && !present.contains(point))
}
