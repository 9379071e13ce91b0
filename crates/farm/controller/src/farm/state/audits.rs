//! Which runs are replayed on other hosts, to find one that computes wrongly, and what their replays show.
//!
//! Every run earns a share of its own time, which pays for replays. Half is kept for runs that did not pass, since those
//! are where a bad host shows first. A replay changes no verdict, so that favours no outcome.

use lockstep_api::ClusterId;
use std::{collections::BTreeMap, time::Duration};

/// Storing and fetching a recording take time too.
const LEAST_COST_S: f64 = 0.1;
/// The most that is saved up, unless one replay costs more.
const MOST_CREDIT_S: f64 = 600.0;

/// A run that may be replayed.
#[derive(Clone, Debug)]
pub struct Audit {
    pub cluster: ClusterId,
    pub host: String,
    pub has_passed: bool,
    /// How long a replay is expected to take.
    pub cost: Duration,
}

impl Audit {
    fn cost_s(&self) -> f64 {
        self.cost.as_secs_f64().max(LEAST_COST_S)
    }
}

#[derive(Default)]
struct Account {
    credit_s: f64,
    /// Each host's latest run.
    runs: BTreeMap<String, Audit>,
    /// Hosts take turns in the order of their names.
    last_host: String,
}

#[derive(Default)]
pub struct Audits {
    /// For other runs, and for passes.
    accounts: [Account; 2],
}

impl Audits {
    /// Takes a share of the time of a run that has ended.
    pub fn earn(&mut self, time: Duration) {
        self.accounts.iter_mut().for_each(|account| account.credit_s += time.as_secs_f64() / 2.0);
    }

    pub fn offer(&mut self, run: Audit) {
        self.accounts[usize::from(run.has_passed)].runs.insert(run.host.clone(), run);
    }

    /// The next run to replay, whose expected cost is then paid.
    pub fn take_due(&mut self) -> Option<Audit> {
        self.accounts.iter_mut().find_map(|Account { credit_s, runs, last_host }| {
            let next = runs.values().find(|run| run.host > *last_host).or(runs.values().next());
            *credit_s = credit_s.min(MOST_CREDIT_S.max(next.map_or(0.0, Audit::cost_s)));
            last_host.clone_from(&next.filter(|run| run.cost_s() <= *credit_s)?.host);
            runs.remove(last_host).inspect(|run| *credit_s -= run.cost_s())
        })
    }

    /// Takes in how long all of a run's replays took.
    pub fn settle(&mut self, run: &Audit, took: Duration) {
        self.accounts[usize::from(run.has_passed)].credit_s += run.cost_s() - took.as_secs_f64().max(LEAST_COST_S);
    }
}

/// Of three or more hosts that have replayed one run, the one whose result is unlike that of all the others.
pub fn odd_one_out(results: &[(String, bool)]) -> Option<&str> {
    let (repeated, differed): (Vec<_>, Vec<_>) = results.iter().partition(|(_, has_repeated)| *has_repeated);
    match (&repeated[..], &differed[..]) {
        ([(odd, _)], [_, _, ..]) | ([_, _, ..], [(odd, _)]) => Some(odd),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn replays_stay_within_their_share_and_reach_every_hosts_passes_and_failures() {
        for seed in 0..20 {
            let (mut audits, rng) = (Audits::default(), &mut StdRng::seed_from_u64(seed));
            let (mut ran, mut replayed, mut reached) = (Duration::ZERO, Duration::ZERO, BTreeMap::new());
            let slowdown = rng.random_range(1..=3);
            for nth in 0..20_000 {
                let (host, cost) =
                    (format!("h{}", rng.random_range(0..12)), Duration::from_millis(rng.random_range(100..9000)));
                ran += cost;
                audits.earn(cost.mul_f64(0.015));
                audits.offer(Audit { cluster: ClusterId(nth), host, has_passed: !rng.random_ratio(1, 20), cost });
                while let Some(run) = audits.take_due() {
                    audits.settle(&run, run.cost * slowdown);
                    replayed += run.cost * slowdown;
                    reached.insert((run.host, run.has_passed), nth);
                }
                // Each account can owe what one replay took longer than expected.
                assert!(
                    replayed
                        <= ran.mul_f64(0.015) + Duration::from_secs(18) * (slowdown - 1) + Duration::from_millis(1)
                );
            }
            assert!(reached.len() == 24 && replayed > ran.mul_f64(0.014), "{seed}");
        }
    }

    #[test]
    fn only_one_against_two_or_more_is_odd() {
        let odd = |results: &str| {
            let results = Vec::from_iter(results.chars().enumerate().map(|(nth, it)| (nth.to_string(), it == '=')));
            odd_one_out(&results).map(str::to_owned)
        };
        assert_eq!([odd("=xx"), odd("==x=="), odd("x==")].map(Option::unwrap), ["0", "2", "0"]);
        assert!(["=x", "===", "xxx", "==xx", "=", ""].into_iter().all(|results| odd(results).is_none()));
    }
}
