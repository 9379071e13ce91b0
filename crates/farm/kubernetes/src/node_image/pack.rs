//! Packing a root folder as an image of one layer.

use crate::cache::FIXED_TIME;
use lockstep_episode::DEFAULT_PATH;
use lockstep_node_plan::SYSTEM_LAYER;
use serde_json::json;
use sha2::{Digest, Sha256};
use std::{
    fs::File,
    io::{self, BufWriter, Seek, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
};
use tar::{Builder, EntryType, Header};
use walkdir::WalkDir;

struct Hashing<W>(W, Sha256);

impl<W: Write> Write for Hashing<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes).inspect(|written| self.1.update(&bytes[..*written]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

fn header(kind: EntryType, mode: u32, bytes: u64) -> Header {
    let mut header = Header::new_gnu();
    header.set_entry_type(kind);
    header.set_mode(mode);
    header.set_size(bytes);
    header.set_uid(0);
    header.set_gid(0);
    header.set_mtime(FIXED_TIME);
    header
}

/// Adds all of a folder at a place. At any place but the top, its files are hard links to those there.
fn add_tree(layer: &mut Builder<impl Write>, root: &Path, place: &Path) -> io::Result<()> {
    for entry in WalkDir::new(root).min_depth(1).sort_by_file_name() {
        let entry = entry?;
        let below = entry.path().strip_prefix(root).expect("the walk began there");
        let (found, path) = (entry.metadata()?, place.join(below));
        // The user's umask must not show.
        let mode = match found.permissions().mode() {
            mode if mode & 0o1000 != 0 => 0o1777,
            mode if mode & 0o100 != 0 => 0o755,
            _ => 0o644,
        };
        if found.is_dir() {
            layer.append_data(&mut header(EntryType::Directory, mode, 0), path, io::empty())?;
        } else if found.is_symlink() {
            layer.append_link(&mut header(EntryType::Symlink, 0o777, 0), path, entry.path().read_link()?)?;
        } else if path == below {
            layer.append_data(&mut header(EntryType::Regular, mode, found.len()), path, File::open(entry.path())?)?;
        } else {
            layer.append_link(&mut header(EntryType::Link, mode, 0), path, below)?;
        }
    }
    Ok(())
}

/// The image has all its files a second time, as the layer of the cluster's own images.
pub fn pack(root: &Path, name: &str, archive: &Path) -> io::Result<()> {
    let packed = zstd::Encoder::new(tempfile::tempfile_in(root.parent().unwrap_or(root))?, 0)?;
    let mut layer = Builder::new(BufWriter::with_capacity(1 << 20, Hashing(packed, Sha256::new())));
    add_tree(&mut layer, root, "".as_ref())?;
    let place = Path::new(SYSTEM_LAYER.trim_start_matches('/'));
    for folder in Vec::from_iter(place.ancestors()).into_iter().rev().skip(1) {
        layer.append_data(&mut header(EntryType::Directory, 0o755, 0), folder, io::empty())?;
    }
    add_tree(&mut layer, root, place)?;
    let Hashing(packed, hash) = layer.into_inner()?.into_inner().map_err(io::IntoInnerError::into_error)?;
    let mut packed = packed.finish()?;
    let bytes = packed.stream_position()?;
    packed.rewind()?;

    let config = json!({
        "architecture": "amd64",
        "os": "linux",
        "config": { "Env": [format!("PATH={DEFAULT_PATH}"), "HOME=/root"] },
        "rootfs": { "type": "layers", "diff_ids": [format!("sha256:{:x}", hash.finalize())] },
    });
    let list = json!([{ "Config": "config.json", "RepoTags": [name], "Layers": ["layer.tar.zst"] }]);
    let mut image = Builder::new(File::create(archive)?);
    for (path, text) in [("manifest.json", list.to_string()), ("config.json", config.to_string())] {
        image.append_data(&mut header(EntryType::Regular, 0o644, text.len() as u64), path, text.as_bytes())?;
    }
    image.append_data(&mut header(EntryType::Regular, 0o644, bytes), "layer.tar.zst", packed)?;
    let image = image.into_inner()?;
    image.set_modified(crate::cache::fixed_time())?;
    image.sync_all()
}
