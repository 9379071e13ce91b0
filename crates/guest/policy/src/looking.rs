//! What looking for spins may cost where there are none.
//!
//! One vain look at a long stretch of code costs as much as dozens at short loops, which nearly all spins are. So the two have
//! budgets of their own, and a member that cannot afford the first still has the second.

use crate::{HostNs, budget::Budget};

/// Each gets a hundredth of a member's CPU time.
const BUDGET: Budget = Budget { ahead: HostNs(2_000_000_000), ..Budget::new(100) };
/// Cold caches and page faults can make a burst of a few hundred instructions last nearly this long.
const SURELY_LOOPS: HostNs = HostNs(500_000);

/// How far to follow a thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Look {
    /// Until its whole state repeats.
    Whole,
    /// Mostly for two rounds. It finds a loop that counts too, and leaves the thread anywhere in that.
    Brief,
    /// The same, if the first round is short.
    Glance,
}

/// A member's budgets for vain looks. In each method, `used` is all its CPU time so far.
pub struct Looking {
    glances: Budget,
    others: Budget,
}

impl Looking {
    pub const NEW: Self = Self { glances: BUDGET, others: BUDGET };

    /// How to look at code that has no known spin, in a burst of this length.
    pub fn afford(&self, used: HostNs, burst: HostNs) -> Option<Look> {
        if burst >= SURELY_LOOPS && self.others.is_open(used) {
            return Some(Look::Brief);
        }
        self.glances.is_open(used).then_some(Look::Glance)
    }

    pub fn note_vain(&mut self, used: HostNs, look: Look, cost: HostNs) {
        if look == Look::Glance { &mut self.glances } else { &mut self.others }.spend(used, cost);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn vain_looks_at_long_work_leave_glances_and_are_earned_back() {
        let (mut looking, [start, short, long]) = (Looking::NEW, [0, 100_000, 1_000_000].map(HostNs));
        assert_eq!([short, long].map(|burst| looking.afford(start, burst)), [Some(Look::Glance), Some(Look::Brief)]);
        looking.note_vain(start, Look::Brief, HostNs(21_000_000));
        assert_eq!(looking.afford(start, long), Some(Look::Glance));
        looking.note_vain(start, Look::Glance, HostNs(21_000_000));
        assert_eq!(looking.afford(HostNs(99_999_999), long), None);
        assert_eq!(looking.afford(HostNs(100_000_000), long), Some(Look::Brief));
    }
}
