//! Real `nft` and real packets against a plain reading of Kubernetes' rules for NetworkPolicy.

use crate::support::{Scratch, members::verdict_member, repository};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, from_value, json};
use std::net::IpAddr;

const PODS: usize = 5;
/// The first ones are on the node under test.
const LOCAL: usize = 3;
const PORTS: [(&str, i64); 3] = [("TCP", 80), ("TCP", 81), ("UDP", 80)];
const CASES: usize = 60;

fn addresses(pod: usize) -> [String; 2] {
    [format!("10.244.{pod}.2"), format!("fd44:{pod}::2")]
}

fn pick(rng: &mut StdRng, choices: Value) -> Value {
    choices.as_array().unwrap().choose(rng).unwrap().clone()
}

fn some(rng: &mut StdRng, most: usize, draw: impl Fn(&mut StdRng) -> Value) -> Vec<Value> {
    (0..rng.random_range(0..=most)).map(|_| draw(rng)).collect()
}

fn draw_selector(rng: &mut StdRng) -> Value {
    let (value, operator) = (pick(rng, json!(["a", "b"])), pick(rng, json!(["In", "NotIn"])));
    let presence = pick(rng, json!(["Exists", "DoesNotExist"]));
    let expressions =
        [json!({ "key": "k", "operator": operator, "values": [value] }), json!({ "key": "k", "operator": presence })];
    let [by_value, by_presence] = expressions.map(|it| json!({ "matchExpressions": [it] }));
    pick(rng, json!([{}, { "matchLabels": { "k": value } }, by_value, by_presence]))
}

fn draw_rule(rng: &mut StdRng, side: &str) -> Value {
    let peers = some(rng, 2, |rng| {
        let (pods, namespaces) = (draw_selector(rng), draw_selector(rng));
        let block = pick(
            rng,
            json!([
                { "cidr": "0.0.0.0/0", "except": ["10.244.1.0/24", "10.244.0.0/23"] },
                { "cidr": "10.244.3.7/23" },
                { "cidr": "::/0", "except": ["fd44:4::2/128"] },
            ]),
        );
        let both = json!({ "podSelector": pods, "namespaceSelector": namespaces });
        pick(rng, json!([{ "podSelector": pods }, { "namespaceSelector": namespaces }, both, { "ipBlock": block }]))
    });
    let ports = some(rng, 2, |rng| {
        let mut port = pick(rng, json!([{}, { "port": 80 }, { "port": 70, "endPort": 81 }, { "port": "web" }]));
        port["protocol"] = pick(rng, json!(["TCP", "TCP", "UDP", "SCTP"]));
        port
    });
    json!({ side: peers, "ports": ports })
}

struct Cluster {
    namespaces: Vec<Value>,
    pods: Vec<Value>,
    policies: Vec<Value>,
}

impl Cluster {
    fn draw(rng: &mut StdRng) -> Self {
        let labels = |rng: &mut StdRng| pick(rng, json!([{}, { "k": "a" }, { "k": "b" }]));
        let namespace = |rng: &mut StdRng| pick(rng, json!(["x", "x", "y"]));
        let namespaces = ["x", "y"].map(|name| json!({ "metadata": { "name": name, "labels": labels(rng) } })).into();
        let pods = Vec::from_iter((0..PODS).map(|pod| {
            let (protocol, number) = PORTS.choose(rng).unwrap();
            let ports =
                json!([{ "name": pick(rng, json!(["web", "other"])), "protocol": protocol, "containerPort": number }]);
            let node = if pod < LOCAL { "here" } else { "there" };
            json!({
                "metadata": { "name": format!("pod{pod}"), "namespace": namespace(rng), "labels": labels(rng) },
                "spec": { "nodeName": node, "containers": [{ "name": "main", "ports": ports }] },
                "status": { "podIPs": addresses(pod).map(|ip| json!({ "ip": ip })) },
            })
        }));
        let policies = some(rng, 4, |rng| {
            let spec = json!({
                "podSelector": draw_selector(rng),
                "policyTypes": pick(rng, json!([["Ingress"], ["Egress"], ["Ingress", "Egress"]])),
                "ingress": some(rng, 2, |rng| draw_rule(rng, "from")),
                "egress": some(rng, 2, |rng| draw_rule(rng, "to")),
            });
            json!({ "metadata": { "namespace": namespace(rng) }, "spec": spec })
        });
        Self { namespaces, pods, policies }
    }

    fn script(&self) -> String {
        fn typed<T: serde::de::DeserializeOwned>(objects: &[Value]) -> Vec<T> {
            from_value(objects.into()).unwrap()
        }
        lockstep_netpol::ruleset("here", &typed(&self.pods), &typed(&self.namespaces), &typed(&self.policies))
    }

    /// Whether the policies on `own` let it talk with `other`. `receiver` is one of the two.
    fn lets(
        &self,
        [kind, key, side]: [&str; 3],
        [own, other, receiver]: [usize; 3],
        version: usize,
        port: (&str, i64),
    ) -> bool {
        let (address, named) = (&addresses(other)[version], &self.pods[receiver]["spec"]["containers"][0]["ports"][0]);
        let (is_local, own, other) = (own < LOCAL, &self.pods[own]["metadata"], &self.pods[other]["metadata"]);
        let others_namespace =
            self.namespaces.iter().map(|it| &it["metadata"]).find(|it| it["name"] == other["namespace"]);
        let is_peer = |peer: &Value| match (&peer["ipBlock"], &peer["namespaceSelector"]) {
            (Value::Null, Value::Null) => {
                own["namespace"] == other["namespace"] && selects(&peer["podSelector"], other)
            }
            (Value::Null, namespaces) => {
                selects(namespaces, others_namespace.unwrap()) && selects(&peer["podSelector"], other)
            }
            (block, _) => {
                is_within(address, &block["cidr"]) && !items(&block["except"]).any(|it| is_within(address, it))
            }
        };
        let is_port = |it: &Value| {
            it["protocol"] == port.0
                && match (&it["port"], it["port"].as_i64()) {
                    (Value::Null, _) => true,
                    (_, Some(first)) => (first..=it["endPort"].as_i64().unwrap_or(first)).contains(&port.1),
                    (name, None) => named == &json!({ "name": name, "protocol": port.0, "containerPort": port.1 }),
                }
        };
        let specs =
            self.policies.iter().filter(|it| it["metadata"]["namespace"] == own["namespace"]).map(|it| &it["spec"]);
        let specs = Vec::from_iter(
            specs.filter(|it| selects(&it["podSelector"], own) && items(&it["policyTypes"]).any(|it| it == kind)),
        );
        let allows = |rule: &Value| {
            (rule[side] == json!([]) || items(&rule[side]).any(is_peer))
                && (rule["ports"] == json!([]) || items(&rule["ports"]).any(is_port))
        };
        !is_local || specs.is_empty() || specs.iter().any(|it| items(&it[key]).any(allows))
    }
}

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

fn selects(selector: &Value, object: &Value) -> bool {
    let (label, expression) = (&object["labels"]["k"], &selector["matchExpressions"][0]);
    match expression["operator"].as_str() {
        Some("In") => label == &expression["values"][0],
        Some("NotIn") => label != &expression["values"][0],
        Some(presence) => label.is_null() == (presence == "DoesNotExist"),
        None => selector["matchLabels"].is_null() || label == &selector["matchLabels"]["k"],
    }
}

fn is_within(address: &str, range: &Value) -> bool {
    let bits = |text: &str| match text.parse().unwrap() {
        IpAddr::V4(it) => format!("4{:032b}", it.to_bits()),
        IpAddr::V6(it) => format!("6{:0128b}", it.to_bits()),
    };
    let (start, length) = range.as_str().unwrap().split_once('/').unwrap();
    bits(address).starts_with(&bits(start)[..=length.parse().unwrap()])
}

#[test]
fn drawn_policies_pass_exactly_the_packets_that_kubernetes_allows() {
    let mut rng = StdRng::seed_from_u64(std::env::var("TEST_SEED").unwrap().parse().unwrap());
    let mut clusters = Vec::from_iter((0..CASES).map(|_| Cluster::draw(&mut rng)));
    // The last has a pod that already runs, though the API does not have its address yet.
    let deny = json!({ "podSelector": { "matchLabels": { "k": "new" } }, "policyTypes": ["Ingress", "Egress"] });
    clusters[CASES - 1].policies = vec![json!({ "metadata": { "namespace": "x" }, "spec": deny })];
    clusters[CASES - 1].pods[0]["metadata"] = json!({ "name": "pod0", "namespace": "x", "labels": { "k": "new" } });
    clusters[CASES - 1].pods[0]["status"] = json!({});

    let all = itertools::iproduct!(0..PODS, 0..PODS, 0..2, PORTS);
    let probes = Vec::from_iter(all.filter(|(from, to, ..)| from != to));
    let given = json!({
        "links": Vec::from_iter((0..PODS).map(|pod| format!("{}{pod}", if pod < LOCAL { "veth" } else { "far" }))),
        "probes": Vec::from_iter(probes.iter().map(|&(from, to, version, port)| (from, to, addresses(to)[version].clone(), port.0, port.1))),
        "scripts": Vec::from_iter(clusters.iter().map(Cluster::script)),
    });
    let (scratch, program) = (Scratch::new(), repository("crates/cli/tests/members/policed_node.py"));
    let files = format!("files = {{ '/node.py' = {program:?}, '/cases.json' = 'cases.json' }}");
    let episode = format!("limit = '1d'\n{}{files}", verdict_member("node", &["python3", "/node.py"]));
    scratch.write("cases.json", given.to_string()).run(&episode, &[]).exits(0);

    let printed = scratch.stdout("episode", "node");
    assert_eq!(printed.lines().count(), CASES);
    for (cluster, answers) in clusters.iter().zip(printed.lines()) {
        for (&(from, to, version, port), answer) in itertools::zip_eq(&probes, answers.chars()) {
            let is_allowed = cluster.lets(["Egress", "egress", "to"], [from, to, to], version, port)
                && cluster.lets(["Ingress", "ingress", "from"], [to, from, to], version, port);
            assert_eq!(
                answer == '1',
                is_allowed,
                "{from} to {} {port:?}:\n{}",
                addresses(to)[version],
                cluster.script()
            );
        }
    }
    let refused = printed.matches('0').count();
    assert!(refused > printed.len() / 20 && refused < printed.len() / 2, "{refused} probes got no answer");
}
