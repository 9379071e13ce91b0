//! A date that drifts or is set. `guest/root/time_step*.c` compare its steps with Linux.

use crate::support::{Scratch, members::*};

#[test]
fn a_drifting_date_is_the_same_by_every_way_and_its_timers_are_on_time() {
    let scratch = Scratch::new();
    scratch.compile("programs/drifting.c", &[]);
    scratch
        .run(&format!("guest_faults = true\n{}", crate::support::programs::program_episode("1h", &[])), &[])
        .exits(0);
    scratch.check_replay("episode", &[]);
}

#[test]
fn a_reboot_keeps_a_faults_step_and_drift_and_undoes_the_members_own_setting() {
    let app =
        member("app", &["sh", "-c", "date -u +%T; date -us 1999-01-01 > /dev/null; sleep 5; date -u +%FT%T; sleep 1h"]);
    let planned = faults(&[
        (1, "clock = { member = 'app', behind = '10m', drift = 1 }"),
        (8, "kill = 'app'"),
        (11, "restart = 'app'"),
    ]);
    let judge = verdict_member("judge", &["sh", "-c", "sleep 12; date -u +%T"]);
    on_one_host_and_on(
        2,
        &format!("date = '2030-01-01T12:00:00Z'\ncomputing = 'free'\n{app}{judge}{planned}"),
        |run| {
            assert_eq!(run.stdout("episode", "app"), "12:00:00\n1998-12-31T23:50:09\n11:50:21\n");
            assert_eq!(run.stdout("episode", "judge"), "12:00:12\n");
        },
    );
}

#[test]
fn a_step_to_before_1970_is_no_pass() {
    let (scratch, step) = (Scratch::new(), faults(&[(1, "clock = { member = 'judge', behind = '1h' }")]));
    scratch.run(&format!("date = '1970-01-01T00:00:00Z'\n{}{step}", judge(2)), &[]).exits(1);
    assert_eq!(scratch.report("episode")["outcome"], "incomplete");
}

#[test]
fn a_frozen_members_timers_for_one_date_agree() {
    let scratch = Scratch::new();
    scratch.compile("programs/one_date.c", &[]);
    let (ahead, behind) = ("clock = { member = 'guest', ahead = '1h' }", "clock = { member = 'guest', behind = '1h' }");
    for (steps, thaw, fired) in [(&[(20, ahead), (30, behind)][..], 40, 40), (&[(20, behind)], 200, 3700)] {
        let planned = faults(&[&[(10, "freeze = 'guest'")], steps, &[(thaw, "thaw = 'guest'")]].concat());
        scratch.run(&(crate::support::programs::program_episode("2h", &[]) + &planned), &[]).ok();
        assert_eq!(scratch.stdout("episode", "guest"), format!("{fired}\n").repeat(3));
    }
}

#[test]
fn a_slew_does_not_run_past_its_end_in_a_freeze() {
    let scratch = Scratch::new();
    scratch.compile("programs/slewing.c", &[]);
    let planned = faults(&[(10, "freeze = 'guest'"), (600, "thaw = 'guest'")]);
    scratch.run(&(crate::support::programs::program_episode("1h", &[]) + &planned), &[]).ok();
    let gains_ms = Vec::from_iter(scratch.stdout("episode", "guest").lines().map(|line| line.parse::<i64>().unwrap()));
    assert!(matches!(gains_ms[..], [0..=100, 100]), "{gains_ms:?}");
}
