//! What each fault does to the world.

use super::{Member, Power, World, switch::Conditions};
use crate::Error;
use lockstep_device::ToGuest;
use lockstep_episode::{Action, Clock, Computing, Disk, Fault, Link, Signalling, Throttle, units::format_duration};
use lockstep_record::{Event, EventKind, FaultSource, KILLED_CODE};

/// Linux's clocks end in 2262. Steps stop 30 years short of that, as they do there.
const LAST_DATE_NS: u64 = i64::MAX as u64 - 30 * 365 * 86_400 * 1_000_000_000;

/// A member has lost power. Its kernel must see to that before the cluster goes on, and before it is powered on again.
pub struct PowerLoss {
    pub slot: usize,
    pub reboots: bool,
}

/// When a fault came, and who asked for it.
pub(super) type Origin = (u64, FaultSource);

impl World {
    pub fn check_fault(&self, action: &Action) -> Result<(), Error> {
        action.validate(self.plan.names.len()).map_err(|invalid| Error::Refused(invalid.to_string()))
    }

    /// The next scheduled fault that is due, for the caller to apply. Take them all at every stop, before its request.
    pub fn due_fault(&mut self, now_ns: u64) -> Option<Fault> {
        self.control.pause_if_due(now_ns);
        self.redo_due_forks(now_ns);
        let fault = self.faults.pop_front_if(|fault| fault.at_ns <= now_ns)?;
        self.lineage.note_fault(fault.clone());
        Some(fault)
    }

    /// Every part applies every fault, as far as it concerns that part.
    pub fn apply(&mut self, action: &Action, source: FaultSource, at_ns: u64) -> Option<PowerLoss> {
        let member = action.member();
        self.note_fault(action, source != FaultSource::Episode, at_ns);
        if self.plan.part == 0 {
            let text = action.to_line(&self.plan.names);
            self.record(Event { at_ns, kind: EventKind::Fault, member, text, source: Some(source) });
        }
        let ended = self.in_force.apply(action, (at_ns, source));
        self.tell_of_ended(action, (at_ns, source), &ended);
        match self.in_force.total(action, self.plan.episode.latency_ns) {
            Action::Partition(_) | Action::Heal
                if !ended.is_empty() || matches!(action, Action::Heal | Action::Remove(_)) =>
            {
                self.switch.heal();
                self.in_force.partitions().for_each(|partition| self.switch.partition(&partition));
            }
            Action::Partition(partition) => self.switch.partition(&partition),
            Action::Link(Link { from, to, latency_ns, loss, jitter_ns, duplicate, bits_per_second }) => {
                self.switch.set_link(from, to, Conditions { latency_ns, loss, jitter_ns, duplicate, bits_per_second });
            }
            total => return self.apply_to_member(self.slot_of(member?)?, &total, at_ns),
        }
        None
    }

    /// No fault ends without a word, unless whoever asked for it has ended it in the usual way.
    fn tell_of_ended(&mut self, action: &Action, (at_ns, source): Origin, ended: &[(Action, Origin)]) {
        let Some(slot) = self.slot_of(action.member().unwrap_or(0)) else { return };
        let (member, names, latency_ns) = (&mut self.members[slot], &self.plan.names, self.plan.episode.latency_ns);
        match action {
            Action::Heal if ended.is_empty() => member.note_idle_fault(at_ns, action, names, "there was no partition"),
            Action::Remove(_) if ended.is_empty() => {
                member.note_idle_fault(at_ns, action, names, "no such fault was added")
            }
            _ => {}
        }
        for (earlier, (since_ns, asker)) in ended {
            let is_anothers = *asker != source && earlier.undoing(latency_ns).is_some();
            if *since_ns == at_ns && earlier.needs_time(latency_ns) {
                member.note_idle_fault(at_ns, earlier, names, &format!("`{}` ended it at once", action.to_line(names)));
            } else if is_anothers || action.overrides(earlier, latency_ns) {
                let (later, earlier, since) =
                    (action.to_line(names), earlier.to_line(names), format_duration(*since_ns));
                member
                    .add_notice(at_ns, &format!("`{later}` ended `{earlier}`, which had been in force since {since}"));
            }
        }
    }

    fn apply_to_member(&mut self, slot: usize, action: &Action, at_ns: u64) -> Option<PowerLoss> {
        if matches!(action, Action::Crash { .. } | Action::Relaunch { .. } | Action::Signal(_)) {
            self.boot_if_due(slot, at_ns);
        }
        let member = &mut self.members[slot];
        let did_nothing = |member: &mut Member, why: &str| member.note_idle_fault(at_ns, action, &self.plan.names, why);
        if matches!((action, member.power), (Action::Kill { .. }, Power::Waiting { start_ns }) if start_ns >= at_ns) {
            member.add_notice(at_ns, "it was killed before its `start`, so only a `restart` boots it");
        }
        match *action {
            Action::Kill { .. } if member.power == Power::Off => did_nothing(member, "the member was off"),
            Action::Kill { lose_unsynced, .. } | Action::Restart { lose_unsynced, .. } => {
                member.record.exit_code.get_or_insert(KILLED_CODE);
                member.power_off(lose_unsynced, at_ns);
                return Some(PowerLoss { slot, reboots: matches!(action, Action::Restart { .. }) });
            }
            Action::Crash { .. } | Action::Relaunch { .. } if member.power != Power::On => {
                did_nothing(member, "the member was off");
            }
            Action::Freeze { .. } if member.power == Power::Off => did_nothing(member, "the member was off"),
            Action::Freeze { .. } if member.frozen => did_nothing(member, "the member was frozen"),
            Action::Thaw { .. } if !member.frozen => did_nothing(member, "the member was not frozen"),
            Action::Throttle(Throttle { by, .. }) if by > 1.0 && self.plan.episode.computing == Computing::Free => {
                did_nothing(member, "computing is free");
            }
            Action::Crash { .. } => {
                if std::mem::replace(&mut member.is_crashed, true) {
                    did_nothing(member, "the member had crashed");
                }
                member.record.exit_code.get_or_insert(KILLED_CODE);
                member.inbox.push(at_ns, &ToGuest::Crash { relaunch: false });
            }
            Action::Relaunch { .. } => {
                (member.record.exit_code, member.is_crashed) = (None, false);
                member.inbox.push(at_ns, &ToGuest::Crash { relaunch: true });
            }
            Action::Signal(Signalling { ref process, signal, .. }) => {
                member.signals.found_process = false;
                if member.power == Power::On {
                    member.inbox.push(at_ns, &ToGuest::Signal { process, signal: signal.number() });
                }
            }
            Action::Freeze { .. } => member.set_frozen(true, at_ns),
            Action::Thaw { .. } => member.set_frozen(false, at_ns),
            Action::Disk(Disk { flush_ns, full, fail, .. }) => {
                member.inbox.push(at_ns, &ToGuest::SlowDisk { flush_ns });
                member.inbox.push(at_ns, &ToGuest::DiskFault { full, fail_ppm: (fail * 1e6).ceil() as u32 });
            }
            Action::Clock(Clock { ahead_ns, .. }) => {
                let ahead_ns = ahead_ns.min(LAST_DATE_NS.saturating_sub(self.plan.epoch_ns + member.date_ahead_ns));
                member.date_ahead_ns += ahead_ns;
                if member.power == Power::On {
                    member.inbox.push(at_ns, &ToGuest::StepDate { ahead_ns });
                }
            }
            Action::Throttle(Throttle { by, .. }) => {
                member.inbox.push(at_ns, &ToGuest::Throttle { percent: (by * 100.0) as u64 })
            }
            Action::Partition(_) | Action::Heal | Action::Link(_) | Action::Add(_) | Action::Remove(_) => {
                unreachable!("it is no plain fault of a member")
            }
        }
        None
    }
}
