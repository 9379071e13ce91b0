//! Whose turn it is. In each control group, its threads and its children compete alike: the one that has had least for its
//! weight goes next.
//!
//! Those that may have the same set of CPUs form a *lane*. A child has a part in each lane in which it has threads, and
//! divides its weight among them by their loads, as Linux does among CPUs. So what it has of one CPU never keeps it from another.
//! Each CPU goes to whichever of its lanes has the lowest rank there.
//!
//! Nobody starves, because no floor rises past one that waits, every lead over a floor is bounded, and a winner's standing always rises.
//! No choice or wake looks at more than the first thread of a lane, since the guest's clock is charged for it.

use crate::{CpuSet, queue::LONGEST_SLICE_NS};
use alloc::{
    boxed::Box,
    collections::{BTreeMap, VecDeque},
    rc::Rc,
    vec,
    vec::Vec,
};
use core::cell::{Cell, RefCell};
use smallvec::SmallVec;

/// That of niceness 0, and of a `cpu.weight` of 100.
const USUAL_WEIGHT: u64 = 1024;
/// Linux's least for a group on one CPU.
const LEAST_WEIGHT: u64 = 2;
/// Taking turns puts no thread further from another than this, in its own CPU time.
const MOST_LAG_NS: u64 = 2 * LONGEST_SLICE_NS;
/// A group that has more lanes forgets those that no thread is in.
const MOST_KEPT_LANES: usize = 128;

/// Nanoseconds of CPU time, as if at the usual weight.
type Had = i128;

/// What the scheduler must know of a thread.
pub trait Thread: Sized {
    type Group: Group<Self>;

    fn claim(&self) -> &Claim<Self>;
    fn allowed_cpus(&self) -> CpuSet;
    /// The group in which it competes with other threads, unless that is the root.
    fn group(&self) -> Option<Rc<Self::Group>>;
    /// Whether its member has any group but the root.
    fn has_groups(&self) -> bool;
}

pub trait Group<T> {
    fn rivals(&self) -> &Rivals<T>;
    /// Unless that is the root.
    fn parent(&self) -> Option<&Self>;
}

#[inline]
fn weighed(ran_ns: u64, weight: u64) -> Had {
    if weight == USUAL_WEIGHT { ran_ns } else { (ran_ns * USUAL_WEIGHT).div_ceil(weight) }.into()
}

/// As on Linux, each step of niceness is worth a factor of 1.25.
fn weight_of(nice: i32) -> u64 {
    let (up, down) = if nice < 0 { (5_u128, 4_u128) } else { (4, 5) };
    (u128::from(USUAL_WEIGHT) * up.pow(nice.unsigned_abs()) / down.pow(nice.unsigned_abs())) as u64
}

/// What a thread or a group's part has had. It holds until the next idle spell.
#[derive(Clone, Default)]
struct Standing {
    had: Cell<Had>,
    idle_spells: Cell<u64>,
}

impl Standing {
    #[inline]
    fn at_least(&self, floor: Had, idle_spells: u64) -> Had {
        if self.idle_spells.get() == idle_spells { self.had.get().max(floor) } else { floor }
    }

    #[inline]
    fn raise(&self, floor: Had, idle_spells: u64) {
        self.had.set(self.at_least(floor, idle_spells));
        self.idle_spells.set(idle_spells);
    }
}

/// Those that compete in one control group.
pub struct Rivals<T>(Rc<Level<T>>);

impl<T> Default for Rivals<T> {
    fn default() -> Self {
        let (load, lanes, waiting, floors) = Default::default();
        Self(Rc::new(Level { weight: Cell::new(USUAL_WEIGHT), load, lanes, waiting, floors }))
    }
}

impl<T> Rivals<T> {
    /// Sets the group's own, as a percentage of the usual.
    pub fn set_weight(&self, percent: u64) {
        self.0.weight.set(percent * USUAL_WEIGHT / 100);
    }
}

impl<T> Drop for Rivals<T> {
    fn drop(&mut self) {
        self.0.lanes.take();
    }
}

struct Level<T> {
    weight: Cell<u64>,
    /// That of all its lanes.
    load: Cell<u64>,
    lanes: RefCell<BTreeMap<u64, Rc<Lane<T>>>>,
    /// The lanes in which any wait.
    waiting: RefCell<Vec<Rc<Lane<T>>>>,
    /// The lowest rank at the last choice.
    floors: ByCpu,
}

/// All but the first few are on the heap, since lanes are made by recursion on a thread's small stack.
struct ByCpu([Cell<Had>; NEAR_CPUS], Box<[Cell<Had>]>);

const NEAR_CPUS: usize = 2;

impl Default for ByCpu {
    fn default() -> Self {
        Self(Default::default(), vec![Cell::new(0); 64 - NEAR_CPUS].into())
    }
}

impl ByCpu {
    #[inline]
    fn on(&self, cpu: u32) -> &Cell<Had> {
        self.0.get(cpu as usize).unwrap_or_else(|| &self.1[cpu as usize - NEAR_CPUS])
    }
}

/// The threads of a group, and the parts of its children, that may have one set of CPUs. It is itself a part in its parent.
struct Lane<T> {
    level: Rc<Level<T>>,
    cpus: CpuSet,
    parent: Option<Rc<Lane<T>>>,
    standing: Standing,
    /// The threads here and below that have a CPU or want one.
    runnable: Cell<u64>,
    /// The weights of its runnable threads and parts, and what it adds to its parent's.
    load: Cell<u64>,
    added_load: Cell<u64>,
    /// The least that any had had at the last choice. One that was asleep starts from here, and has saved nothing up.
    floor: Cell<Had>,
    /// New ones start no lower. Those that work and then end or sleep for good would otherwise never raise the floor.
    start: Standing,
    /// Makes a standing a rank on a CPU. It moves the whole lane against the others there, and keeps the order within it.
    offsets: ByCpu,
    /// Those that wait: by what they have had, and then by how long they have waited.
    threads: RefCell<VecDeque<Rc<T>>>,
    parts: RefCell<Vec<Rc<Lane<T>>>>,
}

/// A thread or a part, as it competes in a lane.
struct Side<'a, T> {
    lane: &'a Lane<T>,
    standing: &'a Standing,
    weight: u64,
    /// What a part is a part of.
    part: Option<&'a Lane<T>>,
}

/// What one has had, and how far taking turns may move that.
#[derive(Clone, Copy)]
struct Place {
    had: Had,
    lag: Had,
}

impl Place {
    /// Bounds what it is owed for having had all that it could use, and what it owes from a time of less weight or on other CPUs.
    #[inline]
    fn near(self, floor: Had) -> Had {
        self.had.clamp(floor - self.lag, floor + self.lag + self.lag / 2)
    }
}

impl<T: Thread> Side<'_, T> {
    #[inline]
    fn lag(&self) -> Had {
        let at_once = self.part.map_or(1, |part| part.runnable.get().clamp(1, part.cpus.len().into()));
        weighed(MOST_LAG_NS * at_once, self.weight)
    }

    #[inline]
    fn place(&self) -> Place {
        let place = Place { had: self.standing.had.get(), lag: self.lag() };
        self.standing.had.set(place.near(self.lane.floor.get()));
        Place { had: self.standing.had.get(), ..place }
    }

    #[inline]
    fn charge(&self, ran_ns: u64) {
        self.standing.had.update(|had| had + weighed(ran_ns, self.weight));
        self.place();
    }
}

impl<T: Thread> Lane<T> {
    fn new(level: Rc<Level<T>>, cpus: CpuSet, parent: Option<Rc<Self>>) -> Self {
        let standing = parent.as_ref().map(|parent| parent.start.clone()).unwrap_or_default();
        let (runnable, load, added_load, floor, start, offsets, threads, parts) = Default::default();
        Self { level, cpus, parent, standing, runnable, load, added_load, floor, start, offsets, threads, parts }
    }

    #[inline]
    fn as_part(&self) -> Option<Side<'_, T>> {
        let lane = self.parent.as_deref()?;
        let (own, all, whole) = (self.load.get(), self.level.load.get(), self.level.weight.get());
        let weight = if own == all || own == 0 { whole } else { (whole * own / all).max(LEAST_WEIGHT) };
        Some(Side { lane, standing: &self.standing, weight, part: Some(self) })
    }

    /// One of its own now adds this much to its load. The parts in other lanes follow when their threads next run.
    #[inline]
    fn set_load(&self, added: &Cell<u64>, weight: u64) {
        let old = added.replace(weight);
        [&self.load, &self.level.load].iter().for_each(|load| load.update(|load| load + weight - old));
        if let Some(Side { lane, weight, .. }) = self.as_part() {
            lane.set_load(&self.added_load, if self.load.get() == 0 { 0 } else { weight });
        }
    }

    /// One of its threads, and then the parts that stand for it in the groups above.
    #[inline]
    fn sides<'a>(&'a self, claim: &'a Claim<T>) -> impl Iterator<Item = Side<'a, T>> {
        core::iter::successors(Some(self.side(claim)), |side| side.lane.as_part())
    }

    #[inline]
    fn side<'a>(&'a self, claim: &'a Claim<T>) -> Side<'a, T> {
        Side { lane: self, standing: &claim.standing, weight: claim.weight.get(), part: None }
    }

    #[inline]
    fn has_waiting(&self) -> bool {
        !self.threads.borrow().is_empty() || !self.parts.borrow().is_empty()
    }

    /// The least that any that waits has had, apart from one child, and which part that is. With none, it is the first thread.
    #[inline]
    fn least(&self, except: Option<&Lane<T>>) -> Option<(Place, Option<usize>)> {
        let (threads, parts) = (self.threads.borrow(), self.parts.borrow());
        let thread = threads.front().map(|task| (self.side(task.claim()).place(), None));
        let others =
            parts.iter().enumerate().filter(|(_, it)| !except.is_some_and(|own| Rc::ptr_eq(&own.level, &it.level)));
        let parts = others.filter_map(|(at, part)| Some((part.as_part()?.place(), Some(at))));
        thread.into_iter().chain(parts).min_by_key(|(place, _)| place.had)
    }

    /// But not past the first that waits.
    #[inline]
    fn raise_floor(&self, to: Had) {
        if to > self.floor.get() {
            let to = self.least(None).map_or(to, |(least, _)| least.had.min(to));
            self.floor.update(|floor| floor.max(to));
        }
    }

    #[inline]
    fn rank(&self, had: Had, cpu: u32) -> Had {
        had + self.offsets.on(cpu).get()
    }

    /// Moves the lane so that its first is near a CPU's floor, and returns that one's rank.
    #[inline]
    fn rank_first(&self, first: Place, cpu: u32) -> Had {
        let rank = Place { had: self.rank(first.had, cpu), ..first }.near(self.level.floors.on(cpu).get());
        self.offsets.on(cpu).set(rank - first.had);
        rank
    }

    /// Whether one of its own has had far more than its share of a CPU, beside a rival in that lane.
    #[inline]
    fn is_far_ahead(&self, own: Place, (lane, rival): (&Self, Place), cpu: u32) -> bool {
        let lag = own.lag.min(rival.lag);
        // One that has slept long starts from the floors, and must not count as ahead for what the rival is owed.
        if core::ptr::eq(self, lane) {
            return own.had > self.floor.get().max(rival.had + lag);
        }
        self.rank(own.had, cpu) > lane.rank(rival.had, cpu).max(self.level.floors.on(cpu).get()) + lag
    }

    /// One of its own is given one of these CPUs.
    #[inline]
    fn note_chosen(&self, chosen: Place, cpus: CpuSet) {
        self.raise_floor(chosen.had);
        let lanes = self.level.waiting.borrow();
        let others = lanes.iter().filter(|lane| lane.cpus != self.cpus && lane.cpus.meets(cpus));
        let rivals: SmallVec<[_; 4]> = others.filter_map(|lane| Some((lane, lane.least(None)?.0))).collect();
        for cpu in cpus.iter() {
            let ranks = rivals.iter().filter(|it| it.0.cpus.has(cpu)).map(|(lane, first)| lane.rank_first(*first, cpu));
            let least = ranks.fold(self.rank_first(Place { had: self.floor.get(), ..chosen }, cpu), Had::min);
            self.level.floors.on(cpu).update(|floor| floor.max(least));
        }
    }

    /// Call it before one more waits in it.
    #[inline]
    fn list(self: &Rc<Self>) {
        if !self.has_waiting() {
            self.level.waiting.borrow_mut().push(self.clone());
            if let Some(parent) = &self.parent {
                parent.list();
                parent.parts.borrow_mut().push(self.clone());
            }
        }
    }

    /// Call it after one fewer does.
    #[inline]
    fn unlist(self: &Rc<Self>) {
        if !self.has_waiting() {
            self.level.waiting.borrow_mut().retain(|lane| !Rc::ptr_eq(lane, self));
            if let Some(parent) = &self.parent {
                parent.parts.borrow_mut().retain(|part| !Rc::ptr_eq(part, self));
                parent.unlist();
            }
        }
    }

    fn all_waiting(&self, holds: &mut impl FnMut(&Rc<T>) -> bool) -> bool {
        self.threads.borrow().iter().all(&mut *holds) && self.parts.borrow().iter().all(|part| part.all_waiting(holds))
    }
}

/// A thread's claim on the CPUs.
pub struct Claim<T> {
    weight: Cell<u64>,
    standing: Standing,
    /// Where it last competed.
    lane: RefCell<Option<Rc<Lane<T>>>>,
    /// To its lane. It is zero unless the thread has a CPU or wants one.
    added_load: Cell<u64>,
    /// While it has a CPU: the parts that won that, and until when they and it have been charged.
    payers: RefCell<SmallVec<[Rc<Lane<T>>; 4]>>,
    charged_until_ns: Cell<Option<u64>>,
}

impl<T> Default for Claim<T> {
    fn default() -> Self {
        Self {
            weight: Cell::new(USUAL_WEIGHT),
            standing: Standing::default(),
            lane: RefCell::new(None),
            added_load: Cell::new(0),
            payers: RefCell::default(),
            charged_until_ns: Cell::new(None),
        }
    }
}

impl<T: Thread> Claim<T> {
    /// For a thread that this one's makes. Threads that each start the next then gain nothing by it.
    pub(crate) fn for_child(&self) -> Self {
        Self {
            weight: self.weight.clone(),
            standing: self.standing.clone(),
            lane: self.lane.clone(),
            ..Self::default()
        }
    }

    /// Returns whether its weight has risen.
    pub(crate) fn set_nice(&self, nice: i32) -> bool {
        let weight = weight_of(nice);
        weight > self.weight.replace(weight)
    }

    pub fn is_nicer_than(&self, other: &Self) -> bool {
        self.weight.get() < other.weight.get()
    }

    #[inline]
    fn lane(&self) -> Rc<Lane<T>> {
        self.lane.borrow().clone().expect("it has been runnable")
    }

    /// The CPUs for which it competes.
    #[inline]
    pub(crate) fn cpus(&self) -> CpuSet {
        self.lane.borrow().as_ref().map_or_else(CpuSet::default, |lane| lane.cpus)
    }

    #[inline]
    pub(crate) fn charge(&self, ran_ns: u64) {
        self.lane().side(self).charge(ran_ns);
        self.payers.borrow().iter().filter_map(|part| part.as_part()).for_each(|side| side.charge(ran_ns));
    }

    #[inline]
    pub(crate) fn begin_slice(&self, now_ns: u64) {
        self.charged_until_ns.set(Some(now_ns));
    }

    /// Charges its slice so far, if it has one. That rounds, so it must not depend on where a turn ends.
    #[inline]
    pub(crate) fn settle(&self, now_ns: u64) {
        if let Some(until_ns) = self.charged_until_ns.get().filter(|until_ns| *until_ns < now_ns) {
            self.begin_slice(now_ns);
            self.charge(now_ns - until_ns);
        }
    }

    #[inline]
    pub(crate) fn end_slice(&self, now_ns: u64) {
        self.settle(now_ns);
        self.charged_until_ns.set(None);
    }

    /// Its thread no longer competes.
    #[inline]
    pub(crate) fn withdraw(&self) {
        if self.added_load.get() > 0 {
            let own = self.lane();
            own.sides(self).for_each(|side| side.lane.runnable.update(|count| count - 1));
            own.set_load(&self.added_load, 0);
        }
    }

    /// The CPUs on which it would not go before one that waits and has had far less.
    #[inline]
    pub(crate) fn fair_cpus(&self) -> CpuSet {
        let own = self.lane();
        let mut cpus = own.cpus;
        for side in own.sides(self) {
            let place = side.place();
            for lane in side.lane.level.waiting.borrow().iter().filter(|lane| lane.cpus.meets(own.cpus)) {
                let Some((rival, _)) = lane.least(side.part) else { continue };
                let first = lane.least(None).map_or(rival, |(first, _)| first);
                for cpu in (cpus & lane.cpus).iter() {
                    lane.rank_first(first, cpu);
                    if side.lane.is_far_ahead(place, (lane, rival), cpu) {
                        cpus = cpus.without(CpuSet::only(cpu));
                    }
                }
            }
        }
        cpus
    }

    /// Whether it has had far more than its share of a CPU beside a rival. They are compared in the group where their paths part.
    pub(crate) fn is_far_ahead(&self, rival: &Self, cpu: u32) -> bool {
        let (own, rivals) = (self.lane(), rival.lane());
        own.sides(self)
            .find_map(|side| {
                let other = rivals.sides(rival).find(|other| Rc::ptr_eq(&other.lane.level, &side.lane.level))?;
                Some(side.lane.is_far_ahead(side.place(), (other.lane, other.place()), cpu))
            })
            .unwrap_or(false)
    }

    /// It gets one of these CPUs out of turn. The floors rise all the same: one that was asleep would otherwise seem to be
    /// owed all the time that such threads have had.
    #[inline]
    pub(crate) fn note_preferred(&self, cpus: CpuSet) {
        let own = self.lane();
        own.sides(self).for_each(|side| side.lane.note_chosen(side.place(), cpus));
        let lanes = core::iter::successors(Some(&own), |lane| lane.parent.as_ref());
        self.payers.replace(lanes.filter(|lane| lane.parent.is_some()).cloned().collect());
    }

    /// Has a thread that yields come behind the others of its group, apart from those that are far nicer.
    pub(crate) fn put_behind(&self) {
        let own = self.lane();
        let lanes = own.level.waiting.borrow();
        let last_of = |lane: &Rc<Lane<T>>| {
            let cpu = (lane.cpus & own.cpus).iter().next()?;
            Some(lane.rank(lane.threads.borrow().back()?.claim().standing.had.get(), cpu) - own.rank(0, cpu))
        };
        if let Some(last) = lanes.iter().filter_map(last_of).max() {
            self.standing.had.update(|had| last.clamp(had, had + Had::from(MOST_LAG_NS)));
        }
    }
}

/// All that compete in one member.
pub(crate) struct Shares<T> {
    root: Rivals<T>,
    /// How often no thread has wanted a CPU.
    idle_spells: u64,
}

impl<T> Default for Shares<T> {
    fn default() -> Self {
        Self { root: Rivals::default(), idle_spells: 0 }
    }
}

impl<T: Thread> Shares<T> {
    /// No thread wants a CPU, so nobody is owed anything.
    #[inline]
    pub(crate) fn note_idle(&mut self) {
        self.idle_spells += 1;
    }

    #[inline]
    fn level_of<'a>(&'a self, group: Option<&'a T::Group>) -> &'a Rc<Level<T>> {
        &group.map_or(&self.root, Group::rivals).0
    }

    fn lane_of(&self, group: Option<&T::Group>, cpus: CpuSet) -> Rc<Lane<T>> {
        let level = self.level_of(group);
        let mut lanes = level.lanes.borrow_mut();
        if lanes.len() > MOST_KEPT_LANES && !lanes.contains_key(&cpus.0) {
            lanes.retain(|_, lane| Rc::strong_count(lane) > 1);
        }
        let make = || Rc::new(Lane::new(level.clone(), cpus, group.map(|it| self.lane_of(it.parent(), cpus))));
        lanes.entry(cpus.0).or_insert_with(make).clone()
    }

    /// A thread has given up a CPU and wants none. Where no rival waits for that one, it and its groups owe nothing.
    #[inline]
    pub(crate) fn leave(&self, claim: &Claim<T>, cpu: u32) {
        for side in claim.lane().sides(claim) {
            let (lane, had) = (side.lane, side.place().had);
            if !lane.level.waiting.borrow().iter().any(|other| other.cpus.has(cpu)) {
                lane.raise_floor(had);
                lane.level.floors.on(cpu).update(|floor| floor.max(lane.rank(had, cpu)));
            }
            // The next new one need not be as light.
            let lead = (side.standing.had.get() - lane.floor.get()).clamp(0, side.lag()) as u64;
            let start = lane.floor.get() + Had::from(lead * side.weight.min(USUAL_WEIGHT) / USUAL_WEIGHT);
            lane.start.raise(start, self.idle_spells);
        }
        claim.withdraw();
    }

    /// Whether a thread's lane is the one for its present group and CPUs.
    #[inline]
    pub(crate) fn is_in_place(&self, task: &T) -> bool {
        let (lane, group) = (task.claim().lane.borrow(), task.group());
        lane.as_ref()
            .is_some_and(|it| it.cpus == task.allowed_cpus() && Rc::ptr_eq(&it.level, self.level_of(group.as_deref())))
    }

    /// Has a thread that is in no lane's queue compete. If it has moved, it takes its lead along.
    #[inline]
    pub(crate) fn join(&self, task: &T, is_new: bool) {
        let (claim, mut lead) = (task.claim(), 0);
        if !self.is_in_place(task) {
            claim.withdraw();
            let old = claim.lane.replace(Some(self.lane_of(task.group().as_deref(), task.allowed_cpus())));
            lead = old.map_or(0, |old| claim.standing.at_least(old.floor.get(), self.idle_spells) - old.floor.get());
            claim.standing.had.set(0);
        }
        let own = claim.lane();
        if claim.added_load.get() == 0 {
            for Side { lane, standing, part, .. } in own.sides(claim) {
                if part.is_none_or(|part| part.runnable.get() == 1) {
                    let floors = lane.cpus.iter().map(|cpu| lane.level.floors.on(cpu).get() - lane.rank(0, cpu));
                    lane.raise_floor(floors.fold(0, Had::max));
                    standing.raise(lane.floor.get() + core::mem::take(&mut lead), self.idle_spells);
                }
                lane.runnable.update(|count| count + 1);
            }
        }
        own.set_load(&claim.added_load, claim.weight.get());
        if is_new {
            claim.standing.had.update(|had| own.start.at_least(had, self.idle_spells));
        }
        own.side(claim).place();
    }

    /// Has a thread that has joined wait for its turn.
    #[inline]
    pub(crate) fn push(&self, task: Rc<T>) {
        let lane = task.claim().lane();
        lane.list();
        let mut threads = lane.threads.borrow_mut();
        let place = threads.partition_point(|other| other.claim().standing.had <= task.claim().standing.had);
        threads.insert(place, task);
    }

    /// Takes a thread out, if it waits for its turn.
    pub(crate) fn remove(&self, task: &T) -> Option<Rc<T>> {
        let lane = task.claim().lane.borrow().clone()?;
        let at = lane.threads.borrow().iter().rposition(|other| core::ptr::eq(&**other, task))?;
        let task = lane.threads.borrow_mut().remove(at);
        lane.unlist();
        task
    }

    /// The thread whose turn it is on one of the free CPUs.
    ///
    /// A child that wins chooses afresh among all its lanes, so that its own weights hold across them. The part that won pays.
    #[inline]
    pub(crate) fn pop(&self, cpu: u32, free: CpuSet) -> Option<Rc<T>> {
        let mut payers = SmallVec::<[Rc<Lane<T>>; 4]>::new();
        loop {
            let lanes = payers.last().map_or(&self.root.0, |part| &part.level).waiting.borrow();
            let firsts = lanes.iter().filter(|lane| lane.cpus.has(cpu)).filter_map(|it| Some((it, it.least(None)?)));
            let (lane, (first, part)) = firsts.min_by_key(|(lane, (first, _))| lane.rank_first(*first, cpu))?;
            let lane = lane.clone();
            drop(lanes);
            lane.note_chosen(first, free & lane.cpus);
            let Some(at) = part else {
                let task = lane.threads.borrow_mut().pop_front()?;
                lane.unlist();
                task.claim().payers.replace(payers);
                return Some(task);
            };
            payers.push(lane.parts.borrow()[at].clone());
        }
    }

    /// The CPUs for which any thread waits its turn.
    #[inline]
    pub(crate) fn wanted_cpus(&self) -> CpuSet {
        CpuSet(self.root.0.waiting.borrow().iter().fold(0, |all, lane| all | lane.cpus.0))
    }

    /// Those of these CPUs that no thread waits for, unless it could have any of them.
    #[inline]
    pub(crate) fn spare_cpus(&self, cpus: CpuSet) -> CpuSet {
        let lanes = self.root.0.waiting.borrow();
        lanes.iter().filter(|lane| lane.cpus & cpus != cpus).fold(cpus, |spare, lane| spare.without(lane.cpus))
    }

    pub(crate) fn all_waiting(&self, mut holds: impl FnMut(&Rc<T>) -> bool) -> bool {
        self.root.0.waiting.borrow().iter().all(|lane| lane.all_waiting(&mut holds))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weights_are_within_a_few_percent_of_linuxs() {
        for (nice, on_linux) in [(-20, 88_761), (-5, 3121), (0, 1024), (1, 820), (10, 110), (19, 15), (25, 3)] {
            assert!(weight_of(nice).abs_diff(on_linux) <= on_linux / 50 + 1, "{nice}");
        }
    }
}
