//! Which episode runs next, and where.

mod backoff;
mod boot;
mod demands;
mod fairness;
mod fitness;
mod last_wave;
mod plan;
mod refusal;
mod replicas;
mod room;
mod round;
#[cfg(test)]
mod tests;
mod warmth;

pub use backoff::Backoff;
pub use demands::{Demands, Kind};
pub use fairness::Served;
pub use fitness::Fitness;
pub use replicas::take_recording;
pub use room::{Demand, Offer};
pub use warmth::Warmth;

use super::Leader;
use std::{convert::Infallible, sync::Arc};

/// Holds a round whenever there may be new work or new room.
pub async fn keep_placing(leader: &Arc<Leader>) -> Infallible {
    loop {
        round::hold(leader, &mut leader.farm());
        // Reports that have already arrived are then served by one round.
        tokio::task::yield_now().await;
        leader.replan.notified().await;
    }
}
