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
use std::{collections::HashSet, sync::Arc};

fn addresses(service: &Service) -> impl Iterator<Item = &String> {
    let ingress =
        service.status.iter().flat_map(|status| &status.load_balancer).flat_map(|it| it.ingress.iter().flatten());
    ingress.flat_map(|point| &point.ip)
}

/// The first that wants an address, and the lowest that is free.
fn next(services: &[Arc<Service>]) -> Option<(&Service, String)> {
    let is_ours = |service: &Service| {
        service
            .spec
            .as_ref()
            .is_some_and(|it| it.type_.as_deref() == Some("LoadBalancer") && it.load_balancer_class.is_none())
    };
    let waiting = services.iter().find(|service| is_ours(service) && addresses(service).next().is_none())?;
    let taken = HashSet::<_>::from_iter(services.iter().flat_map(|service| addresses(service)));
    let subnet: ipnet::Ipv4Net = BALANCERS_SUBNET.parse().expect("it is a subnet");
    Some((waiting, subnet.hosts().map(|address| address.to_string()).find(|address| !taken.contains(address))?))
}

/// Every control plane does this. Each gives out one address at a time, and only to a Service as it last saw it, so all agree.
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
