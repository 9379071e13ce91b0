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

/// Gives the names in an archive, if each is that of the same image in the episode.
pub async fn check_archive(episode: &Episode, path: &Path) -> Result<Vec<String>> {
    let mut file = BufReader::new(File::open(path)?);
    let is_gzip = file.fill_buf()?.starts_with(&[0x1f, 0x8b]);
    let mut plain: Box<dyn Read> =
        if is_gzip { Box::new(flate2::bufread::MultiGzDecoder::new(file)) } else { Box::new(file) };
    let (mut digests, mut listed) = (HashMap::new(), None);
    for entry in tar::Archive::new(&mut plain).entries()? {
        let mut entry = entry?;
        let (name, mut contents) = (entry.path()?.to_string_lossy().trim_start_matches("./").to_owned(), Vec::new());
        if entry.size() <= SMALL_BYTES {
            entry.read_to_end(&mut contents)?;
            if name == "manifest.json" {
                listed = Some(serde_json::from_slice::<Vec<Entry>>(&contents)?);
            }
            digests.insert(name, digest(&contents));
        }
    }
    // The writer of a pipe must not be cut off.
    io::copy(&mut plain, &mut io::sink())?;
    let mut names = Vec::new();
    for entry in listed.context("it has no manifest.json, as `docker save` writes")? {
        for name in entry.repo_tags.unwrap_or_default() {
            if digests.get(&entry.config).map(String::as_str) != Some(Image::find(episode, &name).await?.id()) {
                let help = "have the episode take the image from this archive, with --images";
                return Err(Refusal::new(format!("its {name:?} is another image than the episode's"), help).into());
            }
            names.push(name);
        }
    }
    ensure!(!names.is_empty(), "it names no image");
    Ok(names)
}
