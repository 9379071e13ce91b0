//! How a cluster's secrets get from its control planes to its other members, which kind does with `docker cp`.

use crate::{api::PAUSE, node::images::Notes, programs};
use anyhow::Result;
use futures_util::future::join_all;
use lockstep_node_plan::{Cluster, KUBECONFIG, Node};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fs, net::Ipv4Addr, path::Path, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};

const PORT: u16 = 10290;
const PKI: &str = "/etc/kubernetes/pki";
/// What kubeadm's manual has one copy to each further control plane.
const AUTHORITIES: [&str; 8] =
    ["ca.crt", "ca.key", "sa.key", "sa.pub", "front-proxy-ca.crt", "front-proxy-ca.key", "etcd/ca.crt", "etcd/ca.key"];

#[derive(Serialize, Deserialize)]
pub struct Credentials {
    kubeconfig: String,
    authorities: BTreeMap<String, String>,
    pub release: Notes,
}

/// What a control plane says of itself.
#[derive(Serialize, Deserialize)]
pub enum Answer {
    /// It is part of no cluster yet.
    Blank,
    Joined(Credentials),
}

impl Credentials {
    fn read() -> Result<Self> {
        let read = |name: &str| Ok((name.to_owned(), fs::read_to_string(Path::new(PKI).join(name))?));
        let authorities = AUTHORITIES.into_iter().map(read).collect::<Result<_>>()?;
        Ok(Self { kubeconfig: fs::read_to_string(KUBECONFIG)?, authorities, release: Notes::read()? })
    }

    pub fn write_kubeconfig(&self) -> Result<()> {
        programs::write(KUBECONFIG, &self.kubeconfig)?;
        // Helm warns of a file that others can read.
        Ok(fs::set_permissions(KUBECONFIG, std::os::unix::fs::PermissionsExt::from_mode(0o600))?)
    }

    pub fn write_authorities(&self) -> Result<()> {
        self.authorities.iter().try_for_each(|(name, text)| programs::write(Path::new(PKI).join(name), text))
    }
}

/// Answers for a control plane.
pub async fn serve(has_joined: impl Fn() -> bool) -> Result<()> {
    let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, PORT)).await?;
    loop {
        let Ok((mut caller, _)) = listener.accept().await else { continue };
        // One whose files a fault has damaged is as good as silent.
        let Ok(answer) = (if has_joined() { Credentials::read().map(Answer::Joined) } else { Ok(Answer::Blank) })
        else {
            continue;
        };
        let answer = serde_json::to_vec(&answer)?;
        tokio::spawn(async move { caller.write_all(&answer).await });
    }
}

/// The answers of these control planes. One that cannot be reached gives none.
pub async fn ask(control_planes: &[Ipv4Addr]) -> Vec<Option<Answer>> {
    let ask = async |address: Ipv4Addr| {
        let mut answer = Vec::new();
        TcpStream::connect((address, PORT)).await.ok()?.read_to_end(&mut answer).await.ok()?;
        serde_json::from_slice(&answer).ok()
    };
    let patience = Duration::from_secs(5);
    join_all(control_planes.iter().map(async |address| timeout(patience, ask(*address)).await.ok().flatten())).await
}

async fn try_fetch(cluster: &Cluster) -> Option<Credentials> {
    ask(&cluster.control_planes).await.into_iter().find_map(|answer| match answer? {
        Answer::Joined(credentials) => Some(credentials),
        Answer::Blank => None,
    })
}

/// Waits until a control plane has made the cluster.
pub async fn fetch(cluster: &Cluster) -> Credentials {
    loop {
        match try_fetch(cluster).await {
            Some(credentials) => return credentials,
            None => sleep(PAUSE / 4).await,
        }
    }
}

/// The same for a worker. If it has to wait then so may all others, and each goes on at its own time.
pub async fn fetch_in_turn(cluster: &Cluster, node: &Node) -> Credentials {
    if let Some(credentials) = try_fetch(cluster).await {
        return credentials;
    }
    let credentials = fetch(cluster).await;
    sleep(Duration::from_millis(node.join_delay_ms)).await;
    credentials
}
