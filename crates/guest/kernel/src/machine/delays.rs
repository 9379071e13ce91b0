//! Tells the agent of faults that are held up, and of when they have acted.

use super::outbox;
use crate::{prelude::*, sched::clock};
use lockstep_device::{Delay, FromGuest};

static IS_AWAITED: Global<[Cell<bool>; 2]> = Global::new([const { Cell::new(false) }; 2]);

pub(super) fn begin(delay: Delay) {
    IS_AWAITED[delay as usize].set(true);
    outbox::send(&FromGuest::Awaits(delay));
}

pub(super) fn end(delay: Delay) {
    if IS_AWAITED[delay as usize].take() {
        outbox::send(&FromGuest::Awaited { delay, at_ns: clock::now() });
    }
}
