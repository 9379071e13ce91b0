//! Resolves faults as written, in a file or on one line.

use super::{
    error::{Locate, Problem},
    syntax::FaultTable,
    values::At,
};
use crate::{
    Action, Episode, Fault, FaultLine, Group, InForce, Invalid, Member, Readdress, Reset, Wipe,
    fault::{outage, partition, shutdown},
    suggest,
};
use serde::Deserialize;
use std::{cell::RefCell, collections::BTreeSet};

const ACTIONS: &str = "kill, restart, shutdown, reboot, crash, relaunch, freeze, thaw, partition, heal, link, disk, wipe, \
    corrupt, clock, throttle, signal, lookup, reset, readdress, run or pods";
/// Parsing takes some 70 times as much memory.
const MAX_LINE_BYTES: usize = 256 << 10;

/// A one-line fault that cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct FaultError(String);

/// Reads a one-line fault such as `kill = "etcd3"` or `kill = "a", lose_unsynced = true`. A table's name gives an action
/// for each of its members.
pub fn parse_fault(line: &str, members: &[Member]) -> Result<FaultLine, FaultError> {
    if line.len() > MAX_LINE_BYTES {
        return Err(FaultError(format!("the fault is too long; the most is {} KiB", MAX_LINE_BYTES >> 10)));
    }
    let read = || {
        let text = format!("{{{}}}", line.trim());
        let table = toml::de::ValueDeserializer::parse(&text).and_then(At::<FaultTable>::deserialize);
        let table = table.map_err(|error| super::advice::explain(&error, &text))?;
        if table.at.is_some() || table.drawn || table.overlap.is_some() {
            return Err(Problem::new(None, "this fault happens at once", "remove `at`, `drawn` and `overlap`"));
        }
        if table.lasting.is_some() {
            return Err(Problem::new(None, "only a file's fault has a `lasting`", "end it with a line of its own"));
        } else if table.id.or(table.ends).is_some() {
            return Err(Problem::new(None, "only a file's fault has an id", "remove `id` and `ends`"));
        }
        let line = Names::of(members).line(&table)?;
        check_size(&line).map(|()| line).within(&table)
    };
    read().map_err(|Problem { message, help, .. }| FaultError(format!("{message}; {help}")))
}

/// What a name in a fault can stand for.
pub struct Names<'a> {
    pub(super) members: &'a [Member],
    /// What the table that is being read chooses from, once one of its names has said so.
    pub(super) group: RefCell<Option<Group>>,
}

impl<'a> Names<'a> {
    pub fn of(members: &'a [Member]) -> Self {
        Self { members, group: RefCell::default() }
    }

    /// Resolves a list of faults, none of which may come before `from_ns`, and puts it in time order.
    pub fn faults(
        &self,
        episode: &Episode,
        tables: &[At<FaultTable>],
        from_ns: u64,
        is_typed: bool,
    ) -> Result<Vec<Fault>, Problem> {
        let (mut faults, mut ends) = (Vec::new(), Vec::new());
        let taken = tables.iter().filter_map(|table| table.id.or(table.ends)).map(|id| id.saturating_add(1));
        let mut next_id = taken.fold(Fault::next_id(&episode.faults), u32::max);
        for (nth, table) in tables.iter().enumerate() {
            let untimed = || Invalid::new("at", "the fault has no time", "add a cluster time such as at = \"60s\"");
            let (at_ns, line) = (table.at.ok_or_else(untimed).within(table)?.0, self.line(table)?);
            if is_typed {
                check_size(&line).within(table)?;
            }
            let id = table.ends.or(table.id).or(table.lasting.map(|_| next_id));
            next_id = next_id.saturating_add((id == Some(next_id)).into());
            for fault in line.faults_at(at_ns) {
                episode.check_fault_count(faults.len() + ends.len() + 1).within(table)?;
                let FaultTable { drawn, overlap, .. } = **table;
                let fault = Fault { id, is_end: fault.is_end || table.ends.is_some(), drawn, overlap, ..fault };
                episode.check_fault(&fault, from_ns).within(table)?;
                if is_typed {
                    episode.check_aim(&fault.action).within(table)?;
                }
                if let Some(end) = end_of(&fault, table, episode.latency_ns).within(table)? {
                    episode
                        .check_fault_count(faults.len() + ends.len() + 2)
                        .and(episode.check_fault(&end, from_ns))
                        .within(table)?;
                    ends.push((end, nth));
                }
                faults.push((fault, nth));
            }
        }
        // One may begin at the time at which another ends.
        faults.splice(..0, ends);
        faults.sort_by_key(|(fault, _)| fault.at_ns);
        if is_typed && let Some(nth) = first_void(&faults, episode.latency_ns) {
            let message = "this fault would never be in force, since a later one at the same time ends it";
            let help = "write both as one fault, give the later one `add = true`, or change their order or times";
            return Err(Invalid::new("fault", message, help)).within(&tables[nth]);
        }
        Ok(faults.into_iter().map(|(fault, _)| fault).collect())
    }

    /// A table's one action, for each member that it names.
    fn line(&self, table: &At<FaultTable>) -> Result<FaultLine, Problem> {
        let refuse = |key, message: &str, help: String| Err(Invalid::new(key, message, help)).within(table);
        let FaultTable { lose_unsynced, one_way, port, .. } = **table;
        if lose_unsynced == Some(true) && table.kill.is_none() && table.restart.is_none() {
            return refuse("lose_unsynced", "nothing powers off here", "use it with `kill` or `restart`".into());
        }
        let of_partition = [
            ("one_way", one_way),
            ("port", port.is_some() && table.reset.is_none()),
            ("protocol", table.protocol.is_some()),
            ("refuse", table.refuse),
        ];
        if let Some((key, _)) = of_partition.into_iter().find(|(_, is_set)| *is_set && table.partition.is_none()) {
            return refuse(key, "there is no partition here", "use it with `partition`".into());
        }
        if table.replace && (table.partition.is_none() || table.add || table.remove) {
            let help = "use it with `partition`, and without `add` or `remove`";
            return refuse("replace", "`replace` has no meaning here", help.into());
        }
        if table.grace.is_some() && table.shutdown.is_none() && table.reboot.is_none() {
            return refuse("grace", "nothing shuts down here", "use it with `shutdown` or `reboot`".into());
        }
        if table.id.is_some() && table.ends.is_some() {
            return refuse("ends", "the fault has both `id` and `ends`", "keep one of them".into());
        }
        if table.expected && table.signal.is_none() {
            return refuse("expected", "there is no signal here", "use it with `signal`".into());
        }
        let tables = [
            table.wipe.as_ref().map(|name| self.each(name, |member| Action::Wipe(Wipe { member }))),
            table.readdress.as_ref().map(|name| self.readdress(name)),
            table.reset.as_ref().map(|name| self.each(name, |member| Action::Reset(Reset { member, port }))),
            table.lookup.as_ref().map(|it| it.read(self)),
            table.corrupt.as_ref().map(|it| it.read(self)),
            table.link.as_ref().map(|it| it.read(self)),
            table.disk.as_ref().map(|it| it.read(self)),
            table.clock.as_ref().map(|it| it.read(self)),
            table.throttle.as_ref().map(|it| it.read(self)),
            table.signal.as_ref().map(|it| it.read(self, table.expected)),
        ];
        let written = outage::read(table, self)
            .into_iter()
            .chain(partition::read(table, self))
            .chain(shutdown::read(table, self))
            .chain(self.read_aimed(table))
            .chain(tables);
        match <[Vec<Action>; 1]>::try_from(written.flatten().collect::<Result<Vec<_>, _>>()?) {
            Ok([mut actions]) => {
                let aim = self.aim(&mut actions, table)?;
                let line = FaultLine { aim, optional: table.optional, ..actions.into() };
                line.faults_at(0).try_for_each(|fault| fault.validate(self.members.len())).within(table)?;
                added_or_removed(line, table).within(table)
            }
            Err(none) if none.is_empty() => refuse("heal", "the fault has no action", format!("add one of {ACTIONS}")),
            Err(_) => refuse("fault", "the fault has several actions", "give each action a fault of its own".into()),
        }
    }

    /// An action for each member that a name stands for.
    pub fn each(&self, name: &At<String>, action: impl Fn(u16) -> Action) -> Result<Vec<Action>, Problem> {
        Ok(self.many(std::slice::from_ref(name))?.into_iter().map(action).collect())
    }

    fn readdress(&self, name: &At<String>) -> Result<Vec<Action>, Problem> {
        let actions = self.each(name, |member| Action::Readdress(Readdress { member }))?;
        let mut named = actions.iter().filter_map(|action| self.members.get(usize::from(action.member()?)));
        let Some(member) = named.find(|member| member.keeps_address()) else { return Ok(actions) };
        let message = format!("`{}` is part of a Kubernetes cluster, so it keeps its address", member.name);
        Err(Invalid::new("readdress", message, "use `restart` or `wipe`, or delete a pod")).within(name)
    }

    fn one(&self, name: &At<String>) -> Result<u16, Problem> {
        let index = self.members.iter().position(|member| member.name == **name);
        index.and_then(|index| index.try_into().ok()).ok_or_else(|| {
            let others = BTreeSet::from_iter(self.members.iter().flat_map(|it| it.zone.iter().chain(it.roles.keys())));
            let help = suggest::choose_from(
                name,
                self.members.iter().map(|it| &it.name).chain(others.iter().copied()).map(String::as_str),
            );
            Problem::new(Some(name.span()), format!("there is no member `{}`", **name), help)
        })
    }

    /// As [`known`](Self::known), but a name such as "leader" gives an index that stands for whoever is chosen.
    pub fn many(&self, names: &[At<String>]) -> Result<Vec<u16>, Problem> {
        let read = |name| match self.known(std::slice::from_ref(name)) {
            Err(unknown) => Ok(vec![self.stand_in(name)?.ok_or(unknown)?]),
            known => known,
        };
        Ok(names.iter().map(read).collect::<Result<Vec<_>, Problem>>()?.concat())
    }

    /// A list in which a table's or a zone's name stands for all its members.
    pub fn known(&self, names: &[At<String>]) -> Result<Vec<u16>, Problem> {
        let mut members = Vec::new();
        for name in names {
            let in_table = (0..).zip(self.members).filter(|(_, it)| it.table == **name).map(|(index, _)| index);
            let named = match (self.one(name), Vec::from_iter(in_table)) {
                (Err(_), in_table) if !in_table.is_empty() => Ok(in_table),
                (member, _) => member.map(|member| vec![member]),
            };
            let in_zone =
                (0..).zip(self.members).filter(|(_, it)| it.zone.as_ref() == Some(name)).map(|(index, _)| index);
            match (named, Vec::from_iter(in_zone)) {
                (named, in_zone) if in_zone.is_empty() => members.extend(named?),
                (Ok(named), in_zone) if named != in_zone => {
                    let message = format!("`{}` names a zone, and also other members", **name);
                    return Err(Problem::new(Some(name.span()), message, "rename the zone"));
                }
                (_, in_zone) => members.extend(in_zone),
            }
        }
        Ok(members)
    }
}

/// The end that a `lasting` gives a fault. A run need not get to it.
fn end_of(fault: &Fault, table: &FaultTable, latency_ns: u64) -> Result<Option<Fault>, Invalid> {
    let Some(lasting) = table.lasting else { return Ok(None) };
    let end = fault.end_at(fault.at_ns.saturating_add(lasting.0), latency_ns).filter(|_| lasting.0 > 0);
    end.ok_or_else(|| Invalid::new("lasting", "this fault does not last", "remove `lasting`")).map(Some)
}

fn check_size(line: &FaultLine) -> Result<(), Invalid> {
    line.aim.iter().flat_map(|aim| &aim.group).try_for_each(|group| group.check_size(&line.actions))
}

/// An aimed condition is always added, and `remove` makes the end of any aimed fault that lasts.
fn added_or_removed(line: FaultLine, table: &FaultTable) -> Result<FaultLine, Invalid> {
    let key = if table.add { "add" } else { "remove" };
    let lasts = line.aim.is_some() && line.faults_at(0).all(|fault| fault.end_at(0, 0).is_some());
    let read = |action: Action| match (table.add, table.remove, action.condition().filter(|_| line.aim.is_none())) {
        (false, false, Some(condition)) if table.lasting.is_some() && !table.replace => Ok(Action::Add(condition)),
        (false, false, _) => Ok(action),
        (false, true, _) if lasts => Ok(action),
        (true, false, Some(condition)) => Ok(Action::Add(condition)),
        (false, true, Some(condition)) => Ok(Action::Remove(condition)),
        (true, true, _) => Err(Invalid::new(key, "the fault has both `add` and `remove`", "keep one of them")),
        _ => {
            let message = format!("`{}` takes no `{key}`", action.name());
            Err(Invalid::new(key, message, "use it with `partition`, `link`, `disk`, `throttle` or `lookup`"))
        }
    };
    let actions = line.actions.into_iter().map(read).collect::<Result<_, _>>()?;
    Ok(FaultLine { actions, is_end: table.remove && lasts, ..line })
}

/// The first table whose faults must happen, and are all ended as they begin. Each fault comes with its table's location.
fn first_void(faults: &[(Fault, usize)], latency_ns: u64) -> Option<usize> {
    let (mut in_force, mut is_void) = (InForce::default(), vec![false; faults.len()]);
    for (nth, (fault, _)) in faults.iter().enumerate() {
        let is_its_start = |earlier: &usize| fault.is_end_of(&faults[*earlier].0);
        if fault.aim.is_some() {
            let at_once = (0..nth).rev().take_while(|it| fault.is_end && faults[*it].0.at_ns == fault.at_ns);
            at_once.filter(is_its_start).take(1).for_each(|it| is_void[it] = faults[it].0.is_awaited());
            continue;
        }
        for (action, ended) in in_force.apply_to_own(&fault.action, nth, is_its_start) {
            let (earlier, _) = &faults[ended];
            is_void[ended] =
                earlier.at_ns == fault.at_ns && earlier.is_awaited() && action.needs_time(&fault.action, latency_ns);
        }
    }
    let judged = Vec::from_iter(faults.iter().map(|(_, table)| *table).zip(is_void));
    let mut tables = judged.chunk_by(|(one, _), (next, _)| one == next);
    tables.find(|table| table.iter().all(|(_, is_void)| *is_void)).map(|table| table[0].0)
}
