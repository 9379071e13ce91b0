//! What each fault does to the world.

use super::{Member, Power, PowerLoss, World, switch::Conditions};
use crate::Error;
use lockstep_device::{DRIFT_SHIFT, Damage, DiskFault, ToGuest};
use lockstep_episode::{
    Action, Clock, Computing, Corrupt, Disk, Fault, Link, Shutdown, Signalling, Throttle, limits::MAX_DURATION_NS,
    units::format_duration,
};
use lockstep_record::{Event, EventKind, FaultSource, KILLED_CODE};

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
    pub fn apply(
        &mut self,
        fault @ &Fault { at_ns, ref action, .. }: &Fault,
        source: FaultSource,
    ) -> Option<PowerLoss> {
        let member = action.member();
        let was_to_boot = member.and_then(|member| self.boots_once_off(member));
        self.note_fault(action, source != FaultSource::Episode, at_ns);
        self.note_fault_time(at_ns);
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
                // The zones' latency lies beneath the fault, in place of the episode's.
                let (episode, added_ns) = (&self.plan.episode, latency_ns.saturating_sub(self.plan.episode.latency_ns));
                let latency_ns =
                    episode.zones_latency_ns(from, to).map_or(latency_ns, |ns| (ns + added_ns).min(MAX_DURATION_NS));
                self.switch.set_link(from, to, Conditions { latency_ns, loss, jitter_ns, duplicate, bits_per_second });
            }
            total => {
                let slot = self.slot_of(member?)?;
                self.members[slot].await_request(fault, &self.plan.names);
                return self.apply_to_member(slot, &total, was_to_boot, at_ns);
            }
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
            member.note_ended(earlier, at_ns);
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

    /// `was_to_boot` is set if the member was shutting down.
    fn apply_to_member(
        &mut self,
        slot: usize,
        action: &Action,
        was_to_boot: Option<bool>,
        at_ns: u64,
    ) -> Option<PowerLoss> {
        if matches!(action, Action::Crash { .. } | Action::Relaunch { .. } | Action::Shutdown(_) | Action::Wipe(_))
            || action.names_what_it_needs()
        {
            self.boot_if_due(slot, at_ns);
        }
        let is_held = self.is_held(self.members[slot].record.index);
        let member = &mut self.members[slot];
        let did_nothing = |member: &mut Member, why: &str| member.note_idle_fault(at_ns, action, &self.plan.names, why);
        if matches!((action, member.power), (Action::Kill { .. }, Power::Waiting { start_ns }) if start_ns >= at_ns) {
            member.add_notice(at_ns, "it was killed before its `start`, so only a `restart` boots it");
        }
        match *action {
            Action::Kill { .. } if member.power == Power::Off => did_nothing(member, "the member was off"),
            Action::Kill { lose_unsynced, .. } | Action::Restart { lose_unsynced, .. } => {
                if was_to_boot.is_some() {
                    member.add_notice(at_ns, "it lost power before its shutdown had ended");
                }
                return Some(self.cut_power(slot, lose_unsynced, action.powers_on(), at_ns));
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
            Action::Relaunch { .. } if is_held => did_nothing(member, "the service had yet to start, or had completed"),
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
            Action::Signal(_) if member.power != Power::On => {
                member.misses.latest = Some("no such process was running".into());
            }
            Action::Signal(Signalling { ref process, signal, .. }) => {
                member.inbox.push(at_ns, &ToGuest::Signal { process, signal: signal.number() });
            }
            Action::Freeze { .. } => member.set_frozen(true, at_ns),
            Action::Thaw { .. } => member.set_frozen(false, at_ns),
            Action::Disk(Disk { flush_ns, full, fail, read_ns, write_ns, fail_reads, stall, .. }) => {
                let [failing_writes, failing_reads] = [fail, fail_reads].map(|share| (share * 1e6).ceil() as u32);
                let (is_full, is_stalled) = (full, stall);
                let fault =
                    DiskFault { flush_ns, read_ns, write_ns, is_full, is_stalled, failing_writes, failing_reads };
                member.inbox.push(at_ns, &ToGuest::DiskFault(fault));
            }
            Action::Wipe(_) | Action::Corrupt(_) if member.is_blank => {
                member.misses.latest = Some("the member's disk was still blank".into());
            }
            Action::Wipe(ref wipe) => {
                let loss = self.cut_power(slot, Some(false), self.is_powered(wipe.member, at_ns), at_ns);
                self.members[slot].is_blank = true;
                self.members[slot].inbox.push(at_ns, &ToGuest::Wipe);
                return Some(loss);
            }
            Action::Corrupt(ref corrupt) => self.corrupt(slot, corrupt, at_ns),
            Action::Shutdown(Shutdown { reboots: true, .. }) if member.power != Power::On => {
                return Some(self.cut_power(slot, Some(false), true, at_ns));
            }
            Action::Shutdown(_) if member.power != Power::On => {
                member.misses.latest = Some("the member was off".into())
            }
            Action::Shutdown(Shutdown { reboots: false, .. }) if was_to_boot == Some(false) => {
                member.misses.latest = Some("the member was shutting down".into());
            }
            Action::Shutdown(Shutdown { reboots: true, .. }) if was_to_boot == Some(true) => {
                did_nothing(member, "the member was rebooting");
            }
            Action::Shutdown(Shutdown { grace_ns, .. }) => {
                member.set_frozen(false, at_ns);
                member.inbox.push(at_ns, &ToGuest::ShutDown { grace_ns });
            }
            Action::Clock(ref clock) => self.change_date(slot, clock, at_ns),
            Action::Throttle(Throttle { by, .. }) => {
                member.inbox.push(at_ns, &ToGuest::Throttle { percent: (by * 100.0) as u64 })
            }
            Action::Partition(_) | Action::Heal | Action::Link(_) | Action::Add(_) | Action::Remove(_) => {
                unreachable!("it is no plain fault of a member")
            }
        }
        None
    }

    fn corrupt(&mut self, slot: usize, corrupt: &Corrupt, at_ns: u64) {
        let Corrupt { member, ref path, bits, cut_bytes, offset, seed } = *corrupt;
        let damage = match offset {
            _ if cut_bytes > 0 => Damage::Cut { bytes: cut_bytes },
            Some(offset) => Damage::Burst { bits, offset },
            None => Damage::Scattered { bits },
        };
        // Each is drawn anew, or a second would flip the first one's bits back.
        self.members[slot].corruptions = self.members[slot].corruptions.wrapping_add(1);
        let entropy = match seed {
            Some(seed) => blake3::hash(&seed.to_le_bytes()).into(),
            None => self.lineage.entropy(&format!("corruption {} of {member}", self.members[slot].corruptions)),
        };
        self.members[slot].inbox.push(at_ns, &ToGuest::Corrupt { path, damage, entropy });
    }

    fn change_date(&mut self, slot: usize, clock: &Clock, at_ns: u64) {
        let member = &mut self.members[slot];
        let step_ns = clock.ahead_ns as i64 - clock.behind_ns as i64;
        let drift = clock.drift.map(|drift| (drift * (1_u64 << DRIFT_SHIFT) as f64).round() as i64);
        let before = member.date.unwrap_or(self.plan.date());
        let after = *member.date.insert(before.changed(at_ns, step_ns, drift));
        if before.at(at_ns).saturating_sub(after.at(at_ns)) < clock.behind_ns {
            let why = "no date goes back to where the cluster began before 1970";
            match before.at(at_ns) == after.at(at_ns) {
                true => member.misses.latest = Some(why.into()),
                false => member.add_notice(at_ns, &format!("its date stepped back by less, since {why}")),
            }
        }
        if member.power == Power::On {
            member.inbox.push(at_ns, &ToGuest::ChangeDate { step_ns, drift });
        }
    }
}
