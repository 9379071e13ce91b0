//! Resolves faults as written, in a file or on one line.

use super::{
    error::{Locate, Problem},
    syntax::{FaultTable, LinkTable, SignalTable},
    values::{At, Duration},
};
use crate::{Action, Episode, Fault, Invalid, Member, suggest};
use serde::Deserialize;

const ACTIONS: &str =
    "kill, restart, crash, relaunch, freeze, thaw, partition, heal, link, disk, clock, throttle or signal";

/// A one-line fault that cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct FaultError(String);

/// Reads a one-line fault such as `kill = "etcd3"` or `kill = "a", lose_unsynced = true`. A table's name gives an action
/// for each of its members.
pub fn parse_fault(line: &str, members: &[Member]) -> Result<Vec<Action>, FaultError> {
    let read = || {
        let text = format!("{{{}}}", line.trim());
        let table = At::<FaultTable>::deserialize(toml::de::ValueDeserializer::parse(&text)?)?;
        if table.at.is_some() || table.optional {
            return Err(Problem::new(None, "this fault happens at once", "remove `at` and `optional`"));
        }
        Names::of(members).actions(&table)
    };
    read().map_err(|Problem { message, help, .. }| FaultError(format!("{message}; {help}")))
}

/// What a name in a fault can stand for.
pub struct Names {
    members: Vec<String>,
    /// Each member's.
    tables: Vec<String>,
}

impl Names {
    pub fn of(members: &[Member]) -> Self {
        let (members, tables) = members.iter().map(|member| (member.name.clone(), member.table.clone())).unzip();
        Self { members, tables }
    }

    /// Resolves a list of faults, none of which may come before `from_ns`, and puts it in time order.
    pub fn faults(&self, episode: &Episode, tables: &[At<FaultTable>], from_ns: u64) -> Result<Vec<Fault>, Problem> {
        let mut faults = Vec::new();
        for table in tables {
            let untimed = || Invalid::new("at", "the fault has no time", "add a cluster time such as at = \"60s\"");
            let at_ns = table.at.ok_or_else(untimed).within(table)?.0;
            for action in self.actions(table)? {
                episode.check_fault_count(faults.len() + 1).within(table)?;
                let fault = Fault { optional: table.optional, ..Fault::new(at_ns, action) };
                episode.check_fault(&fault, from_ns).within(table)?;
                faults.push(fault);
            }
        }
        faults.sort_by_key(|fault| fault.at_ns);
        Ok(faults)
    }

    /// A table's one action, for each member that it names.
    fn actions(&self, table: &At<FaultTable>) -> Result<Vec<Action>, Problem> {
        let refuse = |key, message: &str, help: String| Err(Invalid::new(key, message, help)).within(table);
        let FaultTable { lose_unsynced, one_way, port, .. } = **table;
        if lose_unsynced == Some(true) && table.kill.is_none() && table.restart.is_none() {
            return refuse("lose_unsynced", "nothing powers off here", "use it with `kill` or `restart`".into());
        }
        if (one_way || port.is_some()) && table.partition.is_none() {
            return refuse(
                if one_way { "one_way" } else { "port" },
                "there is no partition here",
                "use it with `partition`".into(),
            );
        }
        let written = [
            table.kill.as_ref().map(|name| self.each(name, |member| Action::Kill { member, lose_unsynced })),
            table.restart.as_ref().map(|name| self.each(name, |member| Action::Restart { member, lose_unsynced })),
            table.crash.as_ref().map(|name| self.each(name, |member| Action::Crash { member })),
            table.relaunch.as_ref().map(|name| self.each(name, |member| Action::Relaunch { member })),
            table.freeze.as_ref().map(|name| self.each(name, |member| Action::Freeze { member })),
            table.thaw.as_ref().map(|name| self.each(name, |member| Action::Thaw { member })),
            table.partition.as_ref().map(|sides| {
                let sides = sides.iter().map(|side| self.many(side)).collect::<Result<_, _>>()?;
                Ok(vec![Action::Partition { sides, one_way, port }])
            }),
            (table.heal == Some(true)).then(|| Ok(vec![Action::Heal])),
            table.link.as_ref().map(|link| self.links(link)),
            table.disk.as_ref().map(|disk| {
                let (flush_ns, full, fail) = (or_zero(disk.flush), disk.full, disk.fail);
                self.each(&disk.member, |member| Action::Disk { member, flush_ns, full, fail })
            }),
            (table.clock.as_ref())
                .map(|clock| self.each(&clock.member, |member| Action::Clock { member, ahead_ns: clock.ahead.0 })),
            (table.throttle.as_ref())
                .map(|throttle| self.each(&throttle.member, |member| Action::Throttle { member, by: throttle.by })),
            table.signal.as_ref().map(|table| self.signals(table)),
        ];
        match <[Vec<Action>; 1]>::try_from(written.into_iter().flatten().collect::<Result<Vec<_>, _>>()?) {
            Ok([actions]) => {
                actions.iter().try_for_each(|action| action.validate(self.members.len())).within(table)?;
                Ok(actions)
            }
            Err(none) if none.is_empty() => refuse("heal", "the fault has no action", format!("add one of {ACTIONS}")),
            Err(_) => refuse("fault", "the fault has several actions", "give each action a fault of its own".into()),
        }
    }

    fn each(&self, name: &At<String>, action: impl Fn(u16) -> Action) -> Result<Vec<Action>, Problem> {
        Ok(self.many(std::slice::from_ref(name))?.into_iter().map(action).collect())
    }

    fn signals(&self, SignalTable { member, process, signal }: &SignalTable) -> Result<Vec<Action>, Problem> {
        let unknown = |why| Problem::new(Some(signal.span()), why, "use a name such as KILL, TERM, HUP, STOP or CONT");
        let signal = signal.parse().map_err(unknown)?;
        self.each(member, |member| Action::Signal { member, process: process.clone(), signal })
    }

    fn links(&self, link: &LinkTable) -> Result<Vec<Action>, Problem> {
        let (latency_ns, jitter_ns) = (or_zero(link.latency), or_zero(link.jitter));
        let (loss, duplicate, bits_per_second) = (link.loss, link.duplicate, link.bandwidth.map(|rate| rate.0));
        let mut links = Vec::new();
        for from in self.many(std::slice::from_ref(&link.from))? {
            let one = |to| Action::Link { from, to, latency_ns, loss, jitter_ns, duplicate, bits_per_second };
            links.extend(self.each(&link.to, one)?);
        }
        // A lone link from a member to itself is a mistake, and stays to be refused.
        if links.len() > 1 {
            links.retain(|link| !matches!(link, Action::Link { from, to, .. } if from == to));
        }
        Ok(links)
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
            let in_table = (0..).zip(&self.tables).filter(|(_, table)| **table == **name).map(|(index, _)| index);
            match (self.one(name), Vec::from_iter(in_table)) {
                (Err(_), in_table) if !in_table.is_empty() => members.extend(in_table),
                (member, _) => members.push(member?),
            }
        }
        Ok(members)
    }
}

fn or_zero(duration: Option<Duration>) -> u64 {
    duration.map_or(0, |duration| duration.0)
}
