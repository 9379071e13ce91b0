//! Collecting the evidence of a failure, in a fork that is then thrown away. It prints only what it could not get.

use crate::programs;
use anyhow::{Context, Result};
use lockstep_node_plan::{
    API_PORT, Cluster, Node,
    evidence::{API_ERROR, LABELS, OBJECTS, PODS, REVISION, STATUS_EXTENSION, WEBHOOKS},
};
use serde_json::{Value, json};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{Read, Seek, SeekFrom},
    path::{Path, PathBuf},
};

const LOGS: &str = "/var/log/pods";
/// It has a link to each log, whose name ends with the container's id.
const LOG_LINKS: &str = "/var/log/containers";
const CONTAINERS: &str = "/var/lib/containerd/io.containerd.grpc.v1.cri/containers";
/// Each pod's record lies whole in it, as JSON that starts so. containerd itself may be down.
const DATABASE: &str = "/var/lib/containerd/io.containerd.metadata.v1.bolt/meta.db";
const RECORD_START: &[u8] = br#"{"Version":"v1","Metadata":"#;
/// For all of a node's logs. The longest lose their beginnings.
const LOG_BYTES: u64 = 24 << 20;
/// What a diagnosis needs. They come by themselves, so that no broken extension of the API can hold them up.
const MAIN_KINDS: [&str; 4] = ["pods", "events", "persistentvolumeclaims", "nodes"];
/// The same events again, and a list that only probes the control plane.
const NEEDLESS_KINDS: [&str; 2] = ["events.events.k8s.io", "componentstatuses"];

pub async fn collect(cluster: &Cluster, node: &Node, folder: &Path) -> Result<()> {
    let logs = copy_logs(&folder.join(PODS)).context("cannot copy pods' logs");
    if cluster.control_planes.contains(&node.address) {
        ask_api(node, folder).await?;
    }
    logs
}

fn entries(folder: impl AsRef<Path>) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn copy_logs(to: &Path) -> Result<()> {
    // The kubelet rotates `0.log` to `0.log.DATE`, and compresses all but the newest of those.
    let mut logs = BTreeMap::<PathBuf, Vec<PathBuf>>::new();
    for file in entries(LOGS).flat_map(entries).flat_map(entries) {
        let name = file.file_name().and_then(|name| name.to_str()?.split_once(".log"));
        if let Some((restarts, _)) = name.filter(|(_, rest)| !rest.ends_with(".tmp")) {
            logs.entry(file.with_file_name(format!("{restarts}.log"))).or_default().push(file);
        }
    }
    let size = |files: &[PathBuf]| files.iter().flat_map(fs::metadata).map(|status| status.len()).sum::<u64>();
    let (mut logs, mut room) = (Vec::from_iter(logs), LOG_BYTES);
    logs.sort_by_cached_key(|(_, files)| size(files));
    for ((log, mut files), left) in logs.clone().into_iter().zip((1..=logs.len() as u64).rev()) {
        let compressed = files.extract_if(.., |file| file.extension().is_some_and(|it| it == "gz")).count();
        files.sort_by_key(|file| (*file == log, file.clone()));
        let left_out = size(&files).saturating_sub(room / left);
        let mut text = end_of(&files, left_out)?;
        if compressed > 0 || left_out > 0 {
            mark_cut(&mut text);
        }
        room = room.saturating_sub(text.len() as u64);
        programs::write(to.join(log.strip_prefix(LOGS)?), text)?;
    }
    for link in entries(LOG_LINKS) {
        let id = link.file_stem().and_then(|name| name.to_str()?.rsplit('-').next()).unwrap_or_default();
        if let (Ok(log), Ok(status)) = (fs::read_link(&link), fs::read(Path::new(CONTAINERS).join(id).join("status"))) {
            programs::write(to.join(log.strip_prefix(LOGS)?).with_extension(STATUS_EXTENSION), status)?;
        }
    }
    copy_labels(to)
}

fn copy_labels(to: &Path) -> Result<()> {
    let database = fs::read(DATABASE).unwrap_or_default();
    for start in memchr::memmem::find_iter(&database, RECORD_START) {
        let Some(Ok(record)) = serde_json::Deserializer::from_slice(&database[start..]).into_iter::<Value>().next()
        else {
            continue;
        };
        let config = &record["Metadata"]["Config"];
        let pod = config["log_directory"].as_str().and_then(|folder| Path::new(folder).file_name());
        if let Some(folder) = pod.map(|pod| to.join(pod)).filter(|folder| folder.exists()) {
            programs::write(folder.join(LABELS), config["labels"].to_string())?;
        }
    }
    Ok(())
}

/// The files' text, without so many of its first bytes.
fn end_of(files: &[PathBuf], mut left_out: u64) -> Result<Vec<u8>> {
    let mut text = Vec::new();
    // The kubelet may remove one at any time.
    for mut file in files.iter().flat_map(File::open) {
        left_out -= file.seek(SeekFrom::Start(left_out.min(file.metadata()?.len())))?;
        file.read_to_end(&mut text)?;
    }
    Ok(text)
}

/// Puts a line that says so in the place of the first, which may be cut.
fn mark_cut(log: &mut Vec<u8>) {
    let Some(end) = log.iter().position(|byte| *byte == b'\n') else { return };
    let date = String::from_utf8_lossy(log[end + 1..].split(|byte| *byte == b' ').next().unwrap_or_default());
    let mark = format!("{date} stderr F lockstep: the start of this log is left out");
    log.splice(..end, mark.into_bytes());
}

/// What `kubectl` prints, and its complaint if it fails. It asks this node's own API server.
async fn kubectl(node: &Node, words: &[&str]) -> Result<(String, Option<String>)> {
    let server = format!("--server=https://{}:{API_PORT}", node.address);
    let flags =
        ["--kubeconfig=/etc/kubernetes/admin.conf", &server, "--request-timeout=5s", "--cache-dir=/dev/shm/kubectl"];
    let output = programs::command("kubectl", &[&flags, words].concat()).output().await?;
    let [printed, complaint] = [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    Ok((printed, (!output.status.success()).then_some(complaint)))
}

async fn ask_api(node: &Node, folder: &Path) -> Result<()> {
    // It is one request, where discovery would try again and again.
    let probe: Value = match kubectl(node, &["get", "--raw=/api/v1/namespaces?limit=1"]).await? {
        (_, Some(complaint)) => return programs::write(folder.join(API_ERROR), complaint),
        (printed, None) => serde_json::from_str(&printed)?,
    };
    programs::write(folder.join(REVISION), probe["metadata"]["resourceVersion"].as_str().unwrap_or_default())?;
    // A cluster with no pods has a list of them too.
    list(node, &MAIN_KINDS, folder, [("Pod".to_owned(), Vec::new())].into()).await?;
    let (metrics, _) = kubectl(node, &["get", "--raw=/metrics"]).await?;
    let counts =
        metrics.split_inclusive('\n').filter(|it| it.starts_with("apiserver_admission_webhook_rejection_count"));
    programs::write(folder.join(WEBHOOKS), String::from_iter(counts))?;
    programs::write(folder.join("events.txt"), kubectl(node, &["events", "--all-namespaces"]).await?.0)?;
    let (kinds, _) = kubectl(node, &["api-resources", "--verbs=list", "--output=name"]).await?;
    let others = kinds.lines().filter(|kind| !MAIN_KINDS.contains(kind) && !NEEDLESS_KINDS.contains(kind));
    list(node, &Vec::from_iter(others), folder, BTreeMap::new()).await
}

async fn list(node: &Node, kinds: &[&str], folder: &Path, mut lists: BTreeMap<String, Vec<Value>>) -> Result<()> {
    let (printed, complaint) = kubectl(node, &["get", &kinds.join(","), "--all-namespaces", "--output=json"]).await?;
    complaint.inspect(|complaint| eprint!("{complaint}"));
    let mut all: Value = serde_json::from_str(&printed).context("kubectl gave no objects")?;
    for object in all["items"].as_array_mut().into_iter().flatten().map(Value::take) {
        let group = object["apiVersion"].as_str().and_then(|version| version.split_once('/')).map(|(group, _)| group);
        let kind = Vec::from_iter(object["kind"].as_str().into_iter().chain(group)).join(".");
        let object = if kind == "Secret" { without_values(&object) } else { object };
        lists.entry(kind).or_default().push(object);
    }
    let write = |(kind, list)| {
        programs::write(folder.join(OBJECTS).join(format!("{kind}.json")), serde_json::to_vec_pretty(&list)?)
    };
    lists.into_iter().try_for_each(write)
}

/// It names what stays, since an annotation may hold the values too.
fn without_values(secret: &Value) -> Value {
    let kept = ["namespace", "name", "uid", "labels", "ownerReferences", "creationTimestamp"];
    let metadata = BTreeMap::from_iter(kept.into_iter().filter_map(|key| Some((key, secret["metadata"].get(key)?))));
    let keys = Vec::from_iter(secret["data"].as_object().into_iter().flat_map(|data| data.keys()));
    json!({ "apiVersion": "v1", "kind": "Secret", "metadata": metadata, "type": secret["type"], "keys": keys })
}
