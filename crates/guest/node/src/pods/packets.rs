//! Drops and delays a pod's packets.
//!
//! The rules are on its node, where a packet has the addresses of both pods even if it goes through a Service.
//! Connections that the node itself opens are left alone, so the kubelet's probes get through.

use crate::{
    hit_pods::Containers,
    programs::{ask, command},
};
use anyhow::{Context, Result};
use lockstep_node_plan::pods::{Far, MET};
use std::{
    fs::File,
    net::{IpAddr, UdpSocket},
    os::fd::AsFd,
    time::{Duration, Instant},
};

const MILLION: f64 = 1e6;
const DELAY: &str = "/run/lockstep/.delay";

/// Fails unless the pod runs here with these addresses, which by now may be another's.
pub async fn confirm(uid: String, addresses: &[IpAddr]) -> Result<()> {
    let home = File::open("/proc/self/ns/net")?;
    enter_network(&Containers::here(uid)).await?;
    let bound = addresses.iter().try_for_each(|address| {
        UdpSocket::bind((*address, 0)).map(drop).with_context(|| format!("it no longer has the address {address}"))
    });
    rustix::thread::move_into_link_name_space(home.as_fd(), None)?;
    bound
}

pub async fn drop_some(table: u32, addresses: &[IpAddr], far: &Far, share: f64) -> Result<()> {
    let verdict = match (share * MILLION).ceil() {
        MILLION.. => "counter drop".to_owned(),
        parts => format!("counter numgen random mod {MILLION} < {parts} drop"),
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
    nft(&format!("table inet lockstep_fault_{table} {{\n{}}}\n", chains.concat())).await.map(drop)
}

/// The first line lets the second succeed even if a boot has removed the table.
pub async fn pass(table: u32) -> Result<()> {
    if has_filtered(table).await.unwrap_or(false) {
        println!("{MET}");
    }
    nft(&format!("table inet lockstep_fault_{table}\ndelete table inet lockstep_fault_{table}\n")).await.map(drop)
}

pub async fn await_filtered(table: u32) -> Result<()> {
    poll(async || has_filtered(table).await).await
}

async fn has_filtered(table: u32) -> Result<bool> {
    let rules = nft(&format!("list table inet lockstep_fault_{table}\n")).await?;
    Ok(rules.split("counter packets ").skip(1).any(|count| !count.starts_with('0')))
}

async fn nft(rules: &str) -> Result<String> {
    ask(&mut command("nft", &["--file", "-"]), rules.as_bytes()).await
}

pub async fn delay(pod: &Containers, by_ns: i64) -> Result<()> {
    if enter_network(pod).await? {
        std::fs::write(DELAY, by_ns.to_string())?;
        if has_delayed()? {
            println!("{MET}");
        }
    }
    Ok(())
}

pub async fn await_delayed(pod: &Containers) -> Result<()> {
    enter_network(pod).await?;
    poll(async || has_delayed()).await
}

fn has_delayed() -> Result<bool> {
    Ok(std::fs::read(DELAY)? == b"1")
}

/// Moves this thread into the pod's network, and says whether it has one.
async fn enter_network(pod: &Containers) -> Result<bool> {
    let Some((_, pid)) = pod.tasks("sandbox").await?.pop() else { return Ok(false) };
    rustix::thread::move_into_link_name_space(File::open(format!("/proc/{pid}/ns/net"))?.as_fd(), None)?;
    Ok(true)
}

/// It looks often at first, when a packet is likely, and later once a second.
async fn poll(is_met: impl AsyncFn() -> Result<bool>) -> Result<()> {
    let start = Instant::now();
    while !is_met().await? {
        tokio::time::sleep((start.elapsed() / 10).clamp(Duration::from_millis(100), Duration::from_secs(1))).await;
    }
    Ok(())
}
