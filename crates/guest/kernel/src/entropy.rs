//! The kernel's one source of random bytes. The agent seeds it at each boot and at each fork.

use crate::{prelude::*, sched::surcharge};
use rand_chacha::{
    ChaCha12Rng,
    rand_core::{RngCore, SeedableRng},
};

static GENERATOR: Global<RefCell<Option<ChaCha12Rng>>> = Global::new(RefCell::new(None));

pub fn seed(seed: [u8; 32]) {
    GENERATOR.replace(Some(ChaCha12Rng::from_seed(seed)));
}

pub fn fill(bytes: &mut [u8]) {
    GENERATOR.borrow_mut().as_mut().expect("booting seeds the generator").fill_bytes(bytes);
}

/// A random integer or array.
pub fn random<T: FromBytes + IntoBytes>() -> T {
    let mut value = T::new_zeroed();
    fill(value.as_mut_bytes());
    value
}

/// Fills what is left of a program's buffer.
pub fn write_to(to: &mut Writer) -> Result {
    let mut block = [0; 256];
    to.await_room(usize::MAX);
    to.generate(usize::MAX, |to, len| {
        let block = &mut block[..len.min(256)];
        fill(block);
        surcharge::add(block.len() as u64 * surcharge::RANDOM_BYTE_NS);
        to.write(block)
    })
}

/// A random number under `bound`, which is small enough for the bias not to matter.
pub fn below(bound: u64) -> u64 {
    random::<u64>() % bound
}

/// Draws whether something happens that does so this often in a million times.
pub fn happens(share_ppm: u32) -> bool {
    share_ppm > 0 && below(1_000_000) < share_ppm.into()
}
