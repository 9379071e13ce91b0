//! Counting hosts' silence, and only that which is theirs.
//!
//! It is counted in ticks. A tick counts against a host only if the leader could have heard it: the leader was on time,
//! its store let it answer, and nothing that the host sent was waiting for it. So an overloaded leader notices a death
//! late, and never makes one up.

use super::Hosts;
use crate::farm::state::{Cluster, Farm, Host};
use lockstep_episode::units::format_duration;
use lockstep_liveness::{Event, HostLiveness};
use std::{convert::Infallible, time::Duration};
use tokio::time::{Instant, sleep_until};

const TICK: Duration = Duration::from_millis(250);
/// Connecting takes an agent several turns of the leader's tasks, and it gives up after a few seconds.
const MOST_DELAY: Duration = Duration::from_millis(250);
/// The log tells of overload once this much delay has added up.
const NOTABLE_DELAY: Duration = Duration::from_secs(5);

impl Hosts<'_> {
    pub(in crate::farm) async fn keep_watching_leases(self) -> Infallible {
        let mut untold = Duration::ZERO;
        loop {
            // While the store keeps the leader from answering, no agent can connect, and so none is to blame.
            let (late, Ok(())) = tokio::join!(oversleep(TICK), self.leader.journal.can_answer()) else { continue };
            let asked = Instant::now();
            let farm = &mut *self.leader.farm();
            let delay = late + asked.elapsed();
            farm.lease_tick_began = Some(Instant::now());
            if delay <= MOST_DELAY {
                self.tick(farm);
                continue;
            }
            self.leader.controller.metrics.overloaded_seconds.inc_by(delay.as_secs_f64());
            untold += delay;
            if untold >= NOTABLE_DELAY {
                let delay = std::mem::take(&mut untold);
                tracing::warn!(?delay, "the leader is overloaded, so work starts late and dead hosts are noticed late");
            }
        }
    }

    fn tick(self, farm: &mut Farm) {
        let mut lost = Vec::new();
        let view = |host: &Host| (host.offer(), host.is_heard());
        farm.hosts.change_all(view, |name, host| {
            if !host.link.as_ref().is_some_and(|link| link.has_unheard()) {
                host.liveness.take(Event::Passed(TICK));
            }
            let is_news = host.record.lost_at_s.is_none();
            if is_news {
                host.crowding.tick(TICK);
            } else if host.liveness.is_given_up() && !host.record.given_up {
                host.record.given_up = true;
                self.leader.journal.write(host.save());
                self.leader.replan.notify_one();
            }
            if host.liveness.is_lost() && (is_news || farm.clusters.on(name).next().is_some()) {
                lost.push((name.clone(), host.liveness.clone()));
            }
        });
        for (name, liveness) in lost {
            self.lose_host(farm, &name, why_lost(&liveness));
            self.lose_parts(farm, &name, |_, cluster| why_it_waits_no_longer(cluster, &liveness));
        }
    }
}

fn why_lost(host: &HostLiveness) -> &'static str {
    if host.is_dead() { "its agent has died" } else { "its lease ran out" }
}

fn why_it_waits_no_longer(cluster: &Cluster, host: &HostLiveness) -> Option<String> {
    if host.is_dead() || !cluster.waits_for_hosts() {
        return Some(why_lost(host).to_owned());
    }
    let patience = cluster.episode.patience();
    let why =
        || format!("it was silent for the cluster's `patience` of {}", format_duration(patience.as_nanos() as u64));
    host.has_outlasted(patience).then(why)
}

/// Sleeps, and says how much longer that took than it should have.
async fn oversleep(gap: Duration) -> Duration {
    let due = Instant::now() + gap;
    sleep_until(due).await;
    due.elapsed()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::farm::{
        Leader,
        hosts::fake::FakeAgent,
        state::out_of_reach,
        tests::{HOST, Stores, add_callers},
    };
    use futures_util::FutureExt;
    use lockstep_api::HostState;
    use lockstep_liveness::LEASE;
    use std::sync::Arc;

    #[tokio::test]
    async fn heartbeats_are_answered_and_count_while_another_has_the_lock() {
        let work = async |leader: &Arc<Leader>| {
            let [mut speaking, _quiet] = ["speaking", "quiet"].map(|name| FakeAgent::join(leader, name));
            let farm = &mut *leader.farm();
            assert!((0..3).all(|_| speaking.post_heartbeat()));
            assert_eq!(leader.inbox.lock().len(), 1);
            (0..100).for_each(|_| Hosts::of(leader).tick(farm));
            assert_eq!(["speaking", "quiet"].map(|name| farm.hosts[name].state()), [HostState::Up, HostState::Lost]);
        };
        Stores::new().term(usize::MAX, work).await.unwrap();
    }

    #[tokio::test]
    async fn a_host_that_says_that_it_lives_as_it_leaves_its_link_keeps_its_whole_lease() {
        let work = async |leader: &Arc<Leader>| {
            let agents = ["living", "dead"].map(|name| FakeAgent::join(leader, name));
            agents[0].send(lockstep_api::link::ToController::Redialling);
            agents.into_iter().for_each(FakeAgent::hang_up);
            let farm = &mut *leader.farm();
            farm.hosts.iter_mut().for_each(|(_, host)| host.liveness.take(Event::Knocked { is_refused: true }));
            (1..LEASE.as_millis() / TICK.as_millis()).for_each(|_| Hosts::of(leader).tick(farm));
            assert_eq!(["living", "dead"].map(|name| farm.hosts[name].state()), [HostState::Silent, HostState::Lost]);
        };
        Stores::new().term(usize::MAX, work).await.unwrap();
    }

    #[tokio::test]
    async fn a_call_to_a_silent_host_fails_after_a_lease_and_its_cluster_stays() {
        let work = async |leader: &Arc<Leader>| {
            let _dead = FakeAgent::join(leader, HOST);
            let id = add_callers(leader).await;
            let farm = &mut *leader.farm();
            let call = farm.call_host(HOST, id, lockstep_api::link::Request::Launch);
            (0..LEASE.as_millis() / TICK.as_millis()).for_each(|_| Hosts::of(leader).tick(farm));
            assert_eq!(call.now_or_never().and_then(Result::err), Some(out_of_reach(HOST)));
            (0..100).for_each(|_| Hosts::of(leader).tick(farm));
            assert!(farm.hosts[HOST].state() == HostState::Lost && farm.clusters[&id].loss.is_none());
        };
        Stores::new().term(usize::MAX, work).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_leader_that_runs_late_says_so_and_fences_nobody_until_it_has_caught_up() {
        let work = async |leader: &Arc<Leader>| {
            FakeAgent::join(leader, "redialling").hang_up();
            leader.farm().hosts.get_mut("redialling").unwrap().liveness.take(Event::Knocked { is_refused: true });
            let state = || leader.farm().hosts["redialling"].state();
            let overload = async {
                for _ in 0..100 {
                    leader.journal.durable().await.unwrap();
                    tokio::time::advance(Duration::from_secs(4)).await;
                }
                assert_eq!(state(), HostState::Silent);
                assert!(leader.controller.metrics.overloaded_seconds.get() > 100.0);
                tokio::time::sleep(LEASE).await;
                assert_eq!(state(), HostState::Lost);
            };
            tokio::select! { never = Hosts::of(leader).keep_watching_leases() => match never {}, () = overload => {} }
        };
        Stores::new().term(usize::MAX, work).await.unwrap();
    }
}
