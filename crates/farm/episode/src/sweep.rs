//! Generating faults by a sweep's rules, for its own branches and for a search.

use crate::{
    Action, Corrupt, Episode, Fault, InForce, Invalid, Signal, Signalling, SweepAim, Wipe, fault, limits, units,
};
use oorandom::Rand64;
use serde::{Deserialize, Serialize};

const MILLISECOND_NS: u64 = 1_000_000;
const SECOND_NS: u64 = 1000 * MILLISECOND_NS;
const MAX_FAULTS_PER_BRANCH: u16 = 100;
/// How often a fault is generated anew, if it would disturb one of the episode's own.
const MAX_DRAWS: usize = 1000;
const DEFAULT_GAP_NS: [u64; 2] = [0, 10 * SECOND_NS];

/// Which faults may be generated, and when.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Sweep {
    pub actions: Vec<SweepAction>,
    /// Whom to choose from, in rising order.
    pub members: Vec<u16>,
    /// Each fault hits all of those that are in one zone.
    #[serde(default)]
    pub by_zone: bool,
    /// The least and most size of a step of the date. Without it, that is `lasting_ns`.
    #[serde(default)]
    pub step_ns: Option<[u64; 2]>,
    /// That of shutdowns and reboots. Without it, each member's default.
    #[serde(default)]
    pub grace_ns: Option<u64>,
    /// How many faults a branch gets. Without it a sweep's gets one, and a search chooses.
    pub faults: Option<u16>,
    /// The most faults in force at once.
    pub overlap: u16,
    /// How many boots the branches grow from. Without it, that rises with their number.
    pub trunks: Option<u16>,
    /// The least and most time before each fault. Without it, up to 10 s.
    pub gap_ns: Option<[u64; 2]>,
    /// The least and most time until a fault is undone.
    pub lasting_ns: [u64; 2],
    /// The most delay that a link or a disk gains.
    pub delay_ns: u64,
    pub lose_unsynced: Option<bool>,
    /// That of its signals.
    #[serde(default)]
    pub expected: bool,
    /// Patterns of known failures' messages. A search counts those, and neither shrinks them nor fails for them.
    #[serde(default)]
    pub mute: Vec<String>,
    /// What `signal` and `port` are chosen from.
    #[serde(default)]
    pub processes: Vec<String>,
    #[serde(default)]
    pub ports: Vec<u16>,
    /// What `corrupt` and `cut` are chosen from.
    #[serde(default)]
    pub paths: Vec<String>,
    /// What faults of a disk are chosen for. Without any, that is the whole disk.
    #[serde(default)]
    pub disk_paths: Vec<String>,
    #[serde(default)]
    pub aim: SweepAim,
}

/// A kind of fault to generate. Those that last are undone later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum SweepAction {
    /// Power a member off, and restart it later.
    Kill,
    /// Restart a member at once.
    Restart,
    /// Kill a member's processes, and relaunch it later.
    Crash,
    /// Relaunch a member at once.
    Relaunch,
    /// Freeze a member, and thaw it later.
    Freeze,
    /// Split the members in two.
    Partition,
    /// Split the members in two, and lose only what one side sends.
    OneWay,
    /// Split the members in two, with one that reaches both sides.
    Bridge,
    /// Delay and lose one direction's packets.
    Link,
    /// Reorder one direction's packets.
    Jitter,
    /// Deliver some of one direction's packets twice.
    Duplicate,
    /// Limit one direction's bandwidth.
    Bandwidth,
    /// Slow a member's flushes.
    Disk,
    /// Fill a member's disk.
    Full,
    /// Fail some of a member's writes and flushes.
    Fail,
    /// Step a member's date forward.
    Clock,
    /// Slow a member's CPU.
    Throttle,
    /// Send one of `processes` KILL or TERM, or else STOP and later CONT.
    Signal,
    /// Split the members in two, for one of `ports` alone.
    Port,
    /// Give a member a blank disk, and boot it at once.
    Wipe,
    /// Flip bits in the files of one of `paths`.
    Corrupt,
    /// Truncate a file of one of `paths`.
    Cut,
    /// Slow a member's reads from its disk.
    Read,
    /// Slow a member's direct writes and flushes.
    Write,
    /// Fail some of a member's reads from its disk.
    FailReads,
    /// Hold up all that needs a member's disk.
    Stall,
    /// Step a member's date back.
    Behind,
    /// Make a member's date run fast or slow.
    Drift,
    /// Stop a member gracefully, and boot it later.
    Shutdown,
    /// Stop a member gracefully, and boot it as soon as it is off.
    Reboot,
    /// Delay the answers to a member's name lookups.
    SlowLookup,
    /// Fail a member's name lookups.
    FailLookup,
    /// Boot a member at once at another address.
    Readdress,
    /// Reset a member's open connections.
    Reset,
    /// Split the members in two, and refuse what would cross.
    Refuse,
    /// Split the members in two, for TCP alone.
    Tcp,
    /// Split the members in two, for UDP alone.
    Udp,
    /// Give one direction a smaller MTU.
    Mtu,
    /// The same, with no ICMP error for a packet that is too large.
    BlackHole,
    /// Make a member's disk read-only.
    ReadOnly,
    /// Run one of a member's own `actions`, and later its `undo`.
    Run,
    /// Delete one of `pods`.
    Delete,
    /// Evict one of `pods`.
    Evict,
    /// Drain the node of one of `pods`, and uncordon it later.
    Drain,
}

/// A fault together with its recovery action.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub start: Fault,
    pub end: Option<Fault>,
    /// The other members of the zone, to which the same happens.
    #[serde(default)]
    pub also: Vec<u16>,
}

/// What a kind of fault chooses from.
pub(crate) struct Draw<'a> {
    pub kind: SweepAction,
    /// The member that it is to hit.
    pub member: u16,
    pub sweep: &'a Sweep,
    pub random: &'a mut Rand64,
}

impl Draw<'_> {
    /// An action that names its members.
    pub fn plain(self) -> Action {
        use SweepAction::*;
        let (kind, member, draw) = (self.kind, self.member, self);
        match kind {
            Kill | Restart | Crash | Relaunch | Freeze => fault::outage::draw(draw),
            Partition | OneWay | Bridge | Port | Refuse | Tcp | Udp => fault::partition::draw(draw),
            Link | Jitter | Duplicate | Bandwidth | Mtu | BlackHole => fault::link::draw(draw),
            Disk | Full | Fail | Read | Write | FailReads | Stall | ReadOnly => fault::disk::draw(draw),
            Wipe => Action::Wipe(self::Wipe { member }),
            SlowLookup | FailLookup => fault::lookup::draw(draw),
            Readdress => Action::Readdress(fault::Readdress { member }),
            Reset => Action::Reset(fault::Reset { member, port: None }),
            Corrupt | Cut => fault::corrupt::draw(draw),
            Shutdown | Reboot => fault::shutdown::draw(draw),
            Clock | Behind | Drift => fault::clock::draw(draw),
            Throttle => fault::throttle::draw(draw),
            Signal => fault::signalling::draw(draw),
            Run | Delete | Evict | Drain => unreachable!("such a fault is always aimed"),
        }
    }

    pub fn others(&self) -> Vec<u16> {
        self.sweep.members.iter().copied().filter(|other| *other != self.member).collect()
    }

    pub fn below(&mut self, count: usize) -> usize {
        below(self.random, count)
    }

    pub fn one_of<'a, T>(&mut self, items: &'a [T]) -> &'a T {
        &items[self.below(items.len())]
    }

    pub fn percent(&mut self, least: u64, most: u64) -> f64 {
        self.random.rand_range(least..most + 1) as f64 / 100.0
    }

    pub fn delay_ns(&mut self) -> u64 {
        time_within(self.random, [0, self.sweep.delay_ns])
    }
}

impl SweepAction {
    /// The kind that generates such an action, and the members that it is known to hit. A recovery action has none.
    pub fn of(action: &Action, latency_ns: u64) -> Option<(Self, Vec<u16>)> {
        let kind = action.drawn_as()?;
        let is_sound = action.condition().is_some() && action.undoing(latency_ns).is_none();
        let hit = match action.plain() {
            Action::Partition(partition) => partition.cut_off(),
            _ => action.members().into_iter().take(1).collect(),
        };
        (!is_sound).then_some((kind, hit))
    }

    pub(crate) fn members_needed(self) -> usize {
        match self {
            Self::Bridge => 3,
            Self::Partition | Self::Port | Self::OneWay | Self::Refuse | Self::Tcp | Self::Udp => 2,
            _ if self.is_of_a_link() => 2,
            _ => 1,
        }
    }

    pub(crate) fn is_of_a_link(self) -> bool {
        matches!(self, Self::Link | Self::Jitter | Self::Duplicate | Self::Bandwidth | Self::Mtu | Self::BlackHole)
    }

    fn is_of_a_disk(self) -> bool {
        use SweepAction::*;
        matches!(self, Disk | Full | Fail | Read | Write | FailReads | Stall | ReadOnly)
    }
}

impl Span {
    pub fn new(start: Fault, end: Option<Fault>) -> Self {
        Self { start, end, also: Vec::new() }
    }

    /// Its start or its end, for each member that it hits.
    fn for_each_member<'a>(&'a self, fault: &'a Fault) -> impl Iterator<Item = Fault> {
        let for_other = |other: &u16| {
            let mut copy = fault.clone();
            copy.action.swap(fault.action.member()?, *other);
            Some(copy)
        };
        std::iter::once(fault.clone()).chain(self.also.iter().filter_map(for_other))
    }

    /// Its end, for each member of the zone.
    pub fn ends(&self) -> impl Iterator<Item = Fault> {
        self.end.iter().flat_map(|end| self.for_each_member(end))
    }

    /// Its start, for each member of the zone.
    pub fn starts(&self) -> impl Iterator<Item = Fault> {
        self.for_each_member(&self.start)
    }

    /// When it is undone, or when it happens if nothing undoes it.
    pub fn end_ns(&self) -> u64 {
        self.end.as_ref().unwrap_or(&self.start).at_ns
    }

    /// Whether it and the episode's own faults leave each other as they are.
    pub fn spares(&self, episode: &Episode) -> bool {
        self.for_each_member(&self.start).all(|start| self.is_apart(&start, episode))
    }

    /// An aimed fault may not choose the same member at all. So where one of two is aimed, only their starts and ends must
    /// keep apart, and the run has a random fault give way to one that is in force.
    fn is_apart(&self, start @ Fault { at_ns, action, .. }: &Fault, episode: &Episode) -> bool {
        if episode.hits_spared(action) {
            return false;
        } else if matches!(action, Action::Add(_)) {
            return true;
        }
        let mut in_force = InForce::default();
        for own in episode.faults.iter().take_while(|own| own.at_ns <= self.end_ns()) {
            if own.at_ns >= *at_ns && own.clashes_with(start) {
                return false;
            } else if own.aim.is_none() && start.aim.is_none() && own.action.target() == action.target() {
                in_force.apply(&own.action, ());
            }
        }
        !in_force.beside(action).any(|own| own.clashes_with(action))
    }

    /// Whether the run can keep it from the episode's own faults, since one of any two that may meet is aimed.
    fn may_give_way(&self, episode: &Episode) -> bool {
        let is_plain = |own: &Fault| own.aim.is_none() && own.clashes_with(&self.start);
        let may_meet = self.start.aim.is_none() && episode.faults.iter().any(is_plain);
        self.also.is_empty() && !may_meet && !episode.hits_spared(&self.start.action)
    }

    /// Joins each fault with its end. One that has no id is joined with a recovery action that has none, unless another
    /// fault has replaced it by then.
    pub fn pair(faults: &[Fault], latency_ns: u64) -> Vec<Self> {
        let mut spans = Vec::<Self>::new();
        for fault @ Fault { action, .. } in faults {
            let is_undone = |span: &Self| span.end.is_none() && action.undoes(&span.start.action, latency_ns);
            let is_own = |span: &&mut Self| span.end.is_none() && fault.is_end_of(&span.start);
            let is_last = |span: &&mut Self| match (&span.start.action, action) {
                _ if span.start.aim.is_some() => false,
                (Action::Add(_), _) | (_, Action::Remove(_)) => span.start.id.is_none() && is_undone(span),
                (earlier, _) => earlier.clashes_with(action),
            };
            let ended = match (fault.is_end, fault.id, &fault.aim) {
                (true, Some(_), _) => spans.iter_mut().rfind(is_own),
                (true, None, _) => spans.iter_mut().filter(|span| span.start.id.is_none()).find(is_own),
                (false, None, None) => {
                    spans.iter_mut().rfind(is_last).filter(|it| it.start.id.is_none() && is_undone(it))
                }
                (false, ..) => None,
            };
            match ended {
                Some(span) => span.end = Some(fault.clone()),
                None => spans.push(Self::new(fault.clone(), None)),
            }
        }
        spans
    }

    /// The faults of spans that are in the order of their starts, in time order.
    pub fn flatten<'a>(spans: impl IntoIterator<Item = &'a Self>) -> Vec<Fault> {
        let faults = spans.into_iter().flat_map(|span| {
            std::iter::once(&span.start).chain(&span.end).flat_map(|fault| span.for_each_member(fault))
        });
        let mut faults = Vec::from_iter(faults);
        faults.sort_by_key(|fault| fault.at_ns);
        faults
    }
}

impl Sweep {
    /// Every default, over the members that give no verdict and are no bystanders.
    pub fn new(episode: &Episode) -> Self {
        let members = (0..).zip(&episode.members).filter(|(_, member)| !member.verdict && !member.bystander);
        Self {
            actions: vec![SweepAction::Kill, SweepAction::Freeze, SweepAction::Partition],
            members: members.map(|(index, _)| index).collect(),
            by_zone: false,
            step_ns: None,
            grace_ns: None,
            faults: None,
            overlap: 1,
            trunks: None,
            gap_ns: None,
            lasting_ns: [SECOND_NS, 30 * SECOND_NS],
            delay_ns: 500 * MILLISECOND_NS,
            lose_unsynced: None,
            expected: false,
            mute: Vec::new(),
            processes: Vec::new(),
            ports: Vec::new(),
            paths: Vec::new(),
            disk_paths: Vec::new(),
            aim: SweepAim::default(),
        }
    }

    /// Leaves out the actions that need more members than there are.
    pub fn keep_possible_actions(&mut self, episode: &Episode) {
        let is_possible = |kind: &SweepAction| kind.members_needed() <= self.members_for(*kind, episode).len();
        self.actions = self.actions.iter().copied().filter(is_possible).collect();
    }

    /// Those of its members that are not exempt from a kind of fault.
    pub fn members_for(&self, kind: SweepAction, episode: &Episode) -> Vec<u16> {
        let is_open = |index: &u16| episode.members.get(usize::from(*index)).is_none_or(|it| !it.is_spared(kind));
        self.members.iter().copied().filter(is_open).collect()
    }

    pub fn gap_ns(&self) -> [u64; 2] {
        self.gap_ns.unwrap_or(DEFAULT_GAP_NS)
    }

    /// The longest that a branch's faults can go on for.
    pub fn reach_ns(&self) -> u64 {
        (self.gap_ns()[1] + self.lasting_ns[1]).saturating_mul(self.faults_per_branch().into())
    }

    /// With no action to generate, branches differ only in their randomness.
    pub(crate) fn faults_per_branch(&self) -> u16 {
        if self.actions.is_empty() { 0 } else { self.faults.unwrap_or(1) }
    }

    pub(crate) fn check(&self, episode: &Episode) -> Result<(), Invalid> {
        let refuse = |key, message: &str, help: &str| Err(Invalid::new(key, message, help));
        for (key, count) in [("faults", self.faults.unwrap_or(1)), ("overlap", self.overlap)] {
            if !(1..=MAX_FAULTS_PER_BRANCH).contains(&count) {
                return refuse(key, &format!("`{key}` is out of range"), &format!("use 1 to {MAX_FAULTS_PER_BRANCH}"));
            }
        }
        if self.trunks == Some(0) {
            return refuse("trunks", "`trunks` is zero", "use 1 or more, or remove it");
        }
        let needed = |kind: &SweepAction| if self.aim.pods.is_empty() { kind.members_needed() } else { 0 };
        let too_few = |kind: &SweepAction| self.members_for(*kind, episode).len() < needed(kind);
        if self.actions.iter().any(|kind| *kind != SweepAction::Run && too_few(kind)) {
            let help = "list more in `members`, or leave the network's faults out of `actions`";
            return refuse("members", "there are too few members to choose from", help);
        }
        let known = |member: &u16| usize::from(*member) < episode.members.len();
        if !self.members.is_sorted_by(|one, next| one < next) || !self.members.iter().all(known) {
            return refuse("members", "a sweep's members are unknown or out of order", "list their indexes, rising");
        }
        self.check_aim(episode)?;
        if self.by_zone && self.members.iter().all(|member| episode.members[usize::from(*member)].zone.is_none()) {
            return refuse(
                "by_zone",
                "none of the sweep's members has a `zone`",
                "give them some, or remove `by_zone`",
            );
        } else if self.actions.iter().any(|kind| self.firsts(*kind, episode).len() < needed(kind)) {
            return refuse(
                "by_zone",
                "there are too few zones to choose from",
                "leave the network's faults out of `actions`",
            );
        }
        if self.by_zone && self.actions.iter().any(|kind| kind.is_of_a_link()) {
            return refuse("by_zone", "link faults cannot be chosen by zone", "put them in a sweep of their own");
        }
        let lists = [
            ("signal", SweepAction::Signal, "processes", self.processes.len()),
            ("port", SweepAction::Port, "ports", self.ports.len()),
            ("corrupt", SweepAction::Corrupt, "paths", self.paths.len()),
            ("cut", SweepAction::Cut, "paths", self.paths.len()),
        ];
        for (name, action, key, count) in lists {
            if self.actions.contains(&action) && count == 0 {
                return refuse(
                    "actions",
                    &format!("`{name}` has nothing to choose from"),
                    &format!("list some in `{key}`"),
                );
            } else if count > 0 && !lists.iter().any(|(_, user, its, _)| *its == key && self.actions.contains(user)) {
                return refuse(key, &format!("`{key}` is not used"), &format!("add \"{name}\" to `actions`"));
            }
        }
        if self.ports.contains(&0) {
            return refuse("ports", "a port cannot be 0", "use the action `partition` to block every port");
        }
        for process in &self.processes {
            let action = Action::Signal(Signalling {
                member: self.members[0],
                process: process.clone(),
                signal: Signal::KILL,
                expected: false,
            });
            action.validate(episode.members.len()).or_else(|why| refuse("processes", &why.message, &why.help))?;
        }
        for path in &self.paths {
            let action = Action::Corrupt(Corrupt::one_bit(self.members[0], path));
            action.validate(episode.members.len()).or_else(|why| refuse("paths", &why.message, &why.help))?;
        }
        for path in &self.disk_paths {
            if !self.actions.iter().any(|kind| kind.is_of_a_disk()) {
                return refuse("disk_paths", "`disk_paths` is not used", "add \"disk\" or the like to `actions`");
            }
            let action = Action::Disk(fault::Disk { path: Some(path.clone()), ..Default::default() });
            action.validate(episode.members.len()).or_else(|why| refuse("disk_paths", &why.message, &why.help))?;
        }
        crate::mute::check(&self.mute, crate::mute::MAX_OF_SWEEP)?;
        let ranges = [
            ("gap", self.gap_ns()),
            ("lasting", self.lasting_ns),
            ("delay", [0, self.delay_ns]),
            ("step", self.step_ns.unwrap_or_default()),
        ];
        for (key, [least, most]) in ranges {
            if least > most || most > limits::MAX_DURATION_NS {
                return refuse(key, "the range is backwards or too long", "write the shorter time first");
            }
        }
        if episode.fork_at_ns.unwrap_or(0).saturating_add(self.reach_ns()) >= episode.limit_ns {
            let message =
                format!("the faults may go on for {}, past the limit", units::format_duration(self.reach_ns()));
            return refuse("faults", &message, "raise `limit`, or lower `faults`, `gap` or `lasting`");
        }
        Ok(())
    }

    /// Generates a fault to follow `earlier`, or to come after `from_ns`, unless the episode's own leave no room for one.
    pub fn draw(&self, random: &mut Rand64, earlier: &[Span], from_ns: u64, episode: &Episode) -> Option<Span> {
        let mut next_best = None;
        for _ in 0..if self.actions.is_empty() { 0 } else { MAX_DRAWS } {
            let member = self.members[below(random, self.members.len())];
            let fault = self.fault(random, member, episode);
            let at_ns = self.room_from_ns(earlier, &fault).max(from_ns) + time_within(random, self.gap_ns());
            let lasts = fault.end_at(0, episode.latency_ns).is_some();
            let end_ns = lasts.then(|| at_ns + time_within(random, self.lasting_ns));
            let span = self.span(earlier, Fault { at_ns, ..fault }, end_ns, episode);
            if span.spares(episode) {
                return Some(span);
            }
            next_best = next_best.or_else(|| span.may_give_way(episode).then_some(span));
        }
        next_best
    }

    /// A fault that it has generated to follow `earlier`, with its id and its end, for all the members that this hits.
    pub fn span(&self, earlier: &[Span], start: Fault, end_ns: Option<u64>, episode: &Episode) -> Span {
        let also =
            start.action.member().into_iter().flat_map(|member| self.hit_with(member, episode).skip(1)).collect();
        let others = earlier.iter().map(|span| &span.start).chain(&episode.faults).filter(|other| other.drawn);
        let start = Fault { id: end_ns.map(|_| Fault::next_id(others)), ..start };
        let end = end_ns.and_then(|end_ns| start.end_at(end_ns, episode.latency_ns));
        // Only the run can tell how long a shutdown lasts, and so whether there is room after one.
        let shuts_down = self.actions.iter().any(|kind| matches!(kind, SweepAction::Shutdown | SweepAction::Reboot));
        Span { start: Fault { overlap: shuts_down.then_some(self.overlap), ..start }, end, also }
    }

    /// From when a fault can follow `earlier`, with no more than `overlap` in force and none of them replaced.
    pub fn room_from_ns(&self, earlier: &[Span], fault: &Fault) -> u64 {
        let mut ends: Vec<_> = earlier.iter().map(Span::end_ns).collect();
        ends.sort_unstable();
        let one_too_many = ends.iter().rev().nth(usize::from(self.overlap) - 1).copied();
        // An aimed stop passes over the members that an earlier one holds.
        let passes_over =
            |earlier: &Fault| fault.aim.is_some() && [earlier, fault].iter().all(|it| it.action.stops_or_starts());
        let waits = earlier.iter().map(|span| match !passes_over(&span.start) && span.start.clashes_with(fault) {
            true => span.end_ns(),
            false => span.start.at_ns,
        });
        waits.chain(one_too_many).max().unwrap_or(0)
    }

    /// Generates a fault that hits this member, which must be one of `members`, or else is aimed. It has no time yet.
    ///
    /// If the file or a guest may set the same thing, it is added to that, so that its recovery action leaves what it found.
    pub fn fault(&self, random: &mut Rand64, member: u16, episode: &Episode) -> Fault {
        let kind = self.actions[below(random, self.actions.len())];
        let (members, member) = (self.firsts(kind, episode), self.first_with(member, episode));
        let member = if members.contains(&member) { member } else { members[below(random, members.len())] };
        if let Some(aimed) = self.aimed(random, kind, member, episode) {
            return aimed;
        }
        let narrowed = (members != self.members).then(|| Self { members, ..self.clone() });
        let mut action = Draw { kind, member, sweep: narrowed.as_ref().unwrap_or(self), random }.plain();
        if let Action::Partition(partition) = &mut action {
            for side in &mut partition.sides {
                *side = side.iter().flat_map(|member| self.hit_with(*member, episode)).collect();
            }
        }
        // Shrinking may turn a fault on another member, so any fault of the kind counts.
        let is_shared = episode.guest_faults || episode.faults.iter().any(|own| own.action.is_like(&action));
        match (action.condition().filter(|_| is_shared), &mut action) {
            (Some(condition), _) => return Fault::drawn(0, Action::Add(condition)),
            (None, Action::Link(link)) => link.latency_ns += episode.latency_ns,
            _ => {}
        }
        Fault::drawn(0, action)
    }
}

fn below(random: &mut Rand64, count: usize) -> usize {
    random.rand_range(0..count as u64) as usize
}

/// Steps are whole milliseconds where the range allows, so that a branch reads well when it is written out.
pub fn time_within(random: &mut Rand64, [least_ns, most_ns]: [u64; 2]) -> u64 {
    let step_ns = if most_ns - least_ns >= 10 * MILLISECOND_NS { MILLISECOND_NS } else { 1000 };
    least_ns + random.rand_range(0..(most_ns - least_ns) / step_ns + 1) * step_ns
}
