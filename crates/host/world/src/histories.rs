//! Keeps the operations that members record, and has them checked.
//!
//! One member's history is checked as soon as it asks. One that several members record is *joined*: the request goes to all
//! shards, each sends what its members have recorded since the last time, and the asker's shard checks it once all have.
//! At the verdict, each member that is still at work asks for a last check, if it needs one.

use super::{StopReason, World, assertions::clipped};
use lockstep_history::{Faults, Judgement, Settings, Verdict, kept, register};
use lockstep_record::{Cause, history::Role};
use serde::{Deserialize, Serialize, de::IgnoredAny};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};

/// Once a member has recorded so much text, it is checked, so that the limit hides no anomaly.
const CHECKED_BYTES: usize = 512 << 20;
/// The most text that one member may record, which leaves a joined check its time, and how many histories.
const MAX_BYTES: usize = CHECKED_BYTES + (32 << 20);
const MAX_HISTORIES: usize = 10_000;
/// How many of a member's histories its record tells of.
const MAX_REPORTS: usize = 16;
const SENT_BYTES: usize = 256 << 10;
const JOINED: &str =
    "Several members share this history. If their stores are separate, give each `History` its own name.";

/// What all shards must hear of a member's history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HistoryNews {
    Opened,
    /// It has handed over a key's operations with times of its own, which cannot be joined with another member's.
    HandedOver,
    WantsCheck,
    Recorded {
        instance: String,
        text: String,
    },
    /// All that it had recorded at a request for a check has been sent.
    Sent,
    /// The check that it asked for is over, and any failure has been told of.
    Checked,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Histories {
    by_name: BTreeMap<String, History>,
    /// The checks of joined histories that are under way, in order.
    checks: Vec<Check>,
    /// By member, how many bytes and histories it has recorded.
    used: BTreeMap<u16, [usize; 2]>,
    /// What this shard has yet to ask for, with the slot of the member for which it does.
    requests: Vec<(usize, StopReason)>,
    last_fault_ns: Option<u64>,
    /// The last checks have been asked for.
    are_closed: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct History {
    /// The members that all shards know to have it.
    members: BTreeSet<u16>,
    has_own_times: bool,
    /// By member and instance. A member's instances are checked apart, and only on request, unless the history is joined.
    logs: BTreeMap<u16, BTreeMap<String, Log>>,
    /// Since when it has proved nothing, and why.
    doubt: Option<(u64, String)>,
    /// A key or an instance has proved something, so that another need not.
    has_proof: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Log {
    text: String,
    sent_bytes: usize,
    /// The time of the last check, and of the first thing since then that calls for another.
    checked_ns: u64,
    unchecked_ns: Option<u64>,
    /// It has `recovers_within`, so a fault calls for a check as a line does.
    must_recover: bool,
    /// Its member has asked for a check since the last such thing.
    is_settled: bool,
}

impl Log {
    fn unsettle(&mut self, at_ns: u64) {
        self.unchecked_ns.get_or_insert(at_ns);
        self.is_settled = false;
    }

    fn note_check(&mut self, at_ns: u64) {
        self.checked_ns = at_ns;
        if self.unchecked_ns.is_some_and(|unchecked_ns| unchecked_ns <= at_ns) {
            let times_ns = self.text.lines().rev().filter_map(|line| kept::time_of(line.as_bytes()));
            self.unchecked_ns = times_ns.take_while(|its_ns| *its_ns > at_ns).last();
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Check {
    name: String,
    member: u16,
    at_ns: u64,
    awaited: BTreeSet<u16>,
}

/// What is read of a line before its history is checked.
#[derive(Deserialize)]
struct Heading {
    #[serde(rename = "type")]
    kind: String,
    #[serde(default)]
    instance: String,
    recovers_within: Option<IgnoredAny>,
}

impl Histories {
    pub fn note_fault(&mut self, at_ns: u64) {
        self.last_fault_ns = Some(at_ns);
        let logs =
            self.by_name.values_mut().flat_map(|history| history.logs.values_mut().flat_map(|it| it.values_mut()));
        logs.filter(|log| log.must_recover).for_each(|log| log.unsettle(at_ns));
    }

    /// Whether a check that was asked for by then may still fail the episode.
    pub fn are_being_checked(&self, until_ns: u64) -> bool {
        self.checks.iter().any(|check| check.at_ns <= until_ns)
    }

    pub fn heap_bytes(&self) -> usize {
        let logs = self.by_name.values().flat_map(|history| history.logs.values().flatten());
        logs.map(|(instance, log)| size_of::<(History, Log)>() + instance.len() + log.text.capacity()).sum()
    }

    pub fn are_possible(&self, members: usize) -> bool {
        let is_member = |member: &u16| usize::from(*member) < members;
        let is_sound = |log: &Log| log.text.is_char_boundary(log.sent_bytes);
        let is_possible = |it: &History| {
            it.members.iter().chain(it.logs.keys()).all(is_member)
                && it.logs.values().flat_map(|it| it.values()).all(is_sound)
        };
        self.by_name.values().all(is_possible)
            && self.checks.iter().all(|check| check.awaited.iter().chain([&check.member]).all(is_member))
            && self.used.values().flatten().all(|used| *used <= 2 * MAX_BYTES)
            && self.requests.is_empty()
    }
}

impl World {
    /// Takes a line of the history with this name, and returns it as it is kept.
    pub(super) fn hear_operation(&mut self, slot: usize, at_ns: u64, name: &str, line: &[u8]) -> Vec<u8> {
        let record = &self.members[slot].record;
        // A command that starts again has the same process ids, but its clients are new ones.
        let line = match self.life(record.index).restarts() {
            0 => kept::stamped(line, &record.name, at_ns),
            restarts => kept::stamped(line, &format!("{}#{}", record.name, restarts + 1), at_ns),
        };
        let text = str::from_utf8(&line).map_err(|error| error.to_string());
        match text.and_then(|text| Ok((text, serde_json::from_str(text).map_err(|error| error.to_string())?))) {
            Err(why) => self.give_up(slot, at_ns, name, &format!("a line of it is malformed: {}", clipped(&why))),
            Ok((_, Heading { kind, instance, .. })) if kind == "check" => self.ask_check(slot, at_ns, name, &instance),
            Ok((text, Heading { instance, recovers_within, .. })) => {
                if let Some(log) = self.log_with_room(slot, at_ns, name, instance, text.len(), HistoryNews::Opened) {
                    log.text.extend([text, "\n"]);
                    log.must_recover |= recovers_within.is_some();
                    log.unsettle(at_ns);
                    let [used, _] = self.histories.used[&self.members[slot].record.index];
                    if (used - text.len()..used).contains(&CHECKED_BYTES) {
                        self.check_histories_of(slot, at_ns);
                    }
                }
            }
        }
        line
    }

    /// Takes a line that has all of a key's operations.
    pub(super) fn hear_key(&mut self, slot: usize, at_ns: u64, key: &register::History) {
        let name = clipped(&key.name);
        if self.log_with_room(slot, at_ns, name, "keys".to_owned(), 0, HistoryNews::HandedOver).is_some() {
            self.conclude(slot, at_ns, name, key.judge(), true);
        }
    }

    /// The whole cluster hears `news` when a member first uses a name.
    fn log_with_room(
        &mut self,
        slot: usize,
        at_ns: u64,
        name: &str,
        instance: String,
        bytes: usize,
        news: HistoryNews,
    ) -> Option<&mut Log> {
        let member = self.members[slot].record.index;
        let logs = self.histories.by_name.get(name).and_then(|history| history.logs.get(&member));
        let (is_first, is_new) = (logs.is_none(), logs.is_none_or(|logs| !logs.contains_key(&instance)));
        let used = self.histories.used.entry(member).or_default();
        let wanted = [used[0] + bytes, used[1] + usize::from(is_new)];
        if wanted[0] > MAX_BYTES || wanted[1] > MAX_HISTORIES || clipped(name) != name {
            let why = format!("a member may record 512 MiB, in {MAX_HISTORIES} histories with names of 1000 bytes");
            self.give_up(slot, at_ns, name, &why);
            return None;
        }
        *used = wanted;
        if is_first && !self.plan.episode.predates(5) {
            self.tell_of_history(slot, at_ns, name, news);
        }
        let history = self.histories.by_name.entry(name.to_owned()).or_default();
        Some(history.logs.entry(member).or_default().entry(instance).or_default())
    }

    fn tell_of_history(&mut self, slot: usize, at_ns: u64, name: &str, news: HistoryNews) {
        let member = self.members[slot].record.index;
        self.histories.requests.push((slot, StopReason::History { member, name: name.to_owned(), at_ns, news }));
    }

    fn give_up(&mut self, slot: usize, at_ns: u64, name: &str, why: &str) {
        let request = self.leave_unchecked(slot, at_ns, format!("{} cannot be checked: {why}", clipped(name)));
        self.histories.requests.extend(request.map(|request| (slot, request)));
    }

    /// What histories need the cluster to stop for, each with the slot of its member.
    pub fn take_requests_of_histories(&mut self) -> Vec<(usize, StopReason)> {
        std::mem::take(&mut self.histories.requests)
    }

    /// Checks what a member has recorded even if it has not asked, as when its command has succeeded.
    pub fn check_histories_of(&mut self, slot: usize, at_ns: u64) {
        let member = self.members[slot].record.index;
        let is_open = |history: &History| {
            history.logs.get(&member).and_then(|logs| logs.get("")).is_some_and(|log| !log.is_settled)
        };
        let open = self.histories.by_name.iter().filter(|(_, history)| is_open(history));
        for name in Vec::from_iter(open.map(|(name, _)| name.clone())) {
            self.ask_check(slot, at_ns, &name, "");
        }
    }

    /// Called at each stop. Once the verdict is known, the episode waits for a word from each member that it did not wait for.
    pub fn close_histories(&mut self) {
        let is_open = !self.histories.are_closed && !self.histories.by_name.is_empty();
        let Some(at_ns) = is_open.then(|| self.verdict_ns()).flatten() else { return };
        self.histories.are_closed = true;
        let histories = self.histories.by_name.iter().filter(|(_, history)| !history.has_own_times);
        let users = histories.flat_map(|(name, history)| history.members.iter().map(|member| (name.clone(), *member)));
        let in_background = users.filter(|(_, member)| !self.plan.episode.members[usize::from(*member)].verdict);
        for (name, member) in Vec::from_iter(in_background) {
            self.histories.checks.push(Check { name: name.clone(), member, at_ns, awaited: BTreeSet::new() });
            let Some(slot) = self.slot_of(member) else { continue };
            let log = self.histories.by_name[&name].logs.get(&member).and_then(|logs| logs.get(""));
            // What a check has found after the verdict does not count.
            if log.is_some_and(|log| log.checked_ns > at_ns || log.unchecked_ns.is_some_and(|its_ns| its_ns <= at_ns)) {
                self.ask_check(slot, at_ns, &name, "");
            }
            self.tell_of_history(slot, at_ns, &name, HistoryNews::Checked);
        }
    }

    /// Whether only checks of histories have kept the episode going until this time.
    pub(super) fn waits_only_for_histories(&self, at_ns: u64) -> bool {
        let is_waiting = |done_ns| done_ns < at_ns && self.histories.are_being_checked(done_ns);
        self.verdict_ns().is_some_and(is_waiting) && !self.awaits_trial()
    }

    fn ask_check(&mut self, slot: usize, at_ns: u64, name: &str, instance: &str) {
        let (member, faults) = (self.members[slot].record.index, self.state_of_faults(at_ns));
        let history = self.histories.by_name.get_mut(name);
        let is_joined = history.as_ref().is_some_and(|it| it.members.iter().any(|other| *other != member));
        let Some(log) = history.and_then(|it| it.logs.get_mut(&member)?.get_mut(instance)) else {
            return self.give_up(slot, at_ns, name, "a member asks for a check without having opened it");
        };
        // Faults that were still to come may never do so, and its recovery is then judged at its member's exit.
        log.is_settled = !(log.must_recover && matches!(faults, Faults::Ongoing { .. }));
        if is_joined {
            return self.tell_of_history(slot, at_ns, name, HistoryNews::WantsCheck);
        }
        log.note_check(at_ns);
        for judgement in kept::judge(&[log.text.as_bytes()], at_ns, Settings::default(), faults) {
            self.report(slot, &judgement);
            self.conclude(slot, at_ns, name, judgement, !instance.is_empty());
        }
    }

    fn state_of_faults(&self, now_ns: u64) -> Faults {
        let (last_ns, now_ns) = (self.histories.last_fault_ns.map(|ns| ns as i64), now_ns as i64);
        let is_calm = self.faults_in_force().next().is_none();
        // A base run is not told of its branches' faults, which may end its own.
        let is_trunk = !self.plan.episode.branches.is_empty() && !self.is_branch;
        match last_ns {
            _ if self.are_faults_acting() => Faults::Ongoing { last_ns, is_calm: false },
            _ if !self.faults.is_empty() || is_trunk && !is_calm => Faults::Ongoing { last_ns, is_calm },
            Some(last_ns) if self.faults_in_force().any(|(_, (_, by))| by.asks()) => Faults::Held { last_ns, now_ns },
            _ => Faults::Over { last_ns, now_ns },
        }
    }

    /// All shards hear it at one stop.
    pub(super) fn hear_history(&mut self, member: u16, name: &str, at_ns: u64, news: &HistoryNews, now_ns: u64) {
        let own_slot = self.slot_of(member);
        let history = self.histories.by_name.entry(name.to_owned()).or_default();
        match news {
            HistoryNews::Opened | HistoryNews::HandedOver => {
                history.has_own_times |= *news == HistoryNews::HandedOver;
                history.members.insert(member);
                if let Some(&first) = history.members.iter().find(|first| history.has_own_times && **first != member) {
                    let [first, second] = [first, member].map(|it| &self.plan.names[usize::from(it)]);
                    let why = format!(
                        "both {first} and {second} have a part of it, and whole keys have no common clock: \
                        record each operation as it happens, or give the histories different names if they share no key"
                    );
                    self.findings.cut_off.get_or_insert((Cause::Unchecked, format!("{name} cannot be checked: {why}")));
                    own_slot.into_iter().for_each(|slot| self.give_up(slot, at_ns, name, &why));
                }
            }
            HistoryNews::WantsCheck
                if self
                    .histories
                    .checks
                    .iter()
                    .any(|it| it.name == name && it.at_ns == at_ns && !it.awaited.is_empty()) => {}
            HistoryNews::WantsCheck => {
                let awaited = history.members.clone();
                awaited.iter().for_each(|member| self.send_recorded(*member, name, now_ns));
                self.histories.checks.push(Check { name: name.to_owned(), member, at_ns, awaited });
            }
            HistoryNews::Recorded { instance, text } if own_slot.is_none() => {
                history.logs.entry(member).or_default().entry(instance.clone()).or_default().text.push_str(text);
            }
            HistoryNews::Recorded { .. } => {}
            HistoryNews::Sent => {
                let mut checks = self.histories.checks.iter_mut().filter(|check| check.name == name);
                let answered = checks.find_map(|check| check.awaited.remove(&member).then(|| check.clone()));
                answered
                    .filter(|check| check.awaited.is_empty())
                    .into_iter()
                    .for_each(|it| self.check_joined(it, now_ns));
            }
            HistoryNews::Checked => {
                let is_over = |check: &Check| check.name == name && check.member == member && check.awaited.is_empty();
                let place = self.histories.checks.iter().position(is_over);
                _ = place.map(|place| self.histories.checks.remove(place));
            }
        }
    }

    fn send_recorded(&mut self, member: u16, name: &str, now_ns: u64) {
        let Some(slot) = self.slot_of(member) else { return };
        let logs = self.histories.by_name.get_mut(name).and_then(|history| history.logs.get_mut(&member));
        let mut news = Vec::new();
        for (instance, Log { text, sent_bytes, .. }) in logs.into_iter().flatten() {
            while *sent_bytes < text.len() {
                let end = text.floor_char_boundary(*sent_bytes + SENT_BYTES);
                let text = text[std::mem::replace(sent_bytes, end)..end].to_owned();
                news.push(HistoryNews::Recorded { instance: instance.clone(), text });
            }
        }
        news.into_iter().chain([HistoryNews::Sent]).for_each(|news| self.tell_of_history(slot, now_ns, name, news));
    }

    fn check_joined(&mut self, Check { name, member, at_ns, .. }: Check, now_ns: u64) {
        let (slot, faults) = (self.slot_of(member), self.state_of_faults(at_ns));
        self.members.iter_mut().for_each(|member| member.record.histories.retain(|report| report.name != name));
        let history = self.histories.by_name.entry(name.clone()).or_default();
        history.doubt = None;
        // Such histories were once checked apart, so their members may mean different stores.
        let has_instances = history.logs.values().flatten().any(|(instance, _)| !instance.is_empty());
        let (advice, mut texts) = (has_instances.then_some(JOINED), Vec::new());
        for log in history.logs.values_mut().flat_map(|logs| logs.values_mut()) {
            log.note_check(at_ns);
            // A later check may have begun to send more.
            texts.push(&log.text.as_bytes()[..log.text.rfind('\n').map_or(0, |end| end + 1)]);
        }
        let Some(slot) = slot else { return };
        for mut judgement in kept::judge(&texts, at_ns, Settings::default(), faults) {
            judgement.anomalies.iter_mut().for_each(|anomaly| anomaly.explanation.extend(advice.map(str::to_owned)));
            self.report(slot, &judgement);
            self.conclude(slot, at_ns, &name, judgement, false);
        }
        self.tell_of_history(slot, now_ns, &name, HistoryNews::Checked);
    }

    fn report(&mut self, slot: usize, Judgement { report, .. }: &Judgement) {
        let reports = &mut self.members[slot].record.histories;
        reports.retain(|earlier| earlier.name != report.name);
        reports.extend((reports.len() < MAX_REPORTS && !report.model.is_empty()).then(|| report.clone()));
    }

    /// A history counts as an `always`. It breaks the one of its gravest anomaly that is not muted.
    fn conclude(&mut self, slot: usize, at_ns: u64, name: &str, mut judgement: Judgement, is_one_of_many: bool) {
        name.clone_into(&mut judgement.report.name);
        let history = self.histories.by_name.entry(name.to_owned()).or_default();
        let is_excused = self.plan.episode.predates(5) || is_one_of_many && history.has_proof;
        history.has_proof |= judgement.verdict == Verdict::Sound;
        history.doubt = judgement.doubt().filter(|_| !is_excused).map(|why| (at_ns, why));
        for anomaly in &judgement.anomalies {
            let impossible =
                anomaly.operations.iter().find(|it| it.role == Role::Impossible && !anomaly.key.is_empty());
            let details = impossible.map(|it| json!({ "impossible": it.text, "key": anomaly.key }));
            let (fails, request) = self.assert(slot, at_ns, anomaly.assertion(), false, details);
            self.histories.requests.extend(request.map(|request| (slot, request)));
            if fails {
                self.members[slot].record.broken_history.get_or_insert_with(|| anomaly.clone());
                return;
            }
        }
        if let Verdict::Unchecked(why) = &judgement.verdict {
            self.give_up(slot, at_ns, name, clipped(why));
        } else if judgement.anomalies.is_empty() {
            self.assert(slot, at_ns, format!("{name} is {}", judgement.report.level), true, None);
        }
    }

    /// When a history first proved nothing, and why, unless a later check has made up for that.
    pub(super) fn first_unproven_history(&self) -> Option<(u64, String)> {
        let of_history = |(name, history): (&String, &History)| {
            let unchecked = history.logs.iter().filter_map(|(member, logs)| {
                let (at_ns, member) = (logs.get("")?.unchecked_ns?, &self.plan.names[usize::from(*member)]);
                Some((at_ns, format!("{name} was not checked to its end: have {member} ask for that, or exit with 0")))
            });
            unchecked.chain(history.doubt.clone()).min()
        };
        let late = |check: &Check| (check.at_ns, format!("{} was not checked before the end", check.name));
        self.histories.by_name.iter().filter_map(of_history).chain(self.histories.checks.iter().map(late)).min()
    }
}
