//! Copying a member's files out of a cluster.

use crate::support::{Farm, members::*};

const WRITER: &str = "mkdir -p /data/empty; chmod 550 /data/empty; \
                      head -c 5000001 /dev/urandom > /data/large; ln -s large /data/link; \
                      echo 'a b' > '/data/c:d'; chmod 750 '/data/c:d'; sha256sum < /data/large > /data/sum; sync; \
                      sleep 10; touch /later; stat -c '%i %X' /later /data/large; sleep 10";

#[test]
fn a_folder_comes_out_whole_and_the_run_goes_on_as_recorded() {
    let farm = Farm::up(1);
    farm.run(&verdict_member("m", &["sh", "-ec", WRITER]), &[]).exits(0);
    let id = farm.lockstep(&["replay", "out/episode", "--until", "5s"]).ok();
    assert_eq!(farm.lockstep(&["cp", &format!("{id}:m:/data/"), "copy"]).ok(), "copy");
    farm.shell("cd copy; sha256sum < link | cmp - sum; test -d empty -a -L link; test $(stat -c %a c:d) = 750");
    farm.lockstep(&["cp", &format!("{id}:m:/data/empty"), "shut"]).ok();
    assert_eq!(farm.shell("stat -c %a shut").trim(), "750");
    assert_eq!(farm.lockstep(&["cp", &format!("{id}:m:/data/c:d"), "."]).ok(), "./c:d");
    assert_eq!(farm.shell("cat c:d").trim(), "a b");
    for (path, why) in [("/none", "no such file"), ("/proc/meminfo", "makes it up"), ("data", "absolute path")] {
        let said = farm.lockstep(&["cp", &format!("{id}:m:{path}"), "nothing"]).stderr;
        assert!(said.contains(why) && !farm.path("nothing").exists(), "{said}");
    }
    assert_eq!(farm.clock_ns(&id), 5 * SECOND_NS);
    farm.lockstep(&["resume", &id]).ok();
    farm.lockstep(&["wait", &id]).exits(0);
}

#[test]
fn a_member_that_is_off_gives_its_disk_and_one_that_never_booted_is_refused() {
    let farm = Farm::up(1);
    let late = member("late", &["true"]) + "start = '1m'\n";
    let id = farm.start(&(member("m", &["sh", "-ec", WRITER]) + &late), &["--until", "5s"]);
    farm.lockstep(&["fault", &id, "kill", "m"]).ok();
    farm.lockstep(&["cp", &format!("{id}:m:/data"), "."]).ok();
    farm.shell("cd data; sha256sum < large | cmp - sum");
    assert!(farm.lockstep(&["cp", &format!("{id}:late:/etc"), "."]).stderr.contains("late has not started yet"));
}
