//! A node's configuration for kubeadm. It has the form v1beta3, as kind's has, so that users' patches apply as they are.

use crate::kind::{self, Change, Layout, Patch, Role, refusal};
use ipnet::Ipv4Net;
use lockstep_episode::{Invalid, Member, member_address};
use lockstep_node_plan::{self as plan, API_PORT, PODS_RESOLV_CONF};
use serde::Deserialize;
use serde_json::{Value, json};
use std::{collections::BTreeMap, fmt::Display, net::Ipv4Addr};

const KUBEADM: &str = "kubeadm.k8s.io/v1beta3";
/// It is good only inside the episode. It never expires, so that a node can join at any time.
const TOKEN: &str = "abcdef.0123456789abcdef";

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
    address: Ipv4Addr,
    api: &str,
) -> Result<plan::Node, Invalid> {
    let mut labels = node.labels.clone();
    labels.extend(member.zone.clone().map(|zone| ("topology.kubernetes.io/zone".to_owned(), zone)));
    let mut registration = json!({
        "criSocket": "unix:///run/containerd/containerd.sock",
        "kubeletExtraArgs": flags([("node-ip", Some(address.to_string())), ("node-labels", listed(&labels))]),
    });
    if layout.nodes.iter().all(|node| node.role == Role::ControlPlane) {
        registration["taints"] = json!([]);
    }
    let (endpoint, own_endpoint) =
        (format!("{api}:{API_PORT}"), json!({ "advertiseAddress": address, "bindPort": API_PORT }));
    let gates = ("feature-gates", listed(&layout.feature_gates));
    let mut documents = vec![
        json!({
            "apiVersion": KUBEADM,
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
            "apiVersion": KUBEADM,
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
    let mut join = json!({
        "apiVersion": KUBEADM,
        "kind": "JoinConfiguration",
        "discovery": { "bootstrapToken": { "apiServerEndpoint": endpoint, "token": TOKEN, "unsafeSkipCAVerification": true } },
        "nodeRegistration": registration,
        "skipPhases": ["preflight"],
    });
    if node.role == Role::ControlPlane {
        join["controlPlane"] = json!({ "localAPIEndpoint": own_endpoint });
    }
    documents.push(join);
    node.patches.iter().try_for_each(|patch| apply(patch, &mut documents))?;
    documents.iter().try_for_each(check)?;
    let join = documents.pop().expect("it was just added");
    Ok(plan::Node { name: member.name.clone(), address, init: documents, join })
}

/// kind passes over a patch that matches no document. That is a mistake, or else is meant for another release.
fn apply(Patch { kind, api_version, change }: &Patch, documents: &mut [Value]) -> Result<(), Invalid> {
    let Some(document) = documents.iter_mut().find(|document| document["kind"] == **kind) else {
        return Err(refusal(
            format!("a patch is for the kind `{kind}`, which kubeadm does not have"),
            "correct or remove it",
        ));
    };
    if let Some(version) = api_version.as_ref().filter(|version| document["apiVersion"] != ***version) {
        return Err(refusal(
            format!("a patch of {kind} is for {version}"),
            format!("write it for {}", document["apiVersion"]),
        ));
    }
    match change {
        Change::Merge(patch) => json_patch::merge(document, patch),
        Change::Json6902(patch) => json_patch::patch(document, patch).map_err(|error| {
            refusal(format!("a JSON patch of {kind} does not apply: {error}"), "write it as a merge patch")
        })?,
    }
    Ok(())
}

/// Refuses what a patch has asked for and a node cannot do.
fn check(document: &Value) -> Result<(), Invalid> {
    let allowed: [(&str, &[&str]); 7] = [
        ("/cgroupDriver", &["cgroupfs"]),
        ("/mode", &["iptables", "nftables"]),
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

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Networking {
    pub pod_subnet: String,
    pub service_subnet: String,
    pub dns_domain: String,
}

impl Networking {
    /// As the first control plane has it, with its patches.
    pub fn of(first: &plan::Node) -> Result<Self, Invalid> {
        let networking = Self::deserialize(&first.init[0]["networking"]);
        let networking =
            networking.map_err(|error| refusal(format!("a patch spoils `networking`: {error}"), "correct it"))?;
        let members = Ipv4Net::new(member_address(0), 24).expect("the length is valid").trunc();
        for (key, subnet) in [("podSubnet", &networking.pod_subnet), ("serviceSubnet", &networking.service_subnet)] {
            if !subnet.parse().is_ok_and(|subnet: Ipv4Net| !subnet.contains(&members) && !members.contains(&subnet)) {
                return Err(refusal(
                    format!("`{key}` cannot be {subnet}"),
                    format!("use one IPv4 subnet, apart from the members' {members}"),
                ));
            }
        }
        Ok(networking)
    }
}
