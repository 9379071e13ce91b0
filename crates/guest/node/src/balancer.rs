//! HAProxy in front of several control planes.

use crate::programs;
use anyhow::{Context, Result};
use lockstep_node_plan::{API_PORT, Cluster};
use std::os::unix::process::CommandExt;

const CONFIG: &str = "/run/haproxy.cfg";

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
    Err(programs::command("haproxy", &["-db", "-f", CONFIG]).as_std_mut().exec()).context("cannot run `haproxy`")
}
