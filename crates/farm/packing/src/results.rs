//! What makes a folder of results replayable anywhere: the episode as it ran, and the uploads that it names.

use crate::upload;
use lockstep_api::{ErrorKind, Result};
use lockstep_episode::{Episode, Follow, Source};
use lockstep_record::recording::{EPISODE_FILE, FOLDER};
use std::{
    collections::HashSet,
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};
use walkdir::{DirEntry, WalkDir};

pub const UPLOADS_FOLDER: &str = Source::PACKED_FOLDER;
pub const RECORD: &str = "record.json";
pub const RECORD_VERSION: u32 = 1;

pub fn upload_path(folder: &Path, digest: &str) -> PathBuf {
    folder.join(Source::packed_path(digest))
}

/// The folder of folders of results that has this [`upload_path`].
pub fn out_of(path: &Path) -> Option<PathBuf> {
    Some(std::path::absolute(path).ok()?.ancestors().nth(2)?.canonicalize().ok()?.parent()?.to_owned())
}

/// The upload at this [`upload_path`], or if that is missing or altered, an intact copy in a folder of results beside its own.
pub fn intact_upload(path: &Path, digest: &str) -> Result<PathBuf> {
    let mut seen = HashSet::new();
    let mut check = |path: &Path| {
        let file = File::open(path)?;
        let status = file.metadata()?;
        // Folders may share one copy, which is read once.
        let is_intact = seen.insert((status.dev(), status.ino())) && upload::digest_of(&file)? == digest;
        is_intact.then(|| path.to_owned()).ok_or_else(|| io::Error::other("it has changed since the run"))
    };
    check(path).or_else(|error| {
        let beside = out_of(path).and_then(|out| out.read_dir().ok()).into_iter().flatten().flatten();
        let mut copies = beside.map(|other| upload_path(&other.path(), digest)).filter(|copy| copy.is_file());
        let intact = copies.find_map(|copy| check(&copy).ok());
        intact.ok_or_else(|| ErrorKind::BadInput.because(format!("{}: {error}", path.display())))
    })
}

/// The episode as it ran, with no branches and with clients' faults among its own.
pub fn read_episode(folder: &Path) -> Result<Episode> {
    let path = folder.join(EPISODE_FILE);
    let bad = |why: &dyn std::fmt::Display| ErrorKind::BadInput.because(format!("{}: {why}", path.display()));
    let text = fs::read(&path).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => ErrorKind::BadInput.because(format!("{} has no recording", folder.display())),
        _ => bad(&error),
    })?;
    serde_json::from_slice(&text).map_err(|error| bad(&format_args!("it is damaged or too new: {error}")))
}

/// The episode that replays a folder of results exactly. Its recording has yet to be uploaded.
///
/// Anybody may have written the folder, so the episode names nothing else on this machine.
pub fn read_replay(folder: &Path) -> Result<Episode> {
    let refuse = |why: String| ErrorKind::BadInput.because(format!("{} cannot be replayed: {why}", folder.display()));
    let mut episode = Episode { follow: None, ..read_episode(folder)? };
    for source in episode.sources_mut() {
        match source {
            Source::Stored(digest) if upload::is_digest(digest) => {}
            Source::Stored(other) => return Err(refuse(format!("{other:?} is not the digest of an upload"))),
            Source::Local(path) => return Err(refuse(format!("it names {}, which is no upload", path.display()))),
        }
    }
    let recording = std::path::absolute(folder.join(FOLDER))?;
    let mut entries = WalkDir::new(&recording).follow_root_links(false).into_iter().flatten();
    if let Some(link) = entries.find(DirEntry::path_is_symlink) {
        return Err(refuse(format!("{} is a symbolic link", link.path().display())));
    }
    Ok(Episode { follow: Some(Follow { recording: Source::Local(recording), until_ns: None }), ..episode })
}
