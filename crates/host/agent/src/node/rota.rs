//! Has busy clusters take turns while there are more of them than cores, as at the end of a batch.
//!
//! Those that have run least go first, so all end at about the same time and no core is idle before. A turn lasts
//! seconds, since clusters that shared a core by the host's time slices would have long pauses. Waiting shows on no clock.

use super::{Node, State};
use crate::{Command, Part};
use futures_util::future::join_all;
use lockstep_api::link::PartState;
use std::{cmp::Reverse, convert::Infallible, time::Duration};

const CHECK_EVERY: Duration = Duration::from_millis(100);
/// One that runs keeps its core until it is ahead by this, and by a sixteenth of its time.
const LEAST_TURN: Duration = Duration::from_secs(1);
/// A cluster that uses less of a core can share one.
const BUSY_CORES: f64 = 0.8;

/// A part's place in the rota.
#[derive(Clone, Copy, Default)]
pub struct Turn {
    has_run: Duration,
    is_waiting: bool,
}

impl Turn {
    fn rank(self) -> Duration {
        if self.is_waiting { self.has_run + self.has_run / 16 + LEAST_TURN } else { self.has_run }
    }
}

/// Gives this many cores to the first in rank, and says for each whether that changes anything.
fn deal(turns: &mut [&mut Turn], cores: usize) -> Vec<bool> {
    let mut order = Vec::from_iter(0..turns.len());
    order.sort_by_key(|nth| Reverse(turns[*nth].rank()));
    let waiting = &order[..turns.len().saturating_sub(cores)];
    let changes = |(nth, turn): (usize, &mut &mut Turn)| {
        std::mem::replace(&mut turn.is_waiting, waiting.contains(&nth)) != turn.is_waiting
    };
    turns.iter_mut().enumerate().map(changes).collect()
}

impl State {
    /// The parts that are to pause, and those that are to go on.
    fn next_turns(&mut self, cores: usize) -> [Vec<Part>; 2] {
        let (mut turns, mut parts, mut other_cores) = (Vec::new(), Vec::new(), 0.0);
        for held in self.parts.values_mut() {
            let (is_running, busy_cores) = (held.state == PartState::Running, held.meter.busy_cores().unwrap_or(1.0));
            let (Some(part), true) = (&held.part, held.is_live()) else { continue };
            match &mut held.turn {
                Some(turn) if turn.is_waiting || is_running && busy_cores >= BUSY_CORES => {
                    turn.has_run += if turn.is_waiting { Duration::ZERO } else { CHECK_EVERY };
                    turns.push(turn);
                    parts.push(part);
                }
                _ if is_running => other_cores += busy_cores,
                _ => {}
            }
        }
        let changes = deal(&mut turns, (cores as f64 - other_cores).round().max(1.0) as usize);
        let changed = |to_wait: bool| {
            let chosen = (0..parts.len()).filter(|nth| changes[*nth] && turns[*nth].is_waiting == to_wait);
            chosen.map(|nth| parts[nth].clone()).collect()
        };
        [true, false].map(changed)
    }
}

impl Node {
    pub(super) async fn keep_rota(&self) -> Infallible {
        loop {
            tokio::time::sleep(CHECK_EVERY).await;
            let [to_pause, to_resume] = self.state.lock().next_turns(self.agent.cores);
            // A part that has ended refuses, and needs no turn.
            hand_over(to_pause.iter().map(|part| part.command(Command::Pause))).await;
            hand_over(to_resume.iter().map(|part| part.command(Command::Resume { until_ns: None }))).await;
        }
    }
}

/// A part that is stuck still gets its commands in order, and must not hold up the others.
async fn hand_over(commands: impl IntoIterator<Item: Future>) {
    let _ = tokio::time::timeout(CHECK_EVERY, join_all(commands)).await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_part_that_never_answers_holds_up_no_other() {
        let sent = std::cell::Cell::new(0);
        let command = async |_| {
            sent.set(sent.get() + 1);
            std::future::pending::<()>().await;
        };
        hand_over((0..3).map(command)).await;
        assert_eq!(sent.get(), 3);
    }

    #[test]
    fn ten_equal_clusters_keep_eight_cores_busy_almost_to_the_end() {
        let (mut turns, mut took, mut changes) = (vec![Turn::default(); 10], Duration::ZERO, 0);
        while !turns.is_empty() {
            changes += deal(&mut Vec::from_iter(&mut turns), 8).into_iter().filter(|changed| *changed).count();
            assert_eq!(turns.iter().filter(|turn| !turn.is_waiting).count(), turns.len().min(8));
            turns.iter_mut().filter(|turn| !turn.is_waiting).for_each(|turn| turn.has_run += CHECK_EVERY);
            turns.retain(|turn| turn.has_run < Duration::from_secs(80));
            took += CHECK_EVERY;
        }
        assert!((100..106).contains(&took.as_secs()) && changes < 200, "{took:?}, {changes}");
    }
}
