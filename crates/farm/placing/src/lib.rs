//! Whose turn it is for a run slot, and on which hosts. It reads no clock and does no I/O.
//!
//! [`Shares`] and [`Room`] last from one round of placing to the next, and are told only what has changed. So a round
//! costs about as much on a thousand hosts as on ten. [`Demands`] learns how much room each kind of episode takes.
//! A [`Finish`] has all hosts end a batch together, by the [`Paces`] that they have shown.

mod demand;
mod demands;
mod fairness;
mod finish;
mod paces;
mod refusal;
mod room;
mod shares;
#[cfg(test)]
mod simulation;
#[cfg(test)]
mod simulation_of_finishes;
#[cfg(test)]
mod simulation_of_forks;
#[cfg(test)]
mod simulation_of_passing;

pub use demand::Demand;
pub use demands::{Demands, Kind, Size};
pub use fairness::{Claim, Passed, Served, Turns};
pub use finish::{Backlog, Finish, Queued, Relief, Work};
pub use paces::Paces;
pub use refusal::{Refusal, Resource};
pub use room::{Allowed, Hindrance, MOST_IN_TRANSIT, Offer, Room, Urgency, Usage};
pub use shares::{Quota, Shares};

/// Counts one look at a host or a claim, for the simulation.
fn count_step() {
    #[cfg(test)]
    simulation::STEPS.set(simulation::STEPS.get() + 1);
}
