//! `lockstep logs --pod`: pods' logs, from the evidence of a failure.

use super::Results;
use crate::{
    exit::{Exit, Result},
    print::{Printer, harmless},
};
use itertools::Itertools;
use lockstep_evidence::{Cluster, ContainerLog, Selector};
use std::io::{self, BufWriter, IsTerminal, Write};

const PODS_NAMED: usize = 30;

/// Prints each start of each container in turn, oldest first.
pub async fn print(results: &Results, selector: &Selector, has_dates: bool, printer: Printer) -> Result<()> {
    let download;
    let cluster = Cluster::read(match results {
        Results::Folder(folder) => folder.path(),
        Results::Farm(client, id) => {
            download = lockstep_packing::private::temporary_folder()?;
            client.save_output(*id, download.path()).await?;
            download.path()
        }
    });
    let logs = Vec::from_iter(cluster.logs.iter().filter(|log| selector.matches(&cluster, log)));
    if logs.is_empty() {
        return Err(Exit::BAD_INPUT.because(why_none(&cluster)));
    }
    let (mut out, is_terminal) = (BufWriter::new(io::stdout().lock()), io::stdout().is_terminal());
    for log in logs {
        let ContainerLog { namespace, pod, container, restarts, node, .. } = log;
        if !printer.json {
            let end = log.exit.iter().map(|(code, _)| format!(", exited with {code}")).join("");
            let heading =
                format!("{namespace}/{pod} ({container}) on {node}, start {}{end}", restarts.saturating_add(1));
            writeln!(out, "==> {} <==", harmless(&heading))?;
        }
        for line in log.lines() {
            let text = if is_terminal { harmless(&line.text) } else { line.text.as_str().into() };
            match (printer.json, has_dates) {
                (true, _) => writeln!(
                    out,
                    "{}",
                    serde_json::json!({
                        "namespace": namespace, "pod": pod, "container": container, "restarts": restarts, "node": node,
                        "date": line.date, "stream": line.stream, "text": line.text,
                    })
                ),
                (false, true) => writeln!(out, "{} {text}", harmless(&line.date)),
                (false, false) => writeln!(out, "{text}"),
            }?;
        }
    }
    Ok(out.flush()?)
}

fn why_none(cluster: &Cluster) -> String {
    if cluster.logs.is_empty() {
        return "these results have no pods' logs, which are collected when a Kubernetes cluster fails or times out\n \
                help: `lockstep kubectl DIR -- logs POD` asks a replay of any run"
            .to_owned();
    }
    let why = "no such pod has a log, and a container that never started has none";
    let pods = cluster.logs.iter().sorted_by_key(|log| log.namespace == "kube-system");
    let mut names = pods.map(|log| format!("{}/{}", log.namespace, log.pod)).unique();
    let named = names.by_ref().take(PODS_NAMED).join(", ");
    format!(
        "{why}\n help: these have logs: {}{}",
        harmless(&named),
        if names.next().is_some() { ", and more" } else { "" }
    )
}
