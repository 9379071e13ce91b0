//! Tells from when a kept boot may serve pods' images, in whose layers a certificate may not be valid yet.

use crate::{
    cache::{Cache, fixed_time},
    staging::may_hold_certificate,
};
use serde_json::Value;
use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    path::{Path, PathBuf},
    time::SystemTime,
};

/// An empty file for each layer that may hold a certificate, with the time at which this machine first saw that layer.
/// The times in a layer say nothing, since builders set them back. The archive has a list, a configuration and the layers.
pub fn date_marks(archive: &Path, cache: &Cache) -> io::Result<Vec<(SystemTime, PathBuf)>> {
    let mut tar = tar::Archive::new(File::open(archive)?);
    let mut entries = tar.entries_with_seek()?.skip(1);
    let config: Value = serde_json::from_reader(entries.next().ok_or(io::ErrorKind::InvalidData)??)?;
    let mut marks = Vec::new();
    for (nth, entry) in entries.enumerate() {
        let (entry, digest) = (entry?, config["rootfs"]["diff_ids"][nth].to_string());
        let mark = cache.get(&format!("layer-{}", blake3::hash(digest.as_bytes())), |path| {
            let mut layer = File::open(archive)?;
            layer.seek(SeekFrom::Start(entry.raw_file_position()))?;
            // containerd says what is wrong with one that cannot be read.
            let may_hold = search(layer.take(entry.size())).unwrap_or(true);
            File::create_new(path)?.set_modified(if may_hold { SystemTime::now() } else { fixed_time() })
        })?;
        let time = mark.metadata()?.modified()?;
        marks.extend((time != fixed_time()).then_some((time, mark)));
    }
    Ok(marks)
}

fn search(layer: impl Read + 'static) -> io::Result<bool> {
    /// A larger file is taken to hold one, and is not read into memory.
    const MOST_BYTES: u64 = 1 << 30;
    for file in tar::Archive::new(lockstep_oci::decompressed(layer)?).entries()? {
        let (mut file, mut contents) = (file?, Vec::new());
        if file.size() > MOST_BYTES || file.read_to_end(&mut contents).map(|_| may_hold_certificate(&contents))? {
            return Ok(true);
        }
    }
    Ok(false)
}
