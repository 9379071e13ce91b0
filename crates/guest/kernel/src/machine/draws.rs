//! The numbers of an SDK's `get_random()`. They have a generator of their own, so that no other use of randomness shifts them.

use super::{coverage, outbox};
use crate::{prelude::*, sched::surcharge};
use lockstep_device::FromGuest;
use rand_chacha::{
    ChaCha12Rng,
    rand_core::{RngCore, SeedableRng},
};

/// All three outlast a power loss.
static KEYS: Global<RefCell<Vec<(u64, u64)>>> = Global::new(RefCell::new(Vec::new()));
static COUNT: Global<Cell<u64>> = Global::new(Cell::new(0));
static GENERATOR: Global<RefCell<Option<(u64, ChaCha12Rng)>>> = Global::new(RefCell::new(None));

pub(super) fn set_keys(keys: Vec<(u64, u64)>) {
    KEYS.replace(keys);
}

pub fn draw() -> u64 {
    coverage::note_draw();
    surcharge::add(size_of::<u64>() as u64 * surcharge::RANDOM_BYTE_NS);
    let count = COUNT.replace(COUNT.get() + 1);
    let key = KEYS.borrow().iter().rfind(|(from, _)| *from <= count).map_or(0, |(_, key)| *key);
    if GENERATOR.borrow().as_ref().is_none_or(|(its, _)| *its != key) {
        GENERATOR.replace(Some((key, ChaCha12Rng::seed_from_u64(key))));
        outbox::send(&FromGuest::Draws { count, key });
    }
    GENERATOR.borrow_mut().as_mut().map_or(0, |(_, generator)| generator.next_u64())
}
