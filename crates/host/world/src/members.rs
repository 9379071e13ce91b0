//! This shard's members: their power, and what waits for them.

use super::{
    Ending, MAX_EVENTS, StopReason, World, assertions::AssertionLines, ledger::UnfinishedFaults, verdict::Failure,
};
use crate::{Activity, Inbox, Trouble};
use lockstep_api::MemberState;
use lockstep_device::{Boot, Date, NEVER, ToGuest, sdk};
use lockstep_episode::{Computing, DEFAULT_PATH, Warp};
use lockstep_record::{Assertion, Cause, EventKind, IdleFault, MemberRecord, Notice};
use serde::{Deserialize, Serialize};

const MAX_NOTICES: usize = 100;
/// A command starts up to this long after its member boots.
pub(super) const MOST_SKEW_NS: u64 = 5_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Power {
    Waiting { start_ns: u64 },
    On,
    Off,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Member {
    pub record: MemberRecord,
    /// What its kernel has been told. [`Life`](super::life::Life) decides that.
    pub power: Power,
    pub frozen: bool,
    pub(super) is_shutting_down: bool,
    /// The grace of a shutdown of which its kernel has yet to be told.
    pub(super) untold_grace_ns: Option<u64>,
    /// Its kernel has switched itself off since it last booted.
    pub is_going_off: bool,
    /// Until then it has no disk.
    pub has_booted: bool,
    /// It has not booted on its present disk.
    pub(super) is_blank: bool,
    /// How many `corrupt` faults it has had.
    pub(super) corruptions: u32,
    /// Its date, once a fault has changed that. Like a hardware clock, it outlasts a power loss.
    pub(super) date: Option<Date>,
    /// That of the packets that it has been given, or would have been if it were on.
    pub(super) last_arrival_ns: u64,
    pub inbox: Inbox,
    pub coverage: super::coverage::Coverage,
    pub activity: Activity,
    pub unfinished_faults: UnfinishedFaults,
    pub(super) assertion_lines: AssertionLines,
    /// The assertions in the files of a machine that has yet to boot. A continuation may give it other files.
    pub declared: Vec<Assertion>,
    /// Only if it tells a role by its output.
    #[serde(default)]
    pub(super) open_lines: super::aiming::OpenLines,
}

impl Member {
    pub(super) fn new(index: u16, spec: &lockstep_episode::Member) -> Self {
        Self {
            record: MemberRecord { index, name: spec.name.clone(), ..MemberRecord::default() },
            power: Power::Waiting { start_ns: spec.start_ns },
            frozen: false,
            is_shutting_down: false,
            untold_grace_ns: None,
            is_going_off: false,
            has_booted: false,
            is_blank: true,
            corruptions: 0,
            date: None,
            last_arrival_ns: 0,
            inbox: Inbox::default(),
            coverage: Default::default(),
            activity: Activity::default(),
            unfinished_faults: UnfinishedFaults::default(),
            assertion_lines: AssertionLines::default(),
            declared: Vec::new(),
            open_lines: Default::default(),
        }
    }

    pub fn state(&self) -> MemberState {
        match self.power {
            Power::Waiting { .. } => MemberState::Waiting,
            Power::On if self.frozen => MemberState::Frozen,
            Power::On => MemberState::Running,
            Power::Off => MemberState::Off,
        }
    }

    /// The next time that the agent has to act for it.
    pub fn own_deadline_ns(&self) -> u64 {
        match self.power {
            Power::Waiting { start_ns } => start_ns,
            _ => NEVER,
        }
    }

    pub(super) fn set_frozen(&mut self, frozen: bool, at_ns: u64) {
        if self.frozen != frozen {
            self.frozen = frozen;
            self.inbox.release_withheld();
            self.inbox.push(at_ns, &ToGuest::Freeze(frozen));
        }
    }

    /// Switches it off at once. Its kernel has yet to hear of that.
    pub fn power_off(&mut self, lose_unsynced: Option<bool>, at_ns: u64) {
        self.go_off(&ToGuest::PowerOff { lose_unsynced }, at_ns);
    }

    /// Ends what it runs, and leaves its files to be collected.
    pub fn halt(&mut self, at_ns: u64) {
        self.go_off(&ToGuest::Halt, at_ns);
    }

    fn go_off(&mut self, order: &ToGuest, at_ns: u64) {
        (self.power, self.frozen, self.is_shutting_down, self.untold_grace_ns) = (Power::Off, false, false, None);
        self.assertion_lines.forget_unfinished(None, at_ns);
        self.open_lines = Default::default();
        self.inbox.release_withheld();
        self.inbox.push(at_ns, order);
    }

    pub fn add_notice(&mut self, at_ns: u64, text: &str) {
        if self.record.notices.len() < MAX_NOTICES {
            let text = if self.record.notices.len() + 1 < MAX_NOTICES { text } else { "later notices are left out" };
            self.record.notices.push(Notice { at_ns, text: text.to_owned() });
        }
    }

    pub(super) fn count_idle_fault(&mut self, fault: IdleFault) {
        let idle = &mut self.record.idle_faults;
        if idle.len() < MAX_EVENTS {
            idle.insert(idle.partition_point(|it| it.at_ns <= fault.at_ns), fault);
        }
    }

    pub(super) fn uncount_idle_fault(&mut self, fault: &IdleFault) {
        let idle = &mut self.record.idle_faults;
        let its = idle.iter().rposition(|idle| idle == fault);
        its.into_iter().for_each(|index| drop(idle.remove(index)));
    }

    /// The cluster's failure, for something that this member's kernel did or that befell it.
    pub fn lost(&self, trouble: impl Into<Trouble>) -> Ending {
        let Trouble { cause, why } = trouble.into();
        let failure = Ending::failure(cause, format_args!("{} was lost: {why}", self.record.name));
        Ending { culprit: Some(self.record.index), ..failure }
    }
}

impl World {
    /// Serves the agent's own timers, up to and including `now_ns`.
    pub fn serve_timers(&mut self, now_ns: u64) {
        (0..self.members.len()).for_each(|slot| self.boot_if_due(slot, now_ns));
        self.release_packets(now_ns.saturating_add(1));
    }

    /// A member's command has ended by itself. Returns what the whole cluster must stop to hear of, if anything.
    pub fn exited(&mut self, slot: usize, code: i32, at_ns: u64, by_fault: bool) -> Option<StopReason> {
        let record = &mut self.members[slot].record;
        if record.exit_code.is_some() {
            return None;
        }
        record.exit_code = Some(code);
        let (member, text) = (record.index, format!("{} exited with {code}", record.name));
        self.add_event(at_ns, EventKind::Exit, Some(member), text.clone());
        let spec = &self.plan.episode.members[usize::from(member)];
        let is_step = self.is_in_step(member);
        if code == 0 {
            return (spec.verdict && !is_step)
                .then(|| self.findings.succeeded_here(member, self.lives[usize::from(member)].restarts(), at_ns));
        }
        if by_fault {
            self.members[slot].add_notice(at_ns, &format!("a fault's signal ended its command, with {code}"));
            return None;
        }
        // A restart policy does not excuse SIGILL, SIGABRT, SIGBUS, SIGFPE or SIGSEGV.
        let has_crashed = matches!(code, 132 | 134 | 135 | 136 | 139);
        if (spec.may_crash || !has_crashed && self.will_restart(member, code)) && !spec.verdict && !is_step {
            self.members[slot].add_notice(at_ns, &format!("its command exited with {code}"));
            return None;
        }
        self.fail(Failure { at_ns, member, reason: text, cause: Cause::Exited })
    }

    /// It counts as a failure does, so that none which comes of it gives the verdict.
    pub fn hear_unjudged(&mut self, slot: usize, at_ns: u64, why: &str) -> Option<StopReason> {
        let member = self.members[slot].record.index;
        let reason = format!("{} {why}", self.plan.names[usize::from(member)]);
        self.fail(Failure { at_ns, member, reason, cause: Cause::Unchecked })
    }

    /// One of this shard's members has failed the episode.
    pub(super) fn fail(&mut self, failure: Failure) -> Option<StopReason> {
        (!self.is_left_behind(&failure) && self.findings.failed_here(&failure)).then_some(StopReason::Failed(failure))
    }

    pub fn boot_if_due(&mut self, slot: usize, now_ns: u64) {
        if let Power::Waiting { start_ns } = self.members[slot].power
            && start_ns <= now_ns
        {
            self.power_on(slot, start_ns);
        }
    }

    pub fn power_on(&mut self, slot: usize, at_ns: u64) {
        let output = self.machine(slot).env.get(sdk::OUTPUT_VARIABLE);
        if output.is_some_and(|file| !file.is_empty() && !sdk::is_heard(file)) && !self.members[slot].has_booted {
            let text = format!("its SDKs' assertions do not count, since it sets {}", sdk::OUTPUT_VARIABLE);
            self.members[slot].add_notice(at_ns, &text);
        }
        let declared = std::mem::take(&mut self.members[slot].declared);
        self.declare(&declared);
        self.send_draw_keys(slot, at_ns);
        let (boot, member) = (self.boot_of(slot, at_ns), &mut self.members[slot]);
        member.record.exit_code.take_if(|code| *code != 0 || !boot.service.is_held);
        member.inbox.push(at_ns, &ToGuest::PowerOn(Box::new(boot)));
        (member.power, member.has_booted, member.is_blank, member.is_going_off) = (Power::On, true, false, false);
        let (index, text) = (member.record.index, format!("{} booted", member.record.name));
        self.add_event(at_ns, EventKind::Boot, Some(index), text);
    }

    pub(super) fn boot_of(&self, slot: usize, at_ns: u64) -> Boot {
        let service = self.service_boot(self.members[slot].record.index);
        let (episode, member) = (&self.plan.episode, &self.members[slot]);
        let index = member.record.index;
        let spec = self.machine(slot);
        let mut env = spec.env.clone();
        env.entry("PATH".to_owned()).or_insert_with(|| DEFAULT_PATH.to_owned());
        super::assertions::point_sdks_here(&mut env);
        if spec.service.is_some() {
            env.entry("HOSTNAME".to_owned()).or_insert_with(|| spec.hostname().to_owned());
        }
        if episode.duration_ns.is_some() || spec.service.is_some() {
            env.insert("ANTITHESIS_STOP_FAULTS".to_owned(), format!("{}/stop_faults", lockstep_device::SDK_FOLDER));
        }
        if env.contains_key(lockstep_node_plan::PLAN_VARIABLE) && self.lives[usize::from(index)].restarts() == 0 {
            env.insert(lockstep_node_plan::FIRST_BOOT_VARIABLE.to_owned(), "1".to_owned());
        }
        // A member with a later `start` is meant to come later.
        let later_ns = episode.members.iter().map(|other| other.start_ns).filter(|start_ns| *start_ns > at_ns);
        let skew_ns = later_ns.map(|start_ns| (start_ns - at_ns) / 2).fold(MOST_SKEW_NS, u64::min);
        Boot {
            skew_ns,
            service,
            index,
            members: self.plan.names.clone(),
            command: spec.command.clone(),
            user: spec.user.clone(),
            env: env.iter().map(|(name, value)| format!("{name}={value}")).collect(),
            working_dir: spec.working_dir.clone().unwrap_or_else(|| "/".to_owned()),
            follow: spec.follow.clone(),
            prints_roles: spec.roles.values().any(|role| role.printed.is_some()),
            date: member.date.unwrap_or(self.plan.date()),
            true_epoch_ns: self.plan.epoch_ns,
            entropy: self.lineage.entropy(&format!("boot {} of {index}", self.lives[usize::from(index)].restarts())),
            cpu: self.plan.cpus[usize::from(index)],
            cpus: spec.cpus,
            host_base: spec.image.is_none(),
            may_be_kept: episode.fork_at_ns.is_some() || self.plan.own_seed.is_some() && episode.follow.is_none(),
            memory_bytes: spec.memory_bytes,
            disk_bytes: spec.disk_bytes,
            branch: self.branch.clone().unwrap_or_default(),
            guest_faults: episode.guest_faults,
            strace: self.spec(slot).strace,
            free_computing: episode.computing == Computing::Free,
            is_spread: self.plan.is_spread(),
            slack_ns: if let Warp::Slack { slack_ns } = episode.warp { slack_ns } else { 0 },
            dumps_cores: episode.follow.as_ref().is_some_and(|follow| follow.until_ns.is_none()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endless_notices_take_bounded_room() {
        let mut member = Member::new(0, &lockstep_episode::Member::new("noisy", ["true"]));
        (0..1000).for_each(|nth| member.add_notice(nth, "again"));
        assert_eq!(member.record.notices.len(), MAX_NOTICES);
    }
}
