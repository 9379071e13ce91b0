//! Faults whose targets are chosen when they come due: some of a group of members, or pods.

use super::{Action, Kind, Partition, Target};
use crate::{
    Invalid, OwnAction, Pick, Pods, SweepAction,
    file::{At, Keys},
    roles::check_name,
    validate::require,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// In the action of an aimed fault, the index that stands for each member that is chosen.
pub const CHOSEN: u16 = 30_000;
/// The one that stands for each of the rest of the group.
pub const OTHERS: u16 = CHOSEN + 1;

/// A fault whose targets are chosen when it comes due.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Aimed {
    pub at: Quarry,
    /// It alone decides among equals, so a fault that is moved keeps its targets. Without it, the run's seed does.
    pub seed: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Quarry {
    Members { group: Group, deed: Deed },
    Pods(Pods),
}

/// The members to choose from, and how.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub pick: Pick,
    pub among: Vec<u16>,
}

/// What happens to the members that are chosen.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Deed {
    /// In it, the index 30000 stands for them, and 30001 for the rest of the group.
    #[cfg_attr(feature = "openapi", schema(no_recursion))]
    Fault(Action),
    /// One of their own `actions`. It lasts if that has an `undo`.
    Run { name: String, lasts: bool },
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RunTable {
    pub member: At<String>,
    /// The name of one of its `actions`.
    pub action: At<String>,
}

impl Aimed {
    /// The members that it may hit, and those that it names beside them.
    pub(super) fn members_mut(&mut self) -> Vec<&mut u16> {
        let Quarry::Members { group, deed } = &mut self.at else { return Vec::new() };
        let named = if let Deed::Fault(action) = deed { action.members_mut() } else { Vec::new() };
        group.among.iter_mut().chain(named.into_iter().filter(|it| ![CHOSEN, OTHERS].contains(it))).collect()
    }

    /// Whether it names no role, labels or action of the user's, any of which could be wrong.
    pub fn is_by_chance_alone(&self) -> bool {
        matches!(&self.at, Quarry::Members { group, deed: Deed::Fault(_) } if group.pick.role.is_none())
    }

    /// What it aims at, in a word or two.
    pub fn title(&self) -> String {
        match &self.at {
            Quarry::Members { deed: Deed::Run { name, .. }, .. } => name.clone(),
            Quarry::Members { group, .. } => group.pick.to_string(),
            Quarry::Pods(pods) => pods.labels.clone(),
        }
    }
}

impl Deed {
    /// `own` has each member's action of that name.
    pub(crate) fn run<'a>(name: &str, own: impl IntoIterator<Item = &'a OwnAction>) -> Self {
        Self::Run { name: name.to_owned(), lasts: own.into_iter().any(|action| !action.undo.is_empty()) }
    }
}

impl Group {
    /// As a file names it.
    fn phrase(&self, members: &[String]) -> String {
        let among = Vec::from_iter(self.among.iter().map(|member| &*members[usize::from(*member)]));
        format!("{} of {}", self.pick, among.join(", "))
    }

    /// What a fault's action comes to once these are chosen. A condition is added, so that its end leaves all others.
    pub fn fill(&self, action: &Action, chosen: &[u16]) -> Vec<Action> {
        let others = Vec::from_iter(self.among.iter().copied().filter(|member| !chosen.contains(member)));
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
            let each = |action: Action| match action.members().contains(&place) {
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
            count > 0 && std::collections::BTreeSet::from_iter(&self.among).len() == count,
            "fault",
            "the group to choose from is empty, or has a member twice",
            "name each once"
        );
        require!(portion.of(count) > 0, "fault", "{count} member(s) have no minority", "name at least three");
        Ok(())
    }

    fn check_action(&self, action: &Action) -> Result<(), Invalid> {
        let (name, named) = (action.name(), action.members());
        require!(
            !matches!(action, Action::Aimed(_) | Action::Recover(_) | Action::Add(_) | Action::Remove(_))
                && !matches!(action, Action::Partition(Partition { replace: true, .. }))
                && SweepAction::of(action, 0).is_some()
                && named.contains(&CHOSEN),
            "fault",
            "this `{name}` cannot choose its target when it comes due",
            "to end a fault that did, give that a `lasting`, or repeat it with `remove = true`"
        );
        let takes_all = self.pick.role.is_none() && self.pick.portion.of(self.among.len()) == self.among.len();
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
        action.ask(|kind| kind.check())
    }
}

impl Action {
    fn with(&self, place: u16, member: u16) -> Self {
        let mut copy = self.clone();
        copy.members_mut().into_iter().filter(|it| **it == place).for_each(|it| *it = member);
        copy
    }

    /// The fault that it begins or ends, if that is aimed.
    pub fn aimed(&self) -> Option<&Aimed> {
        if let Self::Aimed(aimed) | Self::Recover(aimed) = self { Some(aimed) } else { None }
    }
}

impl Kind for Aimed {
    fn name(&self) -> &'static str {
        match &self.at {
            Quarry::Members { deed: Deed::Fault(action), .. } => action.name(),
            Quarry::Members { .. } => "run",
            Quarry::Pods(_) => "pods",
        }
    }

    fn write(&self, keys: &mut Keys, members: &[String]) {
        match &self.at {
            Quarry::Members { group, deed: Deed::Fault(action) } => {
                let (names, next) = ([members, &[group.phrase(members), "others".into()]].concat(), members.len());
                action.with(CHOSEN, next as u16).with(OTHERS, next as u16 + 1).write(keys, &names);
            }
            Quarry::Members { group, deed: Deed::Run { name, .. } } => keys.set_table("run", |run| {
                match group.among[..] {
                    [member] if group.pick == Pick::ALL => run.set_member("member", member, members),
                    _ => run.set("member", group.phrase(members)),
                }
                run.set("action", name.as_str());
            }),
            Quarry::Pods(pods) => pods.write(keys),
        }
        keys.set_some("seed", self.seed.map(i64::from));
    }

    fn check(&self) -> Result<(), Invalid> {
        match &self.at {
            Quarry::Members { group, deed: Deed::Fault(it) } => group.check().and_then(|()| group.check_action(it)),
            Quarry::Members { group, deed: Deed::Run { name, .. } } => group.check().and(check_name("run", name)),
            Quarry::Pods(pods) => pods.check(),
        }
    }

    fn target(&self) -> Option<Target> {
        Some(Target::Aimed)
    }

    fn undoing(&self, latency_ns: u64) -> Option<Action> {
        let lasts = match &self.at {
            Quarry::Members { deed: Deed::Fault(it), .. } => {
                it.condition().is_some() || it.undoing(latency_ns).is_some()
            }
            Quarry::Members { deed: Deed::Run { lasts, .. }, .. } => *lasts,
            Quarry::Pods(pods) => pods.action.lasts(),
        };
        lasts.then(|| Action::Recover(Box::new(self.clone())))
    }

    fn drawn_as(&self) -> Option<SweepAction> {
        match &self.at {
            Quarry::Members { deed: Deed::Fault(action), .. } => action.drawn_as(),
            Quarry::Members { .. } => Some(SweepAction::Run),
            Quarry::Pods(pods) => Some(pods.action.drawn_as()),
        }
    }
}
