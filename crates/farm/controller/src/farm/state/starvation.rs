//! Which hosts give their guests far less CPU than other machines do. No run's pace or outcome is ever heard of here.

use lockstep_api::link::CpuTime;
use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};
use tokio::time::Instant;

/// A sample covers at least this much of guests' wish to run.
const SAMPLE_NS: u64 = 800_000_000;
/// A host that has had no work for so long is tried again.
const SAMPLE_LIFE: Duration = Duration::from_secs(30);
/// A starved host gives less than this part of what the median machine does.
const STARVED: f64 = 0.25;

/// For how much of the time in which a host's guests had work to do they had a core.
#[derive(Default)]
pub struct CpuShare {
    counted: Option<CpuTime>,
    /// The last two, and when the later was taken.
    samples: Option<([f64; 2], Instant)>,
}

impl CpuShare {
    pub fn hear(&mut self, all: CpuTime, now: Instant) {
        let before = *self.counted.get_or_insert(all);
        let wanted_ns = all.wanted_ns.saturating_sub(before.wanted_ns);
        if wanted_ns >= SAMPLE_NS {
            let share = all.had_ns.saturating_sub(before.had_ns) as f64 / wanted_ns as f64;
            let last = self.samples.map_or(1.0, |([_, last], _)| last);
            (self.counted, self.samples) = (Some(all), Some(([last, share], now)));
        }
    }

    /// One bad sample may be a hiccup. A host that has none lately is taken to have its cores to itself.
    pub fn lately(&self, now: Instant) -> f64 {
        self.samples.filter(|(_, at)| now - *at < SAMPLE_LIFE).map_or(1.0, |([one, other], _)| one.max(other))
    }
}

/// Takes each host's name, machine and share. Gives those that are starved, with words that follow their names.
pub fn starved(hosts: &[(&str, u64, f64)]) -> BTreeMap<String, String> {
    let mut machines = HashMap::new();
    for &(_, machine, share) in hosts {
        machines.entry(machine).and_modify(|best: &mut f64| *best = best.max(share)).or_insert(share);
    }
    let mut shares = Vec::from_iter(machines.into_values());
    shares.sort_by(f64::total_cmp);
    let Some(&usual) = shares.get(shares.len() / 2).filter(|_| shares.len() > 1) else { return BTreeMap::new() };
    let describe = |&(name, _, share): &(&str, u64, f64)| {
        let [own, usual] = [share, usual].map(|share| (100.0 * share).round());
        (name.to_owned(), format!("gives its clusters {own}% of the CPU that they ask for, where others give {usual}%"))
    };
    hosts.iter().filter(|(.., share)| *share < STARVED * usual).map(describe).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_is_low_only_after_two_low_samples_and_only_for_a_while() {
        let (mut share, mut all, now) =
            (CpuShare::default(), CpuTime { wanted_ns: 9 * SAMPLE_NS, had_ns: 0 }, Instant::now());
        let lately = [0, 1, 1, 10, 1, 1].map(|tenths| {
            (all.wanted_ns, all.had_ns) = (all.wanted_ns + SAMPLE_NS, all.had_ns + SAMPLE_NS / 10 * tenths);
            share.hear(all, now);
            share.lately(now)
        });
        assert_eq!(lately, [1.0, 1.0, 0.1, 1.0, 1.0, 0.1]);
        assert_eq!(share.lately(now + SAMPLE_LIFE), 1.0);
    }

    #[test]
    fn a_host_is_starved_only_beside_other_machines_that_are_not() {
        let names = |hosts: &[(&str, u64, f64)]| String::from_iter(starved(hosts).into_keys());
        assert_eq!(names(&[("a", 1, 0.2), ("b", 2, 0.9), ("c", 3, 0.5)]), "");
        assert_eq!(names(&[("a", 1, 0.2), ("b", 2, 0.9), ("c", 3, 0.85)]), "a");
        assert_eq!(names(&[("a", 1, 0.2), ("b", 2, 0.9)]), "a");
        assert_eq!(names(&[("a", 1, 0.2), ("b", 1, 0.9)]), "");
        assert_eq!(names(&[("a", 1, 0.1), ("b", 2, 0.1), ("c", 3, 1.0)]), "");
    }
}
