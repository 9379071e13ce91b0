//! From when a fault has members to act on.

use super::{
    super::{
        aiming::AsAsked,
        life::{Author, Life, Machine},
    },
    World,
};
use lockstep_device::NEVER;
use lockstep_episode::{Action, Fault, Member};
use std::collections::{BTreeMap, BTreeSet};

/// The time by which enough of an action's members have come: two that share no side, or else all.
fn enough_ns(action: &Action, time_ns: impl Fn(u16) -> Option<u64>) -> Option<u64> {
    let time_ns = |member: &u16| time_ns(*member).unwrap_or(NEVER);
    let enough_ns = match action.plain() {
        Action::Partition(partition) => {
            let mut sides = BTreeMap::<_, BTreeSet<_>>::new();
            for (nth, side) in partition.sides.iter().enumerate() {
                side.iter().for_each(|member| _ = sides.entry((time_ns(member), *member)).or_default().insert(nth));
            }
            let ((later_ns, _), _) =
                sides.iter().find(|(later, own)| sides.range(..**later).any(|(_, other)| other.is_disjoint(own)))?;
            *later_ns
        }
        other => other.members().iter().map(time_ns).max()?,
    };
    (enough_ns < NEVER).then_some(enough_ns)
}

impl Life {
    /// Since when a condition has had something to act on here. No file can foresee a guest's or a client's stop.
    fn up_ns(&self, condition: &Action) -> Option<u64> {
        let is_asked = self.holder(condition, Author::File).is_some_and(|by| by.asks());
        let is_down = match condition.plain() {
            Action::Throttle(_) => self.is_down(),
            _ => matches!(self.machine(), Machine::Off { .. }),
        };
        self.launch_ns().filter(|_| !is_down || is_asked).map(|launch_ns| launch_ns.max(self.switched_ns()))
    }
}

impl World {
    /// Whether it would do nothing even with all its members up.
    pub(in super::super) fn is_void_by_itself(action: &Action) -> bool {
        enough_ns(action, |_| Some(0)).is_none()
    }

    /// When they had started.
    pub(in super::super) fn reach_ns(&self, action: &Action) -> Option<u64> {
        enough_ns(action, |member| match action {
            Action::Kill { .. } => Some(self.plan.episode.members[usize::from(member)].start_ns),
            _ => self.life(member).launch_ns(),
        })
    }

    /// Since when they have been up, if they are. A fault of a whole table or zone needs only some of those.
    pub(super) fn up_ns(&self, fault @ Fault { action, drawn, .. }: &Fault, asked: Option<&AsAsked>) -> Option<u64> {
        let up_ns = |action: &Action| enough_ns(action, |member| self.life(member).up_ns(action));
        if up_ns(action).is_some() || matches!(action.plain(), Action::Partition(_)) {
            return up_ns(action);
        }
        let Fault { at_ns, aim, .. } = asked.map_or(fault, |asked| &asked.fault);
        let due = self.lineage.faults_from(*at_ns).iter().take_while(|it| it.at_ns == *at_ns);
        let alike = due.filter(|it| it.drawn == *drawn && it.action.name() == action.name() && it.aim == *aim);
        let alike = alike.map(|it| &it.action);
        if let Some((group, chosen)) = asked.and_then(|asked| Some((asked.fault.group()?, &asked.chosen))) {
            return alike.flat_map(|action| group.fill(action, chosen)).find_map(|sibling| up_ns(&sibling));
        }
        let named = BTreeSet::from_iter(alike.clone().flat_map(Action::members));
        let groups = Vec::from_iter(action.members().into_iter().map(|member| self.group_among(&named, member)));
        let is_sibling = |other: &&Action| other.members().iter().zip(&groups).all(|(it, group)| group.contains(it));
        alike.filter(is_sibling).filter_map(up_ns).min()
    }

    /// A member, with the others of its table and of its zone if those are all named.
    fn group_among(&self, named: &BTreeSet<u16>, member: u16) -> BTreeSet<u16> {
        let (members, own) = (&self.plan.episode.members, &self.plan.episode.members[usize::from(member)]);
        let whole = |is_in: &dyn Fn(&Member) -> bool| {
            let group = BTreeSet::from_iter((0..).zip(members).filter(|(_, it)| is_in(it)).map(|(index, _)| index));
            Some(group).filter(|group| group.is_subset(named))
        };
        let groups = [whole(&|it| it.table == own.table), whole(&|it| it.zone.is_some() && it.zone == own.zone)];
        groups.into_iter().flatten().flatten().chain([member]).collect()
    }
}
