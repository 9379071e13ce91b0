//! Which member takes the next turn, and on what terms. It does no I/O and reads no clock.
//!
//! Members share one core, so they share one clock's worth of computing. The rules keep that from showing: short bursts
//! run whole and on time, and only sustained computing is sliced.

use lockstep_device::{CREEP_NS, NEVER};
use lockstep_episode::limits::MAX_MEMBERS;

/// How far one member's turn may take the clock past another's unserved timer or packet.
pub const LAG_NS: u64 = 50_000;
/// How long a member may run on while others wait, so that its burst is not cut in two.
const BURST_NS: u64 = 500_000;
/// A computing member goes ahead of timers and packets once it has waited this long, so that they cannot starve it.
const PATIENCE_NS: u64 = 2_000_000;

/// What one member wants of the core.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Demand {
    /// Its earliest timer, or the arrival of its oldest unread message.
    pub due_ns: u64,
    /// When its last turn ended, if it was still computing then.
    pub busy_since_ns: Option<u64>,
    /// It has not been idle since it booted.
    pub booting: bool,
}

impl Demand {
    pub const NONE: Self = Self { due_ns: NEVER, busy_since_ns: None, booting: false };

    fn wants_core(self, now_ns: u64) -> bool {
        self.busy_since_ns.is_some() || self.due_ns <= now_ns
    }

    /// The lowest goes first.
    fn rank_ns(self) -> u64 {
        self.due_ns.min(self.busy_since_ns.map_or(NEVER, |since_ns| since_ns + PATIENCE_NS))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turn {
    /// The member's place among the demands.
    pub slot: usize,
    /// Always after the present, so that the member's programs get to run.
    pub limit_ns: u64,
    pub grace_ns: u64,
    pub packet_lag_ns: u64,
    /// The earliest timer of anyone else if they are all idle, and zero if not.
    pub lend_until_ns: u64,
}

/// Chooses a turn. `own_deadline_ns` is the agent's earliest timer.
///
/// With `may_hold` a burst runs on with the clock held. Without, the clock keeps to real time and the others wait.
pub fn choose(
    demands: impl Iterator<Item = Demand> + Clone,
    now_ns: u64,
    own_deadline_ns: u64,
    may_hold: bool,
) -> Option<Turn> {
    let wanting = demands.clone().enumerate().filter(|(_, demand)| demand.wants_core(now_ns));
    let (slot, chosen) = wanting.min_by_key(|(_, demand)| demand.rank_ns())?;
    let (mut others_due_ns, mut others_busy) = (own_deadline_ns, false);
    for (_, other) in demands.enumerate().filter(|(other, _)| *other != slot) {
        others_due_ns = others_due_ns.min(other.due_ns);
        others_busy |= other.wants_core(now_ns);
    }
    // A member that was cut short and now finds a queue is part of an overload. Short turns would only deepen it.
    // A boot is no burst: a held clock would give members that boot together the same first readings.
    let is_burst = !chosen.booting && (chosen.busy_since_ns.is_none() || others_due_ns <= now_ns);
    let (grace_ns, room_ns, packet_lag_ns) = match (is_burst, may_hold) {
        (true, true) => (BURST_NS, CREEP_NS, LAG_NS),
        (true, false) => (0, BURST_NS, BURST_NS),
        (false, _) => (0, LAG_NS, LAG_NS),
    };
    let limit_ns = others_due_ns.saturating_add(LAG_NS).max(now_ns + room_ns);
    Some(Turn { slot, limit_ns, grace_ns, packet_lag_ns, lend_until_ns: if others_busy { 0 } else { others_due_ns } })
}

/// Lowers a limit by under 256 ns, to one that is this member's alone.
///
/// A program that reads the clock at its limit gets the limit itself, and hosts often grant the same one. Members that
/// boot together would then seed their random numbers alike.
pub fn own_limit_ns(limit_ns: u64, member: u16) -> u64 {
    const _: () = assert!(MAX_MEMBERS <= 256);
    limit_ns.saturating_sub(limit_ns.wrapping_sub(member.into()) % 256)
}

/// Notices turns that keep the clock all but still. Only a lying kernel has those, and its episode would never end.
#[derive(Default)]
pub struct Progress {
    turns: u64,
    since_ns: u64,
}

impl Progress {
    /// Counts a turn. The most members, all running on grace, still gain ten times the least that is asked for here.
    pub fn is_stalled(&mut self, now_ns: u64) -> bool {
        const TURNS: u64 = 1 << 15;
        const LEAST_NS_A_TURN: u64 = LAG_NS / MAX_MEMBERS as u64 / 10;
        self.turns += 1;
        self.turns.is_multiple_of(TURNS)
            && now_ns - std::mem::replace(&mut self.since_ns, now_ns) < TURNS * LEAST_NS_A_TURN
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    const NOW_NS: u64 = 10_000_000;

    fn asleep(due_ns: u64) -> Demand {
        Demand { due_ns, busy_since_ns: None, booting: false }
    }

    fn computing(since_ns: u64) -> Demand {
        Demand { due_ns: NEVER, busy_since_ns: Some(since_ns), booting: false }
    }

    fn turn(demands: &[Demand]) -> Option<Turn> {
        choose(demands.iter().copied(), NOW_NS, NEVER, true)
    }

    #[test]
    fn a_due_timer_goes_before_computing_and_gets_grace() {
        let expected = Turn { slot: 1, limit_ns: NEVER, grace_ns: BURST_NS, packet_lag_ns: LAG_NS, lend_until_ns: 0 };
        assert_eq!(turn(&[computing(NOW_NS - 1_000_000), asleep(NOW_NS)]), Some(expected));
    }

    #[test]
    fn computing_goes_round_robin_and_cannot_be_starved() {
        assert_eq!(turn(&[computing(NOW_NS), computing(NOW_NS - 5)]).unwrap().slot, 1);
        let starved = turn(&[asleep(NOW_NS), computing(NOW_NS - PATIENCE_NS - 1)]).unwrap();
        assert_eq!((starved.slot, starved.limit_ns, starved.grace_ns), (1, NOW_NS + LAG_NS, BURST_NS));
        assert_eq!(turn(&[asleep(NOW_NS + 1), computing(NOW_NS)]).unwrap().grace_ns, 0);
    }

    fn demand() -> impl Strategy<Value = Demand> {
        (NOW_NS - LAG_NS..NOW_NS + 4 * LAG_NS, proptest::option::weighted(0.2, 0..NOW_NS))
            .prop_map(|(due_ns, busy_since_ns)| Demand { due_ns, busy_since_ns, booting: false })
    }

    proptest! {
        #[test]
        fn no_two_members_share_a_limit(limit_ns in NOW_NS + 256..=NEVER, first in 0..250u16, second in 0..250u16) {
            let [own_ns, others_ns] = [first, second].map(|member| own_limit_ns(limit_ns, member));
            assert!((limit_ns - 255..=limit_ns).contains(&own_ns) && (own_ns == others_ns) == (first == second));
        }

        #[test]
        fn no_turn_runs_far_past_anothers_timer_or_warps_while_another_has_work(
            demands in proptest::collection::vec(demand(), 1..6),
        ) {
            let Some(turn) = turn(&demands) else {
                assert!(demands.iter().all(|demand| !demand.wants_core(NOW_NS)));
                return Ok(());
            };
            assert!(demands[turn.slot].wants_core(NOW_NS) && turn.limit_ns > NOW_NS);
            for (_, other) in demands.iter().enumerate().filter(|(slot, _)| *slot != turn.slot) {
                assert!(turn.limit_ns <= other.due_ns.max(NOW_NS) + LAG_NS);
                assert!(turn.lend_until_ns <= if other.wants_core(NOW_NS) { 0 } else { other.due_ns });
            }
        }
    }
}
