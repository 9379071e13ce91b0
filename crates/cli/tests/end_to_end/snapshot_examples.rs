//! The examples, forked through snapshots at random times and with every kind of fault in force.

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
/// Seeds 4 to 7 have these in their place, and so on in turn.
const OTHER_FAULTS: [(&str, &str); 12] = [
    ("wipe = $a", ""),
    ("shutdown = $a", "reboot = $a"),
    ("reboot = $a, grace = '2s'", ""),
    ("shutdown = $a, grace = '1s'", "wipe = $a"),
    ("corrupt = { member = $a, path = '/etc/host*', bits = 3 }", "corrupt = { member = $a, path = '/etc/hosts' }"),
    ("corrupt = { member = $a, path = '/etc/hosts', cut = '9B' }", "restart = $a"),
    ("clock = { member = $a, behind = '10m' }", ""),
    ("clock = { member = $a, drift = 0.3 }", "clock = { member = $a, drift = 0 }"),
    ("disk = { member = $a, stall = true }", "disk = { member = $a }"),
    ("clock = { member = $a, drift = -0.5 }", "reboot = $a, grace = '1s'"),
    ("disk = { member = $a, read = '30ms', write = '200ms', fail_reads = 0.1 }", "restart = $a"),
    ("disk = { member = $a, stall = true }", "restart = $a"),
];
/// So many seeds in a row share a list's faults, which leaves most of each one's cluster at work.
const SEEDS: usize = 4;

fn load(scratch: &Scratch, example: &Path) -> Episode {
    if example.extension().is_some_and(|extension| extension == "toml") {
        return lockstep_episode::load(example, Programs::OnThisMachine).unwrap();
    }
    scratch.shell(&format!("'{}' images", example.with_file_name("images.sh").display()));
    let checked =
        scratch.lockstep(&["check", "--json", example.to_str().unwrap(), "--images", "images", "--duration", "20s"]);
    Episode { after_setup: false, ..serde_json::from_str(&checked.ok()).unwrap() }
}

/// An example that is forked by this time, and then goes on for a third as long whatever befalls its members.
fn drawn(mut episode: Episode, seed: u64, latest_ms: u64) -> Episode {
    let mut dice = SmallRng::seed_from_u64(seed);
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
    let faults = if seed as usize / SEEDS % 2 == 1 { &OTHER_FAULTS[..] } else { &FAULTS };
    for (fault, undoing) in faults.iter().skip(seed as usize % SEEDS).step_by(SEEDS) {
        names.shuffle(&mut dice);
        for (line, span_ms) in [(fault, fork_ms / 2..fork_ms), (undoing, fork_ms + 1..fork_ms + after_ms / 2)] {
            let line = ["$a", "$b", "$c"]
                .iter()
                .zip(&names)
                .fold(line.to_string(), |line, (letter, name)| line.replace(letter, &format!("'{name}'")));
            let actions = if line.is_empty() { Vec::new() } else { episode.parse_fault(&line).unwrap() };
            let at_ns = dice.random_range(span_ms) * MILLISECOND_NS;
            // The others may find a member down or a disk or a port unused, and any may meet a quiet spell of test templates.
            let optional = !line.contains("'timer'") || episode.duration_ns.is_some();
            episode.faults.extend(actions.into_iter().map(|action| Fault { optional, ..Fault::new(at_ns, action) }));
        }
    }
    episode.faults.sort_by_key(|fault| fault.at_ns);
    episode
}

/// An odd seed spreads it over two hosts.
fn check(example: &Path, seed: u64, latest_ms: impl Fn(&Episode) -> u64) {
    let flags = [&[], TWO_HOSTS][seed as usize % 2];
    let scratch = Scratch::new();
    let episode = load(&scratch, example);
    let episode = drawn(episode.clone(), seed, latest_ms(&episode));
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
        let latest_ms = |episode: &Episode| episode.fork_at_ns.unwrap_or(0) / MILLISECOND_NS + 20_000;
        return check(&repository(path), seed.parse().unwrap(), latest_ms);
    }
    check_small_ones(0);
}

#[test]
fn so_they_do_with_damaged_disks_wrong_dates_and_shutdowns() {
    check_small_ones(SEEDS as u64);
}

fn check_small_ones(first_seed: u64) {
    for (seed, name) in (first_seed..).zip(["etcd", "sentinel", "nats", "supervisor"]) {
        check(&repository(&format!("examples/{name}/{name}.toml")), seed, |_| 9000);
    }
}
