//! Faults that choose their targets when they come due: roles, portions of a group, the user's own actions, and pods.

use crate::{
    names_and_paths::{all_actions, busy_peers},
    support::{Scratch, TWO_HOSTS, members::*, repository},
};
use lockstep_record::EventKind;

/// Member N leads in the seconds from 10 N to 10 N + 10, and says so in two writes. Only `db` has roles.
const DB: &str = r#"
[[member]]
name = "db"
count = 3
command = ["sh", "-c", "sleep {index}0; touch /tmp/leads; printf 'became '; echo leader; sleep 10; rm /tmp/leads; sleep 99"]
roles.said = { printed = "^became leader$" }
roles.asked = { command = ["test", "-e", "/tmp/leads"] }
roles.slow = { command = ["sh", "-c", "[ {index} = 2 ] || sleep 1000"] }
actions.mark = { run = ["sh", "-c", "echo begun {name} >> /tmp/marks"], undo = ["sh", "-c", "echo undone >> /tmp/marks"] }
actions.broken = { run = ["sh", "-c", "echo no such peer; exit 3"] }
results = ["/tmp/marks"]
"#;

/// The record's faults with their seconds, but for those that name no member.
fn hits(run: &Scratch, episode: &str) -> Vec<String> {
    let events =
        run.record(episode).events.into_iter().filter(|it| it.kind == EventKind::Fault && !it.text.contains(" of "));
    events.map(|event| format!("{} {}", event.at_ns / 1_000_000_000, event.text)).collect()
}

#[test]
fn a_role_is_told_by_a_line_or_a_command_and_its_end_goes_to_whoever_was_hit_also_in_a_fork_and_a_replay() {
    let planned = [
        (3, "freeze = 'said'\nlasting = '1s'"),
        (8, "run = { member = 'asked', action = 'mark' }\nlasting = '7s'"),
        (12, "partition = [['said']]\nlasting = '10s'"),
        (13, "link = { from = 'asked', to = 'others', loss = 1 }"),
        (23, "kill = 'slow'\nlasting = '7s'"),
    ];
    let episode = format!("fork_at = '14s'\n{}{DB}{}[[branch]]\nname = 'b'", judge(40), faults(&planned));
    on_one_host_and_on(2, &episode, |run| {
        let link = |to| format!(r#"13 link = {{ from = "db1", to = "{to}", latency = "0s", loss = 1.0 }}, add = true"#);
        let expected = [
            r#"3 freeze = "db0""#,
            r#"4 thaw = "db0""#,
            "8 run mark in db0",
            r#"12 partition = [["db1"], ["db0", "db2"]], add = true"#,
            &link("db0"),
            &link("db2"),
            r#"22 partition = [["db1"], ["db0", "db2"]], remove = true"#,
            r#"28 kill = "db2""#,
            r#"35 restart = "db2""#,
        ];
        assert_eq!(hits(run, "episode.b"), expected);
        assert_eq!(run.shell("find out -name marks -exec cat {} +"), "begun db0\nundone\n");
        run.lockstep(&["replay", "out/episode.b", "--out", "again"]).exits(0);
    });
}

#[test]
fn a_fault_that_finds_no_target_or_whose_action_fails_is_no_pass() {
    let cases: [(&[(u64, &str)], &str); 6] = [
        (&[(32, "kill = 'asked'")], "no member that was up had the role `asked`"),
        (&[(12, "crash = 'db1'"), (13, "kill = 'said'")], "no member that was up had the role `said`"),
        (&[(1, "freeze = 'db'"), (2, "kill = 'one of db'")], "none of its members was up"),
        (
            &[(1, "run = { member = 'db1', action = 'broken' }")],
            "db1 could not run `broken` (no such peer, exit code 3)",
        ),
        (
            &[(1, "freeze = 'slow'"), (3, "freeze = 'slow'\nremove = true")],
            "it was ended before it had found its targets",
        ),
        (&[(33, "freeze = 'slow'")], "the verdict came before the fault"),
    ];
    let scratch = Scratch::new();
    for (planned, why) in cases {
        scratch.run(&(judge(35) + DB + &faults(planned)), &[]).exits(1);
        let report = scratch.report("episode");
        assert!(report["outcome"] == "incomplete" && report["reason"].as_str().unwrap().contains(why), "{report}");
    }
}

#[test]
fn a_search_finds_the_fault_that_needs_the_leader_and_shrinks_to_it() {
    let episode = r#"
        [[member]]
        name = "db"
        count = 5
        command = ["sh", "-c", "[ {index} != 3 ] || echo leads; until [ -e /tmp/moved ]; do sleep 1; done; [ {index} != 3 ] || exit 1; sleep 999"]
        roles.leader = { printed = "leads" }
        actions.move = { run = ["touch", "/tmp/moved"] }
        [[sweep]]
        pick = "leader"
        gap = ["1s", "5s"]
        lasting = ["1s", "2s"]
    "#;
    let scratch = Scratch::new();
    let found = scratch.write("episode.toml", judge(30) + episode).find_failure("episode.toml", &[]).stdout;
    assert!(found.contains(r#"run = { member = "leader of db0, db1, db2, db3, db4", action = "move" }"#), "{found}");
    assert_eq!(scratch.read("out/episode.failure-1/branch.toml").matches("[[fault]]").count(), 1, "{found}");
}

#[test]
fn all_kinds_of_fault_can_be_aimed_and_act_and_end_and_replay() {
    let (scratch, count) = (Scratch::new(), 6);
    let actions = Vec::from_iter(all_actions().into_iter().filter(|it| it != "bridge").chain(["run".to_owned()]));
    let episode = format!(
        "seed = 1\nfork_at = '3s'\n{}roles.first = {{ command = ['test', '{{index}}', '=', '0'] }}
        actions.mark = {{ run = ['touch', '/tmp/mark'], undo = ['rm', '-f', '/tmp/mark'] }}\n{}
        [[sweep]]\ncount = {count}\nfaults = 16\ngap = ['0s', '2s']\nlasting = ['2s', '4s']\ngrace = '1s'
        pick = ['one', 'minority', 'majority', 'all', 'first']
        actions = {actions:?}\nprocesses = ['python3']\nports = [7000]\npaths = ['/data']",
        busy_peers(),
        judge(120)
    );
    scratch.run(&episode, TWO_HOSTS);
    for name in (0..count).map(|nth| format!("episode.sweep-{nth}")) {
        let (report, record) = (scratch.report(&name), scratch.record(&name));
        let has_missed = record.unmet_needs.iter().flatten().count() > 0
            || record.members.iter().any(|member| !member.idle_faults.is_empty());
        assert_eq!(report["outcome"], if has_missed { "untried" } else { "pass" }, "{report:#}");
        assert!(hits(&scratch, &name).len() >= 16, "{report:#}");
        for peer in ["peer0", "peer1", "peer2"] {
            assert_eq!(scratch.stdout(&name, peer).lines().last(), Some("broken:"), "{name} {peer}");
        }
        let replay = scratch.lockstep(&["replay", &format!("out/{name}"), "--json"]).stdout;
        assert_eq!(serde_json::from_str::<serde_json::Value>(&replay).unwrap()["digest"], report["digest"], "{name}");
    }
}

#[test]
fn each_fault_for_pods_acts_as_kubernetes_and_the_pods_see_it_and_is_undone() {
    let (scratch, episode) = (Scratch::with_node_images(), repository("crates/cli/tests/kubernetes_pods/pods.toml"));
    // What a node does after a fault is asked of the same boot.
    let [image, recovery] = ["image.sh", "recovery.toml"].map(|name| episode.with_file_name(name));
    scratch.shell(&format!("mkdir images && bash {image:?} > images/app.tar"));
    let [episode, recovery] = [&episode, &recovery].map(|path| path.to_str().unwrap());
    scratch.lockstep(&["run", episode, recovery, "--images", "images", "--out", "out"]).exits(0);
    let named =
        scratch.record("pods").events.into_iter().filter(|it| it.text.ends_with(" pod default/db-0 on kind-worker"));
    assert_eq!(named.count(), 11);
}

#[test]
fn a_fault_for_pods_must_meet_a_packet_or_an_unfrozen_pod_and_its_end_restores_what_was_there() {
    let (scratch, episode) = (Scratch::with_node_images(), repository("crates/cli/tests/kubernetes_pods/idle.toml"));
    scratch.lockstep(&["run", episode.to_str().unwrap(), "--out", "out"]).exits(1);
    for (branch, why) in [
        ("quiet", "no packet met it"),
        ("unended", "had met a packet"),
        ("twice", "was not frozen"),
        ("booted", "no running sandbox"),
        ("booted-peer", "no running sandbox"),
    ] {
        let report = scratch.report(&format!("idle.{branch}"));
        assert!(report["outcome"] == "incomplete" && report["reason"].as_str().unwrap().contains(why), "{report}");
    }
    let report = scratch.report("idle.restores");
    assert_eq!(report["outcome"], "pass", "{report}");
}

#[test]
fn a_recovery_action_that_fails_or_cannot_run_is_no_pass() {
    let db = format!("{DB}actions.stuck = {{ run = ['true'], undo = ['sh', '-c', 'echo no way back; exit 4'] }}\n");
    let stuck = "run = { member = 'db1', action = 'stuck' }\nlasting = '3s'";
    let scratch = Scratch::new();
    for (planned, why) in [
        (&[(1, stuck)][..], "db1 could not undo `stuck` (no way back, exit code 4)"),
        (&[(1, stuck), (2, "kill = 'db1'")], "db1 could not undo `stuck` (it was off)"),
    ] {
        scratch.run(&(judge(9) + &db + &faults(planned)), &[]).exits(1);
        let report = scratch.report("episode");
        assert!(report["outcome"] == "incomplete" && report["reason"].as_str().unwrap().contains(why), "{report}");
    }
    scratch.run(&(judge(9) + &db + &faults(&[(1, &format!("{stuck}\noptional = true"))])), &[]).exits(0);
}

#[test]
fn a_recovery_action_that_is_still_running_at_the_verdict_is_no_pass() {
    let scratch = Scratch::new();
    let run = |undo_s, more: &str| {
        let db = format!("{DB}actions.slow = {{ run = ['true'], undo = ['sleep', '{undo_s}'] }}\n");
        let fault = format!("run = {{ member = 'db1', action = 'slow' }}\n{more}");
        scratch.run(&(judge(9) + &db + &faults(&[(1, &fault)])), &[])
    };
    run(1000, "lasting = '3s'").exits(1);
    let report = scratch.report("episode");
    let reason = report["reason"].as_str().unwrap();
    assert!(report["outcome"] == "incomplete" && reason.contains("finished its `undo`"), "{report}");
    run(2, "lasting = '3s'").exits(0);
    run(1000, "lasting = '3s'\noptional = true").exits(0);
}

#[test]
fn the_notice_of_a_failed_action_is_that_of_its_member() {
    let db = format!("{DB}actions.stuck = {{ run = ['true'], undo = ['false'] }}\n");
    for (action, hosts) in [("'broken' }", &[][..]), ("'stuck' }\nlasting = '1s'", TWO_HOSTS)] {
        let (scratch, fault) = (Scratch::new(), format!("run = {{ member = 'db1', action = {action}"));
        scratch.run(&(judge(9) + &db + &faults(&[(1, &fault)])), hosts).exits(1);
        let report = scratch.report("episode");
        let notices = report["notices"].as_array().unwrap().iter().filter(|it| it.to_string().contains("did nothing"));
        assert_eq!(Vec::from_iter(notices.map(|it| &it["member"])), ["db1"]);
    }
}

#[test]
fn a_sweep_is_no_pass_if_one_of_the_members_own_actions_never_ends_well() {
    let db = "[[member]]\nname = 'db'\ncommand = ['sleep', '99']
        actions.good = { run = ['true'], undo = ['true'] }
        actions.stuck = { run = ['sleep', '99'] }
        actions.hangs = { run = ['true'], undo = ['sleep', '99'] }
        actions.fails = { run = ['true'], undo = ['false'] }
        [[sweep]]\ncount = 24\nfaults = 1\ngap = ['1s', '2s']\nlasting = ['1s', '2s']\nmembers = ['db']\nactions = ['run']";
    let ran = Scratch::new().run(&format!("seed = 1\nfork_at = '1s'\n{}{db}", judge(9)), &[]).exits(1);
    let said = ran.stdout + &ran.stderr;
    assert!(said.contains("no random `run fails` or `run hangs` or `run stuck` acted"), "{said}");
}

#[test]
fn a_sweep_is_no_pass_if_its_aimed_faults_of_one_kind_find_targets_but_never_a_request() {
    let sweep = "[[sweep]]\ncount = 12\nfaults = 1\ngap = ['1s', '2s']\nlasting = ['1s', '2s']\npick = 'asked'
        members = ['db1']\nactions = ['freeze', 'slow_lookup']";
    let scratch = Scratch::new();
    let ran = scratch.run(&format!("seed = 1\nfork_at = '11s'\n{}{DB}{sweep}", judge(19)), &[]).exits(1);
    let said = ran.stdout + &ran.stderr;
    assert!(said.contains("slow_lookup asked") && !said.contains("freeze asked"), "{said}");
}

#[test]
fn the_last_to_print_has_the_role_though_the_cluster_is_otherwise_silent() {
    // In each second the members claim the role in the reverse order of their numbers, after many idle timers.
    let script = "import time\nstart = time.monotonic()\nfor tick in range(1, 1100):\n \
        time.sleep(max(0, start + tick / 100 - time.monotonic()))\n \
        if tick % 100 == 70 - 10 * {index}: print('leads', flush=True)";
    let faults = (1..=10).map(|at| format!("{{ at = '{at}s', run = {{ member = 'leader', action = 'mark' }} }}"));
    let episode = format!(
        "computing = 'free'\nfault = [{}]\n[[member]]\nname = 'db'\ncount = 3\ncommand = ['python3', '-ISc', {script:?}]\n\
         roles.leader = {{ printed = 'leads' }}\nactions.mark = {{ run = ['true'] }}\n{}",
        Vec::from_iter(faults).join(", "),
        verdict_member("judge", &["sleep", "10.5"]),
    );
    let run = Scratch::new();
    run.write("e.toml", episode).lockstep(&["run", "e.toml"]).exits(0);
    assert_eq!(hits(&run, "e"), Vec::from_iter((1..=10).map(|at| format!("{at} run mark in db0"))));
}
