//! The file that `lockstep save` writes: a tar archive of a folder of results, with a snapshot of each shard.
//!
//! Only the snapshots are tied to a build, so every later one reads the rest.

use crate::{
    results::{RECORD, RECORD_VERSION},
    upload,
};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{ByteStream, ErrorKind, Record, Result};
use lockstep_archive::{Reader, Unpacker};
use lockstep_episode::Episode;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use std::{fs::File, io, os::unix::fs::FileExt, path::Path};

/// The first entry, which holds a [`Manifest`].
pub const MANIFEST: &str = "lockstep-saved.json";
/// Each shard's is named by its number.
pub const SNAPSHOTS_FOLDER: &str = "snapshots";
const VERSION: u32 = 1;

pub fn damaged(how: impl std::fmt::Display) -> lockstep_api::Error {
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

/// The entry of a file that only its owner may read. Contents of another length than `bytes` are an error.
pub fn entry(name: &Path, bytes: u64, contents: ByteStream) -> ByteStream {
    let (mut header, mut archive) = (tar::Header::new_gnu(), tar::Builder::new(Vec::new()));
    header.set_size(bytes);
    header.set_mode(0o600);
    let header = archive.append_data(&mut header, name, io::empty()).map(|()| archive.get_ref().clone().into());
    let contents =
        stream::try_unfold((contents, bytes), async |(mut contents, left)| match contents.try_next().await? {
            Some(chunk) if chunk.len() as u64 <= left => {
                Ok(Some((chunk.clone(), (contents, left - chunk.len() as u64))))
            }
            None if left == 0 => Ok(None),
            _ => Err(io::Error::other("a file's length changed while it was saved")),
        });
    stream::iter([header]).chain(contents).chain(stream::iter([Ok(Bytes::from(upload::padding(bytes)))])).boxed()
}

/// Ends an archive of these entries.
pub fn archive(entries: ByteStream) -> ByteStream {
    entries.chain(stream::iter([Ok(Bytes::from_static(&upload::END))])).boxed()
}

/// Unpacks all but the snapshots.
pub fn unpack_results(file: &Path, folder: &Path) -> io::Result<()> {
    let (mut archive, mut unpacker) = (Reader::new(File::open(file)?), Unpacker::new(folder, ""));
    while let Some(entry) = archive.next_entry()? {
        match entry.is_plain_file() && !entry.path.starts_with(SNAPSHOTS_FOLDER) {
            true => _ = unpacker.add(entry, &mut archive)?,
            false => _ = archive.skip()?,
        }
    }
    Ok(())
}
