//! What each fault does to the world.

use super::{
    Power, PowerLoss, World,
    ledger::{Effect, Need},
    life::{self, Author, Machine, Origin},
    switch::Conditions,
};
use lockstep_device::{DRIFT_SHIFT, Damage, Date, DiskFault, ToGuest};
use lockstep_episode::{
    Action, Clock, Computing, Corrupt, Disk, Fault, FaultKey, Link, Reset, Shutdown, Signalling, Throttle, Traffic,
    limits::MAX_DURATION_NS, units::format_duration,
};
use lockstep_record::{Event, EventKind, FaultSource, KILLED_CODE};

const WAS_OFF: &str = "the member was off";
const NO_EARLIER_DATE: &str = "no date goes back to where the cluster began before 1970";

impl World {
    pub fn check_fault(&self, fault: &Fault) -> Result<(), String> {
        fault.validate(self.plan.names.len()).map_err(|invalid| invalid.to_string())
    }

    /// The next scheduled fault that is due, for the caller to apply. Take them all at every stop, before its request.
    pub fn due_fault(&mut self, now_ns: u64) -> Option<Fault> {
        self.control.pause_if_due(now_ns);
        loop {
            self.redo_due_forks(now_ns);
            let fault = self.faults.pop_front_if(|fault| fault.at_ns <= now_ns)?;
            self.lineage.note_fault(fault.clone());
            if !self.holds_back(&Fault { at_ns: now_ns, ..fault.clone() }) {
                return Some(fault);
            }
        }
    }

    /// A fault has hit, or it or its undoing has had its last effect. Histories count their waits from the latest.
    pub(super) fn note_effect(&mut self, at_ns: u64) {
        self.histories.note_fault(at_ns);
    }

    /// Whether a fault has yet to hit or to have its last effect, or its end has come due and is not over.
    pub(super) fn are_faults_acting(&self) -> bool {
        let is_shutting_down = |life: &life::Life| life.shutdown().is_some();
        self.aiming.acting().next().is_some() || self.aiming.has_late_end() || self.lives.iter().any(is_shutting_down)
    }

    /// Every shard applies every fault, as far as it concerns that shard.
    pub fn apply(
        &mut self,
        fault @ &Fault { at_ns, ref action, .. }: &Fault,
        source: FaultSource,
    ) -> Option<PowerLoss> {
        if fault.aim.is_some() {
            self.aim(fault, source);
            return None;
        }
        let member = action.member();
        let (slot, by) = (member.and_then(|member| self.slot_of(member)), Author::of(fault, source));
        if matches!(action, Action::Crash { .. } | Action::Relaunch { .. } | Action::Shutdown(_))
            || action.boots_anew()
            || action.names_what_it_needs()
        {
            slot.into_iter().for_each(|slot| self.boot_if_due(slot, at_ns));
        }
        let effect = match slot {
            Some(slot) => self.effect_on_member(slot, action, by, at_ns),
            None => self.effect_of_condition(action, by),
        };
        let holder =
            member.filter(|_| action.stops_or_starts()).and_then(|member| self.life(member).holder(action, by));
        self.note_fault(action, at_ns);
        self.note_effect(at_ns);
        self.note_date(action, (at_ns, by));
        if self.plan.part == 0 {
            let text = action.to_line(&self.plan.names);
            self.record(Event { at_ns, kind: EventKind::Fault, member, text, source: Some(source) });
        }
        let ended = self.put_in_force(action, (at_ns, by), fault.key());
        self.tell_of_ended(action, (at_ns, by), &ended);
        let effect = match action {
            Action::Heal if ended.is_empty() => Effect::NothingToUndo("there was no partition"),
            Action::Remove(_) if ended.is_empty() => Effect::NothingToUndo("no such fault was added"),
            Action::Link(link) if ended.is_empty() && self.is_hidden_by_zones(link) => {
                Effect::Idle("no link is quicker than its zones' latency")
            }
            _ => effect,
        };
        self.enter(fault, holder.filter(|_| by != Author::Draw).unwrap_or(by), effect);
        if let Action::Readdress(it) = action {
            self.readdress(it.member, at_ns);
        }
        match self.in_force.total(action, self.plan.episode.latency_ns) {
            Action::Partition(_) | Action::Heal
                if !ended.is_empty() || matches!(action, Action::Heal | Action::Remove(_)) =>
            {
                self.switch.heal();
                self.in_force.partitions().for_each(|partition| self.switch.partition(&partition));
            }
            Action::Partition(partition) => self.switch.partition(&partition),
            Action::Link(Link {
                from,
                to,
                latency_ns,
                loss,
                jitter_ns,
                duplicate,
                bits_per_second,
                mtu,
                black_hole,
            }) => {
                // The zones' latency lies beneath the fault, in place of the episode's.
                let (episode, added_ns) = (&self.plan.episode, latency_ns.saturating_sub(self.plan.episode.latency_ns));
                let latency_ns =
                    episode.zones_latency_ns(from, to).map_or(latency_ns, |ns| (ns + added_ns).min(MAX_DURATION_NS));
                self.switch.set_link(
                    from,
                    to,
                    Conditions { latency_ns, loss, jitter_ns, duplicate, bits_per_second, mtu, black_hole },
                );
            }
            total => return self.apply_to_member(slot?, &total, at_ns),
        }
        None
    }

    /// Whether all that it asks for is less than the episode's latency, where that of the zones lies beneath it.
    fn is_hidden_by_zones(&self, link @ &Link { from, to, latency_ns, .. }: &Link) -> bool {
        let episode = &self.plan.episode;
        latency_ns < episode.latency_ns
            && *link == Link::sound(from, to, latency_ns)
            && episode.zones_latency_ns(from, to).is_some()
    }

    /// Whether it sets or may end a link's MTU.
    fn narrows_a_link(&self, action: &Action) -> bool {
        let has_mtu = |action: &Action| matches!(action.plain(), Action::Link(Link { mtu: Some(_), .. }));
        has_mtu(action) || self.in_force.beside(action).any(has_mtu)
    }

    /// Gives the faults that it ends.
    fn put_in_force(&mut self, action: &Action, (at_ns, by): Origin, key: Option<FaultKey>) -> Vec<(Action, Origin)> {
        let named = action.members().into_iter().filter(|_| action.stops_or_starts() || by == Author::Draw);
        let stops =
            Vec::from_iter(named.flat_map(|member| self.upset(member, life::Event::Fault(action, by, key), at_ns)));
        if action.stops_or_starts() {
            return stops.into_iter().map(|stop| (stop.action, stop.origin)).collect();
        } else if action.clashes_with(&Action::Heal) || self.narrows_a_link(action) {
            self.collect_drops();
        }
        // A `remove` that names no fault leaves those that have ends of their own, if it can.
        let ended = self.in_force.apply_to_own(action, ((at_ns, by), key), |(_, its)| *its == key);
        ended.iter().for_each(|(earlier, _)| self.note_ended(earlier, at_ns));
        ended.into_iter().map(|(earlier, (origin, _))| (earlier, origin)).collect()
    }

    /// No fault ends without a word, unless whoever asked for it has ended it in the usual way.
    fn tell_of_ended(&mut self, action: &Action, (at_ns, by): Origin, ended: &[(Action, Origin)]) {
        let Some(slot) = self.keeper(action) else { return };
        let plan = self.plan.clone();
        let (line, latency_ns) = (|action: &Action| action.to_line(&plan.names), plan.episode.latency_ns);
        for &(ref earlier, origin @ (since_ns, author)) in ended {
            let is_anothers = author.max(Author::File) != by.max(Author::File) && earlier.undoing(latency_ns).is_some();
            if since_ns == at_ns && earlier.needs_time(action, latency_ns) {
                self.note_undone_early(earlier, origin, &format!("`{}` ended it at once", line(action)));
            } else if is_anothers || action.overrides(earlier, latency_ns) {
                let (later, earlier, since) = (line(action), line(earlier), format_duration(since_ns));
                let text = format!("`{later}` ended `{earlier}`, which had been in force since {since}");
                self.members[slot].add_notice(at_ns, &text);
            }
        }
    }

    /// What a fault of the network, a disk or a CPU is about to do.
    fn effect_of_condition(&self, action: &Action, by: Author) -> Effect {
        match action.plain() {
            _ if action.undoing(self.plan.episode.latency_ns).is_none() => Effect::Acted,
            Action::Partition(_) if Self::is_void_by_itself(action) => {
                Effect::Idle("any two of its members share a side")
            }
            Action::Partition(it) if it.traffic() != Traffic::default() => Effect::Awaits(vec![Need::Packet]),
            Action::Link(Link { mtu: Some(_), .. }) => Effect::Awaits(vec![Need::Packet]),
            Action::Lookup(lookup) => Effect::Awaits(Need::of_lookup(&lookup)),
            Action::Disk(disk) => Effect::Awaits(Need::of_disk(&disk)),
            Action::Throttle(_) if self.plan.episode.computing == Computing::Free => Effect::Idle("computing is free"),
            _ if by.asks() => Effect::Awaits(vec![Need::Start]),
            _ => Effect::Awaits(vec![Need::Start, Need::Up]),
        }
    }

    /// What a fault is about to do to one of this shard's members.
    fn effect_on_member(&self, slot: usize, action: &Action, by: Author, at_ns: u64) -> Effect {
        let member = &self.members[slot];
        let (life, is_on, is_off) =
            (self.life(member.record.index), member.power == Power::On, member.power == Power::Off);
        let (awaits, was_to_boot) = (|need| Effect::Awaits(vec![need]), life.shutdown().map(|(boots, _)| boots));
        let starts = action.powers_on() || matches!(action, Action::Relaunch { .. });
        match *action {
            Action::Kill { .. } | Action::Crash { .. } | Action::Relaunch { .. } | Action::Freeze { .. } if is_off => {
                Effect::Moot(WAS_OFF)
            }
            Action::Freeze { .. } if member.frozen => Effect::Moot("the member was frozen"),
            Action::Freeze { .. } => awaits(Need::Start),
            Action::Thaw { .. } if !member.frozen => Effect::NothingToUndo("the member was not frozen"),
            Action::Thaw { .. } => Effect::Acted,
            Action::Signal(_) if !is_on => Effect::NO_PROCESS,
            Action::Wipe(_) | Action::Corrupt(_) if member.is_blank => {
                Effect::Idle("the member's disk was still blank")
            }
            Action::Reset(_) if !is_on => Effect::Moot(WAS_OFF),
            Action::Reset(_) if member.frozen => Effect::Moot("the member was frozen"),
            Action::Readdress(_) if self.spec(slot).keeps_address() => {
                Effect::Idle("a member of a Kubernetes cluster keeps its address")
            }
            Action::Readdress(ref it) if self.next_addresses(it.member).is_none() => {
                Effect::Idle("the member's network had no other address free")
            }
            Action::Readdress(_) if is_off && life.has_launched(at_ns) && !by.asks() => awaits(Need::Up),
            Action::Signal(_) | Action::Corrupt(_) | Action::Reset(_) => awaits(Need::Answer),
            Action::Clock(ref clock) if clock.behind_ns > 0 && self.date_after(slot, clock, at_ns).1 == 0 => {
                Effect::Idle(NO_EARLIER_DATE)
            }
            Action::Clock(ref clock) if is_off && !by.asks() => match step_and_drift(clock) {
                (0, None | Some(0)) => Effect::Acted,
                (step_ns, None) if self.unseen_steps_ns(clock.member) == -i128::from(step_ns) => {
                    Effect::Idle("it took back a step that the member had been off for")
                }
                _ => awaits(Need::Up),
            },
            Action::Clock(_) => Effect::Acted,
            Action::Disk(_) | Action::Throttle(_) | Action::Lookup(_) | Action::Add(_) | Action::Remove(_) => {
                self.effect_of_condition(action, by)
            }
            Action::Shutdown(Shutdown { reboots: false, .. })
                if by.asks() && life.machine() == (Machine::Off { by: Author::Draw }) =>
            {
                Effect::Moot(WAS_OFF)
            }
            Action::Shutdown(Shutdown { reboots: false, .. }) if !is_on => Effect::Idle(WAS_OFF),
            Action::Shutdown(Shutdown { reboots: false, .. }) if was_to_boot == Some(false) => {
                Effect::Idle("the member was shutting down")
            }
            Action::Shutdown(Shutdown { reboots: true, .. }) if was_to_boot == Some(true) => {
                Effect::Moot("the member was rebooting")
            }
            Action::Relaunch { .. } if was_to_boot == Some(false) => Effect::Moot("the member was shutting down"),
            // These keep a member from starting, and start it.
            Action::Kill { .. } if life.is_before_start(at_ns) => awaits(Need::Start),
            _ if starts && life.has_completed() && !self.has_tests_in(member.record.index) => {
                Effect::Moot("the service had completed")
            }
            _ if action.powers_on() && (is_off || by.asks() && !is_on) => Effect::Acted,
            _ if !life.has_launched(at_ns) => Effect::Idle("the member had yet to start"),
            Action::Shutdown(Shutdown { reboots, .. }) if is_on => {
                awaits(if reboots { Need::PowerOff } else { Need::Stop })
            }
            Action::Kill { .. }
            | Action::Restart { .. }
            | Action::Crash { .. }
            | Action::Relaunch { .. }
            | Action::Shutdown(_)
            | Action::Readdress(_)
            | Action::Wipe(_) => Effect::Acted,
            Action::Run(_) | Action::Pods(_) | Action::Partition(_) | Action::Heal | Action::Link(_) => {
                unreachable!("it is no fault of a member")
            }
        }
    }

    /// Tells a member's kernel of a fault that its life has taken in.
    fn apply_to_member(&mut self, slot: usize, action: &Action, at_ns: u64) -> Option<PowerLoss> {
        let member = &mut self.members[slot];
        let (life, is_on) = (&self.lives[usize::from(member.record.index)], member.power == Power::On);
        if matches!((action, member.power), (Action::Kill { .. }, Power::Waiting { start_ns }) if start_ns >= at_ns) {
            member.add_notice(at_ns, "it was killed before its `start`, so only a `restart` boots it");
        }
        match *action {
            Action::Kill { .. } | Action::Freeze { .. } if member.power == Power::Off => {}
            Action::Kill { lose_unsynced, .. } | Action::Restart { lose_unsynced, .. } => {
                if member.is_shutting_down {
                    member.add_notice(at_ns, "it lost power before its shutdown had ended");
                }
                return Some(self.cut_power(slot, lose_unsynced, action.powers_on(), at_ns));
            }
            Action::Shutdown(Shutdown { reboots: true, .. }) if !is_on => {
                return Some(self.cut_power(slot, Some(false), true, at_ns));
            }
            Action::Crash { .. } | Action::Relaunch { .. } | Action::Signal(_) | Action::Shutdown(_) if !is_on => {}
            Action::Crash { .. } => {
                member.record.exit_code.get_or_insert(KILLED_CODE);
                member.inbox.push(at_ns, &ToGuest::Crash { relaunch: false });
            }
            Action::Relaunch { .. } if !life.is_running() => {}
            Action::Relaunch { .. } => {
                member.record.exit_code = None;
                member.inbox.push(at_ns, &ToGuest::Crash { relaunch: true });
            }
            Action::Signal(ref it @ Signalling { ref process, signal, .. }) => {
                let order = ToGuest::Signal { process, signal: signal.number(), is_expected: self.is_expected(it) };
                self.members[slot].inbox.push(at_ns, &order);
            }
            Action::Freeze { .. } => member.set_frozen(true, at_ns),
            Action::Thaw { .. } => member.set_frozen(false, at_ns),
            Action::Disk(Disk {
                flush_ns,
                full,
                fail,
                read_ns,
                write_ns,
                fail_reads,
                stall,
                read_only,
                ref path,
                ..
            }) => {
                let [failing_writes, failing_reads] = [fail, fail_reads].map(|share| (share * 1e6).ceil() as u32);
                let (is_full, is_stalled, is_read_only) = (full, stall, read_only);
                let fault = DiskFault {
                    flush_ns,
                    read_ns,
                    write_ns,
                    is_full,
                    is_stalled,
                    is_read_only,
                    failing_writes,
                    failing_reads,
                };
                let order = path.as_ref().map_or(ToGuest::DiskFault(fault), |path| ToGuest::PathFault { path, fault });
                member.inbox.push(at_ns, &order);
            }
            Action::Lookup(ref lookup) => self.set_lookups(slot, lookup, at_ns),
            Action::Reset(_) if !is_on || member.frozen => {}
            Action::Reset(Reset { port, .. }) => member.inbox.push(at_ns, &ToGuest::Reset { port }),
            Action::Readdress(_) if !is_on => {}
            Action::Readdress(_) => {
                let boots = life.is_powered(at_ns);
                return Some(self.cut_power(slot, Some(false), boots, at_ns));
            }
            Action::Wipe(_) | Action::Corrupt(_) if member.is_blank => {}
            Action::Wipe(_) => {
                let boots = life.is_powered(at_ns);
                let loss = self.cut_power(slot, Some(false), boots, at_ns);
                self.members[slot].is_blank = true;
                self.members[slot].inbox.push(at_ns, &ToGuest::Wipe);
                return Some(loss);
            }
            Action::Corrupt(ref corrupt) => self.corrupt(slot, corrupt, at_ns),
            Action::Shutdown(ref shutdown) => {
                member.is_shutting_down = true;
                member.set_frozen(false, at_ns);
                self.order_shutdown(slot, self.plan.episode.grace_ns(shutdown), at_ns);
            }
            Action::Clock(ref clock) => self.change_date(slot, clock, at_ns),
            Action::Throttle(Throttle { by, .. }) => {
                member.inbox.push(at_ns, &ToGuest::Throttle { percent: (by * 100.0) as u64 })
            }
            Action::Run(_)
            | Action::Pods(_)
            | Action::Partition(_)
            | Action::Heal
            | Action::Link(_)
            | Action::Add(_)
            | Action::Remove(_) => {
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

    /// A member's date after a fault, and how far that has stepped back.
    fn date_after(&self, slot: usize, clock: &Clock, at_ns: u64) -> (Date, u64) {
        let (before, (step_ns, drift)) = (self.members[slot].date.unwrap_or(self.plan.date()), step_and_drift(clock));
        let after = before.changed(at_ns, step_ns, drift);
        (after, before.at(at_ns).saturating_sub(after.at(at_ns)))
    }

    fn change_date(&mut self, slot: usize, clock: &Clock, at_ns: u64) {
        let ((date, back_ns), (step_ns, drift)) = (self.date_after(slot, clock, at_ns), step_and_drift(clock));
        let member = &mut self.members[slot];
        member.date = Some(date);
        if (1..clock.behind_ns).contains(&back_ns) {
            member.add_notice(at_ns, &format!("its date stepped back by less, since {NO_EARLIER_DATE}"));
        }
        if member.power == Power::On {
            member.inbox.push(at_ns, &ToGuest::ChangeDate { step_ns, drift });
        }
    }
}

pub(super) fn step_and_drift(clock: &Clock) -> (i64, Option<i64>) {
    let drift = clock.drift.map(|drift| (drift * (1_u64 << DRIFT_SHIFT) as f64).round() as i64);
    (clock.ahead_ns as i64 - clock.behind_ns as i64, drift)
}
