//! How much memory a process uses.

use super::Process;
use crate::{mm::Backing, prelude::*, user::Sink};
use linux_raw_sys::general::PROT_WRITE;
use lockstep_platform::map;

/// Of a longer mapping, only this much at each end is measured. Sanitizers map terabytes, which would take seconds.
const MEASURED_END_BYTES: usize = 16 << 30;

impl Process {
    /// Its mapped and its resident bytes. Redis asks ten times a second, so an answer stands for 20 ms of CPU time.
    pub fn recent_memory_bytes(&self) -> (usize, usize) {
        let Some(space) = self.space() else { return (0, 0) };
        if self.cpu_ns() >= self.memory_sample.get().1 {
            let mapped = space.regions().iter().map(|region| region.end - region.start).sum();
            self.memory_sample.set(((mapped, self.resident_bytes()), self.cpu_ns() + 20_000_000));
        }
        self.memory_sample.get().0
    }

    /// Its private memory that is in use. This takes a host call for each 16 MiB that it may write.
    pub fn resident_bytes(&self) -> usize {
        let Some(space) = self.space() else { return 0 };
        let mut regions = space.regions();
        regions.retain(|region| region.protection & PROT_WRITE != 0 && !region.shared);
        regions.retain(|region| matches!(region.backing, Backing::Zero));
        let mut pages = vec![0; 4096];
        let mut count = 0;
        space.visit(|| {
            for region in &regions {
                let is_near_an_end =
                    |start: &usize| (start - region.start).min(region.end - start) < MEASURED_END_BYTES;
                for start in (region.start..region.end).step_by(pages.len() * PAGE).filter(is_near_an_end) {
                    let len = pages.len().min((region.end - start) / PAGE);
                    if map::residency(start, Sink::Kernel(&mut pages[..len])).is_ok() {
                        count += pages[..len].iter().filter(|&&page| page & 1 != 0).count();
                    }
                }
            }
        });
        self.peak_bytes.update(|peak| peak.max(count * PAGE));
        count * PAGE
    }

    /// The most resident bytes that any measurement has found, this one included.
    pub(super) fn peak_resident_bytes(&self) -> usize {
        self.recent_memory_bytes();
        self.peak_bytes.get()
    }
}
