//! Holds launches back while the leader is behind with results, so that short episodes cannot bury it.
//!
//! A launch may come back as a result at once, so those of the last moment count as results too.

use std::time::{Duration, Instant};

/// The most results that may be on their way, from all hosts together.
pub const MOST_RESULTS: usize = 2048;
/// One host counts for no more than an agent sends at once. So a few whose results are stuck hold up no other.
pub const MOST_RESULTS_OF_A_HOST: usize = 16;
const MOMENT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Pace {
    since: Option<Instant>,
    launches: usize,
}

impl Pace {
    /// How many clusters may be launched now.
    pub fn allowance(&mut self, now: Instant, results: usize) -> usize {
        if self.since.is_none_or(|since| now - since >= MOMENT) {
            *self = Self { since: Some(now), launches: 0 };
        }
        MOST_RESULTS.saturating_sub(results + self.launches)
    }

    pub fn note_launches(&mut self, launches: usize) {
        self.launches += launches;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn however_slowly_results_are_stored_they_do_not_pile_up_and_do_not_run_out() {
        for stored_at_once in [1, 20, 200] {
            let (mut pace, start, mut results) = (Pace::default(), Instant::now(), 0);
            for step in 0..1000 {
                let launches = pace.allowance(start + step * MOMENT / 5, results);
                pace.note_launches(launches);
                results += launches;
                assert!((stored_at_once..=MOST_RESULTS).contains(&results));
                results -= stored_at_once;
            }
        }
    }
}
