//! What Lockstep's program on a member of a Kubernetes cluster is asked to do, and where it finds what it needs.
//!
//! A result holds the program together with its plans, so these types are no stored format. A node's image outlives both,
//! and [`SYSTEM_LAYER`] has the version of its layout.

pub mod evidence;
mod outside;
pub mod pods;

pub use outside::{BUILDS_PATH, Build, Mounted, Outside, TRUSTED_PATH, url_path};

use ipnet::{IpNet, Ipv4Net};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddrV4},
};

/// Where members have the program.
pub const PROGRAM: &str = "/lockstep/lockstep-node";
/// Under this name on a node, it takes that to another release.
pub const UPGRADE: &str = "/lockstep/upgrade";
/// Under this name in the test, it aims a fault at pods.
pub const HIT_PODS: &str = "/lockstep/hit-pods";
/// On a node, each folder in this has the programs of a further release.
pub const RELEASES: &str = "/lockstep/releases";
/// The programs that differ from one release to the next.
pub const RELEASED_PROGRAMS: [&str; 7] =
    ["kubeadm", "kubelet", "kubectl", "kube-proxy", "kube-apiserver", "kube-controller-manager", "kube-scheduler"];
/// It holds a member's [`Plan`], as JSON.
pub const PLAN_VARIABLE: &str = "LOCKSTEP_NODE_PLAN";
/// The agent sets it for a member with a plan, in that member's very first boot. A blank disk may also be a wiped one.
pub const FIRST_BOOT_VARIABLE: &str = "LOCKSTEP_NODE_FIRST_BOOT";
/// Where nodes and the test have the administrator's credentials.
pub const KUBECONFIG: &str = "/var/lib/lockstep/kubeconfig";
/// The folder of a node's image that is the one layer of all the cluster's own images.
pub const SYSTEM_LAYER: &str = "/usr/share/lockstep-node/v1/layer";
/// That layer under a name for anyone to use.
pub const SHELL_IMAGE: &str = "lockstep.local/shell:1";
/// The name servers of pods that do not ask the cluster's DNS, and of that itself.
pub const PODS_RESOLV_CONF: &str = "/var/lib/lockstep/resolv.conf";
/// The addresses of `LoadBalancer` Services. It is set aside for tests of networks.
pub const BALANCERS_SUBNET: Ipv4Net = Ipv4Net::new_assert(Ipv4Addr::new(198, 18, 0, 0), 15);
pub const API_PORT: u16 = 6443;

/// How long a node waits for its turn to join, if so many come before it. A stock control plane admits about five a second,
/// and kubeadm gives up on one that has not answered in four minutes.
pub fn join_delay_ms(nodes_before: usize) -> u64 {
    const AT_ONCE: usize = 100;
    nodes_before.saturating_sub(AT_ONCE) as u64 * 200
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Plan {
    Node(Cluster, Node),
    /// Stands in front of several control planes.
    Balancer(Cluster),
    /// Serves these images, each from its [`archive_path`].
    Registry(Vec<String>),
    Test(Cluster, Test),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cluster {
    pub name: String,
    /// The first makes the cluster.
    pub control_planes: Vec<Ipv4Addr>,
    /// Those of them that start later, and without which it is made.
    pub late_control_planes: Vec<Ipv4Addr>,
    /// The balancer, or else the only control plane.
    pub api: Ipv4Addr,
    pub registry: Ipv4Addr,
    /// One for IPv4, and with dual stack then one for IPv6.
    pub pod_subnets: Vec<IpNet>,
    pub service_subnets: Vec<IpNet>,
    pub dns_domain: String,
    /// Whether all nodes have the same programs, so that a worker can take the names of their images from a control plane.
    #[serde(default)]
    pub has_one_release: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub address: Ipv4Addr,
    /// The documents for `kubeadm init`, without the versions, which only the node's image knows.
    pub init: Vec<Value>,
    /// The document for `kubeadm join`.
    pub join: Value,
    /// How long after the making of the cluster it is this worker's turn to join.
    #[serde(default)]
    pub join_delay_ms: u64,
    /// The files and folders that a kind file mounts so.
    #[serde(default)]
    pub read_only: Vec<String>,
    pub software: Software,
}

/// What a node has besides its image.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Software {
    /// The versions in [`RELEASES`] that Lockstep supplies.
    pub upgrades: Vec<String>,
    /// For a part of the cluster such as `etcd`, the name of the image at its [`system_image_path`].
    pub system_images: BTreeMap<String, String>,
    /// For a registry's name or `_default`, where else to ask for an image that the episode's registry lacks.
    pub mirrors: BTreeMap<String, Vec<Mirror>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mirror {
    pub url: String,
    pub is_verified: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Test {
    /// The nodes that must be ready first. Only the first of the member's machines has any.
    pub nodes: Vec<String>,
    /// Set if the machine is for this step of the install, and not for the test's command.
    pub step: Option<Step>,
    /// The ports of its loopback that lead to nodes.
    pub ports: BTreeMap<u16, SocketAddrV4>,
    #[serde(default)]
    pub outside: Box<Outside>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    /// How messages name it.
    pub title: String,
    /// Where it runs.
    pub folder: String,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Apply {
        path: String,
        is_kustomization: bool,
        namespace: Option<String>,
        waits: bool,
    },
    Helm {
        chart: String,
        release: String,
        namespace: Option<String>,
        values: Vec<String>,
        set: BTreeMap<String, String>,
        waits: bool,
    },
    Run(Vec<String>),
}

/// Where it has the manifests of one that is named by a digest, as a list of texts in JSON.
pub fn manifests_path(nth: usize) -> String {
    format!("/lockstep/images/{nth}.json")
}

/// Where the registry has the image at this place of its plan.
pub fn archive_path(nth: usize) -> String {
    format!("/lockstep/images/{nth}.tar")
}

pub fn system_image_path(part: &str) -> String {
    format!("/lockstep/system-images/{part}.tar")
}
