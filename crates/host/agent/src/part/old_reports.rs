//! JUnit files among a member's results that it booted with. They tell of some earlier run, such as one on the user's machine.

use crate::{base::open_beneath, files};
use lockstep_episode::{Episode, Member, Source, VOLUMES_FOLDER};
use rustix::fs::OFlags;
use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};
use walkdir::WalkDir;

/// Takes them out of the folder of a member's results, and gives their paths in the guest.
pub fn remove(folder: &Path, member: &Member, episode: &Episode) -> io::Result<Vec<PathBuf>> {
    let mut removed = Vec::new();
    for entry in WalkDir::new(folder).sort_by_file_name().into_iter().flatten().filter(|it| it.file_type().is_file()) {
        let path = Path::new("/").join(entry.path().strip_prefix(folder).unwrap_or(entry.path()));
        let has_its_bytes = |original: File| is_copy(entry.path(), &original).unwrap_or(false);
        if originals(&path, member, episode).any(has_its_bytes)
            && !lockstep_record::cases::in_file(entry.path())?.is_empty()
        {
            fs::remove_file(entry.path())?;
            removed.push(path);
        }
    }
    Ok(removed)
}

/// The files of an image or an upload that a member may have had at a path as it booted.
fn originals<'a>(path: &Path, member: &'a Member, episode: &'a Episode) -> impl Iterator<Item = File> + use<'a> {
    let mounts = member.service.iter().flat_map(|service| &service.mounts);
    let in_volumes = mounts.filter_map(|mount| {
        let top = Path::new(VOLUMES_FOLDER).join(mount.volume.as_ref()?).join(&mount.subpath);
        Some(PathBuf::from_iter(top.iter().chain(path.strip_prefix(&mount.path).ok()?)))
    });
    // Any member that shares a volume may have brought its first contents.
    let shared = in_volumes.flat_map(|path| episode.members.iter().map(move |other| (other, path.clone())));
    let places = Vec::from_iter([(member, path.to_owned())].into_iter().chain(shared));
    places.into_iter().flat_map(|(member, path)| {
        let files = member.files.iter().map(|file| (file.path.as_str(), &file.source));
        let sources = member.image.iter().map(|image| ("/", image)).chain(files);
        sources.filter_map(move |(top, source)| open(source, path.strip_prefix(top).ok()?))
    })
}

/// It follows no link within the source, since that could lead to the host's own files.
fn open(source: &Source, below: &Path) -> Option<File> {
    let top = File::open(files::local(source).ok()?).ok()?;
    if below.as_os_str().is_empty() {
        return Some(top);
    }
    open_beneath(&top.into(), below, OFlags::RDONLY | OFlags::NONBLOCK).ok()
}

fn is_copy(path: &Path, original: &File) -> io::Result<bool> {
    let (own, found) = (File::open(path)?, original.metadata()?);
    let digest = |file: &File| blake3::Hasher::new().update_reader(file).map(|hasher| hasher.finalize());
    Ok(found.is_file() && found.len() == own.metadata()?.len() && digest(&own)? == digest(original)?)
}
