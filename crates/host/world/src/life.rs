//! Whether a member is up, and if not, who took it down.
//!
//! Every shard keeps one [`Life`] for each member of the cluster, and only [`Life::step`] changes it. It knows the exits
//! that all shards hear of: each one in a cluster with services, and otherwise only those that a fault caused.

use super::World;
use lockstep_episode::{Action, Fault, FaultKey, Member};
use lockstep_record::FaultSource;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Of two that have a hand in the same thing, the later one here counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Author {
    Itself,
    /// A sweep or a search.
    Draw,
    File,
    Guest,
    Caller,
}

impl Author {
    pub fn of(fault: &Fault, source: FaultSource) -> Self {
        match source {
            FaultSource::Guest => Self::Guest,
            FaultSource::Episode if fault.drawn => Self::Draw,
            FaultSource::Episode if !fault.by_caller => Self::File,
            FaultSource::Episode | FaultSource::Caller => Self::Caller,
        }
    }

    /// Whether it asks for its faults as the run goes on.
    pub fn asks(self) -> bool {
        self >= Self::Guest
    }
}

/// When something began, and who asked for it.
pub type Origin = (u64, Author);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Machine {
    /// It is on from then, with no event.
    Due {
        start_ns: u64,
    },
    On,
    ShuttingDown {
        boots: bool,
        origin: Origin,
    },
    Off {
        by: Author,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// By its dependencies.
    Held,
    Running {
        since_ns: u64,
    },
    /// By its policy.
    Restarting {
        at_ns: u64,
    },
    /// By itself, or for somebody's signal.
    Exited {
        code: i32,
        by: Author,
    },
    /// With all the member's processes, so only a fault starts it again.
    Killed {
        by: Author,
    },
}

/// A fault that holds a member or some of its processes until it is undone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stop {
    pub action: Action,
    pub origin: Origin,
    /// Also those who asked for the same while it was in force.
    pub authors: BTreeSet<Author>,
    /// Those of all these faults.
    pub keys: Vec<FaultKey>,
}

pub enum Event<'a> {
    Fault(&'a Action, Author, Option<FaultKey>),
    /// Its kernel has switched itself off.
    WentOff {
        resets: bool,
    },
    /// Its dependencies are ready, or its policy's wait is over.
    Start,
    /// The command of one of its steps has exited with 0.
    StepEnded,
    /// That step's machine makes way for the next.
    NextMachine,
    Exited {
        code: i32,
        by_fault: bool,
        restart_ns: Option<u64>,
    },
    /// At that time, something other than a fault ended the stop of these processes.
    Resumed {
        process: &'a str,
        at_ns: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Life {
    machine: Machine,
    /// When it last lost power or was booted.
    switched_ns: u64,
    command: Command,
    /// Once it has completed, no fault starts it again.
    is_job: bool,
    /// When its command was first started, or is due to be.
    launch_ns: Option<u64>,
    /// When faults and resets have started its command again.
    restarts_ns: Vec<u64>,
    /// How often a fault or a power-off has ended all its processes.
    ends: u64,
    stops: Vec<Stop>,
    /// Who has signalled its processes since its command started.
    signaller: Author,
    /// A random fault has named it.
    has_met_draw: bool,
    /// How many of its steps have made way for the next machine.
    steps_done: u16,
    /// When all shards heard that the present one has succeeded.
    step_ended_ns: Option<u64>,
}

impl Stop {
    fn is_like(&self, action: &Action) -> bool {
        self.action == *action || self.action.leaves_off() && action.leaves_off()
    }
}

impl Life {
    pub fn new(member: &Member) -> Self {
        let (start_ns, is_held) = (member.start_ns, member.dependencies().next().is_some());
        Self {
            machine: Machine::Due { start_ns },
            switched_ns: 0,
            command: if is_held { Command::Held } else { Command::Running { since_ns: start_ns } },
            is_job: member.service.is_some() && !member.verdict,
            launch_ns: (!is_held).then_some(start_ns),
            restarts_ns: Vec::new(),
            ends: 0,
            stops: Vec::new(),
            signaller: Author::Itself,
            has_met_draw: false,
            steps_done: 0,
            step_ended_ns: None,
        }
    }

    /// One that has yet to start becomes that of another episode's member.
    pub fn go_on_as(&mut self, member: &Member) {
        *self = Self { has_met_draw: self.has_met_draw, ..Self::new(member) };
    }

    /// Gives the stops that have ended.
    pub fn step(&mut self, event: Event, now_ns: u64) -> Vec<Stop> {
        match event {
            Event::Fault(action, by, key) => {
                self.has_met_draw |= by == Author::Draw;
                if action.stops_or_starts() {
                    let ended = self.change_stops(action, by, key, now_ns);
                    self.obey(action, by, now_ns);
                    return ended;
                }
            }
            Event::WentOff { resets } => {
                let (boots, (_, by)) = self.shutdown().unwrap_or((resets, (now_ns, Author::Itself)));
                self.switch(boots, by, now_ns);
                return self.end_stops(|stop| boots || !stop.action.leaves_off());
            }
            Event::StepEnded => self.step_ended_ns = self.is_running().then_some(now_ns),
            Event::NextMachine => {
                self.steps_done += 1;
                self.switch(true, Author::Itself, now_ns);
                return self.end_stops(|_| true);
            }
            Event::Start => self.launch(now_ns),
            Event::Exited { code, by_fault, restart_ns } if self.is_running() => {
                let by = if by_fault { self.signaller } else { Author::Itself };
                self.command = restart_ns.map_or(Command::Exited { code, by }, |at_ns| Command::Restarting { at_ns });
            }
            Event::Exited { .. } => {}
            Event::Resumed { process, at_ns } => {
                let is_its = |stop: &Stop| matches!(&stop.action, Action::Signal(it) if it.process == process);
                return self.end_stops(|stop| is_its(stop) && stop.origin.0 <= at_ns);
            }
        }
        Vec::new()
    }

    fn end_stops(&mut self, ends: impl Fn(&Stop) -> bool) -> Vec<Stop> {
        self.stops.extract_if(.., |stop| ends(stop)).collect()
    }

    fn change_stops(&mut self, action: &Action, by: Author, key: Option<FaultKey>, now_ns: u64) -> Vec<Stop> {
        let reaches_it = match action {
            Action::Freeze { .. } | Action::Thaw { .. } => !matches!(self.machine, Machine::Off { .. }),
            Action::Crash { .. } if self.command == Command::Held => false,
            _ => self.is_powered(now_ns) || action.powers_on() || matches!(action, Action::Kill { .. }),
        };
        // Only the start of a shutdown signals its processes.
        let sends_nothing = matches!(action, Action::Shutdown(_)) && self.shutdown().is_some();
        let is_reached = |stop: &Stop| reaches_it && !(sends_nothing && matches!(stop.action, Action::Signal(_)));
        let ended = self.end_stops(|stop| is_reached(stop) && action.ends(&stop.action) && !stop.is_like(action));
        if let Some(same) = self.stops.iter_mut().find(|stop| stop.is_like(action)) {
            same.authors.insert(by);
            same.keys.extend(key);
        } else if reaches_it && action.undoing(0).is_some() {
            self.stops.push(Stop {
                action: action.clone(),
                origin: (now_ns, by),
                authors: [by].into(),
                keys: Vec::from_iter(key),
            });
        }
        ended
    }

    fn obey(&mut self, action: &Action, by: Author, now_ns: u64) {
        let is_powered = self.is_powered(now_ns);
        match action {
            Action::Kill { .. } => self.switch(false, by, now_ns),
            Action::Shutdown(shutdown) if is_powered => {
                let (since_ns, earlier) = self.shutdown().map_or((now_ns, by), |(_, origin)| origin);
                self.machine = Machine::ShuttingDown { boots: shutdown.reboots, origin: (since_ns, by.max(earlier)) };
            }
            _ if action.boots_anew() && is_powered => {
                self.switch(self.shutdown().is_none_or(|(boots, _)| boots), by, now_ns)
            }
            _ if action.powers_on() => self.switch(true, by, now_ns),
            Action::Crash { .. } if is_powered => self.end_command(false, by, now_ns),
            Action::Relaunch { .. } if is_powered => self.end_command(true, by, now_ns),
            Action::Signal(_) => self.signaller = self.signaller.max(by),
            Action::Restart { .. }
            | Action::Freeze { .. }
            | Action::Thaw { .. }
            | Action::Crash { .. }
            | Action::Relaunch { .. }
            | Action::Shutdown(_)
            | Action::Wipe(_)
            | Action::Readdress(_)
            | Action::Corrupt(_)
            | Action::Reset(_)
            | Action::Clock(_)
            | Action::Partition(_)
            | Action::Heal
            | Action::Link(_)
            | Action::Disk(_)
            | Action::Throttle(_)
            | Action::Lookup(_)
            | Action::Add(_)
            | Action::Remove(_)
            | Action::Run(_)
            | Action::Pods(_) => {}
        }
    }

    /// It loses power if it is on, and then `boots` or stays off.
    fn switch(&mut self, boots: bool, by: Author, now_ns: u64) {
        if self.is_before_start(now_ns) {
            self.launch_ns = None;
        }
        (self.machine, self.switched_ns) = (if boots { Machine::On } else { Machine::Off { by } }, now_ns);
        self.end_command(boots, by, now_ns);
    }

    fn end_command(&mut self, starts_again: bool, by: Author, now_ns: u64) {
        (self.ends, self.step_ended_ns) = (self.ends.saturating_add(1), None);
        self.restarts_ns.extend(starts_again.then_some(now_ns));
        match self.command {
            Command::Held => {}
            _ if starts_again && !self.has_completed() => self.launch(now_ns),
            Command::Exited { code: 0, by: Author::Itself } => {}
            _ => self.command = Command::Killed { by },
        }
    }

    fn launch(&mut self, now_ns: u64) {
        (self.command, self.signaller) = (Command::Running { since_ns: now_ns }, Author::Itself);
        self.launch_ns.get_or_insert(now_ns);
    }

    pub fn is_possible(&self, index: u16, members: usize) -> bool {
        self.stops.iter().all(|Stop { action, .. }| action.validate(members).is_ok() && action.member() == Some(index))
    }

    pub fn has_possible_steps(&self, member: &Member, now_ns: u64) -> bool {
        self.steps_done() + self.step_ended_ns.iter().len() <= member.steps.len() && self.step_ended_ns <= Some(now_ns)
    }

    pub fn machine(&self) -> Machine {
        self.machine
    }

    pub fn command(&self) -> Command {
        self.command
    }

    pub fn stops(&self) -> &[Stop] {
        &self.stops
    }

    pub fn launch_ns(&self) -> Option<u64> {
        self.launch_ns
    }

    pub fn signaller(&self) -> Author {
        self.signaller
    }

    pub fn has_met_draw(&self) -> bool {
        self.has_met_draw
    }

    pub fn steps_done(&self) -> usize {
        self.steps_done.into()
    }

    /// None while a fault keeps the member as it is.
    pub fn step_ended_ns(&self) -> Option<u64> {
        self.step_ended_ns.filter(|_| self.shutdown().is_none() && !self.is_down())
    }

    pub fn ends(&self) -> u64 {
        self.ends
    }

    pub fn restarts(&self) -> u32 {
        self.restarts_ns.len() as u32
    }

    /// When the run of its command that came after this many restarts gave way to the next.
    pub fn restart_ns(&self, restarts: u32) -> Option<u64> {
        self.restarts_ns.get(restarts as usize).copied()
    }

    pub fn has_launched(&self, now_ns: u64) -> bool {
        self.launch_ns.is_some_and(|launch_ns| launch_ns <= now_ns)
    }

    pub fn is_frozen_since_launch(&self) -> bool {
        self.stops
            .iter()
            .any(|stop| matches!(stop.action, Action::Freeze { .. }) && Some(stop.origin.0) <= self.launch_ns)
    }

    /// A power loss at the very time of its start comes first.
    pub fn is_before_start(&self, now_ns: u64) -> bool {
        matches!(self.machine, Machine::Due { start_ns } if start_ns >= now_ns)
    }

    pub fn is_powered(&self, now_ns: u64) -> bool {
        match self.machine {
            Machine::Due { start_ns } => start_ns <= now_ns,
            Machine::On | Machine::ShuttingDown { .. } => true,
            Machine::Off { .. } => false,
        }
    }

    /// Whether it has been on, with no new boot, ever since a time.
    pub fn is_on_since(&self, since_ns: u64) -> bool {
        self.is_powered(since_ns) && self.switched_ns <= since_ns
    }

    pub fn switched_ns(&self) -> u64 {
        self.switched_ns
    }

    /// If it is shutting down: whether it is to boot again, and how that began.
    pub fn shutdown(&self) -> Option<(bool, Origin)> {
        if let Machine::ShuttingDown { boots, origin } = self.machine { Some((boots, origin)) } else { None }
    }

    pub fn is_running(&self) -> bool {
        matches!(self.command, Command::Running { .. })
    }

    pub fn has_ended_by_itself(&self) -> bool {
        matches!(self.command, Command::Exited { by: Author::Itself, .. })
    }

    pub fn has_completed(&self) -> bool {
        self.is_job && self.command == Command::Exited { code: 0, by: Author::Itself }
    }

    /// Whether nothing can run in it until a fault has ended that.
    pub fn is_down(&self) -> bool {
        matches!(self.machine, Machine::Off { .. })
            || self.stops.iter().any(|stop| !matches!(stop.action, Action::Signal(_)))
    }

    /// Who ended its command before that had succeeded or failed, or has kept it from starting.
    pub fn killer(&self) -> Option<Author> {
        match (self.machine, self.command) {
            (Machine::Off { by }, _) | (_, Command::Killed { by }) => {
                self.stops.iter().flat_map(|stop| stop.authors.last().copied()).chain([by]).max()
            }
            (_, Command::Exited { code, by }) if code != 0 && by != Author::Itself => Some(by),
            _ => None,
        }
    }

    /// Who has taken away what an action might have found, unless the file could have foreseen that: a guest, a client or
    /// a draw. One who asks for the very stop that a draw has made gets what it asked for.
    pub fn holder(&self, action: &Action, asker: Author) -> Option<Author> {
        let stops = self.stops.iter().flat_map(|stop| Some((*stop.authors.last()?, stop.is_like(action))));
        let holders = stops.chain(self.shutdown().map(|(_, (_, by))| (by, false)));
        let counts = |(by, is_like): &(Author, bool)| by.asks() || *by == Author::Draw && !(*is_like && asker.asks());
        holders.filter(counts).map(|(by, _)| by).max()
    }
}

impl World {
    pub(super) fn life(&self, member: u16) -> &Life {
        &self.lives[usize::from(member)]
    }

    pub(super) fn step(&mut self, member: u16, event: Event, now_ns: u64) -> Vec<Stop> {
        self.collect_uptimes(now_ns);
        let (was_absent, command) = (self.is_absent(member), self.life(member).command);
        let ends_shutdown = matches!(event, Event::WentOff { .. }) && self.life(member).shutdown().is_some();
        if ends_shutdown || matches!(event, Event::Exited { by_fault: true, .. }) {
            self.note_effect(now_ns);
        }
        let ended = self.lives[usize::from(member)].step(event, now_ns);
        if self.life(member).is_running() && self.life(member).command != command {
            self.check_links_at_start(member);
        }
        if self.is_absent(member) != was_absent {
            self.tell_of_absence(member, now_ns);
        }
        if !ended.is_empty() {
            self.note_release(member, now_ns);
        }
        ended.iter().for_each(|stop| self.note_ended(&stop.action, now_ns));
        ended
    }

    /// All that have yet to be undone.
    pub(super) fn faults_in_force(&self) -> impl Iterator<Item = (&Action, Origin)> {
        self.plain_faults_in_force().map(|(action, origin, _)| (action, origin)).chain(self.aiming.in_force())
    }

    /// Those that a plain action undoes.
    pub(super) fn plain_faults_in_force(&self) -> impl Iterator<Item = (&Action, Origin, Option<FaultKey>)> {
        let stops = self.lives.iter().flat_map(|life| &life.stops);
        let conditions = self.in_force.noted().map(|(action, (origin, key))| (action, *origin, *key));
        conditions
            .filter(|(action, ..)| action.undoing(self.plan.episode.latency_ns).is_some())
            .chain(stops.map(|stop| (&stop.action, stop.origin, stop.keys.first().copied())))
    }
}
