//! Running a replayed burst to a recorded place.

use super::{Place, Program, comparator::Comparator, program::Snapshot};
use crate::{
    mm::{AddressSpace, Region, page_floor, patch::overwrite_code},
    prelude::*,
};
use core::result::Result;
use linux_raw_sys::general::{SIGILL, SIGSEGV};
use lockstep_platform::{Fault, Trap, UserContext, timer::USUAL_TICK_NS};

/// More than a stack can grow by in a burst.
const STACK_GROWTH_BYTES: usize = 1 << 30;

/// Runs a thread to a place, and says whether it got there. `goes_on` hears of each tick, and of each wrong visit
/// that is wrong in the same way as the last.
///
/// Another CPU leaves other bytes in memory, so no visit may agree. Given `patience_ns`, it then goes back to the visit whose
/// registers agreed and whose memory differed least, once the burst has ended or has run for that long since.
pub fn seek(
    program: Program,
    place: &Place,
    patience_ns: Option<u64>,
    goes_on: impl FnMut(bool) -> bool,
) -> Result<bool, Trap> {
    let space = AddressSpace::current();
    let writable_bytes: usize = space.regions().iter().filter(|it| it.is_writable()).map(Region::bytes).sum();
    let is_sound = place.is_sound((writable_bytes + STACK_GROWTH_BYTES) / PAGE);
    let Some(region) = space.region_at(place.site.address).filter(|_| is_sound) else { return Ok(false) };
    let Some(comparator) = Comparator::new(&space, &place.site, &place.probes, &place.registers.general) else {
        return Ok(false);
    };
    let page = page_floor(place.site.address);
    space.unguard(&(page..page + PAGE));
    let search = Search { program, place, space: &space, views: space.writable_views(page), region, comparator };
    let is_at_site = space.lend(&search.comparator.room, || {
        Addr::new(search.comparator.entry).write_slice(&search.comparator.code).expect("it is mapped");
        search.patch();
        let mut nearest = None;
        let mut found = search.run(patience_ns, &mut nearest, goes_on);
        let nearest = nearest.filter(|_| !matches!(found, Ok(true)));
        space.end_undo(nearest.is_some());
        if let Some(Visit { context, .. }) = nearest {
            *program.thread.context.borrow_mut() = context;
            found = Ok(true);
        }
        if let Ok(true) = found {
            program.stand_at(place.site.address, place.registers.flags);
        }
        search.restore();
        found
    })?;
    let is_there = is_at_site && program.step_and_stand(place.onward.steps)?;
    if is_there {
        program.stand_at(program.rip(), place.onward.flags);
    }
    Ok(is_there)
}

/// One that the program's memory can be taken back to.
struct Visit {
    context: UserContext,
    differences: usize,
    /// For how much longer to look for a nearer one.
    left_ns: u64,
}

struct Search<'a> {
    program: Program<'a>,
    place: &'a Place,
    space: &'a AddressSpace,
    region: Region,
    /// The pages through which the program could write the site.
    views: Vec<usize>,
    comparator: Comparator,
}

impl Search<'_> {
    fn swap_code(&self, old: &[u8], new: &[u8]) {
        let address = self.place.site.address;
        if Addr::new(address).read_vec(old.len()).is_ok_and(|now| now == old) {
            overwrite_code(address, new, self.region.protection).expect("it is mapped");
        }
    }

    /// The burst may write the site's page, and even the site. So each store there traps, and is then made with no patch.
    fn patch(&self) {
        self.swap_code(&self.place.site.code, &self.comparator.patch);
        self.space.watch(&self.views);
    }

    fn restore(&self) {
        self.space.watch(&[]);
        self.swap_code(&self.comparator.patch, &self.place.site.code);
    }

    fn unpatched<T>(&self, work: impl FnOnce() -> T) -> T {
        self.restore();
        let outcome = work();
        self.patch();
        outcome
    }

    fn run(
        &self,
        patience_ns: Option<u64>,
        nearest: &mut Option<Visit>,
        mut goes_on: impl FnMut(bool) -> bool,
    ) -> Result<bool, Trap> {
        let Self { program, place: Place { site, registers, memory, .. }, views, comparator, .. } = self;
        let (pages, mut suspect) = (memory.pages(), (0, 0));
        loop {
            let (trap, rip) = ((program.run)(), program.rip());
            match trap {
                Trap::Tick => {
                    nearest.iter_mut().for_each(|it| it.left_ns = it.left_ns.saturating_sub(USUAL_TICK_NS));
                    if !goes_on(true) || nearest.as_ref().is_some_and(|it| it.left_ns == 0) {
                        return Ok(false);
                    }
                }
                Trap::Fault(Fault { trap_number: Fault::BREAKPOINT, .. }) if rip == comparator.breakpoint() + 1 => {
                    // Models differ in the flags that an instruction leaves undefined. So those are set, and not compared.
                    if (Snapshot { flags: registers.flags, ..program.snapshot() }) == *registers {
                        let most = patience_ns.map_or(1, |_| nearest.as_ref().map_or(usize::MAX, |it| it.differences));
                        let last_suspect = suspect;
                        let mut count = || memory.differences(&pages, most, &mut suspect);
                        // The digest may cover the site, if that can be written.
                        let differences = if views.is_empty() { count() } else { self.unpatched(count) };
                        if differences == 0 {
                            return Ok(true);
                        }
                        if let Some(left_ns) = patience_ns.filter(|_| differences < most) {
                            let context = program.thread.context.borrow_mut().duplicate();
                            *nearest = Some(Visit { context, differences, left_ns });
                            self.space.begin_undo();
                        }
                        if suspect == last_suspect && !goes_on(false) {
                            return Ok(false);
                        }
                    }
                    program.go_to(comparator.starts[0].1);
                }
                Trap::Fault(Fault { signal: SIGILL, .. }) if site.contains(rip) => {
                    match comparator.starts.iter().find(|(from, _)| *from == rip) {
                        Some(&(_, to)) => program.go_to(to),
                        None => self.unpatched(|| program.trap_after_one())?,
                    }
                }
                Trap::Fault(Fault { signal: SIGSEGV, address, .. })
                    if views.contains(&page_floor(address as usize)) =>
                {
                    self.unpatched(|| program.trap_after_one())?
                }
                trap => return Err(trap),
            }
        }
    }
}
