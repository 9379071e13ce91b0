//! Resolved faults. Each kind has a module here, with its syntax, its checks, and how it is generated and undone.

pub(crate) mod aimed;
pub(crate) mod clock;
pub(crate) mod corrupt;
pub(crate) mod disk;
mod in_force;
pub(crate) mod link;
pub(crate) mod lookup;
pub(crate) mod outage;
pub(crate) mod partition;
pub(crate) mod pick;
mod planned;
pub(crate) mod pods;
mod readdress;
mod reset;
pub(crate) mod run;
pub(crate) mod shutdown;
pub(crate) mod signalling;
mod stored;
pub(crate) mod throttle;
mod wipe;

pub use clock::Clock;
pub use corrupt::Corrupt;
pub use disk::Disk;
pub use in_force::InForce;
pub use link::Link;
pub use lookup::{Lookup, LookupError};
pub use partition::{Partition, Protocol, Traffic};
pub use planned::{Fault, FaultKey, FaultLine, RUNS_OWN_IDS};
pub use readdress::Readdress;
pub use reset::Reset;
pub use run::Run;
pub use shutdown::Shutdown;
pub use signalling::Signalling;
pub use throttle::Throttle;
pub use wipe::Wipe;

use crate::{CHOSEN, Invalid, OTHERS, Pods, SweepAction, file::Keys, validate::require};
use serde::{Deserialize, Serialize};

/// What a fault does. Members are given by index. In an aimed fault, 30000 stands for each member that is chosen, and
/// 30001 for each of the rest of the group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    /// A power loss.
    Kill {
        member: u16,
        /// Drop all writes that Linux has not yet written back, or keep them all. Without it, the seed chooses.
        lose_unsynced: Option<bool>,
    },
    /// A power loss if the member is on, then a boot on the same disk.
    Restart {
        member: u16,
        lose_unsynced: Option<bool>,
    },
    Freeze {
        member: u16,
    },
    Thaw {
        member: u16,
    },
    /// Holds beside any earlier partitions, unless it replaces them.
    Partition(Partition),
    /// Ends every partition. Link settings stay.
    Heal,
    /// Replaces one direction's conditions.
    Link(Link),
    /// Replaces the conditions of the member's disk.
    Disk(Disk),
    /// Kills the member's processes. Its kernel stays up, so peers get resets and no write is lost.
    Crash {
        member: u16,
    },
    /// Kills the member's processes if it has any, and starts its command again.
    Relaunch {
        member: u16,
    },
    Clock(Clock),
    Throttle(Throttle),
    Signal(Signalling),
    /// Lays a condition over whatever else is in force, and replaces nothing.
    Add(Condition),
    /// Takes away a condition that was added, and leaves the others.
    Remove(Condition),
    Wipe(Wipe),
    Corrupt(Corrupt),
    Shutdown(Shutdown),
    /// Replaces what becomes of the member's name lookups.
    Lookup(Lookup),
    Reset(Reset),
    Readdress(Readdress),
    Run(Run),
    Pods(Box<Pods>),
}

/// A fault of which several can be in force in one place.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Condition {
    Partition(Partition),
    Link(Link),
    Disk(Disk),
    Throttle(Throttle),
    Lookup(Lookup),
}

/// What a kind of fault says of itself.
pub(crate) trait Kind {
    /// Its key in an episode file.
    fn name(&self) -> &'static str;

    /// Writes the keys that read back to it.
    fn write(&self, keys: &mut Keys, members: &[String]);

    fn check(&self) -> Result<(), Invalid> {
        Ok(())
    }

    /// What it sets, unless it leaves nothing that another fault could change.
    fn target(&self) -> Option<Target>;

    /// The action that ends it, if it lasts. `latency_ns` is the episode's.
    fn undoing(&self, latency_ns: u64) -> Option<Action>;

    /// Which of a sweep's actions generates such a fault.
    fn drawn_as(&self) -> Option<SweepAction>;
}

/// Faults can end each other only if they have the same one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Target {
    Network,
    Link(u16, u16),
    Disk(u16),
    Cpu(u16),
    /// Whether a member and its processes run.
    Running(u16),
    Drift(u16),
    Lookups(u16),
    /// One path of a disk, by its hash.
    Path(u16, [u8; 16]),
}

impl From<Condition> for Action {
    fn from(condition: Condition) -> Self {
        match condition {
            Condition::Partition(it) => Self::Partition(it),
            Condition::Link(it) => Self::Link(it),
            Condition::Disk(it) => Self::Disk(it),
            Condition::Throttle(it) => Self::Throttle(it),
            Condition::Lookup(it) => Self::Lookup(it),
        }
    }
}

impl Action {
    fn ask<T>(&self, question: impl FnOnce(&dyn Kind) -> T) -> T {
        match self {
            Self::Kill { member, .. }
            | Self::Restart { member, .. }
            | Self::Freeze { member }
            | Self::Thaw { member }
            | Self::Crash { member }
            | Self::Relaunch { member } => question(&outage::Outage { member: *member, action: self }),
            Self::Partition(it) => question(it),
            Self::Heal => question(&partition::Heal),
            Self::Link(it) => question(it),
            Self::Disk(it) => question(it),
            Self::Clock(it) => question(it),
            Self::Throttle(it) => question(it),
            Self::Signal(it) => question(it),
            Self::Wipe(it) => question(it),
            Self::Corrupt(it) => question(it),
            Self::Shutdown(it) => question(it),
            Self::Lookup(it) => question(it),
            Self::Reset(it) => question(it),
            Self::Readdress(it) => question(it),
            Self::Run(it) => question(it),
            Self::Pods(it) => question(&**it),
            Self::Add(_) | Self::Remove(_) => self.plain().ask(question),
        }
    }

    fn members_mut(&mut self) -> Vec<&mut u16> {
        match self {
            Self::Kill { member, .. }
            | Self::Restart { member, .. }
            | Self::Freeze { member }
            | Self::Thaw { member }
            | Self::Crash { member }
            | Self::Relaunch { member }
            | Self::Disk(Disk { member, .. })
            | Self::Clock(Clock { member, .. })
            | Self::Throttle(Throttle { member, .. })
            | Self::Wipe(Wipe { member })
            | Self::Run(Run { member, .. })
            | Self::Lookup(Lookup { member, .. })
            | Self::Reset(Reset { member, .. })
            | Self::Readdress(Readdress { member })
            | Self::Corrupt(Corrupt { member, .. })
            | Self::Shutdown(Shutdown { member, .. })
            | Self::Signal(Signalling { member, .. }) => vec![member],
            Self::Partition(it) => it.sides.iter_mut().flatten().collect(),
            Self::Link(it) => vec![&mut it.from, &mut it.to],
            Self::Heal | Self::Pods(_) => Vec::new(),
            Self::Add(condition) | Self::Remove(condition) => match condition {
                Condition::Partition(it) => it.sides.iter_mut().flatten().collect(),
                Condition::Link(it) => vec![&mut it.from, &mut it.to],
                Condition::Disk(Disk { member, .. })
                | Condition::Throttle(Throttle { member, .. })
                | Condition::Lookup(Lookup { member, .. }) => vec![member],
            },
        }
    }

    /// The same as a condition that could be added, if it is one.
    pub fn condition(&self) -> Option<Condition> {
        match self.clone() {
            Self::Partition(it) => Some(Condition::Partition(it)),
            Self::Link(it) => Some(Condition::Link(it)),
            Self::Disk(it) => Some(Condition::Disk(it)),
            Self::Throttle(it) => Some(Condition::Throttle(it)),
            Self::Lookup(it) => Some(Condition::Lookup(it)),
            Self::Kill { .. }
            | Self::Restart { .. }
            | Self::Freeze { .. }
            | Self::Thaw { .. }
            | Self::Crash { .. }
            | Self::Relaunch { .. }
            | Self::Shutdown(_)
            | Self::Signal(_)
            | Self::Wipe(_)
            | Self::Readdress(_)
            | Self::Corrupt(_)
            | Self::Reset(_)
            | Self::Clock(_)
            | Self::Heal
            | Self::Add(_)
            | Self::Remove(_)
            | Self::Run(_)
            | Self::Pods(_) => None,
        }
    }

    /// What it adds or removes, or else itself.
    pub fn plain(&self) -> Self {
        match self.clone() {
            Self::Add(condition) | Self::Remove(condition) => condition.into(),
            plain => plain,
        }
    }

    /// Its key in an episode file.
    pub fn name(&self) -> &'static str {
        self.ask(|kind| kind.name())
    }

    pub(crate) fn target(&self) -> Option<Target> {
        self.ask(|kind| kind.target())
    }

    pub(crate) fn drawn_as(&self) -> Option<SweepAction> {
        self.ask(|kind| kind.drawn_as()).filter(|_| !matches!(self, Self::Remove(_)))
    }

    pub(crate) fn write(&self, keys: &mut Keys, members: &[String]) {
        self.ask(|kind| kind.write(keys, members));
        keys.set_if(matches!(self, Self::Add(_)), "add", true);
        keys.set_if(matches!(self, Self::Remove(_)), "remove", true);
    }

    /// Checks an action that is not aimed, for a cluster of this many members.
    pub fn validate(&self, members: usize) -> Result<(), Invalid> {
        let name = self.name();
        require!(!matches!(self, Self::Run(_) | Self::Pods(_)), "fault", "this `{name}` has no `aim`", "give it one");
        self.ask(|kind| kind.check()).and_then(|()| check_members(self.places(), members))
    }

    /// The member that it acts on, unless it acts on the network or has yet to choose.
    pub fn member(&self) -> Option<u16> {
        let member = match self.target() {
            Some(Target::Network | Target::Link(..)) => None,
            Some(Target::Disk(member) | Target::Cpu(member) | Target::Running(member) | Target::Drift(member)) => {
                Some(member)
            }
            Some(Target::Lookups(member) | Target::Path(member, _)) => Some(member),
            None => self.members().pop(),
        };
        member.filter(is_member)
    }

    /// Whether it is about the running of a member or of its processes.
    pub fn stops_or_starts(&self) -> bool {
        matches!(self.target(), Some(Target::Running(_)))
    }

    /// Whether it names a process, a file or a connection, so that only the member's kernel can say if there is any.
    pub fn names_what_it_needs(&self) -> bool {
        matches!(self, Self::Signal(_) | Self::Corrupt(_) | Self::Reset(_))
    }

    /// Whether it had to find a process, a file or a request of the disk in format 3 too.
    pub fn always_needed_a_find(&self) -> bool {
        self.names_what_it_needs() || matches!(self.plain(), Self::Disk(disk) if disk.awaits_request())
    }

    /// Whether it boots a member that is off.
    pub fn powers_on(&self) -> bool {
        matches!(self, Self::Restart { .. } | Self::Shutdown(Shutdown { reboots: true, .. }))
    }

    /// Whether it has a member that is on lose power and boot at once, and leaves one that is off as it is.
    pub fn boots_anew(&self) -> bool {
        matches!(self, Self::Wipe(_) | Self::Readdress(_))
    }

    /// Whether it ends an earlier stop of the same member.
    pub fn ends(&self, stop: &Self) -> bool {
        self.stops_or_starts() && outage::ends(self, stop)
    }

    pub fn leaves_off(&self) -> bool {
        matches!(self, Self::Kill { .. } | Self::Shutdown(Shutdown { reboots: false, .. }))
    }

    /// Every member that it names.
    pub fn members(&self) -> Vec<u16> {
        self.places().into_iter().filter(is_member).collect()
    }

    /// The same, with the indexes that stand for members which are yet to be chosen.
    pub(crate) fn places(&self) -> Vec<u16> {
        self.clone().members_mut().into_iter().map(|member| *member).collect()
    }

    /// Makes two members change places.
    pub fn swap(&mut self, one: u16, other: u16) {
        swap(self.members_mut(), one, other);
    }

    /// The action that ends this one, if it lasts. `latency_ns` is the episode's.
    pub fn undoing(&self, latency_ns: u64) -> Option<Self> {
        match self {
            Self::Add(condition) => Some(Self::Remove(condition.clone())),
            Self::Remove(_) => None,
            _ => self.ask(|kind| kind.undoing(latency_ns)).filter(|undoing| undoing != self),
        }
    }

    /// Whether both set the same kind of thing, for whichever members.
    pub(crate) fn is_like(&self, other: &Self) -> bool {
        let [one, other] = [self, other].map(|action| action.target().as_ref().map(std::mem::discriminant));
        one == other
    }

    /// Whether both set the same thing.
    pub fn clashes_with(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Signal(one), Self::Signal(other)) if one.process != other.process => false,
            _ => self.target().is_some_and(|target| other.target() == Some(target)),
        }
    }

    /// Whether this action is the recovery action of an earlier one. `latency_ns` is the episode's.
    pub fn undoes(&self, earlier: &Self, latency_ns: u64) -> bool {
        match self.powers_on() && (earlier.leaves_off() || matches!(earlier, Self::Crash { .. })) {
            true => self.member() == earlier.member(),
            false => earlier.undoing(latency_ns).as_ref() == Some(self),
        }
    }

    /// Whether it would have done nothing at all, if this ended it at once.
    pub fn needs_time(&self, end: &Self, latency_ns: u64) -> bool {
        let is_state = matches!(self, Self::Freeze { .. } | Self::Clock(_))
            || matches!(self, Self::Signal(_)) && end.undoes(self, latency_ns)
            || self.plain().condition().is_some();
        is_state && self.undoing(latency_ns).is_some()
    }

    /// Whether it ends some of an earlier fault as a side effect, which whoever wrote it may not expect.
    pub fn overrides(&self, earlier: &Self, latency_ns: u64) -> bool {
        let drops = |earlier: &[bool], later: &[bool]| {
            later.contains(&true) && earlier.iter().zip(later).any(|(had, has)| *had && !has)
        };
        match (earlier, self) {
            (Self::Link(earlier), Self::Link(later)) => drops(&earlier.flaws(latency_ns), &later.flaws(latency_ns)),
            (Self::Disk(earlier), Self::Disk(later)) => drops(&earlier.flaws(), &later.flaws()),
            (Self::Lookup(earlier), Self::Lookup(later)) => drops(&earlier.flaws(), &later.flaws()),
            (Self::Add(_) | Self::Freeze { .. }, _) => !self.undoes(earlier, latency_ns),
            _ => false,
        }
    }
}

fn is_member(place: &u16) -> bool {
    ![CHOSEN, OTHERS].contains(place)
}

fn swap<'a>(members: impl IntoIterator<Item = &'a mut u16>, one: u16, other: u16) {
    for member in members.into_iter().filter(|member| [one, other].contains(member)) {
        *member = if *member == one { other } else { one };
    }
}

fn check_members(named: Vec<u16>, members: usize) -> Result<(), Invalid> {
    for index in named {
        require!(usize::from(index) < members, "fault", "there is no member {index}", "use an index below {members}");
    }
    Ok(())
}

/// The share of events that at least one of two faults hits.
fn either_share(one: f64, other: f64) -> f64 {
    (one + other - one * other).min(1.0)
}
