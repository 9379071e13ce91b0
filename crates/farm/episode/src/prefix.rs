//! The part of a run that comes before `fork_at`, which other episodes may have in common with it.

use crate::{Computing, Episode, Member};
use serde::{Deserialize, Serialize};

/// A digest of all that can affect a run up to some cluster time, but for its host and for chance that nobody has named.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PrefixKey(pub [u8; 32]);

impl Episode {
    /// Whether a member starts too late to be part of the prefix.
    pub fn is_late(&self, member: &Member) -> bool {
        self.fork_at_ns.is_some_and(|fork_ns| member.start_ns >= fork_ns)
    }

    /// Only a cluster on one host is kept, so one that asks to be spread has no key.
    fn key_of(&self, past: &impl Serialize) -> Option<PrefixKey> {
        let bytes = serde_json::to_vec(past).ok().filter(|_| self.spread.unwrap_or(1) == 1)?;
        Some(PrefixKey(blake3::hash(&bytes).into()))
    }

    /// The key of one of its trunks, if another episode's run may stand in for that.
    pub fn prefix_key(&self, trunk: u16) -> Option<PrefixKey> {
        let fork_ns = self.fork_at_ns?;
        let is_late = |member: &Member| self.is_late(member);
        let faults: Vec<_> = self.faults.iter().filter(|fault| fault.at_ns <= fork_ns).cloned().collect();
        let mut hit = faults.iter().filter_map(|fault| self.members.get(usize::from(fault.action.member()?)));
        // With free computing the reported seed must name the whole run, and a borrowed boot would have another.
        let is_named = self.computing == Computing::Free && self.seed.is_none();
        let is_plain = self.follow.is_none() && self.as_branch.is_empty();
        if is_named || !is_plain || hit.any(is_late) {
            return None;
        }
        let member = |member: &Member| match is_late(member) {
            true => {
                let (table, verdict) = (member.table.clone(), member.verdict);
                Member { table, verdict, start_ns: fork_ns, ..Member::new(&member.name, [""; 0]) }
            }
            false => member.clone(),
        };
        // It names what is left out, so a new setting is in the key until someone knows better.
        let (name, members, branches, sweeps) =
            (String::new(), self.members.iter().map(member).collect(), Vec::new(), Vec::new());
        let (limit_ns, signs, as_branch, follow, mute) = (0, false, Vec::new(), None, self.mute.clone());
        let prefix =
            Self { name, limit_ns, members, faults, branches, sweeps, signs, as_branch, follow, mute, ..*self };
        self.key_of(&(prefix, trunk))
    }

    /// The key of the runs that follow recordings of one boot, whatever their faults and forks. It must have its seed and
    /// date. Which of them have the same past is for their recordings to show.
    pub fn boot_key(&self, boot: u32) -> Option<PrefixKey> {
        let (name, faults, fork_at_ns, branches, sweeps, as_branch, follow) = Default::default();
        let booted = Self { name, faults, fork_at_ns, branches, sweeps, as_branch, follow, ..self.clone() };
        self.key_of(&("boot", booted, boot))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, Branch, Fault, GuestFile, Source};

    fn episode(change: impl FnOnce(&mut Episode)) -> Episode {
        let driver = Member { start_ns: 10, verdict: true, ..Member::new("driver", ["drive"]) };
        let mut episode = Episode::new("e", vec![Member::new("server", ["serve"]), driver]);
        episode.fork_at_ns = Some(10);
        change(&mut episode);
        episode
    }

    fn file() -> GuestFile {
        GuestFile { path: "/f".into(), source: Source::Stored("digest".into()) }
    }

    fn freeze(at_ns: u64, member: u16) -> Fault {
        Fault::new(at_ns, Action::Freeze { member })
    }

    #[test]
    fn only_what_comes_before_the_fork_is_in_the_key() {
        let key = episode(|_| {}).prefix_key(0).unwrap();
        let later: [fn(&mut Episode); 7] = [
            |it| it.name.push('2'),
            |it| it.limit_ns += 1,
            |it| it.members[1].command.clear(),
            |it| it.members[1].files.push(file()),
            |it| it.members[1].start_ns += 5,
            |it| it.faults.push(freeze(11, 1)),
            |it| it.branches.push(Branch { name: "b".into(), faults: vec![freeze(10, 0)], trunk: 0 }),
        ];
        let earlier: [fn(&mut Episode); 12] = [
            |it| it.seed = Some(0),
            |it| it.date_ns = Some(0),
            |it| it.latency_ns += 1,
            |it| it.fork_at_ns = Some(9),
            |it| it.members[0].files.push(file()),
            |it| it.members[0].image = Some(file().source),
            |it| _ = it.members[0].env.insert("A".into(), "b".into()),
            |it| it.members[1].name.push('2'),
            |it| it.members[1].table.push('2'),
            |it| it.members[1].verdict = false,
            |it| it.members[1].start_ns -= 1,
            |it| it.faults.push(freeze(10, 0)),
        ];
        assert_eq!(later.map(|change| episode(change).prefix_key(0)), [Some(key); 7]);
        assert_eq!(earlier.map(|change| episode(change).prefix_key(0).unwrap() == key), [false; 12]);
        assert_ne!(episode(|_| {}).prefix_key(1), Some(key));
    }

    #[test]
    fn some_prefixes_have_no_key() {
        let changes: [fn(&mut Episode); 4] = [
            |it| it.fork_at_ns = None,
            |it| it.faults.push(freeze(5, 1)),
            |it| it.spread = Some(2),
            |it| it.computing = Computing::Free,
        ];
        assert_eq!(changes.map(|change| episode(change).prefix_key(0)), [None; 4]);
    }
}
