//! The steps of `install`.

use crate::programs::{self, ask};
use anyhow::{Context, Result, ensure};
use lockstep_node_plan::{Action, Step};
use serde_json::Value;
use tokio::{
    process::Command,
    time::{Duration, Instant, sleep},
};

const TIMEOUT: [&str; 2] = ["--timeout", "5m"];
const PATIENCE: Duration = Duration::from_secs(5 * 60);

pub async fn run(step: &Step) -> Result<()> {
    std::fs::create_dir_all(&step.folder)?;
    let command = |program: &str, arguments: &[&str], namespace: Option<&str>| {
        let mut command = programs::command(program, arguments);
        command.args(namespace.iter().flat_map(|name| ["--namespace", name])).current_dir(&step.folder);
        command
    };
    match &step.action {
        Action::Apply { path, is_kustomization, namespace, waits } => {
            let mut apply = command("kubectl", &["apply", "--server-side", "--output", "json"], namespace.as_deref());
            apply.args(if *is_kustomization { &["--kustomize"][..] } else { &["--recursive", "--filename"] }).arg(path);
            let applied: Value = serde_json::from_str(&ask(&mut apply, b"").await?)?;
            for object in applied["items"].as_array().map_or(std::slice::from_ref(&applied), Vec::as_slice) {
                let [kind, name] =
                    [&object["kind"], &object["metadata"]["name"]].map(|it| it.as_str().unwrap_or_default());
                println!("{kind}/{name} applied");
                let (title, namespace) = (format!("{kind}/{name}"), object["metadata"]["namespace"].as_str());
                match way_to_await(object).filter(|_| *waits) {
                    // `rollout status` refuses this strategy.
                    Some(_) if object["spec"]["updateStrategy"]["type"] == "OnDelete" => {
                        await_replicas(&mut command("kubectl", &["get", "--output", "json", &title], namespace)).await
                    }
                    Some(wait) => {
                        ask(command("kubectl", wait, namespace).arg(&title).args(TIMEOUT), b"").await.map(drop)
                    }
                    None => Ok(()),
                }
                .context(title)?;
            }
            Ok(())
        }
        Action::Helm { chart, release, namespace, values, set, waits } => {
            let mut helm = command("helm", &["install", "--create-namespace"], namespace.as_deref());
            helm.args(values.iter().flat_map(|path| ["--values", path]));
            helm.args(set.iter().map(|(key, value)| format!("--set={key}={}", for_helm(value))));
            print!(
                "{}",
                ask(helm.args(waits.then_some("--wait")).args(TIMEOUT).args(["--", release, chart]), b"").await?
            );
            Ok(())
        }
        Action::Run(words) => {
            lockstep_suite_plan::times::restore()?;
            programs::run(command(&words[0], &[], None).args(&words[1..])).await
        }
    }
}

/// A value in braces is Helm's list. Any other is one value, though Helm would begin another key at a comma.
fn for_helm(value: &str) -> String {
    if value.starts_with('{') { value.to_owned() } else { value.replace('\\', "\\\\").replace(',', "\\,") }
}

/// Waits until all pods of the StatefulSet or DaemonSet that `get` prints are ready.
async fn await_replicas(get: &mut Command) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let object: Value = serde_json::from_str(&ask(get, b"").await?)?;
        let count = |pointer| object.pointer(pointer).and_then(Value::as_u64).unwrap_or(0);
        let [ready, wanted] = match object["kind"] == "DaemonSet" {
            true => ["/status/numberReady", "/status/desiredNumberScheduled"].map(count),
            false => ["/status/readyReplicas", "/spec/replicas"].map(count),
        };
        if count("/status/observedGeneration") >= count("/metadata/generation") && ready >= wanted {
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "only {ready} of {wanted} pods were ready after {}", TIMEOUT[1]);
        sleep(Duration::from_secs(2)).await;
    }
}

/// The arguments with which kubectl waits until an object can be used, if it is of a kind that takes time.
fn way_to_await(object: &Value) -> Option<&'static [&'static str]> {
    match (object["apiVersion"].as_str()?, object["kind"].as_str()?) {
        ("apiextensions.k8s.io/v1", "CustomResourceDefinition") => Some(&["wait", "--for", "condition=Established"]),
        ("apps/v1", "Deployment" | "DaemonSet" | "StatefulSet") => Some(&["rollout", "status"]),
        _ => None,
    }
}
