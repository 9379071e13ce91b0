//! What `retry`, `shrink`, `why` and `failures` say of a search's findings.

use crate::support::{Farm, Scratch};
use serde_json::{Value, json};

/// One test fails in every run, and two more once the server has lost power.
const SUITE: &str = r#"
computing = 'free'
seed = 1
vars = { broken = 'TestReads TestWrites' }
[[member]]
name = 'server'
verdict = true
command = ['sh', '-c', '''
[ -e /begun ] && broken="{broken}"; : > /begun; sync; sleep 60
for test in TestBanner $broken; do echo "--- FAIL: $test (0.00s)"; done; exit 1''']
[[sweep]]
members = ['server']
actions = ['restart']
faults = 1
gap = ['20s', '20s']
mute = ['TestBanner']
"#;

fn groups(scratch: &Scratch, name: &str) -> Vec<Value> {
    scratch.lockstep(&["failures", name, "--json"]).json_lines()
}

#[test]
fn why_and_retry_go_by_the_finding_whatever_is_muted() {
    let scratch = Farm::up(1);
    scratch.write("e.toml", SUITE).lockstep(&["search", "e.toml", "--first"]).exits(1);
    for name in ["out/e.failure-1", scratch.report("e.failure-1")["id"].as_str().unwrap()] {
        let answer = scratch.lockstep(&["why", name, "--json"]).json();
        assert_eq!(answer["moments"][0]["faults"][0]["action"], "restart = \"server\"", "{answer}");
    }

    scratch.write("e.toml", SUITE.replace("['TestBanner']", "['TestBanner', 'TestReads']"));
    let retry = ["retry", "out/e.failure-1", "e.toml", "--runs", "4", "--set"];
    for (broken, code) in [("broken=TestReads", 1), ("broken=TestWrites", 0)] {
        scratch.lockstep(&[&retry[..], &[broken]].concat()).exits(code);
    }
}

#[test]
fn what_a_search_found_is_not_new_the_next_night_and_its_folder_has_its_counts() {
    let farm = Farm::up(1);
    farm.write("e.toml", SUITE);
    for (night, is_new) in [("mon", true), ("tue", false)] {
        farm.lockstep(&["search", "e.toml", "--first", "--batch", night]).exits(1);
        let (of_batch, of_folder) = (groups(&farm, night).remove(0), groups(&farm, "out"));
        assert_eq!([&of_batch["new"], &of_batch["first_batch"]], [&json!(is_new), &json!("mon")]);
        let own = of_folder.iter().find(|group| group["signature"] == of_batch["signature"]).unwrap();
        assert_eq!([&own["count"], &own["rate"]], [&of_batch["count"], &of_batch["rate"]]);
    }
    let mut status: Value = farm.read("out/search.json").parse().unwrap();
    status["branches"] = json!(1000);
    farm.write("out/search.json", status.to_string());
    assert!(groups(&farm, "out")[0]["rate"].as_f64() < Some(0.5));
}

#[test]
fn a_folder_of_a_batchs_name_hides_none_of_its_failures_nor_the_batch_the_folders() {
    let farm = Farm::up(1);
    for code in 0..3 {
        farm.write(
            &format!("e{code}.toml"),
            format!("member = [{{ name = 'm', verdict = true, command = ['sh', '-c', 'exit {code}'] }}]"),
        );
    }
    farm.lockstep(&["run", "e0.toml", "e1.toml", "--batch", "night"]).exits(1);
    farm.lockstep(&["collect", farm.report("e0")["id"].as_str().unwrap(), "--out", "night"]).ok();
    assert_eq!(["night", "./night"].map(|name| groups(&farm, name).len()), [1, 0]);
    farm.lockstep(&["run", "e2.toml", "--out", "night"]).exits(1);
    assert!(farm.lockstep(&["failures", "night"]).exits(2).stderr.contains("./night"));
}

#[test]
fn the_file_of_a_branch_that_shared_a_boot_has_its_chance_and_another_with_another_seed() {
    let scratch = Scratch::new();
    let episode = "fork_at = '5s'\nsweep = [{ count = 1, actions = [] }]\n[[member]]\nname = 's'\ncommand = ['sleep', '99']\n\
        [[member]]\nname = 'm'\nstart = '6s'\nverdict = true\ncommand = ['sh', '-c', 'cat /proc/sys/kernel/random/uuid; false']";
    scratch.write("suite/a.toml", episode).write("suite/b.toml", episode).lockstep(&["run", "suite"]).exits(1);
    for folder in
        std::fs::read_dir(scratch.path("out")).unwrap().map(|entry| entry.unwrap().path()).filter(|it| it.is_dir())
    {
        let drawn = std::fs::read_to_string(folder.join("m.stdout")).unwrap();
        for (flags, is_same) in [(&[][..], true), (&["--seed", "7"], false)] {
            let file = folder.join("branch.toml");
            let ran = scratch.lockstep(&[&["run", file.to_str().unwrap(), "--json", "--out", "again"], flags].concat());
            let report: Value = ran.exits(1).stdout.parse().unwrap();
            assert_eq!(scratch.read(&format!("{}/m.stdout", report["folder"].as_str().unwrap())) == drawn, is_same);
        }
    }
}

#[test]
fn why_takes_no_fork_whose_checks_were_not_made_for_a_pass() {
    let scratch = Scratch::new();
    let script = "sleep 9; cat /proc/sys/kernel/random/uuid | grep -q '^[0-7]' && exit 1; echo '{\"antithesis_assert\": 1}' > /run/lockstep/assertions";
    let episode = format!("[[member]]\nname = 'm'\nverdict = true\ncommand = {}", json!(["sh", "-c", script]));
    (0..64)
        .find(|seed| scratch.run(&episode, &["--seed", &seed.to_string()]).stdout.contains("exited with 1"))
        .unwrap();
    assert!(scratch.lockstep(&["why", "out/episode"]).exits(3).stderr.contains("a fork got no verdict"));
}

/// Each program has its bug before and after, but with `v = 1` its fault does only a part of what it did.
#[test]
fn a_fault_that_does_less_than_it_did_shows_no_fix() {
    let reboot = r#"member = [{ name = 'c', verdict = true, command = ['sleep', '30'] },
        { name = 's', command = ['sh', '-c', '[ -e /pid ] && exit 1; : > /pid; [ {v} = 1 ] && trap "" TERM; sleep 999'] }]
        fault = [{ at = '5s', reboot = 's' }]"#;
    let port = r#"member = [{ name = 's', command = ['sleep', '99'] }, { name = 'c', verdict = true, command = ['bash', '-c',
        'sleep 6; timeout 1 bash -c ": > /dev/tcp/s/$((7000 + {v} % 2))"; [ $? != 124 -o {v} = 2 ] && sleep 9'] }]
        fault = [{ at = '5s', partition = [['s'], ['c']], port = 7000 }, { at = '10s', heal = true }]
        spread = 2"#;
    let disk = r#"member = [{ name = 's', verdict = true, command = ['sh', '-c',
        'echo a > /f; sleep 7; sync /f; [ {v} = 1 ] && sleep 5; head -c 99999 /dev/zero > /g || [ {v} = 2 ] && sleep 9'] }]
        fault = [{ at = '5s', disk = { member = 's', full = true, flush = '10ms', read = '1ms' } }, { at = '10s', disk = { member = 's' } }]"#;
    let farm = Farm::up(2);
    for (episode, lack) in [(reboot, "had not ended"), (port, "no packet"), (disk, "its `full` needs")] {
        farm.write("e.toml", format!("computing = 'free'\nvars = {{ v = 0 }}\n{episode}"))
            .lockstep(&["run", "e.toml"])
            .exits(1);
        let retry = |value| farm.lockstep(&["retry", "out/e", "e.toml", "--runs", "3", "--set", value]);
        let unsure = retry("v=1").exits(3);
        assert!(format!("{unsure:?}").contains(lack), "{unsure:?}");
        if episode != reboot {
            retry("v=2").ok();
        }
    }
}

#[test]
fn a_bug_that_has_moved_in_silence_still_fails() {
    let farm = Farm::up(1);
    let episode = "computing = 'free'\nvars = { begins = 60 }\nfault = [{ at = '65s', restart = 's' }]
        member = [{ name = 'c', verdict = true, command = ['sleep', '150'] }, { name = 's', command = ['sh', '-c',
        '[ -e /torn ] && exit 1; sleep {begins}; : > /torn; sync; sleep 20; rm /torn; sync; sleep 999'] }]";
    farm.write("e.toml", episode).lockstep(&["run", "e.toml"]).exits(1);
    farm.lockstep(&["retry", "out/e", "e.toml", "--runs", "3", "--set", "begins=100"]).exits(1);
    farm.lockstep(&["run", "retried/e.retry-1/branch.toml"]).exits(1);
}

#[test]
fn a_hang_at_another_step_is_new() {
    let farm = Farm::up(1);
    let episode = "limit = '1m'\nvars = { step = '' }
        member = [{ name = 'm', verdict = true, command = ['sh', '-c', 'echo begun; echo awaiting {step}; sleep 1d'] }]";
    for step in ["election 1", "election 2", "backup"] {
        farm.write("e.toml", episode)
            .lockstep(&["run", "e.toml", "--set", &format!("step={step}"), "--out", step])
            .exits(1);
    }
    let is_new = |step| farm.lockstep(&["failures", step, "--against", "election 1", "--json"]).json()["new"].take();
    assert_eq!(["election 2", "backup"].map(is_new), [false, true]);
}

#[test]
fn a_steered_failure_comes_back_however_long_its_program_takes_to_draw() {
    let farm = Farm::up(1);
    let source =
        "unsigned long fuzz_get_random(void), init_coverage_module(long, char *), notify_coverage(long), sleep(int);
        int main(int count, char **words) {
            long first = init_coverage_module(9, \"gates\");
            sleep(words[1][0] - '0');
            for (int gate = 1; gate <= 8; notify_coverage(first + gate++)) if (fuzz_get_random() % 4) return 0;
            return 1;
        }";
    farm.write("gates.c", source).shell(
        "printf 'void %s(void) {}\n' fuzz_get_random init_coverage_module notify_coverage | cc -shared -o libvoidstar.so -xc -
         cc -o gates gates.c -L. -lvoidstar",
    );
    let episode = "computing = 'free'\nseed = 1\nsweep = [{ actions = [] }]
        member = [{ name = 'm', verdict = true, command = ['/gates', '1 second'], files = { '/gates' = 'gates' } }]";
    farm.write("e.toml", episode).find_failure("e.toml", &[]);
    let (file, found) = ("out/e.failure-1/branch.toml", farm.read("out/e.failure-1/branch.toml"));
    for delay in ["0", "5"] {
        let ran = farm.write(file, found.replace("1 second", delay)).lockstep(&["run", file, "--out", "again"]);
        assert!(ran.stdout.contains("m exited with 1"), "{ran:?}");
    }
    farm.write("e.toml", episode.replace("1 second", "5"));
    farm.lockstep(&["retry", "out/e.failure-1", "e.toml", "--runs", "2"]).exits(1);
}

#[test]
fn a_retry_counts_from_each_runs_own_setup_and_uses_all_of_a_searchs_time() {
    let farm = Farm::up(1);
    let episode = r#"computing = 'free'
        fork_at = 'setup_complete'
        vars = { setup = 100, from = 0, lasting = 200 }
        fault = [{ at = '0s', clock = { member = 'c', ahead = '1s' } }]
        sweep = [{ count = 1, actions = ['restart'], members = ['s'] }]
        member = [{ name = 'c', verdict = true, command = ['sleep', '{setup}', '400'] },
            { name = 's', command = ['sh', '/s', '{setup}', '{from}', '{lasting}'], files = { '/s' = 's' } }]"#;
    let server = r#"[ -e /torn ] && exit 1; [ -e /ready ] && exec sleep 1h
        weak() { : > /torn; sync; sleep $1; rm /torn; sync; }
        weak $1; : > /ready; sync; echo '{"antithesis_setup": {"status": "complete"}}' > /run/lockstep/assertions
        sleep $2; [ $3 = 0 ] || weak $3; sleep 1h"#;
    farm.write("e.toml", episode).write("s", server).lockstep(&["run", "e.toml", "--seed", "1"]).exits(1);
    for (change, code) in [("lasting=0", 0), ("from=150", 1)] {
        farm.lockstep(&["retry", "out/e.sweep-0", "e.toml", "--runs", "3", "--set", "setup=300", "--set", change])
            .exits(code);
    }
}

#[test]
fn a_time_out_is_raised_far_enough_only_if_no_delay_may_reach_it() {
    let farm = Farm::up(1);
    let episode = r#"computing = 'free'
        seed = 1
        date = '2027-01-05T12:00:00Z'
        vars = { ms = 20 }
        member = [{ name = 'm', verdict = true, command = ['bash', '-c',
            'sleep 5; echo > /f; t=$(date +%s%3N); sync /f; (($(date +%s%3N) - t < {ms})) && sleep 9'] }]
        sweep = [{ count = 1, faults = 1, actions = ['disk'], members = ['m'], gap = ['4s', '4s'], lasting = ['3s', '3s'], delay = '100ms' }]"#;
    farm.write("e.toml", episode).lockstep(&["run", "e.toml"]).exits(1);
    farm.write("e.toml", episode.replace("100ms", "500ms"));
    for (time_out, code) in [("ms=300", 1), ("ms=1100", 0)] {
        farm.lockstep(&["retry", "out/e.sweep-0", "e.toml", "--runs", "3", "--set", time_out]).exits(code);
    }
}

#[test]
fn a_sweep_keeps_no_written_branch_from_a_retry() {
    let farm = Farm::up(1);
    let episode = r#"computing = 'free'
        seed = 1
        date = '2027-01-05T12:00:00Z'
        vars = { most = 5 }
        fork_at = '2s'
        fault = [{ at = '1s', disk = { member = 'm', full = true } }]
        branch = [{ name = 'back', fault = [{ at = '10s', disk = { member = 'm' } }] }]
        member = [{ name = 'm', verdict = true, command = ['bash', '-c',
            'for n in $(seq 40); do sleep 1; if echo > /f$n; then bad=0; else ((++bad < {most})) || exit 1; fi; done'] }]"#;
    farm.write("e.toml", episode).lockstep(&["run", "e.toml"]).exits(1);
    farm.write(
        "e.toml",
        format!("{episode}\nsweep = [{{ count = 1, faults = 1, actions = ['clock'], members = ['m'] }}]"),
    );
    // The sweep's branch never frees the disk, so `run` fails it. No other run of the retry lacks the written branch.
    farm.lockstep(&["run", "e.toml", "--set", "most=20", "--out", "new"]).exits(1);
    let retry = ["retry", "out/e.back", "e.toml", "--runs", "3", "--set", "most=20", "--json"];
    let status: Value = farm.lockstep(&retry).exits(1).stdout.parse().unwrap();
    assert_eq!([&status["retry"]["after"]["passed"], &status["retry"]["file"]["failed"]], [3, 1]);
    farm.lockstep(&[&retry[..], &["--branch", "back"]].concat()).exits(0);
}

#[test]
fn a_written_fault_that_was_shrunk_beside_a_drawn_one_is_retried_as_written() {
    let farm = Farm::up(1);
    // It fails if its disk is full when it wakes from too long a freeze.
    let episode = r#"computing = 'free'
        seed = 1
        date = '2027-01-05T12:00:00Z'
        vars = { most = 5 }
        fork_at = '12s'
        fault = [{ at = '10s', disk = { member = 'm', full = true } }, { at = '70s', disk = { member = 'm' } }]
        sweep = [{ count = 1, faults = 1, actions = ['freeze'], members = ['m'], gap = ['1s', '1s'], lasting = ['25s', '30s'] }]
        member = [{ name = 'm', verdict = true, command = ['bash', '-c',
            'while ((SECONDS < 80)); do t=$SECONDS; sleep 1; echo > /f$t || ((SECONDS - t < {most})) || exit 1; done'] }]"#;
    farm.write("e.toml", episode).lockstep(&["run", "e.toml"]).exits(1);
    farm.lockstep(&["shrink", "out/e.sweep-0", "--out", "small"]).exits(0);
    for (most, code) in [("most=15", 1), ("most=40", 0)] {
        farm.lockstep(&["retry", "small/e.sweep-0", "e.toml", "--runs", "3", "--set", most]).exits(code);
    }
}

#[test]
fn faults_that_came_after_a_failure_are_retried_too() {
    let farm = Farm::up(1);
    let episode = r#"computing = 'free'
        seed = 1
        date = '2027-01-05T12:00:00Z'
        vars = { most = 5 }
        fault = [{ at = '1s', disk = { member = 'm', full = true } }, { at = '9s', disk = { member = 'm' } },
            { at = '15s', disk = { member = 'm', full = true } }, { at = '45s', disk = { member = 'm' } }]
        member = [{ name = 'm', verdict = true, command = ['bash', '-c',
            'for n in $(seq 60); do sleep 1; if echo > /f$n; then bad=0; else ((++bad < {most})) || exit 1; fi; done'] }]"#;
    farm.write("e.toml", episode).lockstep(&["run", "e.toml"]).exits(1);
    for (most, code) in [("most=12", 1), ("most=40", 0)] {
        farm.lockstep(&["retry", "out/e", "e.toml", "--runs", "3", "--set", most]).exits(code);
    }
}

#[test]
fn why_names_the_failure_that_it_examines_and_passes_over_a_muted_one() {
    let farm = Farm::up(1);
    farm.write("e.toml", format!("mute = ['TestBanner']{SUITE}").replace("[[sweep]]", "[[sweep]]\ncount = 1"));
    farm.lockstep(&["search", "e.toml", "--first"]).exits(1);
    farm.lockstep(&["run", "e.toml"]).exits(1);
    for folder in ["out/e.failure-1", "out/e.sweep-0"] {
        assert_eq!(farm.lockstep(&["why", folder, "--json"]).json()["failure"]["test"], "TestReads");
    }
    farm.lockstep(&["shrink", "out/e.sweep-0"]).ok();
    assert_eq!(
        farm.read("shrunk/e.sweep-0/report.json").parse::<Value>().unwrap()["faults"].as_array().unwrap().len(),
        1
    );
}
