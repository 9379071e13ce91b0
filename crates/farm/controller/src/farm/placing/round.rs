//! What a batch does with its turn: fork a base run, boot an episode, or put a base run on one more host.

mod stocking;

use super::{
    boot::{Boot, Past},
    replicas,
    step::Step,
};
use crate::{
    farm::{
        batches::recording::take_recording,
        clusters::launch::Sharing,
        leader::Leader,
        state::{
            Activity, Allowed, Cluster, Farm, Fitness, LastWave, Open, Origin, Plan, Queue, Recording, Replica, kin,
        },
    },
    source::{Job, Slot},
};
use lockstep_api::{
    ClusterId,
    link::{Prefix, Start},
};
use lockstep_episode::{PlanNs, PrefixKey};
use lockstep_placing::{Demand, Passed, Refusal, Served, Size, Urgency};
use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Instant,
};
use stocking::Stocked;

/// How many of a batch's jobs may be passed over, to wait for others' boots or for other hosts. Every round looks at each.
/// While shared boots are planned, a farm of more cores has as many as twice those.
const MAX_AWAITING: usize = 1000;

/// Once all room is kept, a round's turns in order end when this many batches have failed to pass.
const MOST_HELD_UP: usize = 4;

pub struct Round<'a> {
    leader: &'a Arc<Leader>,
    farm: &'a mut Farm,
    /// The farm's, which gets it back at the end.
    plan: Plan,
    /// The batches that have had a turn.
    asked: HashSet<String>,
    grants: usize,
    held_up: usize,
    /// The batches that room is kept for, in their order.
    keepers: Vec<String>,
    /// The copies that each replica is to make, all at once.
    forks: HashMap<ClusterId, Vec<ClusterId>>,
    /// For each batch, the last job that was passed over, and how many were.
    awaiting: HashMap<String, (Slot, usize)>,
    /// For each batch, the submitted episodes that wait for something other than their turn.
    blocked: HashMap<String, HashSet<u32>>,
    /// For each point that boots are on their way to, how many branches wait for those.
    promised: HashMap<PrefixKey, u32>,
    stocking: stocking::Stocking,
    has_wave: bool,
}

/// The steps that put a base run on another host, from the last to the first.
enum Share {
    Follow,
    Record(Replica),
    /// The head runs on to the last fork, and leaves the branches before that to followers.
    RunAhead(Replica, PlanNs),
}

fn queue_of<'a>(farm: &'a Farm, batch: &str) -> &'a Queue {
    farm.batches[batch].queue.as_ref().expect("a round ends no batch")
}

impl Farm {
    /// How many processes a cluster has together with its copies, which are all on its hosts.
    pub(super) fn processes_of(&self, kin: ClusterId, host: &str) -> u64 {
        let group = self.clusters.on(host).filter(|(id, cluster)| cluster.kin.or(cluster.source).unwrap_or(*id) == kin);
        group.map(|(_, cluster)| cluster.expected.at_least(cluster.size()).processes).sum()
    }

    /// What it takes to boot a job.
    fn needs_of(&self, open: &Open) -> (Demand, Size) {
        let (starved_bytes, shuffle) = (open.starved_bytes_of_boot(Instant::now()), open.cuts);
        let size = Size { starved_bytes, shuffle, ..self.demands.size(open.kind, false) };
        (self.demands.of_boot(open.kind, open.is_trunk(open.job.root)), size)
    }
}

impl<'a> Round<'a> {
    pub fn new(leader: &'a Arc<Leader>, farm: &'a mut Farm) -> Self {
        let (asked, grants, keepers, forks, awaiting, blocked, promised) = Default::default();
        farm.plan.keep_room_for_move();
        Self {
            leader,
            plan: std::mem::take(&mut farm.plan),
            farm,
            asked,
            grants,
            held_up: 0,
            keepers,
            forks,
            awaiting,
            blocked,
            promised,
            stocking: <_>::default(),
            has_wave: false,
        }
    }

    /// Opens or shuts the run slots that the [last wave](LastWave) has beyond the cores.
    pub fn allow_wave(&mut self, is_allowed: bool) {
        if std::mem::replace(&mut self.has_wave, is_allowed) != is_allowed {
            for (host, starts) in self.farm.agenda.last_wave.iter().flat_map(|wave| &wave.starts) {
                self.plan.overbook_for(host, if is_allowed { *starts } else { 0 });
            }
        }
    }

    fn wave(&self) -> Option<&LastWave> {
        self.farm.agenda.last_wave.as_ref().filter(|_| self.has_wave)
    }

    /// Whether there is little use in further turns.
    pub fn is_full(&self) -> bool {
        self.is_shut() || self.held_up >= MOST_HELD_UP
    }

    /// Whether nothing more can boot.
    fn is_shut(&self) -> bool {
        self.plan.room.is_all_kept() && !self.plan.room.may_be_passed()
    }

    pub fn grants(&self) -> usize {
        self.grants
    }

    /// Gives a turn to a batch that has this many clusters at work.
    pub fn serve(&mut self, batch: &str, running: usize) -> Result<Served, Passed> {
        if self.asked.insert(batch.to_owned()) {
            let queue = self.queue(batch);
            (queue.waiting_for, queue.hindrance) = (None, None);
        }
        if running >= self.queue(batch).jobs {
            return Err(Passed::Blocked);
        }
        let was_all_kept = self.plan.room.is_all_kept();
        if !self.use_replica(batch, Urgency::beside(running))
            && let Err(mut why) = if self.is_shut() { Err(Passed::Blocked) } else { self.boot_next(batch) }
        {
            if running == 0 {
                self.note_held_replica(batch);
            }
            if self.keep_for_branches(batch) && matches!(why, Passed::Blocked) {
                why = Passed::KeepsHosts;
            }
            match why {
                Passed::Blocked => {}
                _ if was_all_kept => self.held_up += 1,
                _ => self.keepers.push(batch.to_owned()),
            }
            return Err(why);
        }
        self.grants += 1;
        self.farm.agenda.batches.insert(batch.to_owned());
        self.queue(batch).served = self.farm.agenda.served.advance();
        Ok(self.farm.agenda.served)
    }

    /// Gives the batches that room is kept for.
    pub fn end(self) -> Vec<String> {
        for (source, copies) in self.forks {
            self.farm.replica_mut(source).into_iter().for_each(|replica| replica.activity = Activity::Forking);
            self.leader.spawn(replicas::fork(self.leader.clone(), source, copies));
        }
        self.farm.plan = self.plan;
        self.keepers
    }

    fn queue(&mut self, batch: &str) -> &mut Queue {
        self.farm.queue_mut(batch).expect("a round ends no batch")
    }

    /// Has a replica whose hosts have room fork a branch, or move on to one.
    fn use_replica(&mut self, batch: &str, urgency: Urgency) -> bool {
        let (farm, plan, forks) = (&*self.farm, &mut self.plan, &self.forks);
        let is_ending = farm.agenda.last_wave.as_ref().is_some_and(|wave| wave.batch == batch);
        let mut take = |open: &Open, replica: &Replica| {
            let step = Step::of(farm, plan, open, replica).filter(|_| replica.activity == Activity::Idle)?;
            let is_needed_here = forks.contains_key(&replica.cluster) || open.recording == Recording::Taking;
            // An only branch has its base run's run slot, which may be beyond the cores.
            let has_place = is_ending && open.job.episode.branches.len() == 1;
            let mut takes = |needed| plan.take_beside(step.processes, &step.hosts, needed, urgency);
            ((step.next.0 == replica.at_ns || !is_needed_here)
                && (takes(step.needed) || has_place && takes(Demand { cores: 0.0, ..step.needed })))
            .then(|| (*replica, step.next.0, open.slot(step.next), step.demand))
        };
        let found =
            queue_of(farm, batch).waiting().find_map(|open| open.replicas.iter().find_map(|own| take(open, own)));
        let Some((Replica { cluster: source, at_ns, .. }, fork_ns, slot, demand)) = found else { return false };
        if fork_ns > at_ns {
            self.send(source, fork_ns);
            return true;
        }
        self.queue(batch).claim(slot);
        self.leader.controller.metrics.queue_waits.record(queue_of(self.farm, batch).since.elapsed());
        let (id, origin, trunk) = (ClusterId::random(), origin(batch, slot), &self.farm.clusters[&source]);
        let mut copy =
            Cluster::new(origin, trunk.episode.clone(), trunk.kind, trunk.hosts(), demand).forked_from(source);
        copy.kin = trunk.kin;
        let is_cramped = copy.parts.iter().any(|part| self.farm.hosts[&part.host].is_cramped());
        self.farm.replica_mut(source).into_iter().for_each(|replica| replica.is_cramped = is_cramped);
        self.leader.add_cluster(self.farm, id, copy);
        self.forks.entry(source).or_default().push(id);
        true
    }

    /// Has a batch's branches keep the room that comes next on their base runs' hosts, as a boot does, and says whether
    /// any did.
    fn keep_for_branches(&mut self, batch: &str) -> bool {
        let (farm, plan, mut keeps) = (&*self.farm, &mut self.plan, false);
        if plan.room.is_all_kept() {
            return false;
        }
        for open in queue_of(farm, batch).waiting() {
            for replica in &open.replicas {
                let step = Step::of(farm, plan, open, replica);
                keeps |= step.is_some_and(|step| plan.keep_beside(step.processes, &step.hosts, step.needed));
            }
        }
        keeps
    }

    /// Says so if a batch's branches wait for their base run's host.
    fn note_held_replica(&mut self, batch: &str) {
        let (farm, plan) = (&*self.farm, &self.plan);
        let why_held = |open: &Open, trunk: &Cluster| {
            trunk.parts.iter().find_map(|part| match &farm.hosts[&part.host] {
                host if !host.can_work() => Some(format!("its base run is on {}", host.why_closed())),
                _ => plan
                    .would_starve(&part.host, open.starved_bytes_of_boot(Instant::now()))
                    .then(|| Refusal::Starved.describe(&trunk.episode.name)),
            })
        };
        let why = queue_of(farm, batch)
            .waiting()
            .find_map(|open| open.replicas.iter().find_map(|own| why_held(open, &farm.clusters[&own.cluster])));
        let waiting_for = &mut self.queue(batch).waiting_for;
        *waiting_for = waiting_for.take().or(why);
    }

    fn send(&mut self, id: ClusterId, to_ns: PlanNs) {
        if let Some(replica) = self.farm.replica_mut(id) {
            (replica.at_ns, replica.activity) = (to_ns, Activity::Moving);
            self.leader.spawn(replicas::move_on(self.leader.clone(), id, to_ns));
        }
    }

    /// Boots a plain episode or a base run, or else gives a base run that has more branches than room another replica.
    fn boot_next(&mut self, batch: &str) -> Result<(), Passed> {
        loop {
            let (last, count) = self.awaiting.get(batch).copied().unzip();
            let queue = self.queue(batch);
            let root = queue.waiting_after(last).find(|open| open.needs_boot()).map(|open| open.job.root);
            let Some(root) = root.or_else(|| queue.open_next()) else {
                return self.share(batch).ok_or(Passed::Blocked);
            };
            let (file, files) = (queue.open(root).expect("it is waiting").job.file, queue.source.files());
            // The longest come first, so the run slots that were meant for them end with the first that is not.
            let open = queue_of(self.farm, batch).open(root).expect("it is waiting");
            if self.wave().and_then(|wave| wave.overtakers.as_ref()).is_some_and(|hefts| !open.exceeds_any(hefts)) {
                self.allow_wave(false);
            }
            let may_pass_over = count < Some(MAX_AWAITING.max(2 * self.stocking.cores()));
            if !self.blocked.get(batch).is_some_and(|blocked| blocked.contains(&file)) {
                match self.boot_or_await(batch, root, may_pass_over) {
                    Some(Ok(())) => return Ok(()),
                    Some(Err(Refusal::Full)) => return Err(Passed::KeepsRoom),
                    // The episode's other jobs may need less memory.
                    Some(Err(Refusal::Starved)) | None => {}
                    Some(Err(_)) => _ = self.blocked.entry(batch.to_owned()).or_default().insert(file),
                }
            }
            // The batch's other episodes need not wait for what one of them lacks.
            if !may_pass_over || self.blocked.get(batch).is_some_and(|blocked| blocked.len() >= files) {
                return self.share(batch).ok_or(Passed::Blocked);
            }
            self.awaiting.insert(batch.to_owned(), (root, count.unwrap_or(0) + 1));
        }
    }

    /// Gives `None` for a job that is to wait for another's boot.
    fn boot_or_await(&mut self, batch: &str, root: Slot, may_await: bool) -> Option<Result<(), Refusal>> {
        let queue = self.queue(batch);
        let (prefix, kind) = (queue.prefix(root), queue.open(root).expect("it is waiting").kind);
        let Some(prefix) = prefix.filter(|_| self.farm.demands.size(kind, false).outgrown_bytes == 0) else {
            return Some(self.boot_anywhere(batch, root));
        };
        match self.start_by_stock(batch, root, &prefix) {
            Some(Stocked::Placed) => return Some(Ok(())),
            Some(Stocked::Coming) if may_await => return None,
            _ => {}
        }
        let coming = self.farm.warmth.coming(&prefix);
        let promised = coming.and_then(|(key, _)| self.promised.get(&key).copied());
        if promised.is_none() && self.boot_near_trunk(batch, root, &prefix) {
            return Some(Ok(()));
        }
        // Every host with room is booting this prefix, and a second boot there would only end later.
        let promised = promised.unwrap_or(0) + prefix.branches;
        let Some((key, _)) = coming.filter(|(_, room)| promised <= *room && may_await) else {
            return Some(self.boot_anywhere(batch, root));
        };
        self.promised.insert(key, promised);
        None
    }

    /// Places a base run on a host that keeps its prefix, or else on one that is not booting that already.
    fn boot_near_trunk(&mut self, batch: &str, root: Slot, prefix: &Prefix) -> bool {
        let booting = self.booting(prefix);
        self.copy_kept_trunk(batch, root, prefix, &booting)
            || self.try_start(batch, root, Start::Anywhere, false, |_, host| !booting.contains(host))
    }

    fn booting(&self, prefix: &Prefix) -> HashSet<String> {
        self.farm.warmth.booting(prefix).into_iter().map(str::to_owned).collect()
    }

    fn copy_kept_trunk(&mut self, batch: &str, root: Slot, prefix: &Prefix, booting: &HashSet<String>) -> bool {
        // One along a recording may have to boot.
        let is_warm = |farm: &Farm, host: &str| !booting.contains(host) && farm.warmth.is_warm(host, prefix);
        self.try_start(batch, root, Start::Anywhere, prefix.stops_ns.is_none(), is_warm)
    }

    /// Places a job if one of the chosen hosts has room. A base run that `is_copy` of a cached one takes only what its
    /// branch will.
    fn try_start(
        &mut self,
        batch: &str,
        root: Slot,
        start: Start,
        is_copy: bool,
        is_chosen: impl Fn(&Farm, &str) -> bool,
    ) -> bool {
        let (farm, queue) = (&*self.farm, queue_of(self.farm, batch));
        let open = queue.open(root).expect("it is waiting");
        let (job, (boot, size)) = (&open.job, farm.needs_of(open));
        let demand =
            if is_copy && open.is_trunk(root) { Demand { memory_bytes: boot.branch_bytes, ..boot } } else { boot };
        let is_good = |host: &str| queue.is_fit(job, host) && !farm.evidence.starved.contains_key(host);
        let hosts = self.plan.try_place(&job.episode, demand, size, |host| is_good(host) && is_chosen(farm, host));
        hosts.map(|hosts| self.boot(batch, root, hosts, demand, start, false)).is_some()
    }

    fn boot_anywhere(&mut self, batch: &str, root: Slot) -> Result<(), Refusal> {
        let (farm, plan) = (&*self.farm, &mut self.plan);
        let queue = queue_of(farm, batch);
        let open = queue.open(root).expect("it is waiting");
        let (job, suspects) = (&open.job, queue.suspects(root));
        let (demand, size) = farm.needs_of(open);
        let since = open.waits_since.unwrap_or_else(Instant::now);
        plan.open_ways(&job.episode, demand, size);
        let (unasked, spread) = (Fitness::default(), plan.spread(&job.episode, size));
        let fitness = queue.fitness.get(job.file).unwrap_or(&unasked);
        let is_fit = |host: &str| !fitness.has_refused(host);
        let awaited = || farm.hosts.iter().filter(|(name, host)| host.is_expected() || fitness.is_proven(name));
        let hopes = || awaited().filter(|(name, _)| is_fit(name));
        let lacks_hosts = fitness.has_refusals() && hopes().take(spread).count() < spread;
        // A host that has refused one shard may take another.
        let arrange = |is_usable: &dyn Fn(&str) -> bool| {
            let mut usable = Vec::from_iter(awaited().map(|(name, _)| name).filter(|name| is_usable(name)));
            usable.sort_by_key(|name| (size.lot(name), suspects.contains(name.as_str())));
            fitness.arrange(&usable, spread)
        };
        let has_room = |host: &str| !suspects.contains(host) && plan.takes(host, &job.episode, demand, size);
        let usable: [&dyn Fn(&str) -> bool; 3] = [&has_room, &|host| farm.hosts[host].is_open(), &|_| true];
        let arranged = lacks_hosts.then(|| usable.into_iter().find_map(arrange)).flatten();
        let is_arranged = |host: &str| arranged.iter().flatten().any(|own| own == host);
        // Once some shard has no host left that has not refused it, the next refusal is its verdict.
        let last_resort = lacks_hosts && arranged.is_none();
        let is_proven = |host: &str| fitness.is_proven(host);
        let starved = &farm.evidence.starved;
        let is_best = |host: &str| {
            is_fit(host) && !suspects.contains(host) && !open.refused.contains(host) && !starved.contains_key(host)
        };
        let are_all_best =
            !fitness.has_refusals() && suspects.is_empty() && open.refused.is_empty() && starved.is_empty();
        let choices: [Allowed; 2] = match lacks_hosts {
            true if last_resort => [Some(&is_proven), None],
            true => [Some(&is_arranged); 2],
            false if are_all_best => [None; 2],
            false => [Some(&is_best), Some(&is_fit)],
        };
        let hosts = match plan.place_or_keep(since, &job.episode, demand, size, choices[0]) {
            Err(refusal) if refusal != Refusal::Full => {
                plan.place_or_keep(since, &job.episode, demand, size, choices[1])
            }
            hosts => hosts,
        };
        if let Some(refusal) = hosts.as_ref().err().filter(|refusal| **refusal != Refusal::Full) {
            let (mut why, file) = (refusal.describe(&job.episode.name), job.file);
            if let (Refusal::TooFewHosts(_), Some((_, host))) = (refusal, hopes().find(|(_, host)| !host.is_open())) {
                why += &format!(", and may run on {}", host.why_closed());
            }
            let queue = self.queue(batch);
            queue.waiting_for.get_or_insert(why);
            queue.fitness.of(file).forget_old_refusals();
        } else if hosts.is_err() {
            let hindrance = plan.hindrance(&job.episode, demand, size).map(|it| it.describe(&job.episode.name));
            let queue = self.queue(batch);
            queue.hindrance = hindrance;
            queue.open_mut(root).expect("it is waiting").waits_since = Some(since);
        }
        let hosts = hosts?;
        self.boot(batch, root, arranged.unwrap_or(hosts), demand, Start::Anywhere, last_resort);
        Ok(())
    }

    /// Takes the next step to put a base run on a machine that has room. It never keeps room from another batch.
    fn share(&mut self, batch: &str) -> Option<()> {
        let (farm, queue) = (&*self.farm, queue_of(self.farm, batch));
        let agents_of = |replica: &Replica| {
            farm.clusters[&replica.cluster].parts.iter().map(|part| &farm.hosts[&part.host].record.agent)
        };
        let cores_of = |replica: &Replica| agents_of(replica).map(|agent| agent.cores).min().unwrap_or(1);
        // A machine that has a replica will fill up from that one.
        let replicas = queue.waiting().flat_map(|open| &open.replicas);
        let taken: HashSet<_> = replicas.flat_map(agents_of).map(|agent| agent.machine).collect();
        let excess = |open: &Open| open.pending.len().saturating_sub(open.replicas.iter().map(cores_of).sum());
        let end_ns = |open: &Open| queue.last_end_ns.unwrap_or(PlanNs(open.job.episode.limit_ns));
        let step = |open: &Open| match (open.pending.last()?.0, open.head()) {
            (last_ns, _) if open.is_recorded_until(last_ns) => Some(Share::Follow),
            (_, Some(head)) if !open.may_be_recorded() || !head.is_paused() => None,
            (last_ns, Some(head)) if head.at_ns >= last_ns => Some(Share::Record(head)),
            (last_ns, Some(head)) if head.activity == Activity::Idle && !self.forks.contains_key(&head.cluster) => {
                open.is_worth_running_ahead(cores_of(&head), end_ns(open)).then_some(Share::RunAhead(head, last_ns))
            }
            _ => None,
        };
        let steps = queue.waiting().filter(|open| excess(open) > 0).filter_map(|open| Some((open, step(open)?)));
        let (open, step) = steps.max_by_key(|(open, _)| excess(open))?;
        let (episode, root) = (&open.job.episode, open.job.root);
        let is_free = |host: &str| {
            queue.is_fit(&open.job, host)
                && !open.refused.contains(host)
                && !farm.evidence.starved.contains_key(host)
                && !taken.contains(&farm.hosts[host].record.agent.machine)
        };
        let (demand, size) = farm.needs_of(open);
        let hosts = self.plan.try_place(episode, demand, size, is_free)?;
        match step {
            Share::Follow => self.boot(batch, root, hosts, demand, Start::Anywhere, false),
            Share::RunAhead(head, to_ns) => self.send(head.cluster, to_ns),
            Share::Record(head) => {
                let (leader, open) = (self.leader, self.queue(batch).open_mut(root).expect("it is waiting"));
                take_recording(leader, batch, open, head.cluster, head.at_ns);
            }
        }
        Some(())
    }

    fn boot(&mut self, batch: &str, root: Slot, hosts: Vec<String>, demand: Demand, start: Start, last_resort: bool) {
        let processes = |prefix: &Prefix| self.farm.processes_of(kin(&hosts[0], prefix), &hosts[0]);
        let is_roomy = |prefix: &Prefix| self.plan.has_room_among(processes(prefix), &hosts[0], demand);
        let wished = queue_of(self.farm, batch).prefix(root).map(|prefix| Prefix { start, ..prefix });
        let mut prefix = wished.clone().filter(|prefix| hosts.len() == 1 && is_roomy(prefix));
        self.stocking.forget_supplies();
        let starts = self.farm.agenda.last_wave.as_mut().and_then(|wave| wave.starts.get_mut(&hosts[0]));
        starts.into_iter().for_each(|starts| *starts = starts.saturating_sub(1));
        let (cluster, queue) = (ClusterId::random(), self.queue(batch));
        wished.inspect(|prefix| queue.note_placed(prefix));
        let (queued_since, keeping, has_own_seed) =
            (queue.since, queue.source.keeping(), queue.source.gives_own_seeds());
        let open = queue.open_mut(root).expect("it is waiting");
        open.waits_since = None;
        let Job { ref episode, file, mut seed, mut date_ns, ancestor, .. } = open.job;
        let (own_seed, kind, mut head) =
            (open.job.points.first().filter(|_| has_own_seed).map(|_| seed), open.kind, None);
        let (episode, mut past) = (episode.clone(), ancestor.map_or(Past::AsSubmitted, Past::Ancestor));
        let until_ns = open.pending.first().map(|(fork_ns, _)| *fork_ns).filter(|_| open.is_trunk(root));
        if let Some(fork_ns) = until_ns {
            let mut replica = Replica::heading_for(cluster, fork_ns);
            if let Recording::Stored { upload, until_ns, boot, forks, booted_as } = &open.recording
                && *until_ns >= fork_ns
                && !hosts.iter().any(|host| open.refused.contains(host))
            {
                (replica.horizon_ns, prefix) = (Some(*until_ns), None);
                head = open.job.points.iter().rfind(|it| it.takers.is_none()).map(|it| it.key).zip(*booted_as);
                (seed, date_ns) = boot.unwrap_or((seed, date_ns));
                past = Past::Head(upload.clone(), *until_ns, forks.clone());
            }
            open.replicas.push(replica);
        } else {
            queue.claim(root);
        }
        let mut placed = Cluster::new(origin(batch, root), episode.clone(), kind, hosts, demand);
        if let Past::Head(_, end_ns, _) = &past {
            placed.horizon_ns = Some(*end_ns);
        }
        if let Some(prefix) = &prefix {
            let may_be_copy = prefix.stops_ns.is_none() && until_ns.is_some() && start != Start::Boot;
            placed.is_copy = may_be_copy && self.farm.warmth.is_warm(&placed.parts[0].host, prefix);
            self.farm.warmth.place(cluster, &placed.parts[0].host, prefix);
            placed.kin = Some(kin(&placed.parts[0].host, prefix));
        }
        self.leader.add_cluster(self.farm, cluster, placed);
        let batch = batch.to_owned();
        let boot = Boot {
            cluster,
            batch,
            root,
            episode,
            file,
            seed,
            date_ns,
            past,
            until_ns,
            keeping,
            sharing: Sharing { prefix, own_seed, head },
            queued_since,
            last_resort,
        };
        self.leader.spawn_serial(boot.run(self.leader.clone()));
    }
}

fn origin(batch: &str, slot: Slot) -> Origin {
    Origin::Batch { batch: batch.to_owned(), slot }
}
