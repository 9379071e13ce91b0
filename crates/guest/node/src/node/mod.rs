//! One machine of the cluster: its daemons, its joining, and what it then keeps in order.

mod backups;
mod balancers;
mod daemons;
pub mod images;
mod joining;
mod logind;
mod names;
mod network;
pub mod plugin;
mod policies;
mod read_only;
pub mod releases;
mod volumes;

use crate::{
    api::{self, Watched},
    credentials, programs, routes,
};
use anyhow::{Context, Result};
use lockstep_node_plan::{Cluster, Node, SYSTEM_LAYER, UPGRADE};
use logind::Logind;
use std::{fs, path::Path};
use tokio::{
    net::UnixListener,
    signal::unix::{SignalKind, signal},
    try_join,
};

/// It is there once all that joining has written is on the disk.
const JOINED: &str = "/var/lib/lockstep/joined";
/// Sockets, and all else that must not outlast a power loss.
const RUN: &str = "/run/lockstep-node";

/// Ends when the machine is to go off, and its pods have stopped.
pub async fn run(cluster: &Cluster, node: &Node) -> Result<()> {
    crate::gaps::declare()?;
    fs::metadata(SYSTEM_LAYER)
        .context("this is no node's image that this Lockstep knows: run `lockstep node-image`")?;
    let mut asked_to_stop = signal(SignalKind::terminate())?;
    fs::write("/run/lockstep/shutdown-first", "1")?;
    let logind = Logind::default();
    let stop = async {
        asked_to_stop.recv().await;
        logind.shut_down().await;
    };
    let share = async { if is_control_plane(cluster, node) { credentials::serve(has_joined).await } else { Ok(()) } };
    tokio::select! {
        failed = async { try_join!(share, logind.serve(), names::relay(node.address), work(cluster, node)) } => failed.map(drop),
        () = stop => Ok(()),
    }
}

fn is_control_plane(cluster: &Cluster, node: &Node) -> bool {
    cluster.control_planes.contains(&node.address)
}

fn has_joined() -> bool {
    Path::new(JOINED).exists()
}

/// A socket in [`RUN`], in place of any that a crash has left.
fn listen(path: &str) -> Result<UnixListener> {
    fs::create_dir_all(RUN)?;
    let _ = fs::remove_file(path);
    UnixListener::bind(path).with_context(|| format!("cannot listen at {path}"))
}

async fn work(cluster: &Cluster, node: &Node) -> Result<()> {
    network::prepare(cluster).await?;
    programs::link_as(UPGRADE)?;
    let new_pods = listen(plugin::SOCKET)?;
    let mut first_boot = None;
    backups::BEFORE_UPGRADE.restore().await?;
    backups::BEFORE_UPGRADE.discard().await?;
    if !has_joined() {
        // Neither containerd nor kubeadm flushes what it writes, so nothing of a boot that was cut short can be trusted.
        joining::forget_all().await?;
    }
    read_only::protect(node)?;
    if !has_joined() {
        let release = match cluster.has_one_release && !is_control_plane(cluster, node) {
            true => credentials::fetch_in_turn(cluster, node).await.release.adopt()?,
            false => images::Release::of(node).await?,
        };
        daemons::configure_containerd(cluster, node, release.sandbox_image()?)?;
        first_boot = Some(release);
    }
    let take_part = async {
        if let Some(release) = first_boot {
            daemons::await_containerd().await;
            release.import(node).await?;
            releases::import_all(&release).await?;
            joining::join(cluster, node, &release).await?;
            rustix::fs::sync();
            programs::write(JOINED, "")?;
            rustix::fs::sync();
        }
        let client = api::connect(cluster).await?;
        let nodes = Watched::narrowed(&client, Default::default(), routes::trim).await?;
        try_join!(
            network::follow(node, nodes),
            policies::enforce(&client, &node.name, new_pods),
            volumes::provide(&client, &node.name),
            async { if is_control_plane(cluster, node) { balancers::assign(&client).await } else { Ok(()) } },
        )
    };
    try_join!(daemons::keep_containerd(), daemons::keep_kubelet(), take_part).map(drop)
}
