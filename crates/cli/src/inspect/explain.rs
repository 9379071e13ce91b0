//! `lockstep explain`: where an episode's real time went.

use super::Results;
use crate::{
    connection::Connection,
    exit::Result,
    print::{Printer, harmless, nanoseconds, table},
};
use indicatif::HumanCount;
use itertools::Itertools;
use lockstep_api::{Declined, Pauses, Record};
use serde::Serialize;
use std::{cmp::Reverse, fmt, path::PathBuf};

const ROWS_SHOWN: usize = 10;
/// Below a millisecond, bursts of short sleeps make the estimate far too hopeful.
const SLACKS_NS: [u64; 3] = [1_000_000, 10_000_000, 100_000_000];

#[derive(clap::Args)]
pub struct Explain {
    /// A cluster's id, or an episode's folder of results
    #[arg(value_name = "ID|DIR")]
    source: PathBuf,
    #[command(flatten)]
    farm: Connection,
}

impl Explain {
    pub async fn run(self, printer: Printer) -> Result<()> {
        let (name, record) = Results::find_one(&self.source, &self.farm)?.record().await?;
        let explanation = Explanation::new(&name, &record);
        printer.value(&explanation, || &explanation)
    }
}

#[derive(Serialize)]
struct Explanation<'a> {
    name: &'a str,
    cluster_ns: u64,
    wall_ns: u64,
    skipped_ns: u64,
    /// Idle time that was lived through.
    waited_ns: u64,
    warps: u64,
    pause_us: Pauses,
    declined: Declined,
    /// The busiest first.
    members: Vec<MemberCost<'a>>,
    /// The most frequent first.
    timers: Vec<TimerCost<'a>>,
    slack: Vec<SlackGain>,
}

#[derive(Serialize)]
struct MemberCost<'a> {
    name: &'a str,
    busy_ns: u64,
    turns: u64,
    warps: u64,
    packets_sent: u64,
    flushes: u64,
}

/// A thread or a part of the guest kernel, and the idle spells that its timers ended.
#[derive(Serialize)]
struct TimerCost<'a> {
    member: &'a str,
    owner: &'a str,
    wakeups: u64,
    busy_ns: u64,
}

#[derive(Debug, PartialEq, Serialize)]
struct SlackGain {
    slack_ns: u64,
    /// An estimate, as is `saved_ns`.
    warps: u64,
    saved_ns: u64,
}

impl SlackGain {
    /// A slack warp goes to the last timer that is armed within the slack. So at best, warps shorter than the slack
    /// join up into ones of that length. But the most frequent timer is only absorbed while another is in reach.
    ///
    /// A warp that goes saves its pause. What it saves of the programs' own work depends on them, and is left out.
    fn estimate(record: &Record, slack_ns: u64) -> Self {
        let kept = |(gap_ns, count): (u64, u64)| count as f64 * (gap_ns as f64 / slack_ns as f64).min(1.0);
        let joined: f64 = record.gaps.buckets().map(kept).sum();
        let owners = record.members.iter().flat_map(|member| member.wakeups.values());
        let most = owners.map(|owner| owner.count).max().unwrap_or(0).min(record.warps);
        let in_reach = (record.warps - most) as f64 * slack_ns as f64 / record.clock_ns.max(1) as f64;
        let warps = (joined.max(most as f64 * (1.0 - in_reach)).ceil() as u64).min(record.warps);
        let paused_ns: f64 = record.pauses.buckets().map(|(pause_ns, count)| pause_ns as f64 * count as f64).sum();
        let mean_pause_ns = paused_ns / record.pauses.count().max(1) as f64;
        Self { slack_ns, warps, saved_ns: ((record.warps - warps) as f64 * mean_pause_ns) as u64 }
    }
}

impl<'a> Explanation<'a> {
    fn new(name: &'a str, record: &'a Record) -> Self {
        let members = record.members.iter().map(|member| MemberCost {
            name: &member.name,
            busy_ns: member.busy_ns,
            turns: member.turns,
            warps: member.warps,
            packets_sent: member.packets_sent,
            flushes: member.flushes,
        });
        let timers = record.members.iter().flat_map(|member| {
            member.wakeups.iter().map(|(owner, wakeups)| TimerCost {
                member: &member.name,
                owner,
                wakeups: wakeups.count,
                busy_ns: wakeups.busy_ns,
            })
        });
        Self {
            name,
            cluster_ns: record.clock_ns,
            wall_ns: record.wall_ns,
            skipped_ns: record.skipped_ns,
            waited_ns: record.idle_ns.saturating_sub(record.skipped_ns),
            warps: record.warps,
            pause_us: (&record.pauses).into(),
            declined: record.declined,
            members: members.sorted_by_key(|member| Reverse(member.busy_ns)).collect(),
            timers: timers.sorted_by_key(|timer| Reverse((timer.wakeups, timer.busy_ns))).collect(),
            slack: SLACKS_NS.map(|slack_ns| SlackGain::estimate(record, slack_ns)).into(),
        }
    }

    fn write_totals(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { name, pause_us: Pauses { p50, p99, .. }, .. } = self;
        let awake_ns = self.cluster_ns.saturating_sub(self.skipped_ns + self.waited_ns);
        let [cluster, wall, skipped, waited, awake] =
            [self.cluster_ns, self.wall_ns, self.skipped_ns, self.waited_ns, awake_ns].map(nanoseconds);
        writeln!(out, "{name} covered {cluster} of cluster time in {wall}.")?;
        writeln!(out, "  {awake:>7} awake: some member was running")?;
        writeln!(out, "  {waited:>7} idle, but not skipped")?;
        let warps = HumanCount(self.warps);
        writeln!(out, "  {skipped:>7} skipped by {warps} warps, with pauses of {p50:.2}us (p50) and {p99:.2}us (p99)")
    }

    fn write_costs(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let all_busy_ns: u64 = self.members.iter().map(|member| member.busy_ns).sum();
        let members = self.members.iter().map(|member| {
            let (busy, share) =
                (nanoseconds(member.busy_ns), 100.0 * member.busy_ns as f64 / all_busy_ns.max(1) as f64);
            let counts = [member.turns, member.warps, member.packets_sent, member.flushes].map(HumanCount);
            format!("{}\t{busy}\t{share:.0}%\t{}", member.name, counts.iter().format("\t"))
        });
        section(
            out,
            "Members that kept it awake",
            "MEMBER\tBUSY\tSHARE\tTURNS\tWARPS ENDED\tPACKETS\tFLUSHES",
            members,
        )?;
        let timers = self.timers.iter().map(|timer| {
            let every = self.cluster_ns.checked_div(timer.wakeups).map_or("-".to_owned(), nanoseconds);
            let busy = nanoseconds(timer.busy_ns);
            let owner = harmless(timer.owner).replace('\t', " ");
            format!("{}\t{owner}\t{}\t{every}\t{busy}", timer.member, HumanCount(timer.wakeups))
        });
        section(out, "Threads and timers, by how often they woke it", "MEMBER\tOWNER\tWAKE-UPS\tEVERY\tBUSY", timers)
    }

    fn write_warps(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Declined { busy, message, disk, hold, short, log } = self.declined;
        let reasons = [
            (busy, "busy", "a member had work"),
            (short, "short", "the next timer was too near for a warp to gain anything"),
            (log, "log", "the warp log was full or behind: the host's disk is slow"),
            (message, "message", "a packet was in flight"),
            (disk, "disk", "a flush was in flight; a `disk` fault makes those last"),
            (hold, "hold", "an outside caller had a hold, an `exec` or a forwarded connection"),
        ];
        let declined = reasons.iter().filter(|(count, ..)| *count > 0).sorted().rev();
        let declined = declined.map(|(count, reason, meaning)| format!("{reason}\t{}\t{meaning}", HumanCount(*count)));
        section(out, "What declined warps", "REASON\tTIMES\tMEANING", declined)?;
        let gains = self.slack.iter().filter(|gain| gain.warps < self.warps).map(|gain| {
            let slack = lockstep_episode::units::format_duration(gain.slack_ns);
            let share = 100.0 * gain.saved_ns as f64 / self.wall_ns.max(1) as f64;
            format!("--slack {slack}\t{}\t{} ({share:.0}%)", HumanCount(gain.warps), nanoseconds(gain.saved_ns))
        });
        section(out, "What slack would gain, roughly", "WITH\tWARPS\tPAUSES SAVED", gains)
    }
}

fn section(out: &mut fmt::Formatter, title: &str, header: &str, mut rows: impl Iterator<Item = String>) -> fmt::Result {
    let shown: Vec<_> = rows.by_ref().take(ROWS_SHOWN).collect();
    if shown.is_empty() {
        return write!(out, "\n{title}: nothing.\n");
    }
    write!(out, "\n{title}:\n  {}\n", table(header, shown).lines().format("\n  "))?;
    match rows.count() {
        0 => Ok(()),
        more => writeln!(out, "  and {more} more, which --json lists"),
    }
}

impl fmt::Display for Explanation<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.write_totals(out)?;
        self.write_costs(out)?;
        self.write_warps(out)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slack_joins_short_warps_and_leaves_long_ones() {
        let mut record = Record { warps: 1010, ..Record::default() };
        (0..1000).for_each(|_| record.gaps.record(1023));
        (0..10).for_each(|_| record.gaps.record(1 << 30));
        record.pauses.record(7);
        assert_eq!(SlackGain::estimate(&record, 1000), SlackGain { slack_ns: 1000, warps: 1010, saved_ns: 0 });
        assert_eq!(SlackGain::estimate(&record, 1 << 20), SlackGain { slack_ns: 1 << 20, warps: 11, saved_ns: 6993 });
    }
}
