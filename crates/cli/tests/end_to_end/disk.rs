//! What a member's disk holds, how it fails, and what a fork gets of it.

use crate::support::{Farm, Scratch, eventually};
use std::os::unix::fs::PermissionsExt;

/// A verdict member that runs `script.sh`. The keys that follow it are its own.
pub const MEMBER: &str = r#"
[[member]]
name = "m"
command = ["sh", "-eu", "/script.sh"]
verdict = true
files."/script.sh" = "script.sh"
"#;

#[test]
fn a_full_disk_refuses_writes_and_says_so() {
    let scratch = Scratch::new();
    let script = "head -c 3M /dev/zero > first
        if head -c 3M /dev/zero > second; then exit 1; fi
        if fallocate -l 2M third; then exit 2; fi
        truncate -s 100G sparse
        rm first second
        head -c 3M /dev/zero > again
        if touch $(seq 1022); then exit 3; fi
        rm again
        touch 1022";
    scratch.write("script.sh", script).run(&format!("{MEMBER}disk = '4MiB'"), &[]).exits(0);
    assert_eq!(scratch.read("out/episode/m.stderr").matches("No space left on device").count(), 3);
    assert!(scratch.read("out/episode/report.json").contains("the disk is full"));
}

#[test]
fn a_write_takes_what_room_is_left_and_a_store_finds_none() {
    let script = r#"exec python3 -c "
import mmap, os
sparse = os.open('sparse', os.O_RDWR | os.O_CREAT)
os.ftruncate(sparse, 4096)
free = os.statvfs('/').f_bfree * 4096
print(os.write(os.open('big', os.O_WRONLY | os.O_CREAT), bytes(8 << 20)) == free, flush=True)
if not os.fork():
    mmap.mmap(sparse, 0)[0] = 1
print(os.wait()[1] & 127)
""#;
    let scratch = Scratch::new();
    scratch.write("script.sh", script).run(&format!("{MEMBER}disk = '4MiB'"), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "m"), "True\n7\n");
}

#[test]
fn a_disk_that_is_full_or_failing_acts_as_on_linux() {
    let scratch = Scratch::new();
    scratch.write("script.sh", "exec python3 /faulty.py").write("faulty.py", include_str!("../disk/faulty.py"));
    scratch.run(&format!("guest_faults = true\n{MEMBER}files.'/faulty.py' = 'faulty.py'"), &[]).exits(0);
}

/// There are more generations than the store has layers.
#[test]
fn a_long_line_of_forks_keeps_its_files_apart() {
    let farm = Farm::up(1);
    farm.write("script.sh", "exec python3 /work.py").write("work.py", include_str!("../disk/generations.py"));
    let mut id = farm.start(&format!("{MEMBER}files.'/work.py' = 'work.py'"), &["--until", "1m"]);
    eventually("it is ready", || farm.lockstep(&["logs", &id]).ok().contains("ready").then_some(()));
    let step = |id: &str, seed: usize| {
        let ask = format!("echo {seed} > /run/ask; cat /run/answer");
        let answer = farm.lockstep(&["exec", id, "m", "--", "sh", "-c", &ask]);
        assert_eq!(answer.stdout.trim(), "right", "{}", farm.lockstep(&["logs", id]).ok());
    };
    for generation in 0..40 {
        let mut pair = [farm.fork(&id, &["--paused"]).remove(0), id];
        pair.rotate_left(generation % 2);
        step(&pair[0], 2 * generation);
        step(&pair[1], 2 * generation + 1);
        farm.lockstep(&["rm", &pair[0]]).ok();
        [_, id] = pair;
    }
}

#[test]
fn files_join_the_base_without_hiding_it() {
    let scratch = Scratch::new();
    scratch.write("tool", "#!/bin/sh\necho tool\n").write("text", "mine\n");
    std::fs::set_permissions(scratch.path("tool"), PermissionsExt::from_mode(0o750)).unwrap();
    let script = "tool; stat -c %a /bin/tool; cat /etc/hosts /var/run/seed; echo more >> /etc/hosts; cat /etc/hosts";
    let files = "files.'/bin/tool' = 'tool'\nfiles.'/etc/hosts' = 'text'\nfiles.'/var/run/seed' = 'text'";
    scratch.write("script.sh", script).run(&format!("{MEMBER}{files}"), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "m"), "tool\n750\nmine\nmine\nmine\nmore\n");
    assert_eq!(scratch.read("text"), "mine\n");
}

#[test]
fn a_reader_that_mapped_a_base_file_sees_another_process_change_it() {
    let script = r#"exec python3 -c "
import mmap, os
view = mmap.mmap(os.open('/etc/passwd', os.O_RDONLY), 8, prot=mmap.PROT_READ)
print(view[:].decode())
os.system('printf ROOT 1<> /etc/passwd')
print(view[:].decode())
""#;
    let scratch = Scratch::new();
    scratch.write("script.sh", script).run(MEMBER, &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "m"), "root:x:0\nROOT:x:0\n");
}

#[test]
fn file_times_follow_the_cluster_and_bytecode_caches_stay_valid() {
    let scratch = Scratch::new();
    let script = "touch first; sleep 30m; touch second
        echo $((($(stat -c %Y second) - $(stat -c %Y first)) / 60))
        python3 -c 'import json, socket'
        find /script.sh /usr/lib/python3* -type f '(' -newer first -o -anewer first -o -cnewer first ')'";
    scratch.write("script.sh", script).run(MEMBER, &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "m"), "30\n");
}

#[test]
fn each_branch_has_its_own_disk() {
    let script = r#"exec python3 -c "
import fcntl, mmap, os, time
log = open('log', 'a+', buffering=1)
fcntl.flock(log, fcntl.LOCK_EX)
log.write('before ')
log.flush()
view = mmap.mmap(log.fileno(), 6)
while not (branch := open('/run/lockstep/branch').read().strip()):
    time.sleep(1)
log.write(branch + '\n')
view[:1] = branch[:1].encode()
os.mkdir('/tmp/' + branch)
time.sleep(60)
try:
    fcntl.flock(open('log'), fcntl.LOCK_EX | fcntl.LOCK_NB)
except BlockingIOError:
    print(*os.listdir('/tmp'), open('log').read(), end='')
""#;
    let scratch = Scratch::new();
    let episode = format!("fork_at = '10m'\n{MEMBER}[[branch]]\nname = 'left'\n[[branch]]\nname = 'right'");
    scratch.write("script.sh", script).run(&episode, &[]).exits(0);
    assert_eq!(scratch.stdout("episode.left", "m"), "left lefore left\n");
    assert_eq!(scratch.stdout("episode.right", "m"), "right refore right\n");
}

#[test]
fn only_root_can_become_another_user() {
    let scratch = Scratch::new();
    let script = "su nobody -s /bin/sh -c 'id -un'; runuser -u nobody -- sh -c 'su -c id || echo refused'";
    scratch.write("script.sh", script).run(MEMBER, &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "m"), "nobody\nrefused\n");
}
