//! A restart policy excuses a service's errors unless it is in a [crash loop](super::crash_loop).

use super::{
    super::life::{Author, Command, Life, Machine},
    World,
    crash_loop::{Error, LOOPING_ERRORS, Row, Standing},
    trial::Doubt,
};
use lockstep_device::NEVER;
use lockstep_episode::Action;
use serde::{Deserialize, Serialize};

/// A service's exits with errors.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Errors {
    row: Row,
    /// The same with the errors that a fault excuses.
    whole_row: Row,
    /// How many of the row's last errors came with no random fault in force.
    #[serde(default)]
    undrawn: u32,
    #[serde(default)]
    pub(super) doubt: Option<Doubt>,
    last_code: i32,
    /// Until a run has lasted this long, the end of a `duration` waits to see whether a loop comes of the last.
    watch_ns: Option<u64>,
    /// When a fault last let go of its processes.
    released_ns: u64,
}

impl Errors {
    /// From when its present run has lasted. It shows nothing while a fault holds it.
    fn lasts_from_ns(&self, life: &Life) -> u64 {
        match life.command() {
            Command::Running { since_ns } if life.stops().is_empty() => since_ns.max(self.released_ns),
            _ => NEVER,
        }
    }

    /// When its present run will have lasted for long enough to change anything.
    pub fn due_ns(&self, life: &Life) -> u64 {
        let needed_ns = (self.row.errors() > 0).then(|| self.row.sound_run_ns()).into_iter().chain(self.watch_ns).min();
        needed_ns.map_or(NEVER, |needed_ns| self.lasts_from_ns(life).saturating_add(needed_ns))
    }

    pub fn note_time(&mut self, life: &Life, now_ns: u64) {
        if let Some(ran_ns) = now_ns.checked_sub(self.lasts_from_ns(life)) {
            self.row.note_lasting(ran_ns);
            self.whole_row.note_lasting(ran_ns);
            self.watch_ns.take_if(|watch_ns| *watch_ns <= ran_ns);
        }
    }

    pub fn is_watched(&self) -> bool {
        self.watch_ns.is_some()
    }

    /// It is looping, or would be if no fault excused an error.
    pub fn may_be_looping(&self) -> bool {
        self.is_watched() && self.row.standing().max(self.whole_row.standing()) > Standing::Sound
    }

    /// It is looping by errors that no random fault can explain.
    pub fn loops_by_itself(&self) -> bool {
        self.undrawn.min(self.row.errors()) >= LOOPING_ERRORS
    }

    pub fn stop_watching(&mut self) {
        self.watch_ns = None;
    }

    pub fn note_success(&mut self) {
        self.row.end();
        self.whole_row.end();
        self.watch_ns = None;
    }
}

impl World {
    pub(in super::super) fn note_fault(&mut self, action: &Action, at_ns: u64) {
        self.services.last_fault_ns = at_ns;
        self.services.quiet.note_fault(action);
    }

    pub(in super::super) fn note_release(&mut self, member: u16, now_ns: u64) {
        if let Some(state) = self.services.states.get_mut(usize::from(member)) {
            state.errors.released_ns = now_ns;
        }
    }

    pub(super) fn note_error(&mut self, member: u16, code: i32, [start_ns, end_ns]: [u64; 2]) {
        if self.has_left_behind(member) {
            return;
        }
        let is_disturbed = self.faults_in_force().next().is_some() || self.ended_by_signals().next().is_some();
        let is_calm = !is_disturbed && !self.is_setting_up();
        let is_drawn = self.faults_in_force().any(|(_, (_, by))| by == Author::Draw)
            || self.lives.iter().any(|life| matches!(life.command(), Command::Exited { by: Author::Draw, .. }));
        let Errors { row, whole_row, undrawn, doubt, last_code, watch_ns, .. } =
            &mut self.services.states[usize::from(member)].errors;
        let before = row.errors();
        row.note_error(Error { start_ns, end_ns, last_fault_ns: self.services.last_fault_ns, is_calm });
        whole_row.note_error(Error { start_ns, end_ns, last_fault_ns: 0, is_calm: false });
        *undrawn = if is_drawn { 0 } else { before.min(*undrawn) + (row.errors() - before) };
        // One error says nothing of a loop's pace.
        let pace_ns = if row.errors() > 1 { row.sound_run_ns() } else { 0 };
        let is_hidden = whole_row.standing() > Standing::Sound && !self.plan.episode.predates(5);
        let pace_ns = pace_ns.max(if is_hidden { whole_row.sound_run_ns() } else { 0 });
        (*last_code, *watch_ns) = (code, Some(pace_ns.max(self.plan.episode.recovery_ns())));
        match (row.standing(), &doubt) {
            (Standing::Failed, None) => self.fail_for_loops(end_ns),
            (Standing::Failed, Some(_)) => (*doubt, *watch_ns) = (Some(Doubt::Stands), None),
            _ => {}
        }
    }

    /// Before format 5, an episode that names no set-up was in it until the verdict.
    fn is_setting_up(&self) -> bool {
        let episode = &self.plan.episode;
        (episode.has_setup() || episode.predates(5)) && self.setup_ns().or(self.verdict_ns()).is_none()
    }

    /// The culprit is one that depends on no other that loops, since clients exit while their servers are away.
    fn fail_for_loops(&mut self, now_ns: u64) {
        let plan = self.plan.clone();
        let looping = Vec::from_iter(
            self.looping()
                .filter(|(_, errors)| errors.doubt.is_none())
                .map(|(index, errors)| (index, &plan.episode.members[usize::from(index)], errors.last_code)),
        );
        let is_looping = |name: &String| looping.iter().any(|(_, spec, _)| spec.name == *name);
        let first = looping.iter().min_by_key(|(_, spec, _)| spec.dependencies().any(|(name, _)| is_looping(name)));
        let said = looping.iter().map(|(_, spec, code)| format!("{} keeps exiting with {code}", spec.name));
        if let Some((culprit, ..)) = first {
            if let Some(slot) = self.slot_of(*culprit) {
                let text = "it is in a crash loop: if it only awaits a slow start, give the episode a `setup_wait` \
                    that covers that, and if it is meant to keep exiting, give it `may_crash = true`";
                self.members[slot].add_notice(now_ns, text);
            }
            self.fail_everywhere(*culprit, now_ns, Vec::from_iter(said).join(", and "));
        }
    }

    fn errors(&self) -> impl Iterator<Item = (u16, &Errors)> {
        (0..).zip(self.services.states.iter().map(|state| &state.errors))
    }

    pub(super) fn looping(&self) -> impl Iterator<Item = (u16, &Errors)> {
        self.errors().filter(|(_, errors)| errors.row.standing() > Standing::Sound)
    }

    /// Why a verdict that came now would be no pass, if a service is looping or may be.
    pub fn crash_loop(&self) -> Option<String> {
        let in_doubt = self.errors().filter(|(_, it)| it.may_be_looping() || it.doubt == Some(Doubt::Stands));
        let (member, Errors { row, whole_row, last_code, doubt, .. }) = self.looping().chain(in_doubt).next()?;
        let name = &self.plan.names[usize::from(member)];
        let count = if row.standing() > Standing::Sound { row.errors() } else { whole_row.errors() };
        Some(match doubt {
            None => format!(
                "{name} keeps exiting with {last_code}, and had done so {count} times in a row at the end: \
                make the run last until it has recovered, or give it `may_crash = true`"
            ),
            Some(_) => format!(
                "{name} keeps exiting with {last_code}, but only among faults or after the verdict members had ended: \
                make the run outlast its faults, or give it `may_crash = true` if it needs those members"
            ),
        })
    }

    /// Why a recovery after the verdict would prove nothing, if a service is looping. A client whose server a random fault
    /// keeps down looks just like a server that crashes on every request.
    pub(super) fn own_loop(&self) -> Option<String> {
        let (member, Errors { last_code, .. }) = self.looping().next()?;
        let name = &self.plan.names[usize::from(member)];
        Some(format!(
            "{name} keeps exiting with {last_code} while the verdict members run, and recovered only after they had ended: \
            make the run last until it has recovered, or give it `may_crash = true`"
        ))
    }

    /// The end of a `duration` and a [trial](super::trial) wait while there is one. Nothing would boot one that has switched itself off.
    pub(in super::super) fn first_unrecovered(&self) -> Option<u16> {
        let mut watched = self.errors().filter(|(_, errors)| errors.is_watched()).map(|(member, _)| member);
        watched.find(|member| self.life(*member).machine() != Machine::Off { by: Author::Itself })
    }
}
