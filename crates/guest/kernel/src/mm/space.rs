//! An address space: a host process, and the record of what it maps.

use super::{Backing, Extent, Region, page_ceil, rdtsc, region::Regions};
use crate::{file::OpenFile, prelude::*, sched, vfs};
use core::ops::Range;
use linux_raw_sys::general::{MADV_DONTNEED, PROT_EXEC, PROT_READ, PROT_WRITE, RLIMIT_AS};
use lockstep_platform::{
    Space,
    base::BaseFile,
    host_failed,
    layout::GUEST_END,
    map::{self, Pages},
};

/// The end of a program's first stack.
pub const STACK_TOP: usize = GUEST_END - PAGE;
/// Mappings are placed downward from here, which leaves a gigabyte for the stack.
pub(super) const MAPPINGS_TOP: usize = (STACK_TOP - (1 << 30)) & !((1 << 21) - 1);
const LOWEST_ADDRESS: usize = 0x1_0000;
/// A little under the host's default limit, which also counts the kernel's own mappings.
const MAX_REGIONS: usize = 65_000;
/// Cutting one in two is refused a little later, so that a call that has begun can finish.
const MAX_CUT_REGIONS: usize = MAX_REGIONS + 8;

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
        }
    }

    /// A view of an open file.
    pub fn of_file(self, open: &Rc<OpenFile>, offset: u64, shared: bool) -> Result<Self> {
        if self.protection & PROT_EXEC != 0 && vfs::is_mounted_with(open, vfs::Flags::NO_EXEC) {
            return Err(Errno::EPERM);
        }
        let backing = open.file.backing(shared, shared && open.is_writable())?;
        Ok(Self { shared, may_write: !shared || open.is_writable(), backing, offset, file: Some(open.clone()), ..self })
    }
}

/// Methods that change memory are for the running task's own space.
pub struct AddressSpace {
    host: Space,
    pub(super) regions: RefCell<Regions>,
    /// From the start of the `brk` heap to the current break.
    pub heap: RefCell<Range<usize>>,
    /// What is left of each page of stubs for patched call sites.
    pub(super) stub_rooms: RefCell<Vec<Range<usize>>>,
    pub(super) rdtsc: RefCell<rdtsc::Guard>,
}

impl AddressSpace {
    /// An empty space. The running task stays in its own until `Task::set_space`.
    pub fn new() -> Result<Rc<Self>> {
        let host = Space::blank();
        return_to_own_space();
        Ok(Self::register(host?, Regions::default(), 0..0))
    }

    /// The running task's space.
    pub fn current() -> Rc<Self> {
        sched::current().space().expect("a thread has an address space")
    }

    /// The copy that a child process gets.
    pub fn fork(&self) -> Result<Rc<Self>> {
        let child = Self::register(self.host.fork()?, self.regions.borrow().clone(), self.heap.borrow().clone());
        child.stub_rooms.replace(self.stub_rooms.borrow().clone());
        child.rdtsc.replace(self.rdtsc.borrow().clone());
        // These two are done here, since on the host they would also apply to a fork of the whole member.
        let special = |region: &&Region| region.omit_on_fork || region.wipe_on_fork;
        for region in self.regions.borrow().iter().filter(special) {
            child.visit(|| match region.omit_on_fork {
                true => child.unmap(region.start..region.end),
                false => Ok(map::advise(region.start, region.bytes(), MADV_DONTNEED)?),
            })?;
        }
        Ok(child)
    }

    /// Empties the running task's space, for an exec that reuses it.
    pub fn clear(&self) -> Result<()> {
        rdtsc::restore_trap(self);
        self.rdtsc.take();
        self.stub_rooms.take();
        self.unmap(LOWEST_ADDRESS..GUEST_END)
    }

    fn register(host: Space, regions: Regions, heap: Range<usize>) -> Rc<Self> {
        let space = Rc::new(Self {
            host,
            regions: RefCell::new(regions),
            heap: RefCell::new(heap),
            stub_rooms: RefCell::default(),
            rdtsc: RefCell::default(),
        });
        let mut spaces = SPACES.borrow_mut();
        spaces.retain(|space| space.strong_count() > 0);
        spaces.push(Rc::downgrade(&space));
        space
    }

    #[inline]
    pub fn enter(&self) {
        self.host.enter();
    }

    /// Runs `work`, which must not block, with this space's memory in view.
    pub fn visit<T>(&self, work: impl FnOnce() -> T) -> T {
        self.enter();
        let result = work();
        return_to_own_space();
        result
    }

    /// Everything that is mapped, in order.
    pub fn regions(&self) -> Vec<Region> {
        self.regions.borrow().iter().cloned().collect()
    }

    pub fn region_at(&self, address: usize) -> Option<Region> {
        self.regions.borrow().at(address).cloned()
    }

    /// For an address in shared memory, a number that is the same in every space that maps it.
    pub fn shared_key(&self, address: usize) -> Option<u64> {
        let regions = self.regions.borrow();
        let region = regions.at(address)?;
        region.shared_extent()?.locate(region.offset + (address - region.start) as u64, 0).ok()
    }

    pub(super) fn place(&self, placement: Placement, len: usize) -> Result<Range<usize>> {
        self.place_in_exchange(placement, len, 0)
    }

    /// Finds room for `len` bytes, `moved` of which are mapped elsewhere now and count against the limit already.
    pub(super) fn place_in_exchange(&self, placement: Placement, len: usize, moved: usize) -> Result<Range<usize>> {
        let regions = self.regions.borrow();
        let at = |start: usize| start..start.saturating_add(len);
        let fits = |start: usize| start >= LOWEST_ADDRESS && at(start).end <= GUEST_END;
        let start = match placement {
            _ if regions.count() >= MAX_REGIONS || exceeds_limit(&regions, placement, len, moved) => None,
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
        let Mapping { placement, len, protection, shared, may_write, mut backing, mut offset, file } = mapping;
        if protection & PROT_WRITE != 0 && !may_write {
            return Err(Errno::EACCES);
        }
        let Range { start, end } = self.place(placement, page_ceil(len))?;
        if shared && matches!(backing, Backing::Zero) {
            (backing, offset) = (Backing::Extent(Extent::new()?), 0);
        }
        let (wipe_on_fork, omit_on_fork) = (false, false);
        self.install(Region {
            start,
            end,
            protection,
            shared,
            may_write,
            backing,
            offset,
            file,
            wipe_on_fork,
            omit_on_fork,
        })?;
        Ok(start)
    }

    pub(super) fn install(&self, region: Region) -> Result<()> {
        map_on_host(&region)?;
        self.record(region);
        Ok(())
    }

    pub(super) fn record(&self, region: Region) {
        let is_code = region.protection & PROT_EXEC != 0;
        self.rdtsc.borrow_mut().note_change(&(region.start..region.end));
        let _replaced = self.regions.borrow_mut().remove(&(region.start..region.end));
        self.regions.borrow_mut().insert(region);
        if is_code {
            rdtsc::restore_trap(self);
        }
    }

    pub fn unmap(&self, range: Range<usize>) -> Result<()> {
        if !range.is_empty() {
            self.check_cut(range.start, |region| region.start < range.start && range.end < region.end)?;
            map::unmap(range.start, range.len()).map_err(|_| Errno::EINVAL)?;
            self.rdtsc.borrow_mut().note_departure(&range, None);
            let _removed = self.regions.borrow_mut().remove(&range);
        }
        Ok(())
    }

    /// Refuses to cut the region at `address` if there are too many, before the host would.
    fn check_cut(&self, address: usize, is_cut: impl Fn(&Region) -> bool) -> Result<()> {
        let regions = self.regions.borrow();
        if regions.count() >= MAX_CUT_REGIONS && regions.at(address).is_some_and(is_cut) {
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

    pub fn protect(&self, range: Range<usize>, protection: u32) -> Result<()> {
        let parts = self.covering(&range)?;
        let may_run =
            |part: &Region| !part.file.as_ref().is_some_and(|open| vfs::is_mounted_with(open, vfs::Flags::NO_EXEC));
        if protection & PROT_WRITE != 0 && parts.iter().any(|part| !part.may_write)
            || protection & PROT_EXEC != 0 && !parts.iter().all(may_run)
        {
            return Err(Errno::EACCES);
        }
        for end in [range.start, range.end] {
            self.check_cut(end, |region| region.start < end && region.protection != protection)?;
        }
        parts.iter().try_for_each(|part| note_sharing(part, protection))?;
        map::protect(range.start, range.len(), protection)?;
        parts.into_iter().for_each(|part| self.record(Region { protection, ..part }));
        Ok(())
    }
}

/// Whether this many more bytes would pass the running process's `RLIMIT_AS`.
fn exceeds_limit(regions: &Regions, placement: Placement, len: usize, moved: usize) -> bool {
    let limit = crate::process::try_current().map_or(u64::MAX, |thread| thread.process.limit(RLIMIT_AS).soft);
    let bytes_outside = |range: Range<usize>| {
        let inside = |region: &Region| region.end.min(range.end).saturating_sub(region.start.max(range.start));
        regions.iter().map(|region| region.bytes() - inside(region)).sum::<usize>()
    };
    let replaced = if let Placement::Replace(start) = placement { start..start.saturating_add(len) } else { 0..0 };
    limit != u64::MAX && bytes_outside(replaced).saturating_add(len - moved) as u64 > limit
}

fn return_to_own_space() {
    if let Some(task) = sched::try_current() {
        task.enter_space();
    }
}

/// Warns a shared region's extent and file, since the kernel will not see what is stored through it.
fn note_sharing(region: &Region, protection: u32) -> Result<()> {
    let (Some(extent), writable) = (region.shared_extent(), protection & PROT_WRITE != 0) else { return Ok(()) };
    extent.note_mapping(writable);
    region.file.as_deref().filter(|_| writable).map_or(Ok(()), vfs::expect_stores)
}

/// Gives a region fresh pages from its backing.
pub(super) fn map_on_host(region: &Region) -> Result<()> {
    let (start, len) = (region.start, region.bytes());
    let pages = match &region.backing {
        Backing::Zero => Pages::Zero,
        Backing::Base(file) => Pages::Base(file, region.offset),
        Backing::Extent(extent) if region.shared => {
            note_sharing(region, region.protection)?;
            Pages::Store(extent.locate(region.offset, len).map_err(|_| Errno::ENOMEM)?)
        }
        Backing::Extent(extent) => return copy_privately(extent, region),
    };
    Ok(map::map(start, len, region.protection, pages)?)
}

/// A private host mapping of the memory file would go on showing the source's pages in a fork of the member.
fn copy_privately(extent: &Extent, region: &Region) -> Result<()> {
    map::map(region.start, region.bytes(), PROT_READ | PROT_WRITE, Pages::Zero)?;
    let (mut offset, end) = (region.offset, region.offset.saturating_add(region.bytes() as u64));
    while let Some(data) = extent.next_data(offset).filter(|data| data.start < end) {
        let len = (data.end.min(end) - data.start) as usize;
        let to = Addr::new(region.start + (data.start - region.offset) as usize);
        offset = data.start + extent.read(data.start, len, &mut Writer::user(to, len))? as u64;
    }
    Ok(map::protect(region.start, region.bytes(), region.protection)?)
}

/// Points the shared mappings of a base file at the copy that has replaced it, so that they see later writes.
pub fn follow_copy_up(copy: &Rc<Extent>, original: &Rc<BaseFile>) -> Result<()> {
    let follows =
        |region: &Region| matches!(&region.backing, Backing::Base(file) if region.shared && Rc::ptr_eq(file, original));
    for space in SPACES.borrow().iter().filter_map(Weak::upgrade) {
        for region in space.regions().into_iter().filter(follows) {
            space.visit(|| space.install(Region { backing: Backing::Extent(copy.clone()), ..region }))?;
        }
    }
    Ok(())
}

/// In a new copy of the member, points shared mappings at its own memory file in place of its source's.
pub fn remap_after_fork() {
    for space in SPACES.borrow().iter().filter_map(Weak::upgrade) {
        for region in space.regions.borrow().iter().filter(|region| region.shared_extent().is_some()) {
            space.enter();
            map_on_host(region).expect("a copy can map what its source mapped");
        }
    }
}

/// Takes note that the host had no page for an address in view, and fails the cluster unless it is past a file's end.
#[cold]
pub fn note_missing_page(address: usize) {
    let in_view = SPACES.borrow().iter().filter_map(Weak::upgrade).find(|space| space.host.is_entered());
    match in_view.and_then(|space| space.region_at(address)) {
        Some(Region { backing: Backing::Base(file), start, offset, .. }) => {
            file.note_unreadable_page(offset + (address - start) as u64);
        }
        _ => host_failed(format_args!("find memory for a page")),
    }
}
