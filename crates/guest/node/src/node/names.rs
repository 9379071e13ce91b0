//! Lets pods look up the episode's members.

use super::despite_disk;
use crate::{api::PAUSE, programs};
use anyhow::{Context, Result};
use k8s_openapi::api::{
    apps::v1::Deployment,
    core::v1::{ConfigMap, Pod},
};
use kube::{
    Api, Client,
    api::{ListParams, PostParams},
};
use lockstep_node_plan::PODS_RESOLV_CONF;
use std::{collections::HashSet, net::Ipv4Addr};
use tokio::{net::UdpSocket, time::timeout};

/// The member's own name server. It answers at once, and only on loopback.
const MEMBERS_NAME_SERVER: (Ipv4Addr, u16) = (Ipv4Addr::new(127, 0, 0, 53), 53);

/// Passes queries that reach the node's address on to that server.
pub async fn relay(address: Ipv4Addr) -> Result<()> {
    despite_disk(async || programs::write(PODS_RESOLV_CONF, format!("nameserver {address}\n"))).await?;
    let (socket, mut packet) = (UdpSocket::bind((address, 53)).await?, [0; 4096]);
    loop {
        let mut pass_one = async || {
            let (bytes, asker) = socket.recv_from(&mut packet).await?;
            let upstream = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?;
            upstream.send_to(&packet[..bytes], MEMBERS_NAME_SERVER).await?;
            let bytes = timeout(PAUSE, upstream.recv(&mut packet)).await??;
            socket.send_to(&packet[..bytes], asker).await
        };
        // Whoever asked will ask again.
        let _ = pass_one().await;
    }
}

/// All of CoreDNS's pods begin on the first machine. kubeadm's manual has them restarted once there is another.
pub async fn spread_servers(client: &Client) -> Result<()> {
    let servers = ListParams::default().labels("k8s-app=kube-dns");
    let pods = Api::<Pod>::namespaced(client.clone(), "kube-system").list(&servers).await?;
    let staying = pods.iter().filter(|pod| pod.metadata.deletion_timestamp.is_none());
    if HashSet::<_>::from_iter(staying.filter_map(|pod| pod.spec.as_ref()?.node_name.as_ref())).len() < 2 {
        Api::<Deployment>::namespaced(client.clone(), "kube-system").restart("coredns").await?;
    }
    Ok(())
}

/// kubeadm turns CoreDNS's cache off for the cluster's names, in words that CoreDNS has known only since 1.10. An earlier one gets no cache.
pub async fn suit_corefile(client: &Client, version: &str) -> Result<()> {
    if Vec::from_iter(version.split('.').flat_map(str::parse::<u32>)) >= vec![1, 10] {
        return Ok(());
    }
    let maps = Api::<ConfigMap>::namespaced(client.clone(), "kube-system");
    let Some(mut map) = maps.get_opt("coredns").await? else { return Ok(()) };
    let corefile = map.data.as_mut().and_then(|data| data.get_mut("Corefile")).context("CoreDNS has no Corefile")?;
    if let Some((before, cache)) = corefile.split_once("cache 30 {")
        && let Some((_, after)) = cache.split_once('}')
    {
        *corefile = format!("{}{after}", before.trim_end());
        maps.replace("coredns", &PostParams::default(), &map).await?;
    }
    Ok(())
}
