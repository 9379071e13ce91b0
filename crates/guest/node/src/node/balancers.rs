//! Gives each `LoadBalancer` Service an address. kube-proxy on any node then passes on what is sent there.

use crate::api::{self, Watched, unless_done};
use anyhow::Result;
use k8s_openapi::api::core::v1::Service;
use kube::{
    Api, Client, ResourceExt,
    api::{Patch, PatchParams},
};
use lockstep_node_plan::BALANCERS_SUBNET;
use serde_json::json;
use std::{collections::HashSet, net::Ipv4Addr, sync::Arc};

fn addresses(service: &Service) -> impl Iterator<Item = &String> {
    let ingress =
        service.status.iter().flat_map(|status| &status.load_balancer).flat_map(|it| it.ingress.iter().flatten());
    ingress.flat_map(|point| &point.ip)
}

/// The first that wants an address, with one that is free. It ends as the Service's cluster IP does, if it can.
fn next(services: &[Arc<Service>]) -> Option<(&Service, Ipv4Addr)> {
    let cluster_ip = |service: &Service| {
        let spec = service
            .spec
            .as_ref()
            .filter(|it| it.type_.as_deref() == Some("LoadBalancer") && it.load_balancer_class.is_none());
        spec?.cluster_ips.as_ref()?.iter().find_map(|address| address.parse::<Ipv4Addr>().ok())
    };
    let mut waiting = services.iter().filter(|service| addresses(service).next().is_none());
    let (service, cluster_ip) = waiting.find_map(|service| Some((service, cluster_ip(service)?)))?;
    let taken = HashSet::<Ipv4Addr>::from_iter(
        services.iter().flat_map(|service| addresses(service)).flat_map(|it| it.parse()),
    );
    let like = |bits| BALANCERS_SUBNET.network() | Ipv4Addr::from_bits(bits) & BALANCERS_SUBNET.hostmask();
    Some((service, (cluster_ip.to_bits()..).map(like).find(|address| !taken.contains(address))?))
}

/// Every control plane does this. They need not agree on an order, since the API server gives no two Services one cluster IP.
pub async fn assign(client: &Client) -> Result<()> {
    let mut services = Watched::<Service>::new(client).await?;
    loop {
        let all = services.all();
        let mut round = Ok(());
        if let Some((service, address)) = next(&all) {
            let status = json!({ "loadBalancer": { "ingress": [{ "ip": address }] } });
            let patch = Patch::Merge(
                json!({ "metadata": { "resourceVersion": service.resource_version() }, "status": status }),
            );
            let api = Api::<Service>::namespaced(client.clone(), &service.namespace().unwrap_or_default());
            round = match api.patch_status(&service.name_any(), &PatchParams::default(), &patch).await {
                // The watch will bring the newer one.
                Err(kube::Error::Api(status)) if status.is_conflict() => Ok(()),
                patched => unless_done(patched),
            };
        }
        api::rest(round, services.changed()).await;
    }
}
