//! What makes a folder of results replayable anywhere: the episode as it ran, and the uploads that it names.

use crate::{ErrorKind, Result};
use lockstep_episode::{Episode, Follow, Source};
use lockstep_record::recording::{EPISODE_FILE, FOLDER};
use std::{
    fs,
    path::{Path, PathBuf},
};

pub const UPLOADS_FOLDER: &str = Source::PACKED_FOLDER;

pub fn upload_path(folder: &Path, digest: &str) -> PathBuf {
    folder.join(Source::packed_path(digest))
}

/// The episode as it ran, with no branches and with callers' faults among its own.
pub fn read_episode(folder: &Path) -> Result<Episode> {
    let path = folder.join(EPISODE_FILE);
    let bad = |why: &dyn std::fmt::Display| ErrorKind::BadInput.because(format!("{}: {why}", path.display()));
    let text = fs::read(&path).map_err(|error| match error.kind() {
        std::io::ErrorKind::NotFound => ErrorKind::BadInput.because(format!("{} has no recording", folder.display())),
        _ => bad(&error),
    })?;
    serde_json::from_slice(&text).map_err(|error| bad(&format_args!("it is damaged: {error}")))
}

/// The episode that replays a folder of results exactly. Its recording has yet to be uploaded.
pub fn read_replay(folder: &Path) -> Result<Episode> {
    let recording = Source::Local(std::path::absolute(folder.join(FOLDER))?);
    Ok(Episode { follow: Some(Follow { recording, until_ns: None }), ..read_episode(folder)? })
}
