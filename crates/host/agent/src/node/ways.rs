//! Which way a moving shard's snapshot takes. It comes straight from its old host, unless that fails, or is too slow for a
//! drain's deadline and the way through the leader is faster.

use lockstep_api::{ErrorKind, Result};
use std::{pin::pin, time::Duration};
use tokio::time::{Instant, sleep};

/// A way's pace is measured over at least so long.
const SAMPLE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Direct,
    Relayed,
}

#[derive(Clone, Copy)]
pub struct Deadline {
    pub by: Option<Instant>,
    /// Another host should be tried if neither way is fast enough.
    pub may_give_up: bool,
}

impl Deadline {
    fn left_s(self) -> f64 {
        self.by.map_or(f64::INFINITY, |by| (by - Instant::now()).as_secs_f64())
    }
}

/// Runs one way, or both while it compares them, and says which has brought all the bytes.
///
/// `direct` gives `false` if it has failed. `arrived` says how many bytes a way has brought so far.
pub async fn fetch(
    bytes: u64,
    deadline: Deadline,
    direct: impl Future<Output = Result<bool>>,
    relayed: impl Future<Output = Result<()>>,
    arrived: impl Fn(Way) -> u64,
) -> Result<Way> {
    let needs_s = |way, since: Instant, before: u64| {
        let now = arrived(way);
        bytes.saturating_sub(now).max(1) as f64 * since.elapsed().as_secs_f64() / now.saturating_sub(before) as f64
    };
    // Boxes, so that the way that has lost can be dropped.
    let (mut direct, mut relayed, began) = (Box::pin(direct), Box::pin(relayed), Instant::now());
    let is_late = pin!(async {
        loop {
            sleep(SAMPLE).await;
            // The rest is for the restore, and for the shards that wait for this one.
            if needs_s(Way::Direct, began, 0) > deadline.left_s() / 2.0 {
                break;
            }
        }
    });
    tokio::select! {
        is_whole = &mut direct => return if is_whole? { Ok(Way::Direct) } else { relayed.await.map(|()| Way::Relayed) },
        () = is_late => {}
    }
    let (alone_s, since, before) = (needs_s(Way::Direct, began, 0), Instant::now(), arrived(Way::Direct));
    let [direct_s, relayed_s] = tokio::select! {
        is_whole = &mut direct => return if is_whole? { Ok(Way::Direct) } else { relayed.await.map(|()| Way::Relayed) },
        whole = &mut relayed => return match whole {
            Ok(()) => Ok(Way::Relayed),
            Err(error) => direct.await?.then_some(Way::Direct).ok_or(error),
        },
        () = sleep(SAMPLE) => [needs_s(Way::Direct, since, before), needs_s(Way::Relayed, since, 0)],
    };
    let too_slow = || ErrorKind::Unavailable.because("its snapshot comes too slowly for the drain's deadline");
    if deadline.may_give_up && alone_s.min(direct_s).min(relayed_s) > deadline.left_s() + SAMPLE.as_secs_f64() {
        Err(too_slow())
    } else if relayed_s < direct_s.min(alone_s) {
        drop(direct);
        relayed.await.map(|()| Way::Relayed)
    } else {
        drop(relayed);
        direct.await?.then_some(Way::Direct).ok_or_else(too_slow)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;
    use std::cell::Cell;

    /// Fetches 120 bytes at these bytes a second. Gives the way, the seconds, and whether it asked the leader.
    async fn fetch_at(paces: [u64; 2], left_s: Option<u64>, may_give_up: bool) -> (Option<Way>, u64, bool) {
        let (arrived, began) = ([Cell::new(0), Cell::new(0)], Instant::now());
        let bring = async |way: Way| {
            while arrived[way as usize].get() < 120 {
                sleep(Duration::from_secs(1) / paces[way as usize] as u32).await;
                arrived[way as usize].update(|bytes| bytes + 1);
            }
        };
        let deadline = Deadline { by: left_s.map(|left_s| began + Duration::from_secs(left_s)), may_give_up };
        let (direct, relayed) = (bring(Way::Direct).map(|()| Ok(true)), bring(Way::Relayed).map(Ok));
        let way = fetch(120, deadline, direct, relayed, |way| arrived[way as usize].get()).await;
        (way.ok(), began.elapsed().as_secs(), arrived[1].get() > 0)
    }

    #[tokio::test(start_paused = true)]
    async fn a_snapshot_takes_the_way_that_meets_the_deadline() {
        assert_eq!(fetch_at([10, 100], Some(30), true).await, (Some(Way::Direct), 12, false));
        assert_eq!(fetch_at([2, 100], None, true).await, (Some(Way::Direct), 60, false));
        assert_eq!(fetch_at([2, 100], Some(30), true).await, (Some(Way::Relayed), 3, true));
        assert_eq!(fetch_at([2, 10], Some(30), true).await, (Some(Way::Relayed), 14, true));
        assert_eq!(fetch_at([5, 2], Some(30), true).await, (Some(Way::Direct), 24, true));
    }

    #[tokio::test(start_paused = true)]
    async fn a_host_that_no_way_reaches_in_time_is_given_up_once() {
        assert_eq!(fetch_at([2, 2], Some(30), true).await, (None, 4, true));
        assert_eq!(fetch_at([2, 1], Some(30), false).await, (Some(Way::Direct), 60, true));
    }
}
