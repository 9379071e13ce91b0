//! Generating faults whose targets are chosen when they come due.

use crate::{
    Action, Aim, CHOSEN, Episode, Fault, Group, Invalid, OTHERS, Pick, PodAction, Pods, Portion, Run, Sweep,
    SweepAction,
    fault::{self, Kind},
    limits::MAX_FAULTS,
    sweep::Draw,
    validate::require,
};
use oorandom::Rand64;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// What a sweep's faults choose from when they come due. With the default, each names its member as it is generated.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct SweepAim {
    /// Each fault has one of these.
    pub picks: Vec<Pick>,
    /// Selectors. With any, the sweep generates faults for pods, and none for members.
    pub pods: Vec<String>,
    pub namespace: Option<String>,
}

impl Sweep {
    pub(crate) const POD_ACTIONS: [SweepAction; 6] = {
        use SweepAction::*;
        [Delete, Evict, Kill, Freeze, Partition, Link]
    };

    /// The [titles](Fault::title) that its faults of a kind can have. There are none if those name their members.
    pub fn titles(&self, kind: SweepAction, episode: &Episode) -> BTreeSet<String> {
        match kind {
            _ if !self.aim.pods.is_empty() => self.aim.pods.iter().cloned().collect(),
            SweepAction::Run => {
                let members = self.members_for(kind, episode).into_iter();
                members.flat_map(|member| episode.members[usize::from(member)].actions.keys().cloned()).collect()
            }
            _ => self.groups(kind, episode, |_| true).iter().map(|group| group.pick.to_string()).collect(),
        }
    }

    /// For each pick that a kind of fault can have, the members to choose from.
    fn groups(&self, kind: SweepAction, episode: &Episode, fits: impl Fn(&crate::Member) -> bool) -> Vec<Group> {
        let group = |pick: &Pick| {
            let member = |index: &u16| &episode.members[usize::from(*index)];
            let members = self.members_for(kind, episode).into_iter().filter(|index| fits(member(index)));
            let (among, rest) =
                members.partition(|index| pick.role.iter().all(|it| member(index).roles.contains_key(it)));
            let group = Group { pick: pick.clone(), among, rest };
            let is_possible = !group.among.is_empty()
                && pick.portion.of(group.among.len()) > 0
                && group.least_chosen() + kind.members_needed() - 1 <= group.all().count()
                && !(kind.is_of_a_link() && group.links() > MAX_FAULTS);
            is_possible.then_some(group)
        };
        self.aim.picks.iter().filter_map(group).collect()
    }

    /// Generates a fault of this kind, unless it is one that names its member. That member has actions if it is `run`.
    pub(crate) fn aimed(
        &self,
        random: &mut Rand64,
        kind: SweepAction,
        member: u16,
        episode: &Episode,
    ) -> Option<Fault> {
        if self.aim == SweepAim::default() && kind != SweepAction::Run {
            return None;
        }
        let seed = Some(random.rand_range(0..1000) as u32);
        let stand_ins = Self { members: vec![CHOSEN, OTHERS], ..self.clone() };
        let mut draw = Draw { kind, member: CHOSEN, sweep: &stand_ins, random };
        let (action, group) = if let Some(action) = PodAction::drawn_by(kind).filter(|_| !self.aim.pods.is_empty()) {
            let pick = if self.aim.picks.is_empty() { Portion::One } else { draw.one_of(&self.aim.picks).portion };
            (Action::Pods(fault::pods::draw(draw, action, pick).into()), None)
        } else if kind == SweepAction::Run {
            let name = *draw.one_of(&Vec::from_iter(episode.members[usize::from(member)].actions.keys()));
            let mut groups = self.groups(kind, episode, |member| member.actions.contains_key(name));
            groups.extend(groups.is_empty().then(|| Group { pick: Pick::ALL, among: vec![member], rest: Vec::new() }));
            let group = draw.one_of(&groups).clone();
            let run = Run::of(name, group.among.iter().map(|it| &episode.members[usize::from(*it)].actions[name]));
            (Action::Run(run), Some(group))
        } else {
            let group = draw.one_of(&self.groups(kind, episode, |_| true)).clone();
            (draw.plain(), Some(group))
        };
        Some(Fault { aim: Some(Aim::new(group, seed, std::slice::from_ref(&action))), ..Fault::drawn(0, action) })
    }

    /// Its members must be the episode's.
    pub(crate) fn check_aim(&self, episode: &Episode) -> Result<(), Invalid> {
        let SweepAim { picks, pods, namespace } = &self.aim;
        require!(namespace.is_none() || !pods.is_empty(), "namespace", "`namespace` is not used", "list some `pods`");
        require!(
            !self.by_zone || self.aim == SweepAim::default() && !self.actions.contains(&SweepAction::Run),
            "by_zone",
            "`by_zone` does not go with `pick`, `pods` or the action `run`",
            "use a sweep for each"
        );
        require!(
            pods.is_empty() || episode.staged_member().is_some() && !self.members.is_empty(),
            "pods",
            "the episode has no pods",
            "add a [kubernetes] table"
        );
        pods.iter().try_for_each(|labels| Pods::plain(PodAction::Kill, labels, namespace.clone()).check())?;
        for role in picks.iter().flat_map(|pick| &pick.role) {
            let has_it = |member: &u16| episode.members[usize::from(*member)].roles.contains_key(role);
            require!(
                pods.is_empty() && self.members.iter().any(has_it),
                "pick",
                "nothing that the sweep chooses from has the role `{role}`",
                "use one, minority, majority or all, or one of a member's `roles`; a pod's role is one of its labels"
            );
        }
        self.actions.iter().try_for_each(|kind| self.check_kind(*kind, episode))
    }

    fn check_kind(&self, kind: SweepAction, episode: &Episode) -> Result<(), Invalid> {
        use SweepAction::*;
        let name = serde_json::to_string(&kind).unwrap_or_default();
        if !self.aim.pods.is_empty() {
            require!(
                PodAction::drawn_by(kind).is_some(),
                "actions",
                "{name} is not a fault for pods",
                "use delete, evict, kill, freeze, partition, link, disk, full or drain"
            );
            return Ok(());
        }
        require!(!matches!(kind, Delete | Evict | Drain), "actions", "{name} is a fault for pods", "list some `pods`");
        require!(
            kind != Run || !self.titles(kind, episode).is_empty(),
            "actions",
            "\"run\" has nothing to choose from",
            "give one of the sweep's members some `actions`"
        );
        require!(
            self.aim.picks.is_empty() || kind != Bridge && !self.groups(kind, episode, |_| true).is_empty(),
            "pick",
            "{name} cannot be used with this `pick`",
            "a minority needs three members, a network's fault needs some that are not picked, a link's may come to {MAX_FAULTS} links, and `bridge` takes no `pick`"
        );
        Ok(())
    }
}
