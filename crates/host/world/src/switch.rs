//! The conditions between members, and the packets that their delays hold. It does no I/O and reads no clock.

mod backlog;
mod routes;
mod stopping;
mod zones;

pub use routes::Routes;
pub use zones::Lookaheads;

use backlog::Backlog;
use lockstep_device::{BASE_LATENCY_NS, NEVER, layout::MAX_PACKET_BYTES};
use lockstep_episode::{Action, Episode, Partition};
use lockstep_netstack::Frames;
use lockstep_record::are_countable;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};
use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
};
use stopping::{Cut, Drops};
use zones::Zones;

/// What one member can have on delayed links is shared out evenly among them, within these bounds for each.
/// Later packets are dropped, as by a full queue.
const DELAYED_BYTES_PER_MEMBER: usize = 1 << 30;
const DELAYED_BYTES_PER_LINK: [usize; 2] = [4 << 20, 64 << 20];

/// What a guest does takes effect within this time, however slow the links are.
const MAX_REACH_NS: u64 = 10_000_000;

/// What waits for a link with a bandwidth: netem's 1,000 packets of Ethernet's size. Later packets are dropped.
const QUEUE_BYTES: usize = 1_500_000;

/// When a packet, or a piece of a batch, arrives.
type Arrival<'a> = (u64, Cow<'a, [u8]>);

/// One direction between two members, as netem would make it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    pub latency_ns: u64,
    pub loss: f64,
    pub jitter_ns: u64,
    pub duplicate: f64,
    pub bits_per_second: Option<u64>,
    pub mtu: Option<u16>,
    pub black_hole: bool,
}

impl Conditions {
    /// Every packet arrives once, whole, and after the latency.
    fn are_plain(&self) -> bool {
        *self == Self { latency_ns: self.latency_ns, ..Self::default() }
    }
}

/// A link that a fault has changed.
#[derive(Clone, Serialize, Deserialize)]
struct Link {
    conditions: Conditions,
    /// Its own, so that what befalls its packets depends neither on other links nor on where members run.
    dice: Xoshiro256PlusPlus,
    /// When it will have sent all that waits for it.
    free_ns: u64,
}

impl Link {
    /// Each frame has its own luck. A datagram needs all its fragments, and a batch falls apart into segments.
    fn arrivals<'a>(&mut self, sent_ns: u64, packet: &'a [u8]) -> Vec<Arrival<'a>> {
        let frames = Frames::of(packet);
        if !frames.are_segments() {
            let fates = (0..frames.count()).map(|nth| self.arrivals_ns(sent_ns, frames.bytes(nth)));
            let whole = fates.reduce(|all, one| [0, 1].map(|copy| Some(all[copy]?.max(one[copy]?))));
            return whole.into_iter().flatten().flatten().map(|arrival_ns| (arrival_ns, packet.into())).collect();
        }
        let (mut arrivals, together) = (Vec::new(), self.frames_together(frames.bytes(0)).min(frames.count()));
        for first in (0..frames.count()).step_by(together) {
            let bytes = (first..frames.count()).take(together).map(|nth| frames.bytes(nth)).sum();
            let piece = || frames.cut(first, together).map_or(packet.into(), Cow::Owned);
            arrivals.extend(self.arrivals_ns(sent_ns, bytes).into_iter().flatten().map(|it| (it, piece())));
        }
        arrivals
    }

    /// How many frames of this size can share one fate. A quick link hands over a base latency's worth at a time.
    fn frames_together(&self, bytes: usize) -> usize {
        let Conditions { loss, jitter_ns, duplicate, bits_per_second, .. } = self.conditions;
        match bits_per_second {
            _ if loss > 0.0 || jitter_ns > 0 || duplicate > 0.0 => 1,
            Some(rate) => (rate / (8_000_000_000 / BASE_LATENCY_NS) / bytes as u64).max(1) as usize,
            None => usize::MAX,
        }
    }

    fn arrivals_ns(&mut self, sent_ns: u64, bytes: usize) -> [Option<u64>; 2] {
        let mut happens = |share| usize::from(share > 0.0 && self.dice.random_bool(share));
        let copies = 1 + happens(self.conditions.duplicate) - happens(self.conditions.loss);
        [1, 2].map(|copy| (copy <= copies).then(|| self.arrival_ns(sent_ns, bytes)).flatten())
    }

    fn arrival_ns(&mut self, mut sent_ns: u64, bytes: usize) -> Option<u64> {
        if let Some(bits_per_second) = self.conditions.bits_per_second {
            let sending_ns = |bytes: usize| (bytes as u64 * 8_000_000_000).div_ceil(bits_per_second);
            if self.free_ns.saturating_sub(sent_ns) > sending_ns(QUEUE_BYTES) {
                return None;
            }
            self.free_ns = self.free_ns.max(sent_ns) + sending_ns(bytes);
            sent_ns = self.free_ns;
        }
        Some(sent_ns + self.conditions.latency_ns + self.dice.random_range(0..=self.conditions.jitter_ns))
    }
}

fn dice(seed: &[u8; 32], (from, to): (u16, u16)) -> Xoshiro256PlusPlus {
    Xoshiro256PlusPlus::from_seed(blake3::keyed_hash(seed, [from, to].map(u16::to_le_bytes).as_flattened()).into())
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delayed {
    pub from: u16,
    pub to: u16,
    pub bytes: Vec<u8>,
    /// Its receiver's kernel has a copy already. None has at a stop.
    pub is_given: bool,
}

/// One host's view of the network. The sender's host decides each packet's fate, and the receiver's keeps it until its time.
#[derive(Clone, Serialize, Deserialize)]
pub struct Switch {
    /// Of the links that no fault has changed, unless their zones have one.
    latency_ns: u64,
    zones: Zones,
    links: BTreeMap<(u16, u16), Link>,
    members: usize,
    partitions: Vec<Cut>,
    /// Those for which a partition of one port has dropped a packet.
    pub cut_ports: BTreeSet<u16>,
    drops: Drops,
    /// For the sender of the latest packet.
    #[serde(skip)]
    answer: Option<(u64, Vec<u8>)>,
    /// By arrival, then by the order sent.
    delayed: BTreeMap<(u64, u64), Delayed>,
    delayed_count: u64,
    /// By sender.
    backlogs: BTreeMap<u16, Backlog>,
    /// Until then some slow link may be over half full, or hold a packet that was sent under other conditions.
    unsettled_until_ns: u64,
    /// The link of the latest packet has dropped its first for want of room.
    has_overflowed: bool,
    seed: [u8; 32],
    changes: u64,
}

impl Switch {
    pub fn heap_bytes(&self) -> usize {
        let delayed = self.delayed.values().map(|packet| 2 * size_of_val(packet) + packet.bytes.len());
        delayed.sum::<usize>()
            + self.links.len() * size_of::<Link>()
            + self.partitions.len() * self.members * 2 * size_of::<Vec<usize>>()
    }

    pub fn new(members: usize, latency_ns: u64, seed: [u8; 32]) -> Self {
        Self {
            latency_ns: latency_ns.max(BASE_LATENCY_NS),
            zones: Zones::default(),
            links: BTreeMap::new(),
            members,
            partitions: Vec::new(),
            cut_ports: BTreeSet::new(),
            drops: Drops::default(),
            answer: None,
            delayed: BTreeMap::new(),
            delayed_count: 0,
            backlogs: BTreeMap::new(),
            unsettled_until_ns: 0,
            has_overflowed: false,
            seed,
            changes: 0,
        }
    }

    pub fn with_zones(self, episode: &Episode) -> Self {
        Self { zones: Zones::of(episode), ..self }
    }

    pub fn is_possible(&self, episode: &Episode) -> bool {
        let (members, latency_ns) = (episode.members.len(), episode.latency_ns);
        let is_possible_link = |(&(from, to), link): (&(u16, u16), &Link)| {
            let Conditions { latency_ns, loss, jitter_ns, duplicate, bits_per_second, mtu, black_hole } =
                link.conditions;
            let fault = lockstep_episode::Link {
                from,
                to,
                latency_ns,
                loss,
                jitter_ns,
                duplicate,
                bits_per_second,
                mtu,
                black_hole,
            };
            Action::Link(fault).validate(members).is_ok() && latency_ns >= BASE_LATENCY_NS
        };
        let is_possible_packet = |((arrival_ns, _), packet): (&(u64, u64), &Delayed)| {
            usize::from(packet.from.max(packet.to)) < members
                && packet.bytes.len() <= MAX_PACKET_BYTES
                && !packet.is_given
                && are_countable([arrival_ns])
        };
        (self.members, self.latency_ns) == (members, latency_ns.max(BASE_LATENCY_NS))
            && are_countable(&[self.delayed_count, self.changes])
            && self.zones == Zones::of(episode)
            && self.links.iter().all(is_possible_link)
            && self.partitions.iter().all(|cut| cut.sides.len() == members)
            && self.drops.are_possible(members)
            && self.delayed.iter().all(is_possible_packet)
            && self.backlogs.values().all(|backlog| backlog.adds_up(DELAYED_BYTES_PER_MEMBER))
    }

    /// From here on it loses other packets than it would have.
    pub fn reseed(&mut self, seed: [u8; 32]) {
        self.seed = seed;
        self.links.iter_mut().for_each(|(ends, link)| link.dice = dice(&seed, *ends));
    }

    /// Packets that are on their way keep their times, and later ones wait behind them unless the bandwidth changes.
    pub fn set_link(&mut self, from: u16, to: u16, conditions: Conditions) {
        let conditions = Conditions { latency_ns: conditions.latency_ns.max(BASE_LATENCY_NS), ..conditions };
        let old = self.links.remove(&(from, to));
        let as_fast = old.as_ref().filter(|old| old.conditions.bits_per_second == conditions.bits_per_second);
        let free_ns = as_fast.map_or(0, |old| old.free_ns);
        let dice = old.map_or_else(|| dice(&self.seed, (from, to)), |link| link.dice);
        self.links.insert((from, to), Link { conditions, dice, free_ns });
        let last_arrival_ns = self.delayed.last_key_value().map_or(0, |((arrival_ns, _), _)| *arrival_ns);
        self.unsettled_until_ns = self.unsettled_until_ns.max(last_arrival_ns);
        self.changes += 1;
    }

    /// It holds beside the others.
    pub fn partition(&mut self, partition: &Partition) {
        let cut = Cut::new(partition, self.members);
        if !self.partitions.contains(&cut) {
            self.partitions.push(cut);
        }
        self.changes += 1;
    }

    pub fn heal(&mut self) {
        self.partitions.clear();
        self.changes += 1;
    }

    /// How long after a guest asks for a fault, or ends the episode, that takes effect.
    pub fn reach_ns(&self) -> u64 {
        self.latency_ns.min(MAX_REACH_NS)
    }

    /// How often a fault has changed the links.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// The latency of a link that no fault has changed.
    fn usual_latency_ns(&self, from: u16, to: u16) -> u64 {
        self.zones.latency_ns(from, to).unwrap_or(self.latency_ns)
    }

    /// A link's latency, if that is all that it does to a packet.
    fn fixed_latency_ns(&self, from: u16, to: u16) -> Option<u64> {
        match self.links.get(&(from, to)) {
            Some(Link { conditions, .. }) => conditions.are_plain().then_some(conditions.latency_ns),
            None => Some(self.usual_latency_ns(from, to)),
        }
    }

    /// How much members may post on slow links, all together, from this time on. Each link has room for all of that.
    pub fn slow_room_bytes(&self, from_ns: u64) -> usize {
        if from_ns < self.unsettled_until_ns { 0 } else { self.delayed_bytes_per_link() / 2 }
    }

    /// What arrives of a packet, and when: as a rule all of it, once.
    pub fn arrivals<'a>(
        &mut self,
        from: u16,
        to: u16,
        sent_ns: u64,
        packet: &'a [u8],
    ) -> impl Iterator<Item = Arrival<'a>> + use<'a> {
        let (mut whole, mut pieces) = (None, Vec::new());
        if self.admits(from, to, sent_ns, packet) {
            match (self.fixed_latency_ns(from, to), self.links.get_mut(&(from, to))) {
                (None, Some(link)) => pieces = link.arrivals(sent_ns, packet),
                // Only some of its packets come this way, by where turns end. So none may move its dice.
                (latency_ns, _) => whole = latency_ns.map(|latency_ns| (sent_ns + latency_ns, packet.into())),
            }
        }
        let most_bytes = self.delayed_bytes_per_link();
        let mut is_admitted = |&(arrival_ns, ref bytes): &Arrival| {
            arrival_ns <= sent_ns + BASE_LATENCY_NS || {
                let backlog = self.backlogs.entry(from).or_default();
                let held_bytes = backlog.admit(to, sent_ns, arrival_ns, bytes.len(), most_bytes);
                self.has_overflowed |= held_bytes.is_none() && backlog.has_dropped.insert(to);
                if held_bytes.is_some_and(|held_bytes| held_bytes > most_bytes / 2) {
                    self.unsettled_until_ns = self.unsettled_until_ns.max(arrival_ns);
                }
                held_bytes.is_some()
            }
        };
        pieces.retain(&mut is_admitted);
        whole.filter(is_admitted).into_iter().chain(pieces)
    }

    fn delayed_bytes_per_link(&self) -> usize {
        let [least, most] = DELAYED_BYTES_PER_LINK;
        (DELAYED_BYTES_PER_MEMBER / self.members.saturating_sub(1).max(1)).clamp(least, most)
    }

    /// How much a link holds, if the latest packet was the first that it had no room for.
    pub fn take_overflow(&mut self) -> Option<usize> {
        std::mem::take(&mut self.has_overflowed).then(|| self.delayed_bytes_per_link())
    }

    pub fn hold(&mut self, arrival_ns: u64, from: u16, to: u16, bytes: &[u8], is_given: bool) {
        self.delayed_count += 1;
        self.delayed.insert((arrival_ns, self.delayed_count), Delayed { from, to, bytes: bytes.to_vec(), is_given });
    }

    /// The held packets in order, each with its arrival and whether a partition would drop it as things are.
    pub fn held(&mut self) -> impl Iterator<Item = (u64, &mut Delayed, bool)> {
        self.delayed.iter_mut().map(|(&(arrival_ns, _), packet)| {
            let is_cut =
                self.partitions.iter().any(|cut| cut.parts(packet.from, packet.to) && cut.stops(&packet.bytes));
            (arrival_ns, packet, is_cut)
        })
    }

    /// When the next held packet begins its last base latency, for which it is in flight.
    pub fn deadline_ns(&self) -> u64 {
        self.delayed.first_key_value().map_or(NEVER, |((arrival_ns, _), _)| arrival_ns.saturating_sub(BASE_LATENCY_NS))
    }

    /// The next held packet that is due, with its arrival. A partition that began meanwhile drops it.
    pub fn release(&mut self, now_ns: u64) -> Option<(u64, Delayed)> {
        while self.deadline_ns() <= now_ns {
            let ((arrival_ns, _), packet) = self.delayed.pop_first()?;
            if !self.cut(packet.from, packet.to, &packet.bytes) {
                return Some((arrival_ns, packet));
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASE: u64 = BASE_LATENCY_NS;

    fn switch() -> Switch {
        Switch::new(4, BASE + 5, [7; 32])
    }

    fn link(conditions: Conditions) -> Switch {
        let mut switch = switch();
        switch.set_link(0, 1, conditions);
        switch
    }

    fn arrivals_ns(switch: &mut Switch, (from, to): (u16, u16), sent_ns: u64, bytes: usize) -> Vec<u64> {
        switch.arrivals(from, to, sent_ns, &vec![0; bytes]).map(|(arrival_ns, _)| arrival_ns).collect()
    }

    fn delay_ns(switch: &mut Switch, from: u16, to: u16) -> Option<u64> {
        arrivals_ns(switch, (from, to), 0, 100).first().copied()
    }

    /// The arrivals of this many packets from member 0 to member 1, all sent at time 0.
    fn burst(switch: &mut Switch, packets: usize, bytes: usize) -> Vec<u64> {
        (0..packets).flat_map(|_| arrivals_ns(switch, (0, 1), 0, bytes)).collect()
    }

    fn cuts(sides: &[Vec<u16>], one_way: bool) -> Vec<(u16, u16)> {
        let mut switch = switch();
        switch.partition(&Partition { sides: sides.to_vec(), one_way, ..Partition::default() });
        let pairs = (0..4).flat_map(|from| (0..4).map(move |to| (from, to)));
        pairs.filter(|(from, to)| delay_ns(&mut switch, *from, *to).is_none()).collect()
    }

    #[test]
    fn a_partition_spares_members_on_no_side_and_healing_keeps_links() {
        let mut switch = switch();
        switch.set_link(0, 2, Conditions { latency_ns: BASE + 80, ..Conditions::default() });
        switch.partition(&Partition { sides: vec![vec![0, 1], vec![2]], ..Partition::default() });
        let delays = [(0, 1), (0, 2), (2, 1), (3, 2), (0, 3)].map(|(from, to)| delay_ns(&mut switch, from, to));
        assert_eq!(delays, [Some(BASE + 5), None, None, Some(BASE + 5), Some(BASE + 5)]);
        switch.heal();
        assert_eq!([delay_ns(&mut switch, 0, 2), delay_ns(&mut switch, 2, 0)], [Some(BASE + 80), Some(BASE + 5)]);
    }

    #[test]
    fn a_one_way_partition_cuts_only_forwards_and_a_member_on_two_sides_is_a_bridge() {
        assert_eq!(cuts(&[vec![2], vec![0], vec![1]], true), [(0, 1), (2, 0), (2, 1)]);
        assert_eq!(cuts(&[vec![0, 1], vec![1, 2]], false), [(0, 2), (2, 0)]);
        assert_eq!(cuts(&[vec![0, 1], vec![1, 2]], true), [(0, 2)]);
    }

    #[test]
    fn a_link_loses_and_duplicates_its_shares() {
        let arrived = |loss, duplicate| {
            burst(&mut link(Conditions { loss, duplicate, ..Conditions::default() }), 10_000, 1).len()
        };
        assert!((7300..7700).contains(&arrived(0.25, 0.0)) && (12_300..12_700).contains(&arrived(0.0, 0.25)));
        assert_eq!([arrived(1.0, 0.0), arrived(0.0, 1.0)], [0, 20_000]);
    }

    #[test]
    fn jitter_reorders_within_its_bound() {
        let arrivals =
            burst(&mut link(Conditions { latency_ns: BASE + 10, jitter_ns: 5, ..Conditions::default() }), 200, 1);
        assert!(!arrivals.is_sorted());
        assert_eq!((arrivals.iter().min(), arrivals.iter().max()), (Some(&(BASE + 10)), Some(&(BASE + 15))));
    }

    #[test]
    fn a_bandwidth_spaces_packets_and_its_queue_is_bounded() {
        let mut switch =
            link(Conditions { latency_ns: BASE + 7, bits_per_second: Some(12_000_000), ..Conditions::default() });
        let arrivals = burst(&mut switch, 2000, 1500);
        assert!(arrivals.into_iter().eq((1..=1001).map(|nth| nth * 1_000_000 + BASE + 7)));
        assert_eq!(arrivals_ns(&mut switch, (0, 1), 5_000_000_000, 1500), [5_001_000_007 + BASE]);
    }

    #[test]
    fn a_change_of_other_conditions_leaves_what_waits_for_a_bandwidth() {
        let slow = Conditions { bits_per_second: Some(12_000_000), ..Conditions::default() };
        let mut switch = link(slow);
        burst(&mut switch, 9, 1500);
        switch.set_link(0, 1, Conditions { latency_ns: BASE + 7, ..slow });
        assert_eq!(burst(&mut switch, 1, 1500), [10_000_007 + BASE]);
    }

    #[test]
    fn a_links_luck_depends_on_the_seed_and_not_on_other_links() {
        let conditions = Conditions { loss: 0.5, jitter_ns: 1000, ..Conditions::default() };
        let [mut alone, mut beside, mut reseeded] = [(); 3].map(|()| link(conditions));
        beside.set_link(0, 2, conditions);
        delay_ns(&mut beside, 0, 2);
        reseeded.reseed([8; 32]);
        let [alone, beside, reseeded] = [&mut alone, &mut beside, &mut reseeded].map(|switch| burst(switch, 50, 1));
        assert!(alone == beside && alone != reseeded);
    }

    #[test]
    fn one_links_flood_is_bounded_and_told_once_and_leaves_room_for_others() {
        let mut switch = switch();
        assert_eq!((burst(&mut switch, 2000, 60_000).len(), switch.take_overflow()), (1117, Some(64 << 20)));
        assert_eq!((delay_ns(&mut switch, 0, 1), switch.take_overflow()), (None, None));
        assert!(delay_ns(&mut switch, 2, 1).is_some() && delay_ns(&mut switch, 0, 2).is_some());
        assert_eq!(arrivals_ns(&mut switch, (0, 1), BASE + 5, 60_000).len(), 1);
        assert_eq!(burst(&mut Switch::new(250, BASE + 5, [7; 32]), 2000, 60_000).len(), 72);
    }

    #[test]
    fn the_lookahead_is_the_least_latency_within_its_bounds() {
        let mut switch = Switch::new(4, 50_000_000, [7; 32]);
        assert_eq!([switch.reach_ns(), switch.lookahead_ns()], [MAX_REACH_NS; 2]);
        switch.set_link(0, 1, Conditions::default());
        assert_eq!([switch.reach_ns(), switch.lookahead_ns()], [MAX_REACH_NS, BASE]);
    }

    proptest::proptest! {
        #[test]
        fn packets_leave_in_order_and_never_early(dues in proptest::collection::vec(0..20u64, 0..200)) {
            let mut switch = switch();
            dues.iter().enumerate().for_each(|(nth, due_ns)| switch.hold(BASE + due_ns, 0, 1, &[nth as u8], false));
            let mut released = Vec::new();
            while switch.deadline_ns() != NEVER {
                let now_ns = switch.deadline_ns();
                assert!(now_ns == 0 || switch.release(now_ns - 1).is_none());
                released.extend(switch.release(now_ns).map(|(due_ns, packet)| (due_ns, packet.bytes[0])));
            }
            assert!(released.is_sorted() && released.len() == dues.len());
        }
    }

    #[test]
    fn what_a_mended_link_carries_changes_no_later_loss() {
        let [few, many] = [1, 9].map(|carried| {
            let mut switch = Switch::new(2, 0, [1; 32]);
            let mut arrived = |loss, packets| {
                switch.set_link(0, 1, Conditions { loss, ..Conditions::default() });
                Vec::from_iter((0..packets).map(|_| switch.arrivals(0, 1, 0, &[0; 40]).count()))
            };
            arrived(0.0, carried);
            arrived(0.5, 64)
        });
        assert_eq!(few, many);
    }
}
