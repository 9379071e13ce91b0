//! Files of images and `files` that have several names.

use crate::support::{Scratch, members::*};

/// Each line is the same on Linux, in a copy of the folder.
const LOOK: &str = "stat -c %h a/first; echo more >> a/first; rm a/first; stat -c %h b/second; tail -n 1 b/second
    [ b/second -ef b/third ]; ls -i b | cut -d ' ' -f 1 | uniq | wc -l; stat -c %h alone";
const SEEN: &str = "3\n2\nmore\n1\n1\n";

/// `a` and `b` are large enough to be uploads of their own, and `alone` has a name outside.
fn tree() -> Scratch {
    let scratch = Scratch::new();
    scratch.shell(
        "mkdir -p tree/a tree/b; cd tree; yes | head -c 9M > a/first; ln a/first b/second; ln a/first b/third
        touch alone; ln alone ../outside; mkdir bin; cp /bin/busybox bin; ln bin/busybox bin/sh",
    );
    scratch
}

#[test]
fn names_in_an_image_are_one_file() {
    let scratch = tree();
    scratch.run(&(verdict_member("m", &["/bin/sh", "-ec", LOOK]) + "image = 'tree'"), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "m"), SEEN);
}

#[test]
fn names_in_one_entry_of_files_are_one_file_and_share_nothing_with_another_entry() {
    let scratch = tree();
    let script = format!("cd /one; {LOOK}; cd /two; [ $(tail -n 1 b/second) = y ]; {LOOK}");
    scratch
        .run(&(verdict_member("m", &["sh", "-ec", &script]) + "files = { '/one' = 'tree', '/two' = 'tree' }"), &[])
        .exits(0);
    assert_eq!(scratch.stdout("episode", "m"), SEEN.repeat(2));
    scratch.lockstep(&["replay", "out/episode", "--out", "again"]).exits(0);
}
