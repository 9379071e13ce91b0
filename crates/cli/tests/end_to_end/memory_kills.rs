//! Who is killed for memory, and when.

use crate::{
    snapshots::{BRANCHES, check_like_a_plain_fork},
    support::{Scratch, programs::program_episode},
};

const COMPUTING: [&str; 2] = ["charged", "free"];

fn drawn(keys: &str, arguments: &[&str], memory: &str) -> (Scratch, String) {
    let scratch = Scratch::new();
    scratch.compile("guest/root/cgroup_victims.c", &["-static"]);
    (scratch, format!("{keys}\nseed = 1\n{}memory = '{memory}'\n", program_episode("1h", arguments)))
}

fn check_drawn(arguments: &[&str], memory: &str) {
    for computing in COMPUTING {
        let (scratch, episode) = drawn(&format!("computing = '{computing}'"), arguments, memory);
        scratch.run(&episode, &[]).exits(0);
    }
}

#[test]
fn a_groups_victims_are_those_of_a_model_that_charges_page_by_page() {
    check_drawn(&["60"], "1GiB");
}

#[test]
fn so_are_a_members() {
    check_drawn(&["60", "member"], "32MiB");
}

#[test]
fn a_replay_has_the_same_victims() {
    for (arguments, memory) in [(&["8"][..], "1GiB"), (&["8", "member"], "32MiB")] {
        let (scratch, episode) = drawn("", arguments, memory);
        scratch.run(&(episode + "cpus = 2\n"), &[]).exits(0);
        scratch.check_replay("episode", &[]);
    }
}

#[test]
fn so_do_forks_and_snapshots() {
    let keys = "computing = 'free'\ndate = '2030-01-01T00:00:00Z'\nfork_at = '150us'";
    let (scratch, episode) = drawn(keys, &["8", "member"], "32MiB");
    check_like_a_plain_fork(&scratch, &(episode + BRANCHES), &[]);
}

fn past_the_cap(scratch: &Scratch, computing: &str, way: &str, code: i32) {
    let episode = format!("computing = '{computing}'\nseed = 1\n{}memory = '8MiB'", program_episode("1m", &[way]));
    scratch.run(&episode, &[]).exits(code);
    scratch.check_replay("episode", &[]);
}

#[test]
fn a_program_past_its_members_memory_is_killed_whatever_it_does_next() {
    let scratch = Scratch::new();
    scratch.compile("programs/past_the_cap.c", &["-Wno-unused-result"]);
    for computing in COMPUTING {
        for way in ["exits", "idles", "unmaps", "speaks", "watches_the_clock", "endless"] {
            past_the_cap(&scratch, computing, way, 1);
            assert_eq!(scratch.report("episode")["exit_codes"]["guest"], 137, "{way}, {computing}");
            assert_eq!(scratch.stdout("episode", "guest"), "");
        }
    }
}

#[test]
fn one_that_only_maps_a_pool_outlives_the_worker_that_overfills_it() {
    let scratch = Scratch::new();
    scratch.compile("programs/past_the_cap.c", &["-Wno-unused-result"]);
    COMPUTING.into_iter().for_each(|computing| past_the_cap(&scratch, computing, "pools", 0));
}

#[test]
fn growth_is_its_takers_with_free_computing_too() {
    let episode = format!("computing = 'free'\nseed = 1\n{}", program_episode("1h", &[]));
    let scratch = Scratch::new();
    scratch.compile("guest/root/cgroup_growth.c", &[]).run(&episode, &[]).exits(0);
    scratch.check_replay("episode", &[]);
}

#[test]
fn a_limit_that_comes_near_between_two_calls_is_met_at_the_second() {
    let scratch = Scratch::new();
    scratch.compile("programs/sudden_limits.c", &[]);
    for computing in COMPUTING {
        let episode = format!("computing = '{computing}'\nseed = 1\n{}memory = '2GiB'", program_episode("1h", &[]));
        scratch.run(&episode, &[]).exits(0);
    }
}

#[test]
fn a_limit_that_scattered_shared_memory_reaches_is_judged_only_with_free_computing() {
    let scratch = Scratch::new();
    scratch.compile("guest/root/cgroup_scattered.c", &[]);
    for (computing, arguments, outcome) in [
        ("charged", &["overfills"][..], "incomplete"),
        ("free", &["overfills"], "pass"),
        ("charged", &["overfills", "itself"], "incomplete"),
        ("free", &["overfills", "itself"], "fail"),
    ] {
        let episode = format!("computing = '{computing}'\nseed = 1\n{}", program_episode("1h", arguments));
        let said = scratch.run(&episode, &[]).exits((outcome != "pass").into()).stdout;
        assert_eq!(scratch.report("episode")["outcome"], outcome);
        assert_eq!(said.contains("over 12,000 separate places"), outcome == "incomplete", "{said}");
        scratch.check_replay("episode", &[]);
    }
}
