//! How many operations succeeded when, and whether they did so again after the faults.

use crate::{
    history::{Id, NEVER, Operation, Operations, Outcome},
    judgement::{Anomalies, Example},
    proof::Doubt,
};
use itertools::Itertools;
use lockstep_record::history::Period;

const PERIODS: i128 = 100;

/// Where a run's faults stand when its history is checked.
#[derive(Clone, Copy, Debug, Default)]
pub enum Faults {
    /// The history is checked without its run, so its recovery is not.
    #[default]
    Unknown,
    /// Some are yet to come, or to be undone. It is calm if none has been at work since `last_ns`.
    Ongoing { last_ns: Option<i64>, is_calm: bool },
    /// The last, if there was any, began or ended at `last_ns`.
    Over { last_ns: Option<i64>, now_ns: i64 },
    /// None is planned, but a driver or a client has asked for one that it may yet undo.
    Held { last_ns: i64, now_ns: i64 },
}

impl Faults {
    pub(crate) fn last_ns(self) -> Option<i64> {
        match self {
            Self::Unknown => None,
            Self::Ongoing { last_ns, .. } | Self::Over { last_ns, .. } => last_ns,
            Self::Held { last_ns, .. } => Some(last_ns),
        }
    }
}

/// A replica that lags looks like one that has lost a write, so the user says for how long it may lag.
#[derive(Clone, Copy, Default)]
pub struct Settling {
    pub seconds: f64,
    pub faults: Faults,
}

impl Settling {
    /// Whether what an earlier operation showed has had its time, with no fault, to reach a read.
    pub fn is_over(self, shown: &Operation, read: &Operation) -> bool {
        let calm_ns = match self.faults {
            _ if self.seconds == 0.0 => return true,
            Faults::Ongoing { is_calm: false, .. } => return false,
            faults => faults.last_ns().map_or(shown.end_ns, |last_ns| last_ns.max(shown.end_ns)),
        };
        read.call_ns.saturating_sub(calm_ns) as f64 >= self.seconds * 1e9
    }

    /// Whether a node's last read is one of those with which the history ends, and not one from before their wait.
    pub fn is_among_last(self, read: &Operation, last: &Operation) -> bool {
        (last.call_ns.saturating_sub(read.call_ns) as f64) < self.seconds * 1e9
    }

    pub fn doubt_if(self, may_lag: bool) -> Result<(), Doubt> {
        let advice = format!("read {} s after the last write and fault, or set `settles_within`", self.seconds);
        Doubt::unless(!may_lag, &format!("what its last read lacks may only be late: {advice}"))
    }
}

/// An operation counts where it ended.
pub fn periods(operations: &Operations) -> Vec<Period> {
    let times = operations.all.iter().flat_map(|it| [it.call_ns, it.end_ns]);
    let Some((first_ns, last_ns)) = times.minmax().into_option().filter(|_| operations.has_times) else {
        return Vec::new();
    };
    let length_ns = ((i128::from(last_ns) - i128::from(first_ns)) / PERIODS + 1) as u64;
    let period = |nth| Period {
        start_ns: first_ns.saturating_add_unsigned(length_ns.saturating_mul(nth)),
        length_ns,
        ..Period::default()
    };
    let mut periods = Vec::from_iter((0..=last_ns.abs_diff(first_ns) / length_ns).map(|nth| (period(nth), Vec::new())));
    for operation in &operations.all {
        let (period, latencies_ns) = &mut periods[(operation.end_ns.abs_diff(first_ns) / length_ns) as usize];
        match operation.outcome {
            Outcome::Done => latencies_ns.push(operation.end_ns.abs_diff(operation.call_ns)),
            Outcome::Failed => period.failed += 1,
            Outcome::Unknown => period.unknown += 1,
        }
    }
    let finish = |(period, mut latencies_ns): (Period, Vec<u64>)| {
        let (done, slowest_ns) = (latencies_ns.len(), latencies_ns.iter().copied().max().unwrap_or(0));
        let median_ns = if done == 0 { 0 } else { *latencies_ns.select_nth_unstable(done / 2).1 };
        Period { done: done as u64, median_ns, slowest_ns, ..period }
    };
    periods.into_iter().map(finish).collect()
}

/// A write that begins after the last fault must be done within so many seconds of it.
pub fn check_recovery(
    operations: &Operations,
    faults: Faults,
    seconds: f64,
    found: &mut Anomalies,
) -> Result<(), Doubt> {
    let (last_ns, now_ns) = match faults {
        Faults::Unknown | Faults::Over { last_ns: None, .. } => return Ok(()),
        Faults::Ongoing { .. } => {
            return Err(Doubt::Unproven("its recovery was last checked before its faults were over".into()));
        }
        Faults::Over { last_ns: Some(last_ns), now_ns } | Faults::Held { last_ns, now_ns } => (last_ns, now_ns),
    };
    let due_ns = last_ns.saturating_add((seconds * 1e9) as i64);
    let writes = || (0..).zip(&operations.all).filter(|(_, it)| it.is_write);
    let recovered = writes().filter(|(_, it)| it.outcome == Outcome::Done && it.call_ns >= last_ns);
    let recovered_ns = recovered.map(|(_, it)| it.end_ns).min();
    if recovered_ns.is_some_and(|at_ns| at_ns <= due_ns) {
        return Ok(());
    }
    if let Faults::Held { .. } = faults {
        return Err(Doubt::Unproven("it had not recovered, but a fault that was asked for was still in force".into()));
    }
    // Only clients that were still refused, or still waiting, when the time was up show that the system was down.
    let is_late = |end, end_ns| if end == NEVER { now_ns > due_ns } else { end_ns > due_ns };
    let witness: Option<(Id, _)> = writes().find(|(_, it)| {
        is_late(it.end, it.end_ns)
            && (it.call_ns <= due_ns || it.outcome != Outcome::Done && it.end != NEVER)
            && recovered_ns.is_none_or(|at_ns| it.call_ns < at_ns)
    });
    // One that has waited since before the fault may only lack a time-out.
    let was_tried = writes().any(|(_, it)| (last_ns..=due_ns).contains(&it.call_ns));
    let Some((witness, _)) = witness.filter(|_| was_tried) else {
        return Err(Doubt::Unproven(format!("its clients did not keep writing for {seconds} s after the last fault")));
    };
    let first = recovered_ns.map_or("None did later".to_owned(), |at_ns| {
        format!("The first did after {:.3} s", at_ns.abs_diff(last_ns) as f64 / 1e9)
    });
    let sentence =
        format!("No write succeeded within {seconds} s of the last fault, at {:.3}s. {first}.", last_ns as f64 / 1e9);
    found.add("late-recovery", || Example::new([(witness, "a write".to_owned())], sentence));
    Ok(())
}
