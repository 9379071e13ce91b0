//! A node's configuration for kubeadm. It has the form v1beta3, as kind's has, so that users' patches apply as they are.

use crate::{
    kind::{self, Layout, Role, refusal},
    patches::{self, V1BETA3},
};
use ipnet::IpNet;
use lockstep_episode::{Invalid, Member, limits::MAX_MEMBERS, member_address};
use lockstep_node_plan::{self as plan, API_PORT, PODS_RESOLV_CONF};
use lockstep_routing::cluster::member_v6;
use serde_json::{Value, json};
use std::{collections::BTreeMap, fmt::Display};

/// It is good only inside the episode. It never expires, so that a node can join at any time.
const TOKEN: &str = "abcdef.0123456789abcdef";

/// That of a subnet which holds all members.
const MEMBERS_PREFIX: u8 = 32 - (MAX_MEMBERS + 1).next_power_of_two().ilog2() as u8;

/// As the value of a flag, if there are any.
fn listed(pairs: &BTreeMap<String, impl Display>) -> Option<String> {
    (!pairs.is_empty()).then(|| Vec::from_iter(pairs.iter().map(|(key, value)| format!("{key}={value}"))).join(","))
}

fn flags<const N: usize>(all: [(&str, Option<String>); N]) -> BTreeMap<&str, String> {
    all.into_iter().filter_map(|(name, value)| Some((name, value?))).collect()
}

/// `api` is the name of the member at which the API server is reached.
pub fn configure(
    layout: &Layout,
    node: &kind::Node,
    member: &Member,
    index: u16,
    api: &str,
) -> Result<plan::Node, Invalid> {
    let address = member_address(index);
    let addresses = if layout.is_dual_stack { format!("{address},{}", member_v6(index)) } else { address.to_string() };
    let mut registration = json!({
        "criSocket": "unix:///run/containerd/containerd.sock",
        "kubeletExtraArgs": flags([("node-ip", Some(addresses)), ("node-labels", listed(&node.labels))]),
    });
    if layout.nodes.iter().all(|node| node.role == Role::ControlPlane) {
        registration["taints"] = json!([]);
    }
    let (endpoint, own_endpoint) =
        (format!("{api}:{API_PORT}"), json!({ "advertiseAddress": address, "bindPort": API_PORT }));
    let gates = ("feature-gates", listed(&layout.feature_gates));
    let mut documents = vec![
        json!({
            "apiVersion": V1BETA3,
            "kind": "ClusterConfiguration",
            "clusterName": layout.name,
            "controlPlaneEndpoint": endpoint,
            "apiServer": {
                "certSANs": ["localhost", "127.0.0.1"],
                "extraArgs": flags([gates.clone(), ("runtime-config", listed(&layout.runtime_config))]),
            },
            "controllerManager": { "extraArgs": flags([gates.clone()]) },
            "scheduler": { "extraArgs": flags([gates]) },
            "networking": { "podSubnet": layout.pod_subnet, "serviceSubnet": layout.service_subnet, "dnsDomain": "cluster.local" },
        }),
        json!({
            "apiVersion": V1BETA3,
            "kind": "InitConfiguration",
            "bootstrapTokens": [{ "token": TOKEN, "ttl": "0s" }],
            "localAPIEndpoint": own_endpoint,
            "nodeRegistration": registration,
            "skipPhases": ["preflight"],
        }),
        json!({
            "apiVersion": "kubelet.config.k8s.io/v1beta1",
            "kind": "KubeletConfiguration",
            "featureGates": layout.feature_gates,
            // A node runs no systemd.
            "cgroupDriver": "cgroupfs",
            "resolvConf": PODS_RESOLV_CONF,
            // The cluster's own images could not be pulled again.
            "imageGCHighThresholdPercent": 100,
            // These only cap the pods' own grace periods. It is a fault's `grace` that bounds a shutdown.
            "shutdownGracePeriod": "48h",
            "shutdownGracePeriodCriticalPods": "24h",
        }),
        json!({
            "apiVersion": "kubeproxy.config.k8s.io/v1alpha1",
            "kind": "KubeProxyConfiguration",
            "featureGates": layout.feature_gates,
            "mode": layout.proxy_mode,
        }),
    ];
    if layout.has_ecdsa_keys {
        documents[0]["featureGates"] = json!({ "PublicKeysECDSA": true });
    }
    let mut join = json!({
        "apiVersion": V1BETA3,
        "kind": "JoinConfiguration",
        "discovery": { "bootstrapToken": { "apiServerEndpoint": endpoint, "token": TOKEN, "unsafeSkipCAVerification": true } },
        "nodeRegistration": registration,
        "skipPhases": ["preflight"],
    });
    if node.role == Role::ControlPlane {
        join["controlPlane"] = json!({ "localAPIEndpoint": own_endpoint });
    }
    documents.push(join);
    patches::apply(&node.patches, &mut documents)?;
    documents.iter().try_for_each(check)?;
    if let Some(zone) = &member.zone {
        let is_registration = |it: &&mut Value| it["kind"] == "InitConfiguration" || it["kind"] == "JoinConfiguration";
        documents.iter_mut().filter(is_registration).for_each(|document| add_zone(document, zone));
    }
    let join = documents.pop().expect("it was just added");
    Ok(plan::Node {
        name: member.name.clone(),
        address,
        init: documents,
        join,
        join_delay_ms: plan::join_delay_ms(index.into()),
        read_only: node.read_only.clone(),
        software: layout.software.clone(),
    })
}

/// It comes after the patches, since one of those replaces all of a node's labels.
fn add_zone(document: &mut Value, zone: &str) {
    const LABEL: &str = "topology.kubernetes.io/zone=";
    let labels = document.pointer("/nodeRegistration/kubeletExtraArgs/node-labels").and_then(Value::as_str);
    let others = labels.unwrap_or_default().split(',').filter(|it| !it.is_empty() && !it.trim().starts_with(LABEL));
    let labels = Vec::from_iter(others.chain([&*format!("{LABEL}{zone}")])).join(",");
    json_patch::merge(document, &json!({ "nodeRegistration": { "kubeletExtraArgs": { "node-labels": labels } } }));
}

/// Refuses what a patch has asked for and a node cannot do.
fn check(document: &Value) -> Result<(), Invalid> {
    let allowed: [(&str, &[&str]); 7] = [
        ("/cgroupDriver", &["cgroupfs"]),
        ("/mode", &kind::PROXY_MODES),
        ("/nodeRegistration/name", &[]),
        ("/etcd/external", &[]),
        ("/etcd/local/imageTag", &[]),
        ("/dns/imageTag", &[]),
        ("/kubernetesVersion", &[]),
    ];
    for (pointer, values) in allowed {
        if let Some(value) = document.pointer(pointer).filter(|value| !values.iter().any(|it| *value == it)) {
            let (kind, key) = (document["kind"].as_str().unwrap_or_default(), pointer[1..].replace('/', "."));
            let help = if values.is_empty() { "remove it".to_owned() } else { format!("use {}", values.join(" or ")) };
            return Err(refusal(format!("`{key}` of {kind} cannot be {value}"), help));
        }
    }
    let mut skipped = document["skipPhases"].as_array().into_iter().flatten().filter_map(Value::as_str);
    match skipped.find(|phase| phase.starts_with("addon")) {
        Some(phase) => {
            Err(refusal(format!("`skipPhases` has {phase}"), "remove it: the cluster needs kube-proxy and CoreDNS"))
        }
        None => Ok(()),
    }
}

pub struct Networking {
    pub pod_subnets: Vec<IpNet>,
    pub service_subnets: Vec<IpNet>,
    pub dns_domain: String,
}

impl Networking {
    /// As the first control plane has it, with its patches.
    pub fn of(first: &plan::Node, layout: &Layout) -> Result<Self, Invalid> {
        let text = |key: &str| first.init[0]["networking"][key].as_str().unwrap_or_default();
        let members =
            [IpNet::new_assert(member_address(0).into(), MEMBERS_PREFIX), IpNet::new_assert(member_v6(0).into(), 64)];
        let members = Vec::from_iter(members[..1 + usize::from(layout.is_dual_stack)].iter().map(IpNet::trunc));
        let subnets = |key: &str| {
            let subnets = text(key).split(',').map(|subnet| subnet.trim().parse().ok()).collect::<Option<Vec<IpNet>>>();
            let fits = |(own, members): (&IpNet, &IpNet)| {
                own.addr().is_ipv4() == members.addr().is_ipv4() && !own.contains(members) && !members.contains(own)
            };
            subnets
                .filter(|subnets| subnets.len() == members.len() && subnets.iter().zip(&members).all(fits))
                .ok_or_else(|| {
                    let help = format!(
                        "give a subnet for each family of `ipFamily`, IPv4 first, apart from the members' {members:?}"
                    );
                    refusal(format!("`{key}` cannot be {:?}", text(key)), help)
                })
        };
        let pod_subnets = subnets("podSubnet")?;
        // A patch may give each node less than the controller manager's /24 and /64.
        let is_usual = !first.init[0]["controllerManager"].to_string().contains("node-cidr-mask-size");
        for (subnet, each) in pod_subnets.iter().zip([24u8, 64]).filter(|_| is_usual) {
            let (room, nodes) =
                (2usize.saturating_pow(each.saturating_sub(subnet.prefix_len()).into()), layout.nodes.len());
            if room < nodes {
                let message = format!("`podSubnet` {subnet} has room for {room} of the {nodes} nodes");
                return Err(refusal(message, format!("give one that has a /{each} for each")));
            }
        }
        Ok(Self { pod_subnets, service_subnets: subnets("serviceSubnet")?, dns_domain: text("dnsDomain").into() })
    }
}
