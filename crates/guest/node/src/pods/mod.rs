//! Carries out the parts of a fault for pods. An exit with 0 is the evidence that a part is done.
//!
//! One that ends a fault succeeds if the pod is gone, since nothing is then left to restore.

mod finding;
mod packets;

use crate::{
    api,
    hit_pods::Containers,
    programs::{ask, command},
};
use anyhow::{Context, Result, bail};
use k8s_openapi::api::core::v1::Pod;
use kube::{
    Api, Client,
    api::{DeleteParams, EvictParams, Preconditions},
};
use lockstep_node_plan::{
    KUBECONFIG, Plan,
    pods::{Errand, Sandbox},
};

pub async fn run(plan: &Plan, errand: Errand) -> Result<()> {
    let (Plan::Node(cluster, _) | Plan::Test(cluster, _)) = plan else { bail!("this member is no node or test") };
    let connect = async || api::connect(cluster).await.context("the cluster is not up yet");
    let pods = |client: Client, namespace: &str| Api::<Pod>::namespaced(client, namespace);
    match errand {
        Errand::Find { labels, namespace, peers, with_volumes, with_cordons } => {
            let found = finding::find(connect().await?, &labels, namespace, peers, with_volumes, with_cordons).await?;
            println!("{}", serde_json::to_string(&found)?);
        }
        Errand::Delete { namespace, name, uid } => {
            pods(connect().await?, &namespace).delete(&name, &of_this_pod(uid)).await.map_err(plainly)?;
        }
        Errand::Evict { namespace, name, uid } => {
            let params = EvictParams { delete_options: Some(of_this_pod(uid)), ..EvictParams::default() };
            pods(connect().await?, &namespace).evict(&name, &params).await.map_err(plainly)?;
        }
        Errand::Drain { node } => {
            kubectl(&["drain", &node, "--ignore-daemonsets", "--delete-emptydir-data", "--force", "--timeout=2m"])
                .await?
        }
        Errand::Uncordon { node } => kubectl(&["uncordon", &node]).await?,
        Errand::Kill { uid } => Containers::here(uid).signal("KILL").await?,
        Errand::Freeze { uid, is_frozen: true } => Containers::here(uid).signal("STOP").await?,
        Errand::Freeze { uid, is_frozen: false } => Containers::here(uid).or_none().signal("CONT").await?,
        Errand::Delay { uid, by_ns: by_ns @ 0.. } => packets::delay(&Containers::here(uid), by_ns).await?,
        Errand::Delay { uid, by_ns } => packets::delay(&Containers::here(uid).or_none(), by_ns).await?,
        Errand::AwaitDelayed { uid } => packets::await_delayed(&Containers::here(uid)).await?,
        Errand::AwaitFiltered { table } => packets::await_filtered(table).await?,
        Errand::Drop { table, uid, addresses, far, share } => {
            packets::confirm(uid, &addresses).await?;
            packets::drop_some(table, &addresses, &far, share).await?
        }
        Errand::Confirm { sandboxes } => {
            for Sandbox { uid, addresses } in sandboxes {
                packets::confirm(uid, &addresses).await?;
            }
        }
        Errand::Pass { table } => packets::pass(table).await?,
    }
    Ok(())
}

/// A later pod may have the same name.
fn of_this_pod(uid: String) -> DeleteParams {
    DeleteParams::default().preconditions(Preconditions { uid: Some(uid), resource_version: None })
}

fn plainly(error: kube::Error) -> anyhow::Error {
    match error {
        kube::Error::Api(status) => anyhow::anyhow!("the API server says {:?}", status.message),
        other => other.into(),
    }
}

async fn kubectl(arguments: &[&str]) -> Result<()> {
    ask(command("kubectl", arguments).env("KUBECONFIG", KUBECONFIG), b"").await.map(drop)
}
