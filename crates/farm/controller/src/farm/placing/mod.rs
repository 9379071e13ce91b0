//! Moving episodes from the queue to hosts. [`lockstep_placing`] says whose turn it is and where there is room.

mod boot;
mod last_wave;
mod replicas;
mod round;
#[cfg(test)]
mod tests;
mod turns;

use super::leader::Leader;
use std::{convert::Infallible, sync::Arc, time::Duration};
use turns::Next;

/// While a round leaves some batches out or holds launches back, there is one at least this often.
const ROUND_GAP: Duration = Duration::from_millis(10);

/// Holds a round whenever there may be new work or new room.
pub async fn keep_placing(leader: &Arc<Leader>) -> Infallible {
    loop {
        let next = {
            let farm = &mut *leader.farm();
            #[cfg(test)]
            farm.check_plan();
            turns::hold_round(leader, farm)
        };
        // Reports that have already arrived are then served by one round.
        tokio::task::yield_now().await;
        tokio::select! {
            () = leader.replan.notified() => {}
            () = std::future::ready(()), if next == Next::AtOnce => {}
            () = tokio::time::sleep(ROUND_GAP), if next == Next::Soon => {}
        }
    }
}
