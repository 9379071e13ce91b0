//! Draws a sweep's branches.
//!
//! Each branch has a random stream of its own, so raising `count` leaves the earlier branches as they were. A fault
//! is undone before the next begins, so that a system that survives any single fault passes every branch.

use super::{
    error::{Locate, Problem},
    faults::Names,
    syntax::{SweepAction, SweepTable},
    values::{At, Duration},
};
use crate::{Action, Branch, Episode, Fault, Invalid, units};
use oorandom::Rand64;

const MILLISECOND_NS: u64 = 1_000_000;
const SECOND_NS: u64 = 1000 * MILLISECOND_NS;
const MAX_FAULTS_PER_BRANCH: u16 = 100;
const DEFAULT_ACTIONS: [SweepAction; 3] = [SweepAction::Kill, SweepAction::Freeze, SweepAction::Partition];

/// A sweep's table with its defaults filled in.
struct Sweep<'a> {
    episode: &'a Episode,
    faults: u16,
    actions: &'a [SweepAction],
    members: Vec<u16>,
    gap_ns: [u64; 2],
    lasting_ns: [u64; 2],
    delay_ns: u64,
    lose_unsynced: Option<bool>,
}

pub fn draw(table: &At<SweepTable>, episode: &Episode, names: &Names) -> Result<Vec<Branch>, Problem> {
    let mut members = match &table.members {
        Some(members) => names.many(members)?,
        None => (0..).zip(&episode.members).filter(|(_, member)| !member.verdict).map(|(index, _)| index).collect(),
    };
    members.sort_unstable();
    members.dedup();
    let range = |given: Option<[Duration; 2]>, default| given.map_or(default, |range| range.map(|end| end.0));
    let sweep = Sweep {
        episode,
        faults: table.faults.unwrap_or(1),
        actions: table.actions.as_deref().unwrap_or(&DEFAULT_ACTIONS),
        members,
        gap_ns: range(table.gap, [0, 10 * SECOND_NS]),
        lasting_ns: range(table.lasting, [SECOND_NS, 30 * SECOND_NS]),
        delay_ns: table.delay.map_or(500 * MILLISECOND_NS, |delay| delay.0),
        lose_unsynced: table.lose_unsynced,
    };
    sweep.check(table.count).within(table)?;
    let name = table.name.as_deref().unwrap_or("sweep");
    let branch = |number: u16| Branch {
        name: format!("{name}-{number}"),
        faults: sweep.faults(&mut Rand64::new_inc(table.seed.into(), number.into())),
        trunk: 0,
    };
    Ok((0..table.count).map(branch).collect())
}

impl Sweep<'_> {
    fn check(&self, count: u16) -> Result<(), Invalid> {
        let refuse = |key, message: &str, help: &str| Err(Invalid::new(key, message, help));
        let needs_pair = self.actions.iter().any(|action| matches!(action, SweepAction::Partition | SweepAction::Link));
        if count == 0 {
            return refuse("count", "`count` is zero", "use 1 or more, or remove the table");
        }
        if !(1..=MAX_FAULTS_PER_BRANCH).contains(&self.faults) {
            return refuse("faults", "`faults` is out of range", &format!("use 1 to {MAX_FAULTS_PER_BRANCH}"));
        }
        if self.actions.is_empty() {
            return refuse("actions", "there is no action to draw", "list some, or remove `actions`");
        }
        if self.members.len() < 1 + usize::from(needs_pair) {
            let help = "list more in `members`, or leave partition and link out of `actions`";
            return refuse("members", "there are too few members to draw from", help);
        }
        for (key, [least, most]) in [("gap", self.gap_ns), ("lasting", self.lasting_ns)] {
            if least > most {
                return refuse(key, "the range is backwards", "write the shorter time first");
            }
        }
        let longest_ns = (self.gap_ns[1] + self.lasting_ns[1]).saturating_mul(self.faults.into());
        if self.episode.fork_at_ns.unwrap_or(0).saturating_add(longest_ns) >= self.episode.limit_ns {
            let message = format!("the faults may go on for {}, past the limit", units::format_duration(longest_ns));
            return refuse("faults", &message, "raise `limit`, or lower `faults`, `gap` or `lasting`");
        }
        Ok(())
    }

    fn faults(&self, random: &mut Rand64) -> Vec<Fault> {
        let mut at_ns = self.episode.fork_at_ns.unwrap_or(0);
        let mut faults = Vec::new();
        for _ in 0..self.faults {
            let action = self.action(random);
            let undo = action.undoing(self.episode.latency_ns);
            at_ns += time_within(random, self.gap_ns);
            faults.push(Fault::new(at_ns, action));
            if let Some(action) = undo {
                at_ns += time_within(random, self.lasting_ns);
                faults.push(Fault { at_ns, action, optional: true });
            }
        }
        faults
    }

    fn action(&self, random: &mut Rand64) -> Action {
        let mut rest = self.members.clone();
        let member = rest.remove(below(random, rest.len()));
        let lose_unsynced = self.lose_unsynced;
        match self.actions[below(random, self.actions.len())] {
            SweepAction::Kill => Action::Kill { member, lose_unsynced },
            SweepAction::Restart => Action::Restart { member, lose_unsynced },
            SweepAction::Freeze => Action::Freeze { member },
            SweepAction::Partition => {
                let mut side = vec![member];
                for _ in 0..below(random, self.members.len() / 2) {
                    side.push(rest.remove(below(random, rest.len())));
                }
                side.sort_unstable();
                Action::Partition { sides: vec![side, rest], one_way: false }
            }
            SweepAction::Link => {
                let (from, to, usual_ns) = (member, rest[below(random, rest.len())], self.episode.latency_ns);
                let latency_ns = usual_ns + time_within(random, [0, self.delay_ns]);
                let loss = random.rand_range(0..51) as f64 / 100.0;
                Action::Link { from, to, latency_ns, loss, jitter_ns: 0, duplicate: 0.0, bits_per_second: None }
            }
            SweepAction::Disk => {
                let flush_ns = time_within(random, [0, self.delay_ns]);
                Action::Disk { member, flush_ns, full: false, fail: 0.0 }
            }
        }
    }
}

fn below(random: &mut Rand64, count: usize) -> usize {
    random.rand_range(0..count as u64) as usize
}

/// Steps are whole milliseconds where the range allows, so that a branch reads well when it is written out.
fn time_within(random: &mut Rand64, [least_ns, most_ns]: [u64; 2]) -> u64 {
    let step_ns = if most_ns - least_ns >= 10 * MILLISECOND_NS { MILLISECOND_NS } else { 1000 };
    least_ns + random.rand_range(0..(most_ns - least_ns) / step_ns + 1) * step_ns
}
