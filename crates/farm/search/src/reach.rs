//! Whether a sweep or a search has tested what it names. A single branch may rightly miss a fault, but not every branch,
//! and not every fault of one kind or on one member.

use itertools::Itertools;
use lockstep_api::DrawnFaults;
use lockstep_record::Outcome;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A member is out of reach once each kind of fault has missed it so often, and none has acted on it. Fewer may be chance.
const MISSES: u8 = 3;
const HELP: &str = "check the sweep's `processes`, `ports`, `paths`, `members` and `gap`";

/// What the random faults of one branch, or of many, have come to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Reach {
    /// Whether any that had a verdict had all its faults.
    #[serde(skip_serializing_if = "Option::is_none")]
    tried: Option<bool>,
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    hit: BTreeSet<String>,
    /// For each other member, how often each kind has missed it.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    missed: BTreeMap<String, BTreeMap<String, u8>>,
}

impl Reach {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn note_fault(&mut self, member: &str, kind: &str, has_acted: bool) {
        if has_acted {
            self.missed.remove(member);
            self.hit.insert(member.to_owned());
        } else if !self.hit.contains(member) {
            let misses = self.missed.entry(member.to_owned()).or_default().entry(kind.to_owned()).or_default();
            *misses = MISSES.min(*misses + 1);
        }
    }

    pub(crate) fn note_outcome(&mut self, outcome: Outcome) {
        if !matches!(outcome, Outcome::Incomplete | Outcome::ClusterFailed) {
            self.tried = self.tried.max(Some(!matches!(outcome, Outcome::Untried | Outcome::Skipped)));
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.tried = self.tried.max(other.tried);
        other.hit.iter().for_each(|member| self.note_fault(member, "", true));
        for (member, kinds) in &other.missed {
            let misses = kinds.iter().flat_map(|(kind, misses)| std::iter::repeat_n(kind, usize::from(*misses)));
            misses.for_each(|kind| self.note_fault(member, kind, false));
        }
    }

    /// Why the same branches make for no pass, if they do.
    pub fn flaw(&self, drawn: &DrawnFaults, reasons: Option<&str>) -> Option<String> {
        let is_beyond = |misses: &BTreeMap<_, _>| drawn.0.keys().all(|kind| misses.get(kind) == Some(&MISSES));
        let beyond =
            self.missed.iter().filter(|(_, misses)| is_beyond(misses)).map(|(name, _)| format!("`{name}`")).join(", ");
        if let flaw @ Some(_) = drawn.flaw(reasons) {
            flaw
        } else if !beyond.is_empty() {
            Some(format!("no random fault ever acted on {beyond}; {HELP}"))
        } else {
            (self.tried == Some(false))
                .then(|| format!("every branch missed one of its faults; {HELP}, or lower `faults`"))
        }
    }
}

/// By the position of a sweep's episode in its submission, and then by its name.
type BySweep<T> = BTreeMap<u32, BTreeMap<String, T>>;

/// The same for each sweep of a batch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "serde_json::Value")]
pub struct Sweeps {
    kinds: BySweep<DrawnFaults>,
    /// A sweep that began under 9b1f49ad or earlier has none.
    reach: BySweep<Reach>,
}

impl TryFrom<serde_json::Value> for Sweeps {
    type Error = serde_json::Error;

    /// Up to 9b1f49ad, the kinds were all that was stored.
    fn try_from(stored: serde_json::Value) -> Result<Self, Self::Error> {
        let reach = stored.get("reach").map(BySweep::deserialize).transpose()?.unwrap_or_default();
        Ok(Self { kinds: BySweep::deserialize(stored.get("kinds").unwrap_or(&stored))?, reach })
    }
}

impl Sweeps {
    /// Takes in one branch.
    pub fn add(&mut self, episode: u32, sweep: &str, drawn: &DrawnFaults, reach: &Reach) {
        if drawn.is_empty() && reach.is_empty() {
            return;
        }
        let (kinds, reaches) = (self.kinds.entry(episode).or_default(), self.reach.entry(episode).or_default());
        if let Some(known) = reaches.get_mut(sweep) {
            known.add(reach);
        } else if !kinds.contains_key(sweep) && !reach.is_empty() {
            reaches.insert(sweep.to_owned(), reach.clone());
        }
        let known = kinds.entry(sweep.to_owned()).or_default();
        drawn.0.iter().for_each(|(kind, has_acted)| known.note(kind.clone(), *has_acted));
    }

    fn flaws_of(&self, episode: u32) -> impl Iterator<Item = String> {
        self.kinds[&episode].iter().filter_map(move |(sweep, drawn)| {
            let reach = self.reach.get(&episode).and_then(|reaches| reaches.get(sweep));
            Some(format!(
                "{sweep} is no pass: {}",
                reach.unwrap_or(&Reach::default()).flaw(drawn, Some("see each untried branch's reason"))?
            ))
        })
    }

    /// Says of each sweep that is no pass why not.
    pub fn flaws(&self) -> impl Iterator<Item = String> {
        self.kinds.keys().flat_map(|episode| self.flaws_of(*episode))
    }

    /// Once no more branches can come, only the first so many episodes with flaws matter.
    pub fn keep_flawed(&mut self, most: usize) {
        let flawed = self.kinds.keys().copied().filter(|episode| self.flaws_of(*episode).next().is_some());
        let flawed = BTreeSet::from_iter(flawed.take(most));
        self.kinds.retain(|episode, _| flawed.contains(episode));
        self.reach.retain(|episode, _| flawed.contains(episode));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each fault is a member, a kind and whether it acted.
    fn add(sweeps: &mut Sweeps, episode: u32, faults: &[(&str, &str, bool)]) {
        let (mut drawn, mut reach) = (DrawnFaults::default(), Reach::default());
        for (member, kind, has_acted) in faults {
            drawn.note(kind.to_string(), *has_acted);
            reach.note_fault(member, kind, *has_acted);
        }
        reach.note_outcome(if faults.iter().all(|fault| fault.2) { Outcome::Pass } else { Outcome::Untried });
        sweeps.add(episode, "s", &drawn, &reach);
        *sweeps = serde_json::from_str(&serde_json::to_string(sweeps).unwrap()).unwrap();
    }

    #[test]
    fn a_sweep_needs_one_whole_branch_wherever_it_is_in_its_batch() {
        let mut sweeps = Sweeps::default();
        add(&mut sweeps, 0, &[("a", "x", true)]);
        add(&mut sweeps, 5000, &[("a", "x", true), ("a", "x", false)]);
        sweeps.keep_flawed(1);
        assert!(sweeps.flaws().exactly_one().ok().unwrap().contains("every branch missed"));
        add(&mut sweeps, 5000, &[("a", "x", true)]);
        assert_eq!(sweeps.flaws().count(), 0);
    }

    #[test]
    fn a_member_is_out_of_reach_only_once_every_kind_has_often_missed_it() {
        let mut sweeps = Sweeps::default();
        add(&mut sweeps, 0, &[("a", "x", true), ("a", "y", true)]);
        add(&mut sweeps, 0, &[("b", "x", false); 20]);
        add(&mut sweeps, 0, &[("b", "y", false); 2]);
        assert_eq!(sweeps.flaws().count(), 0);
        add(&mut sweeps, 0, &[("b", "y", false)]);
        assert!(sweeps.flaws().join("").contains("ever acted on `b`"));
        add(&mut sweeps, 0, &[("b", "y", true)]);
        assert_eq!(sweeps.flaws().count(), 0);
    }

    #[test]
    fn sweeps_that_9b1f49ad_stored_go_on_by_their_kinds() {
        let mut sweeps: Sweeps = serde_json::from_str(r#"{"0":{"s":{"x":true,"y":false}}}"#).unwrap();
        assert!(sweeps.flaws().join("").contains("no random `y` acted"));
        add(&mut sweeps, 0, &[("a", "y", true), ("a", "x", false)]);
        assert_eq!(sweeps.flaws().count(), 0);
    }
}
