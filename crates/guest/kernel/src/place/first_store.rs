//! Places that need no digest: just after a leg's first store to some page.
//!
//! A page that is guarded, or was never touched, has not been written in this leg. So a replay need only guard that page.
//! The programs whose digests cost most are those that keep coming to such pages.

use super::{Arrival, Program};
use crate::mm::{AddressSpace, page_floor};
use linux_raw_sys::general::SIGSEGV;
use lockstep_platform::{Fault, Trap};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct FirstStore {
    page: usize,
    arrival: Arrival,
}

impl FirstStore {
    /// Runs a thread for at most about this much real time, and stops it at one if it can.
    pub fn run_to_any(program: Program, most_ns: u64) -> Result<Option<Self>, Trap> {
        let (ran, page) = AddressSpace::current().catching_a_store(|| program.run_for(most_ns));
        let Some(page) = page else { return ran.map(|()| None) };
        match Self::finish(program, page)? {
            // The same instruction would be caught again.
            None => program.run_for(most_ns).map(|()| None),
            found => Ok(found),
        }
    }

    /// The store is made first, since CPUs differ in how much of a long one is done at its fault.
    fn finish(program: Program, page: usize) -> Result<Option<Self>, Trap> {
        let has_stopped = program.step_and_stand(1)?;
        Ok(has_stopped.then(|| Self { page, arrival: Arrival::of(program) }))
    }

    /// Runs a replayed thread to it, and says whether it got there. `goes_on` hears of each tick.
    pub fn seek(&self, program: Program, mut goes_on: impl FnMut() -> bool) -> Result<bool, Trap> {
        let (space, page) = (AddressSpace::current(), page_floor(self.page));
        // A recording is anyone's file.
        if !space.region_at(page).is_some_and(|region| region.is_writable() && !region.shared) {
            return Ok(false);
        }
        space.watch(&[page]);
        let mut ran = program.run_to_tick();
        while ran.is_ok() && goes_on() {
            ran = program.run_to_tick();
        }
        space.watch(&[]);
        match ran {
            Err(Trap::Fault(Fault { signal: SIGSEGV, address, .. })) if page_floor(address as usize) == page => {
                Ok(Self::finish(program, page)?.is_some() && self.arrival.confirm(program))
            }
            ran => ran.map(|()| false),
        }
    }
}
