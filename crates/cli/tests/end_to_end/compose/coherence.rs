//! A shared volume answers two members as one kernel answers two processes. `programs/sharing.c` has the cases.

use super::service;
use crate::support::Scratch;
use serde_json::json;

/// Runs a case in one service and then across two, which must print the same. Gives the number of lines.
#[track_caller]
fn as_in_one_kernel(case: &str) -> usize {
    let scratch = Scratch::new();
    scratch.compose(json!({})).compile("programs/sharing.c", &["-static"]).shell("mv program images/box/bin/sharing");
    let [first, second] = [0, 1].map(|side| format!("sharing {case} {side} 172.18.0.2"));
    let run = |script: &str| service(script, json!({"volumes": ["one:/v", "other:/w"], "working_dir": "/v"}));
    let layouts = [
        json!({"a": run(&format!("{first} & {second}; wait $!")), "b": service("true", json!({}))}),
        json!({"a": run(&first), "b": run(&second)}),
    ];
    let [together, apart] = layouts.map(|services| {
        scratch
            .compose(json!({"services": services, "volumes": {"one": null, "other": null}}))
            .jobs_pass_anywhere("c.yaml");
        scratch.shell("sort out/c/?.stdout")
    });
    assert_eq!(together, apart);
    apart.lines().count()
}

#[test]
fn drawn_calls_on_an_open_file_see_all_that_came_before() {
    assert_eq!(as_in_one_kernel("drawn"), 600);
}

#[test]
fn a_lock_that_was_taken_before_its_file_had_a_name_keeps_others_out() {
    as_in_one_kernel("unnamed");
}

#[test]
fn one_of_the_waits_that_form_a_deadlock_is_refused_and_no_other() {
    as_in_one_kernel("deadlock");
}

#[test]
fn a_watcher_hears_the_events_of_each_change() {
    as_in_one_kernel("watched");
}

#[test]
fn a_program_is_not_written_while_it_runs_nor_run_while_it_is_written() {
    as_in_one_kernel("running");
}
