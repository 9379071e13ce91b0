//! Moving episodes from the queue to hosts. [`lockstep_placing`] says whose turn it is and where there is room.

mod boot;
mod finishing;
mod giving_way;
mod last_wave;
mod replicas;
mod round;
mod step;
#[cfg(test)]
mod tests;
mod turns;

pub use finishing::keep_finishing;

use super::leader::Leader;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::time::Instant;
use turns::Next;

/// While a round leaves some batches out or holds launches back, there is one at least this often.
const ROUND_GAP: Duration = Duration::from_millis(10);

/// Rounds are followed by rests this many times as long, so that on a busy farm each serves many events.
const REST_FACTOR: u32 = 9;
/// Timers are no finer than the first, so shorter rests add up. The second is all that a free run slot waits.
const RESTS: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(4)];

/// Holds a round whenever there may be new work or new room.
pub async fn keep_placing(leader: &Arc<Leader>) -> Infallible {
    let mut rested = Instant::now();
    loop {
        let began = Instant::now();
        let next = {
            let farm = &mut *leader.farm();
            #[cfg(test)]
            farm.check_plan();
            turns::hold_round(leader, farm)
        };
        let now = Instant::now();
        rested = (rested.max(now) + (now - began) * REST_FACTOR).min(now + RESTS[1]);
        if rested >= now + RESTS[0] && next != Next::AtOnce {
            tokio::time::sleep_until(rested).await;
        } else {
            tokio::task::yield_now().await;
        }
        tokio::select! {
            () = leader.replan.notified() => {}
            () = std::future::ready(()), if next == Next::AtOnce => {}
            () = tokio::time::sleep(ROUND_GAP), if next == Next::Soon => {}
        }
    }
}
