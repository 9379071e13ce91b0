//! The one place where pages that are mapped get another protection on the host. `clippy.toml` keeps it so.
//!
//! The trap on the [counter](super::counter) is lifted by what the books say of which pages can run. So a page gets that right
//! only by the books. What the kernel opens for its own loads and stores cannot run.

#![expect(clippy::disallowed_methods)]

use super::{AddressSpace, Region, census::common};
use crate::prelude::*;
use core::ops::Range;
use linux_raw_sys::general::{PROT_EXEC, PROT_NONE, PROT_READ, PROT_WRITE};
use lockstep_platform::map::{self, Pages};

const LENT: u32 = PROT_READ | PROT_WRITE | PROT_EXEC;

#[derive(Clone, Copy)]
#[repr(u32)]
pub(super) enum Access {
    None = PROT_NONE,
    Loads = PROT_READ,
    Stores = PROT_READ | PROT_WRITE,
}

/// Gives pages in view just this access, whatever the books say, until they are next protected.
pub(super) fn allow_only(range: Range<usize>, access: Access) -> Result<()> {
    Ok(map::protect(range.start, range.len(), access as u32)?)
}

impl AddressSpace {
    /// Gives pages a protection on the host, less what closed and absent pages, seals, shadows and wires lack.
    pub(super) fn protect_on_host(&self, range: &Range<usize>, protection: u32) {
        self.unfold_views(range);
        self.protect_as_mapped(range, protection).expect("it is mapped");
    }

    /// The same for whatever the host has there, which may be a fold.
    pub(super) fn protect_as_mapped(&self, range: &Range<usize>, protection: u32) -> Result<()> {
        let protect = |run: Range<usize>, protection| {
            let sealed = self.generated.sealed.borrow();
            for part in sealed.overlapping(&run).map(|part| common(part, &run)) {
                map::protect_searched(part.start, part.len(), protection & !PROT_WRITE | PROT_READ)?;
            }
            sealed.gaps(&run).try_for_each(|gap| map::protect(gap.start, gap.len(), protection))
        };
        if range.is_empty() {
            return Ok(());
        }
        if protection & PROT_EXEC == 0 {
            protect(range.clone(), protection)?;
        } else {
            let (closed, shadowed) = (self.generated.closed.borrow(), self.generated.shadowed.borrow());
            closed.gaps(range).try_for_each(|run| protect(run, protection))?;
            for run in closed.overlapping(range).chain([&*shadowed]).map(|run| common(run, range)) {
                if !run.is_empty() {
                    protect(run, protection & !PROT_EXEC | PROT_READ)?;
                }
            }
        }
        self.bar_again(range);
        let lent = self.lent.borrow();
        Ok(lent.overlapping(range).try_for_each(|run| map::protect(run.start, run.len(), LENT))?)
    }

    /// Wires and absent pages, which have no access on the host though their programs may read them.
    fn barred_in(&self, range: &Range<usize>) -> Vec<Range<usize>> {
        let absent = self.absent_in(range).into_iter().filter(|part| part.protection != PROT_NONE);
        absent.map(|part| part.start..part.end).chain(self.wires_in(range)).collect()
    }

    /// Call it when the host has mapped a range anew.
    pub(super) fn bar_again(&self, range: &Range<usize>) {
        self.unmarked_in(range).into_iter().for_each(|page| allow_only(page, Access::Loads).expect("it is mapped"));
        self.barred_in(range).into_iter().for_each(|run| allow_only(run, Access::None).expect("it is mapped"));
    }

    /// Lets the kernel read whole pages until [`bar_again`](Self::bar_again), and says whether that changed anything.
    pub(super) fn lift_bars(&self, range: &Range<usize>) -> bool {
        self.barred_in(range).into_iter().map(|run| allow_only(run, Access::Loads).expect("it is mapped")).count() > 0
    }

    /// Runs `work` with no access to some pages.
    pub fn barring<T>(&self, pages: &Range<usize>, work: impl FnOnce() -> T) -> T {
        allow_only(pages.clone(), Access::None).expect("it is mapped");
        let outcome = work();
        self.within(pages).iter().for_each(|part| self.protect_anew(part));
        outcome
    }

    /// Tells the host which pages of a region are closed. Their guards stay, and a shared file's pages open for stores by a fault.
    pub(super) fn protect_anew(&self, region: &Region) {
        let range = region.backed();
        let read_only = region.protection & !PROT_WRITE | PROT_READ;
        match region.is_shared_file() {
            _ if range.is_empty() => {}
            _ if region.protection == PROT_NONE => self.protect_on_host(&range, PROT_NONE),
            true => self.protect_on_host(&range, read_only),
            false => {
                self.protect_on_host(&range, region.protection);
                self.guards_in(&range).iter().for_each(|run| self.protect_on_host(run, read_only));
            }
        }
    }

    /// Runs `work` with a range that [it can lend](Self::can_lend) open to any access throughout, and then leaves it as it was.
    pub fn lend<T>(&self, range: &Range<usize>, work: impl FnOnce() -> T) -> T {
        let (start, bytes) = (range.start, range.len());
        let work = || {
            self.lent.borrow_mut().insert(range.clone());
            (work(), self.lent.borrow_mut().remove(range.clone())).0
        };
        let lent = || {
            if self.regions.borrow().is_free(range) {
                map::map(start, bytes, LENT, Pages::Zero)?;
                return Ok((work(), map::unmap(start, bytes)?).0);
            }
            map::protect(start, bytes, LENT)?;
            let (old, outcome) = (Addr::new(start).read_vec(bytes)?, work());
            Addr::new(start).write_slice(&old)?;
            allow_only(range.clone(), Access::None).map(|()| outcome)
        };
        self.sparing(range, lent).expect("the range is the program's")
    }
}
