//! Programs that compute with no system call replay, however much they write and whatever they call.

use crate::support::{Scratch, programs::program_episode};

#[test]
fn a_loop_whose_count_hides_among_changing_words_replays() {
    let scratch = Scratch::new();
    scratch.compile("programs/hidden_count.c", &[]).run(&program_episode("1m", &[]), &[]).ok();
    scratch.check_replay("episode", &[]);
}

#[test]
fn so_do_loops_of_several_sizes_and_threads() {
    let scratch = Scratch::new();
    scratch.compile("programs/library_loops.c", &[]);
    for arguments in ["8 250 4 1 0", "0 5 20 3 0", "1 30 5 2 1", "48 100 3 1 2", "8 10 10 2 3"] {
        scratch.run(&program_episode("1m", &Vec::from_iter(arguments.split(' '))), &[]).ok();
        scratch.check_replay("episode", &[]);
    }
}

#[test]
fn so_does_one_whose_shadow_lies_in_reserved_addresses() {
    let scratch = Scratch::new();
    scratch.compile("programs/beside_a_reservation.c", &[]).run(&program_episode("1m", &[]), &[]).ok();
    scratch.check_replay("episode", &[]);
}
