//! The member that installs what the episode names, and then runs its test.

mod install;
mod readiness;

use crate::{
    api::{self, Watched},
    credentials,
    programs::{self, command},
    registry,
    routes::{self, Routes, Table},
    stand_ins,
};
use anyhow::{Context, Result};
use ipnet::IpNet;
use k8s_openapi::api::core::v1::{Node, Pod};
use lockstep_node_plan::{BALANCERS_SUBNET, Cluster, HIT_PODS, Test};
use std::{
    collections::BTreeSet,
    ffi::OsString,
    fs, io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddrV4},
    os::unix::process::ExitStatusExt,
    time::Duration,
};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
    try_join,
};

/// How long a cluster may take to get ready, from this member's start.
const PATIENCE: Duration = Duration::from_secs(600);

/// By then a run has become its branch, and has randomness of its own.
const UNTIL_FORKED: Duration = Duration::from_millis(5);

/// Gives the exit code of the step, or of the test's command. With neither, it only keeps the routes.
pub async fn run(cluster: &Cluster, test: &Test, words: Vec<OsString>) -> Result<i32> {
    programs::link_as(HIT_PODS)?;
    let reach = async {
        credentials::fetch(cluster).await.write_kubeconfig()?;
        let client = api::connect(cluster).await?;
        let (nodes, pods) = try_join!(Watched::<Node>::new(&client), Watched::<Pod>::new(&client))?;
        anyhow::Ok((client, nodes, pods))
    };
    let reached = timeout(PATIENCE, reach).await.ok();
    let (client, mut nodes, pods) =
        reached.context("the API server never answered: see the control plane's output")??;
    if !test.nodes.is_empty() {
        readiness::wait(&client, test, nodes.clone(), pods.clone()).await?;
    }
    while TcpStream::connect((cluster.registry, registry::PORT)).await.is_err() {
        sleep(Duration::from_millis(100)).await;
    }

    let (services, mut routes) = (cluster.service_subnets.clone(), Routes::new()?);
    let table = move |nodes: &[&Node]| route_table(nodes, &services);
    routes.set(&table(&Vec::from_iter(nodes.all().iter().map(|node| &**node)))).await?;
    tokio::spawn(routes.follow(nodes, table));
    tokio::spawn(name_lacking_images(pods.clone()));
    use_cluster_dns(cluster)?;
    for (port, node) in &test.ports {
        for loopback in [IpAddr::from(Ipv4Addr::LOCALHOST), Ipv6Addr::LOCALHOST.into()] {
            tokio::spawn(forward(TcpListener::bind((loopback, *port)).await?, *node));
        }
    }

    stand_ins::start(cluster, &test.outside).await?;

    if let Some(step) = &test.step {
        let done = install::run(step).await;
        done.with_context(|| format!("the install step `{}` failed{}", step.title, troubles(&mut pods.clone())))?;
        return Ok(0);
    }
    fs::write("/run/lockstep/assertions", "{\"antithesis_setup\": {\"status\": \"complete\"}}\n")?;
    sleep(UNTIL_FORKED).await;
    let Some((program, arguments)) = words.split_first() else { return std::future::pending().await };
    let status = command(program, &[]).args(arguments).status().await;
    let status = status.with_context(|| format!("cannot run `{}`", program.display()))?;
    Ok(status.code().or(status.signal().map(|signal| 128 + signal)).unwrap_or(1))
}

/// Services are reached through the kube-proxy of one node: a control plane while one is ready, since faults mostly hit workers.
fn route_table(nodes: &[&Node], services: &[IpNet]) -> Table {
    let is_worker =
        |node: &Node| node.metadata.labels.iter().all(|it| !it.contains_key("node-role.kubernetes.io/control-plane"));
    let gateway = nodes.iter().min_by_key(|node| (!readiness::is_ready(node), is_worker(node)));
    let mut table = routes::to_pods(nodes.iter().copied());
    let subnets = services.iter().copied().chain([BALANCERS_SUBNET.into()]);
    table.extend(gateway.map(|node| routes::through(node, subnets)).into_iter().flatten());
    table
}

/// Names are looked up as in a pod of the namespace `default`. Those of members are still in `/etc/hosts`.
fn use_cluster_dns(cluster: &Cluster) -> Result<()> {
    let (domain, server) =
        (&cluster.dns_domain, cluster.service_subnets[0].hosts().nth(9).context("the Services' subnet is too small")?);
    let config = format!("nameserver {server}\nsearch default.svc.{domain} svc.{domain} {domain}\noptions ndots:5\n");
    programs::write("/etc/resolv.conf", config)
}

/// As Docker publishes a port of one of kind's nodes.
async fn forward(listener: TcpListener, to: SocketAddrV4) -> io::Result<()> {
    loop {
        let (mut caller, _) = listener.accept().await?;
        tokio::spawn(async move { copy_bidirectional(&mut caller, &mut TcpStream::connect(to).await?).await });
    }
}

/// Why a container does not run.
struct Waiting {
    pod: String,
    image: String,
    reason: String,
}

fn waiting(pods: &mut Watched<Pod>) -> Vec<Waiting> {
    let mut all = Vec::new();
    for pod in pods.all() {
        let name = [&pod.metadata.namespace, &pod.metadata.name].map(|it| it.as_deref().unwrap_or_default()).join("/");
        let statuses = pod.status.iter().flat_map(|it| it.init_container_statuses.iter().chain(&it.container_statuses));
        all.extend(statuses.flatten().filter_map(|status| {
            let reason = status.state.as_ref()?.waiting.as_ref()?.reason.clone()?;
            Some(Waiting { pod: name.clone(), image: status.image.clone(), reason })
        }));
    }
    all
}

fn troubles(pods: &mut Watched<Pod>) -> String {
    waiting(pods).iter().map(|Waiting { pod, image, reason }| format!(", with {pod} ({image}) in {reason}")).collect()
}

/// A test may name such an image on purpose, so this fails nothing.
async fn name_lacking_images(mut pods: Watched<Pod>) {
    let mut named = BTreeSet::new();
    loop {
        for Waiting { pod, image, reason } in waiting(&mut pods) {
            if ["ErrImagePull", "ErrImageNeverPull", "ImagePullBackOff"].contains(&&*reason)
                && named.insert(image.clone())
            {
                eprintln!("lockstep: the pod {pod} cannot get its image. Is \"{image}\" in `images` of [kubernetes]?");
            }
        }
        pods.changed().await;
    }
}
