//! Copying a member's files out of a cluster.

use crate::support::{Farm, eventually, members::*, nodes::spawn};
use rustix::process::Signal;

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
    farm.shell("mkdir -m 700 data");
    assert!(farm.lockstep(&["cp", &format!("{id}:m:/data"), "."]).exits(2).stderr.contains("./data: it exists"));
    farm.shell("test $(stat -c %a data) = 700; rmdir data");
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

#[test]
fn a_pipe_is_written_into_and_a_link_is_followed() {
    let farm = Farm::up(1);
    let id = farm.start(&member("m", &["sh", "-c", "mkdir /d; echo data > /d/f; sleep 1h"]), &["--until", "1s"]);
    let cp = |from: &str, to| farm.lockstep(&["cp", &format!("{id}:m:{from}"), to]);
    farm.shell("mkfifo pipe; ln -s /proc/self/fd/1 output; echo old > file; ln -s file link; ln -s file f");
    assert_eq!(cp("/d/f", "output").ok(), "data");
    farm.write("log", "earlier\n");
    let log = std::fs::File::options().append(true).open(farm.path("log")).unwrap();
    assert!(farm.command(&["cp", &format!("{id}:m:/d/f"), "output"]).stdout(log).status().unwrap().success());
    assert_eq!(farm.read("log").trim(), "earlier\ndata");
    let script = "exec 3>> log; \"$0\" cp $1:m:/d/f /dev/fd/3 && echo later >&3";
    let mut shell = farm.other_command("sh", &["-c", script, env!("CARGO_BIN_EXE_lockstep"), &id]);
    assert!(shell.output().unwrap().status.success());
    assert_eq!(farm.read("log").trim(), "earlier\ndata\ndata\nlater");
    let script = "exec 7> held; \"$0\" cp $1:m:/d/f /proc/$$/fd/7 && test held -ef /dev/fd/7 && grep data held && \
                  for n in $(seq 8 16); do test -e /proc/$$/fd/$n || ! \"$0\" cp $1:m:/d/f /dev/fd/$n || exit; done";
    let mut shell = farm.other_command("sh", &["-c", script, env!("CARGO_BIN_EXE_lockstep"), &id]);
    assert!(shell.output().unwrap().status.success());
    assert!(cp("/d", "pipe").exits(2).stderr.contains("only a file"));
    // An earlier copy may have left this link, and then a member chose where it leads.
    cp("/d/f", ".").exits(2);
    assert_eq!(farm.read("file").trim(), "old");
    cp("/d/f", "link").ok();
    assert_eq!(farm.read("file").trim(), "data");
    let core = farm.command(&["core", &id, "m", "2", "--out", "output"]).output().unwrap().stdout;
    assert!(core.starts_with(b"\x7fELF") && !core.ends_with(b"output\n"));
    farm.shell("test -p pipe -a -L output -a -L link -a -L f");
}

#[test]
fn an_interrupted_copy_leaves_nothing() {
    let farm = Farm::up(1);
    let id = farm.start(&member("m", &["sh", "-c", "truncate -s 32M /f; sleep 1h"]), &["--until", "1s"]);
    // With no reader the copy cannot end.
    farm.shell("mkdir temporary; mkfifo pipe");
    let mut copy = farm.command(&["cp", &format!("{id}:m:/f"), "pipe"]);
    copy.env("TMPDIR", farm.path("temporary"));
    let mut copy = spawn(copy);
    let entries = || farm.path("temporary").read_dir().unwrap().flatten();
    eventually("it has begun", || entries().find(|scratch| scratch.path().join("f").exists()));
    copy.signal(Signal::INT);
    assert_eq!((copy.0.wait().unwrap().code(), entries().count()), (Some(130), 0));
}

#[test]
fn fifos_and_parts_of_seconds_come_out_too() {
    let farm = Farm::up(1);
    let long = "n".repeat(150);
    let script = format!("mkdir /d; cd /d; mkfifo pipe; touch -d @1000.000000012 pipe {long} .; sleep 1h");
    let id = farm.start(&member("m", &["sh", "-c", &script]), &["--until", "5s"]);
    farm.lockstep(&["cp", &format!("{id}:m:/d"), "."]).ok();
    assert_eq!(farm.shell("test -p d/pipe; stat -c %.9Y d d/*"), "1000.000000012\n".repeat(3));
}

#[test]
fn a_copy_lets_nothing_run_in_a_frozen_member() {
    let farm = Farm::up(1);
    let faults = "guest_faults = true\nfault = [{at = '20s', freeze = 's'}, {at = '99s', thaw = 's'}]\n";
    let feeder = "(sleep 30; for n in $(seq 40); do seq 5000; echo $n >&2; done) | /run/lockstep/exec s wc";
    let members = member("s", &["sleep", "1h"]) + &verdict_member("v", &["sh", "-c", feeder]);
    farm.run(&format!("{faults}{members}"), &[]).exits(0);
    let id = farm.lockstep(&["replay", "out/episode", "--until", "60s"]).ok();
    farm.lockstep(&["cp", &format!("{id}:s:/etc/hostname"), "copy"]).ok();
    farm.lockstep(&["resume", &id]).ok();
    farm.lockstep(&["wait", &id]).exits(0);
}
