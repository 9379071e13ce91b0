//! What a suite that was written for kind expects to find outside its cluster: kind, Docker and some of the web.

use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::collections::BTreeMap;

/// Where the test has what the builds were seen to do, as JSON.
pub const BUILDS_PATH: &str = "/lockstep/outside/builds.json";
/// Where the test has the certificate of the authority that signs for its URLs.
pub const TRUSTED_PATH: &str = "/lockstep/outside/authority.pem";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outside {
    /// A kind file that describes the cluster.
    pub config: Value,
    /// As kind lists them, which includes a balancer.
    pub machines: Vec<String>,
    /// Whether steps have changed the cluster before the test begins.
    pub has_install: bool,
    /// All that pods can have, built or not.
    pub images: Vec<String>,
    pub builds: Vec<Build>,
    /// Each is served from its [`url_path`].
    pub urls: Vec<String>,
    /// Further places for `kind`.
    pub kind_paths: Vec<String>,
    /// By each `hostPath` of the kind file, as it is written.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub mounts: BTreeMap<String, Mounted>,
}

/// A path of the user's machine that nodes have a copy of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mounted {
    pub path: String,
    pub fingerprint: Option<String>,
}

/// A command for the user's machine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Build {
    pub images: Vec<String>,
    pub run: Vec<String>,
    pub folder: String,
    /// The build arguments that may have other values in the test.
    pub varying_args: Vec<String>,
    /// The files and folders that may have other contents in the test, from `folder`.
    #[serde(default)]
    pub varying_files: Vec<String>,
}

pub fn url_path(nth: usize) -> String {
    format!("/lockstep/outside/urls/{nth}")
}
