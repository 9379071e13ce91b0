//! What policies allow one pod, as the conditions of nftables rules. Each condition is empty or ends with a space.

use crate::pods::{LivePod, Pods, selects};
use ipnet::IpNet;
use itertools::{Itertools, iproduct};
use k8s_openapi::{
    api::networking::v1::{IPBlock, NetworkPolicy, NetworkPolicyPeer, NetworkPolicyPort, NetworkPolicySpec},
    apimachinery::pkg::util::intstr::IntOrString,
};
use std::{collections::BTreeSet, net::IpAddr};

#[derive(Clone, Copy)]
pub enum Direction {
    Ingress,
    Egress,
}

impl Direction {
    /// The field of a packet that has the judged pod's address.
    pub fn own_address(self) -> &'static str {
        match self {
            Self::Ingress => "daddr",
            Self::Egress => "saddr",
        }
    }

    pub fn own_link(self) -> &'static str {
        match self {
            Self::Ingress => "oifname",
            Self::Egress => "iifname",
        }
    }

    fn peers_address(self) -> &'static str {
        match self {
            Self::Ingress => "saddr",
            Self::Egress => "daddr",
        }
    }

    /// The peers and ports of each of a policy's rules, if it covers this direction. The API server fills in `policyTypes`.
    fn rules(self, spec: &NetworkPolicySpec) -> Option<Vec<(&[NetworkPolicyPeer], &[NetworkPolicyPort])>> {
        let (kind, rules) = match self {
            Self::Ingress => ("Ingress", Vec::from_iter(spec.ingress.iter().flatten().map(|it| (&it.from, &it.ports)))),
            Self::Egress => ("Egress", Vec::from_iter(spec.egress.iter().flatten().map(|it| (&it.to, &it.ports)))),
        };
        let rules = rules.into_iter().map(|(peers, ports)| (listed(peers), listed(ports)));
        listed(&spec.policy_types).iter().any(|it| it == kind).then(|| rules.collect())
    }
}

fn listed<T>(list: &Option<Vec<T>>) -> &[T] {
    list.as_deref().unwrap_or_default()
}

pub fn family(address: &IpAddr) -> &'static str {
    if address.is_ipv4() { "ip" } else { "ip6" }
}

/// The conditions under which a packet may pass, or nothing if no policy isolates the pod in this direction.
pub fn allowed(
    direction: Direction,
    pod: &LivePod,
    pods: &Pods,
    policies: &[NetworkPolicy],
) -> Option<BTreeSet<String>> {
    let in_namespace = policies.iter().filter(|it| it.metadata.namespace.as_deref() == pod.namespace());
    let specs = in_namespace.filter_map(|it| it.spec.as_ref());
    let selecting = specs.filter(|spec| selects(spec.pod_selector.as_ref(), pod.labels()));
    let rules = selecting.filter_map(|spec| direction.rules(spec)).reduce(|all, more| [all, more].concat())?;
    let mut conditions = BTreeSet::new();
    for (peers, ports) in rules {
        let peers = match peers {
            [] => vec![Peer::Anyone],
            _ => peers.iter().filter_map(|peer| Peer::of(peer, pod, pods)).collect(),
        };
        let field = direction.peers_address();
        if ports.is_empty() {
            conditions.extend(peers.iter().flat_map(|peer| peer.conditions(field)));
        }
        for (peer, port) in iproduct!(&peers, ports) {
            let protocol = port.protocol.as_deref().unwrap_or("TCP");
            let Some(keyword) = ["tcp", "udp", "sctp"].into_iter().find(|it| it.eq_ignore_ascii_case(protocol)) else {
                continue;
            };
            let mut allow = |peer: &Peer, ports: String| {
                conditions
                    .extend(peer.conditions(field).iter().map(|it| format!("{it}meta l4proto {keyword} {ports}")));
            };
            match (&port.port, direction) {
                (None, _) => allow(peer, String::new()),
                (Some(IntOrString::Int(first)), _) => allow(peer, between(*first, port.end_port.unwrap_or(*first))),
                // A name is that of the receiving pod's port.
                (Some(IntOrString::String(name)), Direction::Ingress) => {
                    pod.ports_named(name, protocol).into_iter().for_each(|it| allow(peer, between(it, it)));
                }
                (Some(IntOrString::String(name)), Direction::Egress) => {
                    let targets =
                        pods.all().flat_map(|it| iproduct!(it.ports_named(name, protocol), it.addresses.clone()));
                    for (number, addresses) in targets.filter(|(_, address)| peer.has(address)).into_group_map() {
                        allow(&Peer::Pods(addresses.into_iter().collect()), between(number, number));
                    }
                }
            }
        }
    }
    Some(conditions)
}

fn between(first: i32, last: i32) -> String {
    if first == last { format!("th dport {first} ") } else { format!("th dport {first}-{last} ") }
}

/// The addresses at the other end.
enum Peer {
    Anyone,
    Block { range: IpNet, except: Vec<IpNet> },
    Pods(BTreeSet<IpAddr>),
}

impl Peer {
    fn of(peer: &NetworkPolicyPeer, judged: &LivePod, pods: &Pods) -> Option<Self> {
        if let Some(IPBlock { cidr, except }) = &peer.ip_block {
            let parse = |text: &String| text.parse().ok().as_ref().map(IpNet::trunc);
            let except = listed(except).iter().map(parse).collect::<Option<_>>()?;
            return Some(Self::Block { range: parse(cidr)?, except });
        }
        let in_namespaces = pods.all().filter(|pod| match &peer.namespace_selector {
            None => pod.namespace() == judged.namespace(),
            selector => pod.namespace_labels.is_some_and(|labels| selects(selector.as_ref(), labels)),
        });
        let selected = in_namespaces.filter(|pod| selects(peer.pod_selector.as_ref(), pod.labels()));
        Some(Self::Pods(selected.flat_map(|pod| pod.addresses.iter().copied()).collect()))
    }

    fn has(&self, address: &IpAddr) -> bool {
        match self {
            Self::Anyone => true,
            Self::Block { range, except } => range.contains(address) && !except.iter().any(|it| it.contains(address)),
            Self::Pods(addresses) => addresses.contains(address),
        }
    }

    /// A packet that meets any of these is the peer's.
    fn conditions(&self, field: &str) -> Vec<String> {
        match self {
            Self::Anyone => vec![String::new()],
            Self::Block { range, except } => {
                let field = format!("{} {field}", family(&range.addr()));
                vec![format!("{field} {range} {}", except.iter().map(|it| format!("{field} != {it} ")).join(""))]
            }
            Self::Pods(addresses) => {
                let families = addresses.iter().chunk_by(|it| family(it));
                families
                    .into_iter()
                    .map(|(family, mut all)| format!("{family} {field} {{ {} }} ", all.join(", ")))
                    .collect()
            }
        }
    }
}
