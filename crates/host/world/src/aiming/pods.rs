//! Choosing pods, and the errands that hit them. Lockstep's program in the cluster carries those out.

use super::{super::World, Hunt, Miss, Step, Strike};
use lockstep_device::service::MAX_ERRAND_BYTES;
use lockstep_episode::{Action, Condition, Disk, PodAction, Pods};
use lockstep_node_plan::{
    PROGRAM,
    pods::{Errand, FLAG, Far, Found, Pod},
};
use std::collections::BTreeSet;

/// How long the API server may take to list them.
pub const PATIENCE_NS: u64 = 30_000_000_000;
pub const FOUND_BYTES: u32 = MAX_ERRAND_BYTES as u32;

fn step(member: u16, errand: &Errand, what: String) -> Step {
    let command = vec![PROGRAM.into(), FLAG.into(), serde_json::to_string(errand).expect("it is plain data")];
    Step::Errand { member, command, what }
}

/// Whom the chosen pods cannot reach. Without `peers`, a partition leaves them each other.
fn far_side(pods: &Pods, chosen: &[&Pod], found: &Found) -> Result<Far, Miss> {
    let own = Vec::from_iter(chosen.iter().flat_map(|pod| pod.addresses.clone()));
    let Some(peers) = &pods.peers else {
        return Ok(Far::AllBut(if pods.action == PodAction::Partition { own } else { Vec::new() }));
    };
    let far = BTreeSet::from_iter(found.peers.iter().copied().filter(|peer| !own.contains(peer)));
    match far.is_empty() {
        true => Err(format!("no other pod had the labels {peers}: check its `peers`")),
        false => Ok(Far::Only(far.into_iter().collect())),
    }
}

/// What only one fault at a time can have, since the end of the first would end the second too.
fn hold(action: PodAction, pod: &Pod) -> Option<String> {
    match action {
        PodAction::Freeze => Some(format!("pod {}", pod.uids[0])),
        PodAction::Drain => Some(format!("node {}", pod.node)),
        _ => None,
    }
}

impl World {
    pub(super) fn question_for_pods(&self, pods: &Pods) -> Vec<Step> {
        let Pods { labels, namespace, peers, action, .. } = pods.clone();
        let find = Errand::Find {
            labels,
            namespace,
            peers,
            with_volumes: matches!(action, PodAction::Disk | PodAction::Full),
            with_cordons: action == PodAction::Drain,
        };
        let finder = self.plan.episode.staged_member();
        finder.map(|member| step(member as u16, &find, "list the pods".into())).into_iter().collect()
    }

    pub(super) fn strike_pods(&mut self, hunt: &Hunt, pods: &Pods, now_ns: u64) -> Result<Strike, Miss> {
        if let Some(why) = self.failures(hunt).next() {
            return Err(format!("{why}: check its labels and time"));
        }
        let sent = hunt.errands.first().ok_or("the episode has no pods: add a [kubernetes] table")?;
        let found =
            sent.answer.iter().flatten().find_map(|text| serde_json::from_str::<Found>(text.lines().last()?).ok());
        let mut found = found.ok_or("too many pods had its labels: name fewer")?;
        let mut confirmations = Vec::new();
        for (node, sandboxes) in std::mem::take(&mut found.peers_sandboxes) {
            match self.plan.episode.member_index(&node).filter(|node| self.is_up(*node, now_ns)) {
                Some(it) => {
                    confirmations.push(step(it, &Errand::Confirm { sandboxes }, format!("find a peer on {node}")))
                }
                // Any pod may get their addresses at its next boot.
                None => found.peers.retain(|peer| sandboxes.iter().all(|it| !it.addresses.contains(peer))),
            }
        }
        let (action, labels) = (pods.action, &pods.labels);
        let (needed, has_it): (_, fn(&Pod) -> bool) = match action {
            PodAction::Partition | PodAction::Link => (" and a network of its own", |pod| !pod.addresses.is_empty()),
            PodAction::Disk | PodAction::Full => (" and a persistent volume", |pod| !pod.volumes.is_empty()),
            PodAction::Freeze => (" and was not frozen", |_| true),
            PodAction::Drain => (" and a node that was not being drained", |_| true),
            _ => ("", |_| true),
        };
        let node_of = |pod: &Pod| self.plan.episode.member_index(&pod.node).filter(|node| self.is_up(*node, now_ns));
        let is_free = |pod: &Pod| hold(action, pod).is_none_or(|it| !self.aiming.held.contains(&it));
        let can_be_hit = |pod: &Pod| pod.is_running && has_it(pod) && is_free(pod) && node_of(pod).is_some();
        let chosen = pods.pick.choose(&found.pods, can_be_hit, hunt.seed);
        if pods.pick.of(found.pods.len()) == 0 && !found.pods.is_empty() {
            return Err(format!("too few pods had the labels {labels} for a minority: pick one"));
        } else if chosen.is_empty() {
            return Err(format!("no running pod had the labels {labels}{needed}: check its labels and time"));
        }
        let (far, nodes) =
            (far_side(pods, &chosen, &found)?, Vec::from_iter(chosen.iter().flat_map(|pod| node_of(pod))));
        let mut strike = Strike::default();
        strike.steps.extend(confirmations);
        for (nth, (pod, node)) in chosen.iter().zip(&nodes).enumerate() {
            let title = format!("{} pod {}/{}", action.name(), pod.namespace, pod.name);
            let title = if action == PodAction::Drain { title.replacen(' ', " the node of ", 1) } else { title };
            strike.titles.push((format!("{title} on {}", pod.node), *node));
            if action != PodAction::Drain || !nodes[..nth].contains(node) {
                self.hit_pod(&mut strike, pods, pod, [sent.member, *node], &far, found.cordoned.contains(&pod.node));
                strike.holds.extend(hold(action, pod));
            }
        }
        match strike.steps.is_empty() {
            true => Err("the pod's volumes have no usable paths: check their `hostPath`".into()),
            false => Ok(strike),
        }
    }

    fn hit_pod(
        &mut self,
        strike: &mut Strike,
        pods: &Pods,
        pod: &Pod,
        [finder, node]: [u16; 2],
        far: &Far,
        was_cordoned: bool,
    ) {
        let Pod { namespace, name, uids: [api_uid, uid], addresses, volumes, .. } = pod.clone();
        let (is_link, by_ns, whom) =
            (pods.action == PodAction::Link, pods.latency_ns as i64, format!("{namespace}/{name}"));
        let mut add = |member, verb: &str, errand, undoing: Option<Errand>| {
            strike.steps.push(step(member, &errand, format!("{verb} {whom}")));
            strike.undoings.extend(undoing.map(|undoing| step(member, &undoing, format!("release {whom}"))));
        };
        match pods.action {
            PodAction::Delete => add(finder, "delete", Errand::Delete { namespace, name, uid: api_uid }, None),
            PodAction::Evict => add(finder, "evict", Errand::Evict { namespace, name, uid: api_uid }, None),
            PodAction::Kill => add(node, "kill", Errand::Kill { uid }, None),
            PodAction::Freeze => {
                let [freeze, thaw] = [true, false].map(|is_frozen| Errand::Freeze { uid: uid.clone(), is_frozen });
                add(node, "freeze", freeze, Some(thaw));
            }
            PodAction::Drain => {
                let uncordon = (!was_cordoned).then(|| Errand::Uncordon { node: pod.node.clone() });
                add(finder, "drain the node of", Errand::Drain { node: pod.node.clone() }, uncordon);
            }
            PodAction::Partition | PodAction::Link => {
                let mut witnesses = Vec::new();
                if by_ns > 0 {
                    let [delay, speed_up] = [by_ns, -by_ns].map(|by_ns| Errand::Delay { uid: uid.clone(), by_ns });
                    add(node, "delay", delay, Some(speed_up));
                    witnesses.push(Errand::AwaitDelayed { uid: uid.clone() });
                }
                if let share @ f64::MIN_POSITIVE.. = if is_link { pods.loss } else { 1.0 } {
                    let table = self.next_aiming_id();
                    let drop = Errand::Drop { table, uid, addresses, far: far.clone(), share };
                    add(node, "drop the packets of", drop, Some(Errand::Pass { table }));
                    witnesses.push(Errand::AwaitFiltered { table });
                }
                strike.witnesses.extend(witnesses.iter().map(|it| step(node, it, format!("watch {whom}"))));
            }
            PodAction::Disk | PodAction::Full => {
                let disk = Disk { member: node, flush_ns: pods.latency_ns, full: by_ns == 0, ..Disk::default() };
                let each = volumes
                    .into_iter()
                    .map(|path| Action::Add(Condition::Disk(Disk { path: Some(path), ..disk.clone() })));
                // The paths are a guest's words.
                let valid = each.filter(|action| action.validate(self.lives.len()).is_ok());
                strike.add_faults(valid.collect(), self.plan.episode.latency_ns);
            }
        }
    }
}
