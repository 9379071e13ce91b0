//! `partition` and `heal`.

use super::{Action, Kind, Target};
use crate::{
    Invalid, SweepAction,
    file::{FaultTable, Keys, Names, Problem},
    limits::MAX_MEMBERS,
    sweep::Draw,
    validate::require,
};
use serde::{Deserialize, Serialize};
use std::collections::HashSet;

/// Members that share a side reach each other, and members on none reach all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Partition {
    pub sides: Vec<Vec<u16>>,
    /// Lose only what a side sends to the sides after it.
    #[serde(default)]
    pub one_way: bool,
    /// Lose only TCP and UDP packets from or to this port.
    #[serde(default)]
    pub port: Option<u16>,
    /// End every other partition.
    #[serde(default)]
    pub replace: bool,
    /// Lose only packets of this protocol.
    #[serde(default)]
    pub protocol: Option<Protocol>,
    /// Tell the sender of each lost packet: TCP with a reset, and any other that the port is unreachable.
    #[serde(default)]
    pub refuse: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, schemars::JsonSchema)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Protocol {
    Tcp,
    Udp,
    Icmp,
}

/// Which packets a partition stops, and how. By default it drops all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Traffic {
    pub port: Option<u16>,
    pub protocol: Option<Protocol>,
    pub is_refused: bool,
}

pub struct Heal;

/// The actions of each such key that the table has.
pub fn read(table: &FaultTable, names: &Names) -> [Option<Result<Vec<Action>, Problem>>; 2] {
    let partition = table.partition.as_ref().map(|sides| {
        let sides = sides.iter().map(|side| names.many(side)).collect::<Result<_, _>>()?;
        let FaultTable { one_way, port, replace, protocol, refuse, .. } = *table;
        Ok(vec![Action::Partition(Partition { sides, one_way, port, replace, protocol, refuse })])
    });
    [partition, (table.heal == Some(true)).then(|| Ok(vec![Action::Heal]))]
}

/// Two sides. One has the member, and at most half of all.
pub fn draw(mut draw: Draw) -> Action {
    let (mut side, mut rest) = (vec![draw.member], draw.others());
    let bridge = (draw.kind == SweepAction::Bridge).then(|| rest.remove(draw.below(rest.len())));
    let port = (draw.kind == SweepAction::Port).then(|| *draw.one_of(&draw.sweep.ports));
    for _ in 0..draw.below(rest.len().div_ceil(2)) {
        side.push(rest.remove(draw.below(rest.len())));
    }
    side.sort_unstable();
    let (mut sides, one_way) = (vec![side, rest], draw.kind == SweepAction::OneWay);
    sides.iter_mut().for_each(|side| side.extend(bridge));
    if one_way {
        sides.rotate_left(draw.below(2));
    }
    let protocol = match draw.kind {
        SweepAction::Tcp => Some(Protocol::Tcp),
        SweepAction::Udp => Some(Protocol::Udp),
        _ => None,
    };
    let refuse = draw.kind == SweepAction::Refuse;
    Action::Partition(Partition { sides, one_way, port, replace: false, protocol, refuse })
}

impl Partition {
    pub fn traffic(&self) -> Traffic {
        Traffic { port: self.port, protocol: self.protocol, is_refused: self.refuse }
    }

    fn is_bridge(&self, member: &u16) -> bool {
        self.sides.iter().all(|side| side.contains(member))
    }

    /// The members of its smallest side, but for bridges.
    pub(crate) fn cut_off(&self) -> Vec<u16> {
        let smallest = self.sides.iter().min_by_key(|side| side.len());
        smallest.into_iter().flatten().copied().filter(|member| !self.is_bridge(member)).collect()
    }
}

impl Kind for Partition {
    fn name(&self) -> &'static str {
        "partition"
    }

    fn write(&self, keys: &mut Keys, members: &[String]) {
        let named = |side: &Vec<u16>| Vec::from_iter(side.iter().map(|member| &*members[usize::from(*member)]));
        keys.set("partition", Vec::from_iter(self.sides.iter().map(named)));
        keys.set_if(self.one_way, "one_way", true);
        keys.set_some("port", self.port.map(i64::from));
        keys.set_word("protocol", self.protocol);
        keys.set_if(self.refuse, "refuse", true);
        keys.set_if(self.replace, "replace", true);
    }

    fn check(&self) -> Result<(), Invalid> {
        let Self { sides, port, .. } = self;
        require!(*port != Some(0), "port", "`port` cannot be 0", "leave it out to block every port");
        require!(
            port.is_none() || self.protocol != Some(Protocol::Icmp),
            "port",
            "ICMP has no ports",
            "remove `port` or `protocol`"
        );
        require!(
            (2..=MAX_MEMBERS).contains(&sides.len()) && sides.iter().all(|side| !side.is_empty()),
            "partition",
            "a partition needs from 2 to {MAX_MEMBERS} sides, none of them empty",
            "write partition = [[\"a\", \"b\"], [\"c\"]]; members on no side reach all"
        );
        let sets: Vec<HashSet<u16>> = sides.iter().map(|side| side.iter().copied().collect()).collect();
        require!(
            sides.iter().zip(&sets).all(|(side, set)| side.len() == set.len()),
            "partition",
            "a member is listed twice on one side",
            "list it once; a table's name stands for all its members"
        );
        let everyone: HashSet<u16> = sides.concat().into_iter().collect();
        require!(
            !sets.contains(&everyone),
            "partition",
            "one side holds every member of the others, so the partition separates nothing",
            "members that share a side reach each other"
        );
        Ok(())
    }

    fn target(&self) -> Option<Target> {
        Some(Target::Network)
    }

    fn undoing(&self, _: u64) -> Option<Action> {
        Some(Action::Heal)
    }

    fn drawn_as(&self) -> Option<SweepAction> {
        Some(match self {
            Self { port: Some(_), .. } => SweepAction::Port,
            Self { refuse: true, .. } => SweepAction::Refuse,
            Self { protocol: Some(Protocol::Tcp), .. } => SweepAction::Tcp,
            Self { protocol: Some(Protocol::Udp), .. } => SweepAction::Udp,
            Self { one_way: true, .. } => SweepAction::OneWay,
            _ if self.sides.first()?.iter().any(|member| self.is_bridge(member)) => SweepAction::Bridge,
            _ => SweepAction::Partition,
        })
    }
}

impl Kind for Heal {
    fn name(&self) -> &'static str {
        "heal"
    }

    fn write(&self, keys: &mut Keys, _: &[String]) {
        keys.set("heal", true);
    }

    fn target(&self) -> Option<Target> {
        Some(Target::Network)
    }

    fn undoing(&self, _: u64) -> Option<Action> {
        None
    }

    fn drawn_as(&self) -> Option<SweepAction> {
        None
    }
}
