//! The cluster's own images. They share one layer, which the node's image has unpacked, so no node hashes or copies it.

use super::{daemons::MIRRORS, joining::INIT_CONFIG};
use crate::{
    programs::{self, ask, command},
    registry::{descriptor, digest, manifest},
};
use anyhow::{Context, Result};
use k8s_openapi::api::core::v1::Pod;
use lockstep_node_plan::{Node, SHELL_IMAGE, SYSTEM_LAYER};
use oci_spec::distribution::Reference;
use serde_json::{Value, json};
use std::{collections::BTreeMap, fs, os::unix::fs::symlink};
use tokio::try_join;

/// The names by which this image's kubeadm asks for the cluster's own images.
pub struct Release(Vec<String>);

async fn ctr(arguments: &[&str], input: &[u8]) -> Result<String> {
    ask(command("ctr", &["--namespace", "k8s.io"]).args(arguments), input).await
}

/// The first word of a program's answer that looks like a version, as three numbers.
pub async fn version_of(program: &str, flag: &str) -> Result<String> {
    let answer = ask(&mut command(format!("{SYSTEM_LAYER}/usr/local/bin/{program}"), &[flag]), b"").await?;
    let version = answer.split(|c: char| !c.is_ascii_digit() && c != '.').find(|word| word.split('.').count() == 3);
    Ok(version.with_context(|| format!("{program} does not say its version"))?.to_owned())
}

impl Release {
    /// It also writes the configuration for `kubeadm init`, with the versions that the node has.
    pub async fn of(node: &Node) -> Result<Self> {
        let mut kubeadm = command("kubeadm", &["version", "--output", "short"]);
        let (kubernetes, etcd, dns) =
            try_join!(ask(&mut kubeadm, b""), version_of("etcd", "--version"), version_of("coredns", "-version"))?;
        let mut documents = node.init.clone();
        for config in documents.iter_mut().filter(|document| document["kind"] == "ClusterConfiguration") {
            config["kubernetesVersion"] = kubernetes.trim().into();
            config["etcd"]["local"]["imageTag"] = format!("{etcd}-0").into();
            config["dns"]["imageTag"] = format!("v{dns}").into();
        }
        programs::write(INIT_CONFIG, Vec::from_iter(documents.iter().map(Value::to_string)).join("\n---\n"))?;
        let names = ask(&mut command("kubeadm", &["config", "images", "list", "--config", INIT_CONFIG]), b"").await?;
        Ok(Self(names.lines().map(str::to_owned).collect()))
    }

    pub fn sandbox_image(&self) -> Result<&str> {
        self.0.iter().find(|name| name.contains("/pause:")).map(String::as_str).context("kubeadm names no pause image")
    }

    /// containerd does not miss a layer of which it has a snapshot, so this makes one that is a link, and imports all but the layer.
    pub async fn import(&self) -> Result<()> {
        let layer = digest(self.0.concat().as_bytes());
        let mount = ctr(&["snapshots", "prepare", "--target", "/mnt", "draft"], b"").await?;
        let folder = mount.split_whitespace().find(|word| word.starts_with("/var/lib/"));
        let folder = folder.context("containerd does not say where its snapshot is")?;
        fs::remove_dir(folder).and_then(|()| symlink(SYSTEM_LAYER, folder))?;
        ctr(&["snapshots", "commit", &layer, "draft"], b"").await?;
        ctr(&["images", "import", "-"], &self.archive(&layer)?).await.map(drop)
    }

    fn archive(&self, layer: &str) -> Result<Vec<u8>> {
        let mut files =
            BTreeMap::from([("oci-layout".to_owned(), json!({ "imageLayoutVersion": "1.0.0" }).to_string())]);
        let mut add = |kind: &str, text: String| {
            let (digest, bytes) = (digest(text.as_bytes()), text.len() as u64);
            files.insert(format!("blobs/{}", digest.replace(':', "/")), text);
            descriptor(kind, &digest, bytes)
        };
        let mut manifests = Vec::new();
        for name in self.0.iter().map(String::as_str).chain([SHELL_IMAGE]) {
            let (entrypoint, arguments) = match name {
                SHELL_IMAGE => (json!(null), json!(["bash"])),
                _ if name.contains("/pause:") => (json!(["catatonit", "-P"]), json!(null)),
                _ if name.contains("/coredns:") => (json!(["coredns"]), json!(null)),
                // kubeadm gives the others their whole commands.
                _ => (json!(null), json!(null)),
            };
            let path = "PATH=/usr/local/bin:/usr/sbin:/usr/bin";
            let config = json!({
                "architecture": "amd64",
                "os": "linux",
                "config": { "Env": [path], "Entrypoint": entrypoint, "Cmd": arguments, "Labels": { "name": name } },
                "rootfs": { "type": "layers", "diff_ids": [layer] },
            });
            let config = add("config.v1+json", config.to_string());
            let mut entry = add("manifest.v1+json", manifest(&config, &[descriptor("layer.v1.tar", layer, 1)]));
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
}

/// Gets the images that the kubelet may not pull for a pod, which `kind load` would have put on every node.
pub async fn load_for(pod: &Pod) {
    let containers = pod.spec.iter().flat_map(|spec| spec.init_containers.iter().flatten().chain(&spec.containers));
    let unpulled = containers.filter(|container| container.image_pull_policy.as_deref() == Some("Never"));
    for name in unpulled.filter_map(|container| container.image.as_ref()?.parse::<Reference>().ok()) {
        // The kubelet reports an image that the run lacks.
        if ctr(&["images", "pull", "--hosts-dir", MIRRORS, &name.whole()], b"").await.is_ok() {
            rustix::fs::sync();
        }
    }
}
