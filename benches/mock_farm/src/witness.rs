//! Mocks tell a witness of each step that their shards take. A shard's count of steps moves with it, so a step that is
//! taken twice shows that a cluster has lived twice or gone back.

use lockstep_api::{ClusterId, link};
use serde::{Deserialize, Serialize};
use std::{io, net::SocketAddr};
use tokio::net::UdpSocket;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Step {
    pub cluster: ClusterId,
    pub part: u16,
    pub number: u32,
}

/// It is never sent again, since a repeat would look like a breach.
pub fn tell(witness: SocketAddr, step: Step, host: &str) -> io::Result<()> {
    std::net::UdpSocket::bind("0.0.0.0:0")?.send_to(&link::encode(&(step, host)), witness).map(drop)
}

/// The next step, and the host that took it.
pub async fn hear(socket: &UdpSocket) -> crate::Result<(Step, String)> {
    let mut bytes = [0; 512];
    let length = socket.recv(&mut bytes).await?;
    Ok(link::decode(&bytes[..length])?)
}
