//! What is wrong with pods: by their objects, or with no API server by what their nodes' runtimes have on disk.

use super::{Events, Finding, Kind, condition, counted, full_name, items, text};
use crate::{Cluster, ContainerLog, cluster::uid_on_node};
use itertools::Itertools;
use serde_json::Value;

const PULL_FAILURES: [&str; 4] = ["ErrImagePull", "ImagePullBackOff", "ErrImageNeverPull", "InvalidImageName"];
const ON_ITS_WAY: [&str; 2] = ["ContainerCreating", "PodInitializing"];
/// The runtime's reason for the end of a container whose node lost power.
const WENT_WITH_NODE: &str = "Unknown";

pub fn findings<'a>(cluster: &'a Cluster, events: &Events) -> Vec<Finding<'a>> {
    let by_container = cluster.logs.iter().into_group_map_by(|log| (&*log.uid, &*log.container));
    let Some(pods) = &cluster.pods else {
        return by_container.into_values().sorted().filter_map(|starts| from_disk(&starts)).collect();
    };
    let mut findings = Vec::new();
    // The containers of a pod that is being deleted are meant to end, and so are the sidecars of one that is done.
    let is_over =
        |pod: &Value| !pod["metadata"]["deletionTimestamp"].is_null() || pod["status"]["phase"] == "Succeeded";
    for pod in pods.iter().filter(|pod| !is_over(pod)) {
        let (metadata, status) = (&pod["metadata"], &pod["status"]);
        let containers = ["initContainerStatuses", "containerStatuses"].map(|key| items(&status[key])).concat();
        let of_container = |container: &Value| {
            let (name, starts) =
                (text(&container["name"]), by_container.get(&(uid_on_node(pod), text(&container["name"]))));
            let finding = from_status(pod, container, starts.map_or(&[], Vec::as_slice), events)?;
            Some((name.to_owned(), finding))
        };
        let whole = of_whole_pod(pod).map(|finding| vec![(String::new(), finding)]);
        for (container, finding) in whole.unwrap_or_else(|| containers.iter().filter_map(of_container).collect()) {
            let which =
                if containers.len() > 1 && !container.is_empty() { format!(" ({container})") } else { <_>::default() };
            let owner = metadata["ownerReferences"][0]["uid"].as_str().unwrap_or(text(&metadata["uid"]));
            let text = format!("pod {}{which} {}", full_name(metadata), finding.text);
            findings.push(Finding {
                text,
                group: format!("{} {owner} {container}", super::text(&metadata["namespace"])),
                ..finding
            });
        }
    }
    findings.sort_by(|one, other| one.text.cmp(&other.text));
    findings
}

fn of_whole_pod<'a>(pod: &Value) -> Option<Finding<'a>> {
    let (scheduled, status) = (condition(pod, "PodScheduled"), &pod["status"]);
    if scheduled["status"] == "False" {
        return Some(Finding::new(Kind::Scheduling, "cannot be scheduled".to_owned(), scheduled["message"].as_str()));
    }
    let reason = status["reason"].as_str().filter(|_| status["phase"] == "Failed")?;
    Some(Finding::new(Kind::Start, format!("has failed: {reason}"), status["message"].as_str()))
}

/// `starts` has the container's logs, oldest first.
fn from_status<'a>(pod: &Value, status: &Value, starts: &[&'a ContainerLog], events: &Events) -> Option<Finding<'a>> {
    let (state, restarts) = (&status["state"], status["restartCount"].as_u64().unwrap_or(0));
    let (waiting, is_ready) = (text(&state["waiting"]["reason"]), status["ready"] == true);
    if PULL_FAILURES.contains(&waiting) {
        let said = format!("cannot pull {}: {waiting}", text(&status["image"]));
        return Some(Finding::new(Kind::Image, said, state["waiting"]["message"].as_str()));
    } else if !["", "CrashLoopBackOff"].contains(&waiting) && !ON_ITS_WAY.contains(&waiting) {
        return Some(Finding::new(
            Kind::Start,
            format!("cannot start: {waiting}"),
            state["waiting"]["message"].as_str(),
        ));
    }
    let has_ended = state["terminated"].is_object();
    let end = if has_ended { &state["terminated"] } else { &status["lastState"]["terminated"] };
    let (code, reason) = (end["exitCode"].as_i64().unwrap_or(0), text(&end["reason"]));
    // A server that exits with 0 is started again and again too, and mostly waits for that as `terminated`.
    let is_server =
        pod["spec"]["restartPolicy"] == "Always" && items(&pod["status"]["containerStatuses"]).contains(status);
    if waiting == "CrashLoopBackOff" || has_crashed(code, reason) || is_server && has_ended && code == 0 {
        // Its next start may have begun, and have nothing to say yet.
        let crashed = restarts.saturating_sub(state["running"].is_object().into());
        let log = starts.iter().rfind(|log| log.restarts <= crashed).or(starts.first()).copied();
        let mut finding = crash(code, reason, restarts, is_ready.then_some("is ready again"), log);
        finding.text += if waiting == "CrashLoopBackOff" { ", and is in CrashLoopBackOff" } else { "" };
        finding.lines.extend(end["message"].as_str().map(str::to_owned));
        return Some(finding);
    }
    let warning = events.last_warning(pod, text(&status["name"]));
    if state["running"].is_object() && !is_ready {
        let finding = Finding::new(Kind::Readiness, "is running, and not ready".to_owned(), warning);
        return Some(Finding { log: starts.last().copied(), ..finding });
    }
    // All of a pod's containers wait for its volumes and its network, so one stands for them.
    let first = pod["status"]["initContainerStatuses"].get(0).unwrap_or(&pod["status"]["containerStatuses"][0]);
    (ON_ITS_WAY.contains(&waiting) && status == first && warning.is_some())
        .then(|| Finding::new(Kind::Start, format!("has not started: {waiting}"), warning))
}

fn from_disk<'a>(starts: &[&'a ContainerLog]) -> Option<Finding<'a>> {
    let (last, (log, (code, reason))) =
        (starts.last()?, starts.iter().rev().find_map(|log| Some((*log, log.exit.as_ref()?)))?);
    let back = last.exit.is_none().then_some("ran again");
    let finding = has_crashed(*code, reason).then(|| crash(*code, reason, last.restarts, back, Some(log)))?;
    let text = format!("pod {}/{} ({}) {}", log.namespace, log.pod, log.container, finding.text);
    Some(Finding { group: text.clone(), text, ..finding })
}

fn has_crashed(code: i64, reason: &str) -> bool {
    reason == "OOMKilled" || code != 0 && reason != WENT_WITH_NODE
}

/// `back` says how far it is known to have recovered.
fn crash<'a>(code: i64, reason: &str, restarts: u64, back: Option<&str>, log: Option<&'a ContainerLog>) -> Finding<'a> {
    let (kind, what) = match reason {
        "OOMKilled" => (Kind::Memory, "was killed for memory (OOMKilled)".to_owned()),
        _ => (Kind::Crash, format!("exited with {code}")),
    };
    let (kind, text) = match (restarts, back) {
        (0, _) => (kind, what),
        (_, None) => (kind, format!("is crashing ({}): it {what}", counted(restarts, "restart"))),
        (_, Some(back)) => (Kind::Restart, format!("{what}, and {back} after {}", counted(restarts, "restart"))),
    };
    Finding { log, ..Finding::new(kind, text, [""; 0]) }
}
