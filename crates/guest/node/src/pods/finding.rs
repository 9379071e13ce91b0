//! The pods that have some labels now.

use super::plainly;
use anyhow::Result;
use k8s_openapi::api::core::v1::{Node, PersistentVolume, Pod};
use kube::{Api, Client, ResourceExt, api::ListParams};
use lockstep_node_plan::pods::{self, Found, Sandbox};
use std::net::IpAddr;

pub async fn find(
    client: Client,
    labels: &str,
    namespace: Option<String>,
    peers: Option<String>,
    with_volumes: bool,
    with_cordons: bool,
) -> Result<Found> {
    let list = async |api: Api<Pod>, labels: &str| {
        let unfinished = ListParams::default().labels(labels).fields("status.phase!=Succeeded,status.phase!=Failed");
        api.list(&unfinished).await.map(|list| list.items).map_err(plainly)
    };
    let api = namespace.map_or_else(|| Api::all(client.clone()), |name| Api::namespaced(client.clone(), &name));
    let mut matches = list(api, labels).await?;
    matches.retain(|pod| !may_be_replaced(pod));
    matches.sort_by_cached_key(|pod| (pod.namespace(), pod.name_any()));
    let mut found = Found::default();
    if let Some(labels) = peers {
        for peer in list(Api::all(client.clone()), &labels).await? {
            found.peers.extend(addresses(&peer));
            let pods::Pod { node, uids: [_, uid], addresses, .. } = describe(&peer, &[]);
            if !addresses.is_empty() {
                found.peers_sandboxes.entry(node).or_default().push(Sandbox { uid, addresses });
            }
        }
    }
    if with_cordons {
        let cordoned = ListParams::default().fields("spec.unschedulable=true");
        let nodes = Api::<Node>::all(client.clone()).list(&cordoned).await.map_err(plainly)?;
        found.cordoned.extend(nodes.iter().map(Node::name_any));
    }
    let volumes = match with_volumes {
        true => Api::<PersistentVolume>::all(client).list(&ListParams::default()).await.map_err(plainly)?.items,
        false => Vec::new(),
    };
    found.pods.extend(matches.iter().map(|pod| describe(pod, &volumes)));
    Ok(found)
}

/// A pod that is being deleted and its replacement are one replica. Only a StatefulSet is sure to wait with the second.
fn may_be_replaced(pod: &Pod) -> bool {
    pod.metadata.deletion_timestamp.is_some() && pod.owner_references().iter().all(|owner| owner.kind != "StatefulSet")
}

fn describe(pod: &Pod, volumes: &[PersistentVolume]) -> pods::Pod {
    let (spec, namespace) = (pod.spec.clone().unwrap_or_default(), pod.namespace().unwrap_or_default());
    let mut statuses = pod.status.iter().flat_map(|status| &status.container_statuses).flatten();
    let has_container = statuses.any(|status| status.state.as_ref().is_some_and(|state| state.running.is_some()));
    let claims = spec.volumes.iter().flatten().flat_map(|volume| &volume.persistent_volume_claim);
    let folder_of = |claim: &str| {
        let volume = volumes.iter().flat_map(|volume| &volume.spec).find(|volume| {
            let its = volume.claim_ref.clone().unwrap_or_default();
            its.name.as_deref() == Some(claim) && its.namespace.as_ref() == Some(&namespace)
        })?;
        volume.host_path.as_ref().map(|it| &it.path).or(volume.local.as_ref().map(|it| &it.path)).cloned()
    };
    pods::Pod {
        name: pod.name_any(),
        uids: [pod.uid().unwrap_or_default(), crate::hit_pods::runtime_uid(pod)],
        is_running: has_container && pod.metadata.deletion_timestamp.is_none(),
        addresses: addresses(pod).filter(|_| spec.host_network != Some(true)).collect(),
        volumes: claims.filter_map(|claim| folder_of(&claim.claim_name)).collect(),
        node: spec.node_name.unwrap_or_default(),
        namespace,
    }
}

fn addresses(pod: &Pod) -> impl Iterator<Item = IpAddr> {
    pod.status.iter().flat_map(|status| &status.pod_ips).flatten().flat_map(|address| address.ip.parse())
}
