//! Drops and delays a pod's packets.
//!
//! The rules are on its node, where a packet has the addresses of both pods even if it goes through a Service.
//! Connections that the node itself opens are left alone, so the kubelet's probes get through.

use crate::{
    hit_pods::Containers,
    programs::{ask, command},
};
use anyhow::Result;
use lockstep_node_plan::pods::Far;
use std::{fs::File, net::IpAddr, os::fd::AsFd};

const MILLION: f64 = 1e6;

pub async fn drop_some(table: u32, addresses: &[IpAddr], far: &Far, share: f64) -> Result<()> {
    let verdict = match (share * MILLION).ceil() {
        MILLION.. => "drop".to_owned(),
        parts => format!("numgen random mod {MILLION} < {parts} drop"),
    };
    let (mut arriving, mut leaving, mut passing) = <(String, String, String)>::default();
    for own in addresses {
        let (family, Far::Only(listed) | Far::AllBut(listed)) = (if own.is_ipv4() { "ip" } else { "ip6" }, far);
        let listed = Vec::from_iter(listed.iter().filter(|it| it.is_ipv4() == own.is_ipv4()).map(IpAddr::to_string));
        let is_far = |end: &str| match far {
            Far::AllBut(_) if listed.is_empty() => String::new(),
            Far::AllBut(_) => format!("{family} {end} != {{ {} }}", listed.join(", ")),
            Far::Only(_) => format!("{family} {end} {{ {} }}", listed.join(", ")),
        };
        if listed.is_empty() && matches!(far, Far::Only(_)) {
            continue;
        }
        let [from, to] = [["saddr", "daddr"], ["daddr", "saddr"]]
            .map(|[near, far]| format!("{family} {near} {own} {}", is_far(far)));
        passing += &format!("{from} {verdict}\n{to} {verdict}\n");
        arriving += &format!("{from} ct direction original {verdict}\n");
        leaving += &format!("{to} ct direction reply {verdict}\n");
    }
    let chains = [("input", arriving), ("output", leaving), ("forward", passing)]
        .map(|(hook, rules)| format!("chain on_{hook} {{\ntype filter hook {hook} priority filter - 10;\n{rules}}}\n"));
    nft(&format!("table inet lockstep_fault_{table} {{\n{}}}\n", chains.concat())).await
}

/// The first line lets the second succeed even if a boot has removed the table.
pub async fn pass(table: u32) -> Result<()> {
    nft(&format!("table inet lockstep_fault_{table}\ndelete table inet lockstep_fault_{table}\n")).await
}

async fn nft(rules: &str) -> Result<()> {
    ask(&mut command("nft", &["--file", "-"]), rules.as_bytes()).await.map(drop)
}

/// It leaves this thread in the pod's network.
pub async fn delay(pod: &Containers, by_ns: i64) -> Result<()> {
    for (_, pid) in pod.tasks("sandbox").await? {
        rustix::thread::move_into_link_name_space(File::open(format!("/proc/{pid}/ns/net"))?.as_fd(), None)?;
        std::fs::write("/run/lockstep/.delay", by_ns.to_string())?;
    }
    Ok(())
}
