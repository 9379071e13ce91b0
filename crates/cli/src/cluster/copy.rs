//! Copying a member's files out of a cluster.

use crate::{
    connection::Connection,
    exit::{Failure, Result},
    print::Printer,
};
use lockstep_api::{ClusterId, upload};
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, utimensat};
use std::{
    fs, io,
    path::{Path, PathBuf},
};
use tokio_util::io::{StreamReader, SyncIoBridge};

#[derive(Clone)]
struct GuestPath {
    id: ClusterId,
    member: String,
    path: String,
}

fn parse(text: &str) -> std::result::Result<GuestPath, String> {
    match text.splitn(3, ':').collect::<Vec<_>>()[..] {
        [id, member, path] if path.starts_with('/') => {
            let id = id.parse().map_err(|_| "an id is 16 hex digits")?;
            Ok(GuestPath { id, member: member.to_owned(), path: path.to_owned() })
        }
        _ => Err("write a cluster's id, a member and an absolute path, as in ID:etcd0:/var/lib/etcd".to_owned()),
    }
}

#[derive(clap::Args)]
pub struct Copy {
    /// A file or folder of a member
    #[arg(value_name = "ID:MEMBER:PATH", value_parser = parse)]
    from: GuestPath,
    /// The copy's name, or a folder to put it in
    to: PathBuf,
    #[command(flatten)]
    farm: Connection,
}

impl Copy {
    pub async fn run(self, printer: Printer) -> Result<()> {
        let Self { from: GuestPath { id, member, path }, to, farm } = self;
        let folder = if to.is_dir() { &to } else { to.parent().unwrap_or(&to) };
        // A copy that breaks off leaves nothing behind.
        let scratch = tempfile::tempdir_in(Path::new(".").join(folder)).map_err(Failure::bad_path(&to))?;
        let archive = SyncIoBridge::new(StreamReader::new(farm.client()?.files(id, &member, &path).await?));
        let into = scratch.path().to_owned();
        let unpacked = tokio::task::spawn_blocking(move || unpack(archive, &into)).await.map_err(io::Error::from)?;
        unpacked.map_err(|error| upload::unpack_error(&error))?;
        let top = fs::read_dir(scratch.path())?.next().transpose()?;
        let top = top.ok_or_else(|| Failure::bad_path(Path::new(&path))("it is not a file or a folder"))?;
        let target = if to.is_dir() { to.join(top.file_name()) } else { to };
        fs::rename(top.path(), &target).map_err(Failure::bad_path(&target))?;
        printer.value(&serde_json::json!({ "path": target }), || target.display())
    }
}

/// Keeps times and modes, but for the set-id bits, with which a member's program would run as this user.
fn unpack(archive: impl io::Read, into: &Path) -> io::Result<()> {
    let (mut archive, mut folders) = (tar::Archive::new(archive), Vec::new());
    archive.set_preserve_permissions(true);
    archive.set_mask(0o6000);
    // The end of the download says whether the archive is whole.
    archive.set_ignore_zeros(true);
    for entry in archive.entries()? {
        let mut entry = entry?;
        let path = into.join(PathBuf::from_iter(entry.path()?.components()));
        let time = Timespec { tv_sec: entry.header().mtime()?.cast_signed(), tv_nsec: 0 };
        if !path.starts_with(into) || !entry.unpack_in(into)? {
            return Err(io::Error::other(format!("{} is outside the copy", path.display())));
        }
        match path.symlink_metadata()?.is_dir() {
            // What is put in a folder changes its time.
            true => folders.push((path.canonicalize()?, time)),
            false => set_time(&path, time)?,
        }
    }
    folders.into_iter().try_for_each(|(folder, time)| set_time(&folder, time))
}

fn set_time(path: &Path, time: Timespec) -> io::Result<()> {
    Ok(utimensat(CWD, path, &Timestamps { last_access: time, last_modification: time }, AtFlags::SYMLINK_NOFOLLOW)?)
}
