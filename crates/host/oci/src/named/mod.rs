//! Finding images by name, in a folder of archives or in a registry.
//!
//! Either way the image becomes an archive of its own, whose bytes depend only on its configuration and its layers.

mod folder;
mod logins;
mod registry;

use crate::{about, invalid};
use lockstep_episode::{Episode, Source};
use oci_client::Reference;
use serde_json::json;
use sha2::{Digest, Sha256};
use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, Read, Take},
    path::{Path, PathBuf},
    time::Duration,
};

/// An archive that nobody has asked for in this time is deleted.
const MAX_IDLE: Duration = Duration::from_secs(7 * 86_400);

#[derive(Clone)]
struct Found {
    path: PathBuf,
    /// A root folder has none.
    digest: Option<String>,
}

/// Each name is looked up once, so that all members of a batch get the same image for it.
pub struct Images {
    /// With this, no registry is asked.
    folder: Option<PathBuf>,
    listed: Option<Vec<folder::Image>>,
    cache: Cache,
    found: HashMap<String, Found>,
    /// Those that the present episode builds. One whose build has not run has nothing.
    built: HashMap<String, Option<Found>>,
}

struct Cache(PathBuf);

impl Images {
    pub fn new(folder: Option<PathBuf>, cache: PathBuf) -> Self {
        Self { folder, listed: None, cache: Cache(cache), found: HashMap::new(), built: HashMap::new() }
    }

    /// Gives each member that only names its image the image itself, and puts the digest of what was found in that name.
    pub async fn resolve(&mut self, episode: &mut Episode, tell: impl Fn(&str)) -> io::Result<()> {
        let built = episode.members.iter().filter(|it| it.service.as_ref().is_some_and(|service| service.is_built));
        let built = Vec::from_iter(built.filter_map(|member| member.image_name.clone()));
        for (index, steps) in episode.machine_places() {
            let member = episode.members[index].machine_mut(steps);
            let (None, Some(name)) = (&member.image, &mut member.image_name) else { continue };
            let found = self.find_once(name, built.contains(name), &tell).await;
            let found = found.map_err(about(format_args!("the image `{name}` of {}", member.name)))?;
            let Some(Found { path, digest }) = found else { continue };
            name.truncate(name.find('@').unwrap_or(name.len()));
            name.extend(digest.map(|digest| format!("@{digest}")));
            member.image = Some(Source::Local(path));
        }
        Ok(())
    }

    /// A root folder, or else an archive of `manifest.json`, `config.json` and the layers, in that order.
    /// There is none for an image that is yet to be built.
    pub async fn path_of(&mut self, name: &str, tell: impl Fn(&str)) -> io::Result<Option<PathBuf>> {
        let found = self.find_once(name, false, tell).await;
        Ok(found.map_err(about(format_args!("the image `{name}`")))?.map(|found| found.path))
    }

    /// The next episode builds the images of these names, so nobody else is asked for them.
    pub fn expect_builds(&mut self, names: &[String]) -> io::Result<()> {
        self.built = names.iter().map(|name| Ok((parse(name)?.whole(), None))).collect::<io::Result<_>>()?;
        Ok(())
    }

    /// For the present episode, the name stands for the image that has it in this folder of archives.
    pub fn take_from(&mut self, name: &str, folder: &Path) -> io::Result<()> {
        let found = folder::find(&folder::list(folder, &self.cache)?, name, &parse(name)?, &self.cache);
        let lacking = || invalid(format!("it is not in {}", folder.display()));
        let found = found.and_then(|it| it.ok_or_else(lacking)).map_err(about(format_args!("the image `{name}`")))?;
        self.built.insert(parse(name)?.whole(), Some(found));
        Ok(())
    }

    /// For a name with a digest, a file with the manifest of that digest, and any that this leads to, as a list of texts in JSON.
    /// [`path_of`](Self::path_of) must have found the image.
    pub async fn manifests_of(&self, name: &str) -> io::Result<Option<PathBuf>> {
        let reference = parse(name)?;
        let Some(pin) = reference.digest() else { return Ok(None) };
        let path = self.cache.place(&format!("manifests of {pin}"))?.with_file_name("manifests.json");
        if !path.exists() {
            let manifests = match &self.listed {
                Some(images) => folder::manifests(images, pin),
                None => registry::pull_manifests(&reference).await,
            };
            let draft = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(&path))?;
            serde_json::to_writer(&draft, &manifests.map_err(about(format_args!("the image `{name}`")))?)?;
            draft.as_file().sync_all()?;
            draft.persist(&path)?;
        }
        Ok(Some(path))
    }

    async fn find_once(&mut self, name: &str, is_built: bool, tell: impl Fn(&str)) -> io::Result<Option<Found>> {
        let whole = parse(name)?.whole();
        if let Some(built) = self.built.get(&whole) {
            return Ok(built.clone());
        } else if !self.found.contains_key(&whole) {
            let found = self.find(name, is_built, tell).await?;
            self.found.insert(whole.clone(), found);
        }
        Ok(Some(self.found[&whole].clone()))
    }

    async fn find(&mut self, name: &str, is_built: bool, tell: impl Fn(&str)) -> io::Result<Found> {
        let reference = parse(name)?;
        let build = if is_built { "run `docker compose build`, and then " } else { "run " };
        let help = |folder: &Path| format!("{build}`docker save -o {}/NAME.tar {name}`", folder.display());
        let Some(folder) = &self.folder else {
            if is_built {
                let help = help("images".as_ref());
                return Err(invalid(format!(
                    "Lockstep does not `build` images\n help: {help}, and give --images images"
                )));
            }
            return registry::pull(&reference, &self.cache, name, tell).await;
        };
        if self.listed.is_none() {
            self.listed = Some(folder::list(folder, &self.cache)?);
        }
        let lacking = || invalid(format!("it is not in {}\n help: {}", folder.display(), help(folder)));
        folder::find(self.listed.as_deref().unwrap_or_default(), name, &reference, &self.cache)?.ok_or_else(lacking)
    }
}

/// Fills in what a short name leaves out, as in `docker.io/library/redis:latest`.
fn parse(name: &str) -> io::Result<Reference> {
    name.parse()
        .map_err(|error| invalid(format!("that is no name of an image ({error}); is a variable in it not set?")))
}

fn digest(bytes: &[u8]) -> String {
    format!("sha256:{:x}", Sha256::digest(bytes))
}

impl Cache {
    fn scratch(&self) -> io::Result<File> {
        fs::create_dir_all(&self.0).and_then(|()| tempfile::tempfile_in(&self.0)).map_err(about(self.0.display()))
    }

    /// Where the archive of an image is, or will be. The time of its folder says when it was last asked for.
    fn place(&self, key: &str) -> io::Result<PathBuf> {
        let folder = std::path::absolute(self.0.join(format!("v1-{:.32x}", Sha256::digest(key))))?;
        fs::create_dir_all(&folder).map_err(about(folder.display()))?;
        File::open(&folder)?.set_modified(std::time::SystemTime::now())?;
        Ok(folder.join("image.tar"))
    }

    fn assemble(&self, path: &Path, config: &[u8], layers: Vec<Take<File>>) -> io::Result<()> {
        for entry in fs::read_dir(&self.0)?.flatten() {
            if entry
                .metadata()
                .and_then(|it| it.modified())
                .is_ok_and(|at| at.elapsed().is_ok_and(|idle| idle > MAX_IDLE))
            {
                // Another command may be deleting it too.
                let _ = fs::remove_dir_all(entry.path());
            }
        }
        let mut archive = tar::Builder::new(tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?);
        let mut add = |name: &str, bytes: u64, contents: &mut dyn Read| {
            let mut header = tar::Header::new_gnu();
            header.set_size(bytes);
            header.set_mode(0o644);
            header.set_uid(0);
            header.set_gid(0);
            archive.append_data(&mut header, name, contents)
        };
        let names = Vec::from_iter((0..layers.len()).map(|nth| format!("layer-{nth}")));
        let manifest = json!([{ "Config": "config.json", "Layers": names }]).to_string();
        add("manifest.json", manifest.len() as u64, &mut manifest.as_bytes())?;
        add("config.json", config.len() as u64, &mut &*config)?;
        names.iter().zip(layers).try_for_each(|(name, mut layer)| add(name, layer.limit(), &mut layer))?;
        let whole = archive.into_inner()?;
        whole.as_file().sync_all()?;
        Ok(whole.persist(path).map(drop)?)
    }
}
