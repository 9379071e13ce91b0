//! The seed's say in the order of threads and packets.
//!
//! A draw depends only on the seed, its purpose and the reading. So it cannot matter how many were made before it.

use super::clock;
use crate::{entropy, prelude::*};

/// How many wakes in 64 put the woken thread before its waker. Each boot draws one, so that both long runs of one order and
/// quick changes come up. Linux on one CPU has from 12 to 60, by the program.
const PREEMPTION_RATES: [u64; 6] = [2, 8, 16, 32, 40, 56];

static KEY: Global<Cell<u64>> = Global::new(Cell::new(0));

#[derive(Clone, Copy)]
pub enum Draw {
    Preemption,
    Slice,
    /// Which of the threads that have CPUs goes on first.
    Runner,
    /// Which of the free CPUs a thread takes.
    Cpu,
    /// How a short burst is split, and where.
    Cut,
    Split,
    /// At which instruction a loop is left standing.
    Stand,
    /// Which of the threads that compute takes a signal.
    Taker,
    /// The value at which Go's generator is held in a loop that only waits.
    Generator,
    Jitter {
        from: u16,
    },
}

/// Follows each seeding of the kernel's generator.
pub fn reseed() {
    KEY.set(entropy::random());
    super::splitting::renew_credit();
}

/// A number under `bound`.
#[inline]
pub fn below(draw: Draw, bound: u64) -> u64 {
    let purpose = match draw {
        Draw::Preemption => 0,
        Draw::Slice => 1,
        Draw::Runner => 2,
        Draw::Cpu => 3,
        Draw::Cut => u64::MAX,
        Draw::Split => u64::MAX - 1,
        Draw::Stand => u64::MAX - 2,
        Draw::Taker => u64::MAX - 3,
        Draw::Generator => u64::MAX - 4,
        Draw::Jitter { from } => 4 + u64::from(from),
    };
    let bits = scramble(scramble(KEY.get().wrapping_add(purpose)) ^ clock::now());
    ((u128::from(bits) * u128::from(bound)) >> 64) as u64
}

/// Whether a thread that another wakes now runs before its waker.
#[inline]
pub(super) fn preempts() -> bool {
    below(Draw::Preemption, 64) < PREEMPTION_RATES[KEY.get() as usize % PREEMPTION_RATES.len()]
}

/// One of these, and the same until the next seeding.
pub(super) fn of_boot(choices: &[u64]) -> u64 {
    choices[scramble(KEY.get()) as usize % choices.len()]
}

/// SplitMix64's output function.
#[inline]
fn scramble(bits: u64) -> u64 {
    let bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}
