//! Making the cluster, or joining it, also in the place of a machine whose disk was wiped.

use super::{backups::BEFORE_JOINING, images::Release, names, read_only, volumes};
use crate::{
    api::{self, PAUSE, unless_done},
    credentials::{self, Answer, Credentials},
    programs::{self, ask, command, run},
};
use anyhow::{Context, Result};
use k8s_openapi::api::core::v1 as core;
use kube::{Api, api::DeleteParams, config::Kubeconfig};
use lockstep_node_plan::{Cluster, KUBECONFIG, Node};
use std::{fs, net::Ipv4Addr};
use tokio::time::sleep;

pub const INIT_CONFIG: &str = "/var/lib/lockstep/init.yaml";
const JOIN_CONFIG: &str = "/var/lib/lockstep/join.yaml";

/// Removes what an earlier try has left. No daemon may be running.
pub async fn forget_all() -> Result<()> {
    if fs::exists(INIT_CONFIG)? {
        let mounts = fs::read_to_string("/proc/self/mounts")?;
        let points = mounts.lines().rev().filter_map(|line| line.split(' ').nth(1));
        for point in
            points.filter(|point| ["/var/lib/kubelet/", "/run/containerd/"].iter().any(|it| point.starts_with(it)))
        {
            run(&mut command("umount", &["--lazy", point])).await?;
        }
        ["/var/lib/containerd", "/run/containerd", "/var/lib/etcd"]
            .into_iter()
            .try_for_each(programs::remove_folder)?;
        BEFORE_JOINING.restore().await?;
    }
    BEFORE_JOINING.make().await?;
    Ok(fs::create_dir_all("/etc/kubernetes/manifests")?)
}

pub async fn join(cluster: &Cluster, node: &Node, release: &Release) -> Result<()> {
    programs::write(JOIN_CONFIG, node.join.to_string())?;
    loop {
        let tried = match cluster.control_planes.iter().position(|address| *address == node.address) {
            None => join_as_worker(cluster, node).await,
            Some(place) => match await_turn(cluster, place).await {
                None => return make_cluster(cluster, release).await,
                Some((peer, credentials)) => join_as_control_plane(cluster, node, peer, &credentials).await,
            },
        };
        let Err(error) = tried else { return Ok(()) };
        eprintln!("lockstep: {} will try again to join: {error:#}", node.name);
        read_only::release(node)?;
        run(&mut command("kubeadm", &["reset", "--force", "--skip-phases", "remove-etcd-member"])).await?;
        // It has the credentials of the last try, and there is none if that failed early.
        let _ = run(&mut command("busybox", &["killall", "-q", "kubelet"])).await;
        sleep(PAUSE * 5).await;
        BEFORE_JOINING.unpack().await?;
        read_only::protect(node)?;
    }
}

fn is_blank(answer: &Option<Answer>) -> bool {
    matches!(answer, Some(Answer::Blank))
}

/// Whether it is known that no cluster is left. Each control plane must say so. For a late one that is silent, the balancer can.
async fn is_unmade(cluster: &Cluster, answers: &[Option<Answer>]) -> bool {
    let mut others = cluster.control_planes.iter().zip(answers).filter(|(_, answer)| !is_blank(answer));
    others.clone().next().is_none()
        || others.all(|(peer, answer)| answer.is_none() && cluster.late_control_planes.contains(peer))
            && credentials::ask(&[cluster.api]).await.iter().all(is_blank)
}

/// Gives a control plane to join, or none if this one is to make the cluster, which only the first does.
/// etcd takes one new member at a time, so they join in their order.
async fn await_turn(cluster: &Cluster, place: usize) -> Option<(Ipv4Addr, Credentials)> {
    loop {
        let answers = credentials::ask(&cluster.control_planes).await;
        if place == 0 && is_unmade(cluster, &answers).await {
            return None;
        }
        if !answers[..place].iter().any(is_blank) {
            for (peer, answer) in cluster.control_planes.iter().zip(answers) {
                if let Some(Answer::Joined(credentials)) = answer {
                    return Some((*peer, credentials));
                }
            }
        }
        sleep(PAUSE / 4).await;
    }
}

async fn make_cluster(cluster: &Cluster, release: &Release) -> Result<()> {
    run(&mut command("kubeadm", &["init", "--config", INIT_CONFIG])).await.context("cannot make the cluster")?;
    programs::write(KUBECONFIG, with_kinds_names(Kubeconfig::read_from("/etc/kubernetes/admin.conf")?, cluster)?)?;
    let client = api::connect(cluster).await?;
    let tag = release.image_of("coredns")?.rsplit(':').next().unwrap_or_default();
    names::suit_corefile(&client, tag.trim_start_matches('v')).await?;
    volumes::add_class(&client).await
}

/// kind gives the context, the cluster and the user one name.
fn with_kinds_names(mut config: Kubeconfig, cluster: &Cluster) -> Result<String> {
    let name = format!("kind-{}", cluster.name);
    config.clusters.iter_mut().for_each(|it| it.name.clone_from(&name));
    config.auth_infos.iter_mut().for_each(|it| it.name.clone_from(&name));
    for named in &mut config.contexts {
        named.name.clone_from(&name);
        named.context.iter_mut().for_each(|it| (it.cluster, it.user) = (name.clone(), Some(name.clone())));
    }
    config.current_context = Some(name);
    Ok(serde_json::to_string_pretty(&config)?)
}

/// The cluster must forget any machine that had this name.
async fn delete_predecessor(cluster: &Cluster, node: &Node, credentials: &Credentials) -> Result<()> {
    credentials.write_kubeconfig()?;
    let nodes = Api::<core::Node>::all(api::connect(cluster).await?);
    unless_done(nodes.delete(&node.name, &DeleteParams::default()).await)
}

async fn join_as_worker(cluster: &Cluster, node: &Node) -> Result<()> {
    delete_predecessor(cluster, node, &credentials::fetch_in_turn(cluster, node).await).await?;
    run(&mut command("kubeadm", &["join", "--config", JOIN_CONFIG])).await
}

async fn join_as_control_plane(
    cluster: &Cluster,
    node: &Node,
    peer: Ipv4Addr,
    credentials: &Credentials,
) -> Result<()> {
    delete_predecessor(cluster, node, credentials).await?;
    credentials.write_authorities()?;
    remove_etcd_member(node.address, peer).await?;

    // kubeadm 1.34 asks whichever etcd connects first to promote its own. That is often its own, which refuses while it is a
    // learner: https://github.com/kubernetes/kubeadm/issues/3287
    let address = node.address.to_string();
    let rule = ["OUTPUT", "--protocol", "tcp", "--destination", &address, "--dport", "2379", "--jump", "REJECT"];
    run(command("iptables", &["--insert"]).args(rule)).await?;
    let mut kubeadm = command("kubeadm", &["join", "--config", JOIN_CONFIG]);
    let mut joining = std::pin::pin!(run(&mut kubeadm));
    let ended = tokio::select! {
        ended = &mut joining => Some(ended),
        () = await_vote() => None,
    };
    run(command("iptables", &["--delete"]).args(rule)).await?;
    match ended {
        Some(ended) => ended?,
        None => joining.await?,
    }
    names::spread_servers(&api::connect(cluster).await?).await
}

async fn remove_etcd_member(address: Ipv4Addr, peer: Ipv4Addr) -> Result<()> {
    ask(&mut command("kubeadm", &["init", "phase", "certs", "etcd-healthcheck-client", "--config", INIT_CONFIG]), b"")
        .await?;
    let etcdctl = async |arguments: &[&str]| {
        let mut etcdctl = command("etcdctl", &["--endpoints", &format!("https://{peer}:2379"), "--cacert", "ca.crt"]);
        etcdctl.args(["--cert", "healthcheck-client.crt", "--key", "healthcheck-client.key"]);
        ask(etcdctl.args(arguments).current_dir("/etc/kubernetes/pki/etcd"), b"").await
    };
    let members = etcdctl(&["member", "list"]).await?;
    for (id, _) in
        members.lines().filter(|it| it.contains(&format!("//{address}:"))).filter_map(|it| it.split_once(','))
    {
        etcdctl(&["member", "remove", id]).await?;
    }
    Ok(())
}

/// Waits until this machine's etcd is no learner.
async fn await_vote() {
    let get = async |path: &str| ask(&mut command("wget", &["-qO-", &format!("127.0.0.1:2381/{path}")]), b"").await;
    let has_vote = |metrics: String| metrics.lines().any(|line| line == "etcd_server_is_learner 0");
    while !(get("health").await.is_ok() && get("metrics").await.is_ok_and(has_vote)) {
        sleep(PAUSE / 2).await;
    }
}
