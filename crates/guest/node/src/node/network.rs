//! The pods' network, as kind's is: each pod has a link to its node, which routes.

use super::{RUN, despite_disk, plugin};
use crate::{
    api::Watched,
    programs::{self, ask, command},
    routes::{self, Routes},
};
use anyhow::Result;
use ipnet::IpNet;
use k8s_openapi::api::core::v1 as core;
use kube::ResourceExt;
use lockstep_node_plan::{Cluster, Node};
use serde_json::json;
use std::{fs, os::unix::fs::symlink, path::Path};
use tokio::try_join;

const CNI_STATE: &str = "/var/lib/cni";

pub async fn prepare(cluster: &Cluster) -> Result<()> {
    // containerd does not flush its notes of pods' networks. If a power loss leaves one empty, it can never stop that pod.
    let notes = format!("{RUN}/cni");
    fs::create_dir_all(&notes)?;
    if !Path::new(CNI_STATE).is_symlink() {
        symlink(notes, CNI_STATE)?;
    }
    programs::link_as(Path::new(plugin::FOLDER).join(plugin::NAME))?;
    let mut rules = String::new();
    for pods in &cluster.pod_subnets {
        let (ip, forwarding) =
            if pods.addr().is_ipv4() { ("ip", "ipv4/ip_forward") } else { ("ip6", "ipv6/conf/all/forwarding") };
        fs::write(format!("/proc/sys/net/{forwarding}"), "1")?;
        // Members that are no nodes have no route back to a pod.
        rules += &format!(
            "table {ip} lockstep_nat
            delete table {ip} lockstep_nat
            table {ip} lockstep_nat {{
                chain leaving {{
                    type nat hook postrouting priority srcnat + 10
                    {ip} saddr {pods} {ip} daddr != {pods} oifname eth0 masquerade
                }}
            }}\n"
        );
    }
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
    let mut written = Vec::new();
    loop {
        let subnets = nodes.all().iter().find(|node| node.name_any() == name).map(|node| routes::pods_of(node));
        if let Some(subnets) = subnets.filter(|subnets| !subnets.is_empty() && *subnets != written) {
            let ranges = Vec::from_iter(subnets.iter().map(|subnet| json!([{ "subnet": subnet }])));
            let everywhere =
                |subnet: &IpNet| json!({ "dst": if subnet.addr().is_ipv4() { "0.0.0.0/0" } else { "::/0" } });
            let routes = Vec::from_iter(subnets.iter().map(everywhere));
            let plugins = json!([
                { "type": "ptp", "ipam": { "type": "host-local", "ranges": ranges, "routes": routes } },
                { "type": "portmap", "capabilities": { "portMappings": true } },
                { "type": plugin::NAME },
            ]);
            let list = json!({ "cniVersion": plugin::CNI_VERSION, "name": "pods", "plugins": plugins });
            despite_disk(async || programs::write("/etc/cni/net.d/10-pods.conflist", list.to_string())).await?;
            written = subnets;
        }
        nodes.changed().await;
    }
}
