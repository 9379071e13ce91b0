//! The examples, forked through snapshots at drawn times and with every kind of fault in force.

use crate::{
    snapshots::{BRANCHES, check_like_a_plain_fork, digests},
    support::{Scratch, TWO_HOSTS, repository},
};
use lockstep_episode::{Computing, Episode, Fault, Member, Programs};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use std::{env, path::Path};

const MILLISECOND_NS: u64 = 1_000_000;
/// Each with what undoes it after the fork. `$a`, `$b` and `$c` stand for different members.
const FAULTS: [(&str, &str); 16] = [
    ("kill = $a", "restart = $a"),
    ("restart = $a", ""),
    ("crash = $a", "relaunch = $a"),
    ("relaunch = $a", ""),
    ("freeze = $a", "thaw = $a"),
    ("partition = [[$a], [$b, $c]]", "heal = true"),
    ("partition = [[$a, $c], [$b, $c]]", ""),
    ("partition = [[$a], [$b]], one_way = true", ""),
    ("partition = [[$a], [$b]], port = 2380", ""),
    ("link = { from = $a, to = $b, latency = '300ms', loss = 0.2, jitter = '40ms' }", "link = { from = $a, to = $b }"),
    ("link = { from = $a, to = $b, duplicate = 0.3, bandwidth = '64kbit/s' }, add = true", ""),
    ("disk = { member = $a, flush = '400ms', fail = 0.02 }", "disk = { member = $a }"),
    ("disk = { member = $a, full = true }", "disk = { member = $a }"),
    ("clock = { member = $a, ahead = '20s' }", ""),
    ("throttle = { member = $a, by = 3 }", "throttle = { member = $a, by = 1 }"),
    (
        "signal = { member = 'timer', process = 'sleep', signal = 'STOP' }",
        "signal = { member = 'timer', process = 'sleep', signal = 'CONT' }",
    ),
];
/// So few leave most of a cluster at work, and any four seeds in a row have them all.
const FAULTS_AT_ONCE: usize = 4;

fn load(example: &Path) -> Episode {
    lockstep_episode::load(example, Programs::OnThisMachine).unwrap()
}

/// An example that is forked by this time, and then goes on for a third as long whatever befalls its members.
fn drawn(example: &Path, seed: u64, latest_ms: u64) -> Episode {
    let (mut dice, mut episode) = (SmallRng::seed_from_u64(seed), load(example));
    let (fork_ms, after_ms) = (dice.random_range(latest_ms / 10..latest_ms), latest_ms / 3);
    episode.members.iter_mut().for_each(|member| (member.verdict, member.may_crash) = (false, true));
    let sleep = |name, ms: u64| Member::new(name, ["sleep".to_owned(), format!("{}", ms as f64 / 1000.0)]);
    episode.members.extend((episode.members.len() < 3).then(|| sleep("spare", fork_ms)));
    let mut names = episode.member_names();
    episode.members.push(Member { verdict: true, ..sleep("timer", fork_ms + after_ms) });
    (episode.name, episode.mute) = ("episode".to_owned(), vec![".*".to_owned()]);
    (episode.seed, episode.date_ns) = (Some(seed), episode.date_ns.or(Some(1_800_000_000_000_000_000)));
    (episode.fork_at_ns, episode.branches, episode.sweeps) = (Some(fork_ms * MILLISECOND_NS), Vec::new(), Vec::new());
    episode.faults.clear();
    for (fault, undoing) in FAULTS.iter().skip(seed as usize % FAULTS_AT_ONCE).step_by(FAULTS.len() / FAULTS_AT_ONCE) {
        names.shuffle(&mut dice);
        for (line, span_ms) in [(fault, fork_ms / 2..fork_ms), (undoing, fork_ms + 1..fork_ms + after_ms / 2)] {
            let line = ["$a", "$b", "$c"]
                .iter()
                .zip(&names)
                .fold(line.to_string(), |line, (letter, name)| line.replace(letter, &format!("'{name}'")));
            let actions = if line.is_empty() { Vec::new() } else { episode.parse_fault(&line).unwrap() };
            let at_ns = dice.random_range(span_ms) * MILLISECOND_NS;
            episode.faults.extend(actions.into_iter().map(|action| Fault::new(at_ns, action)));
        }
    }
    episode.faults.sort_by_key(|fault| fault.at_ns);
    episode
}

/// An odd seed spreads it over two hosts.
fn check(example: &Path, seed: u64, latest_ms: u64) {
    let flags = [&[], TWO_HOSTS][seed as usize % 2];
    let (scratch, episode) = (Scratch::new(), drawn(example, seed, latest_ms));
    eprintln!("{} with seed {seed} at {:?} {flags:?}", example.display(), episode.fork_at_ns);
    let flags = &[flags, &["--jobs", "1"]].concat();
    let text = |computing| Episode { computing, ..episode.clone() }.to_toml() + BRANCHES;
    check_like_a_plain_fork(&scratch, &text(Computing::Free), flags);
    assert!(digests(&scratch, &text(Computing::Charged), flags, true).1 > 0);
    scratch.check_replay("episode.a", &[]);
}

/// `LOCKSTEP_EXAMPLE` gives a seed and a path in place of the small ones, as `benches/snapshot_examples.py` does.
#[test]
fn examples_have_a_plain_forks_digests_and_replay_from_boot() {
    if let Some((seed, path)) = env::var("LOCKSTEP_EXAMPLE").unwrap_or_default().split_once(' ') {
        let fork_ms = load(&repository(path)).fork_at_ns.unwrap_or(0) / MILLISECOND_NS;
        return check(&repository(path), seed.parse().unwrap(), fork_ms + 20_000);
    }
    for (seed, name) in (0..).zip(["etcd", "sentinel", "nats", "supervisor"]) {
        check(&repository(&format!("examples/{name}/{name}.toml")), seed, 9000);
    }
}
