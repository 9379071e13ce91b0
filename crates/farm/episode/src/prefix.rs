//! The first part of a run, which other episodes may have in common with it.

use crate::{Computing, Episode, Member};
use serde::{Deserialize, Serialize};

/// A digest of all that can affect a run up to some cluster time, but for its host and for randomness that nobody has named.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PrefixKey(pub [u8; 32]);

fn digest(value: &impl Serialize) -> [u8; 32] {
    blake3::hash(&serde_json::to_vec(value).expect("an episode is plain data")).into()
}

/// What an episode may share with others. Those that part ways sooner come first in order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Past {
    /// A digest of what holds from the start.
    settings: [u8; 32],
    /// A digest of each boot and fault, with the first time at which a pause has that behind it. The last has no
    /// digest: from then on the run is its own.
    changes: Vec<(u64, Option<[u8; 32]>)>,
    /// A base run at a `fork_at` serves those that have none too.
    has_no_fork_at: bool,
    limit_ns: u64,
}

impl Past {
    pub fn of(episode: &Episode) -> Option<Self> {
        let first_fault_ns = episode.faults.first().map_or(u64::MAX, |fault| fault.at_ns);
        let forks_ns = episode.branches.iter().map(|branch| episode.fork_time_ns(branch) + 1);
        let own_ns = episode.fork_at_ns.map_or_else(|| forks_ns.fold(first_fault_ns, u64::min), |fork_ns| fork_ns + 1);
        let faults = episode.faults.iter().take_while(|fault| fault.at_ns < own_ns);
        let mut hit = faults.clone().filter_map(|fault| episode.members.get(usize::from(fault.action.member()?)));
        // With free computing the reported seed must name the whole run, and a borrowed boot would have another.
        let is_named = episode.computing == Computing::Free && episode.seed.is_none();
        let is_own = is_named || episode.after_setup || episode.is_derived();
        if is_own || !episode.is_on_one_host() || hit.any(|member| episode.is_late(member)) {
            return None;
        }
        let early = episode.members.iter().filter(|member| member.start_ns + 1 < own_ns);
        let booted = |member: &Member| digest(&Member { on_failure: Vec::new(), ..member.clone() });
        let boots = early.map(|member| (member.start_ns + 1, Some(booted(member))));
        let faults = faults.map(|fault| (fault.at_ns, Some(digest(fault))));
        let mut changes = Vec::from_iter(boots.chain(faults).chain([(own_ns, None)]));
        changes.sort_by_key(|(from_ns, _)| *from_ns);
        let unstarted = |Member { name, table, zone, verdict, service, restart, .. }: &Member| Member {
            restart: *restart,
            service: service.clone(),
            table: table.clone(),
            zone: zone.clone(),
            verdict: *verdict,
            ..Member::new(name, [""; 0])
        };
        // It names what is left out, so a new setting is in the key until someone knows better.
        let limit_ns = if episode.members.iter().any(Member::is_supervised) { episode.recovery_ns() } else { 0 };
        let (name, faults, fork_at_ns, branches, sweeps, signs, as_branch, follow) = Default::default();
        let (members, mute) = (episode.members.iter().map(unstarted).collect(), episode.mute.clone());
        let settings = digest(&Episode {
            name,
            limit_ns,
            members,
            faults,
            fork_at_ns,
            branches,
            sweeps,
            signs,
            cues: Vec::new(),
            contents: None,
            patience_ns: None,
            as_branch,
            follow,
            mute,
            zones: episode.zones.clone(),
            ..*episode
        });
        Some(Self { settings, changes, has_no_fork_at: episode.fork_at_ns.is_none(), limit_ns: episode.limit_ns })
    }

    /// Runs whose `kind` differs never stand in for each other.
    pub fn key(&self, at_ns: u64, kind: impl Serialize) -> PrefixKey {
        let behind = &self.changes[..self.changes.partition_point(|(from_ns, _)| *from_ns <= at_ns)];
        PrefixKey(digest(&(self.settings, behind, at_ns, kind)))
    }

    /// The last time at which one paused run could go on as either. Two that never part ways do so at their last boot.
    pub fn common_ns(&self, other: &Self) -> u64 {
        if self.settings != other.settings {
            return 0;
        }
        let same = self.changes.iter().zip(&other.changes).take_while(|(own, other)| own == other && own.1.is_some());
        let same = same.count();
        let apart_ns = match self.changes[same].0.min(other.changes[same].0) {
            u64::MAX => self.changes[..same].last().map_or(0, |(from_ns, _)| *from_ns),
            apart_ns => apart_ns,
        };
        apart_ns.min(self.limit_ns).min(other.limit_ns).saturating_sub(1)
    }
}

impl Episode {
    /// Whether a member starts too late to be part of the prefix.
    pub fn is_late(&self, member: &Member) -> bool {
        !self.after_setup && self.fork_at_ns.is_some_and(|fork_ns| member.start_ns >= fork_ns)
    }

    /// The end of a `duration` waits until a service has run for this long since an error. Nothing else before a run's end depends on its limit.
    pub fn recovery_ns(&self) -> u64 {
        (self.limit_ns / 8).min(60_000_000_000)
    }

    /// Only a cluster on one host is kept, so one that asks to be spread has no key.
    fn is_on_one_host(&self) -> bool {
        self.spread.unwrap_or(1) == 1
    }

    /// The key of the runs that follow recordings of one boot, whatever their faults and forks. It must have its seed and
    /// date. Which of them have the same past is for their recordings to show.
    pub fn boot_key(&self, boot: impl Serialize) -> Option<PrefixKey> {
        let (name, faults, fork_at_ns, branches, sweeps, as_branch, follow, cues) = Default::default();
        let booted = Self {
            name,
            faults,
            fork_at_ns,
            branches,
            sweeps,
            as_branch,
            follow,
            cues,
            contents: None,
            ..self.clone()
        }
        .counting_from_boot();
        self.is_on_one_host().then(|| PrefixKey(digest(&("boot", booted, boot))))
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

    impl Episode {
        fn prefix_key(&self, trunk: u16) -> Option<PrefixKey> {
            Some(self.fork_point(trunk)?.key)
        }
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
    fn what_services_depend_on_from_the_start_is_in_the_key() {
        let key = |members: usize, limit_s: u64| {
            let with_services = episode(|it| {
                it.members[..members].iter_mut().for_each(|member| member.service = Some(<_>::default()));
                it.limit_ns = limit_s * 1_000_000_000;
            });
            with_services.prefix_key(0).unwrap()
        };
        assert_eq!(key(1, 3600), key(1, 7200));
        assert_ne!(key(1, 3600), key(1, 240));
        assert_ne!(key(1, 3600), key(2, 3600));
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
