//! A cluster's layout, from a kind file or from the table's counts.
//!
//! Each key of a kind file is honoured, or is known to change nothing inside a cluster, or is refused by name.

use crate::{
    patches::{self, JsonPatch, Patch},
    software,
    steps::text_of,
};
use ipnet::IpNet;
use lockstep_episode::{GuestFile, Invalid, Kubernetes, Source, plain_path};
use lockstep_node_plan::Software;
use serde::{Deserialize, Deserializer, Serialize, de::IgnoredAny};
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

pub const PROXY_MODES: [&str; 2] = ["iptables", "nftables"];

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    #[default]
    ControlPlane,
    Worker,
}

pub struct Layout {
    pub name: String,
    pub nodes: Vec<Node>,
    pub is_dual_stack: bool,
    pub pod_subnet: String,
    pub service_subnet: String,
    pub proxy_mode: String,
    // It makes a boot cheaper. Off, since kubeadm's default is RSA. Turn it on if no test is about keys: journal/kubernetes-speed.md.
    pub has_ecdsa_keys: bool,
    pub api_port: Option<u16>,
    pub feature_gates: BTreeMap<String, bool>,
    pub runtime_config: BTreeMap<String, String>,
    pub software: Software,
}

#[derive(Default)]
pub struct Node {
    pub role: Role,
    pub version: Option<String>,
    pub labels: BTreeMap<String, String>,
    pub files: Vec<GuestFile>,
    /// The paths of those that cannot be written.
    pub read_only: Vec<String>,
    /// For each port of the test's loopback, the node's own.
    pub ports: BTreeMap<u16, u16>,
    /// The cluster's, and then its own.
    pub patches: Vec<Patch>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "camelCase")]
struct File {
    kind: String,
    api_version: String,
    name: Option<String>,
    #[serde(deserialize_with = "or_default")]
    nodes: Vec<NodeEntry>,
    #[serde(deserialize_with = "or_default")]
    networking: Networking,
    #[serde(deserialize_with = "or_default")]
    feature_gates: BTreeMap<String, bool>,
    #[serde(deserialize_with = "or_default")]
    runtime_config: BTreeMap<String, String>,
    #[serde(deserialize_with = "or_default")]
    kubeadm_config_patches: Vec<String>,
    #[serde(rename = "kubeadmConfigPatchesJSON6902", deserialize_with = "or_default")]
    json_patches: Vec<JsonPatch>,
    #[serde(deserialize_with = "or_default")]
    containerd_config_patches: Vec<String>,
    #[serde(rename = "containerdConfigPatchesJSON6902", deserialize_with = "or_default")]
    containerd_json_patches: Vec<IgnoredAny>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "camelCase")]
struct Networking {
    ip_family: Option<String>,
    #[serde(deserialize_with = "or_default")]
    api_server_port: i32,
    /// Nothing outside the episode can connect, whichever it is.
    api_server_address: Option<IgnoredAny>,
    pod_subnet: Option<String>,
    service_subnet: Option<String>,
    #[serde(rename = "disableDefaultCNI", deserialize_with = "or_default")]
    disable_default_cni: bool,
    kube_proxy_mode: Option<String>,
    #[serde(deserialize_with = "or_default")]
    dns_search: Vec<IgnoredAny>,
}

#[derive(Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "camelCase")]
struct NodeEntry {
    #[serde(deserialize_with = "or_default")]
    role: Role,
    image: Option<String>,
    #[serde(deserialize_with = "or_default")]
    labels: BTreeMap<String, String>,
    #[serde(deserialize_with = "or_default")]
    extra_mounts: Vec<Mount>,
    #[serde(deserialize_with = "or_default")]
    extra_port_mappings: Vec<PortMapping>,
    #[serde(deserialize_with = "or_default")]
    kubeadm_config_patches: Vec<String>,
    #[serde(rename = "kubeadmConfigPatchesJSON6902", deserialize_with = "or_default")]
    json_patches: Vec<JsonPatch>,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
struct Mount {
    host_path: PathBuf,
    container_path: String,
    #[serde(default, deserialize_with = "or_default")]
    read_only: bool,
    /// Guests have no SELinux, and nothing is mounted below the host's path while they run.
    #[serde(rename = "selinuxRelabel")]
    _relabel: Option<bool>,
    #[serde(rename = "propagation")]
    _propagation: Option<String>,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
struct PortMapping {
    container_port: u16,
    #[serde(default, deserialize_with = "or_default")]
    host_port: i32,
    listen_address: Option<String>,
    protocol: Option<String>,
}

/// To kind, a key with nothing after it is as good as none.
fn or_default<'de, D: Deserializer<'de>, T: Default + Deserialize<'de>>(deserializer: D) -> Result<T, D::Error> {
    Option::deserialize(deserializer).map(Option::unwrap_or_default)
}

pub fn refusal(message: impl AsRef<str>, help: impl Into<String>) -> Invalid {
    Invalid::new("config", format!("in the kind file, {}", message.as_ref()), help)
}

impl Layout {
    pub fn of(asked: &Kubernetes) -> Result<Self, Invalid> {
        let file = match &asked.config {
            Some(path) => File::read(path)?,
            None => File::default(),
        };
        let nodes = match (asked.control_planes, asked.workers) {
            (None, None) if !file.nodes.is_empty() => file.nodes.clone(),
            _ if !file.nodes.is_empty() => {
                return Err(refusal("the nodes are listed", "remove `workers` and `control_planes`, or those `nodes`"));
            }
            (control_planes, workers) => {
                let some = |role, count: u16| vec![NodeEntry { role, ..NodeEntry::default() }; count.into()];
                [some(Role::ControlPlane, control_planes.unwrap_or(1)), some(Role::Worker, workers.unwrap_or(0))]
                    .concat()
            }
        };
        if nodes.iter().all(|node| node.role != Role::ControlPlane) {
            return Err(Invalid::new("control_planes", "the cluster has no control plane", "give it one, or three"));
        }
        let common = patches::read(&file.kubeadm_config_patches, &file.json_patches)?;
        let software = software::of(asked, &file.containerd_config_patches)?;
        let File { name, networking, feature_gates, runtime_config, .. } = file;
        let name = asked.name.clone().or(name).filter(|name| !name.is_empty()).unwrap_or("kind".into());
        if name.contains('.') || name.starts_with(|first: char| !first.is_ascii_alphabetic()) {
            let help = "start it with a letter and use no dot, since the nodes' host names begin with it";
            let message = format!("the cluster's `name` cannot be {name}");
            return Err(if asked.name.is_some() {
                Invalid::new("name", message, help)
            } else {
                refusal(message, help)
            });
        }
        let is_dual_stack = match asked.ip_family.as_deref().or(networking.ip_family.as_deref()).unwrap_or("ipv4") {
            "ipv4" => false,
            "dual" => true,
            other if asked.ip_family.is_none() => {
                return Err(refusal(format!("`ipFamily` cannot be {other}"), "use ipv4 or dual"));
            }
            other => {
                return Err(Invalid::new(
                    "ip_family",
                    format!("`ip_family` cannot be {other}"),
                    "use \"ipv4\" or \"dual\"",
                ));
            }
        };
        if let Some(mode) = asked.proxy_mode.as_ref().filter(|mode| !PROXY_MODES.contains(&mode.as_str())) {
            let help = format!("use {}", PROXY_MODES.join(" or "));
            return Err(Invalid::new("proxy_mode", format!("`proxy_mode` cannot be {mode}"), help));
        }
        let has_ecdsa_keys = match asked.keys.as_deref().unwrap_or("rsa") {
            "rsa" => false,
            "ecdsa" => true,
            other => return Err(Invalid::new("keys", format!("`keys` cannot be {other}"), "use \"rsa\" or \"ecdsa\"")),
        };
        // kind's have room for 256 nodes.
        let more_bits = nodes.len().div_ceil(256).next_power_of_two().ilog2() as u8;
        let [pods_v4, pods_v6] = [("10.244.0.0", 16), ("fd00:10:244::", 56)].map(|(start, bits)| {
            IpNet::new_assert(start.parse().expect("it is an address"), bits - more_bits).trunc().to_string()
        });
        let subnets = |v4: &str, v6: &str| if is_dual_stack { format!("{v4},{v6}") } else { v4.to_owned() };
        Ok(Self {
            is_dual_stack,
            has_ecdsa_keys,
            name,
            nodes: nodes.into_iter().map(|node| node.resolve(&common, asked)).collect::<Result<_, _>>()?,
            pod_subnet: networking.pod_subnet.unwrap_or(subnets(&pods_v4, &pods_v6)),
            service_subnet: networking.service_subnet.unwrap_or(subnets("10.96.0.0/16", "fd00:10:96::/112")),
            proxy_mode: asked.proxy_mode.clone().or(networking.kube_proxy_mode).unwrap_or("iptables".into()),
            api_port: chosen_port(networking.api_server_port),
            feature_gates,
            runtime_config,
            software,
        })
    }
}

/// With 0 or -1 kind draws one, which no test can count on.
fn chosen_port(port: i32) -> Option<u16> {
    u16::try_from(port).ok().filter(|port| *port > 0)
}

impl File {
    fn read(path: &Path) -> Result<Self, Invalid> {
        let text =
            fs::read_to_string(path).map_err(|error| Invalid::new("config", error.to_string(), "name a kind file"))?;
        let documents: Vec<Self> = serde_saphyr::from_multiple(&text)
            .map_err(|error| refusal(error.to_string().trim_start_matches("error: "), "correct it"))?;
        // kind reads only the first.
        let file = documents.into_iter().next().unwrap_or_default();
        if (&*file.kind, &*file.api_version) != ("Cluster", "kind.x-k8s.io/v1alpha4") {
            return Err(refusal(
                "`kind` and `apiVersion` are not Cluster and kind.x-k8s.io/v1alpha4",
                "name a kind file",
            ));
        }
        let Networking { disable_default_cni, dns_search, .. } = &file.networking;
        let from_images = "remove it: pods get what is in `images`, under the same names";
        let lacking = [
            ("disableDefaultCNI", *disable_default_cni, "remove it: the default network enforces NetworkPolicy"),
            ("dnsSearch", !dns_search.is_empty(), "remove it"),
            ("containerdConfigPatchesJSON6902", !file.containerd_json_patches.is_empty(), from_images),
        ];
        match lacking.into_iter().find(|(_, is_asked_for, _)| *is_asked_for) {
            Some((key, _, help)) => Err(refusal(format!("this `{key}` is not supported"), help)),
            None => Ok(file),
        }
    }
}

impl NodeEntry {
    fn resolve(self, common: &[Patch], asked: &Kubernetes) -> Result<Node, Invalid> {
        let is_overruled = asked.version.is_some() || asked.node.image.is_some() || asked.node.image_name.is_some();
        let version = self.image.filter(|_| !is_overruled).map(|image| {
            let tag = image
                .split('@')
                .next()
                .and_then(|name| name.trim_start_matches("docker.io/").strip_prefix("kindest/node:"));
            let refuse = || {
                refusal(
                    format!("the `image` {image} is no release of kindest/node"),
                    "give a `version` in [kubernetes]",
                )
            };
            tag.map(str::to_owned).ok_or_else(refuse)
        });
        let ports = self.extra_port_mappings.iter().map(PortMapping::resolve).collect::<Result<Vec<_>, _>>()?;
        Ok(Node {
            role: self.role,
            version: version.transpose()?,
            labels: self.labels,
            files: self.extra_mounts.iter().map(|mount| mount.resolve(&asked.folder)).collect::<Result<_, _>>()?,
            read_only: self
                .extra_mounts
                .iter()
                .filter(|it| it.read_only)
                .map(|it| plain_path(&it.container_path))
                .collect(),
            ports: ports.into_iter().flatten().collect(),
            patches: [common, &patches::read(&self.kubeadm_config_patches, &self.json_patches)?].concat(),
        })
    }
}

impl Mount {
    /// kind takes a relative path from where it is run, which is where the test is.
    fn resolve(&self, folder: &Path) -> Result<GuestFile, Invalid> {
        let refuse =
            |what: &str, help| refusal(format!("`extraMounts` has {}, {what}", self.host_path.display()), help);
        let path = plain_path(&self.container_path);
        if Path::new(&path).starts_with("/etc/containerd") {
            let help = "remove the mount: pods get what is in `images`, under the same names";
            return Err(refuse("to configure containerd", help));
        }
        let source = folder.join(&self.host_path).canonicalize();
        let source = source
            .map_err(|error| refuse(&format!("which cannot be read: {error}"), "make it, or remove the mount"))?;
        let is_kernels = ["/dev", "/proc", "/sys"].iter().any(|top| source.starts_with(top));
        if is_kernels || !source.is_file() && !source.is_dir() {
            return Err(refuse(
                "which is no plain file or folder",
                "remove the mount: a node cannot share this machine's devices",
            ));
        } else if source.is_dir() && !self.read_only {
            return Err(refuse(
                "to write to",
                "add `readOnly: true`: each node gets its own copy, which nobody else sees",
            ));
        }
        text_of(&source)?;
        Ok(GuestFile { path, source: Source::Local(source) })
    }
}

impl PortMapping {
    fn resolve(&self) -> Result<Option<(u16, u16)>, Invalid> {
        let is_tcp = self.protocol.as_ref().is_none_or(|protocol| protocol.eq_ignore_ascii_case("tcp"));
        let is_local = self.listen_address.as_deref().is_none_or(|address| ["0.0.0.0", "127.0.0.1"].contains(&address));
        if !is_tcp || !is_local {
            let help = "remove it, and have the test use the node's name";
            return Err(refusal("`extraPortMappings` has one that is not for TCP on 127.0.0.1", help));
        }
        Ok(chosen_port(self.host_port).map(|port| (port, self.container_port)))
    }
}
