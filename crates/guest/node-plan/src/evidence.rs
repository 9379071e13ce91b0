//! What a node leaves as the evidence of a failure. Results keep these files, so a name never changes its meaning.

/// With this and a folder as its arguments, the program fills that folder.
pub const FLAG: &str = "--collect-evidence";
/// The logs of the node's containers, as in `/var/log/pods`: `NAMESPACE_POD_UID/CONTAINER/RESTARTS.log`.
pub const PODS: &str = "pods";
/// Beside a log, containerd's record of how that container stands or has ended.
pub const STATUS_EXTENSION: &str = "status";
/// Beside the folders of a pod's containers, the labels that it started with.
pub const LABELS: &str = "labels.json";
/// On a control plane, a list in JSON for each kind: `Pod.json`, `Deployment.apps.json` and so on.
pub const OBJECTS: &str = "objects";
/// On a control plane, the revision of the cluster's state as its objects were asked for.
pub const REVISION: &str = "revision.txt";
/// On a control plane, why it has no objects.
pub const API_ERROR: &str = "api-error.txt";
/// On a control plane, its API server's counts of the requests that webhooks have kept out.
pub const WEBHOOKS: &str = "webhooks.txt";
