//! A base run is the run that branches have in common. A replica of it goes from one branch's fork to the next.
//!
//! The first replica is the *head*, which goes where no other has been. Others on other hosts follow its recording.

use super::{
    job::{Open, Pending},
    loss::Loss,
    replica::{Activity, Recording, Replica},
};
use lockstep_api::{Cause, ClusterId};
use lockstep_episode::PlanNs;

/// If this many hosts cannot follow a recording, it is the recording that is at fault.
const MAX_REFUSALS: usize = 3;

impl Open {
    pub fn replica_mut(&mut self, cluster: ClusterId) -> Option<&mut Replica> {
        self.replicas.iter_mut().find(|replica| replica.cluster == cluster)
    }

    /// Takes in where an inherited replica is. Earlier versions stored no horizon, and one that is short of the
    /// recording's end is taken to follow it.
    pub fn locate(&mut self, cluster: ClusterId, at_ns: PlanNs, setup_ns: Option<u64>) {
        let horizon_ns = match self.recording {
            Recording::Stored { until_ns, .. } if at_ns < until_ns => Some(until_ns),
            _ => None,
        };
        if let Some(replica) = self.replica_mut(cluster) {
            (replica.at_ns, replica.horizon_ns) = (at_ns, replica.horizon_ns.or(horizon_ns));
            replica.setup_ns = setup_ns;
        }
    }

    /// Whether a replica that is about to fork stands past that fork. An earlier leader's order may have moved it since
    /// this one asked where it is.
    pub fn has_overshot(&mut self, cluster: ClusterId, clock_ns: u64) -> bool {
        let Some(&mut Replica { at_ns, setup_ns, activity: Activity::Forking, .. }) = self.replica_mut(cluster) else {
            return false;
        };
        let later_ns = self.job.episode.plan_time(clock_ns, setup_ns).filter(|now_ns| at_ns < *now_ns);
        later_ns.inspect(|later_ns| self.locate(cluster, *later_ns, setup_ns)).is_some()
    }

    /// The pending branches that a replica can still get to.
    fn ahead_of(&self, replica: &Replica) -> impl Iterator<Item = Pending> {
        self.pending.range((replica.at_ns, None)..).copied().take_while(|(at_ns, _)| replica.can_reach(*at_ns))
    }

    /// The branch that an idle replica should fork now, or move on to. It leaves a time to a replica that is there first.
    pub fn next_for(&self, replica: &Replica, can_run: impl Fn(Pending) -> bool) -> Option<Pending> {
        let is_taken = |at_ns| self.replicas.iter().any(|other| other.at_ns == at_ns);
        let next =
            self.ahead_of(replica).find(|next| (next.0 == replica.at_ns || !is_taken(next.0)) && can_run(*next))?;
        let mut first = self.first.iter().map(|branch| (next.0, Some(*branch)));
        first.find(|first| self.pending.contains(first) && can_run(*first)).or(Some(next))
    }

    pub fn is_spent(&self, replica: &Replica) -> bool {
        let may_go = match replica.horizon_ns {
            Some(_) => replica.activity != Activity::Forking,
            None => replica.activity == Activity::Idle && self.recording != Recording::Taking,
        };
        may_go && (replica.must_relocate || self.ahead_of(replica).next().is_none())
    }

    /// The head that is furthest on.
    pub fn head(&self) -> Option<Replica> {
        self.replicas.iter().filter(|replica| replica.horizon_ns.is_none()).max_by_key(|head| head.at_ns).copied()
    }

    pub fn is_recorded_until(&self, at_ns: PlanNs) -> bool {
        matches!(self.recording, Recording::Stored { until_ns, .. } if until_ns >= at_ns)
    }

    pub fn may_be_recorded(&self) -> bool {
        matches!(self.recording, Recording::None | Recording::Stored { .. })
    }

    /// The time of the first of what is pending, if no replica can get to it.
    fn left_behind(&self) -> Option<PlanNs> {
        let at_ns = self.pending.first()?.0;
        (!self.replicas.iter().any(|replica| replica.can_reach(at_ns))).then_some(at_ns)
    }

    /// Whether the head has gone past a branch that is pending, as when that has lost an attempt.
    pub fn wants_recording(&self) -> bool {
        self.may_be_recorded()
            && self.head().is_some()
            && self.left_behind().is_some_and(|at_ns| !self.is_recorded_until(at_ns))
    }

    /// Whether the first of what is pending needs a cluster booted for it, with no recording to wait for.
    pub fn needs_boot(&self) -> bool {
        self.left_behind().is_some() && !self.wants_recording() && self.recording != Recording::Taking
    }

    /// Whether it pays for the head to run past every pending branch, so that other hosts can have the recording. That
    /// run and the replay of it must take less time than its own `cores` would need for branches that end at `end_ns`.
    pub fn is_worth_running_ahead(&self, cores: usize, end_ns: PlanNs) -> bool {
        let work_ns: u128 = self.pending.iter().map(|(at_ns, _)| u128::from(end_ns.0.saturating_sub(at_ns.0))).sum();
        self.pending.last().is_some_and(|(last_ns, _)| work_ns > 2 * u128::from(last_ns.0) * cores as u128)
    }

    /// Whether a replica that has ended leaves the branches as they were, with no verdict and no attempt lost.
    pub fn can_spare(&mut self, cluster: ClusterId, loss: Option<&Loss>) -> bool {
        let Some(replica) = self.replica_mut(cluster).copied() else { return false };
        if replica.horizon_ns.is_none() {
            return loss.is_some_and(|loss| loss.of_host && loss.failure.is_none()) && self.replicas.len() > 1;
        }
        match loss {
            // It may be what fills or stops its hosts, and must not do so for ever.
            Some(loss) if loss.of_host && loss.counts() && self.replicas.len() == 1 => return false,
            Some(loss) if loss.of_host && matches!(loss.cause, Cause::HostFault | Cause::Shortage) => {
                self.refused.extend(loss.hosts.iter().cloned());
            }
            Some(loss) if loss.of_host && !loss.bad_input => {}
            Some(loss) if self.refused.len() + 1 < MAX_REFUSALS => self.refused.extend(loss.hosts.iter().cloned()),
            _ => self.recording = Recording::Impossible,
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        farm::state::Queue,
        source::{Fixed, Slot},
    };
    use lockstep_episode::{Action, Branch, Episode, Fault, Member, Source};

    const ROOT: Slot = Slot { job: 0, trunk: 0, branch: None };

    /// A base run whose branches fork late, at these times.
    fn queue(times_ns: &[u64]) -> Queue {
        let fault = |at_ns| Fault::new(at_ns, Action::Heal);
        let branch = |at_ns: &u64| Branch { name: String::new(), faults: vec![fault(*at_ns)], trunk: 0 };
        let branches = times_ns.iter().map(branch).collect();
        let episode = Episode { branches, ..Episode::new("e", vec![Member::new("m", ["true"])]) };
        let mut queue = Queue::new(Box::new(Fixed::new(vec![episode], 1, 0, 0, Default::default(), false)), None);
        queue.open_next();
        queue
    }

    fn idle(id: u64, at_ns: u64, horizon_ns: Option<u64>) -> Replica {
        let horizon_ns = horizon_ns.map(PlanNs);
        Replica { horizon_ns, activity: Activity::Idle, ..Replica::heading_for(ClusterId(id), PlanNs(at_ns)) }
    }

    #[test]
    fn replicas_take_branches_in_time_order_and_leave_each_other_theirs() {
        let mut queue = queue(&[30, 10, 20, 40]);
        let open = queue.open_mut(ROOT).unwrap();
        open.replicas = vec![idle(0, 10, None), idle(1, 5, Some(30)), idle(2, 31, Some(39))];
        let next: Vec<_> = open.replicas.iter().map(|replica| open.next_for(replica, |_| true)).collect();
        assert_eq!(next, [Some((PlanNs(10), Some(1))), Some((PlanNs(20), Some(2))), None]);
        assert!(open.is_spent(&open.replicas[2]) && !open.needs_boot());
    }

    #[test]
    fn a_branch_that_was_left_behind_waits_for_the_recording_unless_there_can_be_none() {
        let mut queue = queue(&[10]);
        let open = queue.open_mut(ROOT).unwrap();
        assert!(open.needs_boot());
        open.replicas = vec![idle(0, 20, None)];
        assert!(open.wants_recording() && !open.needs_boot());
        open.recording = Recording::Taking;
        assert!(!open.is_spent(&open.replicas[0]) && !open.needs_boot());
        for recording in [
            Recording::Impossible,
            Recording::Stored {
                booted_as: None,
                upload: Source::Stored(String::new()),
                until_ns: PlanNs(20),
                boot: None,
                forks: Vec::new(),
            },
        ] {
            open.recording = recording;
            assert!(open.is_spent(&open.replicas[0]) && open.needs_boot());
        }
    }

    #[test]
    fn a_follower_that_fills_its_disk_does_not_come_back_there_and_the_last_one_costs_an_attempt() {
        let mut queue = queue(&[10]);
        let open = queue.open_mut(ROOT).unwrap();
        let loss = |cause| Loss { hosts: vec!["a".into()], of_host: true, ..Loss::new(cause, String::new()) };
        open.replicas = vec![idle(0, 10, Some(10)), idle(1, 10, Some(10))];
        assert!(open.can_spare(ClusterId(1), Some(&loss(Cause::HostFault))) && open.refused.contains("a"));
        open.replicas.pop();
        let causes = [Cause::HostFault, Cause::Shortage, Cause::LostHost, Cause::LostPeer];
        assert_eq!(causes.map(|cause| open.can_spare(ClusterId(0), Some(&loss(cause)))), [false, false, false, true]);
    }

    #[test]
    fn a_follower_that_fails_gives_no_verdict_and_three_end_the_sharing() {
        let mut queue = queue(&[10]);
        let open = queue.open_mut(ROOT).unwrap();
        open.replicas = vec![idle(0, 10, None), idle(1, 10, Some(10))];
        assert!(!open.can_spare(ClusterId(0), None));
        for host in ["a", "b", "c"] {
            assert_eq!(open.recording, Recording::None);
            assert!(open.can_spare(ClusterId(1), Some(&Loss::new(Cause::LostHost, String::new()))));
            assert!(open.can_spare(
                ClusterId(1),
                Some(&Loss { hosts: vec![host.into()], ..Loss::new(Cause::Broken, String::new()) })
            ));
        }
        assert_eq!(open.recording, Recording::Impossible);
    }
}
