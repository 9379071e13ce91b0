//! The whole plan of the run that failed, of which a shrink or an early failure may have left only a part.

use crate::{
    edits,
    run::{Plan, met},
};
use lockstep_api::WholePlan;
use lockstep_episode::{Episode, Fault, Span};
use lockstep_record::Record;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Whole(Plan);

impl Whole {
    /// `plan` must count its times as `old` does.
    pub fn new(plan: &WholePlan, old: &Episode, limit_ns: u64) -> Self {
        let mut episode = plan.on(old).with_one_seed();
        episode.faults.retain(|fault| fault.at_ns < limit_ns);
        Self(Plan::of(&episode))
    }

    /// As in an aimed run, no fault keeps the run from a verdict. [`Whole::first_missed`] judges those.
    pub fn plan(&self, seed: Option<u64>, latency_ns: u64) -> Plan {
        let optional = |fault| Fault { optional: true, by_caller: false, ..fault };
        let faults = Vec::from_iter(Span::flatten(&self.0.spans).into_iter().map(optional));
        Plan { seed, date_ns: None, spans: Span::pair(&faults, latency_ns), forks: self.0.forks.clone() }
    }

    /// Tells of the first written fault that a run of the plan needs for a pass, and has not experienced.
    pub fn first_missed(&self, episode: &Episode, record: &Record) -> Option<String> {
        let met = met(episode, record);
        let missed =
            Span::flatten(&self.0.spans).into_iter().find(|fault| fault.is_awaited() && !fault.drawn && !met(fault))?;
        Some(super::lacks::describe(&missed, episode, super::lacks::NOT_MET))
    }

    /// The written faults that were due after the failure, beside those that the failed run `had`.
    ///
    /// If a shrink has moved those, only the faults that come once they are over are sure to go with them.
    pub fn written_after(&self, had: &[Span], failed_ns: u64, latency_ns: u64) -> Vec<Span> {
        let all = &self.0.spans;
        let moved = had.iter().filter(|span| all.iter().all(|it| it.start != span.start));
        let from_ns = moved.clone().map(Span::end_ns).fold(failed_ns, u64::max);
        let mut moved = Vec::from_iter(moved.map(|span| &span.start).filter(|start| !start.drawn));
        let mut is_later = |Span { start, .. }: &Span| {
            let is_it = |it: &mut &Fault| it.id == start.id && it.is_like(start);
            let has_moved = had.iter().all(|it| it.start != *start) && moved.extract_if(.., is_it).next().is_some();
            start.at_ns > from_ns && start.is_awaited() && !start.drawn && !has_moved
        };
        let stays = Vec::from_iter(all.iter().map(&mut is_later));
        edits::keep(all, latency_ns, |nth| stays[nth]).1
    }

    /// Has each fault that was in force at the failure last no longer than it does in the whole plan.
    ///
    /// A base run that fails before its fork never hears of the branch that would have undone its faults.
    pub fn lend_undoings(&self, spans: &mut [Span], failed_ns: u64, latency_ns: u64) {
        for nth in 0..spans.len() {
            let (start, own_ns) = (&spans[nth].start, edits::until_ns(spans, nth, latency_ns));
            let until_ns =
                |it: &Span| it.end.as_ref().map_or(u64::MAX, |end| start.at_ns + (end.at_ns - it.start.at_ns));
            let is_alike = |place: &usize| own_ns > failed_ns && self.0.spans[*place].start.is_like(start);
            let alone = |place| edits::keep(&self.0.spans, latency_ns, |it| it == place).1.pop();
            // A shrink may have moved it.
            let alike = (0..self.0.spans.len()).filter(is_alike).filter_map(alone);
            let origin =
                alike.filter(|it| until_ns(it) > failed_ns).min_by_key(|it| it.start.at_ns.abs_diff(start.at_ns));
            if let Some((at_ns, origin)) = origin.map(|it| (until_ns(&it), it)).filter(|(at_ns, _)| *at_ns < own_ns) {
                spans[nth].end = origin.end.map(|end| Fault { at_ns, ..end });
                edits::own_end(spans, nth);
            }
        }
    }
}
