//! Has busy clusters take turns while there are more of them than cores, as at the end of a batch.
//!
//! Those that seem to have most left to do go first, so all end at about the same time and no core is idle before. A turn lasts
//! seconds, since clusters that shared a core by the host's time slices would have long pauses. Waiting shows on no clock.

use super::{Node, State};
use crate::{Command, Part};
use futures_util::future::join_all;
use lockstep_api::link::PartState;
use std::{convert::Infallible, sync::atomic::Ordering::Relaxed, time::Duration};

const CHECK_EVERY: Duration = Duration::from_millis(100);
/// One that runs keeps its core until it is ahead by this, and by a sixteenth of what it has left.
const LEAST_TURN: Duration = Duration::from_secs(1);
/// A cluster that uses less of a core can share one.
const BUSY_CORES: f64 = 0.8;
/// A cheap spell may be over, and a cluster that waits cannot show that. So none counts as taking less than this share of the median's time.
const LEAST_PACE: f64 = 2.0 / 3.0;

/// A shard's position in the run queue.
#[derive(Clone, Copy, Default)]
pub struct Turn {
    limit_ns: u64,
    clock_ns: Option<u64>,
    /// It has taken this long for this much cluster time.
    has_run: Duration,
    covered: Duration,
    is_waiting: bool,
}

impl Turn {
    pub fn new(limit_ns: u64) -> Self {
        Self { limit_ns, ..Self::default() }
    }

    /// Comes once in each [`CHECK_EVERY`].
    fn note(&mut self, clock_ns: u64) {
        self.covered += Duration::from_nanos(clock_ns.saturating_sub(self.clock_ns.unwrap_or(clock_ns)));
        self.has_run += if self.is_waiting { Duration::ZERO } else { CHECK_EVERY };
        // A copy's gauge reads zero at first.
        self.clock_ns = Some(clock_ns).filter(|clock_ns| *clock_ns > 0);
    }

    /// Its real time for each second of cluster time so far. One that is new counts as running in real time.
    fn pace(self) -> f64 {
        (self.has_run + LEAST_TURN).div_duration_f64(self.covered + LEAST_TURN)
    }

    /// The seconds that it would take to an end.
    fn rank(self, end_ns: u64, median_pace: f64) -> f64 {
        let pace = self.pace().max(LEAST_PACE * median_pace);
        let left = pace * end_ns.min(self.limit_ns).saturating_sub(self.clock_ns.unwrap_or(0)) as f64 / 1e9;
        if self.is_waiting { left } else { left + left / 16.0 + LEAST_TURN.as_secs_f64() }
    }
}

/// When clusters are likely to end, if others have lately passed at `passed_ns`.
fn likely_end_ns(turns: &[&mut Turn], passed_ns: u64) -> u64 {
    let (furthest_ns, usual_ns) =
        (turns.iter().filter_map(|turn| turn.clock_ns).max().unwrap_or(0), passed_ns.saturating_add(passed_ns / 64));
    // Limits are mostly generous, so with no other guide the furthest is taken to be halfway.
    if furthest_ns < usual_ns { usual_ns } else { furthest_ns.saturating_mul(2) }
}

/// Gives this many cores to the highest in rank, and says for each whether that changes anything.
fn deal(turns: &mut [&mut Turn], cores: usize, passed_ns: u64) -> Vec<bool> {
    let (mut order, end_ns) = (Vec::from_iter(0..turns.len()), likely_end_ns(turns, passed_ns));
    order.sort_by(|first, second| turns[*first].pace().total_cmp(&turns[*second].pace()));
    let median_pace = order.get(order.len() / 2).map_or(0.0, |nth| turns[*nth].pace());
    let rank = |nth: &usize| turns[*nth].rank(end_ns, median_pace);
    order.sort_by(|first, second| rank(first).total_cmp(&rank(second)));
    let waiting = &order[..turns.len().saturating_sub(cores)];
    let changes = |(nth, turn): (usize, &mut &mut Turn)| {
        std::mem::replace(&mut turn.is_waiting, waiting.contains(&nth)) != turn.is_waiting
    };
    turns.iter_mut().enumerate().map(changes).collect()
}

impl State {
    /// The shards that are to pause, and those that are to go on.
    fn next_turns(&mut self, cores: usize) -> [Vec<Part>; 2] {
        let (mut turns, mut parts, mut other_cores) = (Vec::new(), Vec::new(), 0.0);
        for held in self.parts.values_mut() {
            let (is_running, busy_cores) = (held.state == PartState::Running, held.meter.busy_cores().unwrap_or(1.0));
            let (Some(part), true) = (&held.part, held.is_live()) else { continue };
            match &mut held.turn {
                Some(turn) if turn.is_waiting || is_running && busy_cores >= BUSY_CORES => {
                    turn.note(part.gauges().clock_ns.load(Relaxed));
                    turns.push(turn);
                    parts.push(part);
                }
                _ if is_running => other_cores += busy_cores,
                _ => {}
            }
        }
        if turns.is_empty() {
            self.passed_ns = 0;
        }
        let changes = deal(&mut turns, (cores as f64 - other_cores).round().max(1.0) as usize, self.passed_ns);
        let changed = |to_wait: bool| {
            let chosen = (0..parts.len()).filter(|nth| changes[*nth] && turns[*nth].is_waiting == to_wait);
            chosen.map(|nth| parts[nth].clone()).collect()
        };
        [true, false].map(changed)
    }
}

impl Node {
    pub(super) async fn share_time(&self) -> Infallible {
        loop {
            tokio::time::sleep(CHECK_EVERY).await;
            let [to_pause, to_resume] = self.state.lock().next_turns(self.agent.cores);
            // A shard that has ended refuses, and needs no turn.
            hand_over(to_pause.iter().map(|part| part.command(Command::Pause))).await;
            hand_over(to_resume.iter().map(|part| part.command(Command::Resume { until_ns: None }))).await;
        }
    }
}

/// A shard that is stuck still gets its commands in order, and must not hold up the others.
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

    /// Runs clusters of nine minutes on eight cores. Each comes with the second at which it starts, and those that it
    /// takes. Gives the seconds for all, and how often one was paused or resumed.
    fn simulate(clusters: &[(u64, u64)]) -> (u64, usize) {
        const END_NS: u64 = 540_000_000_000;
        let mut left = Vec::from_iter(clusters.iter().map(|cluster| (*cluster, 0, Turn::new(u64::MAX))));
        let (mut took, mut changes) = (Duration::ZERO, 0);
        while !left.is_empty() {
            let passed_ns = if left.len() < clusters.len() { END_NS } else { 0 };
            let mut started = Vec::from_iter(left.iter_mut().filter(|((start, _), ..)| *start <= took.as_secs()));
            let mut turns = Vec::from_iter(started.iter_mut().map(|(.., turn)| turn));
            changes += deal(&mut turns, 8, passed_ns).into_iter().filter(|changed| *changed).count();
            assert_eq!(turns.iter().filter(|turn| !turn.is_waiting).count(), turns.len().min(8));
            for ((_, seconds), clock_ns, turn) in started {
                *clock_ns += if turn.is_waiting { 0 } else { END_NS.div_ceil(*seconds * 10) };
                turn.note(*clock_ns);
            }
            left.retain(|(_, clock_ns, _)| *clock_ns < END_NS);
            took += CHECK_EVERY;
        }
        (took.as_secs(), changes)
    }

    #[test]
    fn ten_equal_clusters_keep_eight_cores_busy_almost_to_the_end() {
        let (seconds, changes) = simulate(&[(0, 80); 10]);
        assert!((100..106).contains(&seconds) && changes < 200, "{seconds}, {changes}");
    }

    #[test]
    fn unequal_clusters_end_together_once_one_has_shown_when() {
        let (seconds, _) = simulate(&[[(0, 5)].as_slice(), &[(4, 100); 6], &[(10, 60); 6]].concat());
        assert!((125..130).contains(&seconds), "{seconds}");
    }

    #[test]
    fn one_that_was_quick_when_it_last_ran_is_not_left_waiting() {
        let turn = |has_run, covered, is_waiting| Turn {
            clock_ns: Some(covered * 1_000_000_000),
            has_run: Duration::from_secs(has_run),
            covered: Duration::from_secs(covered),
            is_waiting,
            ..Turn::new(u64::MAX)
        };
        let mut turns = [turn(3, 3, true), turn(60, 15, false), turn(60, 15, false)];
        deal(&mut turns.each_mut(), 2, 0);
        assert!(!turns[0].is_waiting);
    }

    #[test]
    fn a_slow_cluster_keeps_its_core_when_quick_ones_join() {
        let (seconds, _) = simulate(&[[(0, 150)].as_slice(), &[(60, 50); 11]].concat());
        assert!(seconds < 155, "{seconds}");
    }
}
