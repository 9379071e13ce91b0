//! An entry for each fault that has come due, which only evidence meets.

use super::{
    super::{aiming::AsAsked, life::Author},
    Need, Waiver, World, cause_of, debt,
};
use lockstep_device::{Delay, DiskRequest, NEVER, names::LookupFlaw, service::Doubt};
use lockstep_episode::{Action, Fault, Shutdown, Signal, units::format_duration};
use lockstep_record::{
    Cause, IdleFault, UnmetNeed,
    pending::{Claim, Evidence},
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// What a fault has done as it comes due. All but the first two say why that is nothing.
pub enum Effect {
    Acted,
    /// It has acted once each of these is satisfied.
    Awaits(Vec<Need>),
    Idle(&'static str),
    /// Its member was down already.
    Moot(&'static str),
    NothingToUndo(&'static str),
    LeftOut(&'static str),
}

/// A fault's entry is with its member's shard, or else with the first member's. One that awaits a packet is with all.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    entries: Vec<Entry>,
    /// How many there were when those that no longer matter were last dropped.
    kept: usize,
    /// The last is of the fault that is being carried out, to which its member's kernel may yet answer.
    is_last_open: bool,
    drops: BTreeSet<Evidence>,
    /// By member: from when each has held, and until when.
    pub(super) doubts: BTreeMap<(u16, Doubt), [u64; 2]>,
    /// The time and the reason of the first signal that reached a checker unexpected, by whether it was random.
    pub(super) signals: BTreeMap<bool, (u64, String)>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    fault: Fault,
    asked: Option<Arc<AsAsked>>,
    /// Who asked for it, or who had taken its member down.
    by: Author,
    waiver: Option<Waiver>,
    /// Each with the time at which it was satisfied.
    needs: Vec<(Need, Option<u64>)>,
    /// What became of it and what to change, once no evidence can meet it any more.
    miss: Option<String>,
    ended_ns: Option<u64>,
}

const DID_NOTHING: &str = "did nothing, since";

/// What a record lists if this fault does nothing.
fn idle(Fault { at_ns, action, .. }: &Fault) -> IdleFault {
    IdleFault { at_ns: *at_ns, action: action.name().to_owned() }
}

impl Entry {
    /// The fault as the lineage has it.
    fn as_asked(&self) -> &Fault {
        self.asked.as_ref().map_or(&self.fault, |asked| &asked.fault)
    }

    fn as_idle(&self) -> IdleFault {
        idle(self.as_asked())
    }

    fn is_of(&self, member: u16) -> bool {
        self.ended_ns.is_none() && self.fault.action.member() == Some(member)
    }

    fn is_untouched(&self) -> bool {
        self.needs.iter().all(|(_, met_ns)| met_ns.is_none())
    }

    fn is_of_earlier_format(&self) -> bool {
        self.waiver == Some(Waiver::EarlierFormat)
    }

    fn awaits_requests(&self) -> bool {
        matches!(self.needs[..], [(Need::Request(_) | Need::Unstalled(_) | Need::Lookup(_), _), ..])
    }

    fn awaits_requests_for(&self, member: u16, path: Option<&str>) -> bool {
        let own_path = || if let Action::Disk(disk) = self.fault.action.plain() { disk.path } else { None };
        self.is_of(member) && self.awaits_requests() && own_path().as_deref() == path
    }

    fn meet(&mut self, is_met: impl Fn(Need) -> bool, at_ns: u64) {
        self.needs.iter_mut().filter(|(need, _)| is_met(*need)).for_each(|(_, met_ns)| _ = met_ns.get_or_insert(at_ns));
    }

    fn waive_if_asked(&mut self) {
        self.waiver = self.waiver.or(self.by.asks().then_some(Waiver::AskedInVain));
    }

    fn do_nothing(&mut self, why: &str) {
        self.miss = Some(match self.fault.action {
            Action::Signal(_) if why == NO_PROCESS => "found no such process: check its name and time".to_owned(),
            _ => format!("{DID_NOTHING} {why}: check its member and time"),
        });
    }

    fn spare(&mut self, what: &str, advice: &str) {
        self.miss.get_or_insert_with(|| format!("does not act on {what} {SHARED}{advice}"));
    }
}

/// The advice that follows this holds for random faults too.
const SHARED: &str = "a shared volume: ";
const UNSHARE: &str = "let only this service mount that";

const NO_PROCESS: &str = "no such process was running";

impl Effect {
    pub const NO_PROCESS: Self = Self::Idle(NO_PROCESS);

    /// Whether an episode of format 3 required a fault with this effect too. A random one that was known to be idle
    /// left it untried.
    fn was_always_owed(&self, Fault { action, drawn, .. }: &Fault) -> bool {
        match (self, action) {
            (Self::Idle(_) | Self::Moot(_), _) | (_, Action::Crash { .. }) if *drawn => true,
            (Self::Awaits(needs), _) if *drawn && needs[..] == [Need::Packet] => true,
            (Self::LeftOut(_), _) => true,
            (Self::Idle(_), Action::Wipe(_) | Action::Clock(_) | Action::Shutdown(Shutdown { reboots: false, .. })) => {
                true
            }
            _ => action.always_needed_a_find(),
        }
    }
}

impl Ledger {
    pub fn is_possible(&self, members: usize) -> bool {
        let is_possible = |entry: &Entry| {
            let mut chosen = entry.asked.iter().flat_map(|asked| &asked.chosen);
            super::super::possible::are_valid([&Fault { id: None, is_end: false, ..entry.fault.clone() }], members)
                && entry.asked.iter().all(|asked| asked.fault.validate(members).is_ok())
                && chosen.all(|member| usize::from(*member) < members)
        };
        self.entries.iter().all(is_possible)
    }

    fn open_entry(&mut self, member: u16) -> Option<&mut Entry> {
        self.entries.last_mut().filter(|it| self.is_last_open && it.fault.action.member() == Some(member))
    }

    pub(super) fn open_fault(&mut self, member: u16) -> Option<Fault> {
        self.open_entry(member).map(|entry| entry.fault.clone())
    }

    pub fn heap_bytes(&self) -> usize {
        (self.entries.capacity() + self.drops.len()) * 2 * size_of::<Entry>()
    }
}

impl World {
    pub(in super::super) fn enter(&mut self, fault @ Fault { at_ns, action, .. }: &Fault, by: Author, effect: Effect) {
        self.ledger.is_last_open = false;
        let needs = if let Effect::Awaits(needs) = &effect { &needs[..] } else { &[] };
        if self.keeper(action).is_none() && needs != [Need::Packet] {
            return;
        }
        // A process that was stopped may have been killed for that.
        let only_undoes = matches!(effect, Effect::NothingToUndo(_))
            || matches!(action, Action::Heal | Action::Thaw { .. } | Action::Remove(_))
            || matches!(action, Action::Link(_) | Action::Disk(_) | Action::Throttle(_) | Action::Lookup(_))
                && fault.aim.is_none()
                && action.undoing(self.plan.episode.latency_ns).is_none()
            || matches!(action, Action::Signal(it) if it.signal == Signal::CONT);
        let waiver = (fault.optional.then_some(Waiver::Optional))
            .or(only_undoes.then_some(Waiver::NothingToUndo))
            .or(self.hits_rest_of_zone(fault, &effect).then_some(Waiver::RestOfZone))
            .or(self.waiver_of_format().filter(|_| !effect.was_always_owed(fault)));
        let lasts = !matches!(needs, [] | [Need::Answer]);
        let is_same = |it: &Entry| it.ended_ns.is_none() && it.waiver == waiver && it.fault.action == *action;
        if lasts && self.ledger.entries.iter().any(is_same) {
            return;
        }
        let needs = needs.iter().map(|need| (*need, None)).collect();
        let mut entry = Entry {
            fault: fault.clone(),
            asked: self.aiming.asked(fault).cloned(),
            by,
            waiver,
            needs,
            miss: None,
            ended_ns: (!lasts).then_some(*at_ns),
        };
        if let Effect::Idle(why) | Effect::Moot(why) | Effect::NothingToUndo(why) | Effect::LeftOut(why) = effect {
            entry.do_nothing(why);
            self.note_idle(fault, why);
        } else if let Some(slot) =
            self.keeper(action).filter(|_| entry.awaits_requests() && !entry.is_of_earlier_format())
        {
            self.members[slot].count_idle_fault(entry.as_idle());
        }
        if matches!(effect, Effect::Moot(_)) {
            entry.waive_if_asked();
        }
        self.forget_what_is_settled(*at_ns);
        self.ledger.entries.push(entry);
        self.ledger.is_last_open = !matches!(effect, Effect::LeftOut(_));
    }

    /// An aimed fault has come to nothing. `miss` says why, and after a colon what to change. `about` gets the notice.
    pub(in super::super) fn enter_miss(&mut self, fault: &Fault, by: Author, miss: &str, about: Option<u16>) {
        self.enter(fault, by, Effect::Acted);
        if let Some(entry) = self.ledger.entries.last_mut().filter(|_| self.ledger.is_last_open) {
            entry.miss = Some(format!("{DID_NOTHING} {miss}"));
        }
        self.note_idle_about(about, fault, miss.rsplit_once(": ").map_or(miss, |(why, _advice)| why));
    }

    /// Whether a fault that found its member down comes for all of that zone at once, and finds another member up.
    fn hits_rest_of_zone(&self, fault @ Fault { action, drawn, .. }: &Fault, effect: &Effect) -> bool {
        let at_ns = &self.as_asked(fault).at_ns;
        let was_down = matches!((effect, action), (Effect::Moot(_), _) | (Effect::Idle(_), Action::Shutdown(_)));
        let zone_of = |member: u16| self.plan.episode.members[usize::from(member)].zone.as_ref();
        let Some(zone) = action.member().and_then(zone_of).filter(|_| was_down && !drawn) else { return false };
        let mut members = (0..self.lives.len() as u16).filter(|member| zone_of(*member) == Some(zone));
        let is_named = |member| {
            let mut due =
                self.lineage.faults_from(*at_ns).iter().chain(&self.faults).take_while(|it| it.at_ns == *at_ns);
            due.any(|it| it.action.name() == action.name() && it.action.member() == Some(member))
        };
        let was_up = |member| {
            let life = self.life(member);
            !life.is_down() || life.stops().iter().any(|stop| stop.origin.0 == fault.at_ns)
        };
        members.clone().all(is_named) && members.any(|member| Some(member) != action.member() && was_up(member))
    }

    /// The slot of the member whose record tells of a fault, if that is this shard's.
    pub(in super::super) fn keeper(&self, action: &Action) -> Option<usize> {
        self.slot_of(action.member().unwrap_or(0))
    }

    /// The fault as the lineage has it, while it is being applied.
    fn as_asked<'a>(&'a self, fault: &'a Fault) -> &'a Fault {
        self.aiming.asked(fault).map_or(fault, |asked| &asked.fault)
    }

    fn note_idle(&mut self, fault: &Fault, why: &str) {
        self.note_idle_about(None, fault, why);
    }

    fn note_idle_about(&mut self, about: Option<u16>, fault @ Fault { at_ns, action, .. }: &Fault, why: &str) {
        let slot = about.map_or(self.keeper(action), |member| self.slot_of(member));
        let idle = idle(self.as_asked(fault));
        if let Some(member) = slot.map(|slot| &mut self.members[slot]) {
            member.add_notice(*at_ns, &format!("`{}` {DID_NOTHING} {why}", fault.to_line(&self.plan.names)));
            member.count_idle_fault(idle);
        }
    }

    fn advice_on_sparing(&self, slot: usize) -> String {
        let spec = self.spec(slot);
        let owed = spec.mounts().iter().filter(|mount| !mount.spared && self.services.shares(mount));
        let paths = Vec::from_iter(owed.map(|mount| mount.path.as_str())).join(" or ");
        format!("{UNSHARE}, or list {paths} in `service.{}.spared` if the fault need not act there", spec.table)
    }

    /// A member's kernel says what the fault that is being carried out has found.
    pub fn hear_found(&mut self, slot: usize, found: Result<(), &str>) {
        let (of_format, advice) = (self.waiver_of_format(), self.advice_on_sparing(slot));
        let Some(entry) = self.ledger.open_entry(self.members[slot].record.index) else { return };
        let fault = entry.fault.clone();
        match (found, &fault.action) {
            (Ok(()), _) => {
                entry.meet(|need| need == Need::Answer, fault.at_ns);
                self.note_find(slot);
            }
            (Err(_), Action::Kill { .. } | Action::Restart { .. }) => entry.spare("what was not flushed to", &advice),
            (Err(_), Action::Wipe(_)) => entry.spare("what was written to", &advice),
            (Err(_), Action::Corrupt(_)) if !entry.is_untouched() => {
                if of_format.is_none() {
                    entry.spare("the files of", UNSHARE);
                }
            }
            (Err(why), action) => {
                entry.do_nothing(why);
                if matches!(action, Action::Crash { .. }) {
                    entry.waive_if_asked();
                }
                self.note_idle(&fault, why);
            }
        }
    }

    pub fn hear_delay(&mut self, slot: usize, delay: Delay) {
        let (member, of_format) = (&self.members[slot], self.waiver_of_format());
        if let Some(entry) = self.ledger.open_entry(member.record.index).filter(|it| it.ended_ns.is_some()) {
            (entry.needs, entry.ended_ns) = (vec![(Need::End(delay), None)], None);
            entry.waiver = entry.waiver.or(of_format);
            if delay == Delay::Launch && member.frozen {
                entry.waive_if_asked();
            }
        }
    }

    pub fn hear_end_of_delay(&mut self, slot: usize, delay: Delay, at_ns: u64) {
        let is_its =
            |it: &&mut Entry| it.is_of(self.members[slot].record.index) && it.needs == [(Need::End(delay), None)];
        for entry in self.ledger.entries.iter_mut().filter(is_its) {
            entry.meet(|_| true, at_ns);
            entry.ended_ns = Some(at_ns);
        }
    }

    /// Comes once a fault has been carried out. Says what is wrong, if it is known to keep the run from passing.
    pub fn conclude_fault(&mut self) -> Option<String> {
        let is_open = std::mem::take(&mut self.ledger.is_last_open);
        let entry = self.ledger.entries.last().filter(|_| is_open)?;
        let is_vain_cont = entry.waiver == Some(Waiver::NothingToUndo)
            && entry.fault.aim.is_none()
            && entry.fault.action.names_what_it_needs();
        entry.miss.as_ref().filter(|_| entry.waiver.is_none() || is_vain_cont).map(|miss| self.reason(entry, miss))
    }

    pub fn hear_disk_use(&mut self, slot: usize, request: DiskRequest, is_shared: bool, at_ns: u64) {
        if !is_shared {
            return self.meet_requests(slot, None, |need| need.is_met_by(request), at_ns);
        }
        let (is_owed, advice) =
            (self.waiver_of_format().is_none() && self.verdict_ns().is_none(), self.advice_on_sparing(slot));
        let index = self.members[slot].record.index;
        for entry in self.ledger.entries.iter_mut().filter(|entry| is_owed && entry.awaits_requests_for(index, None)) {
            if entry.needs.iter().any(|(need, _)| need.is_evaded_by(request)) {
                entry.spare("the requests for", &advice);
            }
        }
    }

    pub fn hear_path_use(&mut self, slot: usize, request: DiskRequest, path: &str, at_ns: u64) {
        self.meet_requests(slot, Some(path), |need| need.is_met_by(request), at_ns);
    }

    pub fn hear_lookup(&mut self, slot: usize, flaw: LookupFlaw, at_ns: u64) {
        self.meet_requests(slot, None, |need| need == Need::Lookup(flaw), at_ns);
    }

    fn meet_requests(&mut self, slot: usize, path: Option<&str>, is_met: impl Fn(Need) -> bool, at_ns: u64) {
        let (of_format, member) = (self.waiver_of_format(), &mut self.members[slot]);
        let index = member.record.index;
        for entry in self.ledger.entries.iter_mut().filter(|entry| entry.awaits_requests_for(index, path)) {
            let was_untouched = entry.is_untouched();
            entry.meet(&is_met, at_ns);
            if was_untouched && !entry.is_untouched() {
                member.uncount_idle_fault(&entry.as_idle());
                entry.waiver = entry.waiver.or(of_format);
            }
        }
    }

    fn shutdowns(&mut self, slot: usize) -> impl Iterator<Item = &mut Entry> {
        let member = self.members[slot].record.index;
        self.ledger
            .entries
            .iter_mut()
            .filter(move |it| it.is_of(member) && matches!(it.fault.action, Action::Shutdown(_)))
    }

    /// A member's processes have all ended.
    pub fn hear_stopped(&mut self, slot: usize, at_ns: u64) {
        self.shutdowns(slot).for_each(|entry| entry.meet(|need| need == Need::Stop, at_ns));
    }

    /// A reboot that another fault has cut short still needs a boot.
    pub(in super::super) fn note_power_off(&mut self, slot: usize, boots: bool, at_ns: u64) {
        let is_asked = self.life(self.members[slot].record.index).killer().is_some_and(Author::asks);
        for entry in self.shutdowns(slot) {
            entry.meet(|need| need == Need::Stop || boots || is_asked, at_ns);
            entry.ended_ns = (!entry.is_untouched()).then_some(at_ns);
        }
    }

    /// A fault is no longer in force, so no later evidence meets it. A shutdown goes on until its member is off.
    pub(in super::super) fn note_ended(&mut self, action: &Action, at_ns: u64) {
        let is_it = |it: &Entry| it.ended_ns.is_none() && it.fault.action == *action;
        if matches!(action, Action::Shutdown(_)) || self.in_force.beside(action).any(|twin| twin == action) {
            return;
        }
        while let Some(index) = self.ledger.entries.iter().position(is_it) {
            self.collect_uptime(index, at_ns);
            self.ledger.entries[index].ended_ns = Some(at_ns);
            let entry = &self.ledger.entries[index];
            let unmet = self.met_times(entry).find(|(need, met_ns)| met_ns.is_none() && *need != Need::Packet);
            if let Some(((need, _), slot)) = unmet.zip(self.keeper(action)).filter(|_| entry.fault.at_ns < at_ns) {
                let notice = self.reason(entry, &need.lack(action));
                self.members[slot].add_notice(at_ns, &notice);
                if matches!(need, Need::Start | Need::Up) && !entry.is_of_earlier_format() {
                    self.members[slot].count_idle_fault(entry.as_idle());
                }
            }
        }
    }

    /// A fault has been undone before it could do what it was for.
    pub(in super::super) fn note_undone_early(&mut self, action: &Action, (since_ns, by): (u64, Author), why: &str) {
        let entered = self.ledger.entries.iter().rev().map(|entry| (&entry.fault, entry.as_asked()));
        let planned = self.lineage.faults_from(since_ns).iter().map(|fault| (fault, fault));
        let found = entered.chain(planned).find(|(it, _)| it.at_ns == since_ns && it.action == *action);
        let fault = found.map_or_else(|| Fault::new(since_ns, action.clone()), |(_, asked)| asked.clone());
        self.note_fault_undone_early(&fault, by, why);
    }

    pub(in super::super) fn note_fault_undone_early(&mut self, fault: &Fault, by: Author, why: &str) {
        self.enter(fault, by, Effect::Acted);
        let of_format = self.waiver_of_format();
        if let Some(entry) = self.ledger.entries.last_mut().filter(|_| std::mem::take(&mut self.ledger.is_last_open)) {
            entry.do_nothing(why);
            entry.waiver = entry.waiver.or(of_format);
            entry.waive_if_asked();
        }
        self.note_idle(fault, why);
    }

    /// Comes before the partitions or a link's MTU change.
    pub(in super::super) fn collect_drops(&mut self) {
        let new = Vec::from_iter(self.new_drops());
        self.ledger.drops.extend(new);
        self.switch.forget_drops();
    }

    fn is_dropping(&self, entry: &Entry) -> bool {
        entry.ended_ns.is_none()
            && entry.needs == [(Need::Packet, None)]
            && self.switch.has_dropped(&entry.fault.action)
    }

    fn new_drops(&self) -> impl Iterator<Item = Evidence> {
        self.ledger.entries.iter().filter(|entry| self.is_dropping(entry)).map(|entry| self.drop_for(entry))
    }

    pub(super) fn drops(&self) -> impl Iterator<Item = Evidence> {
        self.ledger.drops.iter().cloned().chain(self.new_drops())
    }

    /// One that is asked for again and again counts once, so that the evidence stays small.
    fn drop_for(&self, Entry { fault, by, .. }: &Entry) -> Evidence {
        Evidence::Drop(fault.action.to_line(&self.plan.names), (!by.asks()).then_some(fault.at_ns))
    }

    /// Comes before a member's life changes. What has had its members up for some time has acted.
    pub(in super::super) fn collect_uptimes(&mut self, now_ns: u64) {
        for index in 0..self.ledger.entries.len() {
            let entry = &self.ledger.entries[index];
            if entry.ended_ns.is_none() && entry.fault.at_ns < now_ns {
                self.collect_uptime(index, now_ns);
            }
        }
    }

    /// How far faults have stepped a member's date since it was last up.
    pub(in super::super) fn unseen_steps_ns(&self, member: u16) -> i128 {
        let step_ns = |entry: &Entry| match &entry.fault.action {
            Action::Clock(clock) => i128::from(clock.ahead_ns) - i128::from(clock.behind_ns),
            _ => 0,
        };
        self.ledger.entries.iter().filter(|it| it.is_of(member) && it.is_untouched()).map(step_ns).sum()
    }

    fn collect_uptime(&mut self, index: usize, now_ns: u64) {
        let entry = &self.ledger.entries[index];
        if entry.needs.contains(&(Need::Up, None))
            && let Some(up_ns) = self.up_ns(&entry.fault, entry.asked.as_deref()).filter(|up_ns| *up_ns < now_ns)
        {
            self.ledger.entries[index].meet(|need| need == Need::Up, up_ns);
        }
    }

    fn met_times(&self, entry: &Entry) -> impl Iterator<Item = (Need, Option<u64>)> {
        entry.needs.iter().map(|&(need, met_ns)| match need {
            Need::Start => {
                (need, self.reach_ns(&entry.fault.action).filter(|ns| *ns < entry.ended_ns.unwrap_or(NEVER)))
            }
            Need::Up if entry.ended_ns.is_none() => {
                (need, met_ns.or_else(|| self.up_ns(&entry.fault, entry.asked.as_deref())))
            }
            _ => (need, met_ns),
        })
    }

    fn reason(&self, Entry { fault, .. }: &Entry, lack: &str) -> String {
        let (line, at) = (fault.to_line(&self.plan.names), format_duration(fault.at_ns));
        match lack.rsplit_once(": ").filter(|_| fault.drawn || fault.optional) {
            Some(_) if lack.contains(SHARED) => format!("the fault `{line}` at {at} {lack}"),
            Some((what, _advice)) => format!("the fault `{line}` at {at} {what}"),
            None => format!("the fault `{line}` at {at} {lack}, or give the fault `optional = true`"),
        }
    }

    fn debt_of(&self, entry: &Entry) -> Option<Claim> {
        let Entry { fault: Fault { at_ns, action, .. }, by, waiver: None, miss, .. } = entry else { return None };
        let until = |last_ns, is_by_draw, lack: &str| Claim {
            done_ns: [*at_ns, last_ns],
            ..debt(cause_of(is_by_draw, Cause::MissedFault), self.reason(entry, lack))
        };
        if let Some(miss) = miss {
            return Some(until(u64::MAX, *by == Author::Draw, miss));
        }
        let (need, met_ns) =
            self.met_times(entry).max_by_key(|(need, met_ns)| (met_ns.unwrap_or(NEVER), *need != Need::Up))?;
        let last_ns =
            met_ns.map_or(Some(u64::MAX), |met_ns| met_ns.checked_sub(1)).filter(|last_ns| last_ns >= at_ns)?;
        // A member that a random fault has held up may never have got to its request or its packet.
        let is_by_draw = *by == Author::Draw || action.members().iter().any(|member| self.life(*member).has_met_draw());
        let unless = (need == Need::Packet).then(|| self.drop_for(entry));
        Some(Claim { unless, ..until(last_ns, is_by_draw, &need.lack(action)) })
    }

    pub(super) fn debts_of_faults(&self) -> impl Iterator<Item = Claim> {
        self.ledger.entries.iter().filter_map(|entry| self.debt_of(entry))
    }

    /// Without those that may still act, unless a client has asked for them since the last fork.
    pub(super) fn debts_of_faults_so_far(&self) -> impl Iterator<Item = Claim> {
        let is_due = |it: &&Entry| {
            it.miss.is_some()
                || it.ended_ns.is_some()
                || it.by == Author::Caller && self.lineage.is_since_fork(it.as_asked())
        };
        self.ledger.entries.iter().filter(is_due).filter_map(|entry| self.debt_of(entry))
    }

    /// What an entry had gone without by a time: each need's name, and what became of the fault.
    fn lacks(&self, entry: &Entry, by_ns: u64) -> Vec<(String, String)> {
        let has_dropped = || self.ledger.drops.contains(&self.drop_for(entry)) || self.is_dropping(entry);
        let unmet = self.met_times(entry).filter(|(_, met_ns)| met_ns.is_none_or(|met_ns| met_ns > by_ns));
        let unmet = unmet.filter(|(need, _)| *need != Need::Packet || !has_dropped());
        let miss = entry.miss.clone().map(|miss| ("effect".to_owned(), miss));
        miss.into_iter().chain(unmet.map(|(need, _)| (need.name(), need.lack(&entry.fault.action)))).collect()
    }

    pub fn unmet_needs(&self) -> Vec<UnmetNeed> {
        let (mut all, done_ns) = (Vec::new(), self.verdict_ns().unwrap_or(u64::MAX));
        for entry in &self.ledger.entries {
            for (need, lack) in self.lacks(entry, done_ns) {
                let lack = lack.rsplit_once(": ").map_or(&*lack, |(what, _advice)| what);
                // Shards join these by their words, and one aimed fault can come to several plain ones.
                let lack = match entry.asked.as_ref().filter(|asked| asked.fault.aim.is_some()) {
                    Some(_) => format!("came to `{}`, which {lack}", entry.fault.to_line(&self.plan.names)),
                    None => lack.to_owned(),
                };
                let (at_ns, fault) = (entry.as_asked().at_ns, entry.as_asked().to_line(&self.plan.names));
                all.push(UnmetNeed { at_ns, fault, need, lack });
            }
        }
        all.sort();
        all
    }

    /// Drops the entries that were satisfied before any verdict can have come, and those that only repeat an earlier debt.
    fn forget_what_is_settled(&mut self, now_ns: u64) {
        if self.ledger.entries.len() <= self.ledger.kept.saturating_mul(2) {
            return;
        }
        let earliest_ns = self.verdict_ns().unwrap_or(now_ns.saturating_sub(self.switch.reach_ns()));
        let (mut entries, mut lasting) = (std::mem::take(&mut self.ledger.entries), BTreeSet::new());
        entries.retain(|entry| {
            // The record tells of those that were planned, whose number has a bound.
            entry.ended_ns.is_none()
                || !entry.by.asks() && !self.lacks(entry, earliest_ns).is_empty()
                || self.debt_of(entry).is_some_and(|Claim { done_ns: [_, last_ns], cause, unless, .. }| {
                    last_ns >= earliest_ns
                        && (last_ns < u64::MAX || lasting.insert((cause, entry.miss.is_some(), unless)))
                })
        });
        (self.ledger.kept, self.ledger.entries) = (entries.len(), entries);
    }
}
