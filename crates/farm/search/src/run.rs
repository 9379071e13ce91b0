//! Runs: what a search asks for, and what it remembers of each.

use lockstep_api::{ClusterId, FailureKind, Finding, NoVerdictKind, WholePlan};
use lockstep_episode::{Episode, Fault, ForkPoint, Span};
use lockstep_record::{Cause, EventKind, Notice, Outcome, Record, signs::Sign};
use serde::{Deserialize, Serialize};

/// More than it takes a cluster to stop once its verdict is in.
const MOST_LAG_NS: u64 = 1_000_000_000;

/// An episode to run, with all its branches if it has any.
pub struct Job {
    pub episode: Episode,
    pub follow: Option<Ancestor>,
}

/// A kept run whose recording a job follows up to a time. A branch stops following at its fork.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ancestor {
    pub cluster: ClusterId,
    pub until_ns: u64,
    /// As in its [`Run`].
    #[serde(default)]
    pub boot: u32,
    #[serde(default)]
    pub setup_ns: Option<u64>,
    /// The cluster that booted, if the job has the past that its base run at `fork_at` has.
    #[serde(skip)]
    pub origin: Option<ClusterId>,
}

impl Job {
    /// The number of the job whose boot it has, given its own.
    pub fn boot(&self, number: u32) -> u32 {
        self.follow.map_or(number, |ancestor| ancestor.boot)
    }

    /// The two times at which later jobs are likeliest to have the same past: just before the first fork or fault,
    /// and just before it leaves its recording. For one that boots, both are just before `fork_at`.
    pub fn stops_ns(&self) -> Option<[u64; 2]> {
        let Episode { faults, branches, as_branch, follow, .. } = &self.episode;
        let first_fault_ns = faults.first().map(|fault| fault.at_ns);
        let first_ns = as_branch.first().map(|fork| fork.at_ns).or(first_fault_ns).unwrap_or(u64::MAX);
        let own_ns = if follow.is_some() { first_fault_ns } else { self.episode.fork_at_ns.filter(|at_ns| *at_ns > 0) };
        let leaves_ns = self.follow.map(|ancestor| ancestor.until_ns).or(own_ns)?;
        let leaves_ns = branches.iter().map(|branch| self.episode.fork_time_ns(branch)).fold(leaves_ns, u64::min);
        Some([first_ns.min(leaves_ns), leaves_ns].map(|at_ns| at_ns.saturating_sub(1)))
    }
}

/// All in which one run of a search differs from another.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Plan {
    pub seed: Option<u64>,
    /// Set if its boot was a stage's, which has another date than the search.
    #[serde(default)]
    pub date_ns: Option<u64>,
    /// In the order of their starts.
    pub spans: Vec<Span>,
    pub forks: Vec<ForkPoint>,
}

/// A run that has ended.
#[derive(Clone, Serialize, Deserialize)]
pub struct Run {
    pub cluster: ClusterId,
    pub plan: Plan,
    pub end_ns: u64,
    pub replayable: bool,
    /// The number of the job that booted, and from whose runs it descends.
    #[serde(default)]
    pub boot: u32,
    /// The cluster time from which its times count, if they count from set-up.
    #[serde(default)]
    pub setup_ns: Option<u64>,
}

impl Plan {
    /// The plan of an episode with no branches.
    pub fn of(episode: &Episode) -> Self {
        let spans = Span::pair(&episode.faults, episode.latency_ns);
        Self { seed: episode.seed, date_ns: None, spans, forks: episode.as_branch.clone() }
    }

    /// Its episode, if it has all the faults itself.
    pub fn alone(&self, base: &Episode) -> Episode {
        Episode { follow: None, ..self.with_faults(base, Span::flatten(&self.spans)) }
    }

    fn with_faults(&self, base: &Episode, faults: Vec<Fault>) -> Episode {
        let date_ns = self.date_ns.or(base.date_ns);
        Episode { faults, seed: self.seed, date_ns, as_branch: self.forks.clone(), ..base.clone() }
    }

    /// One of the same boot.
    pub fn sibling(&self, spans: Vec<Span>, forks: Vec<ForkPoint>) -> Self {
        Self { spans, forks, ..*self }
    }

    pub fn whole(&self, base: &Episode) -> WholePlan {
        WholePlan { faults: Span::flatten(&self.spans), as_branch: self.forks.clone(), after_setup: base.after_setup }
    }

    /// The time of the first fault or fork that only one of two plans has.
    pub fn same_until_ns(&self, other: &Self) -> u64 {
        fn first_ns<T: PartialEq>(one: &[T], other: &[T], at_ns: fn(&T) -> u64) -> u64 {
            let same = one.iter().zip(other).take_while(|(one, other)| one == other).count();
            one.get(same).into_iter().chain(other.get(same)).map(at_ns).min().unwrap_or(u64::MAX)
        }
        let faults_ns = first_ns(&Span::flatten(&self.spans), &Span::flatten(&other.spans), |fault| fault.at_ns);
        faults_ns.min(first_ns(&self.forks, &other.forks, |fork| fork.at_ns))
    }

    /// Its episode: the faults of `base`, and those of its own that come before a time.
    pub fn episode(&self, base: &Episode, before_ns: u64) -> Episode {
        let drawn = Span::flatten(&self.spans).into_iter().filter(|fault| fault.at_ns < before_ns);
        let mut faults: Vec<_> = base.faults.iter().cloned().chain(drawn).collect();
        faults.sort_by_key(|fault| fault.at_ns);
        self.with_faults(base, faults)
    }
}

impl Run {
    pub fn new(cluster: ClusterId, boot: u32, mut plan: Plan, record: &Record) -> Self {
        plan.forks.retain(|fork| fork.at_ns <= record.clock_ns);
        Self {
            cluster,
            plan,
            end_ns: record.clock_ns,
            replayable: record.not_replayable.is_none(),
            boot,
            setup_ns: None,
        }
    }

    /// A fault and its recovery action count as one.
    pub fn faults_that_happened(&self) -> usize {
        self.faults_by(self.end_ns)
    }

    pub fn faults_that_acted(&self, episode: &Episode, record: &Record) -> impl Iterator<Item = Fault> {
        let met = met(episode, record);
        self.plan.spans.iter().flat_map(Span::starts).filter(met)
    }

    pub fn faults_by(&self, at_ns: u64) -> usize {
        self.plan.spans.partition_point(|span| span.start.at_ns <= at_ns)
    }

    /// Adds the episode's own faults to those that were generated.
    pub fn with_faults_of(mut self, episode: &Episode) -> Self {
        self.plan.spans.splice(..0, Span::pair(&episode.faults, episode.latency_ns));
        self.plan.spans.sort_by_key(|span| span.start.at_ns);
        self
    }

    /// It as the first that failed this way. It must have all its faults itself.
    pub fn finding(&self, base: &Episode, failure: FailureKind) -> Finding {
        let (cluster, faults) = (self.cluster, self.faults_that_happened() as u32);
        let (found_after_seconds, found_after_branches, shrunk) = Default::default();
        Finding {
            cluster,
            failure,
            count: 1,
            found_after_seconds,
            found_after_branches,
            faults_found: faults,
            faults,
            shrunk,
            plan: Some(self.plan.whole(base)),
        }
    }

    /// With no recording to follow, the same seed and faults still come close.
    pub fn follow_until(&self, until_ns: u64) -> Option<Ancestor> {
        let Self { cluster, boot, setup_ns, .. } = *self;
        (self.replayable && (until_ns > 0 || setup_ns.is_some())).then_some(Ancestor {
            cluster,
            until_ns,
            boot,
            setup_ns,
            origin: None,
        })
    }
}

/// The lines of a member that were noted as feedback signals.
pub fn lines(record: &Record, member: u16) -> &[Sign] {
    let member = record.members.get(usize::from(member));
    member.and_then(|member| member.signs.as_ref()).map_or(&[], |signs| &signs.lines)
}

/// Tells whether a run experienced a fault: it came while the checks were still open, and found something to act on.
pub fn met<'a>(episode: &Episode, record: &'a Record) -> impl Fn(&Fault) -> bool + use<'a> {
    let end_ns = checked_until_ns(episode, record);
    move |fault| fault.at_ns <= end_ns && !did_nothing(fault, record)
}

fn did_nothing(Fault { at_ns, action, aim, .. }: &Fault, record: &Record) -> bool {
    let lists_it = |member: &lockstep_record::MemberRecord| {
        let since = &member.idle_faults[member.idle_faults.partition_point(|idle| idle.at_ns < *at_ns)..];
        since.iter().take_while(|idle| idle.at_ns == *at_ns).any(|idle| idle.action == action.name())
    };
    if aim.is_some() {
        return record.members.iter().any(lists_it);
    }
    let Some(member) = record.members.get(usize::from(action.member().unwrap_or(0))) else { return false };
    // Results that an earlier version stored have only the notice.
    let is_its_notice = |notice: &Notice| notice.at_ns == *at_ns && notice.text.contains("` did nothing");
    lists_it(member) || member.idle_faults.is_empty() && member.notices.iter().any(is_its_notice)
}

/// A cluster runs on for a moment after its last verdict member is done, and what happens then is never checked.
fn checked_until_ns(episode: &Episode, record: &Record) -> u64 {
    let is_judge = |member: u16| episode.members.get(usize::from(member)).is_some_and(|member| member.verdict);
    let mut exits = record.events.iter().filter(|event| event.kind == EventKind::Exit);
    let last = exits.rfind(|exit| exit.member.is_some_and(is_judge));
    let is_done = matches!(record.cause(), None | Some(Cause::Early | Cause::Untried));
    // A record that is full lacks the last exits.
    let last = last.filter(|exit| is_done && exit.at_ns + MOST_LAG_NS >= record.clock_ns);
    last.map_or(record.clock_ns, |exit| exit.at_ns)
}

/// Whether a run that was to follow a recording could not. It then did nothing new.
pub fn could_not_follow(record: &Record) -> bool {
    record.differed || record.cause() == Some(Cause::Unfit)
}

/// The farm gave the run no verdict.
pub fn is_lost(record: &Record) -> bool {
    record.outcome.is_none_or(|outcome| outcome == Outcome::ClusterFailed)
}

/// Why a run has no verdict, if it has none. It must reach the starts and faults of `base`.
///
/// A run whose checks passed before a fault or a fork that was only generated for it has a verdict, though it is incomplete.
pub fn lack_of_verdict(base: &Episode, record: &Record) -> Option<NoVerdictKind> {
    let end_ns = checked_until_ns(base, record);
    let is_missed = |fault: &Fault| fault.is_awaited() && fault.at_ns > end_ns;
    let have_started = base.members.iter().all(|member| member.start_ns <= end_ns);
    match record.cause() {
        _ if is_lost(record) => Some(NoVerdictKind::Lost),
        Some(Cause::RealLimit | Cause::Cancelled) => Some(NoVerdictKind::CutOff),
        Some(Cause::Early) if have_started && !base.faults.iter().any(is_missed) => None,
        _ => (record.outcome == Some(Outcome::Incomplete)).then_some(NoVerdictKind::Incomplete),
    }
}
