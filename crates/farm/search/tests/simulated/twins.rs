//! A correct program gives up, in the same words as a broken one, under faults that it never promised to survive.
//! So it must pass every plan that a shrink tries.

use super::*;
use oorandom::Rand64;

/// Each keeps the twin's promises, if its steps are at least 3 s apart.
const PASSAGES: [&[&str]; 10] = [
    &["partition = [['node0'], ['node1']]", "partition = [['node0'], ['node2']]", "heal = true"],
    &["freeze = 'node0'", "restart = 'node0'"],
    &["freeze = 'node1'", "freeze = 'node1'", "thaw = 'node1'"],
    &["crash = 'node1'", "kill = 'node1'", "restart = 'node1'"],
    &["shutdown = 'node2'", "restart = 'node2'"],
    &["shutdown = 'node2'", "kill = 'node2'", "restart = 'node2'"],
    &["kill = 'node0'", "wipe = 'node0'", "restart = 'node0'"],
    &["signal = { member = 'node1', process = 'node', signal = 'STOP' }", "relaunch = 'node1'"],
    &["signal = { member = 'node2', process = 'node', signal = 'TERM' }", "relaunch = 'node2'"],
    &[
        "partition = [['node0'], ['node1']]",
        "kill = 'node0'",
        "restart = 'node0'",
        "heal = true",
        "kill = 'node1'",
        "restart = 'node1'",
    ],
];

/// It survives one node down at a time, and a network partition that heals, for a minute each. Node2 needs 2 s to stop.
fn twin_survives(faults: &[Fault]) -> bool {
    let (mut down, mut cut_ns) = (BTreeMap::new(), None);
    faults.iter().all(|Fault { at_ns, action, .. }| {
        let is_abrupt = action.member() == Some(2) && ["kill", "restart", "relaunch"].contains(&action.name());
        let loses_data = is_abrupt && down.get(&Some(2)).is_none_or(|since_ns| at_ns - since_ns < 2 * SECOND);
        let is_late = down.values().chain(&cut_ns).any(|since_ns| at_ns - since_ns > 60 * SECOND);
        match action {
            Action::Partition(_) => cut_ns = cut_ns.or(Some(*at_ns)),
            Action::Heal => cut_ns = None,
            Action::Signal(it) if it.signal == lockstep_episode::Signal::CONT => _ = down.remove(&action.member()),
            _ if ["restart", "reboot", "relaunch", "thaw"].contains(&action.name()) => {
                _ = down.remove(&action.member())
            }
            _ => _ = down.entry(action.member()).or_insert(*at_ns),
        }
        // A wipe of a member that is on boots it again.
        down.retain(|_, since_ns| !matches!(action, Action::Wipe(_)) || since_ns != at_ns);
        !loses_data && !is_late && down.len() <= 1
    }) && down.is_empty()
        && cut_ns.is_none()
}

fn with_faults<'a>(lines: impl IntoIterator<Item = &'a str>, mut gap_ns: impl FnMut() -> u64) -> Episode {
    let (mut episode, mut at_ns) = (episode(""), 0);
    for line in lines {
        at_ns += gap_ns();
        episode.faults.push(Fault::new(at_ns, episode.parse_fault(line).unwrap().remove(0)));
    }
    episode
}

#[test]
fn a_correct_twin_passes_every_plan_that_a_shrink_tries() {
    for seed in 0..300 {
        let mut random = Rand64::new(seed);
        let mut below = |count: usize| random.rand_range(0..count as u64) as usize;
        let lines = [(); 3].map(|()| PASSAGES[below(PASSAGES.len())]).concat();
        let episode = with_faults(lines, || (3 + below(9) as u64) * SECOND);
        // The bug takes two kinds of fault, or some number of any.
        let needs = [(); 2].map(|()| episode.faults[below(episode.faults.len())].action.clone());
        let least = below(2) * below(episode.faults.len());
        let status = Farm::new(episode, Goal::Shrink, 5000, 1).finish(|episode| {
            assert!(twin_survives(&episode.faults), "seed {seed}: {}", episode.to_toml());
            let fails = needs.iter().all(|action| episode.faults.iter().any(|fault| fault.action == *action));
            let outcome = Some(if fails && episode.faults.len() >= least { Outcome::Fail } else { Outcome::Pass });
            Record { outcome, clock_ns: 900 * SECOND, ..Record::default() }
        });
        assert!(status.findings[0].shrunk, "seed {seed}");
    }
}

#[test]
fn a_correct_twin_passes_every_fork_of_an_inquiry() {
    for lines in PASSAGES {
        let episode = with_faults(lines.iter().copied(), || 10 * SECOND);
        let mut inquiry = lockstep_search::why::Inquiry::new(episode, 100 * SECOND);
        for tried in inquiry.next_round() {
            assert!(twin_survives(&inquiry.episode(tried).faults), "{lines:?} {tried:?}");
        }
    }
}
