//! Sets of a member's CPUs, as affinities and control groups name them.

use alloc::{format, string::String};
use core::{fmt, ops::BitAnd};

/// A bit for each CPU.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CpuSet(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BadList {
    Malformed,
    AbsentCpu,
}

impl CpuSet {
    /// CPUs 0 to `count - 1`. There are from 1 to 64.
    pub const fn first(count: u32) -> Self {
        Self(u64::MAX >> (64 - count))
    }

    pub fn only(cpu: u32) -> Self {
        Self(1 << cpu)
    }

    pub fn len(self) -> u32 {
        self.0.count_ones()
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn has(self, cpu: u32) -> bool {
        self.0.checked_shr(cpu).is_some_and(|bits| bits & 1 != 0)
    }

    pub fn iter(self) -> impl Iterator<Item = u32> {
        let rests = core::iter::successors(Some(self.0), |bits| Some(bits & bits.wrapping_sub(1)));
        rests.take_while(|bits| *bits != 0).map(u64::trailing_zeros)
    }

    pub fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// Those that are also in `bound`, or all of that if there are none.
    pub fn within(self, bound: Self) -> Self {
        if (self & bound).is_empty() { bound } else { self & bound }
    }

    /// Reads a list such as `0-2,5`. Each must be among the `present`.
    pub fn parse(text: &str, present: Self) -> Result<Self, BadList> {
        text.split(',').filter(|part| !part.is_empty()).try_fold(Self::default(), |set, part| {
            let (from, to) = part.split_once('-').unwrap_or((part, part));
            match (from.parse::<u32>(), to.parse::<u32>()) {
                (Ok(from), Ok(to)) if from <= to && !present.has(to) => Err(BadList::AbsentCpu),
                (Ok(from), Ok(to)) if from <= to => Ok(Self(set.0 | Self::first(to - from + 1).0 << from)),
                _ => Err(BadList::Malformed),
            }
        })
    }

    /// As a mask in `/proc` and `/sys`, on a machine with this many CPUs.
    pub fn mask(self, count: u32) -> String {
        let digits = |bits: u32| bits.div_ceil(4) as usize;
        match count {
            ..=32 => format!("{:01$x}", self.0, digits(count)),
            _ => format!("{:02$x},{:08x}", self.0 >> 32, self.0 as u32, digits(count - 32)),
        }
    }
}

impl BitAnd for CpuSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

/// As a list.
impl fmt::Display for CpuSet {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let starts = self.iter().filter(|cpu| *cpu == 0 || !self.has(cpu - 1));
        starts.enumerate().try_for_each(|(nth, from)| {
            let (comma, to) = (if nth > 0 { "," } else { "" }, from + (self.0 >> from).trailing_ones() - 1);
            if from == to { write!(out, "{comma}{from}") } else { write!(out, "{comma}{from}-{to}") }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloc::string::ToString;

    #[test]
    fn lists_are_read_as_they_are_written() {
        let parse = |text| CpuSet::parse(text, CpuSet::first(64));
        for (text, bits) in [("", 0), ("0", 1), ("0-2,5,62-63", 0b10_0111 | 3 << 62), ("0-63", u64::MAX)] {
            assert_eq!((parse(text), CpuSet(bits).to_string()), (Ok(CpuSet(bits)), text.into()));
        }
        assert_eq!(
            ["64", "2-1", "a"].map(parse),
            [BadList::AbsentCpu, BadList::Malformed, BadList::Malformed].map(Err)
        );
    }

    #[test]
    fn a_mask_is_as_wide_as_the_machine() {
        assert_eq!([1, 8, 40].map(|count| CpuSet::only(0).mask(count)), ["1", "01", "00,00000001"]);
    }
}
