//! What nodes have besides their image: further releases, the control plane's images, and mirrors of registries.

use crate::{kind::refusal, node_image::plain_version};
use lockstep_episode::{Invalid, Kubernetes};
use lockstep_node_plan::{Mirror, Software};
use oci_spec::distribution::Reference;
use std::collections::BTreeMap;
use toml::{Table, Value};

/// As kubeadm names their images.
const PARTS: [&str; 7] =
    ["kube-apiserver", "kube-controller-manager", "kube-scheduler", "kube-proxy", "etcd", "coredns", "pause"];

pub fn of(asked: &Kubernetes, containerd_patches: &[String]) -> Result<Software, Invalid> {
    let version = |typed: &String| {
        plain_version(typed).map(str::to_owned).map_err(|(message, help)| Invalid::new("upgrades", message, help))
    };
    asked.system_images.iter().try_for_each(|(part, name)| check_system_image(part, name))?;
    Ok(Software {
        upgrades: asked.upgrades.iter().map(version).collect::<Result<_, _>>()?,
        system_images: asked.system_images.clone(),
        mirrors: mirrors(containerd_patches)?,
    })
}

pub fn image(key: &'static str, name: &str) -> Result<Reference, Invalid> {
    let refuse =
        |error| Invalid::new(key, format!("`{name}` is no name of an image: {error}"), "write it as a pod does");
    name.parse().map_err(refuse)
}

fn check_system_image(part: &str, name: &str) -> Result<(), Invalid> {
    let refuse = |message, help| Err(Invalid::new("system_images", message, help));
    let image = image("system_images", name)?;
    let version = image.tag().and_then(|tag| tag.trim_start_matches('v').split('-').next());
    let numbers = Vec::from_iter(version.unwrap_or_default().split('.').map(|number| number.parse::<u32>().ok()));
    if !PARTS.contains(&part) {
        refuse(format!("the cluster has no image `{part}`"), format!("use {}", PARTS.join(", ")))
    } else if ["etcd", "coredns"].contains(&part) && !matches!(numbers[..], [Some(_), Some(_), Some(_)]) {
        refuse(
            format!("the tag of {name} is no version"),
            format!("kubeadm sets {part} up by its tag, so tag it with its version"),
        )
    } else {
        Ok(())
    }
}

/// Adds each value that is no table, under the keys that lead to it.
fn flatten(path: Vec<String>, value: Value, all: &mut BTreeMap<Vec<String>, Value>) {
    match value {
        Value::Table(table) => {
            table.into_iter().for_each(|(key, value)| flatten([&path[..], &[key]].concat(), value, all))
        }
        other => drop(all.insert(path, other)),
    }
}

/// A kind file's patches for containerd may only say where registries are.
fn mirrors(patches: &[String]) -> Result<BTreeMap<String, Vec<Mirror>>, Invalid> {
    let mut settings = BTreeMap::new();
    for patch in patches {
        let refuse = |error: toml::de::Error| {
            refusal(format!("one of `containerdConfigPatches` is no TOML: {}", error.message()), "correct it")
        };
        flatten(Vec::new(), patch.parse::<Table>().map_err(refuse)?.into(), &mut settings);
    }
    let (mut urls, mut unverified) = (BTreeMap::new(), Vec::new());
    let is_host = |name: &str| name.starts_with(char::is_alphanumeric) && !name.contains('/');
    for (path, value) in &settings {
        let path = Vec::from_iter(path.iter().map(String::as_str));
        let of_registry = match &path[..] {
            ["plugins", "io.containerd.grpc.v1.cri" | "io.containerd.cri.v1.images", "registry", rest @ ..] => rest,
            _ => &[],
        };
        let list = value.as_array().and_then(|list| list.iter().map(Value::as_str).collect::<Option<Vec<_>>>());
        match (of_registry, list) {
            // Nodes have this already.
            (["config_path"], _) if value.as_str() == Some("/etc/containerd/certs.d") => {}
            (["mirrors", "*", "endpoint"], Some(list)) => drop(urls.insert("_default", list)),
            (["mirrors", name, "endpoint"], Some(list)) if is_host(name) => drop(urls.insert(*name, list)),
            (["configs", host, "tls", "insecure_skip_verify"], _) if value.is_bool() => {
                unverified.extend(value.as_bool().filter(|skips| *skips).map(|_| *host));
            }
            _ => {
                let help =
                    "remove it: only mirrors of registries can be set, and pods get what is in `images` without one";
                return Err(refusal(format!("`containerdConfigPatches` cannot set {}", path.join(".")), help));
            }
        }
    }
    let mirror = |url: &str| {
        let host = url.rsplit("://").next().and_then(|rest| rest.split('/').next());
        Mirror { url: url.to_owned(), is_verified: host.is_none_or(|host| !unverified.contains(&host)) }
    };
    Ok(urls.into_iter().map(|(name, urls)| (name.to_owned(), urls.into_iter().map(mirror).collect())).collect())
}
