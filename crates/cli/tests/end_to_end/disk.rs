//! What a member's disk holds, and what survives a power-off or a fork.

use crate::support::{Farm, Scratch};
use std::os::unix::fs::PermissionsExt;

/// A verdict member that runs `script.sh`. The keys that follow it are its own.
const MEMBER: &str = r#"
[[member]]
name = "m"
command = ["sh", "-eu", "/script.sh"]
verdict = true
files."/script.sh" = "script.sh"
"#;

/// Runs `before`, restarts the member at once, and gives what `after` prints.
fn across_restart(lose_unsynced: bool, before: &str, after: &str) -> String {
    let scratch = Scratch::new();
    let restart = format!("echo 'restart = \"m\", lose_unsynced = {lose_unsynced}' > /run/lockstep/fault");
    let script =
        format!("if [ -e /booted ]; then\n{after}\nexit\nfi\ntouch /booted\nsync\n{before}\n{restart}\nsleep 1h");
    scratch.write("script.sh", script).run(&format!("guest_faults = true\n{MEMBER}"), &[]).exits(0);
    scratch.stdout("episode", "m")
}

#[test]
fn the_disk_survives_a_power_off_and_memory_volumes_do_not() {
    let before = "for folder in /tmp /var/lib /dev/shm /run; do echo kept > $folder/file; done; rm /usr/bin/yes";
    let after = "for file in /tmp/file /var/lib/file /dev/shm/file /run/file /usr/bin/yes; do
        cat $file 2> /dev/null || echo gone
    done";
    assert_eq!(across_restart(false, before, after), "kept\nkept\ngone\ngone\ngone\n");
}

#[test]
fn a_power_loss_takes_the_data_that_was_not_flushed() {
    let before = "
        echo flushed > log; sync log; echo forgotten >> log
        echo old > overwritten; sync overwritten; echo new 1<> overwritten
        echo direct | dd of=direct oflag=dsync status=none
        echo lost > never-flushed
        echo lost > only-named; sync .
        echo lost >> /etc/passwd
        python3 -c \"
import mmap, os
fd = os.open('mapped', os.O_RDWR | os.O_CREAT)
os.ftruncate(fd, 5)
view = mmap.mmap(fd, 5)
view[:] = b'sync\\n'
view.flush()
view[:] = b'late\\n'\"
        echo lost > after-the-last-flush";
    let after = "cat log overwritten direct mapped never-flushed only-named; ! grep lost /etc/passwd
        [ -e after-the-last-flush ] || echo gone";
    assert_eq!(across_restart(true, before, after), "flushed\nold\ndirect\nsync\ngone\n");
}

#[test]
fn a_power_loss_undoes_the_renames_and_removals_since_the_last_commit() {
    let before = "
        mkdir careful careless hasty from to
        for folder in careful careless hasty; do echo old > $folder/state; done
        echo moved > from/file; echo back > from/removed; sync
        echo new > careful/draft; sync careful/draft; mv careful/draft careful/state; sync careful
        echo new > hasty/draft; mv hasty/draft hasty/state; echo new > hasty/draft; mv hasty/draft hasty/more
        mv from/file to/file
        mkdir -p deep/er; echo deep > deep/er/file; sync deep/er/file
        echo new > careless/draft; sync careless/draft; mv careless/draft careless/state
        chmod 0 from/removed; rm from/removed; echo lost > deep/er/sibling";
    let after = "for file in careful/* careless/* hasty/* from/* to/* deep/er/*; do echo $file:$(cat $file); done
        stat -c %a from/removed";
    let expected = "careful/state:new careless/draft:new careless/state:old hasty/more: hasty/state:new \
                    from/removed:back to/file:moved deep/er/file:deep 644";
    assert_eq!(across_restart(true, before, after).lines().collect::<Vec<_>>().join(" "), expected);
}

/// Puts keys until the power fails, and after each boot checks all those that were acknowledged.
const ETCD_DRIVER: &str = r#"
import base64, json, time, urllib.request

def call(method, **fields):
    body = json.dumps({name: base64.b64encode(value.encode()).decode() for name, value in fields.items()})
    while True:
        try:
            return json.load(urllib.request.urlopen(f"http://etcd:2379/v3/kv/{method}", body.encode(), timeout=5))
        except OSError:
            time.sleep(0.5)

for count in range(1, 201):
    call("put", key=f"key{count}", value="x" * 3000)
    if count % 50 == 0:
        with open("/run/lockstep/fault", "w") as fault:
            fault.write('restart = "etcd", lose_unsynced = true\n')
        assert int(call("range", key="key", range_end="kez")["count"]) == count
        print(count)
"#;

#[test]
fn etcd_keeps_every_acknowledged_write_through_power_losses() {
    let episode = r#"
        guest_faults = true

        [[member]]
        name = "etcd"
        command = ["etcd", "--listen-client-urls", "http://{ip}:2379", "--advertise-client-urls", "http://{ip}:2379"]

        [[member]]
        name = "driver"
        command = ["python3", "/driver.py"]
        files = { "/driver.py" = "driver.py" }
        verdict = true
    "#;
    let scratch = Scratch::new();
    scratch.write("driver.py", ETCD_DRIVER).run(episode, &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "driver"), "50\n100\n150\n200\n");
}

#[test]
fn a_caller_can_cause_a_power_loss_that_the_episode_did_not_plan() {
    let farm = Farm::up(1);
    farm.write(
        "script.sh",
        "[ ! -e /log ] || exec cat /log; echo kept > log; sync; sleep 599; echo lost >> log; sleep 30m",
    );
    let id = farm.start(MEMBER, &["--until", "10m"]);
    farm.lockstep(&["fault", &id, "restart", "m", "lose_unsynced"]).ok();
    farm.lockstep(&["resume", &id]).ok();
    farm.lockstep(&["wait", &id]).ok();
    let output = farm.lockstep(&["logs", &id, "m"]).ok();
    assert!(output.contains("kept") && !output.contains("lost"), "{output}");
}

/// Changes files at random, flushes them now and then, and keeps digests of what it last flushed.
const SCRIBBLER: &str = r#"
import ctypes, hashlib, itertools, mmap, os, random
random.seed(0)
files = {seed: os.open(f"/data/{seed}", os.O_RDWR | os.O_CREAT) for seed in range(40)}
for round in range(3):
    os.sync()
    with open("/digests", "w") as digests:
        for seed, fd in files.items():
            print(f"{hashlib.md5(os.pread(fd, 1 << 20, 0)).hexdigest()}  /data/{seed}", file=digests)
        digests.flush()
        os.fsync(digests)
    for step, fd in itertools.product(range(20), files.values()):
        size, start = os.fstat(fd).st_size, random.randrange(400_000)
        length = random.randrange(1, random.choice([100, 10_000, 300_000]))
        action = random.choice(["write"] * 4 + ["truncate", "punch", "allocate", "store"])
        if action == "write":
            os.pwrite(fd, random.randbytes(length), start)
        elif action == "truncate":
            os.ftruncate(fd, start)
        elif action == "punch":
            assert ctypes.CDLL(None).fallocate(fd, 3, ctypes.c_long(start), ctypes.c_long(length)) == 0
        elif action == "allocate":
            os.posix_fallocate(fd, start, length)
        elif action == "store" and size:
            with mmap.mmap(fd, size) as view:
                view[start % size] = step
for seed in range(1, 40, 2):
    os.unlink(f"/data/{seed}")
"#;

#[test]
fn a_power_loss_leaves_each_file_exactly_as_it_was_last_flushed() {
    let before = format!("mkdir data; python3 <<'END'{SCRIBBLER}END");
    assert_eq!(across_restart(true, &before, "md5sum -c digests").matches(": OK").count(), 40);
}

/// Shuffles files and folders about, flushing some of them. It never removes a file.
const SHUFFLER: &str = r#"
import contextlib, os, pathlib, random
trees = [pathlib.Path(f"/trees/{seed}") for seed in range(100)]
for tree in trees:
    for name in "abc":
        (tree / name / "inner").mkdir(parents=True)
        (tree / name / "inner" / name).touch()
os.sync()
for tree in trees:
    random.seed(tree.name)
    for step in range(40):
        paths = sorted(tree.rglob("*"))
        chosen, folder = random.choice(paths), random.choice([tree, *filter(pathlib.Path.is_dir, paths)])
        with contextlib.suppress(OSError):
            match random.randrange(8):
                case 0: os.fsync(os.open(chosen, os.O_RDONLY))
                case 1: (folder / str(step)).mkdir()
                case 2 | 3: chosen.rmdir()
                case _: chosen.rename(folder / str(step))
"#;

#[test]
fn no_order_of_renames_and_flushes_loses_or_doubles_a_file() {
    let before = format!("python3 <<'END'{SHUFFLER}END");
    let after = "for tree in trees/*; do echo $(find $tree -type f -printf '%n\\n'); done";
    assert_eq!(across_restart(true, &before, after), "1 1 1\n".repeat(100));
}

#[test]
fn a_removed_file_that_was_never_flushed_frees_its_space_at_once() {
    let before = "free=$(stat -fc %f /); head -c 9M /dev/zero > brief; rm brief; echo $((free - $(stat -fc %f /)))";
    assert_eq!(across_restart(true, before, ":"), "0\n");
}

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
