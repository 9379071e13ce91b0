//! Members that come back at other addresses, and faults of lookups.

use super::World;
use lockstep_device::{
    ToGuest,
    names::{LookupFault, Moves, Whereabouts},
};
use lockstep_episode::{Episode, Lookup, LookupError, member_address};
use std::{
    collections::{BTreeMap, BTreeSet},
    net::Ipv4Addr,
};

/// The addresses that the episode gives a member, with the lengths of their prefixes.
fn given(episode: &Episode, member: u16) -> Vec<(Ipv4Addr, u8)> {
    match &episode.members[usize::from(member)].service {
        Some(service) => service.networks.iter().map(|it| (it.address, it.prefix)).collect(),
        None => vec![(member_address(member), 16)],
    }
}

/// The next free address of a subnet below `from`, or from its top. It leaves out those that gateways have.
fn next_free((given, prefix): (Ipv4Addr, u8), from: Option<Ipv4Addr>, taken: &BTreeSet<Ipv4Addr>) -> Option<Ipv4Addr> {
    let host_bits = u32::MAX.unbounded_shr(prefix.into());
    let usable = (given.to_bits() & !host_bits).saturating_add(2)..(given.to_bits() | host_bits).saturating_sub(1);
    let from = from.map_or(usable.end, Ipv4Addr::to_bits);
    let (below, above) = (usable.start..from, from..usable.end);
    below.rev().chain(above.rev()).map(Ipv4Addr::from_bits).find(|address| !taken.contains(address))
}

impl World {
    /// What a member's addresses would be after a move, unless it has none or must keep them, or one of its subnets is full.
    pub(super) fn next_addresses(&self, member: u16) -> Option<BTreeMap<Ipv4Addr, Ipv4Addr>> {
        let episode = &self.plan.episode;
        let all = (0..episode.members.len() as u16).flat_map(|other| given(episode, other));
        let mut taken = BTreeSet::from_iter(all.map(|(address, _)| address).chain(self.moves.values().copied()));
        let moves = given(episode, member).into_iter().map(|own @ (address, _)| {
            let next = next_free(own, self.moves.get(&address).copied(), &taken)?;
            taken.insert(next);
            Some((address, next))
        });
        moves
            .collect::<Option<BTreeMap<_, _>>>()
            .filter(|moves| !moves.is_empty() && !episode.members[usize::from(member)].keeps_address())
    }

    /// A member's first address, if it has moved.
    pub fn moved_to(&self, member: u16) -> Option<Ipv4Addr> {
        self.moves.get(&given(&self.plan.episode, member).first()?.0).copied()
    }

    pub(super) fn moves(&self) -> Moves {
        self.moves.clone().into_iter().collect()
    }

    /// Every shard does this. The member itself learns of it as it boots.
    pub(super) fn readdress(&mut self, member: u16, at_ns: u64) {
        let Some(next) = self.next_addresses(member) else { return };
        if let Some(slot) = self.slot_of(member) {
            let addresses = Vec::from_iter(next.values().map(Ipv4Addr::to_string)).join(" and ");
            self.members[slot].add_notice(at_ns, &format!("it has moved to {addresses}"));
        }
        self.moves.extend(next);
        let message = ToGuest::Moved(self.moves());
        for other in (0..self.lives.len() as u16).filter(|other| *other != member) {
            self.order(other, at_ns, &message);
        }
    }

    pub(super) fn set_lookups(&mut self, slot: usize, lookup: &Lookup, at_ns: u64) {
        let error_code = match lookup.error {
            Some(LookupError::Servfail) => 2,
            Some(LookupError::Nxdomain) => 3,
            Some(LookupError::Timeout) | None => 0,
        };
        let drops = lookup.error == Some(LookupError::Timeout);
        let fault = LookupFault { delay_ns: lookup.delay_ns, error_code, drops, is_stale: lookup.stale };
        let now = Whereabouts { moves: self.moves(), absent: self.absent_for(lookup.member) };
        self.members[slot].inbox.push(at_ns, &ToGuest::LookupFault { fault, now });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn a_move_stays_in_its_subnet_and_takes_nothing_that_is_taken(prefix in 24..=32u8, others: BTreeSet<u8>) {
            let (own, host_bits) = (Ipv4Addr::new(172, 18, 0, 2), u32::MAX.unbounded_shr(prefix.into()));
            let fixed = BTreeSet::from_iter(others.iter().map(|last| Ipv4Addr::new(172, 18, 0, *last)).chain([own]));
            let free = (2..host_bits.saturating_sub(1)).filter(|last| *last != 2 && !others.contains(&(*last as u8)));
            let mut seen = Vec::new();
            for _ in 0..free.clone().count() {
                let last = seen.last().copied();
                seen.extend(next_free((own, prefix), last, &fixed.iter().copied().chain(last).collect()));
            }
            assert!(seen.iter().map(|address| u32::from(address.octets()[3])).eq(free.rev()));
            assert_eq!(next_free((own, prefix), None, &fixed.into_iter().chain(seen).collect()), None);
        }
    }
}
