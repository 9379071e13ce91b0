//! A member's date, as a function of cluster time.

use serde::{Deserialize, Serialize};

/// A drift counts in units of two to the minus this.
pub const DRIFT_SHIFT: u32 = 48;
/// Linux's clocks end in 2262. Steps stop 30 years short of that, as they do there.
pub const LAST_DATE_NS: u64 = i64::MAX as u64 - 30 * 365 * 86_400 * 1_000_000_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Date {
    /// How far it was ahead of cluster time at `since_ns`.
    pub offset_ns: i64,
    pub since_ns: u64,
    /// What it has gained each nanosecond since. That is above -1, so it never runs backwards.
    pub drift: i64,
}

impl Date {
    /// Its reading at a cluster time from `since_ns` on.
    #[inline]
    pub fn at(self, time_ns: u64) -> u64 {
        let gained_ns =
            (i128::from(time_ns.wrapping_sub(self.since_ns) as i64) * i128::from(self.drift)) >> DRIFT_SHIFT;
        time_ns.wrapping_add_signed(self.offset_ns).wrapping_add_signed(gained_ns.try_into().unwrap_or(0))
    }

    /// The first cluster time at which it reads this or later. For a date that it had passed at `since_ns`, some time before that.
    pub fn time_of(self, date_ns: u64) -> u64 {
        let first_ns = self.at(self.since_ns);
        match date_ns.checked_sub(first_ns) {
            None => self.since_ns.saturating_sub(first_ns - date_ns),
            Some(left_ns) if self.drift == 0 => self.since_ns.saturating_add(left_ns),
            Some(left_ns) => {
                let takes_ns = (u128::from(left_ns) << DRIFT_SHIFT).div_ceil(((1 << DRIFT_SHIFT) + self.drift) as u128);
                self.since_ns.saturating_add(takes_ns.try_into().unwrap_or(u64::MAX))
            }
        }
    }

    /// One that reads `date_ns` at this cluster time, and drifts as this one does.
    pub fn set(self, time_ns: u64, date_ns: u64) -> Self {
        Self { offset_ns: date_ns.wrapping_sub(time_ns) as i64, since_ns: time_ns, ..self }
    }

    /// The same after a fault. No step takes it past [`LAST_DATE_NS`], or to where the cluster would have begun before 1970.
    pub fn changed(self, time_ns: u64, step_ns: i64, drift: Option<i64>) -> Self {
        let was_ns = self.at(time_ns);
        let date_ns = was_ns.saturating_add_signed(step_ns).clamp(was_ns.min(time_ns), was_ns.max(LAST_DATE_NS));
        Self { drift: drift.unwrap_or(self.drift), ..self.set(time_ns, date_ns) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timer_for_a_date_is_neither_early_nor_late() {
        let one = 1 << DRIFT_SHIFT;
        for drift in [0, 1, -1, one / 100, -one / 100, -one / 10 * 9, 9 * one] {
            let date = Date { offset_ns: -500, since_ns: 1000, drift };
            for date_ns in (501..600).chain((1..1000).map(|nth| nth * 98_765_432_198_763)) {
                let time_ns = date.time_of(date_ns);
                assert!(date.at(time_ns - 1) < date_ns && date_ns <= date.at(time_ns), "{drift} {date_ns}");
            }
        }
    }
}
