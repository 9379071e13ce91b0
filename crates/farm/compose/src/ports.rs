//! The TCP ports that services publish, as a `[test]` finds them on its loopback.

use crate::{Result, node::Node};
use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    ops::RangeInclusive,
};

const LOCALHOST: [IpAddr; 2] = [IpAddr::V4(Ipv4Addr::LOCALHOST), IpAddr::V6(Ipv6Addr::LOCALHOST)];

/// An item of `ports`.
struct Published {
    addresses: Vec<IpAddr>,
    outer: RangeInclusive<u16>,
    inner: RangeInclusive<u16>,
}

fn range(text: &str) -> Option<RangeInclusive<u16>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    Some(first.parse().ok()?..=last.parse().ok()?).filter(|range| !range.is_empty())
}

/// Gives nothing for one that is not for TCP, or whose port Docker would draw.
fn read(item: &Node) -> Result<Option<Published>> {
    let text = |key| item.get(key).and_then(|value| value.text().ok()).unwrap_or_default();
    let (address, outer, inner, protocol) = match item.text() {
        Ok(short) => {
            let (ports, protocol) = short.split_once('/').unwrap_or((short, ""));
            let (host, inner) = ports.rsplit_once(':').unwrap_or(("", ports));
            let (address, outer) = host.rsplit_once(':').unwrap_or(("", host));
            (address, outer, inner, protocol)
        }
        Err(_) => (text("host_ip"), text("published"), text("target"), text("protocol")),
    };
    if !["", "tcp"].contains(&&*protocol.to_lowercase()) || ["", "0"].contains(&outer) {
        return Ok(None);
    }
    let published = || {
        let addresses = match address.trim_matches(['[', ']']) {
            "" => LOCALHOST.into(),
            address => match address.parse::<IpAddr>().ok()? {
                own if own.is_loopback() => vec![own],
                // The test has no other address of the user's machine.
                other => vec![LOCALHOST[usize::from(other.is_ipv6())]],
            },
        };
        let (outer, inner) = (range(outer)?, range(inner)?);
        [1, outer.len()].contains(&inner.len()).then_some(Published { addresses, outer, inner })
    };
    published()
        .map(Some)
        .ok_or_else(|| item.error("this port cannot be read", "write it as [ADDRESS:]PUBLISHED:TARGET"))
}

/// Each address with the member and the port that it leads to.
#[derive(Default)]
pub struct Ports(BTreeMap<SocketAddr, (String, u16)>);

impl Ports {
    /// Adds those of one replica of a service.
    pub fn publish(&mut self, service: &Node, member: &str) -> Result<()> {
        for item in service.get("ports").iter().flat_map(|ports| ports.items()) {
            let Some(Published { addresses, mut outer, inner }) = read(&item)? else { continue };
            let places = |port| addresses.iter().map(move |address| SocketAddr::new(*address, port));
            for (first, inner_port) in outer.clone().zip(inner.clone()) {
                let target = (member.to_owned(), inner_port);
                let holder = |port| places(port).find_map(|place| self.0.get(&place).filter(|it| **it != target));
                // For a single port, Docker takes any of a range that is free.
                let port =
                    if inner.len() == 1 { outer.find(|port| holder(*port).is_none()) } else { None }.unwrap_or(first);
                if let Some((other, _)) = holder(port) {
                    let help = "give each its own port or loopback address, or remove one";
                    return Err(item.error(format!("`{other}` and `{member}` both publish the port {port}"), help));
                }
                self.0.extend(places(port).map(|place| (place, target.clone())));
            }
        }
        Ok(())
    }

    /// `localhost` stands for two addresses, so each leads where the other does unless it has a service of its own.
    pub fn finish(mut self) -> BTreeMap<SocketAddr, (String, u16)> {
        for (place, target) in self.0.clone().into_iter().filter(|(place, _)| LOCALHOST.contains(&place.ip())) {
            self.0.entry(SocketAddr::new(LOCALHOST[usize::from(place.is_ipv4())], place.port())).or_insert(target);
        }
        self.0
    }
}
