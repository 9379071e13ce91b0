//! Finds an image's configuration and layers in an archive, and checks them against their digests.

use crate::{about, invalid, tree::Tree};
use oci_spec::image::{Arch, Config, Descriptor, ImageConfiguration, ImageIndex, ImageManifest, Os};
use serde::{Deserialize, de::DeserializeOwned};
use sha2::{Digest, Sha256};
use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, Read},
    path::Path,
};

const MAX_JSON_BYTES: u64 = 4 << 20;
/// How many indexes may lead to one another before a manifest.
const MAX_INDEX_DEPTH: usize = 4;

/// Paths inside the archive. This is also an entry of the `manifest.json` that `docker save` writes.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Parts {
    config: String,
    layers: Vec<String>,
}

/// Takes an archive's files out into the new folder `scratch`.
pub fn extract(archive: File, scratch: &Path) -> io::Result<Tree> {
    fs::create_dir(scratch)?;
    let mut contents = Tree::new(scratch);
    contents.lay(decompressed(archive)?).map_err(about("it is damaged, or not a tar archive (plain, gzip or zstd)"))?;
    Ok(contents)
}

/// Builds the image in the new folder `root`, from an archive's files.
pub fn unpack(contents: &Tree, root: &Path) -> io::Result<Config> {
    fs::create_dir(root)?;
    let mut image = Tree::new(root);
    let parts = parts(contents)?;
    let config: ImageConfiguration = json(contents, &parts.config)?;
    if (config.os(), config.architecture()) != (&Os::Linux, &Arch::Amd64) {
        return Err(invalid(format!("it is for {}/{}, not linux/amd64", config.os(), config.architecture())));
    }
    let digests = config.rootfs().diff_ids();
    if digests.len() != parts.layers.len() {
        return Err(invalid(format!("it has {} layers and digests for {}", parts.layers.len(), digests.len())));
    }
    for (number, (path, digest)) in (1..).zip(parts.layers.iter().zip(digests)) {
        lay_checked(&mut image, contents, path, digest).map_err(about(format_args!("layer {number}")))?;
    }
    let settings = config.config().clone().unwrap_or_default();
    // Container runtimes make these, so builders need not. One that cannot be made matters only to a program that uses it.
    for folder in settings.volumes().iter().flatten().chain(settings.working_dir()) {
        let _ = image.make_folders(folder.as_ref());
    }
    Ok(settings)
}

fn lay_checked(image: &mut Tree, contents: &Tree, path: &str, digest: &str) -> io::Result<()> {
    let mut layer = Hashing(decompressed(open(contents, path)?)?, Sha256::new());
    image.lay(&mut layer)?;
    io::copy(&mut layer.by_ref().take(crate::MAX_IMAGE_BYTES), &mut io::sink())?;
    if format!("sha256:{:x}", layer.1.finalize()) != digest {
        return Err(invalid("it is damaged: its contents do not match its digest".to_owned()));
    }
    Ok(())
}

fn parts(contents: &Tree) -> io::Result<Parts> {
    if contents.find("manifest.json".as_ref()).is_ok() {
        return only(json(contents, "manifest.json")?);
    }
    if contents.find("index.json".as_ref()).is_err() {
        return Err(invalid("it has no index.json or manifest.json; make one with `docker save`".to_owned()));
    }
    let blob = |of: &Descriptor| format!("blobs/{}/{}", of.digest().algorithm(), of.digest().digest());
    let runs_here = |entry: &&Descriptor| {
        entry.platform().as_ref().is_none_or(|on| (on.os(), on.architecture()) == (&Os::Linux, &Arch::Amd64))
    };
    let mut path = "index.json".to_owned();
    for _ in 0..MAX_INDEX_DEPTH {
        let index: ImageIndex = json(contents, &path)?;
        let mut entries: Vec<_> = index.manifests().iter().filter(runs_here).collect();
        // One image may be listed under several tags.
        entries.dedup_by_key(|entry| entry.digest());
        let entry = only(entries)?;
        path = blob(entry);
        let kind = entry.media_type().to_string();
        if !kind.contains(".index.") && !kind.contains(".list.") {
            let manifest: ImageManifest = json(contents, &path)?;
            return Ok(Parts { config: blob(manifest.config()), layers: manifest.layers().iter().map(blob).collect() });
        }
    }
    Err(invalid("its indexes are nested too deeply".to_owned()))
}

fn only<T>(images: Vec<T>) -> io::Result<T> {
    let count = images.len();
    let [image] = images.try_into().map_err(|_| invalid(format!("it holds {count} linux/amd64 images, not one")))?;
    Ok(image)
}

pub fn open(contents: &Tree, path: &str) -> io::Result<File> {
    contents.find(path.as_ref()).and_then(File::open).map_err(about(path))
}

/// Reads a file, which must match its name if that is a digest.
fn json<T: DeserializeOwned>(contents: &Tree, path: &str) -> io::Result<T> {
    let mut bytes = Vec::new();
    open(contents, path)?.take(MAX_JSON_BYTES).read_to_end(&mut bytes)?;
    let name = Path::new(path).file_stem().unwrap_or_default();
    if name.len() == 64 && name != format!("{:x}", Sha256::digest(&bytes)).as_str() {
        return Err(invalid(format!("{path} is damaged: its contents do not match its digest")));
    }
    serde_json::from_slice(&bytes).map_err(|error| invalid(format!("{path}: {error}")))
}

/// `docker save` does not say how a layer is compressed, so the first bytes decide.
fn decompressed(file: File) -> io::Result<Box<dyn Read>> {
    let mut reader = BufReader::with_capacity(1 << 16, file);
    Ok(match reader.fill_buf()? {
        [0x1f, 0x8b, ..] => Box::new(flate2::bufread::MultiGzDecoder::new(reader)),
        [0x28, 0xb5, 0x2f, 0xfd, ..] => Box::new(zstd::Decoder::with_buffer(reader)?),
        _ => Box::new(reader),
    })
}

struct Hashing<R>(R, Sha256);

impl<R: Read> Read for Hashing<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.0.read(buffer)?;
        self.1.update(&buffer[..len]);
        Ok(len)
    }
}
