//! Anonymous shared memory. It can outlive the process that fills it, so each page is charged before it is given.
//!
//! A process's mapping starts [absent](super::absent), and the pages that it has opened are its use of the memory.
//!
//! A host allows a process only so many open runs. With more, they are closed again and again, and no clock can leave out what the faults
//! cost. So where computing is charged, such memory becomes *loose*: it opens whole, and its pages are found afterwards, as private ones are.

use super::{
    AddressSpace, Backing, Region,
    census::{blocks_around, parts_to_list},
    page_floor,
    space::spaces,
    window::Window,
};
use crate::{
    cgroup::memory::{self, Charge, Kind, Request, Room},
    machine,
    prelude::*,
    process, sched,
};
use core::ops::Range;
use lockstep_platform::{
    pages::{self, State},
    store,
};
use rangemap::RangeSet;

/// A process that goes through the memory in order is given one part in this many ahead of what it has used, up to a piece.
const AHEAD_SHARE: usize = 32;
const PIECE_BYTES: usize = 256 << 10;
/// Each run that is opened may cut a host mapping in three, and a host allows a process about 65,000.
const MOST_OPEN_RUNS: usize = 12_000;

/// The pages of an anonymous shared mapping. A fork of the member copies them.
pub struct SharedMemory {
    pub(super) window: Window,
    /// The length of the first mapping. One that has grown since has nothing from there on.
    pub(super) size: u64,
    /// As on Linux, that includes pages which are no longer mapped.
    pub charge: Charge,
    /// From then on its charge lags by what the host decides, so that must leave no trace.
    pub is_loose: Cell<bool>,
}

impl SharedMemory {
    pub(super) fn new(size: u64) -> Result<Rc<Self>> {
        Ok(Rc::new(Self {
            window: Window::new()?,
            size,
            charge: Charge::new(Kind::Shared),
            is_loose: Cell::new(false),
        }))
    }

    /// Zeroes a range and frees its memory, so that whoever uses it next is charged again.
    pub(super) fn remove(self: &Rc<Self>, range: &Range<u64>) {
        self.charge.remove(range);
        self.discard(range);
        for space in spaces().iter().filter(|space| space.has_shared_memory()) {
            for region in space.regions_where(|it| it.shared_memory().is_some_and(|its| Rc::ptr_eq(its, self))) {
                let offsets = super::overlap(&region.offsets(), range);
                if !offsets.is_empty() {
                    let addresses = region.address_of(offsets.start)..region.address_of(offsets.end);
                    space.close_shared(&region.clipped(&addresses));
                }
            }
        }
    }

    fn discard(&self, range: &Range<u64>) {
        store::discard_shared(self.window.start + range.start, range.end - range.start)
            .expect("a window is in the store");
    }
}

impl Drop for SharedMemory {
    fn drop(&mut self) {
        self.discard(&(0..Window::BYTES));
    }
}

impl Region {
    pub(super) fn shared_memory(&self) -> Option<&Rc<SharedMemory>> {
        if let Backing::Shared(memory) = &self.backing { Some(memory) } else { None }
    }

    fn is_loose(&self) -> bool {
        self.shared_memory().is_some_and(|memory| memory.is_loose.get())
    }
}

impl AddressSpace {
    /// All that it maps a part of.
    pub fn shared_memories(&self) -> Vec<Rc<SharedMemory>> {
        self.regions.borrow().iter().filter_map(Region::shared_memory).cloned().collect()
    }

    /// Makes a part of a mapping unused, if it is of shared memory. The space need not be in view.
    pub(super) fn close_shared(&self, part: &Region) {
        if part.shared_memory().is_some() && !part.backed().is_empty() {
            self.census.used.borrow_mut().remove(part.backed());
            self.make_absent(part.backed());
        }
    }

    fn make_absent(&self, range: Range<usize>) {
        if self.absent.borrow().gaps(&range).next().is_some() {
            self.absent.borrow_mut().insert(range.clone());
            if self.is_entered() {
                self.make_room_on_host();
                self.bar_again(&range);
            } else {
                self.outdate(range);
            }
        }
    }

    /// Opens the absent shared memory of whole pages in view, and says whether there was any.
    /// It fails if that has killed the running thread.
    pub(super) fn open_shared(&self, range: &Range<usize>, is_store: bool) -> Result<bool> {
        let is_wanted = |part: &Region| part.shared_memory().is_some() && (part.is_writable() || !is_store);
        if range.is_empty() || !self.has_absent(range) || !self.absent_in(range).iter().any(is_wanted) {
            return Ok(false);
        }
        // The host's own fault comes afterwards, and costs what Linux's would.
        sched::off_the_clock(|| {
            if self.shared_runs.get() >= MOST_OPEN_RUNS {
                self.shared_runs.set(0);
                for region in self.regions_where(|it| it.shared_memory().is_some()) {
                    if machine::boot().free_computing {
                        self.make_absent(region.backed())
                    } else {
                        self.loosen(&region)
                    }
                }
            }
            for part in self.absent_in(range).into_iter().filter(is_wanted) {
                let whole = self.region_at(part.start).map(|it| it.clipped(&it.backed())).expect("it is mapped");
                if whole.is_loose() {
                    self.loosen(&whole);
                    continue;
                }
                for start in (part.start..part.end).step_by(PIECE_BYTES) {
                    self.open_piece(&whole, start..part.end.min(start + PIECE_BYTES), is_store)?;
                }
            }
            Ok(true)
        })
    }

    fn loosen(&self, region: &Region) {
        region.shared_memory().inspect(|memory| memory.is_loose.set(true));
        self.has_loose.set(true);
        if !region.backed().is_empty() {
            self.make_room_on_host();
            self.absent.borrow_mut().remove(region.backed());
            self.protect_anew(region);
        }
    }

    /// Charges the pages of loose memory that the space in view has used. This leaves no trace.
    pub(super) fn list_loose(&self) {
        let is_own = |it: &Rc<process::Process>| it.space().is_some_and(|space| core::ptr::eq(&*space, self));
        let group = process::all().into_iter().find(is_own).map_or_else(memory::running_group, |it| it.cgroup());
        for region in self.regions_where(|it| it.is_loose() && !it.backed().is_empty()) {
            let memory = region.shared_memory().expect("it is shared memory");
            let unused = Vec::from_iter(self.census.used.borrow().gaps(&region.backed()));
            // Each listing is a host call, and the gaps between used pages are many.
            let Some(span) = unused.first().zip(unused.last()).map(|(first, last)| first.start..last.end) else {
                continue;
            };
            for part in parts_to_list(span.clone()).unwrap_or_else(|| Vec::from([span])) {
                pages::list(part, |run, state| {
                    if state == State::Backed && self.census.used.borrow().gaps(&run).next().is_some() {
                        memory.charge.add_to(&group, &region.clipped(&run).offsets());
                        self.census.used.borrow_mut().insert(run);
                    }
                });
            }
        }
    }

    fn open_piece(&self, whole: &Region, piece: Range<usize>, is_store: bool) -> Result<()> {
        let memory = whole.shared_memory().expect("it is shared memory");
        let used_at = |address| self.census.used.borrow().get(&address).cloned();
        // A run that was closed only to spare the host's mappings opens whole.
        let wanted = match used_at(piece.start) {
            Some(run) => run.start..run.end.max(piece.end),
            None => {
                let behind_bytes = used_at(piece.start - 1).map_or(0, |run| run.len());
                piece.start..piece.end + page_floor(behind_bytes / AHEAD_SHARE).min(PIECE_BYTES)
            }
        };
        let wanted = whole.clipped(&wanted);
        let end = memory.charge.end_ahead(&whole.clipped(&piece).offsets(), wanted.offsets().end);
        let wanted = Region { end: whole.address_of(end), ..wanted };
        let (kind, bytes) = (Kind::Shared, &|| memory.charge.missing_bytes(&wanted.offsets()));
        let wanted = match memory::make_room(Request { kind, offset: piece.start as u64, bytes, may_wait: false }) {
            Room::Enough => wanted,
            Room::Awaited => whole.clipped(&piece),
            Room::Refused(_) => return Err(Errno::EFAULT),
        };
        let offsets = wanted.offsets();
        memory.charge.add(&offsets);
        // As on Linux, a load also maps the pages around it that the memory has already.
        let around = if is_store { offsets } else { whole.clipped(&blocks_around(&piece)).offsets() };
        let had =
            memory.charge.runs(&around).into_iter().map(|it| whole.address_of(it.start)..whole.address_of(it.end));
        let runs = RangeSet::from_iter(had.chain(Some(wanted.start..wanted.end)));
        for run in runs {
            self.make_room_on_host();
            let count = self.absent.borrow().len();
            self.absent.borrow_mut().remove(run.clone());
            self.shared_runs.update(|runs| (runs + self.absent.borrow().len()).saturating_sub(count));
            self.protect_anew(&whole.clipped(&run));
            self.census.used.borrow_mut().insert(run);
        }
        Ok(())
    }

    /// A call has read whole pages for its program, which has made the host give those that shared memory lacked.
    pub(super) fn charge_loads_by_call(&self, range: &Range<usize>) {
        if self.open_shared(range, false).is_err() {
            for part in self.within(range) {
                let memory = part.shared_memory();
                memory.inspect(|it| it.charge.gaps(&part.offsets()).iter().for_each(|gap| it.discard(gap)));
            }
        }
    }

    /// The offsets at which a region of shared memory is open.
    pub(super) fn open_parts(&self, region: &Region) -> Vec<Range<u64>> {
        self.absent.borrow().gaps(&region.backed()).map(|run| region.clipped(&run).offsets()).collect()
    }
}
