//! Waiting in line, for as long as that pays. Each time that a waiter has the core too soon, it costs a switch.

use core::cell::Cell;

/// What a yield costs, and a sleep with its wake-up. Each wait that is left out earns one, so that it is tried again.
const YIELD_COST: i32 = 32;
const SLEEP_COST: i32 = 80;
const MOST_SAVED: i32 = 16 * YIELD_COST;

/// What one kind of wait has lately saved a process. All zeroes is a new one.
#[derive(Default)]
pub struct Line(Cell<i32>);

impl Line {
    #[inline]
    pub fn is_worth_joining(&self) -> bool {
        self.0.replace(self.0.get() + i32::from(self.0.get() < 0)) >= 0
    }

    /// Yields the core up to so many times. Returns whether the wait is over.
    #[inline]
    pub fn wait(&self, times: usize, is_over: impl Fn() -> bool) -> bool {
        let has_ended = (0..times).any(|_| {
            rustix::thread::sched_yield();
            self.0.update(|saved| saved - YIELD_COST);
            is_over()
        });
        self.0.update(|saved| MOST_SAVED.min(saved + SLEEP_COST * i32::from(has_ended)));
        has_ended
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_is_left_while_most_waits_are_vain_and_joined_again_once_they_are_not() {
        let line = Line::default();
        let joined = |vain_of_four: usize| {
            (0..1000).filter(|_| line.is_worth_joining()).enumerate().fold(0, |count, (nth, _)| {
                line.wait(1, || nth % 4 >= vain_of_four);
                count + 1
            })
        };
        assert_eq!(joined(0), 1000);
        assert!(joined(3) < 150);
        assert!(joined(1) > 900);
    }
}
