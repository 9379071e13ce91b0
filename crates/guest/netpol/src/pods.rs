//! The pods that policies can select.

use k8s_openapi::{
    api::core::v1::{Namespace, Pod},
    apimachinery::pkg::apis::meta::v1::LabelSelector,
};
use kube_core::{ResourceExt, Selector, SelectorExt};
use std::{collections::BTreeMap, net::IpAddr};

type Labels = BTreeMap<String, String>;

/// A missing selector selects everything. The API server refuses a malformed one.
pub fn selects(selector: Option<&LabelSelector>, labels: &Labels) -> bool {
    selector.is_none_or(|it| Selector::try_from(it.clone()).is_ok_and(|selector| selector.matches(labels)))
}

/// A pod with a network of its own that has not ended. The address of one that has ended may be another's by now.
pub struct LivePod<'a> {
    pod: &'a Pod,
    pub namespace_labels: Option<&'a Labels>,
    pub addresses: Vec<IpAddr>,
}

impl LivePod<'_> {
    pub fn namespace(&self) -> Option<&str> {
        self.pod.metadata.namespace.as_deref()
    }

    pub fn labels(&self) -> &Labels {
        self.pod.labels()
    }

    pub fn is_on(&self, node: &str) -> bool {
        self.pod.spec.as_ref().and_then(|spec| spec.node_name.as_deref()) == Some(node)
    }

    /// The kubelet reports that a pod has no sandbox before it makes a new one, which may get another address.
    pub fn awaits_address(&self) -> bool {
        let mut conditions = self.pod.status.iter().flat_map(|status| status.conditions.iter().flatten());
        self.addresses.is_empty()
            || conditions.any(|it| it.type_ == "PodReadyToStartContainers" && it.status == "False")
    }

    /// The numbers of its containers' and sidecars' ports with this name and protocol.
    pub fn ports_named(&self, name: &str, protocol: &str) -> Vec<i32> {
        let containers = self.pod.spec.iter().flat_map(|spec| {
            let sidecars = spec.init_containers.iter().flatten();
            spec.containers.iter().chain(sidecars.filter(|it| it.restart_policy.as_deref() == Some("Always")))
        });
        let ports = containers.flat_map(|container| container.ports.iter().flatten());
        let named =
            ports.filter(|it| it.name.as_deref() == Some(name) && it.protocol.as_deref().unwrap_or("TCP") == protocol);
        named.map(|it| it.container_port).collect()
    }
}

/// In the order of their names.
pub struct Pods<'a>(Vec<LivePod<'a>>);

impl<'a> Pods<'a> {
    pub fn new(pods: &'a [Pod], namespaces: &'a [Namespace]) -> Self {
        let labels = BTreeMap::from_iter(namespaces.iter().map(|it| (&it.metadata.name, it.labels())));
        let live = pods.iter().filter(|pod| {
            let phase = pod.status.as_ref().and_then(|status| status.phase.as_deref());
            let uses_nodes_network = pod.spec.as_ref().and_then(|spec| spec.host_network) == Some(true);
            !uses_nodes_network && !matches!(phase, Some("Succeeded" | "Failed"))
        });
        let mut live = Vec::from_iter(live.map(|pod| {
            let addresses = pod.status.iter().flat_map(|status| status.pod_ips.iter().flatten());
            let addresses = addresses.filter_map(|it| it.ip.parse().ok()).collect();
            LivePod { pod, namespace_labels: labels.get(&pod.metadata.namespace).copied(), addresses }
        }));
        live.sort_by_key(|it| (&it.pod.metadata.namespace, &it.pod.metadata.name));
        Self(live)
    }

    pub fn all(&self) -> impl Iterator<Item = &LivePod<'a>> {
        self.0.iter()
    }
}
