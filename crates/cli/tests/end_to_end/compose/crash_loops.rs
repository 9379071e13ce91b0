//! A run ends at its verdict, and is no pass if a service is looping then.

use super::{ledger::project, service};
use crate::support::Scratch;
use serde_json::json;

const JUDGED: &str = "fork_at = '0s'\nservice.tests.verdict = true";

/// `app` restarts whenever its script fails, and `db` serves files.
fn app_and_tests(app: &str, tests: &str) -> Scratch {
    let (app, db) = (service(app, json!({"restart": "on-failure"})), service("httpd -f -h /etc", json!({})));
    project(json!({"app": app, "db": db, "tests": service(tests, json!({}))}), &[])
}

fn with_faults(faults: &str) -> String {
    format!("{JUDGED}\nfault = [{faults}]")
}

#[test]
fn a_slow_loop_is_no_pass_beside_a_standing_fault_and_fails_without_one() {
    let link = "{at = '1s', link = {from = 'tests', to = 'db', latency = '5ms'}}";
    app_and_tests("sleep 150; exit 2", "sleep 1800")
        .ends(JUDGED, "fail", "app keeps exiting with 2")
        .ends(&with_faults(link), "incomplete", "`may_crash = true`")
        .ends(&with_faults("{at = '1s', kill = 'db'}"), "incomplete", "app keeps exiting with 2")
        .ends(&with_faults("{at = '1s', kill = 'db', drawn = true}"), "incomplete", "app keeps exiting with 2")
        .ends(
            &with_faults("{at = '1s', kill = 'db', drawn = true}, {at = '1400s', restart = 'db', drawn = true}"),
            "incomplete",
            "make the run outlast its faults",
        )
        .ends(
            &with_faults(&format!("{link}, {{at = '1s', relaunch = 'db', drawn = true}}")),
            "fail",
            "app keeps exiting with 2",
        );
}

#[test]
fn a_fault_that_holds_a_looping_service_does_not_end_its_loop() {
    let scratch = app_and_tests("sleep 5; exit 2", "sleep 60");
    for fault in ["freeze = 'app'", "signal = {member = 'app', process = 'sh', signal = 'STOP'}", "kill = 'app'"] {
        scratch.ends(&with_faults(&format!("{{at = '18s', {fault}}}")), "incomplete", "app keeps exiting with 2");
    }
}

#[test]
fn a_service_may_need_the_tests() {
    let app = "while wget -qO/dev/null tests/hostname; do sleep 1; done; exit 1";
    let scratch = app_and_tests(app, "sleep 2; httpd -h /etc; sleep 20");
    assert!(scratch.ends(JUDGED, "pass", "").report("e")["cluster_seconds"].as_f64().unwrap() < 23.0);
}

#[test]
fn one_error_long_after_an_outage_is_no_loop() {
    let app = "sleep 2; timeout 3 wget -qO/dev/null db/hostname || { sleep 100; exit 1; }; \
        sleep 150; mkdir /once && exit 1; sleep 1d";
    let outage = with_faults("{at = '1s', kill = 'db'}, {at = '310s', restart = 'db'}");
    app_and_tests(app, "sleep 1200").ends(&outage, "pass", "");
}

#[test]
fn a_loop_during_a_long_set_up_fails_nothing() {
    let app = "sleep 1; wget -qO/dev/null tests/hostname; sleep 1d";
    let scratch = app_and_tests(app, "sleep 200; httpd -h /etc; sleep 70");
    for keys in ["", "fork_at = 'setup_complete'", "fork_at = '0s'\nsetup_wait = '5m'"] {
        scratch.ends(&format!("{keys}\nservice.tests.verdict = true"), "pass", "");
        scratch.lockstep(&["replay", "out/e"]).exits(0);
    }
    scratch.ends(JUDGED, "fail", "app keeps exiting").ends_in_format_4(JUDGED, "pass", "");
}

#[test]
fn a_loop_after_a_drawn_fault_is_tried_with_the_faults_undone() {
    let again = json!({"restart": "always"});
    let client =
        |server| format!("sleep 0.1; while timeout 1 wget -qO/dev/null {server}/hostname; do sleep 5; done; false");
    let services = json!({
        "db": service("httpd -f -h /etc", json!({})),
        "client": service(&client("db"), again.clone()),
        "locked": service("mkdir /lock || exit 3; sync; sleep 1d", again.clone()),
        "worker": service(&client("tests"), again),
        "fragile": service(&client("tests"), json!({})),
        "spare": service("sleep 1d", json!({})),
        "tests": service("httpd -h /etc; sleep 40", json!({})),
    });
    let scratch = project(services, &[]);
    let late = "{at = '1m', kill = 'tests', drawn = true}";
    for (fault, more, outcome, words) in [
        ("kill = 'db'", "", "untried", "only after they had ended"),
        ("partition = [['db'], ['client']]", "", "untried", "only after they had ended"),
        ("kill = 'db'", late, "untried", "the verdict came before the fault"),
        ("relaunch = 'locked'", "", "fail", "locked keeps exiting with 3"),
        ("relaunch = 'locked'", late, "fail", "locked keeps exiting with 3"),
    ] {
        let faults = format!("{{at = '0s', kill = 'spare'}}, {{at = '20s', {fault}, drawn = true}}, {more}");
        scratch.ends(&with_faults(&faults), outcome, words);
        scratch.lockstep(&["replay", "out/e"]).exits((outcome != "pass").into());
    }
}

#[test]
fn a_stored_episode_still_fails_for_a_loop_that_had_only_begun_at_its_verdict() {
    app_and_tests("sleep 20; exit 2", "sleep 30").ends_in_format_4(JUDGED, "fail", "app keeps exiting with 2");
}

#[test]
fn errors_that_faults_excuse_are_tried_at_the_verdict() {
    let faults = with_faults(&String::from_iter((1..7).map(|it| format!("{{at = '{it}0s', relaunch = 'db'}},"))));
    app_and_tests("sleep 12; exit 2", "sleep 65").ends(&faults, "incomplete", "app keeps exiting with 2");
    app_and_tests("sleep 12; exit 2", "sleep 300").ends(&faults, "fail", "app keeps exiting with 2");
    let scratch = app_and_tests("sleep 12; [ $(cut -d. -f1 /proc/uptime) -lt 65 ] && exit 2; sleep 1d", "sleep 65");
    scratch.ends(&faults, "pass", "");
}

#[test]
fn a_loop_that_the_end_of_the_tests_could_explain_is_no_failure() {
    let worker = "sleep 1; while timeout 1 wget -qO/dev/null tests/hostname; do sleep 1; done; exit 1";
    let cut = "{at = '5s', partition = [['app'], ['tests']], drawn = true}";
    app_and_tests(worker, "httpd -h /etc; sleep 40")
        .ends(&with_faults(cut), "incomplete", "`may_crash = true` if it needs those members")
        .ends(&format!("{}\nservice.app.may_crash = true", with_faults(cut)), "pass", "")
        .ends(&with_faults(&format!("{cut}, {{at = '15s', heal = true, drawn = true}}")), "pass", "");
    let (app, tests) =
        (service(worker, json!({"restart": "on-failure:20"})), service("httpd -h /etc; sleep 40", json!({})));
    project(json!({"app": app, "tests": tests}), &[]).ends(&with_faults(cut), "incomplete", "app keeps exiting with 1");
}

#[test]
fn a_slow_loop_with_a_fault_in_each_run_is_no_pass() {
    let faults =
        with_faults(&String::from_iter([10, 110, 210, 310].map(|it| format!("{{at = '{it}s', relaunch = 'db'}},"))));
    app_and_tests("sleep 100; exit 2", "sleep 380").ends(&faults, "incomplete", "app keeps exiting with 2");
}

#[test]
fn a_loop_that_needs_the_tests_does_not_pass_for_a_random_fault_that_is_still_active() {
    let app = "sleep 2; timeout 1 wget -qO/dev/null tests/hostname && exit 2; sleep 1d";
    let scratch = app_and_tests(app, "httpd -h /etc; sleep 40");
    let fault = "{at = '1s', disk = {member = 'app', flush = '1ms'}, drawn = true}";
    scratch.ends(&with_faults(fault), "untried", "only after they had ended");
}

#[test]
fn a_loop_that_needs_the_tests_is_not_cleared_by_their_end() {
    let app =
        "mkdir /lock && sync && sleep 1d; sleep 2; timeout 1 wget -qO/dev/null tests/hostname && exit 2; sleep 1d";
    let scratch = app_and_tests(app, "httpd -h /etc; sleep 40");
    scratch.ends(&with_faults("{at = '5s', relaunch = 'app'}"), "incomplete", "app keeps exiting with 2").ends(
        &with_faults("{at = '5s', relaunch = 'app', drawn = true}"),
        "untried",
        "only after they had ended",
    );
    scratch.lockstep(&["replay", "out/e"]).exits(1);
}
