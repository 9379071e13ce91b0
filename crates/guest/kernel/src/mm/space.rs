//! An address space: a host process, and the record of what it maps.

use super::{
    Backing, Region, StackLimits,
    census::{self, Census},
    counted_calls::CountedCalls,
    folding::Folds,
    generated::Generated,
    page_ceil,
    region::{Regions, Wishes},
    shared::SharedMemory,
    view,
    wires::Wires,
    writes::{self, Writes},
};
use crate::{file::OpenFile, prelude::*, sched, vfs};
use core::ops::Range;
use linux_raw_sys::general::{MADV_DONTNEED, PROT_EXEC, PROT_NONE, PROT_READ, PROT_WRITE};
use lockstep_platform::{
    Space,
    layout::GUEST_END,
    map::{self, Pages},
};
use rangemap::RangeSet;

/// The end of a program's first stack. A bad index into an array there must meet nothing, as on Linux, and not the kernel.
/// A wider gap would leave too little of the room that sanitizers allow for mappings.
pub const STACK_TOP: usize = GUEST_END - PAGE - (128 << 30);
/// Mappings are placed downward from here, which leaves a gigabyte for the stack.
pub(super) const MAPPINGS_TOP: usize = (STACK_TOP - (1 << 30)) & !((1 << 21) - 1);
const LOWEST_ADDRESS: usize = 0x1_0000;
/// Cutting a region in two is refused this much later than a new one, so that a call that has begun can finish.
const SPARE_REGIONS: usize = 8;

static SPACES: Global<RefCell<Vec<Weak<AddressSpace>>>> = Global::new(RefCell::new(Vec::new()));

/// Where a new mapping goes.
#[derive(Clone, Copy)]
pub enum Placement {
    /// At this address if it is free, and otherwise anywhere. Zero means anywhere.
    Near(usize),
    /// Anywhere below this address.
    Below(usize),
    /// At this address, in place of whatever is there.
    Replace(usize),
    /// At this address, or `EEXIST`.
    Exactly(usize),
}

/// A request for a mapping. The address and the offset are multiples of the page size.
pub struct Mapping {
    pub placement: Placement,
    pub len: usize,
    pub protection: u32,
    pub shared: bool,
    pub may_write: bool,
    pub backing: Backing,
    pub offset: u64,
    pub file: Option<Rc<OpenFile>>,
    pub wishes: Wishes,
}

impl Mapping {
    /// Private zeroes.
    pub fn anonymous(placement: Placement, len: usize, protection: u32) -> Self {
        Self {
            placement,
            len,
            protection,
            shared: false,
            may_write: true,
            backing: Backing::Zero,
            offset: 0,
            file: None,
            wishes: Wishes::default(),
        }
    }

    /// A view of an open file.
    pub fn of_file(self, open: &Rc<OpenFile>, offset: u64, shared: bool) -> Result<Self> {
        if self.protection & PROT_EXEC != 0 && !may_run(open) {
            return Err(Errno::EPERM);
        }
        let (backing, may_share_writes) =
            open.file.backing(shared && open.is_writable() && self.protection & PROT_WRITE != 0)?;
        let may_write = !shared || open.is_writable() && may_share_writes;
        Ok(Self { shared, may_write, backing, offset, file: Some(open.clone()), ..self })
    }
}

/// Methods that change memory are for the running task's own space.
pub struct AddressSpace {
    pub(super) host: Space,
    /// It has the pages that are [copies in name only](super::twins).
    pub(super) keeper: Cell<Option<Space>>,
    pub(super) regions: RefCell<Regions>,
    /// From the start of the `brk` heap to the current break.
    pub heap: RefCell<Range<usize>>,
    /// From the start of the first stack to the deepest page that is known to have been used.
    pub(super) unused_stack: RefCell<Range<usize>>,
    pub(super) stack_limits: Cell<StackLimits>,
    /// What is left of each page of stubs for patched call sites.
    pub(super) stub_rooms: RefCell<Vec<Range<usize>>>,
    pub(super) writes: Writes,
    pub(super) census: Census,
    pub peak: super::Peak,
    pub(super) most_mapped_bytes: Cell<usize>,
    /// Mappings of files that must be presented anew when the space is next entered.
    outdated: RefCell<RangeSet<usize>>,
    /// The flags of the `mlockall` that has asked for new mappings to be locked.
    pub(super) locks_new_mappings: Cell<Option<u32>>,
    /// How many runs of its shared mappings have been made writable, since all were last read-only.
    pub(super) openings: Cell<u32>,
    /// The gaps between its own pages of files that have been mapped anew, each by itself.
    pub(super) cuts: RefCell<RangeSet<usize>>,
    /// The pages of its shared mappings of files to which it may store with no effect on the file's state.
    pub(super) stored: RefCell<RangeSet<usize>>,
    /// How many runs were moved into place when it was rebuilt from a snapshot. Each is a host mapping.
    pub(super) moved_runs: Cell<usize>,
    pub(super) folds: Cell<Option<Folds>>,
    /// The regions in folds, other than private anonymous ones.
    pub(super) folded_views: RefCell<RangeSet<usize>>,
    /// The ranges that may not be folded just now.
    pub(super) spared: RefCell<Vec<Range<usize>>>,
    /// The pages at which [the first use is a fault](super::absent).
    pub(super) absent: RefCell<RangeSet<usize>>,
    /// Those of them that may need the disk.
    pub(super) unfetched: RefCell<RangeSet<usize>>,
    /// How many runs of [shared memory](super::shared) it has opened, since all of that was last absent.
    pub(super) shared_runs: Cell<usize>,
    /// It has opened loose shared memory.
    pub(super) has_loose: Cell<bool>,
    /// It has lost page tables, and has yet to be [warmed](super::warming).
    pub(super) is_cold: Cell<bool>,
    /// What a replay has [borrowed](Self::lend) for its own code.
    pub(super) lent: RefCell<RangeSet<usize>>,
    pub(super) wires: RefCell<Wires>,
    pub(super) generated: Generated,
    pub(super) traps: super::patch::TrapCounts,
    pub(super) counter: super::counter::Counter,
    pub(super) counted_calls: RefCell<CountedCalls>,
    pub choices: crate::place::Choices,
}

impl AddressSpace {
    /// An empty space. The running task stays in its own until `Task::set_space`.
    pub fn new() -> Result<Rc<Self>> {
        let host = Space::blank();
        return_to_own_space();
        Ok(Self::register(host?, Regions::default(), 0..0, Writes::default(), Census::default(), Generated::default()))
    }

    /// The running task's space.
    pub fn current() -> Rc<Self> {
        sched::current().space().expect("a thread has an address space")
    }

    /// The copy that a child process gets.
    pub fn fork(&self) -> Result<Rc<Self>> {
        self.enter();
        let mut regions = self.regions.borrow().clone();
        regions.unlock_all();
        let census = sched::off_the_clock(|| {
            self.join_pieces();
            self.private_bytes(super::Precision::Exact);
            view::prepare_views_for_relatives(self).map(|()| self.census.fork())
        })?;
        let (heap, writes) = (self.heap.borrow().clone(), self.writes.clone());
        let child = Self::register(self.host.fork()?, regions, heap, writes, census, self.generated.clone());
        child.wires.replace(self.wires.borrow().clone());
        child.absent.replace(self.absent.borrow().clone());
        child.unfetched.replace(self.unfetched.borrow().clone());
        child.counter.become_like(&self.counter);
        child.counted_calls.replace(self.counted_calls.borrow().clone());
        child.folded_views.replace(self.folded_views.borrow().clone());
        // As on Linux, its own first store to a page of a file is a fault.
        if self.openings.get() > 0 {
            self.stored.borrow().iter().for_each(|run| child.outdate(run.clone()));
        }
        child.unused_stack.replace(self.unused_stack.borrow().clone());
        child.stack_limits.set(self.stack_limits.get());
        child.moved_runs.set(self.moved_runs.get());
        child.folds.set(self.folds.get());
        child.cuts.replace(self.cuts.borrow().clone());
        child.openings.set(self.openings.get());
        child.stub_rooms.replace(self.stub_rooms.borrow().clone());
        self.regions.borrow().iter().for_each(|region| child.close_shared(region));
        self.hand_down_zeroes(&child);
        // These two are done here, since on the host they would also apply to a fork of the whole member.
        let special = |region: &&Region| region.wishes.omit_on_fork || region.wishes.wipe_on_fork;
        for region in self.regions.borrow().iter().filter(special) {
            child.visit(|| match region.wishes.omit_on_fork {
                true => child.unmap(region.start..region.end),
                false => child.discard(region),
            })?;
        }
        for region in child.regions_where(Region::are_loads_trapped) {
            child.visit(|| child.close_inherited(&region));
        }
        child.peak.raise(child.census.listed_bytes() as u64);
        Ok(child)
    }

    /// Empties the running task's space, for an exec that reuses it.
    pub fn clear(&self) -> Result<()> {
        self.keeper.take();
        self.peak.reset();
        self.most_mapped_bytes.set(0);
        self.stub_rooms.take();
        self.counted_calls.take();
        self.unused_stack.take();
        self.openings.set(0);
        self.shared_runs.set(0);
        self.has_loose.set(false);
        self.locks_new_mappings.set(None);
        self.unmap(LOWEST_ADDRESS..GUEST_END)?;
        self.host.start_afresh();
        self.census.forget_count();
        self.generated.start_afresh();
        self.counter.become_like(&Default::default());
        self.moved_runs.set(0);
        self.folds.set(None);
        Ok(())
    }

    fn register(
        host: Space,
        regions: Regions,
        heap: Range<usize>,
        writes: Writes,
        census: Census,
        generated: Generated,
    ) -> Rc<Self> {
        let space = Rc::new(Self {
            host,
            keeper: Cell::new(None),
            regions: RefCell::new(regions),
            heap: RefCell::new(heap),
            unused_stack: RefCell::default(),
            stack_limits: Cell::default(),
            stub_rooms: RefCell::default(),
            writes,
            census,
            peak: Default::default(),
            most_mapped_bytes: Cell::new(0),
            outdated: RefCell::default(),
            locks_new_mappings: Cell::new(None),
            openings: Cell::new(0),
            cuts: RefCell::default(),
            stored: RefCell::default(),
            moved_runs: Cell::new(0),
            folds: Cell::new(None),
            folded_views: RefCell::default(),
            spared: RefCell::default(),
            absent: RefCell::default(),
            unfetched: RefCell::default(),
            shared_runs: Cell::new(0),
            has_loose: Cell::new(false),
            is_cold: Cell::new(false),
            lent: RefCell::default(),
            wires: RefCell::default(),
            generated,
            traps: Default::default(),
            counter: Default::default(),
            counted_calls: RefCell::default(),
            choices: Default::default(),
        });
        let mut spaces = SPACES.borrow_mut();
        spaces.retain(|space| space.strong_count() > 0);
        spaces.push(Rc::downgrade(&space));
        space
    }

    #[inline]
    pub fn enter(&self) {
        self.host.enter();
        self.census.note_entered();
        if !self.outdated.borrow().is_empty() {
            self.catch_up();
        }
    }

    #[inline]
    pub fn as_heir(&self) -> Option<lockstep_platform::Heir> {
        self.host.as_heir()
    }

    pub(super) fn is_entered(&self) -> bool {
        self.host.is_entered()
    }

    pub(super) fn outdate(&self, range: Range<usize>) {
        self.outdated.borrow_mut().insert(range);
        if self.host.is_entered() {
            self.catch_up();
        }
    }

    #[cold]
    fn catch_up(&self) {
        for region in self.outdated.take().iter().flat_map(|range| self.within(range)) {
            self.install(region).expect("what was mapped can be mapped again");
        }
    }

    /// Runs `work`, which must not block, with this space's memory in view.
    pub fn visit<T>(&self, work: impl FnOnce() -> T) -> T {
        let before = sched::try_current().and_then(|_| in_view());
        self.enter();
        let result = work();
        before.map_or_else(return_to_own_space, |space| space.enter());
        result
    }

    /// What Linux would have mapped.
    pub fn mapped_bytes(&self) -> usize {
        self.regions.borrow().bytes() - self.unused_stack_bytes()
    }

    /// Everything that is mapped, in order.
    pub fn regions(&self) -> Vec<Region> {
        self.regions_where(|_| true)
    }

    pub fn regions_where(&self, mut is_wanted: impl FnMut(&Region) -> bool) -> Vec<Region> {
        self.regions.borrow().iter().filter(|region| is_wanted(region)).cloned().collect()
    }

    /// Whether the program has nothing in a range but a reservation, and its stack will not grow there.
    pub fn can_lend(&self, range: &Range<usize>) -> bool {
        let regions = self.regions.borrow();
        let is_reserved =
            |it: &Region| it.protection == PROT_NONE && matches!(it.backing, Backing::Zero) && it.end >= range.end;
        (range.start >= LOWEST_ADDRESS && range.end <= MAPPINGS_TOP.midpoint(STACK_TOP))
            && (regions.is_free(range) || regions.at(range.start).is_some_and(is_reserved))
    }

    pub fn region_at(&self, address: usize) -> Option<Region> {
        self.regions.borrow().at(address).cloned()
    }

    /// Whether it has had memory that another space could write too.
    pub fn has_shared_memory(&self) -> bool {
        self.regions.borrow().has_shared
    }

    /// Where it could write the byte that another space has at `address`.
    pub fn alias_of(&self, other: &Self, address: usize) -> Option<usize> {
        let (own, theirs) = (self.regions.borrow(), other.regions.borrow());
        let region = theirs.at(address).filter(|region| region.shared && own.has_shared)?;
        let offset = region.offset_of(address);
        let is_alias =
            |it: &&Region| it.is_writable() && it.shares_pages_with(region) && it.offsets().contains(&offset);
        own.iter().find(is_alias).map(|alias| alias.address_of(offset))
    }

    /// For an address in shared memory, a number that is the same in every space that maps it.
    pub fn shared_key(&self, address: usize) -> Option<u64> {
        let region = self.regions.borrow().at(address).filter(|region| region.shared)?.clone();
        let window = match &region.backing {
            Backing::Zero => return None,
            Backing::File(extent) => extent.window().ok()?,
            Backing::Shared(memory) => &memory.window,
        };
        window.locate(region.offset_of(address), 0).ok()
    }

    pub fn place(&self, placement: Placement, len: usize) -> Result<Range<usize>> {
        self.place_in_exchange(placement, len, 0)
    }

    /// Finds room for `len` bytes, `moved` of which are mapped elsewhere now and count against the limit already.
    pub(super) fn place_in_exchange(&self, placement: Placement, len: usize, moved: usize) -> Result<Range<usize>> {
        let at = |start: usize| start..start.saturating_add(len);
        let fits = |start: usize| start >= LOWEST_ADDRESS && at(start).end <= GUEST_END;
        let replaced = if let Placement::Replace(start) = placement { at(start) } else { 0..0 };
        let (is_too_much, regions) = (self.maps_too_much(&replaced, len - moved), self.regions.borrow());
        let start = match placement {
            _ if self.are_too_many(regions.count()) || is_too_much => None,
            Placement::Near(start) if fits(start) && regions.is_free(&at(start)) => Some(start),
            Placement::Near(_) => regions.find_gap(len, LOWEST_ADDRESS..MAPPINGS_TOP),
            Placement::Below(end) => regions.find_gap(len, LOWEST_ADDRESS..end.min(MAPPINGS_TOP)),
            Placement::Replace(start) | Placement::Exactly(start) if start < LOWEST_ADDRESS => {
                return Err(Errno::EPERM);
            }
            Placement::Exactly(start) if !regions.is_free(&at(start)) => return Err(Errno::EEXIST),
            Placement::Replace(start) | Placement::Exactly(start) => fits(start).then_some(start),
        };
        start.map(at).ok_or(Errno::ENOMEM)
    }

    /// Maps pages and returns their address.
    pub fn map(&self, mapping: Mapping) -> Result {
        let Mapping { placement, len, protection, shared, may_write, mut backing, mut offset, file, mut wishes } =
            mapping;
        if protection & PROT_WRITE != 0 && !may_write {
            return Err(Errno::EACCES);
        }
        let Range { start, end } = self.place(placement, page_ceil(len))?;
        if shared && matches!(backing, Backing::Zero) {
            (backing, offset) = (Backing::Shared(SharedMemory::new((end - start) as u64)?), 0);
        }
        wishes.locked |= self.locks_new_mappings.get().is_some();
        let region =
            Region { start, end, protection, shared, may_write, backing, offset, file, borrows: false, wishes };
        let region = with_protection(region, protection);
        self.check_room(&region)?;
        self.search_open_code(&(start..end));
        let was_absent = self.has_absent(&(start..end));
        self.forget_pages(&(start..end));
        self.counter.note_mapped(&region);
        match region.extent().filter(|_| !was_absent && self.shows_already(&region)) {
            Some(extent) => view::present_again(self, extent, &region).map(|()| self.record(region))?,
            None => self.install(region.clone()).map(|()| self.close_shared(&region))?,
        }
        Ok(start)
    }

    pub(super) fn install(&self, region: Region) -> Result<()> {
        self.make_room_on_host();
        self.map_on_host(&region)?;
        self.record(region);
        Ok(())
    }

    /// Gives a region fresh pages from its backing.
    pub(super) fn map_on_host(&self, region: &Region) -> Result<()> {
        self.unguard(&(region.start..region.end));
        self.census.note_emptied(&(region.start..region.end));
        self.note_unfolded(&(region.start..region.end));
        let map = |pages| map::map(region.start, region.bytes(), region.protection, pages);
        match &region.backing {
            Backing::Zero => map(Pages::Zero)?,
            Backing::File(extent) => view::present(extent, region)?,
            Backing::Shared(memory) => {
                map(Pages::Shared(memory.window.locate(region.offset, region.bytes())?))?;
                let past_end = region.backed().end..region.end;
                if !past_end.is_empty() {
                    map::map(past_end.start, past_end.len(), PROT_NONE, Pages::Zero)?;
                }
            }
        }
        // A new stack gets its first page from the loader.
        if region.is_own_memory() && *self.unused_stack.borrow() != (region.start..STACK_TOP) {
            writes::prepare_for_guards(region.start..region.end)?;
        }
        self.close_code(region);
        self.bar_again(&(region.start..region.end));
        Ok(())
    }

    /// Whether the host has a region's own pages there, read-only and with no copies. A dynamic linker maps a whole library
    /// so, and then each segment over that.
    fn shows_already(&self, region: &Region) -> bool {
        let is_same = |old: &Region| {
            let is_same_file = old
                .extent()
                .zip(region.extent())
                .is_some_and(|(old, new)| Rc::ptr_eq(old, new) && new.pristine().is_some());
            is_same_file && old.offset_of(region.start) == region.offset && old.end >= region.end
        };
        let is_plain = |old: &&Region| !(old.borrows || old.shared || region.shared) && old.protection == PROT_READ;
        self.needs_no_folds() && self.regions.borrow().at(region.start).filter(is_plain).is_some_and(is_same)
    }

    pub(super) fn record(&self, region: Region) {
        let _replaced = self.regions.borrow_mut().remove(&(region.start..region.end));
        self.census.note_region(&region);
        self.regions.borrow_mut().insert(region);
    }

    /// Forgets what is known of a range's pages, since it is no longer the same mapping.
    pub(super) fn forget_pages(&self, range: &Range<usize>) {
        if !range.is_empty() {
            self.census.note_unmapped(range);
            self.forget_wires(range);
            self.generated.forget(range);
            self.note_unfolded(range);
            [&self.stored, &self.absent, &self.unfetched]
                .into_iter()
                .for_each(|set| set.borrow_mut().remove(range.clone()));
        }
    }

    /// The host has moved a range's pages.
    pub(super) fn note_moved(&self, from: &Range<usize>, to: usize) {
        self.census.note_moved(from, to);
        self.generated.note_moved(from, to);
        [&self.stored, &self.cuts, &self.absent, &self.unfetched]
            .into_iter()
            .for_each(|set| census::copy_within(set, from, to));
    }

    pub fn unmap(&self, range: Range<usize>) -> Result<()> {
        if !range.is_empty() {
            self.check_cut(range.start, |region| region.start < range.start && range.end < region.end)?;
            self.search_open_code(&range);
            self.make_room_on_host();
            self.unguard(&range);
            map::unmap(range.start, range.len()).map_err(|_| Errno::EINVAL)?;
            self.forget_pages(&range);
            let _removed = self.regions.borrow_mut().remove(&range);
        }
        Ok(())
    }

    /// Gives a region's private pages back to the host.
    pub(super) fn discard(&self, region: &Region) -> Result<()> {
        self.census.note_discarded(&(region.start..region.end));
        Ok(map::advise(region.start, region.bytes(), MADV_DONTNEED)?)
    }

    /// Refuses to cut the region at `address` if there are too many, before the host would.
    fn check_cut(&self, address: usize, is_cut: impl Fn(&Region) -> bool) -> Result<()> {
        let regions = self.regions.borrow();
        if regions.at(address).is_some_and(is_cut) && self.are_too_many(regions.count().saturating_sub(SPARE_REGIONS)) {
            Err(Errno::ENOMEM)
        } else {
            Ok(())
        }
    }

    /// The parts of a range that are mapped.
    pub(super) fn within(&self, range: &Range<usize>) -> Vec<Region> {
        if range.is_empty() { Vec::new() } else { self.regions.borrow().within(range) }
    }

    /// The regions of a range, or `ENOMEM` if part of it is not mapped.
    pub(super) fn covering(&self, range: &Range<usize>) -> Result<Vec<Region>> {
        let parts = self.within(range);
        if parts.iter().map(Region::bytes).sum::<usize>() == range.len() { Ok(parts) } else { Err(Errno::ENOMEM) }
    }

    /// Runs `work` with a right to one page in view, as a debugger has it. Only stores to shared pages stay refused.
    pub fn overriding<T>(&self, address: usize, right: u32, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let is_barred = |it: &Region| it.protection & right == 0 && !(it.shared && right == PROT_WRITE);
        let Some(Region { protection, .. }) = self.region_at(address).filter(is_barred) else { return work() };
        let page = super::page_floor(address)..page_ceil(address + 1);
        self.protect(page.clone(), PROT_READ | right)?;
        let outcome = work();
        self.protect(page, protection).and(outcome)
    }

    /// As on Linux, what comes before a hole or a refusal is changed all the same.
    pub fn protect(&self, range: Range<usize>, protection: u32) -> Result<()> {
        for end in [range.start, range.end] {
            self.check_cut(end, |region| region.start < end && region.protection != protection)?;
        }
        self.unguard(&range);
        self.withdraw_patches_in(&range);
        if protection & PROT_EXEC != 0 {
            self.open_absent(&range);
        }
        self.search_code_that_will_close(&range);
        let mut next = range.start;
        for part in self.within(&range) {
            if part.start != next {
                break;
            }
            if protection & PROT_WRITE != 0 && !part.may_write
                || protection & PROT_EXEC != 0 && !part.file.as_ref().is_none_or(may_run)
            {
                return Err(Errno::EACCES);
            }
            next = part.end;
            self.make_room_on_host();
            self.unfold_views(&(part.start..part.end));
            let (borrowed, was_writable) = (part.borrows, part.is_writable());
            let part = with_protection(part, protection);
            if borrowed && protection & PROT_EXEC != 0 {
                self.counter.note_changed_code();
            }
            if !was_writable {
                self.check_room(&part).or(Err(Errno::ENOMEM))?;
            }
            self.generated.note_open(&(part.start..part.end));
            match &part.backing {
                Backing::File(extent) if !borrowed => {
                    self.keep_loads(&part);
                    view::present(extent, &part).map(|()| self.bar_again(&part.backed()))?
                }
                _ => self.protect_as_mapped(&part.backed(), protection)?,
            }
            if part.is_own_memory() && !self.census.has_opened(&(part.start..part.end)) {
                writes::prepare_for_guards(part.start..part.end)?;
            }
            self.close_code(&part);
            let backed = part.backed();
            self.record(part);
            // Absent pages are barred by the books, which until now may have had them closed anyway.
            if self.has_absent(&backed) {
                self.bar_again(&backed);
            }
        }
        if next == range.end { Ok(()) } else { Err(Errno::ENOMEM) }
    }
}

fn may_run(open: &Rc<OpenFile>) -> bool {
    !vfs::is_mounted_with(open, vfs::Flags::NO_EXEC)
}

fn with_protection(region: Region, protection: u32) -> Region {
    let is_private_view = !region.shared && matches!(region.backing, Backing::File(_));
    Region {
        protection,
        borrows: region.borrows || is_private_view && protection & (PROT_WRITE | PROT_EXEC) != 0,
        ..region
    }
}

fn return_to_own_space() {
    if let Some(task) = sched::try_current() {
        task.enter_space();
    }
}

pub(super) fn spaces() -> Vec<Rc<AddressSpace>> {
    SPACES.borrow().iter().filter_map(Weak::upgrade).collect()
}

/// The space whose memory can be reached now.
pub(super) fn in_view() -> Option<Rc<AddressSpace>> {
    let own = sched::try_current().and_then(|task| task.space());
    own.into_iter().chain(SPACES.borrow().iter().filter_map(Weak::upgrade)).find(|space| space.host.is_entered())
}

pub(super) fn follows_host_files(region: &Region) -> bool {
    match &region.backing {
        Backing::Zero => false,
        Backing::File(extent) => view::follows(region) && extent.pristine().is_none(),
        Backing::Shared(_) => true,
    }
}

/// Points every mapping that follows the member's host files at those that it has now, after a freeze or in a new copy.
pub(super) fn remap_shared() {
    for space in spaces() {
        let moved = space.regions_where(follows_host_files);
        space.is_cold.set(true);
        // What is folded is presented when it is next used. To unfold it would lead to a folding, which parts shared pages.
        let is_on_host =
            |region: &Region| space.folded_views.borrow().gaps(&(region.start..region.end)).next().is_some();
        for region in moved.into_iter().filter(is_on_host) {
            space.enter();
            space.make_room_on_host();
            space.map_on_host(&region).expect("what was mapped can be mapped again");
        }
    }
}
