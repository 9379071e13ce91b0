//! Turns Kubernetes NetworkPolicies into the nftables rules of one node, with no I/O.
//!
//! A node judges only its own pods: their egress, and their ingress. The rules are on the `forward` hook, which comes after a
//! Service's address has been translated, and which traffic between a pod and its own node never passes. Kubernetes allows that.
//!
//! Only addresses, numbers and fixed words reach the script, so no name or label needs quoting.

mod pods;
mod rules;

use k8s_openapi::api::{
    core::v1::{Namespace, Pod},
    networking::v1::NetworkPolicy,
};
use pods::Pods;
use rules::{Direction, family};

/// Declaring the table first lets the deletion succeed when there is none yet.
const CLEAR: &str = "table inet lockstep_policy\ndelete table inet lockstep_policy\n";
/// The names that the CNI plugins give to the node's end of a pod's link.
const POD_LINKS: &str = "\"veth*\"";

/// A script for `nft -f`, which replaces the node's earlier rules in one step.
///
/// The order of the objects does not matter, so a caller can skip a script that equals the last one.
/// A node with no isolated pod gets no rules.
pub fn ruleset(node: &str, pods: &[Pod], namespaces: &[Namespace], policies: &[NetworkPolicy]) -> String {
    let pods = Pods::new(pods, namespaces);
    let local = Vec::from_iter(pods.all().filter(|pod| pod.is_on(node)));
    let mut forward = Vec::new();
    let mut chains = String::new();
    for direction in [Direction::Egress, Direction::Ingress] {
        let (own, mut awaits_address) = (direction.own_address(), false);
        for (number, pod) in local.iter().enumerate() {
            let Some(allowed) = rules::allowed(direction, pod, &pods, policies) else { continue };
            awaits_address |= pod.awaits_address();
            let name = format!("{own}_{number}");
            forward
                .extend(pod.addresses.iter().map(|address| format!("{} {own} {address} jump {name}", family(address))));
            chains += &chain(&name, allowed.into_iter().map(|it| it + "return").chain(["drop".into()]));
        }
        // A pod runs before the API has its address, and it must be isolated from its first packet.
        if awaits_address {
            let name = format!("{own}_unknown");
            let known = local.iter().filter(|pod| !pod.awaits_address()).flat_map(|pod| &pod.addresses);
            let known = known.map(|address| format!("{} {own} {address} return", family(address)));
            forward.push(format!("{} {POD_LINKS} jump {name}", direction.own_link()));
            chains += &chain(&name, known.chain(["drop".into()]));
        }
    }
    if chains.is_empty() {
        return CLEAR.into();
    }
    // A pod cannot block its access to itself, even through a Service.
    let to_itself = local.iter().flat_map(|pod| &pod.addresses).map(|address| {
        let family = family(address);
        format!("{family} saddr {address} {family} daddr {address} accept")
    });
    let start = ["type filter hook forward priority filter; policy accept;", "ct state established,related accept"];
    let forward = chain("forward", start.into_iter().map(String::from).chain(to_itself).chain(forward));
    format!("{CLEAR}table inet lockstep_policy {{\n{chains}{forward}}}\n")
}

fn chain(name: &str, lines: impl Iterator<Item = String>) -> String {
    format!("\tchain {name} {{\n{}\t}}\n", String::from_iter(lines.map(|line| format!("\t\t{line}\n"))))
}

#[cfg(test)]
mod tests;
