//! Which pages a space holds. Every figure that decides a kill comes from here.
//!
//! The host says which private pages a process has, and whether any other has them too. It does not say which other, and
//! the member's forks have them as well. So each page gets a name while it is one process's alone, and a space is
//! listed before anything copies it. Pages of one name are then one page.
//!
//! Listing takes time for each page. But a page is gained or copied only by a fault, and the host counts those. So an old
//! list and the faults since give a bound, which will do while it is near. A figure that is only shown can go by the host's total instead.

use super::protection::{Access, allow_only};
use super::{AddressSpace, Backing, Region, file_pages::HostCounts};
use crate::{prelude::*, user::Sink};
use core::ops::Range;
use linux_raw_sys::general::{PROT_READ, PROT_WRITE};
use lockstep_platform::{
    layout::GUEST_END,
    map,
    pages::{self, State},
};
use rangemap::{RangeMap, RangeSet};

/// A rough figure is too high by at most one part in this many.
const ROUGH_PARTS: usize = 32;
/// In a smaller space, the code that is patched between two listings could be more than that part.
const LEAST_ESTIMATED_BYTES: usize = 4 << 20;
/// Of a longer run, only the parts that the host finds pages in are listed.
const LONGEST_PLAIN_BYTES: usize = 256 << 20;
/// Where it cannot, listing a longer run would take too long, and sanitizers map terabytes. Its total stands in for such runs.
const LONGEST_LISTED_BYTES: usize = 128 << 30;
/// Their pages are on the list as if they lay side by side from here.
const UNLISTED: usize = GUEST_END;

/// A larger space is listed at once, since it has probably more pages of files than a bound has room for.
const LONGEST_UNASKED_BYTES: usize = 32 << 20;

/// Linux's `fault_around_bytes`.
pub(super) const BLOCK_BYTES: usize = 64 << 10;

static ERAS: Global<Cell<u64>> = Global::new(Cell::new(0));

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Precision {
    Exact,
    /// Never too low. How much too high depends on the host.
    Rough,
    /// The same, but it may be too high by any amount.
    Loose,
    /// Rough, or else it goes by the host's own count of what has been gained. Before Linux 6.16 that lags, so it decides nothing.
    Estimate,
}

impl Precision {
    /// With free computing, what a program sees must be the same on every host.
    pub fn of_shown_figures() -> Self {
        if crate::machine::boot().free_computing { Self::Exact } else { Self::Estimate }
    }

    /// A figure that is exact if it is over `limit`, and near if it is over half of that.
    pub fn exact_past(limit: u64, measure: impl Fn(Self) -> u64) -> u64 {
        let within = |precision, limit| Some(measure(precision)).filter(|most| *most <= limit);
        within(Self::Loose, limit / 2).or_else(|| within(Self::Rough, limit)).unwrap_or_else(|| measure(Self::Exact))
    }
}

/// A page's name is an era of one space, and the address that the page had then. An era ends at a fork or a move.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Origin {
    pub era: u64,
    pub moved_by: usize,
}

pub(super) struct Census {
    /// Where it may have private pages: all that has been writable.
    opened: RefCell<RangeSet<usize>>,
    private: RefCell<RangeMap<usize, Origin>>,
    /// Its private pages that have no name. As a rule they were only read, and are the page of zeroes.
    unnamed: RefCell<RangeSet<usize>>,
    /// Where it has had private pages since its last fork, as parent or child. A copy there adds nothing to its size.
    forked: RefCell<RangeSet<usize>>,
    /// The pages of [shared memory](super::shared) that it has used.
    pub used: RefCell<RangeSet<usize>>,
    /// The [pages of files](super::file_pages) that it has been seen to use, and the host's counts at the last look.
    pub of_files: RefCell<RangeSet<usize>>,
    pub counts_at_loads: Cell<Option<HostCounts>>,
    era: Cell<u64>,
    /// The host's count of faults at the last listing.
    faults: Cell<Option<usize>>,
    /// What it has gained since, if that is known and it has not been entered again. It spares a visit.
    gained: Cell<Option<Gained>>,
    /// What the host then counted beside the list, such as patched code.
    other_bytes: Cell<usize>,
    is_surveyed: Cell<bool>,
}

/// What a space has beside its list.
#[derive(Clone, Copy, Default)]
struct Gained {
    most_bytes: usize,
    estimate_bytes: Option<usize>,
    /// Its loads from files have been listed too.
    has_loads: bool,
}

fn new_era() -> u64 {
    ERAS.replace(ERAS.get() + 1)
}

pub(super) fn common(one: &Range<usize>, other: &Range<usize>) -> Range<usize> {
    one.start.max(other.start)..one.end.min(other.end)
}

pub(super) fn blocks_around(run: &Range<usize>) -> Range<usize> {
    run.start & !(BLOCK_BYTES - 1)..run.end.next_multiple_of(BLOCK_BYTES)
}

pub(super) fn shifted(range: Range<usize>, by: usize) -> Range<usize> {
    range.start.wrapping_add(by)..range.end.wrapping_add(by)
}

/// The parts of a run in view that are worth listing, if they can be found.
pub(super) fn parts_to_list(run: Range<usize>) -> Option<Vec<Range<usize>>> {
    let populated = (run.len() > LONGEST_PLAIN_BYTES).then(|| pages::populated(run.clone())).flatten();
    populated.or_else(|| (run.len() <= LONGEST_LISTED_BYTES).then(|| Vec::from([run])))
}

/// Gives a set the same addresses from `to` on as it has in `from`.
pub(super) fn copy_within(set: &RefCell<RangeSet<usize>>, from: &Range<usize>, to: usize) {
    let by = to.wrapping_sub(from.start);
    let runs: Vec<_> = set.borrow().overlapping(from).map(|run| shifted(common(run, from), by)).collect();
    set.borrow_mut().extend(runs);
}

impl Default for Census {
    fn default() -> Self {
        Self {
            opened: RefCell::default(),
            private: RefCell::default(),
            unnamed: RefCell::default(),
            forked: RefCell::default(),
            used: RefCell::default(),
            of_files: RefCell::default(),
            counts_at_loads: Cell::new(None),
            era: Cell::new(new_era()),
            faults: Cell::new(None),
            gained: Cell::new(None),
            other_bytes: Cell::new(0),
            is_surveyed: Cell::new(false),
        }
    }
}

impl Census {
    #[inline]
    pub fn note_entered(&self) {
        self.gained.set(None);
        self.is_surveyed.set(false);
    }

    pub fn note_region(&self, region: &Region) {
        if region.is_writable() && !region.shared && region.bytes() > 0 {
            self.opened.borrow_mut().insert(region.start..region.end);
        }
    }

    pub fn has_opened(&self, range: &Range<usize>) -> bool {
        self.opened.borrow().overlaps(range)
    }

    pub fn file_bytes_in(&self, range: &Range<usize>) -> usize {
        self.of_files.borrow().overlapping(range).map(|run| common(run, range).len()).sum()
    }

    /// Call it when the space may have another host process.
    pub fn forget_count(&self) {
        self.counts_at_loads.set(None);
        self.faults.set(None);
    }

    /// Call it before listing only a part. That lets a copy of the process count faults again, from another start.
    pub fn forget_count_if_copied(&self) {
        if !pages::has_asked() {
            self.forget_count();
        }
    }

    /// The private pages of a range of the space in view. A part that cannot be listed counts in full.
    /// Those that are new go on the list and explain a fault each, so the bound stays near once they are given back.
    pub fn private_bytes_in(&self, range: &Range<usize>) -> usize {
        let (mut private, mut bytes) = (self.private.borrow_mut(), 0);
        self.forget_count_if_copied();
        for run in self.opened.borrow().overlapping(range).map(|run| common(run, range)) {
            let parts = parts_to_list(run.clone());
            bytes += if parts.is_none() { run.len() } else { 0 };
            for part in parts.into_iter().flatten() {
                pages::list(part, |run, state| match state {
                    State::Exclusive | State::Swapped => {
                        let new: Vec<_> = private.gaps(&run).collect();
                        let count = new.iter().map(Range::len).sum::<usize>() / PAGE;
                        self.faults.set(self.faults.get().map(|faults| faults + count));
                        private.extend(new.into_iter().map(|it| (it, Origin { era: self.era.get(), moved_by: 0 })));
                        bytes += run.len();
                    }
                    State::Common => {
                        bytes += private.overlapping(&run).map(|it| common(it.0, &run).len()).sum::<usize>()
                    }
                    State::Absent | State::Backed => {}
                });
            }
        }
        bytes
    }

    /// In how many runs its listed pages lie in a range.
    pub fn private_runs_in(&self, range: &Range<usize>) -> usize {
        self.private.borrow().overlapping(range).count()
    }

    /// Whether a range has pages that a relative may have too.
    pub fn has_inherited(&self, range: &Range<usize>) -> bool {
        self.private.borrow().overlapping(range).any(|(_, origin)| origin.era != self.era.get())
    }

    /// The parts of a range that are on its list.
    pub fn named_in(&self, range: &Range<usize>) -> Vec<(Range<usize>, Origin)> {
        self.private.borrow().overlapping(range).map(|(run, origin)| (common(run, range), *origin)).collect()
    }

    /// A range has lost its private pages.
    pub fn note_emptied(&self, range: &Range<usize>) {
        let mut private = self.private.borrow_mut();
        if !range.is_empty() {
            private.remove(range.clone());
            [&self.unnamed, &self.forked].into_iter().for_each(|set| set.borrow_mut().remove(range.clone()));
        }
        if private.contains_key(&UNLISTED) {
            self.faults.set(None);
        }
    }

    /// It has lost its shared pages too.
    pub fn note_discarded(&self, range: &Range<usize>) {
        self.note_emptied(range);
        [&self.used, &self.of_files].into_iter().for_each(|set| set.borrow_mut().remove(range.clone()));
    }

    pub fn note_unmapped(&self, range: &Range<usize>) {
        self.note_discarded(range);
        self.opened.borrow_mut().remove(range.clone());
    }

    /// The pages of a range are now at `to`, where there was nothing.
    pub fn note_moved(&self, from: &Range<usize>, to: usize) {
        let (mut private, by) = (self.private.borrow_mut(), to.wrapping_sub(from.start));
        let moved = |(run, origin): (&Range<usize>, &Origin)| {
            (shifted(common(run, from), by), Origin { moved_by: origin.moved_by.wrapping_add(by), ..*origin })
        };
        let runs: Vec<_> = private.overlapping(from).map(moved).collect();
        private.extend(runs);
        [&self.opened, &self.unnamed, &self.forked, &self.used, &self.of_files]
            .into_iter()
            .for_each(|set| copy_within(set, from, to));
        self.era.set(new_era());
    }

    /// That of a child, which has all the pages of the space in view.
    pub fn fork(&self) -> Self {
        self.refresh(Precision::Exact, || ());
        self.era.set(new_era());
        self.forked.replace(self.private.borrow().iter().map(|(run, _)| run.clone()).collect());
        Self {
            opened: self.opened.clone(),
            private: self.private.clone(),
            forked: self.forked.clone(),
            ..Self::default()
        }
    }

    fn shared_bytes(&self) -> usize {
        self.used.borrow().iter().map(Range::len).sum()
    }

    pub fn listed_bytes(&self) -> usize {
        self.bytes_where(|_| true)
    }

    /// The most that a small space in view can have, if its process has yet to ask the sandbox for its page map. That takes
    /// far longer than this, which counts every page that is present, even a file's.
    pub fn most_bytes_unasked(&self) -> Option<usize> {
        let (opened, private) = (self.opened.borrow(), self.private.borrow());
        if pages::has_asked() || opened.iter().map(Range::len).sum::<usize>() > LONGEST_UNASKED_BYTES {
            return None;
        }
        let mut bytes = self.listed_bytes();
        for run in opened.iter() {
            let (mut present, nth) = (vec![0; run.len() / PAGE], |address: usize| (address - run.start) / PAGE);
            map::residency(run.start, Sink::Kernel(&mut present)).ok()?;
            let unlisted = private.gaps(run).flat_map(|gap| &present[nth(gap.start)..nth(gap.end)]);
            bytes += unlisted.map(|page| usize::from(page & 1)).sum::<usize>() * PAGE;
        }
        Some(bytes)
    }

    fn bytes_where(&self, counts: impl Fn(&Origin) -> bool) -> usize {
        self.private.borrow().iter().filter(|(_, origin)| counts(origin)).map(|(run, _)| run.len()).sum()
    }

    /// A figure for what it has gained, if one is near enough. What relatives share gives no room for doubt, since that would add up.
    fn judge(&self, gained: Gained, precision: Precision) -> Option<usize> {
        let is_near = || gained.most_bytes <= self.bytes_where(|origin| origin.era == self.era.get()) / ROUGH_PARTS;
        match precision {
            _ if gained.most_bytes == 0 => Some(0),
            Precision::Loose => Some(gained.most_bytes),
            Precision::Rough | Precision::Estimate if is_near() => Some(gained.most_bytes),
            Precision::Estimate => gained.estimate_bytes,
            Precision::Exact | Precision::Rough => None,
        }
    }

    /// The host's count does not show that a relative's page has been copied.
    fn estimate_bytes(&self) -> Option<usize> {
        let (bytes, own_bytes) = (self.listed_bytes(), self.bytes_where(|origin| origin.era == self.era.get()));
        (bytes == own_bytes && bytes >= LEAST_ESTIMATED_BYTES)
            .then(|| pages::private_bytes().saturating_sub(self.other_bytes.get() + bytes))
    }

    /// Lists the space in view if need be, and gives what it has beside its list.
    fn refresh(&self, precision: Precision, list_more: impl FnOnce()) -> Gained {
        let gained = || {
            let most_bytes = pages::faults()?.checked_sub(self.faults.get()?)? * PAGE;
            let estimate_bytes = (precision == Precision::Estimate && most_bytes > 0).then(|| self.estimate_bytes());
            Some(Gained {
                most_bytes,
                estimate_bytes: estimate_bytes.flatten().map(|bytes| bytes.min(most_bytes)),
                has_loads: false,
            })
        };
        gained().filter(|gained| self.judge(*gained, precision).is_some()).unwrap_or_else(|| {
            self.list();
            list_more();
            self.other_bytes.set(pages::private_bytes().saturating_sub(self.listed_bytes()));
            self.faults.set(pages::faults());
            Gained::default()
        })
    }

    fn list(&self) {
        let (old, mut new) = (self.private.take(), RangeMap::new());
        let own = Origin { era: self.era.get(), moved_by: 0 };
        self.unnamed.take();
        let add = |new: &mut RangeMap<_, _>, run: Range<usize>, state| {
            if matches!(state, State::Exclusive | State::Swapped) {
                new.insert(run.clone(), own);
            }
            // A common page with no name is the page of zeroes.
            if matches!(state, State::Common | State::Swapped) {
                new.extend(old.overlapping(&run).map(|(named, origin)| (common(named, &run), *origin)));
                self.unnamed.borrow_mut().extend(new.gaps(&run));
            }
        };
        let mut is_whole = true;
        for run in self.opened.borrow().iter() {
            let parts = parts_to_list(run.clone());
            is_whole &= parts.is_some();
            let named = || old.overlapping(run).map(|(named, _)| common(named, run)).collect();
            for part in parts.unwrap_or_else(named) {
                pages::list(part, |run, state| add(&mut new, run, state));
            }
        }
        if !is_whole {
            let rest = pages::private_bytes().saturating_sub(new.iter().map(|(run, _)| run.len()).sum());
            add(&mut new, UNLISTED..UNLISTED + rest.max(PAGE), State::Swapped);
        }
        self.private.replace(new);
    }
}

impl AddressSpace {
    /// The address and the bytes of each private page of a range in view, which must then be mapped anew.
    pub(super) fn copy_own_pages(&self, range: Range<usize>) -> Result<Vec<(usize, Vec<u8>)>> {
        copy_pages(&self.own_pages(range)?)
    }

    /// The private pages of a range in view. If there are any, the range is left read-only.
    pub(super) fn own_pages(&self, range: Range<usize>) -> Result<Vec<(usize, State)>> {
        let (mut private, mut own) = (Vec::new(), Vec::new());
        self.census.forget_count_if_copied();
        for part in parts_to_list(range.clone()).unwrap_or_else(|| Vec::from([range.clone()])) {
            pages::list(part, |run, state| {
                if !matches!(state, State::Absent | State::Backed) {
                    private.extend(run.step_by(PAGE).map(|page| (page, state)));
                }
            });
        }
        if !private.is_empty() {
            allow_only(range, Access::Loads)?;
        }
        for (page, state) in private {
            if self.was_written(page, state)? {
                own.push((page, state));
            }
        }
        Ok(own)
    }

    /// Gives a new child, or itself in a new copy of the member, the pages that were only read.
    /// The host hands them down only where its mapping has ever had
    /// a written page, which depends on guards and snapshots. `mincore` and the depth of a stack would show that.
    pub(super) fn hand_down_zeroes(&self, child: &Self) {
        let runs = self.census.unnamed.borrow().iter().flat_map(|run| self.within(run)).collect::<Vec<_>>();
        let hand_down = |part: &Region| {
            if matches!(part.backing, Backing::Zero) && part.measure_resident_bytes() < part.bytes() {
                let is_closed = part.protection & (PROT_READ | PROT_WRITE) == 0;
                if is_closed {
                    allow_only(part.start..part.end, Access::Loads).expect("it is mapped");
                }
                // One in a fold cannot be read, and is lost at the next folding anyway.
                (part.start..part.end).step_by(PAGE).for_each(|page| _ = Addr::new(page).read_slice(&mut [0_u8]));
                if is_closed {
                    child.protect_anew(part);
                }
            }
        };
        if !runs.is_empty() {
            crate::sched::off_the_clock(|| child.visit(|| runs.iter().for_each(hand_down)));
        }
    }

    /// Whether a private page in view is more than the page of zeroes that a read gives.
    pub(super) fn was_written(&self, page: usize, state: State) -> Result<bool> {
        let is_named = self.census.private.borrow().contains_key(&page);
        // Patched code has no name either, but it is not the page of zeroes.
        Ok(state != State::Common || is_named || Addr::new(page).read_vec(PAGE)?.iter().any(|byte| *byte != 0))
    }
}

pub(super) fn copy_pages(pages: &[(usize, State)]) -> Result<Vec<(usize, Vec<u8>)>> {
    pages.iter().map(|&(page, _)| Ok((page, Addr::new(page).read_vec(PAGE)?))).collect()
}

/// None of these leaves a trace, so they may be asked at any time.
impl AddressSpace {
    /// Lists the space in view if need be. The faults that a listing explains include those in loose shared memory.
    fn refresh(&self, precision: Precision) -> Gained {
        self.census.refresh(precision, || {
            if self.has_loose.get() {
                self.list_loose()
            }
        })
    }

    /// Call it before pages of shared memory leave the space, or are counted.
    pub(super) fn catch_up_on_loose(&self) {
        if self.has_loose.get() {
            crate::sched::off_the_clock(|| self.unlisted_bytes(Precision::Exact));
        }
    }

    /// Brings its list near enough, and gives what it has beside that.
    fn unlisted_bytes(&self, precision: Precision) -> usize {
        let census = &self.census;
        // An estimate is of private pages alone.
        let precision =
            if self.has_loose.get() && precision == Precision::Estimate { Precision::Exact } else { precision };
        census.gained.get().and_then(|gained| census.judge(gained, precision)).unwrap_or_else(|| {
            let gained = self.visit(|| self.refresh(precision));
            census.gained.set(Some(gained).filter(|_| !self.is_entered()));
            census.judge(gained, precision).expect("it has been brought near enough")
        })
    }

    /// Its private pages, whoever has them too.
    pub fn private_bytes(&self, precision: Precision) -> usize {
        self.unlisted_bytes(precision) + self.census.listed_bytes()
    }

    /// Those of them that have added to its size since its last fork.
    pub fn new_private_bytes(&self) -> usize {
        let forked_bytes = self.census.forked.borrow().iter().map(Range::len).sum();
        self.private_bytes(Precision::Exact).saturating_sub(forked_bytes)
    }

    /// Its private pages, and the shared memory and memory files that it uses, by which Linux chooses whom to kill.
    pub fn used_bytes(&self) -> usize {
        self.survey();
        let stored: Vec<_> = self.stored.borrow().iter().flat_map(|run| self.within(run)).collect();
        let in_files = stored.iter().filter(|part| part.is_of_memory_file()).map(Region::bytes);
        self.census.listed_bytes() + self.census.shared_bytes() + in_files.sum::<usize>()
    }

    /// The shared memory and files that it has used.
    pub(super) fn used_shared_bytes(&self) -> u64 {
        self.catch_up_on_loose();
        let gained = self.census.gained.get();
        if !gained.is_some_and(|it| it.has_loads) {
            self.list_loads(Precision::Estimate);
            self.census.gained.set(gained.map(|it| Gained { has_loads: true, ..it }).filter(|_| !self.is_entered()));
        }
        (self.census.shared_bytes() + self.uncopied_bytes_in(&(0..GUEST_END))) as u64
    }

    /// Learns all that the host will not tell after a fork of the member.
    pub(super) fn survey(&self) {
        let census = &self.census;
        if census.is_surveyed.get() {
            return;
        }
        self.visit(|| {
            self.refresh(Precision::Exact);
            self.list_loads(Precision::Exact);
        });
        census.is_surveyed.set(!self.is_entered());
    }
}

/// The private pages that some spaces hold together, each once.
pub fn held_bytes(spaces: impl Iterator<Item = Rc<AddressSpace>>, precision: Precision) -> u64 {
    let spaces: BTreeMap<_, _> = spaces.map(|space| (Rc::as_ptr(&space), space)).collect();
    let (mut runs, mut bytes) = (Vec::new(), 0);
    for space in spaces.values() {
        bytes += space.unlisted_bytes(precision);
        for (run, origin) in space.census.private.borrow().iter() {
            // No fork has come since, so no other space has such a page.
            if origin.era == space.census.era.get() {
                bytes += run.len();
            } else {
                runs.push((origin.era, shifted(run.clone(), origin.moved_by.wrapping_neg())));
            }
        }
    }
    let names: RangeSet<_> = runs.into_iter().map(|(era, run)| (era, run.start)..(era, run.end)).collect();
    (bytes + names.iter().map(|run| run.end.1 - run.start.1).sum::<usize>()) as u64
}
