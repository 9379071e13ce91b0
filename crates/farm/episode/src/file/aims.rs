//! Reads the names that stand for members which are chosen when a fault comes due, such as "leader" and "one of db".

use super::{
    error::{Locate, Problem},
    faults::Names,
    syntax::FaultTable,
    values::At,
};
use crate::{Action, Aim, CHOSEN, Group, Invalid, OTHERS, Pick, Run, fault::run::RunTable, suggest};

impl Names<'_> {
    /// The index that stands for such a name, unless it is none. The table's fault is then aimed.
    pub(super) fn stand_in(&self, name: &At<String>) -> Result<Option<u16>, Problem> {
        let refuse = |message: String, help: &str| Err(Problem::new(Some(name.span()), message, help));
        if **name == "others" {
            return Ok(Some(OTHERS));
        }
        let (pick, list) = name.split_once(" of ").map_or((&***name, None), |(pick, list)| (pick, Some(list)));
        let Some(pick) = Pick::read(pick).filter(|pick| list.is_some() || pick.role.is_some()) else { return Ok(None) };
        let listed =
            |list: &str| Vec::from_iter(list.split(',').map(|it| At::new(name.span().start, it.trim().to_owned())));
        let mut among = list.map_or(Ok((0..self.members.len() as u16).collect()), |list| self.known(&listed(list)))?;
        let mut rest = Vec::new();
        if let Some(role) = &pick.role {
            let lacks_it = |member: &mut u16| !self.members[usize::from(*member)].roles.contains_key(role);
            rest.extend(among.extract_if(.., lacks_it).filter(|_| list.is_some()));
            match (among.is_empty(), list) {
                (true, None) => return Ok(None),
                (true, Some(list)) => {
                    let help = "use one, minority, majority or all, or one of a member's `roles`";
                    return refuse(format!("no member of {list} has the role `{role}`"), help);
                }
                _ => {}
            }
        }
        let group = Group { pick, among, rest };
        match self.group.replace(Some(group.clone())) {
            Some(other) if other != group => {
                refuse("the fault chooses from two groups".into(), "write \"others\" for the rest of the first")
            }
            _ => Ok(Some(CHOSEN)),
        }
    }

    /// The actions of the keys `run` and `pods`, if the table has them.
    pub(super) fn read_aimed(&self, table: &At<FaultTable>) -> [Option<Result<Vec<Action>, Problem>>; 2] {
        let pods = table.pods.as_ref().map(|pods| match self.members.iter().any(|member| member.has_stages) {
            true => Ok(Action::Pods(pods.read().into())),
            false => Err(Invalid::new("pods", "the episode has no pods", "add a [kubernetes] table")).within(table),
        });
        [table.run.as_ref().map(|run| self.run(run)), pods].map(|action| Some(action?.map(|action| vec![action])))
    }

    fn run(&self, RunTable { member, action }: &RunTable) -> Result<Action, Problem> {
        let among = self.many(std::slice::from_ref(member))?;
        let group = self.group.take().unwrap_or(Group { pick: Pick::ALL, among, rest: Vec::new() });
        let own = |index: &u16| {
            let lone = || Problem::new(Some(member.span()), "no member is chosen here", "name a member or a role");
            let member = self.members.get(usize::from(*index)).ok_or_else(lone)?;
            member.actions.get(&**action).ok_or_else(|| {
                let help = match member.actions.is_empty() {
                    true => format!("give it actions.{} = {{ run = [\"PROGRAM\"] }}", **action),
                    false => suggest::choose_from(action, member.actions.keys().map(String::as_str)),
                };
                Problem::new(Some(action.span()), format!("{} has no action `{}`", member.name, **action), help)
            })
        };
        let run = Run::of(action, group.among.iter().map(own).collect::<Result<Vec<_>, _>>()?);
        self.group.replace(Some(group));
        Ok(Action::Run(run))
    }

    /// The aim of a table's actions, if one of its names has called for one.
    pub(super) fn aim(&self, actions: &mut [Action], table: &At<FaultTable>) -> Result<Option<Box<Aim>>, Problem> {
        let group = self.group.take();
        if group.is_none() && table.pods.is_none() {
            return match table.seed {
                _ if actions.iter().any(|action| action.places().contains(&OTHERS)) => Err(Invalid::new(
                    "fault",
                    "there is no member `others`",
                    "use it beside a name such as \"one of db\"",
                )),
                Some(_) => Err(Invalid::new("seed", "the fault chooses nothing", "remove `seed`")),
                None => Ok(None),
            }
            .within(table);
        }
        for action in actions.iter_mut() {
            if let Action::Partition(partition) = action {
                partition.sides.extend((partition.sides.len() == 1).then(|| vec![OTHERS]));
            }
        }
        Ok(Some(Aim::new(group, table.seed, actions)))
    }
}
