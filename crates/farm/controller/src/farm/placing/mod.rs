//! Which episode runs next, and where.

mod boot;
mod demands;
mod last_wave;
mod plan;
mod replicas;
mod room;
mod round;
mod warmth;

pub use demands::{Demands, Kind};
pub use plan::too_few_hosts;
pub use replicas::take_recording;
pub use room::{Demand, Offer, Refusal};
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
