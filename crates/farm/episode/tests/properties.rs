//! Seeded property tests of units, sweeps and writing episodes back.

use lockstep_episode::{
    Action, Branch, Episode, Fault, InForce, Partition, Programs, Signal, Signalling, limits, parse, units,
};
use proptest::prelude::*;
use std::path::Path;

fn read(text: &str) -> Result<Episode, lockstep_episode::FileError> {
    parse(text, Path::new("case.toml"), Programs::OnTheFarm)
}

fn sweep(members: u16, count: u16, seed: u32) -> Episode {
    let actions = "['kill', 'restart', 'freeze', 'partition', 'link', 'disk']";
    read(&format!(
        "fork_at = '1m'\nlatency = '200us'\n\
         [[member]]\nname = 'db'\ncount = {members}\ncommand = ['db']\n\
         [[member]]\nname = 'driver'\ncommand = ['driver']\nverdict = true\n\
         [[sweep]]\ncount = {count}\nseed = {seed}\nfaults = 4\nactions = {actions}\nlose_unsynced = true"
    ))
    .unwrap()
}

fn overlapping(members: u16, overlap: u16, seed: u32) -> Episode {
    overlapping_after(members, overlap, seed, "")
}

fn overlapping_after(members: u16, overlap: u16, seed: u32, faults: &str) -> Episode {
    read(&format!(
        "fork_at = '1m'\n[[member]]\nname = 'db'\ncount = {members}\ncommand = ['db']\n{faults}\
         [[sweep]]\ncount = 3\nseed = {seed}\nfaults = 9\noverlap = {overlap}\ntrunks = 2\ngap = ['0s', '1s']\n\
         actions = ['kill', 'restart', 'crash', 'relaunch', 'freeze', 'partition', 'one_way', 'bridge', 'link', \
         'jitter', 'duplicate', 'bandwidth', 'disk', 'full', 'fail', 'clock', 'throttle', 'signal', 'port']\n\
         processes = ['db', 'backup']\nports = [80, 2379]"
    ))
    .unwrap()
}

/// The most faults in force at once. Only recovery actions and signals may be optional, and no fault may replace one in
/// force.
fn most_in_force(branch: &Branch) -> usize {
    let (mut in_force, mut most) = (Vec::<&Action>::new(), 0);
    for Fault { action, optional, .. } in &branch.faults {
        if *optional && !matches!(action, Action::Signal(Signalling { signal, .. }) if *signal != Signal::CONT) {
            in_force.remove(in_force.iter().position(|earlier| action.undoes(earlier, 0)).unwrap());
        } else {
            assert!(!in_force.iter().any(|earlier| earlier.clashes_with(action)), "{branch:?}");
            most = most.max(in_force.len() + 1);
            in_force.extend(action.undoing(0).map(|_| action));
        }
    }
    assert!(in_force.is_empty());
    most
}

#[test]
fn faults_overlap_and_branches_share_the_trunks() {
    let episode = overlapping(5, 3, 0);
    assert_eq!(episode.branches.iter().map(most_in_force).max(), Some(3));
    assert_eq!(Vec::from_iter(episode.branches.iter().map(|branch| branch.trunk)), [0, 1, 0]);
}

#[test]
fn decimal_durations_are_exact() {
    for (text, ns) in [("0.1s", 100_000_000), ("1m30s", 90_000_000_000), ("1.5 us", 1500), (".5ms", 500_000)] {
        assert_eq!(units::parse_duration(text), Ok(ns));
    }
    for text in ["", "s", "5", "-1s", "1..2s", ".s", "1S", "3651d", "99999999999999999999999999999999999999d"] {
        assert!(units::parse_duration(text).is_err(), "{text}");
    }
}

#[test]
fn branches_of_a_sweep_differ() {
    let episode = sweep(5, 200, 0);
    let firsts: std::collections::HashSet<_> = episode.branches.iter().map(|b| format!("{:?}", b.faults[0])).collect();
    assert!(firsts.len() > 195, "{}", firsts.len());
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..Default::default() })]

    #[test]
    fn units_read_back(number in 0..3650u64, scale in 0..8usize) {
        let ns = number * [1, 7, 1000, 1_000_000, 1_000_000_000, 60_000_000_000, 3_600_000_000_000, 86_400_000_000_000][scale];
        prop_assert_eq!(units::parse_duration(&units::format_duration(ns)), Ok(ns));
        let bytes = ns % limits::MAX_CAP_BYTES;
        prop_assert_eq!(units::parse_size(&units::format_size(bytes)), Ok(bytes));
    }

    #[test]
    fn a_written_episode_reads_back(members in 2..9u16, seed: u32, word in "[^\\x00{]*", script in "[a\\r\\n'\"\\\\]*") {
        let mut episode = Episode { sweeps: Vec::new(), seed: Some(u64::MAX - u64::from(seed)), date_ns: Some(seed.into()), ..overlapping(members + 1, 3, seed) };
        episode.members[0].command.extend([word.clone(), script.clone()]);
        episode.members[1].env.extend([("odd name".into(), word), ("B".into(), script)]);
        prop_assert_eq!(&read(&episode.to_toml()).unwrap(), &episode);
        let alone = episode.only_branch(&episode.branches[1]);
        prop_assert_eq!(&read(&alone.to_toml()).unwrap(), &alone);
        for fault in &alone.faults {
            let names = alone.member_names();
            prop_assert_eq!(&alone.parse_fault(&fault.action.to_line(&names)).unwrap(), std::slice::from_ref(&fault.action));
        }
    }

    #[test]
    fn no_more_faults_are_in_force_than_may_overlap(members in 3..9u16, overlap in 1..5u16, seed: u32) {
        for branch in &overlapping(members, overlap, seed).branches {
            prop_assert!(most_in_force(branch) <= overlap.into());
        }
    }

    #[test]
    fn drawn_faults_leave_the_files_own_in_force(seed: u32) {
        let own = [
            "link = { from = 'db', to = 'db', latency = '40ms' }", "disk = { member = 'db', flush = '3ms' }",
            "throttle = { member = 'db', by = 3 }", "partition = [['db0'], ['db1']]", "freeze = 'db0'", "kill = 'db1'",
            "signal = { member = 'db2', process = 'db', signal = 'STOP' }",
        ];
        let own = own.map(|fault| format!("[[fault]]\nat = '0s'\n{fault}\n")).concat();
        let episode = overlapping_after(5, 3, seed, &own);
        for branch in &episode.branches {
            let alone = read(&episode.only_branch(branch).to_toml()).unwrap();
            prop_assert_eq!(&alone, &episode.only_branch(branch));
            let mut in_force = InForce::default();
            for fault in &alone.faults {
                let ended = in_force.apply(&fault.action, fault.at_ns);
                prop_assert!(ended.iter().all(|(_, since_ns)| *since_ns > 0), "{fault:?} ended {ended:?}");
            }
            for own in &episode.faults {
                prop_assert_eq!(&in_force.total(&own.action, 0), &own.action);
            }
        }
    }

    #[test]
    fn a_larger_sweep_starts_with_the_smaller(members in 2..9u16, seed: u32) {
        prop_assert_eq!(&sweep(members, 3, seed).branches[..], &sweep(members, 6, seed).branches[..3]);
    }

    #[test]
    fn a_sweep_spares_the_driver_and_the_majority(members in 2..9u16, seed: u32) {
        let episode = sweep(members, 4, seed);
        for fault in episode.branches.iter().flat_map(|branch| &branch.faults) {
            prop_assert!(fault.action.validate(members.into()).is_ok());
            if let Action::Partition(Partition { sides, .. }) = &fault.action {
                prop_assert!(sides[0].len() <= sides[1].len());
                prop_assert_eq!(sides.concat().len(), usize::from(members));
            }
        }
    }

    #[test]
    fn a_damaged_file_is_valid_or_refused_at_one_of_its_lines(at in 0..2000usize, cut in 0..6usize, junk in "[\\[\\]{}=\"0-9a-zé\n]{0,4}") {
        let mut text = sweep(3, 2, 0).to_toml();
        let at = at % (text.len() - cut);
        text.replace_range(at..at + cut, &junk);
        match read(&text) {
            Ok(episode) => prop_assert!(episode.validate().is_ok()),
            Err(error) => prop_assert!(error.line.is_none_or(|line| line <= text.lines().count() + 1)),
        }
    }
}

#[test]
fn a_branch_alone_boots_the_same_with_the_submitted_seed_and_the_reported_one() {
    let episode = overlapping(3, 1, 0);
    let boot = |seed, branch: usize| Episode { seed, ..episode.clone() }.only_branch(&episode.branches[branch]).seed;
    let reported = boot(Some(7), 1);
    assert_eq!([boot(Some(7), 0), boot(reported, 1)], [Some(7), reported]);
    assert!(reported != Some(7) && reported != boot(Some(8), 1));
}

#[test]
fn only_a_size_of_zero_needs_no_unit() {
    assert_eq!(["0", "1", ""].map(|text| units::parse_size(text).ok()), [Some(0), None, None]);
}
