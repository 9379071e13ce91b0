//! How much private memory a space holds.
//!
//! Counting its pages takes a host call for each region, and time for each page. But a page is gained only by a fault, and the
//! host counts those. So an old count and the faults since give a bound, which will do while it is near.

use super::{AddressSpace, Backing, Region};
use crate::prelude::*;
use lockstep_platform::map;

/// A rough figure is too high by at most one part in this many.
const ROUGH_PARTS: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Precision {
    Exact,
    /// Never too low. How much too high depends on the host.
    Rough,
}

#[derive(Clone, Copy)]
struct Count {
    bytes: usize,
    /// The host's count of faults then.
    faults: usize,
    /// The most that changes of mappings can have added since, and taken away.
    opened_bytes: usize,
    closed_bytes: usize,
}

#[derive(Default)]
pub(super) struct Census {
    last: Cell<Option<Count>>,
    /// The last answer, if the space has not been entered since. It spares a visit.
    standing: Cell<Option<(usize, Precision)>>,
}

impl Census {
    #[inline]
    pub fn note_entered(&self) {
        self.standing.set(None);
    }

    /// Pages that were not counted may now be, with no fault.
    pub fn note_opened(&self, bytes: usize) {
        self.last.update(|last| last.map(|it| Count { opened_bytes: it.opened_bytes.saturating_add(bytes), ..it }));
    }

    pub fn note_closed(&self, bytes: usize) {
        self.last.update(|last| last.map(|it| Count { closed_bytes: it.closed_bytes.saturating_add(bytes), ..it }));
    }

    pub fn forget(&self) {
        self.last.set(None);
        self.standing.set(None);
    }
}

impl Count {
    /// The most that there can be after so many faults in all, if that is near enough.
    fn bound(self, faults: usize, precision: Precision) -> Option<(usize, Precision)> {
        let grown = (faults.checked_sub(self.faults)? * PAGE).saturating_add(self.opened_bytes);
        match grown.saturating_add(self.closed_bytes) {
            0 => Some((self.bytes, Precision::Exact)),
            doubt if precision == Precision::Rough && doubt <= self.bytes / (ROUGH_PARTS + 1) => {
                Some((self.bytes + grown, precision))
            }
            _ => None,
        }
    }
}

impl Region {
    /// Whether a census counts its pages.
    pub(super) fn is_own_memory(&self) -> bool {
        self.is_writable() && matches!(self.backing, Backing::Zero)
    }
}

impl AddressSpace {
    /// Leaves no trace, so that it may be asked at any time.
    pub fn private_bytes(&self, precision: Precision) -> usize {
        let census = &self.census;
        if let Some((bytes, _)) = census.standing.get().filter(|&(_, had)| had == precision || had == Precision::Exact)
        {
            return bytes;
        }
        let answer = self.visit(|| {
            let map::Usage { peak_bytes, faults } = map::usage();
            let (bytes, had) = census.last.get().and_then(|last| last.bound(faults, precision)).unwrap_or_else(|| {
                let regions = self.regions.borrow();
                let bytes = regions.iter().filter(|it| it.is_own_memory()).map(Region::measure_resident_bytes).sum();
                census.last.set(Some(Count { bytes, faults, opened_bytes: 0, closed_bytes: 0 }));
                (bytes, Precision::Exact)
            });
            // The host lists a page that was only read as resident, though it costs nothing. Its own count leaves those out.
            (bytes.min(peak_bytes), had)
        });
        census.standing.set(Some(answer).filter(|_| !self.is_entered()));
        answer.0
    }
}
