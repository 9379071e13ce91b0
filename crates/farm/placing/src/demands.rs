//! What episodes have been measured to use, so that the next of a kind is admitted on more than a guess.

use crate::Demand;
use ahash::HashMap;
use lockstep_episode::{Episode, limits::DEFAULT_MEMORY_BYTES};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

/// What a member is taken to need until its episode has been measured.
const FIRST_MEMBER_BYTES: u64 = 32 << 20;
/// From so many on, a cluster is first taken to need what each member did in others of its shape, whatever their size.
const MANY_MEMBERS: usize = 32;
/// Caps are mostly generous. Until an episode has run to its end, they count in full up to this, and an eighth beyond.
const BELIEVED_CAP_BYTES: u64 = 1 << 30;
/// Booting costs something however idle the cluster will be, so this paces a flood of idle ones.
const LEAST_STARTING_CORES: f64 = 0.02;
/// Past this, all is forgotten and learnt again.
const MAX_KINDS: usize = 100_000;

/// Episodes are of one kind if they run the same members in the same way, whatever their names and faults. Of a member
/// that is no part of their prefix, only the cap counts.
#[derive(Clone, Copy)]
pub struct Kind {
    id: u64,
    /// Kinds are of one shape if their tables run the same programs, however many members each has.
    shape: u64,
    /// Unless it claims more, a cluster keeps at most one core busy while it is on one host, and about one when it is spread.
    pub first_guess: Demand,
    /// The sum of the caps that it sets. The default cap asks for nothing.
    asked_bytes: u64,
}

impl Kind {
    pub fn of(episode: &Episode) -> Self {
        let caps = || episode.members.iter().map(|member| member.memory_bytes);
        let members = episode.members.iter().map(|it| (it.memory_bytes, Some(it).filter(|it| !episode.is_late(it))));
        let bytes = lockstep_api::link::encode(&(Vec::from_iter(members), episode.warp, episode.spread, episode.cores));
        let (members, memory_bytes) = (episode.members.len(), caps().map(|cap| cap.min(FIRST_MEMBER_BYTES)).sum());
        let tables = episode.members.chunk_by(|one, other| one.table == other.table).map(|table| &table[0]);
        let programs = Vec::from_iter(tables.map(|it| (&it.table, it.command.first(), &it.image, &it.files)));
        let [id, shape] = [bytes, lockstep_api::link::encode(&programs)]
            .map(|bytes| BuildHasherDefault::<DefaultHasher>::new().hash_one(bytes));
        let (claimed_cores, processes) = (episode.claimed_cores(), 2 * members as u64);
        Self {
            id,
            shape,
            first_guess: Demand { cores: 1.0, claimed_cores, memory_bytes, processes, members, branch_bytes: 0 },
            asked_bytes: caps().filter(|cap| *cap != DEFAULT_MEMORY_BYTES).sum(),
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Known {
    /// Its `branch_bytes` is the largest copy, which is without the files that it shares with its base run.
    used: Option<Demand>,
    /// One has run to its verdict, so the others are not likely to grow past what is known.
    has_ended: bool,
    /// The memory of the hosts that one had to itself, and that was too little.
    outgrown_bytes: u64,
}

impl Known {
    fn memory(&self) -> impl PartialEq + use<> {
        (self.used.map(|used| (used.memory_bytes, used.branch_bytes)), self.has_ended, self.outgrown_bytes)
    }
}

/// What decides how many hosts a cluster gets, and which.
#[derive(Clone, Copy, Default)]
pub struct Size {
    /// It is spread until its hosts could hold this.
    pub wanted_bytes: u64,
    /// Hosts with no more than this between them are the last choice.
    pub outgrown_bytes: u64,
    /// What it has been seen to take, with no room to grow.
    pub seen_bytes: u64,
    /// It may yet come to this, so hosts that could hold it come first.
    pub feared_bytes: u64,
    /// It waits for a host of which others leave more than this.
    pub starved_bytes: u64,
    /// Unless it is zero, this puts the hosts that have room in an order, in place of their loads.
    pub shuffle: u64,
}

impl Size {
    /// A host's position in the draw, if hosts are to be drawn by lot.
    pub fn lot(&self, host: impl Hash) -> Option<u64> {
        (self.shuffle != 0).then(|| BuildHasherDefault::<DefaultHasher>::new().hash_one((self.shuffle, host)))
    }
}

#[derive(Default)]
pub struct Demands {
    kinds: HashMap<u64, Known>,
    /// By shape, the most that a member has taken on average.
    members: HashMap<u64, Demand>,
    revision: u64,
}

impl Demands {
    fn known(&self, kind: Kind) -> Known {
        self.kinds.get(&kind.id).copied().unwrap_or_default()
    }

    /// It changes whenever the memory that some kind is expected to take does.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    fn change(&mut self, kind: Kind, change: impl FnOnce(&mut Known)) {
        if self.kinds.len() >= MAX_KINDS {
            self.kinds.clear();
            self.members.clear();
        }
        let known = self.kinds.entry(kind.id).or_default();
        let before = known.memory();
        change(known);
        self.revision += u64::from(known.memory() != before);
    }

    /// What has been seen so far, with no room to grow.
    pub fn seen(&self, kind: Kind) -> Demand {
        let seen = self.known(kind).used.unwrap_or_else(|| self.guess(kind));
        Demand { cores: seen.cores.max(LEAST_STARTING_CORES), ..seen }
    }

    fn guess(&self, Kind { shape, first_guess, .. }: Kind) -> Demand {
        let (count, each) = (first_guess.members as u64, self.members.get(&shape));
        let all = |each: &Demand| Demand {
            memory_bytes: count * each.memory_bytes,
            processes: count * each.processes,
            ..first_guess
        };
        each.filter(|_| first_guess.members >= MANY_MEMBERS).map_or(first_guess, all)
    }

    /// What a cluster that boots is to find. One that is still booting looks small, so it gets room to grow.
    pub fn of_boot(&self, kind: Kind, is_trunk: bool) -> Demand {
        let (Known { has_ended, outgrown_bytes, .. }, seen) = (self.known(kind), self.seen(kind));
        let believed_bytes = kind.asked_bytes - kind.asked_bytes.saturating_sub(BELIEVED_CAP_BYTES) / 8 * 7;
        let grown_bytes = if has_ended { seen.memory_bytes } else { believed_bytes.max(seen.memory_bytes / 2 * 3) };
        let memory_bytes = grown_bytes.max(outgrown_bytes);
        let branch_bytes = if seen.branch_bytes > 0 { seen.branch_bytes } else { memory_bytes / 2 };
        Demand { memory_bytes, branch_bytes: if is_trunk { branch_bytes } else { 0 }, ..seen }
    }

    /// What a copy of a base run is to find. It is also at least as large as that base run.
    pub fn of_copy(&self, kind: Kind) -> Demand {
        let seen = self.seen(kind);
        Demand { memory_bytes: seen.branch_bytes, branch_bytes: 0, ..seen }
    }

    /// A spread cluster is slower and shares no boot. So caps spread an episode only once it has outgrown its hosts, or
    /// if it has never run to its end and this is its `only_attempt`.
    pub fn size(&self, kind: Kind, only_attempt: bool) -> Size {
        let Known { has_ended, outgrown_bytes, .. } = self.known(kind);
        let goes_by_caps = outgrown_bytes > 0 || only_attempt && !has_ended;
        let wanted_bytes = if goes_by_caps { kind.asked_bytes.max(outgrown_bytes) } else { 0 };
        // A short peak may never have been measured.
        let feared_bytes = kind.asked_bytes;
        Size { seen_bytes: self.seen(kind).memory_bytes, wanted_bytes, outgrown_bytes, feared_bytes, ..Size::default() }
    }

    pub fn learn(&mut self, kind: Kind, measured: Demand) {
        self.change(kind, |known| {
            let known = known.used.get_or_insert(measured);
            // It rises faster than it falls, since a cluster that waits for a stalled peer looks idle.
            let weight = if measured.cores > known.cores { 0.3 } else { 0.1 };
            known.cores += (measured.cores - known.cores) * weight;
            *known = Demand { branch_bytes: known.branch_bytes.max(measured.branch_bytes), ..known.at_least(measured) };
        });
        let each = self.members.entry(kind.shape).or_default();
        *each = each.at_least(measured.share(kind.first_guess.members.max(1)));
    }

    pub fn learn_of_verdict(&mut self, kind: Kind) {
        self.change(kind, |known| known.has_ended = true);
    }

    /// What its size would be after [`Demands::learn_of_shortage`].
    pub fn size_beyond(&self, kind: Kind, hosts_bytes: u64) -> Size {
        let mut later = Self { kinds: HashMap::from_iter([(kind.id, self.known(kind))]), ..Self::default() };
        later.learn_of_shortage(kind, hosts_bytes);
        later.size(kind, false)
    }

    pub fn learn_of_shortage(&mut self, kind: Kind, hosts_bytes: u64) {
        self.change(kind, |known| known.outgrown_bytes = known.outgrown_bytes.max(hosts_bytes));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockstep_episode::Member;

    const GIB: u64 = 1 << 30;

    fn kind(driver: &str) -> Kind {
        let server = Member { memory_bytes: 17 * GIB, ..Member::new("server", ["serve"]) };
        let members = vec![server, Member { start_ns: 10, ..Member::new("driver", [driver]) }];
        Kind::of(&Episode { fork_at_ns: Some(10), ..Episode::new("e", members) })
    }

    #[test]
    fn episodes_with_one_prefix_have_room_to_grow_until_one_of_them_has_ended() {
        let (mut demands, [one, other]) = (Demands::default(), ["one", "other"].map(kind));
        let mut after = |gib: u64| {
            demands.learn(one, Demand { memory_bytes: gib * GIB, ..one.first_guess });
            demands.of_boot(other, true).memory_bytes / GIB
        };
        assert_eq!([0, 1, 4].map(&mut after), [3, 3, 6]);
        demands.learn_of_verdict(one);
        assert_eq!(demands.of_boot(other, true).memory_bytes, 4 * GIB);
    }

    #[test]
    fn a_large_cluster_is_taken_to_need_what_the_members_of_a_small_one_did() {
        let kind = |program, count| Kind::of(&Episode::new("e", vec![Member::new("node", [program]); count]));
        let (mut demands, small) = (Demands::default(), kind("kubelet", 8));
        demands.learn(small, Demand { memory_bytes: GIB, processes: 88, ..small.first_guess });
        let seen = |kind| Some(demands.seen(kind)).map(|it| (it.memory_bytes / GIB, it.processes));
        assert_eq!([kind("kubelet", 800), kind("sleep", 800)].map(seen), [Some((100, 8800)), Some((25, 1600))]);
    }

    #[test]
    fn claimed_cores_count_in_full_however_idle_their_cluster_has_been() {
        let kind = Kind::of(&Episode { cores: Some(8), ..Episode::new("e", vec![Member::new("m", ["true"]); 6]) });
        let mut demands = Demands::default();
        demands.learn(kind, Demand { cores: 0.1, ..kind.first_guess });
        assert_eq!([demands.of_boot(kind, false), demands.of_copy(kind)].map(|it| it.share(1).cores), [6.0; 2]);
    }

    #[test]
    fn caps_spread_an_episode_only_if_it_has_outgrown_a_host_or_gets_no_second_attempt() {
        let (mut demands, kind) = (Demands::default(), kind("drive"));
        let wanted = |demands: &Demands| [false, true].map(|only| demands.size(kind, only).wanted_bytes / GIB);
        assert_eq!(wanted(&demands), [0, 17]);
        demands.learn_of_verdict(kind);
        assert_eq!(wanted(&demands), [0, 0]);
        demands.learn_of_shortage(kind, 8 * GIB);
        assert_eq!(wanted(&demands), [17, 17]);
        demands.learn_of_shortage(kind, 24 * GIB);
        assert_eq!(wanted(&demands), [24, 24]);
    }
}
