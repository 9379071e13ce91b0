//! kind's command line, and the life of the one cluster that it can make.

use crate::Refusal;
use clap::{ArgAction::Set, Parser, Subcommand};
use lockstep_node_plan::{Mounted, Outside};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::{collections::BTreeMap, path::PathBuf};

/// The release whose command line this follows.
pub const VERSION: &str = "0.33.0+lockstep";

/// kind takes a command's flags before its name too, so all are global.
#[derive(Debug, Parser)]
#[command(args_override_self = true, disable_help_flag = true, disable_help_subcommand = true)]
pub struct Call {
    #[command(subcommand)]
    pub command: Option<Command>,
    #[arg(long)]
    pub version: bool,
    #[arg(long, short, global = true)]
    pub name: Option<String>,
    #[arg(long, global = true)]
    pub kubeconfig: Option<String>,
    #[arg(long, global = true)]
    pub config: Option<String>,
    #[arg(long, global = true)]
    pub image: Option<String>,
    #[arg(long, global = true, value_delimiter = ',')]
    pub nodes: Vec<String>,
    #[arg(long, short = 'A', alias = "all-clusters", global = true)]
    pub all: bool,
    #[arg(long, short, global = true)]
    pub quiet: bool,
    #[arg(long, short, global = true)]
    verbosity: Option<u8>,
    /// The cluster is ready already.
    #[arg(long, global = true)]
    wait: Option<String>,
    /// The nodes always stay.
    #[arg(long, global = true, action = Set, num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    retain: Option<bool>,
    /// One address serves both the test and pods.
    #[arg(long, global = true, action = Set, num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    internal: Option<bool>,
}

#[derive(Debug, Subcommand)]
pub enum Command {
    #[command(subcommand)]
    Create(Create),
    #[command(subcommand)]
    Delete(Delete),
    #[command(subcommand)]
    Export(Export),
    #[command(subcommand)]
    Get(Get),
    #[command(subcommand)]
    Load(Load),
    Version,
}

#[derive(Debug, Subcommand)]
pub enum Create {
    Cluster,
}

#[derive(Debug, Subcommand)]
pub enum Delete {
    Cluster,
    Clusters { names: Vec<String> },
}

#[derive(Debug, Subcommand)]
pub enum Export {
    Kubeconfig,
    Logs { folder: Option<PathBuf> },
}

#[derive(Debug, Subcommand)]
pub enum Get {
    Clusters,
    Kubeconfig,
    Nodes,
}

#[derive(Debug, Subcommand)]
pub enum Load {
    DockerImage {
        #[arg(required = true)]
        images: Vec<String>,
    },
    ImageArchive {
        #[arg(required = true)]
        archives: Vec<PathBuf>,
    },
}

impl Call {
    pub fn parse(words: &[String]) -> Result<Self, Refusal> {
        crate::parse(words, "kind's `create cluster`, `load`, `get`, `export`, `delete` and `version`")
    }
}

/// Whether a suite that ignores the failure of this command still has the cluster and the images that it believes it has.
pub fn is_harmless(words: &[String]) -> bool {
    match Call::parse(words) {
        Ok(Call { command: Some(Command::Create(_) | Command::Load(Load::ImageArchive { .. })), .. }) => false,
        // A pod that wants an image which the episode lacks cannot start.
        Ok(Call { command: Some(Command::Load(_)), nodes, .. }) => nodes.is_empty(),
        Ok(_) => true,
        Err(_) => words.first().is_some_and(|it| ["completion", "export", "get", "help", "version"].contains(&&**it)),
    }
}

/// How far the test has taken the episode's cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Life {
    /// kind does not list it yet, so that a suite which looks first goes on to say which cluster it wants.
    #[default]
    Unasked,
    Created,
    Deleted,
}

impl Life {
    pub fn create(self, name: &str) -> Result<Self, Refusal> {
        match self {
            Self::Unasked => Ok(Self::Created),
            Self::Created => Err(Refusal::new(
                format!("node(s) already exist for a cluster with the name {name:?}"),
                "an episode has one cluster",
            )),
            Self::Deleted => Err(Refusal::new(
                format!("the cluster {name:?} has been used and deleted, and cannot be made anew"),
                "give each cluster an episode of its own. With `install`, the suite must not begin with a delete",
            )),
        }
    }

    /// Many suites begin by deleting what an earlier run may have left. An unused cluster is as good as new after that.
    pub fn delete(self, is_used: bool) -> Self {
        if self == Self::Unasked && !is_used { self } else { Self::Deleted }
    }
}

/// With no name, no empty value and none of the defaults that people spell out.
fn plain(config: &Value) -> Value {
    fn prune(value: &mut Value) -> bool {
        match value {
            Value::Object(keys) => {
                keys.retain(|_, value| prune(value));
                !keys.is_empty()
            }
            Value::Array(items) => {
                items.iter_mut().for_each(|item| _ = prune(item));
                !items.is_empty()
            }
            other => !other.is_null(),
        }
    }
    let mut config = config.clone();
    prune(&mut config);
    let Some(keys) = config.as_object_mut() else { return config };
    keys.remove("name");
    let nodes = keys.entry("nodes").or_insert(json!([{}])).as_array_mut().into_iter().flatten();
    nodes.filter_map(Value::as_object_mut).for_each(|node| _ = node.entry("role").or_insert(json!("control-plane")));
    if let Some(networking) = keys.get_mut("networking").and_then(Value::as_object_mut) {
        let defaults = json!({ "ipFamily": "ipv4", "kubeProxyMode": "iptables", "disableDefaultCNI": false });
        networking.retain(|key, value| defaults[key] != *value && key != "apiServerAddress");
    }
    prune(&mut config);
    config
}

/// What `kind create cluster` takes when it has no file.
pub fn default_config() -> Value {
    json!({ "kind": "Cluster", "apiVersion": "kind.x-k8s.io/v1alpha4" })
}

/// Refuses a kind file that describes another cluster.
pub fn check_config(outside: &Outside, asked: &Value) -> Result<(), Refusal> {
    let [ours, theirs] = [&outside.config, asked].map(plain);
    let keys = [&ours, &theirs].into_iter().filter_map(Value::as_object).flat_map(|keys| keys.keys());
    let Some(key) = keys.into_iter().find(|key| ours[key] != theirs[key]) else { return Ok(()) };
    let shown = |value: &Value| if value.is_null() { "none".into() } else { value.to_string() };
    Err(Refusal::new(
        format!("this cluster's `{key}` is {}, and the episode's is {}", shown(&theirs[key]), shown(&ours[key])),
        "give [kubernetes] the suite's kind file as its `config`, or no nodes at all if the suite has no file",
    ))
}

/// Refuses a mount whose path, as `fingerprint_of` finds it now, differs from what the nodes were given. The test may lack
/// files that those have, so one that is as it was `at_start` will do too.
pub fn check_mounts(
    outside: &Outside,
    at_start: &BTreeMap<String, Option<String>>,
    fingerprint_of: impl Fn(&str) -> Option<String>,
) -> Result<(), Refusal> {
    let differs = |(written, mount): &(&String, &Mounted)| {
        let now = fingerprint_of(written);
        now != mount.fingerprint && at_start.get(*written) != Some(&now)
    };
    outside.mounts.iter().find(differs).map_or(Ok(()), |(written, _)| {
        let help = "make it before you run Lockstep, exactly as the suite does";
        Err(Refusal::new(
            format!("the nodes were given another {written} of `extraMounts` than the suite has now"),
            help,
        ))
    })
}

pub fn check_name(ours: &str, asked: &str) -> Result<(), Refusal> {
    let message = format!("the episode's cluster is named {ours:?}, and not {asked:?}");
    (ours == asked).then_some(()).ok_or_else(|| Refusal::new(message, format!("set name = {asked:?} in [kubernetes]")))
}

/// `releases` are those of the nodes' kubelets, such as `v1.34.3`.
pub fn check_image<'a>(image: &str, mut releases: impl Iterator<Item = &'a str>) -> Result<(), Refusal> {
    let whole = crate::whole_name(image.split('@').next().unwrap_or(image));
    let Some(tag) = whole.strip_prefix("docker.io/kindest/node:v") else {
        return Err(Refusal::new(format!("{image} is no release of kindest/node"), "leave --image out"));
    };
    releases.find(|release| release.trim_start_matches('v') != tag).map_or(Ok(()), |release| {
        let help = format!("set version = \"{tag}\" in [kubernetes], or have the suite ask for {release}");
        Err(Refusal::new(format!("the episode's nodes are {release}, and not v{tag}"), help))
    })
}
