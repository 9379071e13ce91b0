//! What the disk does by itself: when it writes back, whom it tells of a failure, and what a freeze or a reboot does to that.

use crate::{disk::MEMBER, power_loss::across_restart, support::Scratch};
use serde_json::Value;

/// A shell command that runs Python, with `libc`, `fault`, and `disk` for a fault of the member's disk.
fn python(code: &str) -> String {
    format!(
        "python3 <<'END'
import ctypes, mmap, os, time
libc = ctypes.CDLL(None)
fault = lambda line: os.write(os.open('/run/lockstep/fault', os.O_WRONLY), line.encode() + b'\\n')
disk = lambda keys='': fault('disk = {{ member = \"m\"%s }}' % (keys and ', ' + keys))
{code}
END"
    )
}

#[test]
fn no_late_change_puts_off_the_time_at_which_data_is_safe() {
    let before = python(
        "open('target', 'w').close()
files = {name: os.open(name, os.O_WRONLY | os.O_CREAT) for name in ['closed', 'renamed', 'removed', 'cut']}
os.ftruncate(files['closed'], 0); os.sync()
for name, file in files.items(): os.write(file, b'x' * 10000)
time.sleep(39)
os.ftruncate(files['cut'], 0)
for file in files.values(): os.close(file)
os.rename('renamed', 'target'); os.unlink('removed')
time.sleep(5)",
    );
    // Each has its data, unless the change that took that away was kept too.
    let after = "wc -c < closed; cat renamed target 2> /dev/null | wc -c; [ ! -e removed ] || [ -s removed ]";
    assert_eq!(across_restart(true, &before, after), "10000\n10000\n");

    let before = "touch cut; sync; echo data >> cut; sleep 39; truncate -s 0 cut; sleep 5";
    assert_eq!(across_restart(true, before, "cat cut"), "data\n");
}

#[test]
fn the_settings_for_dirty_pages_decide_when_data_is_safe() {
    let safe_bytes = |setting: &str, seconds: u32| {
        let before = format!("touch file; sync; echo {setting}; head -c 99999 /dev/zero >> file; sleep {seconds}");
        across_restart(true, &before, "wc -c < file").trim().parse::<u32>().unwrap()
    };
    assert_eq!(safe_bytes("100 > /proc/sys/vm/dirty_expire_centisecs", 12), 99_999);
    assert_eq!(safe_bytes("12000 > /proc/sys/vm/dirty_expire_centisecs", 60), 0);
    assert!(safe_bytes("8192 > /proc/sys/vm/dirty_bytes", 0) >= 99_999 - 8192);
}

#[test]
fn dropping_the_caches_makes_a_read_of_clean_pages_wait_once() {
    let before = python(
        "def waits(file):
    began = time.monotonic(); os.pread(file, 1, 0)
    return time.monotonic() - began >= 100e-6
clean, dirty = (os.open(name, os.O_RDWR | os.O_CREAT) for name in ['clean', 'dirty'])
os.write(clean, b'x' * 8192); os.sync(); os.write(dirty, b'x' * 8192)
def after_drop(file):
    with open('/proc/sys/vm/drop_caches', 'w') as caches: caches.write('3')
    return waits(file), waits(file)
for file in clean, dirty: print([all(rounds) for rounds in zip(*(after_drop(file) for _ in range(20)))])",
    );
    assert_eq!(across_restart(true, &before, "true"), "[True, False]\n[False, False]\n");
}

#[test]
fn what_an_exit_closes_ages_from_then() {
    let before = "echo old > file; sync; python3 -c \"
import os
os.write(os.open('file', os.O_WRONLY | os.O_TRUNC), b'new'); os._exit(0)\" & sleep 10";
    assert_eq!(across_restart(true, before, "cat file"), "new");
}

#[test]
fn syncfs_tells_each_descriptor_once_of_a_failed_write_back_and_a_reboot_forgets_it() {
    let before = python(
        "folder = os.open('.', os.O_RDONLY)
for name in 'first', 'second':
    os.write(os.open(name, os.O_WRONLY | os.O_CREAT), b'data')
    disk('fail = 1.0'); time.sleep(45); disk()
    if name == 'first': print(libc.syncfs(folder), libc.syncfs(folder), libc.syncfs(os.open('.', os.O_RDONLY)))",
    );
    let after = python("file = os.open('second', os.O_RDWR); print(libc.fsync(file), libc.syncfs(file))");
    assert_eq!(across_restart(true, &before, &after), "-1 0 0\n0 0\n");
}

#[test]
fn an_overlay_is_flushed_however_its_last_mount_goes() {
    let mount = "mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work overlay both";
    for work in [
        format!("unshare -m sh -ec '{mount}; echo kept > both/file'"),
        format!("{mount}; exec 3> both/file; umount -l both; echo kept >&3; exec 3>&-"),
    ] {
        let before = format!("mkdir lower upper work both; {work}");
        assert_eq!(across_restart(true, &before, "cat upper/file"), "kept\n", "{work}");
    }
    let before = format!("mkdir lower upper work both; sync; {mount}; echo lost > both/file");
    assert_eq!(across_restart(true, &before, "ls upper"), "", "a power loss is no unmount");
}

#[test]
fn a_folder_whose_rename_was_undone_can_be_renamed_again_with_its_mounts() {
    let before = "mkdir -p staging/volume; sync; mv staging live";
    let after = "mount -t tmpfs none staging/volume; touch staging/volume/file; mv staging live; ls live/volume";
    assert_eq!(across_restart(true, before, after), "file\n");
}

#[test]
fn a_power_loss_leaves_a_robust_mutex_locked() {
    let before = python(
        "file = os.open('lock', os.O_RDWR | os.O_CREAT); os.ftruncate(file, 40)
mutex, kind = (ctypes.c_char * 40).from_buffer(mmap.mmap(file, 40)), ctypes.create_string_buffer(8)
libc.pthread_mutexattr_setpshared(kind, 1); libc.pthread_mutexattr_setrobust(kind, 1)
assert libc.pthread_mutex_init(mutex, kind) == libc.pthread_mutex_lock(mutex) == 0
os.system('cp lock flushed; sync')
fault('restart = \"m\", lose_unsynced = false')",
    );
    assert_eq!(across_restart(false, &before, "cmp lock flushed && echo same"), "same\n");
}

#[test]
fn a_full_disk_lets_blocks_that_a_file_has_be_overwritten_and_zeroed() {
    let script = python(
        "own = os.open('own', os.O_RDWR | os.O_CREAT); os.write(own, b'x' * 8192)
given = os.open('given', os.O_RDWR)
disk('full = true')
zero = lambda file, length: libc.fallocate(file, 16, ctypes.c_long(0), ctypes.c_long(length))
for file in own, given:
    os.pwrite(file, b'a', 0)
    mmap.mmap(file, 0)[4096] = 98
    print(zero(file, 20000), os.pread(file, 8192, 0).replace(b'x', b''), zero(file, 8192), os.pwrite(file, b'c', 5000))
    print(os.pread(file, 9000, 0).strip(b'\\0'), libc.pwrite(file, b'd', 1, ctypes.c_long(8192)))",
    );
    let scratch = Scratch::new();
    scratch.write("script.sh", script).write("given", "x".repeat(8192));
    scratch.run(&format!("guest_faults = true\n{MEMBER}files.'/given' = 'given'"), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "m"), "-1 b'ab' 0 1\nb'c' -1\n".repeat(2));
}

#[test]
fn time_that_a_member_is_frozen_makes_nothing_safe() {
    let script = "if [ -e data ]; then cat data; ls -d name* || :; exit; fi
        touch data; sync; echo written >> data; touch named; sleep 1h";
    let fault = |at_s: u32, action: &str| format!("[[fault]]\nat = '{at_s}s'\n{action} = 'm'\n");
    let cases =
        [(None, 100, ""), (Some(100), 103, ""), (Some(100), 137, "named\n"), (Some(100), 141, "written\nnamed\n")];
    for (thaw_s, cut_s, left) in cases {
        let faults = [fault(2, "freeze"), thaw_s.map(|at_s| fault(at_s, "thaw")).unwrap_or_default()].concat();
        let episode = format!("computing = 'free'\n{MEMBER}{faults}{}lose_unsynced = true", fault(cut_s, "restart"));
        let scratch = Scratch::new();
        scratch.write("script.sh", script).run(&episode, &[]).exits(0);
        assert_eq!(scratch.stdout("episode", "m"), left, "thawed at {thaw_s:?}, cut at {cut_s}");
    }
}

#[test]
fn no_warp_passes_a_frozen_members_flush_and_they_go_on_after_it() {
    for thaw_at in ["1200ms", "10m"] {
        let faults = format!(
            "[[fault]]\nat = '0s'\ndisk = {{ member = 'm', flush = '500ms' }}
            [[fault]]\nat = '1100ms'\nfreeze = 'm'\n[[fault]]\nat = '{thaw_at}'\nthaw = 'm'"
        );
        let scratch = Scratch::new();
        scratch.write("script.sh", "sleep 1; sync; sleep 1");
        scratch.run(&format!("computing = 'free'\n{MEMBER}{faults}"), &["--keep-warps"]).exits(0);
        let log = scratch.read("out/episode/warps.jsonl");
        let warps = log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let spans_ms: Vec<_> =
            warps.map(|it| ["from_ns", "to_ns"].map(|key| it[key].as_u64().unwrap() / 1_000_000)).collect();
        assert!(spans_ms.iter().all(|&[from, to]| to < 1050 || from >= 1500), "{spans_ms:?}");
        assert!(thaw_at != "10m" || spans_ms.iter().any(|&[from, to]| from < 1600 && to > 500_000), "{spans_ms:?}");
    }
}

#[test]
fn a_fatal_signal_ends_every_thread_though_the_first_waits_for_the_disk() {
    let server = python(
        "import threading
def answer():
    while True: time.sleep(1); print('answer', flush=True)
disk('flush = \"1500ms\"'); threading.Thread(target=answer).start()
if not os.fork(): time.sleep(0.5); os.kill(os.getppid(), 15); os._exit(0)
os.sync()",
    );
    let scratch = Scratch::new();
    scratch.write("script.sh", server).run(&format!("guest_faults = true\ncomputing = 'free'\n{MEMBER}"), &[]).exits(1);
    assert_eq!(scratch.report("episode")["exit_codes"]["m"], 143);
    assert_eq!(scratch.stdout("episode", "m"), "");
}
