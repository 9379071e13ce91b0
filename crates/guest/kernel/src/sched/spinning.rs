//! Threads that spin until another's store, while each has a CPU.
//!
//! Only one thread's code runs at a time, so the store cannot come while the spinner runs. It is stopped as soon as that is
//! seen, and what it spun is a *spare* charge. A burst that changes what it polls lets it off the rest, from the time of the store.

use super::{Task, charge, cpu, measured::measured, splitting, task::pay_charge};
use crate::{
    mm::AddressSpace,
    place::{Program, Span, Spin},
    prelude::*,
};
use core::result::Result;
use lockstep_platform::Trap;
use smallvec::SmallVec;

/// How long after a store a spinner goes on, and one that counts. Linux can be a hundred times quicker, but each hand-over
/// takes real time, and this keeps an endless series of them to about a tenth of real speed.
const HAND_OVER_NS: u64 = 5_000;
const COUNTING_HAND_OVER_NS: u64 = 20_000;

static WAITERS: Global<RefCell<Vec<Rc<Waiter>>>> = Global::new(RefCell::new(Vec::new()));

struct Waiter {
    task: Rc<Task>,
    space: Rc<AddressSpace>,
    /// What it polls, as that was when it stopped.
    polled: Vec<(Span, SmallVec<[u8; 16]>)>,
    hand_over_ns: u64,
    /// The last part of its charge. Once it is released, how much of that it was let off.
    spare_ns: Cell<u64>,
    is_released: Cell<bool>,
    /// How far into the running burst the store came.
    stored_ns: Cell<Option<u64>>,
}

impl Waiter {
    /// What it polls of this space's memory.
    fn polled_in<'a>(&'a self, space: &'a Rc<AddressSpace>) -> impl Iterator<Item = (Span, &'a [u8])> {
        self.polled.iter().filter_map(move |(span, bytes)| {
            let is_own = Rc::ptr_eq(space, &self.space);
            let address = if is_own { span.address } else { space.alias_of(&self.space, span.address)? };
            Some((Span { address, ..*span }, &bytes[..]))
        })
    }

    fn sees_change(&self, space: &Rc<AddressSpace>) -> bool {
        self.polled_in(space).any(|(span, old)| span.read().is_some_and(|new| *new != *old))
    }

    fn sees_new_store(&self, space: &Rc<AddressSpace>) -> bool {
        self.stored_ns.get().is_none() && self.sees_change(space)
    }
}

/// Whether the running thread could end another's spin. Its burst must then not end unseen.
#[inline]
pub(super) fn is_watched() -> bool {
    let waiters = WAITERS.borrow();
    !waiters.is_empty() && {
        let space = AddressSpace::current();
        waiters.iter().any(|waiter| waiter.polled_in(&space).next().is_some())
    }
}

/// Whether the running burst has made a store that ends a spin, and that has yet to be [noted](note_stores).
pub(super) fn has_new_store() -> bool {
    let space = AddressSpace::current();
    WAITERS.borrow().iter().any(|waiter| waiter.sees_new_store(&space))
}

/// Takes any store that has not been seen before to have come this far into the running burst.
pub(super) fn note_stores(at_ns: u64) {
    let space = AddressSpace::current();
    for waiter in WAITERS.borrow().iter().filter(|it| it.sees_new_store(&space)) {
        waiter.stored_ns.set(Some(at_ns));
    }
}

/// Lets off those whose spins the burst that has just ended may have ended. Says whether there were any.
#[inline]
pub(super) fn release() -> bool {
    let count = WAITERS.borrow().len();
    count > 0 && {
        release_some();
        WAITERS.borrow().len() < count
    }
}

#[cold]
fn release_some() {
    let space = AddressSpace::current();
    WAITERS.borrow_mut().retain(|waiter| {
        let stored_ns = waiter.stored_ns.take();
        if !waiter.sees_change(&space) {
            return true;
        }
        let due_ns = waiter.hand_over_ns + if charge::is_free() { 0 } else { measured(|| stored_ns.unwrap_or(0)) };
        cpu::end_run();
        let owed_ns = waiter.task.charge_ns.get();
        let left_ns = owed_ns.saturating_sub(waiter.spare_ns.get()).max(due_ns);
        waiter.task.charge_ns.set(left_ns);
        waiter.spare_ns.set(owed_ns.saturating_sub(left_ns));
        waiter.is_released.set(true);
        false
    });
}

/// Pays the running thread's charge, of which the last `spare_ns` went on a spin. Says whether another's store ended that.
pub(super) fn wait(program: Program, spin: &Spin, mut spare_ns: u64) -> Result<bool, Trap> {
    let task = &program.thread.task;
    loop {
        let waiter = Rc::new(Waiter {
            task: task.clone(),
            space: AddressSpace::current(),
            polled: spin.polled.iter().filter_map(|span| Some((*span, span.read()?))).collect(),
            hand_over_ns: if spin.counts { COUNTING_HAND_OVER_NS } else { HAND_OVER_NS },
            spare_ns: Cell::new(spare_ns),
            is_released: Cell::new(false),
            stored_ns: Cell::new(None),
        });
        WAITERS.borrow_mut().push(waiter.clone());
        pay_charge(task);
        if !waiter.is_released.get() {
            WAITERS.borrow_mut().retain(|other| !Rc::ptr_eq(other, &waiter));
            // If a signal has come, nothing could let it off after the handler. But rounds that count may have been work.
            if !spin.counts {
                splitting::note_vain_spin();
                task.charge_ns.update(|owed_ns| owed_ns.saturating_sub(spare_ns));
            }
            return Ok(false);
        }
        if !spin.counts || (!task.is_interrupted() && charge::off_the_clock(|| spin.is_left(program))?) {
            return Ok(true);
        }
        // For all we know, its rounds were work.
        spare_ns = waiter.spare_ns.get();
        task.charge_ns.update(|owed_ns| owed_ns + spare_ns);
    }
}
