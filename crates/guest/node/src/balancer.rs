//! HAProxy in front of several control planes.

use crate::{credentials, programs};
use anyhow::{Context, Result};
use lockstep_node_plan::{API_PORT, Cluster, FIRST_BOOT_VARIABLE, PROGRAM};
use std::{env, fs, os::unix::process::CommandExt, path::Path, process::Command};

const CONFIG: &str = "/run/haproxy.cfg";
pub const WITNESS_FLAG: &str = "--witness";
/// It is there unless the disk has been wiped, after which the balancer cannot tell what it has seen.
const WATCHING: &str = "/var/lib/lockstep/watching";
/// It is there once the cluster has been made.
const SEEN: &str = "/var/lib/lockstep/seen";

pub fn run(cluster: &Cluster) -> Result<()> {
    let servers = cluster.control_planes.iter().map(|address| format!("    server {address} {address}:{API_PORT}\n"));
    let config = format!(
        "global
    maxconn 4000
listen api
    bind :{API_PORT}
    timeout connect 5s
    timeout client 4h
    timeout server 4h
    option httpchk GET /readyz
    option redispatch
    default-server check check-ssl verify none on-marked-down shutdown-sessions
{}",
        String::from_iter(servers)
    );
    programs::write(CONFIG, config)?;
    if !cluster.late_control_planes.is_empty() && env::var_os(FIRST_BOOT_VARIABLE).is_some() {
        programs::write(WATCHING, "")?;
        rustix::fs::sync();
    }
    if Path::new(WATCHING).exists() && !fs::exists(SEEN)? {
        Command::new(PROGRAM).arg(WITNESS_FLAG).spawn().context("cannot start the witness")?;
    }
    Err(programs::command("haproxy", &["-db", "-f", CONFIG]).as_std_mut().exec()).context("cannot run `haproxy`")
}

/// Says that there is no cluster yet, until it has seen one. Only so can a blank control plane tell a late one that has yet to
/// start from one that is cut off.
pub async fn witness(cluster: &Cluster) -> Result<()> {
    tokio::select! {
        failed = credentials::serve(|| false) => failed?,
        _ = credentials::fetch(cluster) => programs::write(SEEN, "")?,
    }
    rustix::fs::sync();
    Ok(())
}
