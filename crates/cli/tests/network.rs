//! The network between members, and the examples that lean on it.

mod support;

use std::process::Command;
use support::{Scratch, repository};

const ON_FOUR_HOSTS: &[&str] = &["--hosts", "4", "--spread", "4"];

/// An episode whose two members each run a script of `network/`.
fn episode(settings: &str, server: &[&str], client: &[&str]) -> String {
    let folder = repository("crates/cli/tests/network");
    let member = |name: &str, words: &[&str]| {
        let command = [&["env", "-C", "/app", "python3", "-B"], words].concat();
        format!("[[member]]\nname = {name:?}\ncommand = {command:?}\nfiles = {{ \"/app\" = {folder:?} }}\n")
    };
    let (server, client) = (member("server", server), member("client", client));
    format!("limit = \"3h\"\nguest_faults = true\n{settings}\n{server}{client}start = \"2s\"\nverdict = true\n")
}

/// Runs a function of `cases.py` on one host and on two, and gives the reports.
fn run_case(name: &str, settings: &str) -> [serde_json::Value; 2] {
    ["1", "2"].map(|hosts| {
        let (scratch, script) = (Scratch::new(), ["cases.py", name]);
        scratch.run(&episode(settings, &script, &script), &["--hosts", hosts, "--spread", hosts]).exits(0);
        scratch.report("episode")
    })
}

macro_rules! cases {
    ($($name:ident)*) => {$(
        #[test]
        fn $name() {
            run_case(stringify!($name), "");
        }
    )*};
}

cases! {
    keep_alive_finds_a_dead_peer
    only_a_live_member_refuses
    data_outlives_its_sender
    data_crosses_a_lossy_link
    a_restarted_server_resets_old_connections
    a_frozen_peer_is_silent_and_then_goes_on
    an_ack_to_a_sleeper_counts_from_its_arrival
    the_outside_fails_at_once
    members_have_names_in_dns
    datagrams_reach_everyone
    tools_see_the_interfaces
}

#[test]
fn both_ends_close_at_once_and_leave_no_timer() {
    for report in run_case("both_ends_close_at_once", "latency = \"80ms\"") {
        // Each packet's delay and each sleep is a warp. A timer that stayed armed would add at least 25.
        assert!(report["warps"].as_u64().unwrap() < 20, "{report}");
    }
}

#[test]
fn tcp_under_faults_takes_as_long_as_on_linux() {
    let episode = episode("", &["tcp_faults.py", "serve"], &["tcp_faults.py", "guest", "all"]);
    let scratch = Scratch::new();
    scratch.run(&episode, &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "client").lines().count(), 22);
}

/// Runs an example's branches, and checks that each passed with this in its verdict member's output.
fn run_example(name: &str, branches: &[&str], (member, words): (&str, &str)) {
    for flags in [&[], ON_FOUR_HOSTS] {
        let scratch = Scratch::new();
        scratch.run_example(&format!("examples/{name}/{name}.toml"), flags).exits(0);
        for branch in branches {
            assert!(scratch.stdout(&format!("{name}.{branch}"), member).contains(words));
        }
    }
}

#[test]
fn jetstream_loses_no_acknowledged_message() {
    run_example("nats", &["restart", "partition"], ("driver", "acknowledged messages are there"));
}

#[test]
fn go_node_and_tokio_retry_across_partitions() {
    assert!(Command::new(repository("examples/retries/build.sh")).status().unwrap().success());
    let branches = ["ledger-cut-off", "gateway-cut-off", "receipts-cut-off"];
    run_example("retries", &branches, ("client", "120 payments booked once each"));
}
