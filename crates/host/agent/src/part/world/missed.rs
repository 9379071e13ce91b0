//! Faults that a member was given, or asked for, and that came to nothing.

use super::Member;
use lockstep_episode::{Action, Fault, Signal, units::format_duration};
use serde::{Deserialize, Serialize};

/// The lines of `/run/lockstep/fault` that a member has begun and not ended.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UnfinishedFaults {
    count: u64,
    /// There has been one ever since.
    since_ns: u64,
}

impl UnfinishedFaults {
    pub fn add(&mut self, at_ns: u64) {
        if self.count == 0 {
            self.since_ns = at_ns;
        }
        self.count = self.count.saturating_add(1);
    }

    pub fn remove(&mut self) {
        self.count = self.count.saturating_sub(1);
    }
}

/// Whether a member's faults found anything to act on.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Misses {
    /// Why the latest did not, until that is judged.
    pub latest: Option<String>,
    /// The first that a pass needs and that did not, with its time.
    pub(super) first: Option<(u64, String)>,
    /// The faults of its disk that are in force and that no request has met yet, each with its line.
    pub(super) unmet: Vec<(Fault, String)>,
}

const NO_REQUEST: &str = "the disk had no such request meanwhile; what is cached is not read from it";

fn reason(Fault { at_ns, action, .. }: &Fault, line: &str, why: &str) -> (u64, String) {
    let what = match action {
        Action::Signal(_) => "found no such process".to_owned(),
        _ => format!("did nothing, since {why}"),
    };
    (*at_ns, format!("the fault `{line}` at {} {what}", format_duration(*at_ns)))
}

impl Member {
    /// Comes once its kernel has obeyed a fault. Says what is wrong if that found nothing to act on.
    pub fn judge(&mut self, fault: &Fault, names: &[String]) -> Option<String> {
        let why = self.misses.latest.take()?;
        self.note_idle_fault(fault.at_ns, &fault.action, names, &why);
        let miss = reason(fault, &fault.action.to_line(names), &why);
        // A process that was stopped may have been killed for that.
        if !fault.optional && !matches!(&fault.action, Action::Signal(it) if it.signal == Signal::CONT) {
            self.misses.first.get_or_insert_with(|| miss.clone());
        }
        Some(miss.1)
    }

    /// A fault of its disk counts as idle until a request meets it.
    pub(super) fn await_request(&mut self, fault: &Fault, names: &[String]) {
        let is_new = !self.misses.unmet.iter().any(|(other, _)| other.action == fault.action);
        let is_begun = !matches!(fault.action, Action::Remove(_));
        if is_new && is_begun && matches!(fault.action.plain(), Action::Disk(disk) if disk.awaits_request()) {
            self.count_idle_fault(fault.at_ns, &fault.action);
            self.misses.unmet.push((fault.clone(), fault.action.to_line(names)));
        }
    }

    pub fn note_disk_use(&mut self, is_read: bool) {
        let is_met =
            |(fault, _): &mut (Fault, _)| matches!(fault.action.plain(), Action::Disk(it) if it.is_met_by(is_read));
        for (Fault { at_ns, action, .. }, _) in self.misses.unmet.extract_if(.., is_met) {
            let idle = &mut self.record.idle_faults;
            let its = idle.iter().rposition(|idle| idle.at_ns == at_ns && idle.action == action.name());
            its.into_iter().for_each(|index| drop(idle.remove(index)));
        }
    }

    /// Another fault has ended this one.
    pub(super) fn note_ended(&mut self, action: &Action, at_ns: u64) {
        let Some(index) = self.misses.unmet.iter().position(|(fault, _)| fault.action == *action) else { return };
        let (fault, line) = self.misses.unmet.remove(index);
        let miss = reason(&fault, &line, NO_REQUEST);
        self.add_notice(at_ns, &miss.1);
        if !fault.optional {
            self.misses.first.get_or_insert(miss);
        }
    }

    /// When it first missed a fault that a pass needs, and how.
    pub(super) fn first_missed_fault(&self) -> Option<(u64, String)> {
        let UnfinishedFaults { count, since_ns } = self.unfinished_faults;
        let (name, at) = (&self.record.name, format_duration(since_ns));
        let why = || format!("a fault that {name} began to write at {at} did not happen, since its line never ended");
        let unmet = self.misses.unmet.iter().filter(|(fault, _)| !fault.optional);
        let unmet = unmet.map(|(fault, line)| reason(fault, line, NO_REQUEST));
        (count > 0).then(|| (since_ns, why())).into_iter().chain(self.misses.first.clone()).chain(unmet).min()
    }
}
