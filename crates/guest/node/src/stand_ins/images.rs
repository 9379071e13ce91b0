//! The episode's images as its registry has them, and archives of those.

use super::Episode;
use crate::registry::PORT;
use anyhow::{Context, Result, ensure};
use axum::body::Body;
use futures_util::TryStreamExt;
use hyper_util::{client::legacy::Client, rt::TokioExecutor};
use lockstep_stand_ins::{Refusal, digest, find_image};
use oci_spec::distribution::Reference;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::{
    collections::{HashMap, HashSet},
    fs::File,
    io::{self, BufRead, BufReader, Read, Write},
    net::Ipv4Addr,
    path::Path,
};

/// No manifest or configuration is larger.
const SMALL_BYTES: u64 = 4 << 20;

/// One of `manifest.json` in an archive.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Entry {
    config: String,
    repo_tags: Option<Vec<String>>,
    layers: Vec<String>,
}

pub struct Image {
    registry: Ipv4Addr,
    name: Reference,
    manifest: Value,
}

impl Image {
    pub async fn find(episode: &Episode, name: &str) -> Result<Self> {
        let name: Reference = find_image(&episode.outside.images, name)?.parse()?;
        let mut wanted = vec![name.digest().or(name.tag()).unwrap_or_default().to_owned()];
        let mut image = Self { registry: episode.cluster.registry, name, manifest: Value::Null };
        // Of an index's entries, the registry has only the one that nodes can run.
        while let Some(next) = wanted.pop() {
            let Some(text) = image.get("manifests", &next).await? else { continue };
            image.manifest = serde_json::from_slice(&text)?;
            let Some(entries) = image.manifest["manifests"].as_array() else { return Ok(image) };
            wanted.extend(entries.iter().filter_map(|entry| entry["digest"].as_str()).map(str::to_owned));
        }
        anyhow::bail!("the member `registry` lacks {}", image.name)
    }

    pub fn id(&self) -> &str {
        self.manifest["config"]["digest"].as_str().unwrap_or_default()
    }

    async fn get(&self, kind: &str, which: &str) -> Result<Option<Vec<u8>>> {
        let (repository, meant) = (self.name.repository(), self.name.registry());
        let url = format!("http://{}:{PORT}/v2/{repository}/{kind}/{which}?ns={meant}", self.registry);
        let answer = Client::builder(TokioExecutor::new()).build_http::<Body>().get(url.parse()?).await;
        let answer = answer.context("the member `registry` does not answer")?;
        if !answer.status().is_success() {
            return Ok(None);
        }
        Ok(Some(Body::new(answer.into_body()).into_data_stream().map_ok(Vec::from).try_concat().await?))
    }
}

/// Writes what `docker save` would.
pub async fn save(episode: &Episode, names: &[String], out: impl Write) -> Result<()> {
    let (mut archive, mut entries, mut added) = (tar::Builder::new(out), Vec::new(), HashSet::new());
    let mut add = |path: &str, contents: &[u8]| {
        let mut header = tar::Header::new_gnu();
        header.set_size(contents.len() as u64);
        header.set_mode(0o644);
        archive.append_data(&mut header, path, contents)
    };
    for name in names {
        let image = Image::find(episode, name).await?;
        let layers = image.manifest["layers"].as_array().into_iter().flatten().filter_map(|it| it["digest"].as_str());
        let mut paths = Vec::new();
        for blob in [image.id()].into_iter().chain(layers) {
            let path = format!("blobs/{}", blob.replace(':', "/"));
            if added.insert(path.clone()) {
                add(&path, &image.get("blobs", blob).await?.context("the member `registry` lacks a layer")?)?;
            }
            paths.push(path);
        }
        entries.push(Entry { config: paths.remove(0), repo_tags: Some(vec![name.clone()]), layers: paths });
    }
    add("manifest.json", &serde_json::to_vec(&entries)?)?;
    Ok(archive.finish()?)
}

/// The small files of an archive, by their paths.
fn small_files(path: &Path) -> Result<HashMap<String, Vec<u8>>> {
    let (mut file, mut files) = (BufReader::new(File::open(path)?), HashMap::new());
    let mut plain: Box<dyn Read> = match file.fill_buf()? {
        [0x1f, 0x8b, ..] => Box::new(flate2::bufread::MultiGzDecoder::new(file)),
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
            Box::new(zstd::Decoder::with_buffer(file)?)
        }
        _ => Box::new(file),
    };
    let mut read = || -> io::Result<()> {
        for entry in tar::Archive::new(&mut plain).entries()? {
            let (mut entry, mut contents) = (entry?, Vec::new());
            if entry.size() <= SMALL_BYTES {
                entry.read_to_end(&mut contents)?;
                // Only JSON is of use.
                if contents.trim_ascii_start().first().is_some_and(|first| b"{[".contains(first)) {
                    files.insert(entry.path()?.to_string_lossy().trim_start_matches("./").to_owned(), contents);
                }
            }
        }
        // The writer of a pipe must not be cut off.
        io::copy(&mut plain, &mut io::sink()).map(drop)
    };
    read().ok().context("it is damaged, or not a tar archive (plain, gzip or zstd)")?;
    Ok(files)
}

/// The ids of the images, for any platforms, that an entry of an OCI index leads to.
fn ids_behind(entry: &Value, files: &HashMap<String, Vec<u8>>) -> HashSet<String> {
    let (mut left, mut seen, mut ids) = (vec![entry.clone()], HashSet::new(), HashSet::new());
    let blob = |entry: &Value| files.get(&format!("blobs/{}", entry["digest"].as_str()?.replace(':', "/")));
    while let Some(entry) = left.pop() {
        let new = blob(&entry).filter(|_| seen.insert(entry["digest"].to_string()));
        let manifest: Value = new.and_then(|text| serde_json::from_slice(text).ok()).unwrap_or_default();
        left.extend(manifest["manifests"].as_array().into_iter().flatten().cloned());
        ids.extend(blob(&manifest["config"]).map(|config| digest(config)));
    }
    ids
}

/// Each image of an archive, with its name if it has one, and its ids.
fn listed(files: &HashMap<String, Vec<u8>>) -> Result<Vec<(Option<String>, HashSet<String>)>> {
    let mut all = Vec::new();
    if let Some(list) = files.get("manifest.json") {
        for entry in serde_json::from_slice::<Vec<Entry>>(list)? {
            let id = HashSet::from_iter(files.get(&entry.config).map(|config| digest(config)));
            let names = entry.repo_tags.unwrap_or_default();
            all.extend(names.is_empty().then(|| (None, id.clone())));
            all.extend(names.into_iter().map(|name| (Some(name), id.clone())));
        }
        return Ok(all);
    }
    let index: Value =
        serde_json::from_slice(files.get("index.json").context("it has no manifest.json or index.json")?)?;
    for entry in index["manifests"].as_array().into_iter().flatten() {
        let keys = ["io.containerd.image.name", "org.opencontainers.image.ref.name"];
        // A bare tag is no name.
        let name = keys.iter().find_map(|key| entry["annotations"][key].as_str()).filter(|it| it.contains([':', '/']));
        all.push((name.map(str::to_owned), ids_behind(entry, files)));
    }
    Ok(all)
}

/// Gives the names in an archive, if each is that of the same image in the episode. One with no name may be any of those.
pub async fn check_archive(episode: &Episode, path: &Path) -> Result<Vec<String>> {
    let mut names = Vec::new();
    'images: for (name, ids) in listed(&small_files(path)?)? {
        for candidate in name.as_ref().map_or(&episode.outside.images[..], std::slice::from_ref) {
            if ids.contains(Image::find(episode, candidate).await?.id()) {
                names.push(candidate.clone());
                continue 'images;
            }
        }
        let which = name.map_or("image with no name".to_owned(), |name| format!("{name:?}"));
        let help = "have the episode take the image from this archive, with --images";
        return Err(Refusal::new(format!("its {which} is another image than the episode's"), help).into());
    }
    ensure!(!names.is_empty(), "it has no image");
    Ok(names)
}
