//! Clocks and timers across warps. The programs check their own readings.

use crate::support::{
    Scratch, TWO_HOSTS, members::verdict_member, processes::crowd_one_core, programs::program_episode,
};

const LIMIT: &str = "365d";
/// Linux lets a sleep end this late by default, before the time that it takes to wake a CPU.
const LINUX_TIMER_SLACK_NS: u64 = 50_000;

/// Runs `time_waits.c`, and gives each way of waiting with its median lateness.
fn lateness_ns(arguments: [&str; 2], settings: &str, others: &str, flags: &[&str]) -> Vec<(String, u64)> {
    let scratch = Scratch::new();
    let episode = format!("{settings}\n{}{others}", program_episode(LIMIT, &arguments));
    scratch.compile("guest/time_waits.c", &[]).run(&episode, flags).exits(0);
    let row = |line: &str| {
        let words: Vec<_> = line.split(' ').collect();
        (words[0].to_owned(), words[1].parse().unwrap())
    };
    let rows: Vec<_> = scratch.stdout("episode", "guest").lines().map(row).collect();
    assert_eq!(rows.len(), 29);
    rows
}

/// Its timers cause about sixty warps during each of the other member's waits.
const TICKER: &str = "[[member]]\nname = 'ticker'\ncommand = ['perl', '-e', 'sleep 1 while 1']\n";

#[test]
fn in_jump_mode_no_wait_is_early_or_later_than_on_linux() {
    for (others, flags) in [("", &[][..]), (TICKER, &[]), (TICKER, TWO_HOSTS)] {
        for (way, late_ns) in lateness_ns(["60000", "9"], "", others, flags) {
            assert!(late_ns <= LINUX_TIMER_SLACK_NS, "{way} is {late_ns} ns late with {flags:?} {others}");
        }
    }
}

#[test]
fn in_slack_mode_no_wait_is_early_or_later_than_the_slack() {
    let rows = lateness_ns(["2700", "9"], "warp = 'slack'\nslack = '500ms'", TICKER, &[]);
    assert!(rows.iter().all(|(_, late_ns)| *late_ns <= 500_000_000 + LINUX_TIMER_SLACK_NS), "{rows:?}");
    assert!(rows.iter().any(|(_, late_ns)| *late_ns > 100_000_000), "the slack was never used: {rows:?}");
}

#[test]
fn on_the_stock_clock_no_wait_is_early() {
    lateness_ns(["2", "3"], "warp = 'off'", "", &[]);
}

#[test]
fn all_readings_agree_across_long_warps() {
    for linking in [&[][..], &["-static"]] {
        let scratch = Scratch::new();
        scratch.compile("guest/time_clocks.c", linking).run(&program_episode(LIMIT, &["86400"]), &[]).exits(0);
        assert!(scratch.skipped_seconds("episode") > 7.0 * 86_400.0);
    }
}

#[test]
fn all_readings_agree_on_a_loaded_host() {
    let scratch = Scratch::new();
    scratch.compile("guest/time_clocks.c", &[]);
    let _loops = crowd_one_core(6);
    scratch.run(&program_episode(LIMIT, &["86400"]), &[]).exits(0);
}

#[test]
fn an_epoll_whose_event_has_passed_leaves_its_guest_idle() {
    let wait = "import os, select
for mode in 0, select.EPOLLET:
    counter, epoll = os.eventfd(1), select.epoll()
    epoll.register(counter, select.EPOLLIN | mode)
    os.eventfd_read(counter)
    assert epoll.poll(600) == []";
    let scratch = Scratch::new();
    scratch.run(&verdict_member("waiter", &["python3", "-c", wait]), &[]).exits(0);
    assert!(scratch.skipped_seconds("episode") > 1199.0);
}

#[test]
fn a_go_loop_is_preempted_and_an_idle_go_server_warps() {
    let scratch = Scratch::new();
    scratch.compile("programs/spinner.go", &[]).run(&program_episode(LIMIT, &[]), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "guest"), "1h0m0s 1h0m0s\n");
    assert!(scratch.skipped_seconds("episode") > 3590.0);
}

#[test]
fn no_warp_happens_inside_a_loop_on_the_clock_or_on_calls_that_never_block() {
    let on_the_clock = "alarm 600; $end = time + 2; 1 while time < $end";
    let on_calls = "$SIG{ALRM} = sub { exit }; alarm 1; select undef, undef, undef, 0 while 1";
    for program in [on_the_clock, on_calls] {
        let scratch = Scratch::new();
        scratch.run(&verdict_member("loop", &["perl", "-e", program]), &[]).exits(0);
        let report = scratch.report("episode");
        assert_eq!(report["warps"], 0);
        let seconds = |key: &str| report[key].as_f64().unwrap();
        assert!(seconds("busy_seconds") + 0.001 >= seconds("cluster_seconds"), "{report}");
        // Calls that are slower on Linux are charged more than they take here.
        assert!(seconds("cluster_seconds") < 3.0 * seconds("wall_seconds"), "{report}");
    }
}

#[test]
fn a_member_restarted_much_later_has_its_peers_date_and_a_new_uptime() {
    let scratch = Scratch::new();
    let episode = r#"
        limit = "40d"
        fault = [{ at = "1s", kill = "away" }, { at = "30d", restart = "away" }]
        [[member]]
        name = "away"
        command = ["sh", "-c", "echo $(date +%s) $(cat /proc/uptime); sleep 100d"]
        [[member]]
        name = "stayed"
        command = ["sh", "-c", "sleep 30d; date +%s; sleep 1m"]
        verdict = true
    "#;
    scratch.run(episode, &[]).exits(0);
    let last_numbers = |member| -> Vec<f64> {
        scratch.stdout("episode", member).lines().last().unwrap().split(' ').map(|word| word.parse().unwrap()).collect()
    };
    let (away, stayed) = (last_numbers("away"), last_numbers("stayed"));
    assert!((away[0] - stayed[0]).abs() <= 5.0 && away[1] < 5.0, "{away:?} {stayed:?}");
}
