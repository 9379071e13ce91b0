//! Loads and stores through a mapping meet the disk's faults.

use crate::{
    snapshots::{BRANCHES, check_like_a_plain_fork},
    support::{Scratch, programs::program_episode},
};

#[test]
fn a_page_that_is_not_cached_waits_for_the_disk_or_gives_a_bus_error() {
    let (scratch, episode) = (Scratch::new(), format!("guest_faults = true\n{}", program_episode("1m", &[])));
    scratch.compile("programs/mapped_disk.c", &[]).run(&episode, &[]).ok();
    scratch.check_replay("episode", &[]);
    for at in ["375ms", "1125ms"] {
        let keys = format!("computing = 'free'\ndate = '2030-01-01T00:00:00Z'\nseed = 1\nfork_at = '{at}'\n");
        check_like_a_plain_fork(&scratch, &(keys + &episode + BRANCHES), &[]);
    }
}
