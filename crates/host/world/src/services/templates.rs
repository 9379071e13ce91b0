//! Choosing and timing the commands of a test template. Every choice comes from the run's present seed, so each fork has its own.

use super::{super::verdict::Failure, StopReason, World};
use lockstep_device::{
    NEVER, ToGuest,
    service::{News, TestKind as Kind},
};
use lockstep_episode::{Action, Fault, mutes_test};
use lockstep_record::{Assertion, AssertionKind, Cause};
use rand::{Rng, SeedableRng, seq::IteratorRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const MAX_COMMANDS: usize = 10_000;
/// A run draws its mean time between starts from this range, and how many drivers may run at once.
const PACE_NS: [u64; 2] = [62_500_000, 2_000_000_000];
const NO_TEMPLATE: &str = "no folder of /opt/antithesis/test/v1 has a driver or an `anytime_` command, so no test ran: \
    name one as in /opt/antithesis/test/v1/main/parallel_driver_load";
const MAX_WIDTH: usize = 8;

const DRIVERS: &[Kind] = &[Kind::Parallel, Kind::Serial, Kind::Singleton];

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Command {
    /// As `TEMPLATE/FILE`.
    name: String,
    member: u16,
    kind: Kind,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Phase {
    #[default]
    Setup,
    Choosing,
    First,
    Driving {
        until_ns: u64,
    },
    /// Every member is asked for its commands once more, so that none that came late is missed.
    Listing,
    /// No command starts, and the drivers are waited for.
    Draining,
    Last,
    /// All faults are undone, and services that have exited with errors are waited for.
    Recovering,
    Done,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tests {
    template: Option<String>,
    /// Once a template has been chosen, only its own.
    commands: BTreeSet<Command>,
    /// Those of the other templates.
    passed_over: BTreeSet<Command>,
    /// Those that lie above or below the templates' own folders.
    misplaced: BTreeSet<Command>,
    /// The members whose last list is awaited.
    unlisted: BTreeSet<u16>,
    /// One that was found when no run could draw it any more.
    too_late: Option<Command>,
    /// A driver has run to its own end, or for as long as drivers do.
    has_driven: bool,
    /// A command other than a `first_` has got to its own end.
    has_checked: bool,
    phase: Phase,
    next_ns: Option<u64>,
    /// It starts as soon as it may.
    queued: Option<Command>,
    running: BTreeMap<u32, Command>,
    /// Counts both commands and draws.
    count: u32,
    pace_ns: u64,
    width: usize,
    has_singleton: bool,
    /// An `eventually_` was drawn, or a driver went down with its member and left its work undone.
    forgoes_finally: bool,
    /// Some member has a file among the templates, whatever its name.
    has_files: bool,
    /// Why the run checks less than its template asks for, so that it need not go on.
    unchecked: Option<(Cause, String)>,
}

impl Command {
    /// Whether a template that has it can be drawn.
    fn drives(&self) -> bool {
        DRIVERS.contains(&self.kind) || self.kind == Kind::Anytime
    }

    fn template(&self) -> &str {
        self.name.split('/').next().unwrap_or_default()
    }

    fn assertion(&self, end: Option<(u64, bool)>) -> Assertion {
        Assertion::new(AssertionKind::Always, format!("{} exits with 0", self.name), end)
    }

    /// Its template, and its file's name with no extension.
    fn stem(&self) -> (&str, Option<&str>) {
        (self.template(), self.name.rsplit('/').next().and_then(|file| file.split('.').next()))
    }
}

impl Tests {
    pub fn exist(&self) -> bool {
        self.has_files
    }

    pub fn due_ns(&self) -> u64 {
        self.next_ns.unwrap_or(NEVER)
    }

    pub fn are_possible(&self, members: usize) -> bool {
        let mut all = self
            .commands
            .iter()
            .chain(&self.misplaced)
            .chain(&self.queued)
            .chain(&self.too_late)
            .chain(self.running.values());
        all.all(|command| usize::from(command.member) < members)
            && self.unlisted.iter().all(|member| usize::from(*member) < members)
            && self.pace_ns <= PACE_NS[1]
    }

    pub fn forbid_faults(&self) -> bool {
        self.phase == Phase::First
    }

    pub fn add(&mut self, member: u16, names: &[String]) {
        let command =
            |name: &String| Some(Command { name: name.clone(), member, kind: Kind::of(name.rsplit('/').next()?)? });
        self.has_files |= !names.is_empty();
        for command in names.iter().filter_map(command) {
            if command.name.matches('/').count() != 1 {
                self.misplaced.extend((self.misplaced.len() < MAX_COMMANDS).then_some(command));
                continue;
            }
            let is_known = self.commands.contains(&command) || self.passed_over.contains(&command);
            if !is_known && self.commands.len() + self.passed_over.len() < MAX_COMMANDS {
                self.add_command(command);
            }
        }
    }

    fn add_command(&mut self, command: Command) {
        let is_driving = matches!(self.phase, Phase::First | Phase::Driving { .. });
        if matches!(self.phase, Phase::Setup | Phase::Choosing) || is_driving && self.template.is_none() {
            self.commands.insert(command);
            return;
        }
        let is_in_time = match command.kind {
            Kind::First | Kind::Singleton => false,
            Kind::Parallel | Kind::Serial | Kind::Anytime => is_driving,
            Kind::Eventually | Kind::Finally => is_driving || self.phase == Phase::Listing,
        };
        let mut others = self.commands.iter().chain(&self.passed_over);
        if !others.any(|it| it.name == command.name || is_in_time && it.drives() && it.template() == command.template())
        {
            self.too_late.get_or_insert(command);
        } else if self.template.as_deref() == Some(command.template()) {
            self.commands.insert(command);
        } else {
            self.passed_over.insert(command);
        }
    }

    /// A run that has had no template so far draws one now.
    pub fn note_listed(&mut self, member: u16, now_ns: u64) {
        self.unlisted.remove(&member);
        if self.has_files && self.template.is_none() && matches!(self.phase, Phase::Driving { .. }) {
            (self.phase, self.next_ns) = (Phase::Choosing, Some(now_ns));
        }
    }

    pub fn begin_at(&mut self, at_ns: u64) {
        if self.phase == Phase::Setup {
            (self.phase, self.next_ns) = (Phase::Choosing, Some(at_ns));
        }
    }

    pub fn note_end(&mut self, id: u32, is_its_own: bool, is_by_draw: bool) {
        let Some(command) = self.running.remove(&id) else { return };
        let is_driver = DRIVERS.contains(&command.kind);
        if is_its_own {
            self.has_driven |= is_driver;
            self.has_checked |= command.kind != Kind::First;
            return;
        }
        self.forgoes_finally |= is_driver;
        if self.is_needed(&command) {
            let why = format!(
                "the test command {} was cut short by a signal or its member's end: keep faults from it, \
                or give a signal that it survives `expected = true`",
                command.name
            );
            self.unchecked.get_or_insert((if is_by_draw { Cause::Untried } else { Cause::Unchecked }, why));
        }
    }

    /// Whether the template's checks are void unless this gets to its end.
    fn is_needed(&self, command: &Command) -> bool {
        let has = |kind| self.commands.iter().any(|command| command.kind == kind);
        match command.kind {
            Kind::Anytime => false,
            Kind::Parallel | Kind::Serial => has(Kind::Finally) && !has(Kind::Eventually),
            _ => true,
        }
    }

    /// Whether a fault would cut such a command short.
    pub fn would_spoil(&self, action: &Action) -> bool {
        let is_hit = |command: &&Command| Some(command.member) == action.member();
        let ends_processes = action.stops_or_starts() && !matches!(action, Action::Freeze { .. } | Action::Thaw { .. });
        (ends_processes || action.boots_anew()) && self.running.values().filter(is_hit).any(|it| self.is_needed(it))
    }

    pub fn note_loss_of(&mut self, member: u16) {
        let lost = Vec::from_iter(self.running.iter().filter(|(_, it)| it.member == member).map(|(id, _)| *id));
        lost.into_iter().for_each(|id| self.note_end(id, false, false));
    }

    /// One that is named after a command of its template is that one's source, or what that one runs.
    fn first_misplaced(&self) -> Option<&Command> {
        let stems = BTreeSet::from_iter(self.commands.iter().chain(&self.passed_over).map(Command::stem));
        self.misplaced.iter().find(|command| !stems.contains(&command.stem()))
    }

    /// One whose template no run can draw. A template that can be drawn may link to it, by the same name.
    fn first_undriven(&self) -> Option<&Command> {
        let all = || self.commands.iter().chain(&self.passed_over);
        let driven = BTreeSet::from_iter(all().filter(|it| it.drives()).map(Command::template));
        let files = BTreeSet::from_iter(all().filter(|it| driven.contains(it.template())).map(|it| it.stem().1));
        self.passed_over.iter().find(|it| !files.contains(&it.stem().1))
    }

    fn count_running(&self, kinds: &[Kind]) -> usize {
        self.running.values().chain(&self.queued).filter(|command| kinds.contains(&command.kind)).count()
    }

    fn choose(&self, kinds: &[Kind], dice: &mut impl Rng) -> Option<Command> {
        self.commands.iter().filter(|command| kinds.contains(&command.kind)).choose(dice).cloned()
    }

    fn may_add(&self, command: &Command) -> bool {
        match command.kind {
            Kind::Anytime => !self.running.values().any(|running| running == command),
            Kind::Parallel | Kind::Serial if self.has_singleton || self.count_running(&[Kind::Serial]) > 0 => false,
            Kind::Parallel => self.count_running(DRIVERS) < self.width,
            kind => kind == Kind::Serial,
        }
    }
}

impl World {
    pub(in super::super) fn has_tests(&self) -> bool {
        self.services.tests.exist()
    }

    pub(in super::super) fn has_tests_in(&self, member: u16) -> bool {
        self.services.tests.commands.iter().any(|command| command.member == member)
    }

    pub(in super::super) fn running_test(&self, id: u32) -> Option<String> {
        self.services.tests.running.get(&id).map(|command| command.name.clone())
    }

    /// Why the members' tests cannot be said to have run, and whether a random fault may be to blame.
    pub(in super::super) fn unrun_tests(&self) -> Option<(String, bool)> {
        let tests = Some(&self.services.tests).filter(|tests| tests.exist())?;
        if self.plan.episode.duration_ns.is_none() {
            let why = "no command of /opt/antithesis/test/v1 ran, since the episode has no `duration`: give it one";
            return Some((why.to_owned(), false));
        }
        let driver = tests.commands.iter().find(|command| DRIVERS.contains(&command.kind));
        let of = |command: &Command| format!("{} of {}", command.name, self.plan.names[usize::from(command.member)]);
        let why = if let Some(late) = &tests.too_late {
            format!("the test command {} was found too late to run: send setup_complete once it is there", of(late))
        } else if let Some(misplaced) = tests.first_misplaced() {
            format!(
                "the test command {} can never run: put it right in a folder of /opt/antithesis/test/v1, or begin its name with `helper_`",
                of(misplaced)
            )
        } else if let Some(driver) = driver.filter(|_| !tests.has_driven) {
            format!(
                "no driver such as {} ran without being cut short: \
                keep its service up, give a signal that it survives `expected = true`, or raise `duration`",
                of(driver)
            )
        } else if tests.template.is_none() {
            NO_TEMPLATE.to_owned()
        } else if let Some(undriven) = tests.first_undriven() {
            format!(
                "the test command {} can never run: put it beside a driver, or begin its name with `helper_`",
                of(undriven)
            )
        } else {
            (!tests.has_checked)
                .then(|| "no test command got to its end: add one that ends, or raise `duration`".to_owned())?
        };
        Some((why, self.lives.iter().any(|life| life.has_met_draw())))
    }

    /// What the verdict waits for, if that is no verdict member.
    pub(in super::super) fn awaited(&self) -> Option<(Option<u16>, String)> {
        let tests = &self.services.tests;
        let command = tests.running.values().filter(|it| it.kind != Kind::Anytime).chain(&tests.queued).next();
        if let Some(member) = self.first_unstarted() {
            return Some((Some(member), format!("{} had not started", self.plan.names[usize::from(member)])));
        }
        if let Some(member) = self.first_unrecovered().filter(|_| tests.phase == Phase::Recovering) {
            return Some((Some(member), format!("{} had not recovered", self.plan.names[usize::from(member)])));
        }
        match command {
            Some(Command { name, member, .. }) => {
                Some((Some(*member), format!("the test command {name} had not ended")))
            }
            None => (self.awaits_setup() || self.plan.episode.duration_ns.is_some() && self.setup_ns().is_none())
                .then(|| (None, self.why_no_setup())),
        }
    }

    /// That a test command exits with 0 is an assertion like any other.
    pub(super) fn judge_test(&mut self, slot: usize, at_ns: u64, news: &News) -> Option<StopReason> {
        let News::TestEnded { id, code: Some(code) } = *news else { return None };
        let command @ &Command { ref name, member, .. } = self.services.tests.running.get(&id)?;
        let reason = format!("the test command {name} of {} exited with {code}", self.members[slot].record.name);
        let (assertion, mut patterns) = (command.assertion(Some((at_ns, code == 0))), self.plan.episode.mute.iter());
        let muted_by = patterns
            .find(|it| code != 0 && [&assertion.message, &reason].iter().any(|text| mutes_test(it, name, text)))
            .cloned();
        let broken = code != 0 && muted_by.is_none();
        Assertion { broken, muted_by, ..assertion }.add_to(&mut self.assertions);
        broken.then(|| self.fail(Failure { at_ns, member, reason, cause: Cause::Assertion }))?
    }

    pub(super) fn run_tests(&mut self, now_ns: u64) {
        let Some(duration_ns) = self.plan.episode.duration_ns else { return };
        if !self.services.tests.exist() && self.lives.iter().all(|life| life.has_ended_by_itself()) {
            self.services.has_ended_early |=
                matches!(self.services.tests.phase, Phase::Setup | Phase::Choosing | Phase::Driving { .. });
            self.end_tests(now_ns);
        }
        loop {
            if let Some(unchecked) = self.services.tests.unchecked.clone() {
                self.findings.cut_off.get_or_insert(unchecked);
                return;
            }
            self.start_queued(now_ns);
            let (tests, phase) = (&self.services.tests, self.services.tests.phase);
            let (is_due, is_idle) = (tests.due_ns() <= now_ns, tests.running.is_empty() && tests.queued.is_none());
            let has_drivers = tests.count_running(DRIVERS) > 0;
            match phase {
                Phase::Choosing if is_due => self.choose_template(now_ns),
                Phase::First if is_idle => self.begin_driving(now_ns.saturating_add(duration_ns), now_ns),
                Phase::Driving { until_ns } if until_ns <= now_ns || tests.has_singleton && !has_drivers => {
                    self.stop_driving(now_ns)
                }
                Phase::Driving { until_ns } if is_due => self.drive(until_ns, now_ns),
                Phase::Listing if self.have_all_listed() => self.draw_last(now_ns),
                Phase::Draining if !has_drivers => self.begin_last(now_ns),
                Phase::Last
                    if is_idle && self.first_unstarted().is_none() && self.fault_that_tests_await().is_none() =>
                {
                    self.await_recovery()
                }
                Phase::Recovering if self.first_unrecovered().is_none() => self.end_tests(now_ns),
                _ => return,
            }
        }
    }

    fn dice(&mut self, now_ns: u64) -> Xoshiro256PlusPlus {
        let tests = &mut self.services.tests;
        tests.count = tests.count.wrapping_add(1);
        Xoshiro256PlusPlus::from_seed(self.entropy_before(now_ns, &format!("test {}", self.services.tests.count)))
    }

    fn can_run(&self, command: &Command, now_ns: u64) -> bool {
        let life = self.life(command.member);
        let is_up = life.is_powered(now_ns) && !life.is_down() && life.shutdown().is_none();
        self.services.states[usize::from(command.member)].has_started()
            && (life.is_running() || life.has_ended_by_itself())
            && is_up
    }

    fn start_test(&mut self, command: Command, now_ns: u64) {
        self.services.tests.count = self.services.tests.count.wrapping_add(1);
        let id = self.services.tests.count;
        self.order(command.member, now_ns, &ToGuest::RunTest { id, name: &command.name });
        self.slot_of(command.member).into_iter().for_each(|slot| self.members[slot].record.draws = true);
        self.services.tests.running.insert(id, command);
    }

    /// The first and the last command run without faults, so they start when every undoing has finished. With no last
    /// command, the verdict waits for those that it requires.
    pub(in super::super) fn fault_that_tests_await(&self) -> Option<&Fault> {
        let tests = &self.services.tests;
        self.aiming.acting().find(|fault| match tests.queued {
            Some(_) => matches!(tests.phase, Phase::First | Phase::Last),
            None => tests.phase == Phase::Last && tests.exist() && tests.running.is_empty() && !fault.optional,
        })
    }

    fn start_queued(&mut self, now_ns: u64) {
        let tests = &self.services.tests;
        let is_alone = tests.running.values().all(|running| running.kind == Kind::Anytime);
        let may_start = is_alone
            && !(tests.phase == Phase::First && self.services.quiet.is_new)
            && self.fault_that_tests_await().is_none();
        if let Some(command) = tests.queued.clone().filter(|command| may_start && self.can_run(command, now_ns)) {
            self.services.tests.queued = None;
            self.start_test(command, now_ns);
        }
    }

    fn choose_template(&mut self, now_ns: u64) {
        self.declare(&Vec::from_iter(self.services.tests.commands.iter().map(|command| command.assertion(None))));
        let (dice, tests) = (&mut self.dice(now_ns), &mut self.services.tests);
        let driving = tests.commands.iter().filter(|it| it.drives());
        let chosen = BTreeSet::from_iter(driving.map(Command::template)).into_iter().choose(dice).map(str::to_owned);
        if chosen.is_none() && tests.exist() {
            tests.unchecked = Some((Cause::Unchecked, NO_TEMPLATE.to_owned()));
        }
        tests
            .passed_over
            .extend(tests.commands.extract_if(.., |command| Some(command.template()) != chosen.as_deref()));
        tests.template = chosen;
        (tests.phase, tests.next_ns, tests.queued) = (Phase::First, None, tests.choose(&[Kind::First], dice));
        if tests.queued.is_some() {
            self.services.quiet.extend_to(0);
        }
    }

    fn begin_driving(&mut self, until_ns: u64, now_ns: u64) {
        self.services.quiet.note_spell(self.setup_ns().unwrap_or(now_ns), now_ns);
        let (dice, tests) = (&mut self.dice(now_ns), &mut self.services.tests);
        tests.pace_ns = PACE_NS[0] << dice.random_range(0..=(PACE_NS[1] / PACE_NS[0]).ilog2());
        (tests.width, tests.queued) = (dice.random_range(1..=MAX_WIDTH), tests.choose(DRIVERS, dice));
        tests.has_singleton = tests.count_running(&[Kind::Singleton]) > 0;
        (tests.phase, tests.next_ns) = (Phase::Driving { until_ns }, Some(now_ns));
    }

    fn drive(&mut self, until_ns: u64, now_ns: u64) {
        let (dice, tests) = (&mut self.dice(now_ns), &self.services.tests);
        let chosen =
            tests.commands.iter().filter(|it| tests.may_add(it) && self.can_run(it, now_ns)).choose(dice).cloned();
        self.services.tests.next_ns = Some(until_ns.min(now_ns + 1 + dice.random_range(0..=2 * tests.pace_ns)));
        match chosen {
            Some(command) if command.kind == Kind::Serial => _ = self.services.tests.queued.get_or_insert(command),
            Some(command) => self.start_test(command, now_ns),
            None => {}
        }
    }

    fn stop_driving(&mut self, now_ns: u64) {
        let (tests, members) = (&mut self.services.tests, 0..self.lives.len() as u16);
        (tests.phase, tests.next_ns, tests.unlisted) = (Phase::Listing, None, members.clone().collect());
        if tests.exist() {
            self.services.quiet.extend_to(NEVER);
        }
        members.for_each(|member| self.order(member, now_ns, &ToGuest::ListTests));
    }

    /// One that is down for good never will.
    fn have_all_listed(&self) -> bool {
        !self.services.quiet.is_new && self.services.tests.unlisted.iter().all(|member| self.life(*member).is_down())
    }

    /// An `eventually_` may cut drivers short, but for a singleton, which is a whole test.
    fn draw_last(&mut self, now_ns: u64) {
        let (dice, tests) = (&mut self.dice(now_ns), &mut self.services.tests);
        tests.phase = Phase::Draining;
        let last = tests.choose(&[Kind::Eventually, Kind::Finally], dice);
        tests.forgoes_finally |= last.as_ref().is_some_and(|last| last.kind == Kind::Eventually);
        if last.is_some_and(|last| last.kind == Kind::Eventually) && !tests.has_singleton {
            self.begin_last(now_ns);
        }
    }

    fn begin_last(&mut self, now_ns: u64) {
        let (dice, tests) = (&mut self.dice(now_ns), &mut self.services.tests);
        let kind = if tests.forgoes_finally { Kind::Eventually } else { Kind::Finally };
        tests.has_driven |= tests.running.values().any(|command| DRIVERS.contains(&command.kind));
        (tests.phase, tests.queued) = (Phase::Last, tests.choose(&[kind], dice));
        let members = BTreeSet::from_iter(std::mem::take(&mut tests.running).into_values().map(|it| it.member));
        members.into_iter().for_each(|member| self.order(member, now_ns, &ToGuest::KillTests));
    }

    fn await_recovery(&mut self) {
        self.services.tests.phase = Phase::Recovering;
        if self.first_unrecovered().is_some() {
            self.services.quiet.extend_to(NEVER);
        }
    }

    fn end_tests(&mut self, now_ns: u64) {
        (self.services.tests.phase, self.services.tests.next_ns) = (Phase::Done, None);
        self.findings.tests_ended_ns.get_or_insert(now_ns);
    }
}
