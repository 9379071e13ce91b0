//! Choosing some of a group of members.

use super::{super::World, Hunt, Miss, Step, Strike};
use lockstep_episode::{Action, CHOSEN, Fault, Group, Pick, Run, Signal, limits::MAX_FAULTS};

impl World {
    pub(super) fn strike_members(&self, hunt: &Hunt, group: &Group, now_ns: u64) -> Result<Strike, Miss> {
        let mut candidates = group.among.clone();
        if let Some(role) = &group.pick.role {
            candidates.retain(|member| self.has_role(hunt, group, *member, role));
        }
        let chosen =
            group.pick.portion.choose(&candidates, |member| self.can_hit(hunt, group, *member, now_ns), hunt.seed);
        let (chosen, mut strike) = (Vec::from_iter(chosen.into_iter().copied()), Strike::default());
        match (&group.pick.role, &chosen[..]) {
            (None, []) => return Err("none of its members was up: check its time".into()),
            (Some(role), []) if !candidates.is_empty() && group.pick.portion.of(candidates.len()) == 0 => {
                return Err(format!("too few members had the role `{role}` for a minority: check its time"));
            }
            (Some(role), []) => {
                let failure = self.failures(hunt).next().map(|why| format!("; {why}")).unwrap_or_default();
                return Err(format!(
                    "no member that was up had the role `{role}`{failure}: check the role and the time"
                ));
            }
            _ => {}
        }
        strike.chosen.clone_from(&chosen);
        match &hunt.fault.action {
            Action::Run(Run { name, .. }) => {
                for member in chosen {
                    let spec = &self.plan.episode.members[usize::from(member)];
                    let lack = || format!("{} has no action `{name}`: add it to its `actions`", spec.name);
                    let own = spec.actions.get(name).ok_or_else(lack)?;
                    let errand = |verb, command: &[String]| Step::Errand {
                        member,
                        command: command.to_vec(),
                        what: format!("{verb} `{name}`"),
                    };
                    strike.titles.push((format!("run {name} in {}", spec.name), member));
                    strike.steps.push(errand("run", &own.run));
                    strike.undoings.extend((!own.undo.is_empty()).then(|| errand("undo", &own.undo)));
                }
            }
            action => strike.add_faults(group.fill(action, &chosen), self.plan.episode.latency_ns),
        }
        match strike.steps.len() {
            0 => Err("no member was left on the other side: choose fewer".into()),
            1..=MAX_FAULTS => Ok(strike),
            count => Err(format!("it came to {count} faults, and the most is {MAX_FAULTS}: choose fewer")),
        }
    }

    /// A random fault passes over a member on which the plain one would be left out.
    fn can_hit(&self, Hunt { fault, .. }: &Hunt, group: &Group, member: u16, now_ns: u64) -> bool {
        let mut action = fault.action.clone();
        action.swap(CHOSEN, member);
        // An action may be what starts the member's server again.
        let needs_no_command = matches!(action, Action::Run(_))
            && group.pick == Pick::ALL
            && !self.services.are_used()
            && self.life(member).has_ended_by_itself();
        let is_stopped = matches!(&action, Action::Signal(it) if it.signal == Signal::STOP)
            && self.life(member).stops().iter().any(|stop| stop.action == action);
        (self.is_up(member, now_ns) || needs_no_command && self.is_awake(member, now_ns))
            && !is_stopped
            && !(fault.drawn && self.why_it_yields(&Fault::drawn(now_ns, action)).is_some())
    }
}
