//! A registry that only serves. Nodes take it for a mirror of every other, so images keep their names.

use anyhow::{Context, Result};
use axum::{
    Router,
    body::Body,
    extract::{Path, Query, State},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
    routing::get,
};
use lockstep_node_plan::{archive_path, manifests_path};
use oci_spec::distribution::Reference;
use serde::Deserialize;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, BufRead, BufReader, SeekFrom},
    net::Ipv4Addr,
    sync::Arc,
};
use tokio::{
    io::{AsyncReadExt, AsyncSeekExt},
    net::TcpListener,
};
use tokio_util::io::ReaderStream;

pub const PORT: u16 = 5000;
pub const MANIFEST_TYPE: &str = "application/vnd.oci.image.manifest.v1+json";
const CHUNK_BYTES: usize = 256 << 10;

pub fn digest(bytes: &[u8]) -> String {
    format!("sha256:{:x}", Sha256::digest(bytes))
}

/// A part of an archive.
struct Blob {
    path: String,
    start: u64,
    bytes: u64,
}

#[derive(Default)]
struct Catalog {
    /// The digest of each image's manifest, by its whole name.
    tags: HashMap<String, String>,
    manifests: HashMap<String, String>,
    blobs: HashMap<String, Blob>,
}

impl Catalog {
    /// The archive is one that `lockstep-oci` has put together: a list, the configuration, and the layers in their order.
    fn add(&mut self, name: &str, nth: usize) -> Result<()> {
        let path = &archive_path(nth);
        let mut descriptors = Vec::new();
        for entry in tar::Archive::new(File::open(path)?).entries_with_seek()?.skip(1) {
            let entry = entry?;
            let blob = Blob { path: path.to_owned(), start: entry.raw_file_position(), bytes: entry.size() };
            let (mut contents, mut hash) = (BufReader::with_capacity(CHUNK_BYTES, entry), Sha256::new());
            let kind = match contents.fill_buf()? {
                _ if descriptors.is_empty() => "config.v1+json",
                [0x1f, 0x8b, ..] => "layer.v1.tar+gzip",
                [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => "layer.v1.tar+zstd",
                _ => "layer.v1.tar",
            };
            io::copy(&mut contents, &mut hash)?;
            let digest = format!("sha256:{:x}", hash.finalize());
            descriptors.push(descriptor(kind, &digest, blob.bytes));
            self.blobs.insert(digest, blob);
        }
        let (config, layers) = descriptors.split_first().context("it is empty")?;
        let name = name.parse::<Reference>()?;
        let manifests = match name.digest() {
            Some(_) => serde_json::from_slice(&fs::read(manifests_path(nth))?)?,
            None => vec![manifest(config, layers)],
        };
        if let Some(tag) = name.tag() {
            let top = name.digest().map_or_else(|| digest(manifests[0].as_bytes()), str::to_owned);
            self.tags.insert(format!("{}/{}:{tag}", name.registry(), name.repository()), top);
        }
        self.manifests.extend(manifests.into_iter().map(|manifest| (digest(manifest.as_bytes()), manifest)));
        Ok(())
    }
}

/// An OCI manifest or index need not say it.
fn media_type(manifest: &str) -> String {
    let manifest: Value = serde_json::from_str(manifest).unwrap_or_default();
    let usual =
        if manifest.get("manifests").is_some() { "application/vnd.oci.image.index.v1+json" } else { MANIFEST_TYPE };
    manifest["mediaType"].as_str().unwrap_or(usual).to_owned()
}

pub fn descriptor(kind: &str, digest: &str, bytes: u64) -> Value {
    json!({ "mediaType": format!("application/vnd.oci.image.{kind}"), "digest": digest, "size": bytes })
}

pub fn manifest(config: &Value, layers: &[Value]) -> String {
    json!({ "schemaVersion": 2, "mediaType": MANIFEST_TYPE, "config": config, "layers": layers }).to_string()
}

pub async fn run(names: &[String]) -> Result<()> {
    let mut catalog = Catalog::default();
    for (nth, name) in names.iter().enumerate() {
        catalog.add(name, nth).with_context(|| format!("cannot serve the image {name}"))?;
    }
    let router = Router::new().route("/v2/{*path}", get(answer)).with_state(Arc::new(catalog));
    Ok(axum::serve(TcpListener::bind((Ipv4Addr::UNSPECIFIED, PORT)).await?, router).await?)
}

/// containerd tells a mirror which registry it meant.
#[derive(Deserialize)]
struct Meant {
    ns: String,
}

async fn answer(
    State(catalog): State<Arc<Catalog>>,
    Path(path): Path<String>,
    Query(Meant { ns }): Query<Meant>,
) -> Result<Response, StatusCode> {
    let [reference, kind, repository] =
        Vec::from_iter(path.rsplitn(3, '/')).try_into().or(Err(StatusCode::NOT_FOUND))?;
    if kind == "manifests" {
        let digest = catalog.tags.get(&format!("{ns}/{repository}:{reference}")).map_or(reference, String::as_str);
        let manifest = catalog.manifests.get(digest).ok_or(StatusCode::NOT_FOUND)?;
        let kind = media_type(manifest);
        let headers = [("content-type", &*kind), ("docker-content-digest", digest)];
        return Ok((headers, manifest.clone()).into_response());
    }
    let Blob { path, start, bytes } = catalog.blobs.get(reference).ok_or(StatusCode::NOT_FOUND)?;
    let mut file = tokio::fs::File::open(path).await.or(Err(StatusCode::INTERNAL_SERVER_ERROR))?;
    file.seek(SeekFrom::Start(*start)).await.or(Err(StatusCode::INTERNAL_SERVER_ERROR))?;
    let body = Body::from_stream(ReaderStream::with_capacity(file.take(*bytes), CHUNK_BYTES));
    Ok(([(header::CONTENT_LENGTH, *bytes)], body).into_response())
}
