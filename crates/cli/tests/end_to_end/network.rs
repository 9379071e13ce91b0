//! The network between members.

use crate::support::{Scratch, members::member, repository};

/// An episode whose two members each run a script of `network/`.
fn episode(settings: &str, server: &[&str], client: &[&str]) -> String {
    let folder = repository("crates/cli/tests/network");
    let in_folder = |name: &str, words: &[&str]| {
        member(name, &[&["env", "-C", "/app", "python3", "-B"], words].concat())
            + &format!("files = {{ '/app' = {folder:?} }}\n")
    };
    let (server, client) = (in_folder("server", server), in_folder("client", client));
    format!("limit = \"3h\"\nguest_faults = true\n{settings}\n{server}{client}start = \"2s\"\nverdict = true\n")
}

/// Runs a function of a script on one host and on two, and gives the reports.
fn run_case(script: &str, name: &str, settings: &str) -> [serde_json::Value; 2] {
    ["1", "2"].map(|hosts| {
        let (scratch, script) = (Scratch::new(), [script, name]);
        scratch.run(&episode(settings, &script, &script), &["--hosts", hosts, "--spread", hosts]).exits(0);
        scratch.report("episode")
    })
}

macro_rules! cases {
    ($script:literal: $($name:ident)*) => {$(
        #[test]
        fn $name() {
            run_case($script, stringify!($name), "");
        }
    )*};
}

cases! {
    "hindrances.py":
    a_reset_reaches_idle_connections_of_its_port
    a_partition_of_one_protocol_spares_the_others
    a_refusal_comes_at_once
    senders_learn_a_narrow_links_mtu
    a_black_hole_stalls_only_what_is_large
    lookups_are_slow_fail_and_recover
    a_stale_name_leads_to_the_old_address
    a_pods_lookups_at_another_server_meet_the_fault
}

cases! {
    "cases.py":
    keep_alive_finds_a_dead_peer
    only_a_live_member_refuses
    data_outlives_its_sender
    data_crosses_a_lossy_link
    a_restarted_server_resets_old_connections
    a_frozen_peer_is_silent_and_then_goes_on
    an_ack_to_a_sleeper_counts_from_its_arrival
    the_outside_fails_at_once
    an_address_that_nobody_holds_is_asked_for
    members_have_names_in_dns
    datagrams_reach_everyone
    tools_see_the_interfaces
}

cases! {
    "links.py":
    a_request_in_two_writes_waits_for_a_delayed_ack
    a_new_connection_starts_slowly_and_its_window_grows
    a_long_reply_comes_in_pieces
    loss_slows_a_transfer
    a_rule_that_drops_a_share_slows_a_transfer
    a_slow_link_is_never_silent_for_long
    a_download_leaves_room_for_heartbeats
    a_writer_soon_blocks_on_a_peer_that_is_cut_off
    two_ends_that_both_write_first_are_stuck
    a_datagram_needs_all_its_fragments
    a_partition_of_one_port_spares_the_others
}

#[test]
fn both_ends_close_at_once_and_leave_no_timer() {
    // Both aim at the same multiple of 5 s by the date, so none may fall between their ends of the handshake.
    let settings = "latency = '80ms'\ndate = '2027-01-05T12:00:00Z'";
    for report in run_case("cases.py", "both_ends_close_at_once", settings) {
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

#[test]
fn a_link_that_holds_too_much_says_so() {
    let flood = "import socket; own = socket.socket(type=socket.SOCK_DGRAM)
for _ in range(1200): own.sendto(bytes(60_000), ('10.0.0.2', 9))";
    let members = member("near", &["python3", "-c", flood]) + "verdict = true\n" + &member("far", &["sleep", "99"]);
    let scratch = Scratch::new();
    scratch.run(&format!("latency = '60s'\n{members}"), &[]).exits(0);
    let notices = scratch.report("episode")["notices"].to_string();
    assert_eq!(notices.matches("packets to far were dropped, since 64 MiB").count(), 1, "{notices}");
}

#[test]
fn branches_draw_their_own_ports() {
    let script = "import socket, time; time.sleep(5)
print([socket.create_server(('', 0)).getsockname()[1] for _ in range(4)])";
    let guest = member("guest", &["python3", "-c", script]) + "verdict = true\n";
    let scratch = Scratch::new();
    scratch.run(&format!("fork_at = '3s'\n{guest}[[branch]]\nname = 'one'\n[[branch]]\nname = 'two'\n"), &[]).exits(0);
    assert_ne!(scratch.stdout("episode.one", "guest"), scratch.stdout("episode.two", "guest"));
}

/// Under this throttle, the packets come several times as fast as the member could take them in.
#[test]
fn a_flood_leaves_a_members_programs_running() {
    let ticker = "import time
def longest_nap(until):
    longest = 0
    while (last := time.monotonic()) < until: time.sleep(0.1); longest = max(longest, time.monotonic() - last)
    return longest
longest_nap(2); print(longest_nap(12))";
    let flood = "import socket, time; own = socket.socket(type=socket.SOCK_DGRAM); time.sleep(4)
while True: own.sendto(b'x', ('10.0.0.1', 9)); time.sleep(0.0002)";
    let members =
        member("ticker", &["python3", "-c", ticker]) + "verdict = true\n" + &member("flood", &["python3", "-c", flood]);
    let scratch = Scratch::new();
    scratch
        .run(
            &format!("limit = '10m'\n{members}[[fault]]\nat = '3s'\nthrottle = {{ member = 'ticker', by = 1000 }}\n"),
            &[],
        )
        .exits(0);
    let longest: f64 = scratch.stdout("episode", "ticker").trim().parse().unwrap();
    assert!(longest < 5.0, "a nap of 0.1 s took {longest} s");
}

/// Linux sends it with the next acknowledgement, too soon before its time-out for a test to judge.
#[test]
fn a_long_write_over_loopback_holds_no_tail_back_for_more() {
    let writer = "import fcntl, socket, struct
SIOCOUTQNSD = 0x894b
listener = socket.create_server(('127.0.0.1', 0))
own = socket.create_connection(listener.getsockname())
own.setsockopt(socket.SOL_TCP, socket.TCP_NOTSENT_LOWAT, 4096)
for size in 40000, 100:
    print(own.send(bytes(size), socket.MSG_MORE), *struct.unpack('i', fcntl.ioctl(own, SIOCOUTQNSD, bytes(4))))";
    let scratch = Scratch::new();
    let members = member("writer", &["python3", "-c", writer]) + "verdict = true\n";
    scratch.run(&format!("computing = 'free'\n{members}"), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "writer"), "40000 0\n100 100\n");
}
