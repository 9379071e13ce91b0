//! A thread among many others gets its share of the CPU, and pays only for what Linux would do for it.

use crate::support::{Scratch, programs::program_episode};

/// A test for each of these functions of a program, in an episode with these keys.
macro_rules! checks {
    ($program:literal, $keys:literal, $($name:ident)*) => {$(
        #[test]
        fn $name() {
            let episode = format!("seed = 1\n{}\n{}", $keys, program_episode("1h", &[stringify!($name)]));
            Scratch::new().compile($program, &[]).run(&episode, &[]).exits(0);
        }
    )*};
}

checks! {
    "programs/fair_shares.c", "computing = 'free'",
    threads_that_start_the_next_last
    threads_that_start_the_next_first
    threads_that_stay_asleep
    processes_that_start_the_next
    napping_equals
    nice_nappers
    nappers_of_a_light_group
    a_thread_within_its_share_wakes_on_time
    a_group_within_its_share_wakes_on_time
    a_group_owes_nothing_for_ticking_alone
    a_thread_owes_nothing_for_an_idle_cpu
    a_thread_owes_nothing_for_work_before_a_wake
    a_group_owes_nothing_for_work_before_a_wake
    all_readers_hear_of_a_close
    all_writers_hear_of_a_close
    all_receivers_hear_of_a_shutdown
    all_acceptors_hear_of_a_shutdown
}

checks! {
    "programs/rivals.c", "computing = 'free'",
    niceness_counts_beside_a_light_group
    nappers_take_turns_beside_a_light_group
    a_waiting_thread_joins_a_slower_group
    a_group_made_heavier_owes_little
    a_thread_made_less_nice_owes_little
    a_group_of_tickers_leaves_its_sibling_a_share
}

/// The same, on a member with so many CPUs.
macro_rules! checks_on_cpus {
    ($program:literal, $cpus:literal, $($name:ident)*) => {$(
        #[test]
        fn $name() {
            let member = program_episode("1h", &[stringify!($name)]);
            let episode = format!("seed = 1\ncomputing = 'free'\n{member}cpus = {}\n", $cpus);
            Scratch::new().compile($program, &[]).run(&episode, &[]).exits(0);
        }
    )*};
}

checks_on_cpus! {
    "programs/nested_crowds.c", 2,
    a_group_on_two_cpus_leaves_its_sibling_a_share
    a_group_on_two_cpus_divides_its_weight
    niceness_counts_beside_a_group
    bound_threads_do_not_make_up_for_their_past
    a_napper_leaves_its_neighbour_a_share
    the_deepest_group_has_its_share
    drawn_bound_crowds
}

checks_on_cpus! {
    "programs/nested_crowds.c", 3,
    a_heavy_group_keeps_its_cpus
    drawn_free_crowds
    drawn_mixed_crowds
}

checks_on_cpus! {
    "programs/rivals.c", 2,
    niceness_counts_beside_a_crowded_cpu
    weights_count_beside_a_group_on_another_cpu
    drawn_crowds_get_their_shares
}

checks! {
    "programs/bystanders.c", "",
    pipe_readers
    epoll_waiters
    acceptors
    datagram_receivers
    signals
    names
    regions_under_a_limit
    nappers_in_a_group
    threads_that_set_their_affinity
}
