//! What a Kubernetes cluster's nodes have left, taken together.

use crate::{ContainerLog, FOLDER, TAIL_BYTES, tail};
use itertools::Itertools;
use lockstep_node_plan::evidence::{API_ERROR, OBJECTS, REVISION, WEBHOOKS};
use serde_json::Value;
use std::path::{Path, PathBuf};

/// The end of a larger list is no JSON, so that list shows nothing.
const MAX_LIST_BYTES: u64 = 32 << 20;

#[derive(Default)]
pub struct Cluster {
    /// In the order of their fields.
    pub logs: Vec<ContainerLog>,
    /// Without an API server that answered, there are none, nor any other objects.
    pub(crate) pods: Option<Vec<Value>>,
    pub(crate) events: Vec<Value>,
    pub(crate) claims: Vec<Value>,
    pub(crate) nodes: Vec<Value>,
    /// By control plane, why its API server gave no objects.
    pub(crate) api_errors: Vec<(String, String)>,
    /// The API servers' counts of the requests that webhooks have kept out, as lines of Prometheus's format.
    pub(crate) webhooks: String,
}

fn list(node: &Path, kind: &str) -> Option<Vec<Value>> {
    serde_json::from_str(&tail(&node.join(OBJECTS).join(format!("{kind}.json")), MAX_LIST_BYTES)).ok()
}

impl Cluster {
    /// Reads a folder of results.
    pub fn read(results: &Path) -> Self {
        let entries = results.join(FOLDER).read_dir().into_iter().flatten().flatten();
        let members: Vec<PathBuf> = entries.map(|entry| entry.path()).filter(|path| path.is_dir()).sorted().collect();
        let mut cluster = Self::default();
        for member in &members {
            cluster.logs.extend(ContainerLog::all_in(member));
            cluster.webhooks += &tail(&member.join(WEBHOOKS), TAIL_BYTES);
            let name = member.file_name().unwrap_or_default().to_string_lossy().into_owned();
            cluster
                .api_errors
                .extend(Some((name, tail(&member.join(API_ERROR), TAIL_BYTES))).filter(|it| !it.1.is_empty()));
        }
        cluster.logs.sort();
        // A node that was thawed for its command has changed the cluster, after the others had asked.
        let mut earliest =
            members.iter().sorted_by_cached_key(|it| tail(&it.join(REVISION), TAIL_BYTES).parse::<u64>().ok());
        if let Some((member, pods)) = earliest.find_map(|member| Some((member, list(member, "Pod")?))) {
            [cluster.events, cluster.claims, cluster.nodes] =
                ["Event", "PersistentVolumeClaim", "Node"].map(|kind| list(member, kind).unwrap_or_default());
            cluster.pods = Some(pods);
        }
        cluster
    }

    /// The object of a log's pod, unless that had been deleted.
    pub(crate) fn pod_of(&self, log: &ContainerLog) -> Option<&Value> {
        self.pods.iter().flatten().find(|pod| uid_on_node(pod) == log.uid)
    }
}

/// A static pod's object is only a mirror, with a uid of its own.
pub(crate) fn uid_on_node(pod: &Value) -> &str {
    let metadata = &pod["metadata"];
    metadata["annotations"]["kubernetes.io/config.mirror"].as_str().or(metadata["uid"].as_str()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[test]
    fn the_objects_are_the_earliest_that_can_be_read() {
        let results = tempfile::tempdir().unwrap();
        for (node, revision, pods) in [("a", "1000", "[1]"), ("b", "999", "[2]"), ("c", "998", "[3")] {
            let folder = results.path().join(FOLDER).join(node);
            fs::create_dir_all(folder.join(OBJECTS)).unwrap();
            fs::write(folder.join(REVISION), revision).unwrap();
            fs::write(folder.join(OBJECTS).join("Pod.json"), pods).unwrap();
        }
        assert_eq!(Cluster::read(results.path()).pods, Some(vec![2.into()]));
    }
}
