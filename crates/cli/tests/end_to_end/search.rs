//! `lockstep search`, `shrink` and `retry`.

use crate::support::{Farm, Scratch, eventually};
use serde_json::Value;

/// It loses its data to two power losses: one while it compacts, and one in the repair that follows.
const TWO_STEPS: &str = r#"
    seed = 1
    computing = "free"
    vars = { loss = "exit 7" }
    sweep = [{ faults = 4, actions = ["kill", "freeze"], lasting = ["1s", "5s"] }]
    [[member]]
    name = "store"
    count = 2
    command = ["bash", "-c", '''
        step() { touch /$1; sync; echo "$1 <b>$RANDOM"; sleep 0.3; rm /$1; sync; echo "$1 done"; }
        [ -e /repairing ] && { echo "lost block $RANDOM"; {loss}; rm /repairing; }
        [ -e /compacting ] && { rm /compacting; sync; sleep 2; step repairing; }
        while :; do sleep 7; step compacting; done''']
    [[member]]
    name = "judge"
    command = ["sleep", "70"]
    verdict = true"#;

fn actions(report: &Value) -> Vec<&str> {
    let faults = report["faults"].as_array().unwrap().iter();
    faults.map(|fault| fault["action"].as_str().unwrap().split(' ').next().unwrap()).collect()
}

#[test]
fn a_search_hands_over_a_shrunk_failure_that_replays() {
    let scratch = Scratch::new();
    scratch.write("episode.toml", TWO_STEPS).write("out/episode.failure-2/record.json", "of an earlier search");
    let search = scratch.find_failure("episode.toml", &["--junit", "junit.xml"]);
    assert!(search.stdout.contains("lost block") && search.stdout.contains("1 distinct failure"), "{}", search.stdout);
    let report = scratch.report("episode.failure-1");
    assert_eq!(actions(&report), ["kill", "restart", "kill", "restart"]);
    assert!(!scratch.path("out/episode.failure-2").exists() && search.stdout.contains("moved to out/earlier/1"));
    assert_eq!(scratch.read("out/earlier/1/episode.failure-2/record.json"), "of an earlier search");
    assert_eq!(scratch.read("junit.xml").matches("<failure").count(), 1);
    let page = scratch.read("out/search.html");
    assert!(page.contains("lost block") && !page.contains("<b>"));

    let replay =
        scratch.lockstep(&["replay", "out/episode.failure-1", "--json"]).exits(1).stdout.parse::<Value>().unwrap();
    assert!(report["digest"].is_string() && replay["digest"] == report["digest"]);
    scratch.lockstep(&["run", "out/episode.failure-1/branch.toml"]).exits(1);
    assert!(scratch.report("episode.failure-1") == report && scratch.path("out/episode.failure-1.again").exists());
}

/// A search keeps a run with lost members only after 30 lost hosts, so the saved record is made to look like one.
#[test]
fn a_finding_that_is_saved_already_still_counts_its_lost_members() {
    let farm = Farm::up(1);
    farm.write("episode.toml", after_a_restart("exit 7", "faults = 1"));
    farm.lockstep(&["search", "episode.toml", "--first", "--jobs", "1", "--batch", "hunt"]).exits(1);
    let collect = || farm.lockstep(&["collect", "hunt"]).exits(1).stdout;
    assert!(!collect().contains("lost member"));
    let path = "out/episode.failure-1/record.json";
    let mut saved: Value = serde_json::from_str(&farm.read(path)).unwrap();
    saved["record"]["members"].as_array_mut().unwrap().pop();
    farm.write(path, saved.to_string());
    assert!(collect().contains("1 lost member"));
}

#[test]
fn a_detached_search_of_a_mended_program_finds_nothing_and_names_what_it_missed() {
    let farm = Farm::up(1);
    let assertion = |kind: &str, hit: bool| {
        let fields = serde_json::json!({
            "assert_type": kind.to_lowercase(), "display_type": kind, "message": format!("my {kind}"), "id": kind,
            "must_hit": true, "hit": hit, "condition": false,
        });
        serde_json::json!({ "antithesis_assert": fields }).to_string()
    };
    let lines = [assertion("Always", false), assertion("Sometimes", true)].join("\n");
    let judge = format!("[\"sh\", \"-c\", '''echo '{lines}' > $ANTITHESIS_SDK_LOCAL_OUTPUT; sleep 70''']");
    farm.write("episode.toml", TWO_STEPS.replace(r#"["sleep", "70"]"#, &judge));
    let flags = ["search", "episode.toml", "--set", "loss=true", "--jobs", "2", "--batch", "hunt", "--detach"];
    assert_eq!(farm.lockstep(&flags).exits(0).stdout, "hunt\n");
    let collect = || {
        farm.lockstep(&["collect", "hunt", "--no-wait", "--json", "--junit", "junit.xml"])
            .exits(3)
            .stdout
            .parse::<Value>()
            .unwrap()
    };
    let mut status = collect();
    while status["branches"].as_u64() <= Some(100) {
        let has_more = |next: &Value| next["branches"].as_u64() > status["branches"].as_u64();
        status = eventually("another branch has ended", || Some(collect()).filter(has_more));
    }
    assert_eq!(status["findings"].as_array().unwrap().len(), 0);
    assert_eq!([&status["never_reached"][0], &status["never_true"][0]], ["my Always", "my Sometimes"]);
    assert!(farm.read("junit.xml").contains("<error"));
}

#[test]
fn a_search_in_which_no_fault_happens_is_no_pass() {
    let scratch = Scratch::new();
    scratch.write("episode.toml", format!("fork_at = '10m'\n{TWO_STEPS}"));
    let search = scratch.lockstep(&["search", "episode.toml", "--branches", "24", "--jobs", "2"]).exits(3);
    assert!(search.stderr.contains("every branch ended before its first fault"), "{}", search.stderr);
    assert!(!scratch.path("out/episode.failure-1").exists());
}

#[test]
fn a_search_ends_after_its_branches_or_its_time_whichever_comes_first() {
    let scratch = Scratch::new();
    scratch.write("e.toml", after_a_restart("true", "faults = 1"));
    let branches = |flags: &[&str]| {
        let search = scratch.lockstep(&[&["search", "e.toml", "--jobs", "1", "--json"], flags].concat());
        search.stdout.parse::<Value>().unwrap()["branches"].as_u64().unwrap()
    };
    assert_eq!(branches(&["--branches", "11", "--for", "1h"]), 11);
    assert!(branches(&["--branches", "1000000", "--for", "1ms"]) < 1000);
    scratch.lockstep(&["search", "e.toml", "--branches", "0"]).exits(2);
}

#[test]
fn shrinking_drops_and_shortens_faults() {
    let scratch = Scratch::new();
    let faults = r#"fault = [
        { at = "1s", partition = [["store0"], ["store1"]] }, { at = "4s", heal = true },
        { at = "2s", kill = "store1" }, { at = "3s", restart = "store1" },
        # This one matters only in that it delays the compaction by a second.
        { at = "5s", freeze = "store0" }, { at = "8s", thaw = "store0" },
        { at = "8.15s", kill = "store0" }, { at = "20s", restart = "store0" },
        { at = "22.15s", kill = "store0" }, { at = "30s", restart = "store0" },
        { at = "50s", freeze = "store1" },
    ]"#;
    let episode = TWO_STEPS.lines().filter(|line| !line.contains("sweep")).collect::<Vec<_>>().join("\n");
    scratch.run(&format!("{faults}\n{episode}"), &[]).exits(1);
    scratch.lockstep(&["shrink", "out/episode", "--out", "out", "--jobs", "4"]).exits(0);
    let report = scratch.report("episode.shrunk");
    assert_eq!(actions(&report), ["kill", "restart", "kill", "restart"]);
    assert!(report["cluster_seconds"].as_f64() < Some(10.0), "{report}");
    assert_eq!(report["exit_codes"]["store0"], 7);
    assert_eq!(actions(&scratch.report("episode")).len(), 10);
    scratch.lockstep(&["replay", "out/episode.shrunk"]).exits(1);

    scratch.run(&episode, &[]).exits(0);
    assert!(scratch.lockstep(&["shrink", "out/episode"]).exits(2).stderr.contains("not a failure"));
}

#[test]
fn shrinking_drops_a_freeze_that_only_held_the_moment() {
    let scratch = Scratch::new();
    let faults = r#"fault = [
        { at = "7.15s", kill = "store0" }, { at = "7.151s", restart = "store0" },
        { at = "9.3s", freeze = "store0" }, { at = "10.3s", thaw = "store0" },
        { at = "10.3s", kill = "store0" }, { at = "10.301s", restart = "store0" },
    ]"#;
    scratch.run(&format!("{faults}\n{}", TWO_STEPS.replace("sweep =", "# ")), &[]).exits(1);
    scratch.lockstep(&["shrink", "out/episode", "--out", "out", "--jobs", "4"]).exits(0);
    assert_eq!(actions(&scratch.report("episode.shrunk")), ["kill", "restart", "kill", "restart"]);
}

#[test]
fn a_retry_takes_no_shift_in_a_programs_draws_for_a_fix() {
    let scratch = Scratch::new();
    let episode = "vars = { first = ':' }\n[[member]]\nname = 'm'\nverdict = true\ncommand = ['sh', '-c', \
        'draw() { read id < /proc/sys/kernel/random/uuid; }; {first}; draw; case $id in 00*) exit 1; esac']";
    (253..3000).find(|seed| scratch.run(episode, &["--seed", &seed.to_string()]).code == Some(1)).unwrap();
    let retried = scratch.lockstep(&["retry", "out/episode", "episode.toml", "--set", "first=draw", "--runs", "30"]);
    assert!(matches!(retried.code, Some(1 | 3)), "{retried:?}");
}

#[test]
fn a_retry_tells_a_fix_from_a_change_that_only_moves_the_moments() {
    let scratch = Scratch::new();
    let faults = r#"fault = [
        { at = "7.15s", kill = "store0" }, { at = "8s", restart = "store0" },
        { at = "10.15s", kill = "store0" }, { at = "11s", restart = "store0" },
    ]"#;
    scratch.run(&format!("{faults}\n{}", TWO_STEPS.replace("sweep =", "# ")), &[]).exits(1);
    scratch.write("moved.toml", TWO_STEPS.replace("sleep 7;", "sleep 9;").replace("sleep 2;", "sleep 3;"));
    let retry = |runs: &str, loss: &str, code| {
        let flags = ["retry", "out/episode", "moved.toml", "--runs", runs, "--set", loss, "--jobs", "4", "--json"];
        let retried = scratch.lockstep(&flags).exits(code).stdout.parse::<Value>().unwrap()["retry"].take();
        ["before", "after"].map(|when| retried[when]["failed"].as_u64().unwrap())
    };
    assert_eq!(retry("4", "loss=exit 7", 1), [4, 4]);
    scratch.lockstep(&["replay", "retried/moved.retry-1"]).exits(1);
    assert_eq!(retry("4", "loss=true", 0), [4, 0]);
    assert_eq!(retry("1", "loss=true", 3), [1, 0]);
    assert_eq!(retry("1", "loss=exit 8", 1), [1, 0]);
    scratch.write("moved.toml", TWO_STEPS.replace("count = 2", "count = 1"));
    assert!(
        scratch.lockstep(&["retry", "out/episode", "moved.toml"]).exits(2).stderr.contains("store0, store1, judge")
    );
}

/// Its server does something once it has been restarted.
fn after_a_restart(command: &str, sweep: &str) -> String {
    format!(
        "sweep = [{{ actions = ['restart'], gap = ['1s', '2s'], {sweep} }}]
         [[member]]
         name = 'server'
         command = ['sh', '-c', 'mkdir /booted || {{ {command}; }}; sync; sleep 1h']
         [[member]]
         name = 'judge'
         command = ['sleep', '600']
         verdict = true"
    )
}

#[test]
fn branches_that_never_end_are_a_finding_and_no_pass() {
    let scratch = Scratch::new();
    scratch.write("e.toml", after_a_restart("while :; do :; done", "faults = 1"));
    let search = scratch.lockstep(&["search", "e.toml", "--for", "5s", "--jobs", "2", "--junit", "junit.xml"]).exits(3);
    assert!(search.stdout.contains("each after a restart of server; server computed most"), "{}", search.stdout);
    assert!(search.stderr.contains("could hide a failure") && search.stderr.contains("still running"));
    assert!(scratch.read("junit.xml").contains("<error"));
    assert_eq!(scratch.report("e.no-verdict-1")["outcome"], "incomplete");
}

#[test]
fn a_boot_that_hangs_as_the_time_runs_out_is_no_pass() {
    let scratch = Scratch::new();
    let episode = after_a_restart("true", "faults = 1").replace("sleep 1h", "while :; do :; done");
    scratch.write("e.toml", format!("fork_at = '5m'\nreal_limit = '4s'\n{episode}"));
    let search = scratch.lockstep(&["search", "e.toml", "--for", "3s", "--jobs", "1"]).exits(3);
    assert!(search.stdout.contains("branches: 8 cut off"), "{}", search.stdout);
}

#[test]
fn a_muted_failure_that_ends_its_branch_is_counted_and_is_no_pass() {
    let scratch = Scratch::new();
    scratch.write("e.toml", after_a_restart("echo lost block $$; exit 1", r"mute = ['lost block \d+']"));
    let search = scratch.lockstep(&["search", "e.toml", "--branches", "40", "--jobs", "2", "--json"]).exits(3);
    assert!(search.stderr.contains("ended with a muted failure"), "{}", search.stderr);
    let status = search.stdout.parse::<Value>().unwrap();
    assert!(status["outcomes"]["muted"].as_u64() > Some(0) && status["shrink_runs"] == 0, "{status}");
    assert!(status["coverage"]["faults"]["restart"]["server"].as_u64() > Some(0), "{status}");
    scratch.write("e.toml", after_a_restart("true", "mute = ['*lost*']"));
    assert!(scratch.lockstep(&["search", "e.toml"]).exits(2).stderr.contains("no regular expression"));
}

#[test]
fn a_run_goes_on_past_a_muted_assertion_and_so_does_all_that_is_made_of_it() {
    let scratch = Scratch::new();
    let report = r#"printf '{"antithesis_assert":{"assert_type":"always","message":"%s","hit":true,"must_hit":true,"condition":%s}}' "$@""#;
    scratch.write("always.sh", format!("{report} > /run/lockstep/assertions"));
    let restarted = "sh /always.sh clean false; sleep 2; sh /always.sh intact {intact}";
    let episode = after_a_restart(restarted, "faults = 1, mute = ['cl.an']")
        .replace("name = 'server'", "name = 'server'\nfiles = { '/always.sh' = 'always.sh' }");
    scratch.write("e.toml", format!("computing = 'free'\nvars = {{ intact = 'false' }}\n{episode}"));
    scratch.lockstep(&["search", "e.toml", "--first", "--jobs", "2"]).exits(1);
    scratch.lockstep(&["replay", "out/e.failure-1"]).exits(1);
    scratch.lockstep(&["shrink", "out/e.failure-1", "--out", "out/shrunk"]).exits(0);
    scratch.lockstep(&["run", "out/e.failure-1/branch.toml", "--out", "out/alone"]).exits(1);
    for folder in ["e.failure-1", "shrunk/e.failure-1", "alone/e.failure-1"] {
        let report = scratch.report(folder);
        assert_eq!(report["reason"], "server broke the assertion \"intact\"");
        assert_eq!(report["assertions"][0]["muted_by"], "cl.an");
    }
    for (setting, code) in [("intact=false", 1), ("intact=true", 0)] {
        scratch.lockstep(&["retry", "out/e.failure-1", "e.toml", "--runs", "4", "--set", setting]).exits(code);
    }
    let search =
        scratch.lockstep(&["search", "e.toml", "--branches", "40", "--jobs", "2", "--set", "intact=true", "--json"]);
    let status = search.exits(0).stdout.parse::<Value>().unwrap();
    assert!(
        status["muted_passes"].as_u64() > Some(0) && status["muted"]["cl.an"] == status["muted_passes"],
        "{status}"
    );
}

#[test]
fn each_test_that_a_runner_names_is_a_failure_of_its_own() {
    let scratch = Scratch::new();
    let report = r#"for test in {tests}; do echo "--- FAIL: $test (0.00s)"; done; echo FAIL; exit 1"#;
    let episode = after_a_restart(report, "faults = 1, mute = ['TestKnown']");
    scratch.write(
        "e.toml",
        format!("computing = 'free'\nvars = {{ tests = 'TestKnown TestStore TestWebhook' }}\n{episode}"),
    );
    let search = scratch.lockstep(&["search", "e.toml", "--branches", "40", "--jobs", "2", "--json"]).exits(1);
    let status = search.stdout.parse::<Value>().unwrap();
    let tests = Vec::from_iter(status["findings"].as_array().unwrap().iter().map(|it| &it["failure"]["test"]));
    assert_eq!(tests, ["TestStore", "TestWebhook"]);
    for (tests, is_still) in [("tests=TestWebhook", true), ("tests=TestStore", false)] {
        let retry = scratch.lockstep(&["retry", "out/e.failure-2", "e.toml", "--runs", "2", "--set", tests]);
        let retry = retry.exits(if is_still { 1 } else { 3 });
        assert_eq!(retry.stdout.contains("it still fails that way"), is_still, "{}", retry.stdout);
    }
}

#[test]
fn tries_go_on_from_kept_trunks_even_in_the_middle_of_computing_and_replay_from_boot() {
    let scratch = Scratch::new();
    // The server computes when each fault comes, and what it prints shows any charge that goes astray.
    let episode = r#"
        fault = [
            { at = "2s", freeze = "server" }, { at = "2.5s", thaw = "server" },
            { at = "4s", clock = { member = "server", ahead = "1h" } },
            { at = "6s", kill = "server" }, { at = "8s", restart = "server" },
        ]
        [[member]]
        name = "server"
        command = ["bash", "-c", '''
            mkdir /booted || { [ -e /stepped ] && exit 7; sleep 1h; }
            compute() { for ((n = 0; n < 20000; n++)); do :; done; echo $EPOCHREALTIME; }
            for at in 1.99 3.99 5.99; do (sleep $at; compute) & done
            sleep 5; ((SECONDS > 3000)) && touch /stepped; sync; sleep 1h''']
        [[member]]
        name = "judge"
        command = ["sleep", "10"]
        verdict = true"#;
    scratch.run(episode, &[]).exits(1);
    let shrunk = scratch.lockstep(&["shrink", "out/episode", "--out", "out", "--jobs", "2", "--json"]).exits(0);
    assert_eq!(shrunk.stdout.parse::<Value>().unwrap()["lost_runs"], 0, "{}", shrunk.stdout);
    let report = scratch.report("episode.shrunk");
    assert_eq!(actions(&report), ["clock", "kill", "restart"]);
    assert!(report["shared_seconds"].as_f64() > Some(0.0), "{report}");
    let replay =
        scratch.lockstep(&["replay", "out/episode.shrunk", "--json"]).exits(1).stdout.parse::<Value>().unwrap();
    assert_eq!(replay["digest"], report["digest"]);

    scratch.shell("rm -r out/episode.shrunk");
    scratch.lockstep(&["shrink", "out/episode", "--out", "out", "--jobs", "2", "--fresh"]).exits(0);
    let fresh = scratch.report("episode.shrunk");
    assert!(actions(&fresh) == actions(&report) && fresh["shared_seconds"].as_f64() <= Some(0.0), "{fresh}");
}

#[test]
fn a_search_draws_signals_and_ports_and_shrinks_to_the_two_that_matter() {
    let scratch = Scratch::new();
    // The client gives up if it cannot reach port 7 once its helper has died.
    let episode = r#"

        [[sweep]]
        actions = ["signal", "port"]
        processes = ["helper"]
        ports = [7, 8]
        faults = 4
        gap = ["0s", "1s"]
        lasting = ["4s", "5s"]
        [[member]]
        name = "server"
        command = ["busybox", "nc", "-ll", "-p", "7", "-e", "/bin/true"]
        [[member]]
        name = "client"
        command = ["sh", "-c", '''
            cp /bin/sleep /helper; /helper 1h
            while sleep 1; do busybox nc -w 1 server 7 < /dev/null || { echo gave up; exit 1; }; done''']
        [[member]]
        name = "judge"
        command = ["sleep", "30"]
        verdict = true"#;
    scratch.write("e.toml", episode).find_failure("e.toml", &[]);
    let report = scratch.report("e.failure-1");
    let faults = report["faults"].to_string();
    assert!(faults.matches("signal = {").count() == 1 && faults.matches("port = ").count() == 1, "{faults}");
    assert!(faults.contains("port = 7"), "{faults}");

    scratch.write(
        "e.toml",
        episode.replace(r#", "port"]"#, "]").replace("ports =", "# ").replace(r#"["helper"]"#, "['helpr']"),
    );
    let misspelt = scratch.lockstep(&["search", "e.toml", "--branches", "40", "--jobs", "2"]);
    let misspelt = misspelt.exits(3);
    assert!(misspelt.stdout.contains("signal: 0 of client, 0 of server"));
    assert!(misspelt.stderr.contains("check its `processes`"), "{}", misspelt.stderr);
}
