//! Replacing a leader that is cut off, but still renews its lease in the store.
//!
//! The leader stores its *reach*: how many agents it hears, or is asked by. A controller that cannot reach the leader takes
//! over only if strictly more agents ask there. So each takeover raises the reach, and the lead cannot swing back.

use lockstep_api::link::SILENCE;
use std::{collections::BTreeMap, time::Duration};

/// An agent that has no link asks each controller again within this. A leader that is cut off keeps its reach for as long.
const MEMORY: Duration = Duration::from_secs(4);
/// For this long, a probe that has failed shows that the leader is out of reach.
const PROBE_LIFE: Duration = Duration::from_secs(2);

/// The agents that have lately asked one controller anything. Times count from any one moment.
#[derive(Clone, Debug, Default)]
pub struct Petitioners<Name>(BTreeMap<Name, Duration>);

impl<Name: Ord> Petitioners<Name> {
    pub fn note(&mut self, now: Duration, agent: Name) {
        self.0.insert(agent, now);
    }

    pub fn count(&mut self, now: Duration) -> usize {
        self.0.retain(|_, asked| now.saturating_sub(*asked) < MEMORY);
        self.0.len()
    }

    /// What a leader stores that has led for this long, and hears so many hosts. A new one has no reach until agents have had
    /// time to find it. One that it refuses counts too, as that would for a rival.
    pub fn reach(
        &mut self,
        now: Duration,
        led: Duration,
        heard: usize,
        is_heard: impl Fn(&Name) -> bool,
    ) -> Option<usize> {
        self.0.retain(|agent, _| !is_heard(agent));
        Some(heard + self.count(now)).filter(|_| led >= SILENCE)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Follow,
    /// Ask the leader whether it is there, and then look at the store again.
    Probe,
    TakeOver,
}

/// A controller that does not lead.
#[derive(Clone, Debug, Default)]
pub struct Rival {
    /// The term whose leader did not answer, and when.
    unanswered: Option<(u64, Duration)>,
}

impl Rival {
    pub fn note_no_answer(&mut self, now: Duration, term: u64) {
        self.unanswered = Some((term, now));
    }

    /// What to do, when the store has this reach for the present term and so many agents ask here.
    pub fn step(&self, now: Duration, term: u64, reach: Option<usize>, petitioners: usize) -> Step {
        let Some(reach) = reach else { return Step::Follow };
        let is_cut_off = self.unanswered.is_some_and(|(its, then)| its == term && now < then + PROBE_LIFE);
        match is_cut_off {
            true if petitioners > reach => Step::TakeOver,
            // A tie may be about to break, and the probe can use that time.
            false if petitioners >= reach => Step::Probe,
            _ => Step::Follow,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_that_is_cut_off_before_its_agents_have_joined_is_replaced_as_soon_as_any_other() {
        let (mut asked, mut rival, mut now) = (Petitioners::default(), Rival::default(), Duration::ZERO);
        (0..4).for_each(|agent| asked.note(now, agent));
        loop {
            match rival.step(now, 1, asked.reach(now, now, 0, |_| false), 4) {
                Step::Follow => now += Duration::from_millis(200),
                Step::Probe => {
                    now += Duration::from_secs(1);
                    rival.note_no_answer(now, 1);
                }
                Step::TakeOver => break,
            }
        }
        // Any other is probed once its hosts have been unreachable.
        assert_eq!(now, SILENCE + Duration::from_secs(1));
    }
}
