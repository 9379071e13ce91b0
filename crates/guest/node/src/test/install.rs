//! The steps of `install`.

use crate::programs::{self, ask};
use anyhow::{Context, Result};
use lockstep_node_plan::{Action, Step};
use serde_json::Value;

const TIMEOUT: [&str; 2] = ["--timeout", "5m"];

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
                if let Some(wait) = way_to_await(object).filter(|_| *waits) {
                    let mut wait = command("kubectl", wait, object["metadata"]["namespace"].as_str());
                    ask(wait.arg(format!("{kind}/{name}")).args(TIMEOUT), b"")
                        .await
                        .with_context(|| format!("{kind}/{name}"))?;
                }
            }
            Ok(())
        }
        Action::Helm { chart, release, namespace, values, set, waits } => {
            let mut helm = command("helm", &["install", "--create-namespace"], namespace.as_deref());
            helm.args(values.iter().flat_map(|path| ["--values", path]));
            helm.args(
                set.iter()
                    .map(|(key, value)| format!("--set={key}={}", value.replace('\\', "\\\\").replace(',', "\\,"))),
            );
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

/// The arguments with which kubectl waits until an object can be used, if it is of a kind that takes time.
fn way_to_await(object: &Value) -> Option<&'static [&'static str]> {
    match (object["apiVersion"].as_str()?, object["kind"].as_str()?) {
        ("apiextensions.k8s.io/v1", "CustomResourceDefinition") => Some(&["wait", "--for", "condition=Established"]),
        ("apps/v1", _) if object["spec"]["updateStrategy"]["type"] == "OnDelete" => None,
        ("apps/v1", "Deployment" | "DaemonSet" | "StatefulSet") => Some(&["rollout", "status"]),
        _ => None,
    }
}
