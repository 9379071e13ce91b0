//! What clients do to clusters.

use super::{
    inspector::Inspector,
    launch::{Sharing, prefix_until, unexpected},
};
use crate::farm::{
    leader::Leader,
    orders::Subject,
    state::{Cluster, Farm, Host, Origin, Part, STATUS_RETRY_GAP},
};
use futures_util::future::join_all;
use itertools::Itertools;
use lockstep_api::{
    self as api, ClusterId, ClusterState, Error, ErrorKind, ForkRequest, Hold, Owner, Reading, Result, StartRequest,
    Team,
    link::{Answer, Command, Keeping, Request, part_of},
};
use lockstep_episode::{Action, Episode, derive_seed};
use lockstep_placing::{Demand, Kind, Refusal};
use std::{pin::pin, sync::Arc, time::Duration};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

const REMOVAL_PATIENCE: Duration = Duration::from_secs(2);
const MAX_LEASE_MS: u32 = 600_000;
const LEAST_RENEWAL_GAP: Duration = Duration::from_millis(100);
const MAX_COPIES: u32 = 1000;
/// A cluster is tried on no more hosts than this.
const MOST_UNFIT: usize = 8;

fn of_a_batch(id: ClusterId, batch: &str) -> Error {
    ErrorKind::Conflict.because(format!("batch {batch} runs cluster {id} and owns its results"))
}

fn reading(answer: Answer) -> Result<Reading> {
    match answer {
        Answer::At { clock_ns } | Answer::Lease { clock_ns, .. } => Ok(Reading { clock_ns }),
        _ => Err(unexpected()),
    }
}

fn checked_lease(lease_ms: u32) -> Result<u64> {
    let lease_ms = Some(lease_ms).filter(|lease_ms| (1..=MAX_LEASE_MS).contains(lease_ms)).map(u64::from);
    lease_ms.ok_or_else(|| ErrorKind::BadInput.because(format!("lease_ms must be from 1 to {MAX_LEASE_MS}")))
}

pub fn check_owner(owner: Option<&Owner>) -> Result<()> {
    let Some(Owner { name, lease_ms }) = owner else { return Ok(()) };
    if !api::is_name(name) {
        return Err(ErrorKind::BadInput.because(format!("an owner's name must be {}", api::NAME_RULE)));
    }
    checked_lease(*lease_ms).map(drop)
}

/// Starts, steers and removes clients' own clusters.
#[derive(Clone, Copy)]
pub struct Steering<'a> {
    leader: &'a Arc<Leader>,
}

impl<'a> Steering<'a> {
    pub fn of(leader: &'a Arc<Leader>) -> Self {
        Self { leader }
    }

    fn inspector(self) -> Inspector<'a> {
        Inspector::of(self.leader)
    }

    /// A batch's verdicts must follow from its files alone.
    pub(super) async fn check_steerable(self, id: ClusterId) -> Result<Arc<Episode>> {
        let (episode, _) = self.inspector().within_reach(id).await?;
        if let Some(batch) = self.leader.farm().cluster(id)?.batch() {
            return Err(of_a_batch(id, batch));
        }
        self.inspector().await_start(id).await.map(|()| episode)
    }

    /// What a client did in a base run would be in all its branches, and in none of their other attempts.
    pub fn check_enterable(self, id: ClusterId) -> Result<()> {
        let farm = self.leader.farm();
        let batch = farm.clusters.get(&id).filter(|cluster| cluster.is_trunk()).and_then(Cluster::batch);
        batch.map_or(Ok(()), |batch| {
            Err(ErrorKind::Conflict
                .because(format!("cluster {id} is a base run of batch {batch}, and so can only be read")))
        })
    }

    /// A batch's cluster is paused only by the farm, which also lets it go on.
    pub async fn run_for(self, id: ClusterId, lease: u64) -> Result<()> {
        if self.leader.farm().cluster(id)?.batch().is_none() {
            self.leader.call(id, 0, Command::RunFor { lease }).await?;
        }
        Ok(())
    }

    /// The same as an order, since it undoes a pause.
    async fn order_run_for(self, id: ClusterId, lease: u64) -> Result<()> {
        if self.leader.farm().cluster(id)?.batch().is_none() {
            self.leader.obey(Subject::Cluster(id), || self.leader.call(id, 0, Command::RunFor { lease }))?.await?;
        }
        Ok(())
    }

    /// It answers once the cluster has paused, if it is to.
    #[cfg(test)]
    pub async fn start(self, request: StartRequest, team: Team, will_claim: bool) -> Result<api::Cluster> {
        Ok(self.start_within(request, team, will_claim, None).await?.0)
    }

    /// The same, but it waits for the pause for at most `most`, and says whether that was enough.
    /// A client's cluster is mostly paused or held, and its client is waiting, so only memory can keep it out.
    pub async fn start_within(
        self,
        request: StartRequest,
        team: Team,
        will_claim: bool,
        most: Option<Duration>,
    ) -> Result<(api::Cluster, bool)> {
        let start = || self.try_start(request.clone(), team.clone(), will_claim, most);
        self.leader.despite_unclaimed(Some(&team), start).await
    }

    async fn try_start(
        self,
        request: StartRequest,
        team: Team,
        will_claim: bool,
        most: Option<Duration>,
    ) -> Result<(api::Cluster, bool)> {
        let StartRequest { mut episode, snapshots, until_ns, owner, fresh } = request;
        check_owner(owner.as_ref())?;
        self.leader.await_links().await;
        let accepting = self.leader.accepting.read().await;
        if !snapshots.is_empty() {
            self.leader.check_snapshots(&mut episode, &snapshots).await?;
        }
        self.leader.check_episodes(std::slice::from_mut(&mut episode)).await?;
        let mut prefix = prefix_until(&episode, until_ns).filter(|_| !fresh);
        prefix.iter_mut().flat_map(|it| &mut it.points).for_each(|point| team.claim(&mut point.key));
        let seed = crate::hooks::seed(derive_seed(rand::random(), "start"));
        episode.settle(seed, crate::farm::date().as_nanos() as u64);
        let origin = Origin::Caller { episode: self.leader.objects().put_value(&episode).await?, team };
        let (episode, mut unfit) = (Arc::new(episode), Vec::new());
        let place = |unfit: &[String]| self.place(&episode, &origin, &owner, unfit, will_claim);
        let first = place(&unfit)?;
        drop(accepting);
        // A client that gets an error, or has gone, never learns the id.
        let discard = |id| self.leader.discard(&mut self.leader.farm(), id, Vec::new());
        let mut unclaimed = scopeguard::guard(first, discard);
        let own_seed = episode.seed.filter(|_| prefix.is_some() && episode.follow.is_none());
        let (sharing, episode, snapshots) = (&Sharing { prefix, own_seed, head: None }, &episode, &snapshots);
        let launch = |id| async move {
            let keeping = Keeping::OutputAndWarps(<_>::default());
            match snapshots.is_empty() {
                true => self.leader.launch(id, || episode.outline(), until_ns, keeping, sharing.clone()).await,
                false => self.leader.restore(id, episode, snapshots, until_ns).await,
            }
        };
        // Only some hosts may have its programs, or the CPU, the files and the room that a saved one needs.
        while let Err((host, error)) = launch(*unclaimed).await {
            let is_hosts_own = match error.kind {
                ErrorKind::BadInput => true,
                ErrorKind::NotFound | ErrorKind::Damaged => false,
                _ => !snapshots.is_empty(),
            };
            if host.is_empty() || !is_hosts_own {
                return Err(error);
            }
            unfit.push(host);
            let next = place(&unfit).map_err(|_| self.blame(error, &unfit, episode))?;
            unclaimed = scopeguard::guard(next, discard);
        }
        let (id, most) = (*unclaimed, most.filter(|_| until_ns.is_some()).unwrap_or(Duration::MAX));
        let status = match tokio::time::timeout(most, self.settle(id, until_ns)).await {
            Ok(settled) => (settled?, true),
            Err(_) => {
                let unsettled = self.leader.farm().clusters.get(&id).map(|cluster| cluster.describe(id, &[]));
                match unsettled {
                    Some(status) => (status, false),
                    None => (self.inspector().wait(id).await?, true),
                }
            }
        };
        // The reply waits for this anyway, and its client may go meanwhile.
        self.leader.journal.durable().await?;
        scopeguard::ScopeGuard::into_inner(unclaimed);
        Ok(status)
    }

    /// A refusal is not the client's mistake while a host that may have the program could not be asked.
    fn blame(self, refusal: Error, unfit: &[String], episode: &Episode) -> Error {
        let farm = self.leader.farm();
        let is_out = |host: &Host| host.is_expected() && (!host.is_open() || episode.spread.is_none_or(|it| it == 1));
        let is_hosts_own =
            episode.members.iter().any(|member| lockstep_episode::Programs::may_be_elsewhere(member, &refusal.message));
        match farm.hosts.iter().find(|(name, host)| is_out(host) && !unfit.contains(name)) {
            Some((_, host)) if is_hosts_own && unfit.len() < MOST_UNFIT => {
                ErrorKind::NoRoom.because(format!("{refusal}. There is no room for it on {}", host.why_closed()))
            }
            _ => refusal,
        }
    }

    fn place(
        self,
        episode: &Arc<Episode>,
        origin: &Origin,
        owner: &Option<Owner>,
        unfit: &[String],
        will_claim: bool,
    ) -> Result<ClusterId> {
        let (farm, id, kind) = (&mut *self.leader.farm(), ClusterId::random(), Kind::of(episode));
        if unfit.is_empty() {
            farm.check_cap(&origin.team(), 1)?;
        }
        let (expected, size) = (Demand { branch_bytes: 0, ..farm.demands.seen(kind) }, farm.demands.size(kind, true));
        let demand = Demand { cores: 0.0, ..expected };
        let hosts = match unfit {
            [] => farm.plan().place(episode, demand, size),
            _ if unfit.len() >= MOST_UNFIT => Err(Refusal::Full),
            _ => farm
                .plan()
                .try_place(episode, demand, size, |host| unfit.iter().all(|it| it != host))
                .ok_or(Refusal::Full),
        };
        let hosts = hosts.map_err(|refusal| {
            let may_pass = farm.hosts.values().any(Host::may_be_dialling);
            if may_pass { ErrorKind::Unavailable } else { ErrorKind::NoRoom }.because(refusal.describe(&episode.name))
        })?;
        let cluster = Cluster::new(origin.clone(), episode.clone(), kind, hosts, expected);
        if will_claim {
            self.leader.expect_claim(farm, id);
        }
        self.leader.add_cluster(farm, id, Cluster { owner: owner.clone(), ..cluster });
        Ok(id)
    }

    /// The rest of a start that was answered early. It changes nothing, and so can be asked for again.
    pub async fn await_pause(self, id: ClusterId, until_ns: u64) -> Result<api::Cluster> {
        if self.inspector().gone(id).is_none() {
            return self.inspector().wait(id).await;
        }
        let settled = self.leader.without_claim(id, self.settle(id, Some(until_ns))).await;
        settled.map_err(|error| match error.kind {
            ErrorKind::NotFound => ErrorKind::Conflict.because(format!("cluster {id} was removed before it paused")),
            _ => error,
        })
    }

    /// If a cluster is to pause, waits until it has or has a report.
    async fn settle(self, id: ClusterId, until_ns: Option<u64>) -> Result<api::Cluster> {
        let Some(until_ns) = until_ns else { return self.inspector().status(id).await };
        let settled = async {
            match self.leader.await_pause(id).await {
                Ok(()) => self.as_paused(id, until_ns).await,
                Err(_) => self.inspector().wait(id).await,
            }
        };
        self.leader.while_within_reach(id, settled).await
    }

    /// The status at a pause that was due at this time, whatever commands, connections and holds have run it since.
    async fn as_paused(self, id: ClusterId, due_ns: u64) -> Result<api::Cluster> {
        loop {
            // After this every shard has passed the pause, and has made its warps durable.
            let present = self.inspector().status(id).await?;
            if present.report.is_some() || (present.state, present.clock_ns) == (ClusterState::Paused, due_ns) {
                return Ok(present);
            }
            match self.leader.status_at_pause(id).await {
                Ok(paused) if paused.clock_ns <= present.clock_ns => return Ok(paused),
                Err(error) if error.kind == ErrorKind::Unavailable => tokio::time::sleep(STATUS_RETRY_GAP).await,
                // It has had another order since, or is ending.
                _ => return self.inspector().status(id).await,
            }
        }
    }

    /// The copies are removed if the client has gone by the time that they exist.
    pub async fn fork(self, source: ClusterId, request: ForkRequest, will_claim: bool) -> Result<Vec<api::Cluster>> {
        let team = self.leader.farm().team_of(source);
        self.leader.despite_unclaimed(team.as_ref(), || self.try_fork(source, request.clone(), will_claim)).await
    }

    async fn try_fork(self, source: ClusterId, request: ForkRequest, will_claim: bool) -> Result<Vec<api::Cluster>> {
        if !(1..=MAX_COPIES).contains(&request.count) {
            return Err(ErrorKind::BadInput.because(format!("a fork makes 1 to {MAX_COPIES} copies")));
        }
        self.check_steerable(source).await?;
        let (leader, (mut answer, answered)) = (self.leader.clone(), oneshot::channel());
        let confirmed = CancellationToken::new();
        let copies =
            self.leader.between_moves(source, |farm| self.add_copies(farm, source, &request, &confirmed)).await?;
        self.leader.spawn(async move {
            let state = if request.paused { ClusterState::Paused } else { ClusterState::Running };
            let made = leader.copy(source, &copies, !request.paused).await.and_then(|statuses| {
                let status = leader.farm().cluster(source)?.describe_at(source, &statuses);
                // A replay's copy is a new run.
                let status = api::Cluster { state, checked_only_to_ns: None, ..status };
                Ok(copies.iter().map(|id| api::Cluster { id: *id, source: Some(source), ..status.clone() }).collect())
            });
            if made.is_ok() && !answer.is_closed() {
                copies.iter().filter(|_| will_claim).for_each(|copy| leader.expect_claim(&mut leader.farm(), *copy));
                leader.confirm_copies(&copies);
                // The reply waits for this anyway, and its client may go meanwhile.
                tokio::select! {
                 _ = leader.journal.durable() => {}
                 () = answer.closed() => {}
                }
            }
            if made.is_err() {
                leader.abandon_copies(&mut leader.farm(), &copies);
            }
            let is_made = made.is_ok();
            match answer.send(made) {
                Err(Ok(_)) => leader.abandon_copies(&mut leader.farm(), &copies),
                Ok(()) if is_made && leader.journal.durable().await.is_ok() => confirmed.cancel(),
                _ => {}
            }
        });
        answered.await.map_err(|_| ErrorKind::Unavailable.because("the controller stopped leading"))?
    }

    fn add_copies(
        self,
        farm: &mut Farm,
        id: ClusterId,
        request: &ForkRequest,
        confirmed: &CancellationToken,
    ) -> Result<Vec<ClusterId>> {
        let source = farm.cluster(id)?;
        let expected = Demand { cores: if request.paused { 0.0 } else { 1.0 }, memory_bytes: 0, ..source.expected };
        let (origin, episode, kind, hosts) =
            (source.origin.clone(), source.episode.clone(), source.kind, source.hosts());
        farm.check_cap(&origin.team(), request.count as usize)?;
        let (most, host) = farm.plan().most_copies(&hosts, expected);
        if most < request.count.into() {
            let why =
                format!("host {host}'s limit on open files leaves room for {most} more copies; raise its agent's");
            return Err(ErrorKind::NoRoom.because(why));
        }
        let copies: Vec<_> = (0..request.count).map(|_| ClusterId::random()).collect();
        self.leader.doubt_copies(&copies);
        for copy in &copies {
            let cluster = Cluster::new(origin.clone(), episode.clone(), kind, hosts.clone(), expected).forked_from(id);
            let (owner, confirmed) = (request.owner.clone(), Some(confirmed.clone()));
            self.leader.add_cluster(farm, *copy, Cluster { owner, confirmed, ..cluster });
        }
        Ok(copies)
    }

    /// A batch's cluster is only stopped. It gets the verdict `incomplete`, and the batch keeps its output.
    pub async fn remove(self, id: ClusterId) -> Result<()> {
        let live =
            self.leader.farm().clusters.get(&id).map(|cluster| (cluster.batch().is_some(), cluster.gone.clone()));
        let batch = match live {
            Some((true, gone)) => {
                self.leader.farm().stop_for_caller(id)?;
                self.leader.replan.notify_one();
                gone.cancelled().await;
                return Ok(());
            }
            Some((false, _)) => None,
            None if self.leader.farm().ended.contains_key(&id) => None,
            None if self.leader.check_not_stranded(id).is_err() => None,
            None => self.leader.objects().status(id).await?.batch,
        };
        if let Some(batch) = batch {
            return Err(of_a_batch(id, &batch));
        }
        let parts = {
            let farm = &mut *self.leader.farm();
            // Its hosts are asked below, and not merely told, so that the reply can wait for its guests to go.
            let parts = farm.clusters.take_parts(id);
            self.leader.discard(farm, id, Vec::new());
            parts
        };
        if parts.is_empty() {
            return Ok(());
        }
        let (leader, durable, (done, removed)) =
            (self.leader.clone(), self.leader.journal.durable(), tokio::sync::oneshot::channel());
        self.leader.spawn(async move {
            // If the removal is not committed, the cluster goes on.
            if durable.await.is_ok() {
                let call = |part: &Part| Some(leader.farm().link(&part.host).ok()?.call(id, Request::Remove));
                futures_util::future::join_all(Vec::from_iter(parts.iter().filter_map(call))).await;
                let _ = done.send(());
            }
        });
        // A host that does not answer is told when it is next heard from.
        let _ = tokio::time::timeout(REMOVAL_PATIENCE, removed).await;
        Ok(())
    }

    pub async fn pause(self, id: ClusterId) -> Result<api::Cluster> {
        self.check_steerable(id).await?;
        let at = self.leader.obey(Subject::Cluster(id), || self.leader.call(id, 0, Command::Pause))?.await?;
        self.as_paused(id, reading(at)?.clock_ns).await
    }

    pub async fn resume(self, id: ClusterId, until_ns: Option<u64>) -> Result<api::Cluster> {
        self.check_steerable(id).await?;
        let once = Leader::present_order().map(|order| Command::ResumeOnce { order, until_ns });
        let command = once.unwrap_or(Command::Resume { until_ns });
        self.leader.obey(Subject::Cluster(id), || self.leader.call(id, 0, command))?.await?;
        self.settle(id, until_ns).await
    }

    pub async fn fault(self, id: ClusterId, line: &str) -> Result<Reading> {
        let episode = self.check_steerable(id).await?;
        let line = episode.parse_fault_line(line).map_err(|error| ErrorKind::BadInput.because(error))?;
        let check = |action| episode.check_aim(action).map_err(|error| ErrorKind::BadInput.because(error));
        line.actions.iter().try_for_each(check)?;
        let parts = self.leader.farm().cluster(id)?.parts.len();
        // Only a member's own shard can say whether a fault found anything to act on.
        let judge = |action: &Action| match action {
            Action::Signal(_)
            | Action::Corrupt(_)
            | Action::Wipe(_)
            | Action::Shutdown(_)
            | Action::Reset(_)
            | Action::Readdress(_) => action.member().map_or(0, |member| part_of(member.into(), parts)),
            _ => 0,
        };
        let all = line.aim.iter().flat_map(|_| 0..parts);
        let mut judges = Vec::from_iter(all.chain(line.actions.iter().map(judge)).unique()).into_iter();
        // One shard asks for the whole line, so that it is carried out at one stop.
        let first = judges.next().unwrap_or(0);
        let hit = self.leader.obey(Subject::Cluster(id), || self.leader.call(id, first, Command::Fault(line)))?.await?;
        // The fault has happened, even if the cluster has ended since.
        for answer in join_all(judges.map(|part| self.leader.call(id, part, Command::Fault(Vec::new().into())))).await {
            if let Ok(Answer::Missed(why)) = answer {
                return Err(ErrorKind::Conflict.because(why));
            }
        }
        reading(hit)
    }

    pub async fn hold(self, id: ClusterId, request: api::HoldRequest) -> Result<Hold> {
        let lease_ms = checked_lease(request.lease_ms)?;
        self.inspector().within_reach(id).await?;
        self.inspector().await_start(id).await?;
        let Answer::Lease { lease, clock_ns } =
            self.leader.call(id, 0, Command::Hold { lease_ms, yields: request.yields }).await?
        else {
            return Err(unexpected());
        };
        if request.run {
            let release = |_: &Error| drop(self.leader.call(id, 0, Command::Release { lease }));
            self.order_run_for(id, lease).await.inspect_err(release)?;
        }
        // The reply waits for the store, and its client can renew nothing until then.
        let (mut durable, gap) = (pin!(self.leader.journal.durable()), Duration::from_millis(lease_ms / 4));
        loop {
            let stored = tokio::time::timeout(gap.max(LEAST_RENEWAL_GAP), &mut durable).await;
            drop(self.leader.call(id, 0, Command::Renew { lease, lease_ms }));
            if let Ok(stored) = stored {
                return stored.map(|()| Hold { id: lease, clock_ns });
            }
        }
    }

    pub async fn renew(self, id: ClusterId, lease: u64, request: api::HoldRequest) -> Result<Reading> {
        let lease_ms = checked_lease(request.lease_ms)?;
        self.inspector().live(id).await?;
        if request.run {
            self.order_run_for(id, lease).await?;
        }
        reading(self.leader.call(id, 0, Command::Renew { lease, lease_ms }).await?)
    }

    pub async fn release(self, id: ClusterId, lease: u64) -> Result<Reading> {
        self.inspector().live(id).await?;
        let once = Leader::present_order().map(|order| Request::ReleaseOnce { order, lease });
        reading(self.leader.call(id, 0, once.unwrap_or(Command::Release { lease }.into())).await?)
    }
}
