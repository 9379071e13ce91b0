//! JUnit files among a member's results that it booted with. They tell of some earlier run, such as one on the user's machine.

use crate::{base::open_beneath, files};
use lockstep_episode::{Episode, Member, Source, VOLUMES_FOLDER};
use rustix::fs::{OFlags, readlinkat};
use std::{
    ffi::OsStr,
    fs::{self, File},
    io,
    os::unix::ffi::OsStrExt,
    path::{Component, Path, PathBuf},
};
use walkdir::WalkDir;

/// As on Linux.
const MOST_LINKS: u32 = 40;

/// Takes them out of the folder of a member's results, and gives their paths in the guest.
pub fn remove(folder: &Path, member: &Member, episode: &Episode) -> io::Result<Vec<PathBuf>> {
    let mut removed = Vec::new();
    for entry in WalkDir::new(folder).sort_by_file_name().into_iter().flatten().filter(|it| it.file_type().is_file()) {
        let path = Path::new("/").join(entry.path().strip_prefix(folder).unwrap_or(entry.path()));
        let has_its_bytes = |original: File| is_copy(entry.path(), &original).unwrap_or(false);
        let at_boot = follow_links(&path, member, episode);
        if at_boot.iter().flat_map(|path| originals(path, OFlags::RDONLY, member, episode)).any(has_its_bytes)
            && !lockstep_record::cases::in_file(entry.path())?.is_empty()
        {
            fs::remove_file(entry.path())?;
            removed.push(path);
        }
    }
    Ok(removed)
}

/// Where a path led as a member booted. Links lead to the member's own files, and never to the host's.
fn follow_links(path: &Path, member: &Member, episode: &Episode) -> Option<PathBuf> {
    let (mut done, mut rest, mut links) = (PathBuf::new(), path.to_owned(), 0..MOST_LINKS);
    loop {
        let mut names = rest.components();
        match names.next() {
            None => return Some(done),
            Some(Component::ParentDir) => _ = done.pop(),
            Some(name) => done.push(name),
        }
        rest = names.as_path().to_owned();
        // Later sources lie over earlier ones.
        let found = originals(&done, OFlags::PATH, member, episode).last();
        if let Some(target) = found.and_then(|it| readlinkat(it, "", []).ok()) {
            links.next()?;
            done.pop();
            rest = Path::new(OsStr::from_bytes(target.as_bytes())).join(rest);
        }
    }
}

/// The files of an image or an upload that a member may have had at a path as it booted.
fn originals<'a>(
    path: &Path,
    flags: OFlags,
    member: &'a Member,
    episode: &'a Episode,
) -> impl Iterator<Item = File> + use<'a> {
    let mounts = member.service.iter().flat_map(|service| &service.mounts);
    let in_volumes = mounts.filter_map(|mount| {
        let top = Path::new(VOLUMES_FOLDER).join(mount.volume.as_ref()?).join(&mount.subpath);
        Some(PathBuf::from_iter(top.iter().chain(path.strip_prefix(&mount.path).ok()?)))
    });
    // Any member that shares a volume may have brought its first contents.
    let shared = in_volumes.flat_map(|path| episode.members.iter().map(move |other| (other, path.clone())));
    let places = Vec::from_iter([(member, path.to_owned())].into_iter().chain(shared));
    places.into_iter().flat_map(move |(member, path)| {
        let files = member.files.iter().map(|file| (file.path.as_str(), &file.source));
        let sources = member.image.iter().map(|image| ("/", image)).chain(files);
        sources.filter_map(move |(top, source)| open(source, path.strip_prefix(top).ok()?, flags))
    })
}

/// It follows no link within the source, since that could lead to the host's own files.
fn open(source: &Source, below: &Path, flags: OFlags) -> Option<File> {
    let top = File::open(files::local(source).ok()?).ok()?;
    if below.as_os_str().is_empty() {
        return Some(top);
    }
    open_beneath(&top.into(), below, flags | OFlags::NONBLOCK).ok()
}

fn is_copy(path: &Path, original: &File) -> io::Result<bool> {
    let (own, found) = (File::open(path)?, original.metadata()?);
    let digest = |file: &File| blake3::Hasher::new().update_reader(file).map(|hasher| hasher.finalize());
    Ok(found.is_file() && found.len() == own.metadata()?.len() && digest(&own)? == digest(original)?)
}
