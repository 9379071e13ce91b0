//! The latencies between zones, and the lookahead that they give.

use super::Switch;
use lockstep_device::{BASE_LATENCY_NS, MAX_ZONES};
use lockstep_episode::Episode;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Zones {
    /// By member. Zones that have latencies count from 1, and all other members are in zone 0.
    numbers: Vec<u16>,
    /// From one zone to another. A zone with one member has none for itself.
    latencies_ns: BTreeMap<(u16, u16), u64>,
}

impl Zones {
    pub fn of(episode: &Episode) -> Self {
        let named = episode.zones.iter().flat_map(|(from, row)| row.keys().chain([from]));
        let mut zones = BTreeMap::from_iter(named.map(|name| (name, Vec::new())));
        for (index, member) in (0..).zip(&episode.members) {
            member.zone.as_ref().and_then(|zone| zones.get_mut(zone)).into_iter().for_each(|its| its.push(index));
        }
        let mut new = Self { numbers: vec![0; episode.members.len()], latencies_ns: BTreeMap::new() };
        for (number, members) in (1..).zip(zones.values()) {
            members.iter().for_each(|member: &u16| new.numbers[usize::from(*member)] = number);
        }
        let pairs =
            episode.zones.iter().flat_map(|(one, row)| row.keys().flat_map(move |other| [(one, other), (other, one)]));
        let ends = pairs.filter_map(|(from, to)| Some((*zones[from].first()?, *zones[to].last()?)));
        for (from, to) in ends.filter(|(from, to)| from != to) {
            let latency_ns = episode.zones_latency_ns(from, to).unwrap_or(episode.latency_ns).max(BASE_LATENCY_NS);
            new.latencies_ns.insert((new.number(from), new.number(to)), latency_ns);
        }
        new
    }

    pub fn number(&self, member: u16) -> u16 {
        self.numbers.get(usize::from(member)).copied().unwrap_or(0)
    }

    pub fn latency_ns(&self, from: u16, to: u16) -> Option<u64> {
        self.latencies_ns.get(&(self.number(from), self.number(to))).copied()
    }
}

/// For how long what a member of one zone does reaches no member of another, or of its own.
#[derive(Default)]
pub struct Lookaheads {
    /// By member, its zone as a window has it. Zones that give no gain, or are too many, count as one there.
    pub zones: Vec<usize>,
    pub rows_ns: Vec<Vec<u64>>,
}

impl Switch {
    /// The pairs of zones that have a link which is quicker than a guest's fault, with its latency.
    fn quick_links(&self) -> impl Iterator<Item = ((u16, u16), u64)> {
        let zones = |&(from, to): &(u16, u16)| (self.zones.number(from), self.zones.number(to));
        let changed = self.links.iter().map(move |(ends, link)| (zones(ends), link.conditions.latency_ns));
        let given = self.zones.latencies_ns.iter().map(|(zones, latency_ns)| (*zones, *latency_ns));
        given.chain(changed).filter(|(_, latency_ns)| *latency_ns < self.reach_ns())
    }

    /// What a member does reaches no other for this long.
    pub fn lookahead_ns(&self) -> u64 {
        self.quick_links().map(|(_, latency_ns)| latency_ns).fold(self.reach_ns(), u64::min)
    }

    pub fn lookaheads(&self) -> Lookaheads {
        let mut groups = BTreeMap::new();
        for zone in self.quick_links().flat_map(|((from, to), _)| [from, to]) {
            let next = 1 + groups.len() % (MAX_ZONES - 1);
            groups.entry(zone).or_insert(next);
        }
        let (count, group) = (MAX_ZONES.min(1 + groups.len()), |zone| groups.get(&zone).copied().unwrap_or(0));
        let mut rows_ns = vec![vec![self.reach_ns(); count]; count];
        for ((from, to), latency_ns) in self.quick_links() {
            rows_ns[group(from)][group(to)] = latency_ns.min(rows_ns[group(from)][group(to)]);
        }
        // A member may pass on at once what reaches it.
        for (through, from, to) in itertools::iproduct!(0..count, 0..count, 0..count) {
            rows_ns[from][to] = rows_ns[from][to].min(rows_ns[from][through] + rows_ns[through][to]);
        }
        let zones = (0..self.members as u16).map(|member| group(self.zones.number(member))).collect();
        Lookaheads { zones, rows_ns }
    }
}
