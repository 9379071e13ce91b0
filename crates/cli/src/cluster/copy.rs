//! Copying a member's files out of a cluster.

use super::landing::{self, Landing};
use crate::{
    connection::Connection,
    exit::{Failure, Result},
    folder::draft::rename_if_free,
    interrupt::Interrupt,
    print::Printer,
};
use futures_util::{TryFutureExt, stream};
use lockstep_api::{ByteStream, ClusterId};
use lockstep_archive::{Entry, EntryType, Reader, Unpacker};
use rustix::fs::{CWD, Mode, mkfifoat};
use std::{
    fs::{self, File},
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};
use tokio::task::spawn_blocking;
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
        let (landing, interrupt) = (Landing::at(&to), &mut Interrupt::catch()?);
        // A copy that breaks off leaves nothing behind.
        let scratch = match &landing {
            Landing::Replace(folder) if folder.is_dir() => tempfile::tempdir_in(folder),
            Landing::Replace(place) => tempfile::tempdir_in(place.parent().unwrap_or(place)),
            Landing::WriteInto => lockstep_packing::private::temporary_folder(),
        };
        let scratch = scratch.map_err(Failure::bad_path(&to))?;
        let archive = interrupt.or(farm.client()?.files(id, &member, &path).err_into()).await?;
        download(archive, scratch.path(), interrupt).await?;
        let top = fs::read_dir(scratch.path())?.next().transpose()?;
        let top = top.ok_or_else(|| Failure::bad_path(Path::new(&path))("it is not a file or a folder"))?;
        let kind = top.file_type()?;
        let (target, place) = match landing {
            Landing::Replace(folder) if folder.is_dir() => {
                let target = to.join(top.file_name());
                // The user did not name it, and an earlier copy may have left a link that leads anywhere.
                let is_special = |old: fs::Metadata| !old.is_file() && !old.is_dir() && old.file_type() != kind;
                if target.symlink_metadata().is_ok_and(is_special) {
                    return Err(Failure::bad_path(&target)("it is not a plain file; name it to write into it"));
                }
                (target.clone(), target)
            }
            Landing::Replace(place) if kind.is_file() || !to.is_symlink() => (to, place),
            Landing::WriteInto if kind.is_file() => {
                let (mut file, into) = (File::open(top.path())?, to.clone());
                let writing = spawn_blocking(move || io::copy(&mut file, &mut landing::open(&into)?));
                interrupt.or(async { writing.await.map_err(io::Error::from)?.map_err(Failure::writing(&to)) }).await?;
                return landing::announce(printer, &to);
            }
            _ => return Err(Failure::bad_path(&to)("only a file can be copied to a link, a pipe or a device")),
        };
        if !kind.is_dir() {
            fs::rename(top.path(), place).map_err(Failure::bad_path(&target))?;
        } else if !rename_if_free(&top.path(), &place).map_err(Failure::bad_path(&target))? {
            return Err(Failure::bad_path(&target)("it exists, and copying a folder never overwrites anything"));
        }
        landing::announce(printer, &target)
    }
}

/// However it ends, nothing is written afterwards, so that the folder can be removed.
async fn download(archive: ByteStream, into: &Path, interrupt: &mut Interrupt) -> Result<()> {
    let (archive, rest) = stream::abortable(archive);
    let (archive, into) = (SyncIoBridge::new(StreamReader::new(archive)), into.to_owned());
    let mut unpacking = spawn_blocking(move || unpack(archive, &into));
    match interrupt.or(async { Ok((&mut unpacking).await) }).await {
        Ok(unpacked) => Ok(unpacked.map_err(io::Error::from)?.map_err(lockstep_api::Error::from)?),
        Err(interrupted) => {
            rest.abort();
            let _ = unpacking.await;
            Err(interrupted)
        }
    }
}

/// Keeps times and modes, but for the set-id bits, with which a member's program would run as this user.
fn unpack(archive: impl io::Read, into: &Path) -> io::Result<()> {
    // The end of the download says whether the archive is whole.
    let (mut archive, mut unpacker, mut folders) = (Reader::joined(archive), Unpacker::new(into, ""), Vec::new());
    let finish = |(entry, path): (Entry, PathBuf)| {
        if entry.kind == EntryType::Fifo {
            fs::remove_file(&path)?;
            mkfifoat(CWD, &path, Mode::RUSR)?;
        }
        if !path.is_symlink() {
            fs::set_permissions(&path, fs::Permissions::from_mode(entry.mode & 0o1777))?;
        }
        entry.date_with(&path, entry.modified_ns)
    };
    while let Some(made) = unpacker.next(&mut archive)? {
        // What is put in a folder changes its time, and its mode may forbid that.
        if made.0.kind.is_dir() { folders.push(made) } else { finish(made)? }
    }
    folders.into_iter().rev().try_for_each(finish)
}
