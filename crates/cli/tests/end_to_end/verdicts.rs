//! The rules of the verdict, on running clusters.

use crate::support::{Farm, Scratch, members::*};
use serde_json::{Value, json};

fn shell(name: &str, script: &str) -> String {
    member(name, &["sh", "-c", script])
}

/// Runs an episode that must not pass, on one host and on two, and checks each report.
fn reports(episode: &str, check: impl Fn(&Scratch, Value)) {
    for hosts in ["1", "2"] {
        let scratch = Scratch::new();
        scratch.run(episode, &["--hosts", hosts, "--spread", hosts]).exits(1);
        check(&scratch, scratch.report("episode"));
    }
}

#[test]
fn a_verdict_members_failure_is_final_though_a_restart_is_planned_and_another_still_runs() {
    let node = shell("node", "[ -e ran ] && exit 0; touch ran; sync; sleep 30; exit 1") + "verdict = true\n";
    reports(&(judge(300) + &node + &faults(&[(60, "restart = 'node'")])), |_, report| {
        assert_eq!([&report["outcome"], &report["reason"]], ["fail", "node exited with 1"]);
    });
}

#[test]
fn a_server_that_fails_by_itself_fails_the_episode_unless_it_may_crash() {
    let server = shell("db", "[ -e ran ] && exec sleep 999; touch ran; sync; sleep 5; exit 2");
    let restart = faults(&[(30, "restart = 'db'")]);
    reports(&(judge(60) + &server + &restart), |_, report| {
        assert_eq!([&report["outcome"], &report["culprit"]], ["fail", "db"]);
    });
    on_one_host_and_on(2, &(judge(60) + &server + "may_crash = true\n" + &restart), |run| {
        assert_eq!(run.report("episode")["notices"][0]["text"], "its command exited with 2");
    });
}

#[test]
fn a_fault_that_never_happened_makes_the_episode_incomplete_and_the_report_has_those_that_did() {
    let asker = shell("asker", "sleep 2; echo 'thaw = \"judge\"' > /run/lockstep/fault");
    let planned = faults(&[(1, "freeze = 'judge'"), (600, "kill = 'asker'")]);
    reports(&format!("guest_faults = true\n{}{asker}{planned}", judge(60)), |_, report| {
        assert_eq!(report["outcome"], "incomplete");
        assert_eq!(
            report["reason"],
            "the verdict came before the fault `kill = \"asker\"` at 10m: make the run longer, or give the fault `optional = true`"
        );
        let [first, second] = &report["faults"].as_array().unwrap()[..] else { panic!("{report}") };
        assert_eq!(*first, json!({ "at_ns": SECOND_NS, "action": "freeze = \"judge\"", "source": "episode" }));
        assert_eq!([&second["action"], &second["source"]], ["thaw = \"judge\"", "guest"]);
    });
}

#[test]
fn a_sweep_needs_its_faults_to_happen_but_not_their_undoing() {
    for (gap, outcome) in [("['5s', '6s']", "pass"), ("['70s', '80s']", "untried")] {
        let sweep = format!("[[sweep]]\ncount = 3\ngap = {gap}\nlasting = ['5m', '6m']\n");
        let episode =
            "fork_at = '1s'\n".to_owned() + &judge(60) + &member("server", &["sleep", "9999"]) + "count = 2\n" + &sweep;
        let scratch = Scratch::new();
        scratch.run(&episode, &[]).exits(i32::from(outcome != "pass"));
        (0..3).for_each(|nth| assert_eq!(scratch.report(&format!("episode.sweep-{nth}"))["outcome"], outcome));
    }
}

#[test]
fn a_branch_alone_gives_the_verdict_that_its_fork_gives() {
    let script = "[ -z \"$(cat /run/lockstep/branch)\" ] && sleep 6 && grep good /run/lockstep/branch";
    let branches = "[[branch]]\nname = 'good'\n[[branch]]\nname = 'bad'\n";
    let episode = format!("fork_at = '5s'\n{}verdict = true\n{branches}", shell("main", script));
    let forked = Scratch::new();
    forked.run(&episode, &[]).exits(1);
    for (branch, outcome) in [("good", "pass"), ("bad", "fail")] {
        let alone = Scratch::new();
        alone.run(&episode, &["--branch", branch]);
        assert_eq!(
            [&forked, &alone].map(|run| run.report(&format!("episode.{branch}"))["outcome"].clone()),
            [outcome; 2]
        );
    }
}

#[test]
fn the_real_limit_ends_an_episode_with_its_output_and_results() {
    let main = shell("main", "echo the clue | tee clue; while :; do :; done") + "verdict = true\nresults = ['/clue']\n";
    reports(&format!("real_limit = '3s'\n{}{main}", member("idle", &["sleep", "9999"])), |run, report| {
        assert_eq!([&report["outcome"], &report["reason"]], ["incomplete", "it reached its limit of 3s of real time"]);
        assert_eq!([run.stdout("episode", "main"), run.read("out/episode/results/main/clue")], ["the clue\n"; 2]);
    });
}

#[test]
fn a_member_whose_command_has_ended_refuses_connections_and_still_runs_a_callers_commands() {
    let farm = Farm::up(1);
    let server = shell("server", "echo left > note; python3 -m http.server 80 & sleep 5");
    let id = farm.start(&(server + &member("client", &["sleep", "9999"])), &["--until", "10s"]);
    let connect = farm.lockstep(&["exec", &id, "client", "--", "bash", "-c", "echo > /dev/tcp/server/80"]).exits(1);
    assert!(connect.stderr.contains("Connection refused"), "{connect:?}");
    assert_eq!(farm.lockstep(&["exec", &id, "server", "--", "cat", "note"]).ok(), "left");
    let server = &farm.status(&id)["members"]["server"];
    assert_eq!([&server["state"], &server["exit_code"]], [&json!("running"), &json!(0)]);
}

#[test]
fn a_result_past_the_cap_leaves_no_cut_file() {
    let main = shell("main", "truncate -s 1100M large; echo kept > small") + "verdict = true\n";
    let scratch = Scratch::new();
    assert!(scratch.run(&(main + "results = ['/large', '/small']\n"), &[]).ok().contains("/large was not collected"));
    assert!(!scratch.path("out/episode/results/main/large").exists());
    assert_eq!(scratch.read("out/episode/results/main/small"), "kept\n");
}

#[test]
fn no_node_deletes_what_a_user_keeps_in_its_data_folder() {
    let farm = Farm::up(0);
    for (file, command) in [("home/work/notes", ["agent", "--data", "home"]), ("farm2/env", ["up", "--data", "farm2"])]
    {
        farm.write(file, "mine").lockstep(&command).exits(2);
        assert_eq!(farm.read(file), "mine");
    }
}
