//! Whose turn it is for a place, and on which hosts. It reads no clock and does no I/O.
//!
//! [`Shares`] and [`Room`] last from one round of placing to the next, and are told only what has changed. So a round
//! costs about as much on a thousand hosts as on ten. [`Demands`] learns how much room each kind of episode takes.

mod demand;
mod demands;
mod fairness;
mod refusal;
mod room;
mod shares;
#[cfg(test)]
mod simulation;
#[cfg(test)]
mod simulation_of_forks;
#[cfg(test)]
mod simulation_of_passing;

pub use demand::Demand;
pub use demands::{Demands, Kind, Size};
pub use fairness::{Claim, Passed, Served, Turns};
pub use refusal::{Refusal, Resource};
pub use room::{Allowed, Hindrance, MOST_IN_TRANSIT, Offer, Room, Urgency, Usage};
pub use shares::{Quota, Shares};

/// Counts one look at a host or a claim, for the simulation.
fn count_step() {
    #[cfg(test)]
    simulation::STEPS.set(simulation::STEPS.get() + 1);
}
