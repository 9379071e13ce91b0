//! Programs that compute with no system call replay, however much they write and whatever they call.

use crate::support::{Scratch, programs::program_episode};

/// See the program for the `numbers`.
fn replay(scratch: &Scratch, numbers: [u32; 5]) {
    let words = numbers.map(|number| number.to_string());
    println!("library_loops {words:?}");
    scratch.run(&program_episode("1m", &words.each_ref().map(String::as_str)), &[]).ok();
    scratch.check_replay("episode", &[]);
}

/// Most of its stops are deep in `snprintf`, where the count is one word among the many that change on the stack.
#[test]
fn a_loop_that_counts_far_up_its_stack_replays() {
    let scratch = Scratch::new();
    replay(scratch.compile("programs/library_loops.c", &[]), [8, 250, 16, 1, 0]);
}

#[test]
fn so_do_loops_of_several_sizes_and_threads() {
    let scratch = Scratch::new();
    scratch.compile("programs/library_loops.c", &[]);
    for numbers in [[0, 5, 20, 3, 0], [1, 30, 5, 2, 1], [48, 100, 3, 1, 2], [8, 10, 10, 2, 3]] {
        replay(&scratch, numbers);
    }
}

#[test]
fn so_does_one_whose_shadow_lies_in_reserved_addresses() {
    let scratch = Scratch::new();
    scratch.compile("programs/beside_a_reservation.c", &[]).run(&program_episode("1m", &[]), &[]).ok();
    scratch.check_replay("episode", &[]);
}
