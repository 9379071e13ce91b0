//! Planning the steps that rebuild a member's host processes, so that those which shared a page share it again.
//!
//! Only a fork can make a page shared. The [census](super::census) names a page by the era in which it was written, and
//! all that have it descend from that era. So the processes are forked along the tree of eras, and each era's pages are
//! filled in just before those that have any of them go their own ways.
//!
//! A page that was moved may have several addresses, or one that a younger page needs too. It is filled in where no space
//! has anything, and each process moves it from there. Nothing here touches the host.

use super::{
    AddressSpace, Backing, Region,
    census::{common, shifted},
    region::Regions,
};
use crate::prelude::*;
use alloc::collections::BTreeSet;
use core::ops::Range;
use lockstep_platform::layout::GUEST_END;
use rangemap::{RangeMap, RangeSet};

/// All but `Fork` apply to the process last entered.
pub(super) enum Step {
    /// Starts a space's process as a copy of another's, or a blank one.
    Fork {
        parent: Option<Rc<AddressSpace>>,
        child: Rc<AddressSpace>,
    },
    Enter(Rc<AddressSpace>),
    Map {
        region: Region,
        is_writable: bool,
    },
    Unmap(Range<usize>),
    Move(Range<usize>, usize),
    Discard(Range<usize>),
    /// Gives a run the saved pages from this offset on.
    Fill(Range<usize>, usize),
    Read(Range<usize>),
    /// It has all of the space's private pages, and no others.
    Finish(Rc<AddressSpace>, Regions),
}

/// For each page, its offset among the saved ones less its address.
type Shifts = RangeMap<usize, usize>;

/// A space's private pages.
pub(super) struct Contents {
    space: Rc<AddressSpace>,
    regions: Regions,
    pub pages: Shifts,
    /// Of those that have a name.
    pub eras: RangeMap<usize, u64>,
    /// These are the host's page of zeroes. The depth of a stack counts them.
    pub only_read: RangeSet<usize>,
}

impl Contents {
    pub fn new(space: Rc<AddressSpace>) -> Self {
        Self {
            regions: space.regions_for_rebuilding(),
            space,
            pages: Shifts::new(),
            eras: RangeMap::new(),
            only_read: RangeSet::new(),
        }
    }
}

pub(super) fn has_private_pages(region: &Region) -> bool {
    region.borrows || matches!(region.backing, Backing::Zero)
}

/// The parts of a run whose saved pages have these offsets.
fn parts_among(run: &Range<usize>, shift: usize, among: &RangeSet<usize>) -> Vec<Range<usize>> {
    let offsets = shifted(run.clone(), shift);
    among.overlapping(&offsets).map(|it| shifted(common(it, &offsets), shift.wrapping_neg())).collect()
}

/// The saved pages that are filled in out of the way.
#[derive(Default)]
struct Staged {
    offsets: RangeSet<usize>,
    /// Each lies at its offset from here.
    start: usize,
}

/// Some spaces that have the same past, up to the end of an era.
struct Node {
    /// That era's shared pages: a space that has them, where, and their shift.
    pages: Vec<(usize, Range<usize>, usize)>,
    /// A node with none is one space.
    children: Vec<usize>,
    /// The space whose process stands for all of them until they part. It is also the first child's.
    carrier: usize,
}

/// The nodes, and for each space the one at the top of its tree. Spaces that have pages of one era are under one node,
/// and an era is younger than those that it descends from.
fn grow_trees(spaces: &[Contents], shared: &RangeSet<usize>) -> (Vec<Node>, Vec<usize>) {
    let mut eras = BTreeMap::<u64, Vec<_>>::new();
    for (nth, contents) in spaces.iter().enumerate() {
        for (run, &shift) in contents.pages.iter() {
            for part in parts_among(run, shift, shared) {
                for (named, era) in contents.eras.overlapping(&part) {
                    eras.entry(*era).or_default().push((nth, common(named, &part), shift));
                }
            }
        }
    }
    let mut tops = Vec::from_iter(0..spaces.len());
    let mut nodes =
        Vec::from_iter(tops.iter().map(|&carrier| Node { pages: Vec::new(), children: Vec::new(), carrier }));
    for pages in eras.into_values().rev() {
        let joined = BTreeSet::from_iter(pages.iter().map(|(space, ..)| tops[*space]));
        tops.iter_mut().filter(|top| joined.contains(top)).for_each(|top| *top = nodes.len());
        let children = Vec::from_iter(joined);
        nodes.push(Node { pages, carrier: nodes[children[0]].carrier, children });
    }
    (nodes, tops)
}

/// `shared` has the offsets of the saved pages that several spaces have. It gives no plan that would part one,
/// since programs could see that in the memory that is left.
pub(super) fn plan(spaces: &[Contents], shared: &RangeSet<usize>) -> Option<Vec<Step>> {
    spaces.iter().for_each(|contents| contents.space.moved_runs.set(0));
    let steps = plan_with(spaces, shared, &Staged::default());
    let offsets = filled_twice(&steps);
    let Some(end) = offsets.last().map(|last| last.end) else { return Some(steps) };
    let taken = RangeSet::from_iter(spaces.iter().flat_map(|it| it.regions.iter()).map(|it| it.start..it.end));
    let start = taken.gaps(&(1 << 32..GUEST_END)).find(|gap| gap.len() >= end)?.start;
    let staged = Staged { offsets, start };
    let moves =
        |it: &Contents| it.pages.iter().flat_map(|(run, shift)| parts_among(run, *shift, &staged.offsets)).count();
    for contents in spaces {
        (moves(contents) <= contents.space.changes_left()).then_some(())?;
        contents.space.moved_runs.set(moves(contents));
        contents.space.note_changes(moves(contents));
    }
    let steps = plan_with(spaces, shared, &staged);
    filled_twice(&steps).is_empty().then_some(steps)
}

fn filled_twice(steps: &[Step]) -> RangeSet<usize> {
    let (mut once, mut twice) = (RangeSet::new(), RangeSet::new());
    for step in steps {
        if let Step::Fill(run, offset) = step {
            let offsets = *offset..offset + run.len();
            twice.extend(once.overlapping(&offsets).map(|it| common(it, &offsets)));
            once.insert(offsets);
        }
    }
    twice
}

fn plan_with(spaces: &[Contents], shared: &RangeSet<usize>, staged: &Staged) -> Vec<Step> {
    let ((nodes, tops), mut steps) = (grow_trees(spaces, shared), Vec::new());
    let carrier = |node: usize| spaces[nodes[node].carrier].space.clone();
    let mut pending = Vec::from_iter(BTreeSet::from_iter(tops).into_iter().map(|top| (top, Process::default())));
    steps.extend(pending.iter().map(|(top, _)| Step::Fork { parent: None, child: carrier(*top) }));
    while let Some((node, mut process)) = pending.pop() {
        steps.push(Step::Enter(carrier(node)));
        for (space, run, shift) in &nodes[node].pages {
            let (space, aside) = (&spaces[*space], RangeSet::from_iter(parts_among(run, *shift, &staged.offsets)));
            aside.gaps(run).for_each(|part| process.add_shared(space, &part, *shift, &mut steps));
            aside.iter().for_each(|part| process.add_staged(space, part, *shift, staged, &mut steps));
        }
        let Some((&first, others)) = nodes[node].children.split_first() else {
            process.finish_as(&spaces[node], staged, &mut steps);
            continue;
        };
        for &other in others {
            steps.push(Step::Fork { parent: Some(carrier(node)), child: carrier(other) });
            pending.push((other, process.clone()));
        }
        pending.push((first, process));
    }
    steps
}

/// What a private mapping shows: nothing, or an extent and its offset less the address.
type View = Option<(*const super::Extent, u64)>;

fn view_of(region: &Region) -> View {
    let Backing::File(extent) = &region.backing else { return None };
    Some((Rc::as_ptr(extent), region.offset.wrapping_sub(region.start as u64)))
}

/// The parts of a range that a map does not give this value.
fn parts_without<T: Clone + Eq>(map: &RangeMap<usize, T>, range: &Range<usize>, value: &T) -> Vec<Range<usize>> {
    let with = RangeSet::from_iter(map.overlapping(range).filter(|it| it.1 == value).map(|it| it.0.clone()));
    with.gaps(range).collect()
}

/// What a host process has after the steps so far.
#[derive(Clone, Default)]
struct Process {
    views: RangeMap<usize, View>,
    pages: Shifts,
}

impl Process {
    fn map(&mut self, contents: &Contents, region: Region, steps: &mut Vec<Step>) {
        let range = region.start..region.end;
        self.views.insert(range.clone(), view_of(&region));
        self.pages.remove(range.clone());
        steps.push(Step::Map { region, is_writable: contents.space.census.has_opened(&range) });
    }

    fn fill(&mut self, run: &Range<usize>, shift: usize, steps: &mut Vec<Step>) {
        let missing = parts_without(&self.pages, run, &shift);
        steps.extend(missing.into_iter().map(|part| Step::Fill(part.clone(), part.start.wrapping_add(shift))));
        self.pages.insert(run.clone(), shift);
    }

    /// Regions are mapped whole, since the host never joins the pieces that a process was born with. But the pages of
    /// earlier eras stay, as others may need them.
    fn add_shared(&mut self, contents: &Contents, run: &Range<usize>, shift: usize, steps: &mut Vec<Step>) {
        parts_without(&self.pages, run, &shift).into_iter().for_each(|part| self.pages.remove(part));
        for region in contents.regions.within(run).iter().filter_map(|part| contents.regions.at(part.start).cloned()) {
            let unlike = parts_without(&self.views, &(region.start..region.end), &view_of(&region));
            for part in Vec::from_iter(unlike.iter().flat_map(|part| self.pages.gaps(part))) {
                self.map(contents, region.clipped(&part), steps);
            }
        }
        self.fill(run, shift, steps);
    }

    fn add_staged(
        &mut self,
        contents: &Contents,
        run: &Range<usize>,
        shift: usize,
        staged: &Staged,
        steps: &mut Vec<Step>,
    ) {
        let by = shift.wrapping_add(staged.start);
        for part in contents.regions.within(run) {
            let there @ Range { start, end } = &shifted(part.start..part.end, by);
            // A page that relatives have in different views is thus filled in twice.
            let moved = Region { start: *start, end: *end, ..part };
            for unlike in parts_without(&self.views, there, &view_of(&moved)) {
                self.map(contents, moved.clipped(&unlike), steps);
            }
            self.fill(there, staged.start.wrapping_neg(), steps);
        }
    }

    fn finish_as(
        mut self,
        contents @ Contents { pages, only_read, .. }: &Contents,
        staged: &Staged,
        steps: &mut Vec<Step>,
    ) {
        let regions = Vec::from_iter(contents.regions.iter().filter(|region| has_private_pages(region)).cloned());
        let kept = RangeSet::from_iter(regions.iter().map(|region| region.start..region.end));
        for region in regions {
            for part in parts_without(&self.views, &(region.start..region.end), &view_of(&region)) {
                self.map(contents, region.clipped(&part), steps);
            }
        }
        for (run, &shift) in pages.iter() {
            for part in parts_among(run, shift, &staged.offsets) {
                steps.push(Step::Move(shifted(part.clone(), shift.wrapping_add(staged.start)), part.start));
                self.pages.insert(part, shift);
            }
        }
        for unwanted in Vec::from_iter(self.views.iter().flat_map(|(range, _)| kept.gaps(range))) {
            self.pages.remove(unwanted.clone());
            steps.push(Step::Unmap(unwanted));
        }
        steps.extend(self.pages.iter().flat_map(|(run, _)| pages.gaps(run)).map(Step::Discard));
        pages.iter().for_each(|(run, shift)| self.fill(run, *shift, steps));
        steps.extend(only_read.iter().cloned().map(Step::Read));
        steps.push(Step::Finish(contents.space.clone(), contents.regions.clone()));
    }
}
