//! A pass needs evidence that each member ran and each fault acted, and no random fault spoils another's.

use crate::support::{Scratch, TWO_HOSTS, members::*};

fn shell(name: &str, script: &str) -> String {
    member(name, &["sh", "-c", script])
}

fn ask(fault: &str) -> String {
    format!("echo \"{fault}\" > /run/lockstep/fault")
}

/// An episode whose driver runs this script, and may ask for faults.
fn driven(top: &str, script: &str) -> String {
    format!("guest_faults = true\n{top}\n{}", verdict_member("driver", &["sh", "-ec", script]))
}

/// It takes 30 s to stop.
fn slow_server(name: &str, code: u8) -> String {
    shell(name, &format!("trap 'sleep 30; exit {code}' TERM; sleep 1d & wait"))
}

#[track_caller]
fn check_owes(episode: &str, words: &str) {
    let scratch = Scratch::new();
    scratch.run(episode, TWO_HOSTS).exits(1);
    let report = scratch.report("episode");
    assert!(report["outcome"] == "incomplete" && report["reason"].as_str().unwrap().contains(words), "{report}");
}

/// Runs a sweep of two branches with these keys.
#[track_caller]
fn check_sweep(episode: &str, keys: &str, outcome: &str) -> Scratch {
    let scratch = Scratch::new();
    scratch.run(&format!("{episode}[[sweep]]\ncount = 2\n{keys}"), &[]);
    for report in (0..2).map(|nth| scratch.report(&format!("episode.sweep-{nth}"))) {
        assert_eq!(report["outcome"], outcome, "{keys}: {}", report["reason"]);
    }
    scratch
}

#[test]
fn a_fault_is_owed_until_it_has_acted_unless_it_is_optional_or_was_stored_before() {
    let members = shell("db", "trap '' TERM; while :; do sleep 1; done")
        + &shell("writer", "while :; do echo x > /data; sync /data; cat /data; sleep 1; done")
        + &shell("done", "true")
        + &judge(30)
        + &shell("late", "sleep 1d")
        + "start = '20s'\n";
    for (planned, words) in [
        (&["reboot = 'db'"][..], "had not ended its reboot"),
        (&["shutdown = 'db'"], "had not ended its shutdown"),
        (&["disk = { member = 'writer', write = '5ms', fail_reads = 1.0 }"], "`fail_reads` needs"),
        (&["disk = { member = 'db', fail = 1.0 }"], "`fail` needs"),
        (&["disk = { member = 'db', full = true }"], "`full` needs"),
        (&["disk = { member = 'db', flush = '1s' }"], "`flush` needs"),
        (&["partition = [['db'], ['writer']]\nport = 7"], "no packet of that port"),
        (&["crash = 'done'"], "no process was running"),
        (&["crash = 'late'", "relaunch = 'late'"], "yet to start"),
        (&["kill = 'late'", "restart = 'late'"], "yet to start"),
        (&["freeze = 'late'", "thaw = 'late'"], "yet to start"),
        (&["partition = [['db'], ['late']]", "heal = true"], "yet to start"),
        (&["kill = 'db'", "relaunch = 'db'"], "the member was off"),
    ] {
        let planned = faults(&Vec::from_iter([5, 10].into_iter().zip(planned.iter().copied())));
        check_owes(&format!("{members}{planned}"), words);
        let optional = planned.replace("[[fault]]", "[[fault]]\noptional = true");
        Scratch::new().run(&format!("{members}{optional}"), &[]).exits(0);
        Scratch::new().run(&format!("# Spelled out by Lockstep, in format 3.\n{members}{planned}"), &[]).exits(0);
    }
}

#[test]
fn a_guests_fault_is_owed_too_unless_it_is_optional_or_was_so_already() {
    let episode = |script: &str| driven("", &format!("sleep 1; {script}; sleep 9")) + &shell("db", "sleep 1d");
    let (full, kill) = ("disk = { member = 'db', full = true }", ask("kill = 'db'"));
    check_owes(&episode(&ask(full)), "`full` needs");
    let sound = format!("{}; {}; {kill}; {kill}", ask(&format!("{full}, optional = true")), ask("heal = true"));
    Scratch::new().run(&(episode(&sound) + &faults(&[(8, "freeze = 'db'")])), &[]).exits(0);
}

#[test]
fn a_member_must_start_before_the_verdict_unless_a_fault_keeps_it_off() {
    let episode = judge(5) + &shell("late", "false");
    check_owes(&format!("{episode}start = '9s'"), "before late had started, since its `start` is 9s");
    Scratch::new().run(&(episode + &faults(&[(0, "kill = 'late'")])), &[]).exits(0);
}

#[test]
fn a_drawn_fault_ends_no_stop_of_the_drivers_or_the_files() {
    let gap = "gap = ['5s', '9s']";
    for (asked, drawn) in [("kill", "restart"), ("freeze", "kill"), ("crash", "wipe"), ("reboot", "relaunch")] {
        let driver = driven("", &format!("sleep 1; {}; sleep 60", ask(&format!("{asked} = 'db'"))));
        let scratch =
            check_sweep(&(driver + &slow_server("db", 0)), &format!("actions = ['{drawn}']\n{gap}"), "untried");
        assert_eq!(scratch.report("episode.sweep-0")["faults"].as_array().unwrap().len(), 1, "{asked}");
    }
    let episode = slow_server("db", 7) + &judge(99) + &faults(&[(2, "reboot = 'db'")]);
    check_sweep(&episode, &format!("actions = ['kill']\n{gap}"), "fail");
}

#[test]
fn a_drawn_reboot_is_in_force_until_its_member_has_booted() {
    let episode = slow_server("db", 0) + "count = 5\n" + &judge(200);
    for (gap, outcome, boots) in [("['1s', '9s']", "untried", 7), ("['40s', '50s']", "pass", 8)] {
        let scratch = check_sweep(&episode, &format!("actions = ['reboot']\nfaults = 2\ngap = {gap}"), outcome);
        for record in ["episode.sweep-0", "episode.sweep-1"].map(|branch| scratch.record(branch)) {
            assert_eq!(record.events.iter().filter(|event| event.text.ends_with("booted")).count(), boots);
        }
    }
}

#[test]
fn a_drawn_stop_is_undone_however_the_drivers_own_has_ended() {
    let db = shell(
        "db",
        "cp /bin/sh /server; exec /server -c 'while :; do echo; touch /run/alive; sleep 1; done > /dev/watchdog'",
    );
    let is_up = "/run/lockstep/exec db sh -c 'rm -f /run/alive; sleep 3; test -e /run/alive'";
    let stop = ask("signal = { member = 'db', process = 'server', signal = 'STOP' }");
    for (script, planned) in [
        (ask("crash = 'db'"), ["crash = 'db'".to_owned(), "relaunch = 'db'".to_owned()]),
        (
            format!("{stop}; /run/lockstep/exec db sh -c 'kill -CONT -1'"),
            ["STOP", "CONT"].map(|it| format!("signal = {{ member = 'db', process = 'server', signal = '{it}' }}")),
        ),
    ] {
        let driver = driven("", &format!("sleep 5; {script}; sleep 120; {is_up}"));
        let planned = faults(&[(100, &planned[0]), (105, &format!("{}\noptional = true", planned[1]))]);
        Scratch::new().run(&format!("{driver}{db}{planned}"), TWO_HOSTS).exits(0);
    }
}

#[test]
fn a_driver_of_format_2_still_ends_each_partition_with_the_next() {
    let cut = |other| ask(&format!("partition = [['driver'], ['{other}']]"));
    let driver = driven("", &format!("{}; {}; busybox ping -c 1 -W 1 a", cut("a"), cut("b")));
    let episode = format!("{driver}{}{}", shell("a", "sleep 1d"), shell("b", "sleep 1d"));
    Scratch::new().run(&episode, &[]).exits(1);
    Scratch::new().run(&format!("# Spelled out by Lockstep.\n{episode}"), &[]).exits(0);
}

#[test]
fn a_zones_fault_needs_only_one_of_its_members_up() {
    let members = judge(30) + &["a", "b"].map(|name| shell(name, "sleep 1d") + "zone = 'east'\n").concat();
    for first in ["kill = 'a'", "kill = 'b'"] {
        for second in ["kill = 'east'", "freeze = 'east'", "crash = 'east'", "shutdown = 'east'"] {
            Scratch::new().run(&(members.clone() + &faults(&[(5, first), (10, second)])), TWO_HOSTS).exits(0);
        }
        check_owes(&(members.clone() + &faults(&[(5, first), (10, first)])), "the member was off");
    }
    check_owes(&(members + &faults(&[(5, "kill = 'east'"), (10, "kill = 'east'")])), "the member was off");
}

#[test]
fn a_disk_whose_writes_all_fail_need_not_run_out_of_room_too() {
    let writer = shell("writer", "while :; do head -c 9999 /dev/zero >> /data; sleep 1; done");
    let fault = faults(&[(2, "disk = { member = 'writer', full = true, fail = 1.0 }")]);
    Scratch::new().run(&(judge(9) + &writer + &fault), &[]).exits(0);
}

#[test]
fn a_condition_is_owed_unless_its_members_are_up_while_it_lasts() {
    let members = judge(30) + &shell("a", "sleep 1d") + "count = 2\n" + &shell("b", "sleep 1d");
    let plan = |begin_s, begin: &str, end_s, end: &str| {
        members.clone() + &faults(&[(begin_s, begin), (5, "kill = 'a0'"), (20, "restart = 'a0'"), (end_s, end)])
    };
    for (begin, end) in [
        ("partition = [['a0'], ['b']]", "heal = true"),
        ("partition = [['a0', 'judge'], ['judge', 'b']]", "heal = true"),
        ("link = { from = 'b', to = 'a0', loss = 0.5 }", "link = { from = 'b', to = 'a0' }"),
        ("throttle = { member = 'a0', by = 2 }", "throttle = { member = 'a0', by = 1 }"),
    ] {
        check_owes(&plan(10, begin, 15, end), "a member was down");
        check_owes(&plan(5, begin, 20, end), "a member was down");
        let of_table = plan(10, &begin.replace("a0", "a"), 15, &end.replace("a0", "a"));
        for sound in [plan(4, begin, 15, end), plan(10, begin, 21, end), of_table] {
            Scratch::new().run(&sound, &[]).exits(0);
        }
    }
    let [stop, cont] =
        ["STOP", "CONT"].map(|it| format!("signal = {{ member = 'b', process = 'sleep', signal = '{it}' }}"));
    Scratch::new().run(&plan(25, &stop, 25, &cont), &[]).exits(2);
}

#[test]
fn the_files_restart_is_not_taken_for_the_undoing_of_a_drawn_fault_that_was_left_out() {
    let (drawn, undoing) = ("shutdown = 'db'\ndrawn = true", "reboot = 'db'\ndrawn = true\noptional = true");
    let planned = faults(&[(2, "kill = 'db'"), (5, drawn), (20, "restart = 'db'"), (40, undoing)]);
    let scratch = Scratch::new();
    scratch.run(&(shell("db", "sleep 1d") + &judge(99) + &planned), &[]);
    let report = scratch.report("episode");
    let actions = Vec::from_iter(report["faults"].as_array().unwrap().iter().map(|it| it["action"].as_str().unwrap()));
    assert_eq!(actions, ["kill = \"db\"", "restart = \"db\""]);
}

#[test]
fn a_drawn_fault_of_format_3_owes_only_what_it_did() {
    let episode = |keys: &str| {
        shell("db", "sleep 1d")
            + &judge(9)
            + &faults(&[(2, &format!("disk = {{ member = 'db', {keys} }}\ndrawn = true"))])
    };
    for (keys, outcome) in [("flush = '1s'", "pass"), ("read = '1s'", "untried")] {
        let scratch = Scratch::new();
        scratch.run(&format!("# Spelled out by Lockstep, in format 3.\n{}", episode(keys)), &[]);
        assert_eq!(scratch.report("episode")["outcome"], outcome);
    }
}

#[test]
fn a_ring_of_three_cuts_nothing() {
    let ring = faults(&[(1, "partition = [['a0', 'a1'], ['a1', 'a2'], ['a2', 'a0']]")]);
    check_owes(&(judge(9) + &shell("a", "sleep 1d") + "count = 3\n" + &ring), "share a side");
}

#[test]
fn a_stop_may_come_with_a_kill_and_a_whole_line_after_a_failed_probe() {
    let script = "(printf 000; exit 7) | (read -r code || printf \"kill = 'b'\" > /run/lockstep/fault); sleep 9";
    let planned = faults(&[(5, "signal = { member = 'a', process = 'sleep', signal = 'STOP' }"), (5, "kill = 'a'")]);
    let members = driven("", &format!("sleep 1; {script}")) + &shell("a", "sleep 1d") + &shell("b", "sleep 1d");
    Scratch::new().run(&(members + &planned), &[]).exits(0);
}
