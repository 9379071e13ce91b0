//! The folder in which a host keeps unpacked images.

use crate::{
    archive::{self, Settings},
    tree::Tree,
};
use lockstep_archive::CheckRoom;
use lockstep_stamps::Seal;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use std::{
    collections::BTreeMap,
    fs::{self, DirBuilder, File},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError},
};

/// Written last, when an entry is whole.
#[derive(Serialize, Deserialize)]
struct Receipt {
    /// Nothing is flushed, so an entry is trusted only until the host next boots.
    boot_id: String,
    /// A cleaner of caches takes the image's old files, and leaves this new one.
    entries: usize,
    settings: Settings,
}

/// Keeps the seal of a root folder whose entries have been counted, which takes too long to do for each member.
fn remember(root: &Path, seal: Seal) {
    static COUNTED: Mutex<BTreeMap<PathBuf, Arc<Seal>>> = Mutex::new(BTreeMap::new());
    let mut counted = COUNTED.lock().unwrap_or_else(PoisonError::into_inner);
    counted.retain(|root, _| root.exists());
    counted.insert(root.to_owned(), seal.share());
}

fn is_whole(root: &Path, receipt: &Receipt) -> bool {
    let recount = || Seal::new(root).ok().filter(|_| receipt.entries == count_entries(root));
    Seal::of(root).is_some_and(|seal| seal.check().is_ok()) || recount().map(|seal| remember(root, seal)).is_some()
}

fn count_entries(root: &Path) -> usize {
    walkdir::WalkDir::new(root).into_iter().count()
}

/// The root folder and settings of an archive or an OCI layout, which is unpacked if this is the first time.
pub fn unpacked(image: &Path, cache: &Path, check_room: CheckRoom) -> io::Result<(PathBuf, Settings)> {
    let layout = image.is_dir().then(|| Tree::new(image));
    // A layout's index names all the rest by digest.
    let file = match &layout {
        Some(layout) => archive::open(layout, "index.json")?,
        None => File::open(image)?,
    };
    // Hashing the contents would take longer than most episodes.
    let stat = file.metadata()?;
    // Reproducible builds give every archive the same time of modification, but nobody can set the time of change.
    let identity = (stat.dev(), stat.ino(), stat.len(), stat.ctime(), stat.ctime_nsec());
    let entry =
        cache.join(format!("v7-{:.32x}{}", Sha256::digest(format!("{identity:?}")), lockstep_modes::cache_suffix()));
    DirBuilder::new().recursive(true).mode(0o700).create(&entry)?;
    let lock = File::open(&entry)?;
    lock.lock()?;

    let (root, receipt_path) = (entry.join("root"), entry.join("receipt.json"));
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let receipt = fs::read(&receipt_path).ok().and_then(|bytes| serde_json::from_slice::<Receipt>(&bytes).ok());
    if let Some(receipt) = receipt.filter(|receipt| receipt.boot_id == boot_id && is_whole(&root, receipt)) {
        return Ok((root, receipt.settings));
    }
    let _ = fs::remove_file(&receipt_path);
    for leftover in fs::read_dir(&entry)? {
        crate::tree::remove(&leftover?.path())?;
    }
    let work = tempfile::tempdir_in(&entry)?;
    let contents = layout.map_or_else(|| archive::extract(file, &work.path().join("archive"), check_room), Ok)?;
    let (settings, seal) =
        archive::unpack(&contents, &root, check_room).inspect_err(|_| _ = crate::tree::remove(&root))?;
    let receipt = Receipt { boot_id, entries: count_entries(&root), settings };
    seal.check()?;
    remember(&root, seal);
    fs::write(receipt_path, serde_json::to_vec(&receipt)?)?;
    Ok((root, receipt.settings))
}
