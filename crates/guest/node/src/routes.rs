//! Routes to the pods of each node. All members share one subnet, so no tunnel is needed.

use crate::api::{self, Watched};
use anyhow::{Context, Result};
use ipnet::IpNet;
use k8s_openapi::api::core::v1::Node;
use rtnetlink::{Handle, RouteMessageBuilder};
use std::{collections::BTreeMap, net::IpAddr};

/// The gateway of each subnet.
pub type Table = BTreeMap<IpNet, IpAddr>;

/// The routes to these subnets through a node.
pub fn through(node: &Node, subnets: impl IntoIterator<Item = IpNet>) -> impl Iterator<Item = (IpNet, IpAddr)> {
    subnets.into_iter().filter_map(|subnet| {
        let addresses = node.status.as_ref()?.addresses.as_ref()?.iter().filter(|it| it.type_ == "InternalIP");
        let mut addresses = addresses.filter_map(|it| it.address.parse::<IpAddr>().ok());
        Some((subnet, addresses.find(|address| address.is_ipv4() == subnet.addr().is_ipv4())?))
    })
}

pub fn pods_of(node: &Node) -> Vec<IpNet> {
    node.spec.iter().flat_map(|spec| spec.pod_cidrs.iter().flatten()).flat_map(|subnet| subnet.parse()).collect()
}

/// Leaves of a node only what its routes depend on.
pub fn trim(node: &mut Node) {
    let Node { metadata, spec, status } = std::mem::take(node);
    node.metadata.name = metadata.name;
    node.spec.get_or_insert_default().pod_cidrs = spec.and_then(|spec| spec.pod_cidrs);
    node.status.get_or_insert_default().addresses = status.and_then(|status| status.addresses);
}

pub fn to_pods<'a>(nodes: impl Iterator<Item = &'a Node>) -> Table {
    nodes.flat_map(|node| through(node, pods_of(node))).collect()
}

/// The routes that this program has added.
pub struct Routes {
    netlink: Handle,
    added: Table,
}

impl Routes {
    pub fn new() -> Result<Self> {
        let (connection, netlink, _) = rtnetlink::new_connection()?;
        tokio::spawn(connection);
        Ok(Self { netlink, added: Table::new() })
    }

    pub async fn set(&mut self, wanted: &Table) -> Result<()> {
        let message = |subnet: &IpNet, gateway: &IpAddr| {
            let route = RouteMessageBuilder::<IpAddr>::new_static();
            route.destination_prefix(subnet.network(), subnet.prefix_len()).gateway(*gateway).build()
        };
        for (subnet, gateway) in Vec::from_iter(self.added.extract_if(.., |subnet, _| !wanted.contains_key(subnet))) {
            let deleted = self.netlink.route().del(message(&subnet, &gateway)).execute().await;
            deleted.with_context(|| format!("cannot delete the route to {subnet}"))?;
        }
        for (subnet, gateway) in wanted {
            if self.added.get(subnet) != Some(gateway) {
                let added = self.netlink.route().replace(message(subnet, gateway)).execute().await;
                added.with_context(|| format!("cannot add a route to {subnet}"))?;
                self.added.insert(*subnet, *gateway);
            }
        }
        Ok(())
    }

    /// Keeps them as `table` has them, while nodes come and go.
    pub async fn follow(mut self, mut nodes: Watched<Node>, table: impl Fn(&[&Node]) -> Table) -> Result<()> {
        loop {
            let all = nodes.all();
            let round = self.set(&table(&Vec::from_iter(all.iter().map(|node| &**node)))).await;
            api::rest(round, nodes.changed()).await;
        }
    }
}
