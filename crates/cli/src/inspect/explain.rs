//! `lockstep explain`: where an episode's real time went.

use super::{Results, tail::Tail};
use crate::{
    connection::Connection,
    exit::Result,
    print::{Printer, harmless, nanoseconds, table},
};
use indicatif::HumanCount;
use itertools::Itertools;
use lockstep_api::{Declined, Pauses, RealTime, Record};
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
        let results = Results::find_one(&self.source, &self.farm)?;
        let (name, record) = results.record().await?;
        if let Some(loss) = results.loss(&record, None).await? {
            return Err(loss.into());
        }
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
    busy_ns: u64,
    /// Idle time that was not skipped: the sum of the next three.
    waited_ns: u64,
    transit_ns: u64,
    short_gap_ns: u64,
    paced_ns: u64,
    /// Older results do not have it.
    real_time: Option<RealTimeShares>,
    would_gain_from_latency: bool,
    after_last_fault: Option<Tail<'a>>,
    warps: u64,
    pause_us: Pauses,
    declined: Declined,
    /// In these two, the costliest come first.
    members: Vec<MemberCost<'a>>,
    processes: Vec<ProcessCost<'a>>,
    /// The most frequent first.
    timers: Vec<TimerCost<'a>>,
    slack: Vec<SlackGain>,
}

#[derive(Serialize)]
struct MemberCost<'a> {
    name: &'a str,
    busy_ns: u64,
    /// Its threads' host CPU time, if that is more. Short wake-ups cost real time, and are hardly charged.
    cost_ns: u64,
    turns: u64,
    warps: u64,
    packets_sent: u64,
    flushes: u64,
}

/// A member's processes of one name.
#[derive(Serialize)]
struct ProcessCost<'a> {
    member: &'a str,
    process: &'a str,
    cost_ns: u64,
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

/// The four parts make up the real time. On several hosts, each is their mean.
#[derive(Serialize)]
struct RealTimeShares {
    hosts: u64,
    guests_ns: u64,
    hand_offs_ns: u64,
    agent_ns: u64,
    waiting_ns: u64,
}

impl RealTimeShares {
    fn new(record: &Record) -> Option<Self> {
        let RealTime { hosts, guests_ns, hand_offs_ns, waiting_ns } = record.real_time;
        let [guests_ns, hand_offs_ns, waiting_ns] = [guests_ns, hand_offs_ns, waiting_ns].map(|ns| ns / hosts.max(1));
        let agent_ns = record.wall_ns.saturating_sub(guests_ns + hand_offs_ns + waiting_ns);
        (hosts > 0).then_some(Self { hosts, guests_ns, hand_offs_ns, agent_ns, waiting_ns })
    }

    /// Hosts wait for each other at the end of every window, and `latency` bounds a window. Longer ones help only if
    /// members have work at the same time: requests and replies alternate whatever the latency.
    fn would_gain_from_latency(&self, record: &Record) -> bool {
        let members_busy_ns: u64 = record.members.iter().map(|member| member.busy_ns).sum();
        let work_overlaps = members_busy_ns > record.busy_ns + record.busy_ns / 4;
        self.hosts > 1 && work_overlaps && self.waiting_ns.saturating_sub(record.paced_ns) > record.wall_ns / 4
    }
}

impl SlackGain {
    /// An idle member sleeps on to its last timer within the slack, so its most frequent one is absorbed while another
    /// is in reach. Long waits end together, so at best, warps shorter than the slack join up into ones of that length.
    ///
    /// A wake-up that goes saves its share of its thread's CPU time, and a warp that goes its share of the hand-offs.
    fn estimate(record: &Record, slack_ns: u64) -> Self {
        let Declined { short, message, .. } = record.declined;
        let (mut saved_ns, mut most_kept) = (0.0, 0.0_f64);
        for member in &record.members {
            let Some(most) = member.wakeups.values().max_by_key(|owner| owner.count) else { continue };
            let others = member.wakeups.values().map(|owner| owner.count).sum::<u64>() - most.count;
            // Where most idle spells are too short for a warp, the timer is one that polls in runs.
            let (span_ns, spells) = if short > record.warps {
                (record.transit_ns + record.short_gap_ns, short + message)
            } else {
                (record.clock_ns, most.count)
            };
            let in_reach = others as f64 * slack_ns as f64 * spells as f64 / span_ns.max(1) as f64;
            let absorbed = (in_reach / most.count.max(1) as f64).min(1.0);
            saved_ns += absorbed * most.busy_ns as f64;
            most_kept = most_kept.max((1.0 - absorbed) * most.count as f64);
        }
        let kept = |(gap_ns, count): (u64, u64)| count as f64 * (gap_ns as f64 / slack_ns as f64).min(1.0);
        let joined: f64 = record.gaps.buckets().map(kept).sum();
        let warps = (joined.max(most_kept).ceil() as u64).min(record.warps);
        let hand_offs_ns = record.real_time.hand_offs_ns as f64;
        saved_ns += hand_offs_ns * (record.warps - warps) as f64 / (record.warps + message).max(1) as f64;
        Self { slack_ns, warps, saved_ns: saved_ns as u64 / record.real_time.hosts.max(1) }
    }
}

impl<'a> Explanation<'a> {
    fn new(name: &'a str, record: &'a Record) -> Self {
        let members = record.members.iter().map(|member| MemberCost {
            name: &member.name,
            busy_ns: member.busy_ns,
            cost_ns: member.busy_ns.max(member.wakeups.values().map(|owner| owner.busy_ns).sum()),
            turns: member.turns,
            warps: member.warps,
            packets_sent: member.packets_sent,
            flushes: member.flushes,
        });
        let processes = record.members.iter().flat_map(|member| {
            member.processes_ns.iter().map(|(process, &cost_ns)| ProcessCost { member: &member.name, process, cost_ns })
        });
        let timers = record.members.iter().flat_map(|member| {
            member.wakeups.iter().map(|(owner, wakeups)| TimerCost {
                member: &member.name,
                owner,
                wakeups: wakeups.count,
                busy_ns: wakeups.busy_ns,
            })
        });
        let (waited_ns, real_time) = (record.idle_ns.saturating_sub(record.skipped_ns), RealTimeShares::new(record));
        Self {
            name,
            cluster_ns: record.clock_ns,
            wall_ns: record.wall_ns,
            skipped_ns: record.skipped_ns,
            // Older results have only the idle time, all of which was paced or skipped.
            busy_ns: record.clock_ns.saturating_sub(record.idle_ns),
            waited_ns,
            transit_ns: record.transit_ns,
            short_gap_ns: record.short_gap_ns,
            paced_ns: waited_ns.saturating_sub(record.transit_ns + record.short_gap_ns),
            would_gain_from_latency: real_time.as_ref().is_some_and(|real| real.would_gain_from_latency(record)),
            real_time,
            after_last_fault: Tail::of(record),
            warps: record.warps,
            pause_us: (&record.pauses).into(),
            declined: record.declined,
            members: members.sorted_by_key(|member| Reverse(member.cost_ns)).collect(),
            processes: processes.filter(|it| it.cost_ns > 0).sorted_by_key(|it| Reverse(it.cost_ns)).collect(),
            timers: timers.sorted_by_key(|timer| Reverse((timer.wakeups, timer.busy_ns))).collect(),
            slack: SLACKS_NS.map(|slack_ns| SlackGain::estimate(record, slack_ns)).into(),
        }
    }

    fn write_totals(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { name, pause_us: Pauses { p50, p99, .. }, .. } = self;
        let [cluster, wall, busy, transit, short, paced, skipped] = [
            self.cluster_ns,
            self.wall_ns,
            self.busy_ns,
            self.transit_ns,
            self.short_gap_ns,
            self.paced_ns,
            self.skipped_ns,
        ]
        .map(nanoseconds);
        writeln!(out, "{name} covered {cluster} of cluster time in {wall}.\n\nCluster time:")?;
        writeln!(out, "  {busy:>7} busy: some member was computing")?;
        writeln!(out, "  {transit:>7} transit: packets' flights, which take no real time")?;
        writeln!(out, "  {short:>7} short gaps: waits within the base latency, which need no warp")?;
        writeln!(out, "  {paced:>7} paced: idle, but passing in real time")?;
        let warps = HumanCount(self.warps);
        writeln!(out, "  {skipped:>7} skipped by {warps} warps, with pauses of {p50:.2}us (p50) and {p99:.2}us (p99)")
    }

    fn write_real_time(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Some(real) = &self.real_time else { return Ok(()) };
        let (title, awaited) = match real.hosts {
            1 => (String::new(), "waiting for real time to pass"),
            hosts => (format!(", as the mean of {hosts} hosts"), "waiting for other hosts, or for real time to pass"),
        };
        writeln!(out, "\nReal time{title}:")?;
        for (ns, meaning) in [
            (real.guests_ns, "members' programs and kernels"),
            (real.hand_offs_ns, "hand-offs between members, and waiting for the core"),
            (real.agent_ns, "the agent: packets, output, logs and faults"),
            (real.waiting_ns, awaited),
        ] {
            writeln!(out, "  {:>7} {:>3.0}% {meaning}", nanoseconds(ns), percent(ns, self.wall_ns))?;
        }
        if self.would_gain_from_latency {
            writeln!(
                out,
                "Members compute at once, and their hosts wait for each other. A larger `latency`, up to 10ms,"
            )?;
            writeln!(out, "would buy some of that back.")?;
        }
        Ok(())
    }

    fn write_costs(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let all_ns: u64 = self.members.iter().map(|member| member.cost_ns).sum();
        let members = self.members.iter().map(|member| {
            let [busy, cost] = [member.busy_ns, member.cost_ns].map(nanoseconds);
            let share = percent(member.cost_ns, all_ns);
            let counts = [member.turns, member.warps, member.packets_sent, member.flushes].map(HumanCount);
            format!("{}\t{busy}\t{cost}\t{share:.0}%\t{}", member.name, counts.iter().format("\t"))
        });
        section(
            out,
            "Members that kept it awake",
            "MEMBER\tBUSY\tCOST\tSHARE\tTURNS\tWARPS ENDED\tPACKETS\tFLUSHES",
            members,
        )?;
        let processes = self.processes.iter().map(|&ProcessCost { member, process, cost_ns }| {
            format!("{member}\t{}\t{}\t{:.0}%", cell(process), nanoseconds(cost_ns), percent(cost_ns, all_ns))
        });
        // Older results do not have them.
        if !self.processes.is_empty() {
            section(out, "Processes, by the real time that they used", "MEMBER\tPROCESS\tCOST\tSHARE", processes)?;
        }
        let timers = self.timers.iter().map(|timer| {
            let every = self.cluster_ns.checked_div(timer.wakeups).map_or("-".to_owned(), nanoseconds);
            let busy = nanoseconds(timer.busy_ns);
            let owner = cell(timer.owner);
            format!("{}\t{owner}\t{}\t{every}\t{busy}", timer.member, HumanCount(timer.wakeups))
        });
        section(
            out,
            "Threads and timers, by how often they woke it",
            "MEMBER\tOWNER\tWAKE-UPS\tEVERY\tHOST CPU",
            timers,
        )
    }

    fn write_warps(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Declined { busy, message, disk, hold, short, log } = self.declined;
        let reasons = [
            (busy, "busy", "a member had work"),
            (short, "short", "the next timer was too near for a warp to gain anything"),
            (log, "log", "the warp log was full or behind: the host's disk is slow"),
            (message, "message", "a packet was in flight"),
            (disk, "disk", "a flush was in flight; a `disk` fault makes those last"),
            (hold, "hold", "a client had a hold, an `exec` or a forwarded connection"),
        ];
        let declined = reasons.iter().filter(|(count, ..)| *count > 0).sorted().rev();
        let declined = declined.map(|(count, reason, meaning)| format!("{reason}\t{}\t{meaning}", HumanCount(*count)));
        section(out, "What declined warps", "REASON\tTIMES\tMEANING", declined)?;
        let gains = self.slack.iter().filter(|gain| gain.warps < self.warps || gain.saved_ns > 0).map(|gain| {
            let slack = lockstep_episode::units::format_duration(gain.slack_ns);
            let share = percent(gain.saved_ns, self.wall_ns);
            format!("--slack {slack}\t{}\t{} ({share:.0}%)", HumanCount(gain.warps), nanoseconds(gain.saved_ns))
        });
        section(out, "What slack would gain, roughly", "WITH\tWARPS\tREAL TIME SAVED", gains)
    }
}

/// A name that a guest chose, as a table can show it.
fn cell(name: &str) -> String {
    harmless(name).replace('\t', " ")
}

pub(super) fn percent(part: u64, whole: u64) -> f64 {
    100.0 * part as f64 / whole.max(1) as f64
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
        self.write_real_time(out)?;
        self.after_last_fault.iter().try_for_each(|tail| tail.fmt(out))?;
        self.write_costs(out)?;
        self.write_warps(out)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slack_joins_short_warps_and_leaves_long_ones() {
        let real_time = RealTime { hosts: 1, hand_offs_ns: 7070, ..RealTime::default() };
        let mut record = Record { warps: 1010, real_time, ..Record::default() };
        (0..1000).for_each(|_| record.gaps.record(1023));
        (0..10).for_each(|_| record.gaps.record(1 << 30));
        assert_eq!(SlackGain::estimate(&record, 1000), SlackGain { slack_ns: 1000, warps: 1010, saved_ns: 0 });
        assert_eq!(SlackGain::estimate(&record, 1 << 20), SlackGain { slack_ns: 1 << 20, warps: 11, saved_ns: 6993 });
    }
}
