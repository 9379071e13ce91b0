//! Holding an address space to its process's limits as it grows.

use super::{
    AddressSpace, Backing, Mapping, Placement, Region,
    space::{MAPPINGS_TOP, spaces},
};
use crate::{
    file::OpenFile,
    machine,
    prelude::*,
    sched,
    system::{DEFAULT_MAX_MAP_COUNT, tuned},
    vfs::tree::Quota,
};
use core::ops::Range;
use linux_raw_sys::general::{PROT_EXEC, PROT_NONE, RLIMIT_AS, RLIMIT_DATA, RLIMIT_STACK};

/// How near a mapping that grows down may come to the one below it.
const STACK_GAP_BYTES: usize = 1 << 20;
/// A little under the host's default limit, which also counts the kernel's own mappings. Only folding gets past it.
const MAX_HOST_REGIONS: u64 = 65_000;

/// Whether Linux would refuse to promise this much more at once.
pub fn is_past_all_memory(bytes: usize) -> bool {
    match tuned(|it| &it.overcommit_memory) {
        0 => bytes as u64 > machine::boot().memory_bytes,
        1 => false,
        _ => committed_bytes().saturating_add(bytes as u64) > commit_limit_bytes(),
    }
}

fn never_overcommits() -> bool {
    tuned(|it| &it.overcommit_memory) == 2
}

pub fn commit_limit_bytes() -> u64 {
    match tuned(|it| &it.overcommit_kbytes) {
        0 => (machine::boot().memory_bytes / 100).saturating_mul(tuned(|it| &it.overcommit_ratio)),
        kib => kib.saturating_mul(1024),
    }
}

/// All that has been promised to mappings, and what files in memory hold.
pub fn committed_bytes() -> u64 {
    let (mut bytes, mut shared) = (Quota::memory().used_bytes.get(), BTreeMap::new());
    sched::off_the_clock(|| {
        for space in spaces() {
            for region in space.regions.borrow().iter().filter(|region| is_promised(region)) {
                match &region.backing {
                    Backing::Shared(memory) => _ = shared.insert(Rc::as_ptr(memory), memory.size),
                    _ => bytes += region.bytes() as u64,
                }
            }
        }
    });
    bytes + shared.values().sum::<u64>()
}

/// Whether the machine's memory must back a region. The first stack is mapped whole, where on Linux it would grow.
fn is_promised(region: &Region) -> bool {
    let is_memory = if region.shared { matches!(region.backing, Backing::Shared(_)) } else { region.is_writable() };
    is_memory && (!region.wishes.unreserved || never_overcommits()) && region.end <= MAPPINGS_TOP
}

fn is_stack(region: &Region) -> bool {
    region.wishes.grows_down || region.end > MAPPINGS_TOP
}

fn is_data(region: &Region) -> bool {
    region.is_writable() && !region.shared && !is_stack(region)
}

/// How far a stack above this region may grow.
pub(super) fn end_of_gap(below: &Region) -> usize {
    below.end + if below.protection == PROT_NONE || below.wishes.grows_down { 0 } else { STACK_GAP_BYTES }
}

impl AddressSpace {
    /// How much it maps as data, as stack, as its program's code and as other code.
    pub fn bytes_by_use(&self, program: &Rc<OpenFile>) -> [usize; 4] {
        let bytes =
            |counts: &dyn Fn(&Region) -> bool| self.regions.borrow().sum(|it| if counts(it) { it.bytes() } else { 0 });
        let is_code = |it: &Region| it.protection & PROT_EXEC != 0 && !it.is_writable() && !is_stack(it);
        let own_code = bytes(&|it| is_code(it) && it.file.as_ref().is_some_and(|file| Rc::ptr_eq(file, program)));
        [
            bytes(&is_data),
            bytes(&is_stack).saturating_sub(self.unused_stack_bytes()),
            own_code,
            bytes(&is_code) - own_code,
        ]
    }

    /// Whether with this many regions it may have no more.
    pub(super) fn are_too_many(&self, regions: usize) -> bool {
        let (regions, allowed) = (regions as u64, tuned(|it| &it.max_map_count));
        let fills_the_host = regions >= MAX_HOST_REGIONS && self.fills_the_host();
        if fills_the_host && allowed > DEFAULT_MAX_MAP_COUNT {
            machine::unsupported("more than about four million mappings", Errno::ENOMEM);
        }
        regions > allowed || fills_the_host
    }

    /// A child process needs the same promises again.
    pub fn check_copy(&self) -> Result<()> {
        let is_copied = |region: &&Region| is_promised(region) && !region.shared && !region.wishes.omit_on_fork;
        let join = if never_overcommits() { usize::saturating_add } else { usize::max };
        let wanted = self.regions.borrow().iter().filter(is_copied).map(Region::bytes).reduce(join);
        if wanted.is_some_and(is_past_all_memory) { Err(Errno::ENOMEM) } else { Ok(()) }
    }

    /// Holds a region to the machine's size and the limits on data and on locked memory, in place of whatever is where it goes.
    pub(super) fn check_room(&self, region: &Region) -> Result<()> {
        self.check_limits(region, &(region.start..region.end), region.bytes())
    }

    /// The same for this many more bytes like a region's.
    pub(super) fn check_growth(&self, region: &Region, len: usize) -> Result<()> {
        self.check_limits(region, &(0..0), len)
    }

    fn check_limits(&self, region: &Region, replaced: &Range<usize>, len: usize) -> Result<()> {
        let freed = || self.within(replaced).iter().filter(|it| is_promised(it)).map(Region::bytes).sum();
        let added = || if never_overcommits() { len.saturating_sub(freed()) } else { len };
        if is_data(region) && self.exceeds(RLIMIT_DATA, is_data, replaced, len)
            || is_promised(region) && is_past_all_memory(added())
        {
            return Err(Errno::ENOMEM);
        }
        if region.wishes.locked && self.locks_too_much(replaced, len) { Err(Errno::EAGAIN) } else { Ok(()) }
    }

    /// Whether `len` bytes in place of `replaced` would pass the running process's limit on addresses.
    pub(super) fn maps_too_much(&self, replaced: &Range<usize>, len: usize) -> bool {
        let limit = limit_of(RLIMIT_AS);
        if limit == u64::MAX {
            return false;
        }
        let freed: usize = self.within(replaced).iter().map(Region::bytes).sum();
        let is_past = |bytes: usize| bytes.saturating_add(len).saturating_sub(freed) as u64 > limit;
        // Most requests get the same answer however much of the stack has been used.
        if is_past(self.regions.borrow().bytes()) && !is_past(self.mapped_bytes()) {
            self.measure_stack();
        }
        is_past(self.mapped_bytes())
    }

    /// Whether the regions that count for a limit of the running process would pass it, with `len` bytes in place of `replaced`.
    pub(super) fn exceeds(
        &self,
        resource: u32,
        counts: impl Fn(&Region) -> bool,
        replaced: &Range<usize>,
        len: usize,
    ) -> bool {
        let inside = |region: &Region| region.end.min(replaced.end).saturating_sub(region.start.max(replaced.start));
        let others = || self.regions.borrow().sum(|it| if counts(it) { it.bytes() - inside(it) } else { 0 });
        let limit = limit_of(resource);
        limit != u64::MAX && others().saturating_add(len) as u64 > limit
    }

    /// Extends the mapping above a page that has none, if that one grows down and has room.
    pub(super) fn grow_down_to(&self, page: usize) -> Result<()> {
        let regions = self.regions.borrow();
        let (above, below) = regions.around(page);
        let above = above.filter(|above| above.wishes.grows_down).ok_or(Errno::EFAULT)?;
        if below.is_some_and(|below| end_of_gap(below) > page) || (above.end - page) as u64 > limit_of(RLIMIT_STACK) {
            return Err(Errno::ENOMEM);
        }
        let growth = Mapping::anonymous(Placement::Exactly(page), above.start - page, above.protection);
        let growth = Mapping { wishes: above.wishes, ..growth };
        drop(regions);
        self.map(growth).map(drop)
    }
}

/// A limit of the running process.
fn limit_of(resource: u32) -> u64 {
    crate::process::try_current().map_or(u64::MAX, |thread| thread.process.limit(resource).soft)
}
