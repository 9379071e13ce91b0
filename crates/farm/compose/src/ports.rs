//! The TCP ports that services publish. Only a `[test]` uses them, so what cannot be read is left out.

use crate::node::Node;
use std::ops::RangeInclusive;

fn range(text: &str) -> Option<RangeInclusive<u16>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    Some(first.parse().ok()?..=last.parse().ok()?)
}

fn pairs(port: &Node) -> Option<impl Iterator<Item = (u16, u16)> + use<>> {
    let text = |key| port.get(key)?.text().ok();
    let (outer, inner, protocol) = match port.text() {
        Ok(short) => {
            let (ports, protocol) = short.split_once('/').unwrap_or((short, "tcp"));
            let (outer, inner) = ports.rsplit_once(':')?;
            (outer.rsplit(':').next()?, inner, protocol)
        }
        Err(_) => (text("published")?, text("target")?, text("protocol").unwrap_or("tcp")),
    };
    (protocol == "tcp").then_some(range(outer)?.zip(range(inner)?).filter(|(outer, _)| *outer > 0))
}

/// Each port of the host with the service's own.
pub fn published(service: &Node) -> Vec<(u16, u16)> {
    service.get("ports").iter().flat_map(|ports| ports.items()).filter_map(|port| pairs(&port)).flatten().collect()
}
