//! A `shutdown` stops a service as Docker does, and `setup_wait` leaves out those that are kept off.

use super::{ledger::project, service};
use serde_json::{Value, json};

/// It says which signal it got and when, and has a worker that saves only when it is told to.
const SERVER: &str = "(until [ -e /finish ]; do sleep 1; done; echo saved) & worker=$!; sleep 1d &
    for name in TERM INT QUIT 37; do trap \"echo $name; touch /finish; wait $worker; exit 0\" $name; done; wait";

fn stopping(faults: &str) -> String {
    format!("fork_at = '0s'\nservice.tests.verdict = true\nfault = [{faults}]")
}

fn beside_tests(mut services: Value) -> crate::support::Scratch {
    services["tests"] = service("sleep 200", json!({}));
    project(services, &[])
}

#[test]
fn only_the_first_process_gets_the_stop_signal_of_the_service_or_its_image() {
    let of_image = |keys| {
        let mut service = service(SERVER, keys);
        service["image"] = json!("own");
        service
    };
    let services = json!({
        "plain": service(SERVER, json!({})),
        "keyed": service(SERVER, json!({"stop_signal": "SIGRTMIN+3"})),
        "imaged": of_image(json!({})),
        "both": of_image(json!({"stop_signal": "SIGINT"})),
        "dying": service("exec sleep 1d", json!({"stop_signal": "SIGUSR1"})),
    });
    let faults = services.as_object().unwrap().keys().map(|name| format!("{{at = '10s', shutdown = '{name}'}},"));
    let keys = stopping(&String::from_iter(faults));
    let scratch = beside_tests(services);
    scratch.save_image("own", "true", json!({"StopSignal": "SIGQUIT"}));
    let printed = || ["plain", "keyed", "imaged", "both"].map(|name| scratch.stdout("e", name));
    scratch.ends(&keys, "pass", "");
    assert_eq!(printed(), ["TERM", "37", "QUIT", "INT"].map(|name| format!("{name}\nsaved\n")));
    assert!(scratch.times_of("e", "plain went off")[0] < 12.0 && !scratch.notice_lines("e").contains("killed"));
    scratch.lockstep(&["replay", "out/e"]).exits(0);
    scratch.ends_in_format_4(&keys, "pass", "");
    assert_eq!(printed(), ["TERM\n"; 4]);
}

#[test]
fn a_service_is_killed_after_the_faults_grace_or_its_own_or_ten_seconds() {
    let deaf = |keys| service("trap '' TERM; sleep 1d", keys);
    let slow = deaf(json!({"stop_grace_period": "1m30s"}));
    let scratch = beside_tests(json!({"a": deaf(json!({})), "b": slow, "c": slow, "d": deaf(json!({}))}));
    let keys = stopping(
        "{at = '5s', shutdown = 'a'}, {at = '5s', shutdown = 'b'}, \
        {at = '5s', shutdown = 'c', grace = '2s'}, {at = '5s', shutdown = 'd', grace = '90s'}",
    );
    let offs = || ["a", "b", "c", "d"].map(|name| scratch.times_of("e", &format!("{name} went off"))[0] as u64);
    assert!(scratch.ends(&keys, "pass", "").notice_lines("e").contains("`stop_grace_period`"));
    assert_eq!(offs(), [15, 95, 7, 95]);
    scratch.lockstep(&["replay", "out/e"]).exits(0);
    scratch.ends_in_format_4(&keys, "pass", "");
    assert_eq!(offs(), [95, 95, 7, 95]);
}

#[test]
fn dependants_that_are_stopped_too_stop_first() {
    let slow = |keys| service("trap 'sleep 3; exit 0' TERM; sleep 1d & wait", keys);
    let (app, web) = (slow(json!({"depends_on": ["db"]})), slow(json!({"depends_on": ["app"]})));
    let scratch = beside_tests(json!({"db": slow(json!({"stop_grace_period": "4s"})), "app": app, "web": web}));
    let off = |name: &str| scratch.times_of("e", &format!("{name} went off")).first().map(|at_s| *at_s as u64);
    let all = stopping("{at = '5s', shutdown = 'db'}, {at = '5s', reboot = 'app'}, {at = '5s', shutdown = 'web'}");
    assert!(!scratch.ends(&all, "pass", "").notice_lines("e").contains("killed"));
    assert_eq!(["web", "app", "db"].map(off), [8, 11, 14].map(Some));
    scratch.ends(&stopping("{at = '5s', shutdown = 'db'}"), "pass", "");
    assert_eq!(["web", "app", "db"].map(off), [None, None, Some(8)]);
}

#[test]
fn a_stop_signal_that_is_none_is_refused() {
    let scratch = beside_tests(json!({"db": service("true", json!({"stop_signal": "SIGHALT"}))}));
    let refused = scratch.with_images(&["run", "c.yaml"]);
    assert!(refused.code == Some(2) && refused.stderr.contains("there is no signal `SIGHALT`"), "{refused:?}");
}

#[test]
fn setup_wait_begins_without_a_spare_that_is_off_and_goes_on_when_that_boots() {
    let spare = service("sleep 1d", json!({"post_start": [{"command": ["sleep", "20"]}]}));
    let scratch = project(json!({"db": service("sleep 1d", json!({})), "spare": spare}), &[]);
    for boot in ["", "{at = '5s', restart = 'spare'}"] {
        let faults = format!("fault = [{{at = '0s', kill = 'spare'}}, {boot}]");
        scratch.ends(&format!("fork_at = '0s'\nsetup_wait = '10s'\nduration = '1m'\n{faults}"), "pass", "");
        assert_eq!(scratch.times_of("e", "set-up is complete")[0] as u64, 10);
    }
}
