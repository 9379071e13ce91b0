//! A member's caps on memory and on processes.

use crate::support::{Scratch, programs::program_episode};

#[test]
fn a_reaped_child_makes_room_for_another() {
    Scratch::new().compile("programs/crowd.c", &[]).run(&program_episode("1h", &[]), &[]).exits(0);
}
