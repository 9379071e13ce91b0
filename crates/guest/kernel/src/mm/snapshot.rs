//! Saving a member's host processes in its own two files, and rebuilding them from there. No program can tell.
//!
//! The kernel's record says what each process maps, so only private pages are saved. With them goes a list of
//! [steps](super::rebuilding), which stays in the kernel's heap. Saving wrecks the processes, so the agent asks it of a fork.

use super::protection::{Access, allow_only};
use super::{
    AddressSpace, Backing, Region, calls, census, layers,
    rebuilding::{self, Contents, Step, has_private_pages},
    space, telltales, view, writes,
};
use crate::{cgroup, prelude::*, vfs};
use core::ops::Range;
use linux_raw_sys::general::{MADV_DONTNEED, PROT_READ, PROT_WRITE};
use lockstep_platform::{
    Space,
    map::{self, Pages},
    pages::{self, State},
    snapshot,
    user::{Sink, Source},
};
use rangemap::{RangeMap, RangeSet};

const COMPARED_AT_ONCE_BYTES: usize = 256 << 10;

struct Saved {
    steps: Vec<Step>,
    in_view: Option<Rc<AddressSpace>>,
}

static SAVED: Global<RefCell<Option<Saved>>> = Global::new(RefCell::new(None));

/// The pages that have been saved so far. A page that relatives share is saved once.
#[derive(Default)]
struct SavedPages {
    bytes: usize,
    /// For each era, and each address that a page had then, its offset less that address.
    by_name: BTreeMap<u64, RangeMap<usize, usize>>,
    /// The offsets of those that several spaces have.
    shared: RangeSet<usize>,
}

impl SavedPages {
    /// Saves a run of the space in view, and gives its offset.
    fn add(&mut self, run: &Range<usize>) -> Result {
        snapshot::write_pages(self.bytes, Source::User { address: run.start, len: run.len() })?;
        self.bytes += run.len();
        Ok(self.bytes - run.len())
    }

    fn add_named(&mut self, run: &Range<usize>, origin: census::Origin, contents: &mut Contents) -> Result<()> {
        let then = census::shifted(run.clone(), origin.moved_by.wrapping_neg());
        let new: Vec<_> = self.by_name.entry(origin.era).or_default().gaps(&then).collect();
        let mut parts: Vec<_> = new.into_iter().map(|part| (part, None)).collect();
        let known = self.by_name[&origin.era].overlapping(&then);
        parts.extend(known.map(|(part, shift)| (census::common(part, &then), Some(part_offset(part, &then, *shift)))));
        for (part, known) in parts {
            let now = census::shifted(part.clone(), origin.moved_by);
            let offset = match known {
                Some(offset) => self.share(&now, offset)?,
                None => self.add(&now)?,
            };
            self.by_name.entry(origin.era).or_default().insert(part.clone(), offset.wrapping_sub(part.start));
            contents.pages.insert(now.clone(), offset.wrapping_sub(now.start));
            contents.eras.insert(now, origin.era);
        }
        Ok(())
    }

    /// A page that the host has swapped out keeps its name whatever was stored to it, so the bytes are compared.
    fn share(&mut self, run: &Range<usize>, offset: usize) -> Result {
        let mut saved = vec![0; COMPARED_AT_ONCE_BYTES.min(run.len())];
        for done in (0..run.len()).step_by(COMPARED_AT_ONCE_BYTES) {
            let saved = &mut saved[..COMPARED_AT_ONCE_BYTES.min(run.len() - done)];
            snapshot::read_pages(offset + done, Sink::Kernel(saved))?;
            if Addr::new(run.start + done).read_vec(saved.len())? != *saved {
                return Err(Errno::ESTALE);
            }
        }
        self.shared.insert(offset..offset + run.len());
        Ok(offset)
    }
}

fn part_offset(part: &Range<usize>, within: &Range<usize>, shift: usize) -> usize {
    part.start.max(within.start).wrapping_add(shift)
}

/// After this the member must never run, whatever the outcome.
pub(super) fn save(in_view: Option<Rc<AddressSpace>>) -> Result<()> {
    let carried = vfs::tree::carried_files().into_iter().filter(|extent| extent.size() > 0);
    carried.into_iter().try_for_each(|extent| extent.move_to_top(&(0..extent.size())))?;
    layers::vacate_all();
    let mut saved = SavedPages::default();
    let contents = space::spaces().into_iter().map(|space| save_space(space, &mut saved));
    let contents = contents.collect::<Result<Vec<_>>>()?;
    let steps = rebuilding::plan(&contents, &saved.shared).ok_or(Errno::EOPNOTSUPP)?;
    SAVED.replace(Some(Saved { steps, in_view }));
    Ok(())
}

fn save_space(space: Rc<AddressSpace>, saved: &mut SavedPages) -> Result<Contents> {
    space.enter();
    space.generated.sealed.take();
    let mut contents = Contents::new(space.clone());
    for region in space.regions_where(has_private_pages) {
        let (range, mut runs) = (region.start..region.end, Vec::new());
        let parts = census::parts_to_list(range.clone()).or_else(|| (!space.census.has_opened(&range)).then(Vec::new));
        for part in parts.ok_or(Errno::EOPNOTSUPP)? {
            pages::list(part, |run, state| {
                runs.extend((!matches!(state, State::Absent | State::Backed)).then_some(run))
            });
        }
        if !runs.is_empty() {
            allow_only(range.clone(), Access::Loads)?;
        }
        for run in runs {
            let mut unnamed = RangeSet::from_iter([run.clone()]);
            for (part, origin) in space.census.named_in(&run) {
                saved.add_named(&part, origin, &mut contents)?;
                unnamed.remove(part);
            }
            for page in unnamed.into_iter().flat_map(|run| run.step_by(PAGE)).map(|page| page..page + PAGE) {
                if space.was_written(page.start, State::Common)? {
                    contents.pages.insert(page.clone(), saved.add(&page)?.wrapping_sub(page.start));
                } else {
                    contents.only_read.insert(page);
                }
            }
        }
        if space.folds.get().is_some() {
            // Opening it has cut a fold, and the host has no room for more pieces.
            map::unmap(0, range.end)?;
        }
    }
    Ok(contents)
}

/// Runs in a member's first process, which is blank and as yet its only one.
pub(super) fn restore() {
    let Saved { steps, in_view } = SAVED.take().expect("it was saved");
    vfs::tree::find_files_again();
    telltales::forget_known();
    Space::forget_processes();
    super::twins::end_keepers();
    steps.into_iter().try_for_each(take_step).expect("what was mapped can be mapped again");
    snapshot::finish_restoring();
    cgroup::forget_host_times();
    in_view.inspect(|space| space.enter());
}

fn take_step(step: Step) -> Result<()> {
    match step {
        Step::Fork { parent, child } => child.host.fork_again(parent.as_ref().map(|parent| &parent.host)),
        Step::Enter(space) => space.host.enter(),
        Step::Map { region, is_writable } => map_plainly(&region, is_writable)?,
        Step::Unmap(range) => map::unmap(range.start, range.len())?,
        Step::Move(run, to) => calls::move_pages(&run, to)?,
        Step::Discard(run) => map::advise(run.start, run.len(), MADV_DONTNEED)?,
        Step::Fill(run, offset) => {
            allow_only(run.clone(), Access::Stores)?;
            snapshot::read_pages(offset, Sink::User { address: run.start, len: run.len() })?;
        }
        Step::Read(run) => run.step_by(PAGE).try_for_each(|page| Addr::new(page).read_vec(1).map(drop))?,
        Step::Finish(space, regions) => {
            regions.iter().try_for_each(|region| finish(&space, region))?;
            space.is_cold.set(true);
            if space.folds.get().is_some() {
                space.guard_watched();
            }
        }
    }
    Ok(())
}

/// With no marks, which are among the saved pages, and no change to any space's record.
fn map_plainly(region: &Region, is_writable: bool) -> Result<()> {
    let protection = if is_writable { PROT_READ | PROT_WRITE } else { PROT_READ };
    if let Backing::File(extent) = &region.backing {
        return view::present_with(extent, region, protection);
    }
    map::map(region.start, region.bytes(), protection, Pages::Zero)?;
    if is_writable { writes::prepare_for_guards(region.start..region.end) } else { Ok(()) }
}

/// Maps a region that has no private pages, or gives one that has its guards, wires and closed pages.
fn finish(space: &AddressSpace, region: &Region) -> Result<()> {
    if !has_private_pages(region) {
        return space.map_on_host(region);
    }
    if space.is_folded_view(region) {
        return space.protect_as_mapped(&(region.start..region.end), region.protection);
    }
    if matches!(&region.backing, Backing::File(extent) if extent.pristine().is_some()) {
        // Its mapping goes on past the file's end.
        space.protect_as_mapped(&(region.backed().end..region.end), region.protection)?;
    }
    space.protect_anew(region);
    Ok(())
}
