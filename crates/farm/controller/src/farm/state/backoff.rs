//! How long a batch waits after the farm has cost it an attempt.
//!
//! The whole batch waits, since trouble that fails one attempt at once would fail the rest of the queue as fast.

use std::time::{Duration, Instant};

const FIRST_GAP: Duration = Duration::from_millis(100);
const LONGEST_GAP: Duration = Duration::from_secs(10);
/// A shorter wait is over before anyone could read of it.
const NOTABLE_GAP: Duration = Duration::from_millis(500);

pub struct Backoff {
    gap: Duration,
    until: Instant,
    reason: String,
}

impl Backoff {
    /// The wait after one more loss. Those that come during a wait belong to the same trouble.
    pub fn after(last: Option<Self>, reason: &str, now: Instant) -> Self {
        let gap = match last {
            Some(last) if last.holds(now) => return last,
            Some(last) => LONGEST_GAP.min(2 * last.gap),
            None => FIRST_GAP,
        };
        Self { gap, until: now + gap, reason: reason.to_owned() }
    }

    pub fn until(&self) -> Instant {
        self.until
    }

    pub fn holds(&self, now: Instant) -> bool {
        now < self.until
    }

    pub fn describe(&self) -> Option<String> {
        (self.gap >= NOTABLE_GAP).then(|| format!("it tries again shortly, since {}", self.reason))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_spell_of_losses_doubles_the_wait_up_to_a_bound() {
        let (mut last, mut now, mut gaps_ms) = (None, Instant::now(), Vec::new());
        for _ in 0..9 {
            let backoff = Backoff::after(Some(Backoff::after(last, "one", now)), "another", now);
            gaps_ms.push((backoff.until() - now).as_millis());
            (now, last) = (backoff.until(), Some(backoff));
        }
        assert_eq!(gaps_ms, [100, 200, 400, 800, 1600, 3200, 6400, 10_000, 10_000]);
    }
}
