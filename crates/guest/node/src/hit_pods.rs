//! Aims a fault at pods by their labels, from the test.

use crate::programs::{ask, command};
use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use k8s_openapi::api::core::v1::Pod;
use kube::ResourceExt;
use rand::seq::SliceRandom;
use std::{collections::BTreeSet, fs};

const EXEC: &str = "/run/lockstep/exec";
const NODE_FAULTS: [&str; 7] = ["kill", "restart", "shutdown", "reboot", "wipe", "freeze", "thaw"];
/// The first two lines remove the table, whether or not it is there.
const REJOIN: &str = "table inet lockstep_isolation\ndelete table inet lockstep_isolation\n";
const ISOLATE: &str = "table inet lockstep_isolation {
    chain arriving { type filter hook input priority filter; iifname != lo drop; }
    chain leaving { type filter hook output priority filter; oifname != lo drop; }
}\n";

/// Aims a fault at the running pods that have some labels, and prints their names. It fails if there is none.
#[derive(Parser)]
struct Arguments {
    /// Labels, such as app=shop
    selector: String,
    /// A signal such as KILL, for all their processes. `isolate` drops their packets until `rejoin`.
    /// kill, restart, shutdown, reboot, wipe, freeze and thaw are faults for their nodes
    action: String,
    /// Default: that of kubectl's context
    #[arg(short, long)]
    namespace: Option<String>,
    /// Hit only this many, which the seed chooses
    #[arg(long, value_name = "COUNT")]
    most: Option<std::num::NonZeroUsize>,
}

pub async fn run() -> Result<()> {
    let Arguments { selector, action, namespace, most } = Arguments::parse();
    let mut get = command("kubectl", &["get", "pods", "--field-selector=status.phase=Running", "--output=json"]);
    get.arg(format!("--selector={selector}")).args(namespace.map(|name| format!("--namespace={name}")));
    let mut listed: serde_json::Value = serde_json::from_str(&ask(&mut get, b"").await?)?;
    let mut pods: Vec<Pod> = serde_json::from_value(listed["items"].take())?;
    ensure!(!pods.is_empty(), "no running pod has the labels {selector}");
    if let Some(most) = most {
        pods.shuffle(&mut rand::rng());
        pods.truncate(most.get());
    }
    let mut hit_nodes = BTreeSet::new();
    for pod in &pods {
        let node = node_of(pod);
        let hit = match &*action {
            "isolate" => set_rules(pod, &format!("{REJOIN}{ISOLATE}")).await,
            "rejoin" => set_rules(pod, REJOIN).await,
            fault if NODE_FAULTS.contains(&fault) && !hit_nodes.insert(node) => Ok(()),
            fault if NODE_FAULTS.contains(&fault) => fs::write("/run/lockstep/fault", format!("{fault} = {node:?}\n"))
                .context("the fault was refused: the episode needs `guest_faults = true`, and a notice may say more"),
            name if name.starts_with(char::is_uppercase) => signal(pod, name).await,
            _ => bail!("{action} is no signal in capitals, and none of isolate, rejoin, {}", NODE_FAULTS.join(", ")),
        };
        hit.with_context(|| format!("cannot hit {}", pod.name_any()))?;
        println!("{}", pod.name_any());
    }
    Ok(())
}

fn node_of(pod: &Pod) -> &str {
    pod.spec.as_ref().and_then(|spec| spec.node_name.as_deref()).unwrap_or_default()
}

async fn ctr(pod: &Pod, arguments: &[&str]) -> Result<String> {
    ask(command(EXEC, &[node_of(pod), "ctr", "--namespace", "k8s.io"]).args(arguments), b"").await
}

/// The names and process ids of a pod's running tasks of one kind.
async fn tasks(pod: &Pod, kind: &str) -> Result<Vec<(String, String)>> {
    // The runtime knows a static pod by the digest of its file.
    let uid = pod.annotations().get("kubernetes.io/config.hash").cloned().or(pod.uid()).unwrap_or_default();
    let filter = format!(r#"labels."io.kubernetes.pod.uid"=={uid},labels."io.cri-containerd.kind"=={kind}"#);
    let (own, all) =
        (ctr(pod, &["containers", "list", "--quiet", &filter]).await?, ctr(pod, &["tasks", "list"]).await?);
    let tasks = Vec::from_iter(all.lines().filter_map(|line| match Vec::from_iter(line.split_whitespace())[..] {
        [name, pid, "RUNNING"] if own.lines().any(|it| it == name) => Some((name.to_owned(), pid.to_owned())),
        _ => None,
    }));
    ensure!(!tasks.is_empty(), "it has no running {kind} on {}", node_of(pod));
    Ok(tasks)
}

async fn signal(pod: &Pod, name: &str) -> Result<()> {
    let name = format!("SIG{}", name.trim_start_matches("SIG"));
    for (task, _) in tasks(pod, "container").await? {
        ctr(pod, &["tasks", "kill", "--all", "--signal", &name, &task]).await?;
    }
    Ok(())
}

async fn set_rules(pod: &Pod, rules: &str) -> Result<()> {
    let has_nodes_network = pod.spec.as_ref().is_some_and(|spec| spec.host_network == Some(true));
    ensure!(!has_nodes_network, "it has its node's network: cut its port with a partition");
    for (_, pid) in tasks(pod, "sandbox").await? {
        ask(&mut command(EXEC, &[node_of(pod), "nsenter", "--net", "--target", &pid, "nft", rules]), b"").await?;
    }
    Ok(())
}
