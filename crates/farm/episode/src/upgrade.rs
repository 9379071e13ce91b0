//! Reading episodes of earlier format versions, wherever they are stored.

use crate::{Action, Branch, Episode, FORMAT_VERSION, FaultLine, InForce, Member, fault::shutdown::MACHINE_GRACE_NS};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

impl Serialize for Episode {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Episode {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut episode = Self::deserialize(deserializer)?;
        if episode.version == 1 {
            episode.upgrade_from_version_1();
        }
        episode.upgrade_from(episode.version);
        guess_tables(&mut episode.members);
        Ok(episode)
    }
}

/// The version comes first, so a later one is refused before any field that it has added.
pub fn known_version<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u32, D::Error> {
    match u32::deserialize(deserializer)? {
        version @ ..=FORMAT_VERSION => Ok(version),
        version => Err(D::Error::custom(format_args!(
            "the episode has format version {version}, and this build reads versions up to {FORMAT_VERSION}"
        ))),
    }
}

/// Gives a table to each member that was written without one. A table with a `count` shows in its members' names.
pub fn guess_tables(members: &mut [Member]) {
    for first in 0..members.len() {
        let rest = &mut members[first..];
        let stem = rest[0].name.strip_suffix('0').map(str::to_owned);
        for (nth, member) in rest.iter_mut().enumerate().take_while(|(_, member)| member.table.is_empty()) {
            match &stem {
                Some(stem) if member.name == format!("{stem}{nth}") => member.table.clone_from(stem),
                _ => break,
            }
        }
        if rest[0].table.is_empty() {
            rest[0].table = rest[0].name.clone();
        }
    }
}

fn numbered(branch: &Branch) -> Option<(&str, usize)> {
    branch.name.rsplit_once('-').and_then(|(stem, number)| Some((stem, number.parse::<u16>().ok()?.into())))
}

/// The sweeps' branches come after those that were written, and each sweep numbers its own from 0.
fn before_last_sweep(branches: &[Branch]) -> Option<&[Branch]> {
    let (stem, last) = numbered(branches.last()?)?;
    let (before, own) = branches.split_at(branches.len().checked_sub(last + 1)?);
    own.iter().enumerate().all(|(number, branch)| numbered(branch) == Some((stem, number))).then_some(before)
}

impl Episode {
    pub(crate) fn upgrade_from(&mut self, version: u32) {
        if version == 2 {
            self.upgrade_from_version_2();
        }
        if (2..=3).contains(&version) {
            self.upgrade_from_version_3();
        }
        if (2..=4).contains(&version) {
            self.forget_default_graces();
            self.upgrade_from_version_4();
        }
        if (2..FORMAT_VERSION).contains(&version) {
            (self.version, self.upgraded_from) = (FORMAT_VERSION, self.upgraded_from.or(Some(version)));
        }
    }

    /// Whether it was first stored in a format before this one, and so keeps what it meant there.
    pub fn predates(&self, version: u32) -> bool {
        self.upgraded_from.is_some_and(|first| first < version)
    }

    /// A driver that was written for version 2 expects each partition to end the one before it.
    pub(crate) fn as_its_version_meant(&self, mut line: FaultLine) -> FaultLine {
        for action in line.actions.iter_mut().filter(|_| self.upgraded_from == Some(2)) {
            if let Action::Partition(partition) = action {
                partition.replace = true;
            }
        }
        line
    }

    /// Takes out all that version 3 did not say, so that an episode of that can be compared with its file.
    pub fn forget_marks(&mut self) {
        (self.upgraded_from, self.default_duration, self.contents) = (None, false, None);
        self.members.iter_mut().flat_map(|member| &mut member.service).for_each(|service| service.has_ports = false);
        for fault in self.branches.iter_mut().flat_map(|branch| &mut branch.faults).chain(&mut self.faults) {
            (fault.drawn, fault.overlap, fault.id) = (false, None, None);
            fault.is_end &= fault.aim.is_some();
            fault.aim.iter_mut().flat_map(|aim| &mut aim.group).for_each(|group| group.rest.clear());
        }
        self.forget_default_graces();
        for service in self.members.iter_mut().flat_map(|member| &mut member.service) {
            (service.optional_dependencies, service.unset_env, service.owners) = Default::default();
            (service.stop_signal, service.stop_grace_ns) = (None, None);
            service.networks.iter_mut().for_each(|attachment| attachment.names.sort());
            service.post_start.iter_mut().for_each(|hook| hook.is_privileged = false);
            for mount in &mut service.mounts {
                (mount.links, mount.remakes_subpath) = Default::default();
                let is_kept = |option: &&str| !["exec", "suid", "dev"].contains(&option.trim_start_matches("no"));
                mount.options = Vec::from_iter(mount.options.split(',').filter(is_kept)).join(",");
            }
        }
        // It had a link's name among those of the link's target.
        let services = self.members.iter_mut().flat_map(|member| &mut member.service);
        for (alias, targets) in Vec::from_iter(services.flat_map(|service| std::mem::take(&mut service.links))) {
            let targets = self.members.iter_mut().filter(|member| targets.contains(&member.name));
            for attachment in targets.flat_map(|member| &mut member.service).flat_map(|service| &mut service.networks) {
                if let Err(place) = attachment.names.binary_search(&alias) {
                    attachment.names.insert(place, alias.clone());
                }
            }
        }
    }

    /// Before version 5 the default was spelled out, but not in files.
    fn forget_default_graces(&mut self) {
        for fault in self.branches.iter_mut().flat_map(|branch| &mut branch.faults).chain(&mut self.faults) {
            if let Action::Shutdown(shutdown) = &mut fault.action {
                shutdown.grace_ns.take_if(|grace_ns| *grace_ns == MACHINE_GRACE_NS);
            }
        }
    }

    /// Version 4 had the path of a mount as it was written, which begins with its first link. Where that leads is not known.
    fn upgrade_from_version_4(&mut self) {
        for mount in self.members.iter_mut().flat_map(|member| &mut member.service).flat_map(|it| &mut it.mounts) {
            let way = mount.volume.as_ref().zip(mount.linked_subpath.take());
            mount
                .links
                .extend(way.into_iter().flat_map(|(volume, way)| [format!("{volume}/{way}"), format!("{volume}/")]));
        }
    }

    /// Version 3 did not mark random faults, and made them optional if they might find nothing.
    fn upgrade_from_version_3(&mut self) {
        // If `--branch` has left only some, their names are all that there is to go by.
        let written = self.sweeps.iter().try_fold(&self.branches[..], |branches, _| before_last_sweep(branches));
        let written = written.map_or(0, <[_]>::len);
        for (index, branch) in self.branches.iter_mut().enumerate() {
            // Version 1 did not keep its sweeps.
            if numbered(branch).is_some_and(|(stem, _)| index >= written || stem == "sweep") {
                let mut in_force = InForce::default();
                for fault in &mut branch.faults {
                    fault.optional &= !in_force.apply(&fault.action, ()).is_empty()
                        && fault.action.undoing(self.latency_ns).is_none();
                    fault.drawn = true;
                }
            }
        }
    }

    /// Version 1 let members crash, ignored faults past the limit, and did not mark the recovery actions of random faults.
    fn upgrade_from_version_1(&mut self) {
        self.version = 2;
        for member in &mut self.members {
            member.may_crash = !member.verdict;
        }
        self.faults.retain(|fault| fault.at_ns < self.limit_ns);
        for faults in self.branches.iter_mut().map(|branch| &mut branch.faults) {
            faults.retain(|fault| fault.at_ns < self.limit_ns);
            for index in 1..faults.len() {
                faults[index].optional = faults[index].action.undoes(&faults[index - 1].action, self.latency_ns);
            }
        }
    }

    /// In version 2 a partition ended the one before it. Only those that can meet one are changed, so that any other episode
    /// still equals its file.
    fn upgrade_from_version_2(&mut self) {
        let branches = self.branches.iter_mut().map(|branch| &mut branch.faults[..]);
        for own in branches.chain([&mut [][..]]) {
            let mut faults = Vec::from_iter(self.faults.iter_mut().chain(own));
            faults.sort_by_key(|fault| fault.at_ns);
            let mut is_cut = false;
            for fault in faults {
                match &mut fault.action {
                    Action::Partition(it) => it.replace |= std::mem::replace(&mut is_cut, true) || self.guest_faults,
                    Action::Heal => is_cut = false,
                    _ => {}
                }
            }
        }
    }
}
