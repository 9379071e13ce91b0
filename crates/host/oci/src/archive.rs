//! Finds an image's configuration and layers in an archive, and checks them against their digests.

use crate::{about, blame, invalid, plain_path, tree::Tree};
use lockstep_archive::{CheckRoom, Sparing};
use lockstep_episode::limits::MAX_DURATION_NS;
use lockstep_stamps::Seal;
use oci_spec::image::{
    ANNOTATION_REF_NAME, Arch, Config, Descriptor, ImageConfiguration, ImageIndex, ImageManifest, MediaType, Os,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use sha2::{Digest, Sha256};
use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, BufRead, BufReader, Read},
    path::Path,
};

const MAX_JSON_BYTES: u64 = 4 << 20;
/// How many indexes may lead to one another before a manifest.
const MAX_INDEX_DEPTH: usize = 4;
/// How many of an index's inner indexes are searched, so that a small archive cannot ask for endless work.
const MAX_INDEXES_TRIED: usize = 8;

/// Paths inside the archive. This is also an entry of the `manifest.json` that `docker save` writes.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Parts {
    pub config: String,
    pub layers: Vec<String>,
    pub repo_tags: Option<Vec<String>>,
}

/// What an image says of how it is run.
#[derive(Default, Serialize, Deserialize)]
pub struct Settings {
    pub config: Config,
    /// Only Docker's format has it.
    pub health_check: Option<HealthCheck>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub struct HealthCheck {
    test: Option<Vec<String>>,
    interval: u64,
    timeout: u64,
    start_period: u64,
    start_interval: u64,
    retries: u64,
}

impl From<HealthCheck> for lockstep_episode::HealthCheck {
    fn from(check: HealthCheck) -> Self {
        let [interval_ns, timeout_ns, start_period_ns, start_interval_ns] =
            [check.interval, check.timeout, check.start_period, check.start_interval].map(|ns| ns.min(MAX_DURATION_NS));
        let (test, retries) = (check.test.unwrap_or_default(), check.retries);
        Self { test, interval_ns, timeout_ns, start_period_ns, start_interval_ns, retries }
    }
}

/// An archive's files.
pub trait Contents {
    fn read(&self, path: &str) -> io::Result<io::Take<File>>;
}

impl Contents for Tree {
    fn read(&self, path: &str) -> io::Result<io::Take<File>> {
        let file = open(self, path)?;
        file.metadata().map(|found| file.take(found.len()))
    }
}

/// Takes an archive's files out into the new folder `scratch`.
pub fn extract(archive: File, scratch: &Path, check_room: CheckRoom) -> io::Result<Tree> {
    fs::create_dir(scratch)?;
    let mut contents = Tree::new(scratch);
    contents.lay(Sparing::new(decompressed(archive)?, check_room)).map_err(|error| match blame(&error) {
        io::ErrorKind::InvalidData => about("it is damaged, or not a tar archive (plain, gzip or zstd)")(error),
        _ => error,
    })?;
    Ok(contents)
}

/// Builds the image in the new folder `root`, from an archive's files.
pub fn unpack(contents: &Tree, root: &Path, check_room: CheckRoom) -> io::Result<(Settings, Seal)> {
    fs::create_dir(root)?;
    let mut image = Tree::new(root);
    let parts = parts(contents)?;
    let config: ImageConfiguration = json(contents, &parts.config)?;
    if !is_ours(config.os(), config.architecture()) {
        return Err(invalid(format!("it is for {}/{}, not linux/amd64", config.os(), config.architecture())));
    }
    let digests = config.rootfs().diff_ids();
    if digests.len() != parts.layers.len() {
        return Err(invalid(format!("it has {} layers and digests for {}", parts.layers.len(), digests.len())));
    }
    for (number, (path, digest)) in (1..).zip(parts.layers.iter().zip(digests)) {
        lay_checked(&mut image, contents, path, digest, check_room).map_err(about(format_args!("layer {number}")))?;
    }
    let settings = config.config().clone().unwrap_or_default();
    // Container runtimes make these, so builders need not. One that the image has no place for matters only to a program that uses it.
    for folder in settings.volumes().iter().flatten().chain(settings.working_dir()) {
        match image.make_folders(plain_path(folder).as_ref()) {
            Err(error) if blame(&error) != io::ErrorKind::InvalidData => return Err(about(folder)(error)),
            _ => {}
        }
    }
    let whole: serde_json::Value = json(contents, &parts.config)?;
    let health_check = Deserialize::deserialize(&whole["config"]["Healthcheck"])?;
    Ok((Settings { config: settings, health_check }, Seal::with(root, &image.files)?))
}

fn lay_checked(image: &mut Tree, contents: &Tree, path: &str, digest: &str, check_room: CheckRoom) -> io::Result<()> {
    let mut layer = Hashing(decompressed(open(contents, path)?)?, Sha256::new());
    image.lay(Sparing::new(&mut layer, check_room))?;
    io::copy(&mut layer.by_ref().take(crate::MAX_IMAGE_BYTES), &mut io::sink())?;
    if format!("sha256:{:x}", layer.1.finalize()) != digest {
        return Err(invalid("it is damaged: its contents do not match its digest".to_owned()));
    }
    Ok(())
}

fn parts(contents: &Tree) -> io::Result<Parts> {
    let [has_list, has_index] = ["manifest.json", "index.json"].map(|path| contents.find(path.as_ref()).is_ok());
    if has_list {
        let images: Vec<Parts> = json(contents, "manifest.json")?;
        let [image]: [Parts; 1] = images.try_into().map_err(|all: Vec<_>| not_one_image(all.len()))?;
        // The list has only the platform of the machine that saved it. If the index has no other, its refusal says the most.
        return Ok(if has_index && image.is_foreign(contents) {
            indexed_parts(contents).unwrap_or(image)
        } else {
            image
        });
    }
    if !has_index {
        return Err(invalid("it has no index.json or manifest.json; make one with `docker save`".to_owned()));
    }
    indexed_parts(contents)
}

fn indexed_parts(contents: &Tree) -> io::Result<Parts> {
    let top: ImageIndex = json(contents, "index.json")?;
    // The top index may list separate images, each under its tag. The spec's rule of the first match is for platforms.
    let is_tagged =
        |entry: &&Descriptor| entry.annotations().as_ref().is_some_and(|it| it.contains_key(ANNOTATION_REF_NAME));
    let tagged: BTreeSet<_> =
        runnable(top.manifests()).into_iter().filter(is_tagged).map(|entry| entry.digest().digest()).collect();
    if tagged.len() > 1 {
        return Err(not_one_image(tagged.len()));
    }
    first_image(contents, &top, 1)?.ok_or_else(|| not_one_image(0))
}

/// Every image of an archive. The names of one in an index include the digests of all that leads to it.
pub fn all_parts(contents: &dyn Contents) -> io::Result<Vec<Parts>> {
    let [has_list, has_index] = ["manifest.json", "index.json"].map(|path| contents.read(path).is_ok());
    let mut all: Vec<Parts> = if has_list { json(contents, "manifest.json")? } else { Vec::new() };
    if has_list && !has_index {
        return Ok(all);
    }
    let top: ImageIndex = json(contents, "index.json")?;
    for entry in runnable(top.manifests()) {
        // Beside the first of these, the second is a bare tag, which could pass for another image's name.
        let keys = ["io.containerd.image.name", ANNOTATION_REF_NAME];
        let name = keys.into_iter().find_map(|key| entry.annotations().as_ref()?.get(key).cloned());
        all.extend(image_of(contents, entry, 1)?.map(|parts| parts.named(name)));
    }
    Ok(all)
}

impl Parts {
    /// Whether it is known to be for another platform.
    pub fn is_foreign(&self, contents: &dyn Contents) -> bool {
        json(contents, &self.config).is_ok_and(|it: ImageConfiguration| !is_ours(it.os(), it.architecture()))
    }

    fn named(mut self, names: impl IntoIterator<Item = String>) -> Self {
        self.repo_tags.get_or_insert_default().extend(names);
        self
    }
}

fn image_of(contents: &dyn Contents, entry: &Descriptor, depth: usize) -> io::Result<Option<Parts>> {
    let parts = if is_index(entry) == Some(true) {
        first_image(contents, &json(contents, &blob(entry))?, depth + 1)?
    } else {
        let manifest: ImageManifest = json(contents, &blob(entry))?;
        Some(Parts {
            config: blob(manifest.config()),
            layers: manifest.layers().iter().map(blob).collect(),
            repo_tags: None,
        })
    };
    Ok(parts.map(|parts| parts.named([entry.digest().to_string()])))
}

fn blob(of: &Descriptor) -> String {
    format!("blobs/{}/{}", of.digest().algorithm(), of.digest().digest())
}

/// Whether an entry is an index, if it is that or an image's manifest. Any other kind must be ignored.
fn is_index(entry: &Descriptor) -> Option<bool> {
    match entry.media_type().to_string().as_str() {
        "application/vnd.oci.image.index.v1+json" | "application/vnd.docker.distribution.manifest.list.v2+json" => {
            Some(true)
        }
        "application/vnd.oci.image.manifest.v1+json" | "application/vnd.docker.distribution.manifest.v2+json" => {
            Some(false)
        }
        _ => None,
    }
}

fn is_ours(os: &Os, architecture: &Arch) -> bool {
    (os, architecture) == (&Os::Linux, &Arch::Amd64)
}

/// The entries that may lead to an image for linux/amd64, in order. Those that ask for a later processor come last.
pub fn runnable(entries: &[Descriptor]) -> Vec<&Descriptor> {
    let runs_here = |entry: &&Descriptor| {
        let is_image = entry.artifact_type().as_ref().is_none_or(|kind| *kind == MediaType::ImageConfig);
        is_index(entry).is_some()
            && is_image
            && entry.platform().as_ref().is_none_or(|on| is_ours(on.os(), on.architecture()))
    };
    let mut entries: Vec<_> = entries.iter().filter(runs_here).collect();
    entries.sort_by_key(|entry| entry.platform().as_ref().and_then(|on| on.variant().clone()).filter(|it| it != "v1"));
    entries
}

fn first_image(contents: &dyn Contents, index: &ImageIndex, depth: usize) -> io::Result<Option<Parts>> {
    if depth > MAX_INDEX_DEPTH {
        return Err(invalid("its indexes are nested too deeply".to_owned()));
    }
    for entry in runnable(index.manifests()).into_iter().take(MAX_INDEXES_TRIED) {
        let found = image_of(contents, entry, depth)?;
        if found.is_some() {
            return Ok(found);
        }
    }
    Ok(None)
}

fn not_one_image(count: usize) -> io::Error {
    invalid(format!("it holds {count} linux/amd64 images, not one"))
}

pub fn open(contents: &Tree, path: &str) -> io::Result<File> {
    // Opening a FIFO would wait for ever.
    let open = |found: std::path::PathBuf| {
        if found.is_file() { File::open(found) } else { Err(invalid("it is no file".to_owned())) }
    };
    contents.find(path.as_ref()).and_then(open).map_err(about(path))
}

/// Reads a file, which must match its name if that is a digest.
pub fn small_file(contents: &dyn Contents, path: &str) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    contents.read(path)?.take(MAX_JSON_BYTES).read_to_end(&mut bytes)?;
    let name = Path::new(path).file_stem().unwrap_or_default();
    if name.len() == 64 && name != format!("{:x}", Sha256::digest(&bytes)).as_str() {
        return Err(invalid(format!("{path} is damaged: its contents do not match its digest")));
    }
    Ok(bytes)
}

fn json<T: DeserializeOwned>(contents: &dyn Contents, path: &str) -> io::Result<T> {
    serde_json::from_slice(&small_file(contents, path)?).map_err(|error| invalid(format!("{path}: {error}")))
}

/// `docker save` does not say how a layer is compressed, so the first bytes decide.
pub fn decompressed(file: impl Read + 'static) -> io::Result<Box<dyn Read>> {
    let mut reader = BufReader::with_capacity(1 << 16, file);
    Ok(match reader.fill_buf()? {
        [0x1f, 0x8b, ..] => Box::new(flate2::bufread::MultiGzDecoder::new(reader)),
        // A frame of data, or one that is to be skipped.
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
            Box::new(zstd::Decoder::with_buffer(reader)?)
        }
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
