//! Running a replayed burst to a recorded place.

use super::{
    Place, Program, Site,
    comparator::{Comparator, Probe},
    program::Snapshot,
    shadow::{Part, Shadow},
};
use crate::{
    machine,
    mm::{AddressSpace, IS_FETCH, IS_WRITE, Region, page_floor, patch::overwrite_code},
    prelude::*,
};
use alloc::collections::BTreeSet;
use core::result::Result;
use linux_raw_sys::general::{SIGILL, SIGSEGV};
use lockstep_platform::{Fault, Trap, UserContext, meter::host_now_ns, timer::USUAL_TICK_NS};
use rangemap::RangeSet;

/// More than a stack can grow by in a burst.
const STACK_GROWTH_BYTES: usize = 1 << 30;
/// A try with a patch keeps copies of what it writes, at about a nanosecond a byte. It is given up once those have taken as long as
/// its leg did, and have used up [`SPARE_BYTES`], within these bounds.
const UNDONE_BYTES: (usize, usize) = (32 << 20, 1 << 30);
/// From this many wrong visits on, the whole state is noted whenever they have doubled, to see whether it has come round.
const VISITS_BEFORE_LOOKS: u64 = 1024;
/// A page's shadows stand in for an undo until they have had so many traps, which take about a second.
/// A loop that calls more pages than they can cover would go on thousands of times slower than its run.
const MOST_ENTRIES: u32 = 200_000;
/// From this many on, each load from the page is a trap too. A loop that reads its site then keeps its shadow, however slow.
const ENTRIES_BEFORE_BAR: u32 = MOST_ENTRIES / 2;
const WIDEST_LOAD_BYTES: usize = 32;

/// The pages in which a patch has failed or would have been read, so that only a [`Shadow`] is tried.
static READ_PAGES: Global<RefCell<BTreeSet<usize>>> = Global::new(RefCell::new(BTreeSet::new()));
/// The pages whose bursts have been past undoing, which is tried again only for a place that covers little. Each has its count of such traps.
static ENTRIES: Global<RefCell<BTreeMap<usize, u32>>> = Global::new(RefCell::new(BTreeMap::new()));
/// What undos may copy beyond their legs' share. Shadows earn it by their time, so neither way costs much more than the other would have.
static SPARE_BYTES: Global<Cell<usize>> = Global::new(Cell::new(256 << 20));
static HAS_TAKEN_NEAREST: Global<Cell<bool>> = Global::new(Cell::new(false));

/// What a search tells of, so that it can be given up.
#[derive(Clone, Copy, PartialEq)]
pub enum Passed {
    Tick,
    /// One that the search has caused, so its time is no sign of a miss.
    Trap,
    /// Such a trap that only a shadow has.
    Entry,
}

/// Runs a thread to a place that its run came to in `used_ns`, and says whether it got there. Each try has its own copy of `goes_on`.
///
/// Another CPU leaves other bytes in memory, so no visit may agree. Given `patience_ns`, it then goes back to the visit whose
/// registers agreed and whose memory differed least, once the burst has ended or has run for that long since.
/// If two with different memory are as near as each other, nothing says which was the run's, and it takes neither.
pub fn seek(
    program: Program,
    place: &Place,
    used_ns: u64,
    patience_ns: Option<u64>,
    goes_on: impl FnMut(Passed) -> bool + Clone,
) -> Result<bool, Trap> {
    let space = AddressSpace::current();
    let writable_bytes: usize = space.regions().iter().filter(|it| it.is_writable()).map(Region::bytes).sum();
    let is_sound = place.is_sound((writable_bytes + STACK_GROWTH_BYTES) / PAGE);
    let Some(region) = space.region_at(place.site.address).filter(|_| is_sound) else { return Ok(false) };
    let page = page_floor(place.site.address);
    space.unguard(&(page..page + PAGE));
    let goal = Goal { program, place, space: &space, protection: region.protection };
    let own_page = page..page + PAGE;
    let by_patch = |may_go_on: &dyn Fn() -> bool| {
        let mut goes_on = goes_on.clone();
        space.sparing(&own_page, || goal.seek_at(&place.site, None, patience_ns, |it| may_go_on() && goes_on(it)))
    };
    let by_shadow = || {
        let (mut goes_on, was_read) = (goes_on.clone(), || READ_PAGES.borrow().contains(&page));
        let add_entries = |more| *ENTRIES.borrow_mut().entry(page).and_modify(|count| *count += more).or_default();
        let is_slow = || !was_read() && add_entries(0) > MOST_ENTRIES;
        let mut counting = |passed| {
            add_entries(u32::from(passed == Passed::Entry && !was_read()));
            !is_slow() && goes_on(passed)
        };
        let began_ns = host_now_ns();
        let is_found = !is_slow() && goal.seek_in_shadow([own_page.clone()].into(), &mut counting)?;
        let lost_ns = host_now_ns().saturating_sub(began_ns).saturating_sub(used_ns);
        SPARE_BYTES.update(|spare| spare.saturating_add(lost_ns as usize));
        Ok::<_, Trap>(is_found || is_slow() && by_patch(&|| true)?)
    };
    let share_bytes = (used_ns as usize).max(UNDONE_BYTES.0);
    let most_undone_bytes = share_bytes.saturating_add(SPARE_BYTES.get()).min(UNDONE_BYTES.1);
    let is_past_undoing = || ENTRIES.borrow().contains_key(&page) && place.memory.bytes() > most_undone_bytes / 2;
    // A patch is quicker, but the burst may read it and go another way. So it comes first only while there is a way back.
    let is_at_site = if patience_ns.is_some() {
        by_patch(&|| true)?
    } else if READ_PAGES.borrow().contains(&page) || is_past_undoing() || !space.begin_undo() {
        by_shadow()?
    } else {
        let start = program.thread.context.borrow_mut().duplicate();
        // What is kept of the site's page must be from before its patch.
        space.watch(&space.writable_views(page));
        space.watch(&[]);
        let has_room = || space.undo_bytes() <= most_undone_bytes;
        let has_missed = !matches!(by_patch(&has_room), Ok(true));
        READ_PAGES.borrow_mut().extend((has_missed && has_room()).then_some(page));
        SPARE_BYTES.update(|spare| spare.saturating_sub(space.undo_bytes().saturating_sub(share_bytes)));
        if space.end_undo(has_missed) {
            *program.thread.context.borrow_mut() = start;
        }
        !has_missed || by_shadow()?
    };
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
    digest: u64,
    /// For how much longer to look for a nearer one. It has no end if another was as near.
    left_ns: Option<u64>,
}

#[derive(Clone, Copy)]
struct Goal<'a> {
    program: Program<'a>,
    place: &'a Place,
    space: &'a AddressSpace,
    /// That of the place's page.
    protection: u32,
}

impl Goal<'_> {
    fn seek_in_shadow(self, pages: RangeSet<usize>, goes_on: &mut dyn FnMut(Passed) -> bool) -> Result<bool, Trap> {
        let Self { place, space, .. } = self;
        let Some((shadow, codes)) = Shadow::new(space, place.site.address, pages) else {
            let site = place.site.address..place.site.address + 1;
            return space.sparing(&site, || self.seek_at(&place.site, None, None, goes_on));
        };
        let found = self.lending(&shadow.parts, &codes, &mut || {
            space.set_shadowed(&shadow.page, true);
            let found = self.seek_at(&shadow.site, Some(&shadow), None, &mut *goes_on);
            space.set_shadowed(&shadow.page, false);
            found
        });
        // The search then ended at a trap on the way in, so the thread is in its own code, and goes on from there.
        let Some(pages) = shadow.wider() else { return found };
        ENTRIES.borrow_mut().entry(shadow.page.start).and_modify(|it| *it = it.saturating_sub(shadow.entries.get()));
        self.seek_in_shadow(pages, goes_on)
    }

    /// Does work while each part's room has its code.
    fn lending<T>(self, parts: &[Part], codes: &[Vec<u8>], work: &mut dyn FnMut() -> T) -> T {
        let ([part, parts @ ..], [code, codes @ ..]) = (parts, codes) else { return work() };
        let with_code = || {
            Addr::new(part.room.start).write_slice(code).expect("it is mapped");
            self.lending(parts, codes, work)
        };
        self.space.sparing(&part.pages, || self.space.lend(&part.room, with_code))
    }

    /// `site` is the place's own, or else the shadow's.
    fn seek_at(
        self,
        site: &Site,
        shadow: Option<&Shadow>,
        patience_ns: Option<u64>,
        goes_on: impl FnMut(Passed) -> bool,
    ) -> Result<bool, Trap> {
        let Self { program, place, space, .. } = self;
        // A sum may cover bytes that another CPU leaves otherwise.
        let is_sure = |probe: &Probe| patience_ns.is_none() || !matches!(probe, Probe::Sum { .. });
        let probes: Vec<_> = place.probes.iter().copied().filter(is_sure).collect();
        let Some(comparator) = Comparator::new(space, site, &probes, &place.registers.general) else {
            return Ok(false);
        };
        let page = page_floor(place.site.address);
        let copied = shadow.iter().flat_map(|it| &it.parts).flat_map(|part| part.pages.clone().step_by(PAGE));
        let pages = BTreeSet::from_iter(copied.chain([page]));
        let views = pages.into_iter().flat_map(|page| space.writable_views(page)).collect();
        let search = Search { goal: self, site, shadow, views, comparator };
        space.lend(&search.comparator.room, || {
            Addr::new(search.comparator.entry).write_slice(&search.comparator.code).expect("it is mapped");
            search.patch();
            let mut nearest = None;
            let mut found = search.run(patience_ns, &mut nearest, goes_on);
            let is_wanted = |it: &Visit| space.end_undo(it.left_ns.is_some() && !matches!(found, Ok(true)));
            if let Some(Visit { context, .. }) = nearest.filter(is_wanted) {
                *program.thread.context.borrow_mut() = context;
                found = Ok(true);
                if !HAS_TAKEN_NEAREST.replace(true) {
                    machine::notice(
                        "it was recorded on a CPU with other vector registers, so its memory is not all as it was, \
                         and it is preempted where that is most alike",
                    );
                }
            }
            if let Ok(true) = found {
                program.stand_at(place.site.address, place.registers.flags);
            }
            search.restore();
            found
        })
    }
}

struct Search<'a> {
    goal: Goal<'a>,
    site: &'a Site,
    shadow: Option<&'a Shadow>,
    /// The pages through which the program could write the site, or what is shadowed.
    views: Vec<usize>,
    comparator: Comparator,
}

impl Search<'_> {
    fn page(&self) -> usize {
        page_floor(self.goal.place.site.address)
    }

    fn is_barred(&self) -> bool {
        ENTRIES.borrow().get(&self.page()) > Some(&ENTRIES_BEFORE_BAR) && !READ_PAGES.borrow().contains(&self.page())
    }

    fn swap_code(&self, old: &[u8], new: &[u8]) {
        let address = self.site.address;
        if Addr::new(address).read_vec(old.len()).is_ok_and(|now| now == old) {
            overwrite_code(address, new, self.goal.protection).expect("it is mapped");
        }
    }

    /// The burst may write the site's page, and even the site. So each store there traps, and is then made with no patch.
    fn patch(&self) {
        self.swap_code(&self.site.code, &self.comparator.patch);
        self.goal.space.watch(&self.views);
    }

    fn restore(&self) {
        self.goal.space.watch(&[]);
        self.swap_code(&self.comparator.patch, &self.site.code);
    }

    fn unpatched<T>(&self, work: impl FnOnce() -> T) -> T {
        self.restore();
        let outcome = work();
        self.patch();
        outcome
    }

    /// The digest may cover the site, if that can be written.
    fn differences(&self, pages: &[usize], most: usize, suspect: &mut usize) -> (usize, u64) {
        let mut count = || self.goal.place.memory.differences(pages, most, suspect);
        if self.views.is_empty() { count() } else { self.unpatched(count) }
    }

    /// Runs one instruction that may write the site's page, and says whether the search can go on.
    fn pass_store(&self) -> Result<bool, Trap> {
        let Goal { program, protection, .. } = self.goal;
        let keeps_up = |()| self.shadow.iter().flat_map(|it| &it.parts).all(|part| part.keep_up(program, protection));
        self.unpatched(|| program.trap_after_one().map(keeps_up))
    }

    fn run(
        &self,
        patience_ns: Option<u64>,
        nearest: &mut Option<Visit>,
        mut goes_on: impl FnMut(Passed) -> bool,
    ) -> Result<bool, Trap> {
        let Self {
            goal: Goal { program, place: Place { registers, memory, .. }, space, .. },
            site,
            views,
            comparator,
            ..
        } = self;
        let (pages, mut suspect) = (memory.pages(), 0);
        let (mut wrong_visits, mut states) = (0_u64, BTreeSet::new());
        loop {
            let is_barred = self.is_barred();
            let trap = self.shadow.map_or_else(program.run, |it| it.run(*program, space, is_barred));
            let (rip, mut passed) = (program.rip(), Passed::Trap);
            match trap {
                Trap::Tick => {
                    let left_ns = nearest.as_mut().and_then(|it| it.left_ns.as_mut());
                    left_ns.into_iter().for_each(|ns| *ns = ns.saturating_sub(USUAL_TICK_NS));
                    if !goes_on(Passed::Tick) || nearest.as_ref().is_some_and(|it| it.left_ns == Some(0)) {
                        return Ok(false);
                    }
                    continue;
                }
                Trap::Fault(Fault { trap_number: Fault::BREAKPOINT, .. }) if rip == comparator.breakpoint() + 1 => {
                    // Models differ in the flags that an instruction leaves undefined. So those are set, and not compared.
                    if (Snapshot { flags: registers.flags, ..program.snapshot() }) == *registers {
                        let least = nearest.as_ref().map_or(usize::MAX, |it| it.differences);
                        let most = patience_ns.map_or(1, |_| least.saturating_add(1));
                        let (differences, digest) = self.differences(&pages, most, &mut suspect);
                        if differences == 0 {
                            return Ok(true);
                        }
                        if patience_ns.is_some() && differences < least {
                            let context = program.thread.context.borrow_mut().duplicate();
                            *nearest = Some(Visit { context, differences, digest, left_ns: patience_ns });
                            space.begin_undo();
                        } else if let Some(rival) =
                            nearest.as_mut().filter(|it| differences == least && it.digest != digest)
                        {
                            rival.left_ns = None;
                        }
                    }
                    wrong_visits += 1;
                    if wrong_visits >= VISITS_BEFORE_LOOKS
                        && wrong_visits.is_power_of_two()
                        && !states.insert((program.snapshot(), self.differences(&pages, usize::MAX, &mut 0).1))
                    {
                        return Ok(false);
                    }
                    program.go_to(comparator.starts[0].1);
                }
                Trap::Fault(Fault { signal: SIGILL, .. }) if site.contains(rip) => {
                    match comparator.starts.iter().find(|(from, _)| *from == rip) {
                        Some(&(_, to)) => program.go_to(to),
                        None => self.unpatched(|| program.trap_after_one())?,
                    }
                }
                Trap::Fault(Fault { signal: SIGSEGV, address, error_code, .. })
                    if error_code & IS_FETCH != 0
                        && let Some(shadow) = self.shadow.filter(|it| it.page.contains(&(address as usize))) =>
                {
                    match shadow.enter(rip) {
                        _ if !goes_on(Passed::Entry) || shadow.wider().is_some() => return Ok(false),
                        Some(entry) => program.go_to(entry),
                        None => {
                            space.set_shadowed(&shadow.page, false);
                            if views.is_empty() {
                                program.trap_after_one()?;
                            } else if !self.pass_store()? {
                                return Ok(false);
                            }
                            space.set_shadowed(&shadow.page, true);
                        }
                    }
                    continue;
                }
                Trap::Fault(Fault { signal: SIGSEGV, address, error_code, .. })
                    if is_barred && error_code & IS_WRITE == 0 && page_floor(address as usize) == self.page() =>
                {
                    let own = &self.goal.place.site;
                    let reach = own.address + 1 - WIDEST_LOAD_BYTES..own.address + own.code.len();
                    READ_PAGES.borrow_mut().extend(reach.contains(&(address as usize)).then_some(self.page()));
                    program.trap_after_one()?;
                    passed = Passed::Entry;
                }
                Trap::Fault(Fault { signal: SIGSEGV, address, .. })
                    if views.contains(&page_floor(address as usize)) =>
                {
                    if self.shadow.is_some_and(|it| it.parts.len() > 1) {
                        passed = Passed::Entry;
                    }
                    if !self.pass_store()? {
                        return Ok(false);
                    }
                }
                trap => return Err(trap),
            }
            if !goes_on(passed) {
                return Ok(false);
            }
        }
    }
}
