//! The links on the user's machine that were followed to find mounts. They are followed once, and Docker would at each start.

use super::World;
use lockstep_episode::{Member, VOLUMES_FOLDER};
use lockstep_record::Cause;
use std::collections::BTreeSet;

fn in_guest(link: &str) -> String {
    format!("{VOLUMES_FOLDER}/{link}")
}

impl World {
    /// Those that a member can change.
    pub(super) fn followed_links(&self, member: &Member) -> Vec<String> {
        let is_writable = |link: &&String| {
            let volume = link.split('/').next();
            member.mounts().iter().any(|mount| !mount.read_only && mount.volume.as_deref() == volume)
        };
        let all = self.plan.episode.members.iter().flat_map(Member::mounts).flat_map(|mount| &mount.links);
        Vec::from_iter(BTreeSet::from_iter(all.filter(is_writable).map(|link| in_guest(link))))
    }

    pub(super) fn note_changed_link(&mut self, member: u16, link: &str) {
        if self.followed_links(&self.plan.episode.members[usize::from(member)]).iter().any(|it| it == link) {
            self.services.changed_links.insert(link.to_owned());
        }
    }

    /// A service that starts with the wrong files can neither pass nor fail, so the run ends.
    pub(in super::super) fn check_links_at_start(&mut self, member: u16) {
        let spec = &self.plan.episode.members[usize::from(member)];
        let mut links = spec.mounts().iter().flat_map(|mount| mount.links.iter().map(|link| (link, &mount.path)));
        if let Some((link, path)) = links.find(|(link, _)| self.services.changed_links.contains(&in_guest(link))) {
            let what = match link.split_once('/') {
                Some((_, "")) | None => "a link may have changed".to_owned(),
                Some((_volume, subpath)) => format!("the link {subpath} had changed"),
            };
            let why = format!(
                "{what} when {} started, and its mount at {path} has what that led to at first: \
                in `volumes`, mount the folder that has the link, or a path without one",
                spec.name
            );
            self.findings.cut_off.get_or_insert((Cause::Unchecked, why));
        }
    }
}
