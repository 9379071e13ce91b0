//! Enforces NetworkPolicy on a node, from before a new pod's first packet.

use super::{
    network,
    plugin::{NewPod, READY},
    pulling,
};
use crate::api::{self, PAUSE, Watched};
use anyhow::{Context, Result};
use futures_util::{StreamExt, future::OptionFuture, stream};
use k8s_openapi::api::{
    core::v1::{Namespace, Pod, PodIP},
    networking::v1::NetworkPolicy,
};
use kube::{Api, Client, ResourceExt, api::ListParams, runtime::watcher};
use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{UnixListener, UnixStream},
    sync::{Mutex, OnceCell},
    time::timeout,
    try_join,
};

#[derive(Clone)]
struct Sources<'a> {
    client: &'a Client,
    policies: Watched<NetworkPolicy>,
    /// Only this node's until the cluster has had a policy, since N nodes that watch all pods cost the square of N.
    pods: Watched<Pod>,
    /// None until then.
    namespaces: Option<Watched<Namespace>>,
    /// The wider watches, which the first to need them starts.
    peers: &'a OnceCell<(Watched<Pod>, Watched<Namespace>)>,
}

struct Rules {
    /// The addresses that this node has given its pods, by their uids. A pod's status lags behind.
    addresses: HashMap<String, Vec<String>>,
    /// The script that this process has last applied. The rules of one that has crashed stay until its first.
    in_force: String,
}

fn owned<K: Clone>(all: Vec<Arc<K>>) -> Vec<K> {
    all.into_iter().map(Arc::unwrap_or_clone).collect()
}

impl Rules {
    async fn update(&mut self, node: &str, sources: &mut Sources<'_>) -> Result<()> {
        let policies = sources.policies().await?;
        let (pods, namespaces) =
            (sources.pods.all(), sources.namespaces.as_mut().map(Watched::all).unwrap_or_default());
        self.addresses.retain(|uid, _| pods.iter().any(|pod| pod.metadata.uid.as_ref() == Some(uid)));
        let mut pods = if policies.is_empty() { Vec::new() } else { owned(pods) };
        for pod in &mut pods {
            if let Some(addresses) = pod.metadata.uid.as_ref().and_then(|uid| self.addresses.get(uid)) {
                let status = pod.status.get_or_insert_default();
                // They may still say that it has no sandbox.
                status.conditions = None;
                status.pod_ip = addresses.first().cloned();
                status.pod_ips = Some(addresses.iter().map(|ip| PodIP { ip: ip.clone() }).collect());
            }
        }
        let script = lockstep_netpol::ruleset(node, &pods, &owned(namespaces), &owned(policies));
        if self.in_force != script {
            network::apply_rules(&script).await.context("cannot enforce the network policies")?;
            self.in_force = script;
        }
        Ok(())
    }
}

impl Sources<'_> {
    /// If there are any, the other watches have all that they may name.
    async fn policies(&mut self) -> Result<Vec<Arc<NetworkPolicy>>> {
        let policies = self.policies.all();
        if self.namespaces.is_none() && (!policies.is_empty() || self.peers.initialized()) {
            let start = async || try_join!(Watched::new(self.client), Watched::new(self.client));
            let (pods, namespaces) = self.peers.get_or_try_init(start).await?.clone();
            (self.pods, self.namespaces) = (pods, Some(namespaces));
        }
        Ok(policies)
    }

    async fn changed(&mut self) {
        tokio::select! {
            () = self.pods.changed() => {}
            Some(()) = OptionFuture::from(self.namespaces.as_mut().map(Watched::changed)) => {}
            () = self.policies.changed() => {}
        }
    }

    /// Waits until the watches have a new pod, its namespace, and the policies that the API server has there by now.
    async fn catch_up(&mut self, node: &str, new: &NewPod) -> Result<Arc<Pod>> {
        let stored = Api::<NetworkPolicy>::namespaced(self.client.clone(), &new.namespace);
        let is_there = |namespace: Option<String>| namespace.as_ref() == Some(&new.namespace);
        let is_it = |pod: &Arc<Pod>| {
            let is_here = pod.spec.as_ref().is_some_and(|spec| spec.node_name.as_deref() == Some(node));
            is_here && is_there(pod.namespace()) && pod.name_any() == new.name
        };
        loop {
            // With no API server a pod can only be starting again, and what was last heard must do.
            let stored = timeout(PAUSE, stored.list_metadata(&ListParams::default())).await.ok().and_then(Result::ok);
            let stored = stored.map(|list| BTreeSet::from_iter(list.iter().map(ResourceExt::resource_version)));
            let policies = self.policies().await?.into_iter().filter(|policy| is_there(policy.namespace()));
            let has_policies = stored.is_none_or(|it| it == policies.map(|it| it.resource_version()).collect());
            let has_namespace =
                self.namespaces.as_mut().is_none_or(|it| it.all().iter().any(|it| it.name_any() == new.namespace));
            match self.pods.all().into_iter().find(is_it) {
                Some(pod) if has_policies && has_namespace => return Ok(pod),
                _ => _ = timeout(PAUSE, self.changed()).await,
            }
        }
    }
}

/// `new_pods` is where the CNI plugin calls.
pub async fn enforce(client: &Client, node: &str, new_pods: UnixListener) -> Result<()> {
    let own = watcher::Config::default().fields(&format!("spec.nodeName={node}"));
    let (pods, policies) = try_join!(Watched::narrowed(client, own, |_| ()), Watched::new(client))?;
    let rules = Rules { addresses: HashMap::new(), in_force: String::new() };
    let (peers, rules) = (&OnceCell::new(), Mutex::new(rules));
    let images = pulling::follow(pods.clone());
    let sources = Sources { client, policies, pods, namespaces: None, peers };
    let follow = async {
        let mut sources = sources.clone();
        loop {
            let round = rules.lock().await.update(node, &mut sources).await;
            api::rest(round, sources.changed()).await;
        }
    };
    let admit = async |plugin: &mut UnixStream| {
        let (mut sources, mut request) = (sources.clone(), Vec::new());
        plugin.read_to_end(&mut request).await?;
        let new: NewPod = serde_json::from_slice(&request)?;
        let pod = timeout(PAUSE * 15, sources.catch_up(node, &new)).await.context("the node has not heard of it")??;
        pulling::load_for(&pod).await;
        let mut rules = rules.lock().await;
        rules.addresses.extend(pod.uid().map(|uid| (uid, new.addresses)));
        rules.update(node, &mut sources).await
    };
    let calls = stream::repeat(()).then(|()| new_pods.accept()).for_each_concurrent(None, async |call| {
        let Ok((mut plugin, _)) = call else { return };
        let answer = admit(&mut plugin).await.map_or_else(|error| format!("{error:#}").into(), |()| READY.to_vec());
        // The runtime may have given up on the pod.
        let _ = plugin.write_all(&answer).await;
    });
    tokio::join!(follow, calls, images).0
}
