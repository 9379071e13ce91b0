//! Forks of whole clusters, on one host and on several.

use crate::support::{Farm, Running, Scratch, eventually, members::*, processes, repository};
use itertools::Itertools;
use rustix::process::Signal;
use std::{process::Stdio, time::Duration};

const DAY_NS: u64 = 86_400 * SECOND_NS;

fn sleepers(count: usize) -> String {
    format!("limit = '30d'\n{}count = {count}\n", member("node", &["sleep", "30d"]))
}

#[test]
fn every_kind_of_state_goes_on_in_each_branch_and_reaches_no_sibling() {
    let branches = ["one", "two", "three"];
    let episode = "fork_at = '20s'\nlatency = '100ms'\n".to_owned()
        + &script("main", "heirloom.py", &[])
        + "verdict = true\n"
        + &script("echo", "heirloom.py", &["echo"])
        + &member("late", &["cat", "/run/lockstep/branch"])
        + "start = '23s'\n"
        + &branches.map(|name| format!("[[branch]]\nname = '{name}'\n")).join("");
    on_one_host_and_on(3, &episode, |run| {
        let randoms = branches.map(|name| {
            let output = run.stdout(&format!("episode.{name}"), "main");
            let [prefix, random, last] = output.lines().collect_array().unwrap();
            assert_eq!([prefix, last], ["before the fork", &format!("whole in {name}")]);
            assert_eq!(run.stdout(&format!("episode.{name}"), "late").trim(), name);
            random.to_owned()
        });
        assert!(randoms.iter().all_unique());
    });
}

#[test]
fn a_branch_has_the_faults_in_force_the_common_ones_and_only_its_own() {
    let episode = "fork_at = '10s'\n".to_owned()
        + &script("a", "talk.py", &["b"])
        + &script("b", "talk.py", &[])
        + &judge(30)
        + &faults(&[(5, "partition = [['a'], ['b']]"), (20, "kill = 'a'")])
        + "[[branch]]\nname = 'cut'\n[[branch]]\nname = 'healed'\nfault = [{ at = '15s', heal = true }]\n";
    on_one_host_and_on(3, &episode, |run| {
        let seconds_heard = |branch| {
            let seconds = run.rows(branch, "b", "from-a").into_iter().map(|row| row[1] / SECOND_NS);
            seconds.filter(|second| *second >= 4).dedup().collect_vec()
        };
        assert_eq!(seconds_heard("episode.cut"), [4]);
        assert_eq!(seconds_heard("episode.healed"), [4, 15, 16, 17, 18, 19]);
    });
}

#[test]
fn a_copy_starts_at_its_sources_clock_and_they_then_warp_apart() {
    for hosts in [1, 3] {
        let farm = Farm::up(hosts);
        let source = farm.start(&sleepers(3), &["--until", "1234567us", "--spread", &hosts.to_string()]);
        let [first, second] = farm.fork(&source, &["--count", "2", "--paused"]).try_into().unwrap();
        let clocks = || [&source, &first, &second].map(|id| farm.clock_ns(id));
        assert_eq!(clocks(), [1_234_567_000; 3]);
        farm.lockstep(&["resume", &first, "--until", "1d"]).ok();
        assert_eq!(clocks(), [1_234_567_000, DAY_NS, 1_234_567_000]);
        farm.lockstep(&["resume", &source, "--until", "2d"]).ok();
        assert_eq!(clocks(), [2 * DAY_NS, DAY_NS, 1_234_567_000]);
        let status = farm.status(&first);
        assert!(status["members"].as_object().unwrap().values().map(|member| &member["offset_ns"]).all_equal());
    }
}

#[test]
fn real_time_spent_paused_shows_on_no_clock_and_brings_no_timer_nearer() {
    let farm = Farm::up(2);
    let nap = "import time\ntime.sleep(10.5 - time.monotonic())\nprint('woke', time.monotonic_ns())";
    let episode = member("node", &["python3", "-c", nap]) + "count = 2\nverdict = true\n";
    let source = farm.start(&episode, &["--until", "10s", "--spread", "2"]);
    std::thread::sleep(Duration::from_secs(1));
    let copy = farm.fork(&source, &["--paused"]).remove(0);
    std::thread::sleep(Duration::from_secs(1));
    for id in [&source, &copy] {
        assert_eq!((farm.clock_ns(id), farm.lockstep(&["logs", id]).ok()), (10 * SECOND_NS, String::new()));
        farm.lockstep(&["resume", id]).ok();
        farm.lockstep(&["wait", id]).ok();
        let woke_ns = rows(&farm.lockstep(&["logs", id, "node1"]).ok(), "woke")[0][0];
        assert!((10_500 * MILLISECOND_NS..10_600 * MILLISECOND_NS).contains(&woke_ns), "{woke_ns}");
    }
}

#[test]
fn forks_of_forks_outlive_their_sources_and_all_draw_different_random_bytes() {
    let farm = Farm::up(1);
    let draw = "import os, time
device = os.open('/dev/urandom', os.O_RDONLY)
os.urandom(1), os.read(device, 1)
time.sleep(100)
print(os.urandom(16).hex(), os.read(device, 16).hex())";
    let source = farm.start(&(member("node", &["python3", "-c", draw]) + "verdict = true\n"), &["--until", "50s"]);
    let children = farm.fork(&source, &["--count", "2", "--paused"]);
    let unrun = farm.fork(&children[0], &["--count", "2", "--paused"]);
    farm.lockstep(&["resume", &children[1], "--until", "60s"]).ok();
    let later = farm.fork(&children[1], &["--paused"]);
    let mut draws = [vec![source], children, unrun, later].concat().into_iter().map(|id| {
        farm.lockstep(&["resume", &id]).ok();
        farm.lockstep(&["wait", &id]).ok();
        let drawn = farm.lockstep(&["logs", &id, "node"]).ok();
        farm.lockstep(&["rm", &id]).ok();
        drawn
    });
    assert_eq!(draws.join(" ").split(' ').filter(|draw| draw.len() == 32).unique().count(), 12);
}

#[test]
fn a_cluster_can_be_forked_before_it_has_run() {
    let farm = Farm::up(1);
    let source = farm.start(&judge(5), &["--until", "0s"]);
    farm.lockstep(&["wait", &farm.fork(&source, &[])[0]]).exits(0);
    assert_eq!(farm.clock_ns(&source), 0);
}

#[test]
fn a_fork_that_would_not_fit_is_refused_and_its_source_goes_on() {
    let farm = Farm::up(1);
    // A thousand copies of this are more than the machine has.
    let bytes = rustix::system::sysinfo().totalram / 900;
    let fill = &format!(
        "import mmap, os\nshared = mmap.mmap(-1, {bytes})\nos.mkfifo('/count')\n\
         shared.write(b'x' * {bytes})\nprint('filled', flush=True)\n\
         with open('/count', 'w') as count: print(shared[:].count(b'x'), file=count)\nos.mkfifo('/end')\nopen('/end')"
    );
    let source = farm.start(&member("node", &["python3", "-c", fill]), &["--warp", "off"]);
    eventually("it has filled its memory", || farm.lockstep(&["logs", &source]).ok().contains("filled").then_some(()));
    let refusal = farm.lockstep(&["fork", &source, "--count", "1000"]);
    assert!(refusal.code != Some(0) && refusal.stderr.contains("memory"), "{refusal:?}");
    assert_eq!(farm.lockstep(&["status", "--json"]).json_lines().len(), 1);
    assert_eq!(farm.lockstep(&["exec", &source, "node", "--", "cat", "/count"]).ok(), bytes.to_string());
}

/// Starts a fork of many copies, and returns once its first processes have appeared.
fn fork_under_way(farm: &Farm, source: &str) -> Running {
    let before = processes::guests_under(&farm.up).len();
    let mut command = farm.command(&["fork", source, "--count", "60", "--paused"]);
    let caller = Running(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    eventually("the fork has begun", || (processes::guests_under(&farm.up).len() > before).then_some(()));
    caller
}

#[test]
fn a_caller_killed_in_mid_fork_leaves_all_the_copies_or_none() {
    let farm = Farm::up(2);
    let source = farm.start(&sleepers(4), &["--spread", "2", "--warp", "off"]);
    farm.lockstep(&["resume", &source, "--until", "1s"]).ok();
    let each = processes::guests_under(&farm.up).len();
    farm.lockstep(&["resume", &source]).ok();
    fork_under_way(&farm, &source).signal(Signal::KILL);
    farm.lockstep(&["exec", &source, "node0", "--", "true"]).ok();
    eventually("only whole clusters are left", || {
        let clusters = farm.lockstep(&["status", "--json"]).json_lines().len();
        ([1, 61].contains(&clusters) && processes::guests_under(&farm.up).len() == clusters * each).then_some(())
    });
}

#[test]
fn an_agent_killed_in_mid_fork_leaves_no_half_cluster_and_no_guest() {
    let farm = Farm::up(2);
    let source = farm.start(&sleepers(4), &["--spread", "2", "--until", "1s"]);
    let agent = farm.lockstep(&["hosts", "--json"]).json_lines()[1]["pid"].as_i64().unwrap();
    let mut caller = fork_under_way(&farm, &source);
    processes::kill(agent as i32);
    caller.0.wait().unwrap();
    eventually("every guest is gone", || processes::guests_under(&farm.up).is_empty().then_some(()));
    eventually("every cluster is reported failed", || {
        let clusters = farm.lockstep(&["status", "--json"]).json_lines();
        clusters.iter().all(|cluster| cluster["report"]["outcome"] == "cluster-failed").then_some(())
    });
}

#[test]
fn a_guest_killed_on_the_host_fails_only_its_own_cluster() {
    let farm = Farm::up(1);
    let source = farm.start(&judge(100), &["--until", "10s"]);
    let victim = *processes::guests_under(&farm.up).last().unwrap();
    let copy = farm.fork(&source, &["--paused"]).remove(0);
    processes::kill(victim);
    farm.lockstep(&["wait", &source]).exits(3);
    farm.lockstep(&["resume", &copy]).ok();
    farm.lockstep(&["wait", &copy]).exits(0);
}

#[test]
fn each_of_twenty_forks_of_a_loaded_etcd_keeps_its_past_and_has_none_of_its_siblings_writes() {
    let farm = Farm::up(4);
    let episode = repository("benches/guests/etcd.toml");
    let source = farm.lockstep(&["start", episode.to_str().unwrap(), "--spread", "4", "--until", "10s"]).ok();
    let ledger = |id: &str| farm.lockstep(&["logs", id, "ledger"]).ok();
    farm.lockstep(&["resume", &source]).ok();
    eventually("etcd takes writes", || ledger(&source).contains("acknowledged").then_some(()));
    // The source runs on between these, so each fork finds it at a moment that nobody chose.
    let forks = (0..20).map(|_| (ledger(&source), farm.fork(&source, &["--paused"]).remove(0))).collect_vec();
    farm.lockstep(&["rm", &source]).ok();
    assert!(forks.iter().map(|(_, copy)| farm.clock_ns(copy)).all_unique());

    let check = |nth: usize| {
        let (before, copy) = &forks[nth];
        farm.lockstep(&["fault", copy, "kill", &format!("etcd{}", nth % 7)]).ok();
        farm.lockstep(&["exec", copy, "ledger", "--", "sh", "-c", &format!("echo copy{nth} > /next; mv /next /name")])
            .ok();
        farm.lockstep(&["resume", copy]).ok();
        let ended = farm.lockstep(&["wait", copy]);
        let after = ledger(copy);
        assert!(
            ended.code == Some(0) && after.starts_with(before) && after.ends_with("agreed 6"),
            "{ended:?}\n{after}"
        );
    };
    std::thread::scope(|scope| {
        (0..4).for_each(|first| drop(scope.spawn(move || (first..20).step_by(4).for_each(check))))
    });
}

#[test]
fn a_branch_that_fails_at_the_fork_itself_leaves_its_siblings_to_run() {
    let episode = format!("fork_at = '10s'\n{}", judge(20))
        + &member("other", &["sleep", "1d"])
        + "[[branch]]\nname = 'lost'\nfault = [{ at = '10s', kill = 'judge' }]\n[[branch]]\nname = 'kept'\n";
    for hosts in ["1", "2"] {
        let scratch = Scratch::new();
        scratch.run(&episode, &["--hosts", hosts, "--spread", hosts]).exits(1);
        let reports = ["episode.lost", "episode.kept"].map(|branch| scratch.report(branch));
        assert_eq!(reports.each_ref().map(|report| &report["outcome"]), ["fail", "pass"]);
        assert!(reports.iter().all(|report| report["attempts"] == 1));
    }
}

#[test]
fn a_host_that_hears_its_peers_late_still_copies_and_serves_what_the_caller_was_told() {
    let mut scratch = Scratch::new();
    scratch.set_env("LOCKSTEP_LINK_DELAY_US", "30000");
    let farm = Farm::up_in(scratch, 2);
    let source = farm.start(&sleepers(2), &["--spread", "2", "--until", "1ms"]);
    for (fault, state) in [("kill", "off"), ("restart", "running")].repeat(3) {
        farm.fork(&source, &["--paused"]);
        farm.lockstep(&["fault", &source, fault, "node1"]).ok();
        let copy = farm.fork(&source, &["--paused"]).remove(0);
        assert_eq!(farm.status(&copy)["members"]["node1"]["state"], state);
    }
    for _ in 0..3 {
        farm.lockstep(&["fault", &source, "restart", "node1"]).ok();
        assert_eq!(farm.lockstep(&["exec", &source, "node1", "--", "hostname"]).ok(), "node1");
    }
}

#[test]
fn a_fork_in_mid_boot_has_its_own_name_and_random_bytes() {
    for fork_at in ["5s", "5000001us", "5000050us"] {
        let draw = "sleep 1; cat /run/lockstep/branch; od -An -N16 -tx8 /dev/urandom";
        let members = member("node", &["sh", "-c", draw]) + "count = 4\nstart = '5s'\nverdict = true\n";
        let episode = format!("fork_at = '{fork_at}'\n{members}[[branch]]\nname = 'one'\n[[branch]]\nname = 'two'\n");
        on_one_host_and_on(2, &episode, |run| {
            let draws = ["one", "two"].into_iter().cartesian_product(0..4).map(|(branch, node)| {
                let output = run.stdout(&format!("episode.{branch}"), &format!("node{node}"));
                output.strip_prefix(branch).unwrap_or_else(|| panic!("{output}")).to_owned()
            });
            assert!(draws.into_iter().all_unique());
        });
    }
}

#[test]
fn members_that_restart_in_a_pause_draw_different_random_bytes_in_each_copy() {
    let farm = Farm::up(1);
    let draw = member("node", &["sh", "-c", "sleep 10; od -An -N16 -tx8 /dev/urandom"]) + "verdict = true\n";
    let source = farm.start(&draw, &["--until", "1s"]);
    farm.lockstep(&["fault", &source, "restart", "node"]).ok();
    let draws = farm.fork(&source, &["--count", "2"]).into_iter().map(|id| {
        farm.lockstep(&["wait", &id]).ok();
        farm.lockstep(&["logs", &id, "node"]).ok()
    });
    assert!(draws.into_iter().all_unique());
}

/// Each fork finds host processes being made or ending, threads in mid-computation, and shared pages in use.
#[test]
fn forks_at_any_moment_of_a_churning_member_finish_its_work() {
    let farm = Farm::up(1);
    farm.compile("programs/churn.c", &[]);
    let source = farm.start(&crate::support::programs::program_episode("1h", &[]), &["--until", "1us"]);
    let mut copies = Vec::new();
    for step in 1..=20 {
        farm.lockstep(&["resume", &source, "--until", &format!("{}us", step * step * 137)]).ok();
        copies.extend(farm.fork(&source, &["--paused"]));
    }
    farm.lockstep(&["rm", &source]).ok();
    for id in copies {
        farm.lockstep(&["resume", &id]).ok();
        farm.lockstep(&["wait", &id]).ok();
    }
}
