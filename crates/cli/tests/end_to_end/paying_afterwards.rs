//! Code runs first and pays afterwards, and that neither makes work free nor hides what a thread is doing.

use crate::support::{Scratch, members::faults, programs::program_episode};

/// Runs a function of `paying_afterwards.c`, with these keys before and after the member's.
fn check(name: &str, keys: &str, more: &str, flags: &[&str]) -> Scratch {
    let scratch = Scratch::new();
    scratch.compile("programs/paying_afterwards.c", &["-fexceptions"]);
    scratch.run(&format!("seed = 1\n{keys}\n{}{more}", program_episode("1m", &[name])), flags).exits(0);
    scratch
}

#[test]
fn work_after_timers_overloads_a_cpu() {
    check("work_after_timers_overloads_a_cpu", "", "", &[]);
}

#[test]
fn signals_let_off_no_work_that_polls() {
    check("signals_let_off_no_work_that_polls", "", "cpus = 2", &[]).check_replay("episode", &[]);
}

#[test]
fn a_large_heap_beats_no_time_out() {
    check("a_large_heap_beats_no_time_out", "", "", &[]);
}

#[test]
fn a_short_task_beats_no_time_out() {
    for cpus in ["cpus = 1", "cpus = 2"] {
        check("a_short_task_beats_no_time_out", "", cpus, &[]).check_replay("episode", &[]);
    }
}

#[test]
fn a_lifted_throttle_slows_nothing() {
    let plan =
        faults(&[(1, "throttle = { member = 'guest', by = 1000 }"), (2, "throttle = { member = 'guest', by = 1 }")]);
    check("a_lifted_throttle_slows_nothing", "", &plan, &[]).check_replay("episode", &[]);
}

#[test]
fn cancelled_threads_are_unwound() {
    check("cancelled_threads_are_unwound", "", "cpus = 2", &["--repeat", "8"]);
}

#[test]
fn signals_find_a_loop_anywhere() {
    for (keys, more) in [("computing = 'free'", "env = { ONLY_SPINS = '1' }"), ("", ""), ("", "cpus = 2")] {
        check("signals_find_a_loop_anywhere", keys, more, &[]).check_replay("episode", &[]);
    }
}

#[test]
fn work_under_one_lock_takes_turns() {
    check("work_under_one_lock_takes_turns", "", "cpus = 4", &[]).check_replay("episode", &[]);
}

#[test]
fn work_under_one_semaphore_takes_turns() {
    check("work_under_one_semaphore_takes_turns", "", "cpus = 4", &[]).check_replay("episode", &[]);
}

#[test]
fn so_it_does_among_other_waits() {
    check("so_it_does_among_other_waits", "", "cpus = 4", &[]).check_replay("episode", &[]);
}

#[test]
fn work_under_one_spin_lock_takes_turns() {
    check("work_under_one_spin_lock_takes_turns", "", "cpus = 4", &[]).check_replay("episode", &[]);
}

#[test]
fn short_turns_take_their_sum() {
    check("short_turns_take_their_sum", "", "cpus = 4", &[]).check_replay("episode", &[]);
}

#[test]
fn a_lock_that_is_held_briefly_can_be_had() {
    for cpus in ["cpus = 1", "cpus = 2"] {
        check("a_lock_that_is_held_briefly_can_be_had", "", cpus, &[]).check_replay("episode", &[]);
    }
}
