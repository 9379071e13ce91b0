//! The cluster's own images. They share one layer, which the node's image has unpacked, so no node hashes or copies it.

use super::{joining::INIT_CONFIG, releases};
use crate::{
    gaps,
    programs::{self, ask, command},
    registry::{descriptor, digest, manifest},
};
use anyhow::{Context, Result};
use lockstep_node_plan::{Node, SHELL_IMAGE, SYSTEM_LAYER, system_image_path};
use oci_spec::distribution::Reference;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::{collections::BTreeMap, fs, io, os::unix::fs::symlink, path::Path};
use tokio::try_join;

/// Between the documents of a file for kubeadm.
pub const SEPARATOR: &str = "\n---\n";

const NAMES: &str = "/var/lib/lockstep/images";

/// The names by which this image's kubeadm asks for the cluster's own images.
pub struct Release(pub Vec<String>);

/// What a node has found out about its release at its first boot, which takes four starts of large programs.
#[derive(Serialize, Deserialize)]
pub struct Notes {
    init_config: String,
    names: String,
}

impl Notes {
    pub fn read() -> Result<Self> {
        Ok(Self { init_config: fs::read_to_string(INIT_CONFIG)?, names: fs::read_to_string(NAMES)? })
    }

    /// For another node with the same programs.
    pub fn adopt(self) -> Result<Release> {
        programs::write(INIT_CONFIG, self.init_config)?;
        Ok(Release(self.names.lines().map(str::to_owned).collect()))
    }
}

pub async fn ctr(arguments: &[&str], input: &[u8]) -> Result<String> {
    ask(command("ctr", &["--namespace", "k8s.io"]).args(arguments), input).await
}

/// The first word of a program's answer that looks like a version, as three numbers.
async fn version_of(program: &str, flag: &str) -> Result<String> {
    let answer = ask(&mut command(format!("{SYSTEM_LAYER}/usr/local/bin/{program}"), &[flag]), b"").await?;
    let version = answer.split(|c: char| !c.is_ascii_digit() && c != '.').find(|word| word.split('.').count() == 3);
    Ok(version.with_context(|| format!("{program} does not say its version"))?.to_owned())
}

/// The tag of `etcd` or `coredns`, by which kubeadm knows its version.
async fn tag_of(node: &Node, part: &str) -> Result<String> {
    Ok(match node.software.system_images.get(part) {
        Some(name) => name.parse::<Reference>()?.tag().context("it has no tag")?.to_owned(),
        None if part == "etcd" => format!("{}-0", version_of(part, "--version").await?),
        None => format!("v{}", version_of(part, "-version").await?),
    })
}

/// containerd does not miss a layer of which it has a snapshot. So this makes one, which `fill` gets as an empty folder.
/// `layers` are its parent's, if it has one, and then its own.
pub async fn add_snapshot(layers: &[&str], fill: impl FnOnce(&Path) -> io::Result<()>) -> Result<()> {
    let (name, parent) = match layers {
        [parent, _] => (digest(layers.join(" ").as_bytes()), *parent),
        _ => (layers.concat(), ""),
    };
    let mount = ctr(&["snapshots", "prepare", "--target", "/mnt", "draft", parent], b"").await?;
    let mut words = mount.split([' ', ',']).map(|word| word.trim_start_matches("upperdir="));
    let folder = words.find(|word| word.starts_with("/var/lib/"));
    fill(folder.context("containerd does not say where its snapshot is")?.trim_end().as_ref())?;
    ctr(&["snapshots", "commit", &name, "draft"], b"").await.map(drop)
}

/// Imports all of these images but their layers, which must have snapshots.
pub async fn add_images(names: &[&str], layers: &[&str]) -> Result<()> {
    ctr(&["images", "import", "-"], &archive(names, layers)?).await?;
    for name in names {
        pin(name).await?;
    }
    Ok(())
}

/// Under disk pressure the kubelet deletes every other image that is not in use, and no registry has this one.
async fn pin(name: &str) -> Result<()> {
    ctr(&["images", "label", name, "io.cri-containerd.pinned=pinned"], b"").await.map(drop)
}

impl Release {
    /// It also writes the configuration for `kubeadm init`, with the versions that the node has.
    pub async fn of(node: &Node) -> Result<Self> {
        let (etcd, dns) = try_join!(tag_of(node, "etcd"), tag_of(node, "coredns"))?;
        let mut documents = node.init.clone();
        for config in documents.iter_mut().filter(|document| document["kind"] == "ClusterConfiguration") {
            config["etcd"]["local"]["imageTag"] = etcd.clone().into();
            config["dns"]["imageTag"] = dns.clone().into();
        }
        let release = Self::asked_by("kubeadm".as_ref(), documents, INIT_CONFIG).await?;
        programs::write(NAMES, release.0.join("\n"))?;
        Ok(release)
    }

    /// Writes the documents to `path`, with that kubeadm's version.
    pub async fn asked_by(kubeadm: &Path, mut documents: Vec<Value>, path: &str) -> Result<Self> {
        let version = releases::version_of(kubeadm).await?;
        for config in documents.iter_mut().filter(|document| document["kind"] == "ClusterConfiguration") {
            config["kubernetesVersion"] = version.clone().into();
        }
        programs::write(path, Vec::from_iter(documents.iter().map(Value::to_string)).join(SEPARATOR))?;
        let names = ask(&mut command(kubeadm, &["config", "images", "list", "--config", path]), b"").await?;
        Ok(Self(names.lines().map(str::to_owned).collect()))
    }

    pub fn image_of(&self, part: &str) -> Result<&str> {
        let name = self.0.iter().find(|name| name.contains(&format!("/{part}:")));
        name.map(String::as_str).with_context(|| format!("kubeadm names no image for {part}"))
    }

    pub fn sandbox_image(&self) -> Result<&str> {
        self.image_of("pause")
    }

    pub fn layer(&self) -> String {
        digest(self.0.concat().as_bytes())
    }

    pub async fn import(&self, node: &Node) -> Result<()> {
        let mut own = Vec::from_iter(self.0.iter().map(String::as_str).chain([SHELL_IMAGE]));
        for (part, given) in &node.software.system_images {
            let name = self.image_of(part)?;
            own.retain(|it| *it != name);
            let import = ctr(&["images", "import", "--index-name", name, &system_image_path(part)], b"").await;
            import.with_context(|| format!("cannot import {given}"))?;
            pin(name).await?;
        }
        let layer = self.layer();
        add_snapshot(&[&layer], |folder| fs::remove_dir(folder).and_then(|()| symlink(SYSTEM_LAYER, folder))).await?;
        add_images(&own, &[&layer]).await
    }
}

fn archive(names: &[&str], layers: &[&str]) -> Result<Vec<u8>> {
    let mut files = BTreeMap::from([("oci-layout".to_owned(), json!({ "imageLayoutVersion": "1.0.0" }).to_string())]);
    let mut add = |kind: &str, text: String| {
        let (digest, bytes) = (digest(text.as_bytes()), text.len() as u64);
        files.insert(format!("blobs/{}", digest.replace(':', "/")), text);
        descriptor(kind, &digest, bytes)
    };
    let mut manifests = Vec::new();
    for name in names.iter().copied() {
        let (entrypoint, arguments) = match name {
            SHELL_IMAGE => (json!(null), json!(["bash"])),
            _ if name.contains("/pause:") => (json!(["catatonit", "-P"]), json!(null)),
            _ if name.contains("/coredns:") => (json!(["coredns"]), json!(null)),
            // kubeadm gives the others their whole commands.
            _ => (json!(null), json!(null)),
        };
        let mut env = vec!["PATH=/usr/local/bin:/usr/sbin:/usr/bin".to_owned()];
        env.extend((name != SHELL_IMAGE).then(|| format!("{}={}", gaps::VARIABLE, gaps::list())));
        let config = json!({
            "architecture": "amd64",
            "os": "linux",
            "config": { "Env": env, "Entrypoint": entrypoint, "Cmd": arguments, "Labels": { "name": name } },
            "rootfs": { "type": "layers", "diff_ids": layers },
        });
        let config = add("config.v1+json", config.to_string());
        let layers = Vec::from_iter(layers.iter().map(|layer| descriptor("layer.v1.tar", layer, 1)));
        let mut entry = add("manifest.v1+json", manifest(&config, &layers));
        entry["annotations"] = json!({ "io.containerd.image.name": name });
        manifests.push(entry);
    }
    files.insert("index.json".into(), json!({ "schemaVersion": 2, "manifests": manifests }).to_string());
    let mut archive = tar::Builder::new(Vec::new());
    for (path, text) in files {
        let mut header = tar::Header::new_gnu();
        header.set_size(text.len() as u64);
        header.set_mode(0o644);
        archive.append_data(&mut header, path, text.as_bytes())?;
    }
    Ok(archive.into_inner()?)
}
