//! A host that lives, and lacks a program or is far slower than the rest, sways no verdict.

use crate::support::{BINARY, Running, eventually, nodes::*};
use serde_json::Value;

const CALLS_HELPER: &str =
    "[[member]]\nname = 'm'\nverdict = true\ncommand = ['sh', '-ec', '/usr/src/helper; sleep 3']\n";
const LACK: &str = "lacks /usr/src/helper, unlike 2 of the 3 hosts";

/// Its `/usr/src` is the folder `NAME-src`.
fn agent(nodes: &Nodes, name: &str, has_helper: bool) -> Running {
    nodes.shell(&format!("mkdir -m 755 {name}-src; ! {has_helper} || cp /bin/true {name}-src/helper"));
    let script = "mount --bind $1-src /usr/src && \
                  exec unshare --map-user=1000 --map-group=1000 \"$0\" agent --name $1 --data $1 --cores 2 --listen $2";
    // With an address of its own it counts as another machine, and so is given base runs to replay.
    let listen = format!("127.0.0.{}:0", name.as_bytes()[0]);
    let running = spawn(nodes.other_command("unshare", &["-rm", "sh", "-c", script, BINARY, name, &listen]));
    nodes.await_host(name, "state", "up");
    running
}

/// The host that lacks the helper is the first to get work.
fn farm(nodes: &Nodes) -> [Running; 4] {
    let controller = nodes.controller(0, &["--data", "data"]);
    [agent(nodes, "a", false), agent(nodes, "b", true), agent(nodes, "c", true), controller]
}

fn assert_all_passed_elsewhere(reports: &[Value]) {
    assert!(reports.iter().all(|it| it["outcome"] == "pass" && it["hosts"]["m"] != "a"), "{reports:?}");
}

#[test]
fn a_host_that_lacks_a_program_is_closed_and_named_until_it_has_that() {
    let nodes = Nodes::new(1);
    let _farm = farm(&nodes);
    nodes.submit("broken", &CALLS_HELPER.replace("helper", "typo"), &["--repeat", "6"]);
    assert!(nodes.collect("broken", 1).iter().all(|it| it["outcome"] == "fail" && it["attempts"] == 1));
    assert_eq!(nodes.metric(0, "lockstep_hosts{state=\"up\"}"), 3.0);

    nodes.submit("sound", CALLS_HELPER, &["--repeat", "12"]);
    let reports = nodes.collect("sound", 0);
    assert_all_passed_elsewhere(&reports);
    let kept = format!("host a {LACK}; the outcome there was fail: m exited with 127");
    assert!(reports.iter().any(|report| report["retries"][0] == kept), "{reports:?}");
    assert!(reports.iter().all(|it| it["host_speeds"][it["hosts"]["m"].as_str().unwrap()].as_u64() > Some(0)));
    assert!(nodes.lockstep(&["hosts"]).ok().contains(&format!("closed, since it {LACK}")));
    assert!(
        nodes.lockstep(&["failures", "sound"]).exits(0).stderr.contains(&format!("host a is closed, since it {LACK}"))
    );
    assert_eq!(nodes.metric(0, &format!("lockstep_closed_host{{host=\"a\",reason=\"{LACK}\"}}")), 1.0);
    assert!(nodes.get(0, "/hosts").unwrap().contains(LACK));

    nodes.shell("cp /bin/true a-src/helper");
    nodes.await_host("a", "state", "up");
}

#[test]
fn a_trunk_that_lacked_a_program_gives_no_branch_its_verdict() {
    let nodes = Nodes::new(1);
    let _farm = farm(&nodes);
    // Other hosts replay what the base run did not find, and each branch fails for that only after its fork.
    let late = CALLS_HELPER.replace("/usr/src/helper; sleep 3", "/usr/src/helper || bad=1; sleep 3; exit ${bad:-0}");
    let branches = String::from_iter((0..12).map(|nth| format!("[[branch]]\nname = 'b{nth}'\n")));
    nodes.submit("forked", &format!("fork_at = '1s'\n{late}{branches}"), &[]);
    let reports = nodes.collect("forked", 0);
    assert_all_passed_elsewhere(&reports);
    assert!(reports.len() == 12 && nodes.host("a").unwrap()["closed_because"] == LACK);
}

#[test]
fn a_branch_that_has_moved_to_a_sound_host_is_still_judged_by_what_its_trunk_lacked() {
    let nodes = Nodes::new(1);
    let _farm = farm(&nodes);
    let waits = "/usr/src/helper || { until [ -e /go ]; do sleep 1; done; exit 1; };";
    let member = CALLS_HELPER.replace("/usr/src/helper;", waits);
    nodes.submit(
        "moved",
        &format!("fork_at = '1s'\nlimit = '3000d'\nwarp = 'off'\n{member}[[branch]]\nname = 'x'\n"),
        &[],
    );
    let is_branch = |it: &Value| it["source"].is_string() && it["state"] == "running";
    let branch =
        eventually("it forks", || nodes.lockstep(&["status", "--json"]).json_lines().into_iter().find(is_branch));
    nodes.lockstep(&["drain", "a", "--wait"]).ok();
    nodes.lockstep(&["exec", branch["id"].as_str().unwrap(), "m", "--", "touch", "/go"]);
    let report = nodes.collect("moved", 0).remove(0);
    let kept = format!("it began on a host that {LACK}; the outcome there was fail: m exited with 1");
    assert_eq!(report["retries"], serde_json::json!([kept]));
}

#[test]
fn a_search_finds_nothing_in_what_a_host_lacks() {
    let nodes = Nodes::new(1);
    let _farm = farm(&nodes);
    let idle = "[[member]]\nname = 'idle'\ncommand = ['sleep', '1d']\n";
    let sweep = "[[sweep]]\nactions = ['freeze']\ngap = ['1s', '10s']\nlasting = ['1s', '2s']\n";
    nodes.write("e.toml", format!("fork_at = '1s'\n{}{idle}{sweep}", CALLS_HELPER.replace("sleep 3", "sleep 60")));
    nodes.lockstep(&["search", "e.toml", "--for", "1h", "--detach", "--batch", "hunt"]).ok();
    nodes.await_host("a", "closed_because", LACK);
    let status = || nodes.call("GET", "/v1/batches/hunt/search", &Value::Null);
    let status = eventually("it has run on", || Some(status()).filter(|it| it["branches"].as_u64() > Some(20)));
    assert_eq!(status["findings"], serde_json::json!([]));
}

#[test]
fn a_host_that_becomes_far_slower_loses_its_attempt_and_opens_again_once_it_has_recovered() {
    let mut nodes = Nodes::new(1);
    let _farm = [nodes.controller(0, &["--data", "data"]), nodes.agent("b", 1), nodes.agent("c", 1)];
    nodes.set_env("LOCKSTEP_SLOWNESS_FILE", "slowness");
    let _slow = nodes.agent("a", 1);
    nodes.submit("long", &napper("long", 9999.0, 0), &[]);
    nodes.await_host("a", "clusters", 1);
    nodes.write("slowness", "10");
    nodes.await_host("a", "closed_because", "has under a third of the speed of 2 of the 3 hosts");
    nodes.await_host("a", "clusters", 0);
    eventually("it runs elsewhere", || {
        nodes.lockstep(&["status", "--json"]).json_lines().pop().filter(|it| it["state"] == "running")
    });
    nodes.lockstep(&["cancel", "long"]).ok();
    let report = nodes.collect("long", 1).remove(0);
    assert!(report["retries"][0].as_str().unwrap().starts_with("host a has under a third"), "{report}");
    nodes.write("slowness", "1");
    nodes.await_host("a", "state", "up");
}

#[test]
fn a_host_is_not_closed_for_a_file_that_may_differ_and_opens_once_that_is_said() {
    let nodes = Nodes::new(1);
    let [_a, _b, _c, controller] = farm(&nodes);
    let probes = CALLS_HELPER.replace("/usr/src/helper;", "/usr/src/helper || true;");
    nodes.submit("first", &probes, &["--repeat", "6"]);
    assert_all_passed_elsewhere(&nodes.collect("first", 0));
    nodes.await_host("a", "closed_because", LACK);

    drop(controller);
    let _controller = nodes.controller(0, &["--data", "data", "--may-differ", "/etc/none,/usr/src"]);
    ["a", "b", "c"].iter().for_each(|name| nodes.await_host(name, "state", "up"));
    nodes.submit("second", &format!("spread = 3\n{probes}count = 3\n"), &[]);
    let report = nodes.collect("second", 0).remove(0);
    assert!(report["attempts"] == 1 && report["host_notices"].as_array().is_none_or(Vec::is_empty), "{report}");
}

/// It runs until `/go` is there.
fn waits_after(script: &str) -> String {
    let script = format!("{script} || {{ echo missed; until [ -e /go ]; do sleep 1; done; exit 1; }};");
    format!("limit = '3000d'\nwarp = 'off'\n{}", CALLS_HELPER.replace("/usr/src/helper; sleep 3", &script))
}

/// The run on the first host, once it has missed what it needs.
fn await_miss(nodes: &Nodes) -> String {
    let has_missed = |id: &String| nodes.lockstep(&["logs", id]).stdout.contains("missed");
    let ids = || nodes.lockstep(&["status", "--json"]).json_lines().into_iter();
    eventually("it misses the file", || ids().map(|it| it["id"].as_str().unwrap().to_owned()).find(has_missed))
}

#[test]
fn a_run_that_missed_a_program_does_not_count_though_its_host_has_that_by_its_end() {
    let nodes = Nodes::new(1);
    let _farm = farm(&nodes);
    nodes.submit("early", &waits_after("/usr/src/helper"), &[]);
    let id = await_miss(&nodes);
    nodes.shell("cp /bin/true a-src/helper");
    nodes.lockstep(&["exec", &id, "m", "--", "touch", "/go"]);
    let report = nodes.collect("early", 0).remove(0);
    assert!(report["retries"][0].as_str().unwrap().contains("lacked /usr/src/helper, which all hosts have now"));
    assert_eq!(nodes.metric(0, "lockstep_hosts_closed_total"), 0.0);
}

const IMPORTS: &str = "PYTHONPATH=/usr/src/site-packages python3 -BSc \"import needed\"";
const NO_MODULE: &str = "lacks /usr/src/site-packages/needed.py, unlike 2 of the 3 hosts";

/// The first host lacks two modules, and no run imports the one.
fn farm_with_modules(nodes: &Nodes) -> [Running; 4] {
    let farm = farm(nodes);
    nodes.shell("mkdir -m 755 a-src/site-packages b-src/site-packages; cd b-src/site-packages; echo pass | tee needed.py > idle.py");
    nodes.shell("cp -a b-src/site-packages c-src");
    farm
}

#[test]
fn a_host_is_closed_for_a_python_module_only_once_a_run_has_imported_that() {
    let nodes = Nodes::new(1);
    let _farm = farm_with_modules(&nodes);
    let on_all = |script: &str| format!("spread = 3\n{}count = 3\n", CALLS_HELPER.replace("/usr/src/helper", script));
    nodes.submit("other", &on_all(&IMPORTS.replace("needed", "json")), &[]);
    assert_eq!(nodes.collect("other", 0)[0]["attempts"], 1);

    nodes.submit("needs", &waits_after(IMPORTS), &[]);
    let id = await_miss(&nodes);
    import_elsewhere(&nodes);
    nodes.lockstep(&["exec", &id, "m", "--", "touch", "/go"]);
    let reports = nodes.collect("needs", 0);
    assert_all_passed_elsewhere(&reports);
    assert!(reports[0]["retries"][0].as_str().unwrap().contains(NO_MODULE), "{reports:?}");
    let notices = nodes.collect("other", 0)[0]["host_notices"].to_string();
    assert!(notices.contains(NO_MODULE), "{notices}");
}

/// Of two hosts, at least one has the module.
fn import_elsewhere(nodes: &Nodes) {
    nodes.submit(
        "elsewhere",
        &format!("spread = 2\n{}count = 2\n", CALLS_HELPER.replace("/usr/src/helper", &format!("{IMPORTS} || true"))),
        &[],
    );
    nodes.collect("elsewhere", 0);
}

#[test]
fn a_run_that_has_moved_is_still_judged_by_the_module_that_it_missed() {
    let nodes = Nodes::new(1);
    let _farm = farm_with_modules(&nodes);
    nodes.submit("moved", &waits_after(IMPORTS), &[]);
    let id = await_miss(&nodes);
    nodes.lockstep(&["drain", "a", "--wait"]).ok();
    import_elsewhere(&nodes);
    nodes.lockstep(&["exec", &id, "m", "--", "touch", "/go"]);
    let kept = nodes.collect("moved", 0)[0]["retries"][0].to_string();
    assert!(kept.contains(&format!("it began on a host that {NO_MODULE}")), "{kept}");
}

#[test]
fn a_miss_counts_though_its_folder_was_listed_or_has_had_many_others() {
    for before in ["ls /usr/src", "for n in $(seq 70); do test ! -e /usr/src/optional-$n; done"] {
        let nodes = Nodes::new(1);
        let _farm = farm(&nodes);
        nodes.submit("late", &CALLS_HELPER.replace("/usr/src/helper;", &format!("{before}; /usr/src/helper;")), &[]);
        let reports = nodes.collect("late", 0);
        assert_all_passed_elsewhere(&reports);
        assert!(reports[0]["retries"][0].as_str().unwrap().contains(LACK), "{reports:?}");
    }
}

#[test]
fn a_file_that_a_run_has_removed_is_no_miss() {
    let nodes = Nodes::new(1);
    let controller = nodes.controller(0, &["--data", "data"]);
    let _farm = (["a", "b", "c"].map(|name| agent(&nodes, name, true)), controller);
    nodes.submit(
        "removes",
        &CALLS_HELPER.replace("/usr/src/helper;", "rm /usr/src/helper; test ! -e /usr/src/helper;"),
        &[],
    );
    assert_eq!(nodes.collect("removes", 0)[0]["attempts"], 1);
}

#[test]
fn a_run_that_missed_a_program_does_not_count_though_its_host_gets_that_before_the_hand_in() {
    let mut nodes = Nodes::new(1);
    nodes.set_env("LOCKSTEP_MOVE_STEPS", "steps");
    nodes.write("steps/output", "");
    let _farm = farm(&nodes);
    // Output that is too large for the link is handed in by itself.
    let script = "head -c 1M /dev/urandom; /usr/src/helper;";
    nodes.submit("early", &CALLS_HELPER.replace("/usr/src/helper;", script), &[]);
    eventually("it has ended", || (!nodes.read("steps/output").is_empty()).then_some(()));
    nodes.shell("cp /bin/true a-src/helper; rm steps/output");
    let report = nodes.collect("early", 0).remove(0);
    assert!(report["retries"][0].as_str().unwrap().contains("lacked /usr/src/helper, which all hosts have now"));
}

#[test]
fn a_run_that_never_looked_for_what_its_host_is_closed_for_goes_on_there_and_counts() {
    let nodes = Nodes::new(1);
    let _farm = farm(&nodes);
    nodes.submit("own", &waits_after("false"), &[]);
    let id = await_miss(&nodes);
    ["b", "c"].iter().for_each(|host| drop(nodes.lockstep(&["drain", host]).ok()));
    nodes.submit("other", CALLS_HELPER, &[]);
    nodes.await_host("a", "closed_because", LACK);
    nodes.lockstep(&["exec", &id, "m", "--", "touch", "/go"]);
    let report = nodes.collect("own", 1).remove(0);
    assert!(report["attempts"] == 1 && report["outcome"] == "fail" && report["hosts"]["m"] == "a", "{report}");
}
