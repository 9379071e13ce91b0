//! A link may close or stall for a proxy's sake, so it does not show whether its agent lives. The leader asks at the agent's
//! own address too. That only ever gives a host more time.

use super::Hosts;
use crate::farm::state::{Host, Presence};
use futures_util::{StreamExt, stream};
use lockstep_api::{
    link::{self, Agent, SILENCE},
    tls,
};
use std::{convert::Infallible, io, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{Instant, sleep, timeout_at},
};
use tokio_rustls::TlsConnector;
use tokio_util::either::Either;

/// These two come to less than the grace after a link has closed.
const GAP: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(1);

async fn knock(agent: &Agent, keys: &tls::Keys) -> Presence {
    let due = Instant::now() + PATIENCE;
    let socket = match timeout_at(due, TcpStream::connect(agent.address)).await {
        Ok(Ok(socket)) => socket,
        Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused => return Presence::Gone,
        _ => return Presence::Unreachable,
    };
    // TCP may connect a socket to itself, if nothing listens at a local port.
    if socket.local_addr().is_ok_and(|own| own == agent.address) {
        return Presence::Gone;
    }
    let is_echoed = async {
        let mut stream = if agent.address.ip().to_canonical().is_loopback() {
            Either::Left(socket)
        } else {
            let name = tls::SERVER_NAME.try_into().expect("it is a valid name");
            Either::Right(TlsConnector::from(tls::client_config(keys)).connect(name, socket).await?)
        };
        let knock = link::knock(agent.incarnation);
        let mut answer = vec![0; knock.len()];
        stream.write_all(&knock).await?;
        stream.flush().await?;
        stream.read_exact(&mut answer).await.map(|_| answer == knock)
    };
    match timeout_at(due, is_echoed).await {
        Ok(Ok(true)) => Presence::Answers,
        Ok(_) => Presence::Gone,
        Err(_) => Presence::Stalled,
    }
}

impl Hosts<'_> {
    pub(in crate::farm) async fn keep_knocking(self) -> Infallible {
        loop {
            sleep(GAP).await;
            stream::iter(self.unheard()).for_each_concurrent(None, |agent| self.ask_after(agent)).await;
        }
    }

    /// Those that have something to lose.
    fn unheard(self) -> Vec<Agent> {
        let farm = self.leader.farm();
        let at_risk =
            |(name, host): &(&String, &Host)| host.silence >= SILENCE && farm.clusters.on(name).next().is_some();
        farm.hosts.iter().filter(at_risk).map(|(_, host)| host.record.agent.clone()).collect()
    }

    async fn ask_after(self, agent: Agent) {
        let found = knock(&agent, &self.leader.controller.credentials.tls).await;
        let mut farm = self.leader.farm();
        if let Some(host) = farm.hosts.get_mut(&agent.name).filter(|it| it.record.agent == agent && !it.is_heard()) {
            host.note_knock(found);
        }
    }
}
