//! Each member's activity, outages and faults over cluster time, and the operations around a broken history.

use crate::{log, parts::stamp};
use itertools::Itertools;
use lockstep_api::ClusterId;
use lockstep_record::{
    EventKind, Record,
    history::{BrokenHistory, Period, Role},
};
use maud::{Markup, html};
use std::ops::Range;

const LANES_SHOWN: usize = 64;
/// In a lane's own units.
const WIDTH: f64 = 1000.0;
const HEIGHT: f64 = 20.0;

/// The spans in which a member was `off` or `frozen`.
fn outages(record: &Record, member: u16) -> Vec<(&'static str, Range<u64>)> {
    let (mut spans, mut state, mut since_ns, mut has_power) = (Vec::new(), "off", 0, false);
    for event in record.events.iter().filter(|event| event.member == Some(member)) {
        let verb = event.text.split(' ').next().filter(|_| event.kind == EventKind::Fault);
        has_power = event.kind == EventKind::Boot || has_power && verb != Some("kill");
        let next = match (event.kind, verb) {
            (EventKind::Boot, _) => "on",
            (_, Some("relaunch")) if has_power && state == "off" => "on",
            (EventKind::Exit, _) | (_, Some("kill" | "crash")) => "off",
            (_, Some("freeze")) if state == "on" => "frozen",
            (_, Some("thaw")) if state == "frozen" => "on",
            _ => continue,
        };
        spans.push((state, since_ns..event.at_ns));
        (state, since_ns) = (next, event.at_ns);
    }
    spans.push((state, since_ns..record.clock_ns));
    spans.retain(|(state, span_ns)| *state != "on" && !span_ns.is_empty());
    spans
}

/// The outline of how many operations were done in each period.
fn rates(periods: &[Period], x: impl Fn(u64) -> f64) -> String {
    let most = periods.iter().map(|period| period.done).fold(1, u64::max) as f64;
    let bar = |period: &Period| {
        let (start_ns, top) = (period.start_ns as u64, HEIGHT * (1.0 - period.done as f64 / most));
        format!("M{:.1} {HEIGHT}V{top:.1}H{:.1}V{HEIGHT}Z", x(start_ns), x(start_ns.saturating_add(period.length_ns)))
    };
    periods.iter().map(bar).collect()
}

pub fn lanes(id: ClusterId, record: &Record) -> Markup {
    let x = |at_ns: u64| (WIDTH * at_ns as f64 / record.clock_ns.max(1) as f64).min(WIDTH);
    let faults = || record.events.iter().filter(|event| event.kind == EventKind::Fault);
    let marks = faults().map(|fault| format!("M{:.1} 0V{HEIGHT}", x(fault.at_ns))).dedup().join("");
    // A boot can be a thousand times busier than a heartbeat, so the busiest hundredth is cut off at the top.
    let busy_ns = Vec::from_iter(record.timeline.busy_ns.iter().flatten().filter(|ns| **ns > 0).sorted_unstable());
    let tallest_ns = busy_ns.get(busy_ns.len() * 99 / 100).map_or(1.0, |ns| **ns as f64);
    let outline = |series: &[u64]| {
        let height = |ns: &u64| (HEIGHT * (*ns as f64 / tallest_ns).min(1.0)).ceil();
        let steps = (0..).zip(series.iter().map(height).chain([0.0])).dedup_by(|one, other| one.1 == other.1);
        let steps =
            steps.map(|(nth, height)| format!("H{:.1}V{}", x(nth * record.timeline.bucket_ns), HEIGHT - height));
        format!("M0 {HEIGHT}{}Z", String::from_iter(steps))
    };
    html! {
        div.timeline data-seconds=(record.clock_ns as f64 / 1e9) {
            @if faults().next().is_some() {
                span.faint { "faults" }
                svg.marks {
                    @for fault in faults().dedup_by(|one, other| x(one.at_ns) as u32 == x(other.at_ns) as u32) {
                        a href=(log::Query::at(fault.at_ns).link(id)) tabindex="-1" {
                            title { (stamp(fault.at_ns)) "s: " (fault.text) }
                            circle cx=(format!("{:.2}%", x(fault.at_ns) / 10.0)) cy="50%" r="5" {}
                        }
                    }
                }
            }
            @for member in record.members.iter().take(LANES_SHOWN) {
                span.bad[record.culprit.as_ref() == Some(&member.name)] { (member.name) }
                svg.lane viewBox={ "0 0 " (WIDTH) " " (HEIGHT) } preserveAspectRatio="none" role="img" aria-label={ "The activity of " (member.name) } {
                    @for (state, span_ns) in outages(record, member.index) {
                        path class=(state) d=(format!("M{:.1} 0H{:.1}V{HEIGHT}H{0:.1}Z", x(span_ns.start), x(span_ns.end))) {}
                    }
                    path.busy d=[record.timeline.busy_ns.get(usize::from(member.index)).map(|series| outline(series))] {}
                    path.fault d=(marks) {}
                }
            }
            @for history in record.members.iter().flat_map(|member| &member.histories) {
                span title=(history.summary().join("\n")) { (history.name) }
                svg.lane viewBox={ "0 0 " (WIDTH) " " (HEIGHT) } preserveAspectRatio="none" role="img" aria-label={ "The rate of completed operations of " (history.name) } {
                    path.busy d=(rates(&history.periods, x)) {}
                    path.fault d=(marks) {}
                }
            }
            span {}
            div.axis { @for nth in 0..=4 { span { (format!("{:.*}s", if record.clock_ns < 20_000_000_000 { 3 } else { 0 }, (record.clock_ns / 4 * nth) as f64 / 1e9)) } } }
        }
        p.legend {
            @for state in ["busy", "off", "frozen", "fault"] { span { i class=(state) {} (state) } }
            span.needs-script { "Click a lane to read the log from there." }
            @if record.members.len() > LANES_SHOWN { span { "Only the first " (LANES_SHOWN) " members are shown." } }
        }
    }
}

/// Operations may be microseconds or minutes apart, so their times are spaced by their order and not by their size.
pub fn operations(history: &BrokenHistory) -> Markup {
    let times = history.operations.iter().flat_map(|it| [Some(it.call_ns), it.return_ns]).flatten();
    let times = Vec::from_iter(times.sorted().dedup());
    let share = |at_ns: i64| 100.0 * times.partition_point(|time| *time < at_ns) as f64 / times.len() as f64;
    html! {
        @if !history.key.is_empty() { p.legend { "No order explains the red operation, given the orange ones." } }
        @for sentence in &history.explanation { p.legend { (sentence) } }
        div.timeline {
            @for (nth, operation) in (1..).zip(&history.operations) {
                @let class = match operation.role { Role::Impossible => "bad", Role::Conflicting => "unsure", Role::Nearby => "faint" };
                @let (start, end) = (share(operation.call_ns), operation.return_ns.map_or(100.0, share));
                span class=(class) title=(operation.text) { "T" (nth) ": " (operation.text) }
                svg.bar aria-hidden="true" { rect class=(class) x={ (start) "%" } width={ ((end - start).max(0.5)) "%" } height="100%" {} }
            }
        }
    }
}
