//! Moving episodes from the queue to hosts. [`lockstep_placing`] says whose turn it is and where there is room.

mod agenda;
mod backoff;
mod boot;
mod counting;
mod fitness;
mod last_wave;
mod plan;
mod replicas;
mod round;
#[cfg(test)]
mod tests;
mod turns;
mod warmth;

pub use agenda::Agenda;
pub use backoff::Backoff;
pub use fitness::Fitness;
pub use plan::Plan;
pub use replicas::take_recording;
pub use warmth::Warmth;

use super::Leader;
use std::{convert::Infallible, sync::Arc, time::Duration};

/// While a round leaves some batches out, there is one at least this often.
const ROTATION_GAP: Duration = Duration::from_millis(10);

/// Holds a round whenever there may be new work or new room.
pub async fn keep_placing(leader: &Arc<Leader>) -> Infallible {
    loop {
        let (is_cut_short, needs_rotation) = {
            let farm = &mut *leader.farm();
            #[cfg(test)]
            farm.check_plan();
            (turns::hold_round(leader, farm), farm.agenda.needs_rotation())
        };
        // Reports that have already arrived are then served by one round.
        tokio::task::yield_now().await;
        tokio::select! {
            () = leader.replan.notified() => {}
            () = std::future::ready(()), if is_cut_short => {}
            () = tokio::time::sleep(ROTATION_GAP), if needs_rotation => {}
        }
    }
}
