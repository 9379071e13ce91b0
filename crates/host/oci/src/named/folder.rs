//! The images in a folder: archives of one or many, OCI layouts and root folders.

use super::{Cache, Found, digest, parse};
use crate::{
    about,
    archive::{self, Contents, Parts},
    invalid,
    tree::Tree,
};
use lockstep_archive::Reader;
use lockstep_episode::plain_path;
use oci_client::Reference;
use std::{
    cell::OnceCell,
    collections::HashMap,
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom, Take},
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, MetadataExt},
    },
    path::{Path, PathBuf},
    rc::Rc,
};

const ENDINGS: [&str; 5] = [".tar", ".tar.gz", ".tgz", ".tar.zst", ".oci"];

pub(super) struct Image {
    path: PathBuf,
    /// Its file's name, without the ending.
    stem: String,
    /// A root folder has none.
    packed: Option<(Rc<dyn Contents>, Parts)>,
    /// The one name that its file's name has been taken for.
    stands_for: OnceCell<String>,
}

/// A plain tar archive, with the place and the size of each file.
struct Indexed(File, HashMap<String, (u64, u64)>);

impl Indexed {
    fn new(mut file: File, cache: &Cache) -> io::Result<Self> {
        let mut magic = [0; 5];
        if file.read_exact_at(&mut magic, 257).is_err() || magic != *b"ustar" {
            let mut plain = archive::decompressed(std::mem::replace(&mut file, cache.scratch()?))?;
            io::copy(&mut plain.by_ref().take(crate::MAX_IMAGE_BYTES), &mut file).and(file.rewind())?;
        }
        let (mut places, mut links) = (HashMap::new(), Vec::new());
        let mut archive = Reader::new(&file);
        let damaged = |_| invalid("it is damaged, or not a tar archive (plain, gzip or zstd)".into());
        while let Some(entry) = archive.next_entry().map_err(damaged)? {
            let path = plain_path(&entry.path.to_string_lossy());
            match entry.target.as_os_str().is_empty() {
                false => links.push((plain_path(&format!("{path}/../{}", entry.target.display())), path)),
                true => _ = places.insert(path, (archive.skip()?, entry.len)),
            }
        }
        links.into_iter().for_each(|(target, path)| places.extend(places.get(&target).map(|place| (path, *place))));
        Ok(Self(file, places))
    }
}

impl Contents for Indexed {
    fn read(&self, path: &str) -> io::Result<Take<File>> {
        let (start, bytes) = self.1.get(&plain_path(path)).ok_or_else(|| invalid(format!("it lacks {path}")))?;
        // Each reader needs a position of its own.
        let mut file = File::open(format!("/proc/self/fd/{}", self.0.as_raw_fd()))?;
        file.seek(SeekFrom::Start(*start)).map(|_| file.take(*bytes))
    }
}

/// It may also be one archive or layout itself.
pub(super) fn list(folder: &Path, cache: &Cache) -> io::Result<Vec<Image>> {
    let is_layout = |path: &Path| path.join("oci-layout").is_file();
    let mut paths = vec![folder.to_owned()];
    if !folder.is_file() && !is_layout(folder) {
        let entries = fs::read_dir(folder).map_err(about(folder.display()))?;
        paths = entries.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?;
    }
    paths.sort();
    let mut images = Vec::new();
    for path in paths {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let stem = ENDINGS.iter().find_map(|ending| name.strip_suffix(ending));
        let image = |packed| Image {
            path: path.clone(),
            stem: stem.unwrap_or(&name).to_owned(),
            packed,
            stands_for: OnceCell::new(),
        };
        let contents: Rc<dyn Contents> = if is_layout(&path) {
            Rc::new(Tree::new(&path))
        } else if path.is_file() && stem.is_some() {
            Rc::new(File::open(&path).and_then(|file| Indexed::new(file, cache)).map_err(about(path.display()))?)
        } else {
            images.extend(path.is_dir().then(|| image(None)));
            continue;
        };
        let all = archive::all_parts(&*contents).map_err(about(path.display()))?;
        images.extend(all.into_iter().map(|parts| image(Some((contents.clone(), parts)))));
    }
    Ok(images)
}

/// By its digest, or by the names that archives give their images, or else by their files' names.
pub(super) fn find(images: &[Image], typed: &str, wanted: &Reference, cache: &Cache) -> io::Result<Option<Found>> {
    if let Some(pin) = wanted.digest()
        && let Some(image) =
            images.iter().find(|it| it.digests().any(|own| own == pin) || it.id().as_deref() == Some(pin))
    {
        return Ok(Some(Found { digest: Some(pin.to_owned()), ..image.take(cache)? }));
    }
    let named = Vec::from_iter(images.iter().filter(|it| wanted.digest().is_some_and(|pin| it.is_said_to_be(pin))));
    let by_name = named.iter().find(|image| image.names().iter().any(|name| is_name_of(name, wanted)));
    if let Some(image) = by_name.or(named.first().filter(|_| named.len() == 1)) {
        return image.take(cache).map(Some);
    }
    let mut found =
        Vec::from_iter(images.iter().filter(|image| image.names().iter().any(|name| is_name_of(name, wanted))));
    if found.is_empty() {
        found.extend(images.iter().filter(|image| image.has_file_name_of(typed, wanted)));
        for image in &found {
            let other = image.stands_for.get_or_init(|| wanted.whole());
            if *other != wanted.whole() {
                let (path, help) = (image.path.display(), "save each of them under its whole name");
                return Err(invalid(format!("{path} cannot be both this and `{other}`\n help: {help}")));
            }
        }
    }
    // An archive may list one image twice, and only once with its digest.
    let mut alike =
        images.iter().filter(|image| found.iter().any(|it| it.path == image.path && it.key() == image.key()));
    if let (Some(pin), Some(first)) = (wanted.digest(), found.first()) {
        let (image, what, help) = match alike.find_map(|image| Some((image, image.digests().last()?))) {
            Some((image, own)) => (image, format!("has the digest {own}"), "pin that".into()),
            None => (
                *first,
                "has kept no digest".into(),
                format!("if it is that image, put {} in its file's name", hex_of(pin)),
            ),
        };
        let copy = format!("skopeo copy --all --preserve-digests docker://{} oci:DIR/NAME", untagged(wanted));
        return Err(invalid(format!("the one in {} {what}\n help: {help}, or run `{copy}`", image.path.display())));
    }
    if !found.iter().all(|image| image.is_foreign()) {
        found.retain(|image| !image.is_foreign());
    }
    found.dedup_by_key(|image| image.key());
    match found[..] {
        [one, other, ..] => Err(invalid(format!(
            "{} and {} differ on what it is; remove one",
            one.path.display(),
            other.path.display()
        ))),
        _ => found.pop().map(|image| image.take(cache)).transpose(),
    }
}

/// That of this digest, with the others between its archive's index and its image.
pub(super) fn manifests(images: &[Image], pin: &str) -> io::Result<Vec<String>> {
    let image = images.iter().find(|image| image.digests().any(|own| own == pin));
    let Some((image, (contents, _))) = image.and_then(|image| Some((image, image.packed.as_ref()?))) else {
        let help = "copy it with `skopeo copy --all --preserve-digests`, or name it by its tag alone";
        return Err(invalid(format!("its archive has kept no manifest with that digest\n help: {help}")));
    };
    let read = |digest: &str| archive::small_file(&**contents, &format!("blobs/{}", digest.replace(':', "/")));
    image.digests().map(|digest| Ok(String::from_utf8_lossy(&read(digest)?).into())).collect()
}

fn hex_of(digest: &str) -> &str {
    digest.split_once(':').map_or(digest, |(_, hex)| hex)
}

fn untagged(name: &Reference) -> Reference {
    name.clone_with_digest(name.digest().unwrap_or_default().to_owned())
}

fn is_name_of(name: &str, wanted: &Reference) -> bool {
    // Podman puts this before the names of what it builds.
    let mut own = [Some(name), name.strip_prefix("localhost/")].into_iter().flatten().flat_map(parse);
    let wanted = (wanted.registry(), wanted.repository(), wanted.tag());
    own.any(|own| own.tag().is_some() && (own.registry(), own.repository(), own.tag()) == wanted)
}

impl Image {
    fn names(&self) -> &[String] {
        self.packed.as_ref().and_then(|(_, parts)| parts.repo_tags.as_deref()).unwrap_or_default()
    }

    /// Those of its manifest and of the indexes above that, if its archive has kept any.
    fn digests(&self) -> impl Iterator<Item = &str> {
        self.names().iter().filter_map(|name| name.rsplit('@').next()).filter(|name| name.starts_with("sha256:"))
    }

    /// Only the user can know the digest of one that has kept none.
    fn is_said_to_be(&self, digest: &str) -> bool {
        self.digests().next().is_none() && self.stem.contains(hex_of(digest))
    }

    fn is_foreign(&self) -> bool {
        self.packed.as_ref().is_some_and(|(contents, parts)| parts.is_foreign(&**contents))
    }

    fn id(&self) -> Option<String> {
        let (contents, parts) = self.packed.as_ref()?;
        Some(digest(&archive::small_file(&**contents, &parts.config).ok()?))
    }

    /// It is the same for two copies of an image.
    fn key(&self) -> Option<PathBuf> {
        self.id().map(PathBuf::from).or_else(|| self.path.canonicalize().ok())
    }

    /// As in `redis_7.tar` or `redis.tar`, if that gives its image no repository and no other tag.
    fn has_file_name_of(&self, typed: &str, wanted: &Reference) -> bool {
        let plain = |name: &str| name.replace(|c: char| !c.is_ascii_alphanumeric(), "_");
        let (tag, last) =
            (wanted.tag().unwrap_or_default(), wanted.repository().rsplit('/').next().unwrap_or_default());
        let has_only = |tags: &[&str]| self.names().iter().all(|it| tags.contains(&&**it) || it.starts_with("sha256:"));
        let untagged = typed.split('@').next().unwrap_or(typed).trim_end_matches(&format!(":{tag}"));
        let is_file = |name: &str| plain(&self.stem) == plain(name);
        [untagged, last].into_iter().any(|name| {
            is_file(&format!("{name}:{tag}")) && has_only(&[tag, "latest"]) || is_file(name) && has_only(&[tag])
        })
    }

    pub(super) fn take(&self, cache: &Cache) -> io::Result<Found> {
        let Some((contents, Parts { config, layers, .. })) = &self.packed else {
            return Ok(Found { path: self.path.canonicalize()?, digest: None });
        };
        let config = archive::small_file(&**contents, config)?;
        let layers = layers.iter().map(|layer| contents.read(layer)).collect::<io::Result<Vec<_>>>()?;
        // Only an agent checks the layers, so a damaged one that has been fixed must not be found here again.
        let stamps = layers
            .iter()
            .flat_map(|it| it.get_ref().metadata())
            .map(|it| (it.len(), it.nlink().min(1) as i64 * it.ctime()));
        let path = cache.place(&format!("{} {:?}", digest(&config), Vec::from_iter(stamps)))?;
        if !path.exists() {
            cache.assemble(&path, &config, layers)?;
        }
        Ok(Found { path, digest: Some(digest(&config)) })
    }
}
