//! The episodes of one batch share their run up to their first difference or fault, without asking.

use crate::support::{
    Farm, Scratch,
    members::{judge, member},
};
use itertools::Itertools;

/// The server draws at 0, 10, 20 and 30 s. The driver starts at 5 s, and draws once.
fn episode(name: &str, top: &str, word: &str, fault_s: u32) -> String {
    format!(
        "name = '{name}'\n{top}\n[[fault]]\nat = '{fault_s}s'\nfreeze = 'idler'\n[[member]]\nname = 'server'\n\
         command = ['sh', '-c', 'for _ in 0 1 2 3; do od -An -N8 -tx8 /dev/urandom; sleep 10; done']\n\
         [[member]]\nname = 'idler'\ncommand = ['sleep', '99']\n[[member]]\nname = 'driver'\nstart = '5s'\nverdict = true\n\
         command = ['sh', '-c', '{word}; od -An -N8 -tx8 /dev/urandom; cat /run/lockstep/branch; sleep 40']\n"
    )
}

/// Runs them as `e0`, `e1` and so on, and gives what the command printed.
fn run(scratch: &Scratch, episodes: &[(&str, &str, u32)], flags: &[&str], code: i32) -> String {
    let write = |(nth, &(top, word, fault_s)): (usize, &(&str, &str, u32))| {
        scratch.write(&format!("e{nth}.toml"), episode(&format!("e{nth}"), top, word, fault_s));
        format!("e{nth}.toml")
    };
    let files = episodes.iter().enumerate().map(write).collect_vec();
    let words = ["run"].into_iter().chain(files.iter().map(String::as_str)).chain(flags.iter().copied());
    scratch.lockstep(&words.collect_vec()).exits(code).stdout.clone()
}

/// How many of their servers' draws two episodes have in common.
fn common_draws(scratch: &Scratch, pair: [usize; 2]) -> usize {
    let [first, second] = pair.map(|nth| scratch.stdout(&format!("e{nth}"), "server"));
    first.lines().zip(second.lines()).filter(|(first, second)| first == second).count()
}

#[test]
fn a_batch_shares_up_to_each_difference_or_fault_and_every_result_stands_alone() {
    let farm = Farm::up(1);
    let episodes = [("", ": a", 35), ("", ": b", 25), ("", ": a", 15), ("", ": a", 25), ("", ": a", 25)];
    assert!(run(&farm, &episodes, &[], 0).contains(", from 1 boot."));
    assert_eq!([[0, 1], [0, 2], [0, 3], [3, 4]].map(|pair| common_draws(&farm, pair)), [1, 2, 3, 3]);
    let names = (0..episodes.len()).map(|nth| format!("e{nth}")).collect_vec();
    assert!(names.iter().map(|name| farm.stdout(name, "server").lines().last().map(str::to_owned)).all_unique());
    assert_ne!(farm.stdout("e0", "driver"), farm.stdout("e1", "driver"));
    for name in &names {
        let (elsewhere, report) = (Scratch::new(), farm.report(name));
        elsewhere.lockstep(&["replay", farm.path(&format!("out/{name}")).to_str().unwrap(), "--out", "out"]).exits(0);
        assert_eq!(elsewhere.report(name)["digest"], report["digest"]);
        assert_eq!(elsewhere.report(name)["seed"], report["seed"]);
    }
    let (driver, seed, boot) =
        (farm.stdout("e1", "driver"), farm.report("e1")["seed"].to_string(), farm.report("e1")["boot"].clone());
    assert!(run(&farm, &episodes, &[], 0).contains(", from 1 boot.") && farm.report("e1")["boot"] != boot);
    farm.lockstep(&["run", "e1.toml", "--seed", &seed]).exits(0);
    assert_eq!(farm.stdout("e1", "driver"), driver);
}

#[test]
fn other_seeds_and_dates_and_fresh_runs_and_repeats_boot() {
    let (scratch, alike) = (Scratch::new(), [("", ": a", 15), ("", ": a", 25)]);
    assert!(run(&scratch, &alike, &["--fresh"], 0).contains(", from 2 boots."));
    assert!(run(&scratch, &alike, &["--repeat", "2"], 0).contains(", from 4 boots."));
    let tops = ["", "seed = 1", "seed = 2", "date = '2030-01-01T00:00:00Z'", "date = '2031-01-01T00:00:00Z'"];
    assert!(run(&scratch, &tops.map(|top| (top, ": a", 15)), &[], 0).contains(", from 5 boots."));
}

#[test]
fn with_free_computing_a_shared_run_is_the_one_that_its_seed_names() {
    let (scratch, top) = (Scratch::new(), "computing = 'free'\nseed = 1\ndate = '2030-01-01T00:00:00Z'");
    let digests = |flags: &[&str], boots: &str| {
        assert!(run(&scratch, &[(top, ": a", 15), (top, ": a", 25), (top, ": b", 25)], flags, 0).contains(boots));
        ["e0", "e1", "e2"].map(|name| scratch.report(name)["digest"].clone())
    };
    assert_eq!(digests(&[], "from 1 boot."), digests(&["--fresh"], "from 3 boots."));
}

#[test]
fn only_a_fork_at_shares_past_a_fault_and_a_later_one_grows_from_an_earlier() {
    let scratch = Scratch::new();
    let tops = ["fork_at = '25s'", "fork_at = '25s'", "fork_at = '15s'", ""];
    assert!(run(&scratch, &tops.map(|top| (top, ": a", 7)), &[], 0).contains(", from 1 boot."));
    assert_eq!([[0, 1], [0, 2], [0, 3]].map(|pair| common_draws(&scratch, pair)), [3, 2, 1]);

    let hit = r#"echo "restart = \"idler\"" > /run/lockstep/fault"#;
    run(&scratch, &[("guest_faults = true", hit, 25), ("guest_faults = true", hit, 35)], &[], 0);
    assert_eq!(common_draws(&scratch, [0, 1]), 0);
}

#[test]
fn a_failure_before_they_part_is_each_episodes_own() {
    let scratch = Scratch::new();
    assert!(run(&scratch, &[15, 25, 35].map(|fault_s| ("", "exit 3", fault_s)), &[], 1).contains(", from 3 boots."));
}

#[test]
fn a_boot_serves_fifty_however_many_trunks_it_leaves() {
    let episodes = (0..51).map(|nth| ("", ": a", 10 + nth % 30)).collect_vec();
    assert!(run(&Scratch::new(), &episodes, &[], 0).contains(", from 2 boots."));
}

#[test]
fn a_trunk_that_grew_from_another_episode_has_branches_that_run_alone_alike() {
    let farm = Farm::up(1);
    farm.write("first.toml", episode("first", "", ": a", 15));
    let branches = "[[branch]]\nname = 'b'\nfault = [{ at = '20s', kill = 'driver' }]\n";
    farm.write("second.toml", episode("second", "", ": a", 35) + branches);
    assert!(farm.lockstep(&["run", "first.toml", "second.toml"]).exits(1).stdout.contains(", from 1 boot."));
    let drawn = ["server", "driver"].map(|member| farm.stdout("second.b", member));
    let elsewhere = Scratch::new();
    elsewhere.lockstep(&["run", farm.path("out/second.b/branch.toml").to_str().unwrap()]).exits(1);
    assert_eq!(["server", "driver"].map(|member| elsewhere.stdout("second.b", member)), drawn);
}

#[test]
fn each_episode_is_judged_by_its_own_late_members_start() {
    let scratch = Scratch::new();
    for (name, start_s) in [("early", 20), ("never", 200)] {
        let joiner = member("joiner", &["sleep", "1d"]) + &format!("start = '{start_s}s'\n");
        scratch.write(&format!("{name}.toml"), format!("fork_at = '10s'\n{}{joiner}", judge(100)));
    }
    scratch.lockstep(&["run", "early.toml", "never.toml"]).exits(1);
    assert_eq!(["early", "never"].map(|name| scratch.report(name)["outcome"].clone()), ["pass", "incomplete"]);
}
