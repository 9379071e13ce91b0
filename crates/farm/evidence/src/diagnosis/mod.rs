//! What is wrong in a Kubernetes cluster. It does no I/O, and says only what Kubernetes or a node's runtime has recorded.

mod pods;
#[cfg(test)]
mod tests;

use crate::{Cluster, ContainerLog};
use itertools::Itertools;
use lockstep_record::Clue;
use serde_json::Value;
use std::collections::BTreeMap;

/// In the order in which they are shown: what others suffer from comes before those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Kind {
    Api,
    Node,
    Image,
    Memory,
    Crash,
    Start,
    Webhook,
    Claim,
    Scheduling,
    Creation,
    Readiness,
    /// A container that has crashed, and is ready again.
    Restart,
    Denial,
}

struct Finding<'a> {
    kind: Kind,
    /// Of the findings with one kind and one of these, only the first is shown.
    group: String,
    text: String,
    /// Its last lines come first.
    log: Option<&'a ContainerLog>,
    lines: Vec<String>,
}

impl Finding<'_> {
    fn new(kind: Kind, text: String, lines: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { kind, group: text.clone(), text, log: None, lines: lines.into_iter().map(Into::into).collect() }
    }
}

pub fn diagnose(cluster: &Cluster, last_lines: &dyn Fn(&ContainerLog) -> Vec<String>) -> Vec<Clue> {
    let silent = cluster.api_errors.iter().map(|(node, error)| {
        Finding::new(Kind::Api, format!("the API server on {node} does not answer"), error.lines().last())
    });
    let events = Events::of(&cluster.events);
    let findings = silent
        .chain(cluster.nodes.iter().filter_map(unready_node))
        .chain(pods::findings(cluster, &events))
        .chain(cluster.claims.iter().filter_map(|claim| pending_claim(claim, &events)))
        .chain(events.0.values().filter_map(|events| failed_creation(events)))
        .chain(webhooks(cluster, last_lines));
    let groups = findings.into_group_map_by(|finding| (finding.kind, finding.group.clone()));
    let clue = |(_, mut alike): (_, Vec<Finding>)| {
        let (Finding { kind, text, log, lines, .. }, others) = (alike.swap_remove(0), alike.len());
        Clue {
            kind: format!("{kind:?}").to_lowercase(),
            text: if others == 0 { text } else { format!("{text} (and {others} more like it)") },
            lines: log.map(last_lines).into_iter().flatten().chain(lines).collect(),
        }
    };
    BTreeMap::from_iter(groups).into_iter().map(clue).collect()
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

fn items(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

/// `NAMESPACE/NAME`, of an object's `metadata` or of a reference to it.
fn full_name(metadata: &Value) -> String {
    format!("{}/{}", text(&metadata["namespace"]), text(&metadata["name"]))
}

fn condition<'a>(object: &'a Value, name: &str) -> &'a Value {
    items(&object["status"]["conditions"]).iter().find(|it| it["type"] == name).unwrap_or(&Value::Null)
}

fn counted(count: u64, thing: &str) -> String {
    format!("{count} {thing}{}", if count == 1 { "" } else { "s" })
}

/// By their objects' uids, oldest first.
struct Events<'a>(BTreeMap<&'a str, Vec<&'a Value>>);

impl<'a> Events<'a> {
    fn of(events: &'a [Value]) -> Self {
        // Dates are whole seconds, and a later change has a higher version.
        let version = |event: &&Value| text(&event["metadata"]["resourceVersion"]).parse::<u64>().ok();
        let groups = events.iter().sorted_by_key(version).into_group_map_by(|it| text(&it["involvedObject"]["uid"]));
        Self(groups.into_iter().collect())
    }

    fn about(&self, object: &Value) -> impl DoubleEndedIterator<Item = &'a Value> {
        self.0.get(text(&object["metadata"]["uid"])).into_iter().flatten().copied()
    }

    /// It passes over those that are about another of a pod's containers.
    fn last_warning(&self, object: &Value, container: &str) -> Option<&'a str> {
        let is_its = |path: &str| path.is_empty() || path.ends_with(&format!("{{{container}}}"));
        let mut warnings = self.about(object).filter(|event| event["type"] == "Warning");
        warnings.rfind(|event| is_its(text(&event["involvedObject"]["fieldPath"]))).map(|event| text(&event["message"]))
    }
}

fn unready_node<'a>(node: &Value) -> Option<Finding<'a>> {
    let (ready, name) = (condition(node, "Ready"), text(&node["metadata"]["name"]));
    (ready["status"] != "True")
        .then(|| Finding::new(Kind::Node, format!("node {name} is not ready"), ready["message"].as_str()))
}

fn pending_claim<'a>(claim: &Value, events: &Events) -> Option<Finding<'a>> {
    let why = events.last_warning(claim, "").or_else(|| events.about(claim).last()?["message"].as_str());
    let said = format!("claim {} is pending", full_name(&claim["metadata"]));
    (claim["status"]["phase"] == "Pending").then(|| Finding::new(Kind::Claim, said, why))
}

/// A controller whose last try at making a pod has failed.
fn failed_creation<'a>(events: &[&Value]) -> Option<Finding<'a>> {
    let last = events.iter().rfind(|event| ["FailedCreate", "SuccessfulCreate"].contains(&text(&event["reason"])))?;
    let owner = &last["involvedObject"];
    let said = format!("{} {} could not make a pod", text(&owner["kind"]), full_name(owner));
    (last["reason"] == "FailedCreate").then(|| Finding::new(Kind::Creation, said, last["message"].as_str()))
}

fn webhooks<'a>(cluster: &Cluster, last_lines: &dyn Fn(&ContainerLog) -> Vec<String>) -> Vec<Finding<'a>> {
    fn read(line: &str) -> Option<((&str, bool), u64)> {
        let (labels, count) = line.split_once('{')?.1.rsplit_once("} ")?;
        let label =
            |key| labels.split(',').find_map(|pair| pair.strip_prefix(key)?.strip_prefix("=\"")?.strip_suffix('"'));
        Some(((label("name")?, label("error_type")? == "no_error"), count.parse::<f64>().ok()? as u64))
    }
    let counts =
        cluster.webhooks.lines().filter_map(read).into_grouping_map().reduce(|sum, _, more| sum.saturating_add(more));
    if counts.is_empty() {
        return Vec::new();
    }
    let servers = cluster.logs.iter().filter(|log| log.namespace == "kube-system" && log.container == "kube-apiserver");
    let events = cluster.events.iter().map(|event| text(&event["message"]).to_owned());
    let said = Vec::from_iter(events.chain(servers.flat_map(last_lines)));
    let finding = |((name, has_answered), count)| {
        let requests = counted(count, "request");
        if has_answered {
            return Finding::new(Kind::Denial, format!("webhook {name} denied {requests}"), [""; 0]);
        }
        let call = format!("failed calling webhook \"{name}\": ");
        let why = said.iter().rev().find_map(|line| Some(line.split_once(&call)?.1));
        Finding::new(Kind::Webhook, format!("webhook {name} could not be called, for {requests}"), why)
    };
    counts.into_iter().map(finding).collect()
}
