//! `report.json`: how one episode went.

use crate::{ClusterId, FailureKind};
use itertools::Itertools;
use lockstep_episode::units::format_date;
use lockstep_record::{
    Assertion, Clue, Declined, EventKind, FaultSource, Histogram, MissingFile, Outcome, Record,
    history::{BrokenHistory, HistoryReport},
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct Report {
    pub name: String,
    /// Its cluster's, which `logs`, `explain`, `replay` and `collect` take.
    #[serde(default)]
    pub id: Option<ClusterId>,
    pub outcome: Outcome,
    /// Its outcome is `skipped`. Up to 38a5cfa4 such a report was stored as a `pass` or as `untried`, with this set.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub skipped: bool,
    /// Why it did not pass.
    pub reason: Option<String>,
    /// The member that made it fail, if one did.
    pub culprit: Option<String>,
    /// The causes by which it is grouped with others: each test that failed, or else what ended it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub failures: Vec<FailureKind>,
    /// What the evidence that was collected at its failure shows, such as the pods that were crashing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub clues: Vec<Clue>,
    /// It never started, since no host could use its image or had its program.
    pub bad_input: bool,
    /// How often it was started, the attempt that gave this report included.
    pub attempts: u32,
    /// The cluster time of the checkpoint from which that attempt went on, if it did not start afresh.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resumed_at_seconds: Option<f64>,
    /// If so, the hosts of the earlier attempts, which computed its past.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub resumed_from: Vec<String>,
    pub cluster_seconds: f64,
    /// The real time of all its attempts.
    pub wall_seconds: f64,
    /// The real time of a prefix that other verdicts share, which `wall_seconds` leaves out.
    #[serde(default)]
    pub shared_seconds: f64,
    /// The id of the cluster that booted. Verdicts that grew from one boot have the same.
    #[serde(default)]
    pub boot: Option<String>,
    pub warps: u64,
    /// The cluster time in which all members were idle.
    pub idle_seconds: f64,
    pub skipped_seconds: f64,
    /// With the skipped time, these three make up `cluster_seconds`. Some member was computing,
    #[serde(default)]
    pub busy_seconds: f64,
    /// all waited while a packet was in flight,
    #[serde(default)]
    pub transit_seconds: f64,
    /// all waited for something else within the base latency,
    #[serde(default)]
    pub short_gap_seconds: f64,
    /// or all were idle and time passed at the real rate.
    #[serde(default)]
    pub paced_seconds: f64,
    /// The last exit code of each member whose command has ended.
    pub exit_codes: BTreeMap<String, i32>,
    /// The reason for each attempt that was lost.
    pub retries: Vec<String>,
    /// An earlier attempt failed by itself, as by a fault in the guest kernel, with all its hosts alive.
    #[serde(default)]
    pub flaky: bool,
    pub declined: Declined,
    pub pause_us: Pauses,
    /// The pauses of the warps that took a message between hosts.
    pub cross_host_pause_us: Pauses,
    /// Each member's host.
    pub hosts: BTreeMap<String, String>,
    /// The speed of each of those as it ended: how often a second one core does a fixed piece of work.
    #[serde(default)]
    pub host_speeds: BTreeMap<String, u64>,
    /// Why those hosts may have swayed the verdict. More may be added after it has been delivered.
    #[serde(default)]
    pub host_notices: Vec<String>,
    /// How many hosts the farm heard as it ended. Its own were compared with those.
    #[serde(default)]
    pub compared_hosts: usize,
    /// The leader's date as it ended, in seconds from the Unix epoch.
    #[serde(default)]
    pub ended_at_s: Option<u64>,
    /// For each member, the calls that it made and the guest kernel lacks, and how often.
    pub unsupported_calls: BTreeMap<String, BTreeMap<String, u64>>,
    /// For each member and each of those calls, the names of the first few processes that made it.
    #[serde(default)]
    pub unsupported_by: BTreeMap<String, BTreeMap<String, Vec<String>>>,
    /// For each member, the files of `/proc` and `/sys` that it last looked for and guests lack. A pass lists none.
    #[serde(default)]
    pub missing_files: BTreeMap<String, Vec<MissingFile>>,
    pub notices: Vec<Notice>,
    /// Its own. A branch of a cached base run has that base run's randomness up to the fork.
    #[serde(default)]
    pub seed: Option<u64>,
    /// At cluster time 0, as in `2027-01-05T12:00:00Z`.
    #[serde(default)]
    pub date: Option<String>,
    /// Of all output and packets with their cluster times, the verdict and the final clock. A replay has the same.
    #[serde(default)]
    pub digest: Option<String>,
    /// Why it cannot be replayed, if it cannot.
    #[serde(default)]
    pub not_replayable: Option<String>,
    /// It is a replay that did something else than its recording, so it has no verdict.
    #[serde(default)]
    pub differed: bool,
    /// Each fault that happened, in order.
    #[serde(default)]
    pub faults: Vec<AppliedFault>,
    /// Of a sweep's branch. If one of these acted in none of its branches, the sweep is no pass.
    #[serde(default, skip_serializing_if = "DrawnFaults::is_empty")]
    pub drawn_faults: DrawnFaults,
    /// Its outcome is `untried`. Up to 9b1f49ad such a report was stored as a `pass` with this set.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub untried: bool,
    /// Each assertion that a member declared or reached.
    #[serde(default)]
    pub assertions: Vec<Assertion>,
    /// Each history as it was last checked. Only the record has their periods.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub histories: Vec<HistoryReport>,
    /// The anomalies by which those failed it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub anomalies: Vec<BrokenHistory>,
}

impl Serialize for Report {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Report {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let stored = Self::deserialize(deserializer)?;
        Ok(match stored {
            Self { skipped: true, .. } => Self { outcome: Outcome::Skipped, untried: false, ..stored },
            Self { untried: true, .. } => Self { outcome: Outcome::Untried, ..stored },
            _ => stored,
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AppliedFault {
    pub at_ns: u64,
    /// As an episode file spells it, such as `kill = "etcd0"`.
    pub action: String,
    pub source: Option<FaultSource>,
}

/// For each kind of fault that was generated, such as `kill`, `signal kubelet` or `port 2379`, whether any found
/// something to act on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DrawnFaults(pub BTreeMap<String, bool>);

impl DrawnFaults {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn note(&mut self, kind: String, has_acted: bool) {
        *self.0.entry(kind).or_default() |= has_acted;
    }

    /// The kinds of which none has acted.
    pub fn idle(&self) -> impl Iterator<Item = &String> {
        self.0.iter().filter(|(_, has_acted)| !**has_acted).map(|(kind, _)| kind)
    }

    /// Why they make for no pass, if they do. `reasons` says where or what the branches' own are, if they have any.
    pub fn flaw(&self, reasons: Option<&str>) -> Option<String> {
        let idle = Vec::from_iter(self.idle().map(|kind| format!("`{kind}`")));
        (!idle.is_empty()).then(|| {
            let help = "Lower the sweep's `gap` if its faults came too late, check its `members`, `processes`, `ports` and \
                `paths`, or run more branches";
            let reasons = reasons.map(|reasons| format!("; {reasons}")).unwrap_or_default();
            format!("no random {} acted in any branch, so that was not tested{reasons}. {help}", idle.join(" or "))
        })
    }
}

/// The real time that warps took, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Pauses {
    pub count: u64,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

/// A crash, a full disk or the like.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = MemberNotice)]
pub struct Notice {
    pub at_ns: u64,
    pub member: String,
    pub text: String,
}

impl Report {
    /// Its faults and notices, each with its cluster time, in order.
    pub fn happenings(&self) -> impl Iterator<Item = (u64, String)> {
        let faults = self.faults.iter().map(|fault| (fault.at_ns, fault.action.clone()));
        let notices = self.notices.iter().map(|notice| (notice.at_ns, format!("{}: {}", notice.member, notice.text)));
        let of_hosts = self.host_notices.iter().map(|text| ((self.cluster_seconds * 1e9) as u64, text.clone()));
        faults.merge_by(notices, |fault, notice| fault.0 <= notice.0).chain(of_hosts)
    }

    /// Sums up a whole cluster's record. `retries` has a reason for each attempt before this one.
    pub fn new(name: String, record: &Record, hosts: BTreeMap<String, String>, retries: Vec<String>) -> Self {
        let seconds = |ns: u64| ns as f64 / 1e9;
        let members = || record.members.iter();
        let notices = members().flat_map(|member| member.notices.iter().map(move |notice| (member, notice)));
        let mut notices: Vec<_> = notices
            .map(|(member, notice)| Notice {
                at_ns: notice.at_ns,
                member: member.name.clone(),
                text: notice.text.clone(),
            })
            .collect();
        notices.sort_by_key(|notice| notice.at_ns);
        let digest = record.digest();
        Self {
            name,
            outcome: record.outcome.unwrap_or(Outcome::ClusterFailed),
            skipped: record.outcome == Some(Outcome::Skipped),
            reason: record.reason.clone(),
            culprit: record.culprit.clone(),
            id: None,
            failures: Vec::new(),
            clues: record.clues.clone(),
            bad_input: false,
            attempts: retries.len() as u32 + 1,
            cluster_seconds: seconds(record.clock_ns),
            resumed_at_seconds: record.resumed.map(|it| seconds(it.at_ns)),
            resumed_from: Vec::new(),
            // A lost attempt's time is added with its loss.
            wall_seconds: seconds(
                record.wall_ns.saturating_sub(record.resumed.map_or(record.shared_ns, |it| it.wall_ns)),
            ),
            shared_seconds: seconds(record.shared_ns),
            boot: record.boot.clone(),
            warps: record.warps,
            idle_seconds: seconds(record.idle_ns),
            skipped_seconds: seconds(record.skipped_ns),
            busy_seconds: seconds(record.busy_ns),
            transit_seconds: seconds(record.transit_ns),
            short_gap_seconds: seconds(record.short_gap_ns),
            paced_seconds: seconds(record.paced_ns),
            exit_codes: members().filter_map(|member| Some((member.name.clone(), member.exit_code?))).collect(),
            retries,
            flaky: false,
            declined: record.declined,
            pause_us: (&record.pauses).into(),
            cross_host_pause_us: (&record.cross_host_pauses).into(),
            hosts,
            host_speeds: BTreeMap::new(),
            host_notices: Vec::new(),
            compared_hosts: 0,
            ended_at_s: None,
            unsupported_calls: members()
                .filter(|member| !member.unsupported.is_empty())
                .map(|member| (member.name.clone(), member.unsupported.clone()))
                .collect(),
            unsupported_by: members()
                .filter(|member| !member.unsupported_by.is_empty())
                .map(|member| (member.name.clone(), member.unsupported_by.clone()))
                .collect(),
            missing_files: members()
                .filter(|member| !member.missing_files.is_empty() && !record.outcome.is_some_and(Outcome::is_clean))
                .map(|member| (member.name.clone(), member.missing_files.clone()))
                .collect(),
            notices,
            seed: record.seed,
            date: record.seed.map(|_| format_date(record.epoch_ns)),
            not_replayable: record
                .not_replayable
                .clone()
                .or_else(|| digest.is_none().then(|| "it has no verdict".to_owned())),
            digest,
            differed: record.differed,
            drawn_faults: DrawnFaults::default(),
            untried: record.outcome == Some(Outcome::Untried),
            assertions: record.assertions.clone(),
            histories: Vec::from_iter(
                record
                    .members
                    .iter()
                    .flat_map(|member| &member.histories)
                    .map(|it| HistoryReport { periods: Vec::new(), ..it.clone() }),
            ),
            anomalies: record.members.iter().filter_map(|member| member.broken_history.clone()).collect(),
            faults: record
                .events
                .iter()
                .filter(|event| event.kind == EventKind::Fault)
                .map(|event| AppliedFault { at_ns: event.at_ns, action: event.text.clone(), source: event.source })
                .collect(),
        }
    }
}

impl From<&Histogram> for Pauses {
    fn from(pauses: &Histogram) -> Self {
        let micros = |share| pauses.quantile_ns(share) as f64 / 1e3;
        Self { count: pauses.count(), p50: micros(0.5), p99: micros(0.99), max: micros(1.0) }
    }
}
