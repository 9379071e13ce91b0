//! A stand-in for a cluster with a planted bug, which needs no guests.
//!
//! Now and then one of three nodes does a chore that takes 200 ms. The right kind of fault on that node within the chore
//! takes the cluster one rung up, where the chore is another. On the top rung the driver fails.

use lockstep_episode::{Episode, Programs, derive_seed};
use lockstep_record::{
    MemberRecord, Outcome, Record,
    output::{Line, Stream},
    signs::Signs,
};

pub const MILLISECOND: u64 = 1_000_000;
pub const SECOND: u64 = 1000 * MILLISECOND;
const CHORES: [&str; 7] = ["compacting", "rebuilding", "copying", "merging", "checking", "swapping", "sealing"];
const WEAKNESSES: [&str; 3] = ["kill", "freeze", "kill"];

/// How the log tells the rungs apart.
#[derive(Clone, Copy, Debug)]
pub enum Log {
    Words,
    Numbers,
    /// A new line announces the rung, and the chore's lines are always the same.
    Once,
}

#[derive(Clone, Copy)]
pub struct Ladder {
    pub depth: usize,
    pub log: Log,
    /// How many other lines each fault may set off, the later ones ever more rarely.
    pub distractions: u64,
}

pub fn episode(sweep: &str) -> Episode {
    let text = format!(
        "seed = 1\n[[member]]\nname = 'node'\ncount = 3\ncommand = ['node']\n\
         [[member]]\nname = 'driver'\ncommand = ['driver']\nverdict = true\n[[sweep]]\ncount = 1\n{sweep}"
    );
    lockstep_episode::parse(&text, "ladder.toml".as_ref(), Programs::OnTheFarm).unwrap()
}

impl Ladder {
    /// Runs an episode with no branches.
    pub fn run(self, episode: &Episode) -> Record {
        let chance = |label: &str, at_ns: u64| derive_seed(episode.seed.unwrap() ^ at_ns, label);
        let (mut lines, mut rung, mut end_ns) = (Vec::new(), 0, 200 * SECOND);
        for round in 0..40 {
            let at_ns = round * 5 * SECOND + chance("when", round) % (4 * SECOND);
            let node = (chance("who", round) % 3) as u16;
            let chore = match self.log {
                Log::Words => CHORES[rung].to_owned(),
                Log::Numbers => format!("pass {rung}"),
                Log::Once => CHORES[0].to_owned(),
            };
            lines.extend((0..3).map(|node| (round * 5 * SECOND, node, format!("served {} requests", 100 + round))));
            lines.push((at_ns, node, format!("began {chore}")));
            let in_chore =
                episode.faults.iter().filter(|fault| (at_ns..at_ns + 200 * MILLISECOND).contains(&fault.at_ns));
            let mut actions = in_chore.map(|fault| &fault.action);
            if !actions.any(|action| action.member() == Some(node) && action.name() == WEAKNESSES[rung % 3]) {
                lines.push((at_ns + 200 * MILLISECOND, node, format!("finished {chore}")));
                continue;
            }
            rung += 1;
            if matches!(self.log, Log::Once) {
                lines.push((at_ns + SECOND, node, format!("found traces of {}", CHORES[rung])));
            }
            if rung == self.depth {
                end_ns = at_ns + SECOND;
                lines.push((end_ns, 3, format!("lost write {}", chance("write", at_ns) % 1000)));
                break;
            }
        }
        for fault in episode.faults.iter().filter(|_| self.distractions > 0) {
            let kind = chance("kind", fault.at_ns) % (1 + chance("rarity", fault.at_ns) % self.distractions);
            let word = String::from_iter([kind % 26, kind / 26].map(|digit| char::from(b'a' + digit as u8)));
            lines.push((
                fault.at_ns + 300 * MILLISECOND,
                (fault.at_ns / 1000 % 3) as u16,
                format!("peer trouble {word}"),
            ));
        }
        lines.retain(|(at_ns, ..)| *at_ns <= end_ns);
        lines.sort();
        let faults_ns = Vec::from_iter(episode.faults.iter().map(|fault| fault.at_ns));
        let member = |(index, name): (u16, String)| {
            let own = lines.iter().filter(|(_, member, _)| *member == index);
            let own =
                own.map(|(at_ns, _, text)| Line { at_ns: *at_ns, stream: Stream::Stdout, text: text.clone().into() });
            let (exit_code, signs) = (
                (index == 3).then_some((rung == self.depth).into()),
                Some(Signs::read(|| own.clone(), &faults_ns, end_ns)),
            );
            MemberRecord { index, name, exit_code, signs, ..MemberRecord::default() }
        };
        Record {
            outcome: Some(if rung == self.depth { Outcome::Fail } else { Outcome::Pass }),
            culprit: (rung == self.depth).then(|| "driver".to_owned()),
            clock_ns: end_ns,
            members: (0..).zip(episode.member_names()).map(member).collect(),
            ..Record::default()
        }
    }
}
