//! Moves a busy program's pages into the host's huge pages. No program can tell.
//!
//! Many spaces take turns on one core, so each turn begins with a cold TLB. The host makes a huge page only when asked, and
//! it is asked only where every small page is in memory already. So no space grows.

use super::{AddressSpace, Backing, Region};
use crate::{prelude::*, user::Sink};
use core::ops::Range;
use linux_raw_sys::general::PROT_NONE;
use lockstep_platform::{layout::HUGE_PAGE, map, meter};

/// A space must have used this much of the host's CPU first. Most programs end sooner.
const FIRST_AFTER_NS: u64 = 50_000_000;
/// After each step a space runs for this many times what the step took.
const RUN_PER_STEP: u64 = 20;
const STEP_BYTES: usize = 16 * HUGE_PAGE;
/// The rest between two passes over a space doubles up to this.
const LONGEST_REST_NS: u64 = 2_000_000_000;
/// Longer regions are reservations, or files of data.
const LONGEST_REGION_BYTES: usize = 16 << 30;
/// The host lists a page that was only read as resident, though it takes no memory. Such a page holds only zeroes.
const MOST_BLANK_PAGES: usize = 16;

/// How far the work on a space has come. Its times are those of its host process's CPU clock.
#[derive(Default)]
pub(super) struct Gathering {
    /// Zero until the space first runs in this host process.
    due_ns: Cell<u64>,
    rest_ns: Cell<u64>,
    next_address: Cell<usize>,
}

impl Gathering {
    /// For a new program, or a new host process.
    pub fn start_over(&self) {
        (self.due_ns.take(), self.rest_ns.take(), self.next_address.take());
    }
}

impl AddressSpace {
    /// The space must be in view.
    #[inline]
    pub(super) fn gather_if_due(&self) {
        if meter::last_cpu_ns() >= self.gathering.due_ns.get() {
            self.gather_some();
        }
    }

    #[cold]
    fn gather_some(&self) {
        let Gathering { due_ns, rest_ns, next_address } = &self.gathering;
        if due_ns.get() == 0 {
            return due_ns.set(meter::last_cpu_ns() + FIRST_AFTER_NS);
        }
        meter::lap();
        let began_ns = meter::cpu_ns();
        let is_first_pass = rest_ns.get() == 0;
        if is_first_pass && next_address.get() == 0 {
            map::collapse_kernel();
        }
        let step = self.regions.borrow().iter().find_map(|region| {
            let pages = huge_pages_inside(&(region.start.max(next_address.get())..region.end));
            let is_wanted = match region.backing {
                Backing::File(_) => is_first_pass && region.is_program_text(),
                // The copy would part pages that a parent and its child share.
                Backing::Zero => region.is_writable() && Rc::strong_count(&self.kin.borrow()) == 1,
                Backing::Shared(_) => false,
            };
            (is_wanted && !pages.is_empty() && region.bytes() <= LONGEST_REGION_BYTES)
                .then(|| region.clipped(&(pages.start..pages.end.min(pages.start + STEP_BYTES))))
        });
        if let Some(step) = &step {
            // One at a time, since the host gives up at the first that it refuses.
            (step.start..step.end).step_by(HUGE_PAGE).filter(|&start| is_full(step, start)).for_each(map::collapse);
        }
        next_address.set(step.as_ref().map_or(0, |step| step.end));
        let ended_ns = meter::cpu_ns();
        due_ns.set(ended_ns + RUN_PER_STEP * (ended_ns - began_ns));
        if step.is_none() {
            rest_ns.update(|rest_ns| (2 * rest_ns).clamp(FIRST_AFTER_NS, LONGEST_REST_NS));
            due_ns.update(|due_ns| due_ns + rest_ns.get());
        }
        meter::restart();
    }
}

impl Region {
    /// Whether it shows a program's code or constants, and lies as the huge pages of their file do.
    fn is_program_text(&self) -> bool {
        let is_program = matches!(&self.backing, Backing::File(extent) if extent.was_borrowed.get());
        let is_constant = !self.shared && !self.is_writable() && self.protection != PROT_NONE;
        is_program && is_constant && self.start % HUGE_PAGE == self.offset as usize % HUGE_PAGE
    }
}

fn huge_pages_inside(range: &Range<usize>) -> Range<usize> {
    range.start.next_multiple_of(HUGE_PAGE)..range.end / HUGE_PAGE * HUGE_PAGE
}

/// Whether the huge page at `start` would take no more memory than its small pages do.
fn is_full(region: &Region, start: usize) -> bool {
    if let Backing::File(extent) = &region.backing {
        let offsets = region.offset_of(start)..region.offset_of(start + HUGE_PAGE);
        return extent.data_in(&offsets).first() == Some(&offsets);
    }
    let mut resident = [0; HUGE_PAGE / PAGE];
    map::residency(start, Sink::Kernel(&mut resident)).expect("it is mapped");
    let is_blank = |page: &usize| {
        Ptr::<[u64; 8]>::new(*page).read() == Ok([0; _]) && Ptr::<[u64; PAGE / 8]>::new(*page).read() == Ok([0; _])
    };
    resident.iter().all(|page| page & 1 != 0)
        && (start..start + HUGE_PAGE).step_by(PAGE).filter(is_blank).nth(MOST_BLANK_PAGES).is_none()
}
