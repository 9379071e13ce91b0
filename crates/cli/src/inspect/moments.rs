//! What `lockstep why` prints: each curve, and the lines and faults at its jump.

use super::{
    Results,
    logs::{Line, LineSink, Window},
};
use crate::{
    exit::Result,
    print::{Printer, harmless, stamp},
};
use itertools::Itertools;
use lockstep_api::{AppliedFault, FailureKind, LogLine, LogQuery, Record, Report};
use lockstep_search::why::{Answer, Jump, LaterFaults, Point};
use serde::Serialize;

const BAR_WIDTH: u32 = 20;
const MOST_LINES: usize = 20;

#[derive(Serialize)]
struct Moment {
    later_faults: LaterFaults,
    /// The middle of the jump.
    at_ns: u64,
    #[serde(flatten)]
    jump: Jump,
    faults: Vec<AppliedFault>,
    lines: Vec<LogLine>,
    more_lines: u64,
}

impl LineSink for Moment {
    fn line(&mut self, Line { at_ns, member, stream, text, continues }: Line) -> Result<()> {
        match self.lines.len() < MOST_LINES {
            true => {
                self.lines.push(LogLine { at_ns, member: member.to_owned(), stream, text: text.to_owned(), continues })
            }
            false => self.more_lines += 1,
        }
        Ok(())
    }
}

fn percent(point: Point) -> u32 {
    (100.0 * f64::from(point.failed) / f64::from(point.runs)).round() as u32
}

fn plot(answer: &Answer, has_faults: bool) -> String {
    let how = match answer.later_faults {
        LaterFaults::Kept if has_faults => ", with its later faults",
        LaterFaults::Kept => "",
        LaterFaults::Dropped => ", without its later faults",
    };
    let row = |point: &Point| {
        let Point { at_ns, runs, failed } = *point;
        let bar = "#".repeat((BAR_WIDTH * failed).div_ceil(runs.max(1)) as usize);
        let mark = if answer.jump.is_some_and(|jump| jump.after.at_ns == at_ns) { "  <-" } else { "" };
        format!("{} |{bar:1$}| {failed} of {runs}{mark}", stamp(at_ns), BAR_WIDTH as usize)
    };
    let rows = answer.points.iter().map(row).join("\n");
    format!("The forks that still fail that way, by the time of the fork{how}:\n{rows}")
}

fn describe(moment: &Moment) -> String {
    let Jump { before, after, luck } = moment.jump;
    let what = match moment.later_faults {
        LaterFaults::Kept => "With the later faults, the failure rate rose",
        LaterFaults::Dropped => "Without the later faults, the failure rate rose",
    };
    let [from, to] = [before, after].map(|point| point.at_ns as f64 / 1e9);
    let head = format!(
        "{what} between {from:.3}s and {to:.3}s, from {}% to {}% (p = {luck:.1e} by Fisher's exact test).",
        percent(before),
        percent(after)
    );
    let faults = moment.faults.iter().map(|fault| (fault.at_ns, format!("! {}", fault.action)));
    let lines = moment.lines.iter().map(|line| (line.at_ns, format!("{} | {}", line.member, line.text)));
    let rows = faults.merge(lines).map(|(at_ns, text)| format!("{} {}", stamp(at_ns), harmless(&text)));
    let more = (moment.more_lines > 0).then(|| format!("and {} more: see `lockstep logs --since`", moment.more_lines));
    [head].into_iter().chain(rows).chain(more).join("\n")
}

pub async fn print(
    printer: Printer,
    run: &Results,
    report: &Report,
    record: &Record,
    failure: &FailureKind,
    curves: Vec<Answer>,
    is_complete: bool,
) -> Result<()> {
    let mut moments = Vec::new();
    for (later_faults, jump) in curves.iter().filter_map(|curve| Some((curve.later_faults, curve.jump?))) {
        let span_ns = jump.before.at_ns..jump.after.at_ns;
        let faults = report.faults.iter().filter(|fault| span_ns.contains(&fault.at_ns)).cloned().collect();
        let at_ns = span_ns.start.midpoint(span_ns.end);
        let mut moment = Moment { later_faults, at_ns, jump, faults, lines: Vec::new(), more_lines: 0 };
        run.read_what_is_left(record, &LogQuery::default(), Window::from(span_ns), &mut moment).await?;
        moments.push(moment);
    }
    moments.sort_by_key(|moment| moment.at_ns);
    let all = serde_json::json!({ "failure": failure, "curves": curves, "moments": moments, "complete": is_complete });
    printer.value(&all, || {
        let plots = curves.iter().map(|curve| plot(curve, curves.len() > 1));
        let last = match (is_complete, moments.is_empty()) {
            (true, true) => Some("At no moment was the failure significantly more likely than at the boot."),
            (true, false) => None,
            (false, true) => Some("It was stopped, and the forks so far are too few to name a moment."),
            (false, false) => Some("It was stopped. More forks may narrow that time, or show another."),
        };
        let head = format!("{}: {}", report.name, harmless(&failure.headline()));
        [head].into_iter().chain(plots).chain(moments.iter().map(describe)).chain(last.map(str::to_owned)).join("\n\n")
    })
}
