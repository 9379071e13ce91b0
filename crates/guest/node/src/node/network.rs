//! The pods' network, as kind's is: each pod has a link to its node, which routes.

use super::{RUN, plugin};
use crate::{
    api::Watched,
    programs::{self, ask, command},
    routes::{self, Routes},
};
use anyhow::Result;
use k8s_openapi::api::core::v1 as core;
use kube::ResourceExt;
use lockstep_node_plan::{Cluster, Node, PROGRAM};
use serde_json::json;
use std::{fs, os::unix::fs::symlink, path::Path};
use tokio::try_join;

pub async fn prepare(cluster: &Cluster) -> Result<()> {
    fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
    // containerd does not flush its notes of pods' networks. If a power loss leaves one empty, it can never stop that pod.
    let notes = format!("{RUN}/cni");
    fs::create_dir_all(&notes)?;
    for (target, link) in
        [(&*notes, Path::new("/var/lib/cni")), (PROGRAM, &Path::new(plugin::FOLDER).join(plugin::NAME))]
    {
        if !link.is_symlink() {
            symlink(target, link)?;
        }
    }
    // Members that are no nodes have no route back to a pod.
    let pods = &cluster.pod_subnet;
    let rules = format!(
        "table ip lockstep_nat
        delete table ip lockstep_nat
        table ip lockstep_nat {{
            chain leaving {{
                type nat hook postrouting priority srcnat + 10
                ip saddr {pods} ip daddr != {pods} oifname eth0 masquerade
            }}
        }}\n"
    );
    apply_rules(&rules).await
}

pub async fn apply_rules(rules: &str) -> Result<()> {
    let path = format!("{RUN}/rules.nft");
    fs::write(&path, rules)?;
    ask(&mut command("nft", &["--file", &path]), b"").await.map(drop)
}

pub async fn follow(own: &Node, nodes: Watched<core::Node>) -> Result<()> {
    let to_others = |all: &[&core::Node]| routes::to_pods(all.iter().copied().filter(|it| it.name_any() != own.name));
    try_join!(Routes::new()?.follow(nodes.clone(), to_others), configure_plugins(&own.name, nodes)).map(drop)
}

/// The node is not ready until this has been done once.
async fn configure_plugins(name: &str, mut nodes: Watched<core::Node>) -> Result<()> {
    let mut written = None;
    loop {
        let subnet = nodes.all().iter().find(|node| node.name_any() == name).and_then(|node| routes::pods_of(node));
        if let Some(subnet) = subnet.filter(|subnet| written != Some(*subnet)) {
            let ranges = json!([[{ "subnet": subnet.to_string() }]]);
            let plugins = json!([
                { "type": "ptp", "ipam": { "type": "host-local", "ranges": ranges, "routes": [{ "dst": "0.0.0.0/0" }] } },
                { "type": "portmap", "capabilities": { "portMappings": true } },
                { "type": plugin::NAME },
            ]);
            let list = json!({ "cniVersion": plugin::CNI_VERSION, "name": "pods", "plugins": plugins });
            programs::write("/etc/cni/net.d/10-pods.conflist", list.to_string())?;
            written = Some(subnet);
        }
        nodes.changed().await;
    }
}
