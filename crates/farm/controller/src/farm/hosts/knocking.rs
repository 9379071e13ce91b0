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
        for (later_lives, expected) in [(0, Presence::Answers), (1, Presence::Gone)] {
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
                let found = async {
                    loop {
                        sleep(Duration::from_millis(10)).await;
                        // On a slow machine a knock may time out.
                        if let Some(found @ (Presence::Answers | Presence::Gone)) =
                            leader.farm().hosts["host"].knocks[1]
                        {
                            return found;
                        }
                    }
                };
                tokio::select! { never = Hosts::of(leader).keep_knocking() => match never {}, found = found => found }
            };
            assert_eq!(Stores::new().term(usize::MAX, work).await, Some(expected));
        }
    }
}
