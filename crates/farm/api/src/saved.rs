//! The file that `lockstep save` writes: a tar archive of a folder of results, with a snapshot of each part.
//!
//! Only the snapshots are tied to a build, so every later one reads the rest.

use crate::{
    ErrorKind, Record, Result,
    results::{RECORD, RECORD_VERSION},
};
use lockstep_episode::Episode;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use std::{
    fs::File,
    io::{self, Read, Write},
    os::unix::fs::FileExt,
    path::Path,
};

/// The first entry, which holds a [`Manifest`].
pub const MANIFEST: &str = "lockstep-saved.json";
/// Each part's is named by its number.
pub const SNAPSHOTS_FOLDER: &str = "snapshots";
const VERSION: u32 = 1;

pub fn damaged(how: impl std::fmt::Display) -> crate::Error {
    ErrorKind::BadInput.because(format!("the saved cluster is damaged: {how}"))
}

pub struct Manifest {
    pub parts: u16,
    /// As the cluster was started.
    pub episode: Episode,
}

#[derive(Serialize, Deserialize)]
struct StoredManifest {
    version: u32,
    parts: u16,
    episode: Box<RawValue>,
    episode_digest: String,
}

impl Manifest {
    pub fn to_json(&self) -> Result<Vec<u8>> {
        let episode = serde_json::value::to_raw_value(&self.episode)?;
        let episode_digest = blake3::hash(episode.get().as_bytes()).to_string();
        Ok(serde_json::to_vec(&StoredManifest { version: VERSION, parts: self.parts, episode, episode_digest })?)
    }

    pub fn parse(json: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        let Versioned { version } = serde_json::from_slice(json).map_err(damaged)?;
        if version != VERSION {
            let why = format!("the saved cluster has format {version}, and this build reads format {VERSION}");
            return Err(ErrorKind::BadInput.because(why));
        }
        let StoredManifest { parts, episode, episode_digest, .. } = serde_json::from_slice(json).map_err(damaged)?;
        if blake3::hash(episode.get().as_bytes()).to_string() != episode_digest {
            return Err(damaged("its episode has been altered"));
        }
        Ok(Self { parts, episode: serde_json::from_str(episode.get()).map_err(damaged)? })
    }
}

/// The name and contents of the file that makes it a folder of results.
pub fn record_file(name: &str, record: Record) -> Result<(&'static str, Vec<u8>)> {
    Ok((RECORD, serde_json::to_vec(&serde_json::json!({ "version": RECORD_VERSION, "name": name, "record": record }))?))
}

/// A tar archive begins with the name of its first entry. Nothing is taken from a pipe.
pub fn is_saved_cluster(path: &Path) -> bool {
    let mut start = [0; MANIFEST.len() + 1];
    path.is_file()
        && File::open(path).and_then(|file| file.read_exact_at(&mut start, 0)).is_ok()
        && start.strip_suffix(&[0]) == Some(MANIFEST.as_bytes())
}

/// Adds a file that only its owner may read. Contents that are shorter than `bytes` are an error.
pub fn append(to: &mut tar::Builder<impl Write>, name: &Path, bytes: u64, contents: impl Read) -> io::Result<()> {
    let (mut header, mut contents) = (tar::Header::new_gnu(), contents.take(bytes));
    header.set_size(bytes);
    header.set_mode(0o600);
    to.append_data(&mut header, name, &mut contents)?;
    if contents.limit() > 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
}

/// Unpacks all but the snapshots.
pub fn unpack_results(file: &Path, folder: &Path) -> io::Result<()> {
    for entry in tar::Archive::new(File::open(file)?).entries_with_seek()? {
        let mut entry = entry?;
        if entry.header().entry_type().is_file() && !entry.path()?.starts_with(SNAPSHOTS_FOLDER) {
            entry.unpack_in(folder)?;
        }
    }
    Ok(())
}
