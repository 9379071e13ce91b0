//! The script's form. `network_policies.rs` of the end-to-end tests sends real packets through random policies.

use super::*;
use serde_json::{Value, from_value, json};

fn pod(name: &str, spec: Value, status: Value) -> Pod {
    let mut pod: Pod = from_value(json!({
        "metadata": { "name": name, "namespace": "shop", "labels": { "app": name } }, "spec": spec, "status": status
    }))
    .unwrap();
    pod.spec.as_mut().unwrap().node_name.get_or_insert("here".into());
    pod
}

fn running(name: &str, address: &str) -> Pod {
    pod(name, json!({}), json!({ "phase": "Running", "podIPs": [{ "ip": address }] }))
}

fn isolating_web() -> NetworkPolicy {
    let peers = json!([{ "podSelector": {} }]);
    let spec = json!({
        "podSelector": { "matchLabels": { "app": "web" } }, "policyTypes": ["Ingress"], "ingress": [{ "from": peers }]
    });
    from_value(json!({ "metadata": { "namespace": "shop" }, "spec": spec })).unwrap()
}

#[test]
fn a_node_with_no_isolated_pod_has_no_rules() {
    let address = json!({ "podIPs": [{ "ip": "10.1.0.2" }] });
    for pod in [
        running("other", "10.1.0.2"),
        pod("web", json!({ "nodeName": "there" }), address.clone()),
        pod("web", json!({ "hostNetwork": true }), address),
        pod("web", json!({}), json!({ "phase": "Succeeded", "podIPs": [{ "ip": "10.1.0.2" }] })),
    ] {
        assert_eq!(ruleset("here", &[pod], &[], &[isolating_web()]), CLEAR);
    }
}

#[test]
fn the_order_of_the_objects_does_not_matter() {
    let mut pods = [running("web", "10.1.0.2"), running("db", "10.1.0.3"), running("cache", "10.1.0.4")];
    let script = ruleset("here", &pods, &[], &[isolating_web()]);
    assert!(script.contains("ip saddr { 10.1.0.2, 10.1.0.3, 10.1.0.4 } return"), "{script}");
    pods.reverse();
    assert_eq!(ruleset("here", &pods, &[], &[isolating_web()]), script);
}

#[test]
fn unknown_addresses_are_closed_only_while_an_isolated_pod_awaits_its_own() {
    let closes = |pods: &[Pod]| ruleset("here", pods, &[], &[isolating_web()]).contains("jump daddr_unknown");
    let conditions = json!([{ "type": "PodReadyToStartContainers", "status": "False" }]);
    assert!(closes(&[pod("web", json!({}), json!({ "phase": "Pending" }))]));
    assert!(closes(&[pod("web", json!({}), json!({ "podIPs": [{ "ip": "10.1.0.2" }], "conditions": conditions }))]));
    assert!(!closes(&[running("web", "10.1.0.2"), pod("db", json!({}), json!({ "phase": "Pending" }))]));
}
