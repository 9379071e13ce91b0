//! Networks, and each member's addresses and names on them.

use crate::{
    Result,
    node::{Keys, Map, Node, Value},
};
use indexmap::IndexSet;
use ipnet::Ipv4Net;
use lockstep_episode::{Attachment, BRIDGE_NETWORK, Member};
use std::{
    collections::{BTreeMap, BTreeSet},
    net::Ipv4Addr,
};

pub struct Networks {
    project: String,
    declared: Map,
    /// Those that are in use, by their full names.
    used: BTreeMap<String, Network>,
}

struct Network {
    node: Node,
    subnet: Option<Ipv4Net>,
    /// The part of it that addresses are handed out from.
    range: Option<Ipv4Net>,
    gateway: Option<Ipv4Addr>,
    joined: Vec<Joined>,
}

impl Network {
    fn new(node: Node) -> Self {
        Self { node, subnet: None, range: None, gateway: None, joined: Vec::new() }
    }
}

struct Joined {
    member: String,
    fixed: Option<(Ipv4Addr, Node)>,
    names: IndexSet<String>,
}

impl Networks {
    pub fn new(project: &str, top: &mut Keys) -> Result<Self> {
        let declared = top.or_default("networks", Node::map)?;
        Ok(Self { project: project.to_owned(), declared, used: BTreeMap::new() })
    }

    /// Takes a service's keys about networks, for a member that has these names on each.
    pub fn join(&mut self, member: &str, names: Vec<String>, service: &Node, keys: &mut Keys) -> Result<()> {
        keys.allow("network_mode", &["bridge", "none"])?;
        let mut wanted = keys.or_default("networks", Node::map)?;
        match service.get("network_mode").map(|mode| (mode, mode.text())) {
            Some((mode, Ok("bridge" | "none"))) if !wanted.is_empty() => {
                return Err(mode.error("a service cannot have both `network_mode` and `networks`", "remove one"));
            }
            Some((mode, Ok("bridge"))) => {
                let bridge = self.used.entry(BRIDGE_NETWORK.to_owned()).or_insert_with(|| Network::new(mode.clone()));
                let names = names.iter().cloned().collect();
                bridge.joined.push(Joined { member: member.to_owned(), fixed: None, names });
            }
            Some((_, Ok("none"))) => {}
            _ if wanted.is_empty() => _ = wanted.insert("default".to_owned(), service.with(Value::Null)),
            _ => {}
        }
        for (key, node) in wanted {
            let mut keys = node.keys()?;
            let fixed =
                keys.read("ipv4_address", |address| Ok((address.parse("an IPv4 address")?, address.clone())))?;
            let names = names.iter().cloned().chain(keys.or_default("aliases", Node::strings)?).collect();
            keys.ignore(&["priority", "gw_priority"]);
            keys.finish()?;
            let (name, network) = self.declaration(&key, &node)?;
            self.used.entry(name).or_insert(network).joined.push(Joined { member: member.to_owned(), fixed, names });
        }
        Ok(())
    }

    fn declaration(&self, key: &str, user: &Node) -> Result<(String, Network)> {
        let node = self.declared.get(key).cloned().or((key == "default").then(|| user.with(Value::Null)));
        let node = node
            .ok_or_else(|| user.error(format!("there is no network `{key}`"), "add it to the top-level `networks`"))?;
        let mut keys = node.keys()?;
        let mut network = Network::new(node);
        let name = keys.text("name")?.unwrap_or_else(|| format!("{}_{key}", self.project));
        if let Some(mut ipam) = keys.read("ipam", Node::keys)? {
            for pool in ipam.take("config").iter().flat_map(Node::items) {
                let (mut keys, subnet) = (pool.keys()?, |node: &Node| node.parse::<Ipv4Net>("an IPv4 subnet"));
                if network.subnet.replace(subnet(&keys.require("subnet")?)?.trunc()).is_some() {
                    return Err(pool.unsupported("a second `subnet`", "give it a network of its own"));
                }
                network.range = keys.read("ip_range", subnet)?;
                network.gateway = keys.read("gateway", |gateway| gateway.parse("an IPv4 address"))?;
                keys.finish()?;
            }
            ipam.allow("driver", &["default"])?;
            ipam.finish()?;
        }
        keys.allow("driver", &["bridge", "overlay"])?;
        keys.allow("enable_ipv4", &["true"])?;
        keys.allow("enable_ipv6", &["false"])?;
        keys.ignore(&["attachable", "driver_opts", "external", "internal", "labels"]);
        keys.finish().map(|()| (name, network))
    }

    /// Hands out subnets and addresses much as Docker does.
    pub fn attach(self, members: &mut [Member]) -> Result<()> {
        let fixed = Vec::from_iter(self.used.values().filter_map(|network| network.subnet));
        let if_free = |second| {
            let subnet = Ipv4Net::new_assert(Ipv4Addr::new(172, second, 0, 0), 16);
            fixed.iter().all(|taken| !taken.contains(&subnet) && !subnet.contains(taken)).then_some(subnet)
        };
        let mut pool = (18..=255).filter_map(if_free);
        for (network, Network { node, subnet, range, gateway, joined }) in self.used {
            let full =
                || node.error(format!("the network `{network}` has no address left"), "give it a larger `subnet`");
            let subnet = subnet
                .or(if_free(17).filter(|_| network == BRIDGE_NETWORK))
                .or_else(|| pool.next())
                .ok_or_else(full)?;
            let taken =
                joined.iter().filter_map(|it| Some(it.fixed.as_ref()?.0)).chain(gateway.or(subnet.hosts().next()));
            let taken = BTreeSet::from_iter(taken);
            let mut free = range.unwrap_or(subnet).hosts().filter(|address| !taken.contains(address));
            for Joined { member, fixed, names } in joined {
                let address = match fixed {
                    None => free.next().ok_or_else(full)?,
                    Some((address, _)) if subnet.contains(&address) => address,
                    Some((address, node)) => {
                        let help = "give the network a `subnet` that has it, under `ipam` and `config`";
                        return Err(node.error(format!("{address} is not on the network `{network}`"), help));
                    }
                };
                let member = members.iter_mut().find(|it| it.name == member).expect("it has joined");
                let (network, prefix, names) = (network.clone(), subnet.prefix_len(), names.into_iter().collect());
                member.service.get_or_insert_default().networks.push(Attachment { network, address, prefix, names });
            }
        }
        Ok(())
    }
}
