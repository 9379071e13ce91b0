//! Which of a region's pages are in memory. Its space must be in view.

use super::{Backing, Region};
use crate::{prelude::*, sched::measured, user::Sink};
use lockstep_platform::map;

/// Of a longer mapping, only this much at each end is measured. Sanitizers map terabytes, which would take seconds.
const MEASURED_END_BYTES: usize = 16 << 30;
const PAGES_AT_ONCE: usize = 4096;

impl Region {
    /// How much of it, from `start` on, lies inside its file. All that is in memory, whatever the host's cache holds.
    pub fn bytes_in_file(&self, start: usize) -> Option<usize> {
        matches!(self.backing, Backing::File(_)).then(|| self.backed().end.saturating_sub(start))
    }

    /// One or zero for each page from `start`, up to `most` of them, for a program to see.
    pub fn residency(&self, start: usize, most: usize) -> Result<Vec<u8>> {
        let mut resident = vec![0; most.min((self.end - start) / PAGE)];
        if let Some(bytes) = self.bytes_in_file(start) {
            resident.iter_mut().take(bytes / PAGE).for_each(|page| *page = 1);
            return Ok(resident);
        }
        map::residency(start, Sink::Kernel(&mut resident))?;
        // The host may have swapped pages out.
        for pages in resident.chunks_mut(u64::BITS as usize) {
            let bits = measured(|| pages.iter().rfold(0, |bits, page| bits << 1 | u64::from(page & 1)));
            pages.iter_mut().enumerate().for_each(|(nth, page)| *page = (bits >> nth & 1) as u8);
        }
        Ok(resident)
    }

    /// What the host holds of it. This leaves no trace, and takes a host call for each 16 MiB.
    pub fn measure_resident_bytes(&self) -> usize {
        let mut pages = vec![0; PAGES_AT_ONCE.min(self.bytes() / PAGE)];
        let is_near_an_end = |start: &usize| (start - self.start).min(self.end - start) < MEASURED_END_BYTES;
        let count = |start: usize| {
            let pages = &mut pages[..PAGES_AT_ONCE.min((self.end - start) / PAGE)];
            map::residency(start, Sink::Kernel(pages))
                .map_or(0, |()| pages.iter().filter(|&&page| page & 1 != 0).count())
        };
        (self.start..self.end).step_by(PAGES_AT_ONCE * PAGE).filter(is_near_an_end).map(count).sum::<usize>() * PAGE
    }
}
