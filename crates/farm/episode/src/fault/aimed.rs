//! Faults whose targets are chosen when they come due: some of a group of members, or pods.

use super::{Action, Partition};
use crate::{Invalid, Pick, SweepAction, file::Keys, limits::MAX_FAULTS, roles::check_name, validate::require};
use serde::{Deserialize, Serialize};

/// In the action of an aimed fault, the index that stands for each member that is chosen.
pub const CHOSEN: u16 = 30_000;
/// The one that stands for each of the rest of the group.
pub const OTHERS: u16 = CHOSEN + 1;

/// How a fault's targets are chosen when it comes due.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Aim {
    /// A fault for pods has none.
    pub group: Option<Group>,
    /// It alone decides among equals, so a fault that is moved keeps its targets. Without it, the run's seed does.
    pub seed: Option<u32>,
}

/// The members to choose from, and how.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub pick: Pick,
    /// Those that can be chosen.
    pub among: Vec<u16>,
    /// Those that cannot have the role, and so are always among the others.
    #[serde(default)]
    pub rest: Vec<u16>,
}

impl Aim {
    /// It keeps the rest of its group only if one of the actions has others.
    pub(crate) fn new(mut group: Option<Group>, seed: Option<u32>, actions: &[Action]) -> Box<Self> {
        if !actions.iter().any(|action| action.places().contains(&OTHERS)) {
            group.iter_mut().for_each(|group| group.rest.clear());
        }
        Box::new(Self { group, seed })
    }

    pub(super) fn check(&self, action: &Action) -> Result<(), Invalid> {
        match &self.group {
            Some(group) => group.check().and_then(|()| group.check_action(action))?,
            None => require!(matches!(action, Action::Pods(_)), "fault", "the aim has no `group`", "give it one"),
        }
        action.ask(|kind| kind.check())
    }

    pub(super) fn write(&self, action: &Action, keys: &mut Keys, members: &[String]) {
        match &self.group {
            Some(group) => {
                let chosen = match (action, &group.among[..]) {
                    (Action::Run(_), [member]) if group.pick == Pick::ALL => members[usize::from(*member)].clone(),
                    _ => group.phrase(members),
                };
                let (names, next) = ([members, &[chosen, "others".into()]].concat(), members.len() as u16);
                action.with(CHOSEN, next).with(OTHERS, next + 1).write(keys, &names);
            }
            None => action.write(keys, members),
        }
        keys.set_some("seed", self.seed.map(i64::from));
    }
}

impl Group {
    pub fn all(&self) -> impl Iterator<Item = u16> {
        self.among.iter().chain(&self.rest).copied()
    }

    /// As a file names it.
    fn phrase(&self, members: &[String]) -> String {
        let all = Vec::from_iter(self.all().map(|member| &*members[usize::from(member)]));
        format!("{} of {}", self.pick, all.join(", "))
    }

    /// The fewest that it chooses if all are up.
    pub(crate) fn least_chosen(&self) -> usize {
        if self.pick.role.is_some() { 1 } else { self.pick.portion.of(self.among.len()) }
    }

    /// How many links join those to the others.
    pub(crate) fn links(&self) -> usize {
        self.least_chosen() * self.all().count().saturating_sub(self.least_chosen())
    }

    /// An aimed fault may come to no more plain ones than a file may have.
    pub(crate) fn check_size(&self, actions: &[Action]) -> Result<(), Invalid> {
        let size = |action: &Action| match action {
            Action::Link(_) if action.places().contains(&OTHERS) => self.links(),
            _ => self.least_chosen(),
        };
        let count: usize = actions.iter().map(size).sum();
        require!(
            count <= MAX_FAULTS,
            "fault",
            "this fault comes to {count} faults, and the most is {MAX_FAULTS}",
            "choose fewer members, or use a `partition`"
        );
        Ok(())
    }

    /// What a fault's action comes to once these are chosen. A condition is added, so that its end leaves all others.
    pub fn fill(&self, action: &Action, chosen: &[u16]) -> Vec<Action> {
        let others = Vec::from_iter(self.all().filter(|member| !chosen.contains(member)));
        let mut actions = vec![action.clone()];
        if let Action::Partition(Partition { sides, .. }) = &mut actions[0] {
            for side in sides {
                let is_theirs = side.contains(&CHOSEN);
                *side = side.iter().flat_map(|it| if *it == OTHERS { others.clone() } else { vec![*it] }).collect();
                side.retain(|member| *member != CHOSEN && !chosen.contains(member));
                side.extend(chosen.iter().filter(|_| is_theirs));
                side.sort_unstable();
                side.dedup();
            }
        }
        for (place, members) in [(CHOSEN, chosen), (OTHERS, &others)] {
            let each = |action: Action| match action.places().contains(&place) {
                true => members.iter().map(|member| action.with(place, *member)).collect(),
                false => vec![action],
            };
            actions = actions.into_iter().flat_map(each).collect();
        }
        actions.retain(|action| action.ask(|kind| kind.check()).is_ok());
        actions.into_iter().map(|action| action.condition().map_or(action, Action::Add)).collect()
    }

    fn check(&self) -> Result<(), Invalid> {
        let (Pick { portion, role }, count) = (&self.pick, self.among.len());
        role.iter().try_for_each(|role| check_name("fault", role))?;
        require!(
            count > 0 && std::collections::BTreeSet::from_iter(self.all()).len() == count + self.rest.len(),
            "fault",
            "the group to choose from is empty, or has a member twice",
            "name each once"
        );
        require!(portion.of(count) > 0, "fault", "{count} member(s) have no minority", "name at least three");
        Ok(())
    }

    fn check_action(&self, action: &Action) -> Result<(), Invalid> {
        let (name, named) = (action.name(), action.places());
        require!(
            !matches!(action, Action::Add(_) | Action::Remove(_))
                && !matches!(action, Action::Partition(Partition { replace: true, .. }))
                && SweepAction::of(action, 0).is_some()
                && named.contains(&CHOSEN),
            "fault",
            "this `{name}` cannot choose its target when it comes due",
            "to end a fault that did, give that a `lasting`, or repeat it with `remove = true`"
        );
        let takes_all = self.pick.role.is_none() && self.least_chosen() == self.all().count();
        require!(
            !takes_all || !named.contains(&OTHERS),
            "fault",
            "the whole group is chosen, which leaves no others",
            "choose fewer, or name the other members"
        );
        require!(
            matches!(action, Action::Partition(_)) || named.iter().all(|member| !self.among.contains(member)),
            "fault",
            "this `{name}` names a member that may be chosen too",
            "write \"others\" for the rest of the group"
        );
        Ok(())
    }
}

impl Action {
    pub(super) fn with(&self, place: u16, member: u16) -> Self {
        let mut copy = self.clone();
        copy.members_mut().into_iter().filter(|it| **it == place).for_each(|it| *it = member);
        copy
    }

    /// Whether an aimed fault with this action stays in force until it is ended.
    pub(super) fn lasts_if_aimed(&self, latency_ns: u64) -> bool {
        matches!(self, Self::Run(run) if run.lasts)
            || matches!(self, Self::Pods(pods) if pods.action.lasts())
            || self.condition().is_some()
            || self.undoing(latency_ns).is_some()
    }
}
