//! What survives a power-off.

use crate::{
    disk::MEMBER,
    support::{Farm, Scratch},
};
use std::collections::BTreeSet;

/// Runs `before`, restarts the member at once, and gives what `after` prints.
pub fn across_restart(lose_unsynced: bool, before: &str, after: &str) -> String {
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
fn process_ids_start_over_at_some_boots_and_go_on_at_most() {
    let scratch = Scratch::new();
    let script = "sleep 1h & echo $$ $!; printf x >> boots; sync
        [ $(wc -c < boots) = 100 ] || echo 'restart = \"m\"' > /run/lockstep/fault";
    scratch.write("script.sh", script).run(&format!("seed = 1\nguest_faults = true\n{MEMBER}"), &[]).exits(0);
    let output = scratch.stdout("episode", "m");
    let ids: Vec<u32> = output.lines().map(|line| line.strip_prefix("2 ").unwrap().parse().unwrap()).collect();
    assert!(ids.windows(2).all(|pair| pair[1] == ids[0] || pair[1] > pair[0]), "{ids:?}");
    assert!((3..30).contains(&ids.iter().filter(|&&id| id == ids[0]).count()), "{ids:?}");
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
fn what_is_older_than_the_write_back_is_kept() {
    let before = "echo old > old; python3 -c \"
import mmap, os, time
view = mmap.mmap(os.open('old', os.O_RDWR), 0)
view[:1] = b'c'
time.sleep(41)
view[:1] = b'x'\"
        echo young > young; sleep 6; echo youngest > youngest";
    assert_eq!(across_restart(true, before, "cat old; wc -c young; ! ls youngest"), "cld\n0 young\n");
}

#[test]
fn write_back_wakes_nobody() {
    let warps = |write: &str| {
        let scratch = Scratch::new();
        scratch.write("script.sh", format!("echo data > {write}; exec sleep 30m")).run(MEMBER, &[]).exits(0);
        scratch.report("episode")["warps"].clone()
    };
    assert!(warps("/file").is_number());
    assert_eq!(warps("/file"), warps("/dev/null"));
}

#[test]
fn a_synchronous_write_and_msync_keep_only_their_own_range() {
    let before = "head -c 16K /dev/zero | tee written > mapped; sync; python3 -c \"
import mmap, os
os.pwrite(os.open('written', os.O_WRONLY), b'lost', 0)
os.pwrite(os.open('written', os.O_WRONLY | os.O_DSYNC), b'kept', 8192)
view = mmap.mmap(os.open('mapped', os.O_RDWR), 0)
view[:4], view[8192:8196] = b'lost', b'kept'
view.flush(8192, 4096)\"";
    assert_eq!(across_restart(true, before, "cat written mapped | tr -d '\\0'"), "keptkept");
}

#[test]
fn only_a_fifth_of_the_memory_is_ever_dirty() {
    let scratch = Scratch::new();
    let script = "if [ -e big ]; then tr -d y < big | wc -c; exit; fi
        head -c 60M /dev/zero > big; sync; tr '\\0' y < big 1<> big
        echo 'restart = \"m\", lose_unsynced = true' > /run/lockstep/fault";
    scratch.write("script.sh", script).run(&format!("guest_faults = true\n{MEMBER}memory = '80MiB'"), &[]).exits(0);
    let lost_bytes: u64 = scratch.stdout("episode", "m").trim().parse().unwrap();
    assert!((1..=17 << 20).contains(&lost_bytes), "{lost_bytes}");
}

#[test]
fn the_seed_keeps_drops_and_tears_in_the_orders_of_ext4() {
    let scratch = Scratch::new();
    scratch.write("script.sh", "exec python3 /losses.py").write("losses.py", include_str!("../disk/losses.py"));
    let episode = format!("seed = 1\nguest_faults = true\n{MEMBER}files.'/losses.py' = 'losses.py'");
    scratch.run(&episode, &[]).exits(0);
    let outcomes = scratch.stdout("episode", "m");
    let kinds = "log:kept log:dropped log:torn table:kept table:dropped table:torn names:kept names:torn";
    for outcome in kinds.split(' ') {
        assert!(outcomes.matches(outcome).count() >= 20, "few rounds had {outcome}:\n{outcomes}");
    }
    assert!(outcomes.contains("log:zeroed"), "{outcomes}");
}

/// Runs Python with `file` open on "old", which is flushed, and each flush taking 100 ms. It gives what is left of it.
fn after_slow_flush(work: &str) -> String {
    let before = format!(
        "printf old > file; sync; echo 'disk = {{ member = \"m\", flush = \"100ms\" }}' > /run/lockstep/fault
        python3 -c \"
import mmap, os, threading, time
file = os.open('file', os.O_RDWR)
flusher = threading.Thread(target=os.fsync, args=(file,), daemon=True)
{work}
with open('/run/lockstep/fault', 'w') as fault:
    print('restart = \\'m\\', lose_unsynced = true', file=fault)\""
    );
    across_restart(true, &before, "cat file; [ ! -e later ] || echo +later")
}

#[test]
fn a_flush_covers_only_what_came_before_it() {
    let work = "os.write(file, b'first'); flusher.start(); time.sleep(0.05)
os.pwrite(file, b'the second', 0); mmap.mmap(file, 0)[0] = 33; os.mkdir('later'); flusher.join()";
    assert_eq!(after_slow_flush(work), "first");
}

#[test]
fn a_flush_that_the_power_cuts_short_promises_nothing() {
    let work = "os.write(file, b'first'); flusher.start(); time.sleep(0.05); os.pwrite(file, b'the second', 0)";
    assert_eq!(after_slow_flush(work), "old");
}

#[test]
fn a_flush_waits_for_the_pages_that_another_has_taken() {
    assert_eq!(
        after_slow_flush("os.write(file, b'first'); flusher.start(); time.sleep(0.05); os.fsync(file)"),
        "first"
    );
}

#[test]
fn a_flush_takes_time_by_its_bytes_and_no_warp_passes_it() {
    let scratch = Scratch::new();
    let script = "head -c 40000000 /dev/zero > big; python3 -c \"
import os, time
file = os.open('big', os.O_RDONLY)
for _ in range(2):
    start = time.monotonic(); os.fsync(file); print(round((time.monotonic() - start) * 1000))\"";
    scratch.write("script.sh", script).run(&format!("computing = 'free'\n{MEMBER}"), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "m"), "10\n0\n");
    assert_eq!(scratch.report("episode")["warps"], 0);
}

#[test]
fn a_power_loss_takes_extended_attributes_and_does_not_close_files() {
    let before = "printf old > file; python3 -c \"
import os
os.setxattr('file', 'user.a', b'kept')
file = os.open('file', os.O_RDWR | os.O_TRUNC)
os.write(file, b'kept'); os.fsync(file); os.pwrite(file, b'lost', 0); os.pwrite(file, b'lost', 8192)
os.setxattr('file', 'user.a', b'lost'); os.setxattr('file', 'user.b', b'lost')
os.fork() or os.read(os.pipe()[0], 1)\"";
    let after = "cat file; python3 -c \"import os; print([os.getxattr('file', it) for it in os.listxattr('file')])\"";
    assert_eq!(across_restart(true, before, after), "kept[b'kept']\n");
}

#[test]
fn a_read_waits_for_what_is_not_cached() {
    let scratch = Scratch::new();
    let script = "python3 -c \"
import os, time
def timed(pages):
    start = time.monotonic()
    for page in pages: os.pread(file, 4096, page * 4096)
    print(round((time.monotonic() - start) * 1e4), flush=True)
file = os.open('big', os.O_RDWR | os.O_CREAT)
if not os.fstat(file).st_size:
    os.write(file, bytes(990 * 4096)); os.fsync(file)
    timed(range(0, 990, 99))
    os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
    timed(range(0, 990, 99)); timed(range(0, 990, 99))
    os.write(os.open('/run/lockstep/fault', os.O_WRONLY), b'restart = \\'m\\'\\n')
timed(range(330))\"";
    scratch.write("script.sh", script).run(&format!("guest_faults = true\ncomputing = 'free'\n{MEMBER}"), &[]).exits(0);
    let waits: Vec<u32> = scratch.stdout("episode", "m").lines().map(|line| line.parse().unwrap()).collect();
    // In units of one read's 100 µs. Reading in order fetches 33 pages at a time.
    assert!(matches!(waits[..], [0, 10..=11, 0, 13..=17]), "{waits:?}");
}

#[test]
fn unmounting_an_overlay_flushes_it() {
    let before =
        "mkdir lower upper work both; mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work overlay both
        echo kept > both/file; umount both";
    assert_eq!(across_restart(true, before, "cat upper/file"), "kept\n");
}

/// `benches/power_cuts.py` recorded these by cutting the power under Linux. Each boot draws anew, as a seed does.
#[test]
fn what_power_cuts_left_on_real_ext4_comes_up_here() {
    let mut missing: BTreeSet<_> = include_str!("../disk/ext4-outcomes.txt").lines().collect();
    assert!(missing.len() > 100);
    let scratch = Scratch::new();
    scratch.compile("disk/patterns.c", &["-static"]);
    for seed in 0..20 {
        let cases: BTreeSet<_> = missing.iter().map(|line| line.split(' ').take(2).collect::<Vec<_>>()).collect();
        let lines: String = cases.iter().map(|case| case.join(" ") + "\n").collect();
        let episode = format!(
            "seed = {seed}\nguest_faults = true\ncomputing = 'free'\nlimit = '1d'\n[[member]]\nname = 'm'\nverdict = true
            command = ['/program', '{}']\nfiles = {{ '/program' = 'program', '/cases' = 'cases' }}",
            10 * cases.len()
        );
        scratch.write("cases", lines).run(&episode, &[]).exits(0);
        let outcomes = scratch.stdout("episode", "m");
        missing.retain(|missing| !outcomes.lines().any(|outcome| outcome == *missing));
        if missing.is_empty() {
            return;
        }
    }
    panic!("200 power losses never gave {missing:#?}");
}
