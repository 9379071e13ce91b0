//! Decides when a shard waits for its peers awake.
//!
//! Waking a halted core takes several times as long as a message between agents on one machine, and a busy spread
//! cluster waits for such messages thousands of times a second. Staying awake pays only while waits are short and
//! nobody else wants the core, so it stops as soon as either is no longer so.

use std::ops::RangeInclusive;

/// The longest that a shard stays awake with nothing to do.
const WATCH_NS: u64 = 500_000;
/// A round of the loop takes about a microsecond, so one that took this long lost the core.
const DISPLACED_NS: u64 = 100_000;
/// How long a shard sleeps through its waits after losing the core. It doubles until staying awake pays again.
const REST_NS: RangeInclusive<u64> = 10_000_000..=2_000_000_000;
/// Losing the core costs about as much as this many messages gain by finding the shard awake.
const CATCHES_PER_LOSS: u32 = 50;
/// After this many long waits in a row, it no longer expects a short one.
const MOST_HOPE: u8 = 4;

#[derive(Default)]
pub struct SpinWait {
    waiting_since_real_ns: Option<u64>,
    /// When it last chose to stay awake, in this wait.
    looked_real_ns: Option<u64>,
    hope: u8,
    /// How many messages have found it awake since it last lost the core.
    catches: u32,
    rest_ns: u64,
    rest_until_real_ns: u64,
}

impl SpinWait {
    /// The shard has nothing to do. Returns whether it should look again at once, in place of sleeping.
    pub fn stay_awake(&mut self, real_ns: u64) -> bool {
        self.check_core(real_ns);
        let waited_ns = real_ns - *self.waiting_since_real_ns.get_or_insert(real_ns);
        let awake = self.hope > 0 && waited_ns < WATCH_NS && real_ns >= self.rest_until_real_ns;
        self.looked_real_ns = awake.then_some(real_ns);
        awake
    }

    /// A message has come.
    pub fn rewarded(&mut self, real_ns: u64) {
        let caught = self.check_core(real_ns);
        self.catches = self.catches.saturating_add(caught.into());
        if let Some(since_ns) = self.waiting_since_real_ns.take() {
            self.hope = if real_ns - since_ns < WATCH_NS { MOST_HOPE } else { self.hope.saturating_sub(1) };
        }
    }

    /// The shard has had work of its own.
    pub fn interrupted(&mut self) {
        (self.waiting_since_real_ns, self.looked_real_ns) = (None, None);
    }

    /// Returns whether the shard has been awake, and has had its core, since it last looked.
    fn check_core(&mut self, real_ns: u64) -> bool {
        let Some(looked_ns) = self.looked_real_ns.take() else { return false };
        let displaced = real_ns - looked_ns > DISPLACED_NS;
        if displaced {
            let paid = std::mem::take(&mut self.catches) >= CATCHES_PER_LOSS;
            self.rest_ns = if paid { 0 } else { 2 * self.rest_ns }.clamp(*REST_NS.start(), *REST_NS.end());
            self.rest_until_real_ns = real_ns + self.rest_ns;
        }
        !displaced
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Waits for a message that comes after `wait_ns`, looking every `round_ns`. Returns the time spent awake.
    fn wait(spin_wait: &mut SpinWait, real_ns: &mut u64, wait_ns: u64, round_ns: u64) -> u64 {
        let mut awake_ns = 0;
        while awake_ns < wait_ns && spin_wait.stay_awake(*real_ns + awake_ns) {
            awake_ns += round_ns;
        }
        *real_ns += wait_ns.max(awake_ns);
        spin_wait.rewarded(*real_ns);
        awake_ns
    }

    #[test]
    fn it_stays_awake_only_while_waits_are_short() {
        let (mut spin_wait, mut real_ns) = (SpinWait::default(), 0);
        let awake_us = [50, 50, 900, 900, 900, 900, 900, 50, 50]
            .map(|wait_us| wait(&mut spin_wait, &mut real_ns, wait_us * 1000, 1000) / 1000);
        assert_eq!(awake_us, [0, 50, 500, 500, 500, 500, 0, 0, 50]);
    }

    #[test]
    fn it_seldom_tries_a_core_that_another_program_keeps_taking() {
        let (mut spin_wait, mut real_ns) = (SpinWait::default(), 0);
        let tries = (0..200_000).filter(|_| wait(&mut spin_wait, &mut real_ns, 50_000, 4_000_000) > 0).count();
        assert!((1..20).contains(&tries), "{tries}");
    }

    #[test]
    fn a_shared_core_is_worth_staying_awake_on_only_if_messages_come_thick() {
        // Ten seconds of short waits at some rate, with the core lost in one try out of some.
        let share_awake = |gap_ns: u64, one_in: u64| {
            let (mut spin_wait, mut real_ns, mut tries, waits) = (SpinWait::default(), 0, 0, 10_000_000_000 / gap_ns);
            for _ in 0..waits {
                real_ns += gap_ns;
                let round_ns = if tries % one_in == one_in - 1 { 1_000_000 } else { 10_000 };
                tries += u64::from(wait(&mut spin_wait, &mut real_ns, 50_000, round_ns) > 0);
            }
            100 * tries / waits
        };
        assert!(share_awake(20_000_000, 3) < 10 && share_awake(100_000, 1000) > 85);
    }
}
