//! A link may close for a proxy's sake, so that alone does not show that its agent has died. The leader asks at the agent's
//! own address too.

use super::Hosts;
use crate::farm::state::Host;
use futures_util::{StreamExt, stream};
use lockstep_api::{
    link::{self, Agent},
    tls,
};
use lockstep_liveness::Event;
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

/// Whether its machine says that it is not there. Silence says nothing.
async fn is_refused(agent: &Agent, keys: &tls::Keys) -> bool {
    let due = Instant::now() + PATIENCE;
    let socket = match timeout_at(due, TcpStream::connect(agent.address)).await {
        Ok(Ok(socket)) => socket,
        Ok(Err(error)) => return error.kind() == io::ErrorKind::ConnectionRefused,
        Err(_) => return false,
    };
    // TCP may connect a socket to itself, if nothing listens at a local port.
    if socket.local_addr().is_ok_and(|own| own == agent.address) {
        return true;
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
    // The kernel takes connections for an agent that is stalled, and a network partition can break one. Neither shows
    // that it has gone.
    let is_anothers =
        |error: io::Error| matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof);
    timeout_at(due, is_echoed).await.is_ok_and(|answer| answer.map_or_else(is_anothers, |is_echoed| !is_echoed))
}

impl Hosts<'_> {
    pub(in crate::farm) async fn keep_knocking(self) -> Infallible {
        loop {
            sleep(GAP).await;
            stream::iter(self.doubted()).for_each_concurrent(None, |agent| self.ask_after(agent)).await;
        }
    }

    /// Those that have hung up, and have something to lose.
    fn doubted(self) -> Vec<Agent> {
        let farm = self.leader.farm();
        let is_doubted = |(name, host): &(&String, &Host)| {
            host.liveness.is_worth_a_knock()
                && (host.record.lost_at_s.is_none() || farm.clusters.on(name).next().is_some())
        };
        farm.hosts.iter().filter(is_doubted).map(|(_, host)| host.record.agent.clone()).collect()
    }

    async fn ask_after(self, agent: Agent) {
        let is_refused = is_refused(&agent, &self.leader.controller.credentials.tls).await;
        let mut farm = self.leader.farm();
        if let Some(host) = farm.hosts.get_mut(&agent.name).filter(|it| it.record.agent == agent && !it.is_heard()) {
            host.liveness.take(Event::Knocked { is_refused });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::farm::{
        Leader,
        hosts::fake::FakeAgent,
        tests::{Stores, add_callers},
    };
    use std::sync::Arc;

    #[tokio::test]
    async fn the_leader_knocks_at_a_host_that_it_does_not_hear_and_tells_its_agent_from_another() {
        for (later_lives, is_dead) in [(0, false), (1, true)] {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let agent = Agent { address: listener.local_addr().unwrap(), ..FakeAgent::describe("host") };
            let answer = link::knock(agent.incarnation + later_lives);
            tokio::spawn(async move {
                while let Ok((mut stream, _)) = listener.accept().await {
                    let _ = stream.read_exact(&mut answer.clone()).await;
                    let _ = stream.write_all(&answer).await;
                }
            });
            let work = async |leader: &Arc<Leader>| {
                let joined = FakeAgent::join_as(leader, agent, Vec::new()).unwrap();
                add_callers(leader).await;
                joined.hang_up();
                let earlier = Event::Knocked { is_refused: !is_dead };
                leader.farm().hosts.iter_mut().for_each(|(_, host)| host.liveness.take(earlier));
                let would_be_dead = || {
                    let mut later = leader.farm().hosts["host"].liveness.clone();
                    later.take(Event::Passed(lockstep_liveness::LEASE));
                    later.is_dead()
                };
                let found = async {
                    while would_be_dead() != is_dead {
                        sleep(Duration::from_millis(10)).await;
                    }
                };
                let found = tokio::time::timeout(Duration::from_secs(60), found);
                tokio::select! { never = Hosts::of(leader).keep_knocking() => match never {}, found = found => found }
            };
            Stores::new().term(usize::MAX, work).await.unwrap().unwrap();
        }
    }
}
