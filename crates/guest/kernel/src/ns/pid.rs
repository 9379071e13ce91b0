//! PID namespaces: the tables that name threads.
//!
//! A thread has a *number* in its own namespace and in each one above. That in the initial namespace is its *id*, by
//! which the kernel knows it. Programs see only numbers, so each call translates on the way in and out.

use super::Identity;
use crate::{prelude::*, process::Process};
use smallvec::SmallVec;

/// The first process of a namespace. In the initial one, it is the kernel.
pub const INIT_PID: u32 = 1;
const MAX_LEVEL: usize = 32;
/// The ids that are [given out aside](Count::Aside) begin after this.
const LAST_BEFORE_ASIDE: u32 = 20_000;

/// Which count gives a thread its id.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Count {
    Usual,
    /// For what runs in only some of a container's starts, and must not change the others' ids.
    Aside,
}

#[derive(Default)]
pub struct PidNamespace {
    pub(super) identity: Identity,
    parent: Option<Rc<Self>>,
    level: usize,
    taken: RefCell<BTreeMap<u32, Weak<Numbers>>>,
    last_number: Cell<u32>,
    /// Where the numbers go on once the first has been given out.
    resume_after: Cell<u32>,
    last_aside: Cell<Option<u32>>,
    thread_count: Cell<usize>,
    /// Its first process has ended, so no other can be born here.
    pub is_closed: Cell<bool>,
}

/// Keeps a thread's numbers from being used again, and lets them be translated after it has gone.
/// The default stands for nobody, whose number is zero.
#[derive(Clone, Default)]
pub struct Pid(Option<Rc<Numbers>>);

struct Numbers {
    namespace: Rc<PidNamespace>,
    /// From the initial namespace down.
    by_level: SmallVec<[u32; 4]>,
    count: Count,
    /// A live thread, or the first thread of a process that has not been reaped.
    thread: RefCell<Option<Rc<Thread>>>,
}

impl PidNamespace {
    /// The member's command is always process 2. The rest go on after `last_id`.
    pub(super) fn initial(last_id: u32) -> Self {
        Self { last_number: INIT_PID.into(), resume_after: last_id.into(), ..Self::default() }
    }

    pub(super) fn last_number(&self) -> u32 {
        self.last_number.get().max(self.resume_after.get())
    }

    /// Gives out the free numbers from this one on.
    pub fn count_from(&self, number: u32) {
        self.resume_after.take();
        self.last_number.set(number.saturating_sub(1).max(INIT_PID));
    }

    pub(super) fn new_child(self: &Rc<Self>) -> Result<Rc<Self>> {
        let child = Self { parent: Some(self.clone()), level: self.level + 1, ..Self::default() };
        if child.level > MAX_LEVEL { Err(Errno::ENOSPC) } else { Ok(Rc::new(child)) }
    }

    pub(super) fn parent(&self) -> Option<Rc<Self>> {
        self.parent.clone()
    }

    pub fn is_initial(&self) -> bool {
        self.level == 0
    }

    pub fn has_had_init(&self) -> bool {
        self.last_number.get() > 0
    }

    /// Itself, and then those above it.
    pub fn ancestry(&self) -> impl Iterator<Item = &Self> {
        core::iter::successors(Some(self), |namespace| namespace.parent.as_deref())
    }

    /// Whether `other` is this namespace or lies below it.
    pub fn contains(&self, other: &Self) -> bool {
        other.ancestry().any(|above| core::ptr::eq(above, self))
    }

    /// Numbers a thread that is about to be born here.
    pub fn new_pid(self: &Rc<Self>, count: Count) -> Result<Pid> {
        if self.is_closed.get() {
            return Err(Errno::ENOMEM);
        }
        let limit = crate::system::tuned(|it| &it.pid_max) as u32;
        let is_aside = |it: &Self| count == Count::Aside && it.is_initial();
        let last = |it: &Self| match is_aside(it) {
            true => it.last_aside.get().unwrap_or(LAST_BEFORE_ASIDE),
            false => it.last_number.get(),
        };
        let free = |it: &Self| next_id(last(it), limit, |number| it.taken.borrow().contains_key(&number));
        let mut by_level: SmallVec<_> = self.ancestry().map(free).collect::<Option<_>>().ok_or(Errno::EAGAIN)?;
        Ok(Pid(Some(Rc::new_cyclic(|this| {
            for (namespace, &number) in self.ancestry().zip(&by_level) {
                match is_aside(namespace) {
                    true => namespace.last_aside.set(Some(number)),
                    false => namespace.last_number.set(number.max(namespace.resume_after.take())),
                }
                namespace.taken.borrow_mut().insert(number, this.clone());
            }
            by_level.reverse();
            Numbers { namespace: self.clone(), by_level, count, thread: RefCell::default() }
        }))))
    }

    /// Whoever has this number here. It may be a group's or a session's, whose leader has gone.
    pub fn find(&self, number: u32) -> Pid {
        Pid(self.taken.borrow().get(&number).and_then(Weak::upgrade))
    }

    /// The number here of whoever has this id, or zero.
    pub fn number_of(&self, id: u32) -> u32 {
        match self.ancestry().last() {
            Some(initial) if !self.is_initial() => initial.find(id).number_in(self),
            _ => id,
        }
    }

    /// The process that adopts orphans here, unless that is the kernel.
    pub fn init(&self) -> Option<Rc<Process>> {
        Some(self.find(INIT_PID).thread()?.process.clone())
    }

    /// Every process here or below, zombies too, in order of number.
    pub fn processes(&self) -> Vec<Rc<Process>> {
        let taken = self.taken.borrow();
        let threads = taken.values().filter_map(|numbers| Pid(numbers.upgrade()).thread());
        threads.filter(|thread| thread.tid() == thread.process.pid).map(|leader| leader.process.clone()).collect()
    }

    /// How many threads and zombies are here or below.
    pub fn thread_count(&self) -> usize {
        self.thread_count.get()
    }
}

impl Pid {
    pub fn count(&self) -> Count {
        self.0.as_ref().map_or(Count::Usual, |numbers| numbers.count)
    }

    pub fn id(&self) -> u32 {
        self.numbers().first().map_or(0, |&id| id)
    }

    /// Its number in its own namespace.
    pub fn number(&self) -> u32 {
        self.numbers().last().map_or(0, |&number| number)
    }

    /// Zero where it cannot be seen.
    pub fn number_in(&self, viewer: &PidNamespace) -> u32 {
        let is_seen = self.namespace().is_some_and(|own| viewer.contains(own));
        if is_seen { self.numbers()[viewer.level] } else { 0 }
    }

    fn numbers(&self) -> &[u32] {
        self.0.as_ref().map_or(&[], |numbers| &numbers.by_level)
    }

    pub fn namespace(&self) -> Option<&Rc<PidNamespace>> {
        self.0.as_ref().map(|numbers| &numbers.namespace)
    }

    pub fn thread(&self) -> Option<Rc<Thread>> {
        self.0.as_ref()?.thread.borrow().clone()
    }

    /// Makes the numbers name this thread, and keep it, or name none.
    pub fn set_thread(&self, thread: Option<Rc<Thread>>) {
        let Some(numbers) = &self.0 else { return };
        let added = usize::from(thread.is_some());
        let removed = usize::from(numbers.thread.replace(thread).is_some());
        numbers.namespace.ancestry().for_each(|above| above.thread_count.update(|count| count + added - removed));
    }
}

impl PartialEq for Pid {
    fn eq(&self, other: &Self) -> bool {
        self.id() == other.id()
    }
}

impl Drop for Numbers {
    fn drop(&mut self) {
        for namespace in self.namespace.ancestry() {
            namespace.taken.borrow_mut().remove(&self.by_level[namespace.level]);
        }
    }
}

/// Ids go round, so that one is used again as late as possible.
fn next_id(last: u32, limit: u32, is_taken: impl Fn(u32) -> bool) -> Option<u32> {
    (last + 1..limit).chain(INIT_PID + 1..limit).find(|&id| !is_taken(id))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_rise_past_those_that_are_free_or_taken() {
        assert_eq!(next_id(7, 500, |_| false), Some(8));
        assert_eq!(next_id(7, 500, |id| id < 10), Some(10));
    }

    #[test]
    fn ids_go_round_but_never_to_that_of_init() {
        assert_eq!(next_id(499, 500, |_| false), Some(2));
        assert_eq!(next_id(498, 500, |id| id != 5), Some(5));
        assert_eq!(next_id(498, 500, |_| true), None);
    }

    #[test]
    fn a_thread_is_seen_from_above_and_not_from_aside() {
        let initial = Rc::new(PidNamespace::initial(0));
        let (own, sibling) = (initial.new_child().unwrap(), initial.new_child().unwrap());
        let (outer, _neighbour, inner) =
            (initial.new_pid(Count::Usual).unwrap(), sibling.new_pid(Count::Usual), own.new_pid(Count::Usual).unwrap());
        assert_eq!([&initial, &own, &sibling].map(|viewer| inner.number_in(viewer)), [4, 1, 0]);
        assert_eq!([&initial, &own].map(|viewer| viewer.number_of(outer.id())), [2, 0]);
        assert_eq!(own.find(1).id(), 4);
    }

    #[test]
    fn numbers_are_free_once_nothing_holds_them() {
        let initial = Rc::new(PidNamespace::initial(0));
        let own = initial.new_child().unwrap();
        let held = own.new_pid(Count::Usual).unwrap();
        drop(own.new_pid(Count::Usual));
        assert_eq!([1, 2].map(|number| own.find(number).id()), [held.id(), 0]);
        assert_eq!(initial.taken.borrow().len(), 1);
    }
}
