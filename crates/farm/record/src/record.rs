//! The figures and findings of a cluster, or of one host's shard of it. Times are cluster time unless they say otherwise.

use crate::{
    Assertion, Cause, Histogram, Timeline,
    pending::{self, Pending},
    signs::Signs,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// How a cluster ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "kebab-case")]
pub enum Outcome {
    Pass,
    Fail,
    Timeout,
    /// There is no verdict: a host or a guest's kernel was lost.
    ClusterFailed,
    /// No check failed, but a planned fault or fork never happened, or the run was cut off.
    Incomplete,
    /// Its checks passed, but a fault that a sweep or a search generated for it never acted. So it has not survived that.
    Untried,
    /// Its runner skipped every test that it had, and nothing failed. So it has tested nothing, and owes no fault.
    Skipped,
}

impl Outcome {
    /// It ran to its end and nothing failed. Only a pass also had all its faults.
    pub fn is_clean(self) -> bool {
        matches!(self, Self::Pass | Self::Untried | Self::Skipped)
    }

    /// Where a cluster's shards disagree, the gravest counts.
    fn gravity(self) -> u8 {
        match self {
            Self::Pass => 0,
            Self::Untried | Self::Skipped => 1,
            Self::Incomplete => 2,
            Self::Timeout => 3,
            Self::Fail => 4,
            Self::ClusterFailed => 5,
        }
    }
}

/// A fork's record starts as a copy of its source's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Record {
    /// Set once the cluster has ended.
    pub outcome: Option<Outcome>,
    /// Why it did not pass. Results that an earlier version stored have none, and [`Record::cause`] makes up for that.
    #[serde(default)]
    pub cause: Option<Cause>,
    /// The same in words.
    pub reason: Option<String>,
    /// The member that made it fail, if one did.
    pub culprit: Option<String>,
    pub clock_ns: u64,
    /// When set-up was complete, in an episode that waits for that.
    #[serde(default)]
    pub setup_ns: Option<u64>,
    /// When each of its first quiet spells began and was to end. Planned faults are left out in those.
    #[serde(default)]
    pub quiet_ns: Vec<[u64; 2]>,
    /// The date at cluster time zero, from the Unix epoch.
    pub epoch_ns: u64,
    /// The one that it booted with, or from the fork on its own, if it grew from another episode's base run.
    #[serde(default)]
    pub seed: Option<u64>,
    /// Where it went from the seed of the boot to those of the episodes whose base runs it grew from, and then to that one.
    #[serde(default)]
    pub seed_changes: Vec<SeedChange>,
    /// The real time for which the cluster was running.
    pub wall_ns: u64,
    /// The part of that which its base run took, if other verdicts grow from that too.
    #[serde(default)]
    pub shared_ns: u64,
    /// Set if it went on from a checkpoint of an attempt that was lost.
    #[serde(default)]
    pub resumed: Option<Resumed>,
    /// The cluster that booted. It is the same for all that grew from that boot.
    #[serde(default)]
    pub boot: Option<String>,
    #[serde(default)]
    pub real_time: RealTime,
    pub warps: u64,
    /// The time in which all members were idle, skipped or not.
    pub idle_ns: u64,
    /// The sum of all warps.
    pub skipped_ns: u64,
    /// With the warps, these three make up the clock. Some member was computing,
    #[serde(default)]
    pub busy_ns: u64,
    /// all waited while a packet was in flight,
    #[serde(default)]
    pub transit_ns: u64,
    /// Of one shard: transit that some shard has counted as computing or as a short gap. Joining the shards puts that right.
    #[serde(default)]
    pub late_transit_ns: u64,
    /// all waited for something else within the base latency,
    #[serde(default)]
    pub short_gap_ns: u64,
    /// or all were idle and time passed at the real rate.
    #[serde(default)]
    pub paced_ns: u64,
    pub declined: Declined,
    /// The real time that each warp took.
    pub pauses: Histogram,
    /// The same, for only those warps that needed a message between hosts.
    pub cross_host_pauses: Histogram,
    /// What it shares of those figures with a cluster that is counted for them, such as its source.
    #[serde(default)]
    pub counted_elsewhere: Box<crate::WarpCounts>,
    /// The length of each warp. Slack absorbs those that are shorter than it.
    pub gaps: Histogram,
    /// In address order.
    pub members: Vec<MemberRecord>,
    /// In time order. Past a limit, later ones are left out.
    pub events: Vec<Event>,
    /// By kind, and then by message.
    #[serde(default)]
    pub assertions: Vec<Assertion>,
    /// Those for which a partition of one port dropped a packet.
    #[serde(default)]
    pub cut_ports: BTreeSet<u16>,
    /// Until it ends, the cluster time and the reason of its first failure. With no verdict member it runs on after one.
    #[serde(default)]
    pub first_failure: Option<(u64, String)>,
    /// The same of the last command that failed, also once it has ended.
    #[serde(default)]
    pub last_crash: Option<(u64, String)>,
    /// The same of the first fault that came to nothing, which would keep it from passing.
    #[serde(default)]
    pub first_missed_fault: Option<(u64, String)>,
    /// The same of every such fault.
    #[serde(default)]
    pub missed_faults: BTreeSet<(u64, String)>,
    /// What its faults went without by the verdict, or so far, waived or not. Results of 9b1f49ad and earlier do not say.
    #[serde(default)]
    pub unmet_needs: Option<Vec<crate::UnmetNeed>>,
    /// Until it ends, why it could not pass now, if a service is in a crash loop.
    #[serde(default)]
    pub crash_loop: Option<String>,
    /// When a member first gave up an assertion or a history that could not be checked, and why. Its outcome may not show that.
    #[serde(default)]
    pub first_unchecked: Option<(u64, String)>,
    /// What the evidence that was collected at its failure shows.
    #[serde(default)]
    pub clues: Vec<Clue>,
    pub timeline: Timeline,
    /// Why it cannot be replayed, if it cannot.
    #[serde(default)]
    pub not_replayable: Option<String>,
    /// It followed a recording and did something else, so it failed with no verdict.
    #[serde(default)]
    pub differed: bool,
    /// It did not end when it was asked to, and was stopped by force. It has output, but no results or recording.
    #[serde(default)]
    pub forced: bool,
    /// Files that its members ran from had been altered on their host, so no shard's failure says anything.
    #[serde(default)]
    #[cfg_attr(feature = "openapi", schema(ignore))]
    pub spoiled: bool,
    /// Of one shard: how its ending depends on the exits on the others. Joining the shards settles that.
    #[serde(default)]
    #[cfg_attr(feature = "openapi", schema(ignore, value_type = Option<Object>))]
    pub pending: Option<Pending>,
    /// Of one shard that has ended. The leader takes them out.
    #[serde(default)]
    #[cfg_attr(feature = "openapi", schema(ignore, value_type = Object))]
    pub lookups: crate::Lookups,
}

/// Something that was wrong as a cluster failed. It need not be the cause.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Clue {
    /// Such as `image`, `crash` or `memory`. What an `on_failure` command printed is `output`.
    pub kind: String,
    /// Such as `pod default/db-0 was killed for memory`.
    pub text: String,
    /// The last lines of what it names, or what was said of that.
    pub lines: Vec<String>,
}

/// Where the real time went, summed over the cluster's hosts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RealTime {
    /// Zero in results that do not say.
    pub hosts: u64,
    /// The CPU time of members' programs and kernels.
    pub guests_ns: u64,
    /// Passing the turn on, and waiting for the core.
    pub hand_offs_ns: u64,
    /// Waiting for other hosts, or for real time to pass.
    pub waiting_ns: u64,
}

impl RealTime {
    fn merge(&mut self, other: Self) {
        self.hosts += other.hosts;
        self.guests_ns += other.guests_ns;
        self.hand_offs_ns += other.hand_offs_ns;
        self.waiting_ns += other.waiting_ns;
    }
}

/// The checkpoint from which an attempt went on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Resumed {
    pub at_ns: u64,
    /// The real time that earlier attempts had taken to get there.
    pub wall_ns: u64,
}

/// Idle spells that were not skipped at once, by reason.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Declined {
    pub busy: u64,
    pub message: u64,
    pub disk: u64,
    pub hold: u64,
    /// The next timer was too near for a warp to gain anything.
    pub short: u64,
    /// A warp log was full, or too far behind.
    pub log: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct MemberRecord {
    pub index: u16,
    pub name: String,
    /// Of its last boot, if the command ended. A kill or a crash counts as 137.
    pub exit_code: Option<i32>,
    /// The sum of all warps, as its own kernel gave it in its last turn.
    pub offset_ns: u64,
    /// The time for which it ran.
    pub busy_ns: u64,
    pub turns: u64,
    /// The warps that ended at one of its timers.
    pub warps: u64,
    pub packets_sent: u64,
    pub flushes: u64,
    /// Of all that it printed and sent, with the cluster times. Results from before recordings have none.
    #[serde(default)]
    pub digest: Option<String>,
    /// Crashes, limits reached and the like. Past a limit, later ones are left out.
    pub notices: Vec<Notice>,
    /// The faults on it that did nothing, in time order. The first member also has those that name none.
    #[serde(default)]
    pub idle_faults: Vec<IdleFault>,
    /// How often it made each call that guests do not support.
    pub unsupported: BTreeMap<String, u64>,
    /// The names of the first few processes that made each.
    #[serde(default)]
    pub unsupported_by: BTreeMap<String, Vec<String>>,
    /// The latest few, oldest first.
    #[serde(default)]
    pub missing_files: Vec<MissingFile>,
    /// By the thread or kernel part that owns the timers.
    pub wakeups: BTreeMap<String, Wakeups>,
    /// The host's CPU time that the processes of each name have used, with the kernel's work for them.
    #[serde(default)]
    pub processes_ns: BTreeMap<String, u64>,
    /// Set at the end, if the episode asks for feedback signals.
    #[serde(default)]
    pub signs: Option<Signs>,
    /// Set with them, if its programs are instrumented.
    #[serde(default)]
    pub coverage: Vec<crate::coverage::Module>,
    /// A program has used an SDK's `get_random()`.
    #[serde(default)]
    pub draws: bool,
    /// Each key from which those numbers came, after how many had been drawn before it.
    #[serde(default)]
    pub draw_keys: Vec<(u64, u64)>,
    /// If it was still running at the episode's limit, the line that tells where.
    #[serde(default)]
    pub hung_after: Option<String>,
    /// The histories that it was the last to have checked.
    #[serde(default)]
    pub histories: Vec<crate::history::HistoryReport>,
    /// The anomaly by which one of those first failed the episode.
    #[serde(default)]
    pub broken_history: Option<crate::history::BrokenHistory>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Notice {
    pub at_ns: u64,
    pub text: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct IdleFault {
    pub at_ns: u64,
    /// Its key, such as `signal`.
    pub action: String,
}

/// A file of `/proc` or `/sys` that guests lack, and a process's last look for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct MissingFile {
    pub at_ns: u64,
    pub path: String,
    pub process: String,
}

/// How often one owner's timers ended an idle spell, and how long it ran.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Wakeups {
    pub count: u64,
    pub busy_ns: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Event {
    pub at_ns: u64,
    pub kind: EventKind,
    /// The index of the member that it happened to.
    pub member: Option<u16>,
    /// Such as `kill etcd0` or `driver exited with 1`.
    pub text: String,
    /// Who asked for it, if it is a fault.
    #[serde(default)]
    pub source: Option<FaultSource>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum FaultSource {
    /// Its file, a branch or a sweep.
    Episode,
    Guest,
    Caller,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    Boot,
    Exit,
    Fault,
    Fork,
    /// A service has started or its health has changed, or set-up is complete.
    Service,
}

impl Declined {
    pub fn merge(&mut self, other: Self) {
        self.combine(other, u64::saturating_add);
    }

    pub(crate) fn combine(&mut self, other: Self, by: fn(u64, u64) -> u64) {
        self.busy = by(self.busy, other.busy);
        self.message = by(self.message, other.message);
        self.disk = by(self.disk, other.disk);
        self.hold = by(self.hold, other.hold);
        self.short = by(self.short, other.short);
        self.log = by(self.log, other.log);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SeedChange {
    pub at_ns: u64,
    /// How many of the faults at that very time came first.
    pub after_faults: u32,
    /// Those in which the two seeds differ.
    pub bits: u64,
}

impl Record {
    /// Later ones are left out.
    pub const MAX_EVENTS: usize = 30_000;

    /// Whether the figures of one from outside can be added to.
    pub fn has_possible_figures(&self, members: usize) -> bool {
        let Declined { busy, message, disk, hold, short, log } = self.declined;
        let RealTime { hosts, guests_ns, hand_offs_ns, waiting_ns } = self.real_time;
        crate::are_countable(&[busy, message, disk, hold, short, log, hosts, guests_ns, hand_offs_ns, waiting_ns])
            && crate::are_countable(&[self.wall_ns, self.transit_ns, self.short_gap_ns, self.paced_ns])
            && self.busy_ns <= self.clock_ns
            && self.shared_ns <= self.wall_ns
            && [&self.pauses, &self.cross_host_pauses, &self.gaps].into_iter().all(Histogram::is_possible)
            && self.timeline.is_possible(members)
    }

    /// Joins the records of a cluster's shards, in any order.
    pub fn merge(parts: impl IntoIterator<Item = Self>) -> Self {
        let mut parts = Vec::from_iter(parts);
        pending::settle(&mut parts);
        let mut whole = parts.into_iter().reduce(Self::join).unwrap_or_default();
        // Computing stays what it is, and is taken to have had its share of that.
        let lived_ns = whole.short_gap_ns + whole.busy_ns;
        let late_ns = u128::from(std::mem::take(&mut whole.late_transit_ns).min(lived_ns));
        let late_ns = (late_ns * u128::from(whole.short_gap_ns) / u128::from(lived_ns.max(1))) as u64;
        (whole.transit_ns, whole.short_gap_ns) = (whole.transit_ns + late_ns, whole.short_gap_ns - late_ns);
        whole.members.sort_by_key(|member| member.index);
        // One shard records all faults and forks, in their order. The rest must not depend on the placement either.
        let own_member = |event: &Event| event.member.filter(|_| event.kind != EventKind::Fault);
        whole.events.sort_by_key(|event| (event.at_ns, own_member(event)));
        whole.excuse_skip();
        whole
    }

    /// Only the test's shard hears of a skip, and any other may have missed a fault. So this is for the whole to say.
    fn excuse_skip(&mut self) {
        use Cause::*;
        let has_ended_well =
            self.outcome.is_some() && matches!(self.cause(), None | Some(Untried | Early | MissedFault | Unchecked));
        if has_ended_well && self.assertions.iter().any(|it| it.message == lockstep_suite_plan::SKIPPED) {
            (self.outcome, self.cause, self.reason, self.culprit) = (Some(Outcome::Skipped), None, None, None);
        }
    }

    /// Of all output, packets and assertions with their cluster times, the verdict and the final clock.
    pub fn digest(&self) -> Option<String> {
        let outcome = self.outcome.filter(|outcome| *outcome != Outcome::ClusterFailed)?;
        let outcome = if outcome.is_clean() { Outcome::Pass } else { outcome };
        let members: Vec<_> = self.members.iter().map(|member| member.digest.as_deref()).collect::<Option<_>>()?;
        if members.is_empty() {
            return None;
        }
        let whole = format!("{} {outcome:?} {}", members.join(" "), self.clock_ns);
        Some(blake3::hash(whole.as_bytes()).to_hex()[..32].to_owned())
    }

    fn join(mut self, other: Self) -> Self {
        let rank = |record: &Self| {
            let culprit = record.members.iter().find(|member| Some(&member.name) == record.culprit.as_ref());
            let earliness = culprit.map(|member| std::cmp::Reverse(member.index));
            (record.forced, record.outcome.map(Outcome::gravity), record.cause, record.culprit.is_some(), earliness)
        };
        if rank(&other) > rank(&self) {
            (self.outcome, self.cause) = (other.outcome, other.cause);
            (self.reason, self.culprit) = (other.reason, other.culprit);
        }
        // A shard that could not boot knows neither.
        (self.seed, self.epoch_ns) = (self.seed.or(other.seed), self.epoch_ns.max(other.epoch_ns));
        self.setup_ns = self.setup_ns.or(other.setup_ns);
        self.quiet_ns = std::mem::take(&mut self.quiet_ns).max(other.quiet_ns);
        self.differed |= other.differed;
        self.first_failure = self.first_failure.into_iter().chain(other.first_failure).min();
        self.last_crash = self.last_crash.max(other.last_crash);
        self.first_missed_fault = self.first_missed_fault.into_iter().chain(other.first_missed_fault).min();
        self.missed_faults.extend(other.missed_faults);
        self.unmet_needs = self.unmet_needs.zip(other.unmet_needs).map(|(own, its)| crate::UnmetNeed::join(own, its));
        self.crash_loop = self.crash_loop.or(other.crash_loop);
        self.first_unchecked = self.first_unchecked.into_iter().chain(other.first_unchecked).min();
        self.forced |= other.forced;
        self.spoiled |= other.spoiled;
        self.not_replayable = self.not_replayable.into_iter().chain(other.not_replayable).min();
        self.clock_ns = self.clock_ns.max(other.clock_ns);
        self.wall_ns = self.wall_ns.max(other.wall_ns);
        self.shared_ns = self.shared_ns.max(other.shared_ns);
        self.boot = self.boot.or(other.boot);
        self.resumed = self.resumed.or(other.resumed);
        self.real_time.merge(other.real_time);
        self.warps = self.warps.max(other.warps);
        self.skipped_ns = self.skipped_ns.max(other.skipped_ns);
        // Each stretch of time is counted by the shard that had the token.
        self.busy_ns += other.busy_ns;
        self.transit_ns += other.transit_ns;
        self.late_transit_ns = self.late_transit_ns.saturating_add(other.late_transit_ns);
        self.short_gap_ns += other.short_gap_ns;
        self.paced_ns += other.paced_ns;
        self.idle_ns = self.clock_ns.saturating_sub(self.busy_ns);
        self.declined.merge(other.declined);
        self.counted_elsewhere.merge(&other.counted_elsewhere);
        self.pauses.merge(&other.pauses);
        self.cross_host_pauses.merge(&other.cross_host_pauses);
        if other.gaps.count() > self.gaps.count() {
            self.gaps = other.gaps;
        }
        self.members.extend(other.members);
        self.events.extend(other.events);
        self.clues.extend(other.clues);
        self.cut_ports.extend(other.cut_ports);
        other.assertions.into_iter().for_each(|assertion| assertion.add_to(&mut self.assertions));
        self.timeline.merge(other.timeline);
        self
    }
}
