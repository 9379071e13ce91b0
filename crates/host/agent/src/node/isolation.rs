//! Stops this host's clusters while it is cut off from the farm.
//!
//! Having no link is not enough, since warps must go on while every controller is down. A host is cut off when no other
//! agent's machine answers either. No verdict depends on telling the two apart: the controllers fence an unreachable host.

use super::Node;
use crate::{Answer, Command, Part};
use futures_util::future::{join_all, select_ok};
use lockstep_api::{ClusterId, link::HEARTBEAT};
use std::{collections::HashMap, convert::Infallible, io, net::SocketAddr};
use tokio::{net::TcpStream, time::timeout};

/// Long enough to last from one look at the network to the next.
const STOP_LEASE_MS: u64 = 5000;

/// Even a refusal shows that the network works.
async fn answers(witness: SocketAddr) -> io::Result<()> {
    match timeout(HEARTBEAT, TcpStream::connect(witness)).await? {
        Err(error) if error.kind() != io::ErrorKind::ConnectionRefused => Err(error),
        _ => Ok(()),
    }
}

impl Node {
    pub(super) async fn stop_while_cut_off(&self) -> Infallible {
        let mut stops: HashMap<ClusterId, (Part, u64)> = HashMap::new();
        loop {
            if stops.is_empty() && self.state.lock().outbox.is_some() {
                self.unlinked.notified().await;
            }
            tokio::time::sleep(HEARTBEAT).await;
            if !self.is_cut_off().await {
                join_all(stops.drain().map(async |(_, (part, lease))| part.command(Command::Release { lease }).await))
                    .await;
                continue;
            }
            // A cluster that is spread stops by itself, since its peers confirm no more time.
            let whole: Vec<_> = {
                let state = self.state.lock();
                let whole = state.parts.iter().filter(|(_, held)| held.lineage.parts == 1);
                whole
                    .filter_map(|(id, held)| Some((*id, held.part.clone()?, stops.get(id).map(|stop| stop.1))))
                    .collect()
            };
            let stop = async |(id, part, lease): (ClusterId, Part, Option<u64>)| {
                let lease_ms = STOP_LEASE_MS;
                let command = lease.map_or(Command::ForkStop { lease_ms }, |lease| Command::Renew { lease, lease_ms });
                // One that is fenced stands still anyway, and would not answer.
                let Ok(Ok(Answer::Lease { lease, .. })) = timeout(HEARTBEAT, part.command(command)).await else {
                    return None;
                };
                Some((id, (part, lease)))
            };
            let was_running = stops.is_empty();
            stops = join_all(whole.into_iter().map(stop)).await.into_iter().flatten().collect();
            if was_running && !stops.is_empty() {
                tracing::warn!(clusters = stops.len(), "cut off from the farm, so its clusters are paused");
            }
        }
    }

    async fn is_cut_off(&self) -> bool {
        let witnesses = match &*self.state.lock() {
            state if state.outbox.is_some() || state.witnesses.is_empty() => return false,
            state => state.witnesses.clone(),
        };
        select_ok(witnesses.into_iter().map(|witness| Box::pin(answers(witness)))).await.is_err()
    }
}
