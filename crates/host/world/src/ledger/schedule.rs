//! What must have come before the verdict: each fork and planned fault, each member's start, the tests, and recoveries.

use super::{
    super::life::{Author, Command, Life, Machine},
    Waiver, World, cause_of, debt,
};
use lockstep_episode::{Fault, units::format_duration};
use lockstep_record::{Cause, pending::Claim};

impl World {
    pub(super) fn debts_of_schedule(&self, done_ns: u64) -> impl Iterator<Item = Claim> {
        let of_plan = self.trial().map_or_else(|| self.debts_of_plan(done_ns), |trial| trial.debts.clone());
        let untried = self.first_unrecovered().filter(|_| self.trial().is_some()).map(|member| {
            let name = &self.plan.names[usize::from(member)];
            format!("{name} had exited with an error, and had not recovered: raise `limit`")
        });
        // A loop that has outlived its faults may be real, so a random fault does not excuse it.
        let cause = cause_of(self.lives.iter().any(Life::has_met_draw) && !self.doubts_a_loop(), Cause::Unchecked);
        let own_loop = self.trial().and_then(|trial| trial.own_loop.clone());
        let recovery = untried.or(self.crash_loop()).or(own_loop).filter(|_| self.waiver_of_format().is_none());
        of_plan.into_iter().chain(recovery.map(|why| debt(cause, why)))
    }

    /// All but the recoveries.
    pub(in super::super) fn debts_of_plan(&self, done_ns: u64) -> Vec<Claim> {
        let starts = (0..self.lives.len() as u16).filter_map(move |member| self.debt_of_start(member, done_ns));
        let tests = self.unrun_tests().map(|(why, is_by_draw)| debt(cause_of(is_by_draw, Cause::Unchecked), why));
        self.debt_of_forks(done_ns)
            .into_iter()
            .chain(self.debts_of_late_faults(done_ns))
            .chain(self.debt_of_aiming(done_ns))
            .chain(starts)
            .chain(tests.filter(|_| self.waiver_of_format().is_none()))
            .collect()
    }

    fn came_before(&self, what: &str, advice: &str, is_drawn: bool) -> Claim {
        let no_setup = format!("{}, so send that sooner, or give a `fork_at` such as \"0s\"", self.why_no_setup());
        let advice = if self.awaits_setup() { &no_setup } else { advice };
        let cause = cause_of(is_drawn && !self.awaits_setup(), Cause::Early);
        debt(cause, format!("the verdict came before {what}: {advice}"))
    }

    fn debt_of_forks(&self, done_ns: u64) -> Option<Claim> {
        let missed_ns = self.lineage.first_fork_after(done_ns);
        // Without a `fork_at`, a random fault brings its own fork.
        let is_drawn = self.faults_after(done_ns).any(|fault| fault.drawn && Some(fault.at_ns) == missed_ns);
        if self.branch.is_some() && self.lineage.next_fork_ns().is_some() {
            let what = "the fork at which its chance was to be drawn afresh";
            return Some(self.came_before(what, "`lockstep replay` does reach that", is_drawn));
        }
        // A client that starts a cluster forks it itself.
        let is_trunk = !self.plan.episode.branches.is_empty() && !self.is_branch && !self.plan.steered;
        let is_unplaced = self.awaits_setup() && !self.plan.episode.as_branch.is_empty();
        let (what, advice) =
            ("the fork, so none of the branch's faults happened", "fork sooner, or make the run longer");
        (is_trunk || is_unplaced || missed_ns.is_some()).then(|| self.came_before(what, advice, is_drawn))
    }

    fn faults_after(&self, done_ns: u64) -> impl Iterator<Item = &Fault> {
        let unplaced = self.plan.episode.faults.iter().filter(|_| self.awaits_setup());
        self.lineage.faults_from(done_ns.saturating_add(1)).iter().chain(&self.faults).chain(unplaced)
    }

    fn debts_of_late_faults(&self, done_ns: u64) -> Option<Claim> {
        let fault @ Fault { at_ns, drawn, .. } =
            self.faults_after(done_ns).filter(|fault| fault.is_awaited()).min_by_key(|fault| fault.drawn)?;
        let what = format!("the fault `{}` at {}", fault.to_line(&self.plan.names), format_duration(*at_ns));
        let advice = match drawn {
            true => "make the run longer, or lower the sweep's `faults` or `gap`",
            false => "make the run longer, or give the fault `optional = true`",
        };
        Some(self.came_before(&what, advice, *drawn))
    }

    fn debt_of_aiming(&self, done_ns: u64) -> Option<Claim> {
        let undecided = self.aiming.undecided(done_ns).filter(|(fault, ..)| !fault.optional);
        let (fault @ Fault { at_ns, drawn, .. }, _, lack) = undecided.min_by_key(|(fault, ..)| fault.drawn)?;
        let (line, at) = (fault.to_line(&self.plan.names), format_duration(*at_ns));
        let reason = format!("the verdict came before the fault `{line}` at {at} had {lack}: make the run longer");
        Some(debt(cause_of(*drawn, Cause::MissedFault), reason))
    }

    /// Those that a client has asked for since the last fork.
    pub(super) fn debts_of_aiming_so_far(&self, now_ns: u64) -> impl Iterator<Item = Claim> {
        let is_owed = |fault: &Fault, by| by == Author::Caller && !fault.optional && self.lineage.is_since_fork(fault);
        self.aiming.undecided(now_ns).filter(move |(fault, by, _)| is_owed(fault, *by)).map(|(fault, _, lack)| {
            let (line, at) = (fault.to_line(&self.plan.names), format_duration(fault.at_ns));
            let reason = format!("the fault `{line}` at {at} has not yet {lack}: let the cluster run on");
            Claim { done_ns: [fault.at_ns, u64::MAX], ..debt(Cause::MissedFault, reason) }
        })
    }

    fn debt_of_start(&self, member: u16, done_ns: u64) -> Option<Claim> {
        let (life, spec) = (self.life(member), &self.plan.episode.members[usize::from(member)]);
        let is_kept_off = matches!(life.machine(), Machine::Off { by } if by > Author::Draw);
        let was_held = life.command() == Command::Held
            || spec.dependencies().next().is_some() && spec.start_ns <= done_ns && !life.has_launched(done_ns);
        let waiver = self.waiver_of_format().or(is_kept_off.then_some(Waiver::KeptOff));
        if spec.verdict || self.has_started(member, done_ns) && !life.is_frozen_since_launch() || waiver.is_some() {
            return None;
        }
        let why = if life.is_down() {
            "a fault held it: undo that sooner".to_owned()
        } else if was_held {
            "it waited for its `depends_on`: make the verdict service depend on it".to_owned()
        } else if life.has_launched(done_ns) {
            "its mounts or `post_start` hooks were not done: wait for it".to_owned()
        } else {
            format!("its `start` is {}: start it sooner, or make the run longer", format_duration(spec.start_ns))
        };
        let is_by_draw =
            life.is_down() && life.has_met_draw() || was_held && self.lives.iter().any(|life| life.has_met_draw());
        let reason = format!("the verdict came before {} had started, since {why}", spec.name);
        let cause = if spec.start_ns > done_ns { Cause::Early } else { Cause::Unchecked };
        Some(debt(cause_of(is_by_draw, cause), reason))
    }
}
