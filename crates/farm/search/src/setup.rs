//! Searching an episode whose times count from set-up, which each boot completes at a time of its own.
//!
//! The search thinks in the episode's times throughout. Records are brought into those as they come in. A job that follows a
//! recording has that run's set-up, so it goes out in cluster time, and can start from cached base runs like any other.

use crate::run::Job;
use lockstep_api::WholePlan;
use lockstep_episode::Episode;
use lockstep_record::Record;

/// What came before set-up was complete then reads as time 0.
pub fn counted_from(setup_ns: u64, mut record: Record) -> Record {
    let Record { clock_ns, events, assertions, members, unmet_needs, quiet_ns, .. } = &mut record;
    let of_members = members.iter_mut().flat_map(|member| {
        let lines = member.signs.iter_mut().flat_map(|signs| &mut signs.lines).map(|line| &mut line.at_ns);
        let notices = member.notices.iter_mut().map(|notice| &mut notice.at_ns);
        lines.chain(notices).chain(member.idle_faults.iter_mut().map(|fault| &mut fault.at_ns))
    });
    let of_members = of_members.chain(unmet_needs.iter_mut().flatten().map(|need| &mut need.at_ns));
    let of_members = of_members.chain(quiet_ns.iter_mut().flatten());
    let of_assertions =
        assertions.iter_mut().flat_map(|it| it.first_reached_ns.iter_mut().chain(&mut it.first_true_ns));
    for at_ns in
        events.iter_mut().map(|event| &mut event.at_ns).chain(of_members).chain(of_assertions).chain([clock_ns])
    {
        *at_ns = at_ns.saturating_sub(setup_ns);
    }
    record
}

/// A run's results are in cluster time. This has them count from its set-up if `file` does, unless a fault came before that.
pub fn in_times_of(file: &Episode, ran: Episode, record: Record) -> (Episode, Record) {
    let fits =
        |setup_ns: &u64| file.after_setup && !ran.after_setup && ran.faults.iter().all(|it| it.at_ns >= *setup_ns);
    let Some(setup_ns) = record.setup_ns.filter(fits) else { return (ran, record) };
    (counting_from(setup_ns, ran), counted_from(setup_ns, record))
}

fn counting_from(setup_ns: u64, mut episode: Episode) -> Episode {
    let faults_ns = episode.faults.iter_mut().map(|fault| &mut fault.at_ns);
    for at_ns in faults_ns.chain(episode.as_branch.iter_mut().map(|fork| &mut fork.at_ns)) {
        *at_ns = at_ns.saturating_sub(setup_ns);
    }
    Episode { after_setup: true, ..episode }
}

/// Has a run and its whole plan count their times from the same moment.
pub fn in_one_time(ran: Episode, plan: Option<&WholePlan>, setup_ns: Option<u64>) -> (Episode, Option<WholePlan>) {
    let Some(whole) = plan.map(|plan| plan.on(&ran)) else { return (ran, None) };
    let (ran, whole) = match (setup_ns, whole.after_setup, ran.after_setup) {
        (Some(setup_ns), true, false) => (ran, whole.with_setup_at(setup_ns)),
        (Some(setup_ns), false, true) => (ran, counting_from(setup_ns, whole)),
        // It failed in its set-up, so none of its faults came.
        (None, true, _) => (Episode { after_setup: true, faults: Vec::new(), ..ran }, whole),
        _ => (ran, whole),
    };
    (ran, Some(WholePlan::of(&whole)))
}

impl Job {
    pub(crate) fn in_cluster_time(mut self) -> Self {
        if let Some(ancestor) = &mut self.follow
            && let Some(setup_ns) = ancestor.setup_ns
        {
            ancestor.until_ns = ancestor.until_ns.saturating_add(setup_ns);
            self.episode = self.episode.with_setup_at(setup_ns);
        }
        self
    }
}
