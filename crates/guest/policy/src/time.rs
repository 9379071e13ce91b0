//! The two kinds of time, and the throttle that turns one into the other.

use core::ops::{Add, AddAssign, Mul, Sub, SubAssign};

/// A count of nanoseconds whose sums and differences saturate.
macro_rules! nanoseconds {
    ($(#[$about:meta])* $name:ident) => {
        $(#[$about])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
        pub struct $name(pub u64);

        impl $name {
            pub const ZERO: Self = Self(0);
            pub const MAX: Self = Self(u64::MAX);
        }

        nanoseconds!($name, Add::add, AddAssign::add_assign, saturating_add);
        nanoseconds!($name, Sub::sub, SubAssign::sub_assign, saturating_sub);

        impl Mul<u64> for $name {
            type Output = Self;

            #[inline]
            fn mul(self, times: u64) -> Self {
                Self(self.0.saturating_mul(times))
            }
        }
    };
    ($name:ident, $Op:ident::$op:ident, $Assign:ident::$assign:ident, $saturating:ident) => {
        impl $Op for $name {
            type Output = Self;

            #[inline]
            fn $op(self, other: Self) -> Self {
                Self(self.0.$saturating(other.0))
            }
        }

        impl $Assign for $name {
            #[inline]
            fn $assign(&mut self, other: Self) {
                *self = self.$op(other);
            }
        }
    };
}

nanoseconds! {
    /// Time on the host's CPU.
    HostNs
}

nanoseconds! {
    /// Time on the member's clock, where a throttle stretches computing.
    ClusterNs
}

/// How long computing takes on the clock. Floating point would disturb a program's rounding mode and flags, which stay in the CPU.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Throttle {
    pub percent: u64,
}

impl Throttle {
    pub const NONE: Self = Self { percent: 100 };

    #[inline]
    pub fn apply(self, used: HostNs) -> ClusterNs {
        ClusterNs((used * self.percent).0 / 100)
    }

    /// How much computing takes this long.
    pub fn undo(self, took: ClusterNs) -> HostNs {
        HostNs((took * 100).0 / self.percent.max(1))
    }

    /// The same, but no more than with no throttle.
    #[inline]
    pub fn undo_slowing(self, took: ClusterNs) -> HostNs {
        if self.percent <= 100 { HostNs(took.0) } else { self.undo(took) }
    }

    /// What is left of a charge that was made under another throttle. A harder one does not add to it: that work is done.
    pub fn ease(self, owed: ClusterNs, old: Self) -> ClusterNs {
        if old.percent > self.percent { ClusterNs((owed * self.percent).0 / old.percent) } else { owed }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_throttle_stretches_work_and_easing_it_shortens_what_is_owed() {
        let (slow, quick) = (Throttle { percent: 400 }, Throttle { percent: 50 });
        assert_eq!((slow.apply(HostNs(10)), quick.apply(HostNs(10))), (ClusterNs(40), ClusterNs(5)));
        assert_eq!([slow, quick].map(|it| it.undo(ClusterNs(40)).0), [10, 80]);
        assert_eq!([slow, quick].map(|it| it.undo_slowing(ClusterNs(40)).0), [10, 40]);
        assert_eq!(Throttle::NONE.ease(ClusterNs(40), slow), ClusterNs(10));
        assert_eq!(slow.ease(ClusterNs(40), Throttle::NONE), ClusterNs(40));
    }
}
