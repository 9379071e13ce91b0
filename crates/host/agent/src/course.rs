//! What every part of a cluster agrees on: whether it is paused, which faults are to come, and its verdict.
//!
//! It changes only at the barrier's stops, which all parts see at the same readings and in the same order. So each
//! part keeps its own copy, and none has to ask another. It does no I/O and reads no clock.

use lockstep_episode::{Action, Episode, Fault, units::format_duration};
use lockstep_record::Outcome;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, VecDeque};

/// A pin's number is also its lease's id, so pins count from above every hold's.
const PINS_FROM: u64 = 1 << 48;

/// What a part can ask the whole cluster to stop for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// Something on the schedule may be due, or a part wants to be sure that it has seen all earlier orders.
    Tick,
    Pause,
    Resume {
        until_ns: Option<u64>,
    },
    Fault(Action),
    /// A verdict member's command ended, after this many kills and restarts.
    Exited {
        member: u16,
        power_cycles: u32,
        code: i32,
    },
    /// Keeps everything as it is, for a fork. Other orders wait until each `Pin` has had its `Unpin`.
    Pin,
    Unpin {
        pin: u64,
    },
    Commit,
    /// Lets a paused cluster run until this channel of the asking part has its `Leave`.
    Visit {
        channel: u64,
    },
    Leave {
        channel: u64,
    },
}

/// An order, and who waits for it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Asked {
    pub part: u16,
    pub ticket: u64,
    pub order: Order,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    Open,
    Exited(i32),
    Killed,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ending {
    pub outcome: Outcome,
    pub reason: Option<String>,
    pub culprit: Option<u16>,
}

#[derive(Clone, Debug)]
pub struct Course {
    pub paused: bool,
    /// The branch that this copy runs.
    pub branch: Option<String>,
    until_ns: Option<u64>,
    /// The parts' channels for which alone the cluster runs. A pause or a resume overrules them.
    visitors: BTreeSet<(u16, u64)>,
    pins: BTreeSet<u64>,
    last_pin: u64,
    /// False for a copy whose fork may still be undone.
    committed: bool,
    faults: VecDeque<Fault>,
    orders: VecDeque<Asked>,
    fates: Vec<Fate>,
    /// The file did not plan its kill, so the guest or caller that asked for it may yet ask for a restart.
    killed_on_request: Vec<bool>,
    power_cycles: Vec<u32>,
}

impl Course {
    pub fn new(episode: &Episode, until_ns: Option<u64>) -> Self {
        Self {
            paused: false,
            branch: None,
            until_ns,
            visitors: BTreeSet::new(),
            pins: BTreeSet::new(),
            last_pin: PINS_FROM,
            committed: true,
            faults: episode.faults.iter().cloned().collect(),
            orders: VecDeque::new(),
            fates: vec![Fate::Open; episode.members.len()],
            killed_on_request: vec![false; episode.members.len()],
            power_cycles: vec![0; episode.members.len()],
        }
    }

    /// A copy starts paused. Orders that waited for the fork stay with the source.
    pub fn fork(&self, branch: Option<&lockstep_episode::Branch>) -> Self {
        let mut copy = Self {
            paused: true,
            until_ns: None,
            visitors: BTreeSet::new(),
            pins: BTreeSet::new(),
            // Other pins come and go during a fork, so the parts may have counted different numbers of them by now.
            last_pin: PINS_FROM,
            committed: false,
            orders: VecDeque::new(),
            ..self.clone()
        };
        if let Some(branch) = branch {
            copy.branch = Some(branch.name.clone());
            copy.faults.extend(branch.faults.iter().cloned());
            copy.faults.make_contiguous().sort_by_key(|fault| fault.at_ns);
        }
        copy
    }

    /// Whether a new channel must ask for a [`Order::Visit`] to be sure of being served.
    pub fn runs_only_for_visitors(&self) -> bool {
        self.paused || !self.visitors.is_empty()
    }

    pub fn is_pinned(&self) -> bool {
        !self.pins.is_empty()
    }

    /// Pins are numbered alike on every part. A reading would not do, since a paused cluster can change at one reading.
    pub fn last_pin(&self) -> u64 {
        self.last_pin
    }

    pub fn has_pin(&self, pin: u64) -> bool {
        self.pins.contains(&pin)
    }

    /// An ending waits for a fork that is under way, so that the fork is still all or none.
    pub fn may_end(&self) -> bool {
        self.committed && !self.is_pinned()
    }

    pub fn power_cycles(&self, member: u16) -> u32 {
        self.power_cycles[usize::from(member)]
    }

    /// The next reading at which the schedule needs a stop.
    pub fn next_tick_ns(&self, episode: &Episode) -> u64 {
        self.faults.front().map(|fault| fault.at_ns).into_iter().chain(self.until_ns).fold(episode.limit_ns, u64::min)
    }

    /// The next scheduled fault that is due. Take them all at every stop, before its order.
    pub fn due_fault(&mut self, now_ns: u64) -> Option<Action> {
        if self.until_ns.take_if(|until_ns| *until_ns <= now_ns).is_some() {
            self.paused = true;
        }
        let action = self.faults.pop_front_if(|fault| fault.at_ns <= now_ns)?.action;
        self.note_fault(&action, false);
        Some(action)
    }

    pub fn submit(&mut self, asked: Asked) {
        match asked.order {
            Order::Pin | Order::Unpin { .. } => self.orders.push_front(asked),
            _ => self.orders.push_back(asked),
        }
    }

    /// The next order that takes effect now. The caller carries out its effects on members.
    pub fn next_order(&mut self, now_ns: u64) -> Option<Asked> {
        let pinned = self.is_pinned();
        let asked =
            self.orders.pop_front_if(|asked| !pinned || matches!(asked.order, Order::Pin | Order::Unpin { .. }))?;
        if matches!(asked.order, Order::Pause | Order::Resume { .. }) {
            self.visitors.clear();
        }
        match asked.order {
            Order::Tick => {}
            Order::Visit { channel } => {
                if self.runs_only_for_visitors() {
                    self.visitors.insert((asked.part, channel));
                    self.paused = false;
                }
            }
            Order::Leave { channel } => {
                self.paused |= self.visitors.remove(&(asked.part, channel)) && self.visitors.is_empty();
            }
            Order::Commit => self.committed = true,
            Order::Pause => (self.paused, self.until_ns) = (true, None),
            Order::Resume { until_ns } => {
                self.paused = until_ns.is_some_and(|until_ns| until_ns <= now_ns);
                self.until_ns = until_ns.filter(|_| !self.paused);
            }
            Order::Fault(ref action) => self.note_fault(action, true),
            Order::Exited { member, power_cycles, code } => {
                // A restart can overtake the news of an exit. A kill that overtakes it found the command already ended.
                let fate = &mut self.fates[usize::from(member)];
                let missed = self.power_cycles[usize::from(member)].wrapping_sub(power_cycles);
                if missed == 0 || (missed == 1 && *fate == Fate::Killed) {
                    *fate = Fate::Exited(code);
                }
            }
            Order::Pin => {
                self.last_pin += 1;
                self.pins.insert(self.last_pin);
            }
            Order::Unpin { pin } => _ = self.pins.remove(&pin),
        }
        Some(asked)
    }

    fn note_fault(&mut self, action: &Action, requested: bool) {
        let (Action::Kill { member, .. } | Action::Restart { member, .. }) = *action else { return };
        self.power_cycles[usize::from(member)] += 1;
        self.killed_on_request[usize::from(member)] = requested;
        let fate = &mut self.fates[usize::from(member)];
        match (action, *fate) {
            (Action::Restart { .. }, _) => *fate = Fate::Open,
            (_, Fate::Open) => *fate = Fate::Killed,
            _ => {}
        }
    }

    fn may_restart(&self, episode: &Episode, index: u16) -> bool {
        // Until the fork, any branch may still restart it.
        let branches = episode.branches.iter().filter(|_| self.branch.is_none()).flat_map(|branch| &branch.faults);
        let mut faults = self.faults.iter().chain(branches);
        // A caller has its say again while the cluster is paused, or on its way to a pause.
        let awaits_caller = self.runs_only_for_visitors() || self.until_ns.is_some();
        ((episode.guest_faults || awaits_caller) && self.killed_on_request[usize::from(index)])
            || faults.any(|fault| matches!(fault.action, Action::Restart { member, .. } if member == index))
    }

    /// How the episode ends here, if it does.
    pub fn ending(&self, episode: &Episode, now_ns: u64) -> Option<Ending> {
        let judges = (0..).zip(&episode.members).zip(&self.fates).filter(|((_, member), _)| member.verdict);
        let judges = judges.map(|((index, member), fate)| (index, member.name.as_str(), *fate));
        let open = judges.clone().find(|&(index, _, fate)| match fate {
            Fate::Open => true,
            Fate::Killed => self.may_restart(episode, index),
            Fate::Exited(_) => false,
        });
        let decided = episode.has_verdict() && open.is_none();
        if !decided && now_ns < episode.limit_ns {
            return None;
        }
        let failure = judges.clone().find_map(|(index, name, fate)| match fate {
            Fate::Exited(code) if code != 0 && decided => Some((index, format!("{name} exited with {code}"))),
            Fate::Killed => Some((index, format!("{name} was killed and not restarted"))),
            _ => None,
        });
        Some(match failure {
            Some((index, reason)) => Ending { outcome: Outcome::Fail, reason: Some(reason), culprit: Some(index) },
            None if decided => Ending { outcome: Outcome::Pass, reason: None, culprit: None },
            None => {
                let who = open.map_or("the cluster", |(_, name, _)| name);
                let reason = format!("{who} was still running at the limit of {}", format_duration(episode.limit_ns));
                Ending { outcome: Outcome::Timeout, reason: Some(reason), culprit: open.map(|(index, ..)| index) }
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockstep_episode::{Branch, Member};

    const KILL: Action = Action::Kill { member: 0, lose_unsynced: false };
    const RESTART: Action = Action::Restart { member: 0, lose_unsynced: false };

    fn episode(faults: &[(u64, Action)]) -> Episode {
        let faults = faults.iter().cloned().map(|(at_ns, action)| Fault { at_ns, action }).collect();
        let judge = Member { verdict: true, ..Member::new("judge", ["true"]) };
        Episode { faults, limit_ns: 100, ..Episode::new("test", vec![judge]) }
    }

    /// Returns the orders that took effect.
    fn stop(course: &mut Course, now_ns: u64, order: Order) -> Vec<Order> {
        while course.due_fault(now_ns).is_some() {}
        course.submit(Asked { part: 0, ticket: 0, order });
        std::iter::from_fn(|| course.next_order(now_ns)).map(|asked| asked.order).collect()
    }

    fn outcome(course: &Course, episode: &Episode, now_ns: u64) -> Option<Outcome> {
        course.ending(episode, now_ns).map(|ending| ending.outcome)
    }

    #[test]
    fn an_exit_that_a_restart_overtook_does_not_count() {
        let episode = episode(&[(10, RESTART)]);
        let mut course = Course::new(&episode, None);
        stop(&mut course, 10, Order::Exited { member: 0, power_cycles: 0, code: 1 });
        assert_eq!(outcome(&course, &episode, 10), None);
        assert_eq!(outcome(&course, &episode, 100), Some(Outcome::Timeout));
        stop(&mut course, 20, Order::Exited { member: 0, power_cycles: 1, code: 0 });
        assert_eq!(outcome(&course, &episode, 20), Some(Outcome::Pass));
    }

    #[test]
    fn a_member_killed_in_the_prefix_fails_only_the_branches_that_do_not_restart_it() {
        let mut episode = episode(&[(10, KILL)]);
        let restart = vec![Fault { at_ns: 30, action: RESTART }];
        episode.branches = [restart, Vec::new()].map(|faults| Branch { name: "b".to_owned(), faults }).into();
        let mut course = Course::new(&episode, Some(20));
        stop(&mut course, 20, Order::Tick);
        assert!(course.paused && outcome(&course, &episode, 20).is_none());
        let outcomes = episode.branches.iter().map(|branch| outcome(&course.fork(Some(branch)), &episode, 20));
        assert!(outcomes.eq([None, Some(Outcome::Fail)]));
    }

    #[test]
    fn a_paused_cluster_runs_until_its_last_visitor_leaves_unless_a_caller_overrules_them() {
        let visit = |channel| Order::Visit { channel };
        let leave = |channel| Order::Leave { channel };
        let mut course = Course::new(&episode(&[]), None);
        let steps = [
            vec![(visit(1), false), (leave(1), false), (Order::Pause, true)],
            vec![(visit(2), false), (visit(3), false), (leave(2), false), (leave(3), true)],
            vec![(visit(4), false), (Order::Pause, true), (visit(5), false), (leave(5), true), (leave(4), true)],
            vec![(visit(6), false), (Order::Resume { until_ns: None }, false), (leave(6), false)],
        ];
        for (order, paused) in steps.concat() {
            stop(&mut course, 5, order.clone());
            assert_eq!(course.paused, paused, "after {order:?}");
        }
    }

    #[test]
    fn parts_that_fork_before_and_after_another_pin_make_the_same_copy() {
        let mut course = Course::new(&episode(&[]), None);
        let copies = [Order::Pin, Order::Pin, Order::Pause].map(|order| {
            stop(&mut course, 5, order);
            format!("{:?}", course.fork(None))
        });
        assert!(copies.iter().all(|copy| *copy == copies[0]), "{copies:#?}");
    }

    #[test]
    fn nothing_changes_while_any_fork_is_under_way() {
        let episode = episode(&[]);
        let mut course = Course::new(&episode, None);
        let [first, second] = [1, 2].map(|nth| Order::Unpin { pin: PINS_FROM + nth });
        for order in [Order::Pin, Order::Fault(KILL), Order::Pin, Order::Pause, first] {
            stop(&mut course, 5, order);
        }
        assert!(!course.paused && outcome(&course, &episode, 5).is_none());
        assert_eq!(stop(&mut course.fork(None), 5, Order::Commit), [Order::Commit]);
        assert_eq!(stop(&mut course, 5, second.clone()), [second, Order::Fault(KILL), Order::Pause]);
    }
}
