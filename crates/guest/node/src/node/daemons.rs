//! containerd and the kubelet, which start again a second after they end.

use super::{has_joined, logind, plugin, pulling};
use crate::{programs, registry};
use anyhow::{Context, Result};
use lockstep_node_plan::{Cluster, Mirror, Node};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use std::{fs, path::Path, time::Duration};
use tokio::{net::UnixStream, process::Command, time::sleep};

const RESTART_DELAY: Duration = Duration::from_secs(1);
/// Only a boot looks again and again, for what the next of its steps needs.
const BOOT_POLL: Duration = Duration::from_millis(100);
const KUBELET_CONFIG: &str = "/var/lib/kubelet/config.yaml";
const KUBELET_FLAGS: &str = "/var/lib/kubelet/kubeadm-flags.env";
pub const CONTAINERD_SOCKET: &str = "/run/containerd/containerd.sock";
const MIRRORS: &str = "/etc/containerd/certs.d";

/// Gives this program, and so all that it starts, what containerd's unit sets. Pods inherit the limit on open files.
pub fn take_limits() -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    Ok(fs::write("/proc/self/oom_score_adj", "-999")?)
}

pub fn configure_containerd(cluster: &Cluster, node: &Node, sandbox_image: &str) -> Result<()> {
    let plugins = plugin::FOLDER;
    let config = format!(
        r#"version = 2

[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "{sandbox_image}"
disable_apparmor = true
# Without this, a power loss soon after a pull damages the image for good.
image_pull_with_sync_fs = true
containerd.discard_unpacked_layers = true
cni.bin_dir = "{plugins}"
registry.config_path = "{MIRRORS}"
"#
    );
    programs::write("/etc/containerd/config.toml", config)?;
    let own = Mirror { url: format!("http://{}:{}", cluster.registry, registry::PORT), is_verified: true };
    let mut mirrors = node.software.mirrors.clone();
    mirrors.entry("_default".into()).or_default();
    for (name, others) in mirrors {
        let last = others.last().unwrap_or(&own);
        // containerd asks `server` last, and passes over a file that has no table of hosts.
        let mut text = format!("server = {}\nskip_verify = {}\n[host]\n", json!(last.url), !last.is_verified);
        for Mirror { url, is_verified } in [&own].into_iter().chain(&others).take(others.len()) {
            text += &format!("[host.{}]\nskip_verify = {}\n", json!(url), !is_verified);
        }
        programs::write(format!("{MIRRORS}/{name}/hosts.toml"), text)?;
    }
    Ok(())
}

pub async fn await_containerd() {
    while UnixStream::connect(CONTAINERD_SOCKET).await.is_err() {
        sleep(BOOT_POLL).await;
    }
}

async fn run_once(name: &str, command: Result<Command>) {
    match async { anyhow::Ok(command?.status().await?) }.await {
        Ok(status) => eprintln!("lockstep: {name} ended with {status}"),
        Err(error) => eprintln!("lockstep: cannot start {name}: {error:#}"),
    }
    sleep(RESTART_DELAY).await;
}

pub async fn keep_containerd() -> Result<()> {
    loop {
        run_once("containerd", Ok(programs::command("containerd", &["--log-level", "warn"]))).await;
    }
}

pub async fn keep_kubelet() -> Result<()> {
    await_containerd().await;
    let mut may_lack_blobs = has_joined();
    loop {
        while ![KUBELET_CONFIG, KUBELET_FLAGS].iter().all(|path| Path::new(path).exists()) {
            sleep(BOOT_POLL).await;
        }
        may_lack_blobs = may_lack_blobs && pulling::forget_lost_blobs().await.is_err();
        run_once("the kubelet", kubelet()).await;
    }
}

/// As the unit that comes with kubeadm starts it.
fn kubelet() -> Result<Command> {
    let flags = fs::read_to_string(KUBELET_FLAGS)?;
    let flags = flags.trim().strip_prefix("KUBELET_KUBEADM_ARGS=").context("kubeadm has not written its flags")?;
    let mut kubelet = programs::command("kubelet", &["--config", KUBELET_CONFIG]);
    kubelet.args(["--bootstrap-kubeconfig", "/etc/kubernetes/bootstrap-kubelet.conf"]);
    kubelet.args(["--kubeconfig", "/etc/kubernetes/kubelet.conf"]);
    kubelet.args(flags.trim_matches('"').split_whitespace());
    kubelet.env("DBUS_SYSTEM_BUS_ADDRESS", format!("unix:path={}", logind::SOCKET));
    Ok(kubelet)
}
