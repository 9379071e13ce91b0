//! Private mappings of files that change, through forks and saves of their cluster.

use crate::support::{Scratch, programs::program_episode};

#[test]
fn random_operations_show_what_linux_shows() {
    let scratch = Scratch::new();
    scratch.compile("programs/private_views.c", &[]).shell("yes | head -c 300000 > given");
    for seed in ["1", "2", "3"] {
        scratch.shell(&format!("cp given on-linux; ./program on-linux {seed} 2 300 0"));
        let episode = program_episode("1m", &["/given", seed, "2", "300", "20000"])
            .replace("files = {", "files = { '/given' = 'given',");
        scratch.run(&format!("fork_at = '15s'\n{episode}{}", crate::snapshots::BRANCHES), &[]).exits(0);
    }
}
