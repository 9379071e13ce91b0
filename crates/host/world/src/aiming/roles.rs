//! Who has a role: a command says so when it is asked, and a line of output as soon as it is printed.

use super::{super::World, Hunt, Step};
use lockstep_device::{Stream, service::News};
use lockstep_episode::{Group, Role};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How long a role's command may take.
pub const PATIENCE_NS: u64 = 5_000_000_000;
/// The rest of a longer line is not looked at.
const MAX_LINE_BYTES: usize = 16 << 10;

/// By role, the members that have printed its line, in the order in which they last did.
/// Each comes with the run of its command that did so, unless it has given the role up.
pub type Holders = BTreeMap<String, Vec<(u16, Option<u32>)>>;

/// What a member has printed to each stream since the last end of a line.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct OpenLines([Vec<u8>; 2]);

impl OpenLines {
    /// Gives the lines that these bytes end.
    fn add(&mut self, stream: Stream, bytes: &[u8]) -> Vec<Vec<u8>> {
        let open = &mut self.0[stream as usize];
        let mut add = |piece: &[u8]| {
            open.extend(piece.iter().take(MAX_LINE_BYTES.saturating_sub(open.len())));
            piece.ends_with(b"\n").then(|| std::mem::take(open))
        };
        bytes.split_inclusive(|byte| *byte == b'\n').filter_map(&mut add).collect()
    }
}

impl World {
    /// The news in what one of this shard's members has printed to a stream, or else in a whole line.
    pub fn hear_output(&mut self, slot: usize, stream: Option<Stream>, bytes: &[u8]) -> Vec<News> {
        if self.spec(slot).roles.values().all(|role| role.printed.is_none()) {
            return Vec::new();
        }
        let lines = stream.map_or_else(|| vec![bytes.to_vec()], |it| self.members[slot].open_lines.add(it, bytes));
        let mut news = Vec::new();
        for (role, rules) in &self.spec(slot).roles {
            let last = lines.iter().rev().find_map(|line| rules.told_by(String::from_utf8_lossy(line).trim_end()));
            news.extend(last.map(|has_it| News::Role { role: role.clone(), has_it }));
        }
        news
    }

    /// The news that one of this shard's members has lost the roles that it had printed, since its command has ended.
    pub fn end_roles(&mut self, slot: usize) -> Vec<News> {
        self.members[slot].open_lines = OpenLines::default();
        let printed = self.spec(slot).roles.iter().filter(|(_, role)| role.printed.is_some());
        printed.map(|(role, _)| News::Role { role: role.clone(), has_it: false }).collect()
    }

    pub(in super::super) fn hear_role(&mut self, member: u16, restarts: u32, role: &str, has_it: bool) {
        let Some(_) = self.role_of(member, role) else { return };
        let holders = self.aiming.holders.entry(role.to_owned()).or_default();
        if has_it {
            holders.retain(|(other, _)| *other != member);
            holders.push((member, Some(restarts)));
        } else if let Some((_, run)) = holders.iter_mut().find(|(other, _)| *other == member) {
            *run = None;
        }
    }

    fn role_of(&self, member: u16, role: &str) -> Option<&Role> {
        self.plan.episode.members[usize::from(member)].roles.get(role)
    }

    pub(super) fn has_printed_role(&self, group: &Group) -> bool {
        let mut roles =
            group.pick.role.iter().flat_map(|name| group.among.iter().flat_map(|it| self.role_of(*it, name)));
        roles.any(|role| role.printed.is_some())
    }

    pub(super) fn questions_for_role(&self, group: &Group, now_ns: u64) -> Vec<Step> {
        let question = |member: &u16| {
            let name = group.pick.role.as_ref().filter(|_| self.is_up(*member, now_ns))?;
            let command = self.role_of(*member, name).filter(|role| role.printed.is_none())?.command.clone();
            Some(Step::Errand { member: *member, command, what: "confirm it".into() })
        };
        group.among.iter().filter_map(question).collect()
    }

    /// Without an `until`, only the last of a group to have printed the line can have the role.
    pub(super) fn has_role(&self, hunt: &Hunt, group: &Group, member: u16, role: &str) -> bool {
        let (life, is_shared) = (self.life(member), self.role_of(member, role).is_some_and(|it| it.until.is_some()));
        let mut holders = self.aiming.holders.get(role).into_iter().flatten();
        let last = holders.rfind(|(other, _)| if is_shared { *other == member } else { group.among.contains(other) });
        life.is_running() && last == Some(&(member, Some(life.restarts())))
            || hunt.errands.iter().any(|sent| sent.member == member && matches!(sent.answer, Some(Ok(_))))
    }
}
