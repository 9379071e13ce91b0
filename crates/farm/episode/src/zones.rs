//! Zones: the latencies between them, and the sweeps that hit them whole.

use crate::{
    Episode, Invalid, Member, Sweep, SweepAction,
    limits::MAX_MEMBER_NAME_BYTES,
    suggest,
    validate::{check_duration, require},
};

impl Episode {
    /// The one-way delay between two members, if `zones` gives one.
    pub fn zones_latency_ns(&self, from: u16, to: u16) -> Option<u64> {
        let (from, to) = (self.zone_of(from)?, self.zone_of(to)?);
        [(from, to), (to, from)].into_iter().find_map(|(one, other)| self.zones.get(one)?.get(other).copied())
    }

    fn zone_of(&self, member: u16) -> Option<&String> {
        self.members[usize::from(member)].zone.as_ref()
    }

    pub(crate) fn check_zones(&self) -> Result<(), Invalid> {
        let known = std::collections::BTreeSet::from_iter(self.members.iter().filter_map(|it| it.zone.as_deref()));
        for (from, (to, latency_ns)) in self.zones.iter().flat_map(|(from, row)| row.iter().map(move |it| (from, it))) {
            if let Some(zone) = [from, to].into_iter().find(|zone| !known.contains(zone.as_str())) {
                let help = match known.is_empty() {
                    true => format!("give some members zone = {zone:?}"),
                    false => suggest::choose_from(zone, known.iter().copied()),
                };
                return Err(Invalid::new("zones", format!("no member is in the zone `{zone}`"), help));
            }
            check_duration("zones", *latency_ns)?;
        }
        Ok(())
    }
}

impl Member {
    pub(crate) fn check_zone(&self) -> Result<(), Invalid> {
        let Some(zone) = &self.zone else { return Ok(()) };
        require!(
            (1..=MAX_MEMBER_NAME_BYTES).contains(&zone.len())
                && zone.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c)),
            "zone",
            "{zone:?} cannot be the name of a zone",
            "use at most {MAX_MEMBER_NAME_BYTES} ASCII letters, digits, `-`, `_` and `.`"
        );
        Ok(())
    }
}

impl Sweep {
    /// The members that are hit whenever this one is, itself too.
    pub(crate) fn hit_with(&self, member: u16, episode: &Episode) -> impl Iterator<Item = u16> {
        let shares_zone =
            move |other| self.by_zone && episode.zone_of(member).is_some_and(|it| episode.zone_of(other) == Some(it));
        self.members.iter().copied().filter(move |other| *other == member || shares_zone(*other))
    }

    /// The first of those, which stands for them all while faults are drawn.
    pub(crate) fn first_with(&self, member: u16, episode: &Episode) -> u16 {
        self.hit_with(member, episode).next().unwrap_or(member)
    }

    pub(crate) fn firsts(&self, kind: SweepAction, episode: &Episode) -> Vec<u16> {
        let mut members = self.members_for(kind, episode);
        members.retain(|member| !self.by_zone || self.first_with(*member, episode) == *member);
        members
    }
}
