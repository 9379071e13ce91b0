//! Resolves faults as written, in a file or on one line.

use super::{
    error::{Locate, Problem},
    members::Group,
    syntax::{At, FaultTable},
};
use crate::{Action, Episode, Fault, Invalid, suggest, validate};
use serde::Deserialize;

const ACTIONS: &str = "kill, restart, freeze, thaw, partition, heal, link or disk";

/// A one-line fault that cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct FaultError(String);

/// Reads a one-line fault such as `kill = "etcd3"` or `kill = "a", lose_unsynced = true`.
pub fn parse_fault(line: &str, members: &[String]) -> Result<Action, FaultError> {
    let read = || {
        let text = format!("{{{}}}", line.trim());
        let table = At::<FaultTable>::deserialize(toml::de::ValueDeserializer::parse(&text)?)?;
        if table.at.is_some() {
            return Err(Problem::new(None, "this fault happens at once", "remove `at`"));
        }
        Names::of_members(members).action(&table)
    };
    read().map_err(|Problem { message, help, .. }| FaultError(format!("{message}; {help}")))
}

/// What a name in a fault can stand for.
pub struct Names {
    members: Vec<String>,
    /// Tables with a `count`, and their members.
    groups: Vec<(String, std::ops::Range<u16>)>,
}

impl Names {
    pub fn of_groups(groups: &[Group]) -> Self {
        let mut names = Self { members: Vec::new(), groups: Vec::new() };
        for Group { table, members } in groups {
            let first = names.members.len() as u16;
            names.groups.extend(table.count.map(|count| (table.name.clone(), first..first + count)));
            names.members.extend(members.iter().map(|member| member.name.clone()));
        }
        names
    }

    /// The file is not at hand, but a table with a `count` shows in its members' names.
    fn of_members(members: &[String]) -> Self {
        let group = |(first, name): (u16, &String)| {
            let stem = name.strip_suffix('0')?;
            let numbered =
                (0..).zip(&members[first.into()..]).take_while(|(nth, name)| **name == format!("{stem}{nth}"));
            Some((stem.to_owned(), first..first + numbered.count() as u16))
        };
        Self { members: members.to_vec(), groups: (0..).zip(members).filter_map(group).collect() }
    }

    /// Resolves a list of faults, none of which may come before `from_ns`, and puts it in time order.
    pub fn faults(&self, episode: &Episode, tables: &[At<FaultTable>], from_ns: u64) -> Result<Vec<Fault>, Problem> {
        let mut faults = Vec::new();
        for table in tables {
            validate::check_fault_count(faults.len() + 1).within(table)?;
            let untimed = || Invalid::new("at", "the fault has no time", "add a cluster time such as at = \"60s\"");
            let fault = Fault { at_ns: table.at.ok_or_else(untimed).within(table)?.0, action: self.action(table)? };
            episode.check_fault(&fault, from_ns).within(table)?;
            faults.push(fault);
        }
        faults.sort_by_key(|fault| fault.at_ns);
        Ok(faults)
    }

    fn action(&self, table: &At<FaultTable>) -> Result<Action, Problem> {
        let refuse = |key, message: &str, help: String| Err(Invalid::new(key, message, help)).within(table);
        let lose_unsynced = table.lose_unsynced;
        let mut actions = Vec::new();
        if let Some(name) = &table.kill {
            actions.push(Action::Kill { member: self.one(name)?, lose_unsynced });
        }
        if let Some(name) = &table.restart {
            actions.push(Action::Restart { member: self.one(name)?, lose_unsynced });
        }
        if lose_unsynced && actions.is_empty() {
            return refuse("lose_unsynced", "nothing powers off here", "use it with `kill` or `restart`".into());
        }
        if let Some(name) = &table.freeze {
            actions.push(Action::Freeze { member: self.one(name)? });
        }
        if let Some(name) = &table.thaw {
            actions.push(Action::Thaw { member: self.one(name)? });
        }
        if let Some(sides) = &table.partition {
            let sides = sides.iter().map(|side| self.many(side)).collect::<Result<_, _>>()?;
            actions.push(Action::Partition { sides });
        }
        if table.heal == Some(true) {
            actions.push(Action::Heal);
        }
        if let Some(link) = &table.link {
            let (from, to) = (self.one(&link.from)?, self.one(&link.to)?);
            let latency_ns = link.latency.map_or(0, |latency| latency.0);
            actions.push(Action::Link { from, to, latency_ns, loss: link.loss });
        }
        if let Some(disk) = &table.disk {
            actions.push(Action::Disk { member: self.one(&disk.member)?, flush_ns: disk.flush.0 });
        }
        match <[Action; 1]>::try_from(actions) {
            Ok([action]) => action.validate(self.members.len()).map(|()| action).within(table),
            Err(none) if none.is_empty() => refuse("heal", "the fault has no action", format!("add one of {ACTIONS}")),
            Err(_) => refuse("fault", "the fault has several actions", "give each action a fault of its own".into()),
        }
    }

    fn one(&self, name: &At<String>) -> Result<u16, Problem> {
        let index = self.members.iter().position(|member| *member == **name);
        index.and_then(|index| index.try_into().ok()).ok_or_else(|| {
            let help = suggest::choose_from(name, self.members.iter().map(String::as_str));
            Problem::new(Some(name.span()), format!("there is no member `{}`", **name), help)
        })
    }

    /// A list in which a table's name stands for all its members.
    pub fn many(&self, names: &[At<String>]) -> Result<Vec<u16>, Problem> {
        let mut members = Vec::new();
        for name in names {
            match (self.one(name), self.groups.iter().find(|(group, _)| *group == **name)) {
                (Err(_), Some((_, group))) => members.extend(group.clone()),
                (member, _) => members.push(member?),
            }
        }
        Ok(members)
    }
}
