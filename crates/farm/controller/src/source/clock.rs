//! The time that a search has had. It stands still while the farm runs none of what the search has for it.

use std::time::Duration;
use tokio::time::Instant;

/// The farm takes a moment to start the next run, and that counts.
const GRACE: Duration = Duration::from_millis(500);

pub struct Clock {
    /// Under earlier leaders. The time in which nobody led does not count.
    earlier: Duration,
    since: Instant,
    /// How much of its age it has stood still, before the present wait.
    waited: Duration,
    stops_at: Option<Instant>,
}

impl Clock {
    pub fn new(age: Duration, waited: Duration) -> Self {
        Self { earlier: age, since: Instant::now(), waited, stops_at: None }
    }

    /// With its waits.
    pub fn age(&self) -> Duration {
        self.age_at(Instant::now())
    }

    fn age_at(&self, at: Instant) -> Duration {
        self.earlier + (at - self.since)
    }

    pub fn waited(&self) -> Duration {
        self.waited + self.stops_at.map(|at| at.elapsed()).unwrap_or_default()
    }

    pub fn elapsed(&self) -> Duration {
        let now = Instant::now();
        self.age_at(self.stops_at.map_or(now, |at| at.min(now))).saturating_sub(self.waited)
    }

    pub fn note(&mut self, is_waiting: bool) {
        if is_waiting {
            self.stops_at.get_or_insert_with(|| Instant::now() + GRACE);
        } else {
            (self.waited, self.stops_at) = (self.waited(), None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_the_first_moment_of_each_wait_counts() {
        let mut clock = Clock::new(Duration::from_secs(9), Duration::from_secs(8));
        let mut seen = Vec::new();
        for (is_waiting, ms) in [(false, 1000), (true, 200), (false, 800), (true, 60_000), (true, 60_000), (false, 500)]
        {
            clock.note(is_waiting);
            tokio::time::advance(Duration::from_millis(ms)).await;
            seen.push(clock.elapsed().as_millis());
        }
        assert_eq!(seen, [2000, 2200, 3000, 3500, 3500, 4000]);
        assert_eq!(Clock::new(clock.age(), clock.waited()).elapsed(), clock.elapsed());
    }
}
