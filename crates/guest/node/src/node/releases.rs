//! The further releases that a node has, and its upgrade to one of them.

use super::{
    RUN,
    backups::BEFORE_UPGRADE,
    images::{self, Release, SEPARATOR},
    joining::INIT_CONFIG,
};
use crate::{
    programs::{ask, command, run},
    registry::digest,
};
use anyhow::{Context, Result, ensure};
use clap::Parser;
use lockstep_node_plan::{API_PORT, KUBECONFIG, RELEASED_PROGRAMS, RELEASES};
use std::{
    fs,
    net::{Ipv4Addr, TcpStream},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

const KUBELET_PORT: u16 = 10250;
const PROGRAMS: &str = "usr/local/bin";
/// A new kubelet starts within a second or two, and stops the static pods that it does not know within two more.
const STEADY: Duration = Duration::from_secs(15);
/// As long as kubeadm waits for one static pod.
const MOST_RESTART: Duration = Duration::from_secs(300);

pub async fn version_of(kubeadm: &Path) -> Result<String> {
    Ok(ask(&mut command(kubeadm, &["version", "--output", "short"]), b"").await?.trim().to_owned())
}

fn folders() -> Vec<PathBuf> {
    let mut all = Vec::from_iter(fs::read_dir(RELEASES).into_iter().flatten().flatten().map(|entry| entry.path()));
    all.sort();
    all
}

/// A node needs a release's images before its own upgrade, since kube-proxy's follows that of the control plane.
/// They have its programs as a second layer.
pub async fn import_all(own: &Release) -> Result<()> {
    let (base, mut known) = (own.layer(), own.0.clone());
    for folder in folders() {
        for name in RELEASED_PROGRAMS {
            ensure!(folder.join(name).is_file(), "the release {} has no {name}", folder.display());
        }
        let documents = fs::read_to_string(INIT_CONFIG)?.split(SEPARATOR).map(str::parse).collect::<Result<_, _>>()?;
        let mut names = Release::asked_by(&folder.join("kubeadm"), documents, &format!("{RUN}/release.yaml")).await?.0;
        names.retain(|name| !known.contains(name));
        if names.is_empty() {
            continue;
        }
        let layers = [&*base, &digest(names.concat().as_bytes())];
        let fill = |layer: &Path| {
            let programs = layer.join(PROGRAMS);
            fs::create_dir_all(&programs)?;
            RELEASED_PROGRAMS.iter().try_for_each(|name| fs::hard_link(folder.join(name), programs.join(name)))
        };
        images::add_snapshot(&layers, fill).await?;
        images::add_images(&Vec::from_iter(names.iter().map(String::as_str)), &layers).await?;
        known.extend(names);
    }
    Ok(())
}

/// Takes this node to another release, as kubeadm's manual does. It may be run again after a fault has cut it short.
#[derive(Parser)]
struct Upgrade {
    /// One of `upgrades`, or another folder of /lockstep/releases
    release: String,
}

pub async fn upgrade() -> Result<()> {
    let Upgrade { release } = Upgrade::parse();
    let folder =
        folders().into_iter().find(|it| it.ends_with(&release) || it.ends_with(release.trim_start_matches('v')));
    let folder = folder.with_context(|| format!("this node has no release {release}: add it to `upgrades`"))?;
    let install = |name: &str| {
        let (path, draft) = (Path::new("/").join(PROGRAMS).join(name), Path::new("/").join(PROGRAMS).join(".draft"));
        let _ = fs::remove_file(&draft);
        fs::hard_link(folder.join(name), &draft).and_then(|()| fs::rename(draft, path))
    };
    install("kubeadm")?;
    let version = version_of("kubeadm".as_ref()).await?;
    let is_control_plane = fs::exists("/etc/kubernetes/manifests/kube-apiserver.yaml")?;
    let is_first = is_control_plane && !is_cluster_at(&version).await?;
    // That check runs /pause, which the cluster's own image of that name lacks.
    let apply = ["apply", &version, "--yes", "--ignore-preflight-errors", "CreateJob"];
    let mut kubeadm = command("kubeadm", &["upgrade"]);
    BEFORE_UPGRADE.make().await?;
    let upgraded = run(kubeadm.args(if is_first { &apply[..] } else { &["node"] }).arg("--etcd-upgrade=false")).await;
    BEFORE_UPGRADE.discard().await?;
    upgraded?;
    ["kubectl", "kubelet"].into_iter().try_for_each(install)?;
    rustix::fs::sync();
    // It starts again by itself, and may be between two starts.
    let _ = run(&mut command("busybox", &["killall", "-q", "kubelet"])).await;
    if is_control_plane { await_steady_api().await } else { Ok(()) }
}

/// A kubelet of another release may replace all static pods, which takes the API server down just after the upgrade.
async fn await_steady_api() -> Result<()> {
    let started = Instant::now();
    let mut last_trouble = started;
    while last_trouble.elapsed() < STEADY {
        ensure!(started.elapsed() < MOST_RESTART, "the API server has not come back after the kubelet's restart");
        tokio::time::sleep(Duration::from_secs(1)).await;
        let mut get = command("kubectl", &["get", "--raw", "/readyz", "--request-timeout", "5s"]);
        // The balancer would let another control plane answer.
        get.args(["--server", &format!("https://127.0.0.1:{API_PORT}"), "--tls-server-name", "kubernetes"]);
        let has_kubelet = TcpStream::connect((Ipv4Addr::LOCALHOST, KUBELET_PORT)).is_ok();
        if !has_kubelet || ask(get.args(["--kubeconfig", KUBECONFIG]), b"").await.is_err() {
            last_trouble = Instant::now();
        }
    }
    Ok(())
}

/// Whether a control plane has been upgraded already.
async fn is_cluster_at(version: &str) -> Result<bool> {
    let mut get = command("kubectl", &["get", "configmap/kubeadm-config", "--namespace", "kube-system"]);
    let config = ask(get.args(["--kubeconfig", KUBECONFIG, "--output", "jsonpath={.data.*}"]), b"").await?;
    Ok(config.lines().any(|line| line.strip_prefix("kubernetesVersion: ") == Some(version)))
}
