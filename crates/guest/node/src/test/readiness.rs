//! When a cluster is ready for its first pod.

use super::PATIENCE;
use crate::api::{PAUSE, Watched};
use anyhow::{Result, bail};
use k8s_openapi::api::core::v1::{Node, Pod, ServiceAccount};
use kube::{Api, Client, ResourceExt};
use lockstep_node_plan::{Test, join_delay_ms};
use std::{collections::HashSet, sync::Arc, time::Duration};
use tokio::time::{Instant, timeout};

pub fn is_ready(node: &Node) -> bool {
    let mut conditions = node.status.iter().flat_map(|status| status.conditions.iter().flatten());
    conditions.any(|it| it.type_ == "Ready" && it.status == "True")
}

fn serves(pod: &Pod) -> bool {
    let mut conditions = pod.status.iter().flat_map(|status| status.conditions.iter().flatten());
    conditions.any(|it| it.type_ == "Ready" && it.status == "True")
}

/// What is not ready yet.
fn lacking(test: &Test, nodes: &[Arc<Node>], pods: &[Arc<Pod>]) -> Vec<String> {
    let of_app =
        |app: &'static str| pods.iter().filter(move |pod| pod.labels().get("k8s-app").is_some_and(|it| it == app));
    let ready = HashSet::<_>::from_iter(nodes.iter().filter(|it| is_ready(it)).flat_map(|it| &it.metadata.name));
    let proxies = of_app("kube-proxy").filter(|pod| serves(pod));
    let proxied = HashSet::<_>::from_iter(proxies.filter_map(|pod| pod.spec.as_ref()?.node_name.as_ref()));
    let mut lacking = Vec::new();
    for name in &test.nodes {
        if !ready.contains(name) {
            lacking.push(name.clone());
        } else if !proxied.contains(name) {
            lacking.push(format!("the kube-proxy of {name}"));
        }
    }
    if of_app("kube-dns").next().is_none() || !of_app("kube-dns").all(|pod| serves(pod)) {
        lacking.push("CoreDNS".into());
    }
    lacking
}

pub async fn wait(client: &Client, test: &Test, mut nodes: Watched<Node>, mut pods: Watched<Pod>) -> Result<()> {
    let (accounts, start) = (Api::<ServiceAccount>::default_namespaced(client.clone()), Instant::now());
    loop {
        let mut lacking = lacking(test, &nodes.all(), &pods.all());
        if lacking.is_empty() && accounts.get("default").await.is_err() {
            lacking.push("the default service account".into());
        }
        if lacking.is_empty() {
            return Ok(());
        } else if start.elapsed() > PATIENCE + Duration::from_millis(join_delay_ms(test.nodes.len())) {
            bail!("the cluster never got ready: it lacks {}", lacking.join(", "));
        }
        let _ = timeout(PAUSE, pods.changed()).await;
    }
}
