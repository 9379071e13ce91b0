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
            name if name.starts_with(char::is_uppercase) => Containers::of(pod).signal(name).await,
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

/// The runtime knows a static pod by the digest of its file.
pub fn runtime_uid(pod: &Pod) -> String {
    pod.annotations().get("kubernetes.io/config.hash").cloned().or(pod.uid()).unwrap_or_default()
}

/// Those of one pod.
pub struct Containers {
    uid: String,
    /// Its node, unless that is this member.
    node: Option<String>,
    may_be_gone: bool,
}

impl Containers {
    pub fn here(uid: String) -> Self {
        Self { uid, node: None, may_be_gone: false }
    }

    /// It is then no error if none of them runs.
    pub fn or_none(self) -> Self {
        Self { may_be_gone: true, ..self }
    }

    fn of(pod: &Pod) -> Self {
        Self { uid: runtime_uid(pod), node: Some(node_of(pod).to_owned()), may_be_gone: false }
    }

    async fn ctr(&self, arguments: &[&str]) -> Result<String> {
        let mut ctr = self.node.as_ref().map_or_else(|| command("ctr", &[]), |node| command(EXEC, &[node, "ctr"]));
        ask(ctr.args(["--namespace", "k8s.io"]).args(arguments), b"").await
    }

    /// The names and process ids of its running tasks of one kind.
    pub async fn tasks(&self, kind: &str) -> Result<Vec<(String, String)>> {
        let filter = format!(r#"labels."io.kubernetes.pod.uid"=={},labels."io.cri-containerd.kind"=={kind}"#, self.uid);
        let (own, all) =
            (self.ctr(&["containers", "list", "--quiet", &filter]).await?, self.ctr(&["tasks", "list"]).await?);
        let tasks = Vec::from_iter(all.lines().filter_map(|line| match Vec::from_iter(line.split_whitespace())[..] {
            [name, pid, "RUNNING"] if own.lines().any(|it| it == name) => Some((name.to_owned(), pid.to_owned())),
            _ => None,
        }));
        let node = self.node.as_deref().unwrap_or("its node");
        ensure!(self.may_be_gone || !tasks.is_empty(), "it has no running {kind} on {node}");
        Ok(tasks)
    }

    pub async fn signal(&self, name: &str) -> Result<()> {
        let name = format!("SIG{}", name.trim_start_matches("SIG"));
        for (task, _) in self.tasks("container").await? {
            self.ctr(&["tasks", "kill", "--all", "--signal", &name, &task]).await?;
        }
        Ok(())
    }
}

async fn set_rules(pod: &Pod, rules: &str) -> Result<()> {
    let has_nodes_network = pod.spec.as_ref().is_some_and(|spec| spec.host_network == Some(true));
    ensure!(!has_nodes_network, "it has its node's network: block its port with a partition");
    for (_, pid) in Containers::of(pod).tasks("sandbox").await? {
        ask(&mut command(EXEC, &[node_of(pod), "nsenter", "--net", "--target", &pid, "nft", rules]), b"").await?;
    }
    Ok(())
}
