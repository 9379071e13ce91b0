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
mod pulling;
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
use rustix::process::{Pid, Signal, kill_process_group};
use std::{fs, path::Path};
use tokio::{
    net::UnixListener,
    signal::unix::{SignalKind, signal},
    time::sleep,
    try_join,
};

/// It is there once all that joining has written is on the disk.
const JOINED: &str = "/var/lib/lockstep/joined";
const PROBE: &str = "/var/lib/lockstep/probe";
const PROBE_BYTES: usize = 64 << 10;
/// Sockets, and all else that must not outlast a power loss.
const RUN: &str = "/run/lockstep-node";

/// Ends when the machine is to go off, and its pods have stopped.
pub async fn run(cluster: &Cluster, node: &Node) -> Result<()> {
    crate::gaps::declare()?;
    fs::metadata(SYSTEM_LAYER)
        .context("this is no node's image that this Lockstep knows: run `lockstep node-image`")?;
    let mut asked_to_stop = signal(SignalKind::terminate())?;
    fs::write("/run/lockstep/shutdown-first", "1")?;
    daemons::take_limits()?;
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

/// Whether a step has failed for a reason that lasts, such as a wrong setting. What has worked once can work again.
fn is_hopeless() -> bool {
    let disk_works = || programs::write(PROBE, [1; PROBE_BYTES]).is_ok() && fs::remove_file(PROBE).is_ok();
    !has_joined() && disk_works()
}

/// Tries a step again for as long as a fault of the disk may be why it fails.
async fn despite_disk<T>(step: impl AsyncFn() -> Result<T>) -> Result<T> {
    loop {
        match step().await {
            Err(error) if !is_hopeless() => eprintln!("lockstep: this node will try again: {error:#}"),
            ended => return ended,
        }
        sleep(api::PAUSE).await;
    }
}

async fn work(cluster: &Cluster, node: &Node) -> Result<()> {
    loop {
        let new_pods = listen(plugin::SOCKET)?;
        let first_boot = prepare(cluster, node).await?;
        let take_part = take_part(cluster, node, first_boot, new_pods);
        match try_join!(daemons::keep_containerd(), daemons::keep_kubelet(), take_part) {
            Err(error) if !is_hopeless() => eprintln!("lockstep: this node begins again: {error:#}"),
            ended => return ended.map(drop),
        }
        // This is `kill -1`: all other processes must go, as in a crash, before their files do.
        let _ = kill_process_group(Pid::INIT, Signal::KILL);
        sleep(api::PAUSE).await;
        read_only::release(node)?;
    }
}

/// All that comes before the daemons. It gives the node's release if the node has yet to join.
async fn prepare(cluster: &Cluster, node: &Node) -> Result<Option<images::Release>> {
    let is_new = despite_disk(async || {
        network::prepare(cluster).await?;
        programs::link_as(UPGRADE)?;
        backups::BEFORE_UPGRADE.restore().await?;
        backups::BEFORE_UPGRADE.discard().await?;
        let is_new = !fs::exists(JOINED)?;
        if is_new {
            // Neither containerd nor kubeadm flushes what it writes, so nothing of a boot that was cut short can be trusted.
            joining::forget_all().await?;
        }
        Ok(is_new)
    })
    .await?;
    read_only::protect(node)?;
    let configure = async || {
        let release = match cluster.has_one_release && !is_control_plane(cluster, node) {
            true => credentials::fetch_in_turn(cluster, node).await.release.adopt()?,
            false => images::Release::of(node).await?,
        };
        daemons::configure_containerd(cluster, node, release.sandbox_image()?)?;
        Ok(Some(release))
    };
    if is_new { despite_disk(configure).await } else { Ok(None) }
}

async fn take_part(
    cluster: &Cluster,
    node: &Node,
    first_boot: Option<images::Release>,
    new_pods: UnixListener,
) -> Result<()> {
    if let Some(release) = first_boot {
        daemons::await_containerd().await;
        release.import(node).await?;
        releases::import_all(&release).await?;
        joining::join(cluster, node, &release).await?;
        volumes::remake_folders(&api::connect(cluster).await?, &node.name).await?;
        rustix::fs::sync();
        programs::write(JOINED, "")?;
        rustix::fs::sync();
    }
    let client = despite_disk(async || api::connect(cluster).await).await?;
    let nodes = Watched::narrowed(&client, Default::default(), routes::trim).await?;
    try_join!(
        network::follow(node, nodes),
        policies::enforce(&client, &node.name, new_pods),
        volumes::provide(&client, &node.name),
        async { if is_control_plane(cluster, node) { balancers::assign(&client).await } else { Ok(()) } },
    )
    .map(drop)
}
